"""The commands in the hub's log. The proposing machine has checked the caller and signatures."""

import msgspec

from riverbend.hub.blobs.format import Extent, Item
from riverbend.hub.state.rules import LEGACY_RULES_VERSION
from riverbend.node.store import Command, StoreRevocations
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Count, Name, Signed, encode
from riverbend.protocol.hub_calls import Report
from riverbend.transport.identity import Identity


class _Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class StoreSession(_Record, frozen=True):
    """One replica process within one epoch. The commands of an earlier one are refused."""

    name: Name
    nonce: Count


class StoredBlob(_Record, frozen=True):
    """A synced chunk. It may be referenced if quorum_count of the incarnations are current."""

    id: Count
    # The size of the blob with this chunk.
    byte_count: Count
    # The machines that are to keep it, besides the voters.
    store_names: list[Name]
    incarnations: dict[Name, Count]
    quorum_count: Count
    start_offset: Count = 0
    # That of the FileQuorum in which the copies were counted. Release 0.3 logged none.
    membership_index: int | None = None


class Admission(_Record, frozen=True):
    """A run that its request's limits allow. signed is its encoded, signed RunDocument."""

    run_id: Name
    request_id: Name
    researcher: Name
    fingerprint: bytes
    owners: list[str]
    signed: bytes
    admitted_at: Count
    deadline_milliseconds: Count
    # The part of the deadline that had passed before the admission was proposed.
    waited_milliseconds: Count
    attempt_id: bytes = b""
    is_key_new: bool = False

    def count_bytes(self) -> int:
        """Return an upper bound on the encoded size. The other texts also occur in signed."""
        return 2 * len(self.signed)

    @classmethod
    def from_document(
        cls, signed: Signed, document: RunDocument, admitted_at: int, waited_milliseconds: int
    ) -> "Admission":
        """Return the admission of signed, whose payload is document."""
        return cls(
            document.compute_id(),
            document.request_id,
            document.researcher,
            document.compute_fingerprint(),
            list(map(get_owner, document.datasets)),
            encode(signed),
            admitted_at,
            document.deadline_milliseconds,
            waited_milliseconds,
        )


class LoggedReport(_Record, frozen=True):
    """A report without its receipt and partials. partials is parallel to report.answers."""

    owner: Name
    report: Report
    receipt: Item | None
    partials: list[Item | None]
    # Parallel to report.returned_partials.
    returned_partials: list[Item] = []


class ReportGroup(_Record, frozen=True):
    """Reports whose extents are all in blob."""

    blob: StoredBlob | None
    reports: list[LoggedReport]


class ApplyBatch(Command, frozen=True):
    """What one machine has collected. It is refused unless number exceeds that of its last."""

    store: StoreSession
    number: Count
    # The runs whose deadline has passed. They come first, so that no late claim overtakes them.
    expired_run_ids: list[Name] = []
    # The expired runs for which no witness has answered in time.
    closed_run_ids: list[Name] = []
    admissions: list[Admission] = []
    # Each is an encoded ReportGroup.
    report_groups: list[bytes] = []


class OpenStore(Command, frozen=True):
    """Replace a store's incarnation, which voids its acknowledgments of unreferenced blobs."""

    store: StoreSession
    previous_incarnation: Count
    incarnation: Count
    # That of the proposer; see rules.py.
    rules_version: Count = LEGACY_RULES_VERSION


class ShareDeadlines(Command, frozen=True):
    """Tell the other replicas one's timers; see deadline_exchange.py and expiry_stamps.py."""

    store: StoreSession
    is_request: bool
    # Unix milliseconds.
    sent_at: Count
    # (run sequence, milliseconds)
    remaining_milliseconds: list[tuple[Count, Count]]


class EndGracePeriod(Command, frozen=True):
    """End the time that the hospitals get to reconnect after an epoch begins."""

    store: StoreSession


class ArchivedRun(_Record, frozen=True):
    """The location of an encoded Run, and the owners whose claims it refuses."""

    sequence: Count
    record: Extent
    refused_owners: list[str]


class CommitArchive(Command, frozen=True):
    """Replace rows by their locations in blob, unless the state's generation has changed."""

    store: StoreSession
    generation: Count
    blob: StoredBlob
    runs: list[ArchivedRun]
    last_receipt_sequence: Count
    # (owner, the sequence of its first receipt in the page, the page)
    receipt_pages: list[tuple[Name, Count, Extent]]
    # Each blob id, with the number of its items that the archive replaces.
    released_counts: list[tuple[Count, Count]]


class DropBlob(Command, frozen=True):
    """Forget a range of a blob, after more disks were lost than the fault model allows."""

    blob_id: Count
    offset: Count = 0
    end_offset: Count = 2**62


class AddRequest(Command, frozen=True):
    """Store a signed RequestDocument as pending."""

    request: Signed
    submitted_at: Count


class StartWithdrawal(Command, frozen=True):
    """Make "withdrawn" the tentative outcome of a pending request."""

    request_id: Name


class StartSession(Command, frozen=True):
    """Start an owner's session."""

    owner: Name
    nonce: bytes
    has_changes: bool = False


class DrawChangeNumber(Command, frozen=True):
    """Return the number of a new SetOwnerMembership. started_at is in Unix milliseconds."""

    started_at: Count


class SetOwnerMembership(Command, frozen=True):
    """Remove a hospital from the network, or admit it again."""

    owner: Name
    is_removed: bool
    # True lets a removed hospital deliver its accepted claims until FinishRemoval.
    awaits_deliveries: bool = False
    # See membership.py. 0 in the log entries of release 0.2, which apply unconditionally.
    number: Count = 0
    # True stops waiting for what a removed hospital may know of a lost history.
    abandons_records: bool = False
    admin: Identity | None = None


class FinishRemoval(Command, frozen=True):
    """End the session of a hospital that is still removed, and refuse its undelivered claims."""

    owner: Name
    # That of the removal, which must be the latest. 0 in the log entries of release 0.2.
    number: Count = 0


HubCommand = (
    ApplyBatch
    | OpenStore
    | ShareDeadlines
    | EndGracePeriod
    | CommitArchive
    | DropBlob
    | AddRequest
    | StartWithdrawal
    | StartSession
    | DrawChangeNumber
    | SetOwnerMembership
    | FinishRemoval
    | StoreRevocations
)
