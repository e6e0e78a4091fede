"""The third failure at scale: an owner pauses in the middle of a burst."""

import asyncio
import functools
import time

import pytest

from tests.faults.injector import wait_until
from tests.faults.scenario import CORE_COUNT, RUNS_PER_SECOND, run_scenario

RUN_COUNT = 500
BURST_SECONDS = 2
DEADLINE_SECONDS = 30
PAUSED, LATE = "hospital-01", "hospital-02"


@pytest.mark.timed
async def test_a_paused_hospital_is_named_not_charged_and_stalls_nothing(tmp_path, pytestconfig):
    is_full = pytestconfig.getoption("full_faults", default=False)
    pause_seconds = 180 if is_full else DEADLINE_SECONDS + 5
    hospital_count, datasets_per_run = (40, 12) if is_full or CORE_COUNT >= 16 else (5, 3)
    async with run_scenario(
        tmp_path,
        hospital_count=hospital_count,
        deadline_seconds=DEADLINE_SECONDS,
        deadline_slack_seconds=1,
        can_cut_peers=False,
    ) as scenario:
        workload, faults, datasets = scenario.workload, scenario.faults, scenario.datasets
        request_id = await workload.integrate_request()
        await scenario.complete_runs(request_id)
        runs = [
            workload.plan_run(
                request_id,
                {datasets[0], *workload.random.sample(datasets[1:], datasets_per_run - 1)},
            )
            for _ in range(RUN_COUNT)
        ]

        async def submit_runs(batch):
            for run in batch:
                workload.start_task(workload.submit_run(run))
                await asyncio.sleep(BURST_SECONDS / RUN_COUNT)

        async with workload.generate_load(RUNS_PER_SECOND, datasets[2:5]):
            await submit_runs(runs[: RUN_COUNT // 2])
            faults.pause(*faults.list_nodes(PAUSED), *faults.list_nodes(LATE))
            paused_at = time.monotonic()
            await submit_runs(runs[RUN_COUNT // 2 :])
            # The pause grows by as much as this process was late in submitting the burst.
            resume_time = time.monotonic() - BURST_SECONDS / 2 + pause_seconds
            # At this time about half of the runs that wait for it have reached their deadline.
            await asyncio.sleep((paused_at - time.monotonic()) / 2 + DEADLINE_SECONDS)
            faults.resume(*faults.list_nodes(LATE))
            await asyncio.sleep(resume_time - time.monotonic())
            faults.resume(*faults.list_nodes(PAUSED))
            await scenario.complete_runs(request_id)

    index = scenario.report.index
    exclusions = {item for run in index.runs.values() for item in run.result.excluded.items()}
    assert exclusions == {(PAUSED, "deadline"), (LATE, "deadline")}
    for run in runs[RUN_COUNT // 2 :]:
        assert PAUSED in index.runs[run.id].result.excluded
        assert run.id not in index.ledgers[datasets[0]].holds


async def cut_off_a_claim(scenario, request_id, hospital):
    """Cut a hospital off while it syncs a hold. Return False if the cut missed that interval."""
    workload, faults, dataset = scenario.workload, scenario.faults, f"{hospital}/visits"
    names = faults.list_nodes(hospital)
    await scenario.complete_runs(request_id, 1, [dataset])
    for name in names:
        faults.set_disk_faults(name, sync_delay_seconds=0.5)
    run = workload.plan_run(request_id, [dataset], deadline_seconds=5)
    await workload.submit_run(run)
    await asyncio.sleep(0.2)
    faults.cut_links(names, faults.list_nodes("hub"), is_one_way=True)
    is_excluded = (await workload.read_result(run)).view.state == "failed"
    is_held = (await scenario.read_budget(dataset)).held > 0
    await faults.repair_all()
    return is_excluded and is_held


async def test_a_claim_that_arrives_after_the_deadline_is_voided(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        await scenario.set_escrow_allowance(scenario.datasets[1], 0)
        request_id = await scenario.workload.integrate_request()
        for hospital in scenario.cluster.hospitals:
            attempt = functools.partial(cut_off_a_claim, scenario, request_id, hospital)
            await wait_until(attempt, f"hold of {hospital} that outlasts its deadline")
    for log in scenario.report.index.ledgers.values():
        assert "voided" in map(log.get_state, log.holds)


@pytest.mark.timed
@pytest.mark.parametrize("escrow_allowance", ["default", 0])
async def test_an_owner_that_goes_silent_after_its_claim_delays_no_run(tmp_path, escrow_allowance):
    async with run_scenario(tmp_path, deadline_slack_seconds=1) as scenario:
        workload, faults = scenario.workload, scenario.faults
        names = faults.list_nodes(PAUSED)
        await scenario.set_escrow_allowance(scenario.datasets[0], escrow_allowance)
        if escrow_allowance == 0:
            # The least window then holds one run.
            await scenario.recorder.set_budget(scenario.datasets[0], 100 * workload.epsilon)
        request_id = await workload.integrate_request()
        await scenario.complete_runs(request_id)
        for name in names:
            faults.set_disk_faults(name, sync_delay_seconds=1.0)
        runs = [workload.plan_run(request_id, deadline_seconds=6) for _ in range(20)]
        operations = asyncio.gather(*map(workload.execute_run, runs))
        await scenario.wait_for_claims(PAUSED)
        faults.pause(*names)
        assert all(LATE in item.view.result.contributors for item in await operations)
