"""The last committed membership and its position, kept outside the data directory.

Disks from before a growth know only the earlier members, which could elect a leader by themselves.
Unlike the witness, this file outlasts a reboot, and so shows that such a disk is old.
It also tells a restored group its members, of which a backup may know no running majority.
"""

import asyncio
import contextlib
import logging
import struct
from pathlib import Path

import msgspec

from riverbend.consensus.epochs import get_epoch
from riverbend.consensus.files import DamagedStorageError, pack_header, unpack_header
from riverbend.consensus.log import is_in_other_history
from riverbend.consensus.raft_state import RaftState, StoredState
from riverbend.consensus.records import DiskStatus, Membership, Position, RecordedMembership
from riverbend.system.files import replace_file

_MAGIC = b"RBMEMBER"
_POSITION = struct.Struct("!QQ")
_RETRY_SECONDS = 0.25
_logger = logging.getLogger(__name__)


class MembershipWitness:
    """One replica's NAME.membership file."""

    def __init__(self, path: Path) -> None:
        # The error of the last write, or "" if it succeeded.
        self.problem = ""
        self._path = path
        self._position, self._membership = Position(), Membership()
        with contextlib.suppress(
            FileNotFoundError, DamagedStorageError, struct.error, msgspec.DecodeError
        ):
            body = unpack_header(_MAGIC, path.read_bytes(), path)
            self._position = Position(*_POSITION.unpack_from(body))
            # A file of release 0.4 or earlier ends here.
            if encoded := body[_POSITION.size :]:
                self._membership = msgspec.msgpack.decode(encoded, type=Membership)

    def get_recorded_index(self) -> int:
        """Return the index of the recorded position, or -1 if the last write has failed."""
        return -1 if self.problem else self._position.index

    def is_disk_stale(self, stored: StoredState) -> bool:
        """Return whether stored lacks the recorded entry, even if it has another at that index."""
        # Release 0.4 cannot read a later release's file, and keeps it when a restore discards its
        # history. A disk of a later epoch is newer than the file.
        if self._membership.members and get_epoch(stored.log.get_last_position().term) > get_epoch(
            self._position.term
        ):
            return False
        if self._position.index <= stored.snapshot.position.index:
            return is_in_other_history(self._position, stored.snapshot.epoch_starts)
        return stored.log.lacks_position(self._position)

    def find_later_membership(self, stored: StoredState) -> RecordedMembership | None:
        """Return the recorded membership, if stored ends before it."""
        last_positions = stored.log.get_last_position(), stored.snapshot.position
        is_later = all(self._position.compare_to(position) > 0 for position in last_positions)
        record = RecordedMembership(self._position, self._membership)
        return record if is_later and self._membership.members else None

    def get_due_position(self, state: RaftState) -> Position | None:
        """Return the position that must be written now, if any.

        If the change's entry is compacted, its term is unknown, and the log's base is used.
        """
        log = state.log
        index = max(log.memberships[-1].index, min(state.required_record_index, log.last_index))
        is_recorded = index <= self._position.index and not log.lacks_position(self._position)
        is_recorded &= log.memberships[-1].index == self._membership.index
        if (is_recorded and not self.problem) or state.disk_status is not DiskStatus.ACTIVE:
            return None
        if state.later_membership:
            return None
        position = log.get_position(max(index, log.base.index)) if index else Position()
        return position if position.index <= min(state.commit_index, state.synced_index) else None

    async def write_position(self, position: Position, membership: Membership) -> None:
        """Record both durably. On an error, set problem and return when a retry is due."""
        body = _POSITION.pack(position.index, position.term) + msgspec.msgpack.encode(membership)
        content = pack_header(_MAGIC, body)
        try:
            await asyncio.to_thread(replace_file, self._path, content)
        except OSError as error:
            problem = (
                f"cannot store {self._path} ({error.strerror}), so an old data disk would go "
                "undetected after a reboot; its directory must be writable and have free space"
            )
            if problem != self.problem:
                _logger.warning(problem)
            self.problem = problem
            await asyncio.sleep(_RETRY_SECONDS)
        else:
            self._position, self._membership, self.problem = position, membership, ""
