"""What a hospital's metrics and health endpoint say about its budgets."""

from riverbend.model.epsilon import format_epsilon
from riverbend.privacy.accountant import is_allowance_low
from riverbend.privacy.charges import convert_amount
from riverbend.protocol.hub_calls import BudgetStatus
from riverbend.system.monitoring import Metric, Sample

_DESCRIPTIONS = {
    "budget_limit": "The open year's budget, as epsilon",
    "budget_spent": "The open year's held and settled debits",
    "escrow_allowance": "The open year's escrow allowance",
    "escrow_voided": "The part of the budget that refused envelopes reserve",
}


def _convert_amounts(budget: BudgetStatus) -> dict[str, int]:
    policy = budget.policy
    return {
        "budget_limit": policy.budget,
        "budget_spent": convert_amount(budget, budget.spent),
        "escrow_allowance": policy.get_escrow_allowance(),
        "escrow_voided": convert_amount(budget, budget.escrow_voided),
    }


def build_budget_metrics(budgets: list[BudgetStatus]) -> list[Metric]:
    """Return the gauges of budgets, by dataset."""
    rows = [(_convert_amounts(budget), {"dataset": budget.dataset}) for budget in budgets]
    return [
        Metric(name, text, "gauge", [Sample(row[name] / 1e9, labels) for row, labels in rows])
        for name, text in _DESCRIPTIONS.items()
    ]


def list_escrow_warnings(budgets: list[BudgetStatus]) -> list[str]:
    """Describe each budget whose reserve is at least half of its escrow window."""
    warnings = []
    for budget in budgets:
        amounts = _convert_amounts(budget)
        voided, allowance = amounts["escrow_voided"], amounts["escrow_allowance"]
        if is_allowance_low(budget.policy.get_escrow_window(), voided):
            warnings.append(
                f"{budget.dataset} has used {format_epsilon(voided)} of its escrow allowance of "
                f"{format_epsilon(allowance)}; refused envelopes reserve that much of its budget"
            )
    return warnings
