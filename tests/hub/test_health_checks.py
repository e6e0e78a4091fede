"""Callers leave a hub machine whose gateways run while its replica does not."""

import asyncio
import contextlib
import os
import signal

import pytest

from riverbend import UnavailableError
from riverbend.protocol import calls, hub_calls
from riverbend.system.configuration import HUB_GROUP, Profile, load_config
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials
from tests.deploy.waiting import wait_until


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
