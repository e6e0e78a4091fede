"""What one run may cost, by the budgets and the use of caps that its hospitals have reported."""

import bisect
from typing import NamedTuple

from riverbend.model.epsilon import to_decimal
from riverbend.privacy import accountant, charges, pacing
from riverbend.protocol.budgets import UNLISTED_KEY, BudgetStatus
from riverbend.protocol.documents import RequestDocument
from riverbend.system.errors import ConflictError

# Other runs lower a paced limit between the hub's report and this run's debit.
_PLANNED_PACE_PERCENT = 90


class ChargeLimit(NamedTuple):
    """The most that a run can be charged, and the exclusion reason of a run that costs more."""

    charge: int
    reason: str


class RunPricing:
    """The charges and limits of one researcher's runs of a request, in units of 1e-9."""

    def __init__(self, request_id: str, request: RequestDocument, researcher: str) -> None:
        self.request = request
        self._request_id = request_id
        self._researcher = researcher
        self._squared_shares = accountant.sum_squared_shares(request.release)

    def compute_charge(self, budget: BudgetStatus, epsilon: int) -> int:
        """Return the full price of a run."""
        cost = accountant.compute_cost(budget.policy, epsilon, self._squared_shares)
        return charges.compute_charge(budget, cost).epsilon

    def find_limit(self, budget: BudgetStatus, *, is_worst_case: bool = False) -> ChargeLimit:
        """Return the lowest limit. A cap whose use is not listed is unused, or at its bound."""
        draft, policy, researcher = self.request.draft, budget.policy, self._researcher
        researcher_cap = policy.get_researcher_cap(researcher)
        caps = [
            ("request_cap", "request", policy.request_cap),
            ("researcher_cap", "researcher", researcher_cap),
            ("library_cap", "library", policy.get_library_cap() if draft.all_researchers else None),
        ]
        is_paced = draft.paced and policy.paced_share
        locked = 0 if is_paced else pacing.compute_paced_remaining(budget)
        limits = [ChargeLimit(charges.compute_remaining(budget) - locked, "budget_exhausted")]
        if is_paced:
            limits.append(ChargeLimit(pacing.compute_run_limit(budget), "pace_limit"))
            caps.append(("pace_limit", "paced_today", pacing.compute_daily_cap(budget)))
            if researcher_cap is not None:
                unlocked_cap = pacing.compute_unlocked_cap(budget, researcher_cap)
                caps.append(("pace_limit", "paced_researcher", unlocked_cap))
        for reason, scope, cap in caps:
            if cap is not None:
                amounts = (budget.cap_usage or {}).get(scope, {})
                default = amounts.get(UNLISTED_KEY, 0) if is_worst_case else 0
                used = amounts.get(self._request_id if scope == "request" else researcher, default)
                limits.append(ChargeLimit(cap - used, reason))
        limit = min(limits, key=lambda item: max(item.charge, 0))
        return limit._replace(charge=max(limit.charge, 0))

    def is_affordable(self, budget: BudgetStatus, epsilon: int, *, is_worst_case: bool) -> bool:
        """Tell whether the full price of a run is within find_limit."""
        limit = self.find_limit(budget, is_worst_case=is_worst_case)
        return self.compute_charge(budget, epsilon) <= limit.charge

    def find_max_epsilon(self, budget: BudgetStatus) -> int:
        """Return the largest epsilon to plan with. It leaves some slack under a paced limit."""
        max_charge, reason = self.find_limit(budget)
        if reason == "pace_limit":
            max_charge = max_charge * _PLANNED_PACE_PERCENT // 100

        def is_too_large(epsilon: int) -> bool:
            return self.compute_charge(budget, epsilon) > max_charge

        if not is_too_large(upper_bound := self.request.draft.epsilon):
            return upper_bound
        return bisect.bisect_left(range(upper_bound), True, lo=1, key=is_too_large) - 1

    def build_refusal(
        self, declines: list[tuple[BudgetStatus, str]], epsilon: int
    ) -> ConflictError:
        """Return the error for a run that would be declined, given each budget and its reason."""
        budget, reason = min(declines, key=lambda item: self.find_max_epsilon(item[0]))
        amounts = remedy = ""
        if not self.is_affordable(budget, epsilon, is_worst_case=False):
            amounts = (
                f": its full price is {to_decimal(self.compute_charge(budget, epsilon)):f}, and "
                f"one run can now be charged at most "
                f"{to_decimal(self.find_limit(budget).charge):f}"
            )
            if max_epsilon := self.find_max_epsilon(budget):
                remedy = f", or use an epsilon of at most {to_decimal(max_epsilon):f}"
        return ConflictError(
            f"{budget.dataset} would decline the run as {reason}{amounts}. Nothing was charged. "
            f"Leave out {', '.join(item.dataset for item, _ in declines)}{remedy}"
        )
