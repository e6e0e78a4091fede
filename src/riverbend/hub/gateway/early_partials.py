"""Sends the accepted partials of a large result while its researcher waits for the others.

TCP needs several round trips for a result that exceeds its initial windows. These partials are
committed, like those of a provisional result. See journal/run-latency.md.
"""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.blobs.format import get_item_length
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.link import ReplicaLink
from riverbend.node.service import InterimSender, LargeReply
from riverbend.node.waiters import Waiters
from riverbend.protocol.encoding import Signed
from riverbend.protocol.hub_calls import MAX_RUN_WAIT_SECONDS, GetRunStatus, RunStatus
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Identity

_EMPTY_STATUS = RunStatus("running", Signed(b"", b"", b""), 0, [], [])


class EarlyPartialSender:
    """A partial's key is the generation of its attempt and the index of its dataset."""

    def __init__(self, link: ReplicaLink, store: BlobStore) -> None:
        self._link = link
        self._store = store
        # The accepted partials of each run for which the feed brings them.
        self._partials: dict[str, list[messages.AcceptedPartial]] = {}
        self._waiters = Waiters()
        link.handlers[messages.Feed].append(self._handle_feed)

    def _handle_feed(self, feed: messages.Feed) -> None:
        for item in feed.accepted_partials:
            if item.run_id in self._partials:
                self._partials[item.run_id].append(item)
                self._waiters.notify_key(item.run_id)

    def forget_run(self, run_id: str) -> None:
        """Note that the feed no longer brings the changes of a run."""
        self._partials.pop(run_id, None)

    async def send_replies(
        self,
        caller: Identity,
        call: GetRunStatus,
        is_open: bool,
        read_status: Callable[[], Awaitable[LargeReply]],
        send_interim: InterimSender,
    ) -> LargeReply:
        """Return what read_status does, without the partials that the caller has by then.

        is_open tells that the run is the caller's own, and that forget_run will follow its end.
        """
        known_keys, sender = set(call.known_partials), None
        if is_open:
            if call.run_id not in self._partials:
                self._partials[call.run_id] = []
                self._link.send_call(messages.WatchPartials(call.run_id)).cancel()
            sending = self._send_partials(caller, call, known_keys, send_interim)
            sender = asyncio.create_task(sending)
        try:
            reply = await read_status()
        finally:
            if sender:
                sender.cancel()

        async def build_status() -> RunStatus:
            status = await reply.build_reply()
            assert isinstance(status, RunStatus)
            partials = [
                None if (status.generation, index) in known_keys else partial
                for index, partial in enumerate(status.partials)
            ]
            return replace(status, partials=partials)

        return LargeReply(reply.byte_count, build_status)

    async def _send_partials(
        self,
        caller: Identity,
        call: GetRunStatus,
        known_keys: set[tuple[int, int]],
        send_interim: InterimSender,
    ) -> None:
        # After a failure, the final reply has the other partials or the error.
        with contextlib.suppress(RiverbendError):
            while (accepted := self._partials.get(call.run_id)) is not None:
                if items := [item for item in accepted if item.key not in known_keys]:
                    byte_count = sum(get_item_length(item.location) for item in items)
                    build_status = functools.partial(self._read_partials, caller, items, known_keys)
                    await send_interim(LargeReply(byte_count, build_status))
                else:
                    await self._waiters.wait_for_key(call.run_id, MAX_RUN_WAIT_SECONDS)

    async def _read_partials(
        self,
        caller: Identity,
        items: list[messages.AcceptedPartial],
        known_keys: set[tuple[int, int]],
    ) -> RunStatus:
        contents = await self._store.read_contents([item.location for item in items])
        await self._link.check_caller(caller)
        keys = [item.key for item in items]
        known_keys.update(keys)
        return replace(_EMPTY_STATUS, early_partials=list(zip(keys, contents, strict=True)))
