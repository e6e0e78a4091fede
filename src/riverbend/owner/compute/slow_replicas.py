"""Detects a replica whose scans overrun more often than those of the other replicas.

Every overrun spends the dataset's evidence for the year, so such a replica gets only the jobs for
which no other worker is idle. The only input is how far a noised time passed its padded duration.
"""

import math

# A replica is slow if its score exceeds every other replica's by more than the first value. The
# second limits that excess, and so the number of scans that a repaired replica needs to recover.
_MIN_EXCESS_SCORE, _MAX_EXCESS_SCORE = 3, 5
# An overrun adds 1 to a score for each doubling, up to 2. A scan without one subtracts this.
_RECOVERY_PER_SCAN = 1 / 64
# After an overrun, the slow replica gets no scan for a backoff within these limits. Each overrun
# multiplies the next backoff by the factor, and each scan without one divides it.
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS, _BACKOFF_FACTOR = 0.125, 32.0, 4


class SlowReplicaDetector:
    """At most one replica is slow: overruns on several replicas describe the statistics."""

    def __init__(self) -> None:
        self.slow_replica: str | None = None
        # The slow replica gets no scan before this time, unless no other replica can compute it.
        self.backoff_end_time = 0.0
        self._backoff_seconds = _MIN_BACKOFF_SECONDS
        self._scores: dict[str, float] = {}

    def record_scan(self, replica: str, padded_ratio: float, now: float) -> None:
        """Take the noised time over the padded duration of a scan that had an estimate."""
        has_overrun = padded_ratio > 1
        score = self._scores.get(replica, 0.0) + (
            min(math.log2(padded_ratio), 2) if has_overrun else -_RECOVERY_PER_SCAN
        )
        max_score = self._get_highest_other_score(replica) + _MAX_EXCESS_SCORE
        self._scores[replica] = min(max(score, 0.0), max_score)
        slowest = max(self._scores, key=self._scores.__getitem__)
        excess_score = self._scores[slowest] - self._get_highest_other_score(slowest)
        self.slow_replica = slowest if excess_score > _MIN_EXCESS_SCORE else None
        if self.slow_replica is None:
            self.backoff_end_time, self._backoff_seconds = now, _MIN_BACKOFF_SECONDS
        elif replica == self.slow_replica and has_overrun:
            self.backoff_end_time = now + self._backoff_seconds
            self._backoff_seconds = min(
                self._backoff_seconds * _BACKOFF_FACTOR, _MAX_BACKOFF_SECONDS
            )
        elif replica == self.slow_replica:
            self._backoff_seconds = max(
                self._backoff_seconds / _BACKOFF_FACTOR, _MIN_BACKOFF_SECONDS
            )

    def _get_highest_other_score(self, replica: str) -> float:
        return max((score for name, score in self._scores.items() if name != replica), default=0.0)
