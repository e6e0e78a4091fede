"""Widens the intervals of the columns that a detected cut-off biases by an unknown amount."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

from riverbend.aggregator.cutoffs import CutoffCount
from riverbend.model.expressions import Constant, Expression, Operation
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Scan,
    UnionAll,
    Window,
    list_column_sources,
    walk_relation,
)
from riverbend.model.release import Component, Measure, ReleaseSpec


class _Origin(NamedTuple):
    """A measure, its last component, and that component's bounds after the casts to a column."""

    measure: Measure
    component: Component
    low: float
    high: float


def widen_biased_intervals(
    release: ReleaseSpec, counts: Sequence[CutoffCount], intervals: list[dict[str, Any]]
) -> list[dict[str, Any]]:
    """Return intervals in which each end that a detected cut-off can pass is moved past it."""
    detected = [count for count in counts if count.is_detected]
    if not detected:
        return intervals
    totals = _find_increasing_totals(release)
    ranges = {item.column: item.limits for item in release.column_ranges or ()}
    origins = _find_measures(release)
    widened = [dict(row) for row in intervals]
    for column in release.columns:
        causes = {count.cause for count in detected if column.name in count.columns}
        keeps_low = column.source in totals and causes.isdisjoint(("clamping", "rounding"))
        value_type, limits = column.source.type, ranges.get(column.source, (-math.inf, math.inf))
        if "clamping" in causes:
            # The column's range follows from the declared bounds, which the values have passed.
            limits = (-math.inf, math.inf)
        ends = [end / 10**value_type.scale for end in limits]
        low, high = (False, True) if value_type.kind == "boolean" else ends
        max_loss = math.inf
        if column.source in origins and causes <= {"rows", "groups", "join"}:
            origin = origins[column.source]
            if origin.measure.function in ("mean", "quantile_cont", "quantile_disc"):
                low, high = origin.low, origin.high
            elif origin.component.kind == "patient_count":
                # Each affected patient is missing at most once from a cell.
                max_loss = sum(count.high for count in detected if column.name in count.columns)
        # An aggregate of keys has no interval if noise cannot change it, but a cut-off can.
        is_number = value_type.kind in ("integer", "decimal", "double")
        for row in widened if causes else ():
            if interval := row.get(column.name, (low, high) if is_number else None):
                row_high = interval[1] + max_loss if max_loss < math.inf else high
                ends = [interval[0] if keeps_low else low, row_high]
                row[column.name] = None if value_type.kind == "date" else tuple(ends)
    return widened


def _find_measures(release: ReleaseSpec) -> dict[Expression, _Origin]:
    """Return the columns that are one cell's measure, or a cast of it to another type of number."""
    origins: dict[Expression, _Origin] = {}

    def find_origin(expression: Expression) -> _Origin | None:
        if not (isinstance(expression, Operation) and expression.operator == "cast"):
            return origins.get(expression)
        origin, kind = find_origin(expression.arguments[0]), expression.type.kind
        if origin is None or kind not in ("integer", "decimal"):
            return origin if kind == "double" else None
        # The cast rounds a value, and so can move it past a bound with more decimal places.
        factor = 10**expression.type.scale
        low, high = (round(end * factor, 6) for end in (origin.low, origin.high))
        return origin._replace(low=math.floor(low) / factor, high=math.ceil(high) / factor)

    for node in reversed(list(walk_relation(release.output))):
        if isinstance(node, Scan):
            table = release.tables[node.table_index]
            measures = {measure.name: measure for measure in table.measures}
            for column, name in zip(node.columns, node.sources, strict=True):
                if measure := measures.get(name):
                    item = table.components[measure.component_indexes[-1]]
                    low, high = (end / 10**item.scale for end in (item.lower, item.upper))
                    origins[column] = _Origin(measure, item, low, high)
        elif isinstance(node, Project):
            for definition in node.definitions:
                if origin := find_origin(definition.expression):
                    origins[definition.output] = origin
    return origins


def _find_increasing_totals(release: ReleaseSpec) -> set[Expression | None]:
    """Return the columns that further rows of a patient cannot lower."""
    totals: set[Expression | None] = set()

    def is_increasing(expression: Expression | None) -> bool:
        match expression:
            case Constant(value=int() | float() as number):
                return number >= 0
            case Operation("add" | "multiply" | "cast", arguments):
                return all(map(is_increasing, arguments))
            case Operation("coalesce", (value, Constant(0))):
                return is_increasing(value)
        return expression in totals

    # Further rows can change which cells a filter or a join passes to a sum.
    has_selection = False
    for node in reversed(list(walk_relation(release.output))):
        has_selection |= isinstance(node, Filter | Join)
        if isinstance(node, Scan):
            table = release.tables[node.table_index]
            columns = dict(zip(node.sources, node.columns, strict=True))
            totals.update(
                columns[measure.name]
                for measure in table.measures
                if measure.name in columns
                and measure.function in ("count", "sum")
                and table.components[measure.component_indexes[0]].lower >= 0
            )
        elif isinstance(node, Project | UnionAll):
            sources = list_column_sources(node)
            totals.update([column for column, items in sources if all(map(is_increasing, items))])
        elif isinstance(node, Group | Window) and not has_selection:
            is_ordered = isinstance(node, Window) and bool(node.order_by or node.partition_by)
            for item in node.aggregates if isinstance(node, Group) else node.functions:
                is_plain_sum = item.function == "sum" and item.condition is None and not is_ordered
                if is_plain_sum and is_increasing(item.argument):
                    totals.add(item.output)
    return totals
