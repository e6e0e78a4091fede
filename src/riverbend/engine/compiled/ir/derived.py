"""Numbers, tables and dictionaries that the host derives when it binds a run.

They may depend on the run's parameters and on private dictionaries. Neither reaches the IR.
"""

import weakref
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import numpy as np

from riverbend.query.render.expression_sql import Parameters
from riverbend.system.caches import LruCache

_Result = TypeVar("_Result", covariant=True)
_Item = TypeVar("_Item")
# The most entries of all lists and tables that a process keeps, in each of two caches.
_MAX_CACHED_ENTRY_COUNT = 1 << 20
# What a cached result costs beside its entries.
_RESULT_ENTRY_COUNT = 32
# The time of one pass over a list in Python, and of a few over an array, for each entry.
_DEFAULT_TEXT_SECONDS, ARRAY_TEXT_SECONDS = 1e-7, 1e-8
_text_seconds: dict[object, float] = {len: 0}
_calls = weakref.WeakValueDictionary[Hashable, Any]()
# By table and column.
StoredTexts = Mapping[tuple[str, str], Sequence[str]]


def declare_text_seconds(seconds: float) -> Callable[[_Item], _Item]:
    """Declare a function's time for each text of a private dictionary, if it is not the default.

    With 0 it reads no dictionary in full, and its result is no table over one.
    """

    def declare_function(function: _Item) -> _Item:
        _text_seconds[function] = seconds
        return function

    return declare_function


class Derived(Generic[_Result]):
    """The call function(*arguments), in which each Derived argument stands for its result.

    Equal calls are one object, and are computed once for equal values of parameter_names.
    """

    function: Callable[..., _Result]
    arguments: tuple[Hashable, ...]
    parameter_names: tuple[str, ...]
    is_private: bool
    # The time of this call for each private text, which is 0 unless it reads all of them.
    text_seconds: float

    def __new__(cls, function: Callable[..., _Result], *arguments: Hashable) -> "Derived[_Result]":
        call: Derived[Any] | None = _calls.get((function, arguments))
        if call:
            return call
        call = _calls[function, arguments] = super().__new__(cls)
        call.function, call.arguments = function, arguments
        inputs = [item for item in arguments if isinstance(item, Derived)]
        names = {name for item in inputs for name in item.parameter_names}
        names.update(map(str, arguments if function is _select_parameters else ()))
        call.parameter_names = tuple(sorted(names))
        call.is_private = function is _read_stored_texts or any(x.is_private for x in inputs)
        is_table = any(item.text_seconds or item.function is _read_stored_texts for item in inputs)
        call.text_seconds = is_table and _text_seconds.get(function, _DEFAULT_TEXT_SECONDS)
        return call

    @property
    def is_static(self) -> bool:
        """Whether the plan and the schema alone decide the result."""
        return not (self.parameter_names or self.is_private)

    def compute_static(self) -> _Result:
        """Return the result, which is_static."""
        return _STATIC_RESOLVER.resolve_input(self, {})


def list_calls(roots: Iterable[Derived[Any]]) -> set[Derived[Any]]:
    """Return roots and all their arguments that are Derived."""
    calls, stack = set(), list(roots)
    while stack:
        if (call := stack.pop()) not in calls:
            calls.add(call)
            stack += (item for item in call.arguments if isinstance(item, Derived))
    return calls


def _select_parameters(*names: str) -> Parameters:
    raise NotImplementedError("a Resolver replaces this call")


def _read_stored_texts(table: str, column: str) -> Sequence[str]:
    raise NotImplementedError("a Resolver replaces this call")


def derive_parameters(names: Iterable[str]) -> Derived[Parameters]:
    """Return the run's values of the parameters with names."""
    return Derived(_select_parameters, *sorted(set(names)))


def derive_stored_texts(table: str, column: str) -> Derived[Sequence[str]]:
    """Return the private dictionary of a column."""
    return Derived(_read_stored_texts, table, column)


class Resolver:
    """Computes Derived results on one snapshot, and keeps the recent ones."""

    def __init__(self, stored_texts: StoredTexts) -> None:
        self._stored_texts = stored_texts
        self._results = LruCache[Hashable, tuple[Any]](_MAX_CACHED_ENTRY_COUNT)

    def resolve_inputs(
        self, inputs: Iterable[Derived[Any]], parameters: Parameters
    ) -> dict[Derived[Any], Any]:
        """Return the result of each of inputs in a run with parameters."""
        return {item: self.resolve_input(item, parameters) for item in inputs}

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


@dataclass(frozen=True)
class Dictionary:
    """Distinct texts in ascending order. Only their public sizes choose instructions."""

    texts: Derived[Sequence[str]]
    max_size: int
    # What stands for the size when the compiler decides whether a table is too large.
    nominal_size: int

    @staticmethod
    def create(texts: Derived[Any], max_size: int, nominal_size: int) -> "Dictionary":
        """Return a dictionary, with its actual size if texts is static."""
        if texts.is_static:
            max_size = nominal_size = len(texts.compute_static())
        return Dictionary(texts, max(max_size, 1), max(nominal_size, 1))
