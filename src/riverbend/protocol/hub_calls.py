"""The calls that users and owners make to the hub, and their replies.

Times are Unix milliseconds on the clock of the hub replica that took the call. They are shown to
users and decide nothing.
"""

import enum
from typing import Annotated, Literal

import msgspec

from riverbend.model.schema import Schema
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.ledger import OutcomeEntry, Policy
from riverbend.system.errors import NotFoundError, PermissionDeniedError

MAX_PAGE_SIZE = 10_000
# The hub answers a waiting call after this long at the latest, which shows that it is alive.
# A caller may ask for a longer wait for a run.
MAX_WAIT_SECONDS = 1.0
MAX_RUN_WAIT_SECONDS = 4.0
DEFAULT_PULL_WAIT_SECONDS = 0.3

PageSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_SIZE)]
# A sum of Counts. It is stored only within an encoded struct.
Total = Annotated[int, msgspec.Meta(ge=0)]
RequestState = Literal["pending", "integrated", "rejected", "withdrawn"]
# "unknown" is the state of a hospital that has not reported since the hub may have lost decisions.
DecisionState = Literal["pending", "approved", "rejected", "revoked", "unknown"]
RunState = Literal["running", "delivering", "complete", "incomplete", "failed"]
# The (owner, reason) pairs that a run excludes as "revoked" or "removed" when an owner pulls it.
Exclusions = tuple[tuple[Name, Literal["revoked", "removed"]], ...]
FINAL_RUN_STATES = ("complete", "incomplete", "failed")
# The decline of an owner that has recovered a run's debit from a receipt, without its value.
RESTORED_REASON = "restored"
# The decline of an owner whose debit for the run has its verdict already.
ANSWERED_REASON = "already_answered"
# The ConflictError of a SetOwnerRemoved that must start again.
STALE_MEMBERSHIP_MESSAGE = "an equal change, or a restart of the hub, overtook this one"
# The start of the ConflictError for a run that was admitted, and whose result is gone.
LOST_RESULT_MESSAGE = "the hub lost the result"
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


class RunStatus(msgspec.Struct, frozen=True, array_like=True):
    """A run's state. The lists are parallel to the run's datasets."""

    state: RunState
    run: Signed
    admitted_at: int
    # "pending", "accepted" (not yet delivered), "delivered", or the reason for exclusion.
    answers: list[str]
    # The encoded, signed partials. Empty until the run has closed, and with omits_partials.
    partials: list[bytes | None]
    # In the reply to SubmitRun: the replica that would serve further runs fastest, if any.
    preferred_address: str = ""


class RunRow(msgspec.Struct, frozen=True, array_like=True):
    """One line of a run list. run is the encoded RunDocument."""

    id: str
    title: str
    state: RunState
    admitted_at: int
    run: bytes


class PrivacyLoss(msgspec.Struct, frozen=True, array_like=True):
    """The epsilon of a year's basic debits, and the rho of its zcdp debits."""

    epsilon: Total = 0
    rho: Total = 0
    # The same for the voided debits whose envelopes may have left.
    voided_epsilon: Total = 0
    voided_rho: Total = 0


class BudgetStatus(msgspec.Struct, frozen=True, array_like=True):
    """A dataset's budget in one year. The amounts are charges; see privacy/charges.py."""

    dataset: Name
    year: Count
    policy: Policy
    # spent includes held.
    spent: Total = 0
    held: Total = 0
    escrow_held: Total = 0
    escrow_voided: Total = 0
    debit_count: Count = 0
    # Differs after each change of the policy. It is set only in a hospital's replies to its users.
    policy_version: str = ""
    # None in releases 0.1 and 0.2, whose amounts are in the accountant's cost units.
    privacy_loss: PrivacyLoss | None = None


class DatasetStatus(msgspec.Struct, frozen=True, array_like=True):
    """A dataset as its owner last reported it."""

    schema: Schema
    budget: BudgetStatus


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
    # A part of the author's name or of the title, in any case of ASCII letters, or an id's prefix.
    search: Name | None = None


class WithdrawRequest(Call[None], frozen=True):
    """Withdraw one's own pending request."""

    request_id: Name

    def is_refusal_final(self, error: BaseException) -> bool:
        return not isinstance(error, NotFoundError | PermissionDeniedError)


class ResolveId(Call[str], frozen=True):
    """Expand a unique prefix of an id that the caller may see."""

    kind: Literal["request", "run"]
    prefix: Name


class SubmitRun(Call[RunStatus], frozen=True):
    """Admit a signed RunDocument. waited_milliseconds counts toward its deadline."""

    run: Signed
    # How long the researcher has waited already, for example for the connection.
    waited_milliseconds: Count = 0
    # Random, from a client that has not read the request's state. If the call is refused because
    # the request is pending, so is every delayed copy of it.
    attempt_id: Annotated[bytes, msgspec.Meta(max_length=16)] = b""
    # The parameters that were given as numbers, dates or Booleans. None may be of type text.
    non_text_parameters: list[Name] = []
    # Whether this submission generated the idempotency key, so that nobody has seen a result.
    is_key_new: bool = False
    omits_partials: bool = False

    def is_refusal_final(self, error: BaseException) -> bool:
        # A restore of the hub, or the caller's revocation, can follow another copy's admission.
        is_lost = self.is_key_new and str(error).startswith(LOST_RESULT_MESSAGE)
        is_lost = is_lost or str(error).startswith(MAX_RUNS_MESSAGE)
        return not (is_lost or isinstance(error, NotFoundError | PermissionDeniedError))


class GetRunStatus(Call[RunStatus], frozen=True):
    """With wait, the reply is delayed while the run's state is not final."""

    run_id: Name
    wait: bool = False
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_RUN_WAIT_SECONDS)] = MAX_WAIT_SECONDS
    omits_partials: bool = False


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


class ListDatasets(Call[list[DatasetStatus]], frozen=True):
    """List the named datasets, or all of them."""

    datasets: list[Name] | None = None


class PublishRevocations(Call[None], frozen=True):
    """Distribute a PEM certificate revocation list. An owner returns its own before a sync."""

    revocation_list: bytes


class StartMembershipChange(Call[Count], frozen=True):
    """Draw the number of a SetOwnerRemoved of owner."""

    owner: Name


class SetOwnerRemoved(Call[None], frozen=True):
    """Remove a hospital from the network, or admit it again, unless a higher number has applied."""

    owner: Name
    is_removed: bool
    # From StartMembershipChange. Any other number is stale.
    number: Annotated[int, msgspec.Meta(ge=1, le=2**62)] = 1
    # True stops waiting for what a removed hospital may know of a lost history.
    abandons_records: bool = False

    def is_refusal_final(self, error: BaseException) -> bool:
        return not isinstance(error, PermissionDeniedError)


class Session(msgspec.Struct, frozen=True):
    """A session number, which fences all earlier ones, and the owner's latest receipt."""

    number: Count
    receipt: Signed | None
    receipt_sequence: Count
    # The runs that await the owner's answer.
    open_run_ids: list[Name] = []
    # True until the owner has sent a complete report since the hub may have lost its log.
    needs_sync: bool = False
    # The runs that have accepted, or may accept, the owner's claim and lack its partial.
    undelivered_run_ids: list[Name] = []
    # The hub's revocation list, if it has one.
    revocation_list: bytes | None = None
    # Whether the hub knows that it has lost part of its history, and is collecting it.
    is_recovering: bool = False


class OpenSession(Call[Session], frozen=True):
    """The first call of an owner's leader. nonce makes a repeated call return the same session."""

    nonce: bytes
    # Whether a change awaits its receipt. A removed owner then gets a session, without runs.
    has_changes: bool = False


class ListReceipts(Call[list[tuple[Count, Signed]]], frozen=True):
    """List one page of the owner's (sequence, receipt) pairs, from last_sequence backward."""

    last_sequence: Count


class ListUndeliveredRuns(Call[list[Signed]], frozen=True):
    """List the runs that have accepted the owner's claim and lack its partial."""


class OpenRun(msgspec.Struct, frozen=True, array_like=True):
    """A run that awaits the owner's answer."""

    sequence: Count
    remaining_seconds: float
    run: Signed
    exclusions: Exclusions = ()


class Work(msgspec.Struct, frozen=True, array_like=True):
    """The reply to PullWork. waited_seconds is the time that the call spent at the hub."""

    runs: list[OpenRun]
    # For the owner to commit and report, oldest first.
    outcomes: list[OutcomeEntry]
    last_outcome_sequence: Count
    waited_seconds: float
    # Unix time.
    clock: float
    # Set if the hub has a newer list than the owner.
    revocation_list: bytes | None
    # The replica that the owner should use, if any.
    preferred_address: str = ""
    # The sequence that runs follow. Above the owner's cursor, it shows that a reply is missing.
    previous_sequence: Count = 0


class PullWork(Call[Work], frozen=True):
    """Wait for the owner's open runs after a sequence number. A new session starts from 0.

    A session that has ended gets ConflictError. One that needs a sync gets no runs until then.
    """

    run_sequence: Count
    outcome_sequence: Count
    revocation_number: Count
    # Without runs, the reply comes after this long at the latest.
    wait_seconds: Annotated[float, msgspec.Meta(ge=0.01, le=MAX_WAIT_SECONDS)] = (
        DEFAULT_PULL_WAIT_SECONDS
    )
    session: Count = 0
    # True continues after the runs that the gateway has sent already, if there are any.
    is_pipelined: bool = False


class Integration(msgspec.Struct, frozen=True):
    """An integrated request and the endorsement of each dataset's approval."""

    request: Signed
    endorsements: list[Signed]


class GetIntegration(Call[Integration], frozen=True):
    """Fetch an integrated request that names the caller's hospital."""

    request_id: Name


class Answer(msgspec.Struct, frozen=True, array_like=True):
    """An owner's answer to a run: a decline if it has a reason, and otherwise a claim.

    partial is the encoded, signed PartialDocument. Strict release first claims without it.
    A query only asks for the verdict, and changes nothing.
    """

    run_id: Name
    decline_reason: Annotated[str, msgspec.Meta(pattern=r"^[a-z_]{0,40}\Z")] = ""
    partial: bytes = b""
    is_query: bool = False
    # Whether an earlier message may have carried the envelope.
    may_have_left: bool = False
    # The hub drops it. An owner measures its link with it.
    padding: bytes = b""
    # Whether the debit of a query is settled, so that some history has accepted its strict claim.
    is_settled: bool = False


class ReturnedPartial(msgspec.Struct, frozen=True, array_like=True):
    """An encoded, signed partial whose claim the hub has accepted, with its signed run."""

    run: Signed
    held_at: Count
    partial: bytes
    exclusions: Exclusions = ()


class GetDeliveredPartial(Call[ReturnedPartial | None], frozen=True):
    """Return the caller's own partial of a run, or None if the run has none."""

    run_id: Name
    # The reply has only this slice of the partial.
    offset: Count = 0
    max_byte_count: Count = 2**31


class LostRecords(msgspec.Struct, frozen=True, array_like=True):
    """What an owner returns to a hub that may have lost part of its history."""

    # True if the hub lacks a receipt or a verdict that it has acknowledged.
    is_history_lost: bool = False
    # Decided or integrated requests, each with the time of that entry.
    requests: tuple[tuple[Signed, Count], ...] = ()
    partials: tuple[ReturnedPartial, ...] = ()
    # Every hospital's endorsed approval of the integrated requests.
    endorsements: tuple[Signed, ...] = ()
    # True if partials are of settled strict debits, whose delivery the hub has not confirmed.
    is_unconfirmed: bool = False


class Outcome(enum.IntEnum):
    """The hub's committed verdict on an owner's first answer to a run."""

    ACCEPTED = 1
    REFUSED = 2
    UNKNOWN_RUN = 3
    # For a query: the run awaits the owner's answer or delivery.
    OPEN = 4
    # The hub cannot tell yet. The owner sends no envelope, and asks again.
    UNDECIDED = 5
    # For a query: an UNDECIDED claim has been accepted, and the run awaits its envelope.
    UNDELIVERED = 6


class Report(Call[list[Outcome]], frozen=True):
    """Everything that an owner has to tell the hub. The reply is parallel to answers.

    A session that is not the owner's latest gets ConflictError, and nothing is applied. A removed
    hospital gets a session only to sync. Otherwise it may send only queries, with session 0.
    """

    session: Count
    receipt: Signed | None = None
    receipt_position: Count = 0
    endorsements: list[Signed] = []
    answers: list[Answer] = []
    schemas: dict[Name, Schema] = {}
    budgets: list[BudgetStatus] = []
    # Counts a session's reports from 1.
    number: Count = 0
    # The outcomes among the receipt's records.
    outcomes: list[OutcomeEntry] = []
    # Whether each debit of the receipt or of Session.undelivered_run_ids that the owner has stopped
    # claiming was accepted, by run id. The hub knows all of these unless it has lost its log.
    verdicts: dict[Name, bool] = {}
    # True if the session has now told every record and every debit that awaits the hub.
    is_complete: bool = False
    # The ledger position of each of outcomes, which orders them among endorsements.
    outcome_positions: list[Count] = []
    # Until is_complete, in a session that needs a sync: the request id of each debit in the
    # receipt, by run id. A run that the hub has lost still counts toward max_runs.
    request_ids: dict[Name, Name] = {}
    # A session that needs a sync sends these first, in reports with the number 0.
    lost_records: LostRecords = LostRecords()
