"""Removals and admissions contradict nothing that the hub showed before a restore."""

import pytest

from riverbend import ConflictError, PermissionDeniedError, UnavailableError
from riverbend.hub.state import commands
from riverbend.protocol.hub_calls import Answer, Outcome
from riverbend.protocol.ledger import OutcomeEntry
from tests.hub.harness import HubHarness
from tests.hub.test_lost_history import build_query


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_delayed_copy_does_not_undo_a_later_change(is_removed):
    hub = HubHarness()
    delayed_copy = hub.set_membership("b", not is_removed)
    hub.record_outcomes("a")
    hub.set_membership("b", is_removed)
    hub.record_outcomes("a")
    assert isinstance(hub.apply(delayed_copy), ConflictError)
    hub.record_outcomes("a")
    assert ("b" in hub.state.owners.removed_names) == is_removed


@pytest.mark.parametrize("is_number_in_backup", [False, True])
def test_a_change_that_started_before_a_restore_is_refused(is_number_in_backup):
    hub = HubHarness()
    backup = hub.create_backup()
    number = hub.apply(commands.DrawChangeNumber(1000))
    hub.restore(hub.create_backup() if is_number_in_backup else backup)
    hub.apply(commands.DrawChangeNumber(2000))
    refusal = hub.apply(commands.SetOwnerMembership("b", True, False, number))
    assert isinstance(refusal, ConflictError)


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_change_survives_two_restores(is_removed):
    hub = HubHarness()
    hub.set_membership("b", not is_removed)
    hub.record_outcomes("a")
    backup = hub.create_backup()
    hub.set_membership("b", is_removed)
    assert not hub.state.membership.is_durable("b")
    assert "b" in hub.state.owners.removed_names
    outcomes = hub.record_outcomes("a")
    for _ in range(2):
        hub.restore(backup)
        hub.reconnect("a", outcomes=outcomes)
        assert ("b" in hub.state.owners.removed_names) == is_removed


def test_a_recovered_admission_does_not_undo_a_removal_since_the_restore():
    hub = HubHarness()
    hub.restore(hub.create_backup())
    hub.set_membership("b", is_removed=True)
    hub.reconnect("a", outcomes=[OutcomeEntry("b/5000", "hospital_admitted")])
    assert hub.record_outcomes("a") == [OutcomeEntry("b/5001", "hospital_removed")]
    assert hub.state.owners.removed_names == {"b"}


def test_a_removed_hospital_cannot_report_its_own_admission():
    hub = HubHarness()
    hub.set_membership("b", is_removed=True)
    hub.restore(hub.create_backup())
    hub.reconnect("b", outcomes=[OutcomeEntry("b/5000", "hospital_admitted")])
    assert isinstance(hub.apply(commands.StartSession("b", b"")), PermissionDeniedError)


@pytest.mark.parametrize("is_admitted_again", [False, True])
@pytest.mark.parametrize("may_have_left", [False, True])
def test_a_removal_refunds_no_partial_that_may_have_been_read(may_have_left, is_admitted_again):
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.answer("a", run, partial=b"first")
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    hub.set_membership("b", is_removed=True)
    hub.reopen()
    assert (hub.get_run(run).state, hub.state.runs.running) == ("delivering", {})
    if is_admitted_again:
        hub.set_membership("b", is_removed=False)
        hub.record_outcomes("a")
    hub.reconnect("b", answers=build_query(run, may_have_left))
    (outcome,) = hub.report("b", answers=build_query(run, may_have_left))
    assert outcome == (Outcome.UNDELIVERED if may_have_left else Outcome.REFUSED)
    hub.answer("b", run, partial=b"second")
    assert hub.get_run(run).answers == ["delivered", "delivered" if may_have_left else "removed"]


def test_the_removal_of_a_synced_hospital_keeps_its_doubtful_claim():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.restore(hub.create_backup())
    hub.reconnect("b", answers=build_query(run))
    hub.set_membership("b", is_removed=True)
    assert hub.report("b", session=0, answers=build_query(run)) == [Outcome.UNDECIDED]
    hub.reconnect("a", verdicts={run.id: True})
    assert hub.report("b", session=0, answers=build_query(run)) == [Outcome.UNKNOWN_RUN]


@pytest.mark.parametrize("restore_count", [1, 2])
def test_a_repeated_run_without_a_removed_hospital_refunds_no_earlier_partial(restore_count):
    hub = HubHarness().integrate()
    hub.restore(hub.create_backup(), is_history_lost=False)
    hub.reconnect("a")
    hub.set_membership("b", is_removed=True)
    run = hub.admit_run(is_key_new=True)
    if restore_count == 2:
        hub.restore(hub.create_backup())
        hub.reconnect("a")
    assert hub.report("b", session=0, answers=build_query(run)) == [Outcome.UNKNOWN_RUN]


def test_a_key_is_refused_if_only_a_removed_hospital_could_know_its_result():
    hub = HubHarness().integrate()
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    hub.set_membership("b", is_removed=True)
    assert type(hub.admit_run(datasets=("b/visits",))) is UnavailableError


def test_a_backup_from_during_a_removal_integrates_no_rejected_request():
    hub = HubHarness()
    hub.reconnect("c")
    hub.decide("b", "approve")
    hub.set_membership("b", is_removed=True)
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=False)
    admission = hub.record_outcomes("c")
    hub.open_session("b")
    assert hub.decide("b", "reject") == "rejected"
    hub.restore(backup)
    hub.reconnect("a")
    assert hub.decide("a", "approve") is None
    hub.reconnect("c", outcomes=admission)
    assert hub.decide("a", "approve") is None
    hub.reconnect("b", outcomes=[OutcomeEntry(hub.request_id, "rejected")])
    assert hub.get_request_state() == "rejected"


def test_a_hospital_that_stayed_removed_is_not_awaited_after_a_power_loss():
    hub = HubHarness()
    hub.decide("b", "approve")
    hub.set_membership("b", is_removed=True)
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    assert hub.decide("a", "approve") == "integrated"
    assert hub.state.owners.list_uncertain_owners() == []


@pytest.mark.parametrize("is_removal_recorded", [False, True])
def test_a_withdrawal_without_hospitals_survives_a_restore(is_removal_recorded):
    hub = HubHarness()
    hub.reconnect("c")
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=True)
    hub.set_membership("a", is_removed=True, awaits_deliveries=True)
    removals = hub.record_outcomes("a") if is_removal_recorded else []
    hub.apply(commands.StartWithdrawal(hub.request_id))
    assert hub.get_request_state() is None
    outcomes = hub.record_outcomes("c")
    assert not hub.state.requests.is_withdrawal_suspended(hub.request_id)
    assert hub.get_request_state() == "withdrawn"
    hub.restore(backup)
    hub.reconnect("a", outcomes=removals)
    hub.reconnect("b")
    for owner in "ab":
        hub.decide(owner, "approve")
    hub.reconnect("c", outcomes=outcomes)
    assert hub.get_request_state() == "withdrawn"


def test_a_result_that_excluded_a_removed_hospital_gains_no_contributor():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    hub.answer("a", run, partial=b"first")
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    hub.restore(backup)
    hub.reconnect("b")
    assert hub.answer("b", run, partial=b"second") == Outcome.UNDECIDED
    hub.reconnect("a", outcomes=outcomes)
    assert hub.report("b", session=0, answers=build_query(run)) == [Outcome.REFUSED]
    assert hub.get_run(run).answers == ["delivered", "removed"]


@pytest.mark.parametrize("is_settled", [False, True])
def test_a_returning_hospital_destroys_no_result_from_after_the_restore(is_settled):
    hub = HubHarness().integrate()
    hub.restore(hub.create_backup(), is_history_lost=False)
    hub.reconnect("a")
    hub.set_membership("b", is_removed=True)
    hub.answer("a", run := hub.admit_run(is_key_new=True), partial=b"value")
    hub.reconnect(
        "b", **{"verdicts": {run.id: True}} if is_settled else {"answers": build_query(run)}
    )
    assert hub.get_run(run).partials == [b"value", None]


@pytest.mark.parametrize("is_removal_lost", [False, True])
def test_a_second_removal_does_not_hide_a_lost_admission(is_removal_lost):
    hub = HubHarness()
    hub.decide("b", "approve")
    hub.set_membership("b", is_removed=True)
    hub.restore(hub.create_backup())
    outcomes = [OutcomeEntry("b/2", "hospital_admitted")]
    if is_removal_lost:
        outcomes.append(OutcomeEntry("b/3", "hospital_removed"))
    else:
        hub.set_membership("b", is_removed=True)
    hub.reconnect("a", outcomes=outcomes)
    assert hub.decide("a", "approve") is None
    hub.reconnect("b", outcomes=[OutcomeEntry(hub.request_id, "rejected")])
    assert hub.get_request_state() == "rejected"


@pytest.mark.parametrize("is_backup_legacy", [False, True])
@pytest.mark.parametrize("is_removed", [False, True])
def test_the_witness_of_a_repeated_run_refunds_no_earlier_partial(is_removed, is_backup_legacy):
    hub = HubHarness().integrate()
    if is_backup_legacy:
        hub.state.store.set_setting("rules_version", 0)
    backup = hub.create_backup()
    hub.restore(backup, is_history_lost=False)
    hub.reconnect("a")
    hub.set_membership("b", is_removed)
    hub.answer("a", run := hub.admit_run(is_key_new=True), partial=b"value")
    hub.close_run(run)
    outcomes = hub.record_outcomes("a")
    hub.restore(backup)
    hub.reconnect("a", outcomes=outcomes)
    hub.reconnect("b", answers=build_query(run))
    assert hub.report("b", answers=build_query(run)) == [Outcome.UNKNOWN_RUN]


@pytest.mark.parametrize("expected", ["deadline", "budget_exhausted"])
def test_a_later_removal_changes_no_reason(expected):
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    hub.restore(hub.create_backup())
    hub.set_membership("b", is_removed=True)
    hub.reconnect("b", answers=[Answer(run.id, expected)] * (expected != "deadline"))
    hub.reconnect(
        "a", outcomes=[OutcomeEntry(run.id, "expired", ("b",))] * (expected == "deadline")
    )
    assert hub.get_run(run).answers == ["delivered", expected]


def test_a_key_is_refused_if_all_hospitals_but_a_removed_one_have_revoked():
    hub = HubHarness().integrate()
    hub.reconnect("c")
    hub.decide("a", "revoke")
    hub.restore(hub.create_backup())
    for owner in "ac":
        hub.reconnect(owner)
    hub.set_membership("b", is_removed=True)
    assert type(hub.admit_run()) is UnavailableError
