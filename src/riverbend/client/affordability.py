"""What one run may cost, by the budgets and the use of caps that its hospitals have reported."""

import bisect
from typing import NamedTuple

from riverbend.model.epsilon import to_decimal
from riverbend.privacy import accountant, charges, pacing
from riverbend.protocol.budgets import UNLISTED_KEY, BudgetStatus
from riverbend.protocol.documents import RequestDocument, RunDocument, get_owner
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

    def list_cap_limits(
        self, budget: BudgetStatus, *, is_worst_case: bool = False
    ) -> list[ChargeLimit]:
        """Return what is left of each yearly cap that applies."""
        policy, is_library = budget.policy, self.request.draft.all_researchers
        caps = {
            "request": policy.request_cap,
            "researcher": policy.get_researcher_cap(self._researcher),
            "library": policy.get_library_cap() if is_library else None,
        }
        return [
            ChargeLimit(self._subtract_usage(budget, scope, cap, is_worst_case), f"{scope}_cap")
            for scope, cap in caps.items()
            if cap is not None
        ]

    def _subtract_usage(
        self, budget: BudgetStatus, scope: str, cap: int, is_worst_case: bool
    ) -> int:
        """A cap whose use is not listed is unused, or with is_worst_case at its bound."""
        amounts = (budget.cap_usage or {}).get(scope, {})
        default = amounts.get(UNLISTED_KEY, 0) if is_worst_case else 0
        key = self._request_id if scope == "request" else self._researcher
        return max(cap - amounts.get(key, default), 0)

    def find_limit(self, budget: BudgetStatus, *, is_worst_case: bool = False) -> ChargeLimit:
        """Return the lowest limit."""
        policy, pace_caps = budget.policy, {}
        is_paced = self.request.draft.paced and policy.paced_share
        locked = 0 if is_paced else pacing.compute_paced_remaining(budget)
        limits = [ChargeLimit(charges.compute_remaining(budget) - locked, "budget_exhausted")]
        if is_paced:
            limits.append(ChargeLimit(pacing.compute_run_limit(budget), "pace_limit"))
            pace_caps["paced_today"] = pacing.compute_daily_cap(budget)
            if (cap := policy.get_researcher_cap(self._researcher)) is not None:
                pace_caps["paced_researcher"] = pacing.compute_unlocked_cap(budget, cap)
        limits += self.list_cap_limits(budget, is_worst_case=is_worst_case)
        limits += (
            ChargeLimit(self._subtract_usage(budget, scope, cap, is_worst_case), "pace_limit")
            for scope, cap in pace_caps.items()
        )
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
        self, declines: list[tuple[BudgetStatus, str]], run: RunDocument
    ) -> ConflictError:
        """Return the error for a run that would be declined, given each budget and its reason."""
        budget, reason = min(declines, key=lambda item: self.find_max_epsilon(item[0]))
        epsilon = run.get_epsilon(get_owner(budget.dataset))
        amounts, remedies = "", []
        if len(declines) < len(run.datasets):
            remedies.append(f"leave out {', '.join(item.dataset for item, _ in declines)}")
        if not self.is_affordable(budget, epsilon, is_worst_case=False):
            amounts = (
                f": its full price is {to_decimal(self.compute_charge(budget, epsilon)):f}, and "
                f"one run can now be charged at most "
                f"{to_decimal(self.find_limit(budget).charge):f}"
            )
            if max_epsilon := self.find_max_epsilon(budget):
                remedies.append(f"use an epsilon of at most {to_decimal(max_epsilon):f}")
        remedy = f". You can {', or '.join(remedies)}" if remedies else ""
        return ConflictError(
            f"{budget.dataset} would decline the run as {reason}{amounts}. "
            f"Nothing was charged{remedy}"
        )
