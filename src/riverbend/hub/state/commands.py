"""The commands in the hub's log. The proposing machine has checked the caller and signatures."""

import msgspec

from riverbend.hub.blobs.format import Extent, Item
from riverbend.hub.state.run import ClockReading, Run, decode_deliveries
from riverbend.node.store import Command, StoreRevocations
from riverbend.privacy.limits import PriceTerms
from riverbend.protocol.ballots import Vote
from riverbend.protocol.comments import CommentRecord
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Count, Name, Signed, decode_union, encode
from riverbend.protocol.fits import is_counted_run
from riverbend.protocol.hub_calls import CancellationCause, OwnerLoad, Report
from riverbend.protocol.network_records import Departure
from riverbend.transport.identity import Identity, RevocationList


class _Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class StoreSession(_Record, frozen=True):
    """One replica process within one epoch. The commands of an earlier one are refused."""

    name: Name
    nonce: Count


class FencedCommand(Command, frozen=True):
    """A command that is refused once store has ended, and so in any other generation."""

    store: StoreSession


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
    # An encoded Attempt. Empty if no earlier submission can have been refused.
    attempt_id: bytes = b""
    is_key_new: bool = False
    # Whether it counts toward max_runs. See protocol/fits.py.
    is_counted: bool = True
    was_admitted: bool = False
    loss_digest: bytes = b""
    # None for a run that is never debited.
    terms: PriceTerms | None = None
    # As in SubmitRun.
    min_contributors: int = 1

    def count_bytes(self) -> int:
        """Return an upper bound on the encoded size. The other texts also occur in signed."""
        return 3 * len(self.signed) + 64 * len(self.terms.later_rounds if self.terms else ())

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
            is_counted=is_counted_run(document.parameters) and not document.is_check,
        )


class Decline(_Record, frozen=True):
    """An owner's reason for giving no partial, which is neither PENDING nor DELIVERED."""

    reason: str


# An encoded Delivery, a decline, or None for a query.
LoggedAnswer = bytes | Decline | None


class LoggedReport(_Record, frozen=True, tag=1):
    """A Report as its gateway has packed it. A replica stores the bytes without decoding them."""

    owner: Name
    # The next five are as in Report.
    session: Count
    number: Count
    records_version: Count
    load: OwnerLoad
    first_position: Count
    # Report.loss_position and Report.loss_hash, unless the ledger has no LossEntry.
    last_loss: tuple[Count, bytes] | None
    # An encoded Item.
    receipt: bytes | None
    run_ids: list[str]
    # Parallel to run_ids.
    answers: list[LoggedAnswer]
    # The encoded BudgetStatus of each of the owner's own datasets in the report.
    budgets: dict[str, bytes]
    # The report without its receipt, answers and budgets, if it has decisions, schemas or
    # publications, or ends a sync.
    changes: Report | None
    votes: list[Vote] = []
    # For each of budgets, its Limits.plain_limit. That spares every replica their decoding.
    plain_limits: dict[str, int] = {}
    # The smallest escrow window among budgets, or 0 if that is empty.
    escrow_window: int = 0

    def list_items(self) -> list[Item | None]:
        """Return everything that may be in a blob."""
        deliveries = decode_deliveries([item for item in self.answers if isinstance(item, bytes)])
        receipt = decode_union(self.receipt, Item) if self.receipt else None
        return [receipt, *(delivery.partial for delivery in deliveries)]


class ReturnedRun(_Record, frozen=True):
    """A verified RunRecord, as a final or an interrupted attempt."""

    run: Run
    request_id: Name
    fingerprint: bytes
    # Whether the certificate that signed run.closure has been revoked.
    is_signer_revoked: bool = False


class LoggedReturn(_Record, frozen=True, tag=2):
    """The runs of a ReturnRecords or a ReturnResult. holder is the hospital, if it is one."""

    holder: str
    runs: list[ReturnedRun]
    lost_run_ids: list[Name] = []

    def list_items(self) -> list[Item | None]:
        """Return everything that may be in a blob."""
        return [item for returned in self.runs for item in returned.run.partials]


class ReportGroup(_Record, frozen=True):
    """Reports whose extents are all in blob."""

    blob: StoredBlob | None
    reports: list[LoggedReport | LoggedReturn]
    extent_count: Count = 0


class ApplyBatch(FencedCommand, frozen=True):
    """What one machine has collected. It is refused unless number exceeds that of its last."""

    number: Count
    # The runs whose deadline has passed. They come first, so that no late claim overtakes them.
    expired_run_ids: list[Name] = []
    admissions: list[Admission] = []
    # Each is an encoded ReportGroup.
    report_groups: list[bytes] = []
    clock: ClockReading = ClockReading()


class ConfirmOutcomes(FencedCommand, frozen=True):
    """Make closes and tentative outcomes final, which the proposer knows to be committed."""

    # (run id, the Signed.signature of its ClosureDocument)
    signatures: list[tuple[Name, bytes]]
    request_ids: list[Name]
    # That of the signatures.
    certificate: bytes = b""


class OpenStore(Command, frozen=True):
    """Replace a store's incarnation, which voids its acknowledgments of unreferenced blobs.

    The first of an epoch starts a generation, whose id is its random incarnation.
    """

    store: StoreSession
    previous_incarnation: Count
    incarnation: Count
    # The machine's NAME.crl, if that has a revocation which its state lacked.
    revocations: RevocationList = RevocationList()


class ShareDeadlines(FencedCommand, frozen=True):
    """Tell the other replicas one's timers; see deadline_exchange.py."""

    is_request: bool
    # (run sequence, milliseconds)
    remaining_milliseconds: list[tuple[Count, Count]]
    # True for a request without times, which only the leader answers.
    is_for_leader: bool = False


class EndWaits(FencedCommand, frozen=True):
    """What the leader's clock has decided; see hub/ballot_timer.py."""

    # The ballots up to this number stop awaiting silent_owners.
    last_number: Count
    silent_owners: list[Name]
    expired_numbers: list[Count]
    # Items of PriceTable.list_expiring_holds.
    expired_holds: list[tuple[Name, str]]
    clock: ClockReading


class ReleaseHolds(Command, frozen=True):
    """Apply a ReleaseRounds."""

    run_ids: list[Name]


class ArchivedRun(_Record, frozen=True):
    """The location of an encoded Run."""

    sequence: Count
    record: Extent


class CommitArchive(FencedCommand, frozen=True):
    """Replace rows by their locations in blob, unless the state's generation has changed."""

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
    """Store a signed RequestDocument unless it exists."""

    request: Signed
    submitted_at: Count
    # True if a holder returns it, so that its datasets may be unknown.
    is_returned: bool = False
    # Every dataset's approval, if the holder has the request as integrated.
    endorsements: list[Signed] = []
    # As in ReturnedRequest.
    outcome: CancellationCause | None = None


class RefuseRunAttempts(Command, frozen=True):
    """Apply a RefuseAttempts, and return its reply."""

    run_id: Name
    next_number: Count | None = None
    owners: tuple[Name, ...] = ()


class StartWithdrawal(Command, frozen=True):
    """Ask the undecided hospitals of a pending request for a veto."""

    request_id: Name


class StartSession(Command, frozen=True):
    """Start a session of leader's hospital."""

    leader: Identity
    nonce: bytes


class DrawChangeNumber(Command, frozen=True):
    """Return the number of a new MembershipDocument. started_at is in Unix milliseconds."""

    started_at: Count


class StoreMembership(Command, frozen=True):
    """Apply the admin's signed MembershipDocument."""

    membership: Signed
    # Its signer. Without one, the change is never provisional.
    admin: Identity | None = None


class StoreCatalog(Command, frozen=True):
    """Apply a CatalogDocument that the researcher called signer has signed."""

    catalog: Signed
    signer: Name


class EndSyncWindow(FencedCommand, frozen=True):
    """End the time that the hospitals get to reconnect after a generation starts."""


class MergeNetworkRecords(Command, frozen=True):
    """Add the NetworkRecords that owner has stored, and return the union."""

    owner: Name
    session: Count
    is_history_lost: bool
    revocations: RevocationList
    roster: dict[Name, list[bytes]]
    memberships: list[Signed]
    # Those from before state format 4, which have no signature, and those of revoked admins.
    unverified_memberships: list[Signed]
    assumes_no_loss: bool = False
    catalogs: list[StoreCatalog] = []
    departures: dict[Name, Departure] = {}
    uncertain_names: list[Name] = []
    is_restored: bool = False
    uncertain_catalog_ids: list[Name] | None = None
    generations: list[Count] = []


class ReopenRun(FencedCommand, frozen=True):
    """Apply a researcher's ResumeRun."""

    run_id: Name
    is_automatic: bool
    clock: ClockReading = ClockReading()
    # As in ResumeRun.
    run: Signed | None = None


class StoreComment(Command, frozen=True):
    """Append a signed CommentDocument. received_at is in Unix milliseconds."""

    comment: Signed
    received_at: Count


class MergeComments(Command, frozen=True):
    """Apply the verified records of owner's ReturnComments."""

    owner: Name
    session: Count
    records: list[CommentRecord]


class ConfirmComments(Command, frozen=True):
    """Note that owner has committed its copies of the comments up to sequence."""

    owner: Name
    session: Count
    sequence: Count


CommentCommand = StoreComment | MergeComments | ConfirmComments
RecoveryCommand = EndSyncWindow | MergeNetworkRecords | ReopenRun | DropBlob
HubCommand = (
    ApplyBatch
    | ConfirmOutcomes
    | OpenStore
    | ShareDeadlines
    | EndWaits
    | ReleaseHolds
    | CommitArchive
    | AddRequest
    | RefuseRunAttempts
    | StartWithdrawal
    | StartSession
    | DrawChangeNumber
    | StoreMembership
    | StoreCatalog
    | StoreRevocations
    | CommentCommand
    | RecoveryCommand
)
