"""Runs survive the death of a leader."""

import pytest

from tests.faults.scenario import RUNS_PER_SECOND, run_scenario


@pytest.mark.timed
async def test_every_run_completes_when_a_hospital_and_then_the_hub_lose_their_leader(tmp_path):
    async with run_scenario(tmp_path, hospital_count=3, deadline_seconds=30) as scenario:
        faults = scenario.faults
        async with scenario.workload.generate_load(RUNS_PER_SECOND) as request_id:
            for group in ("hospital-01", "hub"):
                leader = await faults.find_leader(group)
                burst = scenario.workload.start_task(scenario.complete_runs(request_id, 100))
                await scenario.wait_for_claims("hospital-01", 10)
                await faults.kill(leader)
                await burst
                await scenario.complete_runs(request_id)
    scenario.assert_runs_are_complete()
