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
    charge: Decimal
    uncapped_charge: Decimal
    other_approval_count: int
    other_charge: Decimal

    @property
    def needs_confirmation(self) -> bool:
        """Whether the requests could take over a tenth of what is left."""
        return self.charge > self.spending.budget.remaining * _CONFIRMED_SHARE

    def list_remarks(self, today: datetime.date) -> list[str]:
        """Return the sentences that put charge in context."""
        remarks = []
        if self.charge < self.uncapped_charge:
            remarks.append(f"Without the caps it would be {format_amount(self.uncapped_charge)}.")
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
    return ApprovalPreview(
        spending=spending,
        charge=compute_max_charge(spending, requests),
        uncapped_charge=sum((_compute_uncapped_charge(spending, r) for r in requests), Decimal(0)),
        other_approval_count=len(others),
        other_charge=compute_max_charge(spending, others),
    )


def _compute_uncapped_charge(spending: Spending, runs: UnusedRuns) -> Decimal:
    """Return what runs cost if no cap or budget stops them."""
    if runs.is_library:
        return spending.budget.remaining
    release = runs.document.release if runs.document else None
    return spending.budget.compute_charge(runs.epsilon, runs.run_count, release)


def compute_max_charge(spending: Spending, requests: Iterable[UnusedRuns]) -> Decimal:
    """Return an upper bound on what requests can spend this year within the caps."""
    budget = spending.budget
    charges: dict[frozenset[str], Decimal] = collections.defaultdict(Decimal)
    # A year has 100,000 approvals without their document, but far fewer different charges.
    compute_charge = functools.cache(budget.compute_charge)
    for runs in requests:
        if runs.document or runs.is_library:
            charge = _compute_uncapped_charge(spending, runs)
        else:
            charge = compute_charge(runs.epsilon, runs.run_count)
        document = None if runs.is_library else runs.document
        researchers = (document.author, *document.draft.collaborators) if document else ()
        limit = _subtract_spending(budget.request_cap, spending.by_request.get(runs.request_id))
        charges[frozenset(researchers)] += min(charge, limit)
    total = Decimal(0)
    for names, charge in charges.items():
        caps = {name: budget.named_caps.get(name, budget.researcher_cap) for name in names}
        limits = [_subtract_spending(caps[n], spending.by_researcher.get(n)) for n in names]
        total += min(charge, sum(limits, Decimal(0))) if names else charge
    return total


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
