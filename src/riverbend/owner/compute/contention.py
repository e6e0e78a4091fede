"""Detects that a hospital's workers compete for cores, as when many nodes share one machine."""

import math

from riverbend.owner.compute.tasks import Computed

# A scan's excess is its time beyond both this multiple of its CPU time and this share of its
# padded time. A replica is contended if the excess of its recent scans passes the third value.
_CPU_FACTOR, _PADDING_SHARE, _MIN_EXCESS_SECONDS = 1.3, 0.5, 0.005
# The time constant with which earlier scans lose weight, and the age at which they are ignored.
_DECAY_SECONDS, _MAX_AGE_SECONDS = 0.3, 1.0


class ContentionDetector:
    """On dedicated cores it never reports contention, whatever the scans cost."""

    def __init__(self) -> None:
        # By replica: the time of its last scan, and a decaying sum of the scans' excess time.
        self._samples: dict[str, tuple[float, float]] = {}

    def record_scan(self, replica: str, scan: Computed, padded_seconds: float, now: float) -> None:
        """Take the times of one scan."""
        expected_seconds = max(_CPU_FACTOR * scan.cpu_seconds, _PADDING_SHARE * padded_seconds)
        time, seconds = self._samples.get(replica, (now, 0.0))
        seconds *= math.exp((time - now) / _DECAY_SECONDS)
        self._samples[replica] = now, seconds + scan.wall_seconds - expected_seconds

    def is_contended(self, now: float) -> bool:
        """Tell whether most of the replicas with recent scans are contended."""
        votes = [
            seconds > _MIN_EXCESS_SECONDS
            for time, seconds in self._samples.values()
            if now < time + _MAX_AGE_SECONDS
        ]
        return 2 * sum(votes) > len(votes)
