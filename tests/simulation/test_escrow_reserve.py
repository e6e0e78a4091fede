"""Under the default policy, the reserve is bounded and sent envelopes fit in the budget."""

import asyncio
import functools

import pytest

from riverbend.protocol.hub_calls import Report
from tests.simulation.test_envelope_scenarios import (
    DATASET,
    DEADLINE_SECONDS,
    OWNER,
    has_envelope,
    is_report,
    open_scenario,
)
from tests.simulation.test_hospital_scenarios import (
    list_replicas,
    mark_known_issue,
    require_outcome,
    set_policy,
    start_run,
    wait_for_answer,
)


@pytest.fixture
def scenario():
    with open_scenario(seed=1) as scenario:
        set_policy(scenario, accountant="basic", escrow_allowance=None)
        set_policy(scenario, request_cap=None, researcher_cap=None)
        yield scenario


def set_budget(scenario, run_count):
    set_policy(scenario, budget=run_count * scenario.workload._epsilon)


def get_budget(scenario):
    return scenario.deployment.get_leader_state(OWNER).budgets.get_budget(DATASET)


def start_runs(scenario, run_count, deadline_seconds=DEADLINE_SECONDS):
    start = scenario.workload.start_run
    return [start((DATASET,), round(deadline_seconds * 1000)) for _ in range(run_count)]


def has_strict_debit(scenario):
    debits = scenario.deployment.checker.ledgers[OWNER].debits.values()
    return not all(debit.hold.is_escrow for debit in debits)


def delay_reports(scenario, delay_seconds, get_transfer_seconds=lambda: 0):
    async def call_slowly(call_hub, call, *arguments):
        if isinstance(call, Report):
            count = sum(bool(answer.partial or answer.padding) for answer in call.answers)
            await asyncio.sleep(delay_seconds + count * get_transfer_seconds())
        return await call_hub(call, *arguments)

    for node in scenario.deployment.list_nodes(OWNER):
        node.hub.call = functools.partial(call_slowly, node.hub.call)


@pytest.mark.parametrize(("is_lost", "is_reserved"), [(is_report, False), (has_envelope, True)])
def test_a_restore_reserves_exactly_the_envelopes_that_left(scenario, is_lost, is_reserved):
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = is_lost
    scenario.start_run()
    assert any(has_envelope(body) for *_, body in scenario.lost_calls) == is_reserved
    scenario.outlast_deadline()
    scenario.deployment.restore_backup(OWNER, backup)
    assert scenario.finish() == ("deadline", is_reserved)
    assert get_budget(scenario).escrow_voided == is_reserved * scenario.workload._epsilon


def test_a_recovery_reserves_nothing_and_keeps_escrow_release(scenario):
    backup = scenario.deployment.create_backup(OWNER)
    assert wait_for_answer(scenario, start_run(scenario)) == "delivered"
    scenario.deployment.restore_backup(OWNER, backup)
    assert wait_for_answer(scenario, start_run(scenario)) == "delivered"
    assert scenario.simulation.path_counts["recovered HoldEntry"]
    assert get_budget(scenario).escrow_voided == 0
    assert not has_strict_debit(scenario)


def test_each_run_ends_at_its_deadline_until_a_quarter_of_the_budget_is_reserved(scenario):
    set_budget(scenario, 12)
    scenario.is_lost = has_envelope
    for _ in range(3):
        start_runs(scenario, 1)
        scenario.outlast_deadline()
        assert scenario.deployment.checker.has_only_final_runs()
    assert get_budget(scenario).spent == 0
    check_late_envelope_is_delivered(scenario)
    assert get_budget(scenario).escrow_voided == 3 * scenario.workload._epsilon


def test_one_partition_does_not_reserve_the_whole_budget(scenario):
    set_budget(scenario, 1)
    check_late_envelope_is_delivered(scenario)
    assert get_budget(scenario).escrow_voided == 0


def check_late_envelope_is_delivered(scenario):
    scenario.is_lost = has_envelope
    [run_id] = start_runs(scenario, 1)
    scenario.outlast_deadline()
    scenario.is_lost = lambda _: False
    assert wait_for_answer(scenario, run_id) == "delivered"


@pytest.mark.parametrize("delay_seconds", [0, 0.4])
def test_a_burst_spends_the_whole_budget_without_strict_release(scenario, delay_seconds):
    set_budget(scenario, 20)
    delay_reports(scenario, delay_seconds)
    answers = [wait_for_answer(scenario, run_id) for run_id in start_runs(scenario, 22, 50)]
    assert sorted(answers) == ["budget_exhausted"] * 2 + ["delivered"] * 20
    assert not has_strict_debit(scenario)


@pytest.mark.parametrize(("loses_power", "max_count"), [(False, 1), (True, 2)])
def test_one_fault_reserves_a_twentieth_or_with_a_power_loss_a_tenth(
    scenario, loses_power, max_count
):
    set_budget(scenario, 20)
    scenario.is_lost = has_envelope
    start_runs(scenario, 10)
    scenario.simulation.run_for(10)
    replicas = list_replicas(scenario) if loses_power else []
    for replica in replicas:
        replica.lose_power()
    scenario.simulation.run_for(DEADLINE_SECONDS)
    for replica in replicas:
        replica.start()
    scenario.simulation.run_for(15)
    budget = get_budget(scenario)
    assert 0 == budget.spent < budget.escrow_voided <= max_count * scenario.workload._epsilon


def test_a_slow_hub_gets_no_envelope_that_it_would_refuse(scenario):
    set_budget(scenario, 20)
    delay_reports(scenario, 0.9)
    answers = {wait_for_answer(scenario, run_id) for run_id in start_runs(scenario, 20, 8)}
    scenario.simulation.run_for(10)
    assert answers == {"delivered", "deadline"}
    assert get_budget(scenario).escrow_voided == 0


def test_a_slow_link_loses_one_envelope_and_is_measured_again(scenario, monkeypatch):
    monkeypatch.setattr("riverbend.owner.leader.delivery_time._MIN_MEASURED_BYTES", 1)
    scenario.deployment.checker.is_hub_healthy, transfer_seconds = False, 6.5
    delay_reports(scenario, 0, lambda: transfer_seconds)
    for _ in range(4):
        start_runs(scenario, 1, deadline_seconds=5)
        scenario.simulation.run_for(20)
    assert get_budget(scenario).escrow_voided == scenario.workload._epsilon
    transfer_seconds = 0
    scenario.simulation.run_for(20)
    assert wait_for_answer(scenario, *start_runs(scenario, 1, deadline_seconds=5)) == "delivered"


def test_the_receipts_of_expired_runs_do_not_starve_new_holds(scenario):
    set_budget(scenario, 100)
    delay_reports(scenario, 0.8)
    for _ in range(10):
        start_runs(scenario, 1, deadline_seconds=0.001)
        scenario.simulation.run_for(0.3)
    [run_id] = start_runs(scenario, 1, deadline_seconds=8)
    for _ in range(30):
        start_runs(scenario, 1, deadline_seconds=0.001)
        scenario.simulation.run_for(0.3)
    assert wait_for_answer(scenario, run_id) == "delivered"


def test_an_overloaded_hospital_keeps_delivering(scenario):
    set_budget(scenario, 19)
    delay_reports(scenario, 0.8)
    run_ids = []
    for _ in range(50):
        run_ids += start_runs(scenario, 1, deadline_seconds=6)
        scenario.simulation.run_for(0.5)
    scenario.simulation.run_for(10)
    answers = scenario.deployment.checker.answers
    assert [answers[key][OWNER] for key in run_ids[25:]].count("delivered") >= 4


@mark_known_issue("a run as large as the allowance goes alone, and one late report reserves it")
def test_one_delayed_report_uses_at_most_half_of_the_allowance(scenario):
    set_policy(scenario, escrow_allowance=scenario.workload._epsilon)
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.outlast_deadline()
    budget = get_budget(scenario)
    assert budget.spent == 0
    require_outcome(2 * budget.escrow_voided <= budget.policy.escrow_allowance, True)


@mark_known_issue("a refused envelope that may have left reserves its epsilon for the year")
def test_the_epsilon_of_a_lost_envelope_can_be_spent_again(scenario):
    set_budget(scenario, 4)
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.outlast_deadline()
    scenario.is_lost = lambda _: False
    assert get_budget(scenario).spent == 0
    answers = [wait_for_answer(scenario, start_run(scenario)) for _ in range(4)]
    require_outcome(answers, ["delivered"] * 4)
