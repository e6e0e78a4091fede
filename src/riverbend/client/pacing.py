"""Compares a paced run with the balances that its hospitals have reported."""

import bisect
from collections.abc import Iterable
from decimal import Decimal

from riverbend.client.models import Budget
from riverbend.model.epsilon import to_decimal
from riverbend.model.release import ReleaseSpec
from riverbend.protocol.documents import RequestDocument, RunDocument
from riverbend.system.errors import ConflictError


def find_max_epsilon(
    budget: Budget, release: ReleaseSpec, max_charge: Decimal, upper_bound: int
) -> int:
    """Return the largest epsilon up to upper_bound, in units of 1e-9, that max_charge pays for."""

    def is_too_large(epsilon: int) -> bool:
        return budget.compute_charge(to_decimal(epsilon), 1, release) > max_charge

    if not upper_bound or not is_too_large(upper_bound):
        return upper_bound
    return bisect.bisect_left(range(upper_bound), True, lo=1, key=is_too_large) - 1


def _find_limit(budget: Budget, run: RunDocument, request: RequestDocument) -> tuple[str, Decimal]:
    """Return the exclusion reason and the amount of the lowest limit on the charge of run."""
    limits = budget.list_charge_limits(True, run.researcher)
    if request.draft.all_researchers:
        limits["library_cap"] = budget.library_cap
    return min(limits.items(), key=lambda item: item[1])


def list_limiting_budgets(
    budgets: Iterable[Budget], run: RunDocument, request: RequestDocument
) -> list[Budget]:
    """Return the budgets that cannot pay for the whole of a paced run."""
    epsilon = to_decimal(run.epsilon)
    return [
        budget
        for budget in budgets
        if budget.compute_charge(epsilon, 1, request.release) > _find_limit(budget, run, request)[1]
    ]


def build_refusal(
    budgets: list[Budget], run: RunDocument, request: RequestDocument
) -> ConflictError:
    """Return the error for a run that budgets cannot pay for."""

    def find_epsilon(budget: Budget) -> int:
        _, limit = _find_limit(budget, run, request)
        return find_max_epsilon(budget, request.release, limit, run.epsilon)

    budget = min(budgets, key=find_epsilon)
    reason, limit = _find_limit(budget, run, request)
    charge = budget.compute_charge(to_decimal(run.epsilon), 1, request.release)
    epsilon = to_decimal(find_epsilon(budget))
    return ConflictError(
        f"{budget.dataset} would decline the run as {reason}: it costs {charge:f}, and one run can "
        f"now be charged at most {limit:f}. Nothing was charged. Leave out "
        + ", ".join(item.dataset for item in budgets)
        + (f", or use an epsilon below {epsilon:f}" if epsilon else "")
    )
