"""The limits in bytes on what one server process buffers for its callers."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Protocol

from riverbend.system.errors import RiverbendError, UnavailableError

# Replies that announce their size wait while this many bytes are being built or sent.
MAX_RESERVED_BYTES = 64 * 2**20
# Past either limit on unsent and partly received messages, the largest connection is closed.
MAX_CONNECTION_BYTES = 160 * 2**20
MAX_PROCESS_BYTES = 256 * 2**20


class BufferedConnection(Protocol):
    """What BufferLimits needs of a connection."""

    def get_buffered_byte_count(self) -> int:
        """Return the size of the unsent and the partly received messages."""

    def close(self, error: RiverbendError | None = None) -> None:
        """Close, and free the buffers."""


class BufferLimits:
    """The reservations and buffers of one event loop's accepted connections."""

    def __init__(self) -> None:
        self._byte_counts: dict[BufferedConnection, int] = {}
        self._total_byte_count = self._reserved_byte_count = 0
        self._queue = asyncio.Lock()
        self._has_released = asyncio.Event()

    def has_waiters(self) -> bool:
        """Return whether a reservation waits for others to end."""
        return self._queue.locked()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        """Wait in order of arrival until byte_count fits, or until nothing else is reserved."""
        byte_count = min(byte_count, MAX_RESERVED_BYTES)
        async with self._queue:
            while self._reserved_byte_count + byte_count > MAX_RESERVED_BYTES:
                self._has_released.clear()
                await self._has_released.wait()
        self._reserved_byte_count += byte_count
        try:
            yield
        finally:
            self._reserved_byte_count -= byte_count
            self._has_released.set()

    def record_size(self, connection: BufferedConnection) -> int:
        """Update and return the connection's share of the total."""
        byte_count = connection.get_buffered_byte_count()
        self._total_byte_count += byte_count - self._byte_counts.pop(connection, 0)
        if byte_count:
            self._byte_counts[connection] = byte_count
        return byte_count

    def enforce_limits(self, connection: BufferedConnection) -> None:
        """Close connections as needed, after the buffers of connection have grown."""
        if self.record_size(connection) > MAX_CONNECTION_BYTES:
            connection.close(UnavailableError(f"over {MAX_CONNECTION_BYTES} bytes are buffered"))
        while self._total_byte_count > MAX_PROCESS_BYTES:
            largest = max(list(self._byte_counts), key=self.record_size)
            if self._total_byte_count > MAX_PROCESS_BYTES:
                largest.close(UnavailableError(f"over {MAX_PROCESS_BYTES} bytes are buffered"))
