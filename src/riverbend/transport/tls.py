"""Mutual TLS 1.3 between an asyncio transport and a protocol, by pyOpenSSL.

The standard library links the system's OpenSSL, whose 3.0 series needs four times the CPU for a
connection. pyOpenSSL uses the current one that cryptography bundles. See journal/tls.md.

A conditional handshake names the digest of the client's revocation list in its ALPN extension. A
server without a different list declines it, before any key exchange or signature. A node that dials
the hub also names NODE_PROTOCOL there, which only chooses the process that serves it.
"""

import asyncio
import re
from collections.abc import Callable
from typing import Any, cast

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from OpenSSL import SSL

from riverbend.system.futures import complete_future

# SSL_MODE_NO_AUTO_CHAIN: the CA certificate is not sent, since every peer has it.
_MODE_NO_AUTO_CHAIN = 0x8
# A memory BIO keeps its peak size until the connection ends, so data passes through it in slices.
# This is also the most plaintext that a record holds.
_SLICE_BYTES = 2**14
_READ_BYTES = 2 * _SLICE_BYTES
NODE_PROTOCOL = b"riverbend-node"
_CONDITION_PREFIX = b"riverbend-unless-list-"
_CONDITION_PATTERN = re.compile(_CONDITION_PREFIX + rb"([0-9]+)")
# OpenSSL's text for the alert that follows an error of the server's ALPN callback.
_DECLINED_REASON = "tlsv1 alert no application protocol"

# Runs once the socket is connected. Returns a list digest, or None for an unconditional handshake.
ConditionChooser = Callable[[], int | None]


class HandshakeDeclinedError(ConnectionError):
    """The server says that it has no other revocation list. This is not authenticated."""


def create_context(
    ca_certificate_path: str, certificate: x509.Certificate, private_key: Ed25519PrivateKey
) -> SSL.Context:
    """Return a context for both directions that requires a certificate issued by the CA itself.

    No host name is checked: callers check the peer's role and group instead.
    """
    context = SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
    context.set_verify_depth(0)
    context.load_verify_locations(ca_certificate_path)
    context.use_certificate(certificate)
    context.use_privatekey(private_key)
    context.set_mode(_MODE_NO_AUTO_CHAIN)
    context.set_options(SSL.OP_NO_TICKET)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    return context


def decline_unneeded_handshakes(
    context: SSL.Context, has_other_list: Callable[[int], bool]
) -> None:
    """Make a server decline a conditional handshake unless has_other_list(its digest)."""

    def select_protocol(_: SSL.Connection, protocols: list[bytes]) -> Any:
        match = _CONDITION_PATTERN.fullmatch(protocols[0])
        if match and not has_other_list(int(match[1])):
            raise SSL.Error
        return SSL.NO_OVERLAPPING_PROTOCOLS

    context.set_alpn_select_callback(select_protocol)


def _describe_error(error: SSL.Error) -> ConnectionError:
    reasons = error.args[0] if error.args and isinstance(error.args[0], list) else []
    if any(item[-1] == _DECLINED_REASON for item in reasons):
        return HandshakeDeclinedError("TLS: the handshake was declined")
    return ConnectionError("TLS: " + ("; ".join(item[-1] for item in reasons) or "closed"))


class TlsStream(asyncio.Protocol, asyncio.Transport):
    """The protocol of a socket, and after the handshake the transport of inner.

    handshake resolves when inner has been connected, or fails with ConnectionError.
    """

    def __init__(
        self,
        get_context: Callable[[], SSL.Context],
        inner: asyncio.Protocol,
        is_server: bool,
        timeout_seconds: float,
        choose_condition: ConditionChooser | None = None,
        is_long_lived: bool = False,
    ) -> None:
        super().__init__()
        self._tls: SSL.Connection
        self._inner = inner
        self._choose_condition = choose_condition
        self._protocols = [NODE_PROTOCOL] if is_long_lived else []
        self.is_conditional = False
        self._socket: asyncio.Transport
        self._is_established = False
        self._error: ConnectionError | None = None
        self._timeout_seconds = timeout_seconds
        self.handshake: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        if is_server:
            self._tls = SSL.Connection(get_context())
            self._tls.set_accept_state()
        else:
            # A new client's context takes milliseconds to create, while the socket connects.
            self.handshake.get_loop().call_soon(self._prepare_client, get_context)

    def _prepare_client(self, get_context: Callable[[], SSL.Context]) -> None:
        try:
            self._tls = SSL.Connection(get_context())
            self._tls.set_connect_state()
        except SSL.Error as error:
            self._error = _describe_error(error)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        if self._error:
            self.abort()
            return
        timer = asyncio.get_running_loop().call_later(self._timeout_seconds, self.abort)

        def finish_handshake(handshake: "asyncio.Future[None]") -> None:
            timer.cancel()
            if handshake.cancelled():
                self.abort()

        self.handshake.add_done_callback(finish_handshake)
        if self._choose_condition and (list_digest := self._choose_condition()) is not None:
            self.is_conditional = True
            self._protocols = [b"%s%d" % (_CONDITION_PREFIX, list_digest)]
        if self._protocols:
            self._tls.set_alpn_protos(self._protocols)
        self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        chunks: list[bytes] = []
        was_established = self._is_established
        try:
            for offset in range(0, len(data) or 1, _SLICE_BYTES):
                self._decrypt_slice(data[offset : offset + _SLICE_BYTES], chunks)
        except SSL.Error as error:
            self._error = _describe_error(error)
        # A record can take seconds on a narrow link. Empty data tells inner that one is arriving.
        if chunks or (was_established and not self._error):
            self._inner.data_received(b"".join(chunks))
        if self._error:
            # The alert tells the peer why.
            self._send_ciphertext()
            self._socket.close()

    def _decrypt_slice(self, ciphertext: bytes, chunks: list[bytes]) -> None:
        if ciphertext:
            self._tls.bio_write(ciphertext)
        try:
            if not self._is_established:
                self._continue_handshake()
            while True:
                chunks.append(self._tls.recv(_SLICE_BYTES))
        except SSL.WantReadError:
            return

    def _continue_handshake(self) -> None:
        try:
            self._tls.do_handshake()
        except SSL.WantReadError:
            self._send_ciphertext()
            raise
        self._is_established = True
        if not self.handshake.done():
            self.handshake.set_result(None)
        self._inner.connection_made(self)
        # A client's last flight shares a write with the first frames of inner and of the dialer.
        self.handshake.get_loop().call_soon(self.write, b"")

    def _take_ciphertext(self) -> bytes:
        ciphertext = b""
        try:
            while len(chunk := self._tls.bio_read(_READ_BYTES)) == _READ_BYTES:
                ciphertext += chunk
        except SSL.WantReadError:
            return ciphertext
        return ciphertext + chunk

    def _send_ciphertext(self) -> None:
        if not self._socket.is_closing():
            self._socket.write(self._take_ciphertext())

    def connection_lost(self, exc: Exception | None) -> None:
        error = self._error or exc
        if self._is_established:
            self._inner.connection_lost(error)
        else:
            error = error or ConnectionError("the TLS handshake was cut off")
            complete_future(self.handshake, None, error)
        # inner refers to this stream. The cycle would hold OpenSSL's buffers until a collection.
        self._inner = asyncio.Protocol()

    def pause_writing(self) -> None:
        if self._is_established:
            self._inner.pause_writing()

    def resume_writing(self) -> None:
        if self._is_established:
            self._inner.resume_writing()

    def write(self, data: Any) -> None:
        if self.is_closing():
            return
        records = []
        for offset in range(0, len(data) or 1, _SLICE_BYTES):
            self._tls.sendall(data[offset : offset + _SLICE_BYTES])
            records.append(self._take_ciphertext())
        self._socket.write(b"".join(records))

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        """Add "peer_certificate", the verified certificate of the peer."""
        if name == "peer_certificate":
            return self._tls.get_peer_certificate(as_cryptography=True)
        return self._socket.get_extra_info(name, default)

    def is_closing(self) -> bool:
        return self._error is not None or self._socket.is_closing()

    def discard(self) -> None:
        """Give up a stream whose dial was cancelled, for which no connection_lost may follow."""
        self._error = ConnectionError("the dial was cancelled")
        self.handshake.cancel()
        if self._is_established:
            self.abort()

    def abort(self) -> None:
        self._socket.abort()

    def get_write_buffer_size(self) -> int:
        return self._socket.get_write_buffer_size()

    def pause_reading(self) -> None:
        self._socket.pause_reading()

    def resume_reading(self) -> None:
        self._socket.resume_reading()
