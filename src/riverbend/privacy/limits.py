"""Whether a run fits a reported budget beside other open runs, in every order of their debits.

The hub decides with this which runs need a ballot. It only avoids waste: the rule that protects a
budget is the hospital's own, in owner/state/release.py. A property test compares the two.
"""

import collections
import functools
import math
from collections.abc import Mapping, Sequence
from fractions import Fraction

import msgspec

from riverbend.model.design import FIT_ID, split_epsilon
from riverbend.privacy import accountant, charges, pacing
from riverbend.protocol import fits
from riverbend.protocol.budgets import UNLISTED_KEY, BudgetStatus
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_run_id

# The denominator of PriceTerms.squared_shares.
_SHARE_DENOMINATOR = 2**60
# Exceeds every budget, and fits in a Count.
MAX_CHARGE = 2**62


class PriceTerms(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a run's charge at each of its datasets follows from, and which limits it counts in."""

    request_id: str
    researcher: str
    epsilon: int
    datasets: tuple[str, ...]
    is_paced: bool = False
    is_library: bool = False
    # The numerator of accountant.sum_squared_shares, rounded up.
    squared_shares: int = _SHARE_DENOMINATOR
    allows_reuse: bool = False
    # For a round of a fit: the run id and the epsilon of each later round, and its retry's run id.
    later_rounds: tuple[tuple[str, int], ...] = ()
    retry_id: str = ""

    def get_usage_key(self, scope: str) -> str:
        """Return the key of the run within a scope of BudgetStatus.cap_usage."""
        return self.request_id if scope == "request" else self.researcher


class RequestPrices:
    """Builds the PriceTerms of one request's runs."""

    def __init__(self, request: RequestDocument) -> None:
        self._request = request

    @functools.cached_property
    def _request_fields(self) -> tuple[bool, bool, int]:
        """The fields is_paced, is_library and squared_shares."""
        draft, shares = self._request.draft, accountant.sum_squared_shares(self._request.release)
        return (
            bool(draft.paced),
            bool(draft.all_researchers),
            math.ceil(shares * _SHARE_DENOMINATOR),
        )

    def build_terms(self, run: RunDocument) -> PriceTerms | None:
        """Return the terms of a run that its request allows, or None if it is never debited."""
        if run.is_check:
            return None
        draft, later_rounds, retry_id = self._request.draft, [], ""
        if draft.statistic.model:
            number = fits.get_round_number(run.parameters)
            epsilons = split_epsilon(draft.statistic, draft.epsilon)[number:]
            for later_number, epsilon in enumerate(epsilons, number + 1):
                key = fits.format_round_key(run.parameters[FIT_ID], later_number)
                later_rounds.append((compute_run_id(run.researcher, run.request_id, key), epsilon))
            if fits.list_round_keys(run.parameters)[:1] == [run.idempotency_key]:
                retry_id = run.compute_alternate_id()
        return PriceTerms(
            *(run.request_id, run.researcher, run.epsilon, run.datasets, *self._request_fields),
            run.allows_reuse(draft.reuses_by_default),
            tuple(later_rounds),
            retry_id,
        )

    def build_plain_terms(
        self, request_id: str, researcher: str, epsilon: int, datasets: tuple[str, ...]
    ) -> PriceTerms:
        """Return the terms of a run without reuse and without later rounds."""
        return PriceTerms(request_id, researcher, epsilon, datasets, *self._request_fields)


class OpenCharges:
    """The charges at one dataset that its reported budget may not show yet."""

    def __init__(self) -> None:
        self.total = self.paced_total = 0
        # By the scope and the key of BudgetStatus.cap_usage.
        self.amounts = collections.Counter[tuple[str, str]]()
        # By researcher, the number of her paced runs with each charge.
        self.paced_counts: dict[str, collections.Counter[int]] = {}

    def add_charge(self, terms: PriceTerms, charge: int, sign: int = 1) -> None:
        """Add the charge of one run, or with a sign of -1 remove it."""
        if not charge:
            return
        amount, amounts, researcher = sign * charge, self.amounts, terms.researcher
        self.total += amount
        scopes = ["request", "researcher", *["library"] * terms.is_library]
        if terms.is_paced:
            self.paced_total += amount
            scopes += "paced_today", "paced_researcher"
            counts = self.paced_counts.setdefault(researcher, collections.Counter())
            counts[charge] += sign
            if not counts[charge]:
                del counts[charge]
            if not counts:
                del self.paced_counts[researcher]
        for scope in scopes:
            key = scope, terms.get_usage_key(scope)
            amounts[key] += amount
            if not amounts[key]:
                del amounts[key]

    def copy(self) -> "OpenCharges":
        """Return an independent copy."""
        other = OpenCharges()
        other.total, other.paced_total = self.total, self.paced_total
        other.amounts = self.amounts.copy()
        other.paced_counts = {name: counts.copy() for name, counts in self.paced_counts.items()}
        return other

    def get_amounts(self, terms: PriceTerms) -> dict[str, int]:
        """Return the amounts that count toward the caps of a run, by scope."""
        scopes = ("request", "researcher", "library", "paced_today", "paced_researcher")
        return {
            scope: min(self.amounts[scope, terms.get_usage_key(scope)], MAX_CHARGE)
            for scope in scopes
        }


def list_caps(
    budget: BudgetStatus, researcher: str, is_paced: bool, is_library: bool
) -> list[tuple[int, str, str]]:
    """Return the amount, the reason to decline and the scope of each cap of a run.

    is_paced is True if the run is charged to the paced share of budget.
    """
    policy = budget.policy
    researcher_cap = policy.get_researcher_cap(researcher)
    caps = [
        (policy.request_cap, "request_cap", "request"),
        (researcher_cap, "researcher_cap", "researcher"),
        (policy.get_library_cap() if is_library else None, "library_cap", "library"),
    ]
    if is_paced:
        caps.append((pacing.compute_daily_cap(budget), "pace_limit", "paced_today"))
        if researcher_cap is not None:
            unlocked_cap = pacing.compute_unlocked_cap(budget, researcher_cap)
            caps.append((unlocked_cap, "pace_limit", "paced_researcher"))
    return [(cap, reason, scope) for cap, reason, scope in caps if cap is not None]


class Limits:
    """What a reported budget allows."""

    def __init__(self, budget: BudgetStatus) -> None:
        self._budget, policy = budget, budget.policy
        self._remaining = charges.compute_remaining(budget)
        # Runs that are neither paced nor of a library fit if their epsilons sum to at most this,
        # whoever submits them. It is negative if that does not follow from the sum alone.
        self.plain_limit = -1
        if policy.accountant == "basic" and not budget.needs_confirmation:
            self.plain_limit = self._remaining - pacing.compute_paced_remaining(budget)
            researcher_caps = policy.researcher_cap, *(policy.named_caps or {}).values()
            for scope, caps in (
                ("request", (policy.request_cap,)),
                ("researcher", researcher_caps),
            ):
                for cap in caps:
                    if cap is not None:
                        usage = max((budget.cap_usage or {}).get(scope, {}).values(), default=0)
                        self.plain_limit = min(self.plain_limit, cap - usage)

    def has_pace(self) -> bool:
        """Tell whether the budget has a paced share."""
        return bool(self._budget.policy.paced_share)

    @functools.cached_property
    def _remaining_rho(self) -> int:
        return charges.compute_remaining_rho(charges.add_reserve(self._budget))

    def compute_charge(self, terms: PriceTerms, epsilon: int) -> int:
        """Return the full price of a run at epsilon. No other debit raises it."""
        policy = self._budget.policy
        if policy.accountant == "basic":
            return epsilon
        cost = accountant.compute_cost(policy, epsilon, _get_shares(terms.squared_shares))
        rho = charges.convert_to_rho(cost, policy.zcdp_move or None)
        remainders = self._remaining, self._remaining_rho
        return min(charges.compute_zcdp_charge(policy.budget, *remainders, rho), MAX_CHARGE)

    def find_exceeded_limit(
        self,
        terms: PriceTerms,
        run_charges: Sequence[int],
        others: OpenCharges,
        usage_bounds: Mapping[str, int] | None = None,
        *,
        is_best_case: bool = False,
    ) -> str:
        """Return the reason for which a debit of run_charges or of others may be declined, or "".

        run_charges are those of a run and of its later rounds. The use of a cap that the report
        does not list is at its bound, or 0 with is_best_case. usage_bounds are further bounds, by
        scope, on that use together with others.
        """
        budget, charge = self._budget, sum(run_charges)
        if budget.needs_confirmation:
            return "budget_unconfirmed"
        if others.total + charge > self._remaining:
            return "budget_exhausted"
        is_paced = terms.is_paced and self.has_pace()
        if self.has_pace() and not is_paced:
            unpaced_remaining = self._remaining - pacing.compute_paced_remaining(budget)
            if others.total - others.paced_total + charge > unpaced_remaining:
                return "budget_exhausted"

        def sum_usage(scope: str, key: str) -> int:
            amounts = (budget.cap_usage or {}).get(scope, {})
            default = 0 if is_best_case else amounts.get(UNLISTED_KEY, 0)
            total = amounts.get(key, default) + others.amounts[scope, key]
            if usage_bounds and key not in amounts and key == terms.get_usage_key(scope):
                return min(total, usage_bounds.get(scope, total))
            return total

        for cap, reason, scope in list_caps(budget, terms.researcher, is_paced, terms.is_library):
            if sum_usage(scope, terms.get_usage_key(scope)) + charge > cap:
                return reason
        if not is_paced:
            return ""
        # Each paced debit lowers the limits of the others, so any of them may be the last.
        last_budget = pacing.add_paced_charge(budget, others.paced_total + charge)
        run_limit = pacing.compute_run_limit(last_budget)
        daily_cap = pacing.compute_daily_cap(last_budget)
        own_charges = [*others.paced_counts.get(terms.researcher, ()), *run_charges]
        for name, items in {**others.paced_counts, terms.researcher: own_charges}.items():
            daily_total = sum_usage("paced_today", name) + charge * (name == terms.researcher)
            if max(items) <= run_limit and daily_total <= daily_cap:
                continue
            for item in (min(items), max(items)):
                previous = pacing.add_paced_charge(last_budget, -item)
                if not pacing.is_within_pace(previous, item, daily_total - item):
                    return "pace_limit"
        return ""


@functools.lru_cache(maxsize=1024)
def _get_shares(numerator: int) -> Fraction:
    return Fraction(numerator, _SHARE_DENOMINATOR)
