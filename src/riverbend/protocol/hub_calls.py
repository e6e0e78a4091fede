"""The calls that users and owners make to the hub, and their replies.

Times are Unix milliseconds on the clock of the hub replica that took the call. They are shown to
users and decide nothing.
"""

import enum
from typing import Annotated, Literal, NamedTuple

import msgspec

from riverbend.model.schema import Schema
from riverbend.protocol.ballots import BallotStatus, EncodedMinContributors, Vote, VoteRequest
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.calls import Call
from riverbend.protocol.closures import FinalRunState, RunRecord
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.network_records import NetworkRecords
from riverbend.system.errors import ConflictError, InvalidRequestError, PermissionDeniedError

MAX_PAGE_SIZE = 10_000
# The hub answers a waiting call after this long at the latest, which shows that it is alive.
# A caller may ask for a longer wait for a run.
MAX_WAIT_SECONDS = 1.0
MAX_RUN_WAIT_SECONDS = 4.0
DEFAULT_PULL_WAIT_SECONDS = 0.3
# An owner reports at least this often while it has a run. It is silent after the second duration.
REPORT_INTERVAL_SECONDS, OWNER_SILENCE_SECONDS = 0.75, 2.0
# Deadlines stop if the hub has no quorum for longer than this.
OUTAGE_SECONDS = 3.0

PageSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_SIZE)]
RequestState = Literal["pending", "integrated", "rejected", "withdrawn"]
# "unknown" is the state of a hospital that has not reported since the hub may have lost decisions.
# It is also that of a catalog's approval that precedes the hospital's last LossEntry.
DecisionState = Literal["pending", "approved", "rejected", "revoked", "unknown"]
# A run is "interrupted" if its generation of the hub ended before it had a closure.
RunState = Literal["running", "interrupted", FinalRunState]
FINAL_RUN_STATES = ("complete", "incomplete", "failed")
# What has happened to the hub's copy of a ledger since its hospital last synced.
CopyState = Literal["new", "confirmed", "rebooted", "lost"]
CancellationCause = Literal["rejected", "withdrawn"]
PublicationId = Annotated[str, msgspec.Meta(max_length=64)]
Digest = Annotated[bytes, msgspec.Meta(max_length=32)]
# The generation of an attempt at a run, and the index of one of its datasets.
PartialKey = tuple[Count, Count]
# The decline of an owner that has recovered a run's debit from a receipt, without its value.
RESTORED_REASON = "restored"
# The decline of a run with OpenRun.follows_loss, whose lost closure would exclude the owner.
HUB_RESTORED_REASON = "hub_restored"
# The answers to a later round of a fit for which a hospital is asked once more. The last is also
# that of a refunded debit. A hospital declines the retry of a debit that was not refunded.
RETRIED_REASONS = ("deadline", "failed", HUB_RESTORED_REASON, "already_answered")
# The ConflictError of a SetMembership that must start again.
STALE_MEMBERSHIP_MESSAGE = "a restore of the hub overtook this change"
# The ConflictError of a SubmitRun that must be sent again after RefuseAttempts.
STALE_ATTEMPT_MESSAGE = "the submission may precede a refusal of its run"
# The start of the ConflictError for a final run with a partial that its hospital has lost too.
LOST_RESULT_MESSAGE = "the hub lost the result"
LOST_KEY_MESSAGE = "the hub lost the run of this idempotency_key"
MAX_RUNS_MESSAGE = "the request has used all of its max_runs"


class Decision(msgspec.Struct, frozen=True):
    """The state of one dataset in a request."""

    state: DecisionState
    data_owner: str = ""
    reason: str = ""


class RequestStatus(msgspec.Struct, frozen=True):
    """A request's mutable state. decisions is keyed by dataset."""

    state: RequestState
    decisions: dict[str, Decision]
    run_count: int
    submitted_at: int


class RequestRow(msgspec.Struct, frozen=True, array_like=True):
    """One line of a request list. decision is that of the caller's hospital, if it has one."""

    id: str
    title: str
    author: str
    state: RequestState
    epsilon: int
    max_runs: int
    run_count: int
    dataset_count: int
    approval_count: int
    submitted_at: int
    dataset: str | None
    decision: DecisionState | None
    unknown_decision_count: int
    study: str = ""
    ethics_reference: str = ""
    # With collaborators = "all". A researcher's run_count is then her own, also in RequestStatus.
    is_library: bool = False
    is_catalog: bool = False


class RunStatus(msgspec.Struct, frozen=True, array_like=True):
    """A run's state. The lists are parallel to the run's datasets."""

    state: RunState
    run: Signed
    admitted_at: int
    # "pending", "delivered", or the reason for exclusion.
    answers: list[str]
    # The encoded, signed partials. Empty until the run is final, and with omits_partials.
    partials: list[bytes | None]
    # In the reply to SubmitRun: the replica that would serve further runs fastest, if any.
    preferred_address: str = ""
    # The generation of the hub that last opened the run.
    generation: Count = 0
    # The signed ClosureDocument of a final run.
    closure: Signed | None = None
    # True if the run is interrupted, and no known loss could have taken a closure of it.
    may_resume: bool = False
    # The generations of the run's other closures.
    other_generations: list[Count] = []
    # The publication that each delivered partial has read, or "" if that is not known.
    publication_ids: list[str] = []
    # As in ClosureDocument.
    charges: list[Count | None] = []
    # The contributors whose partial the hub has lost.
    missing_owners: list[str] = []
    # True if the run awaits only silent owners, and partials has those accepted so far.
    is_provisional: bool = False
    # For an unfinished run: a digest of each hospital's last LossEntry, or empty without any.
    loss_digest: Digest = b""
    # In the reply to SubmitRun, if the run is not admitted. Only run is then valid besides.
    ballot: BallotStatus | None = None
    # The only valid field of an interim reply to GetRunStatus: accepted, encoded, signed partials.
    early_partials: list[tuple[PartialKey, bytes]] = []


class RunRow(msgspec.Struct, frozen=True, array_like=True):
    """One line of a run list. run is the encoded RunDocument."""

    id: str
    title: str
    state: RunState
    admitted_at: int
    run: bytes


class DatasetStatus(msgspec.Struct, frozen=True, array_like=True):
    """A dataset as its owner last reported it."""

    schema: Schema
    budget: BudgetStatus
    # What Answer.publication_id would be now.
    publication_id: str = ""


class SubmitRequest(Call[None], frozen=True):
    """Store a signed RequestDocument."""

    request: Signed

    def is_refusal_final(self, error: BaseException) -> bool:
        # A dataset can be unlisted for one copy, and listed for another.
        return False


class ReturnRequest(Call[None], frozen=True):
    """Store a signed request that the hub has lost and the caller's hospital has decided."""

    request: Signed


class GetRequestDocument(Call[Signed], frozen=True):
    """Fetch a request's immutable, signed document."""

    request_id: Name


class GetRequestStatus(Call[RequestStatus], frozen=True):
    """With wait, the reply is delayed while the request is pending and unchanged."""

    request_id: Name
    wait: bool = False


class GetRequestState(Call[RequestState], frozen=True):
    """Read only the state. A final state needs no read barrier."""

    request_id: Name


class ListRequests(Call[list[RequestRow]], frozen=True):
    """List the requests that the caller may see, newest first."""

    state: RequestState | None
    author: Name | None
    decision: DecisionState | None
    # The id of a request: only older ones are listed.
    before: Name | None
    limit: PageSize
    # A part of the author, title, study or ethics_reference, in any ASCII case, or an id's prefix.
    search: Name | None = None
    # Only the requests that name all of these are listed.
    datasets: list[Name] | None = None
    # As in ListRuns.
    allows_omissions: bool = False
    # Only the requests with exactly this study are listed.
    study: Name | None = None
    # Only those of which the caller is the author or a named collaborator.
    is_own: bool = False


class ApprovalRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A request that the caller's hospital has approved for dataset, and that may yet run."""

    id: str
    dataset: str
    epsilon: int
    # With the open runs that the hospital has not answered.
    unused_run_count: int
    is_library: bool
    # An upper bound on the number of started fits that lack a round.
    open_fit_count: int = 0
    # The row stands for this many requests with equal fields. id is that of the newest.
    request_count: int = 1


class ListApprovals(Call[list[ApprovalRow]], frozen=True):
    """List the approvals, newest first. Old ones share rows, unless they are among request_ids."""

    request_ids: list[Name] = []


class ListAbsentOwners(Call[list[Name]], frozen=True):
    """List the members that have not synced since a known loss, and so may hold lost records."""


class WithdrawRequest(Call[None], frozen=True):
    """Withdraw one's own pending request."""

    request_id: Name

    def is_refusal_final(self, error: BaseException) -> bool:
        # The request has another outcome.
        return isinstance(error, ConflictError)


class ResolveId(Call[str], frozen=True):
    """Expand a unique prefix of an id that the caller may see."""

    kind: Literal["request", "run"]
    prefix: Name


class Attempt(NamedTuple):
    """Shows that a submission follows the refusals of its run that number counts.

    A restore can lose a refusal, so an attempt holds only in its generation of the hub.
    """

    generation: Count
    number: Count = 0

    def encode_id(self) -> bytes:
        """Return the SubmitRun.attempt_id."""
        return self.generation.to_bytes(8) + self.number.to_bytes(8)

    @classmethod
    def from_id(cls, attempt_id: bytes) -> "Attempt":
        """Invert encode_id. An empty attempt_id has generation 0, which admits no run."""
        return cls(int.from_bytes(attempt_id[:8]), int.from_bytes(attempt_id[8:]))


class RefuseAttempts(Call[Attempt | None], frozen=True):
    """Commit that no earlier submission of the caller's run is admitted, and return the next.

    The reply is None if the run has been admitted.
    """

    request_id: Name
    idempotency_key: Name
    # The attempts below this number are refused. With None, all attempts so far are.
    next_number: Annotated[int, msgspec.Meta(ge=0, le=2**32)] | None = None
    # The call fails, as a submission would, while one of these may hold a run that the hub lacks.
    owners: Annotated[tuple[Name, ...], msgspec.Meta(max_length=1000)] = ()


class SubmitRun(Call[RunStatus], frozen=True):
    """Admit a signed RunDocument. waited_milliseconds counts toward its deadline.

    For an interrupted run, it acts as an automatic ResumeRun.
    """

    run: Signed
    # How long the researcher has waited already, for example for the connection.
    waited_milliseconds: Count = 0
    # An encoded Attempt. Empty for the first one, in the generation in which the connection opened.
    attempt_id: Annotated[bytes, msgspec.Meta(max_length=16)] = b""
    # The parameters that were given as numbers, dates or Booleans. None may be of type text.
    non_text_parameters: list[Name] = []
    # Whether this submission generated the idempotency key, so that nobody has seen a result.
    is_key_new: bool = False
    omits_partials: bool = False
    # Whether the client has not read the request. The call is then refused if that needs_run_check.
    is_unchecked: bool = False
    # Whether the client has seen the hub admit this run before.
    was_admitted: bool = False
    # The RunStatus.loss_digest of that admission, if the client has it.
    loss_digest: Digest = b""
    # See protocol/ballots.py. With 1, no ballot refuses the run.
    min_contributors: EncodedMinContributors = 1
    # That of the open ballot in the previous reply, for which the call then waits.
    ballot_number: Count = 0

    def is_refusal_final(self, error: BaseException) -> bool:
        # These follow from the signed bytes or from a final state, or else the log records them.
        # A restored hub can find max_runs used after another copy's admission.
        is_exhausted = str(error).startswith(MAX_RUNS_MESSAGE)
        return isinstance(error, InvalidRequestError | ConflictError) and not is_exhausted


class ResumeRun(Call[RunStatus], frozen=True):
    """Open an interrupted run again, with a whole new deadline. Any other run is only read."""

    run_id: Name
    # True changes nothing unless RunStatus.may_resume.
    is_automatic: bool = False
    omits_partials: bool = False
    # As in SubmitRun. Its signature replaces the first, whose certificate may no longer be valid.
    run: Signed | None = None

    def is_refusal_final(self, error: BaseException) -> bool:
        # A holder can return the run between two copies.
        return False


class ReturnResult(Call[None], frozen=True):
    """Give the hub what it lacks of the caller's own final run, and of its signed request."""

    # None beside a large partial, which needs the whole message. The hub must then have it.
    request: Signed | None
    record: RunRecord


class GetRunStatus(Call[RunStatus], frozen=True):
    """With wait, the reply is delayed while the run's state is "running"."""

    run_id: Name
    wait: bool = False
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_RUN_WAIT_SECONDS)] = MAX_WAIT_SECONDS
    omits_partials: bool = False
    # Selects one of the run's closures. The default is the first that the hub committed.
    generation: Count | None = None
    # True allows RunStatus.is_provisional, which also ends a wait.
    accepts_provisional: bool = False
    # True sends partials in interim replies during the wait. The final reply omits those, and
    # known_partials.
    streams_partials: bool = False
    known_partials: Annotated[list[PartialKey], msgspec.Meta(max_length=MAX_PAGE_SIZE)] = []


class RunPage(msgspec.Struct, frozen=True, array_like=True):
    """The reply to ListRuns. It may be shorter than the limit. More runs may precede last_id."""

    rows: list[RunRow]
    last_id: str | None


class ListRuns(Call[RunPage], frozen=True):
    """List the caller's runs, newest first."""

    request_id: Name | None
    fingerprint: bytes | None
    before: Name | None
    limit: PageSize
    # True accepts a list without the runs that only an absent hospital can return to the hub.
    allows_omissions: bool = False


class ListDatasets(Call[list[DatasetStatus]], frozen=True):
    """List the named datasets, or all of them."""

    datasets: list[Name] | None = None
    # As in ListRuns.
    allows_omissions: bool = False


class PublishRevocations(Call[None], frozen=True):
    """Distribute a PEM revocation list. The reply waits until most hospitals have it."""

    revocation_list: bytes


class StartMembershipChange(Call[Count], frozen=True):
    """Draw the number of a MembershipDocument of owner."""

    owner: Name


class SetMembership(Call[None], frozen=True):
    """Apply the caller's signed MembershipDocument. The reply waits until most have it."""

    membership: Signed

    def is_refusal_final(self, error: BaseException) -> bool:
        return not isinstance(error, PermissionDeniedError)


class Session(msgspec.Struct, frozen=True):
    """A session number, which fences all earlier ones, and the owner's latest receipt."""

    number: Count
    generation: Count
    # "confirmed" once the owner has sent a complete Report in this generation.
    copy_state: CopyState
    receipt: Signed | None = None
    receipt_sequence: Count = 0
    # The running and interrupted runs that await the owner's answer.
    open_run_ids: list[Name] = []
    # The hub's NetworkRecords.version.
    records_version: Count = 0


class OpenSession(Call[Session], frozen=True):
    """The first call of an owner's leader. nonce makes a repeated call return the same session."""

    nonce: bytes


class ExchangeNetworkRecords(Call[NetworkRecords], frozen=True):
    """A session's second call, unless both sides are current. The reply is the union of records."""

    session: Count
    records: NetworkRecords
    # True if the hub's copy of the ledger lacks a position that the hub has acknowledged.
    is_history_lost: bool = False
    # True if the ledger is unconfirmed, and continues only because the hub shows no loss.
    assumes_no_loss: bool = False
    # True if records come from a backup or an empty disk.
    is_restored: bool = False


class ListReceipts(Call[list[tuple[Count, Signed]]], frozen=True):
    """List one page of the owner's (sequence, receipt) pairs, from last_sequence backward."""

    last_sequence: Count


class OpenRun(msgspec.Struct, frozen=True, array_like=True):
    """A run that awaits the owner's answer."""

    sequence: Count
    remaining_seconds: float
    run: Signed
    # True if the run was resumed after a known loss, which may have taken a closure of it.
    follows_loss: bool = False


class DeferredRun(msgspec.Struct, frozen=True, array_like=True):
    """An OpenRun whose document the owner must read with FetchRunRecords."""

    sequence: Count
    remaining_seconds: float
    run_id: Name
    researcher: Name
    follows_loss: bool = False


class Cancellation(msgspec.Struct, frozen=True, array_like=True):
    """Asks a hospital to veto a request for one dataset, unless it has decided it."""

    request_id: Name
    dataset: Name
    cause: CancellationCause
    # True asks for the veto also after an approval, which the hub does not count meanwhile.
    replaces_approval: bool = False


class EndedRun(msgspec.Struct, frozen=True, array_like=True):
    """The end of the OpenRun with sequence. closure is None unless it lists the owner's partial."""

    sequence: Count
    run_id: Name
    closure: Signed | None


class ClosurePage(msgspec.Struct, frozen=True, array_like=True):
    """Consecutively numbered items. Some are missing unless it continues the previous page."""

    first_number: Count
    items: list[EndedRun]


class Work(msgspec.Struct, frozen=True, array_like=True):
    """The reply to PullWork. waited_seconds is the time that the call spent at the hub."""

    runs: list[OpenRun]
    waited_seconds: float
    # Unix time.
    clock: float
    # Every reply repeats these, until the hub has the dataset's vote.
    cancellations: list[Cancellation] = []
    # The (sequence, id) of recently integrated requests, which the owner may fetch in advance.
    integrations: list[tuple[Count, Name]] = []
    # The final runs that lack the owner's partial, repeated until ReturnRecords answers them.
    missing_run_ids: list[Name] = []
    # Set if its version is above the call's records_version.
    network_records: NetworkRecords | None = None
    # The replica that the owner should use, if any.
    preferred_address: str = ""
    # The sequence that runs follow. Above the owner's cursor, it shows that a reply is missing.
    previous_sequence: Count = 0
    # Set if the call has with_closures.
    closures: ClosurePage | None = None
    # The large runs of a backlog. With runs, they are consecutive among the owner's open runs.
    deferred_runs: list[DeferredRun] = []
    # Every reply repeats these, until the hub has their votes.
    vote_requests: list[VoteRequest] = []
    # The OpenRun.sequence of each run that the owner must not debit until a later reply omits it.
    blocked_sequences: list[Count] = []
    # That of the latest record in the chain of protocol/comments.py.
    comment_sequence: Count = 0


class PullWork(Call[Work | None], frozen=True):
    """Wait for the owner's open runs after a sequence number. A new session starts from 0.

    A session that has ended gets ConflictError. One that needs a sync gets no runs until then.
    """

    run_sequence: Count
    integration_sequence: Count
    # The highest NetworkRecords.version that the session has received.
    records_version: Count
    # Without runs, the reply comes after this long at the latest.
    wait_seconds: Annotated[float, msgspec.Meta(ge=0.01, le=MAX_WAIT_SECONDS)] = (
        DEFAULT_PULL_WAIT_SECONDS
    )
    session: Count = 0
    # True continues after the runs that the gateway has sent already, if there are any.
    is_pipelined: bool = False
    # The reply ends with the run that reaches this size.
    max_byte_count: Annotated[int, msgspec.Meta(ge=1, le=2**31)] = 2**31
    # If more runs wait than fit in the reply, those with less time than this are skipped.
    min_remaining_seconds: float = 0.0
    # True adds the owner's ended runs to the reply. They end its wait if full or urgent.
    with_closures: bool = False
    # True makes each Work an interim reply, and the final one None. The call then lasts until it
    # has sent max_byte_count, or a pull without is_pipelined arrives, or for wait_seconds after the
    # owner's earlier pulls have ended.
    is_streamed: bool = False


class ListOpenRuns(Call[list[DeferredRun]], frozen=True):
    """List the runs that await the owner's answer, whose deadlines an outage may have extended."""

    session: Count


class Integration(msgspec.Struct, frozen=True):
    """An integrated request and the endorsement of each dataset's approval."""

    request: Signed
    endorsements: list[Signed]


class GetIntegration(Call[Integration], frozen=True):
    """Fetch an integrated request that names the caller's hospital."""

    request_id: Name


class Answer(msgspec.Struct, frozen=True, array_like=True):
    """An owner's answer to a run: a claim with partial, or a decline with decline_reason.

    With neither it is a query, which only asks for the verdict.
    """

    run_id: Name
    decline_reason: Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9_]{0,40}\Z")] = ""
    # The encoded, signed PartialDocument, its commitment, and the publication that it read.
    partial: bytes = b""
    commitment: Digest = b""
    publication_id: PublicationId = ""
    # What the debit of partial takes from the budget.
    charge: Count | None = None
    # The hub drops it. An owner measures its link with it.
    padding: bytes = b""
    # In place of partial, the key of its upload. A gateway that lacks that treats this as a query.
    upload_key: Digest = b""


class Outcome(enum.IntEnum):
    """The hub's committed verdict on an owner's part in a run."""

    # This generation has committed the owner's partial, or a closure lists it.
    ACCEPTED = 1
    # The run excludes the owner.
    REFUSED = 2
    # The run is interrupted or unknown, so there is no verdict, even if the hub has the partial.
    INTERRUPTED = 3
    # The run awaits the owner's answer. An unsynced owner's claim gets this too.
    OPEN = 4


class OwnerLoad(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An owner's own account of its speed. It decides nothing that is committed."""

    # How long the hub usually takes to answer a report, with the link's round trip.
    report_milliseconds: Count = 0
    # Whether a run awaits room in an escrow window for its debit.
    is_window_full: bool = False
    # By request id, for some of its recent runs: how long one more holds all of the workers.
    # None if the owner reports no costs.
    cost_microseconds: dict[Name, Count] | None = None


class Report(Call[list[Outcome]], frozen=True):
    """Everything that an owner has to tell the hub. The reply is parallel to answers.

    A session that is not the owner's latest gets ConflictError, and nothing is applied.
    """

    session: Count
    # Counts a session's reports from 1. Of a repeated one, only the answers apply.
    number: Count = 0
    receipt: Signed | None = None
    # That of the receipt's first record. A sync replaces the votes from this position on.
    first_position: Count = 0
    # Every decision among the receipt's records, and the (position, content) of every veto.
    endorsements: list[Signed] = []
    vetoes: list[tuple[Count, Cancellation]] = []
    answers: list[Answer] = []
    schemas: dict[Name, Schema] = {}
    publication_ids: dict[Name, PublicationId] = {}
    budgets: list[BudgetStatus] = []
    # True ends a sync: the hub now has every record.
    is_complete: bool = False
    # With is_complete: the hash of the ledger's first record.
    ledger_origin: Digest = b""
    # The NetworkRecords.version that the owner has committed in this session.
    records_version: Count = 0
    load: OwnerLoad = OwnerLoad()
    # The position of the ledger's last LossEntry, even if no receipt has carried it yet, or 0.
    loss_position: Count = 0
    # With is_complete: the origins of all of the ledger's LossEntry records.
    lost_origins: list[Digest] = []
    # The hash of the record at loss_position. Another history can have a LossEntry there too.
    loss_hash: Digest = b""
    votes: list[Vote] = []


class ReturnedRequest(msgspec.Struct, frozen=True, array_like=True):
    """A signed request. endorsements has every dataset's approval if it is integrated."""

    request: Signed
    submitted_at: Count
    endorsements: list[Signed] = []
    # The final state that the hub has shown to a hospital which voted against the request.
    outcome: CancellationCause | None = None


class ReturnRecords(Call[None], frozen=True):
    """Give the hub signed records that it may lack. It skips those that it cannot verify.

    A run's request must be in the same call or an earlier one.
    """

    requests: list[ReturnedRequest] = []
    runs: list[RunRecord] = []
    # Those of Work.missing_run_ids whose partial the owner cannot return.
    lost_run_ids: list[Name] = []


class FetchRunRecords(Call[list[RunRecord | None]], frozen=True):
    """Read the records of a prefix of run_ids. with_partials adds the caller's own partial.

    An item is None for an unknown run. A run that is not final for the caller has no closure.
    """

    run_ids: Annotated[list[Name], msgspec.Meta(max_length=1000)]
    with_partials: bool = False
    # The reply ends once it has this many bytes, and has at most as many of a partial.
    max_byte_count: Count = 2**31
    # The start of that slice of each partial.
    offset: Count = 0
