"""After a power loss, a majority resumes only with every voter or on an operator's word."""

import pytest

from riverbend.consensus.epochs import is_history_lost
from riverbend.consensus.status import describe_problem
from tests.simulation.fakes import SNAPSHOT_IDS
from tests.simulation.network_scenario import OWNER, open_scenario
from tests.simulation.scenario import Scenario

ABSENCE_SECONDS = 30


def cut_power(scenario):
    for replica in scenario.replicas:
        replica.lose_power()


def start_replicas(replicas):
    for replica in replicas:
        replica.start()


@pytest.mark.parametrize(("member_count", "absent_count"), [(3, 1), (4, 1), (5, 1), (5, 2)])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_rebooted_majority_resumes_with_all_voters_and_loses_nothing(
    member_count, absent_count, is_replaced
):
    scenario = Scenario(member_count)
    leader, epoch = scenario.replicas[0], scenario.replicas[0].node.core.epoch
    scenario.split_network(scenario.replicas[: member_count // 2 + 1])
    key = scenario.commit_write(leader)
    cut_power(scenario)
    scenario.network.heal()
    start_replicas(scenario.replicas[absent_count:])
    scenario.run_for(ABSENCE_SECONDS)
    assert scenario.group.find_leader() is None
    assert "Start or reconnect" in describe_problem(scenario.replicas[-1].node.core)
    for replica in scenario.replicas[:absent_count]:
        if is_replaced:
            replica.replace_disk()
        replica.start()
    scenario.wait_until(scenario.group.find_leader)
    successor = scenario.group.find_leader()
    assert successor.state_machine.get_value(key) is not None
    assert successor.node.core.epoch > epoch
    assert not is_history_lost(successor.node.core.term)
    scenario.commit_write(successor)
    scenario.finish()


def test_reboot_of_a_follower_while_the_other_is_down_stops_the_group_until_that_returns():
    scenario = Scenario(3)
    leader, rebooted, absent = scenario.replicas
    absent.lose_power()
    scenario.commit_write(leader)
    rebooted.lose_power()
    rebooted.start()
    scenario.run_for(ABSENCE_SECONDS)
    assert not rebooted.is_active
    absent.start()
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
    scenario.run_for(ABSENCE_SECONDS)
    assert scenario.group.find_leader() is None
    assert f"Start or reconnect {leader.name}" in describe_problem(lagging.node.core)
    scenario.finish()


def test_majority_of_empty_disks_founds_no_group():
    scenario = Scenario(3)
    cut_power(scenario)
    for replica in scenario.replicas[1:]:
        replica.replace_disk()
    start_replicas(scenario.replicas[1:])
    scenario.run_for(ABSENCE_SECONDS)
    assert scenario.group.find_leader() is None


def test_silent_rollback_in_a_hospitals_majority_loses_no_commit():
    with open_scenario(1) as scenario:
        group = scenario.deployment.groups[OWNER]
        group.wait_until_converged()
        holder, rolled_back, lagging = sorted(group.get_members(), key=lambda r: not r.is_leader)
        image = rolled_back.disk.copy()
        lagging.lose_power()
        assert scenario.import_rows(SNAPSHOT_IDS[1])
        holder.lose_power()
        rolled_back.lose_power()
        rolled_back.replace_disk(image)
        start_replicas([rolled_back, lagging])
        scenario.simulation.run_for(ABSENCE_SECONDS)
        assert group.find_leader() is None
        holder.start()
        group.wait_until_converged()
        for node in scenario.deployment.list_nodes(OWNER):
            [entry] = node.state.governance.datasets.values()
            assert entry.snapshot_id == SNAPSHOT_IDS[1]
