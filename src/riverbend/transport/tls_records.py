"""Encrypts and decrypts TLS records through the OpenSSL handles of a pyOpenSSL connection.

pyOpenSSL's methods allocate a buffer per call and report the end of input by an exception, which
is a third of the CPU time of a small message. These calls need its private attributes, so
pyproject.toml bounds its version. See journal/tls.md.
"""

import threading
from typing import Any

from OpenSSL import SSL, _util

_library: Any = _util.lib
_BUFFER_BYTES = 2**16
# A memory BIO keeps its peak size until the connection ends, so data passes through it in slices.
# This is also the most plaintext that a record holds.
_SLICE_BYTES = 2**14


class _ThreadBuffer(threading.local):
    """The buffer that a thread's connections share. No call leaves data in it."""

    def __init__(self) -> None:
        self.pointer = _util.ffi.new("char[]", _BUFFER_BYTES)
        self.view = _util.ffi.buffer(self.pointer)


_thread_buffer = _ThreadBuffer()


class RecordLayer:
    """The record layer of a connection without a socket. Use it in the thread that created it."""

    __slots__ = ("_connection", "_input", "_output", "_pointer", "_ssl", "_view")

    def __init__(self, connection: SSL.Connection) -> None:
        # The connection owns the handles.
        self._connection = connection
        self._ssl = connection._ssl
        self._input, self._output = connection._into_ssl, connection._from_ssl
        self._pointer, self._view = _thread_buffer.pointer, _thread_buffer.view

    def add_ciphertext(self, data: bytes) -> None:
        """Buffer bytes from the peer."""
        if _library.BIO_write(self._input, data, len(data)) != len(data):
            raise MemoryError(f"OpenSSL cannot buffer {len(data)} bytes")

    def decrypt_records(self, data: bytes, chunks: list[bytes]) -> None:
        """Add data, and append each complete record's plaintext. An invalid one raises Error."""
        if len(data) > _SLICE_BYTES:
            for offset in range(0, len(data), _SLICE_BYTES):
                self.decrypt_records(data[offset : offset + _SLICE_BYTES], chunks)
            return
        if data:
            self.add_ciphertext(data)
        ssl = self._ssl
        while (result := _library.SSL_read(ssl, self._pointer, _BUFFER_BYTES)) > 0:
            chunks.append(self._view[:result])
        if _library.SSL_get_error(ssl, result) != _library.SSL_ERROR_WANT_READ:
            self._connection._raise_ssl_error(ssl, result)

    def encrypt_data(self, data: bytes) -> bytes:
        """Return the bytes for the peer, which end with the records of data."""
        if len(data) > _SLICE_BYTES:
            offsets = range(0, len(data), _SLICE_BYTES)
            return b"".join([self.encrypt_data(data[i : i + _SLICE_BYTES]) for i in offsets])
        result = _library.SSL_write(self._ssl, data, len(data))
        if result <= 0:
            self._connection._raise_ssl_error(self._ssl, result)
        elif result < len(data):
            # A call writes one record, and the peer may have negotiated shorter ones.
            self._connection.sendall(memoryview(data)[result:])
        return self.take_ciphertext()

    def take_ciphertext(self) -> bytes:
        """Return the buffered bytes for the peer."""
        chunks = []
        while (result := _library.BIO_read(self._output, self._pointer, _BUFFER_BYTES)) > 0:
            chunks.append(self._view[:result])
            if result < _BUFFER_BYTES:
                break
        return b"".join(chunks)
