"""Receipts for the verdicts, charges and recovered changes of releases 0.1 and 0.2.

Those releases reported no verdict, and a zcdp debit gets its charge only at the upgrade. Without
these receipts, a backup from before the upgrade would recover another amount spent.
"""

from dataclasses import dataclass

from riverbend.migrations.format3.ledger import (
    DataOwnerEntry,
    EarlierChangesEntry,
    EarlierDebitsEntry,
    PolicyEntry,
)
from riverbend.migrations.format3.owner.changes import get_subject
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import encode

_DEBITS_PER_ENTRY = 5000


@dataclass
class EarlierDebits:
    """Each ledger appends the entries once, after it has recovered those of any other history."""

    _store: Store
    _ledger: Ledger

    def needs_entries(self) -> bool:
        """Tell whether the ledger has records from before the upgrade, and lacks the entries."""
        return self._ledger.upgrade_position > 1 and not self._store.get_setting("has_debit_list")

    def append_entries(self) -> None:
        """Append the entries, unless that has been done."""
        if not self.needs_entries():
            return
        self._store.set_setting("has_debit_list", 1)
        self._append_changes()
        self._append_debits()

    def withdraw_entry(self, position: int) -> None:
        """Let append_entries replace an unreceipted entry that a recovery has outdated."""
        self._ledger.exclude_from_receipts(position)
        self._store.set_setting("has_debit_list", 0)

    def _append_changes(self) -> None:
        last_records = {}
        for record in self._ledger.list_records((DataOwnerEntry, PolicyEntry), 0):
            assert isinstance(record.entry, DataOwnerEntry | PolicyEntry)
            if self._ledger.is_reported(record.position):
                last_records[get_subject(record.entry)] = record
        records = [
            encode(record)
            for record in last_records.values()
            if record.is_recovered and record.position < self._ledger.upgrade_position
        ]
        if records:
            self._ledger.append_entry(EarlierChangesEntry(records))

    def _append_debits(self) -> None:
        unsent_ids = self._ledger.list_unsent_ids()
        rows = self._store.execute(
            "SELECT run_id, state, is_escrow, epsilon FROM debits LEFT JOIN charges"
            " USING (position) WHERE state = 'voided' OR NOT is_escrow OR epsilon IS NOT NULL"
            " ORDER BY position"
        ).fetchall()
        for offset in range(0, len(rows), _DEBITS_PER_ENTRY):
            entry = EarlierDebitsEntry([], [], [], [])
            for run_id, state, is_escrow, charge in rows[offset : offset + _DEBITS_PER_ENTRY]:
                if state == "settled" and not is_escrow:
                    entry.settled.append(run_id)
                if run_id in unsent_ids:
                    entry.unsent.append(run_id)
                if state == "voided":
                    entry.voided.append(run_id)
                elif charge is not None:
                    entry.charges.append((run_id, charge))
            self._ledger.append_entry(entry)
