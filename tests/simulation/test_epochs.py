"""The epoch rises exactly when a group cannot prove that it has lost no entry."""

import pytest

from tests.consensus.key_value import KeyValueStore
from tests.simulation.scenario import Scenario
from tests.simulation.test_lost_histories import copy_disks, restore_disks


@pytest.mark.parametrize(
    ("fault", "replica_count", "starts_epoch"),
    [("crash", 3, False), ("lose_power", 1, False), ("lose_power", 2, True)],
)
def test_only_a_majority_without_witnesses_starts_an_epoch(fault, replica_count, starts_epoch):
    scenario = Scenario(3)
    earlier_epoch = scenario.replicas[0].node.core.epoch
    for replica in scenario.replicas[:replica_count]:
        getattr(replica, fault)()
    scenario.finish()
    (epoch,) = {replica.node.core.epoch for replica in scenario.replicas}
    assert (epoch > earlier_epoch) == starts_epoch


@pytest.mark.parametrize(
    ("restored_count", "empty_count", "is_history_lost"),
    [(0, 0, False), (1, 0, False), (0, 1, False), (1, 1, True), (2, 0, True), (3, 0, True)],
)
def test_state_machine_learns_of_a_lost_majority(
    monkeypatch, restored_count, empty_count, is_history_lost
):
    def begin_epoch(state_machine, is_history_lost):
        state_machine.is_history_lost = is_history_lost

    monkeypatch.setattr(KeyValueStore, "begin_epoch", begin_epoch, raising=False)
    scenario = Scenario(3)
    replicas, disks = scenario.replicas, copy_disks(scenario.replicas)
    assert not replicas[0].state_machine.is_history_lost
    for replica in replicas[:restored_count]:
        disks[replica].is_restored = True
    scenario.split_network()
    restore_disks(disks | dict.fromkeys(replicas[3 - empty_count :]), is_rebooted=True)
    scenario.run_for(1)
    for replica in replicas:
        replica.lose_power()
    scenario.finish()
    assert {replica.state_machine.is_history_lost for replica in replicas} == {is_history_lost}
