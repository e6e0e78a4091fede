"""The calls that data owners and operators make to their hospital, and their replies.

A nonce identifies one change, and names the ledger's last record at its start. So neither a
repeated call nor a delayed one can undo a later change. The reply to a change waits until the hub
has its receipt, so that no restore can undo it.
"""

import datetime
import os
from typing import Annotated, Literal

import msgspec

from riverbend.model.schema import Schema
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.calls import Call
from riverbend.protocol.documents import Document
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.hub_calls import PageSize
from riverbend.protocol.ledger import DebitEntry, DecisionEntry
from riverbend.system.errors import PermissionDeniedError

SNAPSHOT_CHUNK_BYTES = 2 * 2**20

Nonce = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
SnapshotId = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
FileName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_][A-Za-z0-9_.-]{0,200}\Z")]
DebitState = Literal["held", "settled", "voided", "unresolved"]
PolicyChanges = dict[str, str | Count | None]


def _is_stored_outcome(error: BaseException) -> bool:
    """Return whether every copy of a change gets error.

    A certificate is checked before the outcome is looked up.
    """
    return not (isinstance(error, PermissionDeniedError) and error.is_certificate_invalid)


class RequestReceipt(Call[None], frozen=True):
    """From another replica: a read awaits the ledger's receipt, so a leader sends it at once."""


class Decide(Call[Count | None], frozen=True):
    """Commit a signed DecisionDocument. The reply waits until the hub has committed it too.

    It is a ledger position, or None for an approval that has to start again; see StartChange.
    """

    decision: Signed
    # Every copy of the call gets the outcome of the first, also a refusal, until a restore.
    # That of an approval is from StartChange. A block only restricts, and needs no synced ledger.
    attempt_id: Nonce = msgspec.field(default_factory=lambda: os.urandom(32))
    # The signed RequestDocument, which the hospital returns to a hub that loses it.
    request: Signed | None = None

    def is_refusal_final(self, error: BaseException) -> bool:
        # A restore can lose a stored refusal, and nothing then stops a delayed block.
        return False


class ListRequestDatasets(Call[tuple[list[Name], list[Name]]], frozen=True):
    """List the hospital's datasets with an approval of a request, and then the caller's own."""

    request_id: Name


class RecordedDecisions(msgspec.Struct, frozen=True):
    """A ledger's approval of a request for one dataset, and its rejection or revocation."""

    approval: DecisionEntry | None
    block: DecisionEntry | None


class GetDecisions(Call[RecordedDecisions], frozen=True):
    """Read what the hospital has committed, whether or not the hub knows of it."""

    request_id: Name
    dataset: Name


class GetIntegratedRequest(Call[Signed | None], frozen=True):
    """Read a request that the hospital has integrated for one of the caller's datasets."""

    request_id: Name


class ListBudgets(Call[list[BudgetStatus]], frozen=True):
    """Read the open year's budget of each dataset that the caller may act for."""


def build_nonce(position: int, record_hash: bytes, salt: bytes) -> bytes:
    """Return the nonce of a change that starts after the record at position. salt is random."""
    return position.to_bytes(8) + record_hash[:8] + salt[-16:]


def get_nonce_position(nonce: bytes) -> int:
    """Return the ledger position at which a change began."""
    return int.from_bytes(nonce[:8])


class StartChange(Call[Nonce], frozen=True):
    """Draw the nonce of one change.

    The reply to that change is its budget or its ledger position. It is None if another change of
    its subject came first: no copy of it has applied or ever will, so the caller may start again.
    """


class GetBudget(Call[BudgetStatus], frozen=True):
    """Read a dataset's budget in a year, by default the open one."""

    dataset: Name
    year: Count | None = None


class SetPolicy(Call[BudgetStatus | None], frozen=True):
    """Change some fields of a dataset's Policy."""

    nonce: Nonce
    dataset: Name
    changes: PolicyChanges
    # Unless None, a policy with another BudgetStatus.policy_version is not changed.
    expected_version: Name | None = None

    def is_refusal_final(self, error: BaseException) -> bool:
        return _is_stored_outcome(error)


class ConfirmBudget(Call[BudgetStatus | None], frozen=True):
    """State what remains of a dataset's budget, after both copies of the ledger lost records."""

    nonce: Nonce
    dataset: Name
    remaining: Count

    def is_refusal_final(self, error: BaseException) -> bool:
        return _is_stored_outcome(error)


class OpenYear(Call[Count | None], frozen=True):
    """Open a later budget year for all datasets, although monotonic clocks do not show it."""

    nonce: Nonce
    year: Count

    def is_refusal_final(self, error: BaseException) -> bool:
        return _is_stored_outcome(error)


class DebitRow(msgspec.Struct, frozen=True, array_like=True):
    """A debit. plaintext is the salt and values of a settled partial."""

    position: int
    recorded_at: int
    state: DebitState
    hold: DebitEntry
    plaintext: bytes | None
    # False if the hub lacks the receipt of the debit or of the verdict that state shows.
    is_confirmed: bool = True


class ListDebits(Call[list[DebitRow]], frozen=True):
    """List one page of debits, newest first. Only an empty page is the last."""

    dataset: Name
    researcher: Name | None
    request_id: Name | None
    before_position: Count | None
    limit: PageSize


class SpendingRows(msgspec.Struct, frozen=True):
    """The cost of held and settled debits in one year, by UTC day, researcher and request id."""

    budget: BudgetStatus
    by_day: dict[str, int]
    by_researcher: dict[str, int]
    by_request: dict[str, int]
    # The "saved_charge" and the "debit_count" of those that use stored draws, unless they are 0.
    reuse: dict[str, int] = {}
    paced_by_day: dict[str, int] = {}


class GetSpending(Call[SpendingRows], frozen=True):
    """Read a dataset's spending in a year, by default the open one."""

    dataset: Name
    year: Count | None = None
    # A year can have 100,000 requests.
    omits_requests: bool = False


class ChainSummary(msgspec.Struct, frozen=True):
    """Which parts of a ledger are stored, and where they came from."""

    # The first stored record that the head's hash covers. A restore can lose those of 0.1 to 0.3.
    first_position: Count
    # The records before it are of releases 0.1 to 0.3.
    start_position: Count
    # A restore could undo the later records.
    receipted_position: Count
    # The first and last position of each range that was copied from the hub, without its values.
    adopted_ranges: list[tuple[Count, Count]]


class LedgerHeadDocument(Document, frozen=True, kw_only=True):
    """A node's statement of the last position of its hospital's ledger, and that record's hash."""

    position: Count
    record_hash: bytes
    signed_at: Count
    # Only in exports of release 0.3: the runs whose settled strict debit shows no values.
    withheld_run_ids: list[Name] | msgspec.UnsetType = msgspec.UNSET
    chain: ChainSummary | msgspec.UnsetType = msgspec.UNSET


class GetLedgerHead(Call[Signed], frozen=True):
    """Read the signed LedgerHeadDocument."""


class ReadLedger(Call[list[tuple[bytes, bytes | None]]], frozen=True):
    """Read one page of (encoded LedgerRecord, plaintext if it is a settled hold), oldest first."""

    first_position: Count
    last_position: Count


class DataOwner(msgspec.Struct, frozen=True):
    """A listed data owner. Empty datasets means all of the hospital's."""

    name: str
    datasets: tuple[str, ...]


class ListDataOwners(Call[list[DataOwner]], frozen=True):
    """List the hospital's data owners."""


class AddDataOwner(Call[Count | None], frozen=True):
    """List the key of a DER certificate."""

    nonce: Nonce
    certificate: bytes
    datasets: tuple[Name, ...]

    def is_refusal_final(self, error: BaseException) -> bool:
        return _is_stored_outcome(error)


class RemoveDataOwner(Call[Count | None], frozen=True):
    """Remove a data owner. Her earlier decisions stand."""

    nonce: Nonce
    name: Name

    def is_refusal_final(self, error: BaseException) -> bool:
        return _is_stored_outcome(error)


class DatasetSchema(msgspec.Struct, frozen=True):
    """The schema of a dataset's current snapshot."""

    schema: Schema
    # After a restore, the schema is the backup's until the hospital has reached the hub.
    may_be_stale: bool


class GetDatasetSchema(Call[DatasetSchema | None], frozen=True):
    """Read a dataset's schema, or None if the hospital has no such dataset."""

    dataset: Name


class GetThresholdSecret(Call[bytes], frozen=True):
    """Read the secret that keys the storage thresholds of every import of a dataset."""

    dataset: Name


class WriteSnapshotChunk(Call[None], frozen=True):
    """Write part of a snapshot file into the receiving replica's staging directory."""

    snapshot_id: SnapshotId
    file_name: FileName
    offset: Count
    data: bytes


class InstallSnapshot(Call[bool], frozen=True):
    """Verify and sync the staged files. The reply tells whether the replica has the snapshot."""

    snapshot_id: SnapshotId


class PublishDataset(Call[Count | None], frozen=True):
    """Switch a dataset to a snapshot that a majority has. budget applies to the first dataset."""

    nonce: Nonce
    dataset: Name
    snapshot_id: SnapshotId
    budget: Count
    data_date: datetime.date | None = None

    def is_refusal_final(self, error: BaseException) -> bool:
        return _is_stored_outcome(error)
