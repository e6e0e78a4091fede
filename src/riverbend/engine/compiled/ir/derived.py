"""Numbers, tables and dictionaries that the host derives when it binds a run.

They may depend on the run's parameters and on private dictionaries. Neither reaches the IR.
A call on a private dictionary is padded to the time of the largest one in its class of sizes, so
no patient's texts change the time of binding.
"""

import functools
import time
import weakref
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np

from riverbend.query.render.expression_sql import Parameters
from riverbend.system.caches import LruCache

_Result = TypeVar("_Result", covariant=True)
_Item = TypeVar("_Item")
# The most entries of all lists and tables that a process keeps, in each of two caches.
_MAX_CACHED_ENTRY_COUNT = 1 << 21
# What a cached result costs beside its entries.
_RESULT_ENTRY_COUNT = 32
# The most time of one pass over a list in Python, and of a few over an array, for each entry.
LIST_ENTRY_SECONDS, ARRAY_ENTRY_SECONDS = 2e-7, 2e-8
# The most time of a call with empty arguments. NumPy takes the second.
CALL_SECONDS, ARRAY_CALL_SECONDS = 2e-5, 2e-4
# Formatting this many numbers takes this long on the slowest core for which the counts hold.
_PROBE_ENTRY_COUNT, _PROBE_SECONDS = 32, 4e-6
_calls = weakref.WeakValueDictionary[Hashable, Any]()
# By table and column.
StoredTexts = Mapping[tuple[str, str], Sequence[str]]


class Cost(NamedTuple):
    """Public bounds on the time of a call, and on the length of its result."""

    seconds: float
    length: int


# From the arguments of a call and a public bound on the length of each.
CostModel = Callable[[Sequence[Any], Sequence[int]], Cost]


def count_pass_cost(
    arguments: Sequence[Any], lengths: Sequence[int], entry_seconds: float = 0.0
) -> Cost:
    """The default CostModel: one pass over all arguments, which takes entry_seconds if stated."""
    seconds = CALL_SECONDS
    for argument, length in zip(arguments, lengths, strict=True):
        is_array = isinstance(argument, np.ndarray)
        default_seconds = ARRAY_ENTRY_SECONDS if is_array else LIST_ENTRY_SECONDS
        seconds += length * (entry_seconds or default_seconds) + is_array * ARRAY_CALL_SECONDS
    return Cost(seconds, sum(lengths))


def count_mapping_cost(
    arguments: Sequence[Any], lengths: Sequence[int], entry_seconds: float = LIST_ENTRY_SECONDS
) -> Cost:
    """The CostModel of a function that maps each entry of its first argument to one result."""
    return Cost(ARRAY_CALL_SECONDS + lengths[0] * entry_seconds, lengths[0])


def count_no_cost(*_: object) -> Cost:
    """The CostModel of a function that returns a number, in a time that no text affects."""
    return Cost(0, 0)


_cost_models: dict[object, CostModel] = {len: count_no_cost}


def declare_cost(model: CostModel) -> Callable[[_Item], _Item]:
    """Declare the CostModel of a function whose arguments may be private."""

    def declare_function(function: _Item) -> _Item:
        _cost_models[function] = model
        return function

    return declare_function


def declare_entry_seconds(seconds: float) -> Callable[[_Item], _Item]:
    """Declare that a function takes at most seconds for each entry of its arguments."""
    return declare_cost(functools.partial(count_pass_cost, entry_seconds=seconds))


class Derived(Generic[_Result]):
    """The call function(*arguments), in which each Derived argument stands for its result.

    Equal calls are one object, and are computed once for equal values of parameter_names.
    """

    function: Callable[..., _Result]
    arguments: tuple[Hashable, ...]
    parameter_names: tuple[str, ...]
    is_private: bool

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
        return call

    @property
    def is_static(self) -> bool:
        """Whether the plan and the schema alone decide the result."""
        return not (self.parameter_names or self.is_private)

    def compute_static(self) -> _Result:
        """Return the result, which is_static."""
        return _STATIC_RESOLVER.resolve_inputs([self], {})[self]  # type: ignore[no-any-return]


def _select_parameters(*names: str) -> Parameters:
    raise NotImplementedError("a Resolver replaces this call")


def _read_stored_texts(table: str, column: str, max_size: int) -> Sequence[str]:
    raise NotImplementedError("a Resolver replaces this call")


def derive_parameters(names: Iterable[str]) -> Derived[Parameters]:
    """Return the run's values of the parameters with names."""
    return Derived(_select_parameters, *sorted(set(names)))


def derive_stored_texts(table: str, column: str, max_size: int) -> Derived[Sequence[str]]:
    """Return the private dictionary of a column. max_size is a public bound on its length."""
    return Derived(_read_stored_texts, table, column, max_size)


def _measure_length(value: object) -> int:
    return len(value) if isinstance(value, list | tuple | range | np.ndarray) else 0


class Resolver:
    """Computes Derived results on one snapshot, and keeps the recent ones."""

    def __init__(self, stored_texts: StoredTexts) -> None:
        self._stored_texts = stored_texts
        # Each result with a public bound on its length, which also decides the evictions.
        self._results = LruCache[Hashable, tuple[Any, int]](_MAX_CACHED_ENTRY_COUNT)

    def resolve_inputs(
        self, inputs: Iterable[Derived[Any]], parameters: Parameters
    ) -> dict[Derived[Any], Any]:
        """Return the result of each of inputs in a run with parameters."""
        return {item: self._resolve(item, parameters)[0] for item in inputs}

    def _resolve(self, item: Any, parameters: Parameters) -> tuple[Any, int]:
        if not isinstance(item, Derived):
            return item, _measure_length(item)
        if item.function is _select_parameters:
            return {name: parameters[name] for name in item.parameter_names}, 0
        if item.function is _read_stored_texts:
            table, column, max_size = item.arguments
            return self._stored_texts[str(table), str(column)], int(str(max_size))
        # A public result has its own cache, from which no private table evicts it.
        results = (self if item.is_private else _STATIC_RESOLVER)._results
        key = item, *[parameters[name] for name in item.parameter_names]
        if entry := results.find_value(key):
            return entry
        pairs = [self._resolve(argument, parameters) for argument in item.arguments]
        arguments = [argument for argument, _ in pairs]
        if item.is_private:
            entry = call_padded(item.function, arguments, [length for _, length in pairs])
        else:
            entry = (result := item.function(*arguments)), _measure_length(result)
        return results.store_value(key, entry, _RESULT_ENTRY_COUNT + entry[1])


def count_cost(function: object, arguments: Sequence[Any], lengths: Sequence[int]) -> Cost:
    """Return the Cost of a call. lengths has a public bound on the length of each argument."""
    return _cost_models.get(function, count_pass_cost)(arguments, lengths)


def _measure_slowdown() -> float:
    """Return how many times slower this core is than the counts assume, and at least 1.

    Call it before any private work, whose effect on the probe the padding would multiply.
    """
    times = [time.thread_time()]
    for _ in range(2):
        list(map(str, range(_PROBE_ENTRY_COUNT)))
        times.append(time.thread_time())
    return max(min(times[1] - times[0], times[2] - times[1]) / _PROBE_SECONDS, 1)


def call_padded(
    function: Callable[..., Any], arguments: Sequence[Any], lengths: Sequence[int]
) -> tuple[Any, int]:
    """Return the result of a call and the bound on its length, after the CPU time of its Cost."""
    cost = count_cost(function, arguments, lengths)
    end_time = cost.seconds and cost.seconds * _measure_slowdown() + time.thread_time()
    result = function(*arguments)
    while end_time and time.thread_time() < end_time:
        pass
    return result, cost.length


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
