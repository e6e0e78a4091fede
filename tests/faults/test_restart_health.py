"""What a restarted replica reports as its health."""

import asyncio

import pytest

from tests.faults.injector import RECOVERY_TIMEOUT_SECONDS
from tests.faults.scenario import run_scenario


@pytest.mark.parametrize("group", ["hospital-01", "hub"])
async def test_a_restarted_replica_is_healthy_only_after_applying_its_log(tmp_path, group):
    async with run_scenario(tmp_path, hospital_count=1) as scenario:
        faults = scenario.faults
        request_id = await scenario.workload.integrate_request()
        for _ in range(3):
            leader, follower, _ = await faults.list_leader_first(group)
            await faults.kill(follower)
            await scenario.complete_runs(request_id, 20)
            commit_index = (await faults.wait_for_status(leader)).replica.commit_index
            faults.start(follower)
            async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
                while not (status := await faults.get_status(follower)) or status.problems:
                    await asyncio.sleep(0.001)
            assert status.replica.applied_index >= commit_index
    scenario.assert_runs_are_complete()
