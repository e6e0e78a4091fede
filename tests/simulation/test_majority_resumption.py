"""A group whose state has an external copy resumes after a power loss without every voter."""

from unittest import mock

import pytest

from riverbend.consensus.epochs import is_history_lost
from riverbend.consensus.status import describe_problem
from riverbend.consensus.timing import ABSENT_VOTER_TIMEOUT_SECONDS
from tests.consensus.key_value import KeyValueStore
from tests.simulation.scenario import Scenario


@pytest.fixture(autouse=True)
def declare_external_copy(monkeypatch):
    monkeypatch.setattr(KeyValueStore, "has_external_copy", True, raising=False)


def cut_power(scenario):
    for replica in scenario.replicas:
        replica.lose_power()


def start_replicas(replicas):
    for replica in replicas:
        replica.start()


@pytest.mark.parametrize(("member_count", "absent_count"), [(3, 1), (4, 1), (5, 1), (5, 2)])
def test_rebooted_majority_resumes_in_a_new_epoch_and_loses_nothing(member_count, absent_count):
    scenario = Scenario(member_count)
    leader, epoch = scenario.replicas[0], scenario.replicas[0].node.core.epoch
    scenario.split_network(scenario.replicas[: member_count // 2 + 1])
    key = scenario.commit_write(leader)
    cut_power(scenario)
    scenario.network.heal()
    start_replicas(scenario.replicas[absent_count:])
    scenario.run_for(ABSENT_VOTER_TIMEOUT_SECONDS - 1)
    assert scenario.group.find_leader() is None
    assert f"waits 10 s for {leader.name[:4]}" in describe_problem(scenario.replicas[-1].node.core)
    scenario.wait_until(scenario.group.find_leader)
    successor = scenario.group.find_leader()
    assert successor.state_machine.get_value(key) is not None
    assert successor.node.core.epoch > epoch
    assert not is_history_lost(successor.node.core.term)
    scenario.commit_write(successor)
    scenario.finish()


def test_reboot_of_a_follower_while_the_other_is_down_stops_the_group_only_briefly():
    scenario = Scenario(3)
    leader, rebooted, absent = scenario.replicas
    absent.lose_power()
    scenario.commit_write(leader)
    rebooted.lose_power()
    rebooted.start()
    scenario.wait_until(lambda: rebooted.is_active and scenario.group.find_leader())
    scenario.commit_write(rebooted)
    scenario.finish()


@pytest.mark.parametrize("loss", ["empty", "restored", "witnessed"])
def test_disk_with_a_known_loss_completes_no_majority(loss):
    scenario = Scenario(3)
    leader, lost, lagging = scenario.replicas
    backup = lost.disk.copy()
    backup.is_restored = loss == "restored"
    lagging.lose_power()
    scenario.commit_write(leader)
    leader.lose_power()
    if loss != "witnessed":
        lost.lose_power()
    lost.replace_disk(None if loss == "empty" else backup)
    start_replicas([lost, lagging])
    scenario.run_for(3 * ABSENT_VOTER_TIMEOUT_SECONDS)
    assert scenario.group.find_leader() is None
    assert f"Start or reconnect {leader.name}" in describe_problem(lagging.node.core)
    scenario.finish()


def test_majority_of_empty_disks_founds_no_group():
    scenario = Scenario(3)
    cut_power(scenario)
    for replica in scenario.replicas[1:]:
        replica.replace_disk()
    start_replicas(scenario.replicas[1:])
    scenario.run_for(3 * ABSENT_VOTER_TIMEOUT_SECONDS)
    assert scenario.group.find_leader() is None


def test_silent_rollback_in_the_majority_is_announced_as_an_epoch(monkeypatch):
    scenario = Scenario(3)
    # The checker knows only one history, and this scenario loses one deliberately.
    scenario.group.checker.observe_flush = scenario.group.checker.observe_recovery = mock.Mock()
    leader, rolled_back, lagging = scenario.replicas
    image = rolled_back.disk.copy()
    lagging.lose_power()
    key = scenario.commit_write(leader)
    cut_power(scenario)
    rolled_back.replace_disk(image)
    begin_epoch = mock.Mock()
    monkeypatch.setattr(KeyValueStore, "begin_epoch", begin_epoch, raising=False)
    start_replicas([rolled_back, lagging])
    scenario.wait_until(scenario.group.find_leader)
    scenario.run_for(1)
    assert scenario.group.find_leader().state_machine.get_value(key) is None
    # Each of the two replicas applies the founding epoch, and the new one.
    assert begin_epoch.call_count == 4
