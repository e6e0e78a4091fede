"""Debits, limits, decisions and reasons stay as they were shown before a restore of the hub."""

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.hub.catalog import Catalog
from riverbend.hub.state import commands
from riverbend.protocol.hub_calls import Answer, Outcome
from riverbend.protocol.ledger import OutcomeEntry
from tests.hub.harness import STORE, HubHarness
from tests.hub.test_lost_history import build_query


def get_decision_state(hub, owner):
    return Catalog(hub.state).get_request_status(1).decisions[f"{owner}/visits"].state


@pytest.mark.parametrize("is_exclusion_witnessed", [False, True])
def test_a_debit_whose_value_was_discarded_stays_if_it_may_have_been_read(is_exclusion_witnessed):
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    answers = [Answer(run.id, decline_reason="restored", may_have_left=True)]
    assert hub.reconnect("b", answers=answers) == [Outcome.UNDECIDED]
    hub.reconnect("a", outcomes=[OutcomeEntry(run.id, "expired", ("b",))] * is_exclusion_witnessed)
    expected = Outcome.REFUSED if is_exclusion_witnessed else Outcome.UNKNOWN_RUN
    assert hub.report("b", answers=answers) == [expected]
    assert hub.state.verdicts.is_lost(run.id) != is_exclusion_witnessed


def test_a_repeated_key_waits_for_the_outside_witness_of_a_failed_run():
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.close_run(hub.admit_run(datasets=("a/visits",)))
    outcomes = hub.record_outcomes("b")
    hub.restore(backup)
    hub.reconnect("a")
    assert type(hub.admit_run(datasets=("a/visits",))) is UnavailableError
    hub.reconnect("b", outcomes=outcomes)
    assert isinstance(hub.admit_run(datasets=("a/visits",)), ConflictError)


def test_a_slow_clock_lets_no_claim_overtake_the_witness_of_its_exclusion():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.answer("a", run, partial=b"first")
    hub.restore(hub.create_backup())
    hub.reconnect("b")
    assert hub.answer("b", run, partial=b"second") == Outcome.UNDECIDED
    hub.reconnect("a", outcomes=[OutcomeEntry(run.id, "expired", ("b",))])
    assert hub.get_run(run).answers == ["delivered", "deadline"]


def test_a_deferred_claim_is_accepted_once_the_other_hospitals_are_synced():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    hub.reconnect("b")
    hub.answer("b", run, partial=b"value")
    hub.reconnect("a")
    assert hub.report("b", answers=build_query(run)) == [Outcome.UNDELIVERED]
    assert hub.answer("b", run, partial=b"value") == Outcome.ACCEPTED


@pytest.mark.parametrize("is_request_lost", [False, True])
def test_lost_runs_count_toward_max_runs_once(is_request_lost):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    request_ids = {hub.admit_run("lost").id: hub.request_id}
    hub.restore(hub.empty_backup if is_request_lost else backup)
    outcomes = [OutcomeEntry(hub.request_id, "integrated")]
    for owner in "ab":
        hub.reconnect(owner, request_ids=request_ids, outcomes=outcomes)
    hub.apply(commands.AddRequest(hub.request, 0))
    assert hub.admit_run("second").state == "running"
    assert "max_runs" in str(hub.admit_run("third"))


@pytest.mark.parametrize("is_request_lost", [False, True])
@pytest.mark.parametrize(("outcome_position", "expected"), [(0, "pending"), (2, "approved")])
def test_an_approval_counts_only_if_it_precedes_the_outcome_in_its_ledger(
    is_request_lost, outcome_position, expected
):
    hub = HubHarness()
    hub.restore(hub.empty_backup if is_request_lost else hub.create_backup())
    hub.reconnect(
        "a",
        endorsements=hub.endorse("a", "approve"),
        outcomes=[OutcomeEntry(hub.request_id, "withdrawn")],
        outcome_positions=[outcome_position],
    )
    hub.apply(commands.AddRequest(hub.request, 0))
    assert get_decision_state(hub, "a") == expected


@pytest.mark.parametrize("expected", ["deadline", "researcher_cap"])
def test_a_replayed_decline_keeps_the_reason_that_was_shown(expected):
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.answer("a", run, partial=b"value")
    hub.restore(hub.create_backup())
    hub.reconnect("b", answers=[Answer(run.id, "researcher_cap")])
    hub.close_run(run)
    assert hub.get_run(run).state == "running"
    outcomes = [OutcomeEntry(run.id, "expired", ("b",))] * (expected == "deadline")
    hub.reconnect("a", outcomes=outcomes)
    assert hub.get_run(run).answers == ["delivered", expected]


def test_a_hospital_of_release_0_1_may_have_been_upgraded_in_a_lost_history():
    hub = HubHarness().integrate()
    record = hub.state.owners.records["b"]
    record.is_upgraded = record.is_synced = False
    hub.state.owners.unsaved_names.add("b")
    assert get_decision_state(hub, "b") == "approved"
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    assert get_decision_state(hub, "b") == "unknown"
    assert type(hub.admit_run()) is UnavailableError


def test_after_a_reboot_a_run_waits_for_another_hospital_only_in_the_grace_period():
    hub = HubHarness().integrate()
    hub.reconnect("c")
    run = hub.admit_run()
    hub.answer("a", run, partial=b"value")
    hub.reboot()
    hub.close_run(run)
    hub.reconnect("a")
    hub.reconnect("b", answers=build_query(run))
    hub.close_run(run)
    assert hub.get_run(run).state == "running"
    hub.apply(commands.EndGracePeriod(STORE))
    hub.close_run(run)
    assert hub.get_run(run).answers == ["delivered", "accepted"]


def test_a_hospital_of_release_0_1_blocks_no_pending_request_until_an_epoch():
    hub = HubHarness()
    record = hub.state.owners.records["b"]
    record.is_upgraded = record.is_synced = False
    hub.state.owners.end_session("b")
    assert hub.get_request_state() == "pending"
    assert hub.decide("a", "reject") == "rejected"


@pytest.mark.parametrize("expected", ["restored", "removed"])
def test_a_voided_debit_does_not_turn_its_reason_into_the_deadline(expected):
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    hub.reconnect("b", answers=[Answer(run.id, "restored")] * (expected == "restored"))
    hub.report("b", verdicts={run.id: False})
    exclusion = OutcomeEntry(f"{run.id}/b", "owner_excluded", ("b",))
    hub.reconnect("a", outcomes=[exclusion] * (expected == "removed"))
    assert hub.get_run(run).answers == ["pending", expected]


def test_a_deferred_decline_counts_as_an_answer_that_the_hub_knows():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    hub.reconnect("b", answers=[Answer(run.id, "restored")])
    hub.answer("b", run, decline_reason="already_answered")
    assert not hub.state.verdicts.is_lost(run.id)


@pytest.mark.parametrize(("is_settled", "expected"), [(False, "deadline"), (True, "accepted")])
def test_a_strict_claim_that_a_lost_history_accepted_has_no_deadline(is_settled, expected):
    hub = HubHarness().integrate()
    run = hub.admit_run(datasets=("b/visits",))
    hub.restore(hub.create_backup())
    hub.reconnect("b", answers=[Answer(run.id, is_query=True, is_settled=is_settled)])
    hub.reconnect("a")
    hub.close_run(run)
    assert hub.get_run(run).answers == [expected]
