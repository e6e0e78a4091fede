"""Finds a value among public ones, such as the values of a key or of a code list."""

import struct
from collections.abc import Sequence
from typing import Any

from riverbend.engine.compiled.ir.derived import Derived
from riverbend.engine.compiled.ir.packing import to_integer
from riverbend.engine.compiled.ir.values import Value, restrict_range
from riverbend.engine.compiled.scalars.lookups import find_index, look_up


def encode_numbers(numbers: Sequence[Any], is_double: bool) -> list[int]:
    """Return what to_integer gives for each of numbers."""
    if not is_double:
        return list(map(int, numbers))
    words = (struct.unpack("<q", struct.pack("<d", number + 0.0))[0] for number in numbers)
    return [word ^ 2**63 - 1 if word < 0 else word for word in words]


def _index_texts(texts: Sequence[str], items: Sequence[str], absent_index: int) -> list[int]:
    indexes = {item: index for index, item in enumerate(items)}
    return [indexes.get(text, absent_index) for text in texts]


def _order_numbers(numbers: Sequence[int]) -> list[int]:
    return sorted(range(len(numbers)), key=numbers.__getitem__)


def find_value(value: Value, items: Derived[Sequence[Any]], max_count: int) -> Value:
    """Return the index of value among up to max_count distinct items, or else NULL."""
    last_index = max(max_count - 1, 0)
    if value.dictionary:
        table = Derived(_index_texts, value.dictionary.texts, items, last_index + 1)
        index = look_up(value, table, 0, last_index + 1).with_validity(value.valid)
        return restrict_range(index, 0, last_index)
    numbers = Derived(encode_numbers, items, value.element == "double")
    rank = find_index(to_integer(value), Derived(sorted, numbers), max_count)
    return look_up(rank, Derived(_order_numbers, numbers), 0, last_index).with_validity(rank.valid)
