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
# The width of a 95% interval in standard deviations.
_INTERVAL_WIDTH = 3.92


def clip_enclosures(terms: Bounds, limits: tuple[float, float]) -> Bounds:
    """Return terms with enclosures within limits. Clipped replicates would bias their total."""
    lows, highs = (
        np.hstack([ends[:, :1].clip(*limits), ends[:, 1:]]) for ends in (terms.lows, terms.highs)
    )
    return replace(terms, lows=lows, highs=highs)


def estimate_variances(terms: Bounds) -> Floats:
    """Return the noise variance of each term from its interval."""
    lows, highs = compute_intervals(terms)
    variances = ((highs - lows) / _INTERVAL_WIDTH) ** 2
    return np.where(terms.is_null, 0, np.fmin(variances, _VARIANCE_LIMITS[1]))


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


def cap_falling_fit(fit: Floats, values: Floats, variances: Floats) -> Floats:
    """Keep fit below an upper confidence limit of each of values, whose errors accumulate.

    An isotonic regression takes the errors as independent, so a long noisy tail lifts a precise
    start. The limits leave out the first value's noise, which all values share.
    """
    deviations = np.sqrt(np.maximum(variances - variances[:1], 0))
    return np.asarray(np.fmin(fit, np.fmin.accumulate(values + 2 * deviations)))


def restrict_running_values(
    item: WindowFunction,
    values: Floats,
    variances: Floats,
    term_counts: Floats,
    limits: tuple[float, float],
    partition_starts: Indexes,
) -> Floats:
    """Make the sorted values of item monotonic, if its frame grows by terms within limits.

    variances is the total variance of each value's terms. The weights of the isotonic regression
    are 1 over their mean, so one arbitrary term at the end of a curve cannot move the others.
    """
    identity, frame = REDUCTIONS[item.function][1], item.frame
    if limits[0] < identity < limits[1] or None not in (frame.start, frame.end):
        return values
    is_falling = limits[1] <= identity
    sign = 1 if is_falling else -1
    results = values.copy()
    indexes = np.flatnonzero(~np.isnan(values))
    for rows in np.split(indexes, np.flatnonzero(np.diff(partition_starts[indexes])) + 1):
        order = rows if frame.start is None else rows[::-1]
        points, totals = sign * values[order, 0], variances[order, 0]
        fit = fit_monotonic(points, totals / term_counts[order, 0], is_increasing=False)
        # A factor's noise is multiplied by the other factors.
        scales = np.maximum(np.abs(fit), 1) if item.function == "product" else 1
        results[order, 0] = sign * cap_falling_fit(fit, points, totals * scales**2)
    return np.asarray((np.minimum if is_falling else np.maximum)(results, identity))


def revert_contradicted_partitions(
    restricted: Floats, values: Floats, bounds: Bounds, partitions: tuple[Indexes, Indexes]
) -> Floats:
    """Return restricted, but values in each partition where noise cannot explain the difference."""
    widths = bounds.highs[:, :1] - bounds.lows[:, :1]
    is_contradicted = np.abs(restricted - values) > widths
    return np.where(count_ranges(is_contradicted, *partitions) > 0, values, restricted)
