"""The C kernels (sources in native/). They check every length, and raise ValueError otherwise.

Arithmetic wraps modulo 2**bit_width. An index past the end of a vector means its last element. A
span is the elements from one set bit of `starts` up to the next.
"""

from typing import Any, final

from numpy.typing import NDArray

@final
class Vector:
    """An immutable array of bits or unsigned integers."""

    @property
    def length(self) -> int: ...
    @property
    def bit_width(self) -> int: ...
    def __buffer__(self, flags: int, /) -> memoryview: ...

def list_instruction_sets() -> list[str]:
    """Return the instruction sets of this processor. The first is the fastest and the default."""

def select_instruction_set(name: str, /) -> None: ...
def reset_peak_bytes() -> int:
    """Return the peak bytes of live vectors since the last call, less their present bytes."""

def add_peak_bytes(byte_count: int, /) -> None:
    """Add memory that no vector holds to the next result of reset_peak_bytes."""

def get_call_count() -> int:
    """Return about how many kernels the process has called."""

def get_l2_cache_bytes() -> int:
    """Return the size of one core's level 2 cache, or 0 if it is unknown."""

def map_vector(buffer: memoryview, byte_offset: int, length: int, bit_width: int, /) -> Vector:
    """Return a view of buffer, which must extend 512 bytes past the elements and never change."""

def copy_vector(buffer: memoryview, length: int, bit_width: int, /) -> Vector: ...
def fill_vector(length: int, bit_width: int, value: int, /) -> Vector: ...
def slice_vector(vector: Vector, start: int, length: int, fill: int, /) -> Vector:
    """Return length elements from start on. Those outside vector are fill."""

def count_bits(bits: Vector, /) -> int: ...
def estimate_bits(bits: Vector, /) -> int:
    """Return count_bits(bits) or, if that is long and not yet known, an estimate from a sample."""

def is_full(bits: Vector, /) -> bool:
    """Return whether every bit is set."""

def combine_bits(truth_table: int, a: Vector, b: Vector, /) -> Vector:
    """Return bit a + 2 * b of truth_table."""

def find_boundaries(bits: Vector, /) -> Vector:
    """Return the indexes of the set bits, and then the length of bits."""

def set_bits(indexes: Vector, origin: int, length: int, /) -> Vector:
    """Return a bitmap with the bits indexes - origin set."""

def rank_bits(bits: Vector, ranks: Vector, indexes: Vector, /) -> Vector:
    """Return the span of bits that holds each index. ranks counts the bits before each word."""

def combine_values(
    bit_width: int,
    a: Vector,
    a_factor: int,
    b: Vector | int,
    b_factor: int,
    constant: int,
    step: int,
    /,
) -> Vector:
    """Return a * a_factor + b * b_factor + constant + index * step."""

def divide_values(bit_width: int, values: Vector, divisor: int, /) -> Vector:
    """Return values // divisor, for values below 2**62 and quotients below 2**50."""

def multiply_values(bit_width: int, a: Vector, b: Vector, /) -> Vector: ...
def compute_doubles(length: int, bit_width: int, program: Vector, /, *inputs: Vector) -> Vector:
    """Return the bits of the last instruction's results or, in 1 bit, where they are not zero.

    An instruction is four integers: an index in vectors.DOUBLE_OPCODES, and the indexes of up to
    three earlier instructions. Instead, `load` has an index in inputs, `load_integer` also a base
    and the code of NULL, and `constant` the bits of a double. A result that is not finite is NaN.
    `encode` and `encode_integer` give the codes of ANY_DOUBLE and ANY_INTEGER.
    """

def clamp_values(bit_width: int, values: Vector, low: int, high: int, addend: int, /) -> Vector:
    """Return min(max(values, low), high) + addend."""

def blend_values(bit_width: int, mask: Vector, a: Vector | int, b: Vector | int, /) -> Vector:
    """Return a where mask is set, and b elsewhere."""

def match_range(
    bit_width: int, a: Vector, b: Vector | int, low: int, high: int, mask: Vector | int, /
) -> Vector:
    """Return where a - b is in the cyclic range low to high and mask, if a vector, is set."""

def match_set(codes: Vector, members: Vector, /) -> Vector:
    """Return the bit of members for each code, modulo 2**16."""

def match_tree(
    words: Vector,
    ranks: Vector,
    nodes: Vector,
    leaves: Vector,
    first_row: int,
    length: int,
    low: int,
    high: int,
    mask: Vector | int,
    /,
) -> Vector:
    """Like match_range, for `length` rows of a wavelet tree (see storage/trees.py)."""

def match_planes(
    truth_table: int, mask: Vector | int, a: Vector, b: Vector, c: Vector, /
) -> Vector:
    """Return bit a + 2 * b + 4 * c of truth_table where mask, if a vector, is set."""

def merge_planes(mask: Vector | int, /, *planes: Vector) -> Vector:
    """Return the bytes whose bits are 1 to 8 planes, for the rows in mask if it is a vector."""

def copy_ranges(vector: Vector, lows: Vector, highs: Vector, /) -> Vector:
    """Return the concatenation of each vector[low:high]."""

def compress_vector(vector: Vector, mask: Vector, /) -> Vector:
    """Return the elements where mask is set."""

def expand_vector(vector: Vector, mask: Vector, fill: int, /) -> Vector:
    """Return the elements at the set bits of mask, and fill (0 for a bitmap) elsewhere."""

def gather_values(table: Vector, indexes: Vector, /) -> Vector: ...
def scatter_values(values: Vector, permutation: Vector, /) -> Vector:
    """Return the vector whose element permutation[i] is values[i]."""

def sum_values(values: Vector, /) -> int: ...
def accumulate_cells(totals: NDArray[Any], /, *arguments: Vector | int) -> None:
    """Add the count, and then the sum of each value, of the rows in a mask to totals by cell.

    The arguments are a mask or 0, plane_count, key_count, up to 8 planes, up to 4 keys and up to 4
    values. A cell's lowest bits are the planes, and its next digits the keys.

    A key or a value is eight arguments: codes, base, low, high, table, center, divisor and size. It
    is x = table[min(max(codes + base, low), high) - low], where a table of 0 is the identity. If
    divisor is not 0, it is instead (2 * x - center)**2 // divisor, where the absolute difference
    is less than 2**31. It must be less than size.
    """

def scan_bits(bits: Vector, starts: Vector, only_first: bool, /) -> Vector:
    """Return the running OR within each span or, if only_first, each span's first set bit."""

def scan_spans(operator: int, values: Vector, starts: Vector, /) -> Vector:
    """Return the running sum (0), minimum (1), maximum (2) or OR (3) within each span."""

def reduce_spans(
    operator: int, bit_width: int, values: Vector, starts: Vector, ends: Vector, /
) -> Vector:
    """Return scan_spans, computed in bit_width bits, at ends, which marks each span's last."""

def broadcast_spans(values: Vector, starts: Vector, /) -> Vector:
    """Repeat values[i] over span i."""

def is_sorted(values: Vector, starts: Vector, is_reversed: bool, /) -> bool:
    """Return whether no span's values ever decrease or, if is_reversed, increase."""

def sort_spans(keys: Vector, starts: Vector, /) -> Vector:
    """Return the permutation that sorts each span stably."""

def search_ranges(keys: Vector, targets: Vector, lows: Vector, highs: Vector, /) -> Vector:
    """Return the first index in each sorted range low <= index < high whose key is >= target."""

def mark_distinct(keys: Vector, starts: Vector, key_count: int, /) -> Vector:
    """Return the first occurrence of each key within each span."""

def number_groups(keys: Vector, starts: Vector, key_count: int, /) -> tuple[Vector, Vector]:
    """Return the index of each key's first occurrence in its span among all such, and those."""

def reduce_by_index(
    operator: int, bit_width: int, values: Vector | int, indexes: Vector, length: int, /
) -> Vector:
    """Return the sum (0), minimum (1) or maximum (2) of the values at each index below length."""

def mark_merge(a: Vector, b: Vector, /) -> Vector:
    """Return which elements of the stable merge of two sorted vectors come from b."""

def mark_changes(values: Vector, starts: Vector, /) -> Vector:
    """Return starts, and each element that differs from the one before, or from 0 if first."""

def mark_last_rows(starts: Vector, count: int, /) -> Vector:
    """Return the last `count` elements of each span, or all of a shorter span."""

def bound_spans(starts: Vector, offsets: Vector, seeds: Vector, limit: int, /) -> Vector:
    """Return a cyclic window of limit elements of each span at one of offsets, and all other spans.

    In a span of n elements, the window starts at the one numbered seed * n >> 16.
    """

def bound_patients(
    mask: Vector, offsets: Vector, origin: int, seeds: Vector, limit: int, /
) -> tuple[Vector, int]:
    """Return mask with only a cyclic window of limit set bits, as in bound_spans, in each span.

    A span is the bits from offset - origin up to the next offset - origin. Lengths never decrease.
    The second result is the number of spans that lose a bit.
    """
