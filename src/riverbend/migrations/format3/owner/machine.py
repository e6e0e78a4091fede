"""An owner's replicated state machine. It reads no clock, and a refusal has no effect."""

import apsw
from msgspec.structs import replace

from riverbend.migrations.format3.identity import Identity
from riverbend.migrations.format3.owner import (
    budgets,
    changes,
    commands,
    debits,
    earlier_runs,
    governance,
    ledger,
    restoration,
)
from riverbend.migrations.format3.owner.decided_requests import DecidedRequests
from riverbend.migrations.format3.owner.decision_attempts import DecisionAttempts
from riverbend.migrations.format3.owner.earlier_debits import EarlierDebits
from riverbend.migrations.format3.owner.release import ReleaseRule
from riverbend.migrations.format3.owner.slots import Slots
from riverbend.migrations.format3.store import Store, StoreRevocations
from riverbend.protocol.encoding import decode_union
from riverbend.system.errors import (
    ConflictError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)


class OwnerState:
    """Governance, budgets and debits, with the ledger that records their changes."""

    def open(self, database: apsw.Connection) -> None:
        """Attach to the database."""
        modules = (ledger, budgets, governance, debits, changes, restoration)
        tables = "".join(module.TABLES for module in modules)
        store = self.store = Store(database, tables, debits.MIGRATION + earlier_runs.MIGRATION)
        self.slots = Slots(store)
        self.ledger = ledger.Ledger(store)
        self.budgets = budgets.Budgets(store, self.ledger)
        self.governance = governance.Governance(store, self.ledger, self.budgets)
        parts = (self.ledger, self.governance, self.budgets)
        self.debits = debits.Debits(store, *parts)
        self.earlier_debits = EarlierDebits(store, self.ledger)
        self.changes = changes.Changes(store, *parts)
        self.decided_requests = DecidedRequests(store)
        self._decisions = DecisionAttempts(self.ledger, self.governance, self.changes)
        runs = earlier_runs.EarlierRuns(self.ledger, store.open_table("earlier_runs", str))
        self.release = ReleaseRule(*parts, self.debits, runs)
        self.restoration = restoration.Restoration(store, *parts, self.debits, runs, self.changes)
        self.noise_secret = self.governance.read_noise_secret()

    @property
    def reported_position(self) -> int:
        """The hub has committed every reported record up to this position."""
        return self.store.get_setting("reported_position")

    @property
    def outcome_fence(self) -> int:
        """No outcome or verdict of a hub's lost history follows the next session's start."""
        return self.store.get_setting("outcome_fence")

    def check_certificate(self, caller: Identity) -> None:
        """Raise PermissionDeniedError if the stored list revokes the certificate of caller."""
        if self.store.revocations.is_revoked(caller):
            raise PermissionDeniedError(f"certificate {caller.serial_number} was revoked")

    def begin_epoch(self, is_history_lost: bool) -> None:
        """Note where a restored ledger ends."""
        if is_history_lost and self.ledger.is_upgraded:
            self.restoration.record_restore()

    def flush(self) -> None:
        """Write the state that is only in memory."""
        self.store.flush_tables()
        self.debits.flush_outbox()

    def apply(self, index: int, command: bytes) -> object:
        """Apply one command. A refusal is returned as a RiverbendError."""
        try:
            return self.apply_command(decode_union(command, commands.OwnerCommand))
        except RiverbendError as error:
            return error.with_traceback(None)

    def apply_command(self, command: commands.OwnerCommand) -> object:
        """Return the result of a decoded command, or raise its refusal."""
        if isinstance(command, commands.RecordedCommand):
            self.ledger.recorded_at = command.recorded_at
        if isinstance(command, commands.Decide | commands.Change):
            self.check_certificate(changes.build_caller(command))
        match command:
            case commands.Hold():
                return self.release.hold_debit(command, self.store.revocations)
            case commands.DebitBatch():
                self.apply_command(command.settle)
                return [self.apply_command(hold) for hold in command.holds]
            case commands.Settle():
                # A restored hub may have released a partial that its lost history refused.
                if command.fence not in (None, self.outcome_fence):
                    command = replace(command, outcomes=[])
                self.release.settle_debits(command)
                if command.reported_position > self.reported_position:
                    self.store.set_setting("reported_position", command.reported_position)
            case commands.RecordOutcomes():
                if command.fence != self.outcome_fence:
                    raise ConflictError("the outcomes are from an earlier hub session")
                self.release.record_outcomes(command)
            case commands.Decide():
                position = self._decisions.apply_decision(command)
                if command.request:
                    self.decided_requests.add_request(
                        command.request, position, command.recorded_at
                    )
                return position
            case commands.Integrate():
                self.governance.integrate_request(command.entry, command.dataset)
            case commands.RaiseSlot():
                self.slots.raise_slot(self.budgets.year, command)
            case commands.PrepareSession():
                self.noise_secret = self.noise_secret or command.noise_secret
                self.store.set_setting("noise_secret", self.noise_secret)
                self.store.set_setting("outcome_fence", self.outcome_fence + 1)
            case commands.OpenYear():
                self.budgets.open_year(command.year)
            case commands.RecoverRecords():
                self.restoration.recover_records(command)
                if self.ledger.is_upgraded:
                    self.decided_requests.schedule_fetch(self.ledger.position)
            case commands.FinishRecovery():
                self.restoration.finish_recovery(command)
            case commands.UndoRevokedChanges():
                self.restoration.undo_revoked_changes(command.resume_position)
            case commands.RepublishDatasets():
                self.governance.republish_datasets()
                self.earlier_debits.append_entries()
            case commands.UpgradeRules():
                if not self.ledger.is_upgraded:
                    self.ledger.record_upgrade()
                    self.debits.convert_budgets()
                    self.restoration.upgrade_recoveries()
            case commands.RestorePartial():
                self.restoration.restore_partial(command)
            case commands.KeepPartials():
                for key, partial in command.partials:
                    self.debits.keep_partial(key, partial)
            case commands.KeepRequest():
                position = self.ledger.position
                self.decided_requests.add_request(command.request, position, command.recorded_at)
            case commands.FinishRequestFetch():
                self.decided_requests.finish_fetch(command.position)
            case commands.ConfirmLedger():
                self.restoration.confirm_ledger(command)
            case StoreRevocations():
                self.store.store_revocations(command)
            case commands.StartChange():
                return self.changes.start_change(command)
            # Release 0.1, which had no secret, checked a policy against these debits too.
            case commands.SetPolicy() if self.noise_secret and self.debits.has_valueless_debit():
                raise UnavailableError("a recovery awaits the hub's verdicts on its debits")
            case _:
                self.changes.apply_change(command)
        return None
