"""Feeds each block's rows to the samples of one aggregation across patients."""

from collections.abc import Callable, Sequence
from functools import partial

from riverbend.engine import _kernels as kernels
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.cells import KeyIndex, bind_cells
from riverbend.engine.operators.clipping import ClippedSample
from riverbend.engine.operators.matching import PatientPairs
from riverbend.engine.operators.planner import bind_relation
from riverbend.engine.operators.row_limits import RowLimits
from riverbend.engine.operators.rows import (
    Rows,
    Subset,
    filter_origin,
    filter_rows,
    find_mask,
    find_origin,
)
from riverbend.engine.operators.samples import Sample
from riverbend.engine.operators.storage import Storage
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.operands import draw_serial_number, list_conjuncts
from riverbend.engine.vectors import AND_NOT
from riverbend.query import plan


class Aggregation:
    """The state of one plan.Aggregation during one run."""

    def __init__(
        self,
        create_binder: Callable[[], Binder],
        storage: Storage,
        aggregation: plan.Aggregation,
        key_indexes: Sequence[KeyIndex],
    ) -> None:
        # The operands that this run is the first to bind have higher numbers.
        self.serial_number = draw_serial_number()
        binder = create_binder()
        source = bind_relation(binder, storage, aggregation.input)
        cells = binder.reuse_binding(
            id(aggregation),
            binder.bind_terms(aggregation.keys),
            partial(bind_cells, binder, aggregation.keys, key_indexes),
        )
        cell_source = source.add_filter(cells.conjuncts)
        self._bounds_pairs = aggregation.find_bounded_join() is not None
        has_all_rows = aggregation.counts_without_cell or self._bounds_pairs
        self.source = source if has_all_rows else cell_source
        self._cell_conjuncts = list_conjuncts(cells.conjuncts)
        sample_class = ClippedSample if aggregation.max_norm else Sample
        self._samples = [
            sample_class(binder, aggregation, item, cells, cell_source)
            for item in aggregation.samples
        ]
        self._row_limits = None
        if aggregation.row_limits:
            self._row_limits = RowLimits(
                aggregation, lambda relation: bind_relation(create_binder(), storage, relation)
            )
        self._aggregation = aggregation
        self._without_cell_count = self._left_out_count = 0
        # The patients who lost pairs before the samples saw them.
        self._excess_count = 0

    def add_block(self, block: Block) -> None:
        """Add the contributions of the patients in block, or raise an error and add nothing."""
        patients = self._row_limits.find_admitted_patients(block) if self._row_limits else None
        rows, without_cell_count = self.source.execute(block, patients), 0
        excess_count = 0
        if self._bounds_pairs:
            if isinstance(rows, PatientPairs):
                seeds, limit = block.read_patient_array("seeds"), self._aggregation.max_rows
                rows, excess_count = rows.matches.list_kept_pairs(seeds, limit) or (rows, 0)
            rows = filter_rows(rows, self._cell_conjuncts)
        elif self._aggregation.counts_without_cell and self._cell_conjuncts:
            rows, without_cell_count = self._select_rows_with_cell(rows)
        # Evaluation is lazy and can fail, so nothing is added until all vectors exist.
        outcomes = [sample.evaluate_block(block, rows) for sample in self._samples]
        for sample, outcome in zip(self._samples, outcomes, strict=True):
            sample.add_block(*outcome)
        self._excess_count += excess_count
        self._without_cell_count += without_cell_count
        if patients is not None:
            self._left_out_count += block.patient_count - kernels.count_bits(patients)

    def _select_rows_with_cell(self, rows: Rows) -> tuple[Rows, int]:
        """Return those of rows that have a cell, and the number of patients with any other row."""
        ancestor = find_origin(rows)
        if ancestor.sharing:
            selected = filter_origin(rows, self._cell_conjuncts)
        else:
            ancestor, selected = rows, filter_rows(rows, self._cell_conjuncts)
        if selected is rows:
            return rows, 0
        masks = find_mask(rows, ancestor), find_mask(selected, ancestor)
        return selected, Subset(ancestor, kernels.combine_bits(AND_NOT, *masks)).count_spans()

    def collect_values(self) -> list[Values]:
        """Return each component's values, in the order of the release."""
        values = dict(pair for sample in self._samples for pair in sample.collect_values().items())
        return [values[index] for index in range(len(values))]

    def collect_cutoff_counts(self) -> list[int]:
        """Return the cut-off counts, in the order of the release."""
        counts = [
            count + self._excess_count for sample in self._samples for count in sample.cutoff_counts
        ]
        if self._aggregation.counts_without_cell:
            counts.append(self._without_cell_count)
        return [*counts, self._left_out_count] if self._aggregation.counts_left_out else counts
