"""A simulated data directory."""

import dataclasses

from riverbend.consensus.log import RaftLog
from riverbend.consensus.raft_state import StoredState
from riverbend.consensus.records import HardState, SnapshotInfo, WriteBatch


@dataclasses.dataclass
class Disk:
    """A batch's identity stands for its digest, so the witness is a WriteBatch or None."""

    batches: list[WriteBatch] = dataclasses.field(default_factory=list)
    # Written, but lost in a power failure.
    unsynced_batch: WriteBatch | None = None
    snapshot: SnapshotInfo = dataclasses.field(default_factory=SnapshotInfo)
    # The serialized SQLite database at snapshot.
    database_image: bytes = b""
    is_damaged: bool = False
    is_restored: bool = False
    # A hub node's blob files, by id.
    blobs: dict[int, bytes] = dataclasses.field(default_factory=dict)

    def copy(self):
        return dataclasses.replace(self, batches=list(self.batches), blobs=dict(self.blobs))

    def sync(self):
        if self.unsynced_batch:
            self.batches.append(self.unsynced_batch)
            self.unsynced_batch, self.is_restored = None, False

    def read_entry(self, index):
        for batch in reversed(self.batches):
            if batch.entries and batch.entries[0].index <= index:
                return batch.entries[index - batch.entries[0].index]
        raise AssertionError(f"entry {index} is not on disk")

    def has_entry(self, entry):
        """Return whether a committed entry is synced, in the log or in the snapshot."""
        if entry.index <= self.snapshot.position.index:
            return True
        for batch in reversed(self.batches):
            if batch.entries and batch.entries[0].index <= entry.index:
                return entry in batch.entries
        return False

    def load(self, witness):
        """Return what Storage.load returns for real files."""
        self.sync()
        log = RaftLog(self.read_entry)
        for batch in self.batches:
            log.replay_batch(batch, self.snapshot)
        assert log.base.index <= self.snapshot.position.index, "compaction left a gap"
        hard_state = self.batches[-1].hard_state if self.batches else HardState()
        matches_witness = witness and any(batch is witness for batch in self.batches)
        is_damaged, self.is_damaged = self.is_damaged, False
        return StoredState(
            hard_state, log, self.snapshot, matches_witness, is_damaged, self.is_restored
        )

    def compact(self, max_index):
        """Delete the oldest batches that end by max_index, and return the last deleted index."""
        resets = [offset for offset, batch in enumerate(self.batches) if batch.reset]
        if resets:
            del self.batches[: resets[-1]]
        last_index = 0
        while len(self.batches) > 1:
            entries = self.batches[0].entries
            if entries and entries[-1].index > max_index:
                break
            last_index = max(last_index, entries[-1].index if entries else 0)
            del self.batches[0]
        return last_index
