"""Operations composed from the kernels, on bitmaps and on spans (see _kernels.pyi)."""

from array import array as IntegerArray  # noqa: N812
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector

is_full = kernels.is_full
# Truth tables for combine_bits.
AND, OR, AND_NOT, NOT = 0b1000, 0b1110, 0b0010, 0b0101
# Operators for scan_spans.
SCAN_SUM, SCAN_MIN, SCAN_MAX, SCAN_OR = range(4)
# The opcodes of compute_doubles, by number.
DOUBLE_OPCODES = (
    *("load", "load_integer", "constant", "encode_integer", "decode", "encode"),
    *("add", "subtract", "multiply", "divide", "abs", "floor", "ceil", "round", "sqrt"),
    *("equal", "not_equal", "less", "less_equal", "select"),
    *("log", "log2", "log10", "exp", "pow", "fma", "round_product"),
)
# The opcode of each operator or function of the plan that maps doubles to a double.
DOUBLE_FUNCTIONS = {"ln": "log", "power": "pow"} | {
    name: name
    for name in (
        *("add", "subtract", "multiply", "divide", "abs", "floor", "ceil", "round"),
        *("sqrt", "exp", "log2", "log10", "round_product"),
    )
}
# An opcode and up to three fields.
Instruction = tuple[str, tuple[int, ...]]
UNSIGNED_TYPES: dict[int, type[np.unsignedinteger[Any]]] = {
    8: np.uint8,
    16: np.uint16,
    32: np.uint32,
    64: np.uint64,
}


class BlockTooLargeError(Exception):
    """The block has to be processed again, in smaller blocks if it has several patients."""


def from_numpy(array: NDArray[Any]) -> Vector:
    """Return a copy of an array of Booleans or unsigned integers."""
    if array.dtype == np.bool_:
        return kernels.copy_vector(np.packbits(array, bitorder="little").data, len(array), 1)
    return kernels.copy_vector(np.ascontiguousarray(array).data, len(array), 8 * array.itemsize)


def to_numpy(vector: Vector) -> NDArray[Any]:
    """Return a read-only array of unsigned integers."""
    vector = widen_vector(vector)
    return np.frombuffer(memoryview(vector), UNSIGNED_TYPES[vector.bit_width])


def concatenate_vectors(vectors: Sequence[Vector]) -> Vector:
    """Return the elements of all vectors, which have one width."""
    if len(vectors) == 1:
        return vectors[0]
    elements = np.concatenate([to_numpy(vector) for vector in vectors])
    return from_numpy(elements.view(np.bool_) if vectors[0].bit_width == 1 else elements)


def create_program(instructions: Iterable[Instruction]) -> Vector:
    """Return instructions as a program of compute_doubles."""
    words = IntegerArray("Q")
    for opcode, fields in instructions:
        words.extend(item % 2**64 for item in (DOUBLE_OPCODES.index(opcode), *fields, 0, 0)[:4])
    return kernels.copy_vector(memoryview(words), len(words), 64)


def apply_double_function(name: str, *arguments: NDArray[Any]) -> NDArray[Any]:
    """Apply one of DOUBLE_FUNCTIONS to arrays of any shape. A result that is not finite is NaN.

    The kernel calls the C library, as DuckDB does. NumPy's functions can differ in the last bit.
    """
    arrays = np.broadcast_arrays(*arguments)
    vectors = [from_numpy(item.ravel().view(np.uint64)) for item in arrays]
    indexes = tuple(range(len(vectors)))
    program = create_program(
        [*(("load", (index,)) for index in indexes), (DOUBLE_FUNCTIONS[name], indexes)]
    )
    results = kernels.compute_doubles(vectors[0].length, 64, program, *vectors)
    return to_numpy(results).view(float).reshape(arrays[0].shape)


def convert_vector(vector: Vector, bit_width: int) -> Vector:
    """Return vector with elements of bit_width bits, which is at least 8."""
    if vector.bit_width == bit_width:
        return vector
    return kernels.combine_values(bit_width, vector, 1, 0, 0, 0, 0)


def widen_vector(vector: Vector) -> Vector:
    """Return a bitmap as bytes, and any other vector as it is."""
    return convert_vector(vector, 8) if vector.bit_width == 1 else vector


def add_vectors(a: Vector, b: Vector | int, b_factor: int = 1, step: int = 0) -> Vector:
    """Return a + b * b_factor + index * step in 32 bits, the width of row indexes."""
    return kernels.combine_values(32, a, 1, b, b_factor, 0, step)


def create_ones(length: int) -> Vector:
    """Return a bitmap whose bits are all set."""
    return kernels.fill_vector(length, 1, 1)


def create_indexes(indexes: Sequence[int]) -> Vector:
    """Return indexes as a vector of 32 bits."""
    return kernels.copy_vector(memoryview(IntegerArray("I", indexes)), len(indexes), 32)


def create_sequence(first: int, length: int) -> Vector:
    """Return first, first + 1, and so on."""
    return add_vectors(kernels.fill_vector(length, 32, first), 0, step=1)


def invert_bits(bits: Vector) -> Vector:
    """Return NOT bits."""
    return kernels.combine_bits(NOT, bits, bits)


def match_equal(a: Vector, b: Vector | int) -> Vector:
    """Return where a equals b, which is no wider."""
    return kernels.match_range(max(a.bit_width, 8), a, b, 0, 0, 0)


def match_less(a: Vector, b: Vector) -> Vector:
    """Return where the row index a is less than the row index b."""
    return kernels.match_range(32, b, a, 1, 2**31 - 1, 0)


def scatter_vector(vector: Vector, permutation: Vector) -> Vector:
    """Invert gather_values(..., permutation)."""
    if vector.bit_width == 1:
        return match_equal(kernels.scatter_values(widen_vector(vector), permutation), 1)
    return kernels.scatter_values(vector, permutation)


def broadcast_vector(vector: Vector, starts: Vector) -> Vector:
    """Repeat vector[i] over span i. Unlike the kernel, it accepts a bitmap."""
    if vector.bit_width > 1:
        return kernels.broadcast_spans(vector, starts)
    if vector.length == starts.length:
        return vector
    return kernels.scan_bits(kernels.expand_vector(vector, starts, 0), starts, False)


def find_ends(starts: Vector) -> Vector:
    """Return the last element of each span."""
    return kernels.slice_vector(starts, 1, starts.length, 1)


def find_bits(bits: Vector) -> Vector:
    """Return the indexes of the set bits."""
    boundaries = kernels.find_boundaries(bits)
    return kernels.slice_vector(boundaries, 0, boundaries.length - 1, 0)


def compute_offsets(lengths: Vector) -> Vector:
    """Return the sum of all earlier elements for each element, and then the total."""
    shifted = kernels.slice_vector(lengths, -1, lengths.length + 1, 0)
    only_first = kernels.slice_vector(create_ones(1), 0, shifted.length, 0)
    return kernels.scan_spans(SCAN_SUM, shifted, only_first)
