"""Reads the arrays that a segment stores sparsely or at half their width."""

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.snapshot_format import NARROW_SUFFIXES, SPARSE_SUFFIXES
from riverbend.engine.vectors import add_vectors, create_indexes, match_equal, to_numpy


class SparseArray:
    """An array of which only the elements that differ from a default are stored."""

    def __init__(self, vectors: dict[str, Vector], name: str) -> None:
        self._present, self._ranks, self._values = (vectors[name + key] for key in SPARSE_SUFFIXES)
        self._default = int(to_numpy(self._values)[-1])

    def read_range(self, first: int, length: int, mask: Vector | None) -> Vector:
        """Return `length` elements from index `first` on, or those of them that are in mask."""
        present = kernels.slice_vector(self._present, first, length, 0)
        start = 0
        if first:
            last = kernels.rank_bits(self._present, self._ranks, create_indexes([first - 1]))
            start = (kernels.sum_values(last) + 1) % 2**32
        values = kernels.slice_vector(self._values, start, kernels.count_bits(present), 0)
        if mask is not None:
            values = kernels.compress_vector(values, kernels.compress_vector(mask, present))
            if values.length == kernels.count_bits(mask):
                return values
            present = kernels.compress_vector(present, mask)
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


class NarrowArray:
    """An array that is stored as differences from its least element, with SparseArray's methods."""

    def __init__(self, vectors: dict[str, Vector], name: str) -> None:
        base, self.differences = (vectors[name + suffix] for suffix in NARROW_SUFFIXES)
        self.base, self._bit_width = kernels.sum_values(base), base.bit_width

    def read_range(self, first: int, length: int, mask: Vector | None) -> Vector:
        differences = kernels.slice_vector(self.differences, first, length, 0)
        if mask is not None:
            differences = kernels.compress_vector(differences, mask)
        return self._add_base(differences)

    def gather_values(self, indexes: Vector) -> Vector:
        return self._add_base(kernels.gather_values(self.differences, indexes))

    def copy_ranges(self, lows: Vector, highs: Vector) -> Vector:
        return self._add_base(kernels.copy_ranges(self.differences, lows, highs))

    def _add_base(self, differences: Vector) -> Vector:
        return kernels.combine_values(self._bit_width, differences, 1, 0, 0, self.base, 0)


def open_packed_arrays(vectors: dict[str, Vector]) -> dict[str, SparseArray | NarrowArray]:
    """Return the sparse and the narrow arrays among a segment's vectors, by name."""
    arrays: dict[str, SparseArray | NarrowArray] = {}
    for vector_name in vectors:
        name = vector_name.partition("#")[0]
        if vector_name.endswith(SPARSE_SUFFIXES[0]):
            arrays[name] = SparseArray(vectors, name)
        elif vector_name.endswith(NARROW_SUFFIXES[0]):
            arrays[name] = NarrowArray(vectors, name)
    return arrays
