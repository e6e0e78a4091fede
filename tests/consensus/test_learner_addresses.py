"""A learner's connection to its group after every address has changed."""

from msgspec import convert, to_builtins
from msgspec.structs import replace

from riverbend.deploy.addresses import choose_addresses
from riverbend.system.configuration import Member
from tests.consensus import test_replica_processes
from tests.consensus.process_group import wait_until

group = test_replica_processes.group


def move_group_with_learner(group, lists_voters):
    """Add a learner, restart all replicas at new addresses, and return those by name."""
    leader = group.sort_by_role()[0]
    learner, member = group.start_joining_replica()
    assert learner.get_role() == "joining"
    leader.call("add_member", to_builtins(replace(convert(member, Member), is_learner=True)))
    addresses = dict(zip((item.name for item in group.replicas), choose_addresses(4), strict=True))
    *voters, own_member = (Member(name, address, address) for name, address in addresses.items())
    learner_members = [*voters, own_member] if lists_voters else [own_member]
    group.stop()
    for replica in group.replicas:
        members = learner_members if replica is learner else voters
        replica.config = replace(replica.config, members=members)
        replica.start()
    group.sort_by_role()
    return addresses


def test_learner_that_lists_every_member_follows_an_address_change(group):
    addresses = move_group_with_learner(group, lists_voters=True)
    wait_until(lambda: all(item.get_addresses() == addresses for item in group.replicas))
    group.replicas[0].call("put_value", "key", 1)
    assert len(group.replicas[-1].call("get_rows")) == 1


def test_learner_that_lists_only_itself_names_the_repair_of_an_address_change(group):
    addresses = move_group_with_learner(group, lists_voters=False)
    learner = group.replicas[-1]
    wait_until(lambda: "add the voters to `members`" in learner.call("get_status")["detail"])
    learner.stop()
    members = [*group.replicas[0].config.members, *learner.config.members]
    learner.config = replace(learner.config, members=members)
    learner.start()
    wait_until(lambda: learner.get_addresses() == addresses)
    wait_until(lambda: not learner.call("get_status")["detail"])
