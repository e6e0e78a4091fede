"""A voter's removal that overlaps the write of a blob."""

from unittest import mock

import pytest

from riverbend.hub.node import HubNode
from riverbend.protocol.calls import RemoveMember
from riverbend.system.configuration import Member
from riverbend.system.errors import UnavailableError


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="copies are counted only before the commit"
)
async def test_a_removal_fails_if_a_concurrent_write_has_too_few_copies(monkeypatch):
    members = [Member(name, f"{name}:1", f"{name}:2") for name in "abcde"]
    node = HubNode.__new__(HubNode)
    node.replica, node._maintenance_child = mock.AsyncMock(members=members), mock.AsyncMock()
    node._check_operator = mock.Mock()

    async def write_blob_and_commit(*_arguments):
        members.pop()
        node._maintenance_child.call.side_effect = UnavailableError("a blob has only 2 copies")

    monkeypatch.setattr(HubNode.__base__, "_remove_member", write_blob_and_commit)
    with pytest.raises(UnavailableError):
        await node._remove_member(mock.Mock(), RemoveMember("e"))
