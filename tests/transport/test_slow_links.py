"""A call whose message is still in transit is neither repeated nor timed out."""

import asyncio
from types import SimpleNamespace

import pytest

from riverbend import InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.client.base import BaseClient
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.hub_calls import GetRequestDocument, PublishRevocations
from riverbend.transport import endpoint
from tests.transport.test_group_client import identities, start_group  # noqa: F401

DOCUMENT = Signed(bytes(100_000), b"", b"")
HEDGE_SECONDS, TIMEOUT_SECONDS = 2, 3


def throttle_input(connection, protocol=None, chunk_bytes=200):
    """Deliver chunk_bytes per 10 ms, so that DOCUMENT takes longer than TIMEOUT_SECONDS."""
    protocol = protocol or connection
    buffer, deliver = bytearray(), protocol.data_received
    protocol.data_received = buffer.extend

    async def deliver_chunks():
        while not connection.is_closed:
            if chunk := bytes(buffer[:chunk_bytes]):
                del buffer[:chunk_bytes]
                deliver(chunk)
            await asyncio.sleep(0.01)

    connection.delivery = asyncio.create_task(deliver_chunks())


async def wait_for_call(replica):
    async with asyncio.timeout(60):
        while not replica.calls:
            await asyncio.sleep(0.001)
    return replica.calls.pop(0)


def test_a_slow_reply_is_awaited(start_group, monkeypatch):  # noqa: F811
    monkeypatch.setattr(endpoint, "_TRANSFER_TIMEOUT_SECONDS", 10, raising=False)

    async def check():
        async with start_group() as (client, current, other):
            current.is_answering = other.is_answering = False
            call = client.call(GetRequestDocument("id"), TIMEOUT_SECONDS, HEDGE_SECONDS)
            reply = asyncio.create_task(call)
            connection, call_id = await wait_for_call(current)
            throttle_input(client._current._connection)
            connection.reply(call_id, encode(DOCUMENT))
            assert (await reply, other.calls) == (DOCUMENT, [])

    asyncio.run(check())


def test_a_slow_reply_does_not_extend_the_timeout_of_a_user(start_group):  # noqa: F811
    async def check():
        async with start_group() as (client, current, other):
            current.is_answering = other.is_answering = False
            user = SimpleNamespace(_hub=client, _timeout_seconds=TIMEOUT_SECONDS)
            reply = asyncio.create_task(BaseClient.call_hub(user, GetRequestDocument("id")))
            connection, call_id = await wait_for_call(current)
            throttle_input(client._current._connection)
            connection.reply(call_id, encode(DOCUMENT))
            with pytest.raises(UnavailableError):
                await reply

    asyncio.run(check())


def test_a_slow_upload_does_not_time_out(start_group, monkeypatch):  # noqa: F811
    monkeypatch.setattr(endpoint, "_TRANSFER_TIMEOUT_SECONDS", 10)

    async def check():
        async with start_group() as (client, current, _):
            await client.call(PublishRevocations(b""), 30, 30)
            throttle_input((await wait_for_call(current))[0])
            await client._current.transfer(PublishRevocations(DOCUMENT.payload), TIMEOUT_SECONDS)
            assert len(current.calls) == 1

    asyncio.run(check())


def test_a_slow_call_is_sent_once(start_group, monkeypatch):  # noqa: F811
    monkeypatch.setattr(endpoint, "_TRANSFER_TIMEOUT_SECONDS", 10, raising=False)

    async def check():
        async with start_group() as (client, current, other):
            await client.call(PublishRevocations(b""), 30, 30)
            throttle_input((await wait_for_call(current))[0])
            await client.call(PublishRevocations(DOCUMENT.payload), TIMEOUT_SECONDS, HEDGE_SECONDS)
            assert (len(current.calls), other.calls) == (1, [])

    asyncio.run(check())


@pytest.mark.parametrize("is_upload", [False, True])
def test_a_slow_tls_record_is_not_taken_for_silence(start_group, monkeypatch, is_upload):  # noqa: F811
    monkeypatch.setattr(endpoint, "_TRANSFER_TIMEOUT_SECONDS", 10)
    payload = bytes(15_000)

    async def check():
        async with start_group() as (client, current, other):
            await client.call(PublishRevocations(b""), 30, 30)
            connection, _ = await wait_for_call(current)
            connection.limit_buffers()
            current.is_answering = other.is_answering = False
            receiver = connection if is_upload else client._current._connection
            throttle_input(receiver, receiver._transport, chunk_bytes=40)
            call = PublishRevocations(payload) if is_upload else GetRequestDocument("id")
            reply = asyncio.create_task(client.call(call, TIMEOUT_SECONDS, HEDGE_SECONDS))
            _, call_id = await wait_for_call(current)
            expected = None if is_upload else Signed(payload, b"", b"")
            connection.reply(call_id, encode(expected))
            assert (await reply, other.calls) == (expected, [])

    asyncio.run(check())


def test_an_oversized_reply_fails_only_its_own_call(start_group):  # noqa: F811
    async def check():
        async with start_group() as (client, current, _):
            current.is_answering = False
            client._current._connection.max_message_bytes = 1000
            calls = [client.call(PublishRevocations(b""), 60, 60) for _ in range(2)]
            replies = asyncio.gather(*calls, return_exceptions=True)
            for body in (DOCUMENT, None):
                connection, call_id = await wait_for_call(current)
                connection.reply(call_id, encode(body))
            assert list(map(type, await replies)) == [InvalidRequestError, type(None)]

    asyncio.run(check())


@pytest.mark.parametrize("refusal_count", [1, 2])
def test_a_certificate_counts_as_expired_only_if_two_replicas_say_so(start_group, refusal_count):  # noqa: F811
    async def check():
        async with start_group() as (client, *replicas):
            for replica in replicas[:refusal_count]:
                replica.is_answering = False
            call = asyncio.create_task(client.call(PublishRevocations(b""), 60, 60))
            for replica in replicas[:refusal_count]:
                connection, call_id = await wait_for_call(replica)
                error = PermissionDeniedError("the certificate of rika has expired")
                connection.reply_error(call_id, error)
            await asyncio.wait([call])
            assert isinstance(call.exception(), PermissionDeniedError) == (refusal_count == 2)

    asyncio.run(check())


def test_a_ping_that_shares_a_write_with_a_large_call_waits_for_it(start_group):  # noqa: F811
    async def check():
        async with start_group() as (client, _, _):
            current = client._current
            while current._ping:
                await asyncio.sleep(0.01)
            current._ping_time -= endpoint.REVOCATION_REFRESH_SECONDS
            reply = current.send_call(encode(PublishRevocations(bytes(2**21))))
            assert current._ping_drain_time >= current._call_time + 1
            await reply

    asyncio.run(check())
