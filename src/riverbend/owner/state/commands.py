"""The commands in an owner's log. The proposing replica has checked the caller and signatures.

recorded_at is the proposer's wall clock in Unix milliseconds, for the ledger.
"""

from typing import Annotated

import msgspec

from riverbend.model.statistic import EncodedParameters
from riverbend.node.store import Command, StoreRevocations
from riverbend.owner.state.publications import Publication
from riverbend.protocol import ledger
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.comments import CopyPage
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.exclusion_calls import AddExclusionPart, ConfirmExclusions
from riverbend.protocol.hub_calls import ReturnedRequest
from riverbend.protocol.network_records import NetworkRecords
from riverbend.protocol.owner_calls import Nonce, PolicyChanges
from riverbend.transport.identity import Identity

NoiseSecret = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class RecordedCommand(Command, frozen=True):
    """A command that may append to the ledger."""

    recorded_at: Count


class StartSession(RecordedCommand, frozen=True):
    """Append a LeaderEntry, which fences the commands of earlier sessions."""

    # Both are random. All of the hospital's noise derives from the first noise_secret.
    session_id: Annotated[bytes, msgspec.Meta(min_length=1)]
    noise_secret: NoiseSecret
    loss: ledger.LossEntry | None = None
    # With loss, the runs of a LostRunsEntry.
    open_run_ids: list[Name] = []
    # With loss, the session id at the comparison of the copies. A later session has repeated that.
    previous_session_id: bytes | None = None


class StoreNetworkRecords(Command, frozen=True):
    """Replace the copy that this hospital keeps for the hub."""

    records: NetworkRecords


class KeepComments(Command, frozen=True):
    """Add to the copies that this hospital keeps for the hub."""

    session_id: bytes
    page: CopyPage


class CallCommand(RecordedCommand, frozen=True):
    """A user's call. The proposer may not know that the certificate of caller is revoked."""

    caller: Identity
    nonce: Nonce


class SetDataOwner(CallCommand, frozen=True):
    """List or remove a data owner."""

    entry: ledger.DataOwnerEntry
    # The certificate whose key entry lists, unless it is a removal.
    member: Identity | None = None


class PublishDataset(CallCommand, frozen=True):
    """Point a dataset at a snapshot. budget applies if it is the hospital's first dataset."""

    publication: Publication
    budget: Count
    # That of the snapshot's manifest.
    exclusion_version: str = ""


class AbandonPublication(RecordedCommand, frozen=True):
    """Let no run read the rows of a publication any more, because the replicas have lost them.

    Otherwise an upload would serve it again exactly if no patient has changed.
    """

    publication_id: Name


class SetPolicy(CallCommand, frozen=True):
    """Change some fields of a dataset's policy, for the open year and later ones."""

    dataset: Name
    changes: PolicyChanges
    expected_version: Name | None = None


class ConfirmBudget(CallCommand, frozen=True):
    """State what remains of a dataset's budget after a LossEntry."""

    dataset: Name
    remaining: Count


class OpenYearManually(CallCommand, frozen=True):
    """Open a later budget year on a data owner's word."""

    year: Count


class Decide(CallCommand, frozen=True):
    """Record a DecisionDocument that caller signed. nonce is the call's attempt_id."""

    decision: Signed
    # See kept_requests.py.
    request: Signed | None = None


class Veto(RecordedCommand, frozen=True):
    """Append each of entries whose dataset has not voted on its request."""

    entries: list[ledger.VetoEntry]
    # The session that was asked. After a later one's sync, the hub expects no such veto.
    session_id: bytes | None = None
    # The requests with Cancellation.replaces_approval.
    reopened_request_ids: list[Name] = []


class OpenYear(RecordedCommand, frozen=True):
    """Open the first budget year, or the next if monotonic clocks have almost reached it.

    No single clock decides recorded_at, since Budgets derives the uptime and a loss's year from it.
    """

    year: Count


class AdvanceClock(RecordedCommand, frozen=True):
    """Append a ClockEntry, if it is later than the last."""

    elapsed_until: Count


class RewindClock(RecordedCommand, frozen=True):
    """Append a ClockEntry that is earlier than the last, if Budgets.may_rewind_clock allows."""

    elapsed_until: Count


class SetDay(RecordedCommand, frozen=True):
    """Append a DayEntry, unless another has replaced previous_day."""

    previous_day: Count
    day: Count


class Integrate(RecordedCommand, frozen=True):
    """Allow a verified request to run, if this ledger holds its approval for dataset."""

    entry: ledger.IntegrationEntry
    dataset: Name


class ReusePlan(msgspec.Struct, frozen=True, array_like=True):
    """How stored draws answer a run. The fields are those of DebitEntry and DebitOptions."""

    epsilon: Count = 0
    reused_run_ids: tuple[Name, ...] = ()
    reserved_run_id: str = ""
    # Set if the draws are of an earlier import, as the request's reuse_days allows.
    publication_id: str = ""


class RunTerms(msgspec.Struct, frozen=True, array_like=True):
    """What the release rule needs to know of a run."""

    run_id: Name
    request_id: Name
    dataset: Name
    researcher: Name
    epsilon: Count
    plan: ReusePlan | None = None
    # For a later round of a fit, the run of the round before it. See protocol/fits.py.
    previous_run_id: str = ""
    # The latest UTC day that the leader cannot rule out. Only a request's expiry reads it.
    day: Count = 0
    # As in OpenRun.
    follows_loss: bool = False
    # The retry of previous_run_id, and the other run of this round.
    previous_retry_id: str = ""
    alternate_run_id: str = ""

    @classmethod
    def from_document(
        cls, run: RunDocument, dataset: str, follows_loss: bool = False
    ) -> "RunTerms":
        """Return the terms of run at one of its datasets, without a plan and a day."""
        previous_id, previous_retry_id, *_ = *run.list_previous_ids(), "", ""
        return cls(
            run.compute_id(),
            run.request_id,
            dataset,
            run.researcher,
            run.epsilon,
            follows_loss=follows_loss,
            previous_run_id=previous_id,
            previous_retry_id=previous_retry_id,
            alternate_run_id=run.compute_alternate_id(),
        )

    def get_new_epsilon(self) -> int:
        """Return the epsilon of the noise that has to be drawn, or 0 if the run needs no scan."""
        if not self.plan:
            return self.epsilon
        return 0 if self.plan.reserved_run_id else self.plan.epsilon


class Candidate(msgspec.Struct, frozen=True, array_like=True):
    """A noised, sealed and signed partial that nothing outside the hospital has seen.

    That of an early debit has no plaintext, commitment or partial yet.
    """

    # The serial number of the certificate that signed the run.
    signer_serial_number: str
    plaintext: bytes
    commitment: bytes
    partial: bytes
    # That of the worker, which may differ from the leader's during an upgrade.
    engine_version: bytes = b""
    # The whole certificate that signed the run.
    signer: Identity | None = None
    # As in SealedPartial. Without it, the envelope is stored beside the plaintext.
    envelope_key: bytes = b""


class Hold(RecordedCommand, frozen=True):
    """Debit a run and store its partial, if the release rule allows."""

    terms: RunTerms
    run: Signed
    parameters: EncodedParameters
    publication_id: Name
    candidate: Candidate
    # The only process that may send the envelope; see debits.py.
    sender: bytes


class Resume(Command, frozen=True):
    """Let sender send the partial of a run that has its debit, if the release rule allows."""

    terms: RunTerms
    run: Signed
    signer: Identity
    sender: bytes
    # The partial, if the debit has none yet or a restore has lost it, and the rows that it read.
    candidate: Candidate | None = None
    publication_id: str = ""


class Settle(RecordedCommand, frozen=True):
    """Record the hub's committed replies, unless session_id has ended."""

    session_id: bytes
    # The position of a debit, and whether the hub has accepted its claim.
    verdicts: list[tuple[Count, bool]] = []
    # The hub has committed every record up to this position.
    receipted_position: Count = 0
    # (position, sender) of each refused debit whose envelope sender has not sent, and never will.
    unsent_envelopes: list[tuple[Count, bytes]] = []
    # What the hub has of debited runs, by run id.
    run_records: dict[Name, RunRecord] = {}
    # The same for runs whose signed run and partial are stored. Each has passed decode_closure.
    closures: dict[Name, Signed] = {}


class DebitBatch(Command, frozen=True):
    """Apply settle and then each of holds, and return the results of those."""

    settle: Settle
    holds: list[Hold | Resume]


class RaiseSlot(RecordedCommand, frozen=True):
    """Raise the padded slot of a statistic to at least microseconds."""

    dataset: Name
    code_digest: bytes
    microseconds: Count


class KeepRequest(Command, frozen=True):
    """Store the hub's copy of a decided request; see kept_requests.py."""

    request: ReturnedRequest


class ChangeExclusions(RecordedCommand, frozen=True):
    """An operator's call; see exclusions.py."""

    call: AddExclusionPart | ConfirmExclusions


class AdoptRecords(Command, frozen=True):
    """Replace the ledger from the first of records on, if head_hash is that of its last record.

    It applies a bounded number of records. Without records, it only continues that.
    """

    head_hash: bytes
    records: list[bytes]
    # See DiscardRecords.
    keeps_debits: bool = False


class DiscardRecords(Command, frozen=True):
    """Keep the blocks and debits of a history that lost to this ledger, for RepeatRecords."""

    records: list[bytes]


class RepeatRecords(Command, frozen=True):
    """Append some of the discarded records again."""

    session_id: bytes


class RecordLostVerdicts(RecordedCommand, frozen=True):
    """List the debits that await a verdict in a LostVerdictsEntry, unless session_id has ended."""

    session_id: bytes


class ConfirmLedger(Command, frozen=True):
    """Note that the hub has a complete report of session_id, with receipts up to position."""

    session_id: bytes
    position: Count


class FinishFetch(Command, frozen=True):
    """Note that session_id has stored all that the hub has of the ledger's runs and requests."""

    session_id: bytes


# The commands that a later one can undo. Their nonce keeps them from applying twice.
Change = SetDataOwner | PublishDataset | SetPolicy | ConfirmBudget | OpenYearManually
RecoveryCommand = AdoptRecords | DiscardRecords | RepeatRecords | ConfirmLedger | FinishFetch
_TimeCommand = OpenYear | AdvanceClock | RewindClock | SetDay
_GovernanceCommand = Change | Decide | Veto | Integrate | AbandonPublication | _TimeCommand
_RunCommand = Hold | Resume | Settle | RecordLostVerdicts | DebitBatch | RaiseSlot
_SessionCommand = StartSession | StoreRevocations | StoreNetworkRecords | KeepRequest | KeepComments
OwnerCommand = (
    _GovernanceCommand | _RunCommand | _SessionCommand | RecoveryCommand | ChangeExclusions
)
