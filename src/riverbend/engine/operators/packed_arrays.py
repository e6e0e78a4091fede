"""Reads the arrays that a segment stores sparsely, at half their width or not at all."""

import bisect
from collections.abc import Callable

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.vectors import (
    AND,
    add_vectors,
    create_indexes,
    find_bits,
    from_numpy,
    match_equal,
    to_numpy,
)
from riverbend.storage.format import NARROW_SUFFIXES, OUTLIER_SUFFIXES, SPARSE_SUFFIXES

_OR_NOT = 0b1011


class SparseArray:
    """An array of which only the elements that differ from a default are stored."""

    def __init__(self, vectors: dict[str, Vector], name: str) -> None:
        self._present, self._ranks, self._values = (vectors[name + key] for key in SPARSE_SUFFIXES)
        self._default = int(to_numpy(self._values)[-1])

    def read_range(self, first: int, length: int, mask: Vector | None) -> Vector:
        """Return `length` elements from index `first` on, or those of them that are in mask."""
        present, values = self._slice_vectors(first, length)
        if mask is not None:
            values = kernels.compress_vector(values, kernels.compress_vector(mask, present))
            if values.length == kernels.count_bits(mask):
                return values
            present = kernels.compress_vector(present, mask)
        return kernels.expand_vector(values, present, self._default)

    def match_range(
        self, first: int, length: int, low: int, high: int, mask: Vector | int
    ) -> Vector:
        """Return the kernel match_range of `length` elements from index `first` on."""
        present, values = self._slice_vectors(first, length)
        matches = kernels.match_range(values.bit_width, values, 0, low, high, 0)
        bits = kernels.expand_vector(matches, present, 0)
        modulus = 1 << values.bit_width
        if (self._default - low) % modulus <= (high - low) % modulus:
            bits = kernels.combine_bits(_OR_NOT, bits, present)
        return bits if isinstance(mask, int) else kernels.combine_bits(AND, bits, mask)

    def match_set(self, first: int, length: int, members: Vector) -> Vector:
        """Return the kernel match_set of `length` elements from index `first` on."""
        present, values = self._slice_vectors(first, length)
        bits = kernels.expand_vector(kernels.match_set(values, members), present, 0)
        if kernels.count_bits(kernels.match_set(create_indexes([self._default]), members)):
            return kernels.combine_bits(_OR_NOT, bits, present)
        return bits

    def gather_values(self, indexes: Vector) -> Vector:
        """Return the element at each of indexes."""
        ranks = kernels.rank_bits(self._present, self._ranks, indexes)
        present = kernels.gather_values(self._present, indexes)
        values = kernels.gather_values(self._values, ranks)
        return kernels.blend_values(values.bit_width, present, values, self._default)

    def copy_ranges(self, lows: Vector, highs: Vector) -> Vector:
        """Return the concatenation of the elements from each of lows up to its high."""
        values = kernels.copy_ranges(self._values, *map(self._count_values, (lows, highs)))
        present = kernels.copy_ranges(self._present, lows, highs)
        return kernels.expand_vector(values, present, self._default)

    def _slice_vectors(self, first: int, length: int) -> tuple[Vector, Vector]:
        """Return which elements of a range are stored, and their values."""
        present = kernels.slice_vector(self._present, first, length, 0)
        start = 0
        if first:
            last = kernels.rank_bits(self._present, self._ranks, create_indexes([first - 1]))
            start = (kernels.sum_values(last) + 1) % 2**32
        return present, kernels.slice_vector(self._values, start, kernels.count_bits(present), 0)

    def _count_values(self, indexes: Vector) -> Vector:
        """Return how many stored values precede each of indexes."""
        ranks = kernels.rank_bits(self._present, self._ranks, add_vectors(indexes, -1))
        return kernels.blend_values(32, match_equal(indexes, 0), 0, add_vectors(ranks, 1))


class NarrowArray:
    """An array of differences from a base and a few outliers, with SparseArray's methods."""

    def __init__(self, vectors: dict[str, Vector], name: str) -> None:
        base, self.differences = (vectors[name + suffix] for suffix in NARROW_SUFFIXES)
        self.base, self._bit_width = kernels.sum_values(base), base.bit_width
        self._outlier_indexes, self._outlier_codes = (
            to_numpy(vectors.get(name + suffix, create_indexes([]))) for suffix in OUTLIER_SUFFIXES
        )

    def has_outliers(self, first: int, length: int) -> bool:
        """Tell whether any of `length` elements from index `first` on is not base + difference."""
        indexes = self._outlier_indexes.data
        return bisect.bisect_left(indexes, first) < bisect.bisect_left(indexes, first + length)

    def read_range(self, first: int, length: int, mask: Vector | None) -> Vector:
        differences = kernels.slice_vector(self.differences, first, length, 0)
        if self.has_outliers(first, length):
            codes = self._decode_differences(differences, lambda positions: positions + first)
            return codes if mask is None else kernels.compress_vector(codes, mask)
        if mask is not None:
            differences = kernels.compress_vector(differences, mask)
        return self._add_base(differences)

    def match_range(
        self, first: int, length: int, low: int, high: int, mask: Vector | int
    ) -> Vector:
        if self.has_outliers(first, length):
            codes = self.read_range(first, length, None)
            return kernels.match_range(self._bit_width, codes, 0, low, high, mask)
        differences = kernels.slice_vector(self.differences, first, length, 0)
        low, high = ((code - self.base) % 2**self._bit_width for code in (low, high))
        maximum = 2**differences.bit_width - 1
        if maximum < low <= high:
            return kernels.fill_vector(length, 1, 0)
        # Of a cyclic range that starts above every difference, only the part from 0 on is left.
        low, high = low if low <= maximum else 0, min(high, maximum)
        return kernels.match_range(differences.bit_width, differences, 0, low, high, mask)

    def gather_values(self, indexes: Vector) -> Vector:
        differences = kernels.gather_values(self.differences, indexes)
        return self._decode_differences(differences, lambda positions: to_numpy(indexes)[positions])

    def copy_ranges(self, lows: Vector, highs: Vector) -> Vector:
        def find_indexes(positions: Values) -> Values:
            ends = np.cumsum(to_numpy(highs) - to_numpy(lows), dtype=np.int64)
            shifts = (to_numpy(highs) - ends)[ends.searchsorted(positions, "right")]
            return np.asarray(positions + shifts)

        differences = kernels.copy_ranges(self.differences, lows, highs)
        return self._decode_differences(differences, find_indexes)

    def _decode_differences(
        self, differences: Vector, find_indexes: Callable[[Values], Values]
    ) -> Vector:
        """Return the codes. find_indexes maps positions in differences to indexes in the array."""
        codes, marker = self._add_base(differences), 2**differences.bit_width - 1
        # This test also runs without outliers, or one patient would add it to every block.
        is_marked = match_equal(differences, marker)
        if not kernels.count_bits(is_marked) or not len(self._outlier_indexes):
            return codes
        positions, values = to_numpy(find_bits(is_marked)), to_numpy(codes).copy()
        indexes = find_indexes(positions).astype(np.uint32)
        ranks = self._outlier_indexes.searchsorted(indexes)
        values[positions] = self._outlier_codes.take(ranks, mode="clip")
        return from_numpy(values)

    def _add_base(self, differences: Vector) -> Vector:
        return kernels.combine_values(self._bit_width, differences, 1, 0, 0, self.base, 0)


class OrdinalArray:
    """An omitted array, whose elements are the rows' indexes within their patients.

    It has SparseArray's methods. Each range must start at a patient's first row.
    """

    def __init__(self, vectors: dict[str, Vector]) -> None:
        self._starts, self._ranks = vectors["starts"], vectors["ranks"]
        self._offsets = vectors["offsets"]

    def read_range(self, first: int, length: int, mask: Vector | None) -> Vector:
        ordinals = _number_rows(kernels.slice_vector(self._starts, first, length, 0))
        return ordinals if mask is None else kernels.compress_vector(ordinals, mask)

    def match_range(
        self, first: int, length: int, low: int, high: int, mask: Vector | int
    ) -> Vector:
        return kernels.match_range(32, self.read_range(first, length, None), 0, low, high, mask)

    def gather_values(self, indexes: Vector) -> Vector:
        patients = kernels.rank_bits(self._starts, self._ranks, indexes)
        return add_vectors(indexes, kernels.gather_values(self._offsets, patients), -1)

    def copy_ranges(self, lows: Vector, highs: Vector) -> Vector:
        return _number_rows(kernels.copy_ranges(self._starts, lows, highs))


def _number_rows(starts: Vector) -> Vector:
    """Return each row's index within its span."""
    offsets = kernels.broadcast_spans(find_bits(starts), starts)
    return kernels.combine_values(32, offsets, -1, 0, 0, 0, 1)


PackedArray = SparseArray | NarrowArray | OrdinalArray


def open_packed_arrays(vectors: dict[str, Vector]) -> dict[str, PackedArray]:
    """Return the sparse and the narrow arrays among a segment's vectors, by name."""
    arrays: dict[str, PackedArray] = {}
    for vector_name in vectors:
        name = vector_name.partition("#")[0]
        if vector_name.endswith(SPARSE_SUFFIXES[0]):
            arrays[name] = SparseArray(vectors, name)
        elif vector_name.endswith(NARROW_SUFFIXES[0]):
            arrays[name] = NarrowArray(vectors, name)
    return arrays
