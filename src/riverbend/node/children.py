"""A node's child processes: query workers and gateways.

One template process imports the libraries and forks each child, so children share that memory and
a crashed child is replaced in milliseconds. The template is itself a fork of the node. A child
talks to its node over a socket pair and exits when the socket closes, so none outlives its node.
"""

import gc
import importlib
import logging
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NoReturn

import uvloop

from riverbend.node.memory import (
    configure_allocators,
    fork_process,
    release_memory,
    release_memory_when_idle,
)
from riverbend.system.configuration import NodeConfig, load_config
from riverbend.system.monitoring import configure_logging
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import attach_socket

RESTART_DELAY_SECONDS = 0.1
_logger = logging.getLogger(__name__)
# Children are single-threaded: parallelism comes from their number.
_CHILD_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
# Each request to the template is one of these bytes, with descriptors.
_FORK_CHILD, _BECOME_CHILD, _LOAD_STATE = b"f", b"b", b"s"


@dataclass(slots=True)
class _ForkedProcess:
    """The part of subprocess.Popen that ChildTemplate uses."""

    pid: int
    has_exited: bool = False

    def kill(self) -> None:
        if not self.has_exited:
            os.kill(self.pid, signal.SIGKILL)

    def wait(self) -> None:
        if not self.has_exited:
            os.waitpid(self.pid, 0)
            self.has_exited = True


# By module: the template that fork_template has started, until a ChildTemplate takes it.
_forked_templates: dict[str, tuple[socket.socket, _ForkedProcess]] = {}


def fork_template(module: str) -> None:
    """Start the first template, module's main, in a fork that shares the imported modules.

    Call it before any thread or event loop exists. See journal/footprint.md.
    """
    control, template_end = socket.socketpair()
    # This process too must not write to the shared objects.
    gc.freeze()
    if process_id := fork_process():
        template_end.close()
        _forked_templates[module] = control, _ForkedProcess(process_id)
        return
    try:
        os.dup2(template_end.fileno(), 0)
        # The node's locks must end with the node.
        os.closerange(3, os.sysconf("SC_OPEN_MAX"))
        os.environ.update(_CHILD_ENVIRONMENT)
        importlib.import_module(module).main()
        os._exit(0)
    except BaseException:
        _logger.exception("the child template failed")
    finally:
        os._exit(1)


class ChildTemplate:
    """The node's handle on the template process: that of fork_template, or `python -m module`.

    With has_one_child, the template becomes the child. Beside a single child it would only keep a
    second copy of each page that the child changes. Replacing that child repeats the imports.
    """

    def __init__(self, module: str, config_path: str, has_one_child: bool = False) -> None:
        self._start_request = _BECOME_CHILD if has_one_child else _FORK_CHILD
        self._command = [sys.executable, "-P", "-m", module, config_path]
        self._process: subprocess.Popen[bytes] | _ForkedProcess
        if module in _forked_templates:
            self._control, self._process = _forked_templates.pop(module)
        else:
            self._start_process()

    def _start_process(self) -> None:
        self._control, template_end = socket.socketpair()
        with template_end:
            self._process = subprocess.Popen(
                self._command, stdin=template_end.fileno(), env=os.environ | _CHILD_ENVIRONMENT
            )

    async def start_child(
        self,
        shared_sockets: Sequence[socket.socket] = (),
        on_message: Callable[[Connection, int, bytes], None] | None = None,
    ) -> Connection:
        """Fork a child that also receives shared_sockets, and return the connection to it."""
        node_end, child_end = socket.socketpair()
        with child_end:
            descriptors = [stream.fileno() for stream in (child_end, *shared_sockets)]
            self._send_request(self._start_request, descriptors)

        def set_handler(connection: Connection) -> None:
            connection.on_message = on_message

        return await attach_socket(node_end, set_handler)

    def send_state(self, state: bytes) -> None:
        """Make the template pass state to its load_state, before it forks another child."""
        with open(os.memfd_create("state"), "w+b") as file:
            file.write(state)
            file.seek(0)
            self._send_request(_LOAD_STATE, [file.fileno()])

    def _send_request(self, request: bytes, descriptors: list[int]) -> None:
        try:
            socket.send_fds(self._control, [request], descriptors)
        except OSError:
            _logger.error("the child template exited; starting another")
            self.stop()
            self._start_process()
            socket.send_fds(self._control, [request], descriptors)

    def stop(self) -> None:
        """End the template process."""
        self._control.close()
        self._process.kill()
        self._process.wait()


ChildSetup = Callable[[NodeConfig, Credentials, Connection, list[socket.socket]], object]


def load_template_config() -> NodeConfig:
    """Return the configuration that the template's argument names."""
    return load_config(sys.argv[1], NodeConfig)


def run_template(
    set_up_child: ChildSetup, load_state: Callable[[bytes], None] | None = None
) -> None:
    """Serve the requests on standard input, until the node closes it."""
    for signal_number in (signal.SIGCHLD, signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    config = load_template_config()
    configure_logging(config.name)
    control = socket.socket(fileno=0)
    Credentials(config)
    gc.freeze()
    while True:
        message, descriptors, _, _ = socket.recv_fds(control, 1, 8)
        if not message:
            return
        if message == _LOAD_STATE and load_state:
            with open(descriptors[0], "rb") as file:
                load_state(file.read())
            release_memory()
            continue
        streams = [socket.socket(fileno=descriptor) for descriptor in descriptors]
        if message == _BECOME_CHILD or fork_process() == 0:
            os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
            _run_child(set_up_child, config, streams)
        for stream in streams:
            stream.close()


def _run_child(
    set_up_child: ChildSetup, config: NodeConfig, streams: list[socket.socket]
) -> NoReturn:
    async def serve() -> None:
        credentials = Credentials(config)

        def set_up(connection: Connection) -> None:
            connection.on_close = lambda _: os._exit(0)
            set_up_child(config, credentials, connection, streams[1:])

        await attach_socket(streams[0], set_up)
        await release_memory_when_idle()

    try:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        configure_allocators()
        uvloop.run(serve())
    except BaseException:
        _logger.exception("a child process failed")
    os._exit(1)
