"""On real processes: a restore after replaced machines, and a vouch that is not needed."""

import pytest

from riverbend.system.errors import ConflictError
from tests.consensus.process_group import wait_until
from tests.consensus.test_membership_witness import get_membership_path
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


@pytest.mark.parametrize("backup_time", ["never", "before", "between"])
def test_group_is_restored_after_most_founders_were_replaced(group, backup_time):  # noqa: F811
    first, second, third = group.sort_by_role()
    first.call("put_value", "key", 1)

    def create_backup():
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
    for replica in replicas:
        replica.replace_disk(backup_directory if replica is first else None)
        replica.delete_witness()
        replica.start()
    for replica in replicas:
        wait_until(lambda replica=replica: "node vouch" in replica.call("get_status")["detail"])
    for replica in replicas[1:]:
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
