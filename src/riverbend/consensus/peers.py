"""Connections between the replicas of one group.

Each replica dials two connections to every peer and sends only on those: one for log entries and
one for everything else, so that a heartbeat never queues behind megabytes of entries. A leader
dials a third, on which the follower probes it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal

import msgspec

from riverbend.consensus import messages
from riverbend.consensus.probe_responder import ProbeResponder
from riverbend.protocol.encoding import Count, decode_union, encode
from riverbend.system.configuration import Member, NodeConfig, split_address
from riverbend.system.errors import PermissionDeniedError, RiverbendError, UnavailableError
from riverbend.transport import sockets
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection

_Purpose = Literal["control", "bulk", "probe"]
_PURPOSES: tuple[_Purpose, ...] = ("control", "bulk")
_MIN_REDIAL_SECONDS = 0.05
_MAX_REDIAL_SECONDS = 0.25
# A running peer has dialed a started replica, and campaigned, within this time, also after a
# partition of a second. A group's recovery from a power loss waits that long.
CONTACT_DELAY_SECONDS = _MAX_REDIAL_SECONDS + 1.05
_PING_INTERVAL_SECONDS = 1.0
# An unused connection is pinged at this interval, so that firewalls keep it.
_KEEPALIVE_SECONDS = 20.0
_CALL_TIMEOUT_SECONDS = 5
# Extends the timeout of a call that is queued behind data.
_MIN_BYTES_PER_SECOND = 2**20
_logger = logging.getLogger(__name__)


class _Greeting(msgspec.Struct, array_like=True, tag=100):
    """The first message. It tells the receiver the sender's current addresses."""

    member: Member
    purpose: _Purpose


class SnapshotRequest(msgspec.Struct, array_like=True, tag=102):
    """A call for the part of the database file at offset, or to have the file verified."""

    offset: Count
    is_damage_report: bool = False


_BULK_TYPES = (messages.Append, messages.Propose)
_Inbound = messages.AnyMessage | _Greeting | SnapshotRequest


@dataclass(frozen=True, slots=True)
class PeerHandlers:
    """The callbacks of a PeerNetwork. A str argument is the peer's name."""

    on_message: Callable[[str, messages.Message], None]
    on_connected: Callable[[], None]
    on_disconnected: Callable[[str], None]
    on_probe_response: Callable[[str], None]
    on_snapshot_request: Callable[[Connection, int, SnapshotRequest], None]
    # Runs a coroutine as a task that ends with the replica.
    start_task: Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"]


@dataclass(slots=True)
class _Channel:
    """An outgoing connection, and the evidence that it delivers."""

    connection: Connection
    # The bytes sent since the last check, and whether the peer has responded in that time.
    sent_byte_count: int = 0
    is_confirmed: bool = False
    ping: "asyncio.Future[bytes] | None" = None
    ping_deadline: float = 0.0
    keepalive_time: float = 0.0

    def check_connection(self, now: float) -> None:
        """Close the connection if it has stalled. After a partition TCP retries too slowly."""
        if self.ping and not self.ping.done():
            if now > self.ping_deadline:
                self.connection.close(UnavailableError("a ping was not answered"))
            return
        if self.is_confirmed:
            self.keepalive_time = now + _KEEPALIVE_SECONDS
        elif self.sent_byte_count or now >= self.keepalive_time:
            self.ping = self.connection.ping()
            self.ping.add_done_callback(self._finish_ping)
            queue_seconds = self.sent_byte_count / _MIN_BYTES_PER_SECOND
            self.ping_deadline = now + _CALL_TIMEOUT_SECONDS + queue_seconds
            self.keepalive_time = now + _KEEPALIVE_SECONDS
        self.sent_byte_count, self.is_confirmed = 0, False

    def _finish_ping(self, ping: "asyncio.Future[bytes]") -> None:
        if isinstance(error := ping.exception(), RiverbendError):
            self.connection.close(error)


@dataclass(slots=True)
class _Link:
    """The outgoing connections to one peer."""

    member: Member
    task: "asyncio.Task[None] | None" = None
    # Empty unless both are open.
    channels: dict[_Purpose, _Channel] = field(default_factory=dict)
    wake_event: asyncio.Event = field(default_factory=asyncio.Event)

    async def sleep(self, duration_seconds: float) -> None:
        """Wait for duration_seconds, or until wake_event is set."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration_seconds):
                await self.wake_event.wait()
        self.wake_event.clear()


async def wait_for_reply(reply: "asyncio.Future[bytes]", timeout_seconds: int) -> bytes:
    """Return the reply to a call. A pause of this process uses at most a second of the timeout."""
    for _ in range(timeout_seconds):
        await asyncio.wait([reply], timeout=1.0)
        if reply.done():
            return reply.result()
    raise UnavailableError(f"no reply within {timeout_seconds} seconds")


def _is_receipt(message: messages.Message) -> bool:
    """Return whether message shows that its sender has just received a control message."""
    if type(message) is messages.Heartbeat:
        return not message.expects_response
    return type(message) is messages.HeartbeatResponse


class PeerNetwork:
    """Listens on the own peer_address, and keeps connections to the peers."""

    def __init__(self, config: NodeConfig, credentials: Credentials, handlers: PeerHandlers):
        # The members, with their current addresses.
        self.members: tuple[Member, ...] = ()
        self._config = config
        self._credentials = credentials
        self._handlers = handlers
        self._own_member = config.get_own_member()
        self._members: tuple[Member, ...] = ()
        self._joiners: tuple[Member, ...] = ()
        self._is_leader = False
        # By name: what each replica last said of itself, or else what the configuration says.
        self._announced_members = {member.name: member for member in config.members}
        self._probe_connections: dict[str, Connection] = {}
        self._responder: ProbeResponder | None = None
        self._links: dict[str, _Link] = {}
        self._accepted: set[Connection] = set()
        self._greetings: dict[Connection, _Greeting] = {}
        self._server: asyncio.Server | None = None
        self._check_time = 0.0

    async def start(self) -> None:
        """Start to accept connections."""
        listener = sockets.bind_socket(self._own_member.peer_address, self._config.listen_host)
        self._server = await sockets.listen(listener, self._credentials, self._accept)
        self._responder = ProbeResponder(partial(self._open_channel, purpose="probe"))
        self._update_links()

    def close(self) -> None:
        """Stop listening, and close every connection."""
        if self._server:
            self._server.close()
            self._server = None
        self._greetings.clear()
        if self._responder:
            self._responder.stop()
            self._responder = None
        self._members = self._joiners = ()
        self._update_links()
        for connection in list(self._accepted):
            connection.close()

    def set_members(
        self, members: tuple[Member, ...], joiners: tuple[Member, ...], is_leader: bool
    ) -> None:
        """Keep links to members and joiners, besides any replica that has dialed this one."""
        if (members, joiners, is_leader) != (self._members, self._joiners, self._is_leader):
            self._announced_members |= {m.name: m for m in joiners if m not in self._joiners}
            self._members, self._joiners, self._is_leader = members, joiners, is_leader
            self._update_links()

    def _locate_member(self, member: Member) -> Member:
        """Return member with its current addresses. Those in the log date from its addition."""
        announced = self._announced_members.get(member.name, member)
        return msgspec.structs.replace(announced, is_learner=member.is_learner)

    def _update_links(self) -> None:
        self.members = tuple(map(self._locate_member, self._members))
        callers = (greeting.member for greeting in self._greetings.values())
        # A joining replica may replace a member, whose address in the others' logs is out of date.
        is_joining = self._server and self._config.joining and not self._members
        members = self._config.members if is_joining else self._members
        peers = {m.name: self._locate_member(m) for m in (*callers, *self._joiners, *members)}
        peers.pop(self._config.name, None)
        if self._responder:
            voters = (item for item in self.members if item.name in peers and not item.is_learner)
            self._responder.set_followers(voters if self._is_leader else ())
        for name, link in list(self._links.items()):
            if (
                name not in peers or peers[name].peer_address != link.member.peer_address
            ) and link.task:
                link.task.cancel()
                del self._links[name]
        for name in peers.keys() - self._links.keys():
            link = self._links[name] = _Link(peers[name])
            link.task = self._handlers.start_task(self._maintain_link(link))

    def send_messages(self, outgoing: list[tuple[str, messages.Message]]) -> None:
        """Write messages now. Those for a peer that is not connected are dropped."""
        used_connections = []
        for name, message in outgoing:
            link = self._links.get(name)
            if link and link.channels:
                channel = link.channels["bulk"]
                # A ProposeResponse shares the write of its append, unless it would have to queue.
                is_bulk = type(message) in _BULK_TYPES or (
                    type(message) is messages.ProposeResponse
                    and not channel.connection.get_write_buffer_size()
                )
                if not is_bulk:
                    channel = link.channels["control"]
                body = encode(message)
                channel.sent_byte_count += len(body)
                channel.connection.buffer_message(body)
                used_connections.append(channel.connection)
        for connection in used_connections:
            connection.flush()

    def send_probe(self, name: str) -> None:
        """Probe a leader. Without its connection silence proves nothing, so that is a response."""

        def finish_probe(ping: "asyncio.Future[bytes]") -> None:
            if not ping.exception():
                self._handlers.on_probe_response(name)

        connection = self._probe_connections.get(name)
        if connection and connection.get_silence_seconds() > _CALL_TIMEOUT_SECONDS:
            connection.close()
        if connection and not connection.is_closed:
            connection.ping().add_done_callback(finish_probe)
            connection.flush()
        else:
            asyncio.get_running_loop().call_soon(self._handlers.on_probe_response, name)

    def check_links(self, now: float) -> None:
        """Ping the connections that may have stalled. now excludes the pauses of this process.

        The replica calls this whenever it runs, so that the checks cause no wake-up of their own.
        """
        if now >= self._check_time:
            self._check_time = now + _PING_INTERVAL_SECONDS
            revocations = self._credentials.revocations
            for link in self._links.values():
                for channel in link.channels.values():
                    channel.check_connection(now)
                    if revocations.is_revoked(channel.connection.peer):
                        channel.connection.close(UnavailableError("its certificate is revoked"))

    async def dial_peer(self, name: str) -> Connection:
        """Open a new connection to a known peer, or raise UnavailableError."""
        if name not in self._links:
            raise UnavailableError(f"the address of {name} is unknown")
        return await self.dial_member(self._links[name].member)

    async def dial_member(self, member: Member) -> Connection:
        """Open a new connection to member.peer_address, or raise UnavailableError."""
        address, config = member.peer_address, self._config
        connection = await sockets.dial(address, self._credentials, config.group, config.peer_proxy)
        if connection.peer.name != member.name:
            connection.close()
            raise UnavailableError(f"{address} is {connection.peer.name}, expected {member.name}")
        return connection

    async def _open_channel(self, member: Member, purpose: _Purpose) -> Connection:
        connection = await self.dial_member(member)
        try:
            greeting = encode(_Greeting(self._own_member, purpose))
            await wait_for_reply(connection.call(greeting), _CALL_TIMEOUT_SECONDS)
        except BaseException:
            connection.close()
            raise
        return connection

    async def _maintain_link(self, link: _Link) -> None:
        redial_seconds = _MIN_REDIAL_SECONDS
        logged_reason = ""
        while True:
            connections: dict[_Purpose, Connection] = {}
            try:
                for purpose in _PURPOSES:
                    connections[purpose] = await self._open_channel(link.member, purpose)
                    connections[purpose].on_close = lambda _: link.wake_event.set()
                link.channels = {purpose: _Channel(item) for purpose, item in connections.items()}
                redial_seconds, logged_reason = _MIN_REDIAL_SECONDS, ""
                self._handlers.on_connected()
                await self._wait_for_closure(link)
            except RiverbendError as error:
                if str(error) != logged_reason:
                    logged_reason = str(error)
                    fields = {"peer": link.member.name, "reason": logged_reason}
                    _logger.info("a peer is not connected", extra=fields)
            finally:
                link.channels = {}
                for connection in connections.values():
                    connection.close()
            if connections:
                link.wake_event.clear()
            await link.sleep(redial_seconds)
            redial_seconds = min(2 * redial_seconds, _MAX_REDIAL_SECONDS)

    async def _wait_for_closure(self, link: _Link) -> None:
        """Raise the error with which one of the connections closes."""
        while True:
            for channel in link.channels.values():
                if channel.connection.is_closed:
                    raise channel.connection.close_error
            link.wake_event.clear()
            await link.wake_event.wait()

    def _accept(self, connection: Connection) -> None:
        peer, own = connection.peer, self._credentials.identity
        if peer.role != own.role or peer.group != self._config.group or peer.name == own.name:
            raise PermissionDeniedError(f"{peer.name} is not another node of {self._config.group}")
        if self._server is None:
            raise UnavailableError(f"{own.name} is stopping")
        self._accepted.add(connection)
        connection.on_message = partial(self._handle_frame, peer.name)
        connection.on_close = self._handle_close

    def _handle_frame(self, name: str, connection: Connection, call_id: int, body: bytes) -> None:
        self._credentials.revocations.check_identity(connection.peer)
        message = decode_union(body, _Inbound)
        if isinstance(message, messages.Message):
            if _is_receipt(message) and (link := self._links.get(name)) and link.channels:
                link.channels["control"].is_confirmed = True
            self._handlers.on_message(name, message)
        elif isinstance(message, SnapshotRequest):
            self._handlers.on_snapshot_request(connection, call_id, message)
        else:
            self._handle_greeting(name, connection, message)
            connection.reply(call_id, b"")

    def _handle_greeting(self, name: str, connection: Connection, greeting: _Greeting) -> None:
        if greeting.member.name != name:
            raise PermissionDeniedError(f"the certificate of {name} cannot act as another member")
        split_address(greeting.member.address)
        split_address(greeting.member.peer_address)
        if greeting.purpose == "probe":
            if name in self._probe_connections:
                self._probe_connections[name].close()
            self._probe_connections[name] = connection
            return
        for earlier_connection, earlier in list(self._greetings.items()):
            if (earlier.member.name, earlier.purpose) == (name, greeting.purpose):
                del self._greetings[earlier_connection]
                earlier_connection.close()
        self._greetings[connection] = greeting
        self._announced_members[name] = greeting.member
        self._update_links()
        link = self._links[name]
        if link.channels:
            self._handlers.on_connected()
        else:
            link.wake_event.set()

    def _handle_close(self, connection: Connection) -> None:
        self._accepted.discard(connection)
        if greeting := self._greetings.pop(connection, None):
            self._update_links()
            self._handlers.on_disconnected(greeting.member.name)
