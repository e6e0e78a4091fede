"""A range of rows for each of some other rows: a window's frames, or the candidates of a join."""

from collections.abc import Iterator

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.order_statistics import count_distinct_keys
from riverbend.engine.operators.ordering import pack_keys, select_distinct, sort_rows
from riverbend.engine.operators.reductions import (
    SCAN_OPERATORS,
    Reduction,
    read_addends,
    reduce_groups,
)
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
from riverbend.engine.scalars.encodings import get_integer_encoding
from riverbend.engine.scalars.operands import Operand, Predicate, Tokens
from riverbend.engine.vectors import (
    SCAN_SUM,
    BlockTooLargeError,
    add_vectors,
    compute_offsets,
    concatenate_vectors,
    convert_vector,
    create_ones,
    create_sequence,
    from_numpy,
    invert_bits,
    match_equal,
    match_less,
    to_numpy,
    widen_vector,
)
from riverbend.query.limits import MAX_LISTED_PAIRS

_COUNT_ENCODING = get_integer_encoding(0, 2**31, False)


def mark_span_starts(lengths: Vector, patient_count: int) -> tuple[Vector, Vector]:
    """Return the bitmap of starts and the offsets of spans with the given positive lengths."""
    total = kernels.sum_values(lengths)
    if total > MAX_LISTED_PAIRS and patient_count > 1:
        raise BlockTooLargeError
    offsets = kernels.slice_vector(compute_offsets(lengths), 0, lengths.length, 0)
    return kernels.set_bits(offsets, 0, total), offsets


def list_ranges(lows: Vector, lengths: Vector, patient_count: int) -> tuple[Vector, Vector]:
    """Return the starts of spans of positive lengths, and indexes that count up from lows."""
    starts, offsets = mark_span_starts(lengths, patient_count)
    shifts = kernels.broadcast_spans(add_vectors(lows, offsets, -1), starts)
    return starts, add_vectors(shifts, 0, step=1)


class _Slice(Rows):
    """Adjacent rows of source, each of which is a span."""

    def __init__(self, source: Rows, first: int, length: int) -> None:
        super().__init__()
        self.starts = self.groups = create_ones(length)
        self._source, self._first = source, first

    def slice_vector(self, vector: Vector) -> Vector:
        return kernels.slice_vector(vector, self._first, self.length, 0)

    def compute_vector(self, operand: Operand) -> Vector:
        return self.slice_vector(self._source.get_vector(operand))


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
        self._pairs: dict[tuple[Predicate, ...], Rows] = {}

    @cached_property
    def nonempty(self) -> Vector:
        """The left rows whose range has a row."""
        return match_less(self.lows, self.highs)

    @cached_property
    def _lengths(self) -> Vector:
        return kernels.blend_values(32, self.nonempty, add_vectors(self.highs, self.lows, -1), 0)

    @cached_property
    def _is_small(self) -> bool:
        return self.lows.length == 1 or kernels.sum_values(self._lengths) <= MAX_LISTED_PAIRS

    @cached_property
    def _pair_indexes(self) -> tuple[Vector, Vector]:
        lows, highs = self._compress_ends()
        return list_ranges(lows, add_vectors(highs, lows, -1), 1)

    def _create_pairs(self, groups: Vector, starts: Vector, indexes: Vector) -> Rows:
        left, right = Repeated(select_rows(self._left, groups), starts), self._right
        return Extended(
            Regrouped(left, starts, groups),
            self._right_tokens,
            lambda operand: kernels.gather_values(right.get_vector(operand), indexes),
            True,
        )

    def _filter_pairs(self, conjuncts: tuple[Predicate, ...]) -> Rows:
        if conjuncts not in self._pairs:
            self._pairs[conjuncts] = (
                filter_rows(self._filter_pairs(()), conjuncts)
                if conjuncts
                else self._create_pairs(self.nonempty, *self._pair_indexes)
            )
        return self._pairs[conjuncts]

    def _split_ranges(self) -> Iterator["Ranges"]:
        """Yield the ranges of slices of the left rows, with at most MAX_LISTED_PAIRS pairs each."""
        if self._is_small:
            yield self
            return
        totals, first = np.cumsum(to_numpy(self._lengths), dtype=np.int64), 0
        while first < len(totals):
            limit = MAX_LISTED_PAIRS + (totals[first - 1] if first else 0)
            end = max(int(totals.searchsorted(limit, "right")), first + 1)
            left = _Slice(self._left, first, end - first)
            lows, highs = map(left.slice_vector, (self.lows, self.highs))
            yield Ranges(left, self._right, self._right_tokens, lows, highs)
            first = end

    def list_pairs(self, conjuncts: tuple[Predicate, ...]) -> Rows:
        """Return the pairs that satisfy conjuncts. The spans and groups are the left rows."""
        if self._is_small:
            return self._filter_pairs(conjuncts)
        if self._left.count_spans() > 1:
            raise BlockTooLargeError
        # The plan limits one patient's matching pairs, but not those that are tested.
        parts = []
        for ranges in self._split_ranges():
            pairs = ranges._filter_pairs(conjuncts)
            mask = find_mask(pairs, ranges._filter_pairs(()))
            parts.append(
                (pairs.groups, pairs.starts, kernels.compress_vector(ranges._pair_indexes[1], mask))
            )
        return self._create_pairs(*map(concatenate_vectors, zip(*parts, strict=True)))

    def list_kept_pairs(
        self, excluded: "Ranges | None", seeds: Vector, limit: int
    ) -> tuple[Rows, int]:
        """Return what bound_rows would for the pairs outside `excluded`, without listing them all.

        Each range of `excluded` is within this one's. seeds has an element for each left span.
        """
        lengths = to_numpy(self._lengths).astype(np.int64)
        if excluded:
            lengths -= to_numpy(excluded._lengths)
        offsets = np.append(0, lengths.cumsum())
        boundaries = offsets[to_numpy(self._left.boundaries)]
        counts = np.diff(boundaries)
        kept_counts = np.minimum(counts, limit)
        spans = np.repeat(np.arange(len(counts)), kept_counts)
        if len(spans) > MAX_LISTED_PAIRS and len(counts) > 1:
            raise BlockTooLargeError
        ranks = np.arange(len(spans)) - (kept_counts.cumsum() - kept_counts)[spans]
        starts = from_numpy(ranks == 0)
        # The part of a cyclic window that wraps around comes first in row order.
        first_ranks = to_numpy(seeds) * counts >> 16
        wrapped_counts = np.maximum(first_ranks + kept_counts - counts, 0)
        ranks += (ranks >= wrapped_counts[spans]) * (first_ranks - wrapped_counts)[spans]
        ranks += boundaries[spans]
        left_indexes = offsets.searchsorted(ranks, "right") - 1
        indexes = to_numpy(self.lows)[left_indexes] + ranks - offsets[left_indexes]
        if excluded:
            is_after = indexes >= to_numpy(excluded.lows)[left_indexes]
            indexes += is_after * to_numpy(excluded._lengths)[left_indexes]
        pairs = self._create_pairs(
            from_numpy(np.bincount(left_indexes, minlength=len(lengths)) > 0),
            from_numpy(np.diff(left_indexes, prepend=-1) > 0),
            from_numpy(indexes.astype(np.uint32)),
        )
        groups = kernels.expand_vector(from_numpy(counts > 0), self._left.groups, 0)
        return Regrouped(pairs, starts, groups), int(np.count_nonzero(counts > limit))

    def reduce_pairs(self, reduction: Reduction, conjuncts: tuple[Predicate, ...]) -> Vector:
        """Return reduction over each left row's pairs that satisfy conjuncts."""
        parts = (ranges._filter_pairs(conjuncts) for ranges in self._split_ranges())
        return concatenate_vectors([reduce_groups(reduction, pairs) for pairs in parts])

    def _compress_ends(self) -> tuple[Vector, Vector]:
        mask = self.nonempty
        return kernels.compress_vector(self.lows, mask), kernels.compress_vector(self.highs, mask)

    def compute_result(self, reduction: Reduction, is_cumulative: bool = False) -> Vector:
        """Return reduction over each range. If is_cumulative, each starts where a span does."""
        if not reduction.tokens <= self._right_tokens:
            return self.reduce_pairs(reduction, reduction.conjuncts)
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
            return ranges.reduce_pairs(reduction, ())
        return reduction.expand_result(values, ranges.nonempty)

    def subtract_ranges(self, excluded: "Ranges", reduction: Reduction) -> Vector:
        """Return a count, sum or `exists` over each range without the rows of `excluded`."""

        def subtract_results(reduction: Reduction) -> Vector:
            total, part = (item.compute_result(reduction) for item in (self, excluded))
            width, zero = total.bit_width, -reduction.encoding.base
            if reduction.encoding.nullable:
                is_empty = kernels.match_range(
                    width, part, 0, reduction.empty_code, reduction.empty_code, 0
                )
                part = kernels.blend_values(width, is_empty, zero % 2**width, part)
            return kernels.combine_values(width, total, 1, part, -1, zero, 0)

        counts = subtract_results(Reduction("count", reduction.conjuncts, _COUNT_ENCODING))
        has_row = invert_bits(match_equal(counts, 0))
        if reduction.function != "sum":
            return has_row if reduction.function == "exists" else counts
        sums = subtract_results(reduction)
        return kernels.blend_values(sums.bit_width, has_row, sums, reduction.empty_code)

    def _reduce_ends(self, reduction: Reduction, is_cumulative: bool) -> Vector | None:
        """Return the result for each nonempty range if that needs no pairs."""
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
        right, argument = self._right, reduction.argument
        if function == "count_distinct" and is_cumulative:
            is_new = find_mask(select_distinct(right, [argument], reduction.is_sorted), right)
            counts = kernels.scan_spans(SCAN_SUM, convert_vector(is_new, 32), right.starts)
            return kernels.gather_values(counts, add_vectors(highs, -1))
        if function == "count_distinct":
            return count_distinct_keys(right, argument, lows, highs)
        if reduction.quantile:
            return reduction.quantile.reduce_ranges(right, lows, highs)
        values = widen_vector(right.get_vector(argument))
        if ordered := sort_rows(right, pack_keys(reduction.sort_keys)):
            ranks = kernels.scatter_values(create_sequence(0, right.length), ordered.permutation)
            lows = kernels.gather_values(
                ordered.permutation, _find_extremes(np.minimum, ranks, lows, highs)
            )
        if function == "first" or (function == "min" and reduction.is_sorted):
            return kernels.gather_values(values, lows)
        if function == "last" or (function == "max" and reduction.is_sorted):
            return kernels.gather_values(values, add_vectors(highs, -1))
        if function not in ("min", "max"):
            return None
        if is_cumulative:
            running = kernels.scan_spans(SCAN_OPERATORS[function], values, right.starts)
            return kernels.gather_values(running, add_vectors(highs, -1))
        return _find_extremes(np.minimum if function == "min" else np.maximum, values, lows, highs)


def _find_extremes(choose: np.ufunc, values: Vector, lows: Vector, highs: Vector) -> Vector:
    """Return the extreme of each nonempty range, from two windows of a power-of-two length."""
    extremes, firsts, ends = to_numpy(values), to_numpy(lows), to_numpy(highs)
    lengths, results = ends - firsts, np.empty(len(firsts), extremes.dtype)
    for level in range(int(lengths.max(initial=0)).bit_length()):
        indexes, width = np.flatnonzero(lengths >> level == 1), 1 << level
        results[indexes] = choose(
            extremes.take(firsts[indexes]), extremes.take(ends[indexes] - width)
        )
        extremes = choose(extremes[:-width], extremes[width:])
    return from_numpy(results)
