"""What the enclosures of sort keys imply about the noise-free order of rows."""

import math
from collections.abc import Sequence

import numpy as np

from riverbend.aggregator.bounds import Bounds, create_bounds
from riverbend.aggregator.evaluator import Evaluator, Table
from riverbend.aggregator.ranges import Flags, Floats, Indexes, find_runs, sort_rows
from riverbend.model.expressions import Expression
from riverbend.model.relations import SortKey


def list_certain_keys(
    evaluator: Evaluator, keys: Sequence[Expression], table: Table
) -> list[Expression]:
    """Return the keys whose estimates are the noise-free values in every row."""
    return [
        key
        for key in keys
        if not (bounds := evaluator.find_bounds(key, table))
        or bounds.equals_values(evaluator.evaluate_column(key, table)).all()
    ]


def _bound_sort_column(evaluator: Evaluator, key: SortKey, table: Table) -> Floats:
    """Return each row's least value of the key's sort column, followed by each row's greatest."""
    (values,) = evaluator.compute_sort_columns([key], table)
    bounds = evaluator.find_bounds(key.expression, table)
    if bounds is None:
        return np.tile(values, 2)
    if key.expression.type.kind == "text":
        is_known = bounds.equals_values(evaluator.evaluate_column(key.expression, table))
        ends = np.where(is_known, math.nan, [-math.inf, math.inf])
    else:
        ends = np.hstack([bounds.lows[:, :1], bounds.highs[:, :1]]) * (-1 if key.descending else 1)
    nulls = np.where(bounds.may_be_null, -math.inf if key.nulls_first else math.inf, math.nan)
    candidates = np.column_stack([values, ends, nulls])
    return np.concatenate([np.fmin.reduce(candidates, axis=1), np.fmax.reduce(candidates, axis=1)])


class OrderBounds:
    """The least and greatest sort position of each row. Equal keys have equal positions."""

    def __init__(
        self, evaluator: Evaluator, keys: Sequence[SortKey], table: Table, breaks_ties: bool
    ) -> None:
        columns = [_bound_sort_column(evaluator, key, table) for key in keys]
        if breaks_ties:
            columns.append(np.tile(np.arange(table.row_count, dtype=np.float64), 2))
        order = sort_rows(columns, 2 * table.row_count)
        positions, _ = find_runs([column[order] for column in columns], len(order))
        self._lows, self._highs = np.split(positions[np.argsort(order)], 2)
        self.is_uncertain: Flags = (self._lows < self._highs)[:, None]

    def bound_positions(self) -> Bounds:
        """Return the positions as bounds."""
        return create_bounds(self._lows[:, None] + 0.0, self._highs[:, None] + 0.0)

    def count_overlaps(self, rows: Flags | slice) -> Indexes:
        """Return, for each row, how many of the given rows may have its position."""
        started_counts = np.searchsorted(np.sort(self._lows[rows]), self._highs, "right")
        return started_counts - np.searchsorted(np.sort(self._highs[rows]), self._lows)

    def find_overlaps(self) -> Flags:
        """Return whether noise may have changed each row's order relative to another row."""
        rows = self.is_uncertain[:, 0]
        counts = np.where(rows, self.count_overlaps(slice(None)) - 1, self.count_overlaps(rows))
        return counts[:, None] > 0

    def bound_ranks(
        self, partition_starts: Indexes, is_certain: Flags, is_possible: Flags, is_dense: bool
    ) -> Bounds:
        """Return the ranks among the rows that are certainly and possibly present.

        partition_starts has, for each row, the number of rows in the partitions before its own.
        """
        is_fixed = ~self.is_uncertain[:, 0]
        highs, lows = self._highs[is_certain[:, 0]], self._lows[is_possible[:, 0]]
        if is_dense:
            # Rows that overlap may be peers, or else all differ.
            is_distinct = is_fixed | ~self.find_overlaps()[:, 0]
            highs = np.unique(self._highs[is_certain[:, 0] & is_distinct])
            fixed_lows = np.unique(self._lows[is_possible[:, 0] & is_fixed])
            lows = np.append(fixed_lows, self._lows[is_possible[:, 0] & ~is_fixed])

        def compute_ranks(others: Indexes, positions: Indexes) -> Floats:
            # Every row of an earlier partition has two positions.
            counts = np.searchsorted(np.sort(others), [2 * partition_starts, positions])
            return np.asarray(counts[1] - counts[0] + 1.0)[:, None]

        own_counts = is_possible & self.is_uncertain
        return create_bounds(
            compute_ranks(highs, self._lows), compute_ranks(lows, self._highs) - own_counts
        )
