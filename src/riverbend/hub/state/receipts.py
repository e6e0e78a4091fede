"""The owners' receipts: one row for each recent one, and one for each archived page."""

from riverbend.hub.blobs.format import Extent, Item, is_in_tail
from riverbend.hub.state.blobs import BlobTable
from riverbend.node.store import Store
from riverbend.protocol.encoding import decode_union, encode

_TABLE_NAMES = ("receipt_pages", "receipts")
# So many rows may await save_changes, which every query calls.
_MAX_UNSAVED_ROW_COUNT = 512


class ReceiptTable:
    """A page is an encoded list of (sequence, receipt), newest first, under its lowest sequence."""

    def __init__(self, store: Store, blobs: BlobTable) -> None:
        self._store = store
        self._blobs = blobs
        self._unsaved_rows: list[tuple[str, bytes]] = []

    def add_receipt(self, owner: str, encoded_item: bytes) -> None:
        """Append the Item of an encoded, signed receipt."""
        self._unsaved_rows.append((owner, encoded_item))
        if len(self._unsaved_rows) >= _MAX_UNSAVED_ROW_COUNT:
            self.save_changes()

    def save_changes(self) -> None:
        """Write the added receipts."""
        if self._unsaved_rows:
            self._store.execute_many("INSERT INTO receipts VALUES (NULL, ?, ?)", self._unsaved_rows)
            self._unsaved_rows.clear()

    def list_recent(self, owner: str, last_sequence: int, limit: int) -> list[tuple[int, Item]]:
        """Return up to limit unarchived receipts of owner, from last_sequence backward."""
        return self._list_rows("receipts", owner, last_sequence, limit)

    def find_page(self, owner: str, last_sequence: int) -> Item | None:
        """Return the newest page of owner that has a receipt at or before last_sequence."""
        rows = self._list_rows("receipt_pages", owner, last_sequence, 1)
        return rows[0][1] if rows else None

    def _list_rows(
        self, table: str, owner: str, last_sequence: int, limit: int
    ) -> list[tuple[int, Item]]:
        self.save_changes()
        rows = self._store.execute(
            f"SELECT sequence, item FROM {table} WHERE owner = ? AND sequence <= ?"
            " ORDER BY sequence DESC LIMIT ?",
            (owner, last_sequence, limit),
        )
        return [(sequence, decode_union(item, Item)) for sequence, item in rows]

    def count_recent(self) -> int:
        """Return an upper bound on the number of unarchived receipts."""
        query = "SELECT (SELECT MAX(sequence) FROM receipts) - (SELECT MIN(sequence) FROM receipts)"
        (difference,) = self._store.execute(query).fetchone()
        return len(self._unsaved_rows) + (0 if difference is None else int(difference) + 1)

    def list_oldest(self, limit: int) -> list[tuple[int, str, Item]]:
        """Return the (sequence, owner, receipt) of up to limit unarchived receipts."""
        self.save_changes()
        rows = self._store.execute("SELECT * FROM receipts ORDER BY sequence LIMIT ?", (limit,))
        return [(sequence, owner, decode_union(item, Item)) for sequence, owner, item in rows]

    def archive_receipts(self, last_sequence: int, pages: list[tuple[str, int, Extent]]) -> None:
        """Replace the receipts through last_sequence by pages."""
        self.save_changes()
        self._store.execute("DELETE FROM receipts WHERE sequence <= ?", (last_sequence,))
        self._store.execute_many(
            "INSERT OR REPLACE INTO receipt_pages VALUES (?, ?, ?)",
            [(owner, sequence, encode(page)) for owner, sequence, page in pages],
        )

    def truncate_receipts(self, blob_id: int, offset: int, end_offset: int) -> list[str]:
        """Delete each owner's receipts from its first in a lost range, and return the owners."""
        self.save_changes()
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
