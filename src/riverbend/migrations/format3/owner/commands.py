"""The commands in an owner's log. The proposing replica has checked the caller and signatures.

recorded_at is the proposer's wall clock in Unix milliseconds, for the ledger. serial_number,
public_key and group are of the caller's certificate, whose revocation the proposer may not know.
"""

from typing import Annotated

import msgspec

from riverbend.migrations.format3 import ledger
from riverbend.migrations.format3.documents import EncodedParameters
from riverbend.migrations.format3.hub_calls import Exclusions, Outcome, ReturnedPartial
from riverbend.migrations.format3.identity import Identity
from riverbend.migrations.format3.owner_calls import Nonce, PolicyChanges
from riverbend.migrations.format3.store import Command, StoreRevocations
from riverbend.protocol.encoding import Count, Name, Signed

NoiseSecret = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class RecordedCommand(Command, frozen=True):
    """A command that may append to the ledger."""

    recorded_at: Count


class PrepareSession(Command, frozen=True):
    """Fence the RecordOutcomes of earlier sessions, and adopt noise_secret unless there is one."""

    # Random. All of the hospital's noise derives from it.
    noise_secret: NoiseSecret


class UpgradeRules(RecordedCommand, frozen=True):
    """End the rules of releases 0.1 and 0.2, by which all earlier commands replay."""


class StartChange(RecordedCommand, frozen=True):
    """Record the start of a Change, and return its nonce."""

    entry: ledger.ChangeStartEntry
    # The proposer's consensus epoch. 0 in the log entries of releases 0.1 and 0.2.
    epoch: Count = 0


class SetDataOwner(RecordedCommand, frozen=True):
    """List or remove a data owner."""

    nonce: Nonce
    entry: ledger.DataOwnerEntry
    serial_number: str = ""
    public_key: bytes = b""
    group: str = ""


class PublishDataset(RecordedCommand, frozen=True):
    """Point a dataset at a snapshot. budget applies if the dataset is new."""

    nonce: Nonce
    entry: ledger.DatasetEntry | ledger.SaltedDatasetEntry
    budget: Count
    serial_number: str = ""
    public_key: bytes = b""
    group: str = ""


class SetPolicy(RecordedCommand, frozen=True):
    """Change some fields of a dataset's policy, for the open year and later ones."""

    nonce: Nonce
    data_owner: Name
    public_key: bytes
    dataset: Name
    changes: PolicyChanges
    # False in the log entries of release 0.1, which refused a move to zCDP in a year with debits.
    allows_move: bool = False
    expected_version: Name | None = None
    serial_number: str = ""
    group: str = ""


class OpenYear(RecordedCommand, frozen=True):
    """Open the first budget year, or the next."""

    year: Count


class Decide(RecordedCommand, frozen=True):
    """Record a DecisionDocument that data_owner signed with public_key."""

    data_owner: Name
    public_key: bytes
    decision: Signed
    # Empty in the log entries of releases 0.1 and 0.2, which stored no outcome.
    attempt_id: bytes = b""
    serial_number: str = ""
    group: str = ""
    # See decided_requests.py.
    request: Signed | None = None


class Integrate(RecordedCommand, frozen=True):
    """Allow a verified request to run, if this ledger holds its approval for dataset."""

    entry: ledger.IntegrationEntry
    dataset: Name


class RunTerms(msgspec.Struct, frozen=True, array_like=True):
    """What the release rule needs to know of a run."""

    run_id: Name
    request_id: Name
    dataset: Name
    researcher: Name
    epsilon: Count
    # False in the log entries of release 0.1, in which a zCDP run cost as much as one component.
    is_itemized: bool = False


class Candidate(msgspec.Struct, frozen=True, array_like=True):
    """A noised, sealed and signed partial that nothing outside the hospital has seen."""

    # The serial number of the certificate that signed the run.
    signer_serial_number: str
    plaintext: bytes
    commitment: bytes
    partial: bytes
    # That of the worker, which may differ from the leader's during an upgrade.
    engine_version: bytes = b""
    # The whole certificate that signed the run. None in the log entries of releases 0.1 and 0.2.
    signer: Identity | None = None


class Hold(RecordedCommand, frozen=True):
    """Debit a run and store its partial, if the release rule allows."""

    terms: RunTerms
    parameters: EncodedParameters
    snapshot_id: Name
    candidate: Candidate
    # False waits for room in the escrow allowance instead of falling back to strict release.
    allows_strict: bool = False
    # The only process that may send the envelope; see debits.py.
    sender: bytes = b""
    # See earlier_runs.py.
    inputs_id: str = ""
    # The last year that the hub's clock and most replicas' have reached. 0 if it is unknown.
    clock_year: Count = 0
    # The signed RunDocument; see released_partials.py. None in releases 0.1 and 0.2.
    run: Signed | None = None
    exclusions: Exclusions = ()


# (ledger position of the debit, outcome, False for a strict claim, whose partial follows)
Verdict = tuple[Count, Outcome, bool]


class Settle(RecordedCommand, frozen=True):
    """Record the hub's committed reply to a report."""

    outcomes: list[Verdict]
    # The hub has committed every reported record up to this position.
    reported_position: Count
    # (position, sender) of each refused debit whose envelope sender has not sent, and never will.
    unsent_envelopes: list[tuple[Count, bytes]] = []
    # outcomes are ignored once a PrepareSession has replaced it. None in release 0.1.
    fence: Count | None = None
    # (position, sender) of each refused strict debit whose envelope sender counts as sent.
    sent_envelopes: list[tuple[Count, bytes]] = []
    # The proposer. It becomes the sender of each recovered strict debit that this settles.
    sender: bytes = b""


class DebitBatch(Command, frozen=True):
    """Apply settle and then each hold, and return the results of the holds."""

    settle: Settle
    holds: list[Hold]


class RecordOutcomes(RecordedCommand, frozen=True):
    """Append outcomes and declines, unless a PrepareSession has replaced fence."""

    fence: Count
    entries: list[ledger.OutcomeEntry | ledger.DeclineEntry]


class RecoverRecords(RecordedCommand, frozen=True):
    """Restore the encoded ledger records of receipts that this ledger lacks."""

    records: list[bytes]
    # False in the log entries of release 0.1, in which a newer block discarded an approval.
    keeps_approvals: bool = False
    # The hub's receipts cover this ledger up to here.
    resume_position: Count = 0


class FinishRecovery(RecordedCommand, frozen=True):
    """Mark the hub's latest receipt as recovered. Reporting resumes after resume_position."""

    receipt: Signed
    resume_position: Count
    # As in StartChange.
    epoch: Count = 0


class RaiseSlot(RecordedCommand, frozen=True):
    """Raise the padded slot of a statistic to at least microseconds."""

    dataset: Name
    code_digest: bytes
    microseconds: Count


class RestorePartial(Command, frozen=True):
    """Give a recovered debit its partial again, if commitment is the receipted one."""

    position: Count
    commitment: bytes
    partial: Annotated[bytes, msgspec.Meta(min_length=1)]


class KeepPartials(Command, frozen=True):
    """Store the hub's copy of each recovered debit's partial, by position. None if it has none."""

    partials: tuple[tuple[Count, ReturnedPartial | None], ...]


class KeepRequest(RecordedCommand, frozen=True):
    """Store the hub's copy of a decided request; see decided_requests.py."""

    request: Signed


class FinishRequestFetch(Command, frozen=True):
    """Note that the hub was asked for the request of each decision up to position."""

    position: Count


class RepublishDatasets(RecordedCommand, frozen=True):
    """Record the imports, refunds and charges of 0.1 and 0.2 again, for their receipts."""


class UndoRevokedChanges(RecordedCommand, frozen=True):
    """Undo the changes and approvals of revoked certificates that no receipt has carried."""

    resume_position: Count


class ConfirmLedger(RecordedCommand, frozen=True):
    """Note that in a consensus epoch the ledger covers the receipts, up to resume_position."""

    epoch: Count
    open_runs: ledger.EarlierRunsEntry
    resume_position: Count


# The commands that a later one can undo. Their nonce keeps them from applying twice.
Change = SetDataOwner | PublishDataset | SetPolicy
_GovernanceCommand = StartChange | Change | OpenYear | Decide | Integrate | StoreRevocations
_RunCommand = Hold | Settle | DebitBatch | RecordOutcomes | RaiseSlot
_SessionCommand = PrepareSession | RecoverRecords | FinishRecovery | RestorePartial | ConfirmLedger
OwnerCommand = (
    _GovernanceCommand
    | _RunCommand
    | _SessionCommand
    | UpgradeRules
    | UndoRevokedChanges
    | RepublishDatasets
    | KeepPartials
    | KeepRequest
    | FinishRequestFetch
)
