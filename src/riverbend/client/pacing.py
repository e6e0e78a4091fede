"""Compares a paced run with the balances that its hospitals have reported."""

import bisect
from collections.abc import Iterable
from decimal import Decimal

from riverbend.client.models import Budget
from riverbend.model.epsilon import to_decimal
from riverbend.model.release import ReleaseSpec
from riverbend.protocol.documents import RunDocument
from riverbend.system.errors import ConflictError


def list_limiting_budgets(
    budgets: Iterable[Budget], run: RunDocument, release: ReleaseSpec
) -> list[Budget]:
    """Return the budgets that cannot pay for the whole of a paced run."""
    epsilon = to_decimal(run.epsilon)
    return [
        budget
        for budget in budgets
        if budget.compute_charge(epsilon, 1, release) > budget.get_max_charge(True, run.researcher)
    ]


def find_max_epsilon(
    budget: Budget, release: ReleaseSpec, max_charge: Decimal, upper_bound: int
) -> int:
    """Return the largest epsilon up to upper_bound, in units of 1e-9, that max_charge pays for."""

    def is_too_large(epsilon: int) -> bool:
        return budget.compute_charge(to_decimal(epsilon), 1, release) > max_charge

    if not upper_bound or not is_too_large(upper_bound):
        return upper_bound
    return bisect.bisect_left(range(upper_bound), True, lo=1, key=is_too_large) - 1


def _find_paced_epsilon(budget: Budget, run: RunDocument, release: ReleaseSpec) -> int:
    return find_max_epsilon(
        budget, release, budget.get_max_charge(True, run.researcher), run.epsilon
    )


def build_refusal(budgets: list[Budget], run: RunDocument, release: ReleaseSpec) -> ConflictError:
    """Return the error for a run that budgets cannot pay for."""
    budget = min(budgets, key=lambda item: _find_paced_epsilon(item, run, release))
    limit = budget.get_max_charge(True, run.researcher)
    reason = "request_cap" if limit == budget.request_cap else "researcher_cap"
    if limit == (budget.paced_run_limit if budget.paced_share else budget.remaining):
        reason = "pace_limit" if budget.paced_share else "budget_exhausted"
    charge = budget.compute_charge(to_decimal(run.epsilon), 1, release)
    epsilon = to_decimal(_find_paced_epsilon(budget, run, release))
    return ConflictError(
        f"{budget.dataset} would decline the run as {reason}: it costs {charge:f}, and one run can "
        f"now be charged at most {limit:f}. Nothing was charged. Leave out "
        + ", ".join(item.dataset for item in budgets)
        + (f", or use an epsilon below {epsilon:f}" if epsilon else "")
    )
