"""Chooses the epsilon of a run from the margin that its researcher needs. It does no I/O.

Every choice is a function of public values and of released results. journal/accuracy-first.md has
the simulations behind the constants.
"""

import math
import re
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from typing import Literal

import msgspec

from riverbend.aggregator.accuracy import COVERED_SHARE, PublicMargins
from riverbend.client.affordability import RunPricing
from riverbend.model.epsilon import MAX_EPSILON_UNITS, to_decimal
from riverbend.model.release import ReleaseSpec
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import get_owner
from riverbend.system.errors import InvalidRequestError, UnaffordableMarginError
from riverbend.system.text import format_count, parse_assignments, quote_value

# A number for every column that can have such a margin, or numbers by column, also as "a=5, b=9".
Margin = float | Decimal | str | Mapping[str, float | Decimal | str]
StopReason = Literal["met", "unaffordable", "no_progress", "interrupted"]

# The probe's epsilon is this fraction of the largest affordable one.
_PROBE_FRACTION = 1 / 16
# The next epsilon is this much above the estimate of the least sufficient one.
_SAFETY_FACTOR = 1.15
# Past this relative margin, the estimate says little about the epsilon that is needed.
_MAX_INFORMATIVE_MARGIN = 0.5
# Such a result is assumed to need at most this multiple of its epsilon.
_MAX_ASSUMED_FACTOR = 5
# But not even a mean is assumed to have a smaller margin than this, while noise hides its rows.
_MIN_HIDDEN_MARGIN = 0.05
# Its refinement has up to this fraction of the largest epsilon, unless doubling rho takes more.
_SECOND_PROBE_FRACTION = 1 / 4
# A margin that doubling rho leaves above this share of itself is not due to noise.
_STALLED_SHARE = 0.95
_LIMIT_NAMES = {"pace_limit": "paced limit or cap", "expired": "expired approval"}

# As results print it. Any other comma may be a decimal separator, so it is refused.
_GROUPED_NUMBER = re.compile(r"[1-9][0-9]{0,2}(,[0-9]{3})+(\.[0-9]*)?")
_ASSIGNMENT_SEPARATOR = re.compile(r",(?![0-9]{3}(?:[,.\s]|$))")


def parse_targets(margin: Margin, column_names: Sequence[str], label: str) -> dict[str, float]:
    """Return the target of each column. column_names are those that can have the margin `label`."""
    is_relative = label == "relative_margin"
    kind = "a noised number" if is_relative else "a count or sum"
    advice = "" if is_relative else " Other margins depend on the data, so use relative_margin."
    if not column_names:
        if not is_relative:
            kind += (
                ", and every group key of rows that HAVING or LIMIT selects. No key may be able to "
                "move between the sides of an outer join or the branches of a union"
            )
        raise InvalidRequestError(f"{label} needs an output column that is {kind}.{advice}")
    if isinstance(margin, str) and "=" in margin:
        assignments = parse_assignments(_ASSIGNMENT_SEPARATOR.split(margin), label)
        margin = {name.strip(): value for name, value in assignments.items()}
    items = margin if isinstance(margin, Mapping) else dict.fromkeys(column_names, margin)
    if not items or not set(items).issubset(column_names):
        raise InvalidRequestError(
            f"{label} names the columns {quote_value(list(items))}, but each must be {kind}: "
            f"{', '.join(column_names)}.{advice}"
        )
    return {name: _parse_target(value, label, is_relative) for name, value in items.items()}


def _parse_target(value: object, label: str, is_relative: bool) -> float:
    text = str(value).strip().removeprefix("±")
    text = text.replace(",", "") if _GROUPED_NUMBER.fullmatch(text) else text
    try:
        target = float(text[:-1]) / 100 if is_relative and text.endswith("%") else float(text)
    except ValueError:
        target = math.nan
    if not 0 < target < (1 if is_relative else math.inf):
        expected = "between 0 and 1, such as 0.1 or 10%" if is_relative else "above 0, such as 500"
        raise InvalidRequestError(f"{label} must be a number {expected}, got {quote_value(value)}")
    return target


class EpsilonLimit(msgspec.Struct, frozen=True):
    """The largest epsilon, in units of 1e-9, that one run can pay for now, and what sets it."""

    epsilon: int
    source: str
    # The same for each hospital alone.
    by_owner: dict[str, int] = {}
    # The hospitals that have not revoked their approval.
    owner_count: int = 1


def find_epsilon_limit(pricing: RunPricing, budgets: Sequence[BudgetStatus]) -> EpsilonLimit:
    """Return the limit of a run, given the reported budgets of its datasets."""
    epsilon, source, by_owner = pricing.request.draft.epsilon, "the request's epsilon", {}
    for budget in budgets:
        by_owner[get_owner(budget.dataset)] = max_epsilon = pricing.find_max_epsilon(budget)
        if max_epsilon < epsilon:
            name = _LIMIT_NAMES.get(pricing.find_limit(budget).reason, "budget or cap")
            epsilon, source = max_epsilon, f"the {name} of {budget.dataset}"
    return EpsilonLimit(epsilon, source, by_owner)


def describe_margins(margins: Mapping[str, float]) -> str:
    """Return margins as text in which each number is valid as a margin argument."""
    return ", ".join(f"±{margin:.15g} for {name}" for name, margin in margins.items())


class MarginQuote(msgspec.Struct, frozen=True, kw_only=True):
    """The least epsilon for a margin, beside the most that a run may have now."""

    epsilon: Decimal
    max_epsilon: Decimal
    # At max_epsilon. They are infinite if that is 0.
    best_margins: dict[str, float]
    limit_source: str

    @property
    def is_affordable(self) -> bool:
        """Whether every dataset can pay for epsilon in full, by its latest report."""
        return self.epsilon <= self.max_epsilon

    def build_error(self) -> UnaffordableMarginError:
        """Return the refusal of a margin that is not affordable."""
        remedy = f"The best margin now is {describe_margins(self.best_margins)}"
        return UnaffordableMarginError(
            f"that margin needs epsilon {self.epsilon:f}, but {self.limit_source} allows "
            f"{self.max_epsilon:f}. {remedy if self.max_epsilon else 'Leave out that dataset'}. "
            "Nothing was charged",
            self.best_margins,
        )


def quote_margin(
    release: ReleaseSpec, owner_count: int, margin: Margin, limit: EpsilonLimit
) -> MarginQuote:
    """Return the quote for a run to which owner_count hospitals contribute."""
    margins = PublicMargins(release, owner_count)
    targets = parse_targets(margin, margins.column_names, "margin")
    best_margins = margins.compute_margins(limit.epsilon) if limit.epsilon else {}
    return MarginQuote(
        epsilon=to_decimal(margins.find_least_epsilon(targets)),
        max_epsilon=to_decimal(limit.epsilon),
        best_margins={name: best_margins.get(name, math.inf) for name in targets},
        limit_source=limit.source,
    )


class RefinementPlan:
    """The runs that reach a relative margin: a probe, and refinements that at least double rho.

    Run at `epsilon` and call record_result until `stop_reason` is set. Epsilons are in units of
    1e-9, and max_epsilon is an EpsilonLimit's. With is_refinable, a run pays only for the rho that
    it adds, so all runs together cost no more than one at max_epsilon.
    """

    def __init__(self, targets: Mapping[str, float], max_epsilon: int, is_refinable: bool) -> None:
        assert max_epsilon > 0
        self.epsilon = math.ceil(max_epsilon * _PROBE_FRACTION)
        self.stop_reason: StopReason | None = None
        # For the column that is furthest from its target, at the largest epsilon that is allowed.
        self.best_margin = math.inf
        self._targets = targets
        self._max_epsilon = max_epsilon
        self._is_refinable = is_refinable
        self._previous_margins: Mapping[str, float] = {}

    def add_stored_draws(
        self, epsilons: Sequence[int], owner_limits: Sequence[int], request_epsilon: int
    ) -> None:
        """Raise the limit by what is free. epsilons are the probe's, parallel to owner_limits."""
        limits = [
            # A draw of the probe's precision may be the probe's own, which counts toward the limit.
            self._extend_draw(stored, limit) if stored > self.epsilon + 1 else limit
            for stored, limit in zip(epsilons, owner_limits, strict=True)
        ]
        self._max_epsilon = max(self._max_epsilon, min(*limits, request_epsilon))

    def lower_limit(self, epsilons: Sequence[int], owner_limits: Sequence[int]) -> None:
        """Keep the next run within owner_limits: what each can pay after the runs so far."""
        self._max_epsilon = min(self._max_epsilon, *map(self._extend_draw, epsilons, owner_limits))

    def _extend_draw(self, stored: int, limit: int) -> int:
        """Return the largest epsilon of a hospital with a stored draw that can pay for limit."""
        return math.isqrt(stored**2 + limit**2) if self._is_refinable else max(stored, limit)

    def record_result(
        self,
        epsilons: Sequence[int],
        margins: Mapping[str, float],
        has_one_run: bool = False,
        predict_margins: Callable[[list[int]], Mapping[str, float]] | None = None,
    ) -> None:
        """Plan the next run, given each partial's epsilon and each column's relative margin.

        has_one_run tells that max_runs allows no run after the next. predict_margins returns the
        margins that the same partials would have with other epsilons.
        """
        least_epsilon, previous_margins = min(epsilons), self._previous_margins
        self._previous_margins, self.stop_reason = margins, None
        name = max(self._targets, key=lambda name: margins.get(name, 0) / self._targets[name])
        margin, target = margins.get(name, 0), self._targets[name]

        variances = sorted([item**-2.0 for item in epsilons])
        total_variance = sum(variances)

        def find_epsilon(assumed_margin: float) -> int:
            """Return the least epsilon that takes assumed_margin to target."""
            if assumed_margin <= target:
                return 0
            # Partials that are more precise than the result keep their variance.
            remainder = total_variance * (target / assumed_margin) ** 2
            count = len(variances)
            while count > 1 and variances[-count] * count < remainder:
                remainder, count = remainder - variances[-count], count - 1
            return math.ceil(math.sqrt(count / max(remainder, MAX_EPSILON_UNITS**-4.0)))

        def is_last_step(epsilon: int) -> bool:
            return 2 * epsilon**2 > self._max_epsilon**2 or least_epsilon >= self._max_epsilon

        def is_reachable() -> bool:
            """Declared bounds or bins can keep an interval constant over some range of epsilon."""
            limits = [max(item, self._max_epsilon) for item in epsilons]
            return bool(predict_margins and predict_margins(limits).get(name, math.inf) <= target)

        least_variance = self._max_epsilon**-2.0
        best_variance = sum([min(item, least_variance) for item in variances])
        self.best_margin = margin * math.sqrt(best_variance / total_variance)
        previous_margin = previous_margins.get(name, math.inf)
        doubled_epsilon = math.isqrt(2 * least_epsilon**2) + 1
        # The relative margin if the true value is at the far end of its interval.
        low_margin = 1 - 1 / (1 + margin)
        if margin > _MAX_INFORMATIVE_MARGIN:
            low_margin = min(low_margin, max(target * _MAX_ASSUMED_FACTOR, _MIN_HIDDEN_MARGIN))
        is_stalled = _STALLED_SHARE * previous_margin <= margin < _MAX_INFORMATIVE_MARGIN / 2
        if margin <= target:
            self.stop_reason = "met"
        elif find_epsilon(low_margin) > self._max_epsilon or is_last_step(self.epsilon):
            self.stop_reason = "unaffordable"
        elif is_stalled and not is_reachable():
            self.stop_reason = "no_progress"
        elif has_one_run and margin >= 1:
            self.epsilon = self._max_epsilon
        elif margin > _MAX_INFORMATIVE_MARGIN and not has_one_run:
            epsilon = find_epsilon(_MAX_INFORMATIVE_MARGIN * _SAFETY_FACTOR)
            epsilon = min(epsilon, math.ceil(self._max_epsilon * _SECOND_PROBE_FRACTION))
            self.epsilon = min(max(epsilon, doubled_epsilon), self._max_epsilon)
        else:
            epsilon = max(find_epsilon(margin * _SAFETY_FACTOR), doubled_epsilon)
            high_margin = margin / (1 - margin)
            if not self._is_refinable:
                # A miss would waste all that this run costs.
                epsilon = max(epsilon, find_epsilon(high_margin))
            if has_one_run or is_last_step(epsilon):
                # A miss would be final.
                epsilon = max(epsilon, find_epsilon(high_margin * _SAFETY_FACTOR))
            self.epsilon = min(epsilon, self._max_epsilon)


class AccuracyReport(msgspec.Struct, frozen=True, kw_only=True):
    """What execute_run did to reach a relative margin. Margins are by column, and cover only noise.

    A margin is infinite if noise hides too many of the values.
    """

    targets: dict[str, float]
    relative_margins: dict[str, float]
    # The probe, and then each refinement.
    run_ids: list[str]
    stop_reason: StopReason
    # An estimate of the least relative margin that is affordable now.
    best_margin: float
    # What limits the cost, or why a refinement did not finish.
    cause: str
    # What all of run_ids took of each hospital's budget.
    charges: dict[str, Decimal] = {}

    @property
    def is_met(self) -> bool:
        """Whether every column is within its target."""
        return self.stop_reason == "met"

    def describe_outcome(self) -> str:
        """Return the sentences that go with the result."""
        margins = ", ".join(
            f"{_format_share(self.relative_margins.get(name, 0))} for {name} "
            f"(target {_format_share(target)})"
            for name, target in self.targets.items()
        )
        best_margin = _format_share(self.best_margin)
        explanation = {
            "met": "",
            "unaffordable": f" The cost is limited by {self.cause}"
            + (f", which allows about {best_margin}." if self.best_margin < math.inf else "."),
            "no_progress": " Less noise did not help, as with wide bins or rounded values.",
            "interrupted": f" A refinement did not finish: {self.cause}",
        }[self.stop_reason]
        return (
            f"The relative noise margin was {'met' if self.is_met else 'NOT met'} after "
            f"{format_count(len(self.run_ids), 'run')}. In groups with {COVERED_SHARE:.0%} of the "
            f"total, it is {margins}.{explanation}"
        )


def _format_share(share: float) -> str:
    return f"±{100 * share:.3g}%" if share < math.inf else "too wide to measure"
