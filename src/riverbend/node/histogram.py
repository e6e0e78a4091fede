"""A histogram of durations for the metrics endpoint."""

import bisect
import itertools

from riverbend.system.monitoring import Metric, Sample

_BOUNDS_SECONDS = (0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0)


class DurationHistogram:
    """Counts durations. prometheus_client's own would load that library into every node."""

    def __init__(self, name: str, description: str) -> None:
        self._name = name
        self._description = description
        self._counts = [0] * (len(_BOUNDS_SECONDS) + 1)
        self._total_seconds = 0.0

    def record_duration(self, seconds: float) -> None:
        """Count one duration."""
        self._counts[bisect.bisect_left(_BOUNDS_SECONDS, seconds)] += 1
        self._total_seconds += seconds

    def collect_metric(self) -> Metric:
        """Return the cumulative buckets, the count and the sum."""
        buckets = zip((*_BOUNDS_SECONDS, "+Inf"), itertools.accumulate(self._counts), strict=True)
        samples = [Sample(count, {"le": str(bound)}, "_bucket") for bound, count in buckets]
        samples += [
            Sample(sum(self._counts), {}, "_count"),
            Sample(self._total_seconds, {}, "_sum"),
        ]
        return Metric(self._name, self._description, "histogram", samples)
