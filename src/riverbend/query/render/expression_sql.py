"""Renders expressions as DuckDB SQL that never raises an error on any row.

Integers, decimals (in their scaled representation) and identifiers are BIGINT.
"""

import functools
from collections.abc import Mapping
from decimal import Decimal

from riverbend.model.expressions import (
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    PythonValue,
    Value,
    ValueType,
    decode_value,
    encode_value,
    get_column_names,
)
from riverbend.query.functions import NULL_SKIPPING_OPERATORS, SIGNATURES

Parameters = Mapping[str, PythonValue | tuple[PythonValue, ...]]

SQL_TYPES = {
    "boolean": "BOOLEAN",
    "integer": "BIGINT",
    "decimal": "BIGINT",
    "identifier": "BIGINT",
    "double": "DOUBLE",
    "date": "DATE",
    "text": "VARCHAR",
}
EPOCH_SQL = "DATE '1970-01-01'"

# Longer SQL is bound to a lambda variable instead of being repeated, so that nested checks do not
# grow exponentially.
_MAX_REPEATED_LENGTH = 300
_MAX_ABSORBING_LEVELS = 2

_INFIX_OPERATORS = {
    "and": "AND",
    "or": "OR",
    "equal": "=",
    "not_equal": "<>",
    "less": "<",
    "less_equal": "<=",
    "greater": ">",
    "greater_equal": ">=",
    "like": "LIKE",
}
_TOTAL_FUNCTIONS = {
    "coalesce",
    "least",
    "greatest",
    "floor",
    "ceil",
    "round",
    "year",
    "month",
    "day",
}
_PARTIAL_TEMPLATES = {
    "add": "{0} + {1}",
    "subtract": "{0} - {1}",
    "multiply": "{0} * {1}",
    "divide": "{0} / {1}",
    "integer_divide": "{0} // {1}",
    "modulo": "{0} % {1}",
    "abs": "abs({0})",
    "sqrt": "sqrt({0})",
    "ln": "ln({0})",
    "exp": "exp({0})",
    "power": "pow({0}, {1})",
    "add_months": "({0} + to_months(({1})::INTEGER))::DATE",
}
# The upper 26 bits of a double. Products of such halves are exact.
_HIGH_HALF = "({0} * 134217729e0 - ({0} * 134217729e0 - {0}))"
_RANGE_CHECKS = {
    "double": "isfinite({0})",
    "date": "{0} BETWEEN DATE '0001-01-01' AND DATE '9999-12-31'",
}


def render_value(value: Value, value_type: ValueType) -> str:
    """Return a SQL literal for `value`, which is in the representation of `value_type`."""
    if value is None:
        return f"NULL::{SQL_TYPES[value_type.kind]}"
    text = str(decode_value(value, value_type) if value_type.kind == "date" else value)
    quoted = "'" + text.replace("'", "''") + "'"
    return f"{quoted}::{SQL_TYPES[value_type.kind]}"


def render_expression(expression: Expression, parameters: Parameters) -> str:
    """Return SQL for `expression`, with the values of `parameters` as literals."""
    match expression:
        case Column():
            return '"' + expression.name.replace('"', '""') + '"'
        case Constant():
            return render_value(expression.value, expression.type)
        case Parameter():
            value = expression.codes or parameters[expression.name]
            items = value if isinstance(value, tuple) else (value,)
            encoded_items = (encode_value(item, expression.type) for item in items)
            return ", ".join(render_value(item, expression.type) for item in encoded_items)
    arguments = [render_expression(argument, parameters) for argument in expression.arguments]
    fields = []
    for index, argument in enumerate(() if _absorbs_null(expression) else expression.arguments):
        # After an error, TRY evaluates its whole argument again. If that can raise errors of its
        # own and still give a value, each level doubles the work, so it is computed outside TRY.
        if _count_absorbing_levels(argument) > _MAX_ABSORBING_LEVELS and get_column_names(argument):
            fields.append(f"argument_{index} := {arguments[index]}")
            arguments[index] = f"_row.argument_{index}"
    sql = _render_function(expression, arguments)
    if not fields:
        return sql
    return f"list_transform([struct_pack({', '.join(fields)})], lambda _row: {sql})[1]"


def _absorbs_null(expression: Expression) -> bool:
    return isinstance(expression, Operation) and expression.operator in NULL_SKIPPING_OPERATORS


@functools.lru_cache(maxsize=1024)
def _count_absorbing_levels(expression: Expression) -> int:
    """Return how often, on one path, a computed NULL can become a value again."""
    if not isinstance(expression, Operation | Call):
        return 0
    levels = (
        _count_absorbing_levels(item) + (_absorbs_null(expression) and not _absorbs_null(item))
        for item in expression.arguments
        if isinstance(item, Operation | Call)
    )
    return max(levels, default=0)


def _render_function(expression: Operation | Call, arguments: list[str]) -> str:
    if isinstance(expression, Call):
        if expression.function == "decimal_to_text":
            return _render_decimal_text(expression, arguments)
        sql = SIGNATURES[expression.function].template.format(*arguments)
        return _make_total(sql, expression.type)
    return _render_operation(expression, arguments)


def render_representation(sql: str, value_type: ValueType) -> str:
    """Return SQL whose fetched Python value is the representation of the value of `sql`."""
    return f"({sql} - {EPOCH_SQL})" if value_type.kind == "date" else sql


def render_input(column: Column, sql: str) -> str:
    """Return the SELECT item that defines `column`, whose representation is the value of `sql`."""
    kind, name = column.type.kind, render_expression(column, {})
    value = f"{EPOCH_SQL} + ({sql})::INTEGER" if kind == "date" else f"({sql})::{SQL_TYPES[kind]}"
    return f"{value} AS {name}"


def _render_operation(operation: Operation, arguments: list[str]) -> str:
    operator = operation.operator
    if operator in _INFIX_OPERATORS:
        return "(" + f" {_INFIX_OPERATORS[operator]} ".join(arguments) + ")"
    if operator in _TOTAL_FUNCTIONS:
        return f"{operator}({', '.join(arguments)})"
    match operator:
        case "not":
            return f"(NOT {arguments[0]})"
        case "is_null":
            return f"({arguments[0]} IS NULL)"
        case "in":
            return f"({arguments[0]} IN ({', '.join(arguments[1:])}))"
        case "case":
            branches = zip(arguments[:-1:2], arguments[1::2], strict=True)
            tests = " ".join(f"WHEN {condition} THEN {result}" for condition, result in branches)
            return f"(CASE {tests} ELSE {arguments[-1]} END)"
        case "round_product":
            return _render_rounded_product(*arguments)
        case "cast":
            return _render_cast(arguments[0], operation.arguments[0].type, operation.type)
    # These cause no exception, for each of which TRY would take 10 microseconds or more.
    if operator in ("integer_divide", "modulo"):
        arguments[1] = f"nullif({arguments[1]}, 0)"
    elif operation.type.kind == "date" and not isinstance(operation.arguments[1], Constant):
        # Any larger distance leaves the years 1 to 9999.
        limit = 120_000 if operator == "add_months" else 3_700_000
        template = f"(CASE WHEN {{0}} BETWEEN {-limit} AND {limit} THEN {{0}} END)"
        arguments[1] = _repeat_argument(template, arguments[1])
    if operation.type.kind == "date" and operator != "add_months":
        arguments[1] = f"({arguments[1]})::INTEGER"
    return _make_total(_PARTIAL_TEMPLATES[operator].format(*arguments), operation.type)


def _render_rounded_product(value: str, factor: str) -> str:
    """DuckDB has no fused multiply-add, so Dekker's algorithm gives the error of the product."""
    a, b, product = "_pair.a", "_pair.b", "(_pair.a * _pair.b)"
    a_high, b_high = _HIGH_HALF.format(a), _HIGH_HALF.format(b)
    a_low, b_low = f"({a} - {a_high})", f"({b} - {b_high})"
    error = (
        f"{a_high} * {b_high} - {product} + {a_high} * {b_low} + {a_low} * {b_high}"
        f" + {a_low} * {b_low}"
    )
    result = (
        f"CASE WHEN abs({product} - trunc({product})) = 5e-1 AND {b} > 1e0 AND {b} <= 1e22"
        f" AND ({error}) * {product} < 0e0 THEN trunc({product})"
        f" WHEN isfinite({product}) THEN round({product}) END"
    )
    return f"list_transform([struct_pack(a := {value}, b := {factor})], lambda _pair: {result})[1]"


def _render_decimal_text(call: Call, arguments: list[str]) -> str:
    """Use a cast, which is three times faster than printf, where the double has all digits."""
    assert isinstance(call.arguments[1], Constant)
    scale = call.arguments[1].value
    printed = SIGNATURES[call.function].template.format("{0}", arguments[1])
    cast = f"TRY_CAST({{0}} AS DECIMAL(18, {scale}))::VARCHAR"
    template = f"(CASE WHEN abs({{0}}) * 1e{scale} < 1e14 THEN {cast} ELSE {printed} END)"
    return _repeat_argument(template, arguments[0])


def _render_checked_integer(sql: str) -> str:
    """Return SQL that is NULL where `sql` raises an error or is -2**63, which has no negation."""
    # DuckDB would widen a negated constant, and xor keeps it from cancelling the subtractions.
    return f"TRY(0 - xor(0 - ({sql}), 0))"


def _make_total(sql: str, value_type: ValueType) -> str:
    """Return SQL that is NULL wherever `sql` raises an error or leaves the type's range."""
    if SQL_TYPES[value_type.kind] == "BIGINT":
        return _render_checked_integer(sql)
    check = _RANGE_CHECKS.get(value_type.kind)
    if check is None:
        return f"TRY({sql})"
    return _repeat_argument("(CASE WHEN " + check + " THEN {0} END)", f"TRY({sql})")


def _repeat_argument(template: str, sql: str) -> str:
    if len(sql) <= _MAX_REPEATED_LENGTH:
        return template.format(sql)
    return f"list_transform([{sql}], lambda _value: {template.format('_value')})[1]"


def _render_cast(sql: str, source: ValueType, target: ValueType) -> str:
    if target.kind == "double":
        return f"(({sql})::DOUBLE / 1e{source.scale})" if source.scale else f"({sql})::DOUBLE"
    if source.kind == "double":
        rounded = f"round({sql} * 1e{target.scale})" if target.kind == "decimal" else sql
        return _render_checked_integer(f"TRY_CAST({rounded} AS BIGINT)")
    if target.scale == source.scale:
        return f"({sql})::BIGINT"
    if target.scale > source.scale:
        return f"TRY({sql} * {10 ** (target.scale - source.scale)})"
    factor = Decimal(1).scaleb(target.scale - source.scale)
    return f"round(({sql})::DECIMAL(19, 0) * {factor:f})::BIGINT"
