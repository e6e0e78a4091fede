"""Child processes, forked from a template process that has imported their libraries.

So the children share that memory, and one is replaced in milliseconds. Each talks to its parent
over a socket pair. multiprocessing's fork server would add a process, and leave files after a kill.
"""

import asyncio
import gc
import logging
import os
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Sequence

from riverbend.system.cores import ProcessTimeout

_logger = logging.getLogger(__name__)
# Children are single-threaded: parallelism comes from their number.
_CHILD_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
_PROCESS_ID = struct.Struct("I")
# Linux's SCM_MAX_FD.
_MAX_MESSAGE_DESCRIPTORS = 253
_IMPORT_TIMEOUT_SECONDS, _FORK_TIMEOUT_SECONDS = 300.0, 5.0
_RESTART_DELAY_SECONDS = 0.1


class ForkServer:
    """The parent's handle on a template, `python -m module argument`, which calls serve_forks."""

    def __init__(self, module: str, argument: str) -> None:
        self._command = [sys.executable, "-P", "-m", module, argument]
        self._start_process()

    def _start_process(self) -> None:
        self._timeout_seconds = _IMPORT_TIMEOUT_SECONDS
        self._control, template_end = socket.socketpair()
        with template_end:
            self._process = subprocess.Popen(
                self._command, stdin=template_end.fileno(), env=os.environ | _CHILD_ENVIRONMENT
            )

    async def fork_child(self, shared: Sequence[socket.socket]) -> tuple[int, socket.socket]:
        """Return a new child's process id and socket. A dead or silent template is replaced."""
        while True:
            process = self._process
            try:
                return await self._request_fork(shared)
            except (OSError, struct.error):
                await asyncio.sleep(_RESTART_DELAY_SECONDS)
                if process is self._process:
                    _logger.error("the child template does not answer; starting another")
                    self.stop()
                    self._start_process()

    async def _request_fork(self, shared: Sequence[socket.socket]) -> tuple[int, socket.socket]:
        parent_end, child_end = socket.socketpair()
        with parent_end:
            with child_end:
                descriptors = [stream.fileno() for stream in (child_end, *shared)]
                socket.send_fds(self._control, [b"f"], descriptors)
            parent_end.setblocking(False)
            (process_id,) = _PROCESS_ID.unpack(await self._receive_reply(parent_end))
            self._timeout_seconds = _FORK_TIMEOUT_SECONDS
            return process_id, parent_end.dup()

    async def _receive_reply(self, stream: socket.socket) -> bytes:
        timeout = ProcessTimeout(self._process.pid, self._timeout_seconds)
        reply = asyncio.ensure_future(
            asyncio.get_running_loop().sock_recv(stream, _PROCESS_ID.size)
        )
        try:
            while not (await asyncio.wait([reply], timeout=self._timeout_seconds))[0]:
                if timeout.has_expired():
                    raise TimeoutError
            return reply.result()
        finally:
            reply.cancel()
            await asyncio.wait([reply])

    def get_process_id(self) -> int:
        """Return the id of the template process."""
        return self._process.pid

    def stop(self) -> None:
        """End the template process."""
        self._control.close()
        self._process.kill()
        self._process.wait()


def send_descriptors(channel: socket.socket, descriptors: Sequence[int]) -> None:
    """Give copies of descriptors to the process that calls receive_descriptors."""
    for start in range(0, len(descriptors), _MAX_MESSAGE_DESCRIPTORS):
        socket.send_fds(channel, [b"d"], descriptors[start : start + _MAX_MESSAGE_DESCRIPTORS])


def receive_descriptors(channel: socket.socket, count: int) -> list[int]:
    """Return the count descriptors of one send_descriptors call. Exit if any is lost."""
    descriptors: list[int] = []
    for _ in range(0, count, _MAX_MESSAGE_DESCRIPTORS):
        descriptors += socket.recv_fds(channel, 1, _MAX_MESSAGE_DESCRIPTORS)[1]
    if len(descriptors) != count:
        _logger.critical("received %d descriptors, expected %d", len(descriptors), count)
        os._exit(1)
    return descriptors


def serve_forks() -> list[socket.socket]:
    """Serve a ForkServer, and exit when it closes. Return only in a child, with its sockets."""
    for signal_number in (signal.SIGCHLD, signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    # A collection in a child would write to, and so copy, the pages of every unfrozen object.
    gc.freeze()
    with socket.socket(fileno=os.dup(0)) as control:
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        while True:
            message, descriptors, _, _ = socket.recv_fds(control, 1, _MAX_MESSAGE_DESCRIPTORS)
            if not message:
                sys.exit(0)
            streams = [socket.socket(fileno=descriptor) for descriptor in descriptors]
            if os.fork() == 0:
                signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                try:
                    streams[0].sendall(_PROCESS_ID.pack(os.getpid()))
                except OSError:
                    os._exit(0)
                return streams
            for stream in streams:
                stream.close()
