"""A restored hub rebuilds requests and results from what the hospitals return."""

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.hub.catalog import Catalog
from riverbend.hub.state.commands import AddRequest, StartSession
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import Answer, LostRecords, Outcome, ReturnedPartial
from riverbend.protocol.ledger import OutcomeEntry
from tests.hub.harness import HubHarness
from tests.hub.test_lost_history import build_query


def return_partial(hub, owner, run, exclusions=(), **fields):
    """Send the partial twice, as a repeated call does, and finish the sync."""
    hub.open_session(owner)
    returned = ReturnedPartial(decode(run.signed, Signed), 0, owner.encode(), exclusions)
    for _ in range(2):
        hub.report(
            owner, number=0, lost_records=LostRecords(True, ((hub.request, 0),), (returned,))
        )
    fields["outcomes"] = [OutcomeEntry(hub.request_id, "integrated"), *fields.get("outcomes", ())]
    hub.report(owner, verdicts={run.id: True}, is_complete=True, **fields)


def lose_run(backup_age):
    hub = HubHarness().integrate()
    backups = {"before the request": hub.empty_backup, "before the run": hub.create_backup()}
    run = hub.admit_run()
    hub.restore(backups.get(backup_age) or hub.create_backup())
    return hub, run


@pytest.mark.parametrize("backup_age", ["before the request", "before the run", "during the run"])
@pytest.mark.parametrize("expected", ["delivered", "deadline", "request_cap"])
@pytest.mark.parametrize("owners", ["ab", "ba"])
def test_a_result_since_the_backup_survives(owners, expected, backup_age):
    hub, run = lose_run(backup_age)
    outcomes = [OutcomeEntry(run.id, "expired", ("b",))] * (expected == "deadline")
    for owner in owners:
        hub.reopen()
        if owner == "a" or expected == "delivered":
            return_partial(hub, owner, run, outcomes=outcomes)
        else:
            hub.reconnect("b", answers=[Answer(run.id, "request_cap")])
    hub.reopen()
    run = hub.admit_run()
    assert run.is_final and run.answers == ["delivered", expected]
    assert run.partials == [b"a", b"b" if expected == "delivered" else None]
    assert hub.state.requests.load_quota(hub.request_id).run_count == 1


@pytest.mark.parametrize("backup_age", ["before the run", "during the run"])
@pytest.mark.parametrize(
    ("outcome", "is_removed", "expected"),
    [
        (None, False, "delivered"),
        ("owner_excluded", False, "removed"),
        ("owner_excluded", True, "removed"),
        ("owner_lost", False, "lost"),
        (None, True, None),
    ],
)
def test_an_unconfirmed_strict_partial_counts_unless_its_owner_may_have_been_excluded(
    backup_age, outcome, is_removed, expected
):
    hub, run = lose_run(backup_age)
    if is_removed:
        hub.set_membership("b", is_removed=True)
    outcomes = [OutcomeEntry(f"{run.id}/b", outcome)] * bool(outcome)
    return_partial(hub, "a", run, outcomes=outcomes)
    returned = ReturnedPartial(decode(run.signed, Signed), 0, b"b")
    hub.open_session("b")
    hub.report("b", number=0, lost_records=LostRecords(partials=(returned,), is_unconfirmed=True))
    hub.report("b", answers=build_query(run), is_complete=True)
    if expected:
        assert hub.get_run(run).answers == ["delivered", expected]
        assert hub.get_run(run).partials == [b"a", b"b" if expected == "delivered" else None]
    else:
        assert hub.state.verdicts.is_lost(run.id)


def test_an_unconfirmed_strict_partial_refutes_no_exclusion():
    hub = HubHarness().integrate()
    hub.answer("b", run := hub.admit_run(datasets=("b/visits",)))
    hub.set_membership("b", is_removed=True)
    hub.restore(hub.create_backup())
    returned = ReturnedPartial(decode(run.signed, Signed), 0, b"b")
    hub.reconnect("b", lost_records=LostRecords(partials=(returned,), is_unconfirmed=True))
    hub.reconnect("a")
    assert hub.get_run(run).answers == ["removed"]


def test_a_partial_in_the_backup_joins_a_returned_one():
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"stored")
    hub.restore(hub.create_backup())
    return_partial(hub, "b", run)
    assert isinstance(hub.admit_run(), UnavailableError)
    hub.reconnect("a")
    assert hub.get_run(run).partials == [b"stored", b"b"]


@pytest.mark.parametrize("reason", ["", "revoked"])
def test_a_later_removal_is_not_taken_for_the_reason_of_a_missing_partial(reason):
    hub, run = lose_run("before the run")
    hub.set_membership("b", is_removed=True)
    return_partial(hub, "a", run, exclusions=(("b", reason),) * bool(reason))
    hub.reconnect("b")
    if reason:
        assert hub.get_run(run).answers == ["delivered", reason]
    else:
        assert hub.state.verdicts.is_lost(run.id)


def test_no_result_is_rebuilt_without_an_abandoned_hospital():
    hub, run = lose_run("before the run")
    return_partial(hub, "a", run)
    hub.set_membership("b", is_removed=True, abandons_records=True)
    assert isinstance(hub.admit_run(), ConflictError)


def test_a_returned_partial_refutes_the_result_of_an_abandoned_history():
    hub = HubHarness().integrate()
    hub.set_membership("b", is_removed=True)
    run = hub.admit_run(datasets=("b/visits",))
    hub.restore(hub.create_backup())
    return_partial(hub, "b", run)
    hub.reconnect("a")
    assert hub.state.verdicts.is_lost(run.id)
    assert hub.report("b", session=0, answers=build_query(run)) == [Outcome.UNKNOWN_RUN]


def test_no_result_is_rebuilt_from_an_uncommitted_delivery_whose_debit_is_voided():
    hub = HubHarness().integrate()
    hub.answer("b", run := hub.admit_run(), partial=b"uncommitted")
    hub.restore(hub.create_backup())
    return_partial(hub, "a", run)
    hub.reconnect("b", verdicts={run.id: False})
    assert hub.state.verdicts.is_lost(run.id)


def test_a_returned_request_has_the_approval_of_an_absent_hospital():
    hub, _ = lose_run("before the request")
    endorsements = hub.endorse("a", "approve") + hub.endorse("b", "approve")
    records = LostRecords(requests=((hub.request, 0),), endorsements=tuple(endorsements))
    outcomes = [OutcomeEntry(hub.request_id, "integrated")]
    hub.reconnect("a", lost_records=records, endorsements=endorsements[:1], outcomes=outcomes)
    assert Catalog(hub.state).list_endorsements(1) == endorsements


def test_a_removed_hospital_can_be_the_first_to_show_a_rollback():
    hub = HubHarness().integrate()
    hub.set_membership("b", is_removed=True)
    backup, run = hub.create_backup(), hub.admit_run()
    hub.restore(backup, is_history_lost=False)
    for owner in "ba":
        return_partial(hub, owner, run)
    assert not hub.state.verdicts.is_lost(run.id) and hub.get_run(run).state == "complete"


def test_a_rejection_of_a_returned_request_hides_no_acknowledged_approval():
    hub = HubHarness()
    hub.restore(hub.empty_backup)
    hub.reconnect("a", endorsements=hub.endorse("a", "reject"))
    records = LostRecords(requests=((hub.request, 0),))
    hub.reconnect("b", lost_records=records, endorsements=hub.endorse("b", "approve"))
    hub.record_outcomes("a")
    status = Catalog(hub.state).get_request_status(1)
    assert (status.state, status.decisions["b/visits"].state) == ("rejected", "approved")


def exclude_absent_hospital(backup_age, reason="deadline"):
    """Return a restored hub, a run that b was never offered, and the records of its witness."""
    hub = HubHarness().integrate()
    hub.reboot()
    hub.reconnect("a")
    hub.state.owners.records["b"].is_upgraded = reason != "not_upgraded"
    hub.state.owners.unsaved_names.add("b")
    backups = {"before the run": hub.create_backup()}
    run = hub.admit_run(is_key_new=True)
    backups["before the answer"] = hub.create_backup()
    hub.answer("a", run, partial=b"a")
    backups["after the answer"] = hub.create_backup()
    hub.apply_batch(expired_run_ids=[run.id])
    outcomes = hub.record_outcomes("a")
    assert hub.get_run(run).answers == ["delivered", reason] and not hub.list_notices("a")
    hub.restore(backups[backup_age])
    return hub, run, outcomes


@pytest.mark.parametrize("backup_age", ["before the run", "before the answer", "after the answer"])
@pytest.mark.parametrize("has_earlier_debit", [False, True])
def test_the_exclusion_of_a_hospital_that_was_absent_since_a_reboot_survives(
    backup_age, has_earlier_debit
):
    hub, run, outcomes = exclude_absent_hospital(backup_age)
    hub.reconnect("b", answers=build_query(run) * has_earlier_debit)
    return_partial(hub, "a", run, outcomes=outcomes)
    assert hub.admit_run().answers == ["delivered", "deadline"]
    if has_earlier_debit:
        # Only another admission can have caused that debit, and may have released its partial.
        assert hub.report("b", answers=build_query(run)) == [Outcome.UNKNOWN_RUN]


@pytest.mark.parametrize("backup_age", ["before the run", "after the answer"])
def test_the_reason_not_upgraded_survives_the_upgrade_of_the_hospital(backup_age):
    hub, run, outcomes = exclude_absent_hospital(backup_age, "not_upgraded")
    hub.reconnect("b")
    return_partial(hub, "a", run, outcomes=outcomes)
    assert hub.admit_run().answers == ["delivered", "not_upgraded"]


@pytest.mark.parametrize("absent_owners", ["", "cd"])
def test_a_removal_that_precedes_every_answer_survives(absent_owners):
    hub = HubHarness().integrate()
    for owner in absent_owners:
        hub.reconnect(owner)
    backup, run = hub.create_backup(), hub.admit_run()
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    hub.answer("a", run, partial=b"a")
    hub.restore(backup)
    for owner in absent_owners:
        hub.reconnect(owner)
    hub.reconnect("b", answers=build_query(run))
    return_partial(hub, "a", run, outcomes=outcomes)
    assert hub.admit_run().answers == ["delivered", "removed"]
    assert hub.report("b", session=0, answers=build_query(run)) == [Outcome.REFUSED]


@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_a_removal_between_an_expiry_and_its_closure_survives(is_run_in_backup):
    hub = HubHarness().integrate()
    backup, run = hub.create_backup(), hub.admit_run()
    hub.answer("a", run, partial=b"a")
    backup = hub.create_backup() if is_run_in_backup else backup
    hub.apply_batch(expired_run_ids=[run.id])
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    expected = hub.get_run(run).answers
    hub.restore(backup)
    hub.reconnect("b")
    return_partial(hub, "a", run, outcomes=outcomes)
    assert not hub.state.verdicts.is_lost(run.id)
    assert hub.admit_run().answers == expected


def test_the_reason_of_a_late_decline_after_a_reboot_survives():
    hub = HubHarness().integrate()
    backup, run = hub.create_backup(), hub.admit_run()
    hub.answer("a", run, partial=b"a")
    hub.reboot()
    hub.reconnect("a")
    hub.apply_batch(expired_run_ids=[run.id])
    hub.reconnect("b")
    hub.answer("b", run, decline_reason="request_cap")
    assert hub.get_run(run).answers == ["delivered", "deadline"]
    outcomes = hub.record_outcomes("a")
    hub.restore(backup)
    hub.reconnect("b", answers=[Answer(run.id, "request_cap")])
    return_partial(hub, "a", run, outcomes=outcomes)
    assert hub.get_run(run).answers == ["delivered", "deadline"]


@pytest.mark.parametrize("may_have_left", [False, True])
def test_the_decline_restored_is_rebuilt_unless_an_envelope_may_have_left(may_have_left):
    hub, run = lose_run("before the run")
    hub.reconnect("b", answers=[Answer(run.id, "restored", may_have_left=may_have_left)])
    return_partial(hub, "a", run)
    assert hub.state.verdicts.is_lost(run.id) == may_have_left
    assert may_have_left or hub.get_run(run).answers == ["delivered", "restored"]


@pytest.mark.parametrize("absent_owners", ["", "cd"])
@pytest.mark.parametrize("has_held_debit", [False, True])
def test_a_run_that_every_hospital_has_missed_is_not_computed_again(absent_owners, has_held_debit):
    hub = HubHarness().integrate()
    for owner in absent_owners:
        hub.reconnect(owner)
    backup = hub.create_backup()
    hub.close_run(run := hub.admit_run())
    outcomes = hub.record_outcomes("b")
    hub.restore(backup)
    request_ids = {run.id: hub.request_id} if has_held_debit else {}
    hub.reconnect("a", answers=build_query(run) * has_held_debit, request_ids=request_ids)
    hub.reconnect("b", outcomes=outcomes)
    for owner in absent_owners:
        hub.reconnect(owner)
    assert isinstance(hub.admit_run(), ConflictError)
    assert hub.report("a", answers=build_query(run)) == [Outcome.REFUSED]


def test_a_result_survives_the_removal_of_a_hospital_whose_strict_debit_is_settled():
    hub = HubHarness().integrate()
    backup, run = hub.create_backup(), hub.admit_run()
    hub.answer("a", run, partial=b"a")
    hub.answer("b", run)
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    hub.restore(backup)
    hub.reconnect("b", verdicts={run.id: True})
    assert isinstance(hub.admit_run(), UnavailableError)
    return_partial(hub, "a", run, outcomes=outcomes)
    assert hub.admit_run().answers == ["delivered", "removed"]


@pytest.mark.parametrize("backup_index", range(3))
@pytest.mark.parametrize("owners", ["ab", "ba"])
@pytest.mark.parametrize("is_debit_held", [False, True])
def test_a_result_with_a_lost_strict_value_survives(backup_index, owners, is_debit_held):
    hub = HubHarness().integrate()
    backups = [hub.create_backup()]
    run = hub.admit_run()
    backups.append(hub.create_backup())
    hub.answer("b", run)
    backups.append(hub.create_backup())
    hub.answer("a", run, partial=b"a")
    claims = [Answer(run.id, "restored", may_have_left=True)]
    hub.report("b", answers=claims)
    outcomes = hub.record_outcomes("a")
    hub.restore(backups[backup_index])
    for owner in owners:
        if owner == "a":
            return_partial(hub, "a", run, outcomes=outcomes)
        else:
            fields = {"answers": claims} if is_debit_held else {"verdicts": {run.id: True}}
            hub.reconnect("b", **fields)
    assert hub.admit_run().answers == ["delivered", "lost"]
    assert hub.report("b", answers=claims) == [Outcome.ACCEPTED]


@pytest.mark.parametrize(
    ("kinds", "expected"), [(["approve", "revoke"], "integrated"), ([], "pending")]
)
def test_a_request_that_is_submitted_again_regains_an_integration_with_an_outside_witness(
    kinds, expected
):
    hub = HubHarness()
    hub.restore(hub.empty_backup)
    hub.reconnect("c", outcomes=[OutcomeEntry(hub.request_id, "integrated")])
    hub.reconnect("a", endorsements=hub.endorse("a", "approve"))
    hub.reconnect("b", endorsements=hub.endorse("b", *kinds))
    hub.apply(AddRequest(hub.request, 0))
    hub.record_outcomes("a")
    assert hub.get_request_state() == expected


@pytest.mark.parametrize("outcome", ["rejected", "withdrawn"])
def test_an_outside_integration_does_not_override_another_outcome(outcome):
    hub = HubHarness()
    hub.restore(hub.empty_backup)
    hub.reconnect("c", outcomes=[OutcomeEntry(hub.request_id, "integrated")])
    hub.reconnect("a", endorsements=hub.endorse("a", "approve"))
    outcomes = [OutcomeEntry(hub.request_id, outcome)]
    hub.reconnect("b", endorsements=hub.endorse("b", "approve", "revoke"), outcomes=outcomes)
    hub.apply(AddRequest(hub.request, 0))
    assert hub.get_request_state() == outcome


@pytest.mark.parametrize("is_request_in_backup", [False, True])
@pytest.mark.parametrize("owners", ["ab", "ba"])
@pytest.mark.parametrize("expected", ["approved", "pending"])
def test_a_restore_keeps_whether_an_approval_preceded_the_rejection(
    expected, owners, is_request_in_backup
):
    hub = HubHarness()
    backup = hub.create_backup() if is_request_in_backup else hub.empty_backup
    endorsements = {"a": hub.endorse("a", "reject"), "b": hub.endorse("b", "approve")}
    for owner in "ba" if expected == "approved" else "ab":
        hub.report(owner, endorsements=endorsements[owner])
    outcomes = {owner: hub.record_outcomes(owner) for owner in "ab"}
    before = Catalog(hub.state).get_request_status(1)
    assert (before.state, before.decisions["b/visits"].state) == ("rejected", expected)
    hub.restore(backup)
    for owner in owners:
        # In both ledgers, the decision precedes the outcome.
        hub.reconnect(
            owner, endorsements=endorsements[owner], outcomes=outcomes[owner], outcome_positions=[2]
        )
    hub.apply(AddRequest(hub.request, 0))
    assert Catalog(hub.state).get_request_status(1) == before


def test_the_approval_of_a_removed_hospital_counts_and_gives_it_no_run():
    hub = HubHarness()
    hub.set_membership("b", is_removed=True)
    hub.decide("a", "approve")
    hub.sessions["b"] = hub.apply(StartSession("b", b"nonce", has_changes=True)).number
    hub.report("b", endorsements=hub.endorse("b", "approve"))
    hub.record_outcomes("a")
    assert hub.admit_run().answers == ["pending", "removed"]


def test_a_query_on_an_expired_run_does_not_overtake_the_witness_of_a_removal():
    hub = HubHarness().integrate()
    run = hub.admit_run()
    backup = hub.create_backup()
    hub.answer("a", run, partial=b"a")
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    hub.restore(backup)
    hub.apply_batch(expired_run_ids=[run.id])
    assert hub.reconnect("b", answers=[Answer(run.id, is_query=True)]) == [Outcome.REFUSED]
    return_partial(hub, "a", run, outcomes=outcomes)
    assert not hub.state.verdicts.is_lost(run.id)
    assert hub.get_run(run).answers == ["delivered", "removed"]


def test_a_deferred_exclusion_at_the_deadline_gets_a_witness():
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"a")
    hub.restore(hub.create_backup())
    hub.apply_batch(expired_run_ids=[run.id])
    hub.reconnect("b", answers=[Answer(run.id, is_query=True)])
    hub.reconnect("a")
    assert hub.get_run(run).answers == ["delivered", "deadline"]
    assert OutcomeEntry(f"{run.id}/b", "expired", ("b",)) in hub.list_notices("a")


@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_a_result_survives_the_refund_of_a_restored_hospitals_held_debit(is_run_in_backup):
    hub = HubHarness().integrate()
    backup, run = hub.create_backup(), hub.admit_run()
    backup = hub.create_backup() if is_run_in_backup else backup
    hub.answer("a", run, partial=b"a")
    assert hub.answer("b", run, decline_reason="restored", may_have_left=True) == Outcome.REFUSED
    outcomes = hub.record_outcomes("a")
    hub.restore(backup)
    # The ledger of b has the voided debit, and no decline.
    hub.reconnect("b", verdicts={run.id: False})
    return_partial(hub, "a", run, outcomes=outcomes)
    assert not hub.state.verdicts.is_lost(run.id)
    assert hub.get_run(run).answers == ["delivered", "restored"]


@pytest.mark.parametrize("query_count", [0, 1])
def test_an_expiry_after_a_rollback_awaits_the_witnesses_for_the_grace_period(query_count):
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"a")
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    hub.restore(backup, is_history_lost=False)
    hub.apply_batch(expired_run_ids=[run.id])
    hub.reconnect("b", answers=[Answer(run.id, is_query=True)] * query_count)
    hub.close_run(run)
    hub.reconnect("a", outcomes=outcomes)
    assert hub.get_run(run).answers == ["delivered", "removed"]
