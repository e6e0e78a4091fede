"""The second failure at scale: an owner crashes with queued runs. Also crashed workers."""

import asyncio

import pytest

from riverbend.model.epsilon import parse_epsilon
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario

QUEUED_RUN_COUNT = 400
# Keeps each claim unsettled for long enough that the crash falls between the two.
SYNC_DELAY_SECONDS = 0.2


async def queue_runs_until_first_claim(scenario, request_id):
    faults, workload = scenario.faults, scenario.workload
    names = faults.list_nodes("hospital-01")
    links = faults.cut_links(names, faults.list_nodes("hub"))
    runs = [workload.plan_run(request_id) for _ in range(QUEUED_RUN_COUNT)]
    await asyncio.gather(*map(workload.submit_run, runs))
    for name in names:
        faults.set_disk_faults(name, sync_delay_seconds=SYNC_DELAY_SECONDS)
    leader = await faults.find_leader("hospital-01")
    faults.heal_links(links)
    await scenario.wait_for_claims("hospital-01")
    return leader, runs


@pytest.mark.parametrize("escrow_allowance", [25, 0], ids=["window", "least_window"])
async def test_crashes_with_queued_runs_leave_one_debit_and_value_per_run(
    tmp_path, escrow_allowance
):
    async with run_scenario(tmp_path) as scenario:
        workload, faults, dataset = scenario.workload, scenario.faults, scenario.datasets[0]
        names = faults.list_nodes("hospital-01")
        # Exactly enough, so that a second charge would exclude the owner from some run.
        limit = 2 * QUEUED_RUN_COUNT * workload.epsilon
        await scenario.recorder.set_budget(dataset, limit)
        await scenario.set_escrow_allowance(dataset, escrow_allowance)
        request_id = await workload.integrate_request()
        async with workload.generate_load(RUNS_PER_SECOND, scenario.datasets[1:]):
            for crashes_all_replicas in (False, True):
                leader, runs = await queue_runs_until_first_claim(scenario, request_id)
                await (faults.cut_power(*names) if crashes_all_replicas else faults.kill(leader))
                for name in names:
                    faults.set_disk_faults(name)
                if crashes_all_replicas:
                    faults.start(*names)
                await asyncio.gather(*map(workload.execute_run, runs))
                await faults.repair_all()
        budget = await scenario.read_budget(dataset)

    scenario.assert_runs_are_complete()
    assert budget.spent == budget.limit == parse_epsilon(limit)
    assert len(scenario.report.index.ledgers[dataset].holds) == 2 * QUEUED_RUN_COUNT
    assert scenario.report.counts["Claim repeated"]


async def test_crashed_workers_and_gateways_cost_no_run(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, faults = scenario.workload, scenario.faults
        async with workload.generate_load(RUNS_PER_SECOND) as request_id:
            for _ in range(3):
                burst = workload.start_task(scenario.complete_runs(request_id, 100))
                await scenario.wait_for_claims("hospital-01")
                killed_counts = {name: faults.kill_workers(name) for name in faults.configs}
                assert all(killed_counts[name] for name in faults.list_nodes("hospital-01"))
                await burst
                await faults.wait_until_ready(*faults.configs)
    scenario.assert_runs_are_complete()
