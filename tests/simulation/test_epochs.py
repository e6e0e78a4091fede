"""The epoch rises exactly when a group cannot prove that it has lost no entry."""

import pytest

from tests.simulation.scenario import Scenario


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
