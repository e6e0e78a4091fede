"""After a known loss of history the hub waits for every hospital, and after a reboot for few."""

import pytest

from riverbend import ConflictError, PermissionDeniedError, UnavailableError
from riverbend.hub.state import commands
from riverbend.node.store import StoreRevocations
from riverbend.protocol.hub_calls import Answer, LostRecords, Outcome
from riverbend.protocol.ledger import OutcomeEntry
from riverbend.transport.identity import Identity, RevocationList
from tests.hub.harness import STORE, HubHarness
from tests.hub.test_lost_history import build_query
from tests.hub.test_restored_answers import get_decision_state


@pytest.fixture(params=["node restore", "machine image"])
def restore_hub(request):
    """Restore a backup. Only a hospital's report shows that a machine image is old."""

    def restore(hub, backup, first_owner):
        hub.restore(backup, is_history_lost=request.param == "node restore")
        hub.reconnect(first_owner, lost_records=LostRecords(request.param == "machine image"))
        hub.apply(commands.EndGracePeriod(STORE))

    return restore


@pytest.mark.parametrize("reason", ["deadline", "removed"])
@pytest.mark.parametrize("reboots", [False, True])
def test_a_result_stays_although_its_only_witness_reconnects_late(restore_hub, reboots, reason):
    hub = HubHarness().integrate()
    hub.reconnect("c")
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    backup = hub.create_backup()
    hub.close_run(run) if reason == "deadline" else hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("c")
    restore_hub(hub, backup, "a")
    if reboots:
        hub.reboot()
        hub.reconnect("a")
    hub.reconnect("b", answers=build_query(run))
    hub.apply(commands.EndGracePeriod(STORE))
    assert hub.answer("b", run, partial=b"late") == Outcome.UNDECIDED
    hub.close_run(run)
    hub.reconnect("c", outcomes=outcomes)
    assert hub.get_run(run).answers == ["delivered", reason]


def test_a_strict_delivery_does_not_overtake_the_witness_of_its_removal(restore_hub):
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    hub.answer("b", run)
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    restore_hub(hub, backup, "b")
    hub.answer("b", run, partial=b"late")
    hub.reconnect("a", outcomes=outcomes)
    assert hub.get_run(run).answers == ["delivered", "removed"]


def test_max_runs_holds_while_the_hospital_of_the_lost_runs_is_absent(restore_hub):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    run_ids = [hub.admit_run(key, datasets=("b/visits",)).id for key in ("first", "second")]
    restore_hub(hub, backup, "a")
    options = {"datasets": ("a/visits",), "is_key_new": True}
    assert isinstance(hub.admit_run(**options), UnavailableError)
    hub.reconnect("b", request_ids=dict.fromkeys(run_ids, hub.request_id))
    assert isinstance(hub.admit_run(**options), ConflictError)


def test_a_removed_hospital_gets_no_run_while_its_witnesses_are_absent(restore_hub):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    restore_hub(hub, backup, "b")
    assert isinstance(hub.admit_run(is_key_new=True), UnavailableError)
    hub.reconnect("a", outcomes=outcomes)
    assert hub.admit_run(is_key_new=True).answers == ["pending", "removed"]


def test_a_key_whose_outside_witness_stays_absent_is_refused_for_good(restore_hub):
    hub = HubHarness().integrate()
    restore_hub(hub, hub.create_backup(), "a")
    assert isinstance(hub.admit_run(datasets=("a/visits",)), ConflictError)
    hub.reconnect("b")
    assert isinstance(hub.admit_run(datasets=("a/visits",)), ConflictError)
    assert hub.admit_run("other", datasets=("a/visits",)).state == "running"


@pytest.mark.parametrize("has_claimed", [False, True])
def test_an_abandonment_ends_the_recovery_and_changes_no_result(has_claimed):
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    if has_claimed:
        hub.open_session("b")
        hub.report("b", answers=build_query(run))
    hub.set_membership("b", is_removed=True)
    assert "remove b --abandon-records" in str(hub.admit_run("new"))
    hub.set_membership("b", is_removed=True, abandons_records=True)
    assert hub.admit_run("new").answers == ["pending", "removed"]
    assert hub.state.verdicts.is_lost(run.id)
    assert hub.report("b", session=0, answers=build_query(run)) == [Outcome.UNKNOWN_RUN]


def reboot_without_b(hub):
    hub.reboot()
    hub.reconnect("a")
    hub.set_membership("b", is_removed=True)


@pytest.mark.parametrize("outcome", ["rejected", "withdrawn"])
def test_the_removal_of_an_absent_hospital_unblocks_its_pending_request(outcome):
    reboot_without_b(hub := HubHarness())
    assert hub.get_request_state() == "pending"
    if outcome == "withdrawn":
        assert hub.decide("a", "approve") == "pending"
        hub.apply(commands.StartWithdrawal(hub.request_id))
    assert hub.decide("a", "reject") == outcome


@pytest.mark.parametrize(("kind", "expected"), [("approve", "integrated"), ("reject", "rejected")])
def test_an_outcome_whose_opposite_a_removed_hospital_may_hold_needs_an_abandonment(kind, expected):
    hub = HubHarness()
    hub.decide("b" if kind == "approve" else "a", "approve")
    reboot_without_b(hub)
    assert hub.decide("a", kind) is None
    hub.set_membership("b", is_removed=True, abandons_records=True)
    hub.record_outcomes("a")
    assert hub.get_request_state() == expected


@pytest.mark.parametrize("is_history_lost", [False, True])
def test_the_removal_of_an_absent_hospital_makes_its_earlier_run_final(is_history_lost):
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    reboot_without_b(hub)
    assert hub.get_run(run).state == "incomplete"
    outcomes = hub.reconnect(
        "b", answers=build_query(run), lost_records=LostRecords(is_history_lost)
    )
    assert outcomes == [Outcome.UNKNOWN_RUN if is_history_lost else Outcome.REFUSED]


def test_an_unanswered_run_does_not_wait_for_an_absent_outside_witness():
    hub = HubHarness().integrate()
    run = hub.admit_run(datasets=("b/visits",))
    hub.reboot()
    hub.reconnect("b", answers=build_query(run))
    hub.apply(commands.EndGracePeriod(STORE))
    hub.close_run(run)
    assert hub.get_run(run).state != "running"


def test_after_a_reboot_a_run_does_not_wait_for_a_hospital_that_has_answered():
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"first")
    hub.reboot()
    hub.reconnect("b")
    hub.apply(commands.EndGracePeriod(STORE))
    hub.answer("b", run, partial=b"second")
    assert hub.get_run(run).state == "complete"


def test_after_a_reboot_a_key_waits_for_no_hospital_outside_its_run():
    hub = HubHarness().integrate()
    hub.reboot()
    hub.reconnect("a")
    assert hub.admit_run(datasets=("a/visits",)).state == "running"


def test_a_reboot_loses_no_run_whose_hospital_has_lost_its_partial():
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    hub.reboot()
    hub.reconnect("a")
    answers = [Answer(run.id, "restored", may_have_left=True)]
    assert hub.reconnect("b", answers=answers) == [Outcome.REFUSED]
    assert hub.get_run(run).answers == ["delivered", "restored"]


def test_a_request_whose_hospitals_were_absent_at_their_removal_can_be_withdrawn():
    hub = HubHarness()
    hub.reconnect("c")
    for owner in "ab":
        hub.set_membership(owner, is_removed=True)
    hub.apply(commands.StartWithdrawal(hub.request_id))
    hub.record_outcomes("c")
    assert hub.get_request_state() == "withdrawn"


def test_a_restored_hospital_gets_no_refund_from_a_repeated_run():
    hub = HubHarness().integrate()
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    hub.set_membership("b", is_removed=True, abandons_records=True)
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    hub.set_membership("b", is_removed=False)
    hub.record_outcomes("a")
    hub.reconnect("b", verdicts={run.id: True})
    outcome = hub.answer("b", run, decline_reason="restored", may_have_left=True)
    assert outcome == Outcome.UNKNOWN_RUN


@pytest.mark.parametrize("is_removal_in_backup", [False, True])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_an_admission_by_a_revoked_admin_is_undone(is_revoked, is_removal_in_backup):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=True)
    outcomes = hub.record_outcomes("a")
    hub.restore(hub.create_backup() if is_removal_in_backup else backup)
    hub.apply(commands.DrawChangeNumber(1000))
    hub.set_membership("b", is_removed=False, admin=Identity("x", "admin", "", b"key", "1", 0))
    serial_numbers = frozenset(["1"] * is_revoked)
    hub.apply(StoreRevocations(RevocationList(number=1, serial_numbers=serial_numbers)))
    hub.open_session("a")
    hub.report("a", outcomes=outcomes)
    hub.record_outcomes("a")
    for owner in "ba":
        hub.reconnect(owner)
    hub.record_outcomes("a")
    assert hub.admit_run().answers == ["pending", "removed" if is_revoked else "pending"]


def test_a_removal_that_was_undone_excludes_nobody_during_its_replay():
    hub = HubHarness().integrate()
    backup, outcomes = hub.create_backup(), []
    for is_removed in (True, False):
        hub.set_membership("b", is_removed)
        outcomes.append(hub.record_outcomes("a"))
    hub.restore(backup)
    hub.open_session("a")
    hub.report("a", outcomes=outcomes[0])
    assert isinstance(hub.admit_run(is_key_new=True), UnavailableError)
    hub.report("a", outcomes=outcomes[1], is_complete=True)
    hub.reconnect("b")
    assert hub.admit_run().answers == ["pending", "pending"]


def test_an_outcome_that_only_a_removed_hospital_has_recorded_is_never_replaced():
    hub = HubHarness()
    backup = hub.create_backup()
    for owner in "ab":
        hub.report(owner, endorsements=hub.endorse(owner, "approve"))
    outcomes = hub.list_notices("a")
    hub.set_membership("a", is_removed=True, awaits_deliveries=True)
    hub.report("a", outcomes=outcomes)
    hub.reboot()
    hub.reconnect("b", endorsements=hub.endorse("b", "reject"))
    hub.record_outcomes("b")
    shown_state = hub.get_request_state()
    hub.restore(backup)
    hub.reconnect("a", outcomes=outcomes)
    assert hub.get_request_state() == shown_state


def test_a_removed_hospital_can_sync_after_all_others():
    hub = HubHarness()
    hub.set_membership("b", is_removed=True)
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    assert not isinstance(hub.apply(commands.StartSession("b", b"")), PermissionDeniedError)


def test_a_hospitals_settled_debit_outranks_the_witness_of_an_earlier_admission():
    hub = HubHarness().integrate()
    backup, run = hub.create_backup(), hub.admit_run()
    hub.restore(backup)
    hub.reconnect("a", outcomes=[OutcomeEntry(run.id, "expired", ("b",))])
    hub.reconnect("b", verdicts={run.id: True})
    outcome = hub.answer("b", run, decline_reason="restored", may_have_left=True)
    assert outcome == Outcome.UNKNOWN_RUN


def test_an_admission_does_not_end_the_wait_for_an_outside_witness():
    hub = HubHarness()
    hub.reconnect("c")
    hub.set_membership("b", is_removed=True)
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    hub.set_membership("b", is_removed=False)
    hub.record_outcomes("a")
    hub.reconnect("b")
    assert hub.get_request_state() is None


def test_a_witness_that_is_newer_than_the_backup_is_awaited():
    hub = HubHarness()
    hub.set_membership("b", is_removed=True)
    backup = hub.create_backup()
    hub.reconnect("c")
    outcomes = hub.list_notices("a")
    hub.set_membership("b", is_removed=False)
    hub.record_outcomes("c")
    assert "b" in hub.state.owners.removed_names
    hub.restore(backup)
    hub.reconnect("a", outcomes=outcomes)
    assert str(hub.state.owners.find_recovery_error()).startswith("c has not connected")


def test_a_reboot_does_not_move_an_approval_before_a_tentative_withdrawal():
    hub = HubHarness()
    hub.apply(commands.StartWithdrawal(hub.request_id))
    hub.report("b", endorsements=hub.endorse("b", "approve"))
    hub.reboot()
    for owner in "ab":
        hub.reconnect(owner)
    hub.record_outcomes("a")
    assert (hub.get_request_state(), get_decision_state(hub, "b")) == ("withdrawn", "pending")


@pytest.mark.parametrize("is_final_in_backup", [False, True])
def test_a_witness_refutes_an_uncommitted_claim_in_the_backup(is_final_in_backup):
    hub = HubHarness().integrate()
    run = hub.admit_run()
    for owner in "ab" if is_final_in_backup else "b":
        hub.answer(owner, run, partial=b"value")
    hub.restore(hub.create_backup())
    hub.reconnect("a", outcomes=[OutcomeEntry(run.id, "expired", ("b",))])
    assert hub.reconnect("b", answers=build_query(run)) == [Outcome.REFUSED]
    assert hub.state.verdicts.is_lost(run.id)


def test_a_run_from_before_an_upgrade_excludes_a_hospital_of_release_0_1():
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    hub.state.verdicts.inherit_runs()
    record = hub.state.owners.records["b"]
    record.is_upgraded = record.is_synced = False
    hub.close_run(run)
    assert hub.get_run(run).answers == ["delivered", "not_upgraded"]


def test_a_reboot_lets_no_lost_admission_undo_a_removal_since_the_restore():
    hub = HubHarness()
    hub.restore(hub.create_backup())
    hub.set_membership("b", is_removed=True)
    hub.reboot()
    hub.reconnect("a", outcomes=[OutcomeEntry("b/5000", "hospital_admitted")])
    assert hub.state.owners.removed_names == {"b"}


def test_an_uncommitted_admission_in_the_backup_does_not_pass_max_runs():
    hub = HubHarness().integrate()
    runs = [hub.admit_run(key) for key in ("committed", "uncommitted")]
    hub.restore(hub.create_backup())
    hub.reconnect("a", request_ids={"lost": hub.request_id})
    hub.reconnect("b")
    assert [hub.state.verdicts.is_lost(run.id) for run in runs] == [False, True]
    assert hub.state.requests.load_quota(hub.request_id).run_count == 2


def test_another_hospital_witnesses_the_integration_of_removed_ones():
    hub = HubHarness()
    hub.reconnect("c")
    for owner in "ab":
        hub.report(owner, endorsements=hub.endorse(owner, "approve"))
        hub.set_membership(owner, is_removed=True)
    hub.record_outcomes("c")
    assert hub.get_request_state() == "integrated"


def test_a_backup_of_release_0_1_awaits_every_hospital():
    hub = HubHarness().integrate()
    hub.state.store.set_setting("rules_version", 0)
    for name, record in hub.state.owners.records.items():
        record.is_upgraded = record.is_synced = False
        hub.state.owners.unsaved_names.add(name)
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    assert isinstance(hub.admit_run(is_key_new=True), UnavailableError)
    hub.reconnect("b")
    assert hub.admit_run().state == "running"
