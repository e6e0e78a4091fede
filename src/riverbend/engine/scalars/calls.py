"""Evaluates the text and date functions of query/functions.py on arrays.

The common ones are defined here, for their plain cases, so that a worker need not load DuckDB.
DuckDB evaluates the rest, once for each distinct row of arguments.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from riverbend.engine.scalars.arrays import (
    Array,
    Values,
    create_array,
    finish_result,
    match_prefix,
    to_days,
    to_months,
)
from riverbend.engine.vectors import call_math_function
from riverbend.model.expressions import Call, Column, Constant, Expression

# DuckDB gives NULL for a position that does not fit in 32 bits.
_MAX_POSITION = 2**30
_MONTH_COUNTS = {"month": 1, "quarter": 3, "year": 12}
# Each is valid for ASCII text and for integers from 1 to _MAX_POSITION.
_TEXT_FUNCTIONS: dict[str, Callable[..., Any]] = {
    "upper": str.upper,
    "lower": str.lower,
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
    """Return the result of `call` on `arguments`, which replace its own."""
    values = [argument.values for argument in arguments]
    result: Array | Values | None = None
    if call.function == "starts_with" and len(values[1]) == 1:
        result = match_prefix(arguments[0], values[1][0])
    elif call.function in ("log2", "log10"):
        result = call_math_function(call.function, values[0])
    elif call.function == "remainder":
        with np.errstate(all="ignore"):
            result = np.fmod(*values)
    elif call.function == "integer_to_text":
        result = values[0].astype(str).astype(object)
    elif call.function in _TEXT_FUNCTIONS and all(map(_is_plain, values)):
        columns = (column.tolist() for column in np.broadcast_arrays(*values))
        result = create_array(list(map(_TEXT_FUNCTIONS[call.function], *columns)), call.type)
    elif call.function in _DATE_FUNCTIONS:
        result = _DATE_FUNCTIONS[call.function](values[0][0].lower(), *values[1:])
    if result is None:
        result = _evaluate_with_duckdb(call, arguments)
    return finish_result(result, arguments, call.type)


def _is_plain(values: Values) -> bool:
    if values.dtype == object:
        return all(map(str.isascii, values.tolist()))
    return bool(((values >= 1) & (values <= _MAX_POSITION)).all())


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


def _evaluate_with_duckdb(call: Call, arguments: Sequence[Array]) -> Array:
    from riverbend.query.render.evaluation import evaluate_expression

    inputs: list[Expression] = []
    columns = {}
    for index, (argument, expression) in enumerate(zip(arguments, call.arguments, strict=True)):
        values = argument.to_list()
        if not values:
            return create_array([], call.type)
        if len(values) == 1:
            value = bool(values[0]) if expression.type.kind == "boolean" else values[0]
            inputs.append(Constant(value, expression.type))
        else:
            inputs.append(Column(f"argument_{index}", expression.type))
            columns[f"argument_{index}"] = values
    distinct_rows: dict[tuple[Any, ...], int] = {}
    rows = zip(*columns.values(), strict=True) if columns else [()]
    indexes = [distinct_rows.setdefault(row, len(distinct_rows)) for row in rows]
    distinct_columns = dict(zip(columns, zip(*distinct_rows, strict=True), strict=True))
    results = evaluate_expression(
        Call(call.function, tuple(inputs), call.type), distinct_columns, {}
    )
    return create_array(results, call.type).take_rows(np.array(indexes))
