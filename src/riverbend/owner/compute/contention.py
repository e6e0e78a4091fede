"""Detects workers that wait for cores, as when many nodes share one machine."""

import math
import statistics

# A replica is contended if its recent jobs have waited for this share of their padded time, and
# this long besides. A worker that shares a core only with its own node waits less.
_MIN_WAIT_SHARE, _MIN_EXCESS_SECONDS = 0.25, 0.03
# The time constant with which earlier jobs lose weight, and the age at which they are ignored.
_DECAY_SECONDS, _MAX_AGE_SECONDS = 0.2, 1.0


class ContentionDetector:
    """A hospital is contended if most of its replicas with recent jobs are."""

    def __init__(self) -> None:
        self.is_contended = False
        # Until this time, the hospital has been contended recently.
        self.expiry_time = -math.inf
        # By replica: the time of its last job, and a decaying sum of the jobs' excess waits.
        self._samples: dict[str, tuple[float, float]] = {}

    def record_job(
        self, replica: str, wait_seconds: float, padded_seconds: float, now: float
    ) -> None:
        """Take how long a job waited for a core."""
        time, seconds = self._samples.get(replica, (now, 0.0))
        seconds *= math.exp((time - now) / _DECAY_SECONDS)
        self._samples[replica] = now, seconds + wait_seconds - _MIN_WAIT_SHARE * padded_seconds
        samples = self._samples.values()
        recent = [seconds for time, seconds in samples if now < time + _MAX_AGE_SECONDS]
        self.is_contended = statistics.median_low(recent) > _MIN_EXCESS_SECONDS
        if self.is_contended:
            self.expiry_time = now + _MAX_AGE_SECONDS
