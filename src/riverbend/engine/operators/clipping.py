"""L2 clipping in fixed point: each patient's rows count with her factor (see model/release.py).

A total is CLIPPING_UNIT times that of all kept rows, less that of the clipped patients' rows with
the weight CLIPPING_UNIT - factor. So only those rows are multiplied.
"""

from collections.abc import Sequence

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.bounds import find_kept_rows, mark_long_spans
from riverbend.engine.operators.cells import CellNumber, Cells
from riverbend.engine.operators.ordering import list_code_masks, mark_key_changes, reduce_spans
from riverbend.engine.operators.rows import Extended, Regrouped, Rows, Subset, filter_rows
from riverbend.engine.operators.samples import Addition, Sample
from riverbend.engine.operators.totals import Passes, PassResult, Total
from riverbend.engine.scalars.arithmetic import multiply_operands, view_codes
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import get_integer_encoding
from riverbend.engine.scalars.operands import create_column
from riverbend.engine.vectors import (
    SCAN_SUM,
    broadcast_vector,
    from_numpy,
    to_numpy,
    widen_vector,
)
from riverbend.model.release import CLIPPING_BITS, CLIPPING_UNIT
from riverbend.query import plan
from riverbend.storage.format import get_bit_width

_WEIGHT = create_column(get_integer_encoding(0, CLIPPING_UNIT, False))
# With at most this many planes, the rows of each cell are counted separately.
_MAX_SPLIT_PLANE_COUNT = 2


class ClippedSample(Sample):
    """A sample of an aggregation with max_norm. The results of its weighted passes come last."""

    def __init__(
        self,
        binder: Binder,
        aggregation: plan.Aggregation,
        sample: plan.Sample,
        cells: Cells,
        source: Operator,
    ) -> None:
        super().__init__(binder, aggregation, sample, cells, source)
        self._weighted_totals = _weight_totals(self._passes.totals)
        self._weighted_passes = Passes(list(self._weighted_totals.values()))
        self._results += map(PassResult, self._weighted_passes.passes)
        number = cells.number
        self._sorted_keys = list(filter(source.is_sorted, number.keys))
        unsorted_keys = [key for key in number.keys if key not in self._sorted_keys]
        self._unsorted_number = CellNumber(number.planes, unsorted_keys)
        # The width of a squared norm.
        self._bit_width = max(get_bit_width(aggregation.max_rows**2), 32)

    def _sum_rows(self, block: Block, rows: Rows) -> tuple[list[Addition], int]:
        additions, excess_count = super()._sum_rows(block, rows)
        limit, max_norm = self._aggregation.max_rows, self._aggregation.max_norm
        # A norm is at most the row count.
        long_spans = mark_long_spans(rows.starts, max_norm // CLIPPING_UNIT)
        rows = _select_spans(rows, kernels.scan_bits(long_spans, rows.starts, False))
        has_excess = kernels.compress_vector(mark_long_spans(rows.starts, limit), rows.starts)
        kept, _ = find_kept_rows(block, rows, limit)
        rows = rows if kept is None else Subset(rows, kept)
        # The norm by the sorted keys alone is a cheaper upper bound, so it is tested first.
        stages = [self._square_runs] if self._sorted_keys or self._cells.number.size == 1 else []
        stages += [self._square_cells] if self._unsorted_number.size > 1 else []
        for compute_squared_norms in stages:
            runs = Regrouped(rows, mark_key_changes(rows, self._sorted_keys, rows.starts))
            squares = compute_squared_norms(runs)
            if self._sorted_keys:
                squares = reduce_spans(SCAN_SUM, squares, _select_spans(rows, runs.starts))
            min_square = max_norm**2 // CLIPPING_UNIT**2 + 1
            is_clipped = kernels.match_range(self._bit_width, squares, 0, min_square, -1, 0)
            rows = _select_spans(rows, broadcast_vector(is_clipped, rows.starts))
            has_excess = kernels.compress_vector(has_excess, is_clipped)
        weights = _compute_weights(kernels.compress_vector(squares, is_clipped), max_norm)
        weights = kernels.broadcast_spans(weights, rows.starts)
        weighted_rows = Extended(rows, _WEIGHT.tokens, lambda _: weights)
        for index, item in self._weighted_passes.row_passes:
            addends = item.read_addends(filter_rows(weighted_rows, item.conjuncts))
            additions.append((len(self._passes.passes) + index, addends))
        return additions, excess_count + has_excess.length - kernels.count_bits(has_excess)

    def _square_runs(self, runs: Rows) -> Vector:
        """Return the square of each span's row count."""
        return kernels.multiply_values(self._bit_width, runs.span_lengths, runs.span_lengths)

    def _square_cells(self, runs: Rows) -> Vector:
        """Return each span's sum of the squares of its row counts by the unsorted keys."""
        number, width = self._unsorted_number, self._bit_width
        key = number.operand
        assert key is not None
        if not number.keys and len(number.planes) <= _MAX_SPLIT_PLANE_COUNT:
            total = kernels.fill_vector(runs.count_spans(), width, 0)
            for mask in list_code_masks(runs, number.planes):
                cell = Subset(runs, mask)
                squares = kernels.expand_vector(self._square_runs(cell), cell.groups, 0)
                total = kernels.combine_values(width, total, 1, squares, 1, 0, 0)
            return total
        # Adjacent rows of one cell are looked up once.
        codes = widen_vector(runs.get_vector(key))
        changes = kernels.mark_changes(codes, runs.starts)
        first_rows, codes = _select_spans(runs, changes), kernels.compress_vector(codes, changes)
        numbers, is_first = kernels.number_groups(codes, first_rows.starts, number.size)
        lengths, cell_count = Regrouped(runs, changes).span_lengths, kernels.count_bits(is_first)
        sizes = kernels.reduce_by_index(SCAN_SUM, 32, lengths, numbers, cell_count)
        squares = kernels.multiply_values(width, sizes, sizes)
        return reduce_spans(SCAN_SUM, squares, _select_spans(first_rows, is_first))

    def _get_total(self, total: Total, results: Sequence[Values]) -> Values:
        values = super()._get_total(total, results)
        if total.counts_patients:
            return values
        weighted_results = results[len(self._passes.passes) :]
        weighted = self._weighted_passes.get_total(self._weighted_totals[total], weighted_results)
        return np.asarray((values << CLIPPING_BITS) - weighted)


def _weight_totals(totals: Sequence[Total]) -> dict[Total, Total]:
    """Return, for each total of rows, the one in which each row counts with its _WEIGHT."""
    weighted_totals = {}
    for total in totals:
        if not total.counts_patients:
            product = (
                multiply_operands(view_codes(total.value), _WEIGHT) if total.value else _WEIGHT
            )
            assert product is not None
            weighted_totals[total] = total._replace(value=product)
    return weighted_totals


def _select_spans(rows: Rows, mask: Vector) -> Rows:
    """Return the rows in mask, which includes the first row of each span that it intersects."""
    subset = Subset(rows, mask)
    subset.starts = kernels.compress_vector(rows.starts, mask)
    return subset


def _compute_weights(squared_norms: Vector, max_norm: int) -> Vector:
    """Return CLIPPING_UNIT - factor for the squared norms of clipped patients."""
    # Each quotient is less than CLIPPING_UNIT**2, so the integer part of its root is exact.
    quotients = np.uint64(max_norm**2) // to_numpy(squared_norms)
    return from_numpy(CLIPPING_UNIT - np.sqrt(quotients.astype(np.uint16)).astype(np.uint16))
