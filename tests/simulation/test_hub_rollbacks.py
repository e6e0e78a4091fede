"""The hub's machines return to images, which `node restore` has not marked."""

import pytest

from riverbend import NotFoundError
from riverbend.protocol.hub_calls import GetRunStatus
from tests.simulation.hub_loss_campaign import HubLossChecker, HubLossWorkload
from tests.simulation.test_envelope_scenarios import DATASET, open_scenario

_STALE_READ = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without a hospital, it looks like a power loss"
)


@pytest.mark.parametrize("pause_seconds", [1.5, pytest.param(20, marks=_STALE_READ)])
def test_a_read_after_a_rollback_finds_a_later_result(pause_seconds):
    with open_scenario(0, HubLossChecker, HubLossWorkload) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        backup = deployment.create_backup("hub")
        run_id = scenario.workload.start_run((DATASET,), 30_000)
        simulation.run_for(5)

        async def read_run_state():
            researcher, call = scenario.workload._runs[-1][0], GetRunStatus(run_id)
            try:
                return (await scenario.workload._call_for_run(researcher, run_id, call)).state
            except NotFoundError:
                return None

        assert scenario.run_task(read_run_state()) == "complete"
        for owner in deployment.owners:
            for replica in deployment.groups[owner].replicas.values():
                replica.pause()
                simulation.schedule(pause_seconds, replica.resume)
        deployment.restore_backup("hub", backup, is_marked=False)
        assert scenario.run_task(read_run_state()) == "complete"
