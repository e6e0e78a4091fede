"""What a replica has in every role: its term, log and members, its writes and its outbox."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from riverbend.consensus import messages, timing
from riverbend.consensus.epochs import get_epoch
from riverbend.consensus.log import RaftLog
from riverbend.consensus.records import (
    DiskStatus,
    Entry,
    HardState,
    Membership,
    Position,
    RecordedMembership,
    SnapshotInfo,
    WriteBatch,
)
from riverbend.system.configuration import Member


class DivergedError(Exception):
    """This replica has entries that its leader lacks, and that are or may be committed."""

    def __init__(self) -> None:
        super().__init__(
            "this replica has entries that the rest of its group has lost, because an older disk "
            "was vouched for or a majority of the disks were rolled back. Its data is untouched. "
            "To rejoin, move the content of its data directory elsewhere and start it again"
        )

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return DivergedError, ()


@dataclass(frozen=True, slots=True)
class StoredState:
    """What a starting replica has found on its disk."""

    hard_state: HardState
    log: RaftLog
    snapshot: SnapshotInfo
    # Whether the disk has the record that the witness names. None if there is no witness.
    matches_witness: bool | None
    is_damaged: bool = False
    # Whether nothing has been written since the disk was restored from a backup.
    is_restored: bool = False
    # The committed membership in NAME.membership, if the log ends before it.
    later_membership: RecordedMembership | None = None


def choose_hard_state(stored: StoredState, new_nonce: int) -> HardState:
    """Resume the stored incarnation if the witness proves the disk current, else start one."""
    state = stored.hard_state
    if stored.matches_witness and not stored.is_damaged:
        return state
    has_new_loss = stored.matches_witness is False or stored.is_damaged
    is_stale = has_new_loss or state.disk_status is DiskStatus.STALE
    disk_status = DiskStatus.STALE if is_stale else DiskStatus.RECOVERING
    if not is_stale and (stored.is_restored or state.disk_status is DiskStatus.RESTORED):
        disk_status = DiskStatus.RESTORED
    is_new = state.is_new or not state.nonce
    voted_epoch = 0 if has_new_loss or stored.is_restored else state.voted_epoch
    return HardState(
        state.term, state.vote, new_nonce, disk_status, is_new, state.commit_position, voted_epoch
    )


class RaftState:
    """Tracks which changes are durable. draw_random returns uniform numbers in [0, 1)."""

    def __init__(
        self,
        name: str,
        founding_members: tuple[Member, ...],
        stored: StoredState,
        clock: timing.Clock,
        draw_random: Callable[[], float],
    ) -> None:
        self.name = name
        self.clock = clock
        self.log = stored.log
        self.founding_members = founding_members
        # It replaces the log's membership until a leader is known, and a leader appends it.
        self.later_membership = stored.later_membership
        # See VersionedState.
        self.first_command: bytes | None = None
        self._draw_random = draw_random
        state = choose_hard_state(stored, self.draw_id())
        self.term = state.term
        self.nonce = state.nonce
        # The value that has been synced. Only this one is reported to peers.
        self.disk_status = state.disk_status
        self._next_disk_status = state.disk_status
        self._vote = state.vote
        self._is_disk_new = state.is_new
        self._stored_commit_position = state.commit_position
        self._voted_epoch = state.voted_epoch
        self.commit_index = 0
        self.synced_index = self.log.last_index
        self.leader: str | None = None
        self.is_member = False
        self.members: tuple[Member, ...] = ()
        self.voter_names: tuple[str, ...] = ()
        # The index that NAME.membership must cover before a fourth voter is added, or 0.
        self.required_record_index = 0
        # The driver keeps it current. See HeartbeatResponse. None if it has no NAME.membership.
        self.recorded_index: int | None = None
        self.outbox: list[tuple[str, messages.Message]] = []
        # The requests of a leader's own replica, and the responses to them.
        self.local_messages: deque[messages.Message] = deque()
        self._is_dirty = True
        self._unwritten_reset: Position | None = None
        self._unwritten_entries: list[Entry] = []
        self._batch_in_flight: WriteBatch | None = None
        self._in_flight_index = 0
        self.synced_batch_count = 0
        # The batch count and the term at which each deferred action may run.
        self._deferred_actions: deque[tuple[int, int, Callable[[], None]]] = deque()

    def draw_id(self) -> int:
        """Return a random positive identifier."""
        return int(self._draw_random() * 2**53) + 1

    def send(self, receiver: str, message: messages.Message) -> None:
        """Queue a message, stamped with this replica's state."""
        message.term = self.term
        message.nonce = self.nonce
        message.disk_status = self.disk_status
        if receiver == self.name:
            self.local_messages.append(message)
        else:
            self.outbox.append((receiver, message))

    def get_commit_position(self) -> Position:
        """Return the last entry that is known to be committed, also from before a restart."""
        if self._stored_commit_position.index > self.commit_index:
            return self._stored_commit_position
        return self.log.get_position(self.commit_index)

    def append_entry(self, entry: Entry) -> None:
        """Add an entry to the log and to the next write, replacing any conflicting suffix."""
        is_truncation = entry.index <= self.log.last_index
        if is_truncation:
            if entry.index <= self.commit_index:
                raise DivergedError
            self.synced_index = min(self.synced_index, entry.index - 1)
            self._in_flight_index = min(self._in_flight_index, entry.index - 1)
            while self._unwritten_entries and self._unwritten_entries[-1].index >= entry.index:
                self._unwritten_entries.pop()
        self.log.append(entry)
        self._unwritten_entries.append(entry)
        self._is_dirty = True
        if is_truncation or entry.members:
            self._update_members()

    def _update_members(self) -> None:
        later = self.later_membership
        membership = later.membership if later else self.log.memberships[-1]
        self.members = membership.members or self.founding_members
        self.voter_names = tuple(item.name for item in self.members if not item.is_learner)
        self.is_member = any(member.name == self.name for member in self.members)

    def take_later_membership(self) -> Membership | None:
        """Return later_membership, and use the log's membership from now on."""
        later, self.later_membership = self.later_membership, None
        if not later:
            return None
        self._update_members()
        return later.membership

    def request_write(self) -> int:
        """Cause a write, and return the synced_batch_count that includes it."""
        self._is_dirty = True
        return self.synced_batch_count + bool(self._batch_in_flight) + 1

    def take_write_batch(self) -> WriteBatch | None:
        """Return all unwritten changes as one batch, unless a batch is still being synced."""
        if self._batch_in_flight or not self._is_dirty:
            return None
        state = HardState(
            self.term,
            self._vote,
            self.nonce,
            self._next_disk_status,
            self._is_disk_new,
            self.get_commit_position(),
            self._voted_epoch,
        )
        self._batch_in_flight = WriteBatch(state, self._unwritten_reset, self._unwritten_entries)
        self._in_flight_index = self.log.last_index
        self._is_dirty = False
        self._unwritten_reset = None
        self._unwritten_entries = []
        return self._batch_in_flight

    def handle_synced(self) -> None:
        """Record that the last batch is durable, and release what waited for it."""
        assert self._batch_in_flight
        self.disk_status = self._batch_in_flight.hard_state.disk_status
        self.synced_index = self._in_flight_index
        self._batch_in_flight = None
        self.synced_batch_count += 1
        while self._deferred_actions and self._deferred_actions[0][0] <= self.synced_batch_count:
            _, term, action = self._deferred_actions.popleft()
            if term == self.term:
                action()

    def _run_after_sync(self, action: Callable[[], None]) -> None:
        """Run action once all changes so far are durable, unless the term has changed by then."""
        pending_batch_count = bool(self._batch_in_flight) + self._is_dirty
        if pending_batch_count:
            batch_count = self.synced_batch_count + pending_batch_count
            self._deferred_actions.append((batch_count, self.term, action))
        else:
            action()

    def _send_after_sync(self, receiver: str, message: messages.Message) -> None:
        self._run_after_sync(partial(self.send, receiver, message))

    def _check_new_disk(self, candidate_position: Position) -> None:
        """A voter's new disk has replaced a lost one, unless the group is being founded."""
        if self._is_disk_new and candidate_position.index:
            self._is_dirty |= self._next_disk_status is not DiskStatus.STALE
            self.disk_status = self._next_disk_status = DiskStatus.STALE

    def _clear_handled_loss(self, commit_position: Position) -> bool:
        """Stop counting the disk as lost, if an election that counted it so has led to a commit.

        The disk has counted toward no commit since. Return whether disk_status has changed.
        """
        is_handled = 0 < self._voted_epoch == get_epoch(commit_position.term)
        if not is_handled or self.disk_status is DiskStatus.RECOVERING:
            return False
        self.disk_status = self._next_disk_status = DiskStatus.RECOVERING
        self._is_disk_new, self._is_dirty = False, True
        return True

    def activate(self) -> None:
        """End the recovery. The replica may have voted in this term before it lost its disk."""
        if self._next_disk_status is not DiskStatus.ACTIVE:
            self._next_disk_status = DiskStatus.ACTIVE
            self._is_disk_new, self._voted_epoch = False, 0
            self._vote = self._vote or self.leader or self.name
            self._is_dirty = True
