"""A barrier between the load and fault machines of a burst, whose clocks must agree."""

import socket
import struct
import time

from benchmarks.workload import Shard
from riverbend.system.configuration import split_address

_UNIX_TIME = struct.Struct("!d")
_TIMEOUT_SECONDS = 600.0
_RETRY_SECONDS = 0.05


def join_barrier(address: str) -> float:
    """Block until the shard at address releases its barrier, and return the time that it sends."""
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while True:
        try:
            with socket.create_connection(split_address(address), _TIMEOUT_SECONDS) as connection:
                if not (reply := connection.makefile("rb").read()):
                    raise ConnectionError(f"the shard at {address} ended without releasing")
                return float(_UNIX_TIME.unpack(reply)[0])
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(_RETRY_SECONDS)


class ShardBarrier:
    """Shard 0 listens at address. The other shards and the fault machines call join_barrier."""

    def __init__(self, shard: Shard, address: str, fault_machine_count: int = 0) -> None:
        self.shard, self._address = shard, address
        self._peer_count = shard.count - 1 + fault_machine_count

    def wait_for_shards(self, lead_seconds: float = 0, start_time: float | None = None) -> float:
        """Block until all have arrived. Return shard 0's start_time, or now plus lead_seconds."""
        if self.shard.index:
            return join_barrier(self._address)
        with socket.create_server(split_address(self._address)) as server:
            server.settimeout(_TIMEOUT_SECONDS)
            connections = [server.accept()[0] for _ in range(self._peer_count)]
        start_time = start_time or time.time() + lead_seconds
        for connection in connections:
            with connection:
                connection.sendall(_UNIX_TIME.pack(start_time))
        return start_time
