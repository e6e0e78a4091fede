"""A silent hospital delays only the final result."""

import time

import pytest

from tests.faults.injector import wait_until
from tests.faults.scenario import run_scenario

ANSWERING, PAUSED = "hospital-01", "hospital-02"


async def read_provisional_result(scenario, run):
    await scenario.workload.submit_run(run)
    return (await scenario.recorder.read_provisional_result(run)).view


@pytest.mark.timed
async def test_only_a_silent_hospital_is_missing_from_a_provisional_result(tmp_path):
    async with run_scenario(tmp_path, hospital_count=3) as scenario:
        workload, faults = scenario.workload, scenario.faults
        request_id = await workload.integrate_request()
        faults.slow_down_link("hospital-03", round_trip_seconds=1.1)
        await scenario.complete_runs(request_id, 1)
        faults.pause(*faults.list_nodes(PAUSED))
        view = await read_provisional_result(scenario, workload.plan_run(request_id))
        assert (view.state, view.result.excluded) == ("running", {PAUSED: "pending"})

        # Each of these would take 2 s if the hub had to detect the silence again.
        started_at = time.monotonic()
        for _ in range(5):
            run = workload.plan_run(request_id, scenario.datasets[:2])
            assert (await read_provisional_result(scenario, run)).result.contributors == [ANSWERING]
        assert time.monotonic() - started_at < 5 * 2

        await faults.repair_all()
        await workload.read_result(run)
        view = await read_provisional_result(scenario, workload.plan_run(request_id))
        assert view.state == "complete"
    scenario.assert_runs_are_complete()


async def test_a_partial_that_was_shown_is_not_refunded_after_a_restore_of_the_hub(tmp_path):
    async with run_scenario(tmp_path, keeps_results=True) as scenario:
        workload, faults = scenario.workload, scenario.faults
        request_id, hub_names = await workload.integrate_request(), faults.list_nodes("hub")
        backup_paths = {name: await faults.create_backup(name) for name in hub_names}
        faults.pause(*faults.list_nodes(PAUSED))
        run = workload.plan_run(request_id)
        # The envelope reaches the hub, and its verdict never reaches the hospital.
        with faults.delay_next_envelope(ANSWERING):
            await workload.submit_run(run)
            # An earlier claim can be a query, after which the cut would hold back the envelope.
            await wait_until(
                lambda: any(getattr(item, "commitment", "") for item in scenario.load_tap_events()),
                f"envelope of {ANSWERING}",
            )
            faults.cut_links(hub_names, faults.list_nodes(ANSWERING), is_one_way=True)
        shown = (await scenario.recorder.read_provisional_result(run)).view.result
        assert shown.contributors == [ANSWERING]
        assert (await scenario.read_budget(scenario.datasets[0])).held
        await faults.kill(*faults.list_nodes(ANSWERING))
        await faults.cut_power(*hub_names)
        faults.record_fault("restore_group", ["hub"])
        for name, path in backup_paths.items():
            faults.restore_backup(name, path)
    index = scenario.report.index
    assert index.runs[run.id].result.partials[ANSWERING] == shown.partials[ANSWERING]
    assert index.ledgers[scenario.datasets[0]].get_state(run.id) == "settled"
