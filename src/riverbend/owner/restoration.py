"""Applying the records that a restored ledger lacks. recovery.py fetches them from the hub.

Recovered records are replayed in the order of their receipts. Changes that users made between the
restore and the recovery are newer than all of them, so they are then repeated on top.
"""

import contextlib
from collections.abc import Iterator

from msgspec.structs import replace

from riverbend.node.store import Store
from riverbend.owner.budgets import Budgets
from riverbend.owner.commands import FinishRecovery
from riverbend.owner.debits import Debits
from riverbend.owner.governance import Governance
from riverbend.owner.ledger import Ledger
from riverbend.privacy.accountant import compute_cost
from riverbend.protocol import ledger as entries
from riverbend.protocol.encoding import decode

TABLES = """
CREATE TABLE recovered_receipts (record_hash BLOB PRIMARY KEY, resume_position INTEGER);
CREATE TABLE recovered_records (record_hash BLOB PRIMARY KEY) WITHOUT ROWID;
"""


class Restoration:
    """recovered_records holds the hash of every record that a recovery has seen in a receipt."""

    def __init__(
        self, store: Store, ledger: Ledger, governance: Governance, budgets: Budgets, debits: Debits
    ) -> None:
        self._execute = store.execute
        self._ledger = ledger
        self._governance = governance
        self._budgets = budgets
        self._debits = debits

    def find_resume_position(self, receipt: entries.ReceiptDocument) -> int | None:
        """Return the position up to which a receipt covers this ledger, or None if it is ahead."""
        if self._ledger.has_record(receipt.position, receipt.record_hash):
            return receipt.position
        query = "SELECT resume_position FROM recovered_receipts WHERE record_hash = ?"
        row = self._execute(query, (receipt.record_hash,)).fetchone()
        return int(row[0]) if row else None

    def recover_records(self, encoded_records: list[bytes]) -> None:
        """Apply RecoverRecords."""
        records = [decode(record, entries.LedgerRecord) for record in encoded_records]
        for encoded, record in zip(encoded_records, records, strict=True):
            record_hash = entries.compute_record_hash(encoded)
            if self._mark_seen(record_hash) and not self._ledger.has_record(
                record.position, record_hash
            ):
                if isinstance(record.entry, entries.HoldEntry):
                    self._debits.supersede_debit(record.entry)
                with self._append_as_recovered(record):
                    self._recover_entry(record.entry)

    def finish_recovery(self, command: FinishRecovery) -> None:
        """Apply FinishRecovery."""
        receipt = decode(command.receipt.payload, entries.ReceiptDocument)
        if self.find_resume_position(receipt) is not None:
            return
        for _, encoded in self._ledger.list_reported_records(command.resume_position, 2**62):
            record = decode(encoded, entries.LedgerRecord)
            if record.is_recovered or not self._mark_seen(entries.compute_record_hash(encoded)):
                continue
            with self._append_as_recovered(record):
                if isinstance(record.entry, entries.PolicyEntry):
                    self._budgets.repeat_change(record.entry)
                elif isinstance(record.entry, entries.DataOwnerEntry):
                    self._governance.set_data_owner(record.entry)
                elif isinstance(record.entry, entries.HoldEntry):
                    self._debits.discard_partial(record.position)
        self._execute(
            "INSERT INTO recovered_receipts VALUES (?, ?)",
            (receipt.record_hash, command.resume_position),
        )
        self._ledger.append_entry(entries.RecoveryEntry(command.receipt))

    def _mark_seen(self, record_hash: bytes) -> bool:
        """Remember a record, and tell whether it is new."""
        query = "INSERT OR IGNORE INTO recovered_records VALUES (?)"
        return self._execute(query, (record_hash,)).rowcount == 1

    @contextlib.contextmanager
    def _append_as_recovered(self, original: entries.LedgerRecord) -> Iterator[None]:
        ledger, recorded_at = self._ledger, self._ledger.recorded_at
        ledger.is_recovering, ledger.recorded_at = True, original.recorded_at
        try:
            yield
        finally:
            ledger.is_recovering, ledger.recorded_at = False, recorded_at

    def _recover_entry(self, entry: entries.LedgerEntry) -> None:
        match entry:
            case entries.HoldEntry() if not self._debits.find_state(entry.run_id):
                self._restore_accountant(entry)
                self._debits.add_debit(entry, None, b"")
            case entries.DecisionEntry():
                self._governance.record_decision(entry)
            case entries.YearEntry():
                self._budgets.open_year(entry.year)
            case entries.PolicyEntry():
                self._budgets.record_policy(entry)
            case entries.DataOwnerEntry():
                self._governance.set_data_owner(entry)

    def _restore_accountant(self, hold: entries.HoldEntry) -> None:
        """Undo a change of accountant that was possible only because the restore hid this debit."""
        policy = self._budgets.get_budget(hold.dataset, hold.year).policy
        if compute_cost(policy.accountant, hold.epsilon) != hold.cost:
            policy = replace(policy, accountant="zcdp" if policy.accountant == "basic" else "basic")
            self._budgets.record_policy(
                entries.PolicyEntry("recovery", hold.dataset, hold.year, policy)
            )
