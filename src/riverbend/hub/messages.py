"""The messages between a hub replica and its children.

Each child has one ordered stream to the replica, which sends the Feed of a change before any reply
that depends on that change. Times are on the machine's monotonic clock.
"""

from collections.abc import Iterable

import msgspec

from riverbend.hub.blobs.format import Extent, Item, get_item_length
from riverbend.hub.state.commands import (
    AddRequest,
    Admission,
    CommitArchive,
    MergeNetworkRecords,
    StartSession,
    StoreSession,
)
from riverbend.hub.state.run import Run
from riverbend.hub.state.runs import RunEntry
from riverbend.protocol.ballots import BallotStatus
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Signed
from riverbend.protocol.hub_calls import Cancellation, ListRuns, Outcome, Session
from riverbend.protocol.network_records import NetworkRecords
from riverbend.transport.identity import Identity, RevocationList

# A RiverbendError, as transport.rpc encodes it.
EncodedError = bytes
# The largest frame. The stream is between processes of one node, and closing it ends the child.
MAX_MESSAGE_BYTES = 2**32 - 1
# A page of a run list ends with the record that passes this size.
RUN_PAGE_BYTES = 2**20
# This also bounds what a hedged pull costs the next machine.
MAX_PULL_BYTES = 2**18


class ForwardedCall(msgspec.Struct, array_like=True):
    """A call with its authenticated caller, or with None if it is the child's own."""

    caller: Identity | None
    body: bytes


class _NodeMessage(msgspec.Struct, tag=True, array_like=True):
    pass


class SetRevocations(_NodeMessage):
    """Refuse these certificates."""

    revocations: RevocationList


class SetNetworkRecords(_NodeMessage):
    """Give these records to each owner that pulls with an older version."""

    records: NetworkRecords


class SetGeneration(_NodeMessage):
    """The generation that the replica has applied, or 0 between two."""

    generation: int


class StoreMap(_NodeMessage):
    """The hub's machines."""

    # The API address of each member, by name.
    addresses: dict[str, str]
    voter_count: int
    # That of this machine's store, or 0 while it is not open.
    incarnation: int
    # Changes whenever the state may have released a blob, which can then not be extended.
    generation: int
    # The members outside the FileQuorum, which voter_count omits. One may be a leaving voter.
    learner_names: frozenset[str] = frozenset()
    membership_index: int = 0


class SetOutage(_NodeMessage):
    """Refuse the calls that need the log with reason, unless that is empty."""

    reason: str


class OpenedRun(msgspec.Struct, array_like=True, gc=False):
    """What owners pull of a run. signed is its encoded, signed RunDocument."""

    sequence: int
    expiry_time: float
    signed: bytes
    follows_loss: bool = False
    # In a Feed: the owners whose answer it awaits.
    owners: list[str] = []


def take_page(
    runs: Iterable[OpenedRun], max_byte_count: int = MAX_PULL_BYTES
) -> tuple[list[OpenedRun], bool]:
    """Return the first of runs, up to the size of one pull, and whether any are left."""
    page: list[OpenedRun] = []
    byte_count = 0
    for run in runs:
        if byte_count >= min(max_byte_count, MAX_PULL_BYTES):
            return page, True
        page.append(run)
        byte_count += len(run.signed)
    return page, False


class AcceptedPartial(msgspec.Struct, array_like=True, gc=False):
    """A partial that an unfinished attempt has accepted."""

    run_id: str
    key: tuple[int, int]
    location: Item


class Feed(_NodeMessage):
    """The changes that the replica has applied since its last Feed to this gateway."""

    sent_at: float
    # The address that owners, and the one that researchers, should move to, if any.
    owner_address: str
    researcher_address: str
    # The time between this machine's batches, which grows with the load.
    batch_period_seconds: float
    # The new runs that await a subscribed owner.
    opened_runs: list[OpenedRun]
    # The subscribed owners whose session has changed, or whose inbox has other than by runs.
    changed_owners: list[str]
    # The runs that this gateway has read while they were unfinished, and that are now final.
    final_runs: list[Run]
    # True if changes are missing, so that nothing derived from earlier messages is valid.
    is_reset: bool
    # The runs that this gateway has read, and that now await only silent owners.
    stalled_run_ids: list[str] = []
    # The attempts on a subscribed owner that are now final or superseded.
    ended_runs: list[Run] = []
    # The runs that have got a closure of another generation. An item of final_runs may omit it.
    returned_run_ids: list[str] = []
    # Those of the runs of WatchPartials.
    accepted_partials: list[AcceptedPartial] = []
    # How much longer than usual the hub's processes may pause, because of its backlog.
    stall_seconds: float = 0.0


class AnnounceProgress(_NodeMessage):
    """The replica has just completed a proposal or a read barrier, so it is not cut off."""


Setting = SetRevocations | SetNetworkRecords | SetGeneration | StoreMap | SetOutage
NodeMessage = Setting | Feed | AnnounceProgress


class FoundRun(msgspec.Struct, array_like=True, gc=False):
    """A run's attempts, and the owners that have yet to return a partial which the hub lost."""

    entry: RunEntry
    awaited_owners: list[str]
    # True if the run has a partial, and awaits only silent owners.
    is_stalled: bool = False
    # As in RunStatus.
    loss_digest: bytes = b""


class CheckFeed(Call[None], frozen=True):
    """Wait until the feed includes everything that this replica has applied, if it is active."""


class PassBarrier(Call[None], frozen=True):
    """Wait until the feed includes everything that was committed before this call."""


class ReportDiskFailure(Call[None], frozen=True):
    """End the node, because a write of its blob store has failed."""

    reason: str


class AdmitRuns(Call[list[FoundRun | EncodedError | int | None]], frozen=True):
    """Admit runs. An int is the number of a ballot. None is for no decision yet on the load."""

    admissions: list[Admission]


class AwaitBallot(Call[BallotStatus | None], frozen=True):
    """Call BallotTimer.wait_for_ballot."""

    run_id: str
    number: int


class FindRuns(Call[list[FoundRun | EncodedError]], frozen=True):
    """Read runs linearizably for researchers."""

    run_ids: list[str]


class WatchPartials(Call[None], frozen=True):
    """Add the earlier and later partials of a running run to the feed, if it has room for that."""

    run_id: str


class FindRunEntries(Call[list[RunEntry | None]], frozen=True):
    """Read a prefix of the runs linearizably for an owner, up to about RUN_PAGE_BYTES."""

    run_ids: list[str]


class CommitResumption(Call[None], frozen=True):
    """Resume a run if it is interrupted."""

    run_id: str
    is_automatic: bool
    run: Signed | None


def count_row_bytes(row: tuple[str, Item]) -> int:
    """Return how much a row of FindOwnRuns counts toward RUN_PAGE_BYTES."""
    return len(row[0]) + get_item_length(row[1])


class FindOwnRuns(Call[list[tuple[str, Item]]], frozen=True):
    """Return the request title and the encoded Run of each row in the first page of listing."""

    researcher: str
    listing: ListRuns


class RequireZcdp(Call[None], frozen=True):
    """Refuse a new run with Gaussian noise if one of its datasets reports another accountant."""

    run_id: str
    datasets: tuple[str, ...]
    is_key_new: bool


class CommitReports(Call[list[list[Outcome] | EncodedError]], frozen=True):
    """Apply an encoded ReportGroup."""

    group: bytes


class CommitSession(Call[Session], frozen=True):
    """Open a session. The reply lacks the receipt."""

    command: StartSession


class CommitNetworkRecords(Call[NetworkRecords], frozen=True):
    """Merge an owner's network records, and return the union."""

    command: MergeNetworkRecords


class CommitRequests(Call[None], frozen=True):
    """Store returned requests."""

    commands: list[AddRequest]


class ReceiptListing(msgspec.Struct, array_like=True):
    """Unarchived (sequence, receipt) pairs, newest first, or else an archived page."""

    recent: list[tuple[int, Item]]
    page: Item | None


class FindReceipts(Call[ReceiptListing], frozen=True):
    """Locate an owner's receipts from last_sequence backward, without a read barrier."""

    owner: str
    last_sequence: int
    limit: int


class Inbox(msgspec.Struct, array_like=True):
    """What awaits an owner. runs is None until the owner is synced."""

    runs: list[OpenedRun] | None
    has_more_runs: bool
    cancellations: list[Cancellation] = []
    integrations: list[tuple[int, str]] = []
    missing_run_ids: list[str] = []
    # The fields of each VoteRequest, with the run encoded.
    vote_requests: list[tuple[int, bytes]] = []
    blocked_sequences: list[int] = []
    comment_sequence: int = 0


class ReadInbox(Call[Inbox], frozen=True):
    """Subscribe to owner, and read its inbox after two sequence numbers.

    A session that has ended gets ConflictError.
    """

    owner: str
    session: int
    run_sequence: int
    integration_sequence: int


class Unsubscribe(Call[None], frozen=True):
    """Leave the changes of owner out of the feed, until the next ReadInbox."""

    owner: str


class BlobListing(msgspec.Struct, array_like=True):
    """The referenced blobs."""

    # The id and the byte count of each blob.
    sizes: list[tuple[int, int]]
    # The blobs that this machine must keep.
    expected_ids: set[int]
    erasures: list[Extent]
    is_archive_due: bool
    is_in_burst: bool = False


class ListBlobs(Call[BlobListing], frozen=True):
    """Read the referenced blobs linearizably, with this machine's store open."""


class FenceStore(Call[None], frozen=True):
    """Commit a new incarnation of this machine's store."""


class ReportStoreHealth(Call[None], frozen=True):
    """Tell the replica how many blobs its store still lacks, and whether they fit."""

    missing_count: int
    has_space: bool = True


class ReportProbes(Call[None], frozen=True):
    """Tell the replica whether this machine reaches a majority of the blob stores."""

    has_quorum: bool


class ReportLostBlob(Call[None], frozen=True):
    """Commit that no machine has a blob's items from offset to end_offset."""

    blob_id: int
    offset: int
    end_offset: int = 2**62


class ArchivePlan(msgspec.Struct, array_like=True):
    """The content of the next archive. receipts has (sequence, owner, receipt), oldest first."""

    store: StoreSession
    generation: int
    runs: list[Run]
    receipts: list[tuple[int, str, Item]]


class PlanArchive(Call[ArchivePlan | None], frozen=True):
    """Return None unless this replica leads and an archive is due."""


class FinishArchive(Call[None], frozen=True):
    """Commit an archive."""

    command: CommitArchive


class CheckRemoval(Call[None], frozen=True):
    """The replica's call to its maintenance process, when it adds a voter or removes a member."""

    store_names: list[str]
    # None before a voter's addition, when the count depends on which stores answer.
    copy_count: int | None
    # None is every blob.
    blob_ids: set[int] | None = None


class CheckStore(Call[None], frozen=True):
    """The replica's call to its maintenance process, which fails while the store lacks a blob."""
