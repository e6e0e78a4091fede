"""Detects workers that wait for cores, as when many nodes share one machine."""

import math
import statistics
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.owner.compute.jobs import Attempt


class _Thresholds(NamedTuple):
    """A worker that shares a core only with its own node waits less than these allow."""

    # A job's excess wait is that beyond this share of its padded time, and this long.
    wait_share: float
    wait_seconds: float
    # A replica is contended if its recent jobs have more excess than this.
    excess_seconds: float
    # The time constant with which earlier jobs lose weight, and the age at which they are ignored.
    decay_seconds: float
    max_age_seconds: float
    # The hospital counts as contended for this long even if later jobs have not waited.
    min_contended_seconds: float


# With NodeConfig.shares_cores a job reports all its waits. Otherwise it reports only those outside
# its scan, which do not grow with its duration, and many jobs of a contended replica have none.
_ALL_WAITS = _Thresholds(0.25, 0.0, 0.03, 0.2, 1.0, 0.0)
_OUTSIDE_WAITS = _Thresholds(0.0, 0.003, 0.01, 2.0, 4.0, 8.0)


class ContentionDetector:
    """A hospital is contended if most of its replicas with recent jobs are."""

    def __init__(self) -> None:
        self.is_contended = False
        # Whether the last job's noised time included its waits.
        self.counts_waits = False
        # Until this time, the hospital has been contended recently.
        self.expiry_time = -math.inf
        self._contended_time = -math.inf
        # By replica: the time of its last job, and a decaying sum of the jobs' excess waits.
        self._samples: dict[str, tuple[float, float]] = {}

    def record_job(self, attempt: Attempt, reply: tasks.Computed, now: float) -> None:
        """Take how long a job waited for a core."""
        self.counts_waits, replica = reply.cpu_seconds is not None, attempt.worker.replica
        limits = _OUTSIDE_WAITS if self.counts_waits else _ALL_WAITS
        time, seconds = self._samples.get(replica, (now, 0.0))
        seconds *= math.exp((time - now) / limits.decay_seconds)
        allowed_seconds = limits.wait_seconds + limits.wait_share * attempt.padded_seconds
        wait_seconds = reply.core_wait_seconds + attempt.min_wait_seconds
        self._samples[replica] = now, seconds + wait_seconds - allowed_seconds
        samples = self._samples.values()
        recent = [seconds for time, seconds in samples if now < time + limits.max_age_seconds]
        if statistics.median_low(recent) > limits.excess_seconds:
            self._contended_time = now
        self.is_contended = now <= self._contended_time + limits.min_contended_seconds
        if self.is_contended:
            self.expiry_time = now + limits.max_age_seconds
