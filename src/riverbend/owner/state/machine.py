"""An owner's replicated state machine. It reads no clock, and a refusal has no effect."""

import apsw
from msgspec.structs import replace

from riverbend.node.store import Store, StoreRevocations
from riverbend.owner.state import commands
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.changes import Changes
from riverbend.owner.state.comments import CommentCopies
from riverbend.owner.state.debits import Debits
from riverbend.owner.state.exclusions import Exclusions
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.kept_requests import KeptRequests
from riverbend.owner.state.ledger import Ledger
from riverbend.owner.state.recovery import UNCONFIRMED_MESSAGE, Recovery
from riverbend.owner.state.release import ReleaseRule
from riverbend.owner.state.slots import Slots, build_evidence_entry
from riverbend.protocol.encoding import decode, decode_union, encode
from riverbend.protocol.hub_calls import ReturnedRequest
from riverbend.protocol.ledger import (
    ClockEntry,
    CommitmentEntry,
    DayEntry,
    DebitEntry,
    EvidenceEntry,
    ExclusionListEntry,
    LeaderEntry,
    LedgerRecord,
    LostRunsEntry,
    LostVerdictsEntry,
    VerdictEntry,
    YearEntry,
)
from riverbend.protocol.network_records import NetworkRecords
from riverbend.system.errors import (
    ConflictError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.transport.identity import Identity

_DEBIT_ENTRY_TYPES = (DebitEntry, CommitmentEntry, VerdictEntry, LostRunsEntry, LostVerdictsEntry)


class OwnerState:
    """Governance, budgets and debits, which all follow from the records of the ledger."""

    def open(self, database: apsw.Connection) -> None:
        """Attach to the database."""
        self._database = database
        self._load_parts()

    def _load_parts(self) -> Recovery:
        store = self.store = Store(self._database)
        self.slots = Slots(store)
        self.ledger = Ledger(store, self.apply_record)
        self.budgets = Budgets(store, self.ledger)
        self.governance = Governance(store, self.ledger, self.budgets)
        parts = (self.ledger, self.governance, self.budgets)
        self.debits = Debits(store, *parts)
        self.exclusions = Exclusions(store, self.ledger)
        self.changes = Changes(store, *parts, self.exclusions)
        self.kept_requests = KeptRequests(store, self.ledger)
        self.comments = CommentCopies(store)
        self.release = ReleaseRule(*parts, self.debits)
        self.recovery = Recovery(
            store, *parts, self.debits, self.changes, self.exclusions, self._load_parts
        )
        return self.recovery

    @property
    def session_id(self) -> bytes:
        """That of the last StartSession, or no bytes if an epoch has begun since."""
        return self.ledger.session_id

    @property
    def noise_secret(self) -> bytes:
        """See Governance.read_noise_secret."""
        return self.governance.read_noise_secret()

    def read_network_records(self) -> NetworkRecords:
        """Return the records of the last StoreNetworkRecords."""
        query = "SELECT value FROM settings WHERE name = 'network_records'"
        encoded = self.store.fetch_value(query)
        records = decode(encoded, NetworkRecords) if encoded else NetworkRecords()
        return replace(
            records, revocation_list=records.revocation_list or self.store.revocations.encoded
        )

    def check_certificate(self, caller: Identity) -> None:
        """Raise PermissionDeniedError if the stored list revokes the certificate of caller."""
        if self.store.revocations.is_revoked(caller):
            raise PermissionDeniedError(
                f"certificate {caller.serial_number} was revoked", is_certificate_invalid=True
            )

    def check_session(self, session_id: bytes) -> None:
        """Raise ConflictError for an ended session, whose positions may be of another history."""
        if not session_id or session_id != self.session_id:
            raise ConflictError("a later leader or epoch has ended the session")

    def begin_epoch(self, is_history_lost: bool) -> None:
        """Note that the log may have lost committed entries."""
        self.recovery.begin_epoch(is_history_lost)

    def flush(self) -> None:
        """Write the state that is only in memory."""
        self.store.flush_tables()
        self.debits.flush_outbox()

    def apply_record(self, record: LedgerRecord) -> None:
        """Update the tables for the next record, whether it is new or the hub's."""
        if isinstance(record.entry, _DEBIT_ENTRY_TYPES):
            self.debits.apply_record(record)
            return
        entry = record.get_content()
        if isinstance(entry, EvidenceEntry):
            self.slots.apply_evidence(self.budgets.year, entry)
        if isinstance(entry, ExclusionListEntry):
            self.exclusions.apply_entry(entry, record.position)
        if isinstance(entry, LeaderEntry):
            self.ledger.values["leader_position"] = record.position
        self.budgets.apply_record(record, entry)
        self.governance.apply_record(record, entry)
        self.changes.apply_record(record)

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
            case commands.RecordLostVerdicts():
                self.check_session(command.session_id)
                self.debits.append_run_ids(LostVerdictsEntry, sorted(self.debits.outbox_by_run_id))
            case commands.Resume():
                return self.release.resume_debit(command, self.store.revocations)
            case commands.RaiseSlot():
                if self.ledger.is_confirmed and (evidence := build_evidence_entry(command)):
                    self.ledger.append_entry(evidence)
                else:
                    self.slots.raise_slot(self.budgets.year, command)
            case commands.StartSession():
                self._start_session(command)
            case StoreRevocations():
                self.store.store_revocations(command)
            case commands.StoreNetworkRecords():
                self.store.set_setting("network_records", encode(command.records))
            case commands.KeepRequest():
                self.kept_requests.add_request(command.request)
            case commands.KeepComments():
                self.check_session(command.session_id)
                self.comments.add_page(command.page)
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
                if command.session_id is not None:
                    self.check_session(command.session_id)
                for entry in command.entries:
                    is_reopened = entry.request_id in command.reopened_request_ids
                    self.governance.veto_request(entry, is_reopened)
            case commands.ChangeExclusions():
                return self.exclusions.apply_command(command)
            case commands.AbandonPublication():
                self.governance.abandon_publication(command.publication_id)
            case commands.Integrate():
                self.governance.integrate_request(command.entry, command.dataset)
            case commands.OpenYear():
                if self.budgets.may_open_year(command.year):
                    self.ledger.append_entry(YearEntry(command.year))
            case commands.AdvanceClock():
                if command.elapsed_until > self.budgets.elapsed_until > 0:
                    self.ledger.append_entry(ClockEntry(command.elapsed_until))
            case commands.RewindClock():
                if self.budgets.may_rewind_clock(command.elapsed_until):
                    self.ledger.append_entry(ClockEntry(command.elapsed_until))
            case commands.SetDay():
                if self.budgets.year and command.previous_day == self.budgets.day != command.day:
                    self.ledger.append_entry(DayEntry(command.day))
            case _:
                return self.changes.apply_change(command)
        return None

    def _start_session(self, command: commands.StartSession) -> None:
        if self.recovery.is_replaying():
            raise ConflictError("the tables are being rebuilt from the ledger")
        if command.session_id == self.session_id:
            return
        if command.loss and command.previous_session_id not in (None, self.session_id):
            raise ConflictError("another session has started since the copies were compared")
        self.store.set_setting("noise_secret", self.noise_secret or command.noise_secret)
        self.ledger.set_session_id(command.session_id)
        self.ledger.append_entry(LeaderEntry(command.session_id, not self.ledger.is_confirmed))
        if command.loss:
            self.ledger.append_entry(command.loss)
            self.exclusions.distrust_lists()
            self.debits.append_run_ids(LostRunsEntry, command.open_run_ids)

    def _decide_request(self, command: commands.Decide) -> int | None:
        """Return the result of Changes.apply_decision, or 0 if the decision must wait."""
        position: int | None = 0
        if self.ledger.is_confirmed:
            position = self.changes.apply_decision(command)
        else:
            self.recovery.defer_decision(command)
        if command.request and position is not None:
            self.kept_requests.add_request(ReturnedRequest(command.request, command.recorded_at))
        return position
