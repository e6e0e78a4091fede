"""The hub loses every disk without a backup, and any group returns to any backup, under load."""

import asyncio

from riverbend.system.configuration import HUB_GROUP
from tests.faults.injector import wait_until
from tests.faults.restore_soak import (
    Backup,
    back_up_group,
    restore_group,
    run_network_restore_soak,
    run_restore_scenario,
)
from tests.faults.scenario import RUNS_PER_SECOND
from tests.faults.stored_closures import (
    CLOSURE_TIMEOUT_SECONDS,
    build_status_call,
    is_closure_stored,
)

ABSENT = "hospital-03"


async def wait_for_closures(scenario, runs):
    get_client = scenario.recorder.get_client
    calls = (get_client(run.researcher).call_hub(build_status_call(run.id)) for run in runs)
    statuses = await asyncio.gather(*calls)

    def are_stored():
        statuses[:] = [item for item in statuses if not is_closure_stored(scenario.cluster, item)]
        return not statuses

    await wait_until(are_stored, "stored closure of each run", CLOSURE_TIMEOUT_SECONDS)


async def test_the_hospitals_rebuild_an_erased_hub_and_an_absent_one_blocks_only_its_work(tmp_path):
    async with run_restore_scenario(tmp_path, seed=0) as scenario:
        workload, faults = scenario.workload, scenario.faults
        hub_names, present_datasets = faults.list_nodes(HUB_GROUP), scenario.datasets[:2]
        async with workload.generate_load(RUNS_PER_SECOND, has_races=True) as request_id:
            for _ in range(2):
                # ABSENT could hold runs of request_id that have used its max_runs.
                present_request_id = await workload.integrate_request(present_datasets)
                present_runs = await scenario.complete_runs(request_id, 20, present_datasets)
                other_runs = await scenario.complete_runs(request_id, 20)
                await wait_for_closures(scenario, [*present_runs, *other_runs])
                await faults.kill(*hub_names)
                faults.pause(*faults.list_nodes(ABSENT))
                await restore_group(faults, Backup(HUB_GROUP))
                # No researcher has returned these.
                await workload.read_hub_results(present_runs)
                await scenario.complete_runs(present_request_id, datasets=present_datasets)
                new_request_id = await workload.integrate_request(present_datasets)
                await scenario.complete_runs(new_request_id, datasets=present_datasets)
                await faults.repair_all()
                await workload.read_hub_results(other_runs)
    assert not scenario.report.counts["Double loss"]


async def test_restores_of_one_group_at_a_time_lose_no_record(tmp_path):
    report = await run_network_restore_soak(tmp_path, 0, 40, RUNS_PER_SECOND, may_overlap=False)
    assert report.counts["Debit recovered"] and not report.counts["Double loss"]


async def test_overlapping_restores_change_no_result_and_stop_each_hospital_that_lost_records(
    tmp_path,
):
    report = await run_network_restore_soak(tmp_path, 0, 40, RUNS_PER_SECOND)
    assert report.counts["Double loss"] and report.counts["Exclusion budget_unconfirmed"]


async def test_a_double_loss_releases_no_more_than_the_budget(tmp_path):
    async with run_restore_scenario(
        tmp_path, 0, hospital_count=1, deadline_seconds=120
    ) as scenario:
        workload, faults, recorder = scenario.workload, scenario.faults, scenario.recorder
        (dataset,), (hospital,) = scenario.datasets, scenario.cluster.hospitals
        await recorder.set_budget(dataset, 20 * workload.epsilon)
        request_id = await workload.integrate_request()

        async def count_releases(run_count):
            runs = [workload.plan_run(request_id) for _ in range(run_count)]
            operations = await asyncio.gather(*map(workload.execute_run, runs))
            return sum(len(item.view.result.partials) for item in operations)

        backups = [await back_up_group(scenario, group) for group in (HUB_GROUP, hospital)]
        assert await count_releases(12) == 12
        await faults.kill(*faults.configs)
        for backup in backups:
            await restore_group(faults, backup)
        await faults.repair_all()
        assert await count_releases(20) == 0
        name = recorder.get_data_owner(dataset)
        operator = recorder.get_client(f"{hospital}-operator")
        await operator.add_data_owner(scenario.cluster.directory / f"keys/{name}.pem")
        await recorder.get_client(name).confirm_budget(dataset, 8 * workload.epsilon)
        await workload.decide_request(request_id, "approve", dataset)
        assert await count_releases(20) == 8
