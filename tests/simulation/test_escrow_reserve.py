"""Under the default policy, one fault reserves little and sent envelopes fit in the budget."""

import asyncio
import functools
import itertools

import pytest

from riverbend import ConflictError
from riverbend.protocol.hub_calls import Report
from riverbend.protocol.owner_calls import SetPolicy, StartChange
from tests.simulation.network_scenario import (
    DATA_OWNER,
    DATASET,
    DEADLINE_SECONDS,
    OWNER,
    has_envelope,
    is_report,
    mark_known_issue,
    open_scenario,
    require_outcome,
)


@pytest.fixture
def scenario():
    with open_scenario(seed=1) as scenario:
        scenario.set_policy(accountant="basic", escrow_allowance=None)
        scenario.set_policy(request_cap=None, researcher_cap=None)
        yield scenario


def set_budget(scenario, run_count):
    scenario.set_policy(budget=run_count * scenario.workload.epsilon)


def start_runs(scenario, run_count, deadline_seconds=DEADLINE_SECONDS):
    return [scenario.submit_run(deadline_seconds) for _ in range(run_count)]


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
    assert scenario.has_lost_envelope() == is_reserved
    scenario.outlast_deadline()
    scenario.deployment.restore_backup(OWNER, backup)
    assert scenario.finish() == ("deadline", is_reserved)
    assert scenario.get_budget().reserved == is_reserved * scenario.workload.epsilon


def test_a_recovery_reserves_nothing(scenario):
    backup = scenario.deployment.create_backup(OWNER)
    assert scenario.execute_run() == "delivered"
    scenario.deployment.restore_backup(OWNER, backup)
    assert scenario.execute_run() == "delivered"
    assert scenario.simulation.path_counts["recovered DebitEntry"]
    assert scenario.get_budget().reserved == 0


def test_each_run_ends_at_its_deadline_until_the_whole_budget_is_reserved(scenario):
    set_budget(scenario, 4)
    scenario.is_lost = has_envelope
    for _ in range(4):
        [run_id] = start_runs(scenario, 1)
        scenario.simulation.run_for(DEADLINE_SECONDS + 1)
        assert scenario.get_status(run_id).answers == ["deadline"]
    scenario.stop_losing_calls()
    assert scenario.execute_run() == "budget_exhausted"
    scenario.simulation.run_for(5)
    budget = scenario.get_budget()
    assert (budget.spent, budget.reserved) == (0, budget.policy.budget)


@pytest.mark.parametrize("window_run_count", [0, 1, 2])
def test_one_partition_reserves_only_the_window_or_one_run(scenario, window_run_count):
    set_budget(scenario, 10)
    scenario.set_policy(escrow_allowance=window_run_count * scenario.workload.epsilon)
    scenario.is_lost = has_envelope
    start_runs(scenario, 10)
    scenario.outlast_deadline()
    scenario.simulation.run_for(15)
    budget, max_count = scenario.get_budget(), max(window_run_count, 1)
    assert 0 == budget.spent < budget.reserved <= max_count * scenario.workload.epsilon


@pytest.mark.parametrize("delay_seconds", [0, 0.4])
def test_a_burst_spends_the_whole_budget(scenario, delay_seconds):
    set_budget(scenario, 20)
    delay_reports(scenario, delay_seconds)
    answers = [scenario.wait_for_answer(run_id) for run_id in start_runs(scenario, 22, 50)]
    assert sorted(answers) == ["budget_exhausted"] * 2 + ["delivered"] * 20


@pytest.mark.parametrize(("loses_power", "max_count"), [(False, 1), (True, 2)])
def test_one_fault_reserves_a_twentieth_or_with_a_power_loss_a_tenth(
    scenario, loses_power, max_count
):
    set_budget(scenario, 20)
    scenario.is_lost = has_envelope
    start_runs(scenario, 10)
    scenario.simulation.run_for(10)
    replicas = scenario.list_replicas() if loses_power else []
    for replica in replicas:
        replica.lose_power()
    scenario.simulation.run_for(DEADLINE_SECONDS)
    for replica in replicas:
        replica.start()
    scenario.simulation.run_for(15)
    budget = scenario.get_budget()
    assert 0 == budget.spent < budget.reserved <= max_count * scenario.workload.epsilon


def test_a_slow_hub_gets_no_envelope_that_it_would_refuse(scenario):
    set_budget(scenario, 20)
    delay_reports(scenario, 0.9)
    answers = {scenario.wait_for_answer(run_id) for run_id in start_runs(scenario, 20, 8)}
    scenario.simulation.run_for(10)
    assert answers == {"delivered", "deadline"}
    assert scenario.get_budget().reserved == 0


def test_debits_near_their_deadline_fill_the_window_like_any_other(scenario):
    set_budget(scenario, 20)
    delay_reports(scenario, 0.9)
    start_runs(scenario, 20, 8)
    debits, held_counts = scenario.checker.ledgers.models[OWNER].debits, []
    for _ in range(1000):
        scenario.simulation.run_for(0.01)
        held_counts.append(sum(debit.state == "held" for debit in debits.values()))
    assert max(held_counts) == 2


def test_a_slow_link_loses_one_envelope_and_is_measured_again(scenario, monkeypatch):
    monkeypatch.setattr("riverbend.owner.leader.link_estimator._MIN_MEASURED_BYTES", 1)
    scenario.checker.is_hub_healthy, transfer_seconds = False, 6.5
    delay_reports(scenario, 0, lambda: transfer_seconds)
    for _ in range(4):
        start_runs(scenario, 1, deadline_seconds=5)
        scenario.simulation.run_for(20)
    assert scenario.get_budget().reserved == scenario.workload.epsilon
    transfer_seconds = 0
    scenario.simulation.run_for(20)
    assert scenario.wait_for_answer(*start_runs(scenario, 1, deadline_seconds=5)) == "delivered"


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
    assert scenario.wait_for_answer(run_id) == "delivered"


def test_an_overloaded_hospital_keeps_delivering(scenario):
    # The window is below one charge, and the budget makes no run wait at the hub.
    set_budget(scenario, 100)
    scenario.set_policy(escrow_allowance=19 * scenario.workload.epsilon // 20)
    delay_reports(scenario, 0.8)
    run_ids = []
    for _ in range(50):
        run_ids += start_runs(scenario, 1, deadline_seconds=6)
        scenario.simulation.run_for(0.5)
    scenario.simulation.run_for(10)
    assert list(map(scenario.get_answer, run_ids[25:])).count("delivered") >= 4


def test_a_resumed_run_cannot_pass_a_budget_that_was_lowered_meanwhile(scenario):
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.deployment.restore_backup("hub", scenario.deployment.create_backup("hub"))
    scenario.simulation.run_for(15)
    assert scenario.get_debit_state(scenario.run_id) == "reserved"
    nonce = scenario.call_group(DATA_OWNER, StartChange())
    call = SetPolicy(nonce, DATASET, {"budget": scenario.workload.epsilon - 1})
    assert scenario.call_group(DATA_OWNER, call) is ConflictError
    set_budget(scenario, 1)
    scenario.stop_losing_calls()
    assert scenario.resume_run(scenario.run_id).state == "complete"
    scenario.simulation.run_for(1)
    assert scenario.get_budget().spent == scenario.workload.epsilon


@mark_known_issue("a refused envelope that may have left reserves its epsilon for the year")
def test_the_epsilon_of_a_lost_envelope_can_be_spent_again(scenario):
    set_budget(scenario, 4)
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.outlast_deadline()
    scenario.stop_losing_calls()
    assert scenario.get_budget().spent == 0
    answers = [scenario.execute_run() for _ in range(4)]
    require_outcome(answers, ["delivered"] * 4)


def test_an_allowance_of_zero_keeps_up_with_twenty_runs_a_second_on_a_slow_hub(scenario):
    set_budget(scenario, 1000)
    scenario.set_policy(escrow_allowance=0)
    delay_reports(scenario, 0.1)
    run_ids = []
    for _ in range(40):
        run_ids += start_runs(scenario, 1, deadline_seconds=4)
        scenario.simulation.run_for(0.05)
    scenario.simulation.run_for(10)
    require_outcome(set(map(scenario.get_answer, run_ids)), {"delivered"})


def test_a_backlog_at_an_allowance_of_zero_refuses_no_other_researcher(scenario):
    set_budget(scenario, 1000)
    scenario.set_policy(escrow_allowance=0)
    delay_reports(scenario, 0.1)
    workload = scenario.workload
    researchers = workload.researchers
    workload.researchers = researchers[:1]
    backlog_ids = start_runs(scenario, 150, deadline_seconds=120)
    scenario.simulation.run_for(8)
    workload.researchers = researchers[1:]
    for _ in range(5):
        [run_id] = start_runs(scenario, 1, deadline_seconds=5)
        scenario.simulation.run_for(3)
        assert scenario.get_answer(run_id) == "delivered"
    workload.researchers = researchers
    assert set(map(scenario.wait_for_answer, backlog_ids)) == {"delivered"}


def test_a_burst_at_an_allowance_of_zero_makes_no_admitted_run_late(scenario):
    set_budget(scenario, 100)
    scenario.set_policy(escrow_allowance=0)
    delay_reports(scenario, 0.1)
    assert scenario.execute_run() == "delivered"
    run_ids = start_runs(scenario, 80, deadline_seconds=10)
    scenario.simulation.run_for(20)
    admitted_ids = scenario.checker.hub.answers.keys() & run_ids
    require_outcome(set(map(scenario.get_answer, admitted_ids)), {"delivered"})


def test_an_old_backlog_at_an_allowance_of_zero_makes_no_admitted_run_late(scenario):
    set_budget(scenario, 1000)
    scenario.set_policy(escrow_allowance=0)
    delay_reports(scenario, 0.2)
    workload, run_ids = scenario.workload, []
    researchers = workload.researchers
    workload.researchers = researchers[:1]
    backlog_ids = start_runs(scenario, 60, deadline_seconds=60)
    workload.researchers = researchers[1:]
    for _ in range(20):
        scenario.simulation.run_for(2)
        run_ids += start_runs(scenario, 1, deadline_seconds=5)
    workload.researchers = researchers
    scenario.simulation.run_for(20)
    assert set(map(scenario.get_answer, backlog_ids + run_ids)) == {"delivered"}


@pytest.mark.parametrize("run_count", [67, 100, 199, 400])
def test_an_allowance_of_zero_delivers_a_whole_budget_within_the_default_deadline(
    scenario, run_count
):
    """With 199 runs, each is just too large to share the window."""
    set_budget(scenario, run_count)
    scenario.set_policy(escrow_allowance=0)
    delay_reports(scenario, 0.03)
    run_ids = start_runs(scenario, run_count, deadline_seconds=30)
    assert set(map(scenario.wait_for_answer, run_ids)) == {"delivered"}


@pytest.mark.parametrize("crashes_all_replicas", [False, True])
def test_an_allowance_of_zero_delivers_its_queue_in_time_after_a_crash(
    scenario, monkeypatch, crashes_all_replicas
):
    """The history of tests/faults/test_owner_crashes.py, with syncs of 10 ms and a busy hub."""
    run_count, max_seconds_per_run = 60, 0.15
    set_budget(scenario, run_count)
    scenario.set_policy(escrow_allowance=0)
    # The longest batch period, which a real hub reaches with 1,000 open runs and no idle core.
    monkeypatch.setattr("riverbend.hub.pacing._PERIOD_SECONDS_PER_RUN", 1)
    simulation, replicas = scenario.simulation, scenario.list_replicas()
    groups = replicas, scenario.list_replicas("hub")
    for replica in itertools.chain(*groups):
        replica.sync_seconds = 0.01
    simulation.network.partition(*([replica.name for replica in group] for group in groups))
    run_ids = start_runs(scenario, run_count, deadline_seconds=120)
    simulation.run_for(3)
    simulation.network.heal()
    assert simulation.run_until(lambda: scenario.checker.ledgers.models[OWNER].debits, 10)
    if crashes_all_replicas:
        for replica in replicas:
            replica.lose_power()
            replica.start()
    else:
        scenario.deployment.groups[OWNER].find_leader().crash()
    simulation.run_for(run_count * max_seconds_per_run)
    assert set(map(scenario.get_answer, run_ids)) == {"delivered"}


def test_an_allowance_of_one_run_counts_as_a_hundredth_of_the_budget(scenario):
    set_budget(scenario, 1000)
    delay_reports(scenario, 0.1)
    scenario.set_policy(escrow_allowance=scenario.workload.epsilon)
    assert scenario.execute_run() == "delivered"
    run_ids = start_runs(scenario, 60, deadline_seconds=4)
    scenario.simulation.run_for(10)
    assert set(map(scenario.get_answer, run_ids)) == {"delivered"}
