"""Power loss, disk errors, and replicas that lose their dataset."""

import pytest

from tests.faults.injector import wait_until
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario

# Power then fails while some write awaits its sync.
SYNC_DELAY_SECONDS = 0.1


async def test_power_loss_of_a_group_and_of_the_network_loses_nothing(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, faults = scenario.workload, scenario.faults
        await scenario.keep_escrow_window_small(scenario.datasets[1])
        groups = [faults.list_nodes(group) for group in ("hospital-01", "hospital-02", "hub")]
        dropped_write_count = 0
        async with workload.generate_load(RUNS_PER_SECOND, has_races=True) as request_id:
            for index, names in enumerate([*groups, faults.configs, faults.configs]):
                for name in names:
                    faults.set_disk_faults(name, sync_delay_seconds=SYNC_DELAY_SECONDS)
                workload.start_task(scenario.complete_runs(request_id, 30))
                await scenario.wait_for_claims("hospital-01", 10)
                dropped_write_count += await faults.cut_power(*names, keeps_some_writes=index % 2)
                await faults.repair_all()
                await scenario.complete_runs(request_id)
    assert dropped_write_count
    assert not scenario.report.counts["Exclusion deadline"], scenario.report.counts


@pytest.mark.parametrize("fault", ["is_full", "fails_next_sync"])
async def test_a_replica_with_a_disk_error_exits_and_its_group_continues(tmp_path, fault):
    async with run_scenario(tmp_path) as scenario:
        faults, cluster = scenario.faults, scenario.cluster
        async with scenario.workload.generate_load(RUNS_PER_SECOND) as request_id:
            for group in ("hospital-01", "hub"):
                for name in (await faults.list_leader_first(group))[:2]:
                    faults.set_disk_faults(name, **{fault: True})
                    await wait_until(lambda name=name: not cluster.get_pid(name), f"exit of {name}")
                    assert cluster.disks[name].get_injected_error_count()
                    await scenario.complete_runs(request_id)
                    if fault == "fails_next_sync":
                        # Linux discards the pages that a failed fsync could not write.
                        cluster.disks[name].drop_unsynced_writes()
                    await faults.repair_all()
    scenario.assert_runs_are_complete()


async def test_a_hospital_whose_disks_are_all_full_releases_nothing(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, faults = scenario.workload, scenario.faults
        request_id = await workload.integrate_request()
        await scenario.complete_runs(request_id)
        for name in faults.list_nodes("hospital-01"):
            faults.set_disk_faults(name, is_full=True)
        run = workload.plan_run(request_id, deadline_seconds=5)
        assert (await workload.execute_run(run)).view.result.excluded == {"hospital-01": "deadline"}
        await faults.repair_all()
        await scenario.complete_runs(request_id)
    assert ("hospital-01", run.id) not in scenario.report.index.answers


async def test_a_missing_or_damaged_dataset_is_fetched_from_a_peer(tmp_path):
    async with run_scenario(tmp_path, hospital_count=1) as scenario:
        faults, cluster = scenario.faults, scenario.cluster
        first, second, third = names = faults.list_nodes("hospital-01")
        original_directory = cluster.get_snapshot_path("hospital-01")
        files = {path.name: path.read_bytes() for path in original_directory.iterdir()}
        async with scenario.workload.generate_load(RUNS_PER_SECOND) as request_id:
            # Afterwards no original copy is left.
            for name, lose_dataset in (
                (first, faults.erase_disk),
                (second, lambda name: faults.damage_files(name, "snapshots")),
                (third, lambda name: faults.damage_files(name, "snapshots", "segment*")),
            ):
                await faults.kill(name)
                lose_dataset(name)
                await faults.repair_all()
                await scenario.complete_runs(request_id)
        for name in names:
            directory = cluster.directory / "data" / name / "snapshots" / original_directory.name
            assert {path.name: path.read_bytes() for path in directory.iterdir()} == files
    scenario.assert_runs_are_complete()
