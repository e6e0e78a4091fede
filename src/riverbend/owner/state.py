"""An owner's replicated state machine. It reads no clock, and a refusal has no effect."""

import sqlite3

from riverbend.node.store import Store, StoreRevocations
from riverbend.owner import budgets, commands, debits, governance, ledger, restoration
from riverbend.owner.release import ReleaseRule
from riverbend.protocol.encoding import decode_union
from riverbend.protocol.errors import ConflictError, RiverbendError
from riverbend.protocol.owner_calls import STALE_CHANGE_MESSAGE, get_nonce_position

_TABLES = "CREATE TABLE nonces (nonce BLOB PRIMARY KEY, refusal TEXT) WITHOUT ROWID;"


class OwnerState:
    """Governance, budgets and debits, with the ledger that records their changes."""

    store: Store

    def open(self, database: sqlite3.Connection) -> None:
        """Attach to the database."""
        modules = (ledger, budgets, governance, debits, restoration)
        self.store = Store(database, _TABLES + "".join(module.TABLES for module in modules))
        self.ledger = ledger.Ledger(self.store)
        self.budgets = budgets.Budgets(self.store, self.ledger)
        self.governance = governance.Governance(self.store, self.ledger, self.budgets)
        self.debits = debits.Debits(self.store, self.ledger, self.governance, self.budgets)
        parts = (self.ledger, self.governance, self.budgets, self.debits)
        self.release = ReleaseRule(*parts)
        self.restoration = restoration.Restoration(self.store, *parts)
        # The hub has committed every reported record up to this position.
        self.reported_position = self.store.get_setting("reported_position")

    def apply(self, index: int, command: bytes) -> object:
        """Apply one command. A refusal is returned as a RiverbendError."""
        try:
            return self._apply_command(decode_union(command, commands.OwnerCommand))
        except RiverbendError as error:
            return error.with_traceback(None)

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
                self.restoration.recover_records(command.records)
            case commands.FinishRecovery():
                self.restoration.finish_recovery(command)
            case _:
                self._apply_change(command)
        return None

    def _apply_change(self, command: commands.Change) -> None:
        """Apply a change once. A refusal is final too, so that a delayed copy cannot apply."""
        query = "SELECT refusal FROM nonces WHERE nonce = ?"
        if row := self.store.execute(query, (command.nonce,)).fetchone():
            if row[0]:
                raise ConflictError(row[0])
            return
        refusal = None
        try:
            setting = f"changed_at/{command.get_subject()}"
            if get_nonce_position(command.nonce) < self.store.get_setting(setting):
                raise ConflictError(STALE_CHANGE_MESSAGE)
            self._make_change(command)
            self.store.set_setting(setting, self.ledger.position)
        except RiverbendError as error:
            refusal = str(error)
            raise
        finally:
            self.store.execute("INSERT INTO nonces VALUES (?, ?)", (command.nonce, refusal))

    def _make_change(self, command: commands.Change) -> None:
        match command:
            case commands.SetDataOwner():
                self.governance.set_data_owner(command.entry)
            case commands.PublishDataset():
                self.governance.publish_dataset(command.entry, command.budget)
            case commands.SetPolicy():
                name, dataset = command.data_owner, command.dataset
                self.governance.check_data_owner(name, command.public_key, dataset)
                self.budgets.change_policy(name, dataset, command.changes)
