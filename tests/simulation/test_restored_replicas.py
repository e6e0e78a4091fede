"""A replica stops before its restored group has activated it, and its disk is still RESTORED."""

import pytest

from riverbend.consensus.records import DiskStatus
from tests.simulation.network_scenario import OWNER, open_scenario


@pytest.mark.parametrize(
    ("is_activated", "is_disk_replaced", "is_restored_again"),
    [(True, True, False), (False, False, False), (False, True, False), (False, True, True)],
)
def test_only_a_second_lost_majority_after_a_restore_stops_a_hospital(
    is_activated, is_disk_replaced, is_restored_again
):
    with open_scenario(1) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        scenario.checker.is_hub_healthy = False
        deployment.restore_backup(OWNER, deployment.create_backup(OWNER))
        replicas = scenario.list_replicas()
        assert len(replicas) == 3
        assert simulation.run_until(lambda: any(item.node.core.leadership for item in replicas), 20)
        absent, faulty, _ = sorted(replicas, key=lambda item: bool(item.node.core.leadership))
        if is_activated:
            simulation.run_for(5)
        expected_status = DiskStatus.ACTIVE if is_activated else DiskStatus.RESTORED
        assert absent.node.core.disk_status is expected_status
        absent.lose_power()
        simulation.run_for(15)
        assert not scenario.get_budget().needs_confirmation

        hub_replicas = scenario.list_replicas("hub")
        for replica in (faulty, *hub_replicas):
            replica.lose_power()
        if is_disk_replaced:
            faulty.replace_disk()
        if is_restored_again:
            absent.disk.is_restored = True
            scenario.checker.observe_loss(OWNER, "restore")
        # The hospital's session ends before the hub returns.
        simulation.run_for(5)
        for replica in (absent, faulty, *hub_replicas):
            replica.start()
        simulation.run_for(15)
        assert scenario.get_budget().needs_confirmation == is_restored_again


def test_an_empty_disk_that_has_voted_counts_toward_no_second_lost_majority():
    with open_scenario(1) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        scenario.checker.is_hub_healthy = False
        deployment.restore_backup(OWNER, deployment.create_backup(OWNER))
        absent, *others = scenario.list_replicas()
        absent.replace_disk()
        absent.start()
        assert simulation.run_until(lambda: any(item.node.core.leadership for item in others), 20)
        assert absent.node.core.disk_status is DiskStatus.STALE
        absent.lose_power()
        simulation.run_for(15)
        others[0].lose_power()
        others[0].replace_disk()
        for replica in (absent, others[0]):
            replica.start()
        simulation.run_for(15)
        assert absent.node.core.disk_status is DiskStatus.ACTIVE
        assert not scenario.get_budget().needs_confirmation
