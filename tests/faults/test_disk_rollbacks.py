"""Replicas, and whole hospitals, that come back with an old or empty disk."""

import asyncio

import pytest

from riverbend.model.epsilon import parse_epsilon
from tests.faults.history import Fault
from tests.faults.injector import wait_until
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario


@pytest.mark.parametrize("is_rebooted", [False, True], ids=["witness", "rebooted"])
@pytest.mark.parametrize("group", ["hospital-01", "hub"])
async def test_a_lost_disk_and_a_lagging_replica_form_no_majority(tmp_path, group, is_rebooted):
    async with run_scenario(tmp_path, hospital_count=1) as scenario:
        workload, faults = scenario.workload, scenario.faults
        async with workload.generate_load(RUNS_PER_SECOND) as request_id:
            for is_empty in (False, True):
                holder, forgetful, lagging = await faults.list_leader_first(group)
                backup_path = await faults.create_backup(forgetful)
                await faults.kill(lagging)
                await scenario.complete_runs(request_id)
                await faults.kill(holder, forgetful)
                if is_empty:
                    faults.erase_disk(forgetful)
                else:
                    faults.restore_backup(forgetful, backup_path)
                if is_rebooted:
                    faults.delete_witnesses(forgetful)
                faults.start(forgetful, lagging)
                for name in (forgetful, lagging):
                    await asyncio.to_thread(scenario.cluster.wait_until_reachable, name)
                await scenario.assert_is_unavailable(request_id, [forgetful, lagging])
                assert holder in (await faults.wait_for_status(lagging)).replica.detail
                await faults.repair_all()
                await scenario.complete_runs(request_id)
    scenario.assert_runs_are_complete()


async def restore_hospital(scenario, backup_paths, request_id, is_rebooted):
    faults = scenario.faults
    await faults.kill(*backup_paths)
    faults.record_fault("restore_group", ["hospital-01"])
    for name, path in backup_paths.items():
        faults.restore_backup(name, path)
        faults.set_disk_faults(name)
    if is_rebooted:
        faults.delete_witnesses(*backup_paths)
    faults.start(*backup_paths)
    if not is_rebooted:
        for name in backup_paths:
            await asyncio.to_thread(scenario.cluster.wait_until_reachable, name)
        await scenario.assert_is_unavailable(request_id, backup_paths)
        operator = scenario.recorder.get_client("hospital-01-operator")
        for name in list(backup_paths)[:2]:
            await operator.vouch(faults.get_address(name))
    await faults.repair_all()


async def create_backups(faults):
    return {name: await faults.create_backup(name) for name in faults.list_nodes("hospital-01")}


@pytest.mark.parametrize("is_rebooted", [False, True], ids=["vouched", "rebooted"])
async def test_a_restored_hospital_recovers_debits_policy_and_revocations(tmp_path, is_rebooted):
    async with run_scenario(tmp_path) as scenario:
        workload, dataset = scenario.workload, scenario.datasets[0]
        revoked_id = await workload.integrate_request()
        await scenario.complete_runs(revoked_id, 5)
        backup_paths = await create_backups(scenario.faults)
        request_id = await workload.integrate_request()
        earlier_runs = await scenario.complete_runs(request_id, 40)
        await workload.decide_request(revoked_id, "revoke", dataset)
        await scenario.recorder.set_budget(dataset, 55 * workload.epsilon)
        await scenario.complete_runs(request_id, 5)

        await restore_hospital(scenario, backup_paths, request_id, is_rebooted)
        operation = await workload.execute_run(workload.plan_run(revoked_id))
        assert operation.view.result.excluded == {"hospital-01": "revoked"}
        await asyncio.gather(*map(workload.execute_run, earlier_runs))
        later_runs = [workload.plan_run(request_id) for _ in range(20)]
        await asyncio.gather(*map(workload.execute_run, later_runs))
        assert (await scenario.read_budget(dataset)).spent == parse_epsilon(55 * workload.epsilon)
    assert scenario.report.counts["Debit recovered"] == 45
    assert scenario.report.counts["Exclusion budget_exhausted"] == 15


@pytest.mark.parametrize("is_window_small", [False, True], ids=["window", "least_window"])
async def test_a_hospital_is_restored_with_claims_in_flight(tmp_path, is_window_small):
    async with run_scenario(tmp_path) as scenario:
        workload, faults = scenario.workload, scenario.faults
        if is_window_small:
            await scenario.keep_escrow_window_small(scenario.datasets[0])
        async with workload.generate_load(RUNS_PER_SECOND) as request_id:
            backup_paths = await create_backups(faults)
            await scenario.complete_runs(request_id)
            for name in backup_paths:
                faults.set_disk_faults(name, sync_delay_seconds=0.2)
            await scenario.wait_for_claims("hospital-01", 10)
            await restore_hospital(scenario, backup_paths, request_id, is_rebooted=True)
            await scenario.complete_runs(request_id)
    assert scenario.report.counts["Debit recovered"]
    assert not scenario.report.counts["Exclusion deadline"]


async def test_a_restored_hospital_delivers_a_partial_whose_debit_the_hub_has(tmp_path):
    async with run_scenario(tmp_path, hospital_count=1) as scenario:
        workload, faults = scenario.workload, scenario.faults
        await scenario.set_escrow_allowance(scenario.datasets[0], 0)
        backup_paths = await create_backups(faults)
        request_id = await workload.integrate_request()
        await scenario.complete_runs(request_id, 1)
        with faults.delay_next_envelope("hospital-01"):
            await workload.submit_run(workload.plan_run(request_id))
            await wait_until(
                lambda: any(isinstance(item, Fault) for item in scenario.load_tap_events()),
                "delayed envelope",
            )
            # Its connections end with both sides, so that the delayed envelope never arrives.
            await faults.kill(*faults.configs)
        await restore_hospital(scenario, backup_paths, request_id, is_rebooted=True)
    scenario.assert_runs_are_complete()
    assert scenario.report.counts["Debit settled"] == 2


async def test_a_revocation_before_the_recovery_keeps_the_approval_on_record(tmp_path):
    async with run_scenario(tmp_path, hospital_count=1) as scenario:
        workload, faults, dataset = scenario.workload, scenario.faults, scenario.datasets[0]
        backup_paths = await create_backups(faults)
        request_id = await workload.integrate_request()
        await scenario.complete_runs(request_id, 2)
        await faults.kill(*faults.configs)
        faults.record_fault("restore_group", ["hospital-01"])
        for name, path in backup_paths.items():
            faults.restore_backup(name, path)
        faults.delete_witnesses(*backup_paths)
        faults.start(*backup_paths)
        await faults.find_leader("hospital-01")
        data_owner = scenario.recorder.get_data_owner(dataset)
        revocation = await scenario.recorder.decide_request(
            data_owner, request_id, "revoke", dataset
        )
        assert revocation.error == "UnavailableError"
        await faults.repair_all()
        result = (await workload.execute_run(workload.plan_run(request_id))).view.result
        assert result.excluded == {"hospital-01": "revoked"}
    entries = scenario.report.index.ledgers[dataset].ledger.entries
    assert [entry.kind for entry in entries if hasattr(entry, "kind")] == ["approve", "revoke"]
