"""A child of a hub replica, without durable state. It terminates TLS and checks signatures.

Handshakes and signature checks are most of the hub's CPU time in a burst. Here they run in
parallel and never delay consensus. Calls go on to the replica, unless RequestCache has the reply.
"""

import asyncio
import functools
import gc
import operator
import socket
from dataclasses import dataclass

from riverbend.hub import gateway_messages
from riverbend.hub.request_cache import CacheableCall, RequestCache
from riverbend.model.release import validate_release
from riverbend.model.request_file import validate_draft
from riverbend.model.statistic import check_count
from riverbend.node.children import run_template
from riverbend.node.service import limit_connection
from riverbend.protocol import calls, hub_calls
from riverbend.protocol.documents import MAX_RUN_BYTES, RequestDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.system.configuration import NodeConfig
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, RiverbendError
from riverbend.transport.identity import Credentials, DocumentKind, check_signature
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import listen

_ANY_CALL = functools.reduce(operator.or_, calls.Call.__subclasses__())
# With the replica's own interval, this stays below the shortest hedge delay of any caller.
_NOTICE_INTERVAL_SECONDS = 0.35


@dataclass(slots=True)
class _OutstandingCall:
    connection: Connection
    call_id: int
    # Decoded only for a researcher.
    call: object
    # From this time on, the caller is told that the replica is making progress.
    notice_time: float


class _Gateway:
    def __init__(self, credentials: Credentials, node: Connection, listener: socket.socket) -> None:
        self._credentials = credentials
        self._node = node
        self._loop = asyncio.get_running_loop()
        self._requests = RequestCache()
        self._calls: dict[asyncio.Future[bytes], _OutstandingCall] = {}
        node.on_message = self._handle_node_message
        self._server = asyncio.create_task(listen(listener, credentials, self._accept_connection))

    def _handle_node_message(self, _node: Connection, _call_id: int, body: bytes) -> None:
        match decode_union(body, gateway_messages.NodeMessage):
            case gateway_messages.AnnounceProgress():
                self._send_progress_notices()
            case gateway_messages.SetRevocations(revocations):
                self._credentials.adopt_revocations(revocations)
            case gateway_messages.ReloadCertificate():
                self._credentials.reload()

    def _send_progress_notices(self) -> None:
        now, connections = self._loop.time(), set()
        for call in self._calls.values():
            if call.notice_time <= now:
                call.notice_time = now + _NOTICE_INTERVAL_SECONDS
                connections.add(call.connection)
        for connection in connections:
            connection.send_progress_notice()

    def _accept_connection(self, connection: Connection) -> None:
        limit_connection(connection)
        connection.on_message = self._handle_call

    def _handle_call(self, connection: Connection, call_id: int, body: bytes) -> None:
        caller = connection.peer
        call = decode_union(body, _ANY_CALL) if caller.role == "researcher" else None
        if isinstance(call, hub_calls.SubmitRun):
            _check_run(connection, call.run)
        elif isinstance(call, hub_calls.SubmitRequest):
            _check_request(connection, call.request)
        elif isinstance(call, CacheableCall):
            self._credentials.revocations.check_identity(caller)
            if cached_reply := self._requests.find_reply(caller.name, call):
                connection.reply(call_id, cached_reply)
                return
        delay_seconds = _NOTICE_INTERVAL_SECONDS
        if isinstance(call, hub_calls.GetRunStatus) and call.wait:
            delay_seconds = call.wait_seconds
        reply = self._node.call(encode(gateway_messages.ForwardedCall(caller, body)))
        notice_time = self._loop.time() + delay_seconds
        self._calls[reply] = _OutstandingCall(connection, call_id, call, notice_time)
        reply.add_done_callback(self._relay_reply)

    def _relay_reply(self, reply: "asyncio.Future[bytes]") -> None:
        outstanding = self._calls.pop(reply)
        try:
            body = reply.result()
        except RiverbendError as error:
            outstanding.connection.reply_error(outstanding.call_id, error)
            return
        outstanding.connection.reply(outstanding.call_id, body)
        if isinstance(outstanding.call, CacheableCall):
            self._requests.store_reply(outstanding.call, body)


def _check_signer(connection: Connection, kind: DocumentKind, signed: Signed, name: str) -> None:
    """The handshake has verified the caller's certificate, so no certificate cache is needed."""
    caller = connection.peer
    if signed.certificate != connection.peer_certificate or name != caller.name:
        raise PermissionDeniedError(f"{caller.name} cannot submit another member's {kind}")
    check_signature(kind, signed, caller)


def _check_run(connection: Connection, run: Signed) -> None:
    check_count(len(run.payload), "the run's byte count", MAX_RUN_BYTES)
    _check_signer(connection, "run", run, decode(run.payload, RunDocument).researcher)


def _check_request(connection: Connection, request: Signed) -> None:
    document = decode(request.payload, RequestDocument)
    _check_signer(connection, "request", request, document.author)
    validate_draft(document.draft)
    validate_release(document.release)
    if encode(document) != request.payload:
        raise InvalidRequestError("the request is not in canonical encoding")


def _start_gateway(
    _config: NodeConfig, credentials: Credentials, node: Connection, sockets: list[socket.socket]
) -> _Gateway:
    gc.set_threshold(20_000)
    return _Gateway(credentials, node, sockets[0])


def main() -> None:
    """Run the template."""
    run_template(_start_gateway)


if __name__ == "__main__":
    main()
