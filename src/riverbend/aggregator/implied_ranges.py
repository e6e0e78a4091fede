"""Restricts sums and products to what the ranges of their terms imply.

See journal/implied-ranges.md.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import ArrayLike

from riverbend.aggregator.bounds import Bounds, compute_intervals
from riverbend.aggregator.ranges import REDUCTIONS, Floats, Indexes, count_ranges
from riverbend.model.relations import WindowFunction

# Keeps each weight, and its product with a value, positive and finite.
_VARIANCE_LIMITS = 1e-60, 1e60


def clip_enclosures(terms: Bounds, limits: tuple[float, float]) -> Bounds:
    """Return terms with enclosures within limits. Clipped replicates would bias their total."""
    lows, highs = (
        np.hstack([ends[:, :1].clip(*limits), ends[:, 1:]]) for ends in (terms.lows, terms.highs)
    )
    return replace(terms, lows=lows, highs=highs)


def estimate_variances(terms: Bounds) -> Floats:
    """Return the noise variance of each term, up to a common factor."""
    lows, highs = compute_intervals(terms)
    return np.where(terms.is_null, 0, np.fmin((highs - lows) ** 2, _VARIANCE_LIMITS[1]))


def fit_monotonic(values: ArrayLike, variances: ArrayLike, *, is_increasing: bool) -> Floats:
    """Return the isotonic regression of values, with the weights 1 / variances.

    SciPy has this too, but importing scipy.optimize takes longer than a run.
    """
    sign, weights = 1 if is_increasing else -1, 1 / np.nan_to_num(variances).clip(*_VARIANCE_LIMITS)
    # The mean, total weight and length of each range of pooled values.
    pools: list[tuple[float, float, int]] = []
    for mean, weight in zip(np.asarray(values, float).tolist(), weights.tolist(), strict=True):
        length = 1
        while pools and sign * pools[-1][0] > sign * mean:
            previous_mean, previous_weight, previous_length = pools.pop()
            mean = (mean * weight + previous_mean * previous_weight) / (weight + previous_weight)
            weight, length = weight + previous_weight, length + previous_length
        pools.append((mean, weight, length))
    return np.array([mean for mean, _, length in pools for _ in range(length)], float)


def restrict_running_values(
    item: WindowFunction,
    values: Floats,
    variances: Floats,
    limits: tuple[float, float],
    partition_starts: Indexes,
) -> Floats:
    """Make the sorted values of item monotonic, if its frame grows by terms within limits.

    variances is the mean variance of each value's terms. The isotonic regression has weights
    1 / variances, so the noisy end of a curve cannot move its start.
    """
    identity, frame = REDUCTIONS[item.function][1], item.frame
    if limits[0] < identity < limits[1] or None not in (frame.start, frame.end):
        return values
    is_falling = limits[1] <= identity
    is_increasing = is_falling != (frame.start is None)
    results = values.copy()
    indexes = np.flatnonzero(~np.isnan(values))
    for rows in np.split(indexes, np.flatnonzero(np.diff(partition_starts[indexes])) + 1):
        results[rows, 0] = fit_monotonic(
            values[rows, 0], variances[rows, 0], is_increasing=is_increasing
        )
    return np.asarray((np.minimum if is_falling else np.maximum)(results, identity))


def revert_contradicted_partitions(
    restricted: Floats, values: Floats, bounds: Bounds, partitions: tuple[Indexes, Indexes]
) -> Floats:
    """Return restricted, but values in each partition where noise cannot explain the difference."""
    widths = bounds.highs[:, :1] - bounds.lows[:, :1]
    is_contradicted = np.abs(restricted - values) > widths
    return np.where(count_ranges(is_contradicted, *partitions) > 0, values, restricted)
