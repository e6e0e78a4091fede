"""Framed messages and calls over one stream.

A frame is a 9-byte header (body length, call id, frame kind) and a MessagePack body. Each side
first sends a hello frame with its versions. Frames queued in one loop iteration share a write.
"""

import asyncio
import contextlib
import enum
import functools
import logging
import math
import struct
from collections.abc import AsyncIterator, Callable
from typing import Any, cast

import msgspec
from cryptography.hazmat.primitives.serialization import Encoding

from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.version import SOFTWARE_VERSION, WIRE_VERSION
from riverbend.system import errors
from riverbend.system.errors import InvalidRequestError, RiverbendError, UnavailableError
from riverbend.system.futures import complete_future
from riverbend.transport.buffers import BufferLimits
from riverbend.transport.identity import Identity, read_identity

MAX_NODE_MESSAGE_BYTES = 128 * 2**20
MAX_USER_MESSAGE_BYTES = 4 * 2**20
_MAX_UNRESERVED_BYTES = 2**16
_MAX_UNFLUSHED_BYTES = 2**20
# A peer that reads less than this per interval loses its reservation to one that waits.
_MIN_READ_BYTES, READ_INTERVAL_SECONDS = 2**18, 2.0
# A transfer that lasts this long is reported, and again after each such interval with new bytes.
_TRANSFER_INTERVAL_SECONDS = 0.05
_HEADER = struct.Struct("!IIB")
_logger = logging.getLogger(__name__)


class FrameKind(enum.IntEnum):
    """The meaning of a frame's body. A message with call id 0 expects no reply."""

    HELLO = 0
    MESSAGE = 1
    REPLY = 2
    ERROR = 3
    # The sender is working on the outstanding calls, so another replica would be no faster.
    PROGRESS = 4
    # A call that the connection answers itself, without queueing behind the application.
    PING = 5
    # A ping whose reply the application may withhold while it cannot serve.
    HEALTH_CHECK = 6
    # The sender is still receiving a call, over a slow link.
    RECEIVING = 7
    # A reply after which its call stays outstanding.
    INTERIM_REPLY = 8


# Gets the body of each interim reply to one call.
InterimHandler = Callable[[bytes], None]
# Gets the future of one call when that is done.
ReplyCallback = Callable[["asyncio.Future[bytes]"], None]


class _Hello(msgspec.Struct):
    wire_version: int
    software_version: str


class _WireError(msgspec.Struct, array_like=True):
    class_name: str
    message: str
    retry_after_seconds: float = 0.0
    is_certificate_invalid: bool = False


class IncompatiblePeerError(RiverbendError):
    """The peer speaks another version of the wire format."""


def encode_error(error: RiverbendError) -> bytes:
    """Return the body of an ERROR frame."""
    retry_after_seconds = getattr(error, "retry_after_seconds", 0.0)
    is_invalid = getattr(error, "is_certificate_invalid", False)
    return encode(_WireError(type(error).__name__, str(error), retry_after_seconds, is_invalid))


def decode_error(body: bytes) -> RiverbendError:
    """Return the error that encode_error encoded."""
    error = decode(body, _WireError)
    if error.class_name == errors.OverloadedError.__name__:
        return errors.OverloadedError(error.message, error.retry_after_seconds)
    if error.is_certificate_invalid:
        return errors.PermissionDeniedError(error.message, is_certificate_invalid=True)
    classes = {cls.__name__: cls for cls in RiverbendError.__subclasses__()}
    return classes.get(error.class_name, RiverbendError)(error.message)


@functools.lru_cache(maxsize=1)
def _get_buffer_limits(_loop: asyncio.AbstractEventLoop) -> BufferLimits:
    return BufferLimits()


class Connection(asyncio.Protocol):
    """One end of a stream.

    on_open runs after the TLS handshake, when peer is set, and may refuse the peer by raising
    RiverbendError. on_message receives (connection, call_id, body); a RiverbendError that it
    raises becomes the reply. on_ping maps the body of a ping to its reply. on_health_check
    receives (connection, send_reply). on_close runs once.
    """

    peer: Identity
    # In DER, as in Signed.certificate.
    peer_certificate: bytes

    def __init__(self, on_open: Callable[["Connection"], None] | None = None) -> None:
        self.on_message: Callable[[Connection, int, bytes], None] | None = None
        self.on_close: Callable[[Connection], None] | None = None
        self.on_ping: Callable[[bytes], bytes] | None = None
        self.on_health_check: Callable[[Connection, Callable[[], None]], None] | None = None
        self.max_message_bytes = MAX_NODE_MESSAGE_BYTES
        self.is_closed = False
        self.peer_version = ""
        # The event loop's time at the peer's last PROGRESS frame.
        self.progress_notice_time = -math.inf
        # When a slow transfer in either direction last made progress.
        self.transfer_time = -math.inf
        self._partial_frame_time = math.inf
        self._on_open = on_open
        self._loop = asyncio.get_running_loop()
        # It precedes the handshake, and so every message of the peer.
        self.creation_time = self._loop.time()
        self._transport: asyncio.Transport
        self._closed = asyncio.Event()
        self._input = bytearray()
        self._discard_byte_count = 0
        self._output: list[bytes] = []
        self._output_byte_count = 0
        self._limits: BufferLimits | None = None
        self._reservation_lock = asyncio.Lock()
        self._drained: asyncio.Future[None] | None = None
        self._calls: dict[int, asyncio.Future[bytes]] = {}
        self._interim_handlers: dict[int, InterimHandler] = {}
        self._reply_callbacks: dict[asyncio.Future[bytes], ReplyCallback] = {}
        self._last_call_id = 0
        self._last_progress_time = 0.0
        self.close_error: RiverbendError = UnavailableError("the connection was closed")

    def limit_buffers(self) -> None:
        """Apply the limits of transport.buffers, and read no calls while replies are unread."""
        self._limits = _get_buffer_limits(self._loop)

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        """Wait until a reply of byte_count fits in memory. Build and queue it inside the block.

        A connection has one reservation at a time, which lasts until the reply has been sent.
        Raise UnavailableError if the connection closes before the block.
        """
        limits = self._limits
        if not limits or (byte_count <= _MAX_UNRESERVED_BYTES and not self._drained):
            yield
            return
        async with self._reservation_lock, limits.reserve_bytes(byte_count):
            if self.is_closed:
                raise UnavailableError("the connection was closed")
            yield
            self.flush()
            while self._drained:
                expected_size = self.get_write_buffer_size() - _MIN_READ_BYTES
                await asyncio.wait([self._drained], timeout=READ_INTERVAL_SECONDS)
                is_slow = self._drained and self.get_write_buffer_size() > expected_size
                if is_slow and limits.has_waiters():
                    self.close(UnavailableError("the peer does not read its replies"))

    def get_buffered_byte_count(self) -> int:
        """Return the size of the unsent and the partly received messages."""
        return 0 if self.is_closed else len(self._input) + self.get_write_buffer_size()

    def send(self, body: bytes) -> None:
        """Queue an encoded message that expects no reply. A closed connection drops it."""
        self._queue_frame(0, FrameKind.MESSAGE, body)

    def buffer_message(self, body: bytes) -> None:
        """Like send, but schedule no write: the caller must call flush."""
        self._output += (_HEADER.pack(len(body), 0, FrameKind.MESSAGE), body)

    def call(
        self, body: bytes, on_interim: InterimHandler | None = None
    ) -> "asyncio.Future[bytes]":
        """Queue an encoded message, and return the future of the encoded reply.

        on_interim gets the interim replies until that future is done.
        """
        future = self._queue_call(FrameKind.MESSAGE, body)
        if on_interim and not self.is_closed:
            self._interim_handlers[self._last_call_id] = on_interim
        return future

    def set_reply_callback(self, reply: "asyncio.Future[bytes]", callback: ReplyCallback) -> None:
        """Call callback once when reply is done: synchronously if its frame is read here.

        A done callback would wait for the event loop's next iteration, which is long under load.
        """
        self._reply_callbacks[reply] = callback
        reply.add_done_callback(self._run_reply_callback)

    def _run_reply_callback(self, reply: "asyncio.Future[bytes]") -> None:
        if callback := self._reply_callbacks.pop(reply, None):
            try:
                callback(reply)
            except Exception as error:
                # As for a future's own callbacks, the connection's other calls are not affected.
                context = {"message": "a reply's callback failed", "exception": error}
                reply.get_loop().call_exception_handler(context)

    def ping(self, body: bytes = b"", checks_health: bool = False) -> "asyncio.Future[bytes]":
        """Queue a ping, and return the future of its reply."""
        return self._queue_call(FrameKind.HEALTH_CHECK if checks_health else FrameKind.PING, body)

    def get_call_count(self) -> int:
        """Return the number of calls and pings that await their reply."""
        return len(self._calls)

    def _queue_call(self, kind: FrameKind, body: bytes) -> "asyncio.Future[bytes]":
        future: asyncio.Future[bytes] = self._loop.create_future()
        if self.is_closed:
            future.set_exception(self.close_error)
        else:
            if not self._calls:
                self._last_progress_time = self._loop.time()
            self._last_call_id = self._last_call_id % 0xFFFFFFFF + 1
            self._calls[self._last_call_id] = future
            self._queue_frame(self._last_call_id, kind, body)
        return future

    def reply(self, call_id: int, body: bytes) -> None:
        """Queue the encoded reply to a call."""
        self._queue_frame(call_id, FrameKind.REPLY, body)

    def send_interim_reply(self, call_id: int, body: bytes) -> None:
        """Queue an encoded reply that does not end its call."""
        self._queue_frame(call_id, FrameKind.INTERIM_REPLY, body)

    def reply_error(self, call_id: int, error: RiverbendError) -> None:
        """Queue an error. With call_id 0 the peer fails all its calls and closes the stream."""
        self._queue_frame(call_id, FrameKind.ERROR, encode_error(error))

    def send_progress_notice(self) -> None:
        """Queue a PROGRESS frame."""
        self._queue_frame(0, FrameKind.PROGRESS, b"")

    def send_keepalive(self) -> None:
        """Queue a reply to no call. It postpones the peer's next health check, but no hedge."""
        self.reply(0, b"")

    def flush(self) -> None:
        """Write the queued frames now, ahead of a blocking operation."""
        if self._output and not self._transport.is_closing():
            self._transport.write(b"".join(self._output))
        self._output.clear()
        self._output_byte_count = 0
        if self._limits and self._drained:
            self._limits.enforce_limits(self)

    def get_silence_seconds(self) -> float:
        """Return how long calls have been outstanding without any byte from the peer."""
        return self._loop.time() - self._last_progress_time if self._calls else 0.0

    def get_write_buffer_size(self) -> int:
        """Return the number of flushed bytes that the operating system has not yet taken."""
        return 0 if self.is_closed else self._transport.get_write_buffer_size()

    def close(self, error: RiverbendError | None = None) -> None:
        """Close at once, and fail the outstanding calls with error."""
        if self.is_closed:
            return
        if not self._drained:
            self.flush()
        self._transport.abort()
        self._finish(error)

    async def wait_until_closed(self) -> None:
        """Return once either side has closed the connection."""
        await self._closed.wait()

    def _finish(self, error: RiverbendError | None) -> None:
        self.is_closed = True
        self._closed.set()
        self._input = bytearray()
        self.resume_writing()
        self.close_error = error or self.close_error
        calls, self._calls, self._interim_handlers = self._calls, {}, {}
        for future in calls.values():
            complete_future(future, None, self.close_error)
        if self.on_close:
            self.on_close(self)

    def _queue_frame(self, call_id: int, kind: FrameKind, body: bytes) -> None:
        if self.is_closed:
            return
        if not self._output:
            self._loop.call_soon(self.flush)
        self._output += (_HEADER.pack(len(body), call_id, kind), body)
        self._output_byte_count += len(body)
        if self._output_byte_count > _MAX_UNFLUSHED_BYTES:
            self.flush()

    def _refuse(self, error: RiverbendError) -> None:
        """Tell the peer why it is refused. An immediate close could discard that frame."""
        _logger.warning("refused a peer", extra={"reason": str(error)})
        self.reply_error(0, error)
        self.flush()
        self._finish(error)
        self._loop.call_later(1.0, self._transport.abort)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._queue_frame(0, FrameKind.HELLO, encode(_Hello(WIRE_VERSION, SOFTWARE_VERSION)))
        try:
            if certificate := transport.get_extra_info("peer_certificate"):
                self.peer = read_identity(certificate)
                self.peer_certificate = certificate.public_bytes(Encoding.DER)
            if self._on_open:
                self._on_open(self)
        except RiverbendError as error:
            self._refuse(error)

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.is_closed:
            self._finish(UnavailableError(f"the connection was lost: {exc}") if exc else None)

    def pause_writing(self) -> None:
        if self._limits and not self.is_closed:
            self._drained = self._drained or self._loop.create_future()
            self._transport.pause_reading()

    def resume_writing(self) -> None:
        if self._limits:
            self._limits.record_size(self)
        if self._drained:
            self._drained.set_result(None)
            self._drained = None
            if not self.is_closed:
                self._transport.resume_reading()

    def data_received(self, data: bytes) -> None:
        if self.is_closed:
            return
        self._last_progress_time = self._loop.time()
        buffer: Any = self._input
        if buffer:
            buffer += data
        else:
            buffer = data
        offset, self._discard_byte_count = self._discard_byte_count, 0
        size = len(buffer)
        with memoryview(buffer) as view:
            while size - offset >= _HEADER.size and not self.is_closed:
                length, call_id, kind = _HEADER.unpack_from(view, offset)
                end = offset + _HEADER.size + length
                if length > self.max_message_bytes:
                    self._refuse_oversized_frame(call_id, kind, length)
                elif end > size:
                    break
                else:
                    self._handle_frame(call_id, kind, bytes(view[end - length : end]))
                offset = end
        if self.is_closed:
            return
        self._discard_byte_count = max(0, offset - size)
        if buffer is self._input:
            del buffer[:offset]
        elif offset < size:
            self._input += data[offset:]
        self._track_transfer(is_record_incomplete=not data)
        if self._limits and self._input:
            self._limits.enforce_limits(self)

    def _track_transfer(self, is_record_incomplete: bool) -> None:
        """A repetition of a call whose message is still arriving would compete for its link."""
        now = self._last_progress_time
        if not (self._input or is_record_incomplete):
            self._partial_frame_time = math.inf
        elif now - self._partial_frame_time < _TRANSFER_INTERVAL_SECONDS:
            self._partial_frame_time = min(self._partial_frame_time, now)
        else:
            self._partial_frame_time = self.transfer_time = self.progress_notice_time = now
            # Without its header, a frame may be a call wherever calls are served.
            may_be_call = self._limits is not None
            if len(self._input) >= _HEADER.size:
                _, call_id, kind = _HEADER.unpack_from(self._input)
                may_be_call = kind == FrameKind.MESSAGE and call_id > 0
            if may_be_call:
                self._queue_frame(0, FrameKind.RECEIVING, b"")

    def _refuse_oversized_frame(self, call_id: int, kind: int, length: int) -> None:
        error = InvalidRequestError(
            f"the message has {length} bytes, and the limit is {self.max_message_bytes}"
        )
        if kind == FrameKind.MESSAGE and call_id:
            self.reply_error(call_id, error)
        elif kind == FrameKind.REPLY and call_id in self._calls:
            # The other outstanding calls may have applied, so they must not get this refusal.
            self._finish_call(call_id, b"", error)
        elif kind != FrameKind.INTERIM_REPLY:
            self._refuse(error)

    def _finish_call(self, call_id: int, body: bytes, error: RiverbendError | None) -> None:
        self._interim_handlers.pop(call_id, None)
        complete_future(reply := self._calls.pop(call_id), body, error)
        self._run_reply_callback(reply)

    def _handle_frame(self, call_id: int, kind: int, body: bytes) -> None:
        try:
            if not self.peer_version:
                self._handle_hello(kind, body)
            elif kind == FrameKind.MESSAGE and self.on_message:
                self.on_message(self, call_id, body)
            elif kind == FrameKind.ERROR and not call_id:
                self.close(decode_error(body))
            elif kind in (FrameKind.PING, FrameKind.HEALTH_CHECK):
                self._handle_ping(call_id, kind, body)
            elif kind == FrameKind.PROGRESS:
                self.progress_notice_time = self._loop.time()
            elif kind == FrameKind.RECEIVING:
                self.transfer_time = self.progress_notice_time = self._loop.time()
            elif kind == FrameKind.INTERIM_REPLY:
                handler = self._interim_handlers.get(call_id)
                if handler and not self._calls[call_id].done():
                    handler(body)
            elif kind not in (FrameKind.REPLY, FrameKind.ERROR):
                raise InvalidRequestError(f"unexpected frame of kind {kind}")
            elif call_id in self._calls:
                error = decode_error(body) if kind == FrameKind.ERROR else None
                self._finish_call(call_id, body, error)
        except RiverbendError as error:
            if kind == FrameKind.MESSAGE and call_id and self.peer_version:
                self.reply_error(call_id, error)
            else:
                self._refuse(error)

    def _handle_ping(self, call_id: int, kind: int, body: bytes) -> None:
        reply = self.on_ping(body) if self.on_ping and body else b""
        if kind == FrameKind.HEALTH_CHECK and self.on_health_check:
            self.on_health_check(self, functools.partial(self.reply, call_id, reply))
        else:
            self.reply(call_id, reply)

    def _handle_hello(self, kind: int, body: bytes) -> None:
        if kind != FrameKind.HELLO:
            raise InvalidRequestError("the first frame must be a hello")
        hello = decode(body, _Hello)
        if hello.wire_version != WIRE_VERSION:
            raise IncompatiblePeerError(
                f"Riverbend {hello.software_version[:40]!r} with wire version {hello.wire_version} "
                f"cannot talk to Riverbend {SOFTWARE_VERSION!r} with wire version {WIRE_VERSION}; "
                "upgrade the older one"
            )
        self.peer_version = hello.software_version or "unknown"
