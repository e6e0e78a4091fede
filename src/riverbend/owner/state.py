"""An owner's replicated state machine. It reads no clock, and a refusal changes nothing."""

import sqlite3

import msgspec

from riverbend.node.store import Store, StoreRevocations
from riverbend.owner import budgets, commands, debits, governance, ledger
from riverbend.owner.release import ReleaseRule
from riverbend.privacy.accountant import compute_cost
from riverbend.protocol import ledger as entries
from riverbend.protocol.encoding import decode, decode_union
from riverbend.protocol.errors import RiverbendError

_TABLES = """
CREATE TABLE nonces (nonce BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE recovered_receipts (record_hash BLOB PRIMARY KEY, resume_position INTEGER);
"""


class OwnerState:
    """Governance, budgets and debits, with the ledger that records their changes."""

    store: Store

    def open(self, database: sqlite3.Connection) -> None:
        """Attach to the database."""
        tables = _TABLES + ledger.TABLES + budgets.TABLES + governance.TABLES + debits.TABLES
        self.store = Store(database, tables)
        self.ledger = ledger.Ledger(self.store)
        self.budgets = budgets.Budgets(self.store, self.ledger)
        self.governance = governance.Governance(self.store, self.ledger, self.budgets)
        self.debits = debits.Debits(self.store, self.ledger, self.governance, self.budgets)
        self.release = ReleaseRule(self.ledger, self.governance, self.budgets, self.debits)
        # The hub has committed every reported record up to this position.
        self.reported_position = self.store.get_setting("reported_position")

    def apply(self, index: int, command: bytes) -> object:
        """Apply one command. A refusal is returned as a RiverbendError."""
        try:
            return self._apply_command(decode_union(command, commands.OwnerCommand))
        except RiverbendError as error:
            return error.with_traceback(None)

    def find_resume_position(self, receipt: entries.ReceiptDocument) -> int | None:
        """Return the position up to which a receipt covers this ledger, or None if it is ahead."""
        if self.ledger.has_record(receipt.position, receipt.record_hash):
            return receipt.position
        query = "SELECT resume_position FROM recovered_receipts WHERE record_hash = ?"
        row = self.store.execute(query, (receipt.record_hash,)).fetchone()
        return int(row[0]) if row else None

    def _apply_command(self, command: commands.OwnerCommand) -> object:
        if isinstance(command, StoreRevocations):
            self.store.store_revocations(command)
            return None
        self.ledger.recorded_at = command.recorded_at
        match command:
            case commands.Hold():
                return self.release.hold_debit(command, self.store.revocations.serial_numbers)
            case commands.Settle():
                self.release.settle_debits(command)
                if command.reported_position > self.reported_position:
                    self.reported_position = command.reported_position
                    self.store.set_setting("reported_position", self.reported_position)
            case commands.Decide():
                return self.governance.decide_request(command)
            case commands.Integrate():
                self.governance.integrate_request(command.entry, command.dataset)
            case commands.OpenYear():
                self.budgets.open_year(command.year)
            case commands.RecoverRecords():
                self._recover_records(command.records)
            case commands.FinishRecovery():
                self._finish_recovery(command)
            case _:
                self._apply_change(command)
        return None

    def _apply_change(self, command: commands.Change) -> None:
        if self.store.execute("SELECT 1 FROM nonces WHERE nonce = ?", (command.nonce,)).fetchone():
            return
        match command:
            case commands.SetDataOwner():
                self.governance.set_data_owner(command.entry)
            case commands.PublishDataset():
                self.governance.publish_dataset(command.entry, command.budget)
            case commands.SetPolicy():
                name, dataset = command.data_owner, command.dataset
                self.governance.check_data_owner(name, command.public_key, dataset)
                self.budgets.change_policy(name, dataset, command.changes)
        self.store.execute("INSERT INTO nonces VALUES (?)", (command.nonce,))

    def _recover_records(self, encoded_records: list[bytes]) -> None:
        records = [decode(record, entries.LedgerRecord) for record in encoded_records]
        self.ledger.is_recovering = True
        try:
            for record in records:
                self.ledger.recorded_at = record.recorded_at
                self._recover_entry(record.entry, record.recorded_at)
        finally:
            self.ledger.is_recovering = False

    def _recover_entry(self, entry: entries.LedgerEntry, recorded_at: int) -> None:
        """Restore an entry unless it is known, or a change made since the restore supersedes it."""
        match entry:
            case entries.HoldEntry() if not self.debits.find_state(entry.run_id):
                policy = self.budgets.get_budget(entry.dataset, entry.year).policy
                cost = compute_cost(policy.accountant, entry.epsilon)
                self.debits.add_debit(msgspec.structs.replace(entry, cost=cost), None, b"")
            case entries.DecisionEntry():
                self.governance.record_decision(entry)
            case entries.YearEntry():
                self.budgets.open_year(entry.year)
            case entries.PolicyEntry():
                if recorded_at > self.store.get_setting(f"policy_time/{entry.dataset}"):
                    self.budgets.record_policy(entry)
            case entries.DataOwnerEntry():
                query = "SELECT 1 FROM data_owners WHERE name = ? AND recorded_at >= ?"
                if not self.store.execute(query, (entry.name, recorded_at)).fetchone():
                    self.governance.set_data_owner(entry)

    def _finish_recovery(self, command: commands.FinishRecovery) -> None:
        receipt = decode(command.receipt.payload, entries.ReceiptDocument)
        if self.find_resume_position(receipt) is None:
            self.store.execute(
                "INSERT INTO recovered_receipts VALUES (?, ?)",
                (receipt.record_hash, command.resume_position),
            )
            self.ledger.append_entry(entries.RecoveryEntry(command.receipt))
