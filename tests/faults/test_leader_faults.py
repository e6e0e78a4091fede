"""Leaders that are killed, paused, cut off or deposed, and groups that lose their majority."""

import pytest

from tests.faults.scenario import RUNS_PER_SECOND, run_scenario


@pytest.mark.parametrize("group", ["hub", "hospital-01"])
async def test_runs_complete_while_a_leader_is_paused_or_cut_off(tmp_path, group):
    async with run_scenario(tmp_path) as scenario:
        faults = scenario.faults
        async with scenario.workload.generate_load(RUNS_PER_SECOND, has_races=True) as request_id:
            for inject_fault in (
                faults.pause,
                faults.isolate,
                lambda name: faults.cut_links([name], faults.configs, is_one_way=True),
                lambda name: faults.cut_links(faults.configs, [name], is_one_way=True),
            ):
                leader = await faults.find_leader(group)
                await scenario.wait_for_claims("hospital-01")
                inject_fault(leader)
                await scenario.complete_runs(request_id)
                await faults.repair_all()
    assert not scenario.report.counts["Exclusion deadline"]


@pytest.mark.parametrize("group", ["hub", "hospital-01"])
async def test_a_deposed_leader_that_keeps_sending_changes_nothing(tmp_path, group):
    async with run_scenario(tmp_path) as scenario:
        workload, faults = scenario.workload, scenario.faults
        async with workload.generate_load(RUNS_PER_SECOND) as request_id:
            # First it stays connected to the other groups. Then what it sends them arrives late.
            for is_delayed in (False, True):
                leader = await faults.find_leader(group)
                burst = workload.start_task(scenario.complete_runs(request_id, 100))
                await scenario.wait_for_claims("hospital-01")
                if is_delayed:
                    faults.cut_links([leader], faults.configs, is_one_way=True)
                faults.cut_links([leader], faults.list_nodes(group))
                await scenario.assert_is_unavailable(request_id, [leader])
                await burst
                await scenario.complete_runs(request_id)
                await faults.repair_all()
    scenario.assert_runs_are_complete()


async def test_progress_resumes_when_one_of_two_killed_replicas_restarts(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        faults = scenario.faults
        async with scenario.workload.generate_load(RUNS_PER_SECOND) as request_id:
            for group in ("hub", "hospital-01"):
                for restarted_index in (0, 1):
                    *killed, survivor = await faults.list_leader_first(group)
                    await faults.kill(*killed)
                    await scenario.assert_is_unavailable(request_id, [survivor])
                    faults.start(killed[restarted_index])
                    await scenario.complete_runs(request_id)
                    await faults.repair_all()
    scenario.assert_runs_are_complete()


@pytest.mark.parametrize("replica_count", [4, 5])
async def test_larger_groups_serve_with_a_majority_and_only_with_one(tmp_path, replica_count):
    counts = {"replica_count": replica_count, "hub_replica_count": replica_count}
    async with run_scenario(tmp_path, hospital_count=1, **counts) as scenario:
        faults = scenario.faults
        minority_size = (replica_count - 1) // 2
        async with scenario.workload.generate_load(RUNS_PER_SECOND) as request_id:
            for group in ("hub", "hospital-01"):
                names = await faults.list_leader_first(group)
                await faults.cut_power(*names[:minority_size])
                await scenario.complete_runs(request_id)
                faults.isolate(names[minority_size])
                await scenario.assert_is_unavailable(request_id, names[minority_size:])
                await faults.repair_all()
                await scenario.complete_runs(request_id)
    scenario.assert_runs_are_complete()
