"""Bounds one sample of each patient's rows, and adds up its contributions by cell."""

from collections.abc import Sequence
from functools import partial, reduce

import numpy as np

from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block, MergedPartitions
from riverbend.engine.operators.bounds import (
    bound_rows,
    count_bounded_rows,
    count_matching_patients,
    drop_cells,
    find_kept_rows,
    inherit_vectors,
)
from riverbend.engine.operators.cells import CellNumber, Cells
from riverbend.engine.operators.components import bind_outputs
from riverbend.engine.operators.ordering import mark_key_changes, select_distinct
from riverbend.engine.operators.rows import (
    Regrouped,
    Rows,
    Subset,
    call_once,
    filter_origin,
    filter_rows,
    find_mask,
    find_origin,
    select_rows,
)
from riverbend.engine.operators.totals import Addends, PassResult, Total
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.operands import NEVER, Operand, Predicate, list_conjuncts, match_any
from riverbend.engine.vectors import invert_bits
from riverbend.model.expressions import Operation
from riverbend.query import plan

# The index of a pass, and what it adds.
Addition = tuple[int, Addends]


class Sample:
    """The state of one plan.Sample during one run. `source` produces the rows that have a cell."""

    def __init__(
        self,
        binder: Binder,
        aggregation: plan.Aggregation,
        sample: plan.Sample,
        cells: Cells,
        source: Operator,
    ) -> None:
        self.cutoff_counts = [0] * len(sample.cutoff_tests)
        self._aggregation = aggregation
        self._sample = sample
        self._cells = cells
        self._source = source
        self._conjuncts = list_conjuncts([binder.bind_condition(sample.condition)])
        self._cutoff_tests = [_bind_cutoff_test(binder, test) for test in sample.cutoff_tests]
        contributions = (aggregation.contributions[index] for index in sample.component_indexes)
        inputs = (part for item in contributions for part in (item.condition, item.value))
        self._outputs, self._passes = binder.reuse_binding(
            (id(sample), "outputs"),
            binder.bind_terms([*aggregation.keys, *inputs]),
            partial(bind_outputs, binder, aggregation, sample, cells.number),
            facts=cells.number,
        )
        self._results = list(map(PassResult, self._passes.passes))
        self._indexed_sources = {
            total: source.find_indexed_filter([*self._conjuncts, *total.conjuncts])
            for total in self._passes.patient_totals
            if total.conjuncts and not aggregation.row_limits
        }

    def evaluate_block(self, block: Block, rows: Rows) -> tuple[list[Addition], list[int]]:
        """Return the arguments of add_block, given the source's rows in block."""
        if self._conjuncts:
            rows = filter_origin(rows, self._conjuncts)
        # The tests come first, so that the passes can use the values that they have read.
        counts = [
            count_matching_patients(rows, test, sources) if sources else 0
            for test, sources in self._cutoff_tests
        ]
        additions: list[Addition] = []
        excess_counts = {"groups": 0, "rows": 0}
        if self._passes.patient_totals:
            additions, excess_counts["groups"] = self._count_patients(block, rows)
        if self._passes.row_passes:
            row_additions, excess_counts["rows"] = self._sum_rows(block, rows)
            additions += row_additions
        return additions, [
            excess_counts.get(test.cause, count)
            for test, count in zip(self._sample.cutoff_tests, counts, strict=True)
        ]

    def add_block(self, additions: Sequence[Addition], cutoff_counts: Sequence[int]) -> None:
        """Add what evaluate_block returned. This cannot fail."""
        for index, addends in additions:
            self._results[index].add_addends(addends)
        for index, count in enumerate(cutoff_counts):
            self.cutoff_counts[index] += count

    def _sum_rows(self, block: Block, rows: Rows) -> tuple[list[Addition], int]:
        """Return the counts and sums of rows, and the number of patients with too many rows."""
        limit, passes = self._aggregation.max_rows, self._passes
        if passes.only_counts_rows:
            row_count, excess_count = count_bounded_rows(rows, limit)
            return [(passes.row_passes[0][0], row_count)], excess_count
        # The bound applies even if the operators promise fewer rows, since privacy rests on it.
        source_rows = rows
        rows, excess_count = call_once(rows, bound_rows, block, rows, limit)
        is_in_place = rows is not source_rows and find_origin(rows) is block
        if is_in_place and isinstance(rows, Subset) and not block.sharing:
            inherit_vectors(rows, source_rows, passes.sources)
        if isinstance(source_rows, MergedPartitions) and passes.columns:
            rows = source_rows.read_unordered(rows, passes.columns)
        return self._read_row_addends(rows), excess_count

    def _read_row_addends(self, rows: Rows) -> list[Addition]:
        additions = []
        for index, item in self._passes.row_passes:
            subset = rows
            if item.conjuncts:
                select = filter_rows if item.shares_sources else filter_origin
                subset = select(rows, item.conjuncts)
            additions.append((index, item.read_addends(subset)))
        return additions

    def _filter_patients(self, block: Block, rows: Rows, total: Total) -> Rows:
        """Return those of rows, the sample's rows in block, that satisfy total's conjuncts."""
        source = self._indexed_sources.get(total)
        return source.execute(block, None) if source else filter_rows(rows, total.conjuncts)

    def _count_patients(self, block: Block, rows: Rows) -> tuple[list[Addition], int]:
        """Return the patient counts, and the number of patients with too many cells."""
        cell, totals = self._cells.number.operand, self._passes.patient_totals
        if cell is None:
            return [
                (index, self._filter_patients(block, rows, total).count_spans())
                for index, total in enumerate(totals)
            ], 0
        limit, first_rows = self._aggregation.max_cells, self._select_cells(rows, cell)
        kept, excess_count = find_kept_rows(block, first_rows, limit)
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
                counted = self._select_cells(counted, cell)
            additions.append((index, self._passes.passes[index].read_addends(counted)))
        return additions, excess_count

    def _select_cells(self, rows: Rows, cell: Operand) -> Rows:
        """Return each patient's first row in each cell."""
        number, is_sorted = self._cells.number, self._source.is_sorted
        if is_sorted(cell) or not any(map(is_sorted, number.keys)):
            return select_distinct(rows, [cell], is_sorted(cell))
        # Sorted keys, such as a year, cut the spans. Only the other digits can repeat within those.
        sorted_keys = list(filter(is_sorted, number.keys))
        first_rows = mark_key_changes(rows, sorted_keys, rows.starts)
        others = CellNumber(number.planes, [key for key in number.keys if key not in sorted_keys])
        if others.operand:
            spans = Regrouped(rows, first_rows)
            first_rows = find_mask(select_distinct(spans, [others.operand], False), spans)
        return select_rows(rows, first_rows)

    def _get_total(self, total: Total, results: Sequence[Values]) -> Values:
        return self._passes.get_total(total, results)

    def collect_values(self) -> dict[int, Values]:
        """Return the values of each of the sample's components, by its index in the table."""
        table, indexes, results = self._aggregation.table, self._cells.indexes, {}
        totals = [item.collect_totals() for item in self._results]
        for index, output in zip(self._sample.component_indexes, self._outputs, strict=True):
            component, (terms, first_bin) = table.components[index], output
            addends = []
            for total, factor in terms:
                array = self._get_total(total, totals)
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
            results[index] = values[:-1].ravel()
        return results


def _bind_cutoff_test(
    binder: Binder, test: plan.CutoffTest
) -> tuple[Predicate, list[Operand | None]]:
    """Return the condition of test, and the source of each of its alternatives.

    Each end of a range is bound separately. With NULL's code, their union would not be a range.
    """
    if test.cause not in ("clamping", "rounding"):
        return NEVER, []
    parts = [test.condition]
    if isinstance(test.condition, Operation) and test.condition.operator == "or":
        parts = [*test.condition.arguments]
    alternatives = [item for item in map(binder.bind_condition, parts) if item is not NEVER]
    condition = binder.reuse_binding(match_any, alternatives, partial(match_any, alternatives))
    return condition, [item.source for item in alternatives]
