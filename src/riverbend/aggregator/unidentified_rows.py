"""The bounds of rows that are selected by position, if the result does not show their keys.

Noise hides whether a small cell is empty, and so which cell is the last in key order. A result
that shows the key has the interval of that cell. Any other must cover each cell that it could be.
"""

from collections.abc import Set
from dataclasses import replace

import numpy as np

from riverbend.aggregator.bounds import create_bounds, select_bounds
from riverbend.aggregator.empty_cells import compute_presence_mask
from riverbend.aggregator.evaluator import Table
from riverbend.aggregator.ranges import Flags, count_ranges, find_runs, reduce_ranges, sort_rows
from riverbend.aggregator.windows import split_mask
from riverbend.model.expressions import get_column_names
from riverbend.model.relations import Group, Join, Project, Relation, UnionAll, walk_relation
from riverbend.model.release import ReleaseSpec


def find_identifying_names(release: ReleaseSpec, relation: Relation) -> set[str]:
    """Return the columns of relation that a later join or a result column without noise reads."""
    names = {column.source.name for column in release.columns if not column.is_noised}
    for node in walk_relation(release.output):
        if node is relation or all(item is not relation for item in walk_relation(node)):
            continue
        match node:
            case Project(definitions=definitions) | Group(keys=definitions):
                for item in reversed(definitions):
                    if item.output.name in names:
                        names |= get_column_names(item.expression)
            case UnionAll():
                for index, column in enumerate(node.columns):
                    if column.name in names:
                        names |= get_column_names(*(row[index] for row in node.sources))
            case Join():
                names |= get_column_names(node.condition)
    return names


def widen_unidentified_rows(table: Table, mask: Flags, identifying_names: Set[str]) -> Table:
    """Merge the bounds of the uncertainly selected rows that agree in `identifying_names`."""
    is_certain, is_possible = split_mask(mask)
    is_uncertain = is_possible & ~(is_certain & compute_presence_mask(table)[:, 1:2])
    names = sorted(identifying_names & (table.columns.keys() - table.bounds.keys()))
    keys = [np.nan_to_num(table.columns[name][:, 0], nan=np.inf) for name in names]
    order = sort_rows(keys, table.row_count)
    runs = find_runs([key[order] for key in keys], table.row_count)
    starts, ends = (indexes[np.argsort(order)] for indexes in runs)
    is_ambiguous = is_uncertain & (count_ranges(is_uncertain[order], starts, ends) > 1)
    if not is_ambiguous.any():
        return table
    bounds = {}
    for name, item in table.bounds.items():
        lows, highs = (
            reduce_ranges(
                function, np.where(is_uncertain, side[:, :1], np.nan)[order], starts, ends
            )
            for function, side in (("min", item.lows), ("max", item.highs))
        )
        may_be_null = count_ranges((item.may_be_null & is_uncertain)[order], starts, ends) > 0
        bounds[name] = select_bounds(is_ambiguous, create_bounds(lows, highs, may_be_null), item)
    return replace(table, bounds=bounds)
