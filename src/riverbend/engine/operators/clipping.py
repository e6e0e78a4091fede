"""L2 clipping in fixed point: each patient's rows count with her factor (see model/release.py).

The kernels add rows without weights. So a total is CLIPPING_UNIT times that of all kept rows, less
2**b times that of the rows whose CLIPPING_UNIT - factor has bit b.
"""

import numpy as np
from numpy.typing import NDArray

from riverbend.engine import _kernels as kernels
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.bounds import bound_rows
from riverbend.engine.operators.cells import CellNumber, Cells
from riverbend.engine.operators.ordering import reduce_spans
from riverbend.engine.operators.rows import Rows, Subset, call_once
from riverbend.engine.operators.samples import Addition, Sample
from riverbend.engine.operators.totals import PassResult
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.vectors import SCAN_SUM, broadcast_vector, from_numpy, to_numpy, widen_vector
from riverbend.model.release import CLIPPING_BITS, CLIPPING_UNIT
from riverbend.query import plan

# A factor of 0 needs the last bit.
_BITS = range(CLIPPING_BITS + 1)
_SQUARES = np.arange(1, CLIPPING_UNIT + 1) ** 2


class ClippedSample(Sample):
    """A sample of an aggregation with max_norm. Each pass has a further result for each bit."""

    def __init__(
        self,
        binder: Binder,
        aggregation: plan.Aggregation,
        sample: plan.Sample,
        cells: Cells,
        source: Operator,
    ) -> None:
        super().__init__(binder, aggregation, sample, cells, source)
        self._results += [PassResult(item) for _ in _BITS for item in self._passes.passes]

    def _sum_rows(self, block: Block, rows: Rows) -> tuple[list[Addition], int]:
        limit, max_norm = self._aggregation.max_rows, self._aggregation.max_norm
        row_counts = to_numpy(rows.span_lengths)
        rows, _ = call_once(rows, bound_rows, block, rows, limit)
        # A norm is at most the number of rows.
        is_large = row_counts > min(max_norm // CLIPPING_UNIT, limit)
        row_counts = row_counts.compress(is_large).astype(np.int64)
        large_rows = _select_patients(rows, is_large)
        squared_norms = _compute_squared_norms(
            large_rows, np.minimum(row_counts, limit), self._cells.number
        )
        is_clipped = squared_norms > max_norm**2 // CLIPPING_UNIT**2
        clipped_rows = _select_patients(large_rows, is_clipped)
        factors = _SQUARES.searchsorted(max_norm**2 // squared_norms.compress(is_clipped), "right")
        reductions = CLIPPING_UNIT - factors
        additions = self._read_row_addends(rows)
        # A bit without rows is read too, or one patient would add whole passes to her block.
        for bit in _BITS:
            offset = (bit + 1) * len(self._passes.passes)
            pairs = self._read_row_addends(
                _select_patients(clipped_rows, reductions >> bit & 1 == 1)
            )
            additions += [(offset + index, addends) for index, addends in pairs]
        is_affected = is_clipped | (row_counts > limit)
        return additions, int(np.count_nonzero(is_affected))

    def _collect_totals(self) -> list[Values]:
        totals, pass_count = super()._collect_totals(), len(self._passes.passes)
        for index, _ in self._passes.row_passes:
            totals[index] = totals[index] << CLIPPING_BITS
            for bit in _BITS:
                totals[index] -= totals[(bit + 1) * pass_count + index] << bit
        return totals[:pass_count]


def _select_patients(rows: Rows, is_selected: NDArray[np.bool_]) -> Rows:
    return Subset(rows, broadcast_vector(from_numpy(is_selected), rows.starts))


def _compute_squared_norms(
    rows: Rows, row_counts: NDArray[np.int64], cell: CellNumber
) -> NDArray[np.int64]:
    """Return the sum of the squares of each patient's row counts by cell."""
    if cell.operand is None:
        return row_counts**2
    codes = widen_vector(rows.get_vector(cell.operand))
    numbers, first_rows = kernels.number_groups(codes, rows.starts, cell.operand.encoding.size)
    sizes = kernels.reduce_by_index(SCAN_SUM, 32, 1, numbers, kernels.count_bits(first_rows))
    squares = kernels.multiply_values(64, sizes, sizes)
    return to_numpy(reduce_spans(SCAN_SUM, squares, Subset(rows, first_rows))).view(np.int64)
