"""Typed scalar expressions, shared by the patient-local plan and the output plan.

Representation of a non-NULL value, by ValueType.kind:

    boolean     bool
    integer     int, of a magnitude below 2**63
    decimal     the same: the value times 10**scale
    double      float, always finite. No operation tells -0.0 from 0.0
    date        int: days since 1970-01-01, from MIN_DATE to MAX_DATE
    text        str, compared by code point
    identifier  opaque; only compared with an identifier, ordered, grouped and counted.
                Within one patient the privacy unit is the constant 0

Every expression is total: a result that does not fit its representation (overflow, NaN, infinity,
a date out of range, a failed cast, division by zero) is NULL. An operation on a NULL argument is
NULL unless its description says otherwise. There are no implicit casts.
"""

from collections.abc import Iterator
from datetime import date, timedelta
from decimal import Decimal
from typing import Literal

import msgspec

EPOCH = date(1970, 1, 1)
MIN_DATE = (date.min - EPOCH).days
MAX_DATE = (date.max - EPOCH).days
DATE_PART_RANGES = {"year": (1, date.max.year), "month": (1, 12), "day": (1, 31)}

Kind = Literal["boolean", "integer", "decimal", "double", "date", "text", "identifier"]
Value = bool | int | float | str | None
PythonValue = Value | Decimal | date


class ValueType(msgspec.Struct, frozen=True, omit_defaults=True):
    """A type. `scale` is a decimal's number of decimal places; `source` an identifier's column."""

    kind: Kind
    scale: int = 0
    source: str = ""
    is_privacy_unit: bool = False


BOOLEAN = ValueType("boolean")
INTEGER = ValueType("integer")
DOUBLE = ValueType("double")
DATE = ValueType("date")
TEXT = ValueType("text")


class Column(msgspec.Struct, frozen=True, tag="column", tag_field="node"):
    """A column of the input relation. Each name is defined once in a plan."""

    name: str
    type: ValueType


class Constant(msgspec.Struct, frozen=True, tag="constant", tag_field="node"):
    """A value in the representation of `type`; None is NULL."""

    value: Value
    type: ValueType


class Parameter(
    msgspec.Struct,
    frozen=True,
    cache_hash=True,
    omit_defaults=True,
    tag="parameter",
    tag_field="node",
):
    """A run's parameter, never NULL. `encode_value` converts it to the representation of `type`.

    A list parameter has its elements' type, and appears only as an option of `in`.
    A long code list is such a node with `codes`, which every run has as its items.
    """

    name: str
    type: ValueType
    is_list: bool = False
    codes: tuple[int | str, ...] = ()


Operator = Literal[
    # Three-valued logic; `and` and `or` take two or more arguments. is_null is never NULL.
    "and",
    "or",
    "not",
    "is_null",
    # Two arguments of one type. FALSE is less than TRUE.
    "equal",
    "not_equal",
    "less",
    "less_equal",
    "greater",
    "greater_equal",
    # (value, option, ...): each option is a non-NULL Constant or a Parameter of the value's type.
    "in",
    # (text, pattern): % matches any characters and _ one; no escape character. The pattern reads
    # no column.
    "like",
    # (condition, result, ..., default): the result of the first TRUE condition.
    "case",
    # Arguments of the result's type. All three skip NULL arguments.
    "coalesce",
    "least",
    "greatest",
    # Two numbers of the result's type, or date + integer, date - integer, date - date (integer).
    "add",
    "subtract",
    # Two doubles, or two integers or decimals whose scales add up to the result's scale.
    "multiply",
    # Two doubles.
    "divide",
    # Of two integers or two decimals of one scale, as in C: the quotient, an integer truncated
    # toward zero, and the remainder, with the sign of the dividend.
    "integer_divide",
    "modulo",
    # A number, with the same result type.
    "abs",
    # Doubles. `round` goes to the nearest whole number, halves away from zero.
    "floor",
    "ceil",
    "round",
    "sqrt",
    "ln",
    "exp",
    "power",
    # round(a * b) of two doubles. If b is above 1 and at most 1e22, the largest exact power of 10,
    # a product that is a half only as a double is rounded by its exact value.
    "round_product",
    # Between numeric types, or from boolean to integer. Dropping decimal places rounds halves
    # away from zero. A decimal becomes double(representation) / 10**scale. A double x becomes
    # round(x * 10**scale) with halves away from zero, but an integer with halves to even.
    "cast",
    # Of a date, as integers.
    "year",
    "month",
    "day",
    # (date, integer); a day past the end of the resulting month becomes its last day.
    "add_months",
]

COMPARISON_OPERATORS = ("equal", "not_equal", "less", "less_equal", "greater", "greater_equal")


class Operation(msgspec.Struct, frozen=True, cache_hash=True, tag="operation", tag_field="node"):
    """A core operation; see Operator."""

    operator: Operator
    arguments: "tuple[Expression, ...]"
    type: ValueType


class Call(msgspec.Struct, frozen=True, cache_hash=True, tag="call", tag_field="node"):
    """A rarer deterministic function of text and dates, such as substring or date_trunc.

    It is defined by its DuckDB rendering in query/functions.py, and is NULL if an argument is.
    `riverbend.query.render.evaluation.evaluate_expression` evaluates it over a list of values.
    """

    function: str
    arguments: "tuple[Expression, ...]"
    type: ValueType


Expression = Column | Constant | Parameter | Operation | Call


def walk_expression(expression: Expression) -> Iterator[Expression]:
    """Yield `expression` and all its descendants."""
    stack = [expression]
    while stack:
        node = stack.pop()
        yield node
        if isinstance(node, Operation | Call):
            stack.extend(node.arguments)


def list_distinct_nodes(*expressions: Expression | None) -> list[Expression]:
    """Return the nodes of `expressions`, visiting an object once however many nodes share it."""
    nodes: dict[int, Expression] = {}
    stack = list(expressions)
    while stack:
        if (node := stack.pop()) is not None and id(node) not in nodes:
            nodes[id(node)] = node
            if isinstance(node, Operation | Call):
                stack.extend(node.arguments)
    return list(nodes.values())


def get_column_names(*expressions: Expression | None) -> set[str]:
    """Return the names of the columns that `expressions` read."""
    return {node.name for node in list_distinct_nodes(*expressions) if isinstance(node, Column)}


def is_shifted_date(operation: Operation) -> bool:
    """Return whether `operation` moves a date by the same number of days in every row."""
    is_sum = operation.type == DATE and operation.operator in ("add", "subtract")
    return is_sum and not get_column_names(operation.arguments[1])


def encode_value(value: PythonValue, value_type: ValueType) -> Value:
    """Convert a Python value, such as a parameter's, to the representation of `value_type`."""
    if isinstance(value, date):
        return (value - EPOCH).days
    if value is None or isinstance(value, str) or value_type.kind == "boolean":
        return value if not isinstance(value, Decimal) else bool(value)
    if value_type.kind == "double":
        return float(value)
    return int(Decimal(value).scaleb(value_type.scale).to_integral_value("ROUND_HALF_UP"))


def decode_value(value: Value, value_type: ValueType) -> PythonValue:
    """Convert the representation of `value_type` to the Python value that users see."""
    if value is not None and value_type.kind == "date":
        return EPOCH + timedelta(days=int(value))
    if value is not None and value_type.kind == "decimal":
        return Decimal(int(value)).scaleb(-value_type.scale)
    return value
