"""The stores' incarnations, and the blobs that the state references."""

import collections
from collections.abc import Iterable, Mapping

import msgspec

from riverbend.hub.blobs.format import ITEM_HEADER, Extent, Item
from riverbend.hub.state.commands import OpenStore, StoredBlob, StoreSession
from riverbend.node.store import Store
from riverbend.system.errors import UnavailableError


class StoreRecord(msgspec.Struct, frozen=True, array_like=True):
    """A machine's current StoreSession nonce and incarnation, and the number of its last batch."""

    nonce: int = 0
    incarnation: int = 0
    batch_number: int = 0


class BlobTable:
    """A blob stays registered while a partial, a receipt or an archived run is in it."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._stores = store.open_table("stores", StoreRecord)
        # An archive is committed only in the generation in which it was planned.
        self.generation = store.get_setting("blob_generation")
        # That of the command being applied; see consensus/file_quorum.py.
        self.membership_index = 0

    def advance_generation(self) -> None:
        """Invalidate every archive that has been planned."""
        self.generation += 1
        self._store.set_setting("blob_generation", self.generation)

    def get_store(self, name: str) -> StoreRecord:
        """Return the record of a machine, which is all zeros until its store opens."""
        return self._stores.get(name) or StoreRecord()

    def open_store(self, command: OpenStore) -> None:
        """Apply OpenStore, unless another has replaced its previous_incarnation."""
        previous = self.get_store(command.store.name)
        if previous.incarnation == command.previous_incarnation:
            batch_number = previous.batch_number if previous.nonce == command.store.nonce else 0
            record = StoreRecord(command.store.nonce, command.incarnation, batch_number)
            self._stores[command.store.name] = record

    def close_stores(self) -> None:
        """Refuse every batch and acknowledgment from before this moment."""
        self._stores.clear()

    def check_session(self, session: StoreSession) -> None:
        """Raise UnavailableError unless session is its machine's current one."""
        if self.get_store(session.name).nonce != session.nonce:
            raise UnavailableError(f"the hub or {session.name} has restarted since the proposal")

    def count_batch(self, session: StoreSession, number: int) -> None:
        """Refuse a repeated batch, which could reference items that the first one had erased."""
        record = self.get_store(session.name)
        if number <= record.batch_number:
            raise UnavailableError(f"batch {number} of {session.name} is repeated or overtaken")
        self._stores[session.name] = StoreRecord(record.nonce, record.incarnation, number)

    def check_quorum(self, blob: StoredBlob) -> None:
        """Raise UnavailableError if too many of the stores that synced blob may have lost it."""
        if blob.membership_index not in (None, self.membership_index):
            raise UnavailableError("the hub's members have changed since the blob was written")
        current_count = sum(
            self.get_store(name).incarnation == incarnation
            for name, incarnation in blob.incarnations.items()
        )
        if current_count < blob.quorum_count:
            raise UnavailableError("a blob store has restarted or collected since it was written")

    def _get_size(self, blob_id: int) -> int:
        return self._store.fetch_value("SELECT byte_count FROM blobs WHERE id = ?", blob_id) or 0

    def check_offset(self, blob: StoredBlob) -> None:
        """Raise UnavailableError unless the chunk follows the referenced part of its blob."""
        if blob.start_offset and blob.start_offset != self._get_size(blob.id):
            raise UnavailableError(f"blob {blob.id:016x} does not end at {blob.start_offset}")

    def add_blob(self, blob: StoredBlob, reference_count: int) -> None:
        """Register a chunk, except a first one that nothing references. The stores delete that."""
        if reference_count or blob.start_offset:
            self._store.execute(
                "INSERT INTO blobs VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE"
                " SET byte_count = ?2, reference_count = reference_count + ?4, store_names ="
                " CASE WHEN instr(store_names, ?3) THEN store_names ELSE store_names || ?3 END",
                (blob.id, blob.byte_count, f"/{'/'.join(blob.store_names)}/", reference_count),
            )

    def erase_items(self, items: Iterable[Item | None]) -> None:
        """Release each extent among items, and make the stores overwrite it."""
        if extents := [item for item in items if isinstance(item, Extent)]:
            query = "INSERT OR IGNORE INTO erasures VALUES (?, ?, ?)"
            self._store.execute_many(query, map(msgspec.structs.astuple, extents))
            self.release_items(extents)

    def release_references(self, counts: Mapping[int, int]) -> None:
        """Subtract counts, which is keyed by blob id."""
        for blob_id, count in counts.items():
            rows = self._store.execute(
                "UPDATE blobs SET reference_count = reference_count - ? WHERE id = ?"
                " RETURNING reference_count",
                (count, blob_id),
            ).fetchall()
            if rows and rows[0][0] <= 0:
                self.truncate_blob(blob_id, 0)

    def release_items(self, items: Iterable[Item | None]) -> None:
        """Subtract the reference of each extent among items."""
        self.release_references(
            collections.Counter(item.blob_id for item in items if isinstance(item, Extent))
        )

    def truncate_blob(self, blob_id: int, offset: int) -> bool:
        """Unregister a blob from offset on, and return whether it was longer."""
        if self._get_size(blob_id) <= offset:
            return False
        execute = self._store.execute
        execute("DELETE FROM erasures WHERE blob_id = ? AND offset >= ?", (blob_id, offset))
        if offset:
            execute("UPDATE blobs SET byte_count = ? WHERE id = ?", (offset, blob_id))
        else:
            execute("DELETE FROM blobs WHERE id = ?", (blob_id,))
        return True

    def erase_range(self, blob_id: int, offset: int, end_offset: int) -> bool:
        """Unregister a blob's items from offset to end_offset, and return whether that is new."""
        if end_offset >= self._get_size(blob_id):
            return self.truncate_blob(blob_id, offset)
        query = "INSERT OR IGNORE INTO erasures VALUES (?, ?, ?) RETURNING 1"
        length = end_offset - offset - ITEM_HEADER.size
        return length >= 0 and any(self._store.execute(query, (blob_id, offset, length)).fetchall())

    def list_blobs(self, store_name: str) -> list[tuple[int, int, bool]]:
        """Return each blob's id and byte count, and whether it was written to store_name."""
        query = "SELECT id, byte_count, instr(store_names, ?) > 0 FROM blobs"
        return list(self._store.execute(query, (f"/{store_name}/",)))

    def list_erasures(self) -> list[Extent]:
        """Return the items that no store may keep."""
        return [Extent(*row) for row in self._store.execute("SELECT * FROM erasures")]
