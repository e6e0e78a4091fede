"""Chooses the time between one machine's batches. See journal/hub-batching.md.

A commit or a blob costs the hub several milliseconds of CPU time whatever its size, so a longer
period trades latency for CPU time. That pays only as far as CPU time is scarce.
"""

from collections.abc import Callable

from riverbend.hub.deadlines import Deadlines
from riverbend.hub.state.machine import HubState

# The period is the first times the ratio of busy to idle CPU time, up to the second.
_BASE_PERIOD_SECONDS, _MAX_CPU_PERIOD_SECONDS = 0.001, 0.15
# It is at least this share of the last commit's duration, which shows a backlog of the log.
_COMMIT_DURATION_SHARE = 0.25
# Each of these limits it.
_PERIOD_SECONDS_PER_RUN = 0.00015
_MAX_AGE_SHARE = 0.1
_MAX_PERIOD_SECONDS = 0.4
# A shorter limit is not worth a measurement.
_MIN_MEASURED_PERIOD_SECONDS = 0.0015
# The kernel counts idle time in ticks of 10 ms.
_SAMPLE_INTERVAL_SECONDS = 0.08


class BatchPacer:
    """measure_utilization returns the busy share of the CPU since its previous call."""

    def __init__(
        self,
        state: HubState,
        deadlines: Deadlines,
        measure_utilization: Callable[[], float],
        get_time: Callable[[], float],
    ) -> None:
        self._state = state
        self._deadlines = deadlines
        self._measure_utilization = measure_utilization
        self._get_time = get_time
        self._sample_time = get_time()
        self._utilization = 0.5
        self._commit_seconds = 0.0

    def record_commit(self, duration_seconds: float) -> None:
        """Note how long this replica has just waited for a proposal to apply."""
        self._commit_seconds = duration_seconds

    def compute_period(self) -> float:
        """Return the least number of seconds between the starts of two batches."""
        running = self._state.runs.running
        limit_seconds = min(len(running) * _PERIOD_SECONDS_PER_RUN, _MAX_PERIOD_SECONDS)
        if limit_seconds <= _MIN_MEASURED_PERIOD_SECONDS:
            return limit_seconds
        if self._get_time() - self._sample_time >= _SAMPLE_INTERVAL_SECONDS:
            self._sample_time = self._get_time()
            self._utilization = self._measure_utilization()
        age_seconds = self._deadlines.get_age_seconds(next(iter(running.values())))
        idle_share = max(1 - self._utilization, _BASE_PERIOD_SECONDS / _MAX_CPU_PERIOD_SECONDS)
        period_seconds = max(
            _BASE_PERIOD_SECONDS * self._utilization / idle_share,
            self._commit_seconds * _COMMIT_DURATION_SHARE,
        )
        return min(period_seconds, limit_seconds, age_seconds * _MAX_AGE_SHARE)
