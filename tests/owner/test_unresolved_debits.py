"""A debit whose partial a researcher may have read is never shown as a plain reserve."""

import pytest
from msgspec.structs import replace

from riverbend.client.models import build_budget
from riverbend.migrations import owner_format5
from riverbend.model.epsilon import to_decimal
from riverbend.owner.budget_monitoring import build_budget_metrics, list_escrow_warnings
from riverbend.owner.state.debits import get_lost_verdict_key
from riverbend.protocol.hub_calls import Outcome
from tests.faults.recorder import build_run_document
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import DATASET, UNIT, OwnerHarness, wrap_document
from tests.owner.test_double_losses import lose_both_copies
from tests.owner.test_repeated_restores import check_restore
from tests.owner.test_reuse import EPSILON, exclude_run, plan_hold
from tests.owner.unsigned_audit import check_audit


@pytest.fixture
def harness():
    harness = RestoreHarness()
    backup = harness.owner.copy()
    yield harness
    check_audit(harness.owner)
    check_restore(harness, backup)


def hold_run(harness):
    """Return the id and the signed document of a run whose envelope may leave."""
    document = build_run_document("rika", harness.owner.request_id, "key", [DATASET])
    run_id, run = document.compute_id(), wrap_document(document)
    assert harness.owner.hold(run_id, run=run) == "held"
    harness.send_receipts()
    return run_id, run


def sync_hub(harness, copy_state="lost"):
    harness.restore_hub(harness.receipts, copy_state)
    harness.run_session()


def read_amounts(owner):
    """Return the spent, reserved and unresolved amounts that a data owner sees, in EPSILON."""
    budget = build_budget(owner.get_budget())
    amounts = (budget.spent, budget.reserved, budget.unresolved)
    assert budget.remaining == budget.limit - sum(amounts)
    return tuple(amount / to_decimal(EPSILON) for amount in amounts)


@pytest.mark.parametrize(
    ("copy_state", "state", "amounts"),
    [
        ("lost", "unresolved", (0, 0, 1)),
        ("rebooted", "unresolved", (0, 0, 1)),
        ("confirmed", "voided", (0, 1, 0)),
    ],
)
def test_a_debit_without_a_verdict_at_a_restore_of_the_hub(harness, copy_state, state, amounts):
    run_id, _ = hold_run(harness)
    sync_hub(harness, copy_state)
    harness.owner.answer_claims(Outcome.REFUSED)
    assert harness.owner.list_debits() == [(run_id, state, None)]
    assert read_amounts(harness.owner) == amounts


def test_a_resumed_debit_is_unresolved_until_its_acceptance(harness):
    owner, (run_id, run) = harness.owner, hold_run(harness)
    owner.answer_claims(Outcome.REFUSED)
    owner.resume(run_id, run=run)
    for _ in range(2):
        sync_hub(harness)
        assert read_amounts(owner) == (0, 0, 1)
    owner.answer_claims()
    assert read_amounts(owner) == (1, 0, 0)


def test_a_debit_whose_envelope_never_left_is_refunded(harness):
    hold_run(harness)
    sync_hub(harness)
    harness.owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert read_amounts(harness.owner) == (0, 0, 0)


def test_an_accepted_debit_that_a_second_closure_omits_is_unresolved(harness):
    _, run = hold_run(harness)
    harness.owner.answer_claims()
    exclude_run(harness.owner, run)
    assert read_amounts(harness.owner) == (0, 0, 1)


def test_a_late_takeover_of_an_unresolved_debit_stays_unresolved(harness):
    owner, (_, run) = harness.owner, hold_run(harness)
    sync_hub(harness)
    exclude_run(owner, run)
    assert owner.apply_command(plan_hold(owner, "takeover")) == "held"
    assert read_amounts(owner) == (1, 0, 0)
    owner.answer_claims(Outcome.REFUSED)
    assert read_amounts(owner) == (0, 0, 1)


def test_what_a_confirmation_takes_from_the_budget_is_unresolved(harness):
    lose_both_copies(harness)
    harness.owner.confirm_budget(10 * UNIT - EPSILON)
    assert read_amounts(harness.owner) == (0, 0, 1)


def test_monitoring_does_not_call_an_unresolved_amount_reserved(harness):
    lose_both_copies(harness)
    harness.owner.confirm_budget(5 * UNIT)
    budgets = [harness.owner.get_budget()]
    (warning,) = list_escrow_warnings(budgets)
    assert warning.startswith(f"5 of the budget of 10 of {DATASET} is unresolved")
    values = {item.name: item.samples[0].value for item in build_budget_metrics(budgets)}
    assert (values["escrow_voided"], values["budget_unresolved"]) == (0, 5)


@pytest.mark.parametrize("has_double_loss", [False, True])
def test_the_conversion_from_format_4_derives_the_unresolved_amount(harness, has_double_loss):
    _, run = hold_run(harness)
    harness.owner.answer_claims()
    exclude_run(harness.owner, run)
    harness.owner.hold("late")
    harness.owner.answer_claims(Outcome.REFUSED)
    harness.send_receipts()
    if has_double_loss:
        lose_both_copies(harness)
        harness.owner.confirm_budget(10 * UNIT - 3 * EPSILON)
    old = harness.owner.copy()
    old.state.budgets.store_budget(replace(old.get_budget(), unresolved=0))
    del old.state.ledger.values[get_lost_verdict_key(old.list_debits()[-1][0])]
    owner_format5.convert_tables(old.state, old.database, 0)
    converted = OwnerHarness(old.database)
    assert read_amounts(converted) == (0, 1, 1 + has_double_loss)
    assert converted.list_debits() == harness.owner.list_debits()
