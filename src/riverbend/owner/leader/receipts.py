"""The part of each report that follows from the ledger: its receipt, decisions and datasets."""

from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.engine.version import ENGINE_VERSION
from riverbend.model.schema import Schema
from riverbend.owner.state.earlier_runs import compute_inputs_id
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import ledger
from riverbend.protocol.documents import EndorsementDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import Answer, Report
from riverbend.transport.identity import DocumentKind

_MAX_RECORDS = 1024
_MAX_RECORD_BYTES = 2 * 2**20
_MAX_DATASET_BYTES = 2**19
# No user's call waits for the receipt of these.
_BACKGROUND_ENTRY_TYPES = (
    ledger.OutcomeEntry,
    ledger.DeclineEntry,
    ledger.SettlementEntry,
    ledger.UnsentEntry,
)


@dataclass
class ReceiptBuilder:
    """Reads applied, and therefore committed, state. Each receipt continues the previous one."""

    _state: OwnerState
    _sign: Callable[[DocumentKind, bytes], Signed]
    # Those of the latest receipt, at first the hub's.
    position: int
    inputs_ids: list[str]
    # The runs whose verdict the hub may have lost.
    watched_run_ids: list[str] = field(default_factory=list)
    # What the hub has been told, by dataset.
    _schemas: dict[str, Schema] = field(default_factory=dict)
    _budget_summaries: dict[str, object] = field(default_factory=dict)
    # Whether the last receipt left records for the next.
    is_truncated = False
    # Whether a user's call waits for the hub to confirm one of its records.
    is_awaited = False
    # Whether the hub may have lost runs, and has not been told every record since.
    needs_sync = False

    def build_report(self, session: int, number: int) -> Report:
        """Return what is new since the last call. Its answers are only declines."""
        report = Report(session, number=number)
        receipt = self._build_receipt(report)
        self._add_verdicts(report)
        # Recovered debits count as held until their verdict, although some were voided long ago.
        if self._state.budgets.year and not self._state.debits.has_valueless_debit():
            self._add_dataset_changes(report)
        return replace(report, receipt=receipt, receipt_position=self.position)

    def _build_receipt(self, report: Report) -> Signed | None:
        state, records, byte_count = self._state, [], 0
        self.is_awaited = False
        rows = state.ledger.list_reported_records(self.position, _MAX_RECORDS)
        for self.position, record in rows:
            records.append(record)
            byte_count += len(record)
            debit = state.debits.outbox.get(self.position)
            entry = debit.entry if debit else decode(record, ledger.LedgerRecord).entry
            if not debit:
                self._add_entry(report, entry)
            if self.needs_sync and isinstance(entry, ledger.HoldEntry):
                report.request_ids[entry.run_id] = entry.request_id
            if byte_count > _MAX_RECORD_BYTES:
                break
        self.is_truncated = len(rows) == _MAX_RECORDS or len(records) < len(rows)
        self.needs_sync &= self.is_truncated
        if not records:
            return None
        # New ids must not reach the hub before the entry that binds earlier runs to the old ones.
        if not self.is_truncated:
            secret = state.noise_secret
            self.inputs_ids = [
                compute_inputs_id(secret, ENGINE_VERSION, name, entry.compute_publication_id())
                for name, entry in sorted(state.governance.datasets.items())
            ]
        document = ledger.ReceiptDocument(
            position=self.position,
            record_hash=ledger.compute_record_hash(records[-1]),
            records=records,
            recovered_id=state.restoration.get_recovered_id(),
            inputs_ids=self.inputs_ids,
        )
        return self._sign("receipt", encode(document))

    def _add_entry(self, report: Report, entry: ledger.LedgerEntry) -> None:
        """Add what the hub must know of entry, since it does not read receipts."""
        self.is_awaited |= not isinstance(entry, _BACKGROUND_ENTRY_TYPES)
        match entry:
            case ledger.DecisionEntry():
                endorsement = EndorsementDocument(
                    position=self.position, data_owner=entry.data_owner, decision=entry.decision
                )
                report.endorsements.append(self._sign("endorsement", encode(endorsement)))
            case ledger.OutcomeEntry():
                report.outcomes.append(entry)
                report.outcome_positions.append(self.position)
            case ledger.DeclineEntry():
                report.answers.append(Answer(entry.run_id, entry.reason))
            # A hub's backup can hold an uncommitted claim that its lost history refused.
            case ledger.SettlementEntry() if self.needs_sync:
                self.watched_run_ids += entry.voided
            case ledger.HoldEntry():
                self.watched_run_ids.append(entry.run_id)

    def _add_verdicts(self, report: Report) -> None:
        """Add the verdicts on the watched runs whose debit has left the outbox."""
        debits, run_ids, self.watched_run_ids = self._state.debits, self.watched_run_ids, []
        open_ids = {debit.entry.run_id for debit in debits.outbox.values()} if run_ids else ()
        for run_id in run_ids:
            if run_id in open_ids:
                self.watched_run_ids.append(run_id)
            elif state := debits.find_state(run_id):
                report.verdicts[run_id] = state == "settled"

    def _add_dataset_changes(self, report: Report) -> None:
        byte_count = 0
        for name, entry in self._state.governance.datasets.items():
            # A report is one command in the hub's log. The next reports have the other datasets.
            if byte_count > _MAX_DATASET_BYTES:
                return
            # An outdated entry may be the import of a revoked certificate.
            if name in self._state.governance.outdated_datasets:
                continue
            if self._schemas.get(name) is not entry.schema:
                report.schemas[name] = self._schemas[name] = entry.schema
                byte_count += len(encode(entry.schema))
            budget = self._state.budgets.get_budget(name)
            # A settlement changes only what is held, which is not worth a commit at the hub.
            summary = (budget.year, budget.policy, budget.spent, budget.escrow_voided)
            if self._budget_summaries.get(name) != summary:
                report.budgets.append(budget)
                byte_count += len(encode(budget))
                self._budget_summaries[name] = summary
