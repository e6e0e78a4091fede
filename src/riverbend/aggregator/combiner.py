"""Combines a run's partials, in a child process if a command has forked one for that.

NumPy's import is a quarter of a command's time, and a command learns only at its end whether it
needs NumPy. A child imports it on another core meanwhile. See journal/commands-numpy-fork.md.
"""

import contextlib
import importlib
import os
import signal
import socket
import sys
import threading
from typing import NoReturn

import msgspec

from riverbend.aggregator.combine import (
    CombinedTable,
    build_table,
    compute_columns,
    find_plain_scan,
)
from riverbend.aggregator.totals import ResultColumn
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import EncodedParameters, ParameterDomain, decode_parameters
from riverbend.protocol.encoding import decode, encode
from riverbend.system.cores import count_cores
from riverbend.system.errors import InvalidRequestError


class Combination(msgspec.Struct, frozen=True):
    """The arguments of combine_partials, with the parameters in their encoded form."""

    release: ReleaseSpec
    partials: list[list[int]]
    epsilons: int | list[int]
    domains: dict[str, ParameterDomain]
    parameters: EncodedParameters

    def compute_columns(self) -> list[ResultColumn]:
        """Return the result's columns, computed in this process."""
        parameters = decode_parameters(self.domains, self.parameters)
        return compute_columns(self.release, self.partials, self.epsilons, parameters)


class Combiner:
    """Computes in this process, except for the first combination after fork_child."""

    def __init__(self) -> None:
        self._child_pid: int | None = None
        self._connection: socket.socket | None = None

    def fork_child(self) -> None:
        """Fork a child, unless that is unsafe or gains nothing. close() must follow."""
        # The system libraries of macOS are not safe in a forked child.
        if sys.platform != "linux" or not hasattr(os, "fork"):
            return
        if count_cores() < 2 or "numpy" in sys.modules or threading.active_count() > 1:
            return
        self._connection, child_connection = socket.socketpair()
        # Without a child, the connection is closed at its other end, as after a child's failure.
        with child_connection, contextlib.suppress(OSError):
            self._child_pid = os.fork()
            if self._child_pid == 0:
                self._connection.close()
                _serve_combination(child_connection)

    def combine_partials(self, combination: Combination) -> CombinedTable:
        """Return the same table, or raise the same error, with or without a child."""
        columns = self._call_child(combination) or combination.compute_columns()
        return build_table(combination.release, columns)

    def _call_child(self, combination: Combination) -> list[ResultColumn] | None:
        """Return None if there is no child, if it is not needed, or if it fails for any reason."""
        connection, self._connection = self._connection, None
        if connection is None:
            return None
        with connection, contextlib.suppress(OSError, InvalidRequestError):
            if not find_plain_scan(combination.release):
                connection.sendall(encode(combination))
                connection.shutdown(socket.SHUT_WR)
                return decode(_receive_message(connection), list[ResultColumn])
        return None

    def close(self) -> None:
        """Kill and reap the child."""
        if self._connection:
            self._connection.close()
        if self._child_pid:
            # The kernel has reaped the child if this process inherited an ignored SIGCHLD.
            with contextlib.suppress(ChildProcessError):
                if os.waitpid(self._child_pid, os.WNOHANG)[0] == 0:
                    os.kill(self._child_pid, signal.SIGKILL)
                    os.waitpid(self._child_pid, 0)
        self._child_pid = self._connection = None


def _receive_message(connection: socket.socket) -> bytes:
    with connection.makefile("rb") as stream:
        return stream.read()


def _serve_combination(connection: socket.socket) -> NoReturn:
    """Answer one call. An error ends the child silently, and the parent then computes."""
    try:
        importlib.import_module("riverbend.aggregator.output_plan")
        decoder = msgspec.msgpack.Decoder(Combination)
        connection.sendall(encode(decoder.decode(_receive_message(connection)).compute_columns()))
        connection.close()
    finally:
        os._exit(0)
