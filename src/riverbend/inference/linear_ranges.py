"""Interval arithmetic on values that move with one unknown number, the start of follow-up."""

import itertools
import math
from collections.abc import Sequence
from fractions import Fraction
from typing import NamedTuple

from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    DATE,
    DATE_PART_RANGES,
    Call,
    Constant,
    Expression,
    Operation,
)
from riverbend.query.builders import replace_arguments
from riverbend.query.render.evaluation import evaluate_constants

_UNIT_DAYS = {"day": 1, "week": 7, "month": 30.4375, "quarter": 91.3125, "year": 365.25}


class LinearRange(NamedTuple):
    """A value that is not NULL, from slope * start + low to slope * start + high."""

    low: float = -math.inf
    high: float = math.inf
    slope: Fraction = Fraction(0)

    def add_range(self, other: "LinearRange") -> "LinearRange":
        """Return the range of the sum."""
        return LinearRange(self.low + other.low, self.high + other.high, self.slope + other.slope)

    def scale_range(self, factor: float, error: float = 0) -> "LinearRange":
        """Return the range of the product with a factor other than 0, rounded by up to error."""
        low, high = sorted((self.low * factor, self.high * factor))
        return LinearRange(low - error, high + error, self.slope * Fraction(factor))


# What is known of a value. None means nothing, so that it may also be NULL.
Estimate = Constant | LinearRange | None


def is_null(value: Estimate) -> bool:
    """Return whether value is certainly NULL."""
    return isinstance(value, Constant) and value.value is None


def get_range(value: Estimate) -> LinearRange | None:
    """Return the range of a value that is certainly not NULL."""
    if not isinstance(value, Constant):
        return value
    if isinstance(value.value, int | float):
        return LinearRange(value.value, value.value)
    return None if value.value is None else LinearRange()


def decide_condition(value: Estimate) -> bool | None:
    """Return whether a Boolean is TRUE, or None if that is unknown."""
    if (bounds := get_range(value)) is None:
        return False if is_null(value) else None
    return True if bounds.low >= 1 else False if bounds.high <= 0 else None


def apply_operation(node: Operation | Call, arguments: Sequence[Estimate]) -> Estimate:
    """Return what is known of node, given that of each of its arguments."""
    name = node.operator if isinstance(node, Operation) else node.function
    if name == "case":
        return _choose_result(arguments)
    if name in ("and", "or"):
        outcomes = {decide_condition(item) for item in arguments if not is_null(item)}
        if (name == "or") in outcomes:
            return Constant(name == "or", node.type)
        if None in outcomes:
            return None
        return Constant(None if any(map(is_null, arguments)) else name == "and", node.type)
    if name == "is_null":
        return None if arguments[0] is None else Constant(is_null(arguments[0]), node.type)
    if name in ("coalesce", "least", "greatest"):
        present = [item for item in arguments if not is_null(item)]
        if len(present) < 2 or name == "coalesce":
            return present[0] if present else Constant(None, node.type)
        return _select_extreme(list(map(get_range, present)), -1 if name == "least" else 1)
    if any(map(is_null, arguments)):
        return Constant(None, node.type)
    constants: list[Expression] = [item for item in arguments if isinstance(item, Constant)]
    if len(constants) == len(arguments):
        return Constant(evaluate_constants([replace_arguments(node, constants)], {})[0], node.type)
    ranges = [item for item in map(get_range, arguments) if item]
    return _derive_range(name, node, ranges) if len(ranges) == len(arguments) else None


def _choose_result(arguments: Sequence[Estimate]) -> Estimate:
    results = []
    for condition, result in zip(arguments[:-1:2], arguments[1::2], strict=True):
        if (outcome := decide_condition(condition)) is not False:
            results.append(result)
        if outcome:
            break
    else:
        results.append(arguments[-1])
    if len(set(results)) == 1:
        return results[0]
    ranges = [item for item in map(get_range, results) if item]
    if len(ranges) < len(results) or len({item.slope for item in ranges}) > 1:
        return None
    return ranges[0]._replace(low=min(r.low for r in ranges), high=max(r.high for r in ranges))


def _select_extreme(arguments: Sequence[LinearRange | None], sign: int) -> Estimate:
    ranges = [item.scale_range(sign) for item in arguments if item]
    if len({item.slope for item in ranges}) != 1:
        return None
    high = max(item.high for item in ranges) if len(ranges) == len(arguments) else math.inf
    return ranges[0]._replace(low=max(item.low for item in ranges), high=high).scale_range(sign)


def _derive_range(name: str, node: Operation | Call, ranges: Sequence[LinearRange]) -> Estimate:
    first, last = ranges[0], ranges[-1]
    factor = last.low if last.low == last.high and not last.slope else 0
    match name, node.arguments:
        case "not", _:
            outcome = decide_condition(first)
            return None if outcome is None else Constant(not outcome, node.type)
        case _ if name in COMPARISON_OPERATORS:
            outcome = _compare_with_zero(name, first.add_range(last.scale_range(-1)))
            return None if outcome is None else Constant(outcome, node.type)
        case "in", _:
            differences = (first.add_range(item.scale_range(-1)) for item in ranges[1:])
            outcomes = {_compare_with_zero("equal", item) for item in differences}
            return None if None in outcomes else Constant(True in outcomes, node.type)
        case "add" | "subtract", _:
            return first.add_range(last.scale_range(1 if name == "add" else -1))
        case "add_months", _ if not last.slope:
            return first.add_range(last.scale_range(_UNIT_DAYS["month"], error=5))
        case "multiply", _ if factor:
            return first.scale_range(factor)
        case "multiply", _ if first.low == first.high != 0 == first.slope:
            return last.scale_range(first.low)
        case "divide" | "integer_divide", _ if factor:
            return first.scale_range(1 / factor, error=name == "integer_divide")
        case "floor" | "ceil" | "round", _:
            return first.scale_range(1, error=1)
        case "abs", _ if not first.slope:
            return LinearRange(max(first.low, -first.high, 0), max(first.high, -first.low))
        case "date_trunc", (Constant(str(unit)), day) if day.type == DATE and unit in _UNIT_DAYS:
            return last.add_range(LinearRange(-math.floor(_UNIT_DAYS[unit]), 0))
        case "cast", (source,):
            error = node.type.kind != "double" and (
                source.type.kind == "double" or source.type.scale > node.type.scale
            )
            return first.scale_range(10.0 ** (node.type.scale - source.type.scale), error)
        case "year", _:
            return first.scale_range(1 / _UNIT_DAYS["year"], 1).add_range(LinearRange(1970, 1970))
        case "month" | "day", _:
            return LinearRange(*DATE_PART_RANGES[name])
        case "date_sub", (Constant(str(unit)), start, _) if start.type == DATE:
            days = last.add_range(ranges[1].scale_range(-1))
            return days.scale_range(1 / _UNIT_DAYS[unit], 1.1) if unit in _UNIT_DAYS else None
    return None


def _compare_with_zero(operator: str, difference: LinearRange) -> bool | None:
    if difference.slope:
        return None
    low, high = difference.low, difference.high
    # Whether the difference can be negative, zero and positive, and the outcome for each.
    are_possible = low < 0, low <= 0 <= high, high > 0
    results = {
        "equal": (False, True, False),
        "not_equal": (True, False, True),
        "less": (True, False, False),
        "less_equal": (True, True, False),
        "greater": (False, False, True),
        "greater_equal": (False, True, True),
    }[operator]
    outcomes = set(itertools.compress(results, are_possible))
    return outcomes.pop() if len(outcomes) == 1 else None
