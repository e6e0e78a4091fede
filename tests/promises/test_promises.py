"""The five promises on real processes. run_scenario also checks each history against all rules."""

import asyncio

import pytest

from riverbend import ConflictError, PermissionDeniedError
from riverbend.model.epsilon import parse_epsilon
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, encode
from tests.faults.recorder import build_run_document
from tests.faults.scenario import run_scenario

RACE_COUNT = 300
CONCURRENT_RACE_COUNT = 10


async def assert_run_is_refused(scenario, request_id, datasets):
    """Submit a run through the client, and then directly to the hub."""
    workload = scenario.workload
    operation = await workload.submit_run(workload.plan_run(request_id, datasets))
    assert operation.error == "ConflictError"
    client = scenario.recorder.get_client(workload.author)
    document = build_run_document(client.name, request_id, operation.run_id, datasets)
    with pytest.raises(ConflictError, match="pending"):
        await client.call_hub(hub_calls.SubmitRun(client.credentials.sign("run", encode(document))))


async def test_only_the_exact_code_that_every_dataset_approved_runs(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, (first, second) = scenario.workload, scenario.datasets
        source = workload.build_source()
        request_id = await workload.submit_request(source)
        for approved_datasets in ([], [first]):
            await workload.approve_request(request_id, approved_datasets)
            for datasets in ([first], [first, second]):
                await assert_run_is_refused(scenario, request_id, datasets)
        await workload.approve_request(request_id, [second])

        changed_sql = source["sql"].replace(">=", "<=")
        changed_id = await workload.submit_request(source | {"sql": changed_sql})
        assert changed_id != request_id
        await assert_run_is_refused(scenario, changed_id, scenario.datasets)

        # The changed code under the original's signature is not even stored.
        client = scenario.recorder.get_client(workload.author)
        signed = await client.call_hub(hub_calls.GetRequestDocument(request_id))
        payload = signed.payload.replace(b"age >= $", b"age >  $")
        assert payload != signed.payload
        with pytest.raises(PermissionDeniedError, match="signature"):
            forged = Signed(payload, signed.certificate, signed.signature)
            await client.call_hub(hub_calls.SubmitRequest(forged))
        (run,) = await scenario.complete_runs(request_id, 1)

    index = scenario.report.index
    assert {run_id for _, run_id in index.answers} == {run.id}
    assert [list(log.holds) for log in index.ledgers.values()] == [[run.id], [run.id]]


async def test_each_race_of_an_approval_and_a_rejection_has_one_outcome(tmp_path):
    async with run_scenario(tmp_path, hospital_count=3) as scenario:
        semaphore = asyncio.Semaphore(CONCURRENT_RACE_COUNT)

        async def race():
            async with semaphore:
                return await scenario.workload.race_decisions()

        request_ids = await asyncio.gather(*(race() for _ in range(RACE_COUNT)))
    outcomes = [scenario.report.index.requests[key].outcomes for key in request_ids]
    assert outcomes.count({"integrated"}) + outcomes.count({"rejected"}) == RACE_COUNT
    assert {"integrated"} in outcomes and {"rejected"} in outcomes


async def test_concurrent_runs_never_overspend_a_nearly_empty_budget(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload = scenario.workload
        # Both pay for 17 runs: the first exactly, the second with a remainder.
        for dataset, limit in zip(scenario.datasets, ("8.5", "8.999999999"), strict=True):
            assert not (await scenario.recorder.set_budget(dataset, limit)).error
        request_id = await workload.integrate_request()
        runs = [workload.plan_run(request_id) for _ in range(500)]
        await asyncio.gather(*map(workload.submit_run, runs))
        await workload.wait_for_tasks()
        for dataset in scenario.datasets:
            assert (await scenario.read_budget(dataset)).spent == parse_epsilon("8.5")
    assert scenario.report.counts["Debit settled"] == 2 * 17
    assert scenario.report.counts["Exclusion budget_exhausted"] == 2 * (500 - 17)


async def test_a_repeated_submission_returns_the_same_partials_with_no_new_debit(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, recorder = scenario.workload, scenario.recorder
        await scenario.set_escrow_allowance(scenario.datasets[0], 0)
        run = workload.plan_run(await workload.integrate_request(max_runs=1))
        for _ in range(2):
            submissions = [workload.submit_run(run, address) for address in recorder.hub_addresses]
            assert not any(operation.error for operation in await asyncio.gather(*submissions))
            await workload.wait_for_tasks()
        client = recorder.get_client(run.researcher)
        with pytest.raises(ConflictError, match="key"):
            parameters = {"minimum_age": (run.minimum_age + 1) % 90}
            await client.submit_run(run.request_id, parameters, idempotency_key=run.idempotency_key)
    results = [operation.view.result for operation in scenario.report.index.runs[run.id].results]
    assert len(results) > 6 and all(result == results[0] for result in results)
    assert scenario.report.counts["Debit settled"] == len(results[0].partials) == 2


@pytest.mark.timed
async def test_a_result_names_its_contributors_and_the_reason_for_each_exclusion(tmp_path):
    async with run_scenario(tmp_path, hospital_count=4, deadline_slack_seconds=1) as scenario:
        workload, faults, datasets = scenario.workload, scenario.faults, scenario.datasets
        request_id = await workload.integrate_request()
        await scenario.complete_runs(request_id, 1)
        await workload.decide_request(request_id, "revoke", datasets[1])
        await scenario.recorder.set_budget(datasets[2], workload.epsilon)
        faults.pause(*faults.list_nodes("hospital-04"))
        run = workload.plan_run(request_id, deadline_seconds=5)
        view = (await workload.execute_run(run)).view
    assert (view.state, view.result.contributors) == ("incomplete", ["hospital-01"])
    assert view.result.total == view.result.partials["hospital-01"][0]
    assert view.result.excluded == {
        "hospital-02": "revoked",
        "hospital-03": "budget_exhausted",
        "hospital-04": "deadline",
    }
    charged = [log.owner for log in scenario.report.index.ledgers.values() if run.id in log.holds]
    assert charged == ["hospital-01"]


async def test_a_partition_delays_a_decision_and_every_replica_then_reports_it(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, faults, recorder = scenario.workload, scenario.faults, scenario.recorder
        first, second = scenario.datasets
        request_id = await workload.submit_request(workload.build_source())
        await workload.approve_request(request_id, [first])
        for operation in await workload.read_request(request_id):
            assert operation.view.decisions == {first: "approved", second: "pending"}

        faults.cut_links(faults.list_nodes("hospital-02"), faults.list_nodes("hub"))
        name, address = recorder.get_data_owner(second), recorder.get_owner_addresses(second)[0]
        approval = await recorder.decide_request(name, request_id, "approve", second, address)
        assert approval.error == "UnavailableError"
        assert (await workload.submit_run(workload.plan_run(request_id))).error == "ConflictError"

        await faults.repair_all()
        isolated_name = await faults.find_leader("hub")
        await workload.approve_request(request_id, [second])
        faults.isolate(isolated_name)
        await workload.decide_request(request_id, "revoke", first)
        await scenario.assert_is_unavailable(request_id, [isolated_name])
        await faults.repair_all()
        for operation in await workload.read_request(request_id):
            assert operation.view.decisions == {first: "revoked", second: "approved"}
