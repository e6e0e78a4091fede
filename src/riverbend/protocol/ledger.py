"""The entries of an owner's permanent, hash-chained ledger, and the receipts that carry them.

The hub stores every record from the start of the chain, so no entry may depend on a patient,
except through the padded times of EvidenceEntry.
"""

import hashlib
from typing import Literal

import msgspec

from riverbend.model.schema import Schema
from riverbend.model.statistic import EncodedParameters
from riverbend.protocol.budgets import BudgetTotals, Policy
from riverbend.protocol.documents import Document
from riverbend.protocol.encoding import Count, Name, Signed

GENESIS_HASH = bytes(32)
VetoCause = Literal["withdrawn", "rejected"]


class _Entry(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Record hashes cover the names of the subclasses, and the order of their fields."""


class LeaderEntry(_Entry, frozen=True):
    """A leader opened a session with the hub.

    session_id is random, so a disk with an entry that this history discarded never extends the
    hub's copy.
    """

    session_id: bytes
    # Whether the ledger was unconfirmed, after a reboot or restore of most replicas.
    follows_epoch: bool


class DataOwnerEntry(_Entry, frozen=True):
    """An operator listed a data owner's key, or removed it (public_key is empty)."""

    operator: Name
    name: Name
    public_key: bytes
    # The datasets that she decides for. Empty means all of the hospital's.
    datasets: tuple[Name, ...]


class PublicationEntry(_Entry, frozen=True):
    """An operator published a snapshot of a dataset. publication_id is random."""

    operator: Name
    dataset: Name
    publication_id: Name
    schema: Schema
    # Of the snapshot id; see owner/state/publications.py.
    ciphertext: bytes


class AbandonmentEntry(_Entry, frozen=True):
    """No replica had the rows of a publication when an upload began, so no run scans it again."""

    publication_id: Name


class PolicyEntry(_Entry, frozen=True):
    """The policy of a dataset from year onward."""

    author: Name
    dataset: Name
    year: Count
    policy: Policy
    # The fields that the author set. Empty for a new dataset's first policy.
    changed_fields: tuple[str, ...] = ()


class YearEntry(_Entry, frozen=True):
    """A budget year opened."""

    year: Count


class ManualYearEntry(YearEntry, frozen=True):
    """A data owner opened a budget year."""

    author: Name


class ClockEntry(_Entry, frozen=True):
    """Monotonic clocks show that the Unix time in milliseconds is at least elapsed_until."""

    elapsed_until: Count


class DayEntry(_Entry, frozen=True):
    """The hub's clock and most of the hospital's show this UTC day, counted from 1 January 1970."""

    day: Count


class DecisionEntry(_Entry, frozen=True):
    """A data owner's signed DecisionDocument."""

    data_owner: Name
    decision: Signed


class VetoEntry(_Entry, frozen=True):
    """A dataset votes against a request, because the hub has a cancellation of it.

    The dataset is undecided, or has approved while every undecided hospital is removed.
    """

    request_id: Name
    dataset: Name
    cause: VetoCause


class IntegrationEntry(_Entry, frozen=True):
    """A signed RequestDocument, with a signed EndorsementDocument of each dataset's approval."""

    request: Signed
    endorsements: list[Signed]


class DebitOptions(msgspec.Struct, frozen=True, omit_defaults=True):
    """Defaults are not encoded, so a further field changes no hash."""

    # The settled debits whose draws this one's partial repeats, before its own if it has one.
    reused_run_ids: tuple[Name, ...] = ()
    # A keyed hash of all that fixes the value of an early debit, whose commitment is empty.
    inputs_id: str = ""
    # Whether the charge is taken from the paced share of the budget.
    is_paced: bool = False
    # The reserved debit whose draw and charge become this one's. It then counts in no total.
    reserved_run_id: str = ""
    # With either kind of earlier debit: the run's epsilon, and what it would otherwise have added
    # to the spent and reserved amounts.
    run_epsilon: Count = 0
    saved_charge: Count = 0


class DebitEntry(_Entry, frozen=True):
    """A held debit. commitment is the salted hash that the signed partial also carries."""

    run_id: Name
    request_id: Name
    dataset: Name
    researcher: Name
    parameters: EncodedParameters
    year: Count
    # That of the draw which it pays for. It is 0 for a zero debit, and less for a refinement.
    epsilon: Count
    # The fields of its Charge; see privacy/charges.py.
    charge: Count
    rho: Count
    publication_id: Name
    # As in PartialDocument. Empty if an earlier release did not keep it.
    run_digest: bytes
    commitment: bytes
    options: DebitOptions = DebitOptions()


class CommitmentEntry(_Entry, frozen=True):
    """The commitment of an early debit, which was made while its scan ran."""

    run_id: Name
    inputs_id: Name
    commitment: bytes


class VerdictEntry(_Entry, frozen=True):
    """The run ids of the debits that enter each state, in the order of the fields."""

    settled: list[Name] = []
    reserved: list[Name] = []
    refunded: list[Name] = []


class EvidenceEntry(_Entry, frozen=True):
    """An account of timing evidence has spent this much in the open year, in units of 1e-12.

    It follows from padded times alone, whose effect on privacy is what the account bounds.
    """

    dataset: Name
    account: str
    evidence: Count


class ExclusionListEntry(_Entry, frozen=True):
    """An operator has given a list of excluded patients, which may have added none.

    The list is not in the ledger, so this record is how a restored hospital learns of its loss.
    """

    dataset: Name


class LossEntry(_Entry, frozen=True):
    """Both copies of the ledger may have lost records, which can be of any year up to year.

    Every listing and approval so far must be renewed, and the budgets of those years confirmed.
    """

    year: Count
    # The hash of the first record of each other chain that the hub knows of this hospital.
    origins: list[bytes] = []


class LostRunsEntry(_Entry, frozen=True):
    """The hub awaited an answer to these runs at a LossEntry. A lost record may have given one."""

    run_ids: list[Name]


class LostVerdictsEntry(_Entry, frozen=True):
    """The debits of these runs awaited a verdict when the hub was known to have lost records."""

    run_ids: list[Name]


class BudgetConfirmationEntry(_Entry, frozen=True):
    """A data owner stated what remains of the open year's budget. The rest is unresolved."""

    author: Name
    dataset: Name
    remaining: Count


Change = (
    DataOwnerEntry
    | PublicationEntry
    | PolicyEntry
    | ManualYearEntry
    | DecisionEntry
    | BudgetConfirmationEntry
)


class ChangeEntry(_Entry, frozen=True):
    """An entry that a user's call made. Every copy of that call has the same change_id."""

    change_id: bytes
    change: Change


class CheckpointEntry(_Entry, frozen=True):
    """The start of the chain of a ledger that an earlier release began.

    The records before it have that release's entry types, and are neither applied nor sent to the
    hub. The records after it restate all that followed from them, and are marked is_recovered.
    """


class TotalsEntry(_Entry, frozen=True):
    """The amounts of a budget as an earlier release counted them. It follows the stated debits."""

    totals: BudgetTotals


LedgerEntry = (
    Change
    | ChangeEntry
    | LeaderEntry
    | YearEntry
    | ClockEntry
    | DayEntry
    | VetoEntry
    | IntegrationEntry
    | DebitEntry
    | CommitmentEntry
    | VerdictEntry
    | EvidenceEntry
    | ExclusionListEntry
    | LossEntry
    | AbandonmentEntry
    | LostRunsEntry
    | LostVerdictsEntry
    | CheckpointEntry
    | TotalsEntry
)


class LedgerRecord(msgspec.Struct, frozen=True, array_like=True):
    """An entry in the chain. Positions count from 1, and recorded_at is Unix milliseconds."""

    format_version: Literal[1]
    position: Count
    previous_hash: bytes
    recorded_at: Count
    # True if the entry repeats one of an earlier release or a discarded history, with its time.
    is_recovered: bool
    entry: LedgerEntry

    def get_content(self) -> LedgerEntry:
        """Return the entry without its ChangeEntry, if it has one."""
        return self.entry.change if isinstance(self.entry, ChangeEntry) else self.entry

    def starts_chain(self) -> bool:
        """Tell whether no earlier record is applied or sent to the hub."""
        return self.position == 1 or isinstance(self.entry, CheckpointEntry)


def compute_record_hash(encoded_record: bytes) -> bytes:
    """Return the hash that the next record carries as previous_hash."""
    return hashlib.sha256(encoded_record).digest()


class ReceiptDocument(Document, frozen=True, kw_only=True):
    """Consecutive encoded records, and the position and hash of the last.

    Versions 1 and 2 have only some of the records that precede a CheckpointEntry.
    """

    format_version: Literal[1, 2, 3] = 3  # type: ignore[assignment]
    position: Count
    record_hash: bytes
    records: list[bytes]
    # Only versions 1 and 2 have these.
    recovered_id: bytes | msgspec.UnsetType = msgspec.UNSET
    inputs_ids: list[Name] | msgspec.UnsetType = msgspec.UNSET
