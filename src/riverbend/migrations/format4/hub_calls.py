"""The calls that users and owners make to the hub, and their replies.

Times are Unix milliseconds on the clock of the hub replica that took the call. They are shown to
users and decide nothing.
"""

import enum
from typing import Annotated, Literal

import msgspec

from riverbend.migrations.format4.budgets import BudgetStatus
from riverbend.migrations.format4.calls import Call
from riverbend.migrations.format4.closures import FinalRunState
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
# The ConflictError of a SetMembership that must start again.
STALE_MEMBERSHIP_MESSAGE = "a restore of the hub overtook this change"
MAX_RUNS_MESSAGE = "the request has used all of its max_runs"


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


class ReturnedRequest(msgspec.Struct, frozen=True, array_like=True):
    """A signed request. endorsements has every dataset's approval if it is integrated."""

    request: Signed
    submitted_at: Count
    endorsements: list[Signed] = []
