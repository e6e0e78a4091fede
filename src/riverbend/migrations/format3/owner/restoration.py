"""Applying the records that a restored ledger lacks. recovery.py fetches them from the hub.

Recovered records are replayed in the order of their receipts. Changes that users made between the
restore and the recovery are newer than all of them, so they are then repeated on top. None of
those has been acknowledged, so one that only the restore made possible is undone instead.
"""

from collections.abc import Container
from dataclasses import dataclass

from msgspec import UNSET
from msgspec.structs import replace

from riverbend.migrations.format3 import ledger as entries
from riverbend.migrations.format3.accountant import compute_cost
from riverbend.migrations.format3.owner import commands, recovered_verdicts
from riverbend.migrations.format3.owner.budgets import Budgets
from riverbend.migrations.format3.owner.changes import Changes, get_subject
from riverbend.migrations.format3.owner.debits import ANY_SENDER, Debits
from riverbend.migrations.format3.owner.earlier_debits import EarlierDebits
from riverbend.migrations.format3.owner.earlier_runs import EarlierRuns
from riverbend.migrations.format3.owner.governance import Governance
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.migrations.format3.owner.receipted_records import (
    CHANGE_TYPES,
    ReceiptedRecords,
    compute_origin_id,
)
from riverbend.migrations.format3.owner.repeated_changes import ChangeRepeater, is_restriction
from riverbend.migrations.format3.owner_calls import get_nonce_position
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import decode, encode

TABLES = """
CREATE TABLE recovered_receipts (id BLOB PRIMARY KEY, resume_position INTEGER);
CREATE TABLE recovered_records (record_hash BLOB PRIMARY KEY) WITHOUT ROWID;
"""


@dataclass
class Restoration:
    """Compares the ledger with the hub's receipts, and applies the records that it lacks."""

    _store: Store
    _ledger: Ledger
    _governance: Governance
    _budgets: Budgets
    _debits: Debits
    _earlier_runs: EarlierRuns
    _changes: Changes

    def __post_init__(self) -> None:
        # The last consensus epoch in which the ledger was found to cover the hub's receipts.
        self.confirmed_epoch = self._store.get_setting("confirmed_epoch")
        # By the id of each recovered receipt and of each undo, oldest first.
        self._resume_positions = self._store.open_table("recovered_receipts", int)
        self._receipted = ReceiptedRecords(self._store, self._ledger)

    def record_restore(self) -> None:
        """Note until the next ConfirmLedger that all later records follow a restore."""
        self._store.set_setting("restore_position", self._ledger.position)

    def confirm_ledger(self, command: commands.ConfirmLedger) -> None:
        """Apply ConfirmLedger."""
        if command.epoch <= self.confirmed_epoch:
            return
        self.confirmed_epoch = command.epoch
        self._store.set_setting("confirmed_epoch", command.epoch)
        if self._store.get_setting("restore_position"):
            self._store.set_setting("restore_position", 0)
        if command.open_runs.run_ids:
            self._earlier_runs.bind_runs(command.open_runs)
        for debit in self._debits.outbox.values() if self._ledger.is_upgraded else ():
            # In a lost history, another process may have taken over the envelope and sent it.
            debit.sender = ANY_SENDER
        for debit in self._debits.list_held_debits():
            is_allowed = self._earlier_runs.allows_inputs(debit.entry.run_id, debit.inputs_id)
            # Since the upgrade, another value of the run can have left only after its own receipt.
            is_allowed |= 0 < self._ledger.upgrade_position < debit.position
            if debit.position > command.resume_position and not is_allowed:
                self._debits.discard_partial(debit)

    def restore_partial(self, command: commands.RestorePartial) -> None:
        """Apply RestorePartial."""
        debit = self._debits.outbox.get(command.position)
        if debit and debit.is_recovered and debit.entry.commitment == command.commitment:
            debit.partial = debit.partial or command.partial

    def find_resume_position(self, receipt: entries.ReceiptDocument) -> int | None:
        """Return the position up to which a receipt covers this ledger, or None if it is ahead."""
        # A receipt that follows a recovery can end with a record that precedes it.
        if self._ledger.has_record(receipt.position, receipt.record_hash) and (
            not receipt.recovered_id or receipt.recovered_id in self._resume_positions
        ):
            return receipt.position
        return self._resume_positions.get(receipt.compute_id())

    def recover_records(self, command: commands.RecoverRecords) -> None:
        """Apply RecoverRecords."""
        self._cancel_refunds(keeps_recoverable=self._ledger.is_upgraded)
        records = [decode(record, entries.LedgerRecord) for record in command.records]
        self._receipted.add_own_changes(command.resume_position)
        position = self._ledger.position
        for encoded, record in zip(command.records, records, strict=True):
            record_hash = entries.compute_record_hash(encoded)
            is_new = self._receipted.add_hash(record_hash) & self._receipted.add_origin(record)
            if is_new and not self._ledger.has_record(record.position, record_hash):
                if isinstance(record.entry, entries.HoldEntry):
                    self._debits.supersede_debit(record.entry)
                with self._ledger.append_as_recovered(record.recorded_at):
                    self._recover_entry(record.entry, command)
        if self._ledger.position > position:
            self._store.set_setting("has_unfinished_recovery", 1)
            if command.resume_position < self._ledger.upgrade_position:
                self._debits.mark_legacy_records()

    def upgrade_recoveries(self) -> None:
        """Add what releases 0.1 and 0.2 did not store of their recoveries and debits."""
        self._receipted.upgrade_copies()
        self._debits.released_partials.mark_all_missing()
        for record in self._ledger.iterate_backward():
            is_later = isinstance(record.entry, entries.RecoveryEntry | entries.HoldEntry)
            if record.is_recovered or is_later:
                self._store.set_setting("has_unfinished_recovery", record.is_recovered)
                return

    def finish_recovery(self, command: commands.FinishRecovery) -> None:
        """Apply FinishRecovery."""
        receipt = decode(command.receipt.payload, entries.ReceiptDocument)
        if self.find_resume_position(receipt) is not None:
            return
        self._resume_positions[receipt.compute_id()] = command.resume_position
        # A restored hub's latest receipt can be one whose records were all recovered before.
        if self._ledger.is_upgraded and not self._store.get_setting("has_unfinished_recovery"):
            return
        self._store.set_setting("has_unfinished_recovery", 0)
        records = self._list_unreceipted_records(command.resume_position)
        self._cancel_refunds()
        self._forfeit_escrow(records)
        self._annul_blocks(records)
        self._reconcile_records(records, self._list_abandoned_changes(records, command.epoch))
        self._ledger.append_entry(entries.RecoveryEntry(command.receipt))

    def _annul_blocks(self, records: list[entries.LedgerRecord]) -> None:
        """Undo the blocks of the data owners whom only the restore has listed again."""
        changed_names = set()
        for record in records:
            if isinstance(entry := record.entry, entries.DataOwnerEntry):
                changed_names.add(entry.name)
            elif (
                isinstance(entry, entries.DecisionEntry)
                and self._ledger.is_upgraded
                and entry.data_owner not in changed_names
                and self._is_recovered_after(f"data_owner/{entry.data_owner}", record.position)
            ):
                self._governance.annul_block(entry, record.position)

    def _list_abandoned_changes(self, records: list[entries.LedgerRecord], epoch: int) -> set[int]:
        """A change in the backup may be from a history that an earlier restore has ended."""
        return {
            record.position
            for record in records
            if isinstance(record.entry, CHANGE_TYPES)
            and (nonce := self._changes.find_nonce(record.position))
            and not self._outranks_receipts(record.entry, nonce, epoch)
            and self._is_recovered_after(get_subject(record.entry), record.position)
        }

    def _outranks_receipts(self, entry: entries.LedgerEntry, nonce: bytes, epoch: int) -> bool:
        """Tell whether a change followed the restore or, if that is unknown, only restricts."""
        if get_nonce_position(nonce) <= self._store.get_setting("restore_position"):
            return False
        if self._changes.has_started_in_epoch(nonce, epoch):
            return True
        if isinstance(entry, entries.PolicyEntry):
            policy, names = self._budgets.get_budget(entry.dataset).policy, entry.changed_fields
            return all(is_restriction(policy, name, entry.policy.get_field(name)) for name in names)
        return isinstance(entry, entries.DataOwnerEntry) and not entry.public_key

    def _list_unreceipted_records(self, resume_position: int) -> list[entries.LedgerRecord]:
        records = []
        # The last record of each receipted change, by its origin id.
        changes: dict[bytes, entries.LedgerRecord] = {}
        for _, encoded in self._ledger.list_reported_records(resume_position, 2**62):
            record = decode(encoded, entries.LedgerRecord)
            is_own = not record.is_recovered or self._is_repetition(record)
            is_change = isinstance(record.entry, CHANGE_TYPES)
            if (is_own or is_change) and self._receipted.has_origin(record):
                origin_id = compute_origin_id(record)
                # Another history has repeated the change, and that repetition is recovered.
                if is_change and origin_id in changes:
                    records.append(changes[origin_id])
                changes[origin_id] = record
            elif is_own and self._receipted.add_hash(entries.compute_record_hash(encoded)):
                records.append(record)
        return records

    def list_revoked_positions(self, resume_position: int) -> set[int]:
        """Return the records of revoked certificates that no receipt has ever carried."""
        position = self._get_acknowledged_position(resume_position)
        positions = self._changes.list_revoked_positions(position)
        positions = set(filter(self._ledger.is_reported, positions))
        # A listing that repeats a valid one grants nothing.
        valid_listings: dict[str, object] = {}
        for record in self._ledger.list_records((entries.DataOwnerEntry,), 0) if positions else ():
            entry = record.entry
            assert isinstance(entry, entries.DataOwnerEntry)
            listing = (entry.public_key, entry.datasets)
            if entry.public_key and valid_listings.get(entry.name) == listing:
                positions.discard(record.position)
            elif self._ledger.is_reported(record.position):
                valid_listings[entry.name] = None if record.position in positions else listing
        return positions

    def _get_acknowledged_position(self, resume_position: int) -> int:
        """A restored hub's receipts end before records that it has acknowledged."""
        return max(resume_position, self._store.get_setting("reported_position"))

    def undo_revoked_changes(self, resume_position: int) -> None:
        """Apply UndoRevokedChanges. A restored ledger accepted them under its old list."""
        positions = self.list_revoked_positions(resume_position)
        after_position = self._get_acknowledged_position(resume_position)
        # Later receipts skip these records. A backup from before the undo must not take those
        # receipts for proof that the records were acknowledged, so they name an id that it lacks.
        undo_id = entries.compute_record_hash(encode((self._ledger.record_hash, sorted(positions))))
        self._resume_positions[undo_id] = resume_position
        entry_types = (*CHANGE_TYPES, entries.DecisionEntry, entries.ChangeStartEntry)
        records = [
            record
            for record in self._ledger.list_records(entry_types, after_position)
            if self._ledger.is_reported(record.position) and not self._receipted.has_origin(record)
        ]
        repeater = self._create_repeater(positions)
        subjects = repeater.withdraw_grants(records)
        for subject in subjects:
            self._mark_recovered(subject)
        repeater.limit_first_budgets(records)
        unlisted_positions = {
            record.position
            for record in records
            if isinstance(record.entry, entries.PolicyEntry)
            and f"data_owner/{record.entry.author}" in subjects
        }
        replaced_positions = {
            record.position
            for record in records
            if isinstance(record.entry, CHANGE_TYPES)
            and record.position < subjects.get(get_subject(record.entry), 0)
        }
        self._reconcile_records(records, replaced_positions, positions | unlisted_positions)

    def _create_repeater(self, revoked_positions: Container[int]) -> ChangeRepeater:
        parts = (self._ledger, self._governance, self._budgets, self._changes)
        return ChangeRepeater(*parts, self._is_recovered_after, revoked_positions)

    def _cancel_refunds(self, keeps_recoverable: bool = False) -> None:
        """The lost history may have refunded these envelopes already, and used the room again."""
        for position in list(self._debits.refused_senders):
            if self._debits.read_debit(position).entry.is_escrow:
                self._debits.refused_senders[position] = recovered_verdicts.RECOVERY_SENDER
                if not keeps_recoverable:
                    del self._debits.refused_senders[position]

    def _forfeit_escrow(self, unreceipted: list[entries.LedgerRecord]) -> None:
        """Releases 0.1 and 0.2 sent envelopes before their receipts, up to the whole allowance."""
        datasets = {name for name, year in self._budgets.statuses if year <= self._budgets.year}
        for dataset in sorted(datasets):
            self._budgets.forfeit_escrow(dataset, self._budgets.get_budget(dataset).policy)
        for record in unreceipted:
            if isinstance(entry := record.entry, entries.PolicyEntry) and (
                earlier := self._ledger.find_earlier_policy(entry.dataset, record.position)
            ):
                self._budgets.forfeit_escrow(entry.dataset, earlier.policy)

    def _reconcile_records(
        self,
        records: list[entries.LedgerRecord],
        stale_positions: Container[int],
        revoked_positions: Container[int] = (),
    ) -> None:
        """Repeat or undo each of the ledger's records that no receipt carries."""
        positions = {record.position for record in records}
        valid_changes: list[tuple[entries.LedgerRecord, bytes]] = []
        stale_changes: list[tuple[entries.LedgerRecord, bytes]] = []
        for record in records:
            entry, position = record.entry, record.position
            if debit := self._debits.outbox.get(position):
                # It may be an uncommitted Hold from the backup, whose budget others have spent.
                self._debits.discard_partial(debit)
            elif isinstance(entry, entries.EarlierChangesEntry | entries.EarlierDebitsEntry):
                EarlierDebits(self._store, self._ledger).withdraw_entry(position)
            elif isinstance(entry, entries.DecisionEntry):
                is_unlisted = self._is_recovered_after(f"data_owner/{entry.data_owner}", position)
                if is_unlisted or position in revoked_positions:
                    self._governance.annul_approval(entry, position)
            elif nonce := self._changes.find_nonce(position):
                is_stale = self._is_stale(record, get_nonce_position(nonce) in positions)
                is_stale |= position in stale_positions
                if position in revoked_positions:
                    is_stale |= not isinstance(entry, entries.PolicyEntry)
                elif isinstance(entry, entries.PolicyEntry):
                    is_stale |= self._is_recovered_after(f"data_owner/{entry.author}", position)
                (stale_changes if is_stale else valid_changes).append((record, nonce))
                # Its policy has the backup's values in the fields that it did not set.
                self._ledger.exclude_from_receipts(position)
            elif (
                isinstance(entry, entries.PolicyEntry)
                and self._ledger.is_upgraded
                and self._is_recovered_after(get_subject(entry), position)
            ):
                # An import has set the first policy of a dataset that the backup lacked.
                self._ledger.exclude_from_receipts(position)
        self._create_repeater(revoked_positions).repeat_changes(valid_changes, stale_changes)

    def _is_stale(self, change: entries.LedgerRecord, started_after_receipts: bool) -> bool:
        """Tell whether change is receipted, or started before a recovered change of its subject.

        Receipts carry a prefix of the ledger. So a change whose start they lack started after all
        recovered changes, and any other may have timed out before one of them.
        """
        entry, position = change.entry, change.position
        assert isinstance(entry, CHANGE_TYPES)
        if self._receipted.has_origin(change):
            return True
        return not started_after_receipts and self._is_recovered_after(get_subject(entry), position)

    def _is_repetition(self, record: entries.LedgerRecord) -> bool:
        """Tell whether an earlier recovery appended record to repeat a change."""
        is_change = self._ledger.is_upgraded and isinstance(record.entry, CHANGE_TYPES)
        return is_change and bool(self._changes.find_nonce(record.position))

    def _recover_entry(self, entry: entries.LedgerEntry, command: commands.RecoverRecords) -> None:
        match entry:
            case entries.HoldEntry() if not self._debits.find_state(entry.run_id):
                self._add_missing_budget(entry)
                self._restore_accountant(entry, command.resume_position)
                self._debits.discard_partial(self._debits.add_debit(entry, None))
            case entries.SettlementEntry():
                recovered_verdicts.recover_settlement(self._ledger, self._debits, entry)
            case entries.UnsentEntry():
                recovered_verdicts.recover_refunds(self._ledger, self._debits, entry)
            case entries.EarlierDebitsEntry():
                recovered_verdicts.recover_earlier_debits(self._ledger, self._debits, entry)
                self._store.set_setting("has_recovered_debit_list", 1)
            case entries.EarlierChangesEntry():
                for record in (decode(item, entries.LedgerRecord) for item in entry.records):
                    self._receipted.add_origin(record)
                    with self._ledger.append_as_recovered(record.recorded_at):
                        self._recover_entry(record.entry, command)
                self._ledger.append_entry(entry)
            case entries.DecisionEntry():
                self._governance.record_decision(entry, command.keeps_approvals)
            case entries.EarlierRunsEntry():
                self._earlier_runs.bind_runs(entry)
            case entries.OutcomeEntry() | entries.DeclineEntry():
                self._ledger.append_entry(entry)
            case entries.ChangeStartEntry() if self._ledger.is_upgraded:
                self._ledger.append_entry(entry)
            case entries.YearEntry():
                self._budgets.open_year(entry.year)
            case entries.PublicationEntry():
                self._governance.recover_publication(entry)
                self._mark_recovered(get_subject(entry))
            case entries.PolicyEntry() if not self._is_repeated_first_policy(entry, command):
                # An earlier recovery may have forfeited the allowance that this entry replaces.
                if budget := self._budgets.find_budget(entry.dataset, self._budgets.year):
                    self._budgets.forfeit_escrow(entry.dataset, budget.policy)
                self._budgets.record_policy(entry)
                self._mark_recovered(get_subject(entry))
                if entry.year < self._budgets.year:
                    # The backup held an uncommitted OpenYear, which the lost history applied later.
                    fields = (*entry.policy.list_fields(), *entry.changed_fields)
                    self._budgets.repeat_change(replace(entry, changed_fields=fields))
                    self._ledger.exclude_from_receipts(self._ledger.position)
                    self._mark_recovered(get_subject(entry))
                self._rescale_earlier_charges(entry)
            case entries.DataOwnerEntry():
                self._governance.set_data_owner(entry)
                self._mark_recovered(get_subject(entry))

    def _rescale_earlier_charges(self, policy: entries.PolicyEntry) -> None:
        """A policy that precedes the receipts' list of charges also preceded their upgrade."""
        is_listed = self._store.get_setting("has_recovered_debit_list")
        if is_listed or not EarlierDebits(self._store, self._ledger).needs_entries():
            return
        if items := self._debits.derive_earlier_charges(policy.dataset, policy.year):
            entry = entries.EarlierDebitsEntry([], [], [], items)
            recovered_verdicts.recover_earlier_debits(self._ledger, self._debits, entry)
            self._ledger.exclude_from_receipts(self._ledger.position)

    def _is_repeated_first_policy(
        self, entry: entries.PolicyEntry, command: commands.RecoverRecords
    ) -> bool:
        """Releases 0.1 and 0.2 put the default policy of an import after the recovered policies."""
        if entry.changed_fields or entry.author == "recovery" or not self._ledger.is_upgraded:
            return False
        is_receipted = self._ledger.find_earlier_policy(entry.dataset, command.resume_position + 1)
        return bool(is_receipted) or self._is_recovered_after(get_subject(entry), 0)

    def _mark_recovered(self, subject: str) -> None:
        if not self._ledger.is_upgraded:
            self._ledger.exclude_from_receipts(self._ledger.position)
        self._changes.mark_changed(subject)
        self._store.set_setting(f"recovered_at/{subject}", self._ledger.position)

    def _is_recovered_after(self, subject: str, position: int) -> bool:
        return self._store.get_setting(f"recovered_at/{subject}") > position

    def _add_missing_budget(self, hold: entries.HoldEntry) -> None:
        """Releases 0.1 and 0.2 sent a restored hub recovered debits without their policy."""
        if self._ledger.is_upgraded and not self._budgets.find_budget(hold.dataset, hold.year):
            entry = entries.PolicyEntry(
                "recovery", hold.dataset, hold.year, entries.Policy(budget=0)
            )
            self._budgets.record_policy(entry)

    def _restore_accountant(self, hold: entries.HoldEntry, resume_position: int) -> None:
        """Undo a change of accountant that was possible only because the restore hid this debit."""
        subject = f"policy/{hold.dataset}"
        changed_at = self._changes.get_change_position(subject)
        is_receipted = changed_at <= resume_position or self._is_recovered_after(
            subject, changed_at - 1
        )
        if is_receipted and self._ledger.is_upgraded:
            return
        policy = current = self._budgets.get_budget(hold.dataset, hold.year).policy
        if isinstance(hold, entries.ZcdpHoldEntry):
            policy = replace(current, accountant="zcdp", zcdp_move=hold.zcdp_move or UNSET)
        elif current.zcdp_move or compute_cost(current, hold.epsilon) != hold.cost:
            accountant = "basic" if hold.cost == hold.epsilon else "zcdp"
            policy = replace(current.clear_move(), accountant=accountant)
        if self._ledger.is_upgraded and self._store.get_setting(f"reset_at/{subject}") < changed_at:
            # The budget decides the charge of a zcdp debit from release 0.1 or 0.2.
            self._store.set_setting(f"reset_at/{subject}", changed_at)
            for record in self._ledger.list_records((entries.PolicyEntry,), 0):
                assert isinstance(record.entry, entries.PolicyEntry)
                if record.entry.dataset == hold.dataset and self._receipted.has_origin(record):
                    policy = replace(policy, budget=record.entry.policy.budget)
        if policy != current:
            entry = entries.PolicyEntry("recovery", hold.dataset, hold.year, policy)
            self._ledger.exclude_from_receipts(self._budgets.record_policy(entry))
