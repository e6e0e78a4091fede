"""Interval arithmetic: the bounds of a scalar operation from those of its arguments."""

import functools
import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from riverbend.aggregator.bounds import (
    Bounds,
    compute_deviations,
    compute_intervals,
    create_bounds,
    create_unbounded,
    extend_to_tangent,
    get_centers,
    merge_alternatives,
    select_bounds,
)
from riverbend.aggregator.ranges import Flags, Floats

# A function with a pole at 0 is irregular if the ends of an enclosure have a larger ratio.
_MAX_REGULAR_RATIO = 10
# Rounding has no bias to speak of if the noise spreads a value over this many steps.
_MIN_REGULAR_STEP_COUNT = 50


def _create_result(candidates: Sequence[Floats], arguments: Sequence[Bounds]) -> Bounds:
    """Return the range of candidates, in which NaN is an undefined result such as inf - inf."""
    lows, highs = functools.reduce(np.fmin, candidates), functools.reduce(np.fmax, candidates)
    result = Bounds(
        np.fmax(lows, -math.inf),
        np.fmin(highs, math.inf),
        np.logical_or.reduce([item.may_be_null for item in arguments]),
        np.logical_or.reduce([item.is_irregular for item in arguments]),
    )
    lows, highs = result.lows[:, :1], result.highs[:, :1]
    overflows = (lows == math.inf) | (highs == -math.inf)
    is_null = np.logical_or.reduce([overflows, *(item.is_null for item in arguments)])
    return _add_nulls(result, np.isinf(lows) | np.isinf(highs), is_null)


def _add_nulls(bounds: Bounds, may_be_null: Flags, is_null: Flags) -> Bounds:
    bounds = replace(bounds, may_be_null=bounds.may_be_null | may_be_null | is_null)
    return bounds.replace_ranges(is_null, math.nan, math.nan)


def apply_monotonic(function: Callable[..., Floats], *arguments: Bounds) -> Bounds:
    """Apply a function that is monotonic in each argument while the others are fixed."""
    corners = itertools.product(*((item.lows, item.highs) for item in arguments))
    return _create_result([function(*corner) for corner in corners], arguments)


def _mark_irregular(value: Bounds, rows: Flags) -> Bounds:
    """Mark rows as irregular, and extend them to a minimum or maximum that their intervals hold.

    No replicate attains it, and a steep function of value would magnify the difference.
    """
    if not rows.any():
        return value
    (low, high), inner = compute_intervals(value), compute_intervals(value, is_monotonic=True)
    lows = np.where(low < inner[0], np.minimum(value.lows, low), value.lows)
    highs = np.where(high > inner[1], np.maximum(value.highs, high), value.highs)
    return replace(value.replace_ranges(rows, lows, highs), is_irregular=value.is_irregular | rows)


def apply_rounding(function: Callable[[Floats], Floats], value: Bounds) -> Bounds:
    """Apply a monotonic function whose results are whole numbers."""
    step_counts = function(value.highs[:, :1]) - function(value.lows[:, :1])
    return apply_monotonic(function, _mark_irregular(value, step_counts < _MIN_REGULAR_STEP_COUNT))


def _clip_ranges(value: Bounds, rows: Flags, low: Floats | float, high: Floats | float) -> Bounds:
    if not rows.any():
        return value
    return value.replace_ranges(rows, value.lows.clip(low, high), value.highs.clip(low, high))


def _mark_near_zero(value: Bounds) -> Bounds:
    """Prepare the argument of a function that is singular at 0."""
    low, high = value.lows[:, :1], value.highs[:, :1]
    is_near = (low * _MAX_REGULAR_RATIO <= high) & (high * _MAX_REGULAR_RATIO >= low)
    return _clip_ranges(_mark_irregular(value, is_near), is_near, low, high)


def restrict_domain(value: Bounds, minimum: float) -> Bounds:
    """Return the argument of a root or logarithm, which is NULL below minimum."""
    value = _add_nulls(value, value.lows[:, :1] < minimum, value.highs[:, :1] < minimum)
    return _clip_ranges(_mark_near_zero(value), ~value.is_null, minimum, math.inf)


def apply_exponential(function: Callable[..., Floats], *arguments: Bounds) -> Bounds:
    """Apply exp, or power to a base that is not negative."""
    result = apply_monotonic(function, *arguments)
    is_steep = result.lows[:, :1] * _MAX_REGULAR_RATIO <= result.highs[:, :1]
    return apply_monotonic(function, *(_mark_irregular(item, is_steep) for item in arguments))


def divide_bounds(dividend: Bounds, divisor: Bounds, min_magnitude: float) -> Bounds:
    """Return the quotient. A divisor other than 0 has at least min_magnitude, which may be 0."""
    may_be_zero = (divisor.lows[:, :1] <= 0) & (divisor.highs[:, :1] >= 0)
    is_zero = may_be_zero & (divisor.lows[:, :1] == divisor.highs[:, :1])
    divisor = _mark_near_zero(_add_nulls(divisor, may_be_zero, is_zero))
    if not may_be_zero.any():
        return apply_monotonic(np.divide, dividend, divisor)
    # As in Fieller's interval: few replicates come near a pole that the divisor's interval holds.
    low, high = compute_intervals(divisor)
    has_pole = (low <= 0) & (high >= 0)
    lows = np.where(has_pole, np.minimum(divisor.lows, low), divisor.lows)
    highs = np.where(has_pole, np.maximum(divisor.highs, high), divisor.highs)
    candidates = []
    for sign, ends, has_sign in ((1, (lows, highs), high >= 0), (-1, (-highs, -lows), low <= 0)):
        is_possible = (ends[1][:, :1] > 0) & (has_sign | (np.arange(lows.shape[1]) == 0))
        for end in ends:
            magnitudes = np.where(is_possible, np.abs(np.maximum(end, min_magnitude)), math.nan)
            for item in (dividend.lows, dividend.highs):
                candidates.append(np.where(item == 0, 0, sign * item / magnitudes))
    return _create_result(candidates, [dividend, divisor])


def compute_remainder(dividend: Bounds, divisor: Bounds) -> Bounds:
    """Return the remainder, which has the sign of the dividend."""
    quotient = apply_monotonic(np.trunc, divide_bounds(dividend, divisor, 0))
    low, high = quotient.lows[:, :1], quotient.highs[:, :1]
    multiple = apply_monotonic(np.multiply, create_bounds(low, high, quotient.may_be_null), divisor)
    limit = np.maximum(-divisor.lows[:, :1], divisor.highs[:, :1])
    return apply_monotonic(np.subtract, dividend, multiple).replace_ranges(
        low < high, dividend.lows[:, :1].clip(-limit, 0), dividend.highs[:, :1].clip(0, limit)
    )


def compute_power(base: Bounds, exponent: Bounds) -> Bounds:
    """Return the power. That of a negative base is NULL unless the exponent is whole."""
    degree = exponent.lows[:, :1]
    is_whole = exponent.is_certain & (degree % 1 == 0)
    ends = base.lows, base.highs, np.clip(0, base.lows, base.highs)
    result = _create_result([end ** np.abs(degree) for end in ends], [base, exponent])
    if (degree < 0).any():
        ones = np.ones_like(degree)
        inverse = divide_bounds(create_bounds(ones, ones), result, 0)
        result = select_bounds(degree < 0, inverse, result)
    if is_whole.all():
        return result
    fractional = select_bounds(
        exponent.is_certain | ~(base.lows[:, :1] < 0),
        apply_exponential(np.power, restrict_domain(base, 0), exponent),
        create_unbounded(len(degree)),
    )
    return select_bounds(is_whole, result, fractional)


def bound_order_statistic(lows: Floats, min_deviations: Floats) -> Floats:
    """Return lower ends for a maximum or quantile, from its values over its arguments' lower ends.

    Those values repeat the bias of the estimate. But noise raised the estimate by no more than it
    raised any argument, and min_deviations, the least deviation of an argument, simulates that.
    """
    result = get_centers(lows) + min_deviations
    result[:, 0] = lows[:, 0]
    return result


def find_greatest(*arguments: Bounds) -> Bounds:
    """Return the greatest of the arguments that are not NULL."""
    floors = [np.where(item.may_be_null, math.nan, item.lows[:, :1]) for item in arguments]
    floor = functools.reduce(np.fmax, floors)
    candidates = [(~(item.highs[:, :1] < floor), item) for item in arguments]
    merged = merge_alternatives(candidates)
    ends = [np.where(rows & ~item.may_be_null, item.lows, math.nan) for rows, item in candidates]
    is_contested = np.sum([rows for rows, _ in candidates], axis=0) > 1
    ends = [np.where(is_contested, extend_to_tangent(end), end) for end in ends]
    deviations = (np.where(np.isnan(end), math.nan, compute_deviations(end)) for end in ends)
    lows = bound_order_statistic(
        functools.reduce(np.fmax, ends), functools.reduce(np.fmin, deviations)
    )
    merged = merged.replace_ranges(~np.isnan(floor), lows, merged.highs)
    return replace(merged, may_be_null=np.isnan(floor))


def find_least(*arguments: Bounds) -> Bounds:
    """Return the least of the arguments that are not NULL."""
    return find_greatest(*(item.negate_values() for item in arguments)).negate_values()


def compute_magnitude(value: Bounds) -> Bounds:
    """Return the absolute value."""
    result = find_greatest(value, value.negate_values())
    return replace(result, lows=np.hstack([np.maximum(result.lows[:, :1], 0), result.lows[:, 1:]]))


def _create_boolean(may_be_true: Flags, may_be_false: Flags, may_be_null: Flags | bool) -> Bounds:
    offsets = np.where(may_be_true | may_be_false, 0, math.nan)
    return create_bounds(offsets + ~may_be_false, offsets + may_be_true, may_be_null)


def negate_condition(value: Bounds) -> Bounds:
    """Return NOT value."""
    return _create_boolean(value.may_be_false, value.may_be_true, value.may_be_null)


def conjoin_conditions(*arguments: Bounds) -> Bounds:
    """Return the three-valued AND."""
    return _create_boolean(
        np.logical_and.reduce([item.may_be_true for item in arguments]),
        np.logical_or.reduce([item.may_be_false for item in arguments]),
        np.logical_or.reduce([item.may_be_null for item in arguments])
        & np.logical_and.reduce([item.may_be_true | item.may_be_null for item in arguments]),
    )


def compare_less(left: Bounds, right: Bounds) -> Bounds:
    """Return left < right. Enclosures decide it, so that it holds for all rows at once."""
    return _create_boolean(
        left.lows[:, :1] < right.highs[:, :1],
        left.highs[:, :1] >= right.lows[:, :1],
        left.may_be_null | right.may_be_null,
    )


def compare_equal(left: Bounds, right: Bounds) -> Bounds:
    """Return left = right."""
    orders = compare_less(left, right), compare_less(right, left)
    return conjoin_conditions(*map(negate_condition, orders))


def match_options(value: Bounds, options: Floats) -> Bounds:
    """Return value IN options."""
    options, low, high = np.sort(options, axis=None), value.lows[:, :1], value.highs[:, :1]
    may_match = np.searchsorted(options, low, "left") < np.searchsorted(options, high, "right")
    return _create_boolean(
        may_match, (low < high) | ~(may_match | value.is_null), value.may_be_null
    )


def _select_case(*arguments: Bounds) -> Bounds:
    is_reachable, alternatives = np.ones_like(arguments[0].may_be_null), []
    for condition, result in zip(arguments[:-1:2], arguments[1::2], strict=True):
        alternatives.append((is_reachable & condition.may_be_true, result))
        is_reachable = is_reachable & ~condition.is_true
    return merge_alternatives([*alternatives, (is_reachable, arguments[-1])])


def _coalesce_values(*arguments: Bounds) -> Bounds:
    is_reachable, alternatives = np.ones_like(arguments[0].may_be_null), []
    for argument in arguments:
        alternatives.append((is_reachable, argument))
        is_reachable = is_reachable & argument.may_be_null
    return replace(merge_alternatives(alternatives), may_be_null=is_reachable)


# The operators that do not depend on the order of values, and so also apply to text.
UNORDERED_OPERATORS: dict[str, Callable[..., Bounds]] = {
    "case": _select_case,
    "coalesce": _coalesce_values,
    "is_null": lambda value: _create_boolean(value.may_be_null, ~value.is_null, False),
    "equal": compare_equal,
    "not_equal": lambda left, right: negate_condition(compare_equal(left, right)),
}
ORDERED_OPERATORS: dict[str, Callable[..., Bounds]] = {
    "and": conjoin_conditions,
    "or": lambda *items: negate_condition(conjoin_conditions(*map(negate_condition, items))),
    "not": negate_condition,
    "less": compare_less,
    "greater": lambda left, right: compare_less(right, left),
    "less_equal": lambda left, right: negate_condition(compare_less(right, left)),
    "greater_equal": lambda left, right: negate_condition(compare_less(left, right)),
    "least": find_least,
    "greatest": find_greatest,
    "abs": compute_magnitude,
    "add": functools.partial(apply_monotonic, np.add),
    "subtract": functools.partial(apply_monotonic, np.subtract),
    "multiply": functools.partial(apply_monotonic, np.multiply),
    "modulo": compute_remainder,
    "remainder": compute_remainder,
    "power": compute_power,
    "exp": functools.partial(apply_exponential, np.exp),
    "sqrt": lambda value: apply_monotonic(np.sqrt, restrict_domain(value, 0)),
}
