"""Which replicas `group status` lists, and `node vouch` therefore waits for."""

import pytest

from riverbend.client.group_status import describe_group
from riverbend.protocol.calls import NodeStatus
from riverbend.protocol.replica_status import MemberStatus, ReplicaStatus


def create_status(name, leader, addresses_by_name):
    members = [
        MemberStatus(name=key, address=address, peer_address="", state="active")
        for key, address in addresses_by_name.items()
    ]
    replica = ReplicaStatus(
        name=name,
        group="hub",
        role="leader" if leader else "recovering",
        term=0,
        leader=leader,
        commit_index=0,
        applied_index=0,
        members=members,
    )
    return NodeStatus(
        replica=replica, software_version="", clock=0, certificate_expires_at=0, problems=[]
    )


@pytest.mark.parametrize(("leader", "expected_addresses"), [(None, ["a", "b"]), ("hub-1", ["a"])])
def test_only_a_group_with_a_leader_omits_an_address_of_the_profile(leader, expected_addresses):
    rows = describe_group({"a": create_status("hub-1", leader, {"hub-1": "a"}), "b": None})
    assert [row["address"] for row in rows] == expected_addresses


def test_a_dead_member_is_unreachable_although_its_replacement_has_its_address():
    rows = describe_group({"a": create_status("hub-4", "hub-4", {"hub-3": "a", "hub-4": "a"})})
    assert [(row["name"], row["role"]) for row in rows] == [
        ("hub-3", "unreachable"),
        ("hub-4", "leader"),
    ]


def test_advice_for_an_unreachable_member_covers_a_removal_that_a_restore_undid():
    [row] = describe_group({"a": None})
    assert "restore has undone its removal, leave it stopped" in row["problems"][0]
