"""A new voter raises the number of disks that the hub may lose, so its blobs need more copies."""

from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.hub import messages
from riverbend.hub.node import HubNode
from riverbend.protocol import calls
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import Member
from riverbend.system.errors import UnavailableError

NAMES = ["hub-1", "hub-2", "hub-3", "hub-4"]


async def test_an_addition_succeeds_only_once_a_majority_of_the_new_voters_has_every_blob():
    *members, joiner = (Member(name, f"{name}:1", f"{name}:2") for name in NAMES)
    node = HubNode.__new__(HubNode)
    node.config, node._check_operator = SimpleNamespace(name="hub-1", group="hub"), mock.Mock()
    node.replica = mock.AsyncMock(members=members)
    node.replica.add_member.side_effect = lambda *_: setattr(
        node.replica, "members", [*members, joiner]
    )
    node._maintenance_child = child = mock.AsyncMock()
    child.call.side_effect = [UnavailableError("7 blobs lack copies"), None]
    with pytest.raises(UnavailableError, match="hub-4 is added, but 7 blobs"):
        await node._add_member(None, calls.AddMember(joiner))
    await node._add_member(None, calls.AddMember(joiner))
    child.call.assert_called_with(encode(messages.CheckRemoval(NAMES, 3)))
