"""The records that a ledger has found in the hub's receipts.

A recovery appends a copy of each record that it lacks, and receipts carry the copies too, because
a restored hub may have lost the originals. So receipts can hold a change several times, also after
a later one. Only its first occurrence applies.
"""

import hashlib
from dataclasses import dataclass

from riverbend.migrations.format3 import ledger as entries
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import encode

# The entries of which a later one undoes an earlier one.
CHANGE_TYPES = (entries.DataOwnerEntry, entries.PublicationEntry, entries.PolicyEntry)


def compute_origin_id(record: entries.LedgerRecord) -> bytes:
    """Return a hash that is equal for a record, its copies and its repetitions."""
    entry = record.entry
    content: object = entry
    if isinstance(entry, entries.PolicyEntry) and entry.changed_fields:
        values = {name: repr(entry.policy.get_field(name)) for name in entry.changed_fields}
        content = (entry.author, entry.dataset, values)
    return hashlib.sha256(encode(("origin", record.recorded_at, content))).digest()


@dataclass
class ReceiptedRecords:
    """The table recovered_records has their hashes and their origin ids."""

    _store: Store
    _ledger: Ledger

    def add_hash(self, record_hash: bytes) -> bool:
        """Remember a hash, and tell whether it is new."""
        query = "INSERT OR IGNORE INTO recovered_records VALUES (?)"
        return bool(self._store.execute(query, (record_hash,)).rowcount)

    def add_origin(self, record: entries.LedgerRecord) -> bool:
        """Remember a record, and tell whether it is the first with its origin."""
        return not self._ledger.is_upgraded or self.add_hash(compute_origin_id(record))

    def has_origin(self, record: entries.LedgerRecord) -> bool:
        """Tell whether a receipt has record, a copy of it or a repetition of it."""
        query = "SELECT 1 FROM recovered_records WHERE record_hash = ?"
        return bool(self._store.fetch_value(query, compute_origin_id(record)))

    def add_own_changes(self, last_position: int) -> None:
        """Remember the ledger's changes up to last_position, which the receipts cover."""
        position = self._store.get_setting("receipted_changes_position")
        if self._ledger.is_upgraded and position < last_position:
            self._store.set_setting("receipted_changes_position", last_position)
            for record in self._ledger.list_records(CHANGE_TYPES, position):
                if record.position <= last_position and self._ledger.is_reported(record.position):
                    self.add_origin(record)

    def upgrade_copies(self) -> None:
        """Let receipts carry the changes that releases 0.1 and 0.2 recovered and then omitted."""
        for record in self._ledger.list_records(CHANGE_TYPES, 0):
            if record.is_recovered and getattr(record.entry, "author", "") != "recovery":
                self.add_origin(record)
                self._ledger.include_in_receipts(record.position)
