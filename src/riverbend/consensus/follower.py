"""The follower's side of replication."""

from riverbend.consensus import messages
from riverbend.consensus.epochs import is_vouched
from riverbend.consensus.log import is_in_other_history
from riverbend.consensus.raft_state import DivergedError, RaftState
from riverbend.consensus.records import EpochStart


class FollowerState(RaftState):
    """Accepts or rejects the appends of the current leader."""

    # The peer from which the driver should fetch a snapshot. The driver clears it.
    snapshot_source: str | None = None
    # The log equals the current leader's through this index.
    _verified_index = 0

    def _advance_commit(self, verified_index: int, leader_commit_index: int) -> None:
        self._verified_index = max(self._verified_index, verified_index)
        self.commit_index = max(self.commit_index, min(leader_commit_index, self._verified_index))

    def _check_history(self, epoch_starts: tuple[EpochStart, ...]) -> None:
        """Raise DivergedError if following a leader with epoch_starts could erase a commit."""
        if is_in_other_history(self.get_commit_position(), epoch_starts):
            raise DivergedError
        position = self.log.get_last_position()
        for start in reversed(self.log.epoch_starts):
            # An epoch's first entry is its leader's own, so no client has lost anything with it.
            if self.commit_index <= start.previous.index == position.index - 1:
                position = start.previous
        for start in epoch_starts:
            # This replica may have acknowledged such an entry without learning of its commit.
            has_lost_entry = position.term < start.term and position.compare_to(start.previous) > 0
            if has_lost_entry and is_vouched(start.term):
                raise DivergedError

    def _handle_append(self, leader: str, message: messages.Append) -> None:
        log = self.log
        if message.epoch_starts:
            self._check_history(message.epoch_starts)
        if not log.has_position(message.previous):
            if message.offers_snapshot and message.previous.index > self.commit_index:
                self.snapshot_source = leader
            elif log.base.index <= message.previous.index <= self.commit_index:
                raise DivergedError
            positions = log.get_last_position(), log.get_position(self.commit_index)
            self.send(leader, messages.AppendRejected(message.epoch, *positions))
            return
        for entry in message.entries:
            if entry.index > log.last_index or log.get_position(entry.index).term != entry.term:
                self.append_entry(entry)
        self._advance_commit(message.previous.index + len(message.entries), message.commit_index)
        if message.expects_response:
            self._send_after_sync(leader, messages.AppendAccepted(self._verified_index))
