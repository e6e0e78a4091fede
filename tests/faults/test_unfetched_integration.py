"""A hospital rejects an integrated request before it has fetched it, and the hub is restored."""

import asyncio

from tests.faults.injector import wait_until
from tests.faults.restore_soak import back_up_group, restore_group, run_restore_scenario

A, B = "hospital-01", "hospital-02"


async def test_a_rejection_before_the_fetch_does_not_reverse_an_integration(tmp_path):
    async with run_restore_scenario(tmp_path, 0, hospital_count=2) as scenario:
        faults, workload = scenario.faults, scenario.workload
        hub_names = faults.list_nodes("hub")
        request_id = await workload.submit_request(workload.build_source())

        async def read_state():
            """Return None if the hub refuses the read."""
            operation = await scenario.recorder.read_request(workload.author, request_id, "")
            return operation.view and operation.view.state

        backup = await back_up_group(scenario, "hub")
        await workload.decide_request(request_id, "approve", f"{B}/visits")
        links = faults.cut_links(faults.list_nodes(B), hub_names)
        await workload.decide_request(request_id, "approve", f"{A}/visits")
        assert await wait_until(read_state, "state") == "integrated"
        workload.start_task(workload.decide_request(request_id, "reject", f"{B}/visits"))
        await asyncio.sleep(3)
        await faults.kill(*hub_names)
        faults.cut_links(faults.list_nodes(A), hub_names)
        await restore_group(faults, backup)
        faults.heal_links(links)
        # The hub's sync window of 5 s ends with only B connected.
        await asyncio.sleep(8)
        assert await read_state() in (None, "integrated")
        await faults.repair_all()
        assert await wait_until(read_state, "state") == "integrated"
