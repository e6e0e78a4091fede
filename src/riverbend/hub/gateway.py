"""A stateless child of a hub replica. It terminates TLS, checks signatures and forwards calls.

Handshakes and signature checks are most of the hub's CPU time in a burst. Here they run in
parallel and never delay consensus.
"""

import asyncio
import functools
import gc
import operator
import socket

import msgspec

from riverbend.node.children import run_template
from riverbend.node.service import limit_connection
from riverbend.protocol import calls, hub_calls
from riverbend.protocol.config import NodeConfig
from riverbend.protocol.documents import MAX_RUN_BYTES, RequestDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.protocol.errors import InvalidRequestError, PermissionDeniedError, RiverbendError
from riverbend.protocol.release import validate_release
from riverbend.protocol.request_file import validate_draft
from riverbend.protocol.statistic import check_count
from riverbend.transport.identity import Credentials, DocumentKind, Identity
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import listen

_ANY_CALL = functools.reduce(operator.or_, calls.Call.__subclasses__())


class ForwardedCall(msgspec.Struct, array_like=True):
    """A call with its authenticated caller."""

    caller: Identity
    body: bytes


class _Gateway:
    def __init__(self, credentials: Credentials, node: Connection, listener: socket.socket) -> None:
        self._credentials = credentials
        self._node = node
        # The node's only message asks for a reload of the certificate.
        node.on_message = lambda *_: credentials.reload()
        self._server = asyncio.create_task(listen(listener, credentials, self._accept_connection))

    def _accept_connection(self, connection: Connection) -> None:
        limit_connection(connection)
        connection.on_message = self._forward_call

    def _forward_call(self, connection: Connection, call_id: int, body: bytes) -> None:
        caller = connection.peer
        if caller.role == "researcher":
            call = decode_union(body, _ANY_CALL)
            if isinstance(call, hub_calls.SubmitRun):
                self._check_run(caller, call.run)
            elif isinstance(call, hub_calls.SubmitRequest):
                self._check_request(caller, call.request)
        reply = self._node.call(encode(ForwardedCall(caller, body)))
        reply.add_done_callback(functools.partial(_relay_reply, connection, call_id))

    def _check_signer(
        self, caller: Identity, kind: DocumentKind, signed: Signed, name: str
    ) -> None:
        if self._credentials.verifier.verify(kind, signed) != caller or name != caller.name:
            raise PermissionDeniedError(f"{caller.name} cannot submit another member's {kind}")

    def _check_run(self, caller: Identity, run: Signed) -> None:
        check_count(len(run.payload), "the run's byte count", MAX_RUN_BYTES)
        self._check_signer(caller, "run", run, decode(run.payload, RunDocument).researcher)

    def _check_request(self, caller: Identity, request: Signed) -> None:
        document = decode(request.payload, RequestDocument)
        self._check_signer(caller, "request", request, document.author)
        validate_draft(document.draft)
        validate_release(document.release)
        if encode(document) != request.payload:
            raise InvalidRequestError("the request is not in canonical encoding")


def _relay_reply(connection: Connection, call_id: int, reply: "asyncio.Future[bytes]") -> None:
    try:
        connection.reply(call_id, reply.result())
    except RiverbendError as error:
        connection.reply_error(call_id, error)


def _start_gateway(
    _config: NodeConfig, credentials: Credentials, node: Connection, sockets: list[socket.socket]
) -> _Gateway:
    gc.set_threshold(20_000)
    return _Gateway(credentials, node, sockets[0])


if __name__ == "__main__":
    run_template(_start_gateway)
