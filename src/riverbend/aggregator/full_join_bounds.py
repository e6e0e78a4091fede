"""The bounds of a full join's rows that noise can move to its other branch.

A full join is the union of a left join and the unmatched right rows. If noise selects the left
rows, a key can be in one branch by the estimates, and in the other without noise.
"""

from dataclasses import replace

import numpy as np

from riverbend.aggregator.bounds import create_unbounded
from riverbend.aggregator.evaluator import Evaluator, Table
from riverbend.aggregator.join_bounds import widen_matches
from riverbend.aggregator.ranges import Flags
from riverbend.model.expressions import Constant, get_column_names
from riverbend.model.relations import UnionAll

# A column of the left join: 1 if its right row may exist without its left row.
_MAY_LACK_LEFT_ROW = "/may_lack_left_row"


def flag_uncertain_left_rows(table: Table, is_uncertain: Flags) -> Table:
    """Return table with is_uncertain added to the flags that widen_full_join reads."""
    flags = np.maximum(table.columns.get(_MAY_LACK_LEFT_ROW, 0.0), is_uncertain.astype(np.float64))
    return replace(table, columns=table.columns | {_MAY_LACK_LEFT_ROW: flags})


def widen_full_join(
    evaluator: Evaluator,
    union: UnionAll,
    table: Table,
    mask: Flags,
    branches: tuple[Table, ...],
    possible_left: Table,
) -> Table:
    """Return table, the rows of union's branches, with bounds that hold in either branch.

    possible_left has the rows that the full join's left input may have.
    """
    left_join, unmatched = branches
    may_match = ~np.asarray(mask.all(axis=1, keepdims=True))
    may_match[: left_join.row_count] = False
    may_lack_left = may_match.copy()
    may_lack_left[: left_join.row_count] = left_join.columns.get(_MAY_LACK_LEFT_ROW, 0) > 0
    if not may_lack_left.any():
        return table
    bounds = dict(table.bounds)
    for column, left_source, unmatched_source in zip(union.columns, *union.sources, strict=True):
        name = column.name
        if name not in bounds:
            continue
        if isinstance(unmatched_source, Constant) and unmatched_source.value is None:
            other_bounds = create_unbounded(1)
            if get_column_names(left_source) <= possible_left.columns.keys():
                other_bounds = evaluator.evaluate_bounds(left_source, possible_left)
            own_rows = Table(table.row_count, {}, {name: bounds[name]})
            other_rows = replace(possible_left, columns={}, bounds={name: other_bounds})
            bounds |= widen_matches(own_rows, other_rows, may_lack_left, may_match).bounds
        elif unmatched.has_uncertain_rows:
            # The key may have only a left row without noise.
            bounds[name] = replace(bounds[name], may_be_null=bounds[name].may_be_null | may_match)
    return replace(table, bounds=bounds)
