"""A hospital's data owners and datasets, its decisions on requests, and their integration."""

import hmac
from typing import NamedTuple

from msgspec.structs import asdict

from riverbend.migrations.format3.documents import (
    DecisionDocument,
    RequestDocument,
    compute_request_id,
)
from riverbend.migrations.format3.ledger import (
    AnnulmentEntry,
    DataOwnerEntry,
    DatasetEntry,
    DecisionEntry,
    HoldEntry,
    IntegrationEntry,
    Policy,
    PolicyEntry,
    PublicationEntry,
    SaltedDatasetEntry,
)
from riverbend.migrations.format3.owner import commands
from riverbend.migrations.format3.owner.budgets import Budgets
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.migrations.format3.owner.publications import decrypt_publication, encrypt_publication
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import ConflictError, NotFoundError, PermissionDeniedError

TABLES = """
CREATE TABLE data_owners (name TEXT PRIMARY KEY, entry BLOB);
CREATE TABLE datasets (name TEXT PRIMARY KEY, position INTEGER);
CREATE TABLE replaced_snapshots (id TEXT PRIMARY KEY);
CREATE TABLE requests (
    id TEXT, dataset TEXT, approval_position INTEGER DEFAULT 0, block_position INTEGER DEFAULT 0,
    integration_position INTEGER DEFAULT 0, epsilon INTEGER DEFAULT 0, max_runs INTEGER DEFAULT 0,
    debit_count INTEGER DEFAULT 0, PRIMARY KEY (id, dataset)
) WITHOUT ROWID;
CREATE INDEX requests_by_integration ON requests (integration_position);
"""


class RequestRecord(NamedTuple):
    """A request on one dataset. Each position is that of a ledger entry, or 0 if there is none."""

    approval_position: int = 0
    # A rejection or revocation.
    block_position: int = 0
    integration_position: int = 0
    epsilon: int = 0
    max_runs: int = 0
    debit_count: int = 0


class Governance:
    """datasets holds the current entry of each dataset."""

    def __init__(self, store: Store, ledger: Ledger, budgets: Budgets) -> None:
        self._store = store
        self._ledger = ledger
        self._budgets = budgets
        # By name. The entry of a removed data owner has no public key.
        self.data_owners = store.open_table("data_owners", DataOwnerEntry)
        # By request id and dataset.
        self.requests = store.open_table("requests", RequestRecord, is_lazy=True)
        store.execute(
            "CREATE TABLE IF NOT EXISTS outdated_datasets"
            " (name TEXT PRIMARY KEY, publication_id TEXT) WITHOUT ROWID"
        )
        # The datasets whose rows a lost history replaced by a snapshot whose id is unknown.
        self.outdated_datasets = store.open_table("outdated_datasets", str)
        self.datasets: dict[str, DatasetEntry] = {}
        for (position,) in store.execute("SELECT position FROM datasets ORDER BY name").fetchall():
            entry = ledger.read_entry(position)
            assert isinstance(entry, DatasetEntry)
            self.datasets[entry.dataset] = entry

    def list_dataset_names(self) -> list[str]:
        """Return the datasets that have a budget, which a recovery can restore without rows."""
        return sorted({name for name, _ in self._budgets.statuses})

    def needs_import(self, dataset: str) -> bool:
        """Tell whether a recovery could not bring back the latest import of a dataset."""
        is_lost = dataset not in self.datasets and dataset in self.list_dataset_names()
        return is_lost or dataset in self.outdated_datasets

    def check_data_owner(self, name: str, public_key: bytes, dataset: str | None) -> DataOwnerEntry:
        """Return the entry that lists this key under name, for dataset if given, or raise."""
        entry = self.data_owners.get(name)
        if entry is None or entry.public_key != public_key:
            raise PermissionDeniedError(f"{name} is not a listed data owner of this hospital")
        if dataset and entry.datasets and dataset not in entry.datasets:
            raise PermissionDeniedError(f"{name} is not a data owner of {dataset}")
        return entry

    def set_data_owner(self, entry: DataOwnerEntry) -> int:
        """List or remove a data owner, and return the entry's position."""
        self.data_owners[entry.name] = entry
        return self._ledger.append_entry(entry)

    def publish_dataset(self, entry: DatasetEntry, budget: int) -> None:
        """Point a dataset at a snapshot. An existing budget stays as it is."""
        if self._budgets.find_budget(entry.dataset, self._budgets.year) is None:
            policy = PolicyEntry(entry.operator, entry.dataset, self._budgets.year, Policy(budget))
            self._budgets.record_policy(policy)
        if previous := self.datasets.get(entry.dataset):
            query = "INSERT OR IGNORE INTO replaced_snapshots VALUES (?)"
            self._store.execute(query, (previous.snapshot_id,))
        self.datasets[entry.dataset] = entry
        position = self._ledger.append_entry(entry)
        self._store.execute("REPLACE INTO datasets VALUES (?, ?)", (entry.dataset, position))
        self.outdated_datasets.pop(entry.dataset, None)
        if self._ledger.is_upgraded and isinstance(entry, SaltedDatasetEntry):
            self._ledger.append_entry(encrypt_publication(entry, self.read_noise_secret()))

    def list_unreported_datasets(self) -> list[DatasetEntry]:
        """Return the current imports that have no PublicationEntry, and are not outdated."""
        rows = self._store.execute("SELECT name, position FROM datasets ORDER BY name").fetchall()
        return [
            self.datasets[name]
            for name, position in rows
            if position < self._ledger.upgrade_position and name not in self.outdated_datasets
        ]

    def republish_datasets(self) -> None:
        """Apply RepublishDatasets."""
        for entry in self.list_unreported_datasets():
            if not isinstance(entry, SaltedDatasetEntry):
                message = b"riverbend/3/salt" + self._ledger.record_hash
                salt = hmac.digest(self.read_noise_secret(), message, "sha256")[:16]
                entry = SaltedDatasetEntry(**asdict(entry), salt=salt)
            self.publish_dataset(entry, budget=0)

    def recover_publication(self, entry: PublicationEntry) -> None:
        """Repeat an import of a lost history, and append entry. Its replaced rows are not used."""
        if published := decrypt_publication(entry, self.read_noise_secret()):
            self.publish_dataset(published, budget=0)
            return
        current = self.datasets.get(entry.dataset)
        if not current or current.compute_publication_id() != entry.publication_id:
            self.outdated_datasets[entry.dataset] = entry.publication_id
        else:
            self.outdated_datasets.pop(entry.dataset, None)
        self._ledger.append_entry(entry)

    def find_import(self, dataset: str, position: int) -> DatasetEntry | PublicationEntry | None:
        """Return the last import before position that was not undone, with or without its rows."""
        entry_types = (DatasetEntry, SaltedDatasetEntry, PublicationEntry)
        for record in reversed(self._ledger.list_records(entry_types, 0)):
            assert isinstance(record.entry, entry_types)
            is_earlier = record.entry.dataset == dataset and record.position < position
            is_legacy = record.position < self._ledger.upgrade_position
            if is_earlier and (is_legacy or self._ledger.is_reported(record.position)):
                return record.entry
        return None

    def read_noise_secret(self) -> bytes:
        """Return the secret, which is in no ledger record and empty until the first hub session."""
        query = "SELECT value FROM settings WHERE name = 'noise_secret'"
        return self._store.fetch_value(query) or b""

    def count_debit(self, hold: HoldEntry, increment: int) -> None:
        """Add increment to the number of debits that count toward a request's max_runs."""
        key = (hold.request_id, hold.dataset)
        self._update_request(key, debit_count=self.requests[key].debit_count + increment)

    def _update_request(self, key: tuple[str, str], **fields: int) -> None:
        self.requests[key] = self.requests[key]._replace(**fields)

    def decide_request(self, command: commands.Decide) -> int:
        """Apply Decide, and return the position of the entry that expresses the decision."""
        decision = decode(command.decision.payload, DecisionDocument)
        self.check_data_owner(command.data_owner, command.public_key, decision.dataset)
        is_lost = self._ledger.is_upgraded and self.needs_import(decision.dataset)
        if decision.dataset not in self.datasets and not is_lost:
            raise NotFoundError(f"this hospital has no dataset {decision.dataset!r}")
        return self.record_decision(DecisionEntry(command.data_owner, command.decision))

    def record_decision(self, entry: DecisionEntry, keeps_approval: bool = False) -> int:
        """Record a decision unless an earlier one repeats or overrides it. A block is final.

        keeps_approval also records a recovered approval that preceded a block since the restore.
        """
        decision = decode(entry.decision.payload, DecisionDocument)
        key = (decision.request_id, decision.dataset)
        record, is_approval = self.requests[key], decision.kind == "approve"
        # A recovered approval replaces one that was made since the restore, and may be annulled.
        is_repeated = is_approval and record.approval_position and not self._ledger.is_recovering
        is_kept = keeps_approval and is_approval and not record.approval_position
        if record.block_position and not is_approval and self._ledger.is_upgraded:
            self._confirm_block(record.block_position, entry)
        if (record.block_position or is_repeated) and not is_kept:
            return record.block_position or record.approval_position
        column = "approval_position" if is_approval else "block_position"
        self._update_request(key, **{column: self._ledger.append_entry(entry)})
        return self._ledger.position

    def _confirm_block(self, position: int, repetition: DecisionEntry) -> None:
        """The block at position now also stands for a colleague's or a recovered decision."""
        block = self._ledger.read_entry(position)
        assert isinstance(block, DecisionEntry)
        if self._ledger.is_recovering or repetition.data_owner != block.data_owner:
            self._store.set_setting(f"is_block_confirmed/{position}", 1)

    def annul_block(self, entry: DecisionEntry, position: int) -> None:
        """Undo an unreceipted rejection or revocation at position, if its author is not listed."""
        decision = decode(entry.decision.payload, DecisionDocument)
        key, author = (decision.request_id, decision.dataset), self.data_owners[entry.data_owner]
        is_listed = author.public_key and decision.dataset in (author.datasets or key[1:])
        is_valid = is_listed or self._store.get_setting(f"is_block_confirmed/{position}")
        if self.requests[key].block_position == position and not is_valid:
            self._ledger.exclude_from_receipts(position)
            self._update_request(key, block_position=0)
            self._ledger.append_entry(AnnulmentEntry(*key))

    def annul_approval(self, entry: DecisionEntry, position: int) -> None:
        """Undo the decision at position, which no receipt carries, if it is an approval."""
        decision = decode(entry.decision.payload, DecisionDocument)
        key = (decision.request_id, decision.dataset)
        if decision.kind == "approve":
            self._ledger.exclude_from_receipts(position)
            if self.requests[key].approval_position == position:
                self._update_request(key, approval_position=0)

    def integrate_request(self, entry: IntegrationEntry, dataset: str) -> None:
        """Apply Integrate."""
        key = (compute_request_id(entry.request.payload), dataset)
        if self.requests[key].integration_position:
            return
        draft = decode(entry.request.payload, RequestDocument).draft
        if not self.requests[key].approval_position or dataset not in draft.datasets:
            raise ConflictError(f"this ledger holds no approval of request {key[0]}")
        self._update_request(key, epsilon=draft.epsilon, max_runs=draft.max_runs)
        self._update_request(key, integration_position=self._ledger.append_entry(entry))

    def find_integrated_request(self, request_id: str, dataset: str) -> Signed | None:
        """Return the signed RequestDocument, if this ledger has integrated it."""
        entry = self._ledger.read_entry(self.requests[request_id, dataset].integration_position)
        return entry.request if isinstance(entry, IntegrationEntry) else None

    def read_integrated_request(self, request_id: str, dataset: str) -> bytes:
        """Return the encoded RequestDocument. Workers get code from here and nowhere else."""
        if request := self.find_integrated_request(request_id, dataset):
            return request.payload
        raise ConflictError(f"request {request_id} is not integrated here")
