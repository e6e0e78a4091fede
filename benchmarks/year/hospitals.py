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
        self.budget = pacing.create_budget("hospital/visits", _YEAR, policy)
        # The epsilon of each draw, by Call.key.
        self.draws: dict[int, Sequence[int]] = {}
        self._pricing = pricing
        self.start_day(0)

    def restart_pace(self, day_index: int, year: int) -> None:
        """Begin with an unspent budget, whose policy is set on a day of year."""
        empty = BudgetStatus(self.budget.dataset, year, Policy())
        self.budget = pacing.adjust_pace(
            empty, replace(empty, policy=self.budget.policy), day_index
        )
        self.start_day(day_index)

    def start_day(self, day_index: int) -> None:
        """Commit a day of the year."""
        self.budget = pacing.set_day(self.budget, day_index)
        self._daily_charges = collections.Counter[int]()
        self._report_budget()

    def _report_budget(self) -> None:
        budget = self.budget
        # The limit that a client derives from the report, for Gaussian noise.
        self.max_epsilon = self._pricing.find_max_epsilon(budget)
        available = pacing.compute_balance(budget) or charges.compute_remaining(budget)
        self._next_report_spent = budget.spent + _REPORT_STEP * available

    def plan_debit(self, call: Call, epsilon: int, max_draw_count: int) -> "Debit | None":
        """Return the debit of a run, or None if the hospital would decline it."""
        request, draws, merged_epsilon = call.question.request, [epsilon], epsilon
        if stored := self.draws.get(call.key):
            arguments = request.release.is_gaussian, epsilon, stored, max_draw_count
            indexes, epsilon = plan_draws(*arguments)
            draws = [stored[index] for index in indexes] + [epsilon] * bool(epsilon)
            merged_epsilon = merge_epsilons(draws)
            if not epsilon:
                return draws, merged_epsilon, None
        budget = self.budget
        cost = accountant.compute_cost(budget.policy, epsilon, request.squared_shares)
        charge = charges.compute_charge(budget, cost)
        if self._is_paced:
            used = self._daily_charges[call.researcher]
            is_allowed = pacing.is_within_pace(budget, charge.epsilon, used)
        else:
            is_allowed = charges.is_within_budget(charges.add_charge(budget, charge, spent=1))
        return (draws, merged_epsilon, charge) if is_allowed else None

    def commit_debit(self, call: Call, debit: "Debit") -> int:
        """Charge debit, store its new draw, and return the epsilon of its partial."""
        draws, merged_epsilon, charge = debit
        if charge:
            budget = charges.add_charge(self.budget, charge, spent=1)
            self.budget = pacing.add_paced_charge(budget, charge.epsilon)
            self._daily_charges[call.researcher] += charge.epsilon
            self.draws[call.key] = (*self.draws.get(call.key, ()), draws[-1])
            if budget.spent > self._next_report_spent:
                self._report_budget()
        return merged_epsilon


# The epsilon of each draw of a partial, that of their mean, and the charge of a new last draw.
Debit = tuple[list[int], int, charges.Charge | None]
