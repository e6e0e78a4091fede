"""A node's connections to its child processes: query workers and gateways.

A child exits when its connection closes, so none outlives its node. Like its node, it reloads the
certificate on SIGHUP.
"""

import asyncio
import contextlib
import fcntl
import gc
import logging
import os
import signal
import socket
import sys
import weakref
from collections.abc import Callable, Sequence
from typing import NoReturn

import uvloop

from riverbend.node.memory import release_memory_when_idle
from riverbend.protocol.encoding import prepare_decoders
from riverbend.system.configuration import NodeConfig, load_config
from riverbend.system.core_dumps import disable_core_dumps
from riverbend.system.logs import configure_logging
from riverbend.system.processes import ForkServer, send_descriptors, serve_forks
from riverbend.system.tracing import configure_tracing
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import attach_socket

RESTART_DELAY_SECONDS = 0.1
_GC_THRESHOLD = 20_000
ChildSetup = Callable[[NodeConfig, Credentials, Connection, list[socket.socket]], object]
_logger = logging.getLogger(__name__)


class ChildTemplate:
    """Starts children from server, whose module must call run_template."""

    def __init__(self, server: ForkServer) -> None:
        self._server = server
        self._process_ids = weakref.WeakKeyDictionary[Connection, int]()
        self._channels: dict[Connection, socket.socket] = {}

    async def start_child(
        self,
        shared_sockets: Sequence[socket.socket] = (),
        on_message: Callable[[Connection, int, bytes], None] | None = None,
    ) -> Connection:
        """Fork a child that also receives shared_sockets, and return the connection to it."""

        def set_up(connection: Connection) -> None:
            connection.on_message = on_message
            self._process_ids[connection] = process_id

        process_id, stream = await self._server.fork_child(shared_sockets)
        return await attach_socket(stream, set_up)

    async def start_receiving_child(self) -> Connection:
        """Fork a child whose one shared socket receives what send_descriptors sends."""
        for closed in [item for item in self._channels if item.is_closed]:
            self._channels.pop(closed).close()
        channel, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with channel, child_end:
            channel.setblocking(False)
            connection = await self.start_child([child_end])
            self._channels[connection] = channel.dup()
        return connection

    async def start_helper(self) -> socket.socket:
        """Fork a child that calls run_template's run_helper with the other end of the result.

        The child is the result's owner, by which kill_helper finds it.
        """
        process_id, stream = await self._server.fork_child(())
        with contextlib.suppress(ProcessLookupError):
            fcntl.fcntl(stream, fcntl.F_SETOWN, process_id)
        return stream

    def send_descriptors(self, connection: Connection, descriptors: Sequence[int]) -> None:
        """Queue descriptors for a child of start_receiving_child, or raise OSError."""
        send_descriptors(self._channels[connection], descriptors)

    def get_process_id(self, connection: Connection) -> int:
        """Return the process id of the child at connection."""
        return self._process_ids[connection]

    def list_process_ids(self) -> list[int]:
        """Return the process ids of the template and of the connected children."""
        child_ids = [value for key, value in self._process_ids.items() if not key.is_closed]
        return [self._server.get_process_id(), *child_ids]

    def kill_child(self, connection: Connection) -> None:
        """End a child that no longer reads its connection."""
        self._send_signal(connection, signal.SIGKILL)
        connection.close()

    def reload_certificate(self) -> None:
        """Make every child read the certificate again."""
        for connection in self._process_ids:
            self._send_signal(connection, signal.SIGHUP)

    def stop(self) -> None:
        """End the children and the template process."""
        for connection in self._process_ids:
            connection.close()
        for channel in self._channels.values():
            channel.close()
        self._server.stop()

    def _send_signal(self, connection: Connection, signal_number: int) -> None:
        if not connection.is_closed:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._process_ids[connection], signal_number)


def kill_helper(stream: socket.socket) -> None:
    """End the child of a result of start_helper. It frees its memory only on an idle core."""
    if process_id := fcntl.fcntl(stream, fcntl.F_GETOWN):
        with contextlib.suppress(OSError):
            os.sched_setscheduler(process_id, os.SCHED_IDLE, os.sched_param(0))
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)


def run_template(
    set_up_child: ChildSetup, run_helper: Callable[[socket.socket], None] | None = None
) -> NoReturn:
    """Fork children of the node whose configuration file is the process's argument.

    With run_helper, a child without shared sockets only calls that, and exits.
    """

    async def serve() -> None:
        def set_up(connection: Connection) -> None:
            connection.on_close = lambda _: os._exit(0)
            set_up_child(config, credentials, connection, streams[1:])

        # The handler is installed before the files are read, so that no renewal is missed.
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, lambda: credentials.reload())
        credentials: Credentials = Credentials(config)
        await attach_socket(streams[0], set_up)
        await release_memory_when_idle()

    disable_core_dumps()
    gc.set_threshold(_GC_THRESHOLD)
    config = load_config(sys.argv[1], NodeConfig)
    configure_logging(config.name)
    # This loads the libraries that the children then share.
    Credentials(config)
    prepare_decoders()
    streams = serve_forks()
    try:
        if run_helper and not streams[1:]:
            run_helper(streams[0])
            os._exit(0)
        configure_tracing(config.trace_directory, config.name)
        uvloop.run(serve())
    except BaseException:
        _logger.critical("a child process failed", exc_info=True)
    os._exit(1)
