"""An envelope that is still on its way when its run closes."""

import asyncio
import contextlib
from pathlib import Path

from tests.faults.injector import wait_until
from tests.faults.scenario import run_scenario

WITNESS, LATE_OWNER = "hospital-01", "hospital-02"
DEADLINE_SECONDS = 6


async def delay_envelope(scenario, request_id):
    """Return a run whose envelope LATE_OWNER has sent, and the cut links that hold it back."""
    workload, faults = scenario.workload, scenario.faults
    names = faults.list_nodes(LATE_OWNER)
    while True:
        # The owner gets the run only through a pull that has reached the hub before the cut.
        await scenario.complete_runs(request_id, 1, scenario.datasets[:1])
        run = workload.plan_run(request_id, deadline_seconds=DEADLINE_SECONDS)
        claim = asyncio.create_task(scenario.wait_for_claims(LATE_OWNER))
        links = faults.cut_links(names, faults.list_nodes("hub"), is_one_way=True)
        await workload.submit_run(run)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(claim, 2)
            return run, links
        await workload.read_result(run)
        faults.heal_links(links)
        await scenario.set_escrow_allowance(scenario.datasets[1], "default")


def has_partial(faults, owner):
    """Tell whether any file of the hub has a partial of owner, whose field names no other has."""
    pattern = b"\xa5owner\xab" + owner.encode() + b"\xaacommitment"
    for name in faults.list_nodes("hub"):
        for path in Path(faults.configs[name].data_directory).rglob("*"):
            with contextlib.suppress(IsADirectoryError, FileNotFoundError):
                if pattern in path.read_bytes():
                    return True
    return False


async def wait_for_refund(scenario):
    async def is_refunded():
        return (await scenario.read_budget(scenario.datasets[1])).spent == 0

    await wait_until(is_refunded, "refund")


async def test_the_hub_erases_an_envelope_that_it_refused(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, faults = scenario.workload, scenario.faults
        run, links = await delay_envelope(scenario, await workload.integrate_request())
        assert (await workload.read_result(run)).view.result.excluded == {LATE_OWNER: "deadline"}
        faults.heal_links(links)
        await wait_for_refund(scenario)
        await wait_until(lambda: not has_partial(faults, LATE_OWNER), "erasure")
        assert has_partial(faults, WITNESS)
    assert scenario.report.counts["Debit voided"]


async def test_a_refusal_that_the_hub_has_lost_does_not_become_a_charge(tmp_path):
    async with run_scenario(tmp_path, keeps_results=True) as scenario:
        workload, faults = scenario.workload, scenario.faults
        hub_names = faults.list_nodes("hub")
        run, links = await delay_envelope(scenario, await workload.integrate_request())

        async def is_witness_settled():
            budget = await scenario.read_budget(scenario.datasets[0])
            status = (await scenario.recorder.read_run(run, "")).view
            return status and status.owners[WITNESS] == "delivered" and not budget.held

        await wait_until(is_witness_settled, "delivery")
        backup_paths = {name: await faults.create_backup(name) for name in hub_names}
        assert (await workload.read_result(run)).view.result.excluded == {LATE_OWNER: "deadline"}
        faults.pause(*faults.list_nodes(WITNESS))
        await faults.cut_power(*hub_names)
        faults.record_fault("restore_group", ["hub"])
        for name, path in backup_paths.items():
            faults.restore_backup(name, path)
        faults.start(*hub_names)
        faults.heal_links(links)
        # This returns once the late owner is synced, and so has asked for its verdict.
        await scenario.set_escrow_allowance(scenario.datasets[1], "default")
        await faults.repair_all()
        await wait_for_refund(scenario)
    assert scenario.report.counts["Debit voided"]
