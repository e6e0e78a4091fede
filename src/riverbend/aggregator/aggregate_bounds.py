"""The bounds of an aggregate over ranges of rows, of which some may be absent."""

import math
from dataclasses import dataclass, replace

import numpy as np

from riverbend.aggregator.bounds import (
    FIRST_REPLICATE,
    Bounds,
    compute_curvatures,
    compute_deviations,
    create_bounds,
    extend_to_tangent,
    get_centers,
    select_bounds,
)
from riverbend.aggregator.bounds_arithmetic import (
    apply_exponential,
    apply_monotonic,
    bound_order_statistic,
    compute_magnitude,
    restrict_domain,
)
from riverbend.aggregator.ranges import (
    Flags,
    Floats,
    Indexes,
    aggregate_sorted_ranges,
    count_ranges,
    reduce_ranges,
    take_or_null,
)

# A replicate of a quadratic has the estimate's bias twice. The rest allows for higher orders.
_BIAS_FACTOR = 3
# The ratio of the two sides of an enclosure up to which a value is nearly linear in the noise.
_MAX_LINEAR_ASYMMETRY = 1.5


@dataclass(frozen=True)
class RowRanges:
    """The rows from each start to its exclusive end, and which of them an aggregate reads.

    enclosure_factor is the radius of a total's enclosure, in standard deviations of its noise.
    """

    starts: Indexes
    ends: Indexes
    is_certain: Flags
    is_possible: Flags
    enclosure_factor: float

    def bound_count(self) -> Bounds:
        """Return the bounds of the number of rows in each range."""
        return create_bounds(self._count_rows(self.is_certain), self._count_rows(self.is_possible))

    def bound_aggregate(self, function: str, values: Bounds, fraction: float) -> Bounds:
        """Return the bounds in each range of a function that skips NULL and needs no order."""
        rows = replace(
            self,
            is_certain=self.is_certain & ~values.may_be_null,
            is_possible=self.is_possible & ~values.is_null,
        )
        match function:
            case "sum":
                return rows._bound_sum(values)
            case "mean":
                return rows._bound_mean(values)
            case "product":
                return rows._bound_product(values)
            case "max":
                return rows._bound_maximum(values)
            case "min":
                return rows._bound_maximum(values.negate_values()).negate_values()
            case "count_distinct":
                return rows._bound_distinct_count(values)
        return rows._bound_quantile(function, values, fraction)

    def bound_last_row(self, values: Bounds, positions: Bounds) -> Bounds:
        """Return the bounds of the value of the row with the greatest position in each range."""
        return self._select_sole_maximum(positions, values, self.bound_any_row(values))

    def _count_rows(self, rows: Flags) -> Floats:
        return count_ranges(rows, self.starts, self.ends)

    def _reduce_rows(self, function: str, values: Floats, rows: Flags) -> Floats:
        return reduce_ranges(function, np.where(rows, values, math.nan), self.starts, self.ends)

    def _create_result(self, lows: Floats, highs: Floats) -> Bounds:
        """Return bounds that are NULL over no rows. Any other NaN is an unbounded end."""
        offsets = np.where(self._count_rows(self.is_possible) == 0, math.nan, 0)
        lows, highs = np.fmax(lows, -math.inf) + offsets, np.fmin(highs, math.inf) + offsets
        return create_bounds(lows, highs, self._count_rows(self.is_certain) == 0)

    def bound_any_row(self, values: Bounds) -> Bounds:
        """Return bounds that hold the value of every row of each range."""
        return create_bounds(
            self._reduce_rows("min", values.lows[:, :1], self.is_possible),
            self._reduce_rows("max", values.highs[:, :1], self.is_possible),
            (self._count_rows(self.is_certain) == 0)
            | (self._count_rows(self.is_possible & values.may_be_null) > 0),
        )

    def _select_sole_maximum(self, keys: Bounds, values: Bounds, default: Bounds) -> Bounds:
        """Return the value of the row that certainly has the greatest key, or else default."""
        lows, highs = keys.lows[:, :1], np.where(self.is_possible, keys.highs[:, :1], math.nan)
        order = np.argsort(lows[:, 0])
        ranks = self._reduce_rows("max", np.argsort(order)[:, None] + 0.0, self.is_certain)
        rows = np.append(order, -1)[np.nan_to_num(ranks[:, 0], nan=-1).astype(np.intp)]
        other_highs = np.fmax(
            reduce_ranges("max", highs, self.starts, np.maximum(rows, self.starts)),
            reduce_ranges("max", highs, np.maximum(rows + 1, self.starts), self.ends),
        )
        is_sole = take_or_null(lows, rows) >= np.fmax(other_highs, -math.inf)
        return select_bounds(is_sole, values.take_rows(rows), default)

    def _bound_sum(self, values: Bounds) -> Bounds:
        values = values.widen_to_enclosure(values.is_irregular)
        return self._create_result(self._sum_lows(values.lows), -self._sum_lows(-values.highs))

    def _sum_lows(self, lows: Floats) -> Floats:
        # The biases of n terms add up to n times one, and their noise only to sqrt(n) times.
        biases = np.maximum(compute_curvatures(lows).mean(axis=1, keepdims=True), 0)
        lows = lows - _BIAS_FACTOR * biases * (np.arange(lows.shape[1]) > 0)
        terms = np.where(self.is_certain, lows, np.minimum(lows, 0))
        sums = self._reduce_rows("sum", terms, self.is_possible)
        # Independent errors are not all extreme at once, which narrows the enclosure.
        centers = get_centers(sums)
        radii = np.maximum(
            self.enclosure_factor
            * np.sqrt(np.mean(compute_deviations(sums) ** 2, axis=1))[:, None],
            (centers - sums[:, :1]) / np.sqrt(self._count_rows(self.is_possible)),
        )
        sums[:, :1] = np.fmax(sums[:, :1], centers - radii)
        return sums

    def _bound_mean(self, values: Bounds) -> Bounds:
        """Average the certain rows, with none or all of the others at their most extreme value."""
        other_rows = replace(self, is_possible=self.is_possible & ~self.is_certain)
        sums = replace(self, is_possible=self.is_certain)._bound_sum(values)
        limits = other_rows.bound_any_row(values)
        count, other_count = map(self._count_rows, (self.is_certain, other_rows.is_possible))

        def compute_lows(totals: Floats, limit: Floats) -> Floats:
            total = np.where(count > 0, totals, 0) + other_count * limit
            return np.asarray(np.fmin(totals / count, total / (count + other_count)))

        return self._create_result(
            compute_lows(sums.lows, limits.lows), -compute_lows(-sums.highs, -limits.highs)
        )

    def _bound_product(self, values: Bounds) -> Bounds:
        """Sum the logarithms of the magnitudes, and then restore the sign."""
        lows, highs = values.lows[:, :1], values.highs[:, :1]
        factors = restrict_domain(compute_magnitude(values), 0)
        logarithms = replace(factors, lows=np.log(factors.lows), highs=np.log(factors.highs))
        magnitudes = apply_exponential(np.exp, self._bound_sum(logarithms))
        is_negative = self.is_certain & (highs < 0)
        has_any_sign = self._count_rows(self.is_possible & (lows < 0) & ~is_negative) > 0
        signs = 1 - 2 * (self._count_rows(is_negative) % 2)
        sign_bounds = create_bounds(signs, signs).replace_ranges(has_any_sign, -1, 1)
        # exp(ln(x)) is not exactly x.
        is_inexact = self.is_possible & ~(self.is_certain & values.is_certain)
        products = self._reduce_rows("product", lows, self.is_possible)
        return apply_monotonic(np.multiply, magnitudes, sign_bounds).replace_ranges(
            self._count_rows(is_inexact) == 0, products, products
        )

    def _bound_maximum(self, values: Bounds) -> Bounds:
        lows, highs = _linearize_ends(values)
        # Its own noise can make a row certain, so the largest error is that of all possible rows.
        lows = bound_order_statistic(
            self._reduce_rows("max", lows[:, :FIRST_REPLICATE], self.is_certain),
            self._reduce_rows("min", compute_deviations(lows), self.is_possible),
        )
        lows = np.where(np.isnan(lows), self.bound_any_row(values).lows, lows)
        result = self._create_result(lows, self._reduce_rows("max", highs, self.is_possible))
        return self._select_sole_maximum(values, values, result)

    def _bound_quantile(self, function: str, values: Bounds, fraction: float) -> Bounds:
        results, limits = [], self.bound_any_row(values)
        for sign, ends, limit in zip(
            (1, -1), _linearize_ends(values), (limits.lows, limits.highs), strict=True
        ):
            # A row that may be absent moves a quantile most if it is beyond all others.
            items = np.where(self.is_certain, ends[:, :FIRST_REPLICATE], -sign * math.inf)
            items = np.where(self.is_possible, items, math.nan)
            quantiles = aggregate_sorted_ranges(function, items, self.starts, self.ends, fraction)
            deviations = self._reduce_rows("min", sign * compute_deviations(ends), self.is_possible)
            result = sign * bound_order_statistic(sign * quantiles, deviations)
            results.append(np.where(np.isfinite(result), result, limit))
        return self._create_result(*results)

    def _bound_distinct_count(self, values: Bounds) -> Bounds:
        rows = np.hstack([self.is_certain, self.is_possible]) & values.is_certain
        items = np.where(rows, values.lows[:, :1], math.nan)
        counts = aggregate_sorted_ranges("count_distinct", items, self.starts, self.ends, 0)
        return create_bounds(
            np.maximum(counts[:, :1], self._count_rows(self.is_certain) > 0),
            counts[:, 1:] + self._count_rows(self.is_possible & ~values.is_certain),
        )


def _linearize_ends(values: Bounds) -> tuple[Floats, Floats]:
    """Return lows and highs whose deviations simulate the errors of their centers."""
    # The slope of a curved function grows with its own error, which no replicate simulates.
    below = get_centers(values.lows) - values.lows[:, :1]
    above = values.highs[:, :1] - get_centers(values.highs)
    is_curved = np.maximum(below, above) > _MAX_LINEAR_ASYMMETRY * np.minimum(below, above)
    values = values.widen_to_enclosure(values.is_irregular | is_curved)
    return extend_to_tangent(values.lows), -extend_to_tangent(-values.highs)
