"""Keeps named descriptors open while their process restarts. A failure costs only those.

Under systemd this is the service's descriptor store. Elsewhere a keeper process in a session of its
own takes the same messages, those of sd_notify, and ends soon after its last client.
"""

import contextlib
import hashlib
import logging
import os
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from riverbend.system.core_dumps import disable_core_dumps

_logger = logging.getLogger(__name__)
_KEEPER_SECONDS, _POLL_SECONDS, _TIMEOUT_SECONDS = 15.0, 0.2, 5.0
_MAX_MESSAGE_BYTES = 512
# SD_LISTEN_FDS_START.
_FIRST_INHERITED_DESCRIPTOR = 3
_CREDENTIALS = struct.Struct("iII")
_END_OF_NAMES, _STOP = b":", b"STOPPING=1"


def _check_peer(stream: socket.socket) -> None:
    """An abstract socket has no permissions."""
    option = stream.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    if (user_id := _CREDENTIALS.unpack(option)[1]) != os.geteuid():
        raise PermissionError(f"the peer has the user id {user_id}, expected {os.geteuid()}")


class DescriptorStore:
    """One for each directory. A name has up to 255 printable ASCII characters, and no colon."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory.resolve()
        digest = hashlib.sha256(os.fsencode(self._directory)).hexdigest()
        self._keeper_address = f"\0riverbend-descriptors-{digest}"
        self._stream: socket.socket | None = None
        self._has_failed = False
        # Only this thread uses the stream, so no caller waits, and messages keep their order.
        self._executor = ThreadPoolExecutor(1)

    def recover_descriptors(self) -> dict[str, int]:
        """Return copies of what earlier processes have stored. Call this first, and once."""
        return self._executor.submit(self._receive_descriptors).result()

    def add_descriptor(self, name: str, descriptor: int) -> None:
        """Store a copy of descriptor."""
        with contextlib.suppress(OSError):
            self._executor.submit(self._send, f"FDSTORE=1\nFDNAME={name}", os.dup(descriptor))

    def remove_descriptor(self, name: str) -> None:
        """Close the stored copy."""
        self._executor.submit(self._send, f"FDSTOREREMOVE=1\nFDNAME={name}")

    def stop_keeper(self) -> None:
        """End the keeper of a process that has ended, if there is one, and wait for that."""
        with contextlib.suppress(OSError):
            for descriptor in self._connect_keeper().values():
                os.close(descriptor)
            assert self._stream
            with self._stream:
                self._stream.send(_STOP)
                self._stream.recv(1)

    def _receive_descriptors(self) -> dict[str, int]:
        if os.environ.get("LISTEN_PID") == str(os.getpid()):
            names = os.environ.pop("LISTEN_FDNAMES", "").split(":")
            return {x: index for index, x in enumerate(names, _FIRST_INHERITED_DESCRIPTOR) if x}
        with contextlib.suppress(OSError):
            return self._connect_keeper()
        return {}

    def _connect_keeper(self) -> dict[str, int]:
        descriptors: dict[str, int] = {}
        with contextlib.ExitStack() as stack:
            stream = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            stream.settimeout(_TIMEOUT_SECONDS)
            stream.connect(self._keeper_address)
            _check_peer(stream)
            while (reply := socket.recv_fds(stream, _MAX_MESSAGE_BYTES, 1))[0] != _END_OF_NAMES:
                if not reply[1]:
                    raise ConnectionError("the keeper sent no descriptor")
                descriptors[reply[0].decode()] = reply[1][0]
                stack.callback(os.close, reply[1][0])
            stack.pop_all()
        self._stream = stream
        return descriptors

    def _open_stream(self) -> socket.socket:
        # The variables may be those of a service that has started this process in turn.
        is_service = os.environ.get("SYSTEMD_EXEC_PID") in (None, str(os.getpid()))
        if is_service and (address := os.environ.get("NOTIFY_SOCKET")):
            self._stream = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            self._stream.settimeout(_TIMEOUT_SECONDS)
            self._stream.connect("\0" + address[1:] if address.startswith("@") else address)
        else:
            with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
                listener.bind(self._keeper_address)
                listener.listen()
                command = [sys.executable, "-P", "-m", __name__, str(self._directory)]
                output = subprocess.DEVNULL
                subprocess.call(command, stdin=listener.fileno(), stdout=output, stderr=output)
            self._connect_keeper()
        assert self._stream
        return self._stream

    def _send(self, message: str, *descriptors: int) -> None:
        try:
            if not self._has_failed:
                stream = self._stream or self._open_stream()
                if descriptors:
                    socket.send_fds(stream, [message.encode()], descriptors)
                else:
                    stream.send(message.encode())
        except OSError as error:
            _logger.warning("a restart will load all rows again", extra={"reason": str(error)})
            self._has_failed = True
            if self._stream:
                self._stream.close()
        finally:
            for descriptor in descriptors:
                os.close(descriptor)


def _serve_client(stream: socket.socket, descriptors: dict[bytes, int]) -> None:
    _check_peer(stream)
    for name, descriptor in descriptors.items():
        socket.send_fds(stream, [name], [descriptor])
    stream.send(_END_OF_NAMES)
    while (message := socket.recv_fds(stream, _MAX_MESSAGE_BYTES, 1))[0]:
        if message[0] == _STOP:
            for descriptor in descriptors.values():
                os.close(descriptor)
            os._exit(0)
        name = message[0].partition(b"FDNAME=")[2]
        if name in descriptors:
            os.close(descriptors.pop(name))
        if message[1]:
            descriptors[name] = message[1][0]


def keep_descriptors(listener: socket.socket, directory: Path) -> None:
    """Serve one client at a time, until none has come for a while or directory is deleted."""
    descriptors: dict[bytes, int] = {}
    listener.settimeout(_POLL_SECONDS)
    deadline = time.monotonic() + _KEEPER_SECONDS
    while time.monotonic() < deadline and directory.exists():
        with contextlib.suppress(PermissionError, TimeoutError), listener.accept()[0] as stream:
            with contextlib.suppress(ConnectionError):
                _serve_client(stream, descriptors)
            deadline = time.monotonic() + _KEEPER_SECONDS


if __name__ == "__main__":
    disable_core_dumps()
    if not os.fork():
        os.setsid()
        keep_descriptors(socket.socket(fileno=0), Path(sys.argv[1]))
