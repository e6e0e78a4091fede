"""The parts of the hub's calls that log commands and tables contain."""

import enum
from typing import Annotated, Literal

import msgspec

from riverbend.migrations.format3.documents import Schema
from riverbend.migrations.format3.ledger import OutcomeEntry, Policy
from riverbend.protocol.encoding import Count, Name, Signed

# A sum of Counts. It is stored only within an encoded struct.
Total = Annotated[int, msgspec.Meta(ge=0)]
RequestState = Literal["pending", "integrated", "rejected", "withdrawn"]
RunState = Literal["running", "delivering", "complete", "incomplete", "failed"]
# The (owner, reason) pairs that a run excludes as "revoked" or "removed" when an owner pulls it.
Exclusions = tuple[tuple[Name, Literal["revoked", "removed"]], ...]
# The decline of an owner that has recovered a run's debit from a receipt, without its value.
RESTORED_REASON = "restored"
# The decline of an owner whose debit for the run has its verdict already.
ANSWERED_REASON = "already_answered"
# The ConflictError of a SetOwnerRemoved that must start again.
STALE_MEMBERSHIP_MESSAGE = "an equal change, or a restart of the hub, overtook this one"
# The start of the ConflictError for a run that was admitted, and whose result is gone.
LOST_RESULT_MESSAGE = "the hub lost the result"
MAX_RUNS_MESSAGE = "the request has used all of its max_runs"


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


class Report(msgspec.Struct, frozen=True, tag=True, array_like=True):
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
