"""An owner's replicated state machine. It reads no clock, and a refusal has no effect."""

from typing import cast

from riverbend.migrations.format4.owner.budgets import Budgets
from riverbend.migrations.format4.owner.changes import Changes
from riverbend.migrations.format4.owner.debits import Debits
from riverbend.migrations.format4.owner.governance import Governance
from riverbend.migrations.format4.owner.ledger import Ledger
from riverbend.migrations.format4.owner.recovery import Recovery
from riverbend.migrations.format4.owner.release import ReleaseRule
from riverbend.migrations.format4.store import Store
from riverbend.migrations.format5.ledger import (
    ClockEntry,
    CommitmentEntry,
    DayEntry,
    DebitEntry,
    LeaderEntry,
    LedgerRecord,
    VerdictEntry,
    YearEntry,
)
from riverbend.migrations.format5.owner import commands
from riverbend.migrations.format5.owner import machine as format5
from riverbend.migrations.format5.owner.kept_requests import KeptRequests
from riverbend.migrations.format5.owner.recovery import UNCONFIRMED_MESSAGE
from riverbend.migrations.format5.owner.slots import Slots
from riverbend.migrations.format5.store import StoreRevocations
from riverbend.system.errors import (
    ConflictError,
    UnavailableError,
)


class OwnerState(format5.OwnerState):
    """The methods that format 5 changed."""

    def _load_parts(self) -> Recovery:
        store = self.store = Store(self._database)
        self.slots = Slots(store)
        self.ledger = Ledger(store, self.apply_record)
        self.budgets = Budgets(store, self.ledger)
        self.governance = Governance(store, self.ledger, self.budgets)
        parts = (self.ledger, self.governance, self.budgets)
        self.debits = Debits(store, *parts)
        self.changes = Changes(store, *parts)
        self.kept_requests = KeptRequests(store, self.ledger)
        self.release = ReleaseRule(*parts, self.debits)
        self.recovery = Recovery(store, *parts, self.debits, self.changes, self._load_parts)
        self.noise_secret = self.governance.read_noise_secret()
        return self.recovery

    def apply_record(self, record: LedgerRecord) -> None:
        """Update the tables for the next record, whether it is new or the hub's."""
        if isinstance(record.entry, (DebitEntry, CommitmentEntry, VerdictEntry)):
            self.debits.apply_record(record)
            return
        entry = record.get_content()
        if isinstance(entry, LeaderEntry):
            self.ledger.values["leader_position"] = record.position
        self.budgets.apply_record(record, entry)
        self.governance.apply_record(record, entry)
        self.changes.apply_record(record)

    def apply_command(self, command: commands.OwnerCommand) -> object:
        """Return the result of a decoded command, or raise its refusal."""
        if isinstance(command, commands.RecordedCommand):
            self.ledger.recorded_at = command.recorded_at
        if isinstance(command, commands.CallCommand):
            self.check_certificate(command.caller)
        match command:
            case commands.Hold():
                return self.release.hold_debit(command, self.store.revocations)
            case commands.DebitBatch():
                self.apply_command(command.settle)
                return [self.apply_command(hold) for hold in command.holds]
            case commands.Settle():
                self.check_session(command.session_id)
                self.ledger.advance_receipted_position(command.receipted_position)
                self.release.settle_debits(command)
            case commands.Resume():
                return self.release.resume_debit(command, self.store.revocations)
            case commands.RaiseSlot():
                self.slots.raise_slot(self.budgets.year, command)
            case commands.StartSession():
                self._start_session(command)
            case StoreRevocations():
                self.store.store_revocations(command)
            case commands.StoreNetworkRecords():
                self.store.set_setting("network_records", self.store.encode_value(command.records))
            case commands.KeepRequest():
                self.kept_requests.add_request(command.request)
            case commands.AdoptRecords() | commands.DiscardRecords():
                self.recovery.apply_command(command)
            case commands.RepeatRecords() | commands.ConfirmLedger() | commands.FinishFetch():
                self.check_session(command.session_id)
                self.recovery.apply_command(command)
            case commands.Decide():
                return self._decide_request(command)
            # A change on top of an old backup could undo a later one that the backup lacks.
            case _ if not self.ledger.is_confirmed:
                raise UnavailableError(UNCONFIRMED_MESSAGE)
            case commands.Veto():
                for entry in command.entries:
                    self.governance.veto_request(entry, is_reopened=False)
            case commands.Integrate():
                self.governance.integrate_request(command.entry, command.dataset)
            case commands.OpenYear():
                if self.budgets.may_open_year(command.year):
                    self.ledger.append_entry(YearEntry(command.year))
            case commands.AdvanceClock():
                if command.elapsed_until > self.budgets.elapsed_until > 0:
                    self.ledger.append_entry(ClockEntry(command.elapsed_until))
            case commands.SetDay():
                if self.budgets.year and command.previous_day == self.budgets.day != command.day:
                    self.ledger.append_entry(DayEntry(command.day))
            case _:
                return self.changes.apply_change(cast(commands.Change, command))
        return None

    def _start_session(self, command: commands.StartSession) -> None:
        if self.recovery.is_replaying():
            raise ConflictError("the tables are being rebuilt from the ledger")
        if command.session_id == self.session_id:
            return
        self.noise_secret = self.noise_secret or command.noise_secret
        self.store.set_setting("noise_secret", self.noise_secret)
        self.store.set_setting("session_id", command.session_id)
        self.ledger.append_entry(LeaderEntry(command.session_id, not self.ledger.is_confirmed))
        if command.loss:
            self.ledger.append_entry(command.loss)
