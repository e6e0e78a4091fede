"""Table lookups and searches. Only public facts choose their instructions.

Those are the range of the index, and the entries themselves if the table is static.
"""

import itertools
import operator
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.control import (
    Scalar,
    branch_if,
    compute_address,
    load_scalar,
    loop_over,
    open_preheader,
)
from riverbend.engine.compiled.ir.derived import (
    ARRAY_CALL_SECONDS,
    ARRAY_ENTRY_SECONDS,
    Cost,
    Derived,
    Dictionary,
    count_no_cost,
    declare_cost,
    declare_entry_seconds,
)
from riverbend.engine.compiled.ir.function import (
    Element,
    apply_operation,
    broadcast_operand,
    call_intrinsic,
    emit,
    find_memoized,
    get_function,
    memoize,
)
from riverbend.engine.compiled.ir.inputs import pass_number, pass_scalar, pass_table
from riverbend.engine.compiled.ir.masks import Mask, intersect_masks, unite_masks
from riverbend.engine.compiled.ir.memory import MaskRegister, clamp_indexes, gather_elements
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    choose_element,
    format_constant,
    restrict_range,
    select_value,
    to_value,
)

# Half-open, ascending and disjoint.
Ranges = Sequence[tuple[int, int]]
_MAX_UNROLLED_RANGE_COUNT, _MAX_LOOPED_RANGE_COUNT = 6, 48
# A list that may be longer than that is looked up unless a run has at most this many ranges.
_MAX_SHORT_RANGE_COUNT = 12
_MAX_PIECE_COUNT, _MAX_STATIC_TABLE_LENGTH = 24, 2**17
# AVX-512 reads any of 64 words of 16 bits with one permutation.
_PERMUTED_WORD_COUNT, _MAX_PERMUTATION_COUNT = 64, 24
# The most time that binding takes for each range, in one pass.
_RANGE_SECONDS = 3e-6


def derive_constant(value: Any) -> Derived[Any]:
    """Return a hashable value as a static input."""
    return Derived(_get_typed_value, value, repr(value))


def _get_typed_value(value: Any, _: str) -> Any:
    # The second argument keeps 1, 1.0 and True apart in the cache.
    return value


def look_up(
    index: Value, entries: Derived[Any], low: Any = 0, high: Any = 0, is_rank: bool = False
) -> Value:
    """Return entries[index]. Unless entries is static, they are from low to high.

    is_rank says that each entry equals the previous one or exceeds it by 1.
    """
    if (source := find_source(index)) and not _is_identity(entries):
        return look_up(source[0], Derived(_compose_tables, source[1], entries), low, high)
    value = _emit_lookup(index, entries, low, high, is_rank)
    if value.low < value.high and value.operand != index.operand:
        memoize((_emit_lookup, value.operand), lambda: (index, entries))
    return value


def _is_identity(entries: Derived[Any]) -> bool:
    table = entries.compute_static() if entries.is_static else None
    return table is not None and np.array_equal(table, np.arange(len(table)))


def find_source(value: Value) -> tuple[Value, Derived[Any]] | None:
    """Return the index and the entries of which value is a lookup, if it is one.

    The host then applies a further function to the entries, and LLVM removes the unused lookup.
    """
    source: tuple[Value, Derived[Any]] | None = find_memoized((_emit_lookup, value.operand))
    return source


def _compose_tables(indexes: Sequence[int], entries: Sequence[Any]) -> NDArray[Any]:
    return np.take(entries if len(entries) else [0], np.asarray(indexes, np.int64), mode="clip")


def _emit_lookup(index: Value, entries: Derived[Any], low: Any, high: Any, is_rank: bool) -> Value:
    if isinstance(low, float):
        return Value(_gather_entries(index, entries, "double"), "double", low, high)
    piece_count = float("inf")
    if entries.is_static:
        table = np.asarray(entries.compute_static(), np.int64)[: index.high + 1]
        if not len(table):
            return to_value(0)
        low, high, steps = int(table.min()), int(table.max()), np.diff(table)
        if high - low < 2**62 and len(table) > 1 and (steps == steps[0]).all():
            result = index.with_range(0, len(table) - 1) * int(steps[0]) + int(table[0])
            return Value(result.operand, result.element, low, high)
        starts = (np.flatnonzero(steps) + 1).tolist()
        piece_count, is_rank = len(starts), bool(np.isin(steps, (0, 1)).all())
    entry_bits = next((n for n in (1, 2, 4, 8, 16) if high - low < 1 << n), 0)
    is_rank &= entry_bits > 2
    permutation_count = -(-(index.high + 1) * (2 if is_rank else entry_bits) // 1024)
    has_permutations = get_function().instruction_set == "avx512" and index.high < 2**16
    has_permutations &= entry_bits > 0 and permutation_count <= _MAX_PERMUTATION_COUNT
    if piece_count <= (permutation_count + 1 if has_permutations else _MAX_PIECE_COUNT):
        result = to_value(int(table[0]))
        for start in starts:
            result = select_value(index >= start, int(table[start]), result)
        return result
    if has_permutations:
        offsets = Derived(_subtract_number, entries, low)
        index = index.with_range(0, index.high)
        result = _permute_ranks(index, offsets) if is_rank else _permute(index, offsets, entry_bits)
        return result.with_range(0, high - low) + int(low)
    element = choose_element(low, high)
    return Value(_gather_entries(index, entries, element), element, low, high)


def _gather_entries(index: Value, entries: Derived[Any], element: Element) -> str:
    table = pass_table(entries, element)
    return gather_elements(table.address, clamp_indexes(index, table.last_index), element)


def _subtract_number(entries: Sequence[int], number: int) -> NDArray[np.int64]:
    return np.asarray(entries, np.int64) - number


def _pack_entries(entries: NDArray[np.int64], entry_bits: int) -> NDArray[np.int64]:
    rows = np.append(entries, np.zeros(-len(entries) % 16, np.int64)).reshape(-1, 16 // entry_bits)
    words: NDArray[np.int64] = ((rows & 2**entry_bits - 1) << np.arange(0, 16, entry_bits)).sum(1)
    return words


def _pack_increments(entries: NDArray[np.int64]) -> NDArray[np.int64]:
    increments = np.diff(entries, prepend=0)
    increments[::16] = 0
    return _pack_entries(increments, 1)


def _sample_entries(entries: NDArray[np.int64]) -> NDArray[np.int64]:
    return entries[::16]


def _permute(index: Value, entries: Derived[Any], entry_bits: int) -> Value:
    entry_count = 16 // entry_bits
    words = _permute_words(index // entry_count, Derived(_pack_entries, entries, entry_bits))
    if entry_count == 1:
        return words
    shift = apply_bits("and", index, entry_count - 1, 15) * entry_bits
    all_ones = 2**entry_bits - 1
    return apply_bits("and", apply_bits("lshr", words, shift, 2**16 - 1), all_ones, all_ones)


def _permute_ranks(index: Value, entries: Derived[Any]) -> Value:
    """Read a table that rises by 0 or 1, from every 16th entry and a bitmap of the increments."""
    increments = _permute_words(index // 16, Derived(_pack_increments, entries))
    shift = apply_bits("xor", apply_bits("and", index, 15, 15), 15, 15)
    earlier = apply_bits("shl", increments, shift, 2**16 - 1)
    count = Value(apply_operation("llvm.ctpop", "i16", earlier.operand), "i16", 0, 16)
    base = _permute_words(index // 16, Derived(_sample_entries, entries))
    return apply_bits("add", base, count, 2**16 - 1)


def _permute_words(index: Value, words: Derived[Any]) -> Value:
    count, vector = index.high // _PERMUTED_WORD_COUNT + 1, "<32 x i16>"
    table, results = pass_table(words, "i16", count * _PERMUTED_WORD_COUNT), []
    for number in range(count):
        addresses = (compute_address(table.address, 2 * number + half, 64) for half in (0, 1))
        low, high = (emit(f"load {vector}, ptr {item}, align 1", 0.5) for item in addresses)
        arguments = ((vector, item) for item in (low, index.convert("i16"), high))
        operand = call_intrinsic("llvm.x86.avx512.vpermi2var.hi.512", vector, 1, *arguments)
        results.append(Value(operand, "i16", 0, 2**16 - 1))
    bit = _PERMUTED_WORD_COUNT
    while len(results) > 1:
        is_clear = apply_bits("and", index, bit, bit).equals(0)
        pairs = itertools.zip_longest(results[::2], results[1::2], fillvalue=results[-1])
        results, bit = [select_value(is_clear, *pair) for pair in pairs], 2 * bit
    return results[0]


@declare_entry_seconds(_RANGE_SECONDS)
def merge_ranges(ranges: Ranges, low: int, high: int) -> Ranges:
    """Return the union of any ranges, within low to high inclusive."""
    merged: list[tuple[int, int]] = []
    for start, end in sorted((max(start, low), min(end, high + 1)) for start, end in ranges):
        if start < end and merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        elif start < end:
            merged.append((start, end))
    return merged


def list_true_ranges(entries: Sequence[Any]) -> Ranges:
    """Return the ranges of the indexes whose entry is true."""
    edges = np.flatnonzero(np.diff(np.asarray(entries, bool), prepend=False, append=False))
    return [(start, end) for start, end in edges.reshape(-1, 2).tolist()]


def test_entries(index: Value, entries: Derived[Any]) -> Mask:
    """Return the lanes whose entry is true."""
    if entries.is_static:
        ranges = Derived(list_true_ranges, entries)
        if len(ranges.compute_static()) <= _MAX_UNROLLED_RANGE_COUNT:
            return test_ranges(index, ranges, derive_constant(0), 0)
    return ~look_up(index, entries, 0, 1).equals(0)


@declare_cost(count_no_cost)
def get_range_field(ranges: Ranges, index: int, is_length: bool) -> int:
    """Return the start or the length of a range as a signed 64-bit integer, or 0 past the last."""
    start, end = ranges[index] if index < len(ranges) else (0, 0)
    return ((end - start if is_length else start) + 2**63) % 2**64 - 2**63


@declare_entry_seconds(_RANGE_SECONDS)
def _flatten_ranges(ranges: Ranges, count: int) -> list[int]:
    return [get_range_field(ranges, i, flag) for i in range(count) for flag in (False, True)]


def _list_members(ranges: Ranges) -> list[int]:
    return [number for start, end in ranges for number in range(start, end)]


def _count_filling_cost(_: Sequence[Any], lengths: Sequence[int]) -> Cost:
    range_count, text_count, *_ = lengths
    seconds = range_count * _RANGE_SECONDS + text_count * ARRAY_ENTRY_SECONDS
    return Cost(ARRAY_CALL_SECONDS + seconds, text_count + 1)


@declare_cost(_count_filling_cost)
def number_members(ranges: Ranges, texts: Sequence[str], absent_index: int) -> NDArray[np.int64]:
    """Return the index of each text's range, or absent_index. One more entry has no text."""
    table = np.full(len(texts) + 1, absent_index)
    for index, (start, end) in enumerate(ranges):
        table[start:end] = index
    return table


def _mark_members(indexes: NDArray[np.int64]) -> NDArray[np.int64]:
    return (indexes >= 0).astype(np.int64)


def _derive_marks(ranges: Derived[Ranges], dictionary: Dictionary) -> Derived[Any]:
    return Derived(_mark_members, Derived(number_members, ranges, dictionary.texts, -1))


def test_ranges(value: Value, ranges: Derived[Ranges], count: Derived[int], max_count: int) -> Mask:
    """Return the lanes whose integer is in one of ranges, which may overlap.

    Unless ranges is static, count is a public bound on their number, and max_count one on count.
    Over _MAX_LOOPED_RANGE_COUNT ranges of a value without a dictionary are single numbers.
    """
    ranges = Derived(merge_ranges, ranges, value.low, value.high)
    if ranges.is_static:
        count, max_count = Derived(len, ranges), len(ranges.compute_static())
        if value.planes:
            codes = _list_members(ranges.compute_static())
            return unite_masks(_test_planes(value.planes, code) for code in codes)
    if value.dictionary and find_source(value):
        return ~look_up(value, _derive_marks(ranges, value.dictionary), 0, 1).equals(0)
    element = choose_element(0, value.high - value.low + 1)

    def test_range(start: str, length: str) -> Mask:
        offset = apply_operation("sub", element, value.convert(element), start)
        return Mask(apply_operation("icmp ult", element, offset, length))

    def pass_field(index: int, is_length: bool) -> str:
        field = Derived(get_range_field, ranges, index, is_length)
        if field.is_static:
            return format_constant(field.compute_static(), element)
        return pass_number(field, 0, value.high - value.low + 1).operand

    if max_count <= _MAX_UNROLLED_RANGE_COUNT:
        fields = ((pass_field(index, False), pass_field(index, True)) for index in range(max_count))
        return unite_masks(itertools.starmap(test_range, fields))
    with open_preheader():
        result = MaskRegister()
    length, has_loop = (
        pass_scalar(count),
        not count.is_static or max_count <= _MAX_LOOPED_RANGE_COUNT,
    )
    if max_count > _MAX_LOOPED_RANGE_COUNT:
        is_long = replace(length > _MAX_SHORT_RANGE_COUNT, is_fixed=True)
        with branch_if(is_long):
            if value.dictionary:
                result.write_mask(test_entries(value, _derive_marks(ranges, value.dictionary)))
            else:
                numbers = Derived(_list_members, ranges)
                result.write_mask(find_index(value, numbers, max_count).valid)
        length = Scalar(is_long.choose(0, length).operand, is_fixed=True)
        max_count = _MAX_SHORT_RANGE_COUNT
    if has_loop:
        table = pass_table(Derived(_flatten_ranges, ranges, count), "i64")
        with loop_over(length, max_count) as index:
            indexes = ((index * 2 + field).limit(table.last_index) for field in (0, 1))
            scalars = (load_scalar(compute_address(table.address, item, 8)) for item in indexes)
            operands = (broadcast_operand(item.truncate(element), element) for item in scalars)
            result.set_lanes(test_range(*operands))
    return result.read_mask()


def _test_planes(planes: Sequence[Mask], code: int) -> Mask:
    return intersect_masks(plane if code >> bit & 1 else ~plane for bit, plane in enumerate(planes))


def _index_numbers(numbers: Sequence[int]) -> NDArray[np.int64]:
    table = np.full(numbers[-1] - numbers[0] + 1, len(numbers))
    table[np.asarray(numbers) - numbers[0]] = np.arange(len(numbers))
    return table


def _pad_numbers(numbers: Sequence[int], length: int, low: int, high: int) -> list[int]:
    return [min(max(number, low), high) for number in numbers] + [high] * (length - len(numbers))


def _count_smaller(numbers: Sequence[int], limit: int) -> int:
    return sum(number < limit for number in numbers)


def _select_numbers(numbers: Sequence[int], low: int, high: int) -> list[int]:
    return [number for number in numbers if low <= number <= high]


def find_index(value: Value, numbers: Derived[Sequence[int]], max_count: int) -> Value:
    """Return the index of an integer in the ascending numbers, or NULL if it is not there."""
    skipped_count = pass_number(Derived(_count_smaller, numbers, value.low), 0, max_count)
    numbers = Derived(_select_numbers, numbers, value.low, value.high)
    if numbers.is_static:
        items = numbers.compute_static()
        max_count, steps = len(items), set(map(operator.sub, items[1:], items))
        if items and len(steps) <= 1 and items[-1] - items[0] < 2**62:
            offset, step = restrict_range(value, items[0], items[-1]) - items[0], min(steps or [1])
            index = offset if step == 1 else (offset // step).mask_lanes((offset % step).equals(0))
            return index + skipped_count
        if len(items) <= _MAX_UNROLLED_RANGE_COUNT or (
            len(items) <= _MAX_PIECE_COUNT and items[-1] - items[0] >= _MAX_STATIC_TABLE_LENGTH
        ):
            index, matches = to_value(0), [value.equals(number) for number in items]
            for position, match in enumerate(matches[1:], 1):
                index = select_value(match, position, index)
            return index.with_validity(value.valid & unite_masks(matches)) + skipped_count
        if items[-1] - items[0] < _MAX_STATIC_TABLE_LENGTH:
            offset = restrict_range(value, items[0], items[-1]) - items[0]
            index = look_up(offset, Derived(_index_numbers, numbers)).with_validity(offset.valid)
            return restrict_range(index, 0, len(items) - 1) + skipped_count
    level_count = max_count.bit_length()
    table = Derived(_pad_numbers, numbers, 1 << level_count, value.low, value.high)
    index = to_value(0)
    for level in reversed(range(level_count)):
        # index counts blocks of 2 << level entries, so the first levels read short tables.
        pivots = Derived(_select_pivots, table, level)
        is_greater = look_up(index, pivots, value.low, value.high) < value
        index = index * 2 + select_value(is_greater, 1, 0)
    is_found = look_up(index, table, value.low, value.high).equals(value)
    is_found &= index < pass_number(Derived(len, numbers), 0, max_count)
    index = index.with_range(0, max(max_count - 1, 0))
    return index.with_validity(value.valid & is_found) + skipped_count


def _select_pivots(table: Sequence[int], level: int) -> Sequence[int]:
    return table[(1 << level) - 1 :: 2 << level]
