"""A child's end of the stream to its replica."""

import asyncio
import functools
import math
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from riverbend.hub import messages
from riverbend.hub.batching import Batcher
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import decode_union, encode
from riverbend.protocol.network_records import NetworkRecords
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Credentials, Identity
from riverbend.transport.rpc import Connection, decode_error

# A gateway answers from memory only if it has read the feed up to this long ago.
MAX_FEED_AGE_SECONDS = 0.2
_BARRIER_PERIOD_SECONDS = 0.005
Value = TypeVar("Value")


def decode_errors(results: Iterable[Value | bytes]) -> list[Value | RiverbendError]:
    """Replace each EncodedError among results by the error."""
    return [decode_error(item) if isinstance(item, bytes) else item for item in results]


class ReplicaLink:
    """handlers has the callbacks for each type of NodeMessage."""

    def __init__(self, connection: Connection, credentials: Credentials) -> None:
        self.handlers: dict[type, list[Callable[[Any], None]]] = {
            messages.SetRevocations: [self._set_revocations],
            messages.SetNetworkRecords: [self._set_network_records],
            messages.SetGeneration: [self._set_generation],
            messages.StoreMap: [],
            messages.SetOutage: [],
            messages.Feed: [self._record_feed_time],
            messages.AnnounceProgress: [],
        }
        self.network_records = NetworkRecords()
        # That of the last Feed.
        self.stall_seconds = 0.0
        self._connection = connection
        connection.max_message_bytes = messages.MAX_MESSAGE_BYTES
        self._credentials = credentials
        self._loop = asyncio.get_running_loop()
        self._feed_time = -math.inf
        self._generation, self._generation_time = 0, math.inf
        self._barriers: Batcher[None, None] = Batcher(
            functools.partial(self._await_feed, messages.PassBarrier()), _BARRIER_PERIOD_SECONDS
        )
        self._feed_checks: Batcher[None, None] = Batcher(
            functools.partial(self._await_feed, messages.CheckFeed()), 0
        )

    def handle_message(self, body: bytes) -> None:
        """Pass an encoded NodeMessage to its handlers."""
        message = decode_union(body, messages.NodeMessage)
        for handler in self.handlers[type(message)]:
            handler(message)

    def _set_revocations(self, message: messages.SetRevocations) -> None:
        self._credentials.adopt_revocations(message.revocations)

    def _set_network_records(self, message: messages.SetNetworkRecords) -> None:
        self.network_records = message.records

    def _set_generation(self, message: messages.SetGeneration) -> None:
        self._generation, self._generation_time = message.generation, self._loop.time()

    def get_generation_before(self, time: float) -> int:
        """Return the latest generation if it had begun before time, and otherwise 0."""
        return self._generation if self._generation_time < time else 0

    def _record_feed_time(self, feed: messages.Feed) -> None:
        self._feed_time, self.stall_seconds = feed.sent_at, feed.stall_seconds

    def send_call(self, call: Call[Any], caller: Identity | None = None) -> "asyncio.Future[bytes]":
        """Queue a call at once, for caller if one is given. Return the encoded reply's future."""
        return self._connection.call(encode(messages.ForwardedCall(caller, encode(call))))

    async def call(self, call: Call[Reply], caller: Identity | None = None) -> Reply:
        """Make a call, for caller if one is given."""
        return call.decode_reply(await self.send_call(call, caller))

    def report_disk_failure(self, error: OSError) -> None:
        """Make the node exit, as it does when a write of its log fails."""
        self.send_call(messages.ReportDiskFailure(str(error)))

    async def pass_barrier(self) -> None:
        """Wait until the feed includes everything that was committed before this call."""
        await self._barriers.submit_input(None)

    async def _await_feed(self, call: Call[None], batch: list[None]) -> list[None]:
        sent_at = self._loop.time()
        await self.call(call)
        self._feed_time = max(self._feed_time, sent_at)
        return batch

    async def check_caller(self, caller: Identity) -> None:
        """Refuse a revoked caller, also if this process was paused while the list was published."""
        if self._loop.time() - self._feed_time > MAX_FEED_AGE_SECONDS:
            await self._feed_checks.submit_input(None)
        self._credentials.revocations.check_identity(caller)
