"""The stored hash chain of an owner's ledger records."""

import contextlib
from collections.abc import Iterator

from riverbend.node.store import Store
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.ledger import (
    GENESIS_HASH,
    REPORTED_ENTRY_TYPES,
    LedgerEntry,
    LedgerRecord,
    PolicyEntry,
    SettlementEntry,
    UnsentEntry,
    UpgradeEntry,
    compute_record_hash,
)

TABLES = "CREATE TABLE ledger (position INTEGER PRIMARY KEY, is_reported INTEGER, record BLOB);"
# The records that find_settlement reads. It runs for each earlier debit, while the log is applied.
_MAX_SEARCH_COUNT = 1000


class Ledger:
    """An append-only chain. position and record_hash describe its last record."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # Set by the state machine for the command that it is applying.
        self.recorded_at = 0
        self.is_recovering = False
        # False while the commands of releases 0.1 and 0.2 replay as they first applied.
        self.is_upgraded = bool(store.get_setting("is_upgraded"))
        self.upgrade_position = store.get_setting("upgrade_position")
        query = "SELECT position, record FROM ledger ORDER BY position DESC LIMIT 1"
        row = store.execute(query).fetchone()
        self.position: int = row[0] if row else 0
        self.record_hash = compute_record_hash(row[1]) if row else GENESIS_HASH

    def record_upgrade(self) -> None:
        """Append the UpgradeEntry."""
        self.is_upgraded = True
        self._store.set_setting("is_upgraded", 1)
        self.upgrade_position = self.append_entry(UpgradeEntry(3))
        self._store.set_setting("upgrade_position", self.upgrade_position)

    def append_entry(self, entry: LedgerEntry, needs_receipt: bool = True) -> int:
        """Append entry, and return its position."""
        self.position += 1
        header = (self.position, self.record_hash, self.recorded_at, self.is_recovering)
        record = encode(LedgerRecord(1, *header, entry))
        self.record_hash = compute_record_hash(record)
        row = (self.position, needs_receipt and isinstance(entry, REPORTED_ENTRY_TYPES), record)
        self._store.execute("INSERT INTO ledger VALUES (?, ?, ?)", row)
        return self.position

    @contextlib.contextmanager
    def append_as_recovered(self, recorded_at: int) -> Iterator[None]:
        """Mark the records that the block appends as recovered, with the time of their original."""
        previous = (self.is_recovering, self.recorded_at)
        self.is_recovering, self.recorded_at = True, recorded_at
        try:
            yield
        finally:
            self.is_recovering, self.recorded_at = previous

    def read_entry(self, position: int) -> LedgerEntry | None:
        """Return the entry at position, if there is one."""
        record = self._store.fetch_value("SELECT record FROM ledger WHERE position = ?", position)
        return decode(record, LedgerRecord).entry if record else None

    def find_record_hash(self, position: int) -> bytes:
        """Return the hash of the record at position, or no bytes if there is none."""
        record = self._store.fetch_value("SELECT record FROM ledger WHERE position = ?", position)
        return compute_record_hash(record) if record else b""

    def has_record(self, position: int, record_hash: bytes) -> bool:
        """Tell whether the record at position has the given hash."""
        return bool(record_hash) and self.find_record_hash(position) == record_hash

    def find_earlier_policy(self, dataset: str, position: int) -> PolicyEntry | None:
        """Return the last policy of dataset that precedes position."""
        rows = self._store.execute(
            "SELECT record FROM ledger WHERE position < ? AND instr(record, ?)"
            " ORDER BY position DESC",
            (position, encode(PolicyEntry.__name__)),
        )
        entries = (decode(record, LedgerRecord).entry for (record,) in rows)
        policies = (entry for entry in entries if isinstance(entry, PolicyEntry))
        return next((entry for entry in policies if entry.dataset == dataset), None)

    def find_settlement(self, run_id: str, debit_position: int) -> int:
        """Return the position of the SettlementEntry soon after a debit, or else the last one."""
        query = (
            "SELECT position FROM ledger WHERE position > ?1 AND position < ?1 + ?2"
            " AND instr(record, ?3) AND instr(record, ?4) ORDER BY position LIMIT 1"
        )
        patterns = (encode(run_id), encode(SettlementEntry.__name__))
        position = self._store.fetch_value(query, debit_position, _MAX_SEARCH_COUNT, *patterns)
        return position or self.position

    def list_records(
        self, entry_types: tuple[type, ...], after_position: int
    ) -> list[LedgerRecord]:
        """Return the later records whose entry has exactly one of entry_types, in order."""
        return list(self.iterate_records(entry_types, after_position))

    def iterate_records(
        self, entry_types: tuple[type, ...], after_position: int
    ) -> Iterator[LedgerRecord]:
        """Like list_records, but read no further than the caller iterates."""
        tags = [encode(entry_type.__name__) for entry_type in entry_types]
        condition = " OR ".join("instr(record, ?)" for _ in tags)
        query = f"SELECT record FROM ledger WHERE position > ? AND ({condition}) ORDER BY position"
        rows = self._store.execute(query, (after_position, *tags))
        records = (decode(record, LedgerRecord) for (record,) in rows)
        return (record for record in records if type(record.entry) in entry_types)

    def list_unsent_ids(self) -> set[str]:
        """Return the runs whose refused envelope is known not to have left."""
        entries = (record.entry for record in self.list_records((UnsentEntry,), 0))
        return {key for item in entries if isinstance(item, UnsentEntry) for key in item.run_ids}

    def iterate_backward(self) -> Iterator[LedgerRecord]:
        """Yield the records, newest first."""
        for position in range(self.position, 0, -1):
            query = "SELECT record FROM ledger WHERE position = ?"
            yield decode(self._store.fetch_value(query, position), LedgerRecord)

    def is_reported(self, position: int) -> bool:
        """Tell whether receipts carry the record at position."""
        query = "SELECT 1 FROM ledger WHERE position = ? AND is_reported"
        return bool(self._store.fetch_value(query, position))

    def exclude_from_receipts(self, position: int) -> None:
        """Omit the record at position from later receipts. It stays in the chain."""
        self._store.execute("UPDATE ledger SET is_reported = 0 WHERE position = ?", (position,))

    def include_in_receipts(self, position: int) -> None:
        """Undo exclude_from_receipts."""
        self._store.execute("UPDATE ledger SET is_reported = 1 WHERE position = ?", (position,))

    def list_reported_records(self, after_position: int, limit: int) -> list[tuple[int, bytes]]:
        """Return the (position, encoded record) pairs that belong in the next receipt."""
        query = "SELECT position, record FROM ledger WHERE position > ? AND is_reported ORDER BY 1"
        return self._store.execute(f"{query} LIMIT ?", (after_position, limit)).fetchall()
