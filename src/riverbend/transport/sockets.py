"""Listening and dialing with mutual TLS, directly or through an HTTP CONNECT proxy."""

import asyncio
import collections
import contextlib
import resource
import select
import socket
import time
from collections.abc import Callable

from riverbend.protocol.encoding import decode
from riverbend.system.configuration import split_address
from riverbend.system.errors import InvalidRequestError, UnavailableError
from riverbend.transport.identity import NODE_ROLES, Credentials
from riverbend.transport.rpc import Connection
from riverbend.transport.tls import ConditionChooser, HandshakeDeclinedError, TlsStream

CONNECT_TIMEOUT_SECONDS = 10.0
_ACCEPT_TIMEOUT_SECONDS = 30.0
_HANDSHAKE_SECONDS_PER_ITERATION = 0.002
_BACKLOG = 4096
# The descriptors that accepted connections leave for files and for dialed connections.
_RESERVED_DESCRIPTOR_COUNT = 256


def bind_socket(address: str, listen_host: str = "") -> socket.socket:
    """Return a listening socket on the port of address, and on listen_host or else its host."""
    host, port = split_address(address)
    host = listen_host or host
    try:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        return socket.create_server((host, port), family=family, backlog=_BACKLOG)
    except OSError as error:
        raise InvalidRequestError(f"cannot listen on {host}:{port}: {error}") from None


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
    """Waits in a _HandshakeQueue with the peer's first bytes."""

    def __init__(
        self,
        credentials: Credentials,
        connection: Connection,
        queue: _HandshakeQueue,
        limit: _StreamLimit,
    ) -> None:
        super().__init__(lambda: credentials.tls_context, connection, True, _ACCEPT_TIMEOUT_SECONDS)
        self._queue: _HandshakeQueue | None = queue
        self._limit = limit
        self._first_bytes = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._limit.add_stream(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._limit.remove_stream(self)
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._limit.record_use(self)
        if self._queue is None:
            super().data_received(data)
        elif data:
            self._first_bytes = data
            self.pause_reading()
            self._queue.add_stream(self)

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
    listener: socket.socket, credentials: Credentials, on_open: Callable[[Connection], None]
) -> asyncio.Server:
    """Accept TLS connections. on_open checks connection.peer and sets the handlers."""

    def get_newer_revocations(encoded_digest: bytes) -> bytes:
        revocations = credentials.revocations
        return revocations.encoded if revocations.may_extend(decode(encoded_digest, int)) else b""

    def create_stream() -> TlsStream:
        def check_peer(connection: Connection) -> None:
            credentials.revocations.check_identity(connection.peer)
            connection.on_ping = get_newer_revocations
            on_open(connection)
            if connection.peer.role in NODE_ROLES:
                limit.exempt_stream(stream)

        stream = _AcceptedStream(credentials, Connection(check_peer), queue, limit)
        return stream

    loop, queue, limit = asyncio.get_running_loop(), _HandshakeQueue(), _StreamLimit()
    return await loop.create_server(create_stream, sock=listener, backlog=_BACKLOG)


async def dial(
    address: str,
    credentials: Credentials,
    group: str,
    proxy: str = "",
    choose_condition: ConditionChooser | None = None,
) -> Connection:
    """Connect to a node of the given group, or raise UnavailableError.

    A conditional handshake may also raise HandshakeDeclinedError.
    """
    host, port = split_address(address)
    loop = asyncio.get_running_loop()
    connection = Connection()
    stream = TlsStream(
        lambda: credentials.tls_context,
        connection,
        False,
        CONNECT_TIMEOUT_SECONDS,
        choose_condition,
    )
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            if proxy:
                tunnel = await asyncio.to_thread(_open_tunnel, proxy, host, port)
                tunnel.setblocking(False)
                await loop.create_connection(lambda: stream, sock=tunnel)
            else:
                await loop.create_connection(lambda: stream, host, port)
            await stream.handshake
    except asyncio.CancelledError:
        stream.discard()
        raise
    except OSError as error:
        stream.discard()
        if stream.is_conditional and isinstance(error, HandshakeDeclinedError):
            raise
        cause = str(error) or type(error).__name__
        raise UnavailableError(f"cannot connect to {address}: {cause}") from None
    if (
        connection.is_closed
        or connection.peer.role not in NODE_ROLES
        or connection.peer.group != group
    ):
        connection.close()
        raise UnavailableError(f"{address} did not present a valid node certificate of {group}")
    if credentials.revocations.is_revoked(connection.peer):
        connection.close()
        raise UnavailableError(f"the certificate of {connection.peer.name} is revoked")
    return connection


async def attach_socket(
    stream: socket.socket, on_open: Callable[[Connection], None] | None = None
) -> Connection:
    """Wrap one end of a socket pair between processes of the same node."""
    loop = asyncio.get_running_loop()
    _, connection = await loop.create_unix_connection(lambda: Connection(on_open), sock=stream)
    return connection


def _open_tunnel(proxy: str, host: str, port: int) -> socket.socket:
    from base64 import b64encode
    from http.client import HTTPConnection, HTTPException
    from urllib.parse import unquote, urlsplit

    url = urlsplit(proxy)
    if url.scheme != "http" or not url.hostname:
        raise InvalidRequestError("proxy is not of the form http://[user:password@]host:port")
    authority = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
    headers = {"Host": authority}
    if url.username:
        secret = f"{unquote(url.username)}:{unquote(url.password or '')}"
        headers["Proxy-Authorization"] = "Basic " + b64encode(secret.encode()).decode()
    client = HTTPConnection(url.hostname, url.port, timeout=CONNECT_TIMEOUT_SECONDS)
    # Before Python 3.12, set_tunnel sends neither the Host header nor an IPv6 address's brackets.
    with contextlib.closing(client):
        client.request("CONNECT", authority, headers=headers)
        # The client closes its own descriptor with the response.
        with client.sock.dup() as tunnel:
            try:
                with client.getresponse() as response:
                    if response.status // 100 != 2:
                        raise OSError(f"the proxy answered {response.status} {response.reason!r}")
            except HTTPException as error:
                raise OSError(f"malformed reply from the proxy: {error!r}") from None
            return socket.socket(fileno=tunnel.detach())
