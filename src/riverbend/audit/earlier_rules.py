"""The rules of the ledger records of releases 0.1 to 0.3, with their frozen arithmetic."""

import collections
import dataclasses
from collections.abc import Container
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from riverbend.audit.lines import ViolationError, require_condition
from riverbend.audit.rules import MissingValuesError, RunLimits, check_limits, read_limits
from riverbend.migrations.format3 import charges, ledger
from riverbend.migrations.format3.accountant import compute_cost, move_to_zcdp
from riverbend.migrations.format3.hub_calls import BudgetStatus, PrivacyLoss
from riverbend.protocol import budgets
from riverbend.protocol.documents import DecisionDocument, compute_request_id, get_owner
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.envelope import read_values
from riverbend.protocol.ledger import IntegrationEntry
from riverbend.transport.approvals import verify_integration
from riverbend.transport.identity import Verifier

_RECOVERABLE_ENTRY_TYPES = (*ledger.REPORTED_ENTRY_TYPES, ledger.SaltedDatasetEntry)
EarlierRecord = ledger.LedgerRecord
EARLIER_ENTRY_NAMES: dict[type, str] = {
    ledger.ChangeStartEntry: "change_start",
    ledger.DataOwnerEntry: "data_owner",
    ledger.DatasetEntry: "dataset",
    ledger.SaltedDatasetEntry: "salted_dataset",
    ledger.PublicationEntry: "publication",
    ledger.PolicyEntry: "policy",
    ledger.YearEntry: "year",
    ledger.DecisionEntry: "decision",
    ledger.IntegrationEntry: "integration",
    ledger.HoldEntry: "debit",
    ledger.ZcdpHoldEntry: "zcdp_debit",
    ledger.ChargedZcdpHoldEntry: "charged_zcdp_debit",
    ledger.SettlementEntry: "settlement",
    ledger.OutcomeEntry: "outcome",
    ledger.DeclineEntry: "decline",
    ledger.SupersessionEntry: "supersession",
    ledger.UnsentEntry: "unsent",
    ledger.EarlierRunsEntry: "earlier_runs",
    ledger.EarlierDebitsEntry: "earlier_debits",
    ledger.EarlierChangesEntry: "earlier_changes",
    ledger.AnnulmentEntry: "annulment",
    ledger.RecoveryEntry: "recovery",
    ledger.UpgradeEntry: "upgrade",
}


@dataclasses.dataclass
class _RequestState:
    """A request on one dataset."""

    is_approved: bool = False
    block_position: int = 0
    block_author: str = ""
    limits: RunLimits | None = None
    debit_count: int = 0
    # Recovered debits that precede the integration, which receipts do not carry.
    unchecked_debits: list[ledger.HoldEntry] = dataclasses.field(default_factory=list)


class _HeldDebit(NamedTuple):
    entry: ledger.HoldEntry
    is_recovered: bool
    has_values: bool


class EarlierRules:
    """counts has the number of "integration", "release", "voided" and "recovered" events."""

    def __init__(self, verifier: Verifier, hospital: str) -> None:
        self._verifier = verifier
        self._hospital = hospital
        self._year = 0
        self._is_upgraded = False
        # By run id: the debits that an UpgradeEntry converts, each with its state, and the charges
        # that differ from what their entries state.
        self._convertible_debits: dict[str, tuple[ledger.HoldEntry, str]] = {}
        self._charges: dict[str, charges.Charge] = {}
        self._data_owners: dict[str, ledger.DataOwnerEntry] = {}
        self._snapshots: set[tuple[str, str]] = set()
        self._request_states: dict[tuple[str, str], _RequestState] = collections.defaultdict(
            _RequestState
        )
        self._debit_positions: dict[str, int] = {}
        self._spending: collections.Counter[tuple[str, int, str, str]] = collections.Counter()
        self._recovered_positions: list[int] = []
        self._excess_positions: dict[str, int] = {}
        # Superseded debits whose replacement has not followed yet, by run id.
        self._superseded_debits: dict[str, ledger.HoldEntry] = {}
        # The debits that an UnsentEntry may name: voided ones in escrow release, and settled ones
        # in strict release whose values are erased. It must name each of the latter.
        self._voided_escrow_debits: dict[str, ledger.HoldEntry] = {}
        self._erased_strict_debits: dict[str, _HeldDebit] = {}
        self._notes: list[str] = []
        self.held_debits: dict[str, _HeldDebit] = {}
        self.budgets: dict[tuple[str, int], BudgetStatus] = {}
        self.counts: collections.Counter[str] = collections.Counter()

    def check_record(self, record: ledger.LedgerRecord, plaintext: bytes | None) -> None:
        """Apply the next record, or raise a RiverbendError with the rule that it breaks."""
        if record.is_recovered:
            is_reported = isinstance(record.entry, _RECOVERABLE_ENTRY_TYPES)
            require_condition(is_reported, "no receipt carries this kind of entry")
            self._recovered_positions.append(record.position)
        if self._superseded_debits:
            self._check_replacement(record)
        match entry := record.entry:
            case ledger.DataOwnerEntry():
                self._data_owners[entry.name] = entry
            case ledger.DatasetEntry():
                self._snapshots.add((entry.dataset, entry.snapshot_id))
                self._snapshots.add((entry.dataset, entry.compute_publication_id()))
            case ledger.YearEntry():
                require_condition(
                    self._year in (0, entry.year - 1), f"{entry.year} does not follow {self._year}"
                )
                self._year = entry.year
            case ledger.PolicyEntry():
                self._check_policy(entry, record.is_recovered)
            case ledger.DecisionEntry():
                self._check_decision(entry, record)
            case ledger.IntegrationEntry():
                self._check_integration(entry)
            case ledger.HoldEntry():
                self._check_debit(entry, record, plaintext)
            case ledger.SettlementEntry():
                self._check_settlement(entry)
            case ledger.UnsentEntry():
                for run_id in entry.run_ids:
                    self._check_unsent_envelope(run_id)
            case ledger.SupersessionEntry():
                self._check_supersession(entry.run_id)
            case ledger.EarlierDebitsEntry() if record.is_recovered:
                self._recover_charges(entry)
            case ledger.AnnulmentEntry():
                self._check_annulment(entry)
            case ledger.RecoveryEntry():
                self._check_recovery(entry)
            case ledger.UpgradeEntry():
                self._convert_budgets()

    def _convert_budgets(self) -> None:
        require_condition(not self._is_upgraded, "the ledger was upgraded before")
        self._is_upgraded = True
        debits_by_key = collections.defaultdict(list)
        for entry, state in self._convertible_debits.values():
            debits_by_key[entry.dataset, entry.year].append((entry, state))
        for key, budget in self.budgets.items():
            self.budgets[key], new_charges = charges.convert_budget(budget, debits_by_key[key])
            for (entry, state), charge in zip(debits_by_key[key], new_charges, strict=True):
                self._charges[entry.run_id] = charge
                self._add_spending(entry, (charge.epsilon - entry.cost) * (state != "voided"))

    def _recover_charges(self, recovered: ledger.EarlierDebitsEntry) -> None:
        for run_id, epsilon in recovered.charges:
            entry, state = self._convertible_debits.get(run_id, (None, "voided"))
            if entry and state != "voided":
                self._adjust_totals(entry, state, spent=-1, held=-(state == "held"))
                self._charges[run_id] = self._charges[run_id]._replace(epsilon=epsilon)
                self._adjust_totals(entry, state, spent=1, held=state == "held")

    def find_missing_values(
        self, withheld_run_ids: Container[str] = ()
    ) -> MissingValuesError | None:
        """After the last record, return the error of a charged strict debit without values."""
        for run_id, debit in self._erased_strict_debits.items():
            if not debit.is_recovered and run_id not in withheld_run_ids:
                return MissingValuesError(run_id, self._debit_positions[run_id])
        return None

    def list_budgets(self) -> list[budgets.BudgetStatus]:
        """Return the budgets in today's form. Call it only after the last record."""
        if not self._is_upgraded:
            self._convert_budgets()
        return [
            budgets.BudgetStatus(
                *(item.dataset, item.year, decode(encode(item.policy), budgets.Policy)),
                *(item.spent, item.held, item.escrow_voided, item.debit_count),
                privacy_loss=decode(encode(item.privacy_loss), budgets.PrivacyLoss),
            )
            for item in self.budgets.values()
        ]

    def list_restrictions(self) -> set[str | tuple[str, str]]:
        """Return the run ids with a debit, and the (request id, dataset) pairs with a block."""
        states = self._request_states.items()
        return {*self._debit_positions, *(key for key, state in states if state.block_position)}

    def count_events(self) -> collections.Counter[str]:
        """Return counts, with the number of "held" debits."""
        return self.counts + collections.Counter(held=len(self.held_debits))

    def list_notes(self) -> list[str]:
        """Return what the replay could check only in part."""
        notes = self._notes + [
            f"Recovered debits exceed the {limit} from position {position}, counting those that "
            "were refunded before the restore."
            for limit, position in self._excess_positions.items()
        ]
        notes += [
            f"The debit of run {run_id} was superseded, and the export ends before its replacement."
            for run_id in self._superseded_debits
        ]
        if positions := self._recovered_positions:
            notes.append(
                f"Positions {positions[0]} to {positions[-1]} were recovered after a restore, and "
                "the recovery had not finished, or they undo the changes of a revoked certificate."
            )
        if count := sum(len(state.unchecked_debits) for state in self._request_states.values()):
            notes.append(
                f"For {count:,} recovered debits the ledger has this hospital's decision, but the "
                "integration with the other hospitals' approvals was lost in the restore."
            )
        return notes

    def _find_budget(self, dataset: str, year: int) -> BudgetStatus | None:
        """A year without a policy of its own continues the previous one."""
        if budget := self.budgets.get((dataset, year)):
            return budget
        years = [key[1] for key in self.budgets if key[0] == dataset and key[1] < year]
        if not years:
            return None
        policy = self.budgets[dataset, max(years)].policy
        return self._create_budget(dataset, year, policy.clear_move())

    def _create_budget(self, dataset: str, year: int, policy: ledger.Policy) -> BudgetStatus:
        loss = PrivacyLoss() if self._is_upgraded else None
        return BudgetStatus(dataset, year, policy, privacy_loss=loss)

    def _get_listed_key(self, name: str, dataset: str) -> bytes:
        if not self._is_listed(name, dataset):
            raise ViolationError(f"{name} was not a listed data owner of {dataset}")
        return self._data_owners[name].public_key

    def _is_listed(self, name: str, dataset: str) -> bool:
        entry = self._data_owners.get(name)
        return bool(entry and entry.public_key and dataset in (entry.datasets or [dataset]))

    def _check_policy(self, entry: ledger.PolicyEntry, is_recovered: bool) -> None:
        budget, policy = self._find_budget(entry.dataset, entry.year), entry.policy
        # The operator who publishes a dataset sets its first policy.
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
        budget = budget or self._create_budget(entry.dataset, entry.year, policy)
        self.budgets[entry.dataset, entry.year] = replace(budget, policy=policy)

    def _check_decision(self, entry: ledger.DecisionEntry, record: ledger.LedgerRecord) -> None:
        signer = self._verifier.verify("decision", entry.decision)
        decision = decode(entry.decision.payload, DecisionDocument)
        require_condition(
            signer.name == entry.data_owner
            and signer.group == get_owner(decision.dataset) == self._hospital,
            f"the decision is signed by {signer.name} of {signer.group}",
        )
        # A change made after a restore can supersede the listing that a recovered decision had.
        if not record.is_recovered:
            require_condition(
                self._get_listed_key(signer.name, decision.dataset) == signer.public_key,
                f"the decision is not signed with the listed key of {signer.name}",
            )
        state = self._request_states[decision.request_id, decision.dataset]
        if decision.kind == "approve":
            state.is_approved = True
        elif not state.block_position:
            state.block_position, state.block_author = record.position, entry.data_owner

    def _check_annulment(self, entry: ledger.AnnulmentEntry) -> None:
        state = self._request_states[entry.request_id, entry.dataset]
        require_condition(
            state.block_position
            and self._recovered_positions
            and not self._is_listed(state.block_author, entry.dataset),
            f"no recovery has unlisted a data owner who blocked request {entry.request_id}",
        )
        self._notes.append(
            f"A recovery annulled the decision at position {state.block_position}, because "
            f"{state.block_author} had been removed before the restore."
        )
        state.block_position = 0

    def _check_integration(self, entry: ledger.IntegrationEntry) -> None:
        request = verify_integration(
            self._verifier, IntegrationEntry(entry.request, entry.endorsements)
        )
        request_id, draft = compute_request_id(entry.request.payload), request.draft
        dataset = next((name for name in draft.datasets if get_owner(name) == self._hospital), "")
        state = self._request_states[request_id, dataset]
        require_condition(state.is_approved, f"no earlier entry approves request {request_id}")
        state.limits = read_limits(request)
        while state.unchecked_debits:
            check_limits(state.unchecked_debits.pop(), state.limits, state.debit_count)
        self.counts["integration"] += 1

    def _check_debit(
        self, entry: ledger.HoldEntry, record: ledger.LedgerRecord, plaintext: bytes | None
    ) -> None:
        earlier_position = self._debit_positions.setdefault(entry.run_id, record.position)
        require_condition(
            earlier_position == record.position,
            f"run {entry.run_id} already has a debit, at position {earlier_position}",
        )
        state = self._request_states[entry.request_id, entry.dataset]
        state.debit_count += 1
        if record.is_recovered:
            # In release 0.1, a revocation made after the restore hid the approval.
            is_decided = state.is_approved or state.block_position
            require_condition(is_decided, f"no earlier entry approves request {entry.request_id}")
            require_condition(plaintext is None, "a recovered debit has no values")
            self.counts["recovered"] += 1
        else:
            self._check_permission(entry, state)
        if state.limits is None:
            state.unchecked_debits.append(entry)
        else:
            check_limits(entry, state.limits, state.debit_count)
            if plaintext is not None:
                value_count = len(read_values(plaintext, entry.commitment))
                require_condition(
                    value_count == state.limits.value_count,
                    f"{value_count} values were released, not {state.limits.value_count}",
                )
        self._charge_budget(entry, record)
        has_values = plaintext is not None
        self.held_debits[entry.run_id] = _HeldDebit(entry, record.is_recovered, has_values)

    def _check_permission(self, entry: ledger.HoldEntry, state: _RequestState) -> None:
        request = f"request {entry.request_id}"
        require_condition(state.limits, f"no earlier entry integrates {request}")
        require_condition(
            not state.block_position,
            f"{request} was rejected or revoked at position {state.block_position}",
        )
        require_condition(entry.year == self._year, f"{entry.year} was not the open year")
        require_condition(
            (entry.dataset, entry.snapshot_id) in self._snapshots,
            f"snapshot {entry.snapshot_id} was never published as {entry.dataset}",
        )

    def _charge_budget(self, entry: ledger.HoldEntry, record: ledger.LedgerRecord) -> None:
        budget = self._find_budget(entry.dataset, entry.year)
        if budget is None:
            raise ViolationError(f"{entry.dataset} had no budget in {entry.year}")
        policy = budget.policy
        if record.is_recovered and self._is_upgraded:
            policy = _find_policy_of_debit(policy, entry)
        cost = compute_cost(policy, entry.epsilon)
        if isinstance(entry, ledger.ZcdpHoldEntry):
            # A recovered debit may precede the integration that has its components.
            if limits := self._request_states[entry.request_id, entry.dataset].limits:
                cost = compute_cost(policy, entry.epsilon, limits.squared_shares)
            else:
                cost = min(cost, entry.cost)
        require_condition(entry.cost == cost, f"the cost is {entry.cost}, and should be {cost}")
        charge, expected = (
            charges.derive_charge(budget, entry),
            charges.compute_charge(budget, cost),
        )
        require_condition(
            record.is_recovered or charges.read_charge(entry) == expected,
            f"the charge is {charge.epsilon}, and should be {expected.epsilon}",
        )
        self._charges.pop(entry.run_id, None)
        if charge != charges.read_charge(entry):
            self._charges[entry.run_id] = charge
        self._convertible_debits.pop(entry.run_id, None)
        if charges.needs_conversion(budget.policy, entry):
            self._convertible_debits[entry.run_id] = (entry, "held")
        self._count_debit(entry, 1)
        self._adjust_totals(entry, "held", spent=1, held=1)
        if limit := self._find_exceeded_limit(entry, record.is_recovered):
            # The policy may have changed since the restore, and older receipts carry no refunds.
            require_condition(record.is_recovered, f"the debit exceeds the {limit}")
            self._excess_positions.setdefault(limit, record.position)

    def _find_exceeded_limit(self, entry: ledger.HoldEntry, is_recovered: bool) -> str | None:
        budget = self.budgets[entry.dataset, entry.year]
        policy = budget.policy
        if not charges.is_within_budget(budget if is_recovered else charges.add_reserve(budget)):
            return f"budget of {entry.dataset}"
        for scope, key, cap in (
            ("request", entry.request_id, policy.request_cap),
            ("researcher", entry.researcher, policy.get_researcher_cap(entry.researcher)),
        ):
            spent = self._spending[entry.dataset, entry.year, scope, key]
            if cap is not None and spent > charges.convert_limit(budget, cap):
                return f"{scope} cap"
        allowance = charges.compute_allowance(budget)
        # A recovery holds all of its debits at once, although they had settled one by one.
        is_new_escrow = entry.is_escrow and not is_recovered
        if is_new_escrow and budget.escrow_held + budget.escrow_voided > allowance:
            return "escrow allowance"
        return None

    def _count_debit(self, entry: ledger.HoldEntry, increment: int) -> None:
        budget = self._find_budget(entry.dataset, entry.year)
        assert budget
        debit_count = budget.debit_count + increment
        self.budgets[entry.dataset, entry.year] = replace(budget, debit_count=debit_count)

    def _adjust_totals(self, entry: ledger.HoldEntry, state: str, **multiples: int) -> None:
        """Add multiples of a debit's charge to the totals spent, held and voided."""
        key = (entry.dataset, entry.year)
        charge = self._charges.get(entry.run_id) or charges.read_charge(entry)
        self.budgets[key] = charges.add_charge(
            self.budgets[key], charge, entry.is_escrow, **multiples
        )
        self._add_spending(entry, multiples.get("spent", 0) * charge.epsilon)
        if entry.run_id in self._convertible_debits:
            self._convertible_debits[entry.run_id] = (entry, state)

    def _add_spending(self, entry: ledger.HoldEntry, amount: int) -> None:
        self._spending[entry.dataset, entry.year, "request", entry.request_id] += amount
        self._spending[entry.dataset, entry.year, "researcher", entry.researcher] += amount

    def _check_settlement(self, entry: ledger.SettlementEntry) -> None:
        for run_id in entry.settled:
            debit = self._pop_held_debit(run_id)
            if not debit.has_values and not debit.entry.is_escrow:
                self._erased_strict_debits[run_id] = debit
            elif not debit.has_values and not debit.is_recovered:
                raise MissingValuesError(run_id, self._debit_positions[run_id])
            self._adjust_totals(debit.entry, "settled", held=-1)
            self.counts["release"] += debit.has_values
        for run_id in entry.voided:
            debit = self._pop_held_debit(run_id)
            require_condition(not debit.has_values, f"run {run_id} is refunded, but has values")
            self._adjust_totals(debit.entry, "voided", spent=-1, held=-1, voided=1)
            self.counts["voided"] += 1
            if debit.entry.is_escrow:
                self._voided_escrow_debits[run_id] = debit.entry

    def _check_unsent_envelope(self, run_id: str) -> None:
        if entry := self._voided_escrow_debits.pop(run_id, None):
            self._adjust_totals(entry, "voided", voided=-1)
        elif debit := self._erased_strict_debits.pop(run_id, None):
            self._adjust_totals(debit.entry, "voided", spent=-1)
            self.counts["voided"] += 1
        else:
            raise ViolationError(f"run {run_id} is listed as unsent, but has no refused envelope")

    def _check_supersession(self, run_id: str) -> None:
        require_condition(run_id in self.held_debits, f"run {run_id} has no held debit")
        debit = self._superseded_debits[run_id] = self.held_debits[run_id].entry
        self._check_settlement(ledger.SettlementEntry([], [run_id]))
        self._request_states[debit.request_id, debit.dataset].debit_count -= 1
        self._count_debit(debit, -1 if self._is_upgraded else 0)
        del self._debit_positions[run_id]

    def _check_replacement(self, record: ledger.LedgerRecord) -> None:
        """Only the accountant of the recovered debit may lie between it and the supersession."""
        entry = record.entry
        if record.is_recovered and isinstance(entry, ledger.PolicyEntry):
            return
        run_id, superseded = self._superseded_debits.popitem()
        require_condition(
            record.is_recovered
            and isinstance(entry, ledger.HoldEntry)
            and entry.run_id == run_id
            and not entry.has_equal_charge(superseded),
            "no recovered debit with another commitment, cost or year follows the supersession of "
            f"run {run_id}",
        )

    def _pop_held_debit(self, run_id: str) -> _HeldDebit:
        require_condition(run_id in self.held_debits, f"run {run_id} has no held debit")
        return self.held_debits.pop(run_id)

    def _check_recovery(self, entry: ledger.RecoveryEntry) -> None:
        signer = self._verifier.verify("receipt", entry.receipt)
        require_condition(signer.group == self._hospital, f"the receipt is of {signer.group}")
        for encoded_record in decode(entry.receipt.payload, ledger.ReceiptDocument).records:
            reported = decode(encoded_record, ledger.LedgerRecord).entry
            if isinstance(reported, ledger.HoldEntry):
                require_condition(
                    reported.run_id in self._debit_positions,
                    f"the receipt has a debit of run {reported.run_id} that was not recovered",
                )
        if positions := self._recovered_positions:
            self._notes.append(
                f"{len(positions):,} entries from position {positions[0]} to {positions[-1]} were "
                "recovered from receipts after a restore. Their debits have no values."
            )
        self._recovered_positions = []


def _find_policy_of_debit(policy: ledger.Policy, entry: ledger.HoldEntry) -> ledger.Policy:
    """A recovered debit may stem from a backup whose accountant the lost history replaced."""
    if isinstance(entry, ledger.ZcdpHoldEntry):
        return replace(policy, accountant="zcdp", zcdp_move=entry.zcdp_move or UNSET)
    is_basic = entry.cost == entry.epsilon
    return replace(policy.clear_move(), accountant="basic") if is_basic else policy
