"""What approvals can still spend of a budget, and when it runs out."""

import collections
import datetime
import functools
import itertools
from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import NamedTuple

from riverbend.client.models import Budget, Request, RequestSummary, Spending
from riverbend.model.epsilon import to_decimal
from riverbend.protocol.documents import RequestDocument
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


class ApprovalPreview(NamedTuple):
    """The most that some requests can take from one budget, beside the other approved ones."""

    spending: Spending
    # Within the caps and spendable.
    charge: Decimal
    # The part of the remaining budget that these requests can spend.
    spendable: Decimal
    # The price of all runs, other than those of library requests.
    uncapped_charge: Decimal
    library_count: int
    # The most that one researcher can spend on the library requests.
    library_charge: Decimal
    # The most that all researchers can spend on them.
    total_library_charge: Decimal
    # The largest price of one run of a paced request.
    paced_run_charge: Decimal
    other_approval_count: int
    other_charge: Decimal
    # "paced" or "unpaced" if the budget has a paced share and the requests are all of that kind.
    budget_part: str

    @property
    def needs_confirmation(self) -> bool:
        """Whether the requests could take over a tenth of what is left for them."""
        return self.charge > self.spendable * _CONFIRMED_SHARE or not self.spendable

    def describe_spendable(self) -> str:
        """Return a text such as "the 3 left in 2027 for unpaced requests"."""
        suffix = f" for {self.budget_part} requests" if self.budget_part else ""
        return f"the {format_amount(self.spendable)} left in {self.spending.budget.year}{suffix}"

    def list_remarks(self, today: datetime.date) -> list[str]:
        """Return the sentences that put charge in context."""
        remarks, price = [], format_amount(self.uncapped_charge)
        if self.library_count:
            subject = format_count(self.library_count, "library request").removeprefix("1 ")
            remarks.append(
                f"One researcher can spend up to {format_amount(self.library_charge)} on the "
                f"{subject}, and all researchers together up to "
                f"{format_amount(self.total_library_charge)}."
            )
            if self.uncapped_charge:
                remarks.append(f"All runs of the other requests would cost {price}.")
        elif self.charge < self.uncapped_charge:
            limit = "a cap is reached" if self.charge < self.spendable else "nothing is left"
            remarks.append(f"All runs would cost {price}, but they stop once {limit}.")
        remarks += self.spending.budget.list_pace_notices(self.paced_run_charge)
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


def get_utc_date() -> datetime.date:
    """Return today's date as the ledger counts days."""
    return datetime.datetime.now(datetime.UTC).date()


def get_unused_runs(
    request: Request | RequestSummary, document: RequestDocument | None = None
) -> UnusedRuns:
    """Return the runs that request has left."""
    run_count = request.max_runs - request.run_count
    return UnusedRuns(request.id, request.epsilon, run_count, document, request.is_library)


def list_approved_runs(
    approvals: Sequence[ApprovalRow], documents: Sequence[RequestDocument]
) -> list[UnusedRuns]:
    """Return the runs that each of approvals has left. documents has those of the first ones."""
    convert_epsilon = functools.cache(to_decimal)
    return [
        UnusedRuns(
            row.id, convert_epsilon(row.epsilon), row.unused_run_count, document, row.is_library
        )
        for row, document in itertools.zip_longest(approvals, documents)
    ]


def build_preview(
    spending: Spending, requests: Sequence[UnusedRuns], others: Sequence[UnusedRuns]
) -> ApprovalPreview:
    """Return the preview of approving requests, beside others that are approved already."""
    budget = spending.budget
    library_requests = [runs for runs in requests if runs.is_library]
    library_price = sum((_compute_price(budget, runs) for runs in library_requests), Decimal(0))
    total_library_charge = _compute_spendable_charge(spending, library_requests)
    largest_cap = max(
        [_subtract_spending(budget.researcher_cap, None), *budget.named_caps.values()]
    )
    paced_run_charges = [
        _compute_price(budget, runs._replace(run_count=1))
        for runs in requests
        if _get_budget_part(budget, runs) == "paced"
    ]
    prices = [_compute_price(budget, runs) for runs in requests if not runs.is_library]
    parts = {_get_budget_part(budget, runs) for runs in requests}
    return ApprovalPreview(
        spending=spending,
        charge=_compute_spendable_charge(spending, requests),
        spendable=compute_spendable(budget, requests),
        uncapped_charge=sum(prices, Decimal(0)),
        library_count=len(library_requests),
        library_charge=min(library_price, budget.library_cap, largest_cap, total_library_charge),
        total_library_charge=total_library_charge,
        paced_run_charge=max(paced_run_charges, default=Decimal(0)),
        other_approval_count=len(others),
        other_charge=_compute_spendable_charge(spending, others),
        budget_part=parts.pop() if len(parts) == 1 else "",
    )


def _get_budget_part(budget: Budget, runs: UnusedRuns) -> str:
    """Return "paced" or "unpaced", or "" if runs may spend all that remains."""
    if not (budget.paced_share and runs.document):
        return ""
    return "paced" if runs.document.draft.paced else "unpaced"


def compute_spendable(budget: Budget, requests: Iterable[UnusedRuns]) -> Decimal:
    """Return the part of the remaining budget that requests can spend together."""
    parts = {_get_budget_part(budget, runs) for runs in requests}
    is_whole = len(parts) != 1 or "" in parts
    return budget.remaining if is_whole else budget.get_spendable("paced" in parts)


def _compute_spendable_charge(spending: Spending, requests: Sequence[UnusedRuns]) -> Decimal:
    """Return compute_max_charge, with each request also limited by its part of the budget."""
    budget = spending.budget
    requests_by_part = collections.defaultdict(list)
    for runs in requests:
        requests_by_part[_get_budget_part(budget, runs)].append(runs)
    charges = (
        min(compute_max_charge(spending, items), compute_spendable(budget, items[:1]))
        for items in requests_by_part.values()
    )
    total = min(sum(charges, Decimal(0)), budget.remaining)
    # One researcher's cap covers both parts.
    return (
        min(total, compute_max_charge(spending, requests)) if len(requests_by_part) > 1 else total
    )


def _compute_price(budget: Budget, runs: UnusedRuns) -> Decimal:
    release = runs.document.release if runs.document else None
    return budget.compute_charge(runs.epsilon, runs.run_count, release)


def compute_max_charge(spending: Spending, requests: Iterable[UnusedRuns]) -> Decimal:
    """Return an upper bound on what requests can spend this year within the caps."""
    budget = spending.budget
    charges: dict[frozenset[str], Decimal] = collections.defaultdict(Decimal)
    # A year has 100,000 approvals without their document, but far fewer different charges.
    compute_charge = functools.cache(budget.compute_charge)
    for runs in requests:
        if runs.is_library:
            charge = compute_spendable(budget, [runs])
        elif runs.document:
            charge = _compute_price(budget, runs)
        else:
            charge = compute_charge(runs.epsilon, runs.run_count)
        document = None if runs.is_library else runs.document
        researchers = (document.author, *document.draft.collaborators) if document else ()
        limit = _subtract_spending(budget.request_cap, spending.by_request.get(runs.request_id))
        charges[frozenset(researchers)] += min(charge, limit)
    return charges.pop(frozenset(), Decimal(0)) + _apply_researcher_caps(spending, charges)


def _apply_researcher_caps(spending: Spending, charges: dict[frozenset[str], Decimal]) -> Decimal:
    """Return an upper bound on the sum of charges, each keyed by the researchers who may pay it."""
    budget = spending.budget
    limits = {
        name: _subtract_spending(
            budget.named_caps.get(name, budget.researcher_cap), spending.by_researcher.get(name)
        )
        for name in frozenset().union(*charges)
    }
    total = Decimal(0)
    by_researcher = dict.fromkeys(limits, Decimal(0))
    for names, charge in charges.items():
        total += min(charge, sum(limits[name] for name in names))
        for name in names:
            by_researcher[name] = min(by_researcher[name] + charge, limits[name])
    # total counts a researcher's cap once for each key that has her.
    return min(total, sum(by_researcher.values(), Decimal(0)))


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
        return f"Nothing of the {subject} was spent in the last {RATE_DAY_COUNT} days."
    prefix = f"At the present rate of {format_amount(rate)} a day, the {subject}"
    day_count = int(budget.unpaced_remaining / rate)
    if day_count > count_days_left(today):
        return f"{prefix} lasts to the end of {budget.year}."
    day = today + datetime.timedelta(day_count)
    return f"{prefix} runs out on {day.day} {day:%B %Y}."


def count_days_left(today: datetime.date) -> int:
    """Return the number of days of the year after today."""
    return (today.replace(month=12, day=31) - today).days
