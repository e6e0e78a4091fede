"""The values that a replica stores."""

import enum

import msgspec

from riverbend.system.configuration import Member

_ENTRY_OVERHEAD_BYTES = 128


class DiskStatus(enum.IntEnum):
    """How far a replica's disk is trusted."""

    # The disk holds all that this replica has acknowledged. Only these count toward a majority.
    ACTIVE = 0
    # The disk may be an old copy.
    RECOVERING = 1
    # The disk is known to have lost records.
    STALE = 2
    # An operator has restored the disk from a backup. It votes as a recovering one does.
    RESTORED = 3


class Position(msgspec.Struct, frozen=True, array_like=True):
    """The index and term of a log entry."""

    index: int = 0
    term: int = 0

    def compare_to(self, other: "Position") -> int:
        """Return 1 if a log that ends here is more complete than one at other, -1 if less."""
        own_key, other_key = (self.term, self.index), (other.term, other.index)
        return (own_key > other_key) - (own_key < other_key)


class EpochStart(msgspec.Struct, frozen=True, array_like=True):
    """The term of an epoch's first entry, and the position of the entry before it."""

    previous: Position
    term: int


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A command, a new member list, or neither, as in a rejoin entry."""

    index: int
    term: int
    command: bytes | None = None
    # Lets the proposing replica recognize its command.
    proposal_id: int = 0
    members: tuple[Member, ...] = ()
    # See Membership.
    is_provisional: bool = False
    leaving_name: str = ""

    def get_size(self) -> int:
        """Return the approximate number of bytes, for flow control and cache limits."""
        return len(self.command or b"") + _ENTRY_OVERHEAD_BYTES


class HardState(msgspec.Struct, frozen=True, array_like=True):
    """What a replica must remember besides its log. A new nonce starts a new incarnation."""

    term: int = 0
    vote: str = ""
    nonce: int = 0
    disk_status: DiskStatus = DiskStatus.RECOVERING
    # Whether the disk started empty, and has since neither founded a group nor been active.
    is_new: bool = False
    # As of this write. It serves only to recognize another history.
    commit_position: Position = Position()
    # The last epoch whose first election it has voted in since the disk became STALE or RESTORED.
    voted_epoch: int = 0


class WriteBatch(msgspec.Struct, frozen=True, array_like=True):
    """One atomic log write.

    If reset is set, the log is first emptied and continues after that position. entries are
    consecutive, and replace any stored entries at or after the first one's index.
    """

    hard_state: HardState
    reset: Position | None
    entries: list[Entry]


class Membership(msgspec.Struct, frozen=True, array_like=True):
    """A member list and the index of its entry. Index 0 stands for the founding members."""

    index: int = 0
    members: tuple[Member, ...] = ()
    # Whether the last voter was added to three, of which one may not have stored the addition.
    is_provisional: bool = False
    # The member whose removal has begun, or "". It still votes. See file_quorum.py.
    leaving_name: str = ""


class RecordedMembership(msgspec.Struct, frozen=True, array_like=True):
    """The content of a NAME.membership: a committed position, and the membership there."""

    position: Position
    membership: Membership

    def has_member(self, name: str) -> bool:
        """Return whether name is a voter or a learner of membership."""
        return any(member.name == name for member in self.membership.members)


class SnapshotInfo(msgspec.Struct, frozen=True, array_like=True):
    """Describes a copy of the applied state."""

    position: Position = Position()
    membership: Membership = Membership()
    # Every leader of this term or a later one has the entries that the snapshot covers.
    current_term: int = 0
    # It lacks the epochs that a snapshot of release 0.2 or earlier had covered.
    epoch_starts: tuple[EpochStart, ...] = ()
