"""Answers health checks only while the replica commits, so callers leave one that is cut off.

Reports and results also need the other blob stores, whose links can fail while the log's do not.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable

from riverbend.hub import messages
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.link import ReplicaLink
from riverbend.system.errors import RiverbendError
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.rpc import Connection

_MAX_PROGRESS_AGE_SECONDS = 0.1


class HealthChecks:
    """The checks that wait for the next feed or read barrier, at most one per connection."""

    def __init__(self, link: ReplicaLink, store: BlobStore) -> None:
        self._link = link
        self._store = store
        self._loop = asyncio.get_running_loop()
        self._progress_time = -math.inf
        self._replies: dict[Connection, Callable[[], None]] = {}
        self._barrier: asyncio.Task[None] | None = None
        link.handlers[messages.Feed].append(self._record_progress)
        link.handlers[messages.AnnounceProgress].append(self._record_progress)

    def can_serve(self, connection: Connection) -> bool:
        """Return False for a hospital or researcher while no quorum of blob stores is reachable."""
        needs_stores = connection.peer.role in ("owner", "researcher")
        return not needs_stores or self._store.can_reach_quorum(self._link.stall_seconds)

    def handle_check(self, connection: Connection, send_reply: Callable[[], None]) -> None:
        """Call send_reply once the replica is known to reach a majority."""
        age_seconds = self._loop.time() - self._progress_time - self._link.stall_seconds
        if age_seconds < _MAX_PROGRESS_AGE_SECONDS and self.can_serve(connection):
            send_reply()
            return
        self._replies[connection] = send_reply
        if not self._barrier or self._barrier.done():
            self._barrier = asyncio.create_task(self._wait_for_barrier())

    async def _wait_for_barrier(self) -> None:
        async def pass_barrier() -> None:
            self._replies = {key: item for key, item in self._replies.items() if not key.is_closed}
            await self._link.pass_barrier()

        with contextlib.suppress(RiverbendError):
            await retry_while_unavailable(pass_barrier)
            self._record_progress()

    def _record_progress(self, _message: object = None) -> None:
        self._progress_time = self._loop.time()
        for connection in list(filter(self.can_serve, self._replies)):
            self._replies.pop(connection)()
