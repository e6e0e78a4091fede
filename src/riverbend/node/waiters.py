"""Waiting for a change of replicated state without polling."""

import asyncio
import weakref
from collections.abc import Hashable


class Waiters:
    """Tasks that wait for a notification, by key."""

    def __init__(self) -> None:
        # The waiters of a key share one future, which is freed with the last of them.
        self._futures = weakref.WeakValueDictionary[Hashable, asyncio.Future[None]]()

    async def wait_for_key(self, key: Hashable, timeout_seconds: float) -> bool:
        """Return True when key is notified, or False after timeout_seconds."""
        future = self._futures.setdefault(key, asyncio.Future())
        await asyncio.wait([future], timeout=max(timeout_seconds, 0))
        return future.done()

    def notify_key(self, key: Hashable) -> None:
        """Wake every task that waits for key."""
        if future := self._futures.pop(key, None):
            future.set_result(None)
