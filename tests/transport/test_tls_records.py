import asyncio
import ctypes
import os

import pytest

from riverbend.deploy.authority import CertificateAuthority
from riverbend.transport.identity import Credentials
from riverbend.transport.tls import TlsStream


class MemorySocket(asyncio.Transport):
    def __init__(self):
        self.output = bytearray()
        self.is_closed = False

    def write(self, data):
        self.output += data

    def take_output(self):
        data, self.output = bytes(self.output), bytearray()
        return data

    def is_closing(self):
        return self.is_closed

    def close(self):
        self.is_closed = True


class Receiver(asyncio.Protocol):
    def __init__(self):
        self.data = bytearray()

    def data_received(self, data):
        self.data += data


class StreamPair:
    """A client and a server, connected in memory."""

    def __init__(self, credentials):
        self.receiver = Receiver()
        self.client_socket, self.server_socket = MemorySocket(), MemorySocket()
        self.client = TlsStream(lambda: credentials.tls_context, Receiver(), False, 60)
        self.server = TlsStream(lambda: credentials.tls_context, self.receiver, True, 60)

    async def complete_handshake(self):
        await asyncio.sleep(0)
        self.client.connection_made(self.client_socket)
        self.server.connection_made(self.server_socket)
        while not self.server.handshake.done():
            self.server.data_received(self.client_socket.take_output())
            self.client.data_received(self.server_socket.take_output())
            self.client.write(b"")
        return self

    def encrypt_data(self, data):
        self.client.write(data)
        return self.client_socket.take_output()


@pytest.fixture
def credentials(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "ca")
    return Credentials(authority.issue_identity("hub-1", "hub", "hub", tmp_path))


async def check_transfer(credentials, byte_counts, chunk_size):
    pair = await StreamPair(credentials).complete_handshake()
    for byte_count in byte_counts:
        data = os.urandom(byte_count)
        ciphertext = pair.encrypt_data(data)
        for offset in range(0, len(ciphertext), chunk_size):
            pair.server.data_received(ciphertext[offset : offset + chunk_size])
        assert pair.receiver.data == data
        pair.receiver.data.clear()


@pytest.mark.parametrize("chunk_size", [7, 2**14 + 22, 2**22])
def test_data_of_any_size_survives_any_split(credentials, chunk_size):
    # The ciphertext of 2**16 - 88 bytes exactly fills the buffer.
    byte_counts = [1, 2**14 - 1, 2**14, 2**14 + 1, 2**16 - 88, 2**16, 2**18 + 3]
    asyncio.run(check_transfer(credentials, byte_counts, chunk_size))


class HeapStatistics(ctypes.Structure):
    """glibc's struct mallinfo2."""

    _fields_ = [("fields", ctypes.c_size_t * 10)]


def measure_heap_bytes():
    get_statistics = ctypes.CDLL(None).mallinfo2
    get_statistics.restype = HeapStatistics
    fields = get_statistics().fields
    # hblkhd and uordblks.
    return fields[4] + fields[7]


@pytest.mark.skipif(not hasattr(ctypes.CDLL(None), "mallinfo2"), reason="requires glibc 2.33")
def test_a_connection_keeps_no_buffer_of_the_size_of_its_largest_message(credentials):
    async def measure_retained_bytes():
        pair = await StreamPair(credentials).complete_handshake()
        initial_bytes = measure_heap_bytes()
        pair.server.data_received(pair.encrypt_data(bytes(2**23)))
        assert len(pair.receiver.data) == 2**23
        pair.receiver.data.clear()
        return measure_heap_bytes() - initial_bytes

    assert asyncio.run(measure_retained_bytes()) < 2**20


def test_a_modified_record_closes_the_stream_after_the_earlier_records(credentials):
    async def transfer_data():
        pair = await StreamPair(credentials).complete_handshake()
        first, second, third = map(pair.encrypt_data, (b"first", b"second", b"third"))
        pair.server.data_received(first + second[:-1] + bytes([second[-1] ^ 1]) + third)
        assert pair.receiver.data == b"first"
        assert pair.server_socket.is_closed
        # The failure leaves no error behind for the thread's other connections.
        await check_transfer(credentials, [100], 7)

    asyncio.run(transfer_data())
