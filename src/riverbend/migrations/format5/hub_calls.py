"""The calls that users and owners make to the hub, and their replies.

Times are Unix milliseconds on the clock of the hub replica that took the call. They are shown to
users and decide nothing.
"""

import enum
from typing import Annotated, Literal, NamedTuple

import msgspec

from riverbend.migrations.format5.budgets import BudgetStatus
from riverbend.migrations.format5.calls import Call
from riverbend.migrations.format5.closures import FinalRunState
from riverbend.model.schema import Schema
from riverbend.protocol.encoding import Count, Name, Signed

RequestState = Literal["pending", "integrated", "rejected", "withdrawn"]
# A run is "interrupted" if its generation of the hub ended before it had a closure.
RunState = Literal["running", "interrupted", FinalRunState]
# What has happened to the hub's copy of a ledger since its hospital last synced.
CopyState = Literal["new", "confirmed", "rebooted", "lost"]
CancellationCause = Literal["rejected", "withdrawn"]
PublicationId = Annotated[str, msgspec.Meta(max_length=64)]
Digest = Annotated[bytes, msgspec.Meta(max_length=32)]
# The decline of an owner that has recovered a run's debit from a receipt, without its value.
RESTORED_REASON = "restored"
# The decline of a run with OpenRun.follows_loss, whose lost closure would exclude the owner.
HUB_RESTORED_REASON = "hub_restored"
# The ConflictError of a SetMembership that must start again.
STALE_MEMBERSHIP_MESSAGE = "a restore of the hub overtook this change"
# The ConflictError of a SubmitRun that must be sent again after RefuseAttempts.
STALE_ATTEMPT_MESSAGE = "the submission may precede a refusal of its run"
LOST_KEY_MESSAGE = "the hub lost the run of this idempotency_key"
MAX_RUNS_MESSAGE = "the request has used all of its max_runs"


class Attempt(NamedTuple):
    """Shows that a submission follows the refusals of its run that number counts.

    A restore can lose a refusal, so an attempt holds only in its generation of the hub.
    """

    generation: Count
    number: Count = 0

    @classmethod
    def from_id(cls, attempt_id: bytes) -> "Attempt":
        """Invert encode_id. An empty attempt_id has generation 0, which admits no run."""
        return cls(int.from_bytes(attempt_id[:8]), int.from_bytes(attempt_id[8:]))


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


class Cancellation(msgspec.Struct, frozen=True, array_like=True):
    """Asks a hospital to veto a request for one dataset, unless it has decided it."""

    request_id: Name
    dataset: Name
    cause: CancellationCause
    # True asks for the veto also after an approval, which the hub does not count meanwhile.
    replaces_approval: bool = False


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

    # The runs that await a worker, and the least padded time that the workers need for them.
    queued_run_count: Count = 0
    queue_milliseconds: Count = 0
    # How long the hub usually takes to answer a report, with the link's round trip.
    report_milliseconds: Count = 0
    # The runs that await their debit under an escrow window of 0, those of them that precede a new
    # run of any researcher, and the time for each.
    serial_run_count: Count = 0
    serial_overdue_count: Count = 0
    serial_milliseconds: Count = 0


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


class ReturnedRequest(msgspec.Struct, frozen=True, array_like=True):
    """A signed request. endorsements has every dataset's approval if it is integrated."""

    request: Signed
    submitted_at: Count
    endorsements: list[Signed] = []
    # The final state that the hub has shown to a hospital which voted against the request.
    outcome: CancellationCause | None = None
