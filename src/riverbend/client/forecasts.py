"""What approvals can still spend of a budget, and when it runs out."""

import collections
import datetime
import functools
import itertools
from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.client.affordability import RunPricing, compute_available
from riverbend.client.affordability import get_utc_date as get_utc_date
from riverbend.client.models import Budget, Debit, Request, RequestSummary, Spending, build_budget
from riverbend.model.design import FIT_ID, split_epsilon
from riverbend.model.epsilon import to_decimal
from riverbend.privacy.accountant import move_to_zcdp
from riverbend.privacy.pacing import compute_run_limit
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.fits import get_round_number
from riverbend.protocol.hub_calls import ApprovalRow
from riverbend.system.text import format_count
from riverbend.views.formatting import format_amount

RATE_DAY_COUNT = 30
_CONFIRMED_SHARE = Decimal("0.1")
_NO_CAP = Decimal("Infinity")


class UnusedRuns(NamedTuple):
    """The runs that a request has left. Without its document, only the request cap limits them."""

    request_id: str
    epsilon: Decimal
    run_count: int
    document: RequestDocument | None
    # Any number of researchers may run it, so only a cap or the budget limits its runs.
    is_library: bool = False
    # The epsilon, in units of 1e-9, of each round that its started fits have not been charged.
    open_epsilons: Sequence[int] = ()
    is_expired: bool = False
    # As in ApprovalRow.
    request_count: int = 1


class BudgetPart(NamedTuple):
    """The most that some requests can take from the paced share of a budget, or from the rest."""

    is_paced: bool
    charge: Decimal
    available: Decimal


class ApprovalPreview(NamedTuple):
    """The most that some requests can take from one budget, beside the other approved ones."""

    spending: Spending
    charge: Decimal
    uncapped_charge: Decimal
    other_approval_count: int
    other_charge: Decimal
    # The parts of the budget that the requests can use.
    parts: Sequence[BudgetPart]
    # Whether some request has a run left, which a later policy or year may pay for.
    has_runs: bool
    # Whether any number of researchers can run some request, in this year and in later ones.
    is_unbounded: bool
    # Whether a full run of some paced request costs more than one run may take today.
    exceeds_run_limit: bool
    # Whether a cap lowers charge, and some request can still run once that cap has renewed.
    outlasts_caps: bool = False

    @property
    def available(self) -> Decimal:
        """What is left of the parts of the budget that the requests can use."""
        return sum((part.available for part in self.parts), Decimal(0))

    @property
    def is_excessive(self) -> bool:
        """Whether the requests could ask for more than is left for them."""
        return any(part.charge > part.available for part in self.parts)

    @property
    def needs_confirmation(self) -> bool:
        """Whether the requests could take over a tenth of what is left for them."""
        is_costly = any(part.charge > part.available * _CONFIRMED_SHARE for part in self.parts)
        return is_costly or (self.is_unbounded and not self.available)

    def describe_available(self) -> str:
        """Return the phrase that follows charge, such as "of the 9.9 left in 2027"."""
        budget, scope = self.spending.budget, ""
        if budget.paced_share and len(self.parts) == 1:
            scope = f" to {'paced' if self.parts[0].is_paced else 'unpaced'} requests"
        return f"of the {format_amount(self.available)} left{scope} in {budget.year}"

    def list_remarks(self, today: datetime.date) -> list[str]:
        """Return the sentences that put charge in context."""
        remarks, budget = [], self.spending.budget
        if self.is_unbounded:
            remarks.append(
                "A request that is open to all has no last run, so it can also take from later "
                f"budgets. The library cap is {format_amount(budget.library_cap)} a year for each "
                "researcher."
            )
        if self.exceeds_run_limit:
            remarks.append(
                f"One paced run may take {format_amount(budget.paced_run_limit)} today, so a run "
                "at the request's full epsilon would be declined."
            )
        if self.charge < self.uncapped_charge:
            remarks.append(f"Without the caps it would be {format_amount(self.uncapped_charge)}.")
        if self.outlasts_caps and not self.is_unbounded:
            remarks.append("The caps renew each year, so it can cost more in later years.")
        if self.spending.budget.accountant == "zcdp":
            remarks.append(
                "Under zCDP a run's charge grows with the square of its epsilon, so this is not "
                "epsilon times the number of runs."
            )
        approvals = format_count(self.other_approval_count, "earlier approval")
        remarks.append(
            f"{approvals} can still spend up to {format_amount(self.other_charge)}."
            if self.other_approval_count
            else "No earlier approval can still spend."
        )
        return [*remarks, describe_forecast(self.spending, today)]


def get_unused_runs(
    request: Request | RequestSummary,
    document: RequestDocument | None = None,
    approval: ApprovalRow | None = None,
) -> UnusedRuns:
    """Return the runs that request has left. Only its approval also counts the open ones."""
    run_count = approval.unused_run_count if approval else request.max_runs - request.run_count
    return UnusedRuns(request.id, request.epsilon, run_count, document, request.is_library)


def list_approved_runs(
    approvals: Sequence[ApprovalRow], documents: Sequence[RequestDocument]
) -> list[UnusedRuns]:
    """Return the runs that each of approvals has left. documents has those of the first ones."""
    convert_epsilon = functools.cache(to_decimal)
    # With its document, a request's debits tell what its open fits lack.
    return [
        UnusedRuns(
            row.id,
            convert_epsilon(row.epsilon),
            row.unused_run_count + (0 if document else row.open_fit_count),
            document,
            row.is_library,
            request_count=row.request_count,
        )
        for row, document in itertools.zip_longest(approvals, documents)
    ]


def list_open_epsilons(document: RequestDocument, debits: Iterable[Debit]) -> list[int]:
    """Return the epsilon of each round that follows the last debited one of its fit."""
    last_rounds: dict[tuple[str, str], int] = collections.defaultdict(int)
    for debit in debits:
        key = debit.researcher, str(debit.parameters.get(FIT_ID))
        number = get_round_number(debit.parameters)
        # The retry of a later round can replace a refunded debit.
        is_replaceable = number > 1 and debit.state == "voided"
        last_rounds[key] = max(last_rounds[key], number - is_replaceable)
    epsilons = split_epsilon(document.draft.statistic, document.draft.epsilon)
    return [epsilon for number in last_rounds.values() for epsilon in epsilons[number:]]


class _Demand(NamedTuple):
    """What one request can ask of a budget this year."""

    uncapped_charge: Decimal
    # Within the caps of the request, but not those of its researchers.
    charge: Decimal
    # Empty if anyone may run it, or if its document is not known.
    researchers: frozenset[str] = frozenset()
    is_paced: bool = False
    is_library: bool = False
    has_runs: bool = True
    exceeds_run_limit: bool = False
    request_count: int = 1


def _list_demands(spending: Spending, requests: Iterable[UnusedRuns]) -> list[_Demand]:
    budget, demands = spending.budget, []
    # Many approvals without their document have equal charges.
    compute_charge = functools.cache(budget.compute_charge)
    for runs in requests:
        if runs.document:
            demand = _price_request(spending.status, runs, runs.document)
        else:
            charge = compute_charge(runs.epsilon) * runs.run_count
            charge = budget.remaining if runs.is_library else charge
            demand = _Demand(
                charge, charge, is_library=runs.is_library, request_count=runs.request_count
            )
        # The other requests of a shared row may have spent nothing.
        spent = spending.by_request.get(runs.request_id) if runs.request_count == 1 else None
        limit = _subtract_spending(budget.request_cap, spent)
        limit = Decimal(0) if runs.is_library and not budget.library_cap else limit
        demands.append(demand._replace(charge=limit) if limit < demand.charge else demand)
    return demands


def _price_request(budget: BudgetStatus, runs: UnusedRuns, document: RequestDocument) -> _Demand:
    pricing = RunPricing(runs.request_id, document, document.author)
    is_paced, epsilons = pricing.is_paced(budget), pricing.list_epsilons()
    if runs.is_expired or not (runs.is_library or runs.run_count or runs.open_epsilons):
        return _Demand(Decimal(0), Decimal(0), is_paced=is_paced, has_runs=False)
    charge = runs.run_count * pricing.compute_charge(budget, *epsilons)
    charge += pricing.compute_charge(budget, *runs.open_epsilons)
    researchers = frozenset((document.author, *document.draft.collaborators))
    if runs.is_library:
        charge, researchers = compute_available(budget, is_paced), frozenset()
    is_too_large = pricing.compute_charge(budget, max(epsilons)) > compute_run_limit(budget)
    amount = to_decimal(charge)
    return _Demand(
        amount, amount, researchers, is_paced, runs.is_library, True, is_paced and is_too_large
    )


def _add_demands(spending: Spending, demands: Sequence[_Demand]) -> Decimal:
    """Return an upper bound on what demands can spend this year within the caps."""
    budget = spending.budget
    charges: dict[frozenset[str], Decimal] = collections.defaultdict(Decimal)
    library_charge = Decimal(0)
    for demand in demands:
        if demand.is_library:
            library_charge += demand.charge * demand.request_count
        else:
            charges[demand.researchers] += demand.charge * demand.request_count
    total = Decimal(0)
    for names, charge in charges.items():
        caps = {name: budget.named_caps.get(name, budget.researcher_cap) for name in names}
        limits = [_subtract_spending(caps[n], spending.by_researcher.get(n)) for n in names]
        total += min(charge, sum(limits, Decimal(0))) if names else charge
    # Requests that are open to all can take what is left, but only once.
    available = _get_available(spending, demands) if library_charge else Decimal(0)
    return max(total, min(total + library_charge, available))


def _get_available(spending: Spending, demands: Sequence[_Demand]) -> Decimal:
    """A request without its document may use either part of the budget."""
    if any(
        item.is_library and item.uncapped_charge == spending.budget.remaining for item in demands
    ):
        return spending.budget.remaining
    parts = {demand.is_paced for demand in demands}
    return to_decimal(sum(compute_available(spending.status, is_paced) for is_paced in parts))


def build_preview(
    spending: Spending, requests: Sequence[UnusedRuns], others: Sequence[UnusedRuns]
) -> ApprovalPreview:
    """Return the preview of approving requests, beside others that are approved already."""
    demands = _list_demands(spending, requests)
    other_demands = [demand for demand in _list_demands(spending, others) if demand.has_runs]
    parts = [
        BudgetPart(
            is_paced,
            _add_demands(spending, [item for item in demands if item.is_paced == is_paced]),
            to_decimal(compute_available(spending.status, is_paced)),
        )
        for is_paced in sorted({demand.is_paced for demand in demands})
    ]
    uncapped = [
        item._replace(charge=item.uncapped_charge, researchers=frozenset()) for item in demands
    ]
    charge, uncapped_charge = _add_demands(spending, demands), _add_demands(spending, uncapped)
    last_days = [runs.document and runs.document.draft.expires_on for runs in requests]
    has_later_year = any(not day or day.year > spending.budget.year for day in last_days)
    return ApprovalPreview(
        spending=spending,
        charge=charge,
        uncapped_charge=uncapped_charge,
        outlasts_caps=charge < uncapped_charge and has_later_year,
        other_approval_count=sum(demand.request_count for demand in other_demands),
        other_charge=_add_demands(spending, other_demands),
        parts=parts,
        has_runs=any(demand.has_runs for demand in demands),
        is_unbounded=any(demand.is_library for demand in demands),
        exceeds_run_limit=any(demand.exceeds_run_limit for demand in demands),
    )


class CostIncrease(NamedTuple):
    """The most that an approved request can still cost this year, now and after a policy change."""

    runs: UnusedRuns
    charge: Decimal
    later_charge: Decimal


def list_zcdp_increases(spending: Spending, requests: Sequence[UnusedRuns]) -> list[CostIncrease]:
    """Return those of requests that a move to zCDP would make costlier, the costliest first."""
    status = spending.status
    policy = status.policy.apply_changes({"accountant": "zcdp"})
    if status.debit_count:
        policy = move_to_zcdp(policy, status.spent, status.held)
    moved_status = replace(status, policy=policy)
    moved = replace(spending, status=moved_status, budget=build_budget(moved_status))
    demands = (_list_demands(item, requests) for item in (spending, moved))
    increases = [
        CostIncrease(runs, now.charge, later.charge)
        for runs, now, later in zip(requests, *demands, strict=True)
        if later.charge > now.charge and not runs.is_library
    ]
    return sorted(increases, key=lambda item: -item.later_charge)


def _subtract_spending(cap: Decimal | None, spent: Decimal | None) -> Decimal:
    return _NO_CAP if cap is None else max(cap - (spent or 0), Decimal(0))


def compute_daily_rate(spending: Spending, today: datetime.date) -> Decimal:
    """Return the mean unpaced spending per day, over RATE_DAY_COUNT days or since its start."""
    by_age = {
        (today - datetime.date.fromisoformat(day)).days: amount - spending.paced_by_day.get(day, 0)
        for day, amount in spending.by_day.items()
    }
    day_count = min(max([0, *by_age]) + 1, RATE_DAY_COUNT)
    return sum((by_age[age] for age in by_age if age < day_count), Decimal(0)) / day_count


def describe_forecast(spending: Spending, today: datetime.date) -> str:
    """Return a sentence on when the budget runs out at the present rate."""
    budget, rate = spending.budget, compute_daily_rate(spending, today)
    if today.year > budget.year:
        return f"The budget year {budget.year} has ended."
    if not budget.remaining:
        return f"The budget has run out, until 1 January {budget.year + 1}."
    if not budget.paced_share:
        return _describe_exhaustion(budget, "budget", rate, today)
    return (
        f"The {format_amount(budget.paced_remaining)} that is left for paced requests unlocks day "
        f"by day, so it lasts through {budget.year}. "
    ) + _describe_exhaustion(budget, "unpaced budget", rate, today)


def _describe_exhaustion(budget: Budget, subject: str, rate: Decimal, today: datetime.date) -> str:
    if not budget.unpaced_remaining:
        return "Nothing is left for other requests."
    if not rate:
        return f"Nothing of this {subject} was spent in the last {RATE_DAY_COUNT} days."
    prefix = f"At the present rate of {format_amount(rate)} a day, the {subject}"
    day_count = int(budget.unpaced_remaining / rate)
    if day_count > count_days_left(today):
        return f"{prefix} lasts to the end of {budget.year}."
    day = today + datetime.timedelta(day_count)
    return f"{prefix} runs out on {day.day} {day:%B %Y}."


def count_days_left(today: datetime.date) -> int:
    """Return the number of days of the year after today."""
    return (today.replace(month=12, day=31) - today).days
