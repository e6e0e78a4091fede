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
    "budget_unresolved": "The part of the budget whose partials a researcher may have read",
}


def _get_amounts(budget: BudgetStatus) -> dict[str, int]:
    policy = budget.policy
    return {
        "budget_limit": policy.budget,
        "budget_spent": budget.spent,
        "escrow_allowance": policy.get_escrow_window(),
        "escrow_voided": budget.reserved - budget.unresolved,
        "budget_unresolved": budget.unresolved,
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
    warnings = []
    for budget in filter(is_reserve_high, budgets):
        limit = format_epsilon(budget.policy.budget)
        if reserved := budget.reserved - budget.unresolved:
            warnings.append(
                f"{budget.dataset} has reserved {format_epsilon(reserved)} of its budget of "
                f"{limit}, for envelopes that left and were not accepted"
            )
        if budget.unresolved:
            warnings.append(
                f"{format_epsilon(budget.unresolved)} of the budget of {limit} of {budget.dataset} "
                "is unresolved, since researchers may have read those partials"
            )
    return warnings
