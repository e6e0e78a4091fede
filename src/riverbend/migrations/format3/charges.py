"""What a debit takes from a budget. A charge is an epsilon, and no later change rescales it.

Under basic, the charge is the run's epsilon. Under zcdp, a run that takes a share of the remaining
rho is charged the same share of the remaining budget. The amount spent, the caps and the escrow
allowance all count charges. The privacy filter counts the debits' epsilon and rho themselves.

A voided debit whose envelope may have left is not spent, but its charge and its privacy loss stay
reserved: a hub that colludes with the researcher could have opened the envelope.

Releases 0.1 and 0.2 counted costs in the accountant's units instead. Their budgets have no
privacy_loss, and keep those rules until convert_budget, so that their logs and ledgers replay.
"""

import operator
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import astuple, replace

from riverbend.migrations.format3 import accountant
from riverbend.migrations.format3.epsilon import MAX_EPSILON_UNITS
from riverbend.migrations.format3.hub_calls import BudgetStatus, PrivacyLoss
from riverbend.migrations.format3.ledger import (
    ChargedZcdpHoldEntry,
    HoldEntry,
    Policy,
    ZcdpHoldEntry,
    ZcdpMove,
)

_MAX_STORED_AMOUNT = 2**63 - 1


class Charge(NamedTuple):
    """epsilon is in units of 1e-9. rho is 2 rho in units of 1e-12, and 0 under basic."""

    epsilon: int
    rho: int = 0


def compute_remaining_rho(budget: BudgetStatus) -> int:
    """Return the rho that further debits may take. It is negative if the filter is exceeded."""
    policy, loss, move = budget.policy, budget.privacy_loss, budget.policy.zcdp_move or None
    if loss is None:
        return convert_to_rho(accountant.compute_cap(policy) - budget.spent, move)
    epsilon = loss.epsilon
    # A lowered budget cancels the refunds of debits from before the move.
    if move and policy.budget < move.spent + move.remaining:
        epsilon = max(epsilon, move.spent)
    return accountant.compute_cap(Policy(max(policy.budget - epsilon, 0), "zcdp")) - loss.rho


def is_within_budget(budget: BudgetStatus) -> bool:
    """Tell whether the charges fit in the budget, and the privacy loss in its filter."""
    if budget.privacy_loss is None:
        return budget.spent <= accountant.compute_cap(budget.policy)
    is_rho_within = not budget.privacy_loss.rho or compute_remaining_rho(budget) >= 0
    return is_rho_within and budget.spent <= budget.policy.budget


def convert_limit(budget: BudgetStatus, epsilon: int) -> int:
    """Return a cap or an allowance in the units of the budget's amounts."""
    return epsilon if budget.privacy_loss else accountant.compute_share(budget.policy, epsilon)


def compute_allowance(budget: BudgetStatus) -> int:
    """Return the most that may be held in escrow or voided from it, in the budget's units."""
    if budget.privacy_loss:
        return budget.policy.get_escrow_allowance()
    return convert_limit(budget, budget.policy.get_escrow_window())


def convert_amount(budget: BudgetStatus, amount: int) -> int:
    """Return one of the budget's amounts as epsilon."""
    return amount if budget.privacy_loss else accountant.convert_to_epsilon(budget.policy, amount)


def convert_to_rho(cost: int, move: ZcdpMove | None) -> int:
    """Return the rho of a zcdp cost, rounded up."""
    if move is None:
        return cost
    moved_rho = accountant.compute_cap(Policy(move.remaining, "zcdp"))
    return -(-cost * moved_rho // max(move.remaining, 1))


def compute_zcdp_charge(limit: int, remaining: int, remaining_rho: int, rho: int) -> int:
    """Return the charge of rho, rounded up. It exceeds remaining if rho does not fit."""
    if remaining > 0 and remaining_rho > 0:
        return -(-rho * remaining // remaining_rho)
    return max(accountant.convert_to_epsilon(Policy(limit, "zcdp"), rho), remaining + 1)


def compute_charge(budget: BudgetStatus, cost: int) -> Charge:
    """Return the charge of a new debit with a cost under the budget's accountant."""
    budget, policy = add_reserve(budget), budget.policy
    if budget.privacy_loss is None or policy.accountant == "basic":
        return Charge(cost)
    rho, remaining = convert_to_rho(cost, policy.zcdp_move or None), policy.budget - budget.spent
    if cost > accountant.MAX_ZCDP_CAP:
        # A saturated cost stands for any larger one.
        rho = cost
    remaining_rho = compute_remaining_rho(budget)
    return Charge(compute_zcdp_charge(policy.budget, remaining, remaining_rho, rho), rho)


def read_charge(entry: HoldEntry) -> Charge:
    """Return the charge that entry states. For a zcdp debit of 0.1 or 0.2, that is its cost."""
    if isinstance(entry, ChargedZcdpHoldEntry):
        return Charge(entry.charge, convert_to_rho(entry.cost, entry.zcdp_move))
    return Charge(entry.cost)


def needs_conversion(policy: Policy, entry: HoldEntry) -> bool:
    """Tell whether entry is a zcdp debit of release 0.1 or 0.2, in a year with policy."""
    if isinstance(entry, ZcdpHoldEntry):
        return not isinstance(entry, ChargedZcdpHoldEntry)
    is_zcdp_year = policy.accountant == "zcdp" and not policy.zcdp_move
    return is_zcdp_year and entry.cost == accountant.compute_cost(policy, entry.epsilon)


def derive_charge(budget: BudgetStatus, entry: HoldEntry) -> Charge:
    """Return the charge with which an entry of any release is added to budget."""
    policy, loss = budget.policy, budget.privacy_loss
    if loss is None or not needs_conversion(policy, entry):
        return read_charge(entry)
    move = entry.zcdp_move if isinstance(entry, ZcdpHoldEntry) else None
    rho = convert_to_rho(entry.cost, move)
    policy = Policy(max(policy.budget - (move.spent if move else 0), 0), "zcdp")
    # The difference of the totals keeps the rounding of many debits from adding up.
    before, after = (accountant.convert_to_epsilon(policy, n) for n in (loss.rho, loss.rho + rho))
    return Charge(min(after - before, MAX_EPSILON_UNITS), rho)


def add_charge(
    budget: BudgetStatus,
    charge: Charge,
    is_escrow: bool = False,
    *,
    spent: int = 0,
    held: int = 0,
    voided: int = 0,
) -> BudgetStatus:
    """Return budget with the given multiples of charge added to its totals."""
    if (loss := budget.privacy_loss) and (spent or voided):
        epsilon = 0 if charge.rho else charge.epsilon
        loss = PrivacyLoss(
            loss.epsilon + spent * epsilon,
            loss.rho + spent * charge.rho,
            max(loss.voided_epsilon + is_escrow * voided * epsilon, 0),
            max(loss.voided_rho + is_escrow * voided * charge.rho, 0),
        )
    escrow_epsilon = charge.epsilon if is_escrow else 0
    escrow_voided = budget.escrow_voided + voided * escrow_epsilon
    return replace(
        budget,
        spent=budget.spent + spent * charge.epsilon,
        held=budget.held + held * charge.epsilon,
        escrow_held=budget.escrow_held + held * escrow_epsilon,
        escrow_voided=min(max(escrow_voided, 0), _MAX_STORED_AMOUNT),
        privacy_loss=loss,
    )


def add_reserve(budget: BudgetStatus) -> BudgetStatus:
    """Return budget as if each voided envelope that may have left had been released."""
    if (loss := budget.privacy_loss) is None:
        return budget
    loss = PrivacyLoss(loss.epsilon + loss.voided_epsilon, loss.rho + loss.voided_rho)
    spent = budget.spent + budget.escrow_voided
    return replace(budget, spent=spent, escrow_voided=0, privacy_loss=loss)


def add_earlier_years(budget: BudgetStatus, earlier: Iterable[BudgetStatus]) -> BudgetStatus:
    """Return budget with the spending, voided escrow and privacy loss of earlier years added."""
    for other in earlier:
        assert budget.privacy_loss and other.privacy_loss
        totals = map(operator.add, astuple(budget.privacy_loss), astuple(other.privacy_loss))
        budget = replace(
            budget,
            spent=budget.spent + other.spent,
            escrow_voided=budget.escrow_voided + other.escrow_voided,
            privacy_loss=PrivacyLoss(*totals),
        )
    return budget


def convert_budget(
    budget: BudgetStatus, debits: Iterable[tuple[HoldEntry, str]]
) -> tuple[BudgetStatus, list[Charge]]:
    """Return a budget of release 0.1 or 0.2 as charges, and the charge of each of debits.

    debits are the year's entries that need a conversion, in ledger order, each with its state.
    """
    items = [(entry, state != "voided", state == "held") for entry, state in debits]
    for entry, spent, held in items:
        budget = add_charge(budget, Charge(entry.cost), entry.is_escrow, spent=-spent, held=-held)
    voided = min(convert_amount(budget, budget.escrow_voided), MAX_EPSILON_UNITS)
    loss = PrivacyLoss(budget.spent, voided_epsilon=voided)
    # After a move, voided mixes both accountants. As epsilon it takes at least its share of rho.
    if budget.policy.accountant == "zcdp" and not budget.policy.zcdp_move:
        loss = PrivacyLoss(budget.spent, voided_rho=budget.escrow_voided)
    budget = replace(budget, escrow_voided=voided, privacy_loss=loss)
    charges = []
    for entry, spent, held in items:
        charges.append(derive_charge(budget, entry))
        budget = add_charge(budget, charges[-1], entry.is_escrow, spent=spent, held=held)
    return budget, charges
