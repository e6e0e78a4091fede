"""The plan's comparisons, connectives and choices on arrays in which NaN is NULL."""

import math
from collections.abc import Callable, Sequence
from functools import reduce

import numpy as np

from riverbend.aggregator.ranges import Flags, Floats

_COMPARISONS: dict[str, Callable[[Floats, Floats], Flags]] = {
    "equal": np.equal,
    "not_equal": np.not_equal,
    "less": np.less,
    "less_equal": np.less_equal,
    "greater": np.greater,
    "greater_equal": np.greater_equal,
}
# Each skips NULL.
_REDUCTIONS: dict[str, Callable[[Floats, Floats], Floats]] = {
    "coalesce": lambda left, right: np.where(np.isnan(left), right, left),
    "least": lambda left, right: np.where(np.isnan(right) | (left <= right), left, right),
    "greatest": lambda left, right: np.where(np.isnan(right) | (left >= right), left, right),
}


def _test_truth(values: Floats, expected: bool) -> Flags:
    return np.asarray(abs(values) > 0 if expected else values == 0)


def _mark_nulls(arguments: Sequence[Floats]) -> Flags:
    return reduce(np.logical_or, map(np.isnan, arguments))


def apply_logic(operator: str, arguments: Sequence[Floats]) -> Floats:
    """Return the result of an operator that computes no new number. TRUE is 1 and FALSE is 0."""
    first, *others = arguments
    if operator in _REDUCTIONS:
        return reduce(_REDUCTIONS[operator], arguments)
    if operator == "case":
        result = arguments[-1]
        for condition, value in zip(arguments[-3::-2], arguments[-2::-2], strict=True):
            result = np.where(_test_truth(condition, True), value, result)
        return result
    if operator == "is_null":
        return np.isnan(first).astype(np.float64)
    if operator == "in":
        return np.where(np.isnan(first), math.nan, np.isin(first, np.concatenate(others)))
    if operator in ("and", "or"):
        deciding_value = operator == "or"
        is_decided = reduce(np.logical_or, (_test_truth(x, deciding_value) for x in arguments))
        is_null = _mark_nulls(arguments) & ~is_decided
        return np.where(is_null, math.nan, is_decided == deciding_value)
    results = first == 0 if operator == "not" else _COMPARISONS[operator](*arguments)
    return np.where(_mark_nulls(arguments), math.nan, results)
