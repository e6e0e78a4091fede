"""The part of each report that follows from the ledger: its receipt, decisions and datasets."""

from collections.abc import Callable
from typing import NamedTuple

from riverbend.model.schema import Schema
from riverbend.owner.state.earlier_runs import compute_inputs_id
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import ledger
from riverbend.protocol.documents import EndorsementDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import Answer, BudgetStatus
from riverbend.transport.identity import DocumentKind

_MAX_RECORDS = 1024
_MAX_RECORD_BYTES = 2 * 2**20


class Receipt(NamedTuple):
    """A signed ReceiptDocument, with its endorsed decisions, outcomes and declines."""

    signed: Signed | None
    endorsements: list[Signed]
    outcomes: list[ledger.OutcomeEntry]
    declines: list[Answer]
    # True if a user's call waits for the hub to confirm one of its records.
    is_awaited: bool = False


class ReceiptBuilder:
    """Reads applied, and therefore committed, state. Each receipt continues the previous one.

    position and inputs_ids start as those of the hub's latest receipt.
    """

    def __init__(
        self,
        state: OwnerState,
        sign: Callable[[DocumentKind, bytes], Signed],
        engine_version: bytes,
        position: int,
        inputs_ids: list[str],
    ) -> None:
        self._state = state
        self._sign = sign
        self._engine_version = engine_version
        self.position = position
        self.inputs_ids = inputs_ids
        self._recovered_id = state.restoration.get_recovered_id()
        self._budgets: dict[str, BudgetStatus] = {}
        self._schemas: dict[str, Schema] = {}
        # The runs whose verdict the hub may have lost.
        self.watched_run_ids: list[str] = []
        # Whether the last receipt left records for the next.
        self.is_truncated = False
        # Whether the last receipt ends with an allowance. No envelope may leave under one that a
        # recovery would not know of.
        self.changes_allowance = False

    def build_receipt(self) -> Receipt:
        """Return the receipt of the records after position, and advance position."""
        records, endorsements, outcomes, declines = [], [], [], []
        byte_count, is_awaited, self.changes_allowance = 0, False, False
        open_debits = self._state.debits.outbox.debits
        rows = self._state.ledger.list_reported_records(self.position, _MAX_RECORDS)
        for self.position, record in rows:
            records.append(record)
            byte_count += len(record)
            if self.position not in open_debits:
                entry = decode(record, ledger.LedgerRecord).entry
                is_awaited = True
                self.changes_allowance = isinstance(entry, ledger.PolicyEntry | ledger.YearEntry)
                if isinstance(entry, ledger.DecisionEntry):
                    endorsements.append(self._endorse_decision(entry))
                elif isinstance(entry, ledger.OutcomeEntry):
                    outcomes.append(entry)
                elif isinstance(entry, ledger.DeclineEntry):
                    declines.append(Answer(entry.run_id, entry.reason))
                elif isinstance(entry, ledger.HoldEntry):
                    self.watched_run_ids.append(entry.run_id)
            if byte_count > _MAX_RECORD_BYTES or self.changes_allowance:
                break
        self.is_truncated = len(rows) == _MAX_RECORDS or len(records) < len(rows)
        if not records:
            return Receipt(None, [], [], [])
        # New ids must not reach the hub before the entry that binds earlier runs to the old ones.
        if not self.is_truncated:
            self.inputs_ids = self._compute_inputs_ids()
        document = ledger.ReceiptDocument(
            position=self.position,
            record_hash=ledger.compute_record_hash(records[-1]),
            records=records,
            recovered_id=self._recovered_id,
            inputs_ids=self.inputs_ids,
        )
        signed = self._sign("receipt", encode(document))
        return Receipt(signed, endorsements, outcomes, declines, is_awaited)

    def collect_verdicts(self) -> dict[str, bool]:
        """Return Report.verdicts for the watched runs whose debit has left the outbox."""
        if not self.watched_run_ids:
            return {}
        debits = self._state.debits
        open_ids = {debit.entry.run_id for debit in debits.outbox.debits.values()}
        states = {
            key: debits.find_state(key) for key in self.watched_run_ids if key not in open_ids
        }
        self.watched_run_ids = [key for key in self.watched_run_ids if key in open_ids]
        return {run_id: state == "settled" for run_id, state in states.items() if state}

    def list_dataset_changes(self) -> tuple[dict[str, Schema], list[BudgetStatus]]:
        """Return the schemas and budgets that have changed since the last call."""
        state = self._state
        schemas, budgets = {}, []
        # Recovered debits count as held until their verdict, although some were voided long ago.
        is_current = state.budgets.year and not state.debits.outbox.valueless_positions
        for name, entry in state.governance.datasets.items() if is_current else ():
            if self._schemas.get(name) is not entry.schema:
                schemas[name] = self._schemas[name] = entry.schema
            budget = state.budgets.get_budget(name)
            previous = self._budgets.get(name)
            # A settlement changes only what is held, which is not worth a commit at the hub.
            if previous is None or _get_summary(previous) != _get_summary(budget):
                budgets.append(budget)
                self._budgets[name] = budget
        return schemas, budgets

    def _endorse_decision(self, entry: ledger.DecisionEntry) -> Signed:
        endorsement = EndorsementDocument(
            position=self.position, data_owner=entry.data_owner, decision=entry.decision
        )
        return self._sign("endorsement", encode(endorsement))

    def _compute_inputs_ids(self) -> list[str]:
        secret = self._state.noise_secret
        return [
            compute_inputs_id(secret, self._engine_version, name, entry.compute_publication_id())
            for name, entry in sorted(self._state.governance.datasets.items())
        ]


def _get_summary(budget: BudgetStatus) -> tuple[object, ...]:
    return budget.year, budget.policy, budget.spent, budget.escrow_voided
