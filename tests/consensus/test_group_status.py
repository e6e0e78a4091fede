"""Which replicas `group status` lists, and `node vouch` therefore waits for."""

import pytest

from riverbend.client.group_status import describe_group
from riverbend.protocol.calls import NodeStatus
from riverbend.protocol.replica_status import MemberStatus, ReplicaStatus


@pytest.mark.parametrize(("leader", "expected_addresses"), [(None, ["a", "b"]), ("hub-1", ["a"])])
def test_only_a_group_with_a_leader_omits_an_address_of_the_profile(leader, expected_addresses):
    replica = ReplicaStatus(
        name="hub-1",
        group="hub",
        role="leader" if leader else "recovering",
        term=0,
        leader=leader,
        commit_index=0,
        applied_index=0,
        members=[MemberStatus(name="hub-1", address="a", peer_address="", state="active")],
    )
    status = NodeStatus(
        replica=replica, software_version="", clock=0, certificate_expires_at=0, problems=[]
    )
    rows = describe_group({"a": status, "b": None})
    assert [row["address"] for row in rows] == expected_addresses


def test_advice_for_an_unreachable_member_covers_a_removal_that_a_restore_undid():
    [row] = describe_group({"a": None})
    assert "restore has undone its removal, leave it stopped" in row["problems"][0]
