"""Lists the pairs of a join that the per-patient bound keeps, and none of the others."""

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.ranges import Ranges, mark_span_starts
from riverbend.engine.operators.rows import Regrouped, Rows, Subset
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.vectors import (
    SCAN_SUM,
    add_vectors,
    convert_vector,
    from_numpy,
    invert_bits,
    match_equal,
    match_less,
    to_numpy,
)


def list_kept_pairs(
    ranges: Ranges, excluded: Ranges | None, seeds: Vector, limit: int
) -> tuple[Rows, int]:
    """Return what bound_rows would for the pairs outside `excluded`, without listing them all.

    Each range of `excluded` is within that of `ranges`. seeds has an element for each left span.
    """
    lows, highs = ranges.nonempty_ends
    left, lengths = Subset(ranges.left, ranges.nonempty), add_vectors(highs, lows, -1)
    gaps: list[Vector] = []
    if excluded:
        gaps = [
            kernels.compress_vector(item, left.mask) for item in (excluded.lows, excluded.lengths)
        ]
        lengths = add_vectors(lengths, gaps[1], -1)
        has_pair = invert_bits(match_equal(lengths, 0))
        left = Subset(ranges.left, left.lift_mask(has_pair))
        lows, lengths, *gaps = (
            kernels.compress_vector(item, has_pair) for item in (lows, lengths, *gaps)
        )
    spans = kernels.compress_vector(left.groups, ranges.left.groups)
    kept = _KeptPairs(lengths, left, kernels.compress_vector(seeds, spans), limit)
    indexes = add_vectors(kept.repeat_by_row(lows), kept.positions)
    if gaps:
        gap_lows, gap_lengths = map(kept.repeat_by_row, gaps)
        is_before = match_less(indexes, gap_lows)
        indexes = kernels.blend_values(32, is_before, indexes, add_vectors(indexes, gap_lengths))
    pairs = ranges.create_pairs(left.lift_mask(kept.left_rows), kept.row_starts, indexes)
    return Regrouped(pairs, kept.patient_starts, left.groups), kept.excess_count


class _KeptPairs:
    """Each patient's cyclic window of `limit` pairs, as in bound_spans, found from counts alone.

    Each row of left has a positive element of `lengths` as its number of pairs.
    """

    def __init__(self, lengths: Vector, left: Rows, seeds: Vector, limit: int) -> None:
        # A pair's rank counts its patient's earlier pairs, and can exceed 32 bits.
        end_ranks = kernels.scan_spans(SCAN_SUM, convert_vector(lengths, 64), left.starts)
        counts = _to_integers(kernels.compress_vector(end_ranks, left.ends))
        kept_counts = np.minimum(counts, limit)
        # The part of a window that wraps around comes first in row order. A gap follows it.
        first_ranks = to_numpy(seeds) * counts >> 16
        wrapped_counts = np.maximum(first_ranks + kept_counts - counts, 0)
        wrapped, gaps = map(_from_integers, (wrapped_counts, first_ranks - wrapped_counts))
        self.excess_count = int(np.count_nonzero(counts > limit))
        self.patient_starts, offsets = mark_span_starts(
            convert_vector(_from_integers(kept_counts), 32), len(counts)
        )
        # For each left row, the number of kept pairs up to its last pair.
        ranks = _to_integers(end_ranks)
        row_wrapped, row_gaps = (
            _to_integers(kernels.broadcast_spans(item, left.starts)) for item in (wrapped, gaps)
        )
        ends = _from_integers(np.maximum(np.minimum(ranks, row_wrapped), ranks - row_gaps))
        ends = kernels.clamp_values(32, ends, 0, limit, 0)
        ends = add_vectors(ends, kernels.broadcast_spans(offsets, left.starts))
        starts = kernels.slice_vector(ends, -1, ends.length, 0)
        # The left rows that have a kept pair, and the first pair of each.
        self.left_rows = match_less(starts, ends)
        starts = kernels.compress_vector(starts, self.left_rows)
        self.row_starts = kernels.set_bits(starts, 0, self.patient_starts.length)

        def repeat_by_patient(values: Vector) -> Vector:
            return kernels.broadcast_spans(convert_vector(values, 32), self.patient_starts)

        numbers = kernels.combine_values(32, repeat_by_patient(offsets), -1, 0, 0, 0, 1)
        is_wrapped = match_less(numbers, repeat_by_patient(wrapped))
        skipped = kernels.blend_values(32, is_wrapped, 0, repeat_by_patient(gaps))
        row_ranks = self.repeat_by_row(add_vectors(end_ranks, lengths, -1))
        # The index of each kept pair among all pairs of its left row.
        self.positions = add_vectors(add_vectors(numbers, skipped), row_ranks, -1)

    def repeat_by_row(self, values: Vector) -> Vector:
        """Return for each kept pair the element of values for its left row."""
        values = kernels.compress_vector(values, self.left_rows)
        return kernels.broadcast_spans(values, self.row_starts)


def _to_integers(vector: Vector) -> Values:
    return to_numpy(vector).view(np.int64)


def _from_integers(values: Values) -> Vector:
    return from_numpy(values.view(np.uint64))
