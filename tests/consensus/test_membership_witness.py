"""NAME.membership on real processes: a group grows while one founder is down."""

import contextlib
from pathlib import Path

import pytest

from riverbend.system.errors import ConflictError
from tests.consensus.process_group import wait_until
from tests.consensus.test_replica_processes import check_agreement, check_wait_for_joiner, group  # noqa: F401

UNCOMMITTED_ENTRY_COUNT = 40


def get_membership_path(replica):
    return Path(replica.config.certificate).with_suffix(".membership")


def block_membership_writes(replica):
    """Create a directory at the temporary path, which fails writes also for root. Return it."""
    path = get_membership_path(replica)
    directory = path.with_name(f".{path.name}.tmp")
    directory.mkdir()
    return directory


def grow_group(process_group, founders):
    for replica in founders:
        replica.start()
    joiner, member = process_group.start_joining_replica()
    assert joiner.get_role() == "joining"
    founders[0].call("add_member", member)
    founders[0].call("put_value", "key", 1)
    return joiner


def try_addition(replica, member):
    """The leader learns of a repair only with a later heartbeat."""
    with contextlib.suppress(ConflictError):
        replica.call("add_member", member)
        return True


def check_no_leader_after_rollback(process_group, founders, backup_directory, joiner):
    """Reboot the founders with an old, an empty and an intact disk."""
    process_group.stop()
    founders[0].replace_disk(backup_directory)
    founders[1].replace_disk()
    for replica in founders:
        replica.delete_witness()
        replica.start()
    check_wait_for_joiner(founders, joiner)


def test_uncommitted_entries_do_not_hide_an_old_disk(group):  # noqa: F811
    first, second, third = founders = group.sort_by_role()
    first.call("append_unsent_entries", UNCOMMITTED_ENTRY_COUNT)
    group.stop()
    backup_directory = first.back_up_disk()
    for replica in (second, third):
        replica.start()
    second.call("put_value", "earlier", 1)
    group.stop()
    joiner = grow_group(group, [first, second])
    wait_until(get_membership_path(first).exists)
    check_no_leader_after_rollback(group, founders, backup_directory, joiner)
    joiner.start()
    check_agreement(group, 2)


@pytest.mark.parametrize("blocked_index", [0, 1])
def test_failed_membership_write_does_not_hide_an_old_disk(group, blocked_index):  # noqa: F811
    founders = group.sort_by_role()
    group.stop()
    backup_directories = {replica.name: replica.back_up_disk() for replica in founders}
    for replica in founders[:2]:
        replica.start()
    wait_until(lambda: any(replica.get_role() == "leader" for replica in founders[:2]))
    running = sorted(founders[:2], key=lambda replica: replica.get_role() != "leader")
    blocked, other = running[blocked_index], running[1 - blocked_index]
    blocking_directory = block_membership_writes(blocked)
    joiner, member = group.start_joining_replica()
    assert joiner.get_role() == "joining"
    with pytest.raises(ConflictError, match=f"{blocked.name} cannot store NAME.membership"):
        other.call("add_member", member)
    assert joiner.name not in other.get_addresses()
    assert str(get_membership_path(blocked)) in blocked.call("get_membership_problem")
    blocking_directory.rmdir()
    wait_until(lambda: not blocked.call("get_membership_problem"))
    wait_until(lambda: try_addition(other, member))
    other.call("put_value", "key", 1)
    replicas = [blocked, other, founders[2]]
    check_no_leader_after_rollback(group, replicas, backup_directories[blocked.name], joiner)
