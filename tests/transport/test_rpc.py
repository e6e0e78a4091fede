import asyncio
import gc
import socket
import struct
import threading
import time
import weakref
from unittest import mock

import msgspec
import pytest
import uvloop
from OpenSSL import SSL

from riverbend import InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.authority import CertificateAuthority
from riverbend.protocol.calls import Vouch
from riverbend.protocol.encoding import Signed, encode
from riverbend.transport import rpc, sockets
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials
from riverbend.transport.tls import TlsStream


def build_frame(call_id, kind, body):
    return struct.pack("!IIB", len(body), call_id, kind) + body


HELLO = build_frame(0, 0, encode({"wire_version": rpc.WIRE_VERSION, "software_version": "x"}))


@pytest.fixture
def issue(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "ca")
    return lambda *subject: Credentials(authority.issue_identity(*subject, tmp_path))


@pytest.mark.parametrize("chunk_size", [1, 7, 10_000])
def test_frames_survive_any_split_and_an_oversized_one_is_skipped(chunk_size):
    async def receive():
        near, far = socket.socketpair()
        connection = await sockets.attach_socket(near)
        connection.max_message_bytes = 100
        messages = []
        connection.on_message = lambda _, *message: messages.append(message)
        stream = HELLO + b"".join(
            build_frame(index, 1, body) for index, body in enumerate([b"a", bytes(101), b"", b"b"])
        )
        for offset in range(0, len(stream), chunk_size):
            connection.data_received(stream[offset : offset + chunk_size])
        connection.close()
        with far:
            return messages, far.recv(1000)

    messages, output = asyncio.run(receive())
    assert messages == [(0, b"a"), (2, b""), (3, b"b")]
    assert b"the message has 101 bytes, and the limit is 100" in output


@pytest.mark.parametrize("kind", [rpc.FrameKind.REPLY, rpc.FrameKind.ERROR])
def test_reply_callback_runs_once_and_before_the_next_event_loop_iteration(kind):
    async def check():
        near, far = socket.socketpair()
        with far:
            connection, done_replies = await sockets.attach_socket(near), []
            answered, unanswered = connection.call(b"a"), connection.call(b"b")
            for reply in (answered, unanswered):
                connection.set_reply_callback(reply, done_replies.append)
            body = rpc.encode_error(InvalidRequestError("refused"))
            connection.data_received(HELLO + build_frame(1, kind, body))
            assert done_replies == [answered] and answered.done()
            connection.close()
            await asyncio.wait([answered, unanswered])
            assert done_replies == [answered, unanswered]

    asyncio.run(check())


def test_another_wire_version_is_refused_by_name():
    async def call():
        near, far = socket.socketpair()
        with far:
            connection = await sockets.attach_socket(near)
            far.send(build_frame(0, 0, encode({"wire_version": 9, "software_version": "0.9"})))
            await connection.call(b"")

    with pytest.raises(rpc.IncompatiblePeerError, match=r"'0\.9' with wire version 9"):
        asyncio.run(call())


async def start_server(address, credentials, on_message):
    def accept(connection):
        connection.on_message = on_message

    return await sockets.listen(sockets.bind_socket(address), credentials, accept)


def test_a_call_passes_a_dead_and_a_silent_replica(issue):
    node, user = issue("hub-1", "hub", "hub"), issue("rika", "researcher", "consortium")

    async def call():
        addresses = choose_addresses(3)
        await start_server(addresses[1], node, lambda *_: None)
        await start_server(
            addresses[2], node, lambda link, call_id, _: link.reply(call_id, b"\xc0")
        )
        return [await GroupClient(addresses, user, "hub").call(Vouch(), 30, 0.05) for _ in range(9)]

    assert asyncio.run(call()) == 9 * [None]


def test_a_closed_connection_is_freed_without_a_garbage_collection(issue):
    node, user = issue("hub-1", "hub", "hub"), issue("rika", "researcher", "consortium")
    references = []

    def answer_call(connection, call_id, body):
        references.append(weakref.ref(connection))
        connection.reply(call_id, body)

    async def call_and_close():
        (address,) = choose_addresses(1)
        await start_server(address, node, answer_call)
        connection = await sockets.dial(address, user, "hub")
        await connection.call(b"")
        connection.close()
        async with asyncio.timeout(30):
            while references[0]() is not None:
                await asyncio.sleep(0.01)

    gc.disable()
    try:
        uvloop.run(call_and_close())
    finally:
        gc.enable()


def test_a_server_of_another_group_or_authority_is_refused(issue, tmp_path):
    user = issue("rika", "researcher", "consortium")
    other_authority = CertificateAuthority.create(tmp_path / "other")
    foreign_node = Credentials(other_authority.issue_identity("hub-9", "hub", "hub", tmp_path))

    async def dial(server):
        (address,) = choose_addresses(1)
        await start_server(address, server, None)
        await sockets.dial(address, user, "hub")

    for server in (issue("hospital-01-1", "owner", "hospital-01"), foreign_node):
        with pytest.raises(UnavailableError):
            asyncio.run(dial(server))


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_the_tls_context_is_created_while_connecting_and_its_error_fails_the_dial(issue, run_loop):
    user = issue("rika", "researcher", "consortium")
    (address,) = choose_addresses(1)

    def create_context(*_):
        listener.accept()[0].close()
        raise SSL.Error([("", "", "unreadable CA")])

    with (
        sockets.bind_socket(address) as listener,
        mock.patch("riverbend.transport.identity.create_context", create_context),
        pytest.raises(UnavailableError, match="TLS: unreadable CA"),
    ):
        listener.settimeout(5)
        run_loop(sockets.dial(address, user, "hub"))


def test_a_dial_cancelled_as_its_handshake_completes_raises_nothing_later(issue, monkeypatch):
    node, user = issue("hub-1", "hub", "hub"), issue("rika", "researcher", "consortium")
    (address,) = choose_addresses(1)
    server_loop = uvloop.new_event_loop()
    threading.Thread(target=server_loop.run_forever, daemon=True).start()
    asyncio.run_coroutine_threadsafe(start_server(address, node, None), server_loop).result()
    start_handshake = TlsStream.connection_made

    async def cancel_dial():
        loop, errors = asyncio.get_running_loop(), []
        loop.set_exception_handler(lambda _, context: errors.append(context))

        def start_and_cancel(stream, transport):
            start_handshake(stream, transport)
            if asyncio.get_running_loop() is loop:
                # The server's reply is then read before the dial sees its cancellation.
                time.sleep(0.2)
                dial.cancel()

        monkeypatch.setattr(TlsStream, "connection_made", start_and_cancel)
        dial = asyncio.create_task(sockets.dial(address, user, "hub"))
        await asyncio.wait([dial])
        await asyncio.sleep(0.05)
        return dial.cancelled(), errors

    try:
        assert uvloop.run(cancel_dial()) == (True, [])
    finally:
        server_loop.call_soon_threadsafe(server_loop.stop)


@pytest.mark.parametrize("address", ["hub.example.org:7400", "[2001:db8::1]:7400"])
def test_a_proxy_gets_the_authority_in_target_and_host_and_its_refusal_is_named(issue, address):
    requests = []

    async def refuse_tunnel(reader, writer):
        requests.append((await reader.readuntil(b"\r\n\r\n")).decode().splitlines())
        writer.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
        writer.close()

    async def dial():
        async with await asyncio.start_server(refuse_tunnel, "127.0.0.1", 0) as server:
            proxy = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            await sockets.dial(address, issue("rika", "researcher", "consortium"), "hub", proxy)

    with pytest.raises(UnavailableError, match="the proxy answered 403"):
        asyncio.run(dial())
    [(request_line, *headers)] = requests
    assert request_line == f"CONNECT {address} HTTP/1.1"
    assert f"Host: {address}" in headers


def test_a_key_of_small_order_verifies_no_signature(issue):
    """With the neutral point as key and as R, and S = 0, the equation holds for any message."""
    user = issue("rika", "researcher", "consortium")
    neutral_point = b"\x01" + bytes(31)
    signer = msgspec.structs.replace(user.identity, public_key=neutral_point)
    with (
        mock.patch.object(user.verifier, "identify", return_value=signer),
        pytest.raises(PermissionDeniedError, match="signature"),
    ):
        user.verifier.verify("run", Signed(b"payload", b"", neutral_point + bytes(32)))


def test_a_signature_binds_payload_kind_and_role(issue):
    user = issue("rika", "researcher", "consortium")
    verifier, signed = user.verifier, user.sign("run", b"payload")
    assert verifier.verify("run", signed).name == "rika"
    for kind, forged in [
        ("request", signed),
        ("run", msgspec.structs.replace(signed, payload=b"Payload")),
        ("run", msgspec.structs.replace(signed, signature=b"")),
        ("run", msgspec.structs.replace(signed, signature=signed.signature + b"r")),
        ("run", msgspec.structs.replace(signed, certificate=b"invalid")),
        ("decision", user.sign("decision", b"payload")),
    ]:
        with pytest.raises(PermissionDeniedError):
            verifier.verify(kind, forged)
    with pytest.raises(InvalidRequestError):
        verifier.load_revocation_list(b"invalid")
