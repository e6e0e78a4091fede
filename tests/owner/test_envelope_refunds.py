"""Which refused envelopes cost nothing, and which runs a possibly restored ledger declines."""

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.owner.state import commands
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.ledger import EarlierRunsEntry
from riverbend.protocol.owner_calls import ListDebits
from tests.owner.state_harness import DATASET, SENDER, UNIT, OwnerHarness
from tests.owner.test_restored_changes import list_records, recover_ledger


@pytest.fixture
def owner():
    harness = OwnerHarness()
    harness.integrate()
    harness.state.apply(1, encode(commands.PrepareSession(bytes(32))))
    return harness


def list_records_without_voids(owner, position):
    """Return the records as the receipts of releases 0.1 and 0.2 have them."""
    return [row for row in list_records(owner, position) if b"SettlementEntry" not in row[1]]


def hold_debit(owner):
    assert owner.hold("run", UNIT) == "held"
    return owner.state.ledger.position


def test_only_the_sender_gets_the_allowance_back_and_only_once(owner):
    position = hold_debit(owner)
    owner.apply(commands.Settle, [], 0, [(position, SENDER)])
    assert owner.get_budget().escrow_held == UNIT
    owner.apply(commands.Settle, [(position, Outcome.REFUSED, True)], 0, [(position, b"other")])
    assert owner.get_budget().escrow_voided == UNIT
    restarted = owner.copy()
    for _ in range(2):
        restarted.apply(commands.Settle, [], 0, [(position, SENDER)])
        assert (restarted.get_budget().escrow_voided, restarted.get_budget().spent) == (0, 0)


def test_an_envelope_that_another_leader_took_over_counts_as_sent(owner):
    position = hold_debit(owner)
    owner.answer_claims(Outcome.OPEN)
    owner.apply(commands.Settle, [(position, Outcome.REFUSED, True)], 0, [(position, SENDER)])
    assert owner.get_budget().escrow_voided == UNIT


@pytest.mark.parametrize("is_strict", [False, True])
def test_an_envelope_that_a_lost_history_may_have_sent_counts_as_sent(is_strict):
    owner = OwnerHarness(is_upgraded=True)
    owner.integrate()
    owner.set_policy(escrow_allowance=0 if is_strict else None)
    position = hold_debit(owner)
    if is_strict:
        owner.answer_claims()
    owner.apply(commands.ConfirmLedger, owner.epoch + 1, EarlierRunsEntry([], []), position)
    owner.apply(commands.Settle, [(position, Outcome.REFUSED, True)], 0, [(position, SENDER)])
    budget = owner.get_budget()
    assert (budget.spent if is_strict else budget.escrow_voided) == UNIT


def test_a_refused_strict_delivery_is_refunded_only_if_it_never_left(owner):
    owner.set_policy(escrow_allowance=0)
    position = hold_debit(owner)
    owner.answer_claims()
    owner.answer_claims(Outcome.REFUSED)
    assert owner.get_budget().spent == UNIT
    owner.apply(commands.Settle, [], 0, [(position, SENDER)])
    budget = owner.get_budget()
    assert (budget.spent, budget.held, budget.escrow_voided) == (0, 0, 0)


@pytest.mark.parametrize("outcome", ["delivered", "sent", "unsent"])
def test_a_strict_debit_shows_its_value_only_once_it_cannot_be_refunded(owner, outcome):
    def read_values():
        [(_, plaintext)] = owner.state.debits.read_ledger(position, position + 10)[:1]
        [row] = owner.state.debits.list_debits(ListDebits(DATASET, None, None, 0, 10))
        assert row.plaintext == plaintext
        return plaintext

    owner.set_policy(escrow_allowance=0)
    position = hold_debit(owner)
    owner.answer_claims()
    assert (read_values(), owner.state.debits.list_withheld_run_ids()) == (None, ["run"])
    if outcome == "delivered":
        owner.answer_claims()
    else:
        owner.answer_claims(Outcome.REFUSED)
        owner.apply(commands.Settle, [], 0, [], None, [(position, b"other")])
        assert (read_values(), owner.state.debits.list_withheld_run_ids()) == (None, ["run"])
        if outcome == "sent":
            owner.apply(commands.Settle, [], 0, [], None, [(position, SENDER)])
    owner.apply(commands.Settle, [], 0, [(position, SENDER)])
    assert not owner.state.debits.list_withheld_run_ids()
    expected = ("voided", False) if outcome == "unsent" else ("settled", True)
    assert (owner.state.debits.find_state("run"), bool(read_values())) == expected


def test_no_page_of_an_export_lacks_the_values_that_a_later_refund_erased(owner):
    owner.set_policy(escrow_allowance=0)
    position = hold_debit(owner)
    owner.answer_claims()
    head_position = owner.state.ledger.position
    owner.apply(commands.Settle, [(position, Outcome.REFUSED, True)], 0, [(position, SENDER)])
    with pytest.raises(ConflictError, match="repeat the export"):
        owner.state.debits.read_ledger(1, head_position)
    assert len(owner.state.debits.read_ledger(1, head_position + 1)) == head_position + 1


def test_an_earlier_run_stays_bound_to_its_inputs_after_a_further_restore(owner):
    restored, position = owner.copy(), owner.state.ledger.position
    restored.request_id = owner.request_id
    owner.apply(commands.ConfirmLedger, 1, EarlierRunsEntry(["run"], ["inputs"]), position)
    records = [record for _, record in owner.state.ledger.list_reported_records(position, 100)]
    restored.apply(commands.RecoverRecords, records)
    restored.apply(commands.ConfirmLedger, 1, EarlierRunsEntry(["run"], ["new"]), position)
    restored.inputs_id = "new"
    assert [restored.hold("run"), restored.hold("later")] == ["restored", "held"]
    restored.inputs_id = "inputs"
    assert restored.hold("run") == "held"


@pytest.mark.parametrize(("is_upgraded", "expected"), [(False, "restored"), (True, "")])
def test_only_release_0_2_may_have_sent_another_value_of_an_unreceipted_debit(
    is_upgraded, expected
):
    owner = OwnerHarness(is_upgraded=is_upgraded)
    owner.integrate()
    position = hold_debit(owner)
    owner.apply(commands.UpgradeRules)
    owner.apply(commands.ConfirmLedger, 1, EarlierRunsEntry(["run"], ["other"]), position - 1)
    assert owner.list_claims()[position].decline_reason == expected


def test_recovered_debits_that_were_voided_exhaust_no_budget(owner):
    owner.set_policy(escrow_allowance=0)
    restored, position = owner.copy(), owner.state.ledger.position
    restored.request_id = owner.request_id
    for index in range(3):
        assert owner.hold(f"run-{index}", 4 * UNIT) == "held"
        owner.answer_claims(Outcome.REFUSED)
    records = [record for _, record in list_records_without_voids(owner, position)]
    restored.apply(commands.RecoverRecords, records)
    assert not restored.state.restoration.are_budgets_current(epoch=0)
    assert restored.hold("new") == "not_ready"
    nonce = restored.start_change()
    assert isinstance(restored.set_policy(nonce, request_cap=None), UnavailableError)
    restored.answer_claims(Outcome.REFUSED)
    assert restored.state.restoration.are_budgets_current(epoch=0)
    assert (restored.get_budget().spent, restored.hold("new")) == (0, "held")
    assert restored.set_policy(nonce, request_cap=None) is None


def test_a_voided_debit_from_the_backup_shows_no_total_above_the_cap(owner):
    owner.set_policy(budget=6 * UNIT, escrow_allowance=0)
    assert owner.hold("voided", 4 * UNIT) == "held"
    restored, position = owner.copy(), owner.state.ledger.position
    owner.answer_claims(Outcome.REFUSED)
    assert owner.hold("open", 4 * UNIT) == "held"
    recover_ledger(restored, list_records_without_voids(owner, position), position)
    debit = list(restored.state.debits.outbox.values())[-1]
    command = commands.RestorePartial(debit.position, debit.entry.commitment, b"partial")
    restored.state.apply(1, encode(command))
    assert not restored.state.debits.has_valueless_debit()
    assert not restored.state.restoration.are_budgets_current(epoch=0)
    restored.apply(commands.Settle, [(position, Outcome.REFUSED, True)], 0, [])
    assert restored.state.restoration.are_budgets_current(epoch=0)


def test_a_recovery_counts_a_voided_envelope_once(owner):
    owner.apply(commands.ConfirmLedger, 1, EarlierRunsEntry([], []), 0)
    restored, position = owner.copy(), owner.state.ledger.position
    owner.hold("run", UNIT // 2)
    recover_ledger(restored, list_records(owner, position), position)
    restored.answer_claims(Outcome.REFUSED)
    assert restored.get_budget().escrow_voided == UNIT // 2


def test_a_refund_from_the_backup_does_not_reduce_the_reserve(owner):
    position = hold_debit(owner)
    owner.answer_claims(Outcome.REFUSED)
    restored, resume_position = owner.copy(), owner.state.ledger.position
    owner.hold("later")
    recover_ledger(restored, list_records(owner, resume_position), resume_position)
    restored.apply(commands.Settle, [], 0, [(position, SENDER)])
    assert restored.get_budget().escrow_voided == UNIT
