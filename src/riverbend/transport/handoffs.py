"""Spreads the long-lived connections of nodes over the processes that share a listener.

The kernel wakes those processes in a fixed order, so an idle first one accepts almost everything.
That suits short connections, but gave one gateway two thirds of the hospitals. So the process that
accepts a node's connection passes it, before the handshake, to each of the processes in turn. See
journal/gateway-balance.md.
"""

import asyncio
import contextlib
import itertools
import socket
from collections.abc import Callable, Sequence

# Each queue takes two of the descriptors that one message can give to a child.
MAX_QUEUE_COUNT = 64
# A process takes back a connection that a paused or dead one has left in its queue for this long.
_RECLAIM_DELAY_SECONDS = 0.02
# A ClientHello is one TLS record.
_MAX_FIRST_BYTES = 2**14


def share_listener(listener: socket.socket, process_count: int) -> list[list[socket.socket]]:
    """Return each process's sockets: listener, then both ends of every queue, its own first."""
    queue_count = min(process_count, MAX_QUEUE_COUNT)
    queues = [socket.socketpair(type=socket.SOCK_DGRAM) for _ in range(queue_count)]
    starts = (index % queue_count for index in range(process_count))
    return [[listener, *itertools.chain(*queues[start:], *queues[:start])] for start in starts]


class HandoffQueues:
    """One process's view of the queues. on_stream gets a socket and the bytes read from it."""

    def __init__(
        self, ends: Sequence[socket.socket], on_stream: Callable[[socket.socket, bytes], None]
    ) -> None:
        for end in ends:
            end.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._on_stream = on_stream
        self._queues = itertools.cycle(zip(ends[::2], ends[1::2], strict=True))
        self._own_reader = ends[0]
        self._loop.add_reader(self._own_reader.fileno(), self._take_streams, self._own_reader)

    def pass_stream(self, descriptor: int, first_bytes: bytes) -> bool:
        """Give a copy of descriptor to the next process. Return False to keep the connection."""
        reader, writer = next(self._queues)
        if reader is self._own_reader or len(first_bytes) > _MAX_FIRST_BYTES:
            return False
        try:
            socket.send_fds(writer, [first_bytes], [descriptor])
        except OSError:
            return False
        self._loop.call_later(_RECLAIM_DELAY_SECONDS, self._take_streams, reader)
        return True

    def _take_streams(self, reader: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                first_bytes, descriptors, _, _ = socket.recv_fds(reader, _MAX_FIRST_BYTES, 1)
                # At the descriptor limit the kernel closes the connection, and the node redials.
                for descriptor in descriptors:
                    self._on_stream(socket.socket(fileno=descriptor), first_bytes)
