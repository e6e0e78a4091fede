"""Detects that a hospital's workers compete for cores, as when many nodes share one machine."""

import math

# A replica is contended if its scans take this many times their CPU time, and this much more.
_MIN_RATIO, _MIN_EXCESS_SECONDS = 1.3, 0.005
# The time constant with which earlier scans lose weight, and the age at which they are ignored.
_DECAY_SECONDS, _MAX_AGE_SECONDS = 0.3, 1.0


class ContentionDetector:
    """On dedicated cores it never reports contention, whatever the scans cost."""

    def __init__(self) -> None:
        # By replica: the time of its last scan, and a decaying sum of the scans' excess time.
        self._samples: dict[str, tuple[float, float]] = {}

    def record_scan(
        self, replica: str, cpu_seconds: float, wall_seconds: float, now: float
    ) -> None:
        """Take the times of one scan."""
        time, seconds = self._samples.get(replica, (now, 0.0))
        seconds *= math.exp((time - now) / _DECAY_SECONDS)
        self._samples[replica] = now, seconds + wall_seconds - _MIN_RATIO * cpu_seconds

    def is_contended(self, now: float) -> bool:
        """Tell whether most of the replicas with recent scans are contended."""
        votes = [
            seconds > _MIN_EXCESS_SECONDS
            for time, seconds in self._samples.values()
            if now < time + _MAX_AGE_SECONDS
        ]
        return 2 * sum(votes) > len(votes)
