"""A state machine that returns to a backup contradicts nothing that it had shown."""

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.hub.catalog import Catalog
from riverbend.hub.state import commands
from riverbend.protocol.hub_calls import Answer, Outcome
from riverbend.protocol.ledger import OutcomeEntry
from tests.hub.harness import HubHarness


def build_query(run, may_have_left=True):
    return [Answer(run.id, is_query=True, may_have_left=may_have_left)]


def test_an_outcome_is_shown_only_once_a_hospital_has_recorded_it():
    hub = HubHarness()
    for owner in "ab":
        hub.report(owner, endorsements=hub.endorse(owner, "approve"))
    assert hub.get_request_state() is None
    assert isinstance(hub.admit_run(), UnavailableError)
    assert hub.record_outcomes("a") == [OutcomeEntry(hub.request_id, "integrated")]
    assert hub.get_request_state() == "integrated"


@pytest.mark.parametrize("is_request_lost", [False, True])
@pytest.mark.parametrize(
    ("outcome", "first_kinds", "last_kinds"),
    [
        ("rejected", ["approve"], ["approve", "reject"]),
        ("integrated", ["approve", "reject"], ["approve"]),
        ("withdrawn", ["approve"], ["approve"]),
    ],
)
def test_a_request_waits_for_the_hospital_that_has_its_outcome(
    is_request_lost, outcome, first_kinds, last_kinds
):
    hub = HubHarness()
    hub.restore(hub.empty_backup if is_request_lost else hub.create_backup())
    hub.reconnect("b", endorsements=hub.endorse("b", *first_kinds))
    assert (hub.get_request_state(), hub.list_notices("b")) == (None, [])
    outcomes = [OutcomeEntry(hub.request_id, outcome)]
    hub.reconnect("a", endorsements=hub.endorse("a", *last_kinds), outcomes=outcomes)
    hub.apply(commands.AddRequest(hub.request, 0))
    assert hub.get_request_state() == outcome


@pytest.mark.parametrize("outcome", ["rejected", "withdrawn"])
@pytest.mark.parametrize("owners", ["ab", "ba"])
def test_an_approval_before_a_lost_outcome_is_recovered(outcome, owners):
    hub = HubHarness()
    hub.restore(hub.create_backup())
    reports = {
        "a": {"outcomes": [OutcomeEntry(hub.request_id, outcome)]},
        "b": {"endorsements": hub.endorse("b", "approve")},
    }
    for owner in owners:
        hub.reconnect(owner, **reports[owner])
    status = Catalog(hub.state).get_request_status(1)
    assert (status.state, status.decisions["b/visits"].state) == (outcome, "approved")


def test_an_approval_after_an_outcome_has_no_effect_although_power_was_lost():
    hub = HubHarness()
    hub.apply(commands.StartWithdrawal(hub.request_id))
    hub.restore(hub.create_backup())
    hub.reconnect("b", endorsements=hub.endorse("b", "approve"))
    hub.reconnect("a", outcomes=[OutcomeEntry(hub.request_id, "withdrawn")])
    status = Catalog(hub.state).get_request_status(1)
    assert (status.state, status.decisions["b/visits"].state) == ("withdrawn", "pending")


def test_a_request_without_an_outcome_is_decided_once_its_hospitals_are_synced():
    hub = HubHarness()
    hub.decide("a", "approve")
    hub.restore(hub.create_backup())
    hub.reconnect("b", endorsements=hub.endorse("b", "approve"))
    assert isinstance(hub.apply(commands.StartWithdrawal(hub.request_id)), UnavailableError)
    hub.reconnect("a")
    hub.record_outcomes("a")
    assert hub.get_request_state() == "integrated"


@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_a_run_that_had_a_result_is_lost_and_never_ends_differently(is_run_in_backup):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    run = hub.admit_run()
    hub.restore(hub.create_backup() if is_run_in_backup else backup)
    hub.close_run(run)
    repetition = hub.admit_run()
    assert (
        repetition.state == "running" if is_run_in_backup else type(repetition) is UnavailableError
    )
    hub.reconnect("a", verdicts={run.id: True})
    hub.reopen()
    # The result could still be rebuilt, if b had witnessed the removal of a.
    assert isinstance(hub.admit_run(), UnavailableError)
    assert not hub.state.runs.unfinished
    hub.reconnect("b")
    assert isinstance(hub.admit_run(), ConflictError)
    assert hub.report("b", answers=build_query(run)) == [Outcome.UNKNOWN_RUN]


@pytest.mark.parametrize("datasets", [("a/visits", "b/visits"), ("b/visits",)])
@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_a_witness_keeps_a_lost_refusal_from_becoming_a_charge(is_run_in_backup, datasets):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    run = hub.admit_run(datasets=datasets)
    hub.answer("a", run, partial=b"value")
    backup = hub.create_backup() if is_run_in_backup else backup
    hub.apply_batch(expired_run_ids=[run.id])
    assert hub.get_run(run).state == "running"
    outcomes = hub.record_outcomes("a")
    assert hub.get_run(run).answers[-1] == "deadline"
    hub.restore(backup)
    hub.close_run(run)
    assert hub.reconnect("b", answers=build_query(run)) == [Outcome.UNDECIDED]
    hub.close_run(run)
    hub.reconnect("a", outcomes=outcomes)
    assert hub.report("b", answers=build_query(run)) == [Outcome.REFUSED]


@pytest.mark.parametrize(("may_have_left", "expected"), [(True, "accepted"), (False, "deadline")])
def test_only_an_envelope_that_may_have_been_released_outlives_the_deadline(
    may_have_left, expected
):
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    hub.close_run(run)
    hub.reconnect("b", answers=build_query(run, may_have_left))
    hub.reconnect("a")
    hub.close_run(run)
    assert hub.get_run(run).answers == ["deadline", expected]


def test_a_claim_on_an_unknown_run_is_refused_if_its_envelope_never_left():
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    run = hub.admit_run()
    hub.restore(backup)
    assert hub.reconnect("b", answers=build_query(run, may_have_left=False)) == [Outcome.REFUSED]


def test_a_debit_whose_value_was_discarded_is_refused_if_its_envelope_never_left():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    hub.close_run(run)
    decline = Answer(run.id, decline_reason="restored", may_have_left=False)
    assert hub.reconnect("b", answers=[decline]) == [Outcome.REFUSED]


def test_a_doubtful_claim_waits_for_a_witness_outside_the_run():
    hub = HubHarness().integrate()
    hub.reconnect("c")
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    hub.close_run(run)
    hub.reconnect("a", answers=build_query(run, may_have_left=False))
    hub.reconnect("b", answers=build_query(run))
    hub.close_run(run)
    hub.reconnect("c", outcomes=[OutcomeEntry(run.id, "expired", ("a", "b"))])
    assert hub.get_run(run).answers == ["deadline", "deadline"]


def test_a_doubtful_claim_that_its_owner_has_lost_too_does_not_keep_the_run_open():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    for answers in (build_query(run), []):
        hub.restore(hub.create_backup())
        hub.reconnect("b", answers=answers)
    hub.reconnect("a")
    hub.close_run(run)
    assert hub.get_run(run).state == "failed"


def test_an_owner_that_is_restored_while_its_claim_is_doubtful_can_decline_it():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    hub.close_run(run)
    hub.reconnect("b", answers=build_query(run))
    assert hub.open_session("b").undelivered_run_ids == [run.id]
    assert hub.answer("b", run, decline_reason="restored") == Outcome.REFUSED


@pytest.mark.parametrize("run_state", ["in backup", "lost", "admitted again"])
def test_a_claim_that_followed_its_owners_decline_is_refused(run_state):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    run = hub.admit_run()
    hub.restore(
        hub.create_backup() if run_state == "in backup" else backup,
        is_history_lost=run_state != "admitted again",
    )
    hub.reconnect("a")
    if run_state == "admitted again":
        assert hub.admit_run(is_key_new=True).id == run.id
    answers = [Answer(run.id, decline_reason="request_cap"), *build_query(run)]
    assert hub.reconnect("b", answers=answers) == 2 * [Outcome.REFUSED]
