"""Finds a value among public ones, such as the values of a key or of a code list."""

import struct
from collections.abc import Sequence
from typing import Any

from riverbend.engine.compiled.ir.derived import Derived, declare_entry_seconds
from riverbend.engine.compiled.ir.function import get_function
from riverbend.engine.compiled.ir.inputs import pass_number
from riverbend.engine.compiled.ir.masks import FALSE, TRUE
from riverbend.engine.compiled.ir.packing import to_integer
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    restrict_range,
    select_value,
    to_value,
)
from riverbend.engine.compiled.scalars.lookups import (
    find_index,
    find_source,
    get_range_field,
    look_up,
    number_members,
)
from riverbend.engine.compiled.scalars.text_tests import find_text_ranges

# Testing this many ranges of codes takes as long as one gather, or four lookups by permutation.
_MAX_TESTED_RANGE_COUNT = 32


def encode_numbers(numbers: Sequence[Any], is_double: bool) -> list[int]:
    """Return what to_integer gives for each of numbers."""
    if not is_double:
        return list(map(int, numbers))
    words = (struct.unpack("<q", struct.pack("<d", number + 0.0))[0] for number in numbers)
    return [word ^ 2**63 - 1 if word < 0 else word for word in words]


def _find_text(value: Value, items: Derived[Any], max_count: int, length: int | None) -> Value:
    assert value.dictionary
    texts, max_size = value.dictionary.texts, value.dictionary.max_size
    ranges = Derived(find_text_ranges, texts, length, "in", items)
    has_permutations = get_function().instruction_set == "avx512" and max_size < 2**12
    if (
        texts.is_static
        or find_source(value)
        or max_count > _MAX_TESTED_RANGE_COUNT // (4 if has_permutations else 1)
    ):
        table = Derived(number_members, ranges, texts, max_count)
        return look_up(value, table, 0, max_count)
    index = to_value(max_count)
    for number in range(max_count):
        fields = (Derived(get_range_field, ranges, number, flag) for flag in (False, True))
        start, size = (pass_number(field, 0, max_size) for field in fields)
        is_found = apply_bits("sub", value, start, 2 ** (16 if max_size < 2**16 else 32) - 1) < size
        index = select_value(is_found, number, index)
    return index


@declare_entry_seconds(5e-7)
def _index_entries(entries: Sequence[int], numbers: Sequence[int], absent_index: int) -> list[int]:
    indexes = {number: index for index, number in enumerate(numbers)}
    return [indexes.get(entry, absent_index) for entry in entries]


def _order_numbers(numbers: Sequence[int]) -> list[int]:
    return sorted(range(len(numbers)), key=numbers.__getitem__)


def find_value(
    value: Value, items: Derived[Sequence[Any]], max_count: int, prefix_length: int | None = None
) -> Value:
    """Return the index of value or its prefix among up to max_count distinct items, or NULL."""
    last_index = max(max_count - 1, 0)
    if value.dictionary:
        index = _find_text(value, items, max_count, prefix_length).with_validity(value.valid)
        return restrict_range(index, 0, last_index).mask_lanes(TRUE if max_count else FALSE)
    numbers = Derived(encode_numbers, items, value.element == "double")
    if value.element != "double" and (source := find_source(value)):
        index = look_up(
            source[0],
            Derived(_index_entries, source[1], numbers, last_index + 1),
            0,
            last_index + 1,
        )
        return restrict_range(index.with_validity(value.valid), 0, last_index)
    rank = find_index(to_integer(value), Derived(sorted, numbers), max_count)
    return look_up(rank, Derived(_order_numbers, numbers), 0, last_index).with_validity(rank.valid)
