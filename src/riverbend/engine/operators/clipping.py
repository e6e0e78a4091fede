"""L2 clipping in fixed point: each patient's rows count with her factor (see model/release.py).

The kernels add rows without weights. So a total is CLIPPING_UNIT times that of all kept rows, less
2**b times that of the rows whose CLIPPING_UNIT - factor has bit b.
"""

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.bounds import bound_rows
from riverbend.engine.operators.cells import CellNumber, Cells
from riverbend.engine.operators.rows import Rows, Subset, call_once
from riverbend.engine.operators.samples import Addition, Sample
from riverbend.engine.operators.totals import PassResult
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.vectors import broadcast_vector, from_numpy, to_numpy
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
        row_counts = to_numpy(rows.span_lengths).astype(np.int64)
        kept_counts = np.minimum(row_counts, limit)
        rows, _ = call_once(rows, bound_rows, block, rows, limit)
        # A norm is at most the number of rows.
        is_large = kept_counts * CLIPPING_UNIT > max_norm
        large_rows = Subset(rows, broadcast_vector(from_numpy(is_large), rows.starts))
        squared_norms = _compute_squared_norms(
            large_rows, kept_counts[is_large], self._cells.number
        )
        reductions = CLIPPING_UNIT - _SQUARES.searchsorted(max_norm**2 // squared_norms, "right")
        additions = self._read_row_addends(rows)
        # A bit without rows is read too, or one patient would add whole passes to her block.
        for bit in _BITS:
            mask = broadcast_vector(from_numpy(reductions >> bit & 1 == 1), large_rows.starts)
            offset = (bit + 1) * len(self._passes.passes)
            pairs = self._read_row_addends(Subset(large_rows, mask))
            additions += [(offset + index, addends) for index, addends in pairs]
        is_affected = row_counts > limit
        is_affected[is_large] |= reductions > 0
        return additions, int(np.count_nonzero(is_affected))

    def _collect_totals(self) -> list[Values]:
        totals, pass_count = super()._collect_totals(), len(self._passes.passes)
        for index, _ in self._passes.row_passes:
            totals[index] = totals[index] << CLIPPING_BITS
            for bit in _BITS:
                totals[index] -= totals[(bit + 1) * pass_count + index] << bit
        return totals[:pass_count]


def _compute_squared_norms(
    rows: Rows, row_counts: NDArray[np.int64], cell: CellNumber
) -> NDArray[np.int64]:
    """Return the sum of the squares of each patient's row counts by cell."""
    if cell.operand is None:
        return row_counts**2
    keys = (np.arange(len(row_counts)) << 32).repeat(row_counts)
    keys += to_numpy(rows.get_vector(cell.operand)).astype(np.int64)
    keys.sort()
    (starts,) = np.diff(keys, prepend=-1).nonzero()
    sums = np.cumsum(np.diff(starts, append=len(keys)) ** 2)
    (last_cells,) = np.diff(keys[starts] >> 32, append=-1).nonzero()
    return np.diff(sums[last_cells], prepend=0)
