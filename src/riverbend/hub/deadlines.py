"""Tells when runs must expire and close.

Each replica times a run on its own monotonic clock from the moment that it applies the admission,
which is never before the admission itself, and any replica may propose the expiry. So neither
clock skew nor a failover closes a run early or keeps it open.
"""

import asyncio
import heapq
import math
from collections.abc import Callable

from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Run, Stage
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS, Timer

# A follower gives the leader this long to act first.
_FOLLOWER_DELAY_SECONDS = 0.2
# An expired run closes after this long, even if no witness has reported its exclusions.
_WITNESS_TIMEOUT_SECONDS = 0.25
_CHECK_INTERVAL_SECONDS = 0.05


def _get_duration_seconds(run: Run) -> float:
    return (run.deadline_milliseconds - run.waited_milliseconds) / 1000


class Deadlines:
    """The expiry times of the running runs. on_due is called while list_due_runs returns any."""

    def __init__(
        self,
        state: HubState,
        is_leader: Callable[[], bool],
        get_unix_milliseconds: Callable[[], int],
    ) -> None:
        self.on_due: Callable[[], None] = lambda: None
        self.expiry_times: dict[str, float] = {}
        self._state = state
        self._is_leader = is_leader
        self._get_unix_milliseconds = get_unix_milliseconds
        self._loop = asyncio.get_running_loop()
        # A heap of (time, run id), which also has runs that have ended.
        self._check_times: list[tuple[float, str]] = []
        # For each run whose check time has passed: when this replica first saw it announced.
        self._overdue_runs: dict[str, float] = {}
        self._timer = Timer(self._check_runs)

    def track_run(self, run: Run, is_replayed: bool) -> None:
        """Start timing a running run. is_replayed is True if it may have opened long ago."""
        check_time = self._loop.time() + _get_duration_seconds(run)
        self.expiry_times[run.id] = check_time
        if is_replayed:
            # Only the wall clock tells how old the run is. A replica acts on that only as leader,
            # which is when every replica may have restarted.
            age_seconds = (self._get_unix_milliseconds() - run.admitted_at) / 1000
            check_time -= min(max(age_seconds, 0), _get_duration_seconds(run))
        heapq.heappush(self._check_times, (check_time, run.id))
        self._timer.schedule_at(check_time)

    def track_runs(self) -> None:
        """Track exactly the running runs, after the state has been opened."""
        running = self._state.runs.running
        self.expiry_times = {key: item for key, item in self.expiry_times.items() if key in running}
        for run in running.values():
            if run.id not in self.expiry_times:
                self.track_run(run, is_replayed=True)

    def get_age_seconds(self, run: Run) -> float:
        """Return the time since the submission of a tracked run."""
        return run.deadline_milliseconds / 1000 - (self.expiry_times[run.id] - self._loop.time())

    def trust_wall_clock(self) -> None:
        """Note that no replica has timed the running runs from their admission."""
        now = self._loop.time()
        for check_time, run_id in (*self._check_times, *((now, key) for key in self._overdue_runs)):
            if run_id in self.expiry_times:
                self.expiry_times[run_id] = min(self.expiry_times[run_id], check_time)

    def list_due_runs(self, delay_seconds: float = 0.0) -> tuple[list[str], list[str]]:
        """Return the ids of the runs that have been due for delay_seconds: to expire, to close."""
        now, check_times = self._loop.time(), self._check_times
        while check_times and (
            check_times[0][0] <= now or check_times[0][1] not in self.expiry_times
        ):
            self._overdue_runs[heapq.heappop(check_times)[1]] = math.inf
        expired_ids, closed_ids = [], []
        for run_id, announced_at in list(self._overdue_runs.items()):
            run = self._state.runs.running.get(run_id)
            if run is None:
                del self._overdue_runs[run_id]
            elif run.stage == Stage.ANNOUNCED:
                self._overdue_runs[run_id] = min(announced_at, now)
                if now - announced_at >= _WITNESS_TIMEOUT_SECONDS + delay_seconds:
                    closed_ids.append(run_id)
            elif run.stage == Stage.EXPIRED:
                self._overdue_runs[run_id] = math.inf
                if self._state.verdicts.can_announce_expiry(run):
                    expired_ids.append(run_id)
            elif self._is_leader() or now - self.expiry_times[run_id] >= delay_seconds:
                expired_ids.append(run_id)
        return expired_ids, closed_ids

    def _check_runs(self) -> None:
        if any(self.list_due_runs(0.0 if self._is_leader() else _FOLLOWER_DELAY_SECONDS)):
            self.on_due()
        if self._overdue_runs:
            self._timer.schedule_after(_CHECK_INTERVAL_SECONDS)
        if self._check_times:
            self._timer.schedule_at(self._check_times[0][0] + TIMER_RESOLUTION_SECONDS)
