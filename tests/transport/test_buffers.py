"""What a server buffers for callers that do not read, or do not finish a message."""

import asyncio
import socket

import pytest
import uvloop

from riverbend import UnavailableError
from riverbend.transport import buffers, rpc, sockets

REPLY_BYTES = 9 * 2**20


class Server:
    def __init__(self):
        self.connections = []
        self.peer_sockets = []
        self.peak_byte_count = self.reply_count = 0

    async def accept_connection(self):
        near, far = socket.socketpair()
        connection = await sockets.attach_socket(near)
        connection.limit_buffers()
        self.connections.append(connection)
        self.peer_sockets.append(far)
        return connection

    def count_buffered_bytes(self):
        return sum(connection.get_buffered_byte_count() for connection in self.connections)

    async def send_reply(self, connection, call_id=1):
        async with connection.reserve_bytes(REPLY_BYTES):
            await asyncio.sleep(0)
            connection.reply(call_id, bytes(REPLY_BYTES))
            self.reply_count += 1
            self.peak_byte_count = max(self.peak_byte_count, self.count_buffered_bytes())

    async def read_replies(self, call_count):
        """Return the sizes of the replies that a new, running client gets."""
        connection = await self.accept_connection()
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            connection.on_message = lambda _, call_id, __: tasks.create_task(
                self.send_reply(connection, call_id)
            )
            client = await sockets.attach_socket(self.peer_sockets.pop())
            replies = await asyncio.gather(*(client.call(b"") for _ in range(call_count)))
        client.close()
        return list(map(len, replies))

    def run_check(self, check):
        async def run_and_close():
            try:
                await check()
            finally:
                for item in (*self.connections, *self.peer_sockets):
                    item.close()

        uvloop.run(run_and_close())


def test_200_reads_of_a_suspended_client_buffer_one_reply():
    server = Server()

    async def check():
        suspended = await server.accept_connection()
        replies = [asyncio.create_task(server.send_reply(suspended)) for _ in range(200)]
        assert await server.read_replies(10) == [REPLY_BYTES] * 10
        assert server.reply_count == 11
        assert server.peak_byte_count <= 2 * REPLY_BYTES
        suspended.close()
        outcomes = await asyncio.gather(*replies, return_exceptions=True)
        assert sum(isinstance(outcome, UnavailableError) for outcome in outcomes) == 199

    server.run_check(check)


def test_suspended_clients_stay_within_the_total_and_yield_to_a_running_one(monkeypatch):
    monkeypatch.setattr(rpc, "READ_INTERVAL_SECONDS", 0.05)
    server = Server()

    async def check():
        connections = [await server.accept_connection() for _ in range(30)]
        replies = [asyncio.create_task(server.send_reply(item)) for item in connections]
        assert await server.read_replies(1) == [REPLY_BYTES]
        assert server.reply_count == len(replies) + 1
        assert server.peak_byte_count <= buffers.MAX_RESERVED_BYTES

    server.run_check(check)


@pytest.mark.parametrize("connection_count", [1, 10])
@pytest.mark.parametrize("direction", ["replies", "calls"])
def test_unreserved_buffers_are_limited(monkeypatch, connection_count, direction):
    monkeypatch.setattr(buffers, "MAX_CONNECTION_BYTES", 4 * 2**20)
    monkeypatch.setattr(buffers, "MAX_PROCESS_BYTES", 8 * 2**20)
    limit = min(connection_count * buffers.MAX_CONNECTION_BYTES, buffers.MAX_PROCESS_BYTES)
    server = Server()

    async def check():
        idle = await server.accept_connection()
        connections = [await server.accept_connection() for _ in range(connection_count)]
        for connection in connections * 10:
            if direction == "replies":
                connection.reply(1, bytes(2**19))
                connection.flush()
            else:
                # The start of a frame of 16 MiB.
                connection.data_received(b"\x01" * 2**19)
            assert server.count_buffered_bytes() <= limit
        assert all(connection.is_closed for connection in connections)
        assert not idle.is_closed

    server.run_check(check)
