"""Callers leave a hub machine whose gateways run while its replica does not."""

import asyncio
import collections
import contextlib
import functools
import os
import signal
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from riverbend import UnavailableError
from riverbend.hub import messages
from riverbend.hub.blobs import store
from riverbend.hub.gateway.health import HealthChecks
from riverbend.hub.gateway.server import Gateway
from riverbend.protocol import calls, hub_calls
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import HUB_GROUP, Profile, load_config
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials
from tests.deploy.waiting import wait_until
from tests.hub.test_silence_monitor import loop

__all__ = ["loop"]


def test_a_call_passes_a_paused_replica_without_its_hedge_delay(create_cluster):
    cluster = create_cluster(hospital_count=1)
    profile = load_config(cluster.get_profile_path("rika"), Profile)
    pids = {node.address: node.pid for node in cluster.get_status()}
    call = hub_calls.ListDatasets(None)

    async def check():
        client = GroupClient(profile.hub_addresses, Credentials(profile), HUB_GROUP)
        with contextlib.closing(client):
            await client.call(call, 30)
            os.kill(pids[client._current.address], signal.SIGSTOP)
            assert len(await client.call(call, 30, hedge_seconds=600)) == 1

    asyncio.run(check())


def test_a_gateway_refuses_calls_while_its_replica_has_no_leader(create_cluster):
    cluster = create_cluster(hospital_count=1)
    credentials = Credentials(load_config(cluster.get_profile_path("admin"), Profile))
    address = cluster.load_node_config("hub-1").get_own_member().address

    async def call_gateway(call):
        with contextlib.closing(Endpoint(address, credentials, HUB_GROUP)) as endpoint:
            return await endpoint.call(call, 30)

    def list_datasets():
        with contextlib.suppress(UnavailableError):
            return asyncio.run(call_gateway(hub_calls.ListDatasets()))

    for name in ("hub-2", "hub-3"):
        os.kill(cluster.get_pid(name), signal.SIGSTOP)
    assert list_datasets() is None
    with pytest.raises(UnavailableError, match="hub-1 has no leader"):
        asyncio.run(call_gateway(hub_calls.ListDatasets()))
    assert asyncio.run(call_gateway(calls.GetNodeStatus())).replica.leader is None
    for name in ("hub-2", "hub-3"):
        os.kill(cluster.get_pid(name), signal.SIGCONT)
    wait_until(list_datasets)


@pytest.mark.parametrize(
    ("silent_names", "expected"), [(["hub-2"], ["admin", "owner"]), (["hub-2", "hub-3"], ["admin"])]
)
async def test_a_gateway_without_a_quorum_of_blob_stores_withholds_health_checks(
    monkeypatch, silent_names, expected
):
    is_healed, roles = asyncio.Event(), []

    def create_endpoint(address, *_):
        async def call(*_):
            if address in silent_names:
                await is_healed.wait()

        return Mock(address=address, call=call)

    monkeypatch.setattr(store, "Endpoint", create_endpoint)
    config = SimpleNamespace(name="hub-1", peer_proxy="")
    blob_store = store.BlobStore(config, Mock(), Mock(), pytest.fail)
    names = ("hub-1", "hub-2", "hub-3")
    blob_store.set_map(messages.StoreMap({name: name for name in names}, 3, 1, 0))
    peer_calls = asyncio.gather(*(peer.call(None) for peer in blob_store.peers.values()))
    await asyncio.sleep(1.1)
    link = Mock(handlers=collections.defaultdict(list), pass_barrier=lambda: asyncio.sleep(0))
    link.stall_seconds = 0
    checks = HealthChecks(link, blob_store)
    [record_progress] = link.handlers[messages.AnnounceProgress]
    for role in ("admin", "owner"):
        connection = Mock(peer=SimpleNamespace(role=role), is_closed=False)
        checks.handle_check(connection, functools.partial(roles.append, role))
    record_progress()
    assert roles == expected
    is_healed.set()
    await peer_calls
    record_progress()
    assert roles == ["admin", "owner"]


@pytest.mark.parametrize("can_reach_quorum", [True, False])
async def test_a_waiting_researcher_gets_keepalives_only_while_the_machine_can_serve(
    can_reach_quorum,
):
    link = Mock(handlers=collections.defaultdict(list), send_call=lambda *_: asyncio.Future())
    gateway = Gateway(Mock(), link, Mock(can_reach_quorum=lambda _: can_reach_quorum))
    connection = Mock(peer=SimpleNamespace(role="researcher", name="rika"))
    gateway.handle_call(connection, 1, encode(hub_calls.GetRequestStatus("0", wait=True)))
    await asyncio.sleep(0.8)
    assert not connection.send_keepalive.called
    for handle_feed in 2 * link.handlers[messages.Feed]:
        handle_feed(messages.Feed(0, "", "", 0, [], [], [], False))
    assert connection.send_keepalive.call_count == can_reach_quorum


@pytest.mark.parametrize(("stall_seconds", "expected_counts"), [(0, (0, 0)), (2, (2, 5))])
def test_a_gateway_vouches_for_a_pausing_replica_only_as_long_as_its_backlog_explains(
    loop, stall_seconds, expected_counts
):
    async def count_signals():
        link = Mock(handlers=collections.defaultdict(list), stall_seconds=stall_seconds)
        link.send_call = link.pass_barrier = lambda *_: asyncio.Future()
        gateway, send_reply = Gateway(Mock(), link, Mock()), Mock()
        connection = Mock(peer=SimpleNamespace(role="owner", name="a"), is_closed=False)
        gateway.accept_connection(connection)
        gateway.handle_call(connection, 1, encode(hub_calls.ListDatasets()))
        for record_progress in link.handlers[messages.AnnounceProgress]:
            record_progress(messages.AnnounceProgress())
        for _ in range(6):
            await asyncio.sleep(0.9)
            connection.on_health_check(connection, send_reply)
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
        await asyncio.sleep(0.1)
        return send_reply.call_count, connection.send_progress_notice.call_count

    assert loop.run_until_complete(count_signals()) == expected_counts


def test_a_machine_that_reaches_no_other_blob_store_reports_a_problem(create_cluster):
    cluster = create_cluster(hospital_count=1)
    address = cluster.load_node_config("hub-1").get_own_member().address
    # The replicas keep running, and only their children serve the blob stores.
    replica_pids = [cluster.get_pid(name) for name in ("hub-2", "hub-3")]
    with cluster.connect("admin") as admin:

        def has_link_problem():
            problems = admin.get_node_status(address, HUB_GROUP).problems
            return any("blob store" in problem and "reach" in problem for problem in problems)

        try:
            for pid in replica_pids:
                os.killpg(pid, signal.SIGSTOP)
                os.kill(pid, signal.SIGCONT)
            wait_until(has_link_problem)
        finally:
            for pid in replica_pids:
                os.killpg(pid, signal.SIGCONT)
        wait_until(lambda: not has_link_problem())
