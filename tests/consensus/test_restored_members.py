"""On real processes: a restore after replaced machines, and a vouch that is not needed."""

import asyncio
import time
from unittest import mock

import msgspec
import pytest

from riverbend.consensus.epochs import EpochCause, compute_first_term
from riverbend.consensus.membership_witness import MembershipWitness
from riverbend.consensus.records import Membership, Position, SnapshotInfo
from riverbend.deploy.addresses import choose_addresses
from riverbend.system.configuration import Member
from riverbend.system.errors import ConflictError
from tests.consensus.process_group import wait_until
from tests.consensus.test_membership_witness import get_membership_path, grow_group
from tests.consensus.test_replica_processes import group  # noqa: F401


def replace_replica(process_group, replaced, caller):
    joiner, member = process_group.start_joining_replica()
    assert joiner.get_role() == "joining"
    caller.call("add_member", member)
    caller.call("remove_member", replaced.name)
    replaced.stop()
    return joiner


def wait_for_records(replicas, removed):
    """Wait until each NAME.membership has the membership without removed."""
    names = [replica.name.encode() for replica in replicas]
    for path in map(get_membership_path, replicas):
        wait_until(
            lambda path=path: (
                all(name in (content := path.read_bytes()) for name in names)
                and removed.name.encode() not in content
            )
        )


@pytest.mark.parametrize(
    ("backup_time", "keeps_file"),
    [("never", True), ("before", True), ("between", True), ("before", False), ("between", False)],
)
def test_group_is_restored_after_most_founders_were_replaced(group, backup_time, keeps_file):  # noqa: F811
    first, second, third = group.sort_by_role()
    first.call("put_value", "key", 1)

    def create_backup():
        # Both followers can commit an entry before the leader has written it.
        first.call("check_progress", 10)
        first.stop()
        directory = first.back_up_disk()
        first.start()
        first.call("put_value", "later", 1)
        return directory

    backup_directory = create_backup() if backup_time == "before" else None
    fourth = replace_replica(group, third, first)
    backup_directory = create_backup() if backup_time == "between" else backup_directory
    replicas = [first, fourth, replace_replica(group, second, first)]
    wait_for_records(replicas, second)
    group.stop()
    if not keeps_file:
        get_membership_path(first).unlink()
    for replica in replicas:
        replica.replace_disk(backup_directory if replica is first else None)
        replica.delete_witness()
        replica.start()
    for replica in replicas:
        wait_until(lambda replica=replica: "node vouch" in replica.call("get_status")["detail"])
    # Without its file the copied disk looks rebooted, so one vouched replica completes a majority.
    for replica in replicas[1 : 3 if keeps_file else 2]:
        replica.call("vouch", "operator")
    for replica in replicas:
        replica.wait_until_active()
    expected_value = 1 if backup_directory else None
    for _ in range(2):
        for replica in replicas:
            replica.call("put_value", replica.name, 1)
            assert replica.call("get_value", "key") == expected_value
            assert replica.get_addresses().keys() == {item.name for item in replicas}
        group.stop()
        for replica in replicas:
            replica.start()
        for replica in replicas:
            replica.wait_until_active()


@pytest.mark.parametrize("is_removed", [False, True])
def test_one_current_file_prevents_the_election_of_an_uninformed_voter(group, is_removed):  # noqa: F811
    first, second, third = founders = group.sort_by_role()
    first.call("put_value", "earlier", 1)
    second.stop()
    backup_directory = second.back_up_disk()
    second.start()
    first.call("put_value", "earlier", 2)
    third.call("get_value", "earlier")
    group.stop()
    joiner = grow_group(group, [first, second])
    if is_removed:
        first.call("remove_member", third.name)
        wait_for_records([first, second, joiner], third)
    path = get_membership_path(first)
    wait_until(lambda: path.exists() and joiner.name.encode() in path.read_bytes())
    group.stop()
    first.replace_disk()
    second.replace_disk(backup_directory)
    get_membership_path(second).unlink(missing_ok=True)
    for replica in founders:
        replica.delete_witness()
        replica.start()
    # An election would take 1.3 s and a round of votes.
    time.sleep(4)
    assert [replica.call("get_status")["leader"] for replica in founders] == [None] * 3
    if is_removed:
        third.stop()
    joiner.start()
    joiner.wait_until_active()
    assert joiner.call("get_value", "key") == 1


def test_file_of_a_discarded_epoch_makes_no_disk_stale(tmp_path):
    witness = MembershipWitness(tmp_path / "hub-1.membership")
    membership = Membership(9, (Member("hub-1", "a:1", "a:2"),))
    term = compute_first_term(0, 2000, EpochCause.RESTART, 1)
    asyncio.run(witness.write_position(Position(9, term), membership))
    for unix_time, is_stale in ((1000, True), (3000, False)):
        stored = mock.Mock(snapshot=SnapshotInfo())
        stored.log.lacks_position.return_value = True
        term = compute_first_term(0, unix_time, EpochCause.RESTORE, 1)
        stored.log.get_last_position.return_value = Position(20, term)
        assert witness.is_disk_stale(stored) is is_stale


def test_vouch_for_an_intact_minority_is_refused_where_it_requires_a_loss(group):  # noqa: F811
    first, *_ = group.sort_by_role()
    first.call("put_value", "key", 1)
    group.stop()
    first.delete_witness()
    first.start()
    with pytest.raises(ConflictError, match="shows no loss"):
        first.call("vouch", "operator", True)


def test_vouch_for_an_intact_majority_is_refused_where_it_requires_a_loss(group):  # noqa: F811
    first, second, absent = group.sort_by_role()
    first.call("put_value", "key", 1)
    second.call("get_value", "key")
    group.stop()
    for replica in (first, second):
        replica.delete_witness()
        replica.start()
    wait_until(lambda: f"reconnect {absent.name}." in first.call("get_status")["detail"])
    with pytest.raises(ConflictError, match=f"shows no loss.*{absent.name} instead"):
        first.call("vouch", "operator", True)
    absent.replace_disk()
    absent.start()
    first.wait_until_active()
    assert first.call("get_value", "key") == 1


def test_removed_machine_that_still_runs_takes_no_part_in_a_restore(group):  # noqa: F811
    first, second, removed = group.sort_by_role()
    first.call("put_value", "key", 1)
    removed.call("get_value", "key")
    removed.stop()
    replicas = [first, second, replace_replica(group, removed, first)]
    wait_for_records(replicas, removed)
    group.stop()
    removed.start()
    for replica in replicas:
        replica.replace_disk()
        replica.delete_witness()
        replica.start()
    for replica in replicas:
        wait_until(lambda replica=replica: "node vouch" in replica.call("get_status")["detail"])
    for replica in replicas[:2]:
        replica.call("vouch", "operator")
    for replica in replicas:
        replica.wait_until_active()
    first.call("put_value", "later", 1)
    assert first.get_addresses().keys() == {item.name for item in replicas}


def test_empty_replacement_of_a_joined_replica_announces_its_new_address(group):  # noqa: F811
    first, second, third = group.sort_by_role()
    joiner = replace_replica(group, third, first)
    first.call("put_value", "key", 1)
    wait_for_records([first, second, joiner], third)
    group.stop()
    [address] = choose_addresses(1)
    members = [first.config.get_own_member(), second.config.get_own_member()]
    members.append(Member(joiner.name, address, address))
    joiner.config = msgspec.structs.replace(joiner.config, members=members)
    joiner.replace_disk()
    get_membership_path(joiner).unlink()
    for replica in (first, second, joiner):
        replica.delete_witness()
        replica.start()
    joiner.wait_until_active()
    assert joiner.call("get_value", "key") == 1
