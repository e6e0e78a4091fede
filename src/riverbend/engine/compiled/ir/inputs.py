"""What a run passes to compiled code: numbers and tables that the host derives.

They may depend on the run's parameters and on private dictionaries. Neither reaches the IR.
"""

import struct
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.control import Scalar, compute_address, load_scalar
from riverbend.engine.compiled.ir.function import (
    Element,
    broadcast_operand,
    emit,
    emit_in_entry,
    get_function,
    memoize,
)
from riverbend.engine.compiled.ir.values import Value, choose_element, to_value
from riverbend.query.render.expression_sql import Parameters
from riverbend.system.caches import LruCache

_Result = TypeVar("_Result", covariant=True)
_Item = TypeVar("_Item")
# The most entries of all lists and tables that a process keeps, in each of two caches.
_MAX_CACHED_ENTRY_COUNT = 1 << 21
# What a cached result costs beside its entries.
_RESULT_ENTRY_COUNT = 32
# A table is a multiple of this many entries long, so that kernels can load whole registers.
TABLE_ALIGNMENT = 64
_DTYPES: dict[Element, str] = {"i16": "<u2", "i32": "<u4", "i64": "<u8", "double": "<f8"}
# By table and column.
StoredTexts = Mapping[tuple[str, str], Sequence[str]]


class Derived(Generic[_Result]):
    """The call function(*arguments), in which each Derived argument stands for its result.

    Equal calls are one input, and are computed once for equal values of parameter_names.
    """

    def __init__(self, function: Callable[..., _Result], *arguments: Hashable) -> None:
        self.function, self.arguments = function, arguments
        inputs = [item for item in arguments if isinstance(item, Derived)]
        names = {name for item in inputs for name in item.parameter_names}
        self.parameter_names: tuple[str, ...] = tuple(sorted(names))
        self.is_private: bool = any(item.is_private for item in inputs)
        self._hash = hash((function, arguments))

    def __hash__(self) -> int:
        return self._hash

    def __eq__(self, other: object) -> bool:
        return self is other or (
            isinstance(other, Derived)
            and (self._hash, self.function) == (other._hash, other.function)
            and self.arguments == other.arguments
        )

    @property
    def is_static(self) -> bool:
        """Whether the plan and the schema alone decide the result."""
        return not (self.parameter_names or self.is_private)

    def compute_static(self) -> _Result:
        """Return the result, which is_static."""
        return _STATIC_RESOLVER.resolve_input(self, {})


def _select_parameters(*names: str) -> Parameters:
    raise NotImplementedError("a Resolver replaces this call")


def _read_stored_texts(table: str, column: str) -> Sequence[str]:
    raise NotImplementedError("a Resolver replaces this call")


def derive_parameters(names: Iterable[str]) -> Derived[Parameters]:
    """Return the run's values of the parameters with names."""
    derived = Derived(_select_parameters, *sorted(set(names)))
    derived.parameter_names = tuple(map(str, derived.arguments))
    return derived


def derive_stored_texts(table: str, column: str) -> Derived[Sequence[str]]:
    """Return the private dictionary of a column."""
    derived = Derived(_read_stored_texts, table, column)
    derived.is_private = True
    return derived


class Resolver:
    """Computes Derived results on one snapshot, and keeps the recent ones."""

    def __init__(self, stored_texts: StoredTexts) -> None:
        self._stored_texts = stored_texts
        self._results = LruCache[Hashable, tuple[Any]](_MAX_CACHED_ENTRY_COUNT)

    def resolve_input(self, derived: Derived[_Item], parameters: Parameters) -> _Item:
        """Return the result of derived in a run with parameters."""
        result: Any
        if derived.function is _select_parameters:
            result = {name: parameters[name] for name in derived.parameter_names}
        elif derived.function is _read_stored_texts:
            result = self._stored_texts[str(derived.arguments[0]), str(derived.arguments[1])]
        else:
            # A public result has its own cache, from which no private table evicts it.
            result = (self if derived.is_private else _STATIC_RESOLVER)._find_or_compute(
                derived, parameters
            )
        return result  # type: ignore[no-any-return]

    def _find_or_compute(self, derived: Derived[Any], parameters: Parameters) -> Any:
        key = derived, *(parameters[name] for name in derived.parameter_names)
        if entry := self._results.find_value(key):
            return entry[0]
        arguments = (
            self.resolve_input(item, parameters) if isinstance(item, Derived) else item
            for item in derived.arguments
        )
        result = derived.function(*arguments)
        size = len(result) if isinstance(result, list | tuple | np.ndarray) else 0
        return self._results.store_value(key, (result,), _RESULT_ENTRY_COUNT + size)[0]


_STATIC_RESOLVER = Resolver({})


def _load_argument(derived: Derived[int | NDArray[Any]], type_name: str) -> str:
    arguments = get_function().arguments
    index = arguments.setdefault(derived, len(arguments))
    with emit_in_entry():
        return emit(f"load {type_name}, ptr {compute_address('%arguments', index, 8)}", 0)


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
    with emit_in_entry():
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
    return _load_array_entry(key, lambda address: emit(f"load ptr, ptr {address}", 0))


def pass_array_length(key: Hashable) -> Scalar:
    """Return the number that the caller passes for key in each segment."""
    return _load_array_entry(key, load_scalar)


def _load_array_entry(key: Hashable, load: Callable[[str], _Item]) -> _Item:
    arrays = get_function().arrays
    index = arrays.setdefault(key, len(arrays))
    with emit_in_entry():
        return memoize(("array", key), lambda: load(compute_address("%arrays", index, 8)))
