"""Adds up the bounded contributions of each block's patients, by cell."""

from collections.abc import Callable, Sequence
from functools import partial, reduce

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.bounds import (
    bound_rows,
    count_bounded_rows,
    drop_cells,
    find_kept_rows,
)
from riverbend.engine.operators.cells import KeyIndex, bind_cells
from riverbend.engine.operators.components import Conjuncts, Total, bind_outputs
from riverbend.engine.operators.ordering import select_distinct
from riverbend.engine.operators.rows import Rows, Subset, filter_origin, filter_rows, locate_planes
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.operands import (
    Operand,
)
from riverbend.engine.vectors import invert_bits
from riverbend.query import plan

# Adds to some totals. It cannot fail, because its vectors already exist.
Addition = Callable[[], None]
_ROW_COUNT = Total((), None)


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
        self._outputs = binder.reuse_binding(
            (id(aggregation), "outputs"),
            [*key_terms, *inputs],
            partial(bind_outputs, binder, aggregation, cells.operand),
            facts=cells.operand,
        )
        self._row_totals: dict[Total, Values] = {}
        self._patient_totals: dict[Total, Values] = {}
        totals = dict.fromkeys(total for output in self._outputs for total, _ in output.terms)
        # Unconditional totals come first, so that subsets reuse their vectors.
        for total in sorted(totals, key=lambda item: len(item.conjuncts)):
            arrays = self._patient_totals if total.counts_patients else self._row_totals
            arrays[total] = np.zeros(total.cell.encoding.size if total.cell else 1, np.uint64)
        self._shares_vectors = (
            len(
                {
                    conjuncts
                    for conjuncts, cell, value, _ in self._row_totals
                    if value or (cell and not cell.planes)
                }
            )
            > 1
        )
        self._indexed_sources = {
            total: self.source.find_indexed_filter(total.conjuncts)
            for total in self._patient_totals
        }

    def add_block(self, block: Block) -> None:
        """Add the contributions of the patients in block, or raise an error and add nothing."""
        rows = self.source.execute(block, None)
        # Evaluation is lazy and can fail, so nothing is added until all vectors exist.
        additions = []
        if self._patient_totals:
            additions += self._count_patients(block, rows)
        if self._row_totals:
            additions += self._sum_rows(block, rows)
        for add_values in additions:
            add_values()

    def _sum_rows(self, block: Block, rows: Rows) -> list[Addition]:
        limit = self._aggregation.max_rows
        if self.source.max_row_count > limit:
            if list(self._row_totals) == [_ROW_COUNT]:
                count = count_bounded_rows(rows, limit)
                return [partial(_add_integer, self._row_totals[_ROW_COUNT], count)]
            rows = bound_rows(block, rows, limit)
        subsets: dict[Conjuncts, Rows] = {(): rows}
        additions: list[Addition] = []
        for (conjuncts, cell, value, _), totals in self._row_totals.items():
            if conjuncts not in subsets:
                select = filter_rows if self._shares_vectors else filter_origin
                subsets[conjuncts] = select(rows, conjuncts)
            subset = subsets[conjuncts]
            if value is None:
                additions.append(_count_rows(totals, subset, cell))
            elif cell is None:
                total = kernels.sum_values(subset.get_vector(value))
                additions.append(partial(_add_integer, totals, total))
            else:
                vectors = subset.get_vector(cell), subset.get_vector(value)
                bit_count = (value.encoding.count - 1).bit_length()
                additions.append(partial(kernels.accumulate_cells, totals, *vectors, bit_count))
        return additions

    def _filter_patients(self, block: Block, rows: Rows, total: Total) -> Rows:
        """Return those of the source's rows that satisfy the conjuncts of total."""
        source = self._indexed_sources[total]
        return source.execute(block, None) if source else filter_rows(rows, total.conjuncts)

    def _count_patients(self, block: Block, rows: Rows) -> list[Addition]:
        cell, limit = self._cells.operand, self._aggregation.max_cells
        if cell is None:
            return [
                partial(
                    _add_integer, totals, self._filter_patients(block, rows, total).count_runs()
                )
                for total, totals in self._patient_totals.items()
            ]
        is_single, is_sorted = self.source.max_row_count == 1, self.source.is_sorted(cell)
        first_rows = rows if is_single else select_distinct(rows, [cell], is_sorted)
        may_exceed = min(self.source.max_row_count, cell.encoding.size) > limit
        kept = find_kept_rows(block, first_rows, limit) if may_exceed else None
        if kept is not None:
            if any(total.conjuncts for total in self._patient_totals):
                rows = drop_cells(rows, cell, first_rows, invert_bits(kept))
            first_rows = Subset(first_rows, kept)
        additions: list[Addition] = []
        for total, totals in self._patient_totals.items():
            counted = first_rows
            if total.conjuncts:
                is_complete = kept is None
                counted = (
                    self._filter_patients(block, rows, total)
                    if is_complete
                    else filter_rows(rows, total.conjuncts)
                )
                counted = counted if is_single else select_distinct(counted, [cell], is_sorted)
            additions.append(_count_rows(totals, counted, cell))
        return additions

    def collect_values(self) -> list[Values]:
        """Return each component's values, in the order of the release."""
        table, indexes, results = self._aggregation.table, self._cells.indexes, []
        arrays = self._row_totals | self._patient_totals
        for component, (terms, first_bin) in zip(table.components, self._outputs, strict=True):
            addends = [
                arrays[total] if factor == 1 else arrays[total] * np.uint64(factor % 2**64)
                for total, factor in terms
            ]
            bins = reduce(np.add, addends).view(np.int64).reshape(len(indexes), -1)
            # The last row receives the numbers that are not cells.
            values = np.zeros((table.cell_count + 1, component.bin_count), np.int64)
            values[indexes, first_bin : first_bin + bins.shape[1]] = bins
            results.append(values[:-1].ravel())
        return results


def _add_integer(totals: Values, addend: int) -> None:
    totals.data[0] = (totals.data[0] + addend) % 2**64


def _count_rows(totals: Values, rows: Rows, cell: Operand | None) -> Addition:
    if cell is None:
        return partial(_add_integer, totals, rows.length)
    if cell.planes and cell not in rows.vectors:
        mask, planes = locate_planes(rows, cell.planes)
        return partial(kernels.count_planes, totals, mask, *planes)
    return partial(kernels.accumulate_cells, totals, rows.get_vector(cell), 1, 1)
