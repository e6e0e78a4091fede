"""Waiting for a change of replicated state without polling."""

import asyncio
from collections.abc import Hashable

from riverbend.system.futures import complete_future


class Waiters:
    """Tasks that wait for a notification, by key."""

    def __init__(self) -> None:
        self._futures: dict[Hashable, set[asyncio.Future[bool]]] = {}

    async def wait_for_key(self, key: Hashable, timeout_seconds: float) -> bool:
        """Return True when key is notified, or False after timeout_seconds."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[bool] = loop.create_future()
        futures = self._futures.setdefault(key, set())
        futures.add(future)
        timer = loop.call_later(max(timeout_seconds, 0), complete_future, future, False)
        try:
            return await future
        finally:
            timer.cancel()
            futures.discard(future)
            if not futures and self._futures.get(key) is futures:
                del self._futures[key]

    def notify_key(self, key: Hashable) -> None:
        """Wake every task that waits for key."""
        for future in self._futures.pop(key, ()):
            complete_future(future, True)
