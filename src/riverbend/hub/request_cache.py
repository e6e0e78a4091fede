"""A gateway's copy of the replies that can no longer change: documents and `integrated`.

Every new client of a burst asks for both before it submits its run.
"""

from dataclasses import dataclass

from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import GetRequestDocument, GetRequestState

MAX_CACHED_BYTES = 4 * 2**20
_INTEGRATED_REPLY = encode("integrated")

CacheableCall = GetRequestDocument | GetRequestState


@dataclass(slots=True)
class _CachedRequest:
    document_reply: bytes
    researchers: frozenset[str]
    is_integrated: bool = False


class RequestCache:
    """Encoded replies by request id. The oldest are dropped past MAX_CACHED_BYTES."""

    def __init__(self) -> None:
        self._requests: dict[str, _CachedRequest] = {}
        self._byte_count = 0

    def find_reply(self, researcher: str, call: CacheableCall) -> bytes | None:
        """Return the reply, if it is cached and researcher is the author or a collaborator."""
        request = self._requests.get(call.request_id)
        if request is None or researcher not in request.researchers:
            return None
        if isinstance(call, GetRequestDocument):
            return request.document_reply
        return _INTEGRATED_REPLY if request.is_integrated else None

    def store_reply(self, call: CacheableCall, reply: bytes) -> None:
        """Remember the replica's reply to call, if it is final."""
        if request := self._requests.get(call.request_id):
            request.is_integrated |= reply == _INTEGRATED_REPLY
        elif isinstance(call, GetRequestDocument):
            document = decode(decode(reply, Signed).payload, RequestDocument)
            researchers = frozenset((document.author, *document.draft.collaborators))
            self._requests[call.request_id] = _CachedRequest(reply, researchers)
            self._byte_count += len(reply)
            while self._byte_count > MAX_CACHED_BYTES:
                oldest = self._requests.pop(next(iter(self._requests)))
                self._byte_count -= len(oldest.document_reply)
