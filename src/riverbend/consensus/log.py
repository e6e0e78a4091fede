"""The in-memory view of the log: every term, and a cache of recent entries."""

from array import array
from collections.abc import Callable

from riverbend.consensus.epochs import get_epoch
from riverbend.consensus.records import (
    Entry,
    EpochStart,
    Membership,
    Position,
    SnapshotInfo,
    WriteBatch,
)


def is_in_other_history(position: Position, epoch_starts: tuple[EpochStart, ...]) -> bool:
    """Return whether a log with epoch_starts has another epoch at the index of position."""
    terms = [start.term for start in epoch_starts if start.previous.index < position.index]
    return bool(terms) and get_epoch(terms[-1]) != get_epoch(position.term)


class RaftLog:
    """The entries after base. read_entry returns a synced entry that is no longer cached."""

    def __init__(self, read_entry: Callable[[int], Entry]) -> None:
        self.base = Position()
        self.last_index = 0
        # In index order, and never empty. The last one is in effect, committed or not.
        self.memberships = [Membership()]
        # In index order. Compaction keeps them.
        self.epoch_starts: tuple[EpochStart, ...] = ()
        self.cached_byte_count = 0
        self._read_entry = read_entry
        self._terms = array("q")
        self._cache: dict[int, Entry] = {}
        self._evicted_index = 0

    def get_position(self, index: int) -> Position:
        """Return the position of an index from base.index to last_index."""
        offset = index - self.base.index
        assert offset >= 0, f"index {index} is before the log's base, {self.base.index}"
        return Position(index, self._terms[offset - 1]) if offset else self.base

    def get_last_position(self) -> Position:
        """Return the position of the last entry, or base if there is none."""
        return self.get_position(self.last_index)

    def has_position(self, position: Position) -> bool:
        """Return whether position is base or the position of an entry."""
        is_in_range = self.base.index <= position.index <= self.last_index
        return is_in_range and self.get_position(position.index) == position

    def lacks_position(self, position: Position) -> bool:
        """Return whether position is known to be neither in the log nor in its compacted part."""
        if position.index < self.base.index:
            return is_in_other_history(position, self.epoch_starts)
        return not self.has_position(position)

    def get_epoch_starts(self, last_index: int) -> tuple[EpochStart, ...]:
        """Return the starts of the epochs that have an entry through last_index."""
        return tuple(start for start in self.epoch_starts if start.previous.index < last_index)

    def get_entry(self, index: int) -> Entry:
        """Return the entry at an index after base.index."""
        return self._cache.get(index) or self._read_entry(index)

    def get_membership(self, index: int) -> Membership:
        """Return the membership that is in effect at a committed index."""
        return next(item for item in reversed(self.memberships) if item.index <= index)

    def append(self, entry: Entry) -> None:
        """Add an entry, replacing any entries at or after its index."""
        assert self.base.index < entry.index <= self.last_index + 1
        if entry.index <= self.last_index:
            self._truncate(entry.index - 1)
        if get_epoch(entry.term) != get_epoch(self._terms[-1] if self._terms else self.base.term):
            self.epoch_starts += (EpochStart(self.get_last_position(), entry.term),)
        self.last_index = entry.index
        self._terms.append(entry.term)
        self._cache[entry.index] = entry
        self.cached_byte_count += entry.get_size()
        if entry.members:
            fields = (entry.members, entry.is_provisional, entry.leaving_name)
            self.memberships.append(Membership(entry.index, *fields))

    def _truncate(self, last_index: int) -> None:
        for index in range(max(last_index, self._evicted_index) + 1, self.last_index + 1):
            self.cached_byte_count -= self._cache.pop(index).get_size()
        self._evicted_index = min(self._evicted_index, last_index)
        del self._terms[last_index - self.base.index :]
        self.memberships = [item for item in self.memberships if item.index <= last_index]
        self.epoch_starts = self.get_epoch_starts(last_index)
        self.last_index = last_index

    def evict_entries(self, through_index: int, retained_byte_count: int = 0) -> None:
        """Drop synced entries from the cache, oldest first, down to retained_byte_count."""
        while self._evicted_index < through_index and self.cached_byte_count > retained_byte_count:
            self._evicted_index += 1
            self.cached_byte_count -= self._cache.pop(self._evicted_index).get_size()

    def compact(self, index: int) -> None:
        """Forget the entries through index, which a snapshot covers."""
        base = self.get_position(index)
        self.evict_entries(index)
        del self._terms[: index - self.base.index]
        self.base = base

    def _reset(self, base: Position) -> None:
        self.base = base
        self.last_index = self._evicted_index = base.index
        self.memberships = [Membership()]
        self.epoch_starts = ()
        self.cached_byte_count = 0
        self._terms = array("q")
        self._cache.clear()

    def adopt_snapshot(self, snapshot: SnapshotInfo) -> bool:
        """Make the log agree with a snapshot. Return whether that emptied the log."""
        is_reset = not self.has_position(snapshot.position)
        if is_reset:
            self._reset(snapshot.position)
        later = [item for item in self.memberships if item.index > snapshot.position.index]
        self.memberships = [snapshot.membership, *later]
        covered_count = len(self.get_epoch_starts(snapshot.position.index))
        self.epoch_starts = snapshot.epoch_starts + self.epoch_starts[covered_count:]
        return is_reset

    def replay_batch(self, batch: WriteBatch, snapshot: SnapshotInfo) -> None:
        """Repeat a stored write at start. Compaction may have deleted the writes before it."""
        if batch.reset:
            self._reset(batch.reset)
        for entry in batch.entries:
            if self.base.index < entry.index <= self.last_index + 1:
                self.append(entry)
            elif entry.index == snapshot.position.index + 1:
                self._reset(snapshot.position)
                self.append(entry)
            else:
                self._reset(Position(entry.index, entry.term))
        self.evict_entries(self.last_index)
