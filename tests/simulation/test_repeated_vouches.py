"""The voter with the newest backup fails after an operator has vouched for another."""

import pytest

from riverbend.consensus.raft_state import DivergedError
from riverbend.consensus.status import describe_problem
from riverbend.system.errors import ConflictError
from tests.simulation.test_lost_histories import (
    copy_disks,
    create_unchecked_scenario,
    has_key,
    restore_disks,
    vouch_for,
)


def restore_group():
    """Return a scenario with three stale disks, and a key that only the first one has."""
    scenario = create_unchecked_scenario()
    newest = scenario.replicas[0]
    backups, keys = {}, []
    for replicas in (scenario.replicas[1:], [newest]):
        backups |= copy_disks(replicas)
        keys.append(scenario.commit_write(newest))
        scenario.run_for(0.1)
    restore_disks(backups, is_rebooted=False)
    scenario.run_for(5)
    return scenario, keys[0]


@pytest.mark.parametrize("prior_vouch_count", [1, 2])
def test_vouch_ends_the_wait_for_a_failed_voter(prior_vouch_count):
    scenario, _ = restore_group()
    newest, *others = scenario.replicas
    for replica in others[:prior_vouch_count]:
        vouch_for(replica)
    newest.crash()
    scenario.run_for(10)
    assert scenario.group.find_leader() is None
    vouch_for(others[1])
    scenario.wait_until(scenario.group.find_leader)
    scenario.commit_write(others[0])
    for replica in others:
        with pytest.raises(ConflictError, match="already recovered"):
            vouch_for(replica)
    newest.start()
    with pytest.raises(DivergedError):
        scenario.run_for(5)


def test_vouch_does_not_abandon_a_voter_that_has_returned_since():
    scenario, key = restore_group()
    newest, second, third = scenario.replicas
    newest.crash()
    scenario.run_for(10)
    vouch_for(second)
    scenario.run_for(1)
    scenario.network.should_hold = lambda _, receiver, __: receiver == newest.name
    newest.start()
    scenario.run_for(2)
    vouch_for(third)
    newest.crash()
    scenario.stop_holding()
    scenario.run_for(10)
    assert scenario.group.find_leader() is None
    assert "node vouch" in describe_problem(third.node.core)
    newest.start()
    scenario.wait_until(lambda: has_key(second, key))


@pytest.mark.parametrize("is_first_vouch_informed", [False, True])
def test_vouch_awaits_a_voter_that_only_the_operator_has_heard(is_first_vouch_informed):
    scenario = create_unchecked_scenario()
    leader, second, third = scenario.replicas
    key = scenario.commit_write(leader)
    scenario.split_network([second, third])
    restore_disks(dict.fromkeys([second, third]), is_rebooted=False)
    scenario.run_for(5)
    second.run_event(second.node.core.vouch, [leader.name] * is_first_vouch_informed)
    scenario.run_for(1)
    third.run_event(third.node.core.vouch, [leader.name, second.name])
    scenario.run_for(5)
    assert scenario.group.find_leader() is None
    scenario.network.heal()
    scenario.wait_until(lambda: has_key(third, key))


@pytest.mark.parametrize("is_given_up", [False, True])
def test_a_restart_after_a_vouch_gives_up_no_voter(is_given_up):
    scenario = create_unchecked_scenario()
    leader, second, third = scenario.replicas
    key = scenario.commit_write(leader)
    scenario.split_network([second, third])
    restore_disks(dict.fromkeys([second, third]), is_rebooted=False)
    scenario.run_for(5)
    for replica in (second, third):
        names = [item.name for item in scenario.replicas if item is not replica]
        replica.run_event(replica.node.core.vouch, names)
        scenario.run_for(1)
    for replica in (second, third):
        replica.crash()
        replica.start()
        scenario.run_for(5)
    assert scenario.group.find_leader() is None
    if is_given_up:
        second.node.check_vouch()
        second.run_event(second.node.core.vouch, [third.name])
        scenario.wait_until(scenario.group.find_leader)
    else:
        scenario.network.heal()
        scenario.wait_until(lambda: has_key(third, key))
