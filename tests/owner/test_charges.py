"""No policy change or refund rescales past spending, or admits more than a budget or a cap."""

import math
import random
from decimal import Decimal

import pytest

from riverbend.client.models import build_budget, build_spending
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.owner_calls import SpendingRows
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import DATASET, UNIT
from tests.owner.test_zcdp_move import PATIENT_COUNT, count_admitted_runs
from tests.owner.unsigned_audit import check_audit

RENYI_ORDERS = [1 + 0.004 * 1.1**index for index in range(220)]


def create_harness():
    harness = RestoreHarness()
    harness.owner.integrate(max_runs=10_000, sql=PATIENT_COUNT, collaborators=("a", "b"))
    return harness


def read_spending(owner):
    budget = owner.get_budget()
    totals = [
        owner.state.budgets.list_spending(budget, s) for s in ("day", "researcher", "request")
    ]
    return build_spending(SpendingRows(budget, *totals))


def compute_loss(debits):
    """Return the epsilon at delta 1e-9 of (accountant, epsilon) pairs, in floating point."""
    rho = sum(epsilon**2 / 2 for accountant, epsilon in debits if accountant == "zcdp")
    losses = (a * rho + math.log(1e9 / a) / (a - 1) + math.log(1 - 1 / a) for a in RENYI_ORDERS)
    return sum(epsilon for name, epsilon in debits if name == "basic") + (rho and min(losses))


@pytest.mark.parametrize("accountant", ["basic", "zcdp"])
def test_a_higher_zcdp_budget_reopens_no_cap_and_no_allowance(accountant):
    owner = create_harness().owner
    owner.set_policy(accountant=accountant, researcher_cap=4 * UNIT, escrow_allowance=UNIT)
    owner.hold("voided")
    owner.answer_claims(Outcome.REFUSED)
    count_admitted_runs(owner)
    before = read_spending(owner)
    assert owner.set_policy(accountant="zcdp") is owner.set_policy(budget=20 * UNIT) is None
    after = read_spending(owner)
    assert after.by_researcher == before.by_researcher
    assert (after.budget.spent, after.budget.escrow_used) == (
        before.budget.spent,
        before.budget.escrow_used,
    )
    assert owner.hold("further") == "researcher_cap"


def test_a_refund_after_the_move_buys_no_rho_under_a_lowered_budget():
    owner = create_harness().owner
    owner.hold("refunded", 2 * UNIT)
    owner.set_policy(accountant="zcdp")
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert owner.set_policy(budget=2 * UNIT) is None
    assert compute_loss([("zcdp", 0.1)] * count_admitted_runs(owner)) <= 2


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_reserve_after_the_move_buys_no_rho_under_a_lowered_budget(is_restored):
    harness = create_harness()
    harness.owner.hold("reserved", 2 * UNIT)
    backup = harness.owner.copy()
    harness.owner.set_policy(accountant="zcdp")
    harness.owner.answer_claims(Outcome.REFUSED)
    assert "reserved" in str(harness.owner.set_policy(budget=2 * UNIT - 1))
    assert harness.owner.set_policy(budget=4 * UNIT) is None
    if is_restored:
        harness.send_receipts()
        harness.restore_hospital(backup)
        harness.run_session()
    run_count = count_admitted_runs(harness.owner)
    assert 3.9 < compute_loss([("basic", 2), *[("zcdp", 0.1)] * run_count]) <= 4


def test_voided_escrow_at_the_largest_amounts_leaves_a_state_that_opens():
    owner = create_harness().owner
    key = (owner.request_id, DATASET)
    requests = owner.state.governance.requests
    requests[key] = requests[key]._replace(epsilon=1900 * UNIT)
    owner.set_policy(budget=10**7 * UNIT, accountant="zcdp", escrow_allowance=10**9 * UNIT)
    for index in range(8):
        expected = "budget_exhausted" if index else "held"
        assert owner.hold(f"run-{index}", 1900 * UNIT) == expected
        owner.answer_claims(Outcome.REFUSED)
    amount = build_budget(owner.copy().get_budget()).escrow_used
    assert 10**7 < amount * 8 < 10**8


@pytest.mark.parametrize("seed", range(60))
def test_random_histories_agree_with_a_model_of_the_privacy_loss(seed):
    rng, harness = random.Random(seed), create_harness()
    owner = harness.owner
    # (accountant, epsilon, researcher, the increase of spent that the debit caused), by run id.
    debits = {}
    # The same for the voided debits whose envelopes left.
    reserved = []
    for step in range(120):
        budget, outbox = read_spending(owner).budget, list(owner.state.debits.outbox.values())
        if rng.random() < 0.25:
            amount = rng.choice([1, 2, 3, 5, 10, 20, 100]) * UNIT
            changes = {"budget": amount, "researcher_cap": amount // 2, "escrow_allowance": amount}
            changes["accountant"] = rng.choice(["basic", "zcdp"])
            owner.set_policy(**dict(rng.sample(sorted(changes.items()), rng.choice([1, 2]))))
        elif outbox and rng.random() < 0.5:
            entry = rng.choice(outbox).entry
            outcome, is_unsent = rng.choice([Outcome.ACCEPTED, Outcome.REFUSED]), rng.random() < 0.7
            owner.answer_claims(outcome, is_unsent, entry.run_id)
            if outcome == Outcome.REFUSED:
                debit = debits.pop(entry.run_id)
                reserved += [] if is_unsent else [debit]
        else:
            epsilon, name = rng.choice([0.1, 0.25, 0.5, 1, 2]), rng.choice("ab")
            result = owner.hold(str(step), int(epsilon * UNIT), researcher=name)
            assert (result == "budget_exhausted") == (budget.count_runs(epsilon) == 0)
            if result == "held":
                after = read_spending(owner)
                charge = after.budget.spent - budget.spent
                assert charge == budget.compute_charge(epsilon) > 0
                total = after.by_researcher[name] + sum(d[3] for d in reserved if d[2] == name)
                assert total <= (budget.researcher_cap or math.inf)
                debits[str(step)] = (budget.accountant, epsilon, name, charge)
                loss = compute_loss([item[:2] for item in (*debits.values(), *reserved)])
                assert loss <= budget.limit + Decimal("1e-9")
        spending = read_spending(owner)
        assert compute_loss(
            [item[:2] for item in debits.values()]
        ) <= spending.budget.limit + Decimal("1e-9")
        assert (
            sum(item[3] for item in debits.values())
            == spending.budget.spent
            <= spending.budget.limit
        )
        for name in "ab":
            expected = sum(item[3] for item in debits.values() if item[2] == name)
            assert spending.by_researcher.get(name, 0) == expected
    check_audit(owner)
