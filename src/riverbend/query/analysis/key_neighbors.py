"""The values of a group key that are nearest to given ones, where its domain has too many to list.

A key such as date_trunc('week', day) or count // 5 * 5 has gaps that follow from its expression.
"""

import math
from collections.abc import Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from riverbend.model.expressions import (
    DATE,
    DOUBLE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Value,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import Group, Project, Relation, Window, walk_relation
from riverbend.query.analysis.domains import MAX_ENUMERATED_VALUES
from riverbend.query.builders import substitute_expressions
from riverbend.query.render.evaluation import evaluate_expression

# The days on each side of a date whose periods are evaluated. The longest period is a leap year.
_PROBED_DAY_COUNT = 366
_COPYING_FUNCTIONS = ("min", "max", "first", "last", "shift")
_Definitions = Mapping[Expression, Expression]


class _Progression(NamedTuple):
    """The numbers offset + i * step for all integers i. A constant has the step 0."""

    offset: Fraction
    step: Fraction


def list_nearby_values(
    key: Expression, relation: Relation, values: Sequence[float]
) -> list[Value] | None:
    """Return values of `key` that include the nearest on each side of each of `values`.

    Return None if the expression of `key` over the rows of `relation` shows no gaps.
    """
    definitions = collect_definitions(relation)
    if key.type == DATE:
        return _probe_periods(resolve_column(key, definitions), values)
    progression = _find_progression(key, definitions)
    if progression is None or not progression.step:
        return None
    offset, step = (item * 10**key.type.scale for item in progression)
    quotients = ((Fraction(repr(value)) - offset) / step for value in values)
    indexes = {math.floor(item) + distance for item in quotients for distance in (-1, 0, 1)}
    convert = float if key.type == DOUBLE else int
    return [convert(offset + index * step) for index in indexes]


def collect_definitions(relation: Relation) -> _Definitions:
    """Return, for each column that has only values of one expression, that expression."""
    definitions: dict[Expression, Expression] = {}
    for node in walk_relation(relation):
        if isinstance(node, Project | Group):
            parts = node.definitions if isinstance(node, Project) else node.keys
            definitions |= {part.output: part.expression for part in parts}
        if isinstance(node, Group | Window):
            for item in node.aggregates if isinstance(node, Group) else node.functions:
                if item.function in _COPYING_FUNCTIONS and item.argument is not None:
                    definitions[item.output] = item.argument
    return definitions


def resolve_column(expression: Expression, definitions: _Definitions) -> Expression:
    """Return the expression whose values a column has, or else `expression` itself."""
    visited = set()
    while expression in definitions and expression not in visited:
        visited.add(expression)
        expression = definitions[expression]
    return expression


def _probe_periods(key: Expression, dates: Sequence[float]) -> list[Value] | None:
    """Return the periods of the days around `dates`, if `key` maps one date to its period."""
    days = range(int(min(dates)) - _PROBED_DAY_COUNT, int(max(dates)) + _PROBED_DAY_COUNT + 1)
    if not isinstance(key, Operation | Call) or len(days) > 10 * MAX_ENUMERATED_VALUES:
        return None
    day = Column("probed_day", DATE)
    for operand in list_distinct_nodes(key):
        if operand.type != DATE or operand == key or not get_column_names(operand):
            continue
        function = substitute_expressions(key, {operand: day})
        nodes = list_distinct_nodes(function)
        if all(isinstance(node, Operation | Call | Constant) or node == day for node in nodes):
            periods = evaluate_expression(function, {day.name: list(days)}, {})
            is_nearby = (
                isinstance(period, int) and abs(period - source) <= _PROBED_DAY_COUNT
                for source, period in zip(days, periods, strict=True)
            )
            return list(set(periods)) if all(is_nearby) else None
    return None


def _find_progression(key: Expression, definitions: _Definitions) -> _Progression | None:
    """Return a progression that has every value of `key`, or None if none is known."""
    cache: dict[Expression, _Progression | None] = {}

    def find_cached(node: Expression) -> _Progression | None:
        node = resolve_column(node, definitions)
        if node not in cache:
            unit = Fraction(1, 10**node.type.scale)
            is_exact = node.type.kind in ("integer", "decimal")
            cache[node] = _Progression(Fraction(0), unit) if is_exact else None
            cache[node] = derive_progression(node) or cache[node]
        return cache[node]

    def derive_progression(node: Expression) -> _Progression | None:
        match node:
            case Constant(int(value) | float(value)):
                return _Progression(Fraction(repr(+value)) / 10**node.type.scale, Fraction(0))
            case Operation("floor" | "ceil" | "round"):
                return _Progression(Fraction(0), Fraction(1))
            case Operation("cast", (source,)):
                inner, unit = find_cached(source), Fraction(1, 10**node.type.scale)
                is_lossless = inner and not (inner.offset % unit or inner.step % unit)
                return inner if is_lossless or node.type == DOUBLE else None
            case Operation(
                "subtract", (value, Operation("modulo", (dividend, Constant() as size)))
            ):
                divisor = find_cached(size) if value == dividend else None
                return divisor and _Progression(Fraction(0), abs(divisor.offset))
            case Operation("add" | "subtract" | "multiply" | "divide", (left, right)):
                first, second = find_cached(left), find_cached(right)
                return first and second and _combine_progressions(node.operator, first, second)
        return None

    return find_cached(key)


def _combine_progressions(
    operator: str, first: _Progression, second: _Progression
) -> _Progression | None:
    if first.step and second.step:
        return None
    if operator == "divide":
        if second.step or not second.offset:
            return None
        return _Progression(first.offset / second.offset, first.step / abs(second.offset))
    if operator == "multiply":
        step = abs(first.step * second.offset + second.step * first.offset)
        return _Progression(first.offset * second.offset, step)
    sign = 1 if operator == "add" else -1
    return _Progression(first.offset + sign * second.offset, first.step + second.step)
