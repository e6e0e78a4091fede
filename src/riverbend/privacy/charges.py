"""What a debit takes from a budget. A charge is an epsilon, and no later change rescales it.

Under basic, the charge is the run's epsilon. Under zcdp, a run that takes a share of the remaining
rho is charged the same share of the remaining budget. The amount spent, the caps and the escrow
window all count charges. The privacy filter counts the debits' epsilon and rho themselves.

A voided debit whose envelope may have left is not spent, but its charge and its privacy loss stay
reserved: a hub that colludes with the researcher could have opened the envelope.
"""

from typing import NamedTuple

from msgspec.structs import replace

from riverbend.privacy import accountant
from riverbend.protocol.budgets import BudgetStatus, Policy, PrivacyLoss, ZcdpMove


class Charge(NamedTuple):
    """epsilon is in units of 1e-9. rho is 2 rho in units of 1e-12, and 0 under basic."""

    epsilon: int
    rho: int = 0


def compute_remaining_rho(budget: BudgetStatus) -> int:
    """Return the rho that further debits may take. It is negative if the filter is exceeded."""
    policy, loss, move = budget.policy, budget.privacy_loss, budget.policy.zcdp_move or None
    epsilon = loss.epsilon
    # A lowered budget cancels the refunds of debits from before the move.
    if move and policy.budget < move.spent + move.remaining:
        epsilon = max(epsilon, move.spent)
    return accountant.compute_cap(Policy(max(policy.budget - epsilon, 0), "zcdp")) - loss.rho


def is_within_budget(budget: BudgetStatus) -> bool:
    """Tell whether the charges fit in the budget, and the privacy loss in its filter."""
    is_rho_within = not budget.privacy_loss.rho or compute_remaining_rho(budget) >= 0
    return is_rho_within and budget.spent <= budget.policy.budget


def compute_window(budget: BudgetStatus) -> int:
    """Return the escrow window in force. It shrinks as the reserve grows."""
    window = budget.policy.get_escrow_window()
    return max(window - budget.reserved // 2, window // 5)


def is_reserve_high(budget: BudgetStatus) -> bool:
    """Tell whether at least a twentieth of the budget is reserved."""
    return 0 < budget.policy.budget <= 20 * budget.reserved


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
    if (policy := budget.policy).accountant == "basic":
        return Charge(cost)
    budget = add_reserve(budget)
    rho, remaining = convert_to_rho(cost, policy.zcdp_move or None), policy.budget - budget.spent
    if cost > accountant.MAX_ZCDP_CAP:
        # A saturated cost stands for any larger one.
        rho = cost
    remaining_rho = compute_remaining_rho(budget)
    return Charge(compute_zcdp_charge(policy.budget, remaining, remaining_rho, rho), rho)


def add_charge(
    budget: BudgetStatus, charge: Charge, *, spent: int = 0, held: int = 0, reserved: int = 0
) -> BudgetStatus:
    """Return budget with the given multiples of charge added to its totals."""
    loss, epsilon = budget.privacy_loss, 0 if charge.rho else charge.epsilon
    return replace(
        budget,
        spent=budget.spent + spent * charge.epsilon,
        held=budget.held + held * charge.epsilon,
        reserved=budget.reserved + reserved * charge.epsilon,
        privacy_loss=PrivacyLoss(
            loss.epsilon + spent * epsilon,
            loss.rho + spent * charge.rho,
            loss.voided_epsilon + reserved * epsilon,
            loss.voided_rho + reserved * charge.rho,
        ),
    )


def add_unresolved(budget: BudgetStatus, epsilon: int) -> BudgetStatus:
    """Return budget with epsilon more of its reserve unresolved."""
    return replace(budget, unresolved=budget.unresolved + epsilon)


def add_reserve(budget: BudgetStatus) -> BudgetStatus:
    """Return budget as if each envelope that may have left had been released."""
    loss = budget.privacy_loss
    if not (budget.reserved or loss.voided_epsilon or loss.voided_rho):
        return budget
    loss = PrivacyLoss(loss.epsilon + loss.voided_epsilon, loss.rho + loss.voided_rho)
    spent = budget.spent + budget.reserved
    return replace(budget, spent=spent, reserved=0, unresolved=0, privacy_loss=loss)


def compute_remaining(budget: BudgetStatus) -> int:
    """Return the epsilon that is neither spent nor reserved."""
    return max(budget.policy.budget - budget.spent - budget.reserved, 0)


def reduce_remaining(budget: BudgetStatus, remaining: int) -> BudgetStatus:
    """Return budget with all but remaining reserved, and under zcdp the same share of its rho."""
    available, rho = compute_remaining(budget), 0
    if remaining >= available:
        return budget
    if budget.policy.accountant == "zcdp":
        available_rho = max(compute_remaining_rho(add_reserve(budget)), 0)
        rho = available_rho - available_rho * remaining // available
    budget = add_charge(budget, Charge(available - remaining, rho), reserved=1)
    return add_unresolved(budget, available - remaining)
