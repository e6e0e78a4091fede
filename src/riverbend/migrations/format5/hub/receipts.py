"""The owners' receipts: one row for each recent one, and one for each archived page."""

from riverbend.migrations.format5.hub.blobs import BlobTable
from riverbend.migrations.format5.items import Extent, Item, is_in_tail
from riverbend.migrations.format5.store import Store
from riverbend.protocol.encoding import decode_union, encode

_TABLE_NAMES = ("receipt_pages", "receipts")


class ReceiptTable:
    """A page is an encoded list of (sequence, receipt), newest first, under its lowest sequence."""

    def __init__(self, store: Store, blobs: BlobTable) -> None:
        self._store = store
        self._blobs = blobs
        self._unsaved_rows: list[tuple[str, bytes]] = []

    def add_receipt(self, owner: str, receipt: Item) -> None:
        """Append an encoded, signed receipt. save_changes must end the command."""
        self._unsaved_rows.append((owner, encode(receipt)))

    def save_changes(self) -> None:
        """Write the added receipts."""
        if self._unsaved_rows:
            self._store.execute_many("INSERT INTO receipts VALUES (NULL, ?, ?)", self._unsaved_rows)
            self._unsaved_rows.clear()

    def archive_receipts(self, last_sequence: int, pages: list[tuple[str, int, Extent]]) -> None:
        """Replace the receipts through last_sequence by pages."""
        self._store.execute("DELETE FROM receipts WHERE sequence <= ?", (last_sequence,))
        self._store.execute_many(
            "INSERT OR REPLACE INTO receipt_pages VALUES (?, ?, ?)",
            [(owner, sequence, encode(page)) for owner, sequence, page in pages],
        )

    def truncate_receipts(self, blob_id: int, offset: int, end_offset: int) -> list[str]:
        """Delete each owner's receipts from its first in a lost range, and return the owners."""
        owners: set[str] = set()
        for table in _TABLE_NAMES:
            query = f"SELECT owner, sequence, item FROM {table} ORDER BY sequence"
            for owner, sequence, encoded in self._store.execute(query).fetchall():
                item = decode_union(encoded, Item)
                if owner in owners or is_in_tail(item, blob_id, offset, end_offset):
                    owners.add(owner)
                    self._blobs.release_items([item])
                    query = f"DELETE FROM {table} WHERE owner = ? AND sequence = ?"
                    self._store.execute(query, (owner, sequence))
        return sorted(owners)
