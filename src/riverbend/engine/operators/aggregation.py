"""Adds up the bounded contributions of each block's patients, by cell."""

from collections.abc import Sequence
from functools import partial, reduce

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block, MergedPartitions
from riverbend.engine.operators.bounds import (
    bound_rows,
    count_bounded_rows,
    drop_cells,
    find_kept_rows,
)
from riverbend.engine.operators.cells import KeyIndex, bind_cells
from riverbend.engine.operators.components import bind_outputs
from riverbend.engine.operators.ordering import mark_key_changes, select_distinct
from riverbend.engine.operators.rows import (
    Rows,
    Subset,
    filter_origin,
    filter_rows,
    find_mask,
    find_origin,
)
from riverbend.engine.operators.totals import Addends, Total, add_addends
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.operands import Operand, Predicate
from riverbend.engine.vectors import invert_bits
from riverbend.query import plan

# The index of a pass, and what it adds.
Addition = tuple[int, Addends]
# Selecting bits skips the empty words of a sparser mask.
_MAX_ROWS_PER_SELECTED_ROW = 32


class Aggregation:
    """The state of one plan.Aggregation during one run."""

    def __init__(
        self,
        binder: Binder,
        aggregation: plan.Aggregation,
        key_indexes: Sequence[KeyIndex],
        source: Operator,
    ) -> None:
        self._aggregation = aggregation
        key_terms = binder.bind_terms(aggregation.keys)
        self._cells = cells = binder.reuse_binding(
            id(aggregation), key_terms, partial(bind_cells, binder, aggregation.keys, key_indexes)
        )
        self.source = source.add_filter(cells.conjuncts)
        inputs = binder.bind_terms(
            part for item in aggregation.contributions for part in (item.condition, item.value)
        )
        self._outputs, self._passes = binder.reuse_binding(
            (id(aggregation), "outputs"),
            [*key_terms, *inputs],
            partial(bind_outputs, binder, aggregation, cells.number),
            facts=cells.number,
        )
        self._results = [np.zeros(item.size, np.uint64) for item in self._passes.passes]
        self._indexed_sources = {
            total: self.source.find_indexed_filter(total.conjuncts)
            for total in self._passes.patient_totals
            if total.conjuncts
        }

    def add_block(self, block: Block) -> None:
        """Add the contributions of the patients in block, or raise an error and add nothing."""
        rows = self.source.execute(block, None)
        # Evaluation is lazy and can fail, so nothing is added until all vectors exist.
        additions = []
        if self._passes.patient_totals:
            additions += self._count_patients(block, rows)
        if self._passes.row_passes:
            additions += self._sum_rows(block, rows)
        for index, addends in additions:
            add_addends(self._results[index], addends)

    def _sum_rows(self, block: Block, rows: Rows) -> list[Addition]:
        limit, passes = self._aggregation.max_rows, self._passes
        source_rows = rows
        if self.source.max_row_count > limit:
            if passes.only_counts_rows:
                return [(passes.row_passes[0][0], count_bounded_rows(rows, limit))]
            rows = bound_rows(block, rows, limit)
        if isinstance(source_rows, MergedPartitions) and passes.columns:
            rows = source_rows.read_unordered(rows, passes.columns)
        additions = []
        for index, item in passes.row_passes:
            subset = rows
            if item.conjuncts:
                select = filter_rows if item.shares_sources else filter_origin
                subset = select(rows, item.conjuncts)
            additions.append((index, item.read_addends(subset)))
        return additions

    def _filter_patients(self, block: Block, rows: Rows, total: Total) -> Rows:
        """Return those of the source's rows that satisfy the conjuncts of total."""
        source = self._indexed_sources.get(total)
        return source.execute(block, None) if source else filter_rows(rows, total.conjuncts)

    def _count_patients(self, block: Block, rows: Rows) -> list[Addition]:
        cell, limit = self._cells.number.operand, self._aggregation.max_cells
        totals = self._passes.patient_totals
        if cell is None:
            return [
                (index, self._filter_patients(block, rows, total).count_runs())
                for index, total in enumerate(totals)
            ]
        is_single, is_sorted = self.source.max_row_count == 1, self.source.is_sorted(cell)
        first_rows = rows if is_single else _select_only_cells(rows, cell)
        may_exceed = (
            first_rows is None and min(self.source.max_row_count, cell.encoding.size) > limit
        )
        first_rows = first_rows or select_distinct(rows, [cell], is_sorted)
        kept = find_kept_rows(block, first_rows, limit) if may_exceed else None
        if kept is not None:
            if any(total.conjuncts for total in totals):
                rows = drop_cells(rows, cell, first_rows, invert_bits(kept))
            first_rows = Subset(first_rows, kept)
        additions: list[Addition] = []
        for index, total in enumerate(totals):
            counted = first_rows
            if total.conjuncts:
                is_complete = kept is None
                counted = (
                    self._filter_patients(block, rows, total)
                    if is_complete
                    else filter_rows(rows, total.conjuncts)
                )
                counted = counted if is_single else select_distinct(counted, [cell], is_sorted)
            additions.append((index, self._passes.passes[index].read_addends(counted)))
        return additions

    def collect_values(self) -> list[Values]:
        """Return each component's values, in the order of the release."""
        table, indexes, results = self._aggregation.table, self._cells.indexes, []
        for component, (terms, first_bin) in zip(table.components, self._outputs, strict=True):
            addends = []
            for total, factor in terms:
                array = self._passes.get_total(total, self._results)
                addends.append(array if factor == 1 else array * np.uint64(factor % 2**64))
            bins = reduce(np.add, addends).view(np.int64)
            # The last row receives the numbers that are not cells.
            if component.bin_count == 1:
                values = np.zeros(table.cell_count + 1, np.int64)
                values[indexes] = bins
            else:
                bins = bins.reshape(-1, len(indexes)).T
                values = np.zeros((table.cell_count + 1, component.bin_count), np.int64)
                values[indexes, first_bin : first_bin + bins.shape[1]] = bins
            results.append(values[:-1].ravel())
        return results


def _select_only_cells(rows: Rows, cell: Operand) -> Rows | None:
    """Return each patient's first row, if stored planes show that no patient has two cells.

    The test reads all rows of the origin, which costs less than selecting many from the planes.
    """
    origin = find_origin(rows)
    if origin is rows or not cell.planes:
        return None
    for plane in cell.planes:
        source = plane.source if isinstance(plane, Predicate) else None
        if not (source and source.planes and origin.is_stored(source)):
            return None
    mask = find_mask(rows, origin)
    if kernels.estimate_bits(mask) * _MAX_ROWS_PER_SELECTED_ROW < mask.length:
        return None
    if kernels.count_bits(mark_key_changes(origin, [cell], origin.starts)) > origin.count_runs():
        return None
    return Subset(origin, kernels.scan_bits(mask, origin.starts, True))
