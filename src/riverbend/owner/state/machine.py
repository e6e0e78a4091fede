"""An owner's replicated state machine. It reads no clock, and a refusal has no effect."""

import sqlite3

from riverbend.node.store import Store, StoreRevocations
from riverbend.owner.state import (
    budgets,
    changes,
    commands,
    debits,
    earlier_runs,
    governance,
    ledger,
    outbox,
    restoration,
)
from riverbend.owner.state.outcomes import Outcomes
from riverbend.owner.state.release import ReleaseRule
from riverbend.owner.state.slots import Slots
from riverbend.protocol.encoding import decode_union
from riverbend.system.errors import RiverbendError, UnavailableError


class OwnerState:
    """Governance, budgets and debits, with the ledger that records their changes."""

    store: Store

    def open(self, database: sqlite3.Connection) -> None:
        """Attach to the database."""
        modules = (ledger, budgets, governance, debits, outbox, changes, restoration)
        tables = "".join(module.TABLES for module in modules)
        self.store = Store(database, tables, outbox.MIGRATION + earlier_runs.MIGRATION)
        self.slots = Slots(self.store)
        self.ledger = ledger.Ledger(self.store)
        self.budgets = budgets.Budgets(self.store, self.ledger)
        self.governance = governance.Governance(self.store, self.ledger, self.budgets)
        self.debits = debits.Debits(self.store, self.ledger, self.governance, self.budgets)
        runs = earlier_runs.EarlierRuns(self.store, self.ledger)
        parts = (self.ledger, self.governance, self.budgets, self.debits, runs)
        self.release = ReleaseRule(*parts)
        self.changes = changes.Changes(self.store, self.ledger, self.governance, self.budgets)
        self.restoration = restoration.Restoration(self.store, *parts, self.changes)
        self.outcomes = Outcomes(self.store, self.ledger, self.debits)
        # The hub has committed every reported record up to this position.
        self.reported_position = self.store.get_setting("reported_position")
        query = "SELECT value FROM settings WHERE name = 'noise_secret'"
        # It is in no ledger record, and empty until the first hub session.
        self.noise_secret: bytes = (self.store.execute(query).fetchone() or [b""])[0]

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
        if isinstance(command, commands.CreateNoiseSecret):
            self.noise_secret = self.noise_secret or command.secret
            self.store.set_setting("noise_secret", self.noise_secret)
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
            case commands.RaiseSlot():
                self.slots.raise_slot(self.budgets.year, command)
            case commands.FenceOutcomes():
                self.outcomes.advance_fence()
            case commands.RecordOutcomes():
                self.outcomes.record_outcomes(command)
            case commands.OpenYear():
                self.budgets.open_year(command.year)
            case commands.RecoverRecords():
                self.restoration.recover_records(command)
            case commands.FinishRecovery():
                self.restoration.finish_recovery(command)
            case commands.RestorePartial():
                self.restoration.restore_partial(command)
            case commands.ConfirmLedger():
                self.restoration.confirm_ledger(command)
            case commands.StartChange():
                return self.changes.start_change(command)
            # Release 0.1, which had no secret, checked a policy against these debits too.
            case commands.SetPolicy() if (
                self.noise_secret and self.debits.outbox.valueless_positions
            ):
                raise UnavailableError("a recovery awaits the hub's verdicts on its debits")
            case _:
                self.changes.apply_change(command)
        return None
