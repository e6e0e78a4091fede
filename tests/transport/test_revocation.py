"""Clients learn, keep and enforce the revocation list."""

import asyncio
import contextlib
import shutil
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from riverbend import PermissionDeniedError, UnavailableError
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.authority import CertificateAuthority
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.transport import group, sockets
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials, RevocationList
from tests.transport.test_revocation_clocks import publish_unconfirmed_list

REQUEST = {
    "title": "Visits",
    "purpose": "Test",
    "datasets": ["hospital-01/visits", "hospital-02/visits"],
    "epsilon": 0.1,
    "max_runs": 10,
    "max_rows_per_patient": 1,
    "sql": "SELECT COUNT(*) AS n FROM visits",
}


class GetName(Call[str], frozen=True):
    """Returns the server's name."""


class Servers:
    """hub-1 is revoked and withholds the list. hub-2 has the list."""

    def __init__(self, directory):
        authority = CertificateAuthority.create(directory / "ca")
        self.user_files = authority.issue_identity("rika", "researcher", "", directory)
        self.credentials = [
            Credentials(authority.issue_identity(name, "hub", "hub", directory))
            for name in ("hub-1", "hub-2")
        ]
        self.addresses = choose_addresses(2)
        authority.revoke_certificates("hub-1")
        pem = authority.revocation_list_path.read_bytes()
        self.revocations = self.credentials[1].verifier.load_revocation_list(pem)
        self.credentials[1].adopt_revocations(self.revocations)

    async def listen(self, index, listener, handle_call=None):
        credentials = self.credentials[index]

        def send_name(connection, call_id, _body):
            connection.reply(call_id, encode(credentials.identity.name))

        def accept_connection(connection):
            connection.on_message = handle_call or send_name

        await sockets.listen(listener, credentials, accept_connection)

    async def start(self):
        for index, address in enumerate(self.addresses):
            await self.listen(index, sockets.bind_socket(address))


@pytest.fixture
def servers(tmp_path, monkeypatch):
    monkeypatch.setattr(group, "STANDBY_TIMEOUT_SECONDS", 30)
    return Servers(tmp_path)


def test_a_new_client_takes_no_reply_from_a_revoked_node_and_keeps_the_list(servers):
    async def check():
        await servers.start()
        for _ in range(20):
            Path(servers.user_files.certificate).with_suffix(".crl").unlink(missing_ok=True)
            client = GroupClient(servers.addresses, Credentials(servers.user_files), "hub")
            with contextlib.closing(client):
                assert await client.call(GetName(), 30) == "hub-2"
        with pytest.raises(UnavailableError, match="hub-1 is revoked"):
            await sockets.dial(servers.addresses[0], Credentials(servers.user_files), "hub")

    asyncio.run(check())


def test_a_client_that_is_pinned_to_a_revoked_node_learns_from_another(servers):
    async def call():
        await servers.start()
        user = Credentials(servers.user_files)
        client = GroupClient(servers.addresses[:1], user, "hub", "", servers.addresses)
        with contextlib.closing(client):
            await client.call(GetName(), 3)

    with pytest.raises(UnavailableError, match="hub-1 is revoked"):
        asyncio.run(call())


@pytest.mark.parametrize("has_list", [False, True])
def test_a_conditional_handshake_completes_only_for_a_newer_list(servers, has_list):
    user = Credentials(servers.user_files)
    if has_list:
        user.adopt_revocations(servers.revocations)

    async def dial():
        await servers.start()
        with contextlib.closing(Endpoint(servers.addresses[1], user, "hub")) as endpoint:
            endpoint.start_dial(lambda _: True)
            while check := endpoint.get_pending_list_check():
                await asyncio.wait([check])
            return endpoint.has_declined, endpoint.is_connected

    assert asyncio.run(dial()) == (has_list, not has_list)
    assert user.revocations == servers.revocations


@pytest.mark.parametrize("is_conditional", [False, True])
def test_a_client_with_another_list_of_the_same_size_learns_the_hubs(tmp_path, is_conditional):
    authority = CertificateAuthority.create(tmp_path / "ca")
    user = Credentials(authority.issue_identity("rika", "researcher", "", tmp_path))
    server, *revoked = (
        Credentials(authority.issue_identity(f"hub-{n}", "hub", "hub", tmp_path)) for n in (1, 2, 3)
    )
    restored = CertificateAuthority(shutil.copytree(tmp_path / "ca", tmp_path / "restored"))
    restored.recover_revocations(authority.revocation_list_path.read_bytes())
    for signer, holder, member in zip((authority, restored), (user, server), revoked, strict=True):
        signer.revoke_certificates(member.identity.name)
        pem = signer.revocation_list_path.read_bytes()
        holder.adopt_revocations(holder.verifier.load_revocation_list(pem))
    assert user.revocations.number == server.revocations.number

    async def dial():
        [address] = choose_addresses(1)
        await sockets.listen(sockets.bind_socket(address), server, lambda _: None)
        with contextlib.closing(Endpoint(address, user, "hub")) as endpoint:
            endpoint.start_dial(lambda _: is_conditional)
            while check := endpoint.get_pending_list_check():
                await asyncio.wait([check])

    asyncio.run(dial())
    assert all(user.revocations.is_revoked(member.identity) for member in revoked)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="no node that it reaches gives it the list"
)
def test_a_client_that_reaches_only_a_revoked_node_takes_no_reply(servers, monkeypatch):
    monkeypatch.undo()

    async def call():
        await servers.listen(0, sockets.bind_socket(servers.addresses[0]))
        client = GroupClient(servers.addresses, Credentials(servers.user_files), "hub")
        with contextlib.closing(client):
            await client.call(GetName(), 30)

    with pytest.raises(UnavailableError):
        asyncio.run(call())


def test_a_node_that_keeps_declining_does_not_hide_a_third_nodes_list(servers, monkeypatch):
    monkeypatch.setattr(group.random, "shuffle", lambda _: None)
    for name in ("_STANDBY_REFRESH_SECONDS", "_IDLE_SECONDS", "REVOCATION_REFRESH_SECONDS"):
        monkeypatch.setattr(group, name, 0)
    monkeypatch.setattr(group, "_LIST_CHECK_MARGIN_SECONDS", 600)

    async def check():
        await servers.start()
        (declining_address,) = choose_addresses(1)
        await sockets.listen(sockets.bind_socket(declining_address), servers.credentials[0], None)
        user, others = Credentials(servers.user_files), [declining_address, servers.addresses[1]]
        client = GroupClient(servers.addresses[:1], user, "hub", "", others)
        with contextlib.closing(client):
            assert await client.call(GetName(), 30) == "hub-1"
            with pytest.raises(UnavailableError, match="hub-1 is revoked"):
                await client.call(GetName(), 3)

    asyncio.run(check())


@pytest.mark.parametrize("is_listening", [False, True])
def test_a_dead_second_replica_does_not_hide_a_third_ones_list(servers, monkeypatch, is_listening):
    monkeypatch.setattr(group.random, "shuffle", lambda _: None)

    async def call():
        await servers.start()
        (dead_address,) = choose_addresses(1)
        user, others = Credentials(servers.user_files), [dead_address, servers.addresses[1]]
        client = GroupClient(servers.addresses[:1], user, "hub", "", others)
        with contextlib.closing(client), sockets.bind_socket(dead_address) as listener:
            if not is_listening:
                listener.close()
            await client.call(GetName(), 3)

    with pytest.raises(UnavailableError, match="hub-1 is revoked"):
        asyncio.run(call())


def test_a_failover_to_the_second_source_asks_a_third(servers, monkeypatch):
    monkeypatch.setattr(group.random, "shuffle", lambda _: None)
    monkeypatch.setattr(group, "_HANDSHAKE_MARGIN_SECONDS", 600)

    async def call():
        await servers.start()
        (silent_address,) = choose_addresses(1)
        await sockets.listen(
            sockets.bind_socket(silent_address),
            servers.credentials[1],
            lambda connection: monkeypatch.setattr(connection, "data_received", lambda _: None),
        )
        user = Credentials(servers.user_files)
        client = GroupClient([silent_address, *servers.addresses], user, "hub")
        with contextlib.closing(client):
            return await client.call(GetName(), 30)

    assert asyncio.run(call()) == "hub-2"


@pytest.mark.parametrize("declines_first", [False, True])
@pytest.mark.parametrize("fails_first_call", [False, True])
def test_a_revoked_node_is_not_its_own_second_source(
    servers, monkeypatch, declines_first, fails_first_call
):
    monkeypatch.setattr(group.random, "shuffle", list.reverse if declines_first else lambda _: None)
    call_ids = []

    def handle_call(connection, call_id, _body):
        if call_ids or not fails_first_call:
            connection.reply(call_id, encode("hub-1"))
        else:
            connection.reply_error(call_id, UnavailableError("busy"))
        call_ids.append(call_id)

    async def call():
        revoked, honest = map(sockets.bind_socket, servers.addresses)
        await servers.listen(0, revoked, handle_call)
        client = GroupClient(servers.addresses, Credentials(servers.user_files), "hub")
        with contextlib.closing(client):
            replies = asyncio.gather(*(client.call(GetName(), 30) for _ in range(2)))
            async with asyncio.timeout(30):
                while len(call_ids) < 2:
                    await asyncio.sleep(0.05)
            await servers.listen(1, honest)
            return await replies

    assert asyncio.run(call()) == ["hub-2", "hub-2"]


def test_an_open_connection_ends_with_the_revocation_and_no_older_list_is_adopted(servers):
    async def check():
        await servers.start()
        user = Credentials(servers.user_files)
        with contextlib.closing(Endpoint(servers.addresses[0], user, "hub")) as endpoint:
            assert await endpoint.call(GetName(), 30) == "hub-1"
            user.adopt_revocations(servers.revocations)
            user.adopt_revocations(RevocationList())
            with pytest.raises(UnavailableError, match="hub-1 is revoked"):
                await endpoint.call(GetName(), 30)

    asyncio.run(check())


def test_a_list_of_another_authority_is_not_adopted(servers, tmp_path):
    other = Servers(tmp_path / "other")
    servers.credentials[0].adopt_revocations(other.revocations)
    user = Credentials(servers.user_files)

    async def ask_for_list():
        await servers.start()
        endpoint = Endpoint(servers.addresses[0], user, "hub")
        endpoint.start_dial()
        while check := endpoint.get_pending_list_check():
            await asyncio.wait([check])
        return endpoint.is_connected

    assert not asyncio.run(ask_for_list())
    assert user.revocations == RevocationList()


def test_a_revoked_key_signs_no_later_result_and_earlier_results_stay_readable(create_cluster):
    cluster = create_cluster(hospital_count=2)
    authority = CertificateAuthority(cluster.directory / "authority")
    stolen = Credentials(
        authority.issue_identity("hospital-02-9", "owner", "hospital-02", cluster.directory)
    )
    with cluster.connect("rika") as rika:
        request_id = rika.submit_request(REQUEST).id
        for hospital in ("hospital-01", "hospital-02"):
            with cluster.connect(f"{hospital}-owner-1") as data_owner:
                data_owner.approve_request(request_id)
        earlier = rika.wait_for_result(rika.submit_run(request_id).id)
    authority.revoke_certificates("hospital-02-9", *(f"hospital-01-{n}" for n in (1, 2, 3)))
    publish_unconfirmed_list(cluster)
    with cluster.connect("rika") as rika:
        later_ids = [
            rika.submit_run(request_id, datasets=["hospital-02/visits"], idempotency_key=key).id
            for key in ("chosen", None)
        ]
        assert [rika.wait_for_result(run_id).state for run_id in later_ids] == ["complete"] * 2
    with cluster.connect("rika") as rika:
        assert rika.wait_for_result(earlier.run.id).partials == earlier.partials
        assert len(earlier.partials) == 2
        assert len(rika.asynchronous.credentials.revocations.public_keys) == 4
        call_hub = rika.asynchronous.call_hub

        async def forge_partial(call, *arguments, **options):
            status = await call_hub(call, *arguments, **options)
            forged = stolen.sign("partial", decode(status.partials[0], Signed).payload)
            admitted_at = status.admitted_at if call.run_id == later_ids[0] else 0
            return msgspec.structs.replace(
                status, partials=[encode(forged)], admitted_at=admitted_at
            )

        with mock.patch.object(rika.asynchronous, "call_hub", forge_partial):
            for run_id in later_ids:
                with pytest.raises(PermissionDeniedError, match="revoked before the run started"):
                    rika.wait_for_result(run_id)
