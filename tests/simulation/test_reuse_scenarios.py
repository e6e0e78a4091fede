"""Scripted faults around a run that reuses or refines stored values."""

import asyncio
import datetime

import pytest
from msgspec.structs import replace

from riverbend.model.request_file import ReuseTerms
from riverbend.owner.leader.runs import RunServer
from riverbend.privacy.pacing import compute_balance
from riverbend.protocol.hub_calls import ListDatasets
from tests.simulation.injection import Injection, inject_bug
from tests.simulation.network_campaign import wait_until
from tests.simulation.network_scenario import (
    DATASET,
    OWNER,
    has_envelope,
    open_scenario,
    require_outcome,
)
from tests.simulation.reuse_campaign import compile_code

EPSILON = 10**7


@pytest.fixture
def scenario():
    with open_scenario(0) as scenario:
        workload = scenario.workload
        scenario.set_policy(accountant="zcdp")
        fields = compile_code("gaussian") | {"shared": True}
        request_id = scenario.run_task(workload.submit_request((DATASET,), 100, **fields))
        scenario.run_task(workload.decide_request(request_id, DATASET, "approve"))
        yield scenario
        scenario.finish()


def submit_run(scenario, epsilon=EPSILON, deadline_seconds=60, **changes):
    workload = scenario.workload
    fields = (workload.request_ids[-1], (DATASET,), epsilon, deadline_seconds * 1000)
    researcher, run = workload.create_run(*fields)
    run = replace(run, parameters={"minimum_age": "1"}, **changes)
    workload.runs[-1] = researcher, run
    workload.start_operation(researcher.submit_run(run, is_key_new=True))
    scenario.run_id = run.compute_id()
    return scenario.run_id


def lose_envelope(scenario, *arguments):
    scenario.is_lost = has_envelope
    run_id = submit_run(scenario, *arguments)
    wait_until(scenario.simulation, scenario.has_lost_envelope, "the envelope")
    return run_id


def get_entry(scenario, run_id):
    return scenario.checker.ledgers.models[OWNER].debits[run_id].entry


@pytest.mark.parametrize("epsilon", [EPSILON, 2 * EPSILON], ids=["zero_debit", "refinement"])
@pytest.mark.parametrize("has_source", [True, False])
def test_a_restored_hospital_sends_the_same_draws_or_nothing(scenario, epsilon, has_source):
    backups = [scenario.deployment.create_backup(OWNER)]
    assert scenario.wait_for_answer(first_id := submit_run(scenario)) == "delivered"
    scenario.simulation.run_for(2)
    backups.append(scenario.deployment.create_backup(OWNER))
    run_id = lose_envelope(scenario, epsilon)
    scenario.deployment.restore_backup(OWNER, backups[has_source])
    scenario.stop_losing_calls()
    assert scenario.wait_for_answer(run_id) == ("delivered" if has_source else "restored")
    assert get_entry(scenario, run_id).options.reused_run_ids == (first_id,)
    assert scenario.simulation.path_counts["reused partial sealed again"] == has_source


def test_a_run_that_waits_behind_a_late_envelope_takes_it_over(scenario):
    late_id = lose_envelope(scenario, EPSILON, 3)
    run_id = submit_run(scenario)
    assert scenario.wait_for_answer(late_id) == "deadline"
    scenario.stop_losing_calls()
    assert scenario.wait_for_answer(run_id) == "delivered"
    budget = scenario.get_budget()
    assert (budget.spent, budget.reserved) == (get_entry(scenario, late_id).charge, 0)


def test_a_run_waits_for_the_scan_of_an_equal_run_without_reuse(scenario):
    async def delay_first_run(compute_candidate, server, offer):
        await asyncio.sleep(3 * (offer.terms.run_id == first_id))
        return await compute_candidate(server, offer)

    with inject_bug(Injection(RunServer, "_compute_candidate", delay_first_run)):
        first_id = submit_run(scenario, reuse="never")
        scenario.simulation.run_for(1)
        assert scenario.wait_for_answer(run_id := submit_run(scenario)) == "delivered"
    assert get_entry(scenario, run_id).options.reused_run_ids == (first_id,)


def test_a_run_pays_rather_than_wait_for_an_equal_run_that_is_stalled(scenario):
    async def stall_first_run(compute_candidate, server, offer):
        await asyncio.sleep(20 * (offer.terms.run_id == stalled_id))
        return await compute_candidate(server, offer)

    with inject_bug(Injection(RunServer, "_compute_candidate", stall_first_run)):
        stalled_id = submit_run(scenario)
        scenario.simulation.run_for(1)
        run_id = submit_run(scenario, deadline_seconds=6)
        scenario.simulation.run_for(2)
        assert scenario.get_answer(run_id) == "pending"
        assert scenario.wait_for_answer(run_id) == "delivered"
        assert scenario.wait_for_answer(stalled_id) == "delivered"
    assert [get_entry(scenario, key).epsilon for key in (run_id, stalled_id)] == [EPSILON, 0]


def test_a_new_day_reaches_the_hubs_balance_and_expires_a_request():
    with open_scenario(0, seconds_to_new_year=100 * 86_400 - 3600) as scenario:
        deployment, workload = scenario.deployment, scenario.workload
        scenario.set_policy(accountant="zcdp", paced_share=10**9)
        today = datetime.datetime.fromtimestamp(deployment.get_true_time(), datetime.UTC).date()
        fields = compile_code("laplace") | {"paced": True, "expires_on": today}
        request_id = scenario.run_task(workload.submit_request((DATASET,), 100, **fields))
        scenario.run_task(workload.decide_request(request_id, DATASET, "approve"))
        assert scenario.wait_for_answer(submit_run(scenario)) == "delivered"
        # The hospital's clocks alone unlock nothing, but they do end the request.
        for group, day_count in ((OWNER, 7), ("hub", 9)):
            for replica in scenario.list_replicas(group):
                deployment.clock_offsets[replica.name] = 2 * 86_400
            scenario.simulation.run_for(10)
            [status] = scenario.run_task(workload.researchers[0].call_hub(ListDatasets([DATASET])))
            assert compute_balance(status.budget) == day_count * 10**8 - status.budget.spent
            assert scenario.wait_for_answer(submit_run(scenario)) == "expired"


@pytest.mark.parametrize("escrow_allowance", [None, 0])
def test_a_burst_of_free_runs_is_admitted_at_once(scenario, escrow_allowance):
    scenario.set_policy(escrow_allowance=escrow_allowance)
    for replica in scenario.list_replicas():
        replica.sync_seconds = 0.2
    assert scenario.wait_for_answer(submit_run(scenario)) == "delivered"
    scenario.simulation.run_for(2)
    run_ids = [submit_run(scenario, deadline_seconds=3) for _ in range(40)]
    scenario.simulation.run_for(0.3)
    require_outcome(sum(run_id in scenario.checker.hub.answers for run_id in run_ids), len(run_ids))


def test_reuse_days_outlasts_an_import_and_a_restore(scenario):
    workload = scenario.workload
    fields = compile_code("gaussian") | {"shared": ReuseTerms(True, 3)}
    request_id = scenario.run_task(workload.submit_request((DATASET,), 100, **fields))
    scenario.run_task(workload.decide_request(request_id, DATASET, "approve"))
    assert scenario.wait_for_answer(source_id := submit_run(scenario)) == "delivered"
    assert scenario.import_rows(None)
    backup = scenario.deployment.create_backup(OWNER)
    for _ in range(2):
        run_id = submit_run(scenario)
        assert scenario.wait_for_answer(run_id) == "delivered"
        entry = get_entry(scenario, run_id)
        assert (entry.charge, entry.options.reused_run_ids) == (0, (source_id,))
        scenario.deployment.restore_backup(OWNER, backup)
