"""A gateway's copy of what can no longer change in a request: its document, and `integrated`."""

import asyncio
from dataclasses import dataclass

import msgspec

from riverbend.hub import messages
from riverbend.hub.link import ReplicaLink
from riverbend.privacy.limits import RequestPrices
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RequestDocument, RunLimits
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.caches import LruCache
from riverbend.transport.identity import Identity

MAX_CACHED_BYTES = 8 * 2**20


@dataclass(slots=True)
class CachedRequest:
    """encoded is the reply to GetRequestDocument."""

    encoded: bytes
    limits: RunLimits
    prices: RequestPrices
    researchers: frozenset[str]
    is_integrated: bool = False


class RequestCache:
    """The least recently used documents are dropped past MAX_CACHED_BYTES."""

    def __init__(self, link: ReplicaLink) -> None:
        self._link = link
        self._requests = LruCache[str, CachedRequest](MAX_CACHED_BYTES)
        self._fetches: dict[str, asyncio.Future[bytes]] = {}
        link.handlers[messages.Feed].append(self._handle_feed)

    def _handle_feed(self, feed: messages.Feed) -> None:
        # After an epoch, the state may lack a request or a reader's revocation.
        if feed.is_reset:
            self._requests = LruCache[str, CachedRequest](MAX_CACHED_BYTES)

    def _find_request(self, caller: Identity, request_id: str) -> CachedRequest | None:
        request = self._requests.find_value(request_id)
        if not request or caller.role != "researcher":
            return None
        is_allowed = caller.name in request.researchers
        return request if is_allowed or request.limits.request.draft.all_researchers else None

    async def load_request(self, caller: Identity, request_id: str) -> CachedRequest:
        """Return a request that caller may see. The replica decides for all but its researchers."""
        if caller.role != "researcher":
            # A researcher's fetch can wait for the very sync in which a hospital needs the request.
            return self._store_request(request_id, await self._start_fetch(caller, request_id))
        if fetch := self._fetches.get(request_id):
            await asyncio.wait([fetch])
        if request := self._find_request(caller, request_id):
            return request
        fetch = self._fetches[request_id] = self._start_fetch(caller, request_id)
        try:
            return self._store_request(request_id, await fetch)
        finally:
            self._fetches.pop(request_id, None)

    def _start_fetch(self, caller: Identity, request_id: str) -> "asyncio.Future[bytes]":
        return self._link.send_call(hub_calls.GetRequestDocument(request_id), caller)

    def _store_request(self, request_id: str, encoded: bytes) -> CachedRequest:
        if request := self._requests.find_value(request_id):
            return request
        document = decode(decode(encoded, Signed).payload, RequestDocument)
        researchers = frozenset((document.author, *document.draft.collaborators))
        request = CachedRequest(encoded, RunLimits(document), RequestPrices(document), researchers)
        return self._requests.store_value(request_id, request, len(encoded))

    async def get_document(
        self, caller: Identity, call: hub_calls.GetRequestDocument
    ) -> msgspec.Raw:
        """Answer GetRequestDocument."""
        await self._link.check_caller(caller)
        return msgspec.Raw((await self.load_request(caller, call.request_id)).encoded)

    async def get_state(
        self, caller: Identity, call: hub_calls.GetRequestState
    ) -> hub_calls.RequestState:
        """Answer GetRequestState."""
        request = self._find_request(caller, call.request_id)
        if request and request.is_integrated:
            await self._link.check_caller(caller)
            return "integrated"
        state = await self._link.call(call, caller)
        if state == "integrated" and (request := self._requests.find_value(call.request_id)):
            request.is_integrated = True
        return state
