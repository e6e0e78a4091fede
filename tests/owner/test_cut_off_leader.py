"""A hospital's leader that alone cannot reach the hub transfers leadership."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from riverbend.owner import peers as peers_module
from riverbend.owner.compute.tasks import PeerStatus
from riverbend.owner.node import OwnerNode
from riverbend.owner.peers import Peer, Peers


@pytest.mark.parametrize("is_hub_silent", [True, False])
@pytest.mark.parametrize(
    ("connected_names", "expected"),
    [(["c"] * 4, ["c"]), ([""] * 9, []), (["ac"] * 9, []), (["b", "b", "b", "ab"] * 3, [])],
    ids=["leader cut off", "hub down", "follower cut off", "follower reconnects sooner"],
)
def test_leadership_moves_only_to_a_peer_that_keeps_reaching_the_hub(
    monkeypatch, connected_names, expected, is_hub_silent
):
    replica = AsyncMock(members=[SimpleNamespace(name=name, address=name) for name in "abc"])
    peers = Peers(SimpleNamespace(name="a"), Mock(), replica)
    peers._peers = {name: Peer(AsyncMock()) for name in "bc"}
    remaining_names = list(connected_names)

    async def advance_time(_):
        names = remaining_names.pop(0)
        peers.reaches_hub = lambda: "a" in names
        for name, peer in peers._peers.items():
            peer.endpoint.call.return_value = PeerStatus(1, frozenset(), 0, (), name in names)

    monkeypatch.setattr(peers_module.asyncio, "sleep", advance_time)
    with pytest.raises(IndexError):
        asyncio.run(peers.transfer_when_cut_off(lambda: is_hub_silent))
    names = [call.args[0] for call in replica.transfer_leadership.call_args_list]
    assert names == (expected if is_hub_silent else [])


@pytest.mark.parametrize("responsive_count", range(4))
def test_one_responsive_hub_replica_of_three_is_not_enough(responsive_count):
    endpoints = [SimpleNamespace(is_responsive=index < responsive_count) for index in range(3)]
    node = SimpleNamespace(hub=SimpleNamespace(endpoints=endpoints))
    assert OwnerNode._reaches_hub(node) == (responsive_count >= 2)
