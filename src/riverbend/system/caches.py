"""A bounded cache for values that functools.lru_cache cannot compute, size or discard."""

import collections
from collections.abc import Hashable
from typing import Generic, TypeVar

_Key = TypeVar("_Key", bound=Hashable)
_Value = TypeVar("_Value")


class LruCache(Generic[_Key, _Value]):
    """Evicts the least recently used values while their sizes exceed max_size. One always stays."""

    def __init__(self, max_size: int) -> None:
        self._free_size = max_size
        self._entries = collections.OrderedDict[_Key, tuple[_Value, int]]()

    def __contains__(self, key: _Key) -> bool:
        return key in self._entries

    def find_value(self, key: _Key) -> _Value | None:
        """Return the value of key if it is cached, and count that as a use."""
        if key not in self._entries:
            return None
        self._entries.move_to_end(key)
        return self._entries[key][0]

    def store_value(self, key: _Key, value: _Value, size: int = 1) -> _Value:
        """Add or replace the value of key, and return value."""
        self.discard_value(key)
        self._free_size -= size
        while self._entries and self._free_size < 0:
            self.discard_value(next(iter(self._entries)))
        self._entries[key] = value, size
        return value

    def discard_value(self, key: _Key) -> None:
        """Remove key if it is cached."""
        if entry := self._entries.pop(key, None):
            self._free_size += entry[1]
