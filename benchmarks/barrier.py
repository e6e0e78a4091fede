"""A barrier between the load machines of one sharded burst, whose clocks must agree."""

import socket
import struct
import time

from benchmarks.workload import Shard
from riverbend.system.configuration import split_address

_UNIX_TIME = struct.Struct("!d")
_TIMEOUT_SECONDS = 600.0
_RETRY_SECONDS = 0.05


class ShardBarrier:
    """Shard 0 listens at address, and every other shard connects to it."""

    def __init__(self, shard: Shard, address: str) -> None:
        self.shard, self._address = shard, split_address(address)

    def wait_for_shards(self) -> float:
        """Block until every shard has called this, and return the same Unix time to each."""
        return self._request_release() if self.shard.index else self._release_shards()

    def _release_shards(self) -> float:
        with socket.create_server(self._address) as server:
            server.settimeout(_TIMEOUT_SECONDS)
            connections = [server.accept()[0] for _ in range(self.shard.count - 1)]
        released_at = time.time()
        for connection in connections:
            with connection:
                connection.sendall(_UNIX_TIME.pack(released_at))
        return released_at

    def _request_release(self) -> float:
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        while True:
            try:
                with socket.create_connection(self._address, _TIMEOUT_SECONDS) as connection:
                    return float(_UNIX_TIME.unpack(connection.makefile("rb").read())[0])
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(_RETRY_SECONDS)
