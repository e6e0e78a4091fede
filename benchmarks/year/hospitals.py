"""A hospital's budget and stored draws, changed only by the functions that its ledger calls."""

import collections
from collections.abc import Sequence

from msgspec.structs import replace

from benchmarks.year.traffic import Call
from riverbend.client.affordability import RunPricing
from riverbend.privacy import accountant, charges, pacing
from riverbend.privacy.refinement import plan_draws
from riverbend.protocol.budgets import BudgetStatus, Policy, get_preset
from riverbend.protocol.values import merge_epsilons

_YEAR = 2027
# Clients see a new budget once the balance has fallen by this share.
_REPORT_STEP = 0.03


class Hospital:
    """Every debit settles at once."""

    def __init__(self, pricing: RunPricing) -> None:
        policy = Policy().apply_changes(get_preset("consortium"))
        self._is_paced = bool(pricing.request.draft.paced)
        policy = policy if self._is_paced else policy.apply_changes({"paced_share": 0})
        self._budget = pacing.create_budget("hospital/visits", _YEAR, policy)
        # The sums of the debits that _budget lacks. Copying it for each debit is slow.
        self._pending_charge = self._pending_rho = 0
        # The epsilon of each draw, by Call.key.
        self.draws: dict[int, Sequence[int]] = {}
        self._pricing = pricing
        self.start_day(0)

    def restart_pace(self, day_index: int, year: int) -> None:
        """Begin with an unspent budget, whose policy is set on a day of year."""
        empty = BudgetStatus(self._budget.dataset, year, Policy())
        self._budget = pacing.adjust_pace(
            empty, replace(empty, policy=self._budget.policy), day_index
        )
        self.start_day(day_index)

    def start_day(self, day_index: int) -> None:
        """Commit a day of the year."""
        self._budget = pacing.set_day(self.get_budget(), day_index)
        self._daily_charges = collections.defaultdict[int, int](int)
        self._report_budget()

    def get_budget(self) -> BudgetStatus:
        """Return the budget after every committed debit."""
        charge = charges.Charge(self._pending_charge, self._pending_rho)
        budget = charges.add_charge(self._budget, charge, spent=1)
        self._budget = budget = pacing.add_paced_charge(budget, charge.epsilon)
        self._pending_charge = self._pending_rho = 0
        self._remaining = charges.compute_remaining(budget)
        self._remaining_rho = charges.compute_remaining_rho(budget)
        return budget

    def _report_budget(self) -> None:
        budget = self.get_budget()
        # The limit that a client derives from the report, for Gaussian noise.
        self.max_epsilon = self._pricing.find_max_epsilon(budget)
        available = pacing.compute_balance(budget) or charges.compute_remaining(budget)
        self._charge_until_report = int(_REPORT_STEP * available)
        # Until the next report, the limits stay at or above these.
        least_budget = pacing.add_paced_charge(budget, self._charge_until_report)
        self._least_run_limit = pacing.compute_run_limit(least_budget)
        self._least_daily_cap = pacing.compute_daily_cap(least_budget)

    def plan_debit(self, call: Call, epsilon: int, max_draw_count: int) -> "Debit | None":
        """Return the debit of a run, or None if the hospital would decline it."""
        request, draws, merged_epsilon = call.question.request, [epsilon], epsilon
        if stored := self.draws.get(call.key):
            arguments = request.release.is_gaussian, epsilon, stored, max_draw_count
            indexes, epsilon = plan_draws(*arguments)
            draws = [*map(stored.__getitem__, indexes), *[epsilon] * bool(epsilon)]
            merged_epsilon = merge_epsilons(draws) if len(draws) > 1 else draws[0]
            if not epsilon:
                return draws, merged_epsilon, 0, 0
        policy = self._budget.policy
        rho = accountant.compute_cost(policy, epsilon, request.squared_shares)
        charge = charges.compute_zcdp_charge(
            policy.budget,
            self._remaining - self._pending_charge,
            self._remaining_rho - self._pending_rho,
            rho,
        )
        used = self._daily_charges[call.researcher]
        if charge <= self._least_run_limit and used + charge <= self._least_daily_cap:
            is_allowed = True
        elif self._is_paced:
            is_allowed = pacing.is_within_pace(self.get_budget(), charge, used)
        else:
            total = charges.add_charge(self.get_budget(), charges.Charge(charge, rho), spent=1)
            is_allowed = charges.is_within_budget(total)
        return (draws, merged_epsilon, charge, rho) if is_allowed else None

    def commit_debit(self, call: Call, debit: "Debit") -> int:
        """Charge debit, store its new draw, and return the epsilon of its partial."""
        draws, merged_epsilon, charge, rho = debit
        if charge:
            self._pending_charge += charge
            self._pending_rho += rho
            self._charge_until_report -= charge
            self._daily_charges[call.researcher] += charge
            self.draws[call.key] = (*self.draws.get(call.key, ()), draws[-1])
            if self._charge_until_report < 0:
                self._report_budget()
        return merged_epsilon


# The epsilon of each draw of a partial, that of their mean, and the charge and rho of a new draw.
Debit = tuple[list[int], int, int, int]
