"""Changes and approvals that meet a restore of all of a hospital's disks."""

from unittest import mock

import pytest

from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.state import commands
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.ledger import Policy, ReceiptDocument, compute_record_hash
from riverbend.system.errors import ConflictError
from tests.owner.state_harness import DATA_OWNER, DATASET, UNIT, OwnerHarness, wrap_document

DEPUTY = ("deputy", b"deputy-key")


@pytest.fixture
def owner():
    owner = OwnerHarness()
    owner.integrate()
    owner.set_data_owner(*DEPUTY)
    return owner


def copy_owner(owner):
    copy = owner.copy()
    copy.request_id = owner.request_id
    return copy


def list_records(owner, position):
    return owner.state.ledger.list_reported_records(position, 1000)


def recover_ledger(restored, receipted, position):
    """Recover the (position, record) pairs of receipted, which follow position."""
    records = [record for _, record in receipted]
    record_hash = compute_record_hash(records[-1])
    receipt = ReceiptDocument(position=receipted[-1][0], record_hash=record_hash, records=records)
    assert restored.apply(commands.RecoverRecords, records, False, position) is None
    assert restored.apply(commands.FinishRecovery, wrap_document(receipt), position) is None


@pytest.mark.parametrize("starts_before_backup", [True, False])
@pytest.mark.parametrize("arrives_before_recovery", [True, False])
def test_delayed_changes_do_not_undo_later_ones(
    owner, starts_before_backup, arrives_before_recovery
):
    early_backup = copy_owner(owner)
    policy_nonce, listing_nonce = owner.start_change(), owner.start_change()
    restored = copy_owner(owner) if starts_before_backup else early_backup
    position = restored.state.ledger.position
    owner.set_policy(budget=2 * UNIT)
    owner.set_data_owner(DEPUTY[0], b"")
    if not arrives_before_recovery:
        recover_ledger(restored, list_records(owner, position), position)
    restored.set_policy(policy_nonce, budget=20 * UNIT)
    restored.set_data_owner(*DEPUTY, listing_nonce)
    if arrives_before_recovery:
        recover_ledger(restored, list_records(owner, position), position)
    assert restored.get_budget().policy.budget == 2 * UNIT
    assert [entry.name for entry in restored.state.governance.list_data_owners()] == [DATA_OWNER[0]]
    for nonce in (policy_nonce, listing_nonce):
        with pytest.raises(ConflictError):
            restored.state.changes.find_position(nonce)


def test_a_removed_data_owner_achieves_nothing_before_the_recovery(owner):
    restored, position = copy_owner(owner), owner.state.ledger.position
    owner.set_data_owner(DEPUTY[0], b"")
    owner.decide("approved", "approve")
    assert restored.set_policy(data_owner=DEPUTY, budget=50 * UNIT, request_cap=1) is None
    assert restored.set_policy(researcher_cap=UNIT) is None
    positions = [restored.decide(name, "approve", DEPUTY) for name in ("pending", "approved")]
    recover_ledger(restored, list_records(owner, position), position)
    assert restored.get_budget().policy == Policy(researcher_cap=UNIT)
    assert not restored.state.governance.requests["pending", DATASET].approval_position
    assert restored.state.governance.requests["approved", DATASET].approval_position
    assert not set(positions) & dict(list_records(restored, position)).keys()


def test_no_prefix_of_the_receipts_after_a_recovery_undoes_a_change(owner):
    backup, position = copy_owner(owner), owner.state.ledger.position
    for budget in (5 * UNIT, 2 * UNIT):
        owner.set_policy(budget=budget)
    restored, receipted = copy_owner(backup), list_records(owner, position)
    restored.set_policy(request_cap=UNIT)
    recover_ledger(restored, receipted, position)
    later_records = list_records(restored, position)
    for count in range(1, len(later_records) + 1):
        second = copy_owner(backup)
        recover_ledger(second, receipted + later_records[:count], position)
        assert second.get_budget().policy.budget == 2 * UNIT
    assert second.get_budget().policy.request_cap == UNIT


def test_a_recovered_policy_continues_in_a_year_that_the_backup_opened_early(owner):
    restored, position = copy_owner(owner), owner.state.ledger.position
    owner.set_policy(budget=2 * UNIT)
    for ledger in (owner, restored):
        ledger.apply(commands.OpenYear, 2028)
    recover_ledger(restored, list_records(owner, position), position)
    assert restored.get_budget(2028).policy.budget == 2 * UNIT


def send_receipts(owner, position):
    """Return the receipts that a new session sends."""
    builder = ReceiptBuilder(
        owner.state, lambda _, payload: Signed(payload, b"", b""), position, []
    )
    receipts = []
    while signed := builder.build_report(session=1, number=1).receipt:
        receipts.append(decode(signed.payload, ReceiptDocument))
    return receipts


def test_a_receipt_after_a_recovery_does_not_cover_a_backup_from_before_it(owner):
    restored, position = copy_owner(owner), owner.state.ledger.position
    restored.start_change()
    backup = copy_owner(restored)
    owner.set_data_owner(DEPUTY[0], b"")
    recover_ledger(restored, list_records(owner, position), position)
    # The first receipt ends before the recovered records.
    with mock.patch("riverbend.owner.leader.receipts._MAX_RECORDS", 1):
        receipt = send_receipts(restored, position)[0]
    assert backup.state.ledger.has_record(receipt.position, receipt.record_hash)
    assert backup.state.restoration.find_resume_position(receipt) is None
    assert restored.state.restoration.find_resume_position(receipt) == receipt.position


def test_named_caps_from_before_and_after_a_restore_both_stand(owner):
    restored, position = copy_owner(owner), owner.state.ledger.position
    owner.set_policy(**{"named_caps.a": 1})
    restored.set_policy(**{"named_caps.b": 2})
    recover_ledger(restored, list_records(owner, position), position)
    assert restored.get_budget().policy.named_caps == {"a": 1, "b": 2}
