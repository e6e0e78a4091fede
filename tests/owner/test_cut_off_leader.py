"""A hospital's leader that alone cannot reach the hub transfers leadership."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from riverbend.owner import peers as peers_module
from riverbend.owner.compute.tasks import PeerStatus
from riverbend.owner.peers import Peer, Peers


@pytest.mark.parametrize(
    ("connected_names", "expected"),
    [(["c"] * 4, ["c"]), ([""] * 9, []), (["ac"] * 9, []), (["b", "b", "b", "ab"] * 3, [])],
    ids=["leader cut off", "hub down", "follower cut off", "follower reconnects sooner"],
)
def test_leadership_moves_only_to_a_peer_that_keeps_reaching_the_hub(
    monkeypatch, connected_names, expected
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
        asyncio.run(peers.transfer_when_cut_off())
    assert [call.args[0] for call in replica.transfer_leadership.call_args_list] == expected
