"""The messages between replicas. They may be lost, duplicated, delayed and reordered."""

import msgspec

from riverbend.consensus.records import DiskStatus, Entry, EpochStart, Position, RecordedMembership
from riverbend.system.configuration import Member


class Message(msgspec.Struct, array_like=True, kw_only=True, gc=False):
    """The sender's state, which the core fills in. The transport identifies the sender."""

    term: int = 0
    nonce: int = 0
    disk_status: DiskStatus = DiskStatus.RECOVERING


class VoteRequest(Message, tag=1):
    """Asks for a vote in the sender's term or, as a pre-vote, about the next term."""

    election_id: int
    is_pre_vote: bool
    last_position: Position
    commit_position: Position
    # False for a learner, which asks only to learn whether it has been removed.
    is_voter: bool
    # The unreachable voters whose data a vouch for the sender gave up.
    abandoned_names: tuple[str, ...] = ()
    # See RaftState.
    later_membership: RecordedMembership | None = None


class VoteResponse(Message, tag=2):
    """is_removed is a leader's notice that the candidate is not a member."""

    election_id: int
    is_granted: bool
    is_removed: bool = False
    commit_position: Position = Position()
    later_membership: RecordedMembership | None = None


class Append(Message, tag=3):
    """Entries that follow previous. epoch is echoed in a rejection."""

    epoch: int
    previous: Position
    entries: list[Entry]
    commit_index: int
    # False if the message only announces commit_index.
    expects_response: bool = True
    # True if the leader has compacted its log through previous.
    offers_snapshot: bool = False
    # The leader's, unless the receiver's log is known to match.
    epoch_starts: tuple[EpochStart, ...] = ()


class AppendAccepted(Message, tag=4):
    """The sender has synced a log that equals the leader's through match_index."""

    match_index: int


class AppendRejected(Message, tag=5):
    """The sender lacks the previous entry. The positions are hints and acknowledge nothing."""

    epoch: int
    last_position: Position
    commit_position: Position


class Heartbeat(Message, tag=6):
    """Asserts leadership. The response never waits for the disk."""

    read_round: int
    commit_position: Position
    # False if the leader has just heard from every follower, and has no read to confirm.
    expects_response: bool = True
    # See RaftState.
    required_record_index: int = 0


class HeartbeatResponse(Message, tag=7):
    """Confirms the leader for the reads of read_round and earlier rounds."""

    read_round: int
    # The index that the sender's NAME.membership covers, or -1 if it cannot be written.
    recorded_index: int = 0


class Activate(Message, tag=8):
    """Tells the incarnation with receiver_nonce that it has completed its recovery."""

    receiver_nonce: int


class Diverged(Message, tag=9):
    """The receiver has committed an entry that the leader lacks."""


class TimeoutNow(Message, tag=10):
    """Transfers leadership: the receiver starts an election without a pre-vote."""


class Propose(Message, tag=11):
    """Commands for the leader, each with its proposal id."""

    proposals: list[tuple[int, bytes]]


class ProposeResponse(Message, tag=12):
    """The leader has appended these proposals, so they need no retransmission in this term."""

    proposal_ids: list[int]


class ReadRequest(Message, tag=13):
    """Asks for the index that a linearizable read must wait for."""

    request_id: int


class ReadResponse(Message, tag=14):
    """The answer to a ReadRequest."""

    request_id: int
    read_index: int


class MembershipRequest(Message, tag=15):
    """Adds new_member or, if that is None, removes name.

    It has no effect once the membership at membership_index has been replaced, so a delayed
    duplicate cannot undo a later change. For the same reason it is refused if the members have
    changed after known_index, the commit index that the operator's client saw before its call.
    """

    request_id: int
    membership_index: int
    name: str
    new_member: Member | None
    known_index: int | None
    # True to mark name as leaving, and not yet remove it. Adding it again clears the mark.
    is_announcement: bool = False


class MembershipResponse(Message, tag=16):
    """The committed membership at index satisfies the request, unless error is set."""

    request_id: int
    index: int
    error: str = ""


class Subscribe(Message, tag=17):
    """Asks for every entry and commit notice at once, for SUBSCRIPTION_SECONDS."""


class Keepalive(Message, tag=18):
    """Shows that the leader runs, when it has nothing else to send. It has no response."""


class SpeedProbe(Message, tag=19):
    """Asks for a SpeedReport. Without forces_sync, that describes the log's recent syncs."""

    round_number: int
    forces_sync: bool


class Speed(msgspec.Struct, array_like=True, frozen=True):
    """The durations of fixed work, without its waits for a core, and of a sync."""

    work_seconds: float
    sync_seconds: float
    # Those waits, or None if a scan may have caused them.
    wait_seconds: float | None = None
    # Equal for replicas that compete for the same cores on the same terms.
    cores_id: bytes = b""


class SpeedReport(Message, tag=20):
    """speed is None if the sender must not take over."""

    round_number: int
    speed: Speed | None


AnyMessage = (
    VoteRequest
    | VoteResponse
    | Append
    | AppendAccepted
    | AppendRejected
    | Heartbeat
    | HeartbeatResponse
    | Activate
    | Diverged
    | TimeoutNow
    | Propose
    | ProposeResponse
    | ReadRequest
    | ReadResponse
    | MembershipRequest
    | MembershipResponse
    | Subscribe
    | Keepalive
    | SpeedProbe
    | SpeedReport
)
