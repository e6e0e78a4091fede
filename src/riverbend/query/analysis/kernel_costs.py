"""The time per row, in nanoseconds, of kernels that take far longer than a simple operator.

Only padding reads these times, so they change no row limit and no release. They were measured in
journal/patient-time.md.
"""

from riverbend.model.expressions import (
    BOOLEAN,
    DOUBLE,
    INTEGER,
    Constant,
    Expression,
    Operation,
    get_column_names,
)
from riverbend.model.relations import Join, Window, get_output_names
from riverbend.query.analysis.lookup_tables import LookupTables
from riverbend.query.builders import make_and, split_connective

# The search for one end of a RANGE frame.
_FRAME_BOUND_TIME = 30
# A minimum or maximum of a range, and any other function of one, which reads its two ends.
_RANGE_EXTREME_TIME, _RANGE_FUNCTION_TIME = 75, 10
# A test for inequality subtracts a second range.
_EXCLUDED_RANGE_TIME = 14
# An integer division or modulo by a column and by a constant, and the kernel that divides values
# that cannot be negative by a constant.
_DIVISION_TIME, _CONSTANT_DIVISION_TIME, _UNSIGNED_DIVISION_TIME = 45, 26, 1
# A choice between numbers, and the rounding of a double to an integer or a decimal.
_SELECTION_TIME, _ROUNDING_TIME = 3, 6


def estimate_window_time(window: Window) -> int:
    """Return the time of the frames of window, and of its functions over them."""
    time, peer_bounds = 0, (None, Constant(0, INTEGER))
    for frame in {item.frame for item in window.functions if item.frame.unit == "range"}:
        time += _FRAME_BOUND_TIME * sum(end not in peer_bounds for end in (frame.start, frame.end))
    for item in window.functions:
        if item.frame.start is not None:
            time += _get_range_time(item.function)
        elif item.frame.end not in peer_bounds:
            time += _RANGE_FUNCTION_TIME
    return time


def estimate_aggregate_time(join: Join) -> int:
    """Return the time of the aggregates of a searched join, without its searches and sorts."""
    if not join.aggregates:
        # A match that must differ in a value is found from the extremes of its range.
        return 2 * _RANGE_EXTREME_TIME * _has_inequality(join.condition)
    return sum(
        _get_range_time(item.function)
        + _EXCLUDED_RANGE_TIME * _has_inequality(make_and(join.condition, item.condition))
        for item in join.aggregates
    )


def list_filter_conditions(join: Join) -> list[Expression | None]:
    """Return the whole condition of each FILTER that reads a left row, and so needs a search."""
    names = get_output_names(join.right)
    filters = dict.fromkeys(item.condition for item in join.aggregates)
    return [make_and(join.condition, item) for item in filters if get_column_names(item) - names]


def estimate_arithmetic_time(node: Expression, tables: LookupTables) -> int:
    """Return the time of node without its arguments, if it has no lookup table."""
    match node:
        case Operation("integer_divide", (_, Constant())) if tables.find_lower_bound(node) >= 0:
            return _UNSIGNED_DIVISION_TIME
        case Operation("integer_divide" | "modulo", (_, Constant())):
            return _CONSTANT_DIVISION_TIME
        case Operation("integer_divide" | "modulo"):
            return _DIVISION_TIME
        case Operation("case" | "coalesce" | "least" | "greatest") if node.type != BOOLEAN:
            return _SELECTION_TIME * (len(node.arguments) // 2)
        case Operation("cast", (argument,)) if argument.type == DOUBLE:
            return _ROUNDING_TIME
    return 0


def _has_inequality(condition: Expression | None) -> bool:
    parts = split_connective("and", condition)
    return any(isinstance(part, Operation) and part.operator == "not_equal" for part in parts)


def _get_range_time(function: str) -> int:
    return _RANGE_EXTREME_TIME if function in ("min", "max") else _RANGE_FUNCTION_TIME
