"""Hospitals that are far enough from the hub to debit early fail under load."""

import asyncio

from tests.faults.restore_soak import back_up_group, restore_group, run_restore_scenario
from tests.faults.scenario import RUNS_PER_SECOND

HOSPITAL = "hospital-01"
ROUND_TRIP_SECONDS = 0.03


async def test_a_crash_a_power_loss_and_a_restore_give_no_early_debit_a_second_value(tmp_path):
    async with run_restore_scenario(tmp_path, 0, hospital_count=1) as scenario:
        workload, faults = scenario.workload, scenario.faults
        names = faults.list_nodes(HOSPITAL)
        faults.slow_down_link(HOSPITAL, ROUND_TRIP_SECONDS)

        async def restart_leader():
            await faults.kill(leader := await faults.find_leader(HOSPITAL))
            faults.start(leader)

        async def cut_power():
            await faults.cut_power(*names)
            faults.start(*names)

        async def restore_backup():
            await faults.kill(*names)
            await restore_group(faults, backup)

        async with workload.generate_load(RUNS_PER_SECOND, has_races=True) as request_id:
            backup = await back_up_group(scenario, HOSPITAL)
            # The first restart starts a session that measures the longer round trip.
            for inject_fault in (restart_leader, restart_leader, cut_power, restore_backup):
                burst = workload.start_task(scenario.complete_runs(request_id, 60))
                await scenario.wait_for_claims(HOSPITAL, 5)
                await inject_fault()
                await burst
                await faults.wait_until_ready(*names)
                await scenario.complete_runs(request_id)
                await asyncio.sleep(1)
    assert scenario.report.counts["Debit early"] > 20
