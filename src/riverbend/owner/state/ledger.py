"""The stored hash chain of an owner's ledger records, of which the hub has the second copy."""

from collections.abc import Callable
from typing import Literal

from riverbend.node.store import Store
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.ledger import GENESIS_HASH, LedgerEntry, LedgerRecord, compute_record_hash

# Since the last sync with the hub. "new" has had neither a sync nor a known loss.
OwnCopyState = Literal["new", "confirmed", "rebooted", "lost"]


class Ledger:
    """position and record_hash describe the last record. apply_record derives all other state."""

    def __init__(self, store: Store, apply_record: Callable[[LedgerRecord], None]) -> None:
        self._store = store
        self.apply_record = apply_record
        # Set by the state machine for the command that it is applying.
        self.recorded_at = 0
        query = "SELECT position, record FROM ledger ORDER BY position DESC LIMIT 1"
        row = store.execute(query).fetchone()
        self.position: int = row[0] if row else 0
        self.record_hash = compute_record_hash(row[1]) if row else GENESIS_HASH
        # The integers that follow from the records, by name.
        self.values = store.open_table("derived_values", int)
        query = "SELECT value FROM settings WHERE name = 'copy_state'"
        self.copy_state: OwnCopyState = store.fetch_value(query) or "new"
        # The hub has committed every record up to here, so no restore can undo them.
        self.receipted_position = store.get_setting("receipted_position")
        # The first record of the chain. Those before it are of an earlier release.
        self.start_position = store.get_setting("start_position") or 1
        # That of the last StartSession, or no bytes if an epoch has begun since.
        query = "SELECT value FROM settings WHERE name = 'session_id'"
        self.session_id: bytes = store.fetch_value(query) or b""

    @property
    def is_confirmed(self) -> bool:
        """Whether the ledger is known to have every record that ever had a receipt."""
        return self.copy_state == "confirmed"

    def set_session_id(self, session_id: bytes) -> None:
        """Store session_id."""
        self.session_id = session_id
        self._store.set_setting("session_id", session_id)

    def set_copy_state(self, copy_state: OwnCopyState) -> None:
        """Store copy_state."""
        if self.copy_state == "lost":
            self._store.set_setting("restored_position", self.position)
        self.copy_state = copy_state
        self._store.execute("REPLACE INTO settings VALUES ('copy_state', ?)", (copy_state,))

    def precedes_restore(self, position: int) -> bool:
        """Tell whether most replicas have lost their disks since the record at position."""
        return position <= self._store.get_setting("restored_position")

    def advance_receipted_position(self, position: int) -> None:
        """Note that the hub has committed every record up to position."""
        if self.receipted_position < position <= self.position:
            self.receipted_position = position
            self._store.set_setting("receipted_position", position)

    def append_entry(self, entry: LedgerEntry, recovered_at: int | None = None) -> int:
        """Append and apply entry, and return its position.

        recovered_at is the time of the record that entry repeats, if it does.
        """
        recorded_at = self.recorded_at if recovered_at is None else recovered_at
        header = (self.position + 1, self.record_hash, recorded_at, recovered_at is not None)
        record = LedgerRecord(1, *header, entry)
        self.store_record(record, encode(record))
        self.apply_record(record)
        return record.position

    def store_record(self, record: LedgerRecord, encoded: bytes) -> None:
        """Make record the last one, without applying it."""
        self.position, self.record_hash = record.position, compute_record_hash(encoded)
        self._store.execute("INSERT INTO ledger VALUES (?, ?)", (record.position, encoded))
        if record.starts_chain():
            self.start_position = record.position
            self._store.set_setting("start_position", record.position)

    def read_record(self, position: int) -> LedgerRecord:
        """Return the record at position, which is in the chain."""
        return decode(self._find_record(position), LedgerRecord)

    def _find_record(self, position: int) -> bytes:
        query = "SELECT record FROM ledger WHERE position = ?"
        return self._store.fetch_value(query, position) or b""

    def find_record_hash(self, position: int) -> bytes:
        """Return the hash of the record at position, or no bytes if there is none."""
        record = self._find_record(position)
        return record and compute_record_hash(record)

    def find_origin(self) -> bytes:
        """Return the hash of the chain's first record, by which the hub tells chains apart."""
        return self.find_record_hash(self.start_position)

    def list_recorded_origins(self) -> list[bytes]:
        """Return the origins of the other chains that a LossEntry names."""
        names = sorted(name for name in self.values if name.startswith("origin/"))
        return [bytes.fromhex(name.removeprefix("origin/")) for name in names]

    def has_record(self, position: int, record_hash: bytes) -> bool:
        """Tell whether the record at position has the given hash."""
        return bool(record_hash) and self.find_record_hash(position) == record_hash

    def list_records(self, after_position: int, max_count: int, max_bytes: int) -> list[bytes]:
        """Return the chain's next encoded records. The last one may pass max_bytes."""
        query = "SELECT record FROM ledger WHERE position >= ? ORDER BY position LIMIT ?"
        first_position = max(after_position + 1, self.start_position)
        records, byte_count = [], 0
        for (record,) in self._store.execute(query, (first_position, max_count)):
            records.append(record)
            if (byte_count := byte_count + len(record)) > max_bytes:
                break
        return records
