"""Scripted clock jumps, reboots, removals and restores of one hospital."""

import asyncio
import datetime
import functools
from unittest import mock

import pytest

from riverbend import ConflictError, PermissionDeniedError, UnavailableError
from riverbend.node.store import StoreRevocations
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.state.changes import Changes
from riverbend.protocol import owner_calls
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import Report
from riverbend.transport.identity import RevocationList
from tests.simulation.change_checker import DEPUTY_NAME
from tests.simulation.fakes import SNAPSHOT_IDS, FakeCredentials
from tests.simulation.injection import inject_bug, replace_result
from tests.simulation.network_scenario import (
    DATA_OWNER,
    DATASET,
    DEADLINE_SECONDS,
    OPERATOR,
    OWNER,
    has_envelope,
    is_report,
    mark_known_issue,
    open_scenario,
    opens_session,
    require_outcome,
)

DAY_SECONDS = 86_400
YEAR_SECONDS = 366 * DAY_SECONDS
DEPUTY = FakeCredentials(DEPUTY_NAME, "data_owner", OWNER)
NEWCOMER = FakeCredentials("newcomer", "data_owner", OWNER)


@pytest.fixture
def scenario():
    with open_scenario(seed=1) as scenario:
        scenario.set_policy(accountant="basic")
        yield scenario


@pytest.fixture
def december_scenario():
    """The new year is a day away, so that wall clocks can open it."""
    with open_scenario(seed=1, seconds_to_new_year=DAY_SECONDS) as scenario:
        scenario.set_policy(accountant="basic")
        yield scenario


def exhaust_limit(scenario, name="budget"):
    scenario.set_policy(**{name: scenario.workload.epsilon})
    assert scenario.execute_run() == "delivered"


def set_clock_offsets(scenario, offset_seconds):
    scenario.checker.ledgers.observe_clocks()
    for group in scenario.deployment.groups.values():
        scenario.deployment.clock_offsets.update(dict.fromkeys(group.replicas, offset_seconds))
    scenario.simulation.run_for(10)


def open_next_year(scenario):
    year = scenario.get_budget().year + 1
    nonce = scenario.call_group(DATA_OWNER, owner_calls.StartChange())
    assert isinstance(scenario.call_group(DATA_OWNER, owner_calls.OpenYear(nonce, year)), int)


def test_runs_that_were_queued_over_the_new_year_use_its_budget(december_scenario):
    scenario = december_scenario
    exhaust_limit(scenario)
    for replica in scenario.list_replicas():
        replica.lose_power()
    set_clock_offsets(scenario, DAY_SECONDS)
    run_id = scenario.submit_run()
    scenario.simulation.run_for(1)
    for replica in scenario.list_replicas():
        replica.start()
    assert scenario.wait_for_answer(run_id) == "delivered"


@pytest.mark.parametrize(
    ("limit", "expected"), [("budget", "budget_exhausted"), ("request_cap", "request_cap")]
)
def test_a_corrected_clock_jump_renews_no_limit(scenario, limit, expected):
    exhaust_limit(scenario, limit)
    set_clock_offsets(scenario, YEAR_SECONDS)
    set_clock_offsets(scenario, 0)
    assert scenario.execute_run() == expected
    set_clock_offsets(scenario, YEAR_SECONDS)
    open_next_year(scenario)
    assert scenario.execute_run() == "delivered"


@pytest.mark.parametrize(("cap", "expected"), [(1, "year_not_open"), (0, "request_cap")])
def test_an_exclusion_names_the_year_that_awaits_a_data_owner(scenario, cap, expected):
    scenario.set_policy(request_cap=cap)
    set_clock_offsets(scenario, YEAR_SECONDS)
    assert scenario.execute_run() == expected


@pytest.mark.parametrize("group", ["hub", OWNER])
def test_the_clocks_of_one_group_renew_no_budget(december_scenario, group):
    scenario = december_scenario
    exhaust_limit(scenario)
    names = scenario.deployment.groups[group].replicas
    scenario.deployment.clock_offsets.update(dict.fromkeys(names, DAY_SECONDS))
    scenario.simulation.run_for(10)
    assert scenario.execute_run() == "budget_exhausted"


def test_the_hubs_clock_and_one_other_renew_no_budget_while_a_replica_is_down(december_scenario):
    scenario = december_scenario
    exhaust_limit(scenario)
    leader = scenario.deployment.groups[OWNER].find_leader()
    next(replica for replica in scenario.list_replicas() if replica is not leader).crash()
    names = [leader.name, *scenario.deployment.groups["hub"].replicas]
    scenario.deployment.clock_offsets.update(dict.fromkeys(names, DAY_SECONDS))
    scenario.simulation.run_for(10)
    assert scenario.execute_run() == "budget_exhausted"


def test_clocks_that_are_set_back_just_before_midnight_open_no_year(december_scenario):
    scenario = december_scenario
    deployment, leader = scenario.deployment, scenario.deployment.groups[OWNER].find_leader()
    year = deployment.get_leader_state(OWNER).budgets.year
    midnight = datetime.datetime(year + 1, 1, 1, tzinfo=datetime.UTC).timestamp()
    set_clock_offsets(scenario, midnight - deployment.get_unix_time(leader.name) - 10.1)
    deployment.checker.ledgers.observe_clocks()
    for replica in scenario.list_replicas():
        deployment.clock_offsets[replica.name] -= 3600 * (replica is not leader)
    scenario.simulation.run_for(0.2)
    assert scenario.execute_run() == "delivered"
    assert deployment.get_leader_state(OWNER).budgets.year == year


@pytest.mark.parametrize("group", [OWNER, "hub"])
def test_a_clock_in_the_previous_year_declines_no_run(scenario, group):
    exhaust_limit(scenario)
    set_clock_offsets(scenario, YEAR_SECONDS)
    open_next_year(scenario)
    leader = scenario.deployment.groups[OWNER].find_leader()
    stopped, slow = (replica for replica in scenario.list_replicas() if replica is not leader)
    stopped.crash()
    names = [slow.name] if group == OWNER else scenario.deployment.groups["hub"].replicas
    scenario.deployment.clock_offsets.update(dict.fromkeys(names, 0))
    scenario.simulation.run_for(10)
    assert scenario.execute_run() == "delivered"


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_removed_hospital_shows_its_budget_after_a_reboot(scenario, is_restored):
    backup = scenario.deployment.create_backup(OWNER)
    exhaust_limit(scenario)
    scenario.remove_hospital()
    backup = backup if is_restored else scenario.deployment.create_backup(OWNER)
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    budget = scenario.call_group(DATA_OWNER, owner_calls.GetBudget(DATASET))
    assert budget is not UnavailableError
    assert budget.spent == budget.policy.budget == scenario.workload.epsilon


def test_a_removed_hospital_asks_for_its_verdicts_in_pages(scenario, monkeypatch):
    monkeypatch.setattr("riverbend.owner.leader.reports._MAX_CLAIM_COUNT", 2)
    scenario.set_policy(budget=5 * scenario.workload.epsilon)
    backup = scenario.deployment.create_backup(OWNER)
    for _ in range(5):
        assert scenario.execute_run() == "delivered"
    scenario.remove_hospital()
    scenario.is_lost = lambda body: is_report(body) and len(decode(body, Report).answers) > 2
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(10)
    assert not scenario.lost_calls
    budget = scenario.call_group(DATA_OWNER, owner_calls.GetBudget(DATASET))
    assert (budget.spent, budget.held) == (budget.policy.budget, 0)


def test_a_removed_data_owner_reads_nothing_after_a_restore(scenario):
    backup = scenario.deployment.create_backup(OWNER)
    scenario.run_task(scenario.workload.list_deputy(OWNER, is_listed=False))
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    assert scenario.call_group(DEPUTY, owner_calls.ReadLedger(1, 100)) is UnavailableError
    scenario.stop_losing_calls()
    scenario.simulation.run_for(15)
    assert scenario.call_group(DEPUTY, owner_calls.ReadLedger(1, 100)) is PermissionDeniedError


def test_an_envelope_is_settled_although_each_reply_takes_3_seconds(scenario):
    async def call_slowly(call_hub, call, timeout_seconds, *arguments):
        reply = await call_hub(call, timeout_seconds, *arguments)
        if has_envelope(encode(call)):
            await asyncio.sleep(min(timeout_seconds, 3))
            if timeout_seconds < 3:
                raise UnavailableError("no reply")
        return reply

    for node in scenario.deployment.list_nodes(OWNER):
        node.hub.call = functools.partial(call_slowly, node.hub.call)
    assert scenario.execute_run() == "delivered"
    scenario.simulation.run_for(15)
    assert scenario.checker.ledgers.has_no_held_debit()


def test_no_run_passes_the_budget_during_a_clock_jump(scenario):
    exhaust_limit(scenario)
    set_clock_offsets(scenario, YEAR_SECONDS)
    assert scenario.execute_run() == "year_not_open"


@pytest.mark.parametrize("reaches_hub", [True, False])
def test_an_import_is_acknowledged_only_if_it_survives_a_restore(scenario, reaches_hub):
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = lambda body: is_report(body) and not reaches_hub
    is_acknowledged = scenario.import_rows(SNAPSHOT_IDS[1])
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.stop_losing_calls()
    assert scenario.execute_run() == "delivered"
    datasets = scenario.deployment.get_leader_state(OWNER).governance.datasets
    assert is_acknowledged == (datasets[DATASET].snapshot_id == SNAPSHOT_IDS[1]) == reaches_hub


def test_a_restored_hospital_shows_no_stale_listing_and_refuses_no_removal(scenario):
    backup = scenario.deployment.create_backup(OWNER)
    add_newcomer(scenario)
    nonce = scenario.call_group(OPERATOR, owner_calls.StartChange())
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    for call in (owner_calls.ListDataOwners(), owner_calls.RemoveDataOwner(nonce, "newcomer")):
        assert scenario.call_group(OPERATOR, call) is UnavailableError
    scenario.stop_losing_calls()
    scenario.simulation.run_for(15)
    nonce = scenario.call_group(OPERATOR, owner_calls.StartChange())
    scenario.call_group(OPERATOR, owner_calls.RemoveDataOwner(nonce, "newcomer"))
    listings = scenario.call_group(OPERATOR, owner_calls.ListDataOwners())
    assert {item.name for item in listings} == {DEPUTY_NAME, f"{OWNER}-data-owner"}


def add_newcomer(scenario):
    nonce = scenario.call_group(OPERATOR, owner_calls.StartChange())
    call = owner_calls.AddDataOwner(nonce, NEWCOMER.certificate, ())
    assert isinstance(scenario.call_group(OPERATOR, call), int)


def test_a_change_that_is_repeated_after_a_restore_is_neither_refused_nor_applied_again(scenario):
    backup, epsilon = scenario.deployment.create_backup(OWNER), scenario.workload.epsilon
    add_newcomer(scenario)
    nonce = scenario.call_group(NEWCOMER, owner_calls.StartChange())
    call = owner_calls.SetPolicy(nonce, DATASET, {"budget": 100 * epsilon})
    assert scenario.call_group(NEWCOMER, call).policy.budget == 100 * epsilon
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    for repetition in (call, owner_calls.StartChange()):
        assert scenario.call_group(NEWCOMER, repetition) is UnavailableError
    scenario.stop_losing_calls()
    scenario.simulation.run_for(15)
    assert scenario.get_budget().policy.budget == 100 * epsilon
    scenario.set_policy(budget=epsilon)
    assert scenario.call_group(NEWCOMER, call).policy.budget == epsilon


def check_change_of_a_lost_history(scenario):
    """The change starts at a position that the restored ledger reaches only after a later one."""
    backup, epsilon = scenario.deployment.create_backup(OWNER), scenario.workload.epsilon
    scenario.is_lost = is_report
    for run_count in range(100, 104):
        nonce = scenario.call_group(DATA_OWNER, owner_calls.StartChange())
        call = owner_calls.SetPolicy(nonce, DATASET, {"budget": run_count * epsilon})
        assert scenario.call_group(DATA_OWNER, call) is UnavailableError
    budget = scenario.get_budget()
    assert (budget.policy.budget, budget.is_confirmed) == (103 * epsilon, False)
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.stop_losing_calls()
    scenario.set_policy(budget=epsilon)
    reply = scenario.call_group(DATA_OWNER, call)
    assert (scenario.get_budget().policy.budget, reply) == (epsilon, ConflictError)


def test_a_change_of_a_lost_history_undoes_no_later_one(scenario):
    check_change_of_a_lost_history(scenario)


def test_the_checker_catches_a_change_of_a_lost_history(scenario):
    bug = replace_result(Changes, "precedes_epoch", False)
    with inject_bug(bug), pytest.raises(AssertionError, match="change of budget was undone"):
        check_change_of_a_lost_history(scenario)


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        (None, "refunded"),
        ("leader crash", "refunded"),
        ("sent", "reserved"),
        ("restore", "reserved"),
    ],
)
def test_a_removal_charges_nothing_and_refunds_an_envelope_that_never_left(
    scenario, event, expected
):
    scenario.set_policy(escrow_allowance=0)
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_envelope if expected == "reserved" else is_report
    scenario.start_run()
    if event == "restore":
        scenario.is_lost = opens_session
        scenario.deployment.restore_backup(OWNER, backup)
    scenario.remove_hospital()
    if event == "leader crash":
        leader = scenario.deployment.groups[OWNER].find_leader()
        leader.crash()
        scenario.simulation.run_for(5)
        leader.start()
    scenario.stop_losing_calls()
    scenario.simulation.run_for(20)
    assert scenario.get_status(scenario.run_id).answers == ["removed"]
    assert scenario.has_lost_envelope() == (expected == "reserved")
    assert scenario.get_debit_state(scenario.run_id) == expected
    budget, reserved = scenario.get_budget(), scenario.workload.epsilon * (expected == "reserved")
    assert (budget.spent, budget.held, budget.reserved) == (0, 0, reserved)


def test_a_debit_shows_its_value_only_once_its_partial_is_accepted(scenario):
    def read_debit():
        row = scenario.run_task(scenario.workload.list_debits(OWNER))[0]
        return row.state, bool(row.plaintext)

    scenario.is_lost = has_envelope
    scenario.start_run()
    assert read_debit() == ("held", False)
    scenario.remove_hospital()
    scenario.stop_losing_calls()
    scenario.simulation.run_for(15)
    assert read_debit() == ("voided", False)
    assert scenario.finish() == ("removed", True)
    assert read_debit() == ("settled", True)


@pytest.mark.parametrize("has_same_rows", [True, False])
def test_a_recovered_debit_waits_for_its_rows_until_any_import(
    scenario, monkeypatch, has_same_rows
):
    scenario.set_policy(escrow_allowance=0)
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_envelope
    scenario.start_run()
    with monkeypatch.context() as patch:
        lacks_rows = mock.AsyncMock(side_effect=UnavailableError("no replica has the rows"))
        patch.setattr(ComputeDriver, "compute_partial", lacks_rows)
        scenario.deployment.restore_backup(OWNER, backup)
        scenario.stop_losing_calls()
        scenario.simulation.run_for(5)
        scenario.deployment.groups[OWNER].find_leader().pause()
        scenario.simulation.run_for(3)
        for replica in scenario.list_replicas():
            replica.resume()
        scenario.simulation.run_for(2)
        [node] = (node for node in scenario.deployment.list_nodes(OWNER) if node.replica.is_leader)
        assert node.get_hub_silence_seconds() < 2
        assert scenario.get_answer(scenario.run_id) == "pending"
        # `dataset import` reads the budgets, and then waits for its receipt.
        [budget] = scenario.call_group(DATA_OWNER, owner_calls.ListBudgets())
        assert budget.spent == budget.held == scenario.workload.epsilon
        assert scenario.import_rows(SNAPSHOT_IDS[0 if has_same_rows else 1])
    assert scenario.finish() == ("restored", True)


@pytest.mark.parametrize("allowance", [0, None])
def test_a_run_ends_at_its_deadline_under_any_allowance(scenario, allowance):
    scenario.set_policy(escrow_allowance=allowance, budget=3 * scenario.workload.epsilon)
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.simulation.run_for(DEADLINE_SECONDS)
    assert scenario.get_status(scenario.run_id).state == "failed"


@mark_known_issue("a hospital whose certificates are revoked gets no verdict on its held debits")
def test_a_hospital_with_revoked_certificates_voids_a_refused_debit(scenario):
    scenario.is_lost = is_report
    scenario.start_run()
    serial_numbers = frozenset(str(replica.name) for replica in scenario.list_replicas())
    command = StoreRevocations(RevocationList(1, serial_numbers, b""))
    scenario.deployment.groups["hub"].find_leader().propose(encode(command), lambda *_: None)
    scenario.outlast_deadline()
    scenario.stop_losing_calls()
    scenario.simulation.run_for(30)
    assert scenario.checker.has_only_final_runs()
    require_outcome(scenario.checker.ledgers.has_no_held_debit(), True)
