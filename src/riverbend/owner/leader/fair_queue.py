"""The order in which researchers share a hospital's log and link. See journal/fair-holds.md."""

import bisect
import collections
import heapq
import itertools
import math
from collections.abc import Container, Hashable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

# An item is ranked as if it had been submitted later, by the time that its researcher's earlier
# items and itself would take at this rate. So a large item yields to small ones, but never starves.
_RANKING_BYTES_PER_SECOND = 2**14
# A small item also waits for the batch in progress. So batches stay small for a while after one,
# unless that has left a large item waiting for long.
_SMALL_ITEM_BYTES, _SMALL_BATCH_BYTES = 2**13, 2**17
_SMALL_BATCH_SECONDS, _MAX_YIELD_SECONDS = 2.0, 8.0
_Item = TypeVar("_Item", bound=Hashable)


class Demand(NamedTuple):
    """What the rank of an item depends on. None of it depends on a patient."""

    submitted_at: float
    researcher: str
    byte_count: int
    # The dataset in whose escrow window the item needs room, if it does.
    window: str = ""


@dataclass(slots=True)
class _Backlog(Generic[_Item]):
    """One researcher's items for one window."""

    # The sorted (demand, number of arrival, item).
    entries: list[tuple[Demand, int, _Item]] = field(default_factory=list)
    served_byte_count: int = 0


class FairQueue(Generic[_Item]):
    """Each researcher's items come oldest first, and researchers with a backlog get equal bytes.

    A batch takes time for each backlog and for the items that it looks at, and none for the others.
    """

    def __init__(self) -> None:
        self._entries: dict[_Item, tuple[Demand, int, _Item]] = {}
        self.items: Mapping[_Item, object] = self._entries
        self._backlogs = collections.defaultdict[tuple[str, str], _Backlog[_Item]](_Backlog)
        self._numbers = itertools.count()
        self._small_item_time = -math.inf

    def add_item(self, item: _Item, demand: Demand) -> None:
        """Add an item that the queue does not have."""
        entry = self._entries[item] = (demand, next(self._numbers), item)
        bisect.insort(self._backlogs[demand.window, demand.researcher].entries, entry)

    def remove_item(self, item: _Item) -> Demand:
        """Remove item without charging it to its researcher, and return its demand."""
        demand, _, _ = entry = self._entries.pop(item)
        entries = self._backlogs[demand.window, demand.researcher].entries
        del entries[bisect.bisect_left(entries, entry)]
        return demand

    def serve_item(self, item: _Item) -> int:
        """Remove item, charge it to its researcher, and return its byte_count."""
        demand = self.remove_item(item)
        self._backlogs[demand.window, demand.researcher].served_byte_count += demand.byte_count
        if demand.byte_count <= _SMALL_ITEM_BYTES:
            self._small_item_time = max(self._small_item_time, demand.submitted_at)
        return demand.byte_count

    def choose_batch_bytes(self, now: float, max_byte_count: int) -> int:
        """Return the size at which to end the next batch. now is on the clock of submitted_at."""
        if now > self._small_item_time + _SMALL_BATCH_SECONDS or not self._entries:
            return max_byte_count
        oldest = min(item.entries[0][0] for item in self._backlogs.values() if item.entries)
        is_overdue = now > oldest.submitted_at + _MAX_YIELD_SECONDS
        return max_byte_count if is_overdue else _SMALL_BATCH_BYTES

    def iterate_items(self, full_windows: Container[str] = ()) -> Iterator[_Item]:
        """Yield the items in the order in which to serve them, except those of full_windows.

        The caller may add to full_windows, and may remove the item that it has just got.
        """
        for key in [key for key, backlog in self._backlogs.items() if not backlog.entries]:
            del self._backlogs[key]
        heap = [
            _build_cursor(backlog, 0, backlog.served_byte_count)
            for backlog in self._backlogs.values()
        ]
        heapq.heapify(heap)
        while heap:
            _, (demand, _, item), backlog, index, byte_count = heapq.heappop(heap)
            if demand.window not in full_windows:
                yield item
                if (index := index + (item in self._entries)) < len(backlog.entries):
                    heapq.heappush(heap, _build_cursor(backlog, index, byte_count))


def _build_cursor(
    backlog: _Backlog[_Item], index: int, byte_count: int
) -> tuple[float, tuple[Demand, int, _Item], _Backlog[_Item], int, int]:
    """Return the rank of the entry at index, which byte_count bytes precede, and its position."""
    demand, _, _ = entry = backlog.entries[index]
    byte_count += demand.byte_count
    rank = demand.submitted_at + byte_count / _RANKING_BYTES_PER_SECOND
    return rank, entry, backlog, index, byte_count
