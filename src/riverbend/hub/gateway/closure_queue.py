"""The closures that await one owner's next pull. See journal/hub-cost-per-run.md."""

import collections
import os

from riverbend.protocol.hub_calls import ClosurePage, EndedRun

MAX_QUEUED_BYTES = 4 * 2**20


class ClosureQueue:
    """Sends each item at most once. After a gap in their numbers, the owner polls instead."""

    def __init__(self) -> None:
        self.discard_items()

    def discard_items(self) -> None:
        """Empty the queue, and start from a number that continues no other queue's."""
        self._items = collections.deque[tuple[EndedRun, int]]()
        self.byte_count = 0
        self._first_number = int.from_bytes(os.urandom(7))

    def add_item(self, item: EndedRun, byte_count: int) -> None:
        """Append item, whose encoding has byte_count. Past MAX_QUEUED_BYTES, discard all items."""
        self._items.append((item, byte_count))
        self.byte_count += byte_count
        if self.byte_count > MAX_QUEUED_BYTES:
            self.discard_items()

    def take_page(self, max_byte_count: int) -> ClosurePage:
        """Remove and return the first items, through the one that reaches max_byte_count."""
        page = ClosurePage(self._first_number, [])
        remaining_byte_count = max(self.byte_count - max_byte_count, 0)
        while self.byte_count > remaining_byte_count:
            item, byte_count = self._items.popleft()
            page.items.append(item)
            self.byte_count -= byte_count
        self._first_number += len(page.items)
        return page
