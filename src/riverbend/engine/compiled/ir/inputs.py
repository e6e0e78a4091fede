"""Passes derived numbers and tables, and the arrays of a segment, to compiled code."""

import contextlib
import struct
from collections.abc import Hashable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.control import Scalar, compute_address
from riverbend.engine.compiled.ir.derived import Derived, count_no_cost, declare_cost
from riverbend.engine.compiled.ir.function import (
    Element,
    broadcast_operand,
    emit,
    emit_effect,
    emit_in_entry,
    get_function,
    memoize,
)
from riverbend.engine.compiled.ir.values import Value, choose_element, to_value

# A table is a multiple of this many entries long, so that kernels can load whole registers.
TABLE_ALIGNMENT = 64
_DTYPES: dict[Element, str] = {"i16": "<u2", "i32": "<u4", "i64": "<u8", "double": "<f8"}


def _load_argument(derived: Derived[int | NDArray[Any]], type_name: str) -> str:
    return _load_entry("%arguments", get_function().arguments, derived, type_name)


def _load_entry(base: str, indexes: dict[Hashable, int], key: Hashable, type_name: str) -> str:
    if get_function().is_discarding:
        # Discarded code adds no input, so a column that only decides an order is never loaded.
        return memoize((base, key), lambda: emit_effect("", 0))
    index = indexes.setdefault(key, len(indexes))
    with emit_in_entry():
        return emit(f"load {type_name}, ptr {compute_address(base, index, 8)}", 0)


@declare_cost(count_no_cost)
def _encode_double(number: float) -> int:
    return int(struct.unpack("<q", struct.pack("<d", number))[0])


def pass_scalar(derived: Derived[int]) -> Scalar:
    """Return an integer that is not negative."""
    if derived.is_static:
        return Scalar(str(int(derived.compute_static())), is_fixed=True)
    return Scalar(_load_argument(derived, "i64"), is_fixed=True)


def pass_number(derived: Derived[Any], low: float, high: float) -> Value:
    """Return a number from low to high in each lane. It is a double if low is a float."""
    is_double = isinstance(low, float)
    if derived.is_static:
        return to_value((float if is_double else int)(derived.compute_static()))
    element = "double" if is_double else choose_element(int(low), int(high))
    operand = _load_argument(Derived(_encode_double, derived) if is_double else derived, element)
    with contextlib.nullcontext() if get_function().is_discarding else emit_in_entry():
        return Value(broadcast_operand(operand, element), element, low, high, is_uniform=True)


class Table(NamedTuple):
    """Every index up to last_index is readable, and so is TABLE_ALIGNMENT - 1."""

    address: str
    last_index: Scalar


def _encode_table(entries: Sequence[float], element: Element, min_length: int) -> NDArray[Any]:
    length = (max(len(entries), min_length) // TABLE_ALIGNMENT + 1) * TABLE_ALIGNMENT
    table = np.zeros(length, _DTYPES[element])
    numbers = np.asarray(entries, np.float64 if element == "double" else np.int64)
    table[: len(entries)] = numbers.astype(table.dtype)
    return table


@declare_cost(count_no_cost)
def _get_last_index(table: NDArray[Any]) -> int:
    # The last entry is the padding of a gather.
    return len(table) - 2


def pass_table(entries: Derived[Any], element: Element, min_length: int = 0) -> Table:
    """Return a list of numbers as an array of element, followed by zeros."""
    table = Derived(_encode_table, entries, element, min_length)
    last_index = Scalar(_load_argument(Derived(_get_last_index, table), "i64"))
    return Table(_load_argument(table, "ptr"), last_index)


def pass_array(key: Hashable) -> str:
    """Return the address that the caller passes for key in each segment."""
    return _load_entry("%arrays", get_function().arrays, key, "ptr")


def pass_array_length(key: Hashable) -> Scalar:
    """Return the number that the caller passes for key in each segment."""
    return Scalar(_load_entry("%arrays", get_function().arrays, key, "i64"))
