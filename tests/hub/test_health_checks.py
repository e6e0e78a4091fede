"""Callers leave a hub machine whose gateways run while its replica does not."""

import asyncio
import contextlib
import os
import signal

from riverbend.protocol import hub_calls
from riverbend.system.configuration import HUB_GROUP, Profile, load_config
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials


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
