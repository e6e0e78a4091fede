"""What the client returns, other than results. Amounts of epsilon are Decimals."""

import datetime
from decimal import Decimal
from fractions import Fraction
from typing import TypeVar

import msgspec

from riverbend.aggregator.description import describe_release
from riverbend.model.epsilon import parse_epsilon, to_decimal
from riverbend.model.release import ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import EncodedParameters
from riverbend.privacy import charges, pacing
from riverbend.privacy.accountant import (
    Accountant,
    compute_cap,
    compute_cost,
    sum_squared_shares,
)
from riverbend.protocol import hub_calls, owner_calls
from riverbend.protocol.budgets import BudgetStatus, Policy, ZcdpMove
from riverbend.protocol.documents import RequestDocument, RunDocument, get_owner
from riverbend.protocol.envelope import check_commitment, read_draws
from riverbend.protocol.publication_ids import parse_data_date
from riverbend.protocol.values import merge_draws
from riverbend.views.blocks import Code, Fields, Section
from riverbend.views.formatting import Table
from riverbend.views.lists import tabulate_records
from riverbend.views.markup import render_notebook
from riverbend.views.requests import list_declarations
from riverbend.views.schemas import tabulate_columns

_EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_UNITS_PER_RHO = 2 * 10**12
Item = TypeVar("Item", bound=msgspec.Struct)


class ModelList(list[Item]):
    """A list that a notebook displays as a table."""

    def _repr_html_(self) -> str:
        return render_notebook("", [tabulate_records(self)])


def convert_time(unix_milliseconds: int) -> datetime.datetime:
    """Return a UTC datetime."""
    return _EPOCH + datetime.timedelta(milliseconds=unix_milliseconds)


class Request(msgspec.Struct, frozen=True, kw_only=True):
    """A request as the hub's log had it when it was read. decisions is keyed by dataset."""

    id: str
    state: hub_calls.RequestState
    title: str
    purpose: str
    author: str
    sql: str
    datasets: list[str]
    epsilon: Decimal
    max_runs: int
    run_count: int
    submitted_at: datetime.datetime
    decisions: dict[str, hub_calls.Decision]
    # Everything that the id covers.
    document: RequestDocument

    def count_approvals(self) -> int:
        """Return the number of approved datasets."""
        return sum(item.state == "approved" for item in self.decisions.values())

    @property
    def is_library(self) -> bool:
        """Whether every researcher may run it. A researcher's run_count is then her own."""
        return bool(self.document.draft.all_researchers)

    @property
    def unknown_decision_count(self) -> int:
        """The number of hospitals that have not reported since the hub may have lost decisions."""
        return sum(item.state == "unknown" for item in self.decisions.values())

    def __repr__(self) -> str:
        return (
            f"Request(id={self.id!r}, title={self.title!r}, state={self.state!r}, "
            f"approvals={self.count_approvals()}/{len(self.datasets)})"
        )

    def _repr_html_(self) -> str:
        names = ("id", "state", "author", "purpose", "epsilon", "max_runs", "run_count")
        fields = {name: getattr(self, name) for name in names}
        decisions = [{"dataset": n, **msgspec.structs.asdict(d)} for n, d in self.decisions.items()]
        blocks = (
            Fields(fields | {"columns_read": self.document.columns_read}),
            Code("SQL", self.sql),
            Section("Declarations", list_declarations(self.document.draft.statistic)),
            Section("Release, under its author's names", describe_release(self.document.release)),
            Table(decisions, list(decisions[0])),
        )
        return render_notebook(self.title, blocks)


def build_request(
    request_id: str, document: RequestDocument, status: hub_calls.RequestStatus
) -> Request:
    """Join a request's document and status."""
    draft = document.draft
    return Request(
        id=request_id,
        state=status.state,
        title=draft.title,
        purpose=draft.purpose,
        author=document.author,
        sql=draft.statistic.sql,
        datasets=list(draft.datasets),
        epsilon=to_decimal(draft.epsilon),
        max_runs=draft.max_runs,
        run_count=status.run_count,
        submitted_at=convert_time(status.submitted_at),
        decisions=status.decisions,
        document=document,
    )


class RequestSummary(msgspec.Struct, frozen=True, kw_only=True):
    """One line of a request list. dataset and decision are those of the caller's hospital."""

    id: str
    title: str
    author: str
    state: hub_calls.RequestState
    epsilon: Decimal
    max_runs: int
    run_count: int
    dataset_count: int
    approval_count: int
    submitted_at: datetime.datetime
    dataset: str | None
    decision: hub_calls.DecisionState | None
    unknown_decision_count: int
    study: str = ""
    ethics_reference: str = ""
    is_library: bool = False
    is_catalog: bool = False


def build_request_summary(row: hub_calls.RequestRow) -> RequestSummary:
    """Convert a row's units."""
    fields = msgspec.structs.asdict(row)
    fields.update(epsilon=to_decimal(row.epsilon), submitted_at=convert_time(row.submitted_at))
    return RequestSummary(**fields)


class Run(msgspec.Struct, frozen=True, kw_only=True):
    """A run as the hub's log had it when it was read."""

    id: str
    request_id: str
    state: hub_calls.RunState
    parameters: EncodedParameters
    datasets: list[str]
    epsilon: Decimal
    deadline_seconds: float
    submitted_at: datetime.datetime
    # The request's title. Only list_runs sets it.
    title: str = ""
    # By owner: "pending", "delivered", or the reason for its exclusion. list_runs leaves it empty.
    owners: dict[str, str] = {}

    def get_exclusions(self) -> dict[str, str]:
        """Return the reason for each excluded owner."""
        progress = ("pending", "delivered")
        return {name: answer for name, answer in self.owners.items() if answer not in progress}

    def list_awaited_owners(self) -> list[str]:
        """Return the owners that have neither delivered nor been excluded."""
        return [name for name, answer in self.owners.items() if answer == "pending"]

    def _repr_html_(self) -> str:
        return render_notebook("", [Fields(msgspec.structs.asdict(self))])


def build_run(
    run_id: str,
    document: RunDocument,
    status: hub_calls.RunStatus | hub_calls.RunRow,
) -> Run:
    """Join a run's document and status."""
    title, owners = "", {}
    if isinstance(status, hub_calls.RunRow):
        title = status.title
    else:
        owners = dict(zip(map(get_owner, document.datasets), status.answers, strict=True))
    return Run(
        id=run_id,
        request_id=document.request_id,
        state=status.state,
        parameters=document.parameters,
        datasets=list(document.datasets),
        epsilon=to_decimal(document.epsilon),
        deadline_seconds=document.deadline_milliseconds / 1000,
        submitted_at=convert_time(status.admitted_at),
        title=title,
        owners=owners,
    )


class Budget(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """A dataset's budget in one year. Under zCDP, amounts are charges, not privacy losses."""

    dataset: str
    year: int
    accountant: Accountant
    limit: Decimal
    # spent includes held.
    spent: Decimal
    held: Decimal
    # Voided, but not available again, because the refused envelopes may have left.
    reserved: Decimal = Decimal(0)
    # Neither spent nor available: researchers may have read these partials before a restore.
    unresolved: Decimal = Decimal(0)
    remaining: Decimal
    # The escrow window: the most epsilon in envelopes that are on their way.
    escrow_allowance: Decimal
    # Whether escrow_allowance follows limit, because the policy sets none.
    has_default_allowance: bool = False
    # held plus reserved plus unresolved.
    escrow_used: Decimal
    # reserved plus unresolved is at least a twentieth of limit.
    is_escrow_low: bool
    request_cap: Decimal | None
    researcher_cap: Decimal | None
    # The most that one researcher may spend on all requests with collaborators = "all".
    library_cap: Decimal
    has_default_library_cap: bool = False
    # By researcher, in place of researcher_cap.
    named_caps: dict[str, Decimal]
    # What was spent and what remained when the year moved to zCDP, if it did after a debit.
    spent_at_move: Decimal | None = None
    remaining_at_move: Decimal | None = None
    held_at_move: Decimal | None = None
    # For the expected_version of set_policy. Empty in list_datasets, and unless year is open.
    policy_version: str = ""
    # Under zCDP, the rho that further runs may take.
    remaining_rho: Decimal | None = None
    # False if a restore of the hospital could still undo a debit or policy that this shows.
    is_confirmed: bool = True
    # True if runs are declined until a data owner calls confirm_budget.
    needs_confirmation: bool = False
    # The share of the budget that unlocks day by day, for requests with paced = true.
    paced_share: Decimal = Decimal(0)
    # The part of remaining that only those can spend, what is unlocked of it, and the most that
    # one of their runs can be charged now. All are 0 without a paced share.
    paced_remaining: Decimal = Decimal(0)
    paced_balance: Decimal = Decimal(0)
    paced_run_limit: Decimal = Decimal(0)

    @property
    def unpaced_remaining(self) -> Decimal:
        """The part of remaining that requests without paced = true can spend."""
        return max(self.remaining - self.paced_remaining, Decimal(0))

    def compute_charge(
        self, epsilon: Decimal, run_count: int = 1, release: ReleaseSpec | None = None
    ) -> Decimal:
        """Return how much of limit run_count runs at epsilon take; without release, at most."""
        cost = self._compute_cost(self._build_policy(), epsilon, release) * run_count
        if self.remaining_rho is not None:
            limit, remaining = (
                parse_epsilon(n, allow_zero=True) for n in (self.limit, self.remaining)
            )
            remaining_rho = int(self.remaining_rho * _UNITS_PER_RHO)
            cost = charges.compute_zcdp_charge(limit, remaining, remaining_rho, cost)
        return to_decimal(cost)

    def count_runs(
        self,
        epsilon: Decimal,
        release: ReleaseSpec | None = None,
        accountant: Accountant | None = None,
    ) -> int:
        """Return how many unpaced runs at epsilon fit, if accountant were chosen now."""
        policy = self._build_policy()
        remaining = parse_epsilon(self.remaining, allow_zero=True)
        if accountant and accountant != self.accountant:
            policy = Policy(remaining, accountant)
            remaining = compute_cap(policy)
        elif self.remaining_rho is not None and remaining:
            remaining = int(self.remaining_rho * _UNITS_PER_RHO)
        if self.paced_remaining and self.remaining:
            remaining = int(remaining * Fraction(self.unpaced_remaining) / Fraction(self.remaining))
        return remaining // self._compute_cost(policy, epsilon, release)

    @staticmethod
    def _compute_cost(policy: Policy, epsilon: Decimal, release: ReleaseSpec | None) -> int:
        """Return a run's epsilon under basic, and its rho under zCDP."""
        cost = compute_cost(policy, parse_epsilon(epsilon), _sum_shares(release))
        return charges.convert_to_rho(cost, policy.zcdp_move or None)

    def _build_policy(self) -> Policy:
        amounts = (self.limit, self.spent_at_move, self.remaining_at_move, self.held_at_move)
        limit, spent, remaining, held = (
            parse_epsilon(item or 0, allow_zero=True) for item in amounts
        )
        move = ZcdpMove(spent, remaining, held) if remaining else msgspec.UNSET
        return Policy(limit, self.accountant, zcdp_move=move)

    def __eq__(self, other: object) -> bool:
        """Ignore policy_version, which an export and the hub's report lack."""
        return (
            isinstance(other, Budget)
            and self.get_displayed_fields() == other.get_displayed_fields()
        )

    def __ne__(self, other: object) -> bool:
        return not self == other

    def get_displayed_fields(self) -> dict[str, object]:
        """Return the fields that commands and notebooks show."""
        fields = msgspec.structs.asdict(self)
        del fields["policy_version"], fields["has_default_allowance"]
        del fields["has_default_library_cap"]
        return fields

    def _repr_html_(self) -> str:
        return render_notebook("", [Fields(self.get_displayed_fields())])


def _sum_shares(release: ReleaseSpec | None) -> Fraction | int:
    return sum_squared_shares(release) if release else 1


def build_budget(status: BudgetStatus) -> Budget:
    """Convert a budget's units."""
    policy = status.policy
    limit, spent = to_decimal(policy.budget), to_decimal(status.spent)
    total, remaining_rho = charges.add_reserve(status), None
    reserved = to_decimal(total.spent - status.spent)
    if policy.accountant == "zcdp":
        remaining_rho = Decimal(max(charges.compute_remaining_rho(total), 0)) / _UNITS_PER_RHO
    return Budget(
        dataset=status.dataset,
        year=status.year,
        accountant=policy.accountant,
        limit=limit,
        spent=spent,
        held=to_decimal(status.held),
        reserved=to_decimal(total.spent - status.spent - status.unresolved),
        unresolved=to_decimal(status.unresolved),
        remaining=max(limit - spent - reserved, Decimal(0)),
        escrow_allowance=to_decimal(policy.get_escrow_window()),
        has_default_allowance=policy.escrow_allowance is None,
        escrow_used=to_decimal(status.held + status.reserved),
        is_escrow_low=charges.is_reserve_high(status),
        request_cap=None if policy.request_cap is None else to_decimal(policy.request_cap),
        researcher_cap=None if policy.researcher_cap is None else to_decimal(policy.researcher_cap),
        library_cap=to_decimal(policy.get_library_cap()),
        has_default_library_cap=policy.library_cap is msgspec.UNSET,
        spent_at_move=to_decimal(policy.zcdp_move.spent) if policy.zcdp_move else None,
        remaining_at_move=to_decimal(policy.zcdp_move.remaining) if policy.zcdp_move else None,
        held_at_move=to_decimal(policy.zcdp_move.held) if policy.zcdp_move else None,
        named_caps={name: to_decimal(cap) for name, cap in (policy.named_caps or {}).items()},
        policy_version=status.policy_version,
        remaining_rho=remaining_rho,
        is_confirmed=status.is_confirmed,
        needs_confirmation=status.needs_confirmation,
        paced_share=to_decimal(policy.paced_share or 0),
        paced_remaining=to_decimal(pacing.compute_paced_remaining(status)),
        paced_balance=to_decimal(pacing.compute_balance(status)),
        paced_run_limit=to_decimal(pacing.compute_run_limit(status)),
    )


class Dataset(msgspec.Struct, frozen=True, kw_only=True):
    """A dataset, with the budget that its owner last reported to the hub."""

    name: str
    owner: str
    schema: Schema
    budget: Budget
    # The last day that its rows cover, if its operator has stated one.
    data_date: datetime.date | None = None

    def _repr_html_(self) -> str:
        return render_notebook("", [tabulate_records([self]), tabulate_columns(self.schema)])


def build_dataset(status: hub_calls.DatasetStatus) -> Dataset:
    """Convert a dataset's units."""
    name = status.budget.dataset
    budget = build_budget(status.budget)
    return Dataset(
        name=name,
        owner=get_owner(name),
        schema=status.schema,
        budget=budget,
        data_date=parse_data_date(status.publication_id),
    )


class Debit(msgspec.Struct, frozen=True, kw_only=True):
    """One debit. partial is None unless the hub has accepted it, and if a restore lost it."""

    position: int
    run_id: str
    request_id: str
    researcher: str
    parameters: EncodedParameters
    year: int
    epsilon: Decimal
    state: owner_calls.DebitState
    recorded_at: datetime.datetime
    partial: list[int] | None
    # Sent with partial since 0.3: the patients whom engine errors left out, plus noise.
    noised_omitted_count: int | None = None
    # False if a restore of the hospital could still undo the debit, or its state.
    is_confirmed: bool = True
    # Always True: every envelope travels with its claim.
    is_escrow: bool = True
    # What it takes from the budget while it is held or settled.
    charge: Decimal = Decimal(0)
    # The runs whose released values partial repeats. epsilon covers only new noise, and may be 0.
    reused_run_ids: tuple[str, ...] = ()
    # The voided run whose reserved charge and values this one took over.
    reserved_run_id: str | None = None
    # The epsilon at which one run would be as precise as partial.
    partial_epsilon: Decimal | None = None


def build_debit(row: owner_calls.DebitRow) -> Debit:
    """Convert a debit's units, and unpack its values."""
    hold, draw = row.hold, None
    if row.plaintext:
        check_commitment(row.plaintext, hold.commitment)
        draw = merge_draws(read_draws(row.plaintext, hold.run_id, hold.epsilon))
    return Debit(
        position=row.position,
        run_id=hold.run_id,
        request_id=hold.request_id,
        researcher=hold.researcher,
        parameters=hold.parameters,
        year=hold.year,
        epsilon=to_decimal(hold.epsilon),
        state=row.state,
        is_confirmed=row.is_confirmed,
        recorded_at=convert_time(row.recorded_at),
        partial=draw.values if draw else None,
        noised_omitted_count=draw.omitted_count if draw else None,
        charge=to_decimal(hold.charge),
        reused_run_ids=hold.options.reused_run_ids,
        reserved_run_id=hold.options.reserved_run_id or None,
        partial_epsilon=to_decimal(draw.epsilon) if draw else None,
    )


class Spending(msgspec.Struct, frozen=True, kw_only=True):
    """What was spent of a budget, by UTC day in ISO form, by researcher and by request id."""

    budget: Budget
    debit_count: int
    by_day: dict[str, Decimal]
    by_researcher: dict[str, Decimal]
    by_request: dict[str, Decimal]
    # How many runs used stored values, and how much more they would otherwise have been charged.
    reuse_count: int = 0
    saved_by_reuse: Decimal = Decimal(0)
    # The part of by_day that was taken from the paced share.
    paced_by_day: dict[str, Decimal] = {}
    # budget in the hospital's units, for client/affordability.py.
    status: BudgetStatus

    def _repr_html_(self) -> str:
        tables = [
            Table([{scope: key, "spent": total} for key, total in totals.items()], [scope, "spent"])
            for scope, totals in (("day", self.by_day), ("researcher", self.by_researcher))
        ]
        return render_notebook("", [Fields(self.budget.get_displayed_fields()), *tables])


def build_spending(rows: owner_calls.SpendingRows) -> Spending:
    """Convert the units of each total."""
    totals = {
        name: {key: to_decimal(cost) for key, cost in getattr(rows, name).items()}
        for name in ("by_day", "by_researcher", "by_request", "paced_by_day")
    }
    return Spending(
        budget=build_budget(rows.budget),
        status=rows.budget,
        debit_count=rows.budget.debit_count,
        reuse_count=rows.reuse.get("debit_count", 0),
        saved_by_reuse=to_decimal(rows.reuse.get("saved_charge", 0)),
        **totals,
    )
