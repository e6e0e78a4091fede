"""Evaluates the text and date functions of query/functions.py on arrays.

DuckDB defines them. The common ones are also written here, since a call of DuckDB takes
a millisecond. Which of the two evaluates a call depends on its constant arguments only.
"""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy import ma

from riverbend.engine.scalars.arrays import (
    Array,
    Values,
    create_array,
    finish_result,
    match_prefix,
)
from riverbend.engine.vectors import apply_double_function
from riverbend.model.expressions import TEXT, Call, Column, Constant, Expression
from riverbend.query.render.evaluation import (
    evaluate_constants,
    get_memory_database,
    render_total_expression,
)
from riverbend.query.render.expression_sql import (
    render_input,
    render_representation,
)
from riverbend.storage.months import to_days, to_months

# DuckDB gives NULL for a position that does not fit in 32 bits.
_MAX_POSITION = 2**30
# These are NULL only if an argument is, so their results need no test of their own.
_TOTAL_FUNCTIONS = ("upper", "lower", "regexp_matches", "regexp_full_match")
_MONTH_COUNTS = {"month": 1, "quarter": 3, "year": 12}
# Each is valid for integers from 1 to _MAX_POSITION.
_TEXT_FUNCTIONS: dict[str, Callable[..., Any]] = {
    "length": len,
    "left": lambda text, count: text[:count],
    "right": lambda text, count: text[-count:],
    "substring": lambda text, first, count: text[first - 1 : first - 1 + count],
    "slice": lambda text, first, last: text[first - 1 : last],
    "trim": str.strip,
    "concat": str.__add__,
    "strpos": lambda text, part: text.find(part) + 1,
    "contains": str.__contains__,
    "starts_with": str.startswith,
    "ends_with": str.endswith,
}


def evaluate_call(call: Call, arguments: Sequence[Array]) -> Array:
    """Return the result of `call`, whose arguments are Constants and Columns of these values."""
    result = _evaluate_common_call(call, arguments)
    if result is None:
        pairs = zip(call.arguments, arguments, strict=True)
        result = evaluate_with_duckdb(
            call, {key: item for key, item in pairs if isinstance(key, Column)}
        )
        if call.function in _TOTAL_FUNCTIONS:
            result = result.values
    return finish_result(result, arguments, call.type)


def _evaluate_common_call(call: Call, arguments: Sequence[Array]) -> Array | Values | None:
    function, values = call.function, [argument.values for argument in arguments]
    if function == "starts_with" and isinstance(call.arguments[1], Constant):
        return match_prefix(arguments[0], values[1][0])
    if function in ("log2", "log10"):
        return apply_double_function(function, values[0])
    if function == "remainder":
        with np.errstate(all="ignore"):
            return Array(np.fmod(*values))
    if function == "make_date":
        return _make_dates(*values)
    if function == "integer_to_text":
        return values[0].astype(str).astype(object)
    if function in _TEXT_FUNCTIONS and all(map(_is_plain, call.arguments)):
        columns = (column.tolist() for column in np.broadcast_arrays(*values))
        return create_array(list(map(_TEXT_FUNCTIONS[function], *columns)), call.type)
    if function in _DATE_FUNCTIONS:
        return _DATE_FUNCTIONS[function](values[0][0].lower(), *values[1:])
    return None


def _is_plain(argument: Expression) -> bool:
    position = argument.value if isinstance(argument, Constant) else None
    return argument.type == TEXT or (isinstance(position, int) and 1 <= position <= _MAX_POSITION)


def _make_dates(years: Values, months: Values, days: Values) -> Array:
    """DuckDB would take 9 microseconds for each invalid date."""
    month_counts = (years.clip(0, 10_000) - 1970) * 12 + months.clip(1, 12) - 1
    dates = to_days(month_counts) + days.clip(0, 32) - 1
    return Array(dates, (months < 1) | (months > 12) | (to_months(dates) != month_counts))


def _truncate_date(unit: str, days: Values) -> Values | None:
    if unit == "week":
        # 1970-01-01 was a Thursday, and weeks start on Monday.
        first_days: Values = days - (days + 3) % 7
        return first_days
    if unit in _MONTH_COUNTS:
        return to_days(to_months(days) // _MONTH_COUNTS[unit] * _MONTH_COUNTS[unit])
    return None


def _extract_date_part(unit: str, days: Values) -> Values | None:
    parts: Values | None = None
    if unit == "quarter":
        parts = to_months(days) % 12 // 3 + 1
    elif unit == "dow":
        parts = (days + 4) % 7
    elif unit == "isodow":
        parts = (days + 3) % 7 + 1
    return parts


def _count_whole_units(unit: str, start: Values, end: Values) -> Values | None:
    if unit not in _MONTH_COUNTS:
        return None
    first, last = np.minimum(start, end), np.maximum(start, end)
    first_month, last_month = to_months(first), to_months(last)
    is_partial = first - to_days(first_month) > last - to_days(last_month)
    is_partial &= to_months(last + 1) == last_month
    count = (last_month - first_month - is_partial) // _MONTH_COUNTS[unit]
    counts: Values = np.where(start <= end, count, -count)
    return counts


_DATE_FUNCTIONS: dict[str, Callable[..., Values | None]] = {
    "date_trunc": _truncate_date,
    "date_part": _extract_date_part,
    "date_sub": _count_whole_units,
}


def evaluate_with_duckdb(expression: Expression, columns: Mapping[Column, Array]) -> Array:
    """Return the value of expression for each row of columns, or once if there are none."""
    if not columns:
        return create_array(evaluate_constants([expression], {}), expression.type)
    arrays = np.broadcast_arrays(
        *(part for item in columns.values() for part in (item.values, item.nulls))
    )
    empty = create_array([None], expression.type)
    if not len(arrays[0]):
        return Array(empty.values[:0], empty.nulls[:0])
    inputs = ", ".join(
        render_input(column, f"CASE WHEN NOT array_{2 * index + 1} THEN array_{2 * index} END")
        for index, column in enumerate(columns)
    )
    sql = render_representation(render_total_expression(expression, {}), expression.type)
    with get_memory_database(os.getpid()).cursor() as cursor:
        table = {f"array_{index}": np.array(item) for index, item in enumerate(arrays)}
        cursor.register("arrays", table).execute(f"SELECT {sql} FROM (SELECT {inputs} FROM arrays)")
        (result,) = cursor.fetchnumpy().values()
    values = ma.filled(result, empty.values[0]).astype(empty.values.dtype, copy=False)
    return Array(values, ma.getmaskarray(result))
