"""Syncs write batches in a thread, since any sync may take seconds and heartbeats cannot wait."""

import asyncio
import queue
import threading
from collections.abc import Callable
from typing import NoReturn

from riverbend.consensus.log_storage import RecordLocation
from riverbend.consensus.records import WriteBatch
from riverbend.consensus.storage import Storage


class LogWriter:
    """Writes one batch at a time. on_synced runs on the event loop, on_failure in the thread."""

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
        self._thread = threading.Thread(target=self._run, name="consensus-log", daemon=True)
        self._thread.start()

    def submit_batch(self, batch: WriteBatch) -> None:
        """Sync a batch, and then call on_synced."""
        self._batches.put(batch)

    def _run(self) -> None:
        while batch := self._batches.get():
            try:
                location = self._storage.write_batch(batch)
            except Exception as error:
                self._on_failure(error)
            self._loop.call_soon_threadsafe(self._finish_batch, batch, location)

    def _finish_batch(self, batch: WriteBatch, location: RecordLocation) -> None:
        self._storage.log.register_batch(batch, location)
        self._on_synced()

    async def stop(self) -> None:
        """Finish the current batch, and end the thread."""
        self._batches.put(None)
        await asyncio.to_thread(self._thread.join)
