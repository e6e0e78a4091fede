"""Prices all requests of a study together, before anybody is asked to approve one."""

import os
from collections.abc import Mapping
from decimal import Decimal
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from riverbend.client.affordability import RunPricing, has_expired
from riverbend.client.models import build_budget
from riverbend.client.researcher import ResearcherClient
from riverbend.model.epsilon import to_decimal
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import encode
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal, format_count
from riverbend.views.blocks import Block, Section
from riverbend.views.formatting import FormattedNumber, Table, format_amount
from riverbend.views.markup import render_notebook
from riverbend.views.results import describe_exclusion

if TYPE_CHECKING:
    import pandas

    from riverbend.client.estimates import RequestCheck

MAX_REQUEST_COUNT = 100


class StudyCost(msgspec.Struct, frozen=True):
    """What a study takes from one dataset's budget, without reuse."""

    dataset: str
    # Of one run or fit of each request, and that as a share of the year's budget.
    charge: Decimal
    budget_share: float
    # Of every run that the requests' max_runs allow.
    max_charge: Decimal
    remaining: Decimal
    # If one run of each does not fit: the first file that is declined, and the exclusion reason.
    declined_file: str = ""
    reason: str = ""


class StudyCheck(msgspec.Struct, frozen=True):
    """The check of each request by its file's name, and their cost by dataset."""

    requests: "dict[str, RequestCheck]"
    costs: list[StudyCost]

    @property
    def is_affordable(self) -> bool:
        """Whether every dataset can now pay for one run or fit of each request."""
        return not any(cost.reason for cost in self.costs)

    def to_pandas(self) -> "pandas.DataFrame":
        """Return costs as a data frame. This needs the notebook extra."""
        import pandas

        return pandas.DataFrame(map(msgspec.structs.asdict, self.costs))

    def list_blocks(self) -> list[Block]:
        """Return the report that a terminal or a notebook shows."""
        requests = [
            {
                "file": name,
                "title": check.title,
                "datasets": len(check.datasets),
                "epsilon": check.epsilon_per_run,
                "max_runs": check.max_runs,
                "largest_charge": _format_charge(max(cost.charge for cost in check.costs)),
            }
            for name, check in self.requests.items()
        ]
        costs = [
            {
                "dataset": cost.dataset,
                "one_run_of_each": _format_charge(cost.charge),
                "share_of_year": FormattedNumber(f"{cost.budget_share:.2%}"),
                "all_runs": _format_charge(cost.max_charge),
                "budget_left": _format_charge(cost.remaining),
            }
            for cost in self.costs
        ]
        declines = [
            f"{cost.dataset} would decline {cost.declined_file}, after the files before it, as "
            f"{cost.reason}. {describe_exclusion(cost.reason)}"
            for cost in self.costs
            if cost.reason
        ]
        checks = self.requests.items()
        warnings = [f"{name}: {text}" for name, check in checks for text in check.warnings]
        notes = [f"{name}: {text}" for name, check in checks for text in check.estimator_notes]
        return [
            Table(requests, list(requests[0])),
            Table(costs, list(costs[0])),
            Section("The study cannot be paid for now", declines, is_warning=True),
            Section("Warnings", warnings, is_warning=True),
            Section("Notes", notes),
            *(Section(f"Precision of {name}", _list_precision(check)) for name, check in checks),
            "A margin is the 95% noise of one cell, if every dataset contributes.",
        ]

    def _repr_html_(self) -> str:
        return render_notebook("", self.list_blocks())


def _format_charge(amount: Decimal) -> FormattedNumber:
    return FormattedNumber(format_amount(amount))


def _list_precision(check: "RequestCheck") -> list[str]:
    lines = [f"{error.name}: {error.describe_margin()}" for error in check.errors]
    return [*lines, *([check.cohort_size.describe_need()] if check.cohort_size else ())]


def list_request_files(directory: Path) -> list[Path]:
    """Return the TOML files in directory by name, without hidden ones or subdirectories."""
    label = escape_for_terminal(str(directory))
    try:
        paths = [path for path in directory.iterdir() if path.suffix.lower() == ".toml"]
    except OSError as error:
        raise InvalidRequestError(f"cannot list the directory {label}: {error.strerror}") from None
    paths = sorted(path for path in paths if not path.name.startswith(".") and not path.is_dir())
    if not 1 <= len(paths) <= MAX_REQUEST_COUNT:
        raise InvalidRequestError(
            f"{label} has {format_count(len(paths), 'request file')} ending in .toml; a study has "
            f"1 to {MAX_REQUEST_COUNT}"
        )
    return paths


def price_study(budget: BudgetStatus, pricings: Mapping[str, RunPricing]) -> StudyCost:
    """Return the cost of those of pricings that read the dataset of budget, run in their order."""
    charge = max_charge = 0
    declined_file = reason = ""
    current = budget
    for name, pricing in pricings.items():
        if budget.dataset not in pricing.request.draft.datasets:
            continue
        epsilons = pricing.list_epsilons()
        charge += (run_charge := pricing.compute_charge(budget, *epsilons))
        max_charge += run_charge * pricing.request.draft.max_runs
        if reason:
            continue
        # add_debit keeps only its own request's use of the request cap.
        request_usage = {"request": (budget.cap_usage or {}).get("request", {})}
        current = replace(current, cap_usage=dict(current.cap_usage or {}) | request_usage)
        if decline := pricing.find_decline(current, epsilons):
            declined_file, reason = name, decline.reason
        for epsilon in () if reason else epsilons:
            current = pricing.add_debit(current, pricing.compute_debit(current, epsilon))
    summary = build_budget(budget)
    share = float(to_decimal(charge) / summary.limit) if summary.limit else float("inf")
    amounts = to_decimal(charge), share, to_decimal(max_charge), summary.remaining
    return StudyCost(budget.dataset, *amounts, declined_file, reason)


class StudyClient(ResearcherClient):
    """A researcher's calls, with that for a directory of requests."""

    async def check_study(self, directory: str | os.PathLike[str]) -> StudyCheck:
        """Return the cost and expected error of all request files in directory. It spends nothing.

        InvalidRequestError names every file that is invalid.
        """
        checks: dict[str, RequestCheck] = {}
        pricings: dict[str, RunPricing] = {}
        problems = []
        for path in list_request_files(Path(directory).expanduser()):
            try:
                check = checks[path.name] = await self.check_request(path)
            except InvalidRequestError as error:
                problems.append(_describe_problem(path, error))
                continue
            request = check.request
            assert request is not None
            request_id, is_expired = compute_request_id(encode(request)), has_expired(request.draft)
            pricings[path.name] = RunPricing(request_id, request, self.name, is_expired)
        if problems:
            raise InvalidRequestError("\n".join(problems))
        names = sorted({name for c in checks.values() for name in c.datasets})
        budgets = await self._list_budgets(names)
        return StudyCheck(checks, [price_study(budget, pricings) for budget in budgets])


def _describe_problem(path: Path, error: InvalidRequestError) -> str:
    """An error of the file's syntax or keys already names it."""
    return str(error) if path.name in str(error) else f"{escape_for_terminal(str(path))}: {error}"
