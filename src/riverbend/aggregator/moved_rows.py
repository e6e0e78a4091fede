"""The bounds of a union's rows that may come from another branch without noise.

A join or a group keeps only the rows that the estimates select. So its branch is executed twice
more, to find the rows that it certainly has, and those that it may have.
"""

from dataclasses import replace

import numpy as np

from riverbend.aggregator.evaluator import Table
from riverbend.aggregator.ranges import Floats, Indexes
from riverbend.aggregator.unidentified_rows import widen_unidentified_rows

# The columns of a mask.
ESTIMATED, CERTAIN, POSSIBLE = range(3)


def widen_moved_rows(
    table: Table, candidates: Table, keys: list[Floats], part_indexes: Indexes, branch_count: int
) -> Table:
    """Return table, the rows of a union, with bounds that hold in each branch that may have them.

    candidates has 3 * branch_count parts: each branch's rows in table, then the rows that each
    certainly has, and then those that each may have. part_indexes and keys are by its rows.
    """
    kinds, branches = np.divmod(part_indexes, branch_count)
    groups = np.unique(np.column_stack([branches, *keys]), axis=0, return_inverse=True)[1].ravel()
    listed_counts, certain_counts, possible_counts = (
        np.bincount(groups[kinds == kind], minlength=len(groups))[groups] for kind in range(3)
    )
    is_listed = kinds == ESTIMATED
    is_missing = (kinds == POSSIBLE) & (possible_counts > listed_counts)
    is_certain = is_listed & (certain_counts >= listed_counts)
    mask = np.column_stack([is_listed, is_certain, is_listed | is_missing])
    widened = widen_unidentified_rows(table, candidates, mask, keys)
    return replace(table, bounds=table.bounds | widened.bounds)
