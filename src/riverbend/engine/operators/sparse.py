"""Reads an array that a segment stores sparsely (see snapshot_format.py)."""

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.snapshot_format import SPARSE_SUFFIXES
from riverbend.engine.vectors import add_vectors, create_indexes, match_equal, to_numpy


class SparseArray:
    """An array of which only the elements that differ from a default are stored."""

    def __init__(self, vectors: dict[str, Vector], name: str) -> None:
        self._present, self._ranks, self._values = (vectors[name + key] for key in SPARSE_SUFFIXES)
        self._default = int(to_numpy(self._values)[-1])

    def read_range(self, first: int, length: int) -> Vector:
        """Return `length` elements from index `first` on."""
        present = kernels.slice_vector(self._present, first, length, 0)
        start = 0
        if first:
            last = kernels.rank_bits(self._present, self._ranks, create_indexes([first - 1]))
            start = (kernels.sum_values(last) + 1) % 2**32
        values = kernels.slice_vector(self._values, start, kernels.count_bits(present), 0)
        return kernels.expand_vector(values, present, self._default)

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

    def _count_values(self, indexes: Vector) -> Vector:
        """Return how many stored values precede each of indexes."""
        ranks = kernels.rank_bits(self._present, self._ranks, add_vectors(indexes, -1))
        return kernels.blend_values(32, match_equal(indexes, 0), 0, add_vectors(ranks, 1))
