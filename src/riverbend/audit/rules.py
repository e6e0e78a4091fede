"""A replay of a hospital's ledger that checks each entry against the ones before it.

It shares no state or decision with the hospital's state machine, only the arithmetic of costs.
"""

import collections
import dataclasses
import datetime
import functools
import hashlib
from collections.abc import Iterable
from fractions import Fraction
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from riverbend.audit import reuse
from riverbend.audit.lines import ViolationError, require_condition
from riverbend.audit.reuse import AuditedDebit
from riverbend.model.design import split_epsilon
from riverbend.model.epsilon import format_epsilon
from riverbend.model.statistic import EncodedParameters, ParameterDomain, decode_parameters
from riverbend.privacy import charges, pacing
from riverbend.privacy.accountant import compute_cost, move_to_zcdp, sum_squared_shares
from riverbend.protocol import fits, ledger
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import (
    DecisionDocument,
    RequestDocument,
    compute_request_id,
    compute_run_id,
    get_owner,
)
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.envelope import check_commitment, read_draws
from riverbend.transport.approvals import verify_integration
from riverbend.transport.identity import Verifier

# The states from which a debit may enter each state.
_PREVIOUS_STATES = {
    "settled": ("held", "reserved"),
    "reserved": ("held", "settled"),
    "refunded": ("reserved",),
}


class RunLimits(NamedTuple):
    """What an integrated request allows. The document itself is not kept."""

    researchers: frozenset[str]
    parameters: dict[str, ParameterDomain]
    epsilon: int
    max_runs: int
    value_count: int
    squared_shares: Fraction
    # Empty unless the request is a model.
    round_epsilons: list[int]
    is_paced: bool
    expires_on: datetime.date
    is_library: bool
    is_gaussian: bool
    # No bytes unless the request is shared.
    shared_code_digest: bytes
    reuse_days: int


def read_limits(request: RequestDocument) -> RunLimits:
    """Return what request allows."""
    draft = request.draft
    return RunLimits(
        frozenset((request.author, *draft.collaborators)),
        draft.statistic.parameters,
        draft.epsilon,
        draft.max_runs,
        request.release.value_count,
        sum_squared_shares(request.release),
        split_epsilon(draft.statistic, draft.epsilon) if draft.statistic.model else [],
        bool(draft.paced),
        draft.expires_on or datetime.date.max,
        bool(draft.all_researchers),
        request.release.is_gaussian,
        hashlib.sha256(encode((draft.statistic, request.release))).digest()
        if draft.shared
        else b"",
        draft.reuse_days,
    )


class _DebitTerms(Protocol):
    """The fields that the debits of all releases share."""

    @property
    def run_id(self) -> str: ...
    @property
    def researcher(self) -> str: ...
    @property
    def epsilon(self) -> int: ...
    @property
    def parameters(self) -> EncodedParameters: ...


def check_limits(entry: _DebitTerms, limits: RunLimits, debit_count: int) -> None:
    """Require that the debit_count-th debit of a request stays within limits."""
    run = f"run {entry.run_id}"
    require_condition(
        limits.is_library or entry.researcher in limits.researchers,
        f"{entry.researcher}, who submitted {run}, is not an author or a collaborator",
    )
    require_condition(0 < entry.epsilon <= limits.epsilon, f"{run} exceeds the approved epsilon")
    require_condition(debit_count <= limits.max_runs, f"{run} exceeds the approved max_runs")
    decode_parameters(limits.parameters, entry.parameters)


@dataclasses.dataclass
class _RequestState:
    """A request on one dataset."""

    approval_position: int = 0
    block_position: int = 0
    has_veto: bool = False
    limits: RunLimits | None = None
    # By get_quota_key.
    debit_counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)

    @property
    def is_library(self) -> bool:
        """Whether every researcher may run it."""
        return bool(self.limits and self.limits.is_library)

    def get_quota_key(self, entry: ledger.DebitEntry) -> str:
        """Return a key that is equal for the debits that share a max_runs."""
        return entry.researcher if self.is_library else ""


class MissingValuesError(ViolationError):
    """The debit at position was settled, but its line has no values."""

    def __init__(self, run_id: str, position: int) -> None:
        super().__init__(f"the released values of run {run_id} were removed")
        self.position = position


class UncommittedValuesError(ViolationError):
    """The line of the early debit at position has values that no CommitmentEntry matches."""

    def __init__(self, run_id: str, position: int) -> None:
        super().__init__(f"the values of run {run_id} do not match its commitment")
        self.position = position


class LedgerRules:
    """adopted_ranges are the positions that, by the signed head, came back without their values."""

    def __init__(
        self, verifier: Verifier, hospital: str, adopted_ranges: Iterable[tuple[int, int]] = ()
    ) -> None:
        self._verifier = verifier
        self._hospital = hospital
        self._adopted_ranges = [range(first, last + 1) for first, last in adopted_ranges]
        self._year = self._loss_position = self._loss_year = self._integration_count = 0
        self._day = self._day_index = self._elapsed_until = self._rewound_time = 0
        # The year for which each dataset's budget was confirmed, since the last loss.
        self._confirmed_years: dict[str, int] = {}
        self._data_owners: dict[str, ledger.DataOwnerEntry] = {}
        # The data owners who have not been listed again since the last loss.
        self._doubtful_names: set[str] = set()
        # The position by dataset and publication id.
        self._publications: dict[tuple[str, str], int] = {}
        # By dataset: the id of its last import, and the position of its last exclusion list.
        self._current_publication_ids: dict[str, str] = {}
        self._exclusion_positions: dict[str, int] = {}
        self._request_states = collections.defaultdict[tuple[str, str], _RequestState](
            _RequestState
        )
        self._debits: dict[str, AuditedDebit] = {}
        self._lost_run_ids: set[str] = set()
        self._restated_settled_ids: set[str] = set()
        # By run id: the hash of an early debit's values, until its CommitmentEntry.
        self._expected_commitments: dict[str, bytes] = {}
        # What is spent or reserved of each cap.
        self._spending: collections.Counter[tuple[str, int, str, str]] = collections.Counter()
        self._notes: list[str] = []
        self._budgets: dict[tuple[str, int], BudgetStatus] = {}
        # True from a CheckpointEntry until the first record that is not marked is_recovered.
        self._is_restating = False

    def check_record(self, record: ledger.LedgerRecord, plaintext: bytes | None) -> None:
        """Apply the next record, or raise a RiverbendError with the rule that it breaks."""
        entry = record.get_content()
        self._is_restating &= record.is_recovered
        self._is_restating |= isinstance(entry, ledger.CheckpointEntry)
        if record.is_recovered and not self._is_restating:
            require_condition(self._is_repeatable(entry), "no recovery repeats this kind of entry")
        match entry:
            case ledger.DataOwnerEntry():
                self._data_owners[entry.name] = entry
                self._doubtful_names.discard(entry.name)
            case ledger.PublicationEntry():
                self._publications[entry.dataset, entry.publication_id] = record.position
                self._current_publication_ids[entry.dataset] = entry.publication_id
            case ledger.ExclusionListEntry():
                self._exclusion_positions[entry.dataset] = record.position
            case ledger.YearEntry():
                self._check_year(entry, record.recorded_at)
            case ledger.ClockEntry():
                self._rewound_time += max(self._elapsed_until - entry.elapsed_until, 0)
                self._set_time(self._day, entry.elapsed_until)
            case ledger.DayEntry():
                self._set_time(entry.day, self._elapsed_until)
            case ledger.PolicyEntry():
                self._check_policy(entry, record.is_recovered)
            case ledger.DecisionEntry():
                self._check_decision(entry, record)
            case ledger.VetoEntry():
                state = self._request_states[entry.request_id, entry.dataset]
                # A veto can replace an approval until the integration.
                is_final = state.limits if state.approval_position else state.block_position
                require_condition(
                    self._is_restating or not (is_final or state.has_veto),
                    f"request {entry.request_id} already has a vote",
                )
                state.has_veto = True
                state.block_position = state.block_position or record.position
            case ledger.IntegrationEntry():
                self._check_integration(entry)
            case ledger.DebitEntry():
                self._check_debit(entry, record, plaintext)
            case ledger.CommitmentEntry():
                self._check_commitment(entry, record)
            case ledger.VerdictEntry():
                for name in _PREVIOUS_STATES:
                    for run_id in getattr(entry, name):
                        self._check_verdict(run_id, name)
                if self._is_restating and not self._is_adopted(record):
                    self._restated_settled_ids.update(entry.settled)
            case ledger.LossEntry():
                self._loss_position, self._confirmed_years = record.position, {}
                self._doubtful_names = set(self._data_owners)
                self._loss_year = max(self._loss_year, entry.year, self._year)
                self._notes.append(
                    f"Before position {record.position}, both the hospital and the hub may have "
                    "lost records, and releases with them."
                )
            case ledger.LostRunsEntry():
                self._lost_run_ids.update(entry.run_ids)
            case ledger.LostVerdictsEntry():
                for run_id in entry.run_ids:
                    require_condition(run_id in self._debits, f"run {run_id} has no debit")
                    self._add_to_totals(self._debits[run_id], -1)
                    self._debits[run_id].is_verdict_lost = True
                    self._add_to_totals(self._debits[run_id], 1)
            case ledger.BudgetConfirmationEntry():
                self._check_confirmation(entry)
            case ledger.TotalsEntry(totals=totals):
                require_condition(self._is_restating, "only an upgrade may state a budget's totals")
                self._budgets[totals.dataset, totals.year] = BudgetStatus.convert_totals(totals)

    def _is_repeatable(self, entry: ledger.LedgerEntry) -> bool:
        if isinstance(entry, ledger.DecisionEntry):
            return decode(entry.decision.payload, DecisionDocument).kind != "approve"
        return isinstance(entry, ledger.DebitEntry | ledger.CommitmentEntry) and bool(
            self._loss_position
        )

    def list_budgets(self) -> list[BudgetStatus]:
        """Return the recomputed budget of each dataset and year."""
        return list(self._budgets.values())

    def list_restrictions(self) -> set[str | tuple[str, str]]:
        """Return the run ids with a debit, and the (request id, dataset) pairs with a block."""
        blocks = (key for key, state in self._request_states.items() if state.block_position)
        return {*self._debits, *blocks}

    def list_unconfirmed_run_ids(self) -> set[str]:
        """Return the runs with a debit, except those that this ledger's own upgrade settled."""
        return self._debits.keys() - self._restated_settled_ids

    def count_events(self) -> collections.Counter[str]:
        """Return the number of "integration", "release", "held", "voided" and "recovered"."""
        counts = collections.Counter(integration=self._integration_count)
        for debit in self._debits.values():
            counts["release"] += debit.has_values and debit.state != "held"
            counts["held"] += debit.state == "held"
            counts["voided"] += debit.state in ("reserved", "refunded")
            counts["recovered"] += debit.state == "settled" and not debit.has_values
        return counts

    def list_notes(self) -> list[str]:
        """Return what the replay could check only in part."""
        return self._notes + [
            f"{len(positions):,} entries from position {positions.start} to {positions.stop - 1} "
            "were recovered from receipts after a restore. Their debits may have no values."
            for positions in self._adopted_ranges
        ]

    def _find_budget(self, dataset: str, year: int) -> BudgetStatus | None:
        """A year without a policy of its own continues the previous one."""
        if budget := self._budgets.get((dataset, year)):
            return budget
        years = [key[1] for key in self._budgets if key[0] == dataset and key[1] < year]
        if not years:
            return None
        return pacing.create_budget(dataset, year, self._budgets[dataset, max(years)].policy)

    def _get_budget(self, dataset: str, year: int) -> BudgetStatus:
        if budget := self._find_budget(dataset, year):
            return budget
        raise ViolationError(f"{dataset} had no budget in {year}")

    def _get_listed_key(self, name: str, dataset: str, is_grant: bool = True) -> bytes:
        is_doubtful = is_grant and name in self._doubtful_names
        require_condition(not is_doubtful, f"{name} was not listed again after the loss")
        entry = self._data_owners.get(name)
        if entry and entry.public_key and dataset in (entry.datasets or [dataset]):
            return entry.public_key
        raise ViolationError(f"{name} was not a listed data owner of {dataset}")

    def _check_year(self, entry: ledger.YearEntry, recorded_at: int) -> None:
        may_skip = self._is_restating or not self._year
        if isinstance(entry, ledger.ManualYearEntry):
            may_skip = True
            for dataset, _ in self._budgets:
                self._get_listed_key(entry.author, dataset)
        require_condition(
            entry.year == self._year + 1 or (may_skip and entry.year > self._year),
            f"{entry.year} does not follow {self._year}",
        )
        time = self._elapsed_until
        if not self._year or isinstance(entry, ledger.ManualYearEntry):
            time = min(recorded_at, pacing.get_year_start(entry.year + 1))
        self._year, time = entry.year, max(time, pacing.get_year_start(entry.year))
        self._rewound_time = 0
        self._set_time(max(self._day, time // pacing.MILLISECONDS_PER_DAY), time)

    def _set_time(self, day: int, elapsed_until: int) -> None:
        self._day, self._elapsed_until = day, elapsed_until
        paced_until = elapsed_until + self._rewound_time
        self._day_index = pacing.compute_day_index(self._year, day, paced_until)
        for dataset, _ in list(self._budgets):
            if (budget := self._find_budget(dataset, self._year)) and budget.pace:
                self._budgets[dataset, self._year] = pacing.set_day(budget, self._day_index)

    def _check_policy(self, entry: ledger.PolicyEntry, is_recovered: bool) -> None:
        budget, policy = self._find_budget(entry.dataset, entry.year), entry.policy
        if budget and not is_recovered:
            self._get_listed_key(entry.author, entry.dataset)
            require_condition(entry.year == self._year, f"{entry.year} was not the open year")
            expected = budget.policy if budget.debit_count else policy.clear_move()
            if (expected.accountant, policy.accountant) == ("basic", "zcdp"):
                expected = move_to_zcdp(policy, budget.spent, budget.held)
            require_condition(
                (policy.accountant, policy.zcdp_move) == (expected.accountant, expected.zcdp_move),
                "the accountant changed after the year's first debit, other than by a move to zCDP",
            )
            require_condition(
                charges.is_within_budget(replace(budget, policy=policy)),
                "the budget was set below what was spent",
            )
        elif self._budgets and not is_recovered:
            # An operator sets a dataset's first policy.
            require_condition(not policy.budget, "no data owner gave this further dataset a budget")
        budget = budget or BudgetStatus(entry.dataset, entry.year, policy)
        self._budgets[entry.dataset, entry.year] = pacing.adjust_pace(
            budget, replace(budget, policy=policy), self._day_index
        )

    def _check_confirmation(self, entry: ledger.BudgetConfirmationEntry) -> None:
        self._get_listed_key(entry.author, entry.dataset)
        budget = self._get_budget(entry.dataset, self._year)
        self._budgets[entry.dataset, self._year] = pacing.adjust_pace(
            budget, charges.reduce_remaining(budget, entry.remaining), self._day_index
        )
        self._confirmed_years[entry.dataset] = self._year
        self._notes.append(
            f"{entry.author} stated that {format_epsilon(entry.remaining)} remained of the budget "
            f"of {entry.dataset} in {self._year}."
        )

    def _check_decision(self, entry: ledger.DecisionEntry, record: ledger.LedgerRecord) -> None:
        signer = self._verifier.verify("decision", entry.decision)
        decision = decode(entry.decision.payload, DecisionDocument)
        require_condition(
            signer.name == entry.data_owner
            and signer.group == get_owner(decision.dataset) == self._hospital,
            f"the decision is signed by {signer.name} of {signer.group}",
        )
        # The listing that a repeated decision had may have been replaced since.
        if not record.is_recovered:
            require_condition(
                self._get_listed_key(signer.name, decision.dataset, decision.kind == "approve")
                == signer.public_key,
                f"the decision is not signed with the listed key of {signer.name}",
            )
        state = self._request_states[decision.request_id, decision.dataset]
        if decision.kind == "approve":
            state.approval_position = record.position
        else:
            state.block_position = state.block_position or record.position

    def _check_integration(self, entry: ledger.IntegrationEntry) -> None:
        request = verify_integration(self._verifier, entry)
        request_id, draft = compute_request_id(entry.request.payload), request.draft
        dataset = next((name for name in draft.datasets if get_owner(name) == self._hospital), "")
        state = self._request_states[request_id, dataset]
        require_condition(
            state.approval_position, f"no earlier entry approves request {request_id}"
        )
        state.limits = read_limits(request)
        self._integration_count += 1

    def _check_debit(
        self, entry: ledger.DebitEntry, record: ledger.LedgerRecord, plaintext: bytes | None
    ) -> None:
        if earlier := self._debits.get(entry.run_id):
            raise ViolationError(
                f"run {entry.run_id} already has a debit, at position {earlier.position}"
            )
        is_early = bool(entry.options.inputs_id)
        require_condition(
            not is_early or not (entry.commitment or entry.options.run_epsilon),
            "an early debit has a commitment, or uses another debit",
        )
        is_fixed = is_early or entry.commitment or record.is_recovered
        require_condition(is_fixed, "nothing fixes the values of the debit")
        state = self._request_states[entry.request_id, entry.dataset]
        state.debit_counts[state.get_quota_key(entry)] += fits.is_counted_run(entry.parameters)
        budget = self._get_budget(entry.dataset, entry.year)
        question = reuse.compute_question(
            entry, state.limits.shared_code_digest if state.limits else b""
        )
        # A repeated debit passed its checks in another history.
        if not record.is_recovered:
            self._check_permission(entry, state)
            self._check_sources(entry, question)
            self._check_replaced_import(entry, state)
            self._check_charge(entry, state, budget)
            self._check_pace(entry, state, budget)
            if source := self._debits.get(entry.options.reserved_run_id):
                self._add_to_totals(source, -1)
                source.is_transferred, budget = True, self._get_budget(entry.dataset, entry.year)
        draw_digest = stored_draw = b""
        if plaintext is not None:
            if is_early:
                self._expected_commitments[entry.run_id] = hashlib.sha256(plaintext).digest()
            else:
                check_commitment(plaintext, entry.commitment)
            draws = read_draws(plaintext, entry.run_id, entry.epsilon)
            reuse.check_draws(entry, draws, self._debits)
            draw_digest, value_count = reuse.compute_draw_digest(draws[-1]), len(draws[0].values)
            if entry.epsilon:
                stored_draw = reuse.store_draw(
                    draws[-1], bool(state.limits and state.limits.is_gaussian)
                )
            expected = state.limits.value_count if state.limits else value_count
            require_condition(
                value_count == expected, f"{value_count} values were released, not {expected}"
            )
        flags = (plaintext is not None, self._may_lack_values(record))
        debit = AuditedDebit(
            record.position,
            replace(entry, parameters={}),
            *flags,
            question,
            draw_digest,
            stored_draw,
            day=min(record.recorded_at // pacing.MILLISECONDS_PER_DAY, self._day),
        )
        source = None if record.is_recovered else self._debits.get(entry.options.reserved_run_id)
        debit.is_verdict_lost = bool(source and source.is_verdict_lost)
        self._debits[entry.run_id] = debit
        self._budgets[entry.dataset, entry.year] = replace(
            budget, debit_count=budget.debit_count + 1
        )
        self._add_to_totals(debit, 1)
        if entry.options.is_paced:
            scope = pacing.get_daily_scope(budget)
            self._spending[entry.dataset, entry.year, scope, entry.researcher] += entry.charge
        if entry.charge and not record.is_recovered:
            self._check_totals(entry)

    def _check_commitment(self, entry: ledger.CommitmentEntry, record: ledger.LedgerRecord) -> None:
        debit = self._debits.get(entry.run_id)
        if not debit or debit.entry.commitment or debit.state == "refunded":
            raise ViolationError(f"run {entry.run_id} has no early debit that awaits its values")
        is_pinned = entry.inputs_id == debit.entry.options.inputs_id
        require_condition(is_pinned, f"run {entry.run_id} was debited for other inputs")
        if not record.is_recovered:
            state = self._request_states[debit.entry.request_id, debit.entry.dataset]
            self._check_approval(debit.entry, state)
        if self._expected_commitments.pop(entry.run_id, entry.commitment) != entry.commitment:
            raise UncommittedValuesError(entry.run_id, debit.position)
        debit.entry = replace(debit.entry, commitment=entry.commitment)
        debit.may_lack_values |= self._may_lack_values(record)

    def _may_lack_values(self, record: ledger.LedgerRecord) -> bool:
        return record.is_recovered or self._is_adopted(record)

    def _is_adopted(self, record: ledger.LedgerRecord) -> bool:
        return any(record.position in positions for positions in self._adopted_ranges)

    def find_uncommitted_values(self) -> UncommittedValuesError | None:
        """Return the error for values whose early debit has had no CommitmentEntry, if any."""
        run_id = next(iter(self._expected_commitments), None)
        return UncommittedValuesError(run_id, self._debits[run_id].position) if run_id else None

    def _check_approval(self, entry: ledger.DebitEntry, state: _RequestState) -> None:
        request = f"request {entry.request_id}"
        require_condition(state.limits, f"no earlier entry integrates {request}")
        require_condition(
            not state.block_position,
            f"{request} was rejected or revoked at position {state.block_position}",
        )
        require_condition(
            state.approval_position > self._loss_position,
            f"{request} was not approved again after the loss at position {self._loss_position}",
        )
        confirmed_year = self._confirmed_years.get(entry.dataset, -1)
        require_condition(
            not (self._loss_position and self._find_budget(entry.dataset, self._loss_year))
            or confirmed_year >= min(self._year, self._loss_year),
            f"the budget was not confirmed after the loss at position {self._loss_position}",
        )

    def _check_permission(self, entry: ledger.DebitEntry, state: _RequestState) -> None:
        self._check_approval(entry, state)
        require_condition(
            entry.run_id not in self._lost_run_ids,
            f"run {entry.run_id} may have been answered before a loss",
        )
        require_condition(entry.year == self._year, f"{entry.year} was not the open year")
        require_condition(
            (entry.dataset, entry.publication_id) in self._publications,
            f"snapshot {entry.publication_id} was never published as {entry.dataset}",
        )

    def _check_sources(self, entry: ledger.DebitEntry, question: bytes) -> None:
        states = dict.fromkeys(entry.options.reused_run_ids, "settled")
        if entry.options.reserved_run_id:
            states[entry.options.reserved_run_id] = "reserved"
        is_marked = bool(entry.options.run_epsilon) == bool(states)
        require_condition(is_marked, "run_epsilon must be set exactly if the debit uses another")
        for run_id, state in states.items():
            require_condition(run_id in self._debits, f"the used run {run_id} has no debit")
            source = self._debits[run_id]
            reuse.check_source(source, state, question)
            request = self._request_states[source.entry.request_id, entry.dataset]
            is_approved = request.approval_position > self._loss_position
            require_condition(
                is_approved and not request.block_position,
                f"the debit uses run {run_id}, whose request was no longer approved",
            )

    def _check_replaced_import(self, entry: ledger.DebitEntry, state: _RequestState) -> None:
        """Only reuse_days lets a debit use the values of an import that has been replaced."""
        is_current = entry.publication_id == self._current_publication_ids[entry.dataset]
        if is_current or not entry.options.run_epsilon:
            return
        assert state.limits
        reuse_days, sources = state.limits.reuse_days, entry.options.reused_run_ids
        is_recent = all(self._day - self._debits[key].day < reuse_days for key in sources)
        require_condition(
            reuse_days and is_recent and not entry.epsilon,
            "the debit uses values of a replaced import beyond the request's reuse_days",
        )
        position = self._publications[entry.dataset, entry.publication_id]
        require_condition(
            position > self._exclusion_positions.get(entry.dataset, 0),
            "the debit uses values of a replaced import that precedes an exclusion of patients",
        )

    def _check_round(self, run: ledger.DebitEntry, epsilons: list[int]) -> None:
        compute_id = functools.partial(compute_run_id, run.researcher, run.request_id)
        run_ids = set(map(compute_id, fits.check_round(run.parameters, run.epsilon, epsilons)))
        alternates = filter(None, map(self._debits.get, run_ids - {run.run_id}))
        previous_ids = set(map(compute_id, fits.list_previous_keys(run.parameters)))
        require_condition(
            run.run_id in run_ids
            and all(debit.state == "refunded" for debit in alternates)
            and (not previous_ids or any(run_id in self._debits for run_id in previous_ids)),
            f"run {run.run_id} repeats or skips a round of its fit",
        )

    def _check_charge(
        self, entry: ledger.DebitEntry, state: _RequestState, budget: BudgetStatus
    ) -> None:
        assert state.limits
        run = replace(entry, epsilon=max(entry.epsilon, entry.options.run_epsilon))
        is_accounted = budget.policy.accountant == "zcdp" or not state.limits.is_gaussian
        require_condition(is_accounted, "Gaussian noise was released without the zcdp accountant")
        check_limits(run, state.limits, state.debit_counts[state.get_quota_key(entry)])
        if state.limits.round_epsilons:
            self._check_round(run, state.limits.round_epsilons)
        last_day = (state.limits.expires_on - datetime.date(1970, 1, 1)).days
        require_condition(self._day <= last_day, f"request {entry.request_id} had expired")
        cost = compute_cost(budget.policy, entry.epsilon, state.limits.squared_shares)
        expected = charges.compute_charge(budget, cost) if cost else charges.Charge(0)
        if source := self._debits.get(entry.options.reserved_run_id):
            expected = charges.Charge(source.entry.charge, source.entry.rho)
            terms = {(d.year, d.epsilon, d.options.is_paced) for d in (entry, source.entry)}
            require_condition(len(terms) == 1, "the reserved debit has another epsilon or budget")
        require_condition(
            (entry.charge, entry.rho) == expected,
            f"the charge is {entry.charge} with rho {entry.rho}, and should be {expected.epsilon} "
            f"with rho {expected.rho}",
        )

    def _check_pace(
        self, entry: ledger.DebitEntry, state: _RequestState, budget: BudgetStatus
    ) -> None:
        assert state.limits
        is_paced = state.limits.is_paced and bool(budget.policy.paced_share)
        require_condition(entry.options.is_paced == is_paced, f"is_paced should be {is_paced}")
        if entry.options.reserved_run_id or not (entry.charge and budget.policy.paced_share):
            return
        if not is_paced:
            remaining = charges.compute_remaining(budget) - pacing.compute_paced_remaining(budget)
            require_condition(entry.charge <= remaining, "the debit exceeds the unpaced share")
            return
        is_within = entry.charge <= pacing.compute_run_limit(budget)
        require_condition(is_within, "the debit exceeds the limit of a paced run")
        key = (entry.dataset, entry.year, pacing.get_daily_scope(budget), entry.researcher)
        is_within = self._spending[key] + entry.charge <= pacing.compute_daily_cap(budget)
        require_condition(is_within, "the debit exceeds the daily cap of its researcher")
        if (cap := budget.policy.get_researcher_cap(entry.researcher)) is not None:
            used = self._spending[entry.dataset, entry.year, "paced_researcher", entry.researcher]
            is_within = used + entry.charge <= pacing.compute_unlocked_cap(budget, cap)
            require_condition(is_within, "the debit exceeds the unlocked part of a researcher cap")

    def _check_totals(self, entry: ledger.DebitEntry) -> None:
        budget = self._budgets[entry.dataset, entry.year]
        # A takeover adds nothing to the budget, nor to a cap that counted its reserved debit.
        source = self._debits.get(entry.options.reserved_run_id)
        counted_keys = (source.entry.request_id, source.entry.researcher) if source else ()
        is_within = bool(source) or charges.is_within_budget(charges.add_reserve(budget))
        require_condition(is_within, f"the debit exceeds the budget of {entry.dataset}")
        is_library = self._request_states[entry.request_id, entry.dataset].is_library
        for scope, key, cap in (
            ("request", entry.request_id, budget.policy.request_cap),
            ("researcher", entry.researcher, budget.policy.get_researcher_cap(entry.researcher)),
            ("library", entry.researcher, budget.policy.get_library_cap() if is_library else None),
        ):
            is_within = cap is None or self._spending[entry.dataset, entry.year, scope, key] <= cap
            require_condition(
                cap != 0 and (is_within or key in counted_keys),
                f"the debit exceeds the {scope} cap",
            )

    def _add_to_totals(self, debit: AuditedDebit, sign: int) -> None:
        """Add sign times the charge of debit to each total that its state counts in."""
        if debit.is_transferred:
            return
        entry, key = debit.entry, (debit.entry.dataset, debit.entry.year)
        self._budgets[key] = charges.add_charge(
            self._budgets[key],
            charges.Charge(entry.charge, entry.rho),
            spent=sign * (debit.state in ("held", "settled")),
            held=sign * (debit.state == "held"),
            reserved=sign * (debit.state == "reserved"),
        )
        if debit.state == "reserved" and debit.is_verdict_lost:
            self._budgets[key] = charges.add_unresolved(self._budgets[key], sign * entry.charge)
        amount = sign * entry.charge * (debit.state != "refunded")
        self._spending[*key, "request", entry.request_id] += amount
        self._spending[*key, "researcher", entry.researcher] += amount
        if self._request_states[entry.request_id, entry.dataset].is_library:
            self._spending[*key, "library", entry.researcher] += amount
        if entry.options.is_paced:
            self._budgets[key] = pacing.add_paced_charge(self._budgets[key], amount)
            self._spending[*key, "paced_researcher", entry.researcher] += amount

    def _check_verdict(self, run_id: str, state: str) -> None:
        debit, previous_states = self._debits.get(run_id), _PREVIOUS_STATES[state]
        if not debit or debit.state not in previous_states:
            raise ViolationError(f"run {run_id} has no {' or '.join(previous_states)} debit")
        # Both copies can lose the CommitmentEntry of a partial that a researcher then returns.
        is_lost = debit.position < self._loss_position and not debit.entry.commitment
        if state == "settled" and not (debit.has_values or debit.may_lack_values or is_lost):
            raise MissingValuesError(run_id, debit.position)
        is_disclosed = state == "refunded" and debit.has_values
        require_condition(not is_disclosed, f"run {run_id} is refunded, but has values")
        is_refundable = not (debit.is_transferred or debit.entry.options.reserved_run_id)
        require_condition(
            is_refundable or state != "refunded", f"run {run_id} is refunded after a takeover"
        )
        self._add_to_totals(debit, -1)
        debit.is_verdict_lost |= debit.state == "settled"
        debit.state = state
        self._add_to_totals(debit, 1)
