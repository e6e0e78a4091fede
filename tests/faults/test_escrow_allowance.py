"""What a hospital sends and pays when a fault comes between a hold and its envelope."""

import asyncio

import pytest

from riverbend.model.epsilon import parse_epsilon
from tests.faults.injector import wait_until
from tests.faults.scenario import run_scenario

HOSPITAL, DATASET = "hospital-01", "hospital-01/visits"


async def read_settled_budget(scenario):
    client = scenario.recorder.get_client(scenario.recorder.get_data_owner(DATASET))

    async def read_budget():
        return (
            None if (await scenario.read_budget(DATASET)).held else await client.get_budget(DATASET)
        )

    return await wait_until(read_budget, "budget without held debits")


# On a loaded machine, no hold is being committed 0.4 s after the submissions.
@pytest.mark.timed
@pytest.mark.parametrize("fault", ["pause", "kill", "kill_hub"])
async def test_a_fault_during_the_commit_of_holds_costs_no_allowance(tmp_path, fault):
    async with run_scenario(tmp_path, hospital_count=1) as scenario:
        workload, faults = scenario.workload, scenario.faults
        names = faults.list_nodes(HOSPITAL)
        client = scenario.recorder.get_client(scenario.recorder.get_data_owner(DATASET))
        request_id = await workload.integrate_request()

        async def void_holds():
            """Return the voided debits, of which there are none if the fault missed the commit."""
            await scenario.complete_runs(request_id)
            # The holds would otherwise wait behind the delayed commit of these settlements.
            await read_settled_budget(scenario)
            for name in names:
                faults.set_disk_faults(name, sync_delay_seconds=1.0)
            runs = [workload.plan_run(request_id, deadline_seconds=4) for _ in range(10)]
            await asyncio.gather(*map(workload.submit_run, runs))
            await asyncio.sleep(0.4)
            if fault == "pause":
                faults.pause(*names)
            elif fault == "kill":
                await faults.kill(*names)
            else:
                await faults.kill(*faults.list_nodes("hub"))
                await asyncio.sleep(5)
                # The outage extends the deadlines, so the hospital must also miss the rest of them.
                faults.cut_links(names, faults.list_nodes("hub"))
                faults.start(*faults.list_nodes("hub"))
            await asyncio.gather(*map(workload.read_result, runs))
            await faults.repair_all()
            await read_settled_budget(scenario)
            return [item for item in await client.list_debits(DATASET) if item.state == "voided"]

        voided_debits = await wait_until(void_holds, "hold that outlasts its deadline")

        async def is_refunded():
            return (await client.get_budget(DATASET)).escrow_used == 0

        await wait_until(is_refunded, "refund of the allowance", 30)
    for debit in voided_debits:
        answers = scenario.report.index.answers[HOSPITAL, debit.run_id]
        assert [answer.commitment for answer in answers if answer.commitment] == []


async def test_an_envelope_that_left_is_reserved_and_causes_a_warning(tmp_path):
    async with run_scenario(tmp_path, hospital_count=1) as scenario:
        epsilon, faults = scenario.workload.epsilon, scenario.faults
        await scenario.recorder.set_budget(DATASET, 20 * epsilon)
        request_id = await scenario.workload.integrate_request()
        assert (await faults.wait_for_status(await faults.find_leader(HOSPITAL))).warnings == []

        async def lose_envelope():
            """Cut the hospital off while the hub syncs the receipt that precedes an envelope."""
            await scenario.complete_runs(request_id, 1)
            for name in faults.list_nodes("hub"):
                faults.set_disk_faults(name, sync_delay_seconds=0.3)
            run = scenario.workload.plan_run(request_id, deadline_seconds=5)
            result = asyncio.ensure_future(scenario.workload.execute_run(run))
            await scenario.wait_for_claims(HOSPITAL)
            faults.cut_links(faults.list_nodes(HOSPITAL), faults.list_nodes("hub"), is_one_way=True)
            await result
            await faults.repair_all()
            return (await read_settled_budget(scenario)).escrow_used

        assert await wait_until(lose_envelope, "refused envelope") == epsilon
        (warning,) = (await faults.wait_for_status(await faults.find_leader(HOSPITAL))).warnings
        assert f"{DATASET} has reserved 0.5 of its budget of 10" in warning


@pytest.mark.parametrize("fault", ["pause", "kill"])
async def test_a_hospital_that_is_removed_before_it_delivers_is_not_charged(tmp_path, fault):
    async with run_scenario(tmp_path) as scenario:
        workload, faults = scenario.workload, scenario.faults
        names, admin = faults.list_nodes(HOSPITAL), scenario.recorder.get_client("admin")
        await scenario.set_escrow_allowance(DATASET, 0)
        request_id = await workload.integrate_request()
        await scenario.complete_runs(request_id, 1)
        # Delays the receipt, which the hub must have before the envelope leaves.
        links = faults.cut_links(names, faults.list_nodes("hub"))
        run = workload.plan_run(request_id)
        await workload.submit_run(run)
        for name in faults.list_nodes("hub"):
            faults.set_disk_faults(name, sync_delay_seconds=0.5)
        faults.heal_links(links)
        await scenario.wait_for_claims(HOSPITAL)
        faults.pause(*names)
        for name in faults.list_nodes("hub"):
            faults.set_disk_faults(name)
        if fault == "kill":
            await faults.kill(*names)
        faults.record_fault("remove_hospital", [HOSPITAL])
        await admin.set_hospital_removed(HOSPITAL)
        assert (await workload.read_result(run)).view.result.excluded == {HOSPITAL: "removed"}
        faults.resume(*names)
        faults.start(*names)

        async def is_refunded():
            return (await scenario.read_budget(DATASET)).spent == parse_epsilon(workload.epsilon)

        await wait_until(is_refunded, "refund of the debit", 60)
        await admin.set_hospital_removed(HOSPITAL, is_removed=False)
    assert scenario.report.index.ledgers[DATASET].get_state(run.id) == "voided"


async def test_a_healthy_hospital_pays_only_for_its_deliveries_during_its_removal(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, admin = scenario.workload, scenario.recorder.get_client("admin")
        await scenario.set_escrow_allowance(DATASET, 0)
        # The least window then holds one run.
        await scenario.recorder.set_budget(DATASET, 100 * workload.epsilon)
        request_id = await workload.integrate_request()
        for name in scenario.faults.list_nodes(HOSPITAL):
            scenario.faults.set_disk_faults(name, sync_delay_seconds=0.2)
        runs = [workload.plan_run(request_id) for _ in range(50)]
        results = asyncio.gather(*map(workload.execute_run, runs))
        await scenario.wait_for_claims(HOSPITAL)
        scenario.faults.record_fault("remove_hospital", [HOSPITAL])
        await admin.set_hospital_removed(HOSPITAL)
        count = sum(HOSPITAL in item.view.result.contributors for item in await results)
        assert (await read_settled_budget(scenario)).spent == count * workload.epsilon
        await admin.set_hospital_removed(HOSPITAL, is_removed=False)
