import asyncio
import contextlib
import time
from unittest import mock

import pytest
import uvloop
from OpenSSL import SSL

from riverbend import OverloadedError, UnavailableError
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.authority import CertificateAuthority
from riverbend.protocol.calls import Vouch
from riverbend.protocol.encoding import encode
from riverbend.transport import endpoint, group, sockets
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials

HEDGE_SECONDS = 0.5


class Replica:
    """Records its calls, and answers them while is_answering is set."""

    def __init__(self, address):
        self.address = address
        self.calls = []
        self.handshake_count = 0
        self.is_answering = True

    def accept_connection(self, connection):
        self.handshake_count += 1
        connection.on_message = self._handle_call

    def _handle_call(self, connection, call_id, _body):
        self.calls.append((connection, call_id))
        if self.is_answering:
            connection.reply(call_id, encode(None))


@pytest.fixture
def identities(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "ca")
    subjects = (("hub-1", "hub", "hub"), ("rika", "researcher", ""))
    return [Credentials(authority.issue_identity(*subject, tmp_path)) for subject in subjects]


@pytest.fixture
def start_group(identities, monkeypatch):
    """Yield a client, the replica that it is connected to, and the other replica."""
    server, user = identities
    monkeypatch.setattr(endpoint, "PING_TIMEOUT_SECONDS", 600)

    @contextlib.asynccontextmanager
    async def start():
        replicas = [Replica(address) for address in choose_addresses(2)]
        async with contextlib.AsyncExitStack() as stack:
            for replica in replicas:
                listener = sockets.bind_socket(replica.address)
                listening = await sockets.listen(listener, server, replica.accept_connection)
                stack.callback(listening.close)
            client = GroupClient([replica.address for replica in replicas], user, "hub")
            stack.callback(client.close)
            await client.call(Vouch(), 30, 30)
            current, other = sorted(replicas, key=lambda replica: not replica.calls)
            current.calls.clear()
            yield client, current, other

    return start


def test_progress_notices_postpone_the_hedge_until_they_stop(start_group):
    async def check():
        async with start_group() as (client, current, other):
            current.is_answering = False
            call = asyncio.create_task(client.call(Vouch(), 30, HEDGE_SECONDS))
            while not current.calls:
                await asyncio.sleep(0.001)
            for _ in range(60):
                current.calls[0][0].send_progress_notice()
                await asyncio.sleep(HEDGE_SECONDS / 20)
            assert not other.calls
            await call
            assert len(other.calls) == 1

    asyncio.run(check())


def test_a_preferred_address_is_used_once_connected_and_not_after_it_was_silent(start_group):
    async def check():
        async with start_group() as (client, current, other):
            next(item for item in client.endpoints if item.address == other.address).close()
            client.prefer_address("not-configured:1")
            client.prefer_address(other.address)
            await client.call(Vouch(), 30, 30)
            assert len(current.calls) == 1
            async with asyncio.timeout(30):
                while not other.calls:
                    client.prefer_address(other.address)
                    await client.call(Vouch(), 30, 30)
            other.is_answering = False
            await client.call(Vouch(), 30, HEDGE_SECONDS)
            client.prefer_address(other.address)
            await client.call(Vouch(), 30, 30)
            assert len(other.calls) == 2

    asyncio.run(check())


def test_a_dead_address_is_not_waited_for_and_its_cancelled_dial_gets_no_handshake(
    identities, monkeypatch
):
    server, user = identities
    monkeypatch.setattr(group, "DEFAULT_HEDGE_SECONDS", 600)
    monkeypatch.setattr(sockets, "CONNECT_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(group.random, "shuffle", lambda _: None)

    async def check():
        busy, other = (Replica(address) for address in choose_addresses(2))
        backlog = sockets.bind_socket(busy.address)
        await sockets.listen(sockets.bind_socket(other.address), server, other.accept_connection)
        client = GroupClient([busy.address, other.address], user, "hub")
        async with asyncio.timeout(30):
            await asyncio.gather(*(client.call(Vouch(), 600, 600) for _ in range(2)))
        client.close()
        await asyncio.sleep(0.1)
        with (
            mock.patch.object(SSL.Connection, "do_handshake", autospec=True) as do_handshake,
            mock.patch.object(sockets.TlsStream, "abort", autospec=True) as abort,
        ):
            await sockets.listen(backlog, server, busy.accept_connection)
            async with asyncio.timeout(30):
                while not abort.called:
                    await asyncio.sleep(0.01)
            await asyncio.sleep(0.1)
        assert not do_handshake.called

    uvloop.run(check())


@pytest.mark.parametrize(("keeps_standby", "expected"), [(False, [0, 0, 1]), (True, [0, 1, 1])])
def test_concurrent_first_calls_share_one_handshake_and_only_a_node_makes_a_second(
    identities, monkeypatch, keeps_standby, expected
):
    server, user = identities
    monkeypatch.setattr(endpoint, "PING_TIMEOUT_SECONDS", 600)
    for name in (
        "_HANDSHAKE_MARGIN_SECONDS",
        "_LIST_CHECK_MARGIN_SECONDS",
        "STANDBY_TIMEOUT_SECONDS",
        "DEFAULT_HEDGE_SECONDS",
    ):
        monkeypatch.setattr(group, name, 600)

    async def count_handshakes():
        replicas = [Replica(address) for address in choose_addresses(3)]
        for item in replicas:
            await sockets.listen(sockets.bind_socket(item.address), server, item.accept_connection)
        with contextlib.ExitStack() as stack:
            client = GroupClient([item.address for item in replicas], user, "hub")
            stack.callback(client.close)
            if keeps_standby:
                stack.callback(asyncio.create_task(client.maintain_connections()).cancel)
            await asyncio.gather(*(client.call(Vouch(), 30, 30) for _ in range(3)))
            await asyncio.sleep(0.1)
        return sorted(item.handshake_count for item in replicas)

    assert uvloop.run(count_handshakes()) == expected


def test_a_call_during_a_conditional_dial_gets_a_connection(identities):
    server, user = identities

    async def check():
        replica = Replica(*choose_addresses(1))
        listener = sockets.bind_socket(replica.address)
        with contextlib.closing(endpoint.Endpoint(replica.address, user, "hub")) as client:
            has_chosen = asyncio.Event()
            client.start_dial(lambda _: has_chosen.set() or True)
            await has_chosen.wait()
            call = asyncio.create_task(client.call(Vouch(), 30))
            await sockets.listen(listener, server, replica.accept_connection)
            await call
        assert (replica.handshake_count, len(replica.calls)) == (1, 1)

    asyncio.run(check())


def test_two_slow_handshakes_of_three_replicas_cause_no_third(identities, monkeypatch):
    monkeypatch.setattr(group, "_MAJORITY_DIAL_SECONDS", 600)
    monkeypatch.setattr(group, "DEFAULT_HEDGE_SECONDS", 0.01)

    async def count_dials():
        addresses = choose_addresses(3)
        with contextlib.ExitStack() as stack:
            for address in addresses:
                stack.enter_context(sockets.bind_socket(address))
            client = GroupClient(addresses, identities[1], "hub")
            stack.callback(client.close)
            stack.callback(asyncio.create_task(client.call(Vouch(), 1200, 0.01)).cancel)
            await asyncio.sleep(0.3)
            return sum(item.is_dialing for item in client.endpoints)

    assert asyncio.run(count_dials()) == 2


def test_an_unanswered_ping_moves_a_long_call_to_the_standby(start_group, monkeypatch):
    async def check():
        async with start_group() as (client, current, other):
            await client.call(Vouch(), 30, 30)
            monkeypatch.setattr(endpoint, "PING_TIMEOUT_SECONDS", 0.1)
            current.calls[0][0]._transport.pause_reading()
            async with asyncio.timeout(30):
                await client.call(Vouch(), 600, 600)
            assert (len(current.calls), len(other.calls)) == (1, 1)

    asyncio.run(check())


@pytest.mark.parametrize("is_first_refused", [True, False])
def test_an_overload_is_reported_only_if_every_attempt_was_refused(start_group, is_first_refused):
    async def check():
        async with start_group() as (client, current, other):
            current.is_answering = other.is_answering = False
            call = asyncio.create_task(client.call(Vouch(), 30, HEDGE_SECONDS))
            while not other.calls:
                await asyncio.sleep(0.001)
            current.is_answering = other.is_answering = True
            errors = [OverloadedError("busy"), OverloadedError("busy")]
            if not is_first_refused:
                errors[1] = UnavailableError("unknown")
            for replica, error in zip((other, current), errors, strict=True):
                connection, call_id = replica.calls[0]
                connection.reply_error(call_id, error)
                await asyncio.sleep(0.01)
            return await asyncio.gather(call, return_exceptions=True)

    (outcome,) = asyncio.run(check())
    assert isinstance(outcome, OverloadedError) if is_first_refused else outcome is None


def test_a_callers_own_stall_causes_no_hedge(start_group):
    async def check():
        async with start_group() as (client, current, other):
            current.is_answering = False
            call = asyncio.create_task(client.call(Vouch(), 30, HEDGE_SECONDS))
            while not current.calls:
                await asyncio.sleep(0.001)
            time.sleep(2 * HEDGE_SECONDS)
            await asyncio.sleep(HEDGE_SECONDS / 2)
            assert not other.calls
            await call

    asyncio.run(check())


def test_a_ping_that_has_waited_through_a_cut_does_not_become_the_round_trip(identities):
    async def measure_round_trip():
        target = endpoint.Endpoint("127.0.0.1:1", identities[1], "hub")
        loop = asyncio.get_running_loop()
        target.watch_silence().set_result(None)
        ping = target._ping = loop.create_future()
        target._ping_time = loop.time() - 7
        ping.set_result(b"")
        target._finish_ping(None, ping)
        return target.round_trip_seconds

    assert asyncio.run(measure_round_trip()) == endpoint.PING_TIMEOUT_SECONDS


def test_another_node_at_a_members_address_does_not_answer_for_it(start_group, identities):
    async def check():
        async with start_group() as (_, current, _):
            target = endpoint.Endpoint(current.address, identities[1], "hub", "", "hub-3")
            with pytest.raises(UnavailableError, match="is hub-1, expected hub-3"):
                await target.call(Vouch(), 30)
            assert not current.calls

    asyncio.run(check())
