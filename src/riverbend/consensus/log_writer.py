"""Syncs write batches without stalling the event loop."""

import asyncio
import queue
import threading
import time
from collections.abc import Callable
from typing import NoReturn

from riverbend.consensus.log_storage import RecordLocation
from riverbend.consensus.records import WriteBatch
from riverbend.consensus.storage import Storage

_MAX_INLINE_BYTES = 2**16
_MAX_INLINE_SECONDS = 0.0015
# The limit for a replica that writes for at most a fifth of the time.
_MAX_INFREQUENT_INLINE_SECONDS = 0.004
# The weight of the last write in the average duration. One slow write ends inline writing.
_SMOOTHING_FACTOR = 0.1


class LogWriter:
    """Writes one batch at a time. on_synced runs on the event loop, on_failure in any thread."""

    def __init__(
        self,
        storage: Storage,
        on_synced: Callable[[], None],
        on_failure: Callable[[Exception], NoReturn],
    ) -> None:
        self._storage = storage
        self._on_synced = on_synced
        self._on_failure = on_failure
        self._loop = asyncio.get_running_loop()
        self._batches: queue.SimpleQueue[WriteBatch | None] = queue.SimpleQueue()
        self._average_seconds = self._last_end_time = 0.0
        self._thread = threading.Thread(target=self._run, name="consensus-log", daemon=True)
        self._thread.start()

    def submit_batch(self, batch: WriteBatch) -> bool:
        """Sync a batch, and then call on_synced. Return whether that has happened already.

        A small batch on a fast disk is synced at once, which costs less than waking the thread and
        being woken by it. That may block the event loop for at most half of the time.
        """
        pause_seconds = time.monotonic() - self._last_end_time
        limit_seconds = max(
            min(_MAX_INLINE_SECONDS, pause_seconds),
            min(_MAX_INFREQUENT_INLINE_SECONDS, pause_seconds / 4),
        )
        if (
            self._average_seconds < limit_seconds
            and sum(entry.get_size() for entry in batch.entries) <= _MAX_INLINE_BYTES
        ):
            self._finish_batch(batch, self._write_batch(batch))
            return True
        self._batches.put(batch)
        return False

    def _run(self) -> None:
        while batch := self._batches.get():
            self._loop.call_soon_threadsafe(self._finish_batch, batch, self._write_batch(batch))

    def _write_batch(self, batch: WriteBatch) -> RecordLocation:
        start_time = time.monotonic()
        try:
            location = self._storage.write_batch(batch)
        except Exception as error:
            self._on_failure(error)
        self._last_end_time = time.monotonic()
        duration_seconds = self._last_end_time - start_time
        self._average_seconds += _SMOOTHING_FACTOR * (duration_seconds - self._average_seconds)
        return location

    def _finish_batch(self, batch: WriteBatch, location: RecordLocation) -> None:
        self._storage.log.register_batch(batch, location)
        self._on_synced()

    async def stop(self) -> None:
        """Finish the current batch, and end the thread."""
        self._batches.put(None)
        await asyncio.to_thread(self._thread.join)
