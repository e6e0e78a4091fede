"""Percentiles of durations."""

import math
from collections.abc import Iterable


def compute_percentile(durations: Iterable[float], percent: int) -> float:
    """Return the nearest-rank percentile, or NaN for no durations."""
    ordered = sorted(durations)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan


def describe_durations(durations: Iterable[float], unit: str = "s") -> str:
    """Return p50, p99 and the maximum of durations in seconds, printed in unit "s" or "ms"."""
    factor, precision = {"s": (1, 3), "ms": (1000, 1)}[unit]
    durations = list(durations)
    return ", ".join(
        f"{label} {compute_percentile(durations, percent) * factor:.{precision}f} {unit}"
        for label, percent in (("p50", 50), ("p99", 99), ("max", 100))
    )
