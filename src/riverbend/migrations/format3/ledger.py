"""The entries of an owner's permanent, hash-chained ledger, and the receipts that quote them."""

import hashlib
from collections.abc import Mapping
from typing import Literal

import msgspec

from riverbend.migrations.format3.documents import Document, EncodedParameters, Schema
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.system.errors import InvalidRequestError

GENESIS_HASH = bytes(32)
DEFAULT_BUDGET = 10 * 10**9
NAMED_CAP_PREFIX = "named_caps."


class ZcdpMove(msgspec.Struct, frozen=True):
    """The epsilon that was spent, and that remained, when a year with debits moved to zCDP."""

    spent: Count
    remaining: Count
    # The part of spent that awaited the hub's verdict, and so may be refunded.
    held: Count = 0


class Policy(msgspec.Struct, frozen=True):
    """A dataset's limits for one year, as epsilon in units of 1e-9."""

    budget: Count = DEFAULT_BUDGET
    accountant: Literal["basic", "zcdp"] = "basic"
    # None is a quarter of the budget.
    escrow_allowance: Count | None = None
    # The most that one request, or one researcher, may spend. None is no cap.
    request_cap: Count | None = None
    researcher_cap: Count | None = None
    # By researcher, in place of researcher_cap. UNSET is not encoded, so the hash of a record
    # from before this field stays the same.
    named_caps: dict[Name, Count] | msgspec.UnsetType = msgspec.UNSET
    # Set by the hospital, not by a change, and only for the year of the move.
    zcdp_move: ZcdpMove | msgspec.UnsetType = msgspec.UNSET

    def clear_move(self) -> "Policy":
        """Return the policy that a later year continues."""
        return msgspec.structs.replace(self, zcdp_move=msgspec.UNSET)

    def list_fields(self) -> tuple[str, ...]:
        """Return the names that get_field has a value for."""
        names = [name for name in self.__struct_fields__ if name not in ("named_caps", "zcdp_move")]
        return (*names, *(NAMED_CAP_PREFIX + name for name in self.named_caps or ()))

    def get_researcher_cap(self, researcher: str) -> int | None:
        """Return the cap that applies to researcher."""
        return (self.named_caps or {}).get(researcher, self.researcher_cap)

    def get_field(self, name: str) -> object:
        """Return the value of a field, or of one named cap, by its name in apply_changes."""
        if name.startswith(NAMED_CAP_PREFIX):
            return (self.named_caps or {}).get(name.removeprefix(NAMED_CAP_PREFIX))
        return getattr(self, name)

    def apply_changes(self, changes: Mapping[str, object]) -> "Policy":
        """Return the policy with some fields replaced. NAMED_CAP_PREFIX + NAME is one named cap."""
        fields = msgspec.structs.asdict(self)
        caps = dict(fields.pop("named_caps") or {})
        del fields["zcdp_move"]
        for name, value in changes.items():
            if name.startswith(NAMED_CAP_PREFIX):
                caps[name.removeprefix(NAMED_CAP_PREFIX)] = value
            elif name == "named_caps" and isinstance(value, dict | msgspec.UnsetType):
                caps = dict(value or {})
            elif name in self.list_fields():
                fields[name] = value
            else:
                raise InvalidRequestError(f"a policy has no field {name!r}")
        if caps := {name: caps[name] for name in sorted(caps) if caps[name] is not None}:
            fields["named_caps"] = caps
        try:
            policy = msgspec.convert(fields, Policy)
        except msgspec.ValidationError as error:
            raise InvalidRequestError(f"invalid policy: {error}") from None
        return msgspec.structs.replace(policy, zcdp_move=self.zcdp_move)

    def get_escrow_allowance(self) -> int:
        """Return the allowance with its default resolved."""
        return self.budget // 4 if self.escrow_allowance is None else self.escrow_allowance

    def get_escrow_window(self) -> int:
        """Return how much a leader holds in escrow at a time. In 0.1 and 0.2, the allowance."""
        return self.budget // 10 if self.escrow_allowance is None else self.escrow_allowance


class _Entry(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class ChangeStartEntry(_Entry, frozen=True):
    """author started a change of a policy, a data owner or a dataset. salt is random."""

    author: Name
    salt: bytes


class DataOwnerEntry(_Entry, frozen=True):
    """An operator listed a data owner's key, or removed it (public_key is empty)."""

    operator: Name
    name: Name
    public_key: bytes
    # The datasets that she decides for. Empty means all of the hospital's.
    datasets: tuple[Name, ...]


class DatasetEntry(_Entry, frozen=True):
    """An operator published a snapshot of a dataset."""

    operator: Name
    dataset: Name
    snapshot_id: Name
    schema: Schema

    def compute_publication_id(self) -> str:
        """Return the name by which debits refer to this entry. It is independent of the rows."""
        return "unsalted"


class SaltedDatasetEntry(DatasetEntry, frozen=True):
    """The form of every new DatasetEntry. salt is random, and in no receipt.

    Without it, the next record's previous_hash would let the hub test a guess of snapshot_id.
    """

    salt: bytes

    def compute_publication_id(self) -> str:
        return hashlib.sha256(b"riverbend/2/publication\0" + self.salt).hexdigest()[:16]


class PublicationEntry(_Entry, frozen=True):
    """The SaltedDatasetEntry before it, as receipts carry it; see owner/state/publications.py."""

    operator: Name
    dataset: Name
    publication_id: Name
    schema: Schema
    # Of the snapshot id and the salt.
    ciphertext: bytes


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


class DecisionEntry(_Entry, frozen=True):
    """A data owner's signed DecisionDocument."""

    data_owner: Name
    decision: Signed


class IntegrationEntry(_Entry, frozen=True):
    """A signed RequestDocument, with a signed EndorsementDocument of each dataset's approval."""

    request: Signed
    endorsements: list[Signed]


class HoldEntry(_Entry, frozen=True):
    """A debit. commitment is the salted hash that the signed partial also carries."""

    run_id: Name
    request_id: Name
    dataset: Name
    researcher: Name
    parameters: EncodedParameters
    year: Count
    epsilon: Count
    cost: Count
    is_escrow: bool
    # The publication id of the DatasetEntry. Records of release 0.1 have the snapshot's own id.
    snapshot_id: Name
    commitment: bytes

    def has_equal_charge(self, other: "HoldEntry") -> bool:
        """Tell whether both debits charge the same cost to the same year, for the same value."""
        return (self.commitment, self.year, self.cost) == (other.commitment, other.year, other.cost)


class ZcdpHoldEntry(HoldEntry, frozen=True):
    """A debit whose cost is the sum of the squares of its components' epsilons."""

    zcdp_move: ZcdpMove | None


class ChargedZcdpHoldEntry(ZcdpHoldEntry, frozen=True):
    """The form of every new zcdp debit. charge is the epsilon that it took from the budget."""

    charge: Count


class SettlementEntry(_Entry, frozen=True):
    """The run ids of the debits that the hub accepted and refused.

    Receipts omit one that only accepts escrow debits, since a recovered debit is charged anyway.
    """

    settled: list[Name]
    voided: list[Name]


RequestOutcome = Literal["integrated", "rejected", "withdrawn"]


class OutcomeEntry(_Entry, frozen=True):
    """The hub decided a request, excluded owners from a run, or removed or admitted a hospital.

    A restored hub learns it back from here.
    """

    # The id of a request or an expired run. Otherwise "RUN/HOSPITAL" for the exclusion of one
    # hospital, and "HOSPITAL/NUMBER" for a removal or admission.
    subject_id: Name
    outcome: Literal[
        RequestOutcome,
        "expired",
        "owner_excluded",
        "owner_not_upgraded",
        "owner_lost",
        "owner_restored",
        "hospital_removed",
        "hospital_admitted",
    ]
    # The excluded owners that were offered the run. Only their debits are voided.
    # For a rejected or withdrawn request: the recording hospital, if the hub lacked its decision.
    excluded_owners: tuple[Name, ...] = ()


class DeclineEntry(_Entry, frozen=True):
    """The hospital gives a run no partial. A restored hub learns that back from here."""

    run_id: Name
    reason: Name


class SupersessionEntry(_Entry, frozen=True):
    """The held debit of run_id is void, because a receipt has another. That debit follows."""

    run_id: Name


class UnsentEntry(_Entry, frozen=True):
    """The hub refused these runs, and the only process that could send their envelopes never did.

    An escrow debit stops reserving its charge, and a settled strict one is voided.
    """

    run_ids: list[Name]


class EarlierRunsEntry(_Entry, frozen=True):
    """These runs were open after a possible restore, and are noised only under inputs_ids."""

    run_ids: list[Name]
    inputs_ids: list[Name]


class EarlierDebitsEntry(_Entry, frozen=True):
    """What the receipts of releases 0.1 and 0.2 omit about debits. A recovery applies it."""

    # Run ids, as in SettlementEntry and UnsentEntry. settled has only strict debits.
    settled: list[Name]
    voided: list[Name]
    unsent: list[Name]
    # The run id and the charge of each zcdp debit that is not voided.
    charges: list[tuple[Name, Count]]


class EarlierChangesEntry(_Entry, frozen=True):
    """The records of the policies and listings in force that 0.1 or 0.2 recovered.

    Those releases did not send them to a restored hub.
    """

    records: list[bytes]


class AnnulmentEntry(_Entry, frozen=True):
    """A rejection or revocation is void: its author had been removed before a restore."""

    request_id: Name
    dataset: Name


class RecoveryEntry(_Entry, frozen=True):
    """The ledger was behind this receipt at the hub, and the records before this one restore it."""

    receipt: Signed


class UpgradeEntry(_Entry, frozen=True):
    """The later records follow the rules of this state format version."""

    version: Literal[3]


LedgerEntry = (
    ChangeStartEntry
    | DataOwnerEntry
    | DatasetEntry
    | SaltedDatasetEntry
    | PublicationEntry
    | PolicyEntry
    | YearEntry
    | DecisionEntry
    | IntegrationEntry
    | HoldEntry
    | ZcdpHoldEntry
    | ChargedZcdpHoldEntry
    | SettlementEntry
    | OutcomeEntry
    | DeclineEntry
    | SupersessionEntry
    | UnsentEntry
    | EarlierRunsEntry
    | EarlierDebitsEntry
    | EarlierChangesEntry
    | AnnulmentEntry
    | RecoveryEntry
    | UpgradeEntry
)
# Receipts carry these entries to the hub, so that a restore from a backup cannot undo them.
REPORTED_ENTRY_TYPES = (
    ChangeStartEntry,
    DataOwnerEntry,
    PublicationEntry,
    PolicyEntry,
    YearEntry,
    DecisionEntry,
    HoldEntry,
    SettlementEntry,
    UnsentEntry,
    OutcomeEntry,
    DeclineEntry,
    EarlierRunsEntry,
    EarlierDebitsEntry,
    EarlierChangesEntry,
)


class LedgerRecord(msgspec.Struct, frozen=True, array_like=True):
    """An entry in the chain. Positions count from 1, and recorded_at is Unix milliseconds."""

    format_version: Literal[1]
    position: Count
    previous_hash: bytes
    recorded_at: Count
    # True for an entry that was copied from a receipt after a restore.
    is_recovered: bool
    entry: LedgerEntry


def compute_record_hash(encoded_record: bytes) -> bytes:
    """Return the hash that the next record carries as previous_hash."""
    return hashlib.sha256(encoded_record).digest()


class ReceiptDocument(Document, frozen=True, kw_only=True):
    """The reported records since the previous receipt, and the position and hash of the last."""

    format_version: Literal[1, 2] = 2  # type: ignore[assignment]
    position: Count
    record_hash: bytes
    records: list[bytes]
    # The id of the last receipt that the ledger had to recover, if any.
    recovered_id: bytes = b""
    # The inputs id of each dataset; see owner/state/earlier_runs.py. Version 1 has none.
    inputs_ids: list[Name] | msgspec.UnsetType = msgspec.UNSET

    def compute_id(self) -> bytes:
        """Return a hash that identifies everything that the ledger held at this receipt."""
        return hashlib.sha256(self.record_hash + self.recovered_id).digest()
