"""Listening and dialing with mutual TLS, directly or through an HTTP CONNECT proxy."""

import asyncio
import collections
import contextlib
import errno
import math
import select
import socket
import time
from collections.abc import Callable, Coroutine, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

from riverbend.protocol.encoding import decode
from riverbend.system.caches import LruCache
from riverbend.system.configuration import HUB_GROUP, split_address
from riverbend.system.errors import InvalidRequestError, UnavailableError
from riverbend.system.futures import discard_outcome
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS
from riverbend.transport import routes
from riverbend.transport.handoffs import HandoffQueues
from riverbend.transport.identity import NODE_ROLES, Credentials
from riverbend.transport.rpc import Connection
from riverbend.transport.tls import (
    NODE_PROTOCOL,
    ConditionChooser,
    HandshakeDeclinedError,
    TlsStream,
)

CONNECT_TIMEOUT_SECONDS = 10.0
PROXY_ADVICE = (
    "if the hub is reachable only through a proxy, set `proxy` in the profile or node.toml"
)
# The next route is tried after the first, or after the second while a server may only be busy.
_ATTEMPT_DELAY_SECONDS, _HANDSHAKE_DELAY_SECONDS = 0.25, 1.5
_ACCEPT_TIMEOUT_SECONDS = 30.0
_HANDSHAKE_SECONDS_PER_ITERATION = 0.002
_CLOCK_POLL_SECONDS = 1.0
_BACKLOG = 4096
# The descriptors that accepted connections leave for files and for dialed connections.
_RESERVED_DESCRIPTOR_COUNT = 256
# The IP address that is tried first, by the resolved host name and the target's host and port.
_working_ip_addresses: LruCache[tuple[str, str, int], str] = LruCache(1024)


def bind_socket(address: str, listen_host: str = "") -> socket.socket:
    """Return a listening socket on the port of address, and on listen_host or else its host.

    A host name stands for the first of its IP addresses that this machine has, IPv4 first. The
    host "::" accepts both families.
    """
    host, port = split_address(address)
    host = listen_host.strip("[]") or host
    errors: list[OSError | UnicodeError] = []
    try:
        records = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        records, errors = [], [error]
    for family, _, _, _, local_address in sorted(records, key=lambda r: r[0] != socket.AF_INET):
        try:
            is_dual = host == "::" and socket.has_dualstack_ipv6()
            listener = socket.create_server(
                local_address, family=family, backlog=_BACKLOG, dualstack_ipv6=is_dual
            )
        except OSError as error:
            errors.append(error)
            if error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                break
        else:
            routes.set_socket_options(listener)
            return listener
    raise InvalidRequestError(f"cannot listen on {host}:{port}: {errors[-1]}")


class _HandshakeQueue:
    """Starts handshakes for a bounded time per loop iteration, in order of arrival.

    Without it, a flood of new clients delays the pings and calls of the established ones, which
    then dial other replicas too.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._streams: collections.deque[_AcceptedStream] = collections.deque()

    def add_stream(self, stream: "_AcceptedStream") -> None:
        if not self._streams:
            self._loop.call_soon(self._start_handshakes)
        self._streams.append(stream)

    def _start_handshakes(self) -> None:
        end_time = time.thread_time() + _HANDSHAKE_SECONDS_PER_ITERATION
        while self._streams and time.thread_time() < end_time:
            self._streams.popleft().start_handshake()
        if self._streams:
            self._loop.call_soon(self._start_handshakes)


class _StreamLimit:
    """Keeps a listener within the descriptor limit, by closing the streams of idle users.

    A client dials again for its next call.
    """

    def __init__(self) -> None:
        # Only nodes listen, and Windows has no such module.
        import resource

        limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_count = max(limit - _RESERVED_DESCRIPTOR_COUNT, limit // 2)
        self._node_streams: set[TlsStream] = set()
        # In the order of their last use.
        self._other_streams: collections.OrderedDict[TlsStream, None] = collections.OrderedDict()

    def add_stream(self, stream: TlsStream) -> None:
        self._other_streams[stream] = None
        if len(self._node_streams) + len(self._other_streams) > self._max_count:
            self._other_streams.popitem(last=False)[0].abort()

    def exempt_stream(self, stream: TlsStream) -> None:
        self.remove_stream(stream)
        self._node_streams.add(stream)

    def record_use(self, stream: TlsStream) -> None:
        if stream in self._other_streams:
            self._other_streams.move_to_end(stream)

    def remove_stream(self, stream: TlsStream) -> None:
        self._other_streams.pop(stream, None)
        self._node_streams.discard(stream)


class _AcceptedStream(TlsStream):
    """Waits in a _HandshakeQueue with the peer's first bytes, perhaps read by another process."""

    def __init__(
        self,
        credentials: Credentials,
        connection: Connection,
        queue: _HandshakeQueue,
        limit: _StreamLimit,
        handoffs: HandoffQueues | None,
        passed_bytes: bytes,
    ) -> None:
        super().__init__(lambda: credentials.tls_context, connection, True, _ACCEPT_TIMEOUT_SECONDS)
        self._queue: _HandshakeQueue | None = queue
        self._limit = limit
        self._handoffs = None if passed_bytes else handoffs
        self._passed_bytes, self._first_bytes = passed_bytes, b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._limit.add_stream(self)
        self.data_received(self._passed_bytes)

    def connection_lost(self, exc: Exception | None) -> None:
        self._limit.remove_stream(self)
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._limit.record_use(self)
        if self._queue is None:
            super().data_received(data)
        elif self._pass_stream(data):
            self.abort()
        elif data:
            if not self._first_bytes:
                self._queue.add_stream(self)
            self._first_bytes += data
            self.pause_reading()

    def _pass_stream(self, data: bytes) -> bool:
        if not self._handoffs or self._first_bytes or NODE_PROTOCOL not in data:
            return False
        return self._handoffs.pass_stream(self.get_extra_info("socket").fileno(), data)

    def start_handshake(self) -> None:
        """Answer the peer, unless it has left because another replica has answered first."""
        self._queue = None
        if self.is_closing():
            return
        if hasattr(select, "POLLRDHUP"):
            poller = select.poll()
            poller.register(self.get_extra_info("socket").fileno(), select.POLLRDHUP)
            if poller.poll(0):
                self.abort()
                return
        self.resume_reading()
        self.data_received(self._first_bytes)


async def listen(
    listener: socket.socket,
    credentials: Credentials,
    on_open: Callable[[Connection], None],
    queue_ends: Sequence[socket.socket] = (),
) -> asyncio.Server:
    """Accept TLS connections. on_open checks connection.peer and sets the handlers.

    queue_ends are the sockets that follow listener in a result of handoffs.share_listener.
    """

    def get_newer_revocations(encoded_digest: bytes) -> bytes:
        revocations = credentials.revocations
        return revocations.encoded if revocations.may_extend(decode(encoded_digest, int)) else b""

    def create_stream(passed_bytes: bytes = b"") -> TlsStream:
        def check_peer(connection: Connection) -> None:
            credentials.revocations.check_identity(connection.peer)
            connection.on_ping = get_newer_revocations
            on_open(connection)
            if connection.peer.role in NODE_ROLES:
                limit.exempt_stream(stream)

        connection = Connection(check_peer)
        stream = _AcceptedStream(credentials, connection, queue, limit, handoffs, passed_bytes)
        return stream

    def adopt_socket(accepted: socket.socket, passed_bytes: bytes) -> None:
        adoption = loop.connect_accepted_socket(partial(create_stream, passed_bytes), accepted)
        adoptions.add(task := loop.create_task(adoption))
        task.add_done_callback(adoptions.discard)
        task.add_done_callback(discard_outcome)

    loop, queue, limit = asyncio.get_running_loop(), _HandshakeQueue(), _StreamLimit()
    adoptions: set[asyncio.Task[Any]] = set()
    handoffs = HandoffQueues(queue_ends, adopt_socket) if queue_ends else None
    return await loop.create_server(create_stream, sock=listener, backlog=_BACKLOG)


_Attempt = Callable[[], Coroutine[Any, Any, Connection]]


@dataclass
class _Dial:
    """Tries the routes to one address with staggered starts, as RFC 8305 describes.

    A route wins only with its handshake, since a stale IP address may accept connections.
    """

    host: str
    port: int
    credentials: Credentials
    group: str
    choose_condition: ConditionChooser | None
    # The number of attempts that are connected to a server or a proxy, and wait for it.
    _connected_count: int = 0

    async def connect_directly(self) -> Connection:
        return await self._race_ip_addresses(self.host, self._shake_hands)

    async def connect_through_proxy(self, proxy: routes.Proxy) -> Connection:
        return await self._race_ip_addresses(proxy.host, partial(self._open_tunnel, proxy))

    async def connect_through_variable(self, name: str, url_text: str) -> Connection:
        try:
            return await self.connect_through_proxy(routes.parse_proxy(url_text))
        except HandshakeDeclinedError:
            raise
        except (OSError, InvalidRequestError) as error:
            raise OSError(f"through the proxy in {name}: {_describe_error(error)}") from None

    async def _race_ip_addresses(
        self, host: str, connect: Callable[[str], Coroutine[Any, Any, Connection]]
    ) -> Connection:
        async def attempt(ip_address: str) -> Connection:
            connection = await connect(ip_address)
            _working_ip_addresses.store_value(key, ip_address)
            return connection

        key = (host, self.host, self.port)
        ip_addresses = await routes.resolve_host(host)
        if len(ip_addresses) == 1:
            return await connect(ip_addresses[0])
        ip_addresses.sort(key=lambda item: item != _working_ip_addresses.find_value(key))
        return await self.race_attempts([partial(attempt, item) for item in ip_addresses])

    async def race_attempts(self, attempts: list[_Attempt]) -> Connection:
        """Start each attempt once the previous has failed or is late. Return the first result."""
        loop = asyncio.get_running_loop()
        tasks: list[asyncio.Task[Connection]] = []
        causes: list[str] = []
        start_time = -math.inf
        try:
            while attempts or tasks:
                delay_seconds = (
                    _HANDSHAKE_DELAY_SECONDS if self._connected_count else _ATTEMPT_DELAY_SECONDS
                )
                if attempts and loop.time() >= start_time + delay_seconds:
                    start_time = loop.time()
                    tasks.append(asyncio.create_task(attempts.pop(0)()))
                timeout = _ATTEMPT_DELAY_SECONDS + TIMER_RESOLUTION_SECONDS if attempts else None
                await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in tasks if task.done()]:
                    tasks.remove(task)
                    error = task.exception()
                    if not isinstance(error, OSError) or isinstance(error, HandshakeDeclinedError):
                        return task.result()
                    causes.append(_describe_error(error))
                    start_time = -math.inf
            raise OSError("; ".join(dict.fromkeys(causes)))
        finally:
            for task in tasks:
                task.cancel()
                task.add_done_callback(_close_result)

    async def _open_tunnel(self, proxy: routes.Proxy, ip_address: str) -> Connection:
        family = routes.get_address_family(ip_address)
        with socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP) as tunnel:
            tunnel.setblocking(False)
            await asyncio.get_running_loop().sock_connect(tunnel, (ip_address, proxy.port))
            with self._count_connected():
                authority = routes.format_authority(self.host, self.port)
                await routes.request_tunnel(tunnel, proxy, authority)
            return await self._shake_hands(tunnel.dup())

    @contextlib.contextmanager
    def _count_connected(self) -> Iterator[None]:
        self._connected_count += 1
        try:
            yield
        finally:
            self._connected_count -= 1

    async def _shake_hands(self, route: str | socket.socket) -> Connection:
        """route is an IP address, or an open tunnel."""
        loop, credentials, connection = asyncio.get_running_loop(), self.credentials, Connection()
        stream = TlsStream(
            lambda: credentials.tls_context,
            connection,
            False,
            CONNECT_TIMEOUT_SECONDS,
            self.choose_condition,
            is_long_lived=self.group == HUB_GROUP and credentials.identity.role in NODE_ROLES,
        )
        try:
            if isinstance(route, str):
                await loop.create_connection(lambda: stream, route, self.port)
            else:
                await loop.create_connection(lambda: stream, sock=route)
            if not stream.is_closing():
                routes.set_socket_options(stream.get_extra_info("socket"))
            with self._count_connected():
                await stream.handshake
        except (asyncio.CancelledError, OSError) as error:
            stream.discard()
            if isinstance(error, HandshakeDeclinedError) and not stream.is_conditional:
                raise ConnectionError(str(error)) from None
            raise
        peer = None if connection.is_closed else connection.peer
        if not peer or peer.role not in NODE_ROLES or peer.group != self.group:
            connection.close()
            raise ConnectionError(f"it did not present a valid node certificate of {self.group}")
        if credentials.revocations.is_revoked(peer):
            connection.close()
            raise ConnectionError(f"the certificate of {peer.name} is revoked")
        return connection


def _close_result(attempt: "asyncio.Task[Connection]") -> None:
    if not attempt.cancelled() and not attempt.exception():
        attempt.result().close()


def _describe_error(error: Exception) -> str:
    return str(error) or type(error).__name__


def is_external_dial(credentials: Credentials, group: str) -> bool:
    """Return whether a dial to group leaves the caller's site, and so may need a proxy."""
    return group == HUB_GROUP and credentials.identity.role != "hub"


async def _connect_to_node(
    address: str,
    credentials: Credentials,
    group: str,
    proxy: str,
    choose_condition: ConditionChooser | None,
) -> Connection:
    host, port = split_address(address)
    state = _Dial(host, port, credentials, group, choose_condition)
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            if proxy:
                return await state.connect_through_proxy(routes.parse_proxy(proxy))
            if is_external_dial(credentials, group) and (
                variable := routes.find_environment_proxy(host, port)
            ):
                fallback = partial(state.connect_through_variable, *variable)
                return await state.race_attempts([state.connect_directly, fallback])
            return await state.connect_directly()
    except HandshakeDeclinedError:
        raise
    except OSError as error:
        route = " through the proxy" if proxy else ""
        message = f"cannot connect to {address}{route}: {_describe_error(error)}"
        raise UnavailableError(message) from None


async def dial(
    address: str,
    credentials: Credentials,
    group: str,
    proxy: str = "",
    choose_condition: ConditionChooser | None = None,
) -> Connection:
    """Connect to a node of the given group, or raise UnavailableError.

    A conditional handshake may also raise HandshakeDeclinedError. Without proxy, an external dial
    that fails or is late also tries the environment's proxy. That comes second, because a proxy
    for web traffic often refuses the hub's port.
    """
    await credentials.renew_certificate()
    renewal_time = credentials.renewal_time
    connection = await _connect_to_node(address, credentials, group, proxy, choose_condition)
    if renewal_time < math.inf:
        loop = asyncio.get_running_loop()
        loop.call_later(_CLOCK_POLL_SECONDS, _close_at_time, connection, renewal_time)
    return connection


def _close_at_time(connection: Connection, unix_time: float) -> None:
    """Make the next call dial again. It polls, since no timer advances while a laptop sleeps."""
    if connection.is_closed:
        return
    if (delay_seconds := min(unix_time - time.time(), _CLOCK_POLL_SECONDS)) > 0:
        asyncio.get_running_loop().call_later(delay_seconds, _close_at_time, connection, unix_time)
    else:
        connection.close(UnavailableError("the connection's certificate is due for renewal"))


async def attach_socket(
    stream: socket.socket, on_open: Callable[[Connection], None] | None = None
) -> Connection:
    """Wrap one end of a socket pair between processes of the same node."""
    loop = asyncio.get_running_loop()
    _, connection = await loop.create_unix_connection(lambda: Connection(on_open), sock=stream)
    return connection
