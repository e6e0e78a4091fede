"""What runs may cost, by the budgets and the use of caps that their hospitals have reported.

This is the client's one copy of the hospital's rule, owner/state/release.py. Checks, quotes,
approval previews and the console all use it, and a property test compares the two.
"""

import bisect
import datetime
import time
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from riverbend.model.design import FIT_ID, split_epsilon
from riverbend.model.epsilon import to_decimal
from riverbend.model.request_file import RequestDraft
from riverbend.privacy import accountant, charges, pacing
from riverbend.privacy.limits import list_caps
from riverbend.protocol.ballots import SILENT
from riverbend.protocol.budgets import UNLISTED_KEY, BudgetStatus
from riverbend.protocol.documents import RequestDocument, RunDocument
from riverbend.protocol.fits import get_round_number, is_counted_run
from riverbend.system.errors import ConflictError
from riverbend.views.formatting import format_amount

# Other runs lower a paced limit between the hub's report and this run's debit.
_PLANNED_PACE_PERCENT = 90


class ChargeLimit(NamedTuple):
    """The most that a run can be charged, and the exclusion reason of a run that costs more."""

    charge: int
    reason: str
    # The key of BudgetStatus.cap_usage, if the limit is a cap.
    scope: str = ""


class Decline(NamedTuple):
    """Why a hospital would decline a run at epsilon, and its budget at that time."""

    budget: BudgetStatus
    reason: str
    epsilon: int


class RunCost(msgspec.Struct, frozen=True):
    """What a whole fit, or a run at its request's epsilon, takes from a budget without reuse."""

    dataset: str
    charge: Decimal
    # The most that one run can be charged now.
    limit: Decimal
    # The exclusion reason, or "" if the hospital can pay.
    reason: str


def describe_charges(costs: Sequence[RunCost]) -> str:
    """Return what a run takes from the budgets of costs, of which there is at least one."""
    amounts = [cost.charge for cost in costs]
    text = " to ".join(dict.fromkeys(map(format_amount, (min(amounts), max(amounts)))))
    return f"a full run now takes {text} of each budget"


def convert_to_date(unix_time: float) -> datetime.date:
    """Return the UTC date of unix_time."""
    return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).date()


def get_utc_date() -> datetime.date:
    """Return today's date as the ledger counts days."""
    return convert_to_date(time.time())


def has_expired(draft: RequestDraft) -> bool:
    """Tell whether the last day of a request has passed by this machine's clock."""
    return bool(draft.expires_on and get_utc_date() > draft.expires_on)


def compute_available(budget: BudgetStatus, is_paced: bool) -> int:
    """Return what is left this year for paced requests, or for the others."""
    remaining, paced = charges.compute_remaining(budget), pacing.compute_paced_remaining(budget)
    return min(paced, remaining) if is_paced else max(remaining - paced, 0)


class RunPricing:
    """The charges and limits of one researcher's runs of a request, in units of 1e-9."""

    def __init__(
        self, request_id: str, request: RequestDocument, researcher: str, is_expired: bool = False
    ) -> None:
        self.request = request
        self._is_expired = is_expired
        self.request_id = request_id
        self._researcher = researcher
        self._squared_shares = accountant.sum_squared_shares(request.release)

    def is_paced(self, budget: BudgetStatus) -> bool:
        """Tell whether the runs are charged to the paced share of budget."""
        return bool(self.request.draft.paced and budget.policy.paced_share)

    def list_epsilons(self) -> list[int]:
        """Return the epsilon of each round of a fit, or of the one run at the request's epsilon."""
        return split_epsilon(self.request.draft.statistic, self.request.draft.epsilon)

    def compute_debit(self, budget: BudgetStatus, epsilon: int) -> charges.Charge:
        """Return the full price of a run, with its rho."""
        cost = accountant.compute_cost(budget.policy, epsilon, self._squared_shares)
        return charges.compute_charge(budget, cost)

    def compute_charge(self, budget: BudgetStatus, *epsilons: int) -> int:
        """Return the full price of a run at each of epsilons."""
        return sum(self.compute_debit(budget, epsilon).epsilon for epsilon in epsilons)

    def _list_caps(self, budget: BudgetStatus) -> list[ChargeLimit]:
        """Return the whole amount of each cap that applies."""
        flags = self.is_paced(budget), bool(self.request.draft.all_researchers)
        return [ChargeLimit(*cap) for cap in list_caps(budget, self._researcher, *flags)]

    def _get_usage_key(self, scope: str) -> str:
        return self.request_id if scope == "request" else self._researcher

    def _get_usage(self, budget: BudgetStatus, scope: str, is_worst_case: bool) -> int:
        """A cap whose use is not listed is unused, or with is_worst_case at its bound."""
        amounts = (budget.cap_usage or {}).get(scope, {})
        default = amounts.get(UNLISTED_KEY, 0) if is_worst_case else 0
        return amounts.get(self._get_usage_key(scope), default)

    def list_cap_limits(
        self, budget: BudgetStatus, *, is_worst_case: bool = False
    ) -> list[ChargeLimit]:
        """Return what is left of each cap that applies."""
        return [
            ChargeLimit(max(cap - self._get_usage(budget, scope, is_worst_case), 0), reason, scope)
            for cap, reason, scope in self._list_caps(budget)
        ]

    def find_limit(self, budget: BudgetStatus, *, is_worst_case: bool = False) -> ChargeLimit:
        """Return the lowest limit of one run."""
        if self._is_expired:
            return ChargeLimit(0, "expired")
        limits = [ChargeLimit(compute_available(budget, False), "budget_exhausted")]
        if self.is_paced(budget):
            limits = [
                ChargeLimit(charges.compute_remaining(budget), "budget_exhausted"),
                ChargeLimit(pacing.compute_run_limit(budget), "pace_limit"),
            ]
        limits += self.list_cap_limits(budget, is_worst_case=is_worst_case)
        return min(limits, key=lambda item: item.charge)

    def add_debit(
        self, budget: BudgetStatus, debit: charges.Charge, *, is_worst_case: bool = False
    ) -> BudgetStatus:
        """Return budget after debit, with the use of each cap as list_cap_limits assumes it."""
        scopes = [cap.scope for cap in self._list_caps(budget)]
        usage = dict(budget.cap_usage or {})
        for scope in scopes:
            amount = self._get_usage(budget, scope, is_worst_case) + debit.epsilon
            usage[scope] = {self._get_usage_key(scope): amount}
        budget = replace(charges.add_charge(budget, debit, spent=1), cap_usage=usage)
        return pacing.add_paced_charge(budget, debit.epsilon) if self.is_paced(budget) else budget

    def add_known_usage(self, budget: BudgetStatus, charge: int) -> BudgetStatus:
        """Return budget with charge, which it has been debited, as each unlisted use of a cap."""
        usage = dict(budget.cap_usage or {})
        for scope in (cap.scope for cap in self._list_caps(budget)):
            amounts = usage.get(scope, {})
            known_amount = min(charge, amounts.get(UNLISTED_KEY, 0))
            usage[scope] = {self._get_usage_key(scope): known_amount} | amounts
        return replace(budget, cap_usage=usage)

    def find_decline(
        self, budget: BudgetStatus, epsilons: Sequence[int], *, is_worst_case: bool = False
    ) -> Decline | None:
        """Return the first of a sequence of runs at full price that the hospital would decline."""
        for number, epsilon in enumerate(epsilons, 1):
            debit = self.compute_debit(budget, epsilon)
            limit = self.find_limit(budget, is_worst_case=is_worst_case)
            if debit.epsilon > limit.charge:
                return Decline(budget, limit.reason, epsilon)
            if number < len(epsilons):
                budget = self.add_debit(budget, debit, is_worst_case=is_worst_case)
        return None

    def _find_least_epsilon(self, is_too_large: Callable[[int], bool]) -> int:
        """Return the least epsilon that is_too_large, or else the request's."""
        return bisect.bisect_left(range(self.request.draft.epsilon), True, lo=1, key=is_too_large)

    def find_max_epsilon(self, budget: BudgetStatus) -> int:
        """Return the largest epsilon to plan with. It leaves some slack under a paced limit."""
        max_charge, reason, _ = self.find_limit(budget)
        if reason == "pace_limit":
            max_charge = max_charge * _PLANNED_PACE_PERCENT // 100
        if self.compute_charge(budget, self.request.draft.epsilon) <= max_charge:
            return self.request.draft.epsilon
        return self._find_least_epsilon(lambda n: self.compute_charge(budget, n) > max_charge) - 1

    def describe_cost(self, budget: BudgetStatus) -> RunCost:
        """Return the cost of list_epsilons."""
        epsilons = self.list_epsilons()
        decline = self.find_decline(budget, epsilons)
        return RunCost(
            budget.dataset,
            to_decimal(self.compute_charge(budget, *epsilons)),
            to_decimal(self.find_limit(budget).charge),
            decline.reason if decline else "",
        )

    def build_refusal(
        self,
        run: RunDocument,
        reasons: Mapping[str, str],
        budgets: Sequence[BudgetStatus],
        min_contributors: int,
    ) -> ConflictError:
        """Return the error for a run or a round that a ballot has refused.

        reasons is by dataset. budgets are those of the datasets among them that cannot pay.
        """
        is_fit, amounts, remedies = bool(self.request.draft.statistic.model), "", []
        budget = min(budgets, key=self.find_max_epsilon, default=None)
        dataset = budget.dataset if budget else next(iter(reasons))
        if other_count := len(run.datasets) - len(reasons):
            remedies.append(f"leave out {', '.join(reasons)}")
            remedies.append(f"set min_contributors to {other_count} to go on without them")
        if budget and not is_fit:
            charge, limit = self.compute_charge(budget, run.epsilon), self.find_limit(budget).charge
            if charge > limit:
                amounts = (
                    f": its full price is {to_decimal(charge):f}, and one run can now be charged "
                    f"at most {to_decimal(limit):f}"
                )
            if charge > limit and (max_epsilon := self.find_max_epsilon(budget)):
                remedies.append(f"use an epsilon of at most {to_decimal(max_epsilon):f}")
        subject = "a round of the fit" if is_fit else "the run"
        cause = f"{dataset} would decline {subject} as {reasons[dataset]}{amounts}"
        if reasons[dataset] == SILENT:
            cause = f'{dataset} is silent, and min_contributors is "all"'
        elif min_contributors > 1:
            cause += f". That leaves fewer than min_contributors={min_contributors}"
        cost = "Nothing was charged"
        if not is_counted_run(run.parameters):
            cost = (
                f"The rounds before round {get_round_number(run.parameters)} stay charged. Once "
                f"the limit allows the others, fit_id={run.parameters[FIT_ID]!r} continues the fit"
            )
        remedy = ", or ".join(remedies)
        return ConflictError(
            f"{cause}. {cost}" + (f". {remedy[0].upper()}{remedy[1:]}" if remedy else "")
        )
