"""A damaged stream never raises in Connection, and its effect does not depend on packet sizes."""

import asyncio
import logging
import struct

from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.version import WIRE_VERSION
from riverbend.transport.rpc import Connection, FrameKind
from tests.fuzz.mutation import mutate_bytes, mutate_value

MAX_MESSAGE_BYTES = 1000
HELLO = {"wire_version": WIRE_VERSION, "software_version": "1.0"}
logging.getLogger("riverbend.transport.rpc").disabled = True


def build_frame(body, call_id, kind):
    return struct.pack("!IIB", len(body), call_id, kind) + body


def generate_stream(rng, message=b"\x01"):
    """Return a hello and some frames of any kind, of which some are damaged."""
    hello = mutate_value(HELLO, rng) if rng.random() < 0.1 else HELLO
    frames = [build_frame(encode(hello), 0, FrameKind.HELLO)]
    for _ in range(rng.randrange(6)):
        error = [rng.choice(["OverloadedError", "ConflictError", "Other"]), "text", 1.0]
        kind = rng.choice([*FrameKind, FrameKind.MESSAGE, FrameKind.ERROR, rng.randrange(256)])
        body = encode(mutate_value(error, rng) if rng.random() < 0.5 else error)
        body = body if kind == FrameKind.ERROR else rng.choice([message, b"", rng.randbytes(1001)])
        frames.append(build_frame(body, rng.randrange(4), kind))
    stream = b"".join(frames)
    return mutate_bytes(stream, rng) if rng.random() < 0.6 else stream


class RecordingTransport(asyncio.Transport):
    def __init__(self):
        super().__init__()
        self.output = b""

    def write(self, data):
        self.output += data

    def is_closing(self):
        return False

    def abort(self):
        pass


async def receive_packets(packets):
    """Return all that a peer or a caller can observe of a connection that receives packets."""
    # A slow transfer would cause RECEIVING frames.
    asyncio.get_running_loop().time = lambda: 1.0
    connection, transport = Connection(), RecordingTransport()
    connection.max_message_bytes = MAX_MESSAGE_BYTES
    connection.on_message = lambda _, call_id, body: connection.reply(
        call_id, encode(decode(body, int))
    )
    connection.on_ping = lambda body: encode(decode(body, int))
    connection.on_health_check = lambda _, send_reply: send_reply()
    connection.connection_made(transport)
    calls = [connection.call(b""), connection.call(b""), connection.ping()]
    for packet in packets:
        connection.data_received(packet)
        assert len(connection._input) <= MAX_MESSAGE_BYTES + 9 + max(map(len, packets))
    connection.flush()
    was_closed = connection.is_closed
    connection.connection_lost(None)
    errors = [call.exception() for call in calls]
    results = [repr(error or call.result()) for call, error in zip(calls, errors, strict=True)]
    return was_closed, transport.output, results, connection.progress_notice_time > 0


def run_case(rng):
    stream = generate_stream(rng)
    cuts = sorted(rng.randrange(len(stream) + 1) for _ in range(rng.choice([1, 5, 200])))
    packets = [stream[start:end] for start, end in zip([0, *cuts], [*cuts, None], strict=True)]
    whole = asyncio.run(receive_packets([stream]))
    assert asyncio.run(receive_packets(packets)) == whole
    return ["refused" if whole[0] else "accepted"]
