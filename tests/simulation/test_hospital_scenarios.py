"""Scripted clock jumps, reboots, removals and restores of one hospital."""

import asyncio
import datetime
import functools
from unittest import mock

import pytest

from riverbend import PermissionDeniedError, UnavailableError
from riverbend.node.store import StoreRevocations
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.protocol import owner_calls
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import Report
from riverbend.transport.identity import RevocationList
from tests.simulation.change_checker import DEPUTY_NAME
from tests.simulation.fakes import SNAPSHOT_IDS, FakeCredentials
from tests.simulation.network_campaign import wait_until
from tests.simulation.test_envelope_scenarios import (
    DATASET,
    OWNER,
    has_envelope,
    is_report,
    open_scenario,
    opens_session,
)

YEAR_SECONDS = 366 * 86_400
DATA_OWNER = FakeCredentials(f"{OWNER}-data-owner", "data_owner", OWNER)
DEPUTY = FakeCredentials(DEPUTY_NAME, "data_owner", OWNER)


class KnownIssueError(Exception):
    """The outcome that a known issue prevents. No failure of a test's other steps raises it."""


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def require_outcome(actual, expected):
    if actual != expected:
        raise KnownIssueError(f"expected {expected!r}, got {actual!r}")


@pytest.fixture
def scenario():
    with open_scenario(seed=1) as scenario:
        set_policy(scenario, accountant="basic")
        yield scenario


def set_policy(scenario, **changes):
    scenario.run_task(scenario.workload.set_policy(OWNER, changes))


def call_hospital(scenario, credentials, call):
    """Return the reply to call, or the type of its refusal."""

    async def send_call():
        try:
            return await scenario.workload._call(credentials, OWNER, call)
        except (PermissionDeniedError, UnavailableError) as error:
            return type(error)

    return scenario.run_task(send_call())


def start_run(scenario):
    return scenario.workload.start_run((DATASET,), 50_000)


def wait_for_answer(scenario, run_id):
    def get_answer():
        return scenario.deployment.checker.answers.get(run_id, {}).get(OWNER, "pending")

    wait_until(
        scenario.simulation, lambda: get_answer() not in ("pending", "accepted"), "an answer"
    )
    return get_answer()


def exhaust_limit(scenario, name="budget"):
    set_policy(scenario, **{name: scenario.workload._epsilon})
    assert wait_for_answer(scenario, start_run(scenario)) == "delivered"


def set_clock_offsets(scenario, offset_seconds):
    scenario.deployment.checker.observe_clocks()
    for group in scenario.deployment.groups.values():
        scenario.deployment.clock_offsets.update(dict.fromkeys(group.replicas, offset_seconds))
    scenario.simulation.run_for(10)


def list_replicas(scenario, group=OWNER):
    return list(scenario.deployment.groups[group].replicas.values())


def test_runs_that_were_queued_over_the_new_year_use_its_budget(scenario):
    exhaust_limit(scenario)
    for replica in list_replicas(scenario):
        replica.lose_power()
    set_clock_offsets(scenario, YEAR_SECONDS)
    run_id = start_run(scenario)
    scenario.simulation.run_for(1)
    for replica in list_replicas(scenario):
        replica.start()
    assert wait_for_answer(scenario, run_id) == "delivered"


@pytest.mark.parametrize(
    ("limit", "expected"), [("budget", "budget_exhausted"), ("request_cap", "request_cap")]
)
def test_a_corrected_clock_jump_renews_no_limit(scenario, limit, expected):
    exhaust_limit(scenario, limit)
    set_clock_offsets(scenario, YEAR_SECONDS)
    set_clock_offsets(scenario, 0)
    assert wait_for_answer(scenario, start_run(scenario)) == expected
    set_clock_offsets(scenario, YEAR_SECONDS)
    assert wait_for_answer(scenario, start_run(scenario)) == "delivered"


@pytest.mark.parametrize("group", ["hub", OWNER])
def test_the_clocks_of_one_group_renew_no_budget_in_a_year_that_opened_early(scenario, group):
    exhaust_limit(scenario)
    set_clock_offsets(scenario, YEAR_SECONDS)
    set_clock_offsets(scenario, 0)
    names = scenario.deployment.groups[group].replicas
    scenario.deployment.clock_offsets.update(dict.fromkeys(names, YEAR_SECONDS))
    scenario.simulation.run_for(10)
    assert wait_for_answer(scenario, start_run(scenario)) == "budget_exhausted"


def test_the_hubs_clock_and_one_other_renew_no_budget_while_a_replica_is_down(scenario):
    exhaust_limit(scenario)
    set_clock_offsets(scenario, YEAR_SECONDS)
    set_clock_offsets(scenario, 0)
    leader = scenario.deployment.groups[OWNER].find_leader()
    next(replica for replica in list_replicas(scenario) if replica is not leader).crash()
    names = [leader.name, *scenario.deployment.groups["hub"].replicas]
    scenario.deployment.clock_offsets.update(dict.fromkeys(names, YEAR_SECONDS))
    scenario.simulation.run_for(10)
    assert wait_for_answer(scenario, start_run(scenario)) == "budget_exhausted"


def test_clocks_that_are_set_back_just_before_midnight_open_no_year(scenario):
    deployment, leader = scenario.deployment, scenario.deployment.groups[OWNER].find_leader()
    year = deployment.get_leader_state(OWNER).budgets.year
    midnight = datetime.datetime(year + 1, 1, 1, tzinfo=datetime.UTC).timestamp()
    set_clock_offsets(scenario, midnight - deployment.get_unix_time(leader.name) - 10.1)
    deployment.checker.observe_clocks()
    for replica in list_replicas(scenario):
        deployment.clock_offsets[replica.name] -= 3600 * (replica is not leader)
    scenario.simulation.run_for(0.2)
    assert wait_for_answer(scenario, start_run(scenario)) == "delivered"
    assert deployment.get_leader_state(OWNER).budgets.year == year


@mark_known_issue("a slow clock looks as if the year had opened early")
@pytest.mark.parametrize("group", [OWNER, "hub"])
def test_a_clock_in_the_previous_year_declines_no_run(scenario, group, monkeypatch):
    # The simulated replicas have no warnings, and their snapshots no format.
    monkeypatch.setattr("riverbend.node.base.Node.get_warnings", lambda _: [])
    exhaust_limit(scenario)
    set_clock_offsets(scenario, YEAR_SECONDS)
    leader = scenario.deployment.groups[OWNER].find_leader()
    stopped, slow = (replica for replica in list_replicas(scenario) if replica is not leader)
    stopped.crash()
    names = [slow.name] if group == OWNER else scenario.deployment.groups["hub"].replicas
    scenario.deployment.clock_offsets.update(dict.fromkeys(names, 0))
    scenario.simulation.run_for(10)
    [node] = (node for node in scenario.deployment.list_nodes(OWNER) if node.replica.is_leader)
    monkeypatch.setattr(node.snapshots, "get_manifest", lambda _: mock.Mock())
    assert any("clocks" in text for text in node.get_warnings())
    require_outcome(wait_for_answer(scenario, start_run(scenario)), "delivered")


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_removed_hospital_shows_its_budget_after_a_reboot(scenario, is_restored):
    backup = scenario.deployment.create_backup(OWNER)
    exhaust_limit(scenario)
    scenario.run_task(scenario.workload.set_membership(OWNER, is_removed=True))
    scenario.simulation.run_for(10)
    backup = backup if is_restored else scenario.deployment.create_backup(OWNER)
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    budget = call_hospital(scenario, DATA_OWNER, owner_calls.GetBudget(DATASET))
    assert budget is not UnavailableError
    assert budget.spent == budget.policy.budget == scenario.workload._epsilon


def test_a_removed_hospital_asks_for_its_verdicts_in_pages(scenario, monkeypatch):
    monkeypatch.setattr("riverbend.owner.leader.session._MAX_QUERY_COUNT", 2, raising=False)
    set_policy(scenario, budget=5 * scenario.workload._epsilon)
    backup = scenario.deployment.create_backup(OWNER)
    for _ in range(5):
        assert wait_for_answer(scenario, start_run(scenario)) == "delivered"
    scenario.run_task(scenario.workload.set_membership(OWNER, is_removed=True))
    scenario.simulation.run_for(10)
    scenario.is_lost = lambda body: is_report(body) and len(decode(body, Report).answers) > 2
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(10)
    assert not scenario.lost_calls
    budget = call_hospital(scenario, DATA_OWNER, owner_calls.GetBudget(DATASET))
    assert (budget.spent, budget.held) == (budget.policy.budget, 0)


def test_a_removed_data_owner_reads_nothing_after_a_restore(scenario):
    backup = scenario.deployment.create_backup(OWNER)
    scenario.run_task(scenario.workload._list_deputy(OWNER, is_listed=False))
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    assert call_hospital(scenario, DEPUTY, owner_calls.ReadLedger(1, 100)) is UnavailableError
    scenario.is_lost = lambda _: False
    scenario.simulation.run_for(15)
    assert call_hospital(scenario, DEPUTY, owner_calls.ReadLedger(1, 100)) is PermissionDeniedError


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
    assert wait_for_answer(scenario, start_run(scenario)) == "delivered"
    scenario.simulation.run_for(15)
    assert scenario.deployment.checker.has_no_held_debit()


@mark_known_issue("while most clocks are a year ahead, runs use the next year's budget")
def test_no_run_passes_the_budget_during_a_clock_jump(scenario):
    exhaust_limit(scenario)
    set_clock_offsets(scenario, YEAR_SECONDS)
    require_outcome(wait_for_answer(scenario, start_run(scenario)), "budget_exhausted")


@pytest.mark.parametrize("reaches_hub", [True, False])
def test_an_import_is_acknowledged_only_if_it_survives_a_restore(scenario, reaches_hub):
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = lambda body: is_report(body) and not reaches_hub
    is_acknowledged = scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.is_lost = lambda _: False
    assert wait_for_answer(scenario, start_run(scenario)) == "delivered"
    datasets = scenario.deployment.get_leader_state(OWNER).governance.datasets
    assert is_acknowledged == (datasets[DATASET].snapshot_id == SNAPSHOT_IDS[1]) == reaches_hub


def test_a_restored_hospital_shows_no_stale_listing_and_takes_any_removal(scenario):
    operator = FakeCredentials(f"{OWNER}-operator", "operator", OWNER)
    newcomer = FakeCredentials("newcomer", "data_owner", OWNER)

    def make_change(call_type, *fields):
        nonce = call_hospital(scenario, operator, owner_calls.StartChange(bytes(16)))
        return call_hospital(scenario, operator, call_type(nonce, *fields))

    backup = scenario.deployment.create_backup(OWNER)
    assert make_change(owner_calls.AddDataOwner, newcomer.certificate, ()) is None
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    assert call_hospital(scenario, operator, owner_calls.ListDataOwners()) is UnavailableError
    assert make_change(owner_calls.RemoveDataOwner, "newcomer") is UnavailableError
    scenario.is_lost = lambda _: False
    scenario.simulation.run_for(15)
    listings = call_hospital(scenario, operator, owner_calls.ListDataOwners())
    assert {item.name for item in listings} == {DEPUTY_NAME, f"{OWNER}-data-owner"}


def test_a_change_that_is_in_force_is_not_refused_when_it_is_repeated_after_a_restore(scenario):
    operator = FakeCredentials(f"{OWNER}-operator", "operator", OWNER)
    newcomer = FakeCredentials("newcomer", "data_owner", OWNER)
    start_call, budget = owner_calls.StartChange(bytes(16)), 100 * scenario.workload._epsilon
    backup = scenario.deployment.create_backup(OWNER)
    nonce = call_hospital(scenario, operator, start_call)
    call_hospital(scenario, operator, owner_calls.AddDataOwner(nonce, newcomer.certificate, ()))
    nonce = call_hospital(scenario, newcomer, start_call)
    call_hospital(scenario, newcomer, owner_calls.SetPolicy(nonce, DATASET, {"budget": budget}))
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    # A client that has lost the reply finds its nonce stale, and starts the change again.
    reply = call_hospital(scenario, newcomer, start_call)
    scenario.is_lost = lambda _: False
    scenario.simulation.run_for(15)
    assert call_hospital(scenario, newcomer, owner_calls.GetBudget(DATASET)).policy.budget == budget
    assert reply is UnavailableError


def test_a_restore_and_a_removal_void_no_strict_debit_whose_envelope_left(scenario):
    set_policy(scenario, escrow_allowance=0)
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_envelope
    scenario.start_run()
    assert scenario.lost_calls
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.run_task(scenario.workload.set_membership(OWNER, is_removed=True))
    scenario.simulation.run_for(10)
    scenario.is_lost = lambda _: False
    scenario.simulation.run_for(20)
    budget = call_hospital(scenario, DATA_OWNER, owner_calls.GetBudget(DATASET))
    assert (budget.spent, budget.held) == (scenario.workload._epsilon, 0)


def test_a_strict_debit_shows_its_value_once_its_sent_envelope_is_refused(scenario):
    def read_debit():
        call = owner_calls.ListDebits(DATASET, None, None, 0, 10)
        row = call_hospital(scenario, DATA_OWNER, call)[-1]
        return row.state, bool(row.plaintext)

    set_policy(scenario, escrow_allowance=0)
    scenario.is_lost = has_envelope
    scenario.start_run()
    assert read_debit() == ("settled", False)
    scenario.run_task(scenario.workload.set_membership(OWNER, is_removed=True))
    scenario.simulation.run_for(10)
    assert scenario.finish()[0] == "removed"
    assert read_debit() == ("settled", True)


def is_after_claim(scenario, body):
    ledger = scenario.deployment.checker.ledgers[OWNER]
    return is_report(body) and any(debit.state != "held" for debit in ledger.debits.values())


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        (None, "voided"),
        ("leader crash", "voided"),
        ("sent before the restore", "settled"),
        ("sent after the restore", "settled"),
    ],
)
def test_a_removal_refunds_a_restored_claim_whose_envelope_never_left(
    scenario, monkeypatch, event, expected
):
    set_policy(scenario, escrow_allowance=0)
    backup = scenario.deployment.create_backup(OWNER)
    is_sent = event == "sent before the restore"
    scenario.is_lost = has_envelope if is_sent else functools.partial(is_after_claim, scenario)
    scenario.start_run()
    if event != "sent after the restore":
        lacks_rows = mock.AsyncMock(side_effect=UnavailableError("no replica has the rows"))
        monkeypatch.setattr(ComputeDriver, "compute_partial", lacks_rows)
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.is_lost = has_envelope
    scenario.simulation.run_for(30)
    if event == "leader crash":
        leader = scenario.deployment.groups[OWNER].find_leader()
        leader.crash()
        scenario.simulation.run_for(5)
        leader.start()
    scenario.run_task(scenario.workload.set_membership(OWNER, is_removed=True))
    scenario.simulation.run_for(10)
    scenario.is_lost = lambda _: False
    scenario.simulation.run_for(20)
    assert scenario.deployment.checker.answers[scenario._run_id][OWNER] == "removed"
    assert any(has_envelope(body) for *_, body in scenario.lost_calls) == (expected == "settled")
    debits = scenario.deployment.get_leader_state(OWNER).debits
    assert debits.find_state(scenario._run_id) == expected


@pytest.mark.parametrize("is_settled", [False, True])
@pytest.mark.parametrize(("has_same_rows", "expected"), [(True, "delivered"), (False, "lost")])
def test_an_accepted_strict_claim_waits_for_its_rows_after_a_restore(
    scenario, monkeypatch, is_settled, has_same_rows, expected
):
    def get_answer():
        return scenario.deployment.checker.answers[scenario._run_id][OWNER]

    set_policy(scenario, escrow_allowance=0)
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_envelope if is_settled else functools.partial(is_after_claim, scenario)
    scenario.start_run()
    assert get_answer() == "accepted"
    with monkeypatch.context() as patch:
        lacks_rows = mock.AsyncMock(side_effect=UnavailableError("no replica has the rows"))
        patch.setattr(ComputeDriver, "compute_partial", lacks_rows)
        scenario.deployment.restore_backup(OWNER, backup)
        scenario.is_lost = lambda _: False
        scenario.simulation.run_for(60)
        assert get_answer() == "accepted"
        scenario.deployment.groups[OWNER].find_leader().pause()
        scenario.simulation.run_for(3)
        for replica in list_replicas(scenario):
            replica.resume()
        scenario.simulation.run_for(2)
        [node] = (node for node in scenario.deployment.list_nodes(OWNER) if node.replica.is_leader)
        assert node.get_hub_silence_seconds() < 2
        # `dataset import` reads the budgets, and then waits for its receipt.
        [budget] = call_hospital(scenario, DATA_OWNER, owner_calls.ListBudgets())
        assert (budget.spent, budget.held) == (scenario.workload._epsilon, 0)
        snapshot_id = SNAPSHOT_IDS[0 if has_same_rows else 1]
        assert scenario.run_task(scenario.workload.import_rows(OWNER, snapshot_id))
    assert scenario.finish()[0] == expected


@mark_known_issue("a strict debit whose envelope may have left stays charged")
@pytest.mark.parametrize("answer", ["lost", "removed"])
def test_a_hospital_that_is_excluded_after_its_acceptance_is_not_charged(scenario, answer):
    set_policy(scenario, escrow_allowance=0)
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_envelope
    scenario.start_run()
    if answer == "lost":
        scenario.is_lost = opens_session
        scenario.deployment.restore_backup(OWNER, backup)
        scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
    else:
        scenario.run_task(scenario.workload.set_membership(OWNER, is_removed=True))
        scenario.simulation.run_for(10)
    assert scenario.finish()[0] == answer
    debit = next(iter(scenario.deployment.checker.ledgers[OWNER].debits.values()))
    require_outcome(debit.state, "voided")


@mark_known_issue("the hub cannot reverse an acceptance, except by a removal")
def test_a_lost_claim_whose_envelope_never_left_is_not_charged(scenario):
    set_policy(scenario, escrow_allowance=0)
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = functools.partial(is_after_claim, scenario)
    scenario.start_run()
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
    assert scenario.finish()[0] == "lost"
    assert not any(has_envelope(body) for *_, body in scenario.lost_calls)
    debits = scenario.deployment.get_leader_state(OWNER).debits
    require_outcome(debits.find_state(scenario._run_id), "voided")


@mark_known_issue("a run waits past its deadline for the envelope of an accepted strict claim")
@pytest.mark.parametrize("allowance", [0, None])
def test_a_strict_run_ends_at_its_deadline(scenario, allowance):
    set_policy(scenario, escrow_allowance=allowance, budget=3 * scenario.workload._epsilon)
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.outlast_deadline()
    require_outcome(scenario.deployment.checker.has_only_final_runs(), True)


@mark_known_issue("a hospital whose certificates are revoked gets no verdict on its held debits")
def test_a_hospital_with_revoked_certificates_voids_a_refused_debit(scenario):
    scenario.is_lost = is_report
    scenario.start_run()
    serial_numbers = frozenset(str(replica.name) for replica in list_replicas(scenario))
    command = StoreRevocations(RevocationList(1, serial_numbers, b""))
    scenario.deployment.groups["hub"].find_leader().propose(encode(command), lambda *_: None)
    scenario.outlast_deadline()
    scenario.is_lost = lambda _: False
    scenario.simulation.run_for(30)
    assert scenario.deployment.checker.has_only_final_runs()
    require_outcome(scenario.deployment.checker.has_no_held_debit(), True)
