"""The first failure at scale: rejections race integration while leaders fail."""

import asyncio

from tests.faults.scenario import RUNS_PER_SECOND, run_scenario

RACE_COUNT = 300
RACES_PER_FAULT = 25
RACE_INTERVAL_SECONDS = 0.06


async def test_rejections_race_integration_while_leaders_are_killed_and_cut_off(tmp_path):
    async with run_scenario(tmp_path, hospital_count=3) as scenario:
        workload, faults = scenario.workload, scenario.faults
        groups = ["hub", "hospital-01", "hub", "hospital-02", "hub", "hospital-03"]
        races = []

        async def start_races(count):
            for _ in range(count):
                await asyncio.sleep(RACE_INTERVAL_SECONDS)
                races.append(workload.start_task(workload.race_decisions()))

        async with workload.generate_load(RUNS_PER_SECOND):
            for index in range(RACE_COUNT // RACES_PER_FAULT):
                group = groups[index // 2]
                leader = await faults.find_leader(group)
                await start_races(RACES_PER_FAULT // 2)
                links = faults.isolate(leader) if index % 2 else set()
                if not links:
                    await faults.kill(leader)
                await start_races(RACES_PER_FAULT - RACES_PER_FAULT // 2)
                await faults.find_leader(group, excluded_name=leader)
                faults.heal_links(links)
                faults.start(leader)
                await faults.wait_until_ready(leader)
            request_ids = await asyncio.gather(*races)

    outcomes = [scenario.report.index.requests[key].outcomes for key in request_ids]
    assert outcomes.count({"integrated"}) + outcomes.count({"rejected"}) == RACE_COUNT
    assert {"integrated"} in outcomes and {"rejected"} in outcomes
    assert not scenario.report.counts["Exclusion deadline"]


async def test_a_refused_run_is_not_admitted_by_a_delayed_copy_of_its_submission(tmp_path):
    async with run_scenario(tmp_path, hospital_count=1) as scenario:
        workload, faults = scenario.workload, scenario.faults
        # The client tries one of the replicas first, and repeats its call at another after 1 s.
        for name in faults.list_nodes("hub"):
            request_id = await workload.submit_request(workload.build_source())
            run = workload.plan_run(request_id, researcher=workload.author)
            faults.pause(name)
            assert (await workload.submit_run(run)).error == "ConflictError"
            await workload.approve_request(request_id, scenario.datasets)
            await faults.repair_all()
            await scenario.complete_runs(request_id, 1)
    assert scenario.report.counts["Debit settled"] == 3
