"""Keeps large submissions, whose checks take long, from starving a gateway's other calls."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import AsyncIterator

from riverbend.system.errors import OverloadedError

# A submission with at most this many list items or collaborators is checked in a millisecond.
MAX_UNTHROTTLED_ITEM_COUNT = 200
# Well below the default timeout of a client, which then learns that the call had no effect.
MAX_WAIT_SECONDS = 20.0
_RETRY_SECONDS = 5.0
_MAX_PAUSE_SECONDS = 0.5


class SubmissionThrottle:
    """Large submissions take turns by researcher, and together at most half of the time."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._researcher_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self._next_turn_time = 0.0

    @contextlib.asynccontextmanager
    async def take_turn(self, researcher: str, item_count: int) -> AsyncIterator[None]:
        """Run the block in the researcher's turn, or raise OverloadedError if that is too late."""
        if item_count <= MAX_UNTHROTTLED_ITEM_COUNT:
            yield
            return
        queued_at = time.monotonic()
        researcher_lock = self._researcher_locks.setdefault(researcher, asyncio.Lock())
        async with researcher_lock, self._lock:
            if time.monotonic() - queued_at > MAX_WAIT_SECONDS:
                raise OverloadedError(
                    f"the hub needs over {MAX_WAIT_SECONDS:g} s to check the large submissions of "
                    f"{researcher}; submit this one again in {_RETRY_SECONDS:g} s",
                    _RETRY_SECONDS,
                )
            await asyncio.sleep(self._next_turn_time - time.monotonic())
            started_at = time.monotonic()
            try:
                yield
            finally:
                # The event loop's clock does not advance during a check.
                now = time.monotonic()
                self._next_turn_time = now + min(now - started_at, _MAX_PAUSE_SECONDS)
