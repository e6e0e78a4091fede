"""A hospital's data owners and datasets, its decisions on requests, and their integration."""

from typing import NamedTuple

from riverbend.node.store import Store
from riverbend.owner.state import commands
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.ledger import Ledger
from riverbend.protocol.documents import (
    DecisionDocument,
    RequestDocument,
    compute_request_id,
)
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.ledger import (
    DataOwnerEntry,
    DatasetEntry,
    DecisionEntry,
    IntegrationEntry,
    Policy,
    PolicyEntry,
)
from riverbend.protocol.owner_calls import RecordedDecisions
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
        self.datasets: dict[str, DatasetEntry] = {}
        for (position,) in store.execute("SELECT position FROM datasets ORDER BY name").fetchall():
            entry = ledger.read_entry(position)
            assert isinstance(entry, DatasetEntry)
            self.datasets[entry.dataset] = entry

    def list_data_owners(self) -> list[DataOwnerEntry]:
        """Return the listed data owners."""
        rows = self._store.execute("SELECT entry FROM data_owners ORDER BY name")
        entries = [decode(entry, DataOwnerEntry) for (entry,) in rows]
        return [entry for entry in entries if entry.public_key]

    def has_listed(self, name: str) -> bool:
        """Tell whether name is a data owner, or was one until a removal."""
        query = "SELECT 1 FROM data_owners WHERE name = ?"
        return self._store.execute(query, (name,)).fetchone() is not None

    def check_data_owner(self, name: str, public_key: bytes, dataset: str | None) -> DataOwnerEntry:
        """Return the entry that lists this key under name, for dataset if given, or raise."""
        row = self._store.execute(
            "SELECT entry FROM data_owners WHERE name = ?", (name,)
        ).fetchone()
        entry = decode(row[0], DataOwnerEntry) if row else None
        if entry is None or entry.public_key != public_key:
            raise PermissionDeniedError(f"{name} is not a listed data owner of this hospital")
        if dataset and entry.datasets and dataset not in entry.datasets:
            raise PermissionDeniedError(f"{name} is not a data owner of {dataset}")
        return entry

    def set_data_owner(self, entry: DataOwnerEntry) -> None:
        """List or remove a data owner."""
        self._store.execute(
            "INSERT OR REPLACE INTO data_owners VALUES (?, ?)", (entry.name, encode(entry))
        )
        self._ledger.append_entry(entry)

    def publish_dataset(self, entry: DatasetEntry, budget: int) -> None:
        """Point a dataset at a snapshot. An existing budget stays as it is."""
        if self._budgets.find_budget(entry.dataset, self._budgets.year) is None:
            policy = PolicyEntry(entry.operator, entry.dataset, self._budgets.year, Policy(budget))
            self._budgets.record_policy(policy)
        if previous := self.datasets.get(entry.dataset):
            self._store.execute(
                "INSERT OR IGNORE INTO replaced_snapshots VALUES (?)", (previous.snapshot_id,)
            )
        self.datasets[entry.dataset] = entry
        position = self._ledger.append_entry(entry)
        self._store.execute(
            "INSERT OR REPLACE INTO datasets VALUES (?, ?)", (entry.dataset, position)
        )

    def list_replaced_snapshots(self) -> set[str]:
        """Return the ids of snapshots that were published once and are no longer."""
        snapshot_ids = {row[0] for row in self._store.execute("SELECT id FROM replaced_snapshots")}
        return snapshot_ids - {entry.snapshot_id for entry in self.datasets.values()}

    def get_request_record(self, request_id: str, dataset: str) -> RequestRecord:
        """Return what this ledger says of a request."""
        row = self._store.execute(
            "SELECT approval_position, block_position, integration_position, epsilon, max_runs,"
            " debit_count FROM requests WHERE id = ? AND dataset = ?",
            (request_id, dataset),
        ).fetchone()
        return RequestRecord(*row or ())

    def count_debit(self, request_id: str, dataset: str, increment: int = 1) -> None:
        """Add increment to the number of debits that count toward a request's max_runs."""
        self._store.execute(
            "INSERT INTO requests (id, dataset, debit_count) VALUES (?1, ?2, ?3)"
            " ON CONFLICT DO UPDATE SET debit_count = debit_count + ?3",
            (request_id, dataset, increment),
        )

    def decide_request(self, command: commands.Decide) -> int:
        """Apply Decide, and return the position of the entry that expresses the decision."""
        decision = decode(command.decision.payload, DecisionDocument)
        self.check_data_owner(command.data_owner, command.public_key, decision.dataset)
        if decision.dataset not in self.datasets:
            raise NotFoundError(f"this hospital has no dataset {decision.dataset!r}")
        return self.record_decision(DecisionEntry(command.data_owner, command.decision))

    def record_decision(self, entry: DecisionEntry) -> int:
        """Record a decision unless an earlier one repeats or overrides it. A block is final."""
        decision = decode(entry.decision.payload, DecisionDocument)
        record = self.get_request_record(decision.request_id, decision.dataset)
        is_approval = decision.kind == "approve"
        # A recovered approval replaces one that was made since the restore, and may be annulled.
        is_repeated = is_approval and record.approval_position and not self._ledger.is_recovering
        if record.block_position or is_repeated:
            return record.block_position or record.approval_position
        return self._append_decision(entry, decision)

    def record_overridden_approval(self, entry: DecisionEntry) -> None:
        """Record a recovered approval that preceded a block made since the restore."""
        decision = decode(entry.decision.payload, DecisionDocument)
        record = self.get_request_record(decision.request_id, decision.dataset)
        if decision.kind == "approve" and not record.approval_position:
            self._append_decision(entry, decision)

    def _append_decision(self, entry: DecisionEntry, decision: DecisionDocument) -> int:
        column = "approval_position" if decision.kind == "approve" else "block_position"
        position = self._ledger.append_entry(entry)
        self._store.execute(
            f"INSERT INTO requests (id, dataset, {column}) VALUES (?1, ?2, ?3)"
            f" ON CONFLICT DO UPDATE SET {column} = ?3",
            (decision.request_id, decision.dataset, position),
        )
        return position

    def annul_approval(self, entry: DecisionEntry, position: int) -> None:
        """Undo the decision at position, which no receipt carries, if it is an approval."""
        decision = decode(entry.decision.payload, DecisionDocument)
        if decision.kind == "approve":
            self._ledger.exclude_from_receipts(position)
            self._store.execute(
                "UPDATE requests SET approval_position = 0"
                " WHERE id = ? AND dataset = ? AND approval_position = ?",
                (decision.request_id, decision.dataset, position),
            )

    def integrate_request(self, entry: IntegrationEntry, dataset: str) -> None:
        """Apply Integrate."""
        request_id = compute_request_id(entry.request.payload)
        record = self.get_request_record(request_id, dataset)
        if record.integration_position:
            return
        draft = decode(entry.request.payload, RequestDocument).draft
        if not record.approval_position or dataset not in draft.datasets:
            raise ConflictError(f"this ledger holds no approval of request {request_id}")
        self._store.execute(
            "UPDATE requests SET integration_position = ?, epsilon = ?, max_runs = ?"
            " WHERE id = ? AND dataset = ?",
            (self._ledger.append_entry(entry), draft.epsilon, draft.max_runs, request_id, dataset),
        )

    def list_recent_integrations(self, limit: int) -> list[tuple[str, str]]:
        """Return the newest (request id, dataset) pairs that can still run."""
        return self._store.execute(
            "SELECT id, dataset FROM requests INDEXED BY requests_by_integration"
            " WHERE integration_position > 0 AND NOT block_position AND debit_count < max_runs"
            " ORDER BY integration_position DESC LIMIT ?",
            (limit,),
        ).fetchall()

    def read_decisions(self, request_id: str, dataset: str) -> RecordedDecisions:
        """Answer GetDecisions."""
        record = self.get_request_record(request_id, dataset)
        positions = (record.approval_position, record.block_position)
        entries = [position and self._ledger.read_entry(position) for position in positions]
        return RecordedDecisions(*(e if isinstance(e, DecisionEntry) else None for e in entries))

    def find_integration(self, request_id: str, dataset: str) -> IntegrationEntry | None:
        """Return the entry that integrated a request, if there is one."""
        position = self.get_request_record(request_id, dataset).integration_position
        entry = self._ledger.read_entry(position) if position else None
        return entry if isinstance(entry, IntegrationEntry) else None

    def read_integrated_request(self, request_id: str, dataset: str) -> bytes:
        """Return the encoded RequestDocument. Workers get code from here and nowhere else."""
        entry = self.find_integration(request_id, dataset)
        if entry is None:
            raise ConflictError(f"request {request_id} is not integrated here")
        return entry.request.payload
