"""A replica stops before its restored group has activated it, so its disk stays RESTORED."""

import pytest

from riverbend.consensus.records import DiskStatus
from tests.simulation.network_scenario import (
    OWNER,
    KnownIssueError,
    mark_known_issue,
    open_scenario,
)

_COUNTED_TWICE = mark_known_issue("a RESTORED disk counts toward a second lost majority")


@pytest.mark.parametrize(
    ("is_activated", "is_disk_replaced"),
    [(True, True), (False, False), pytest.param(False, True, marks=_COUNTED_TWICE)],
)
def test_a_fault_of_one_replica_after_a_restore_stops_no_hospital(is_activated, is_disk_replaced):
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
        # The hospital's session ends before the hub returns.
        simulation.run_for(5)
        for replica in (absent, faulty, *hub_replicas):
            replica.start()
        try:
            simulation.run_for(15)
        except AssertionError as error:
            if "a power loss has stopped a hospital" not in str(error):
                raise
            raise KnownIssueError(str(error)) from error
        assert not scenario.get_budget().needs_confirmation
