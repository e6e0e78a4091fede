"""What a hospital's metrics and health endpoint say about its budgets."""

from riverbend.model.epsilon import format_epsilon
from riverbend.privacy.charges import is_reserve_high
from riverbend.protocol.budgets import BudgetStatus
from riverbend.system.monitoring import Metric, Sample

_DESCRIPTIONS = {
    "budget_limit": "The open year's budget, as epsilon",
    "budget_spent": "The open year's held and settled debits",
    "escrow_allowance": "The open year's escrow window",
    "escrow_voided": "The part of the budget that refused envelopes reserve",
}


def _get_amounts(budget: BudgetStatus) -> dict[str, int]:
    policy = budget.policy
    return {
        "budget_limit": policy.budget,
        "budget_spent": budget.spent,
        "escrow_allowance": policy.get_escrow_window(),
        "escrow_voided": budget.reserved,
    }


def build_budget_metrics(budgets: list[BudgetStatus]) -> list[Metric]:
    """Return the gauges of budgets, by dataset."""
    rows = [(_get_amounts(budget), {"dataset": budget.dataset}) for budget in budgets]
    return [
        Metric(name, text, "gauge", [Sample(row[name] / 1e9, labels) for row, labels in rows])
        for name, text in _DESCRIPTIONS.items()
    ]


def list_escrow_warnings(budgets: list[BudgetStatus]) -> list[str]:
    """Describe each budget with a high reserve."""
    return [
        f"{budget.dataset} has reserved {format_epsilon(budget.reserved)} of its budget of "
        f"{format_epsilon(budget.policy.budget)}, for envelopes that left and were not accepted"
        for budget in filter(is_reserve_high, budgets)
    ]
