"""Widens the intervals of the columns that a detected cut-off biases by an unknown amount."""

import math
from collections.abc import Sequence
from typing import Any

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
from riverbend.model.release import ReleaseSpec


def widen_biased_intervals(
    release: ReleaseSpec, counts: Sequence[CutoffCount], intervals: list[dict[str, Any]]
) -> list[dict[str, Any]]:
    """Return intervals in which each end that a detected cut-off can pass is the column's limit."""
    detected = [count for count in counts if count.is_detected]
    if not detected:
        return intervals
    totals = _find_increasing_totals(release)
    ranges = {item.column: item.limits for item in release.column_ranges or ()}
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
        for row in widened if causes else ():
            if interval := row.get(column.name):
                is_date = value_type.kind == "date"
                row[column.name] = None if is_date else (interval[0] if keeps_low else low, high)
    return widened


def bound_patient_totals(
    release: ReleaseSpec,
    counts: Sequence[CutoffCount],
    noise_intervals: list[dict[str, Any]],
    intervals: list[dict[str, Any]],
) -> list[dict[str, Any]]:
    """Return intervals in which a count of patients ends where all that were cut off add to it.

    The caller must have proved that no sum in release counts a patient twice.
    """
    totals, bounded = _find_patient_totals(release), [dict(row) for row in intervals]
    for column in (item for item in release.columns if item.source in totals):
        highs: dict[tuple[str, str], int] = {}
        for count in (item for item in counts if item.is_detected and column.name in item.columns):
            key = count.cause, count.description
            highs[key] = max(highs.get(key, 0), count.high)
        for row, noise_row in zip(bounded, noise_intervals, strict=True):
            if highs and (interval := row.get(column.name)):
                row[column.name] = interval[0], noise_row[column.name][1] + sum(highs.values())
    return bounded


def _find_patient_totals(release: ReleaseSpec) -> set[Expression | None]:
    """Return the columns that are one count of distinct patients, or a plain sum of such."""
    totals: set[Expression | None] = set()
    is_plain = True
    for node in reversed(list(walk_relation(release.output))):
        is_plain &= isinstance(node, Scan | Project | Group)
        if isinstance(node, Scan):
            table = release.tables[node.table_index]
            components = {m.name: table.components[m.component_indexes[0]] for m in table.measures}
            # With one contribution, the limit alone keeps a patient from counting twice.
            names = {
                name
                for name, item in components.items()
                if item.kind == "patient_count" and item.max_contributions > 1
            }
            pairs = zip(node.sources, node.columns, strict=True)
            totals.update(item for name, item in pairs if name in names)
        elif isinstance(node, Project | UnionAll):
            totals.update(
                [item for item, sources in list_column_sources(node) if totals >= {*sources}]
            )
        elif isinstance(node, Group) and is_plain:
            sums = (
                item for item in node.aggregates if item.function == "sum" and not item.condition
            )
            totals.update([item.output for item in sums if item.argument in totals])
    return totals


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
