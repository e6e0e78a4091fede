"""Dispatch of decoded calls to handlers, with the role check."""

import asyncio
import collections
import functools
import logging
import operator
from collections.abc import Awaitable, Callable, Collection
from typing import Any, NamedTuple, TypeVar

from riverbend.node.counts import decrement_count
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import decode_union, encode
from riverbend.system.errors import (
    OverloadedError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.transport.identity import Credentials, Identity, Role
from riverbend.transport.rpc import MAX_USER_MESSAGE_BYTES, Connection

MAX_CALLS_PER_MEMBER = 8192
CallType = TypeVar("CallType", bound=Call[Any])
_Handler = Callable[[Identity, Any], Awaitable[object]]
_logger = logging.getLogger(__name__)


class LargeReply(NamedTuple):
    """A handler's reply that is built only once the connection has room for byte_count."""

    byte_count: int
    build_reply: Callable[[], Awaitable[object]]


# Sends an interim reply, which may be a LargeReply, and returns its byte count.
InterimSender = Callable[[object], Awaitable[int]]


class StreamedReply(NamedTuple):
    """A handler's reply whose send_replies may send interim replies, and returns the final one."""

    send_replies: Callable[[InterimSender], Awaitable[object]]


async def _send_reply(
    connection: Connection, send_body: Callable[[int, bytes], None], call_id: int, reply: object
) -> int:
    if isinstance(reply, LargeReply):
        async with connection.reserve_bytes(reply.byte_count):
            return await _send_reply(connection, send_body, call_id, await reply.build_reply())
    send_body(call_id, body := encode(reply))
    return len(body)


def limit_connection(connection: Connection) -> None:
    """Bound the memory that a user's connection can take."""
    connection.limit_buffers()
    if connection.peer.role not in ("hub", "owner"):
        connection.max_message_bytes = MAX_USER_MESSAGE_BYTES


class Service:
    """The calls that one node answers."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._handlers: dict[type, tuple[_Handler, Collection[Role]]] = {}
        self._call_union: Any = None
        self._is_stopped = False
        self._tasks: set[asyncio.Task[None]] = set()
        self._call_counts: collections.Counter[str] = collections.Counter()

    def register(
        self,
        call_type: type[CallType],
        roles: Collection[Role],
        handler: Callable[[Identity, CallType], Awaitable[object]],
    ) -> None:
        """Let callers with one of roles make calls of call_type."""
        self._handlers[call_type] = (handler, roles)
        self._call_union = functools.reduce(operator.or_, self._handlers)

    def stop(self) -> None:
        """Fail the outstanding calls and all later ones, so that callers use another replica."""
        self._is_stopped = True
        for task in self._tasks:
            task.cancel()

    def dispatch(
        self, caller: Identity, connection: Connection, call_id: int, body: bytes
    ) -> "asyncio.Task[None]":
        """Start answering one call, and return the task that does."""
        if self._is_stopped:
            raise UnavailableError("the node is stopping")
        # A refusal of a child's own call would reach a client as final, and prevent its failover.
        if caller is not self._credentials.identity:
            self._credentials.revocations.check_identity(caller)
        call = decode_union(body, self._call_union)
        handler, roles = self._handlers[type(call)]
        if caller.role not in roles:
            raise PermissionDeniedError(
                f"{caller.name} has the role {caller.role}, and {type(call).__name__} requires "
                + " or ".join(roles)
            )
        call_count = self._call_counts[caller.name]
        if call_count >= MAX_CALLS_PER_MEMBER:
            raise OverloadedError(f"{caller.name} has {call_count} calls outstanding, the limit")
        self._call_counts[caller.name] = call_count + 1
        task = asyncio.create_task(self._answer(handler, caller, call, connection, call_id))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _answer(
        self,
        handler: _Handler,
        caller: Identity,
        call: object,
        connection: Connection,
        call_id: int,
    ) -> None:
        try:
            reply = await handler(caller, call)
            if isinstance(reply, StreamedReply):
                arguments = connection, connection.send_interim_reply, call_id
                reply = await reply.send_replies(functools.partial(_send_reply, *arguments))
            await _send_reply(connection, connection.reply, call_id, reply)
        except RiverbendError as error:
            connection.reply_error(call_id, error)
        except asyncio.CancelledError:
            connection.reply_error(call_id, UnavailableError("the node is stopping"))
            raise
        except Exception:
            _logger.exception("a call failed", extra={"call": type(call).__name__})
            connection.reply_error(call_id, UnavailableError("internal error; see the node's log"))
        finally:
            decrement_count(self._call_counts, caller.name)
