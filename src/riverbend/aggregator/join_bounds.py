"""The bounds of a left join whose matches depend on noise."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TypeVar

import numpy as np

from riverbend.aggregator.bounds import (
    Bounds,
    concatenate_bounds,
    create_bounds,
    create_unbounded,
    merge_alternatives,
    select_bounds,
)
from riverbend.aggregator.empty_cells import concatenate_presence_rows
from riverbend.aggregator.evaluator import Evaluator, Table
from riverbend.aggregator.ranges import Flags
from riverbend.aggregator.windows import execute_group
from riverbend.model.expressions import Column
from riverbend.model.relations import (
    Group,
    Join,
    UnionAll,
    Window,
    walk_relation,
)
from riverbend.model.release import ReleaseSpec

_Item = TypeVar("_Item")


@dataclass(frozen=True)
class JoinResult:
    """A join's rows, and how the matches of its left rows may differ without noise."""

    table: Table
    # For each row of table: whether it certainly exists if its left row does.
    is_certain: Flags
    # For each left row: whether it may have a match that table lacks.
    may_match_other: Flags


def is_grouped_by_left_row(group: Group, join: Join) -> bool:
    """Return whether group has one row per left row of its input, join, as for a subquery."""
    match join.kind, join.left, group.keys:
        case "left", Window(partition_by=(), order_by=(), functions=(function,)), (key,):
            return function.function == "row_number" and key.expression == function.output
    return False


def list_full_join_halves(release: ReleaseSpec) -> list[Join]:
    """Return each full join's left join, and its search for the unmatched right rows."""
    columns = set(release.full_join_columns or ())
    return [
        next(item for item in walk_relation(branch) if isinstance(item, Join))
        for node in walk_relation(release.output)
        if isinstance(node, UnionAll) and columns.intersection(node.columns)
        for branch in node.inputs
    ]


def find_full_left_join(release: ReleaseSpec, union: UnionAll) -> Join | None:
    """Return the left join in union's first branch, if union is a full join."""
    if len(union.inputs) != 2 or set(union.columns).isdisjoint(release.full_join_columns or ()):
        return None
    return next(item for item in walk_relation(union.inputs[0]) if isinstance(item, Join))


def find_copied_columns(group: Group, left: Table) -> dict[str, str]:
    """Map each output of a group by left row that copies a column of left to that column."""
    sources = [(key.output, key.expression) for key in group.keys] + [
        (item.output, item.argument)
        for item in group.aggregates
        if item.function == "first" and item.condition is None
    ]
    return {
        output.name: source.name
        for output, source in sources
        if isinstance(source, Column) and source.name in left.columns
    }


def aggregate_matches(evaluator: Evaluator, group: Group, left: Table, join: JoinResult) -> Table:
    """Execute a group by left row. Uncertain matches widen only their own row's aggregates."""
    copied_columns = find_copied_columns(group, left)
    # Noise can change the row numbers, but not which rows share one.
    key_name = copied_columns[group.keys[0].output.name]
    input_bounds = {name: item for name, item in join.table.bounds.items() if name != key_name}
    mask = np.ones_like(join.is_certain)
    if not join.is_certain.all() or join.may_match_other.any():
        mask = np.hstack([mask, join.is_certain, mask])
    right_presences = join.table.presences[len(left.presences) :]
    rows = Table(join.table.row_count, join.table.columns, input_bounds, presences=right_presences)
    aggregates = tuple(item for item in group.aggregates if item.output.name not in copied_columns)
    result = execute_group(
        evaluator, Group(group.input, group.keys, aggregates), rows, mask, is_subquery=True
    )
    count_names = {item.output.name for item in group.aggregates if item.function == "count"}
    bounds = _copy_columns(left.bounds, copied_columns)
    for name, item in result.bounds.items():
        if name in count_names:
            bounds[name] = item.replace_ranges(join.may_match_other, item.lows, math.inf)
        elif name not in copied_columns:
            unbounded = create_unbounded(left.row_count)
            bounds[name] = select_bounds(join.may_match_other, unbounded, item)
    presences = tuple(
        replace(item, empty_bounds=_copy_columns(item.empty_bounds, copied_columns))
        for item in left.presences
    )
    columns = result.columns | _copy_columns(left.columns, copied_columns)
    return replace(left, columns=columns, bounds=bounds, presences=presences)


def concatenate_batches(parts: Sequence[Table]) -> Table:
    """Return the rows of the results of aggregate_matches for consecutive batches of left rows."""
    if len(parts) == 1:
        return parts[0]

    def get_bounds(part: Table, name: str) -> Bounds:
        return part.bounds.get(name) or create_bounds(part.columns[name], part.columns[name])

    first, bounds = parts[0], {}
    for name in dict.fromkeys(name for part in parts for name in part.bounds):
        if name in first.columns or all(name in part.bounds for part in parts):
            bounds[name] = concatenate_bounds([get_bounds(part, name) for part in parts])
    columns = {
        name: np.concatenate([part.columns[name] for part in parts]) for name in first.columns
    }
    presences = tuple(
        map(concatenate_presence_rows, zip(*(part.presences for part in parts), strict=True))
    )
    row_count = sum(part.row_count for part in parts)
    shares = np.concatenate([part.row_shares for part in parts])
    return Table(row_count, columns, bounds, first.has_uncertain_rows, shares, presences)


def _copy_columns(columns: Mapping[str, _Item], sources: Mapping[str, str]) -> dict[str, _Item]:
    return {name: columns[source] for name, source in sources.items() if source in columns}


def widen_matches(matches: Table, right: Table, may_be_null: Flags, may_be_other: Flags) -> Table:
    """Return matches with bounds that, in the flagged rows, hold NULL and any row of right."""

    def bound_columns(table: Table) -> dict[str, Bounds]:
        columns = table.columns.items()
        return {name: create_bounds(values, values) for name, values in columns} | table.bounds

    right_bounds, bounds = bound_columns(right), {}
    for name, own_bounds in bound_columns(matches).items():
        other_bounds = create_unbounded(1)
        if not right.has_uncertain_rows:
            other_bounds = create_bounds(
                np.fmin.reduce(right_bounds[name].lows[:, :1], initial=math.nan, keepdims=True),
                np.fmax.reduce(right_bounds[name].highs[:, :1], initial=math.nan, keepdims=True),
            )
        merged = merge_alternatives(
            [(np.ones_like(may_be_other), own_bounds), (may_be_other, other_bounds)]
        )
        bounds[name] = replace(merged, may_be_null=merged.may_be_null | may_be_null)
    return replace(matches, bounds=bounds)
