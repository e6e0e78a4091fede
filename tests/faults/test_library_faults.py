"""Catalogs, requests of all researchers and exhausted paced limits, while leaders fail."""

import asyncio
import functools
from decimal import Decimal

from msgspec.structs import replace

from tests.faults.scenario import run_scenario
from tests.faults.test_disk_rollbacks import create_backups, restore_hospital
from tests.faults.workload import retry_call


async def test_catalogs_and_library_requests_break_no_promise_under_faults(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, faults, recorder = scenario.workload, scenario.faults, scenario.recorder
        author, colleague, *_ = researchers = recorder.researchers
        first_dataset, second_dataset = scenario.datasets
        await recorder.set_budget(first_dataset, 1000, library_cap="1.5")
        catalog_id = await workload.integrate_request(collaborators=[], catalog=True)
        library_id = await workload.integrate_request(max_runs=5, collaborators="all")
        other_id, backup_paths = await workload.integrate_request(), await create_backups(faults)
        await workload.submit_run(workload.plan_run(catalog_id, researcher=colleague))

        async def read_catalog(name):
            return await retry_call(functools.partial(recorder.read_catalog, name, catalog_id))

        async def execute_run(request_id, name):
            await workload.execute_run(run := workload.plan_run(request_id, researcher=name))
            reader = colleague if name == author else author
            await retry_call(functools.partial(recorder.read_foreign_run, reader, run))
            await read_catalog(reader)

        for fault in ("kill", "pause", "restore"):
            runs = [(catalog_id, author), *((library_id, name) for name in researchers * 2)]
            burst = asyncio.gather(*(execute_run(*run) for run in runs))
            await scenario.wait_for_claims("hospital-02")
            if fault == "kill":
                await faults.kill(await faults.find_leader("hub"))
            elif fault == "pause":
                faults.pause(await faults.find_leader("hospital-01"))
            else:
                await restore_hospital(scenario, backup_paths, other_id, is_rebooted=True)
            await burst
            await faults.repair_all()
        await workload.decide_request(catalog_id, "revoke", second_dataset)
        await faults.kill(await faults.find_leader("hub"))
        for read in await asyncio.gather(*map(read_catalog, researchers)):
            assert read.view.excluded == {"hospital-02": "revoked"}
    assert scenario.report.counts["Exclusion library_cap"] == 2 * len(researchers)
    assert scenario.report.counts["RunSubmission ConflictError"] == len(researchers)


async def test_only_the_researcher_at_her_paced_limit_is_declined(tmp_path):
    async with run_scenario(tmp_path, epsilon="1", budget=10**6) as scenario:
        workload, recorder = scenario.workload, scenario.recorder
        author, colleague, *_ = recorder.researchers
        dataset = scenario.datasets[0]
        await recorder.set_budget(dataset, 10**6, paced_share="0.001")
        budget = await recorder.get_client(recorder.get_data_owner(dataset)).get_budget(dataset)
        epsilon = round(budget.paced_run_limit * Decimal("0.6"), 9)
        request_id = await workload.integrate_request(paced=True, epsilon=epsilon)

        async def execute_run(name):
            run = workload.plan_run(request_id, researcher=name)
            return await workload.execute_run(replace(run, epsilon=epsilon))

        # The daily cap allows 83 such runs.
        operations = await asyncio.gather(*map(execute_run, [author] * 90))
        operations.append(await execute_run(author))
        assert (await execute_run(colleague)).view.state == "complete"
    assert "pace_limit" in operations[-1].message
