"""Counts of work in progress, by member."""

import collections
from collections.abc import Hashable
from typing import TypeVar

_Key = TypeVar("_Key", bound=Hashable)


def decrement_count(counts: collections.Counter[_Key], key: _Key) -> None:
    """Subtract 1, and delete key at 0. Keys of past members would pin a burst's freed memory."""
    if counts[key] == 1:
        del counts[key]
    else:
        counts[key] -= 1
