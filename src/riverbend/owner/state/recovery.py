"""Reconciling the ledger with the hub's copy, after a reboot or restore of either.

Nothing leaves the hospital, and no call is acknowledged, before its record is in both copies. So
one copy that is known to be current has all that matters. The normal path reads only
Ledger.is_confirmed. owner/leader/recovery.py fetches the hub's copy and proposes the commands.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from riverbend.node.store import Store
from riverbend.owner.state import commands
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.changes import Changes, compute_decision_id
from riverbend.owner.state.debits import ANY_SENDER, Debits
from riverbend.owner.state.exclusions import Exclusions
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.kept_requests import KeptRequests
from riverbend.owner.state.ledger import Ledger, OwnCopyState
from riverbend.protocol import ledger as entries
from riverbend.protocol.documents import DecisionDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import CopyState
from riverbend.system.errors import ConflictError, RiverbendError, UnavailableError
from riverbend.transport.identity import Identity

UNCONFIRMED_MESSAGE = (
    "most replicas were rebooted or restored, so the ledger may be out of date until it is "
    "compared with the hub's receipts"
)
# The tables that follow from the ledger, or refer to its positions.
_REBUILT_TABLES = (
    *("derived_values", "budgets", "spending", "data_owners", "publications", "requests"),
    *("debits", "incomplete_runs", "changes", "outbox", "refused_envelopes"),
    "library_debit_counts",
)
# One command applies at most this many records, so that the replica keeps answering its peers.
_MAX_RECORD_COUNT, _MAX_RECORD_BYTES = 2000, 2**18


class Copies(NamedTuple):
    """What the two sides know of their copies. Both are equal up to common_position."""

    own_state: OwnCopyState
    own_position: int
    # The hub has acknowledged the hospital's records up to here.
    receipted_position: int
    hub_state: CopyState
    hub_position: int
    common_position: int
    # Whether each copy has a LossEntry after common_position.
    has_own_loss: bool = False
    has_hub_loss: bool = False

    def lacks_receipts(self) -> bool:
        """Tell whether the hub has lost a record that it acknowledged, whatever it says."""
        # An earlier double loss has given up the records of a backup that precedes its LossEntry.
        is_abandoned = self.own_state == "lost" and self.has_hub_loss and not self.has_own_loss
        return self.common_position < self.receipted_position and not is_abandoned


def is_hub_current(copies: Copies) -> bool:
    """A dishonest hub must not take records back by calling an older copy confirmed."""
    return copies.hub_state == "confirmed" and not copies.lacks_receipts()


def is_double_loss(copies: Copies) -> bool:
    """Tell whether an envelope may have left whose debit is in neither copy."""
    is_prefix = copies.hub_position == copies.common_position
    if is_hub_current(copies):
        return False
    if copies.own_state == "confirmed":
        # Two confirmed copies that disagree belong to two groups that both ran as this hospital.
        return copies.hub_state == "confirmed" and not is_prefix
    if copies.hub_state == "new":
        return copies.own_state != "new"
    # A power loss of both sides loses nothing, and must not stop the hospital.
    knows_of_loss = "lost" in (copies.own_state, copies.hub_state) or copies.lacks_receipts()
    return knows_of_loss or not is_prefix


def assumes_no_loss(copies: Copies) -> bool:
    """Tell whether another hospital's proof that the hub was rolled back makes a double loss."""
    return copies.hub_state == copies.own_state == "rebooted" and not is_double_loss(copies)


def should_adopt(copies: Copies) -> bool:
    """Tell whether the hub's copy replaces the ledger after common_position."""
    if is_double_loss(copies):
        # A branch without a receipt has nothing that was acknowledged, however long it is. One
        # with a receipt that a confirmed copy lacks was given up at an earlier double loss.
        may_be_current = copies.lacks_receipts() and (
            copies.hub_state != "confirmed" or copies.own_state == "confirmed"
        )
        # A backup may be of a history that has ended, however long it is. So may a disk image.
        # A branch that has continued after a loss wins, and otherwise a copy that was not restored.
        own_rank = (copies.has_own_loss, copies.own_state != "lost", copies.own_position)
        hub_rank = (copies.has_hub_loss, copies.hub_state != "lost", copies.hub_position)
        has_branch = copies.hub_position > copies.common_position
        return has_branch and (not may_be_current or hub_rank > own_rank)
    # Otherwise a copy that is not current can have only uncommitted receipts beyond the ledger.
    return is_hub_current(copies) and copies.hub_position > copies.common_position


def _read_block(entry: entries.LedgerEntry) -> DecisionDocument | None:
    """Return the rejection or revocation that entry is, if it is one."""
    if not isinstance(entry, entries.DecisionEntry):
        return None
    decision = decode(entry.decision.payload, DecisionDocument)
    return None if decision.kind == "approve" else decision


@dataclass
class Recovery:
    """Every step can be interrupted. The next session then compares the copies again."""

    _store: Store
    _ledger: Ledger
    _governance: Governance
    _budgets: Budgets
    _debits: Debits
    _changes: Changes
    _exclusions: Exclusions
    # Loads every part of the state from the database again, and returns this one's successor.
    _reload: Callable[[], "Recovery"]

    def begin_epoch(self, is_history_lost: bool) -> None:
        """Distrust the ledger until ConfirmLedger."""
        if is_history_lost:
            self._ledger.set_copy_state("lost")
            self._store.set_setting("needs_fetch", True)
            self._exclusions.distrust_lists()
        elif self._ledger.is_confirmed:
            self._ledger.set_copy_state("rebooted")
        self._ledger.set_session_id(b"")
        self.forget_senders()

    def forget_senders(self) -> None:
        """In a lost history, another process may have taken over any envelope and sent it."""
        self._debits.refused_senders.clear()
        for debit in self._debits.outbox.values():
            debit.sender = ANY_SENDER

    def record_unreceipted_year(self, year: int, has_recovery: bool) -> None:
        """Note that release 0.1 or 0.2 ran in year, and whether the ledger was recovered in it."""
        self._store.set_setting("unreceipted_year", year)
        self._store.set_setting("has_unreceipted_recovery", has_recovery)

    def may_lack_earlier_debits(self, copies: Copies) -> bool:
        """Tell whether a restore may have lost debits of the open year that never had a receipt."""
        year = self._store.get_setting("unreceipted_year")
        if not year or year < self._budgets.year or "loss_position" in self._ledger.values:
            return False
        # A chain at the hub restates every debit that the ledger had at its conversion.
        is_restored = copies.own_state == "lost" and not copies.hub_position
        return is_restored or bool(self._store.get_setting("has_unreceipted_recovery"))

    def is_replaying(self) -> bool:
        """Tell whether the tables lack some of the ledger's records."""
        return bool(self._store.get_setting("replay_position"))

    def needs_fetch(self) -> bool:
        """Tell whether the hub may have the only copy of a partial, closure or request."""
        return bool(self._store.get_setting("needs_fetch"))

    def has_discarded_records(self) -> bool:
        """Tell whether RepeatRecords has work to do."""
        return bool(self._store.fetch_value("SELECT 1 FROM discarded_records"))

    def apply_command(self, command: commands.RecoveryCommand) -> None:
        """Apply command. The state machine has checked its session."""
        match command:
            case commands.AdoptRecords():
                self._adopt_records(command)
            case commands.DiscardRecords():
                rows = [(record,) for record in command.records]
                self._store.execute_many("INSERT OR IGNORE INTO discarded_records VALUES (?)", rows)
            case commands.RepeatRecords():
                self._repeat_records()
            case commands.FinishFetch():
                self._store.set_setting("needs_fetch", False)
            case commands.ConfirmLedger():
                # Only the blocks that were made since RepeatRecords are left.
                while self.has_discarded_records():
                    self._repeat_records()
                if self._store.get_setting("has_discarded_values"):
                    self._store.set_setting("has_discarded_values", False)
                    self._debits.run_records.erase_values_without_debit()
                self._ledger.advance_receipted_position(command.position)
                self._ledger.set_copy_state("confirmed")

    def _adopt_records(self, command: commands.AdoptRecords) -> None:
        ledger, recovery = self._ledger, self
        if command.head_hash != ledger.record_hash:
            raise ConflictError("the ledger has changed since it was compared with the hub's copy")
        if records := self._decode_chain(command.records):
            self.begin_epoch(is_history_lost=True)
            first_position = records[0].position
            if first_position <= ledger.position or records[0].starts_chain():
                recovery = self._cut_ledger(records[0], command.keeps_debits)
            elif not self.is_replaying():
                self._store.set_setting("replay_position", first_position)
            for record, encoded in zip(records, command.records, strict=True):
                recovery._ledger.store_record(record, encoded)
            query = "SELECT first_position FROM adopted_ranges WHERE last_position = ?"
            first_position = self._store.fetch_value(query, first_position - 1) or first_position
            row = (first_position, records[-1].position)
            self._store.execute("REPLACE INTO adopted_ranges VALUES (?, ?)", row)
        recovery._replay_records()

    def _decode_chain(self, encoded_records: list[bytes]) -> list[entries.LedgerRecord]:
        """Raise ConflictError unless the records are a chain that starts anew or in the ledger."""
        records = [decode(encoded, entries.LedgerRecord) for encoded in encoded_records]
        links = [(record.position - 1, record.previous_hash) for record in records]
        ends = [
            (record.position, entries.compute_record_hash(encoded))
            for record, encoded in zip(records, encoded_records, strict=True)
        ]
        is_attached = not records or records[0].starts_chain() or self._ledger.has_record(*links[0])
        if not is_attached or links[1:] != ends[:-1]:
            raise ConflictError("the adopted records do not continue the ledger")
        return records

    def _cut_ledger(self, first: entries.LedgerRecord, keeps_debits: bool) -> "Recovery":
        """Remove the records that first replaces, and all that was derived from any record."""
        store, start_position = self._store, self._ledger.start_position
        position = min(first.position, start_position) if first.starts_chain() else first.position
        entry_types = (entries.DecisionEntry, entries.DebitEntry, entries.CommitmentEntry)
        tags = [encode(entry_type.__name__) for entry_type in entry_types]
        store.execute(
            "INSERT OR IGNORE INTO discarded_records SELECT record FROM ledger WHERE position >= ?"
            " AND (instr(record, ?) OR (instr(record, ?) OR instr(record, ?)) AND ?)"
            " ORDER BY position",
            (max(position, start_position), *tags, keeps_debits),
        )
        store.execute("DELETE FROM ledger WHERE position >= ?", (position,))
        store.execute("DELETE FROM earlier_plaintexts WHERE position >= ?", (position,))
        store.execute("DELETE FROM adopted_ranges WHERE first_position >= ?", (position,))
        query = "UPDATE adopted_ranges SET last_position = min(last_position, ?)"
        store.execute(query, (position - 1,))
        store.set_setting("receipted_position", min(self._ledger.receipted_position, position - 1))
        store.set_setting("replay_position", 1)
        store.set_setting("has_discarded_values", True)
        for dataset in sorted(self._governance.datasets):
            self._governance.retire_snapshot(dataset)
        KeptRequests(store, self._ledger).clear_outcomes()
        for table in _REBUILT_TABLES:
            store.execute(f"DELETE FROM {table}")
        return self._reload()

    def _replay_records(self) -> None:
        """Apply the next records that the tables lack."""
        if position := self._store.get_setting("replay_position"):
            limits = (_MAX_RECORD_COUNT, _MAX_RECORD_BYTES)
            for encoded in self._ledger.list_records(position - 1, *limits):
                record = decode(encoded, entries.LedgerRecord)
                self._ledger.apply_record(record)
                position = 0 if record.position == self._ledger.position else record.position + 1
            self._store.set_setting("replay_position", position)
            for debit in list(self._debits.outbox.values()):
                self._debits.add_to_outbox(debit)

    def defer_decision(self, command: commands.Decide) -> None:
        """Keep a rejection or revocation until the ledger is confirmed, which then appends it.

        Any other answer, a refusal too, could be out of date.
        """
        entry = entries.DecisionEntry(command.caller.name, command.decision)
        change = entries.ChangeEntry(compute_decision_id(command), entry)
        try:
            self._changes.check_refusal(change.change_id)
            self._governance.check_decision(entry, command.caller.public_key)
        except RiverbendError as error:
            raise UnavailableError(f"{UNCONFIRMED_MESSAGE}; it refuses with: {error}") from None
        if _read_block(entry):
            self._changes.save_caller(command)
            record = entries.LedgerRecord(1, 0, b"", command.recorded_at, False, change)
            self.apply_command(commands.DiscardRecords([encode(record)]))

    def find_deferred_block(self, request_id: str, dataset: str) -> entries.DecisionEntry | None:
        """Return a rejection or revocation that the ledger will get before it is confirmed."""
        query = "SELECT record FROM discarded_records WHERE instr(record, ?)"
        for (encoded,) in self._store.execute(query, (request_id.encode(),)).fetchall():
            entry = decode(encoded, entries.LedgerRecord).get_content()
            block = _read_block(entry)
            if block and (block.request_id, block.dataset) == (request_id, dataset):
                assert isinstance(entry, entries.DecisionEntry)
                return entry
        return None

    def _repeat_records(self) -> None:
        query = "SELECT rowid, record FROM discarded_records ORDER BY rowid LIMIT ?"
        rows = self._store.execute(query, (_MAX_RECORD_COUNT,)).fetchall()
        for row_id, encoded in rows:
            self._store.execute("DELETE FROM discarded_records WHERE rowid = ?", (row_id,))
            record = decode(encoded, entries.LedgerRecord)
            if self.should_repeat(record):
                self._ledger.append_entry(record.entry, record.recorded_at)
        for debit in list(self._debits.outbox.values()) if rows else ():
            self._debits.add_to_outbox(debit)

    def should_repeat(self, record: entries.LedgerRecord) -> bool:
        """Only restrictions are repeated. A grant without a receipt had no effect on anyone."""
        entry = record.get_content()
        if isinstance(entry, entries.DebitEntry):
            has_budget = self._budgets.find_budget(entry.dataset, entry.year)
            return bool(has_budget) and not self._debits.find_debit(entry.run_id)
        if isinstance(entry, entries.CommitmentEntry):
            debit = self._debits.find_debit(entry.run_id)
            if not debit or debit.entry.commitment or debit.state == "refunded":
                return False
            return debit.entry.options.inputs_id == entry.inputs_id
        block, requests = _read_block(entry), self._governance.requests
        if not block or self._governance.has_own_block(requests[block.request_id, block.dataset]):
            return False
        return self.is_author_authorized(record, block.dataset)

    def is_author_authorized(self, record: entries.LedgerRecord, dataset: str) -> bool:
        """A restore can list a removed data owner again, or a key that has been replaced.

        The ledger shows that such a change preceded the block. Nothing orders a block and the
        revocation of its certificate, so the block then stands: it only restricts.
        """
        change_id = record.entry.change_id if isinstance(record.entry, entries.ChangeEntry) else b""
        query = "SELECT caller FROM attempts WHERE id = ?"
        if not (encoded := self._store.fetch_value(query, change_id)):
            # The record came from the hub, or from an earlier release.
            return True
        caller = decode(encoded, Identity)
        try:
            self._governance.check_data_owner(caller.name, caller.public_key, dataset)
        except RiverbendError:
            return False
        return True
