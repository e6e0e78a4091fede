"""Changes and decisions that meet a restore of all of a hospital's disks."""

import pytest

from riverbend import ConflictError, PermissionDeniedError, UnavailableError
from riverbend.owner.state import commands
from riverbend.protocol.documents import DecisionDocument
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.ledger import VetoEntry
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import DATASET, UNIT, build_identity, wrap_document
from tests.owner.test_repeated_restores import check_restore
from tests.owner.unsigned_audit import check_audit

DEPUTY = ("deputy", b"deputy-key")


@pytest.fixture
def harness():
    harness = RestoreHarness()
    harness.owner.set_data_owner(*DEPUTY)
    harness.run_session()
    return harness


@pytest.mark.parametrize("backup_has_start", [True, False])
def test_delayed_changes_do_not_undo_later_ones(harness, backup_has_start):
    backup = harness.owner.copy()
    harness.release_partial("run")
    policy_nonce, listing_nonce = harness.owner.start_change(), harness.owner.start_change()
    backup = harness.owner.copy() if backup_has_start else backup
    harness.owner.set_policy(budget=2 * UNIT)
    harness.owner.set_data_owner(DEPUTY[0], b"")
    harness.run_session()
    expected = harness.read_facts()
    harness.restore_hospital(backup)
    for error_type in (UnavailableError, ConflictError):
        assert isinstance(harness.owner.set_policy(policy_nonce, budget=20 * UNIT), error_type)
        assert isinstance(harness.owner.set_data_owner(*DEPUTY, listing_nonce), error_type)
        harness.run_session()
    assert harness.read_facts() == expected


@pytest.mark.parametrize("has_colleague_changed", [True, False])
@pytest.mark.parametrize("is_receipted", [True, False])
def test_a_change_that_is_repeated_after_a_restore_applies_at_most_once(
    harness, is_receipted, has_colleague_changed
):
    backup, nonce = harness.owner.copy(), harness.owner.start_change()
    assert harness.owner.set_policy(nonce, budget=20 * UNIT) is None
    if is_receipted:
        harness.send_receipts()
    harness.restore_hospital(backup)
    harness.run_session()
    if has_colleague_changed:
        assert harness.owner.set_policy(data_owner=DEPUTY, budget=2 * UNIT) is None
    position = harness.owner.state.ledger.position
    result = harness.owner.set_policy(nonce, budget=20 * UNIT)
    assert result is None if is_receipted else isinstance(result, ConflictError)
    assert harness.owner.state.ledger.position == position


def test_a_refused_change_stays_refused_after_a_restore(harness):
    harness.owner.hold("run", UNIT)
    backup, nonce = harness.owner.copy(), harness.owner.start_change()
    assert isinstance(harness.owner.set_policy(nonce, budget=1), ConflictError)
    harness.owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    check_restore(harness, backup)
    assert isinstance(harness.owner.set_policy(nonce, budget=1), ConflictError)
    assert harness.owner.set_policy(budget=1) is None


def test_a_recovered_approval_is_not_refused_after_its_author_is_removed(harness):
    backup = harness.owner.copy()
    decision = wrap_document(DecisionDocument(request_id="a", dataset=DATASET, kind="approve"))
    approval = (commands.Decide, build_identity(*DEPUTY), harness.owner.start_change(), decision)
    position = harness.owner.apply(*approval)
    harness.owner.set_data_owner(DEPUTY[0], b"")
    check_restore(harness, backup)
    assert harness.owner.apply(*approval) == position


@pytest.mark.parametrize("is_history_lost", [True, False])
def test_an_unconfirmed_ledger_grants_nothing_and_refuses_nothing(harness, is_history_lost):
    backup = harness.owner.copy()
    harness.owner.set_data_owner(DEPUTY[0], b"")
    harness.owner.set_data_owner("successor", b"key")
    harness.run_session()
    expected = harness.read_facts()
    harness.restore_hospital(backup, is_history_lost)
    owner = harness.owner
    for result in (
        owner.set_policy(data_owner=DEPUTY, budget=50 * UNIT),
        owner.set_data_owner("intruder", b"key"),
        owner.publish_dataset("other"),
        owner.decide("pending", "revoke", ("successor", b"key")),
        owner.apply(commands.Veto, [VetoEntry("pending", DATASET, "withdrawn")]),
    ):
        assert isinstance(result, UnavailableError)
    assert owner.decide("pending", "approve", DEPUTY) == 0
    harness.run_session()
    assert harness.read_facts() == expected
    assert isinstance(owner.set_policy(data_owner=DEPUTY, budget=1), PermissionDeniedError)


@pytest.mark.parametrize("colleague_time", [None, "before the restore", "after the restore"])
def test_a_removed_data_owner_revokes_nothing_before_the_recovery(harness, colleague_time):
    backup = harness.owner.copy()
    harness.owner.set_data_owner("deputy", b"")
    if colleague_time == "before the restore":
        harness.owner.decide(harness.owner.request_id, "revoke")
    harness.run_session()
    harness.restore_hospital(backup)
    harness.owner.decide(harness.owner.request_id, "revoke", DEPUTY)
    if colleague_time == "after the restore":
        harness.owner.decide(harness.owner.request_id, "revoke")
    harness.run_session()
    assert harness.owner.hold("run") == ("revoked" if colleague_time else "held")
    check_audit(harness.owner)
    check_restore(harness, backup)


@pytest.mark.parametrize("precedes_backup", [True, False])
def test_a_revocation_without_a_receipt_survives_a_reboot_and_a_fork(harness, precedes_backup):
    backup, request_id = harness.owner.copy(), harness.owner.request_id
    if precedes_backup:
        backup.decide(request_id, "revoke")
    harness.release_partial("released")
    harness.restore_hospital(backup)
    if not precedes_backup:
        harness.owner.decide(request_id, "revoke")
        assert harness.owner.state.recovery.find_deferred_block(request_id, DATASET)
    harness.reboot_hospital()
    harness.run_session()
    assert harness.owner.hold("run") == "revoked"
    check_restore(harness, backup)


def test_a_revocation_in_the_last_step_of_a_sync_precedes_the_first_debit(harness):
    harness.reboot_hospital()
    owner = harness.owner
    owner.apply(commands.StartSession, b"session", bytes(32))
    owner.decide(owner.request_id, "revoke")
    owner.apply_command(commands.ConfirmLedger(b"session", 0))
    assert owner.hold("run") == "revoked"


@pytest.mark.parametrize("is_history_lost", [True, False])
@pytest.mark.parametrize("abandoned_budget", [1, 20])
def test_a_backup_of_an_abandoned_history_undoes_no_acknowledged_change(
    harness, is_history_lost, abandoned_budget
):
    older_backup = harness.owner.copy()
    harness.owner.set_policy(budget=abandoned_budget * UNIT)
    harness.owner.set_data_owner("intruder", b"key")
    harness.owner.publish_dataset("abandoned")
    harness.owner.decide("abandoned", "approve")
    harness.owner.open_next_year()
    newer_backup = harness.owner.copy()
    harness.restore_hospital(older_backup)
    harness.run_session()
    harness.owner.set_policy(budget=2 * UNIT)
    harness.owner.set_data_owner("deputy", b"")
    harness.owner.publish_dataset("acknowledged")
    harness.run_session()
    expected = harness.read_facts()
    harness.restore_hospital(newer_backup, is_history_lost)
    harness.run_session()
    assert harness.read_facts() == expected
    check_restore(harness, older_backup)


@pytest.mark.parametrize(
    ("accountant", "changes"), [("basic", {"budget": UNIT // 2}), ("zcdp", {"accountant": "basic"})]
)
def test_a_change_after_a_restore_is_checked_against_the_recovered_records(
    harness, accountant, changes
):
    harness.owner.set_policy(accountant=accountant)
    backup = harness.owner.copy()
    harness.owner.set_policy(**{"named_caps.a": 1})
    harness.owner.hold("run", UNIT)
    check_restore(harness, backup)
    assert isinstance(harness.owner.set_policy(**changes), ConflictError)
    assert harness.owner.set_policy(**{"named_caps.b": 2}) is None
    assert harness.owner.get_budget().policy.named_caps == {"a": 1, "b": 2}


def test_a_dataset_has_one_vote_in_every_history(harness):
    backup = harness.owner.copy()
    backup.decide("vetoed", "approve")
    harness.owner.decide("approved", "approve")
    vetoes = [VetoEntry(name, DATASET, "withdrawn") for name in ("approved", "vetoed")]
    for _ in range(2):
        harness.owner.apply(commands.Veto, vetoes)
        harness.owner.decide("vetoed", "approve")
        check_restore(harness, backup)
    rows = [row for row in harness.read_facts()["requests"] if row[0] != harness.owner.request_id]
    assert rows == [("approved", 1, 0, 0), ("vetoed", 0, 1, 0)]


@pytest.mark.parametrize("has_rejection", [False, True])
def test_a_reopened_approval_gets_one_veto_from_the_current_session(harness, has_rejection):
    owner, earlier_session_id = harness.owner, harness.owner.state.session_id
    owner.decide("pending", "approve")
    if has_rejection:
        owner.decide("pending", "reject")
    expected = owner.state.governance.read_decisions("pending", DATASET)
    harness.run_session()
    request_ids, position = ["pending", owner.request_id], owner.state.ledger.position
    vetoes = [VetoEntry(request_id, DATASET, "withdrawn") for request_id in request_ids]
    refusal = owner.apply(commands.Veto, vetoes, earlier_session_id, request_ids)
    assert isinstance(refusal, ConflictError) and owner.state.ledger.position == position
    for _ in range(2):
        owner.apply(commands.Veto, vetoes, owner.state.session_id, request_ids)
        assert owner.state.ledger.position == position + 1
    assert owner.state.ledger.read_record(position + 1).entry == vetoes[0]
    assert owner.state.governance.read_decisions("pending", DATASET) == expected
    assert owner.hold("run") == "held"
    check_audit(owner)


def test_a_delayed_approval_does_not_apply_after_a_restore(harness):
    decision = wrap_document(DecisionDocument(request_id="a", dataset=DATASET, kind="approve"))
    approval = (commands.Decide, build_identity(*DEPUTY), harness.owner.start_change(), decision)
    check_restore(harness, harness.owner.copy())
    assert harness.owner.apply(*approval) is None
    assert not harness.owner.state.governance.requests["a", DATASET].approval_position
