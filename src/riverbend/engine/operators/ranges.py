"""A range of rows for each of some other rows: a window's frames, or the candidates of a join."""

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.blocks import BlockTooLargeError
from riverbend.engine.operators.reductions import Reduction, read_addends, reduce_groups
from riverbend.engine.operators.rows import (
    Extended,
    Regrouped,
    Repeated,
    Rows,
    filter_rows,
    find_mask,
    select_rows,
)
from riverbend.engine.scalars.arithmetic import add_constant
from riverbend.engine.scalars.operands import Tokens
from riverbend.engine.vectors import (
    SCAN_MAX,
    SCAN_MIN,
    add_vectors,
    compute_offsets,
    convert_vector,
    match_less,
    widen_vector,
)

# A block with more pairs is split. One patient's pairs cannot be, so they may take more memory.
MAX_PAIR_COUNT = 2**22
MAX_PATIENT_PAIR_COUNT = 2**25


def mark_run_starts(lengths: Vector, patient_count: int) -> tuple[Vector, Vector]:
    """Return the bitmap of starts and the offsets of runs with the given positive lengths."""
    total = kernels.sum_values(lengths)
    if total > (MAX_PAIR_COUNT if patient_count > 1 else MAX_PATIENT_PAIR_COUNT):
        raise BlockTooLargeError
    offsets = kernels.slice_vector(compute_offsets(lengths), 0, lengths.length, 0)
    return kernels.set_bits(offsets, 0, total), offsets


class Ranges:
    """For each row of `left`, the rows of `right` from index lows up to index highs."""

    def __init__(
        self, left: Rows, right: Rows, right_tokens: Tokens, lows: Vector, highs: Vector
    ) -> None:
        self.lows = lows
        self.highs = highs
        self._left = left
        self._right = right
        self._right_tokens = right_tokens

    @cached_property
    def nonempty(self) -> Vector:
        """The left rows whose range has a row."""
        return match_less(self.lows, self.highs)

    @cached_property
    def pairs(self) -> Rows:
        """Each left row with each row of its range. The runs and groups are the left rows."""
        lows, highs = self._compress_ends()
        starts, offsets = mark_run_starts(add_vectors(highs, lows, -1), self._left.count_runs())
        indexes = add_vectors(
            kernels.broadcast_runs(add_vectors(lows, offsets, -1), starts), 0, step=1
        )
        left = Regrouped(
            Repeated(select_rows(self._left, self.nonempty), starts), starts, self.nonempty
        )
        right = self._right
        return Extended(
            left,
            self._right_tokens,
            lambda operand: kernels.gather_values(right.get_vector(operand), indexes),
            True,
        )

    def _compress_ends(self) -> tuple[Vector, Vector]:
        mask = self.nonempty
        return kernels.compress_vector(self.lows, mask), kernels.compress_vector(self.highs, mask)

    def compute_result(self, reduction: Reduction, is_cumulative: bool = False) -> Vector:
        """Return reduction over each range. If is_cumulative, each starts where a run does."""
        if reduction.sort_keys or not reduction.tokens <= self._right_tokens:
            return reduce_groups(reduction, filter_rows(self.pairs, reduction.conjuncts))
        ranges, right = self, filter_rows(self._right, reduction.conjuncts)
        if right is not self._right:
            counts = compute_offsets(convert_vector(find_mask(right, self._right), 32))
            lows, highs = (kernels.gather_values(counts, item) for item in (self.lows, self.highs))
            ranges = Ranges(self._left, right, self._right_tokens, lows, highs)
        if reduction.function == "exists":
            return ranges.nonempty
        if reduction.function == "count":
            return add_vectors(ranges.highs, ranges.lows, -1)
        values = ranges._reduce_ends(reduction, is_cumulative)
        if values is None:
            return reduce_groups(reduction, ranges.pairs)
        return reduction.expand_result(values, ranges.nonempty)

    def _reduce_ends(self, reduction: Reduction, is_cumulative: bool) -> Vector | None:
        """Return the result for each nonempty range if its two ends determine it."""
        assert reduction.argument is not None
        function, (lows, highs) = reduction.function, self._compress_ends()
        if function == "sum":
            width = reduction.encoding.bit_width
            totals = compute_offsets(convert_vector(read_addends(reduction, self._right), width))
            before, after = (kernels.gather_values(totals, item) for item in (lows, highs))
            return add_constant(
                kernels.combine_values(width, after, 1, before, -1, 0, 0),
                -reduction.encoding.base,
                width,
            )
        values = widen_vector(self._right.get_vector(reduction.argument))
        if function == "first" or (function == "min" and reduction.is_sorted):
            return kernels.gather_values(values, lows)
        if function == "last" or (function == "max" and reduction.is_sorted):
            return kernels.gather_values(values, add_vectors(highs, -1))
        if is_cumulative and function in ("min", "max"):
            running = kernels.scan_runs(
                SCAN_MIN if function == "min" else SCAN_MAX, values, self._right.starts
            )
            return kernels.gather_values(running, add_vectors(highs, -1))
        return None
