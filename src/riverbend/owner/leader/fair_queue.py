"""The order in which researchers share a hospital's log and link. See journal/fair-holds.md."""

import collections
import math
import operator
from collections.abc import Hashable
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


class FairQueue(Generic[_Item]):
    """Each researcher's items come oldest first, and researchers with a backlog get equal bytes."""

    def __init__(self) -> None:
        self.demands: dict[_Item, Demand] = {}
        # What each researcher was served since her backlog began.
        self._served_byte_counts = collections.Counter[str]()
        self._small_item_time = -math.inf

    def choose_batch_bytes(self, now: float, max_byte_count: int) -> int:
        """Return the size at which to end the next batch. now is on the clock of submitted_at."""
        if now > self._small_item_time + _SMALL_BATCH_SECONDS or not self.demands:
            return max_byte_count
        is_overdue = now > min(self.demands.values()).submitted_at + _MAX_YIELD_SECONDS
        return max_byte_count if is_overdue else _SMALL_BATCH_BYTES

    def list_items(self) -> list[_Item]:
        """Return the keys of demands, in the order in which to serve them."""
        ranks = self.compute_ranks()
        return sorted(ranks, key=ranks.__getitem__)

    def compute_ranks(self) -> dict[_Item, float]:
        """Return the time at which each item counts as submitted."""
        served, byte_counts, ranks = self._served_byte_counts, dict[str, int](), {}
        for item, demand in sorted(self.demands.items(), key=operator.itemgetter(1)):
            submitted_at, researcher, byte_count = demand
            byte_count += byte_counts.get(researcher) or served.get(researcher, 0)
            byte_counts[researcher] = byte_count
            ranks[item] = submitted_at + byte_count / _RANKING_BYTES_PER_SECOND
        for researcher in served.keys() - byte_counts.keys():
            served.pop(researcher)
        return ranks

    def serve_item(self, item: _Item) -> int:
        """Remove item, charge it to its researcher, and return its byte_count."""
        demand = self.demands.pop(item)
        self._served_byte_counts[demand.researcher] += demand.byte_count
        if demand.byte_count <= _SMALL_ITEM_BYTES:
            self._small_item_time = max(self._small_item_time, demand.submitted_at)
        return demand.byte_count
