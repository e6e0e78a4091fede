"""Widens noise intervals, so that they cover the values without a statistic's limits."""

import copy
import math
from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from riverbend.aggregator.combine import build_table, read_columns
from riverbend.aggregator.cutoffs import CutoffCount
from riverbend.aggregator.lineage import list_presence_columns
from riverbend.aggregator.loss_bounds import LossBound, merge_loss_bounds
from riverbend.aggregator.totals import Totals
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
from riverbend.model.release import CutoffCause, ReleaseSpec
from riverbend.model.statistic import ParameterValue

_BoundsByCause = tuple[tuple[CutoffCause, LossBound], ...]


def widen_intervals(
    totals: Totals,
    parameters: Mapping[str, ParameterValue],
    counts: Sequence[CutoffCount],
    bounds: Sequence[LossBound | None],
    noise_intervals: list[dict[str, Any]],
) -> list[dict[str, Any]]:
    """Return noise_intervals of totals, widened by the loss bound of each of counts.

    A detected count without a bound opens the intervals of its columns.
    """
    release, pairs = totals.release, list(zip(counts, bounds, strict=True))
    intervals = noise_intervals
    for bounds_by_cause, names in _group_columns(release, pairs).items():
        bounded_totals = copy.copy(totals)
        bounded_totals.loss_bounds = dict(bounds_by_cause)
        table = build_table(release, read_columns(bounded_totals, parameters))
        intervals = [
            row | {name: _unite_intervals(row[name], wide[name]) for name in names if name in row}
            for row, wide in zip(intervals, table.intervals, strict=True)
        ]
    # One lost row can hide a value, so no loss bound limits an aggregate of keys.
    unbounded_counts = [
        replace(count, columns=tuple(list_presence_columns(release, count.cause)))
        if bound
        else count
        for count, bound in pairs
    ]
    return open_biased_intervals(release, unbounded_counts, intervals)


def _group_columns(
    release: ReleaseSpec, pairs: Sequence[tuple[CutoffCount, LossBound | None]]
) -> dict[_BoundsByCause, list[str]]:
    """Return the names of the columns that have the same bounds."""
    names: dict[_BoundsByCause, list[str]] = {}
    for column in release.columns:
        by_cause: dict[CutoffCause, list[LossBound]] = {}
        for count, bound in pairs:
            if bound and (bound.max_count or bound.hidden_count) and column.name in count.columns:
                by_cause.setdefault(count.cause, []).append(bound)
        if key := tuple((cause, merge_loss_bounds(items)) for cause, items in by_cause.items()):
            names.setdefault(key, []).append(column.name)
    return names


def _unite_intervals(first: tuple[Any, Any] | None, second: tuple[Any, Any] | None) -> Any:
    return first and second and (min(first[0], second[0]), max(first[1], second[1]))


def open_biased_intervals(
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
        # An aggregate of keys has no interval if noise cannot change it, but a cut-off can.
        is_number = value_type.kind in ("integer", "decimal", "double")
        default = (low, high) if is_number and release.has_value_tables else None
        for row in widened if causes else ():
            if interval := row.get(column.name, default):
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
        for count in (item for item in counts if column.name in item.columns):
            if count.is_detected or count.cause == "groups":
                key = count.cause, count.description
                highs[key] = max(highs.get(key, 0), count.high)
        for row, noise_row in zip(bounded, noise_intervals, strict=True):
            if highs and (interval := row.get(column.name)):
                high = noise_row[column.name][1] + sum(highs.values())
                row[column.name] = interval[0], min(interval[1], high)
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
