"""A hospital's data owners and datasets, its decisions on requests, and their integration."""

import datetime
import hashlib
import itertools
from typing import Any, NamedTuple

from riverbend.model.request_file import MAX_REUSE_DAYS
from riverbend.node.store import Store
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.exclusions import EXCLUSION_KEY_PREFIX
from riverbend.owner.state.ledger import Ledger
from riverbend.owner.state.publications import Publication, decrypt_publication
from riverbend.privacy.pacing import MILLISECONDS_PER_DAY
from riverbend.protocol import ledger as entries
from riverbend.protocol.budgets import Policy
from riverbend.protocol.documents import DecisionDocument, RequestDocument, compute_request_id
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.fits import is_counted_run
from riverbend.protocol.ledger import DataOwnerEntry, DecisionEntry, IntegrationEntry
from riverbend.protocol.owner_calls import RecordedDecisions
from riverbend.system.errors import ConflictError, NotFoundError, PermissionDeniedError

_ABANDONMENT_PREFIX, _PUBLICATION_PREFIX = "abandoned_at/", "published_at/"


class RequestRecord(NamedTuple):
    """A request on one dataset. Each position is that of a ledger entry, or 0 if there is none."""

    approval_position: int = 0
    # A rejection, revocation or veto. It is final.
    block_position: int = 0
    integration_position: int = 0
    epsilon: int = 0
    max_runs: int = 0
    debit_count: int = 0
    is_paced: bool = False
    # The first day on which it may not run, as in Budgets.day.
    expiry_day: int | None = None
    # Whether it has collaborators = "all".
    is_library: bool = False
    is_shared: bool = False
    is_gaussian: bool = False
    # Covers the SQL, bounds, keys, weights and mechanism.
    code_digest: bytes = b""
    reuse_days: int = 0

    @property
    def reuses_by_default(self) -> bool:
        """See RequestDraft.reuses_by_default."""
        return bool(self.is_shared or self.reuse_days)


def _read_terms(request: RequestDocument) -> dict[str, object]:
    """Return the fields of a RequestRecord that follow from request."""
    draft, expiry_day = request.draft, None
    if draft.expires_on:
        expiry_day = (draft.expires_on - datetime.date(1970, 1, 1)).days + 1
    return {
        "epsilon": draft.epsilon,
        "max_runs": draft.max_runs,
        "is_paced": bool(draft.paced),
        "expiry_day": expiry_day,
        "is_library": bool(draft.all_researchers),
        "is_shared": bool(draft.shared),
        "is_gaussian": request.release.is_gaussian,
        "code_digest": hashlib.sha256(encode((draft.statistic, request.release))).digest(),
        "reuse_days": draft.reuse_days,
    }


def _get_publication_key(entry: entries.PublicationEntry | entries.DebitEntry) -> str:
    return f"{_PUBLICATION_PREFIX}{entry.dataset}/{entry.publication_id}"


def _get_veto_key(entry: entries.VetoEntry) -> str:
    return f"approval_vetoed_at/{entry.dataset}/{entry.request_id}"


class Governance:
    """Only apply_record changes the tables. The other methods check an entry, or read."""

    def __init__(self, store: Store, ledger: Ledger, budgets: Budgets) -> None:
        self._store = store
        self._ledger = ledger
        self._budgets = budgets
        self._noise_secret = b""
        # By name. The entry of a removed data owner has no public key.
        self.data_owners = store.open_table("data_owners", DataOwnerEntry)
        # By request id and dataset.
        self.requests = store.open_table("requests", RequestRecord, is_lazy=True)
        # The position of the last rejection, revocation or veto that this process has applied.
        self.last_block_position = 0
        # By request id, dataset and researcher, for the requests with is_library.
        self._library_debit_counts = store.open_table("library_debit_counts", int, is_lazy=True)
        # The current import of each dataset.
        self.publications = store.open_table("publications", entries.PublicationEntry)
        # Those of publications whose snapshot id the noise secret decrypts.
        self.datasets: dict[str, Publication] = {}
        for entry in self.publications.values():
            self._load_dataset(entry)
        # A cache of list_replaced_imports.
        self._replaced_imports: dict[str, list[tuple[str, int]]] = {}
        # The position of each AbandonmentEntry, by publication id.
        self.abandoned_ids = {
            key.removeprefix(_ABANDONMENT_PREFIX): position
            for key, position in ledger.values.items()
            if key.startswith(_ABANDONMENT_PREFIX)
        }

    def _load_dataset(self, entry: entries.PublicationEntry) -> None:
        if publication := decrypt_publication(entry, self.read_noise_secret()):
            self.datasets[entry.dataset] = publication

    def apply_record(self, record: entries.LedgerRecord, entry: entries.LedgerEntry) -> None:
        """Apply entry, the content of record, if it concerns governance."""
        match entry:
            case DataOwnerEntry():
                self.data_owners[entry.name] = entry
                self._ledger.values[f"listed_at/{entry.name}"] = record.position
            case entries.PublicationEntry():
                self.retire_snapshot(entry.dataset)
                self.publications[entry.dataset] = entry
                self._replaced_imports.pop(entry.dataset, None)
                self._ledger.values[_get_publication_key(entry)] = record.position
                self._load_dataset(entry)
            case entries.AbandonmentEntry():
                self._ledger.values[_ABANDONMENT_PREFIX + entry.publication_id] = record.position
                self.abandoned_ids[entry.publication_id] = record.position
            case DecisionEntry():
                decision = decode(entry.decision.payload, DecisionDocument)
                column = "approval_position" if decision.kind == "approve" else "block_position"
                key = (decision.request_id, decision.dataset)
                self._update_request(key, **{column: record.position})
            case entries.VetoEntry():
                key = (entry.request_id, entry.dataset)
                previous = self.requests[key]
                if previous.approval_position:
                    self._ledger.values[_get_veto_key(entry)] = record.position
                self._update_request(key, block_position=previous.block_position or record.position)
            case IntegrationEntry():
                request = decode(entry.request.payload, RequestDocument)
                request_id = compute_request_id(entry.request.payload)
                for key in ((request_id, dataset) for dataset in request.draft.datasets):
                    if self.requests[key].approval_position:
                        self._update_request(key, **_read_terms(request))
                        self._update_request(key, integration_position=record.position)

    def get_publication_position(self, entry: entries.PublicationEntry) -> int:
        """Return the ledger position of an applied entry."""
        return self._ledger.values[_get_publication_key(entry)]

    def list_replaced_imports(self, dataset: str) -> list[tuple[str, int]]:
        """Return the id of each recently replaced import and that day, newest first."""
        if dataset not in self._replaced_imports:
            prefix, values = f"{_PUBLICATION_PREFIX}{dataset}/", self._ledger.values
            keys = sorted((key for key in values if key.startswith(prefix)), key=values.__getitem__)
            imports = self._replaced_imports[dataset] = []
            for successor, key in itertools.pairwise(reversed(keys)):
                day = (
                    self._ledger.read_record(values[successor]).recorded_at // MILLISECONDS_PER_DAY
                )
                if imports and imports[0][1] - day > MAX_REUSE_DAYS:
                    break
                imports.append((key.removeprefix(prefix), day))
        return self._replaced_imports[dataset]

    def precedes_exclusion(self, dataset: str, publication_id: str) -> bool:
        """Tell whether an operator has given a list of excluded patients since an import."""
        position = self._ledger.values.get(f"{_PUBLICATION_PREFIX}{dataset}/{publication_id}", 0)
        return position <= self._ledger.values.get(EXCLUSION_KEY_PREFIX + dataset, 0)

    def find_debited_publication(self, debit: entries.DebitEntry) -> Publication | None:
        """Return the import that debit names, even if a later one has replaced it."""
        if not (position := self._ledger.values.get(_get_publication_key(debit))):
            return None
        entry = self._ledger.read_record(position).get_content()
        assert isinstance(entry, entries.PublicationEntry)
        return decrypt_publication(entry, self.read_noise_secret())

    def retire_snapshot(self, dataset: str) -> None:
        """Remove dataset from datasets, and let its rows be deleted unless they are published."""
        if previous := self.datasets.pop(dataset, None):
            query = "INSERT OR IGNORE INTO replaced_snapshots VALUES (?)"
            self._store.execute(query, (previous.snapshot_id,))

    def abandon_publication(self, publication_id: str) -> None:
        """Apply AbandonPublication."""
        if publication_id not in self.abandoned_ids:
            self._ledger.append_entry(entries.AbandonmentEntry(publication_id))

    def count_debit(self, debit: entries.DebitEntry) -> None:
        """Count a new debit toward its request's max_runs."""
        if not is_counted_run(debit.parameters):
            return
        key = (debit.request_id, debit.dataset)
        self._update_request(key, debit_count=self.requests[key].debit_count + 1)
        if self.requests[key].is_library:
            self._library_debit_counts[*key, debit.researcher] += 1

    def get_debit_count(self, request_id: str, dataset: str, researcher: str) -> int:
        """Return the number of debits that count toward max_runs for a run of researcher."""
        if (request := self.requests[request_id, dataset]).is_library:
            return self._library_debit_counts[request_id, dataset, researcher]
        return request.debit_count

    def _update_request(self, key: tuple[str, str], **fields: Any) -> None:
        self.requests[key] = self.requests[key]._replace(**fields)
        self.last_block_position = fields.get("block_position", self.last_block_position)

    def list_dataset_names(self) -> list[str]:
        """Return the datasets that have a budget, which a recovery can restore without rows."""
        return sorted({name for name, _ in self._budgets.statuses})

    def needs_import(self, dataset: str) -> bool:
        """Tell whether a recovery could not bring back the latest import of a dataset."""
        return dataset not in self.datasets and dataset in self.list_dataset_names()

    def list_data_owners(self) -> list[DataOwnerEntry]:
        """Return the listed data owners."""
        return [entry for _, entry in sorted(self.data_owners.items()) if entry.public_key]

    def check_data_owner(self, name: str, public_key: bytes, dataset: str | None) -> DataOwnerEntry:
        """Return the entry that lists this key under name, for dataset if given, or raise."""
        entry = self.data_owners.get(name)
        if entry is None or entry.public_key != public_key:
            raise PermissionDeniedError(f"{name} is not a listed data owner of this hospital")
        if dataset and entry.datasets and dataset not in entry.datasets:
            raise PermissionDeniedError(f"{name} is not a data owner of {dataset}")
        return entry

    def check_grantor(self, name: str, public_key: bytes, dataset: str | None) -> None:
        """Do as check_data_owner, for a grant. Lost records may have removed her."""
        self.check_data_owner(name, public_key, dataset)
        values = self._ledger.values
        if values.get(f"listed_at/{name}", 0) < values.get("loss_position", 0):
            raise PermissionDeniedError(
                f"the hospital and the hub may both have lost the removal of {name}; an operator "
                "must first repeat `riverbend data-owner add` for her"
            )

    def add_first_policy(self, publication: Publication, budget: int) -> None:
        """Give a new dataset its policy. An existing budget stays as it is."""
        dataset, year = publication.dataset, self._budgets.year
        if self._budgets.find_budget(dataset, year) is None:
            policy = Policy(self.choose_first_budget(budget))
            entry = entries.PolicyEntry(publication.operator, dataset, year, policy)
            self._ledger.append_entry(entry)

    def choose_first_budget(self, requested_budget: int) -> int:
        """A further dataset may have the same patients, so only a data owner gives it a budget."""
        return 0 if self._budgets.statuses else requested_budget

    def read_noise_secret(self) -> bytes:
        """Return the secret, which is in no ledger record and empty until the first hub session."""
        query = "SELECT value FROM settings WHERE name = 'noise_secret'"
        self._noise_secret = self._noise_secret or self._store.fetch_value(query) or b""
        return self._noise_secret

    def list_replaced_snapshots(self) -> set[str]:
        """Return the ids of snapshots that were published once and are no longer."""
        snapshot_ids = {row[0] for row in self._store.execute("SELECT id FROM replaced_snapshots")}
        return snapshot_ids - {entry.snapshot_id for entry in self.datasets.values()}

    def needs_approval(self, request: RequestRecord) -> bool:
        """Lost records may have revoked an approval that precedes a LossEntry."""
        return request.approval_position < self._ledger.values.get("loss_position", 0)

    def check_decision(self, entry: DecisionEntry, public_key: bytes) -> int:
        """Return the position of an earlier entry that repeats or overrides entry, or else 0."""
        decision = decode(entry.decision.payload, DecisionDocument)
        self.check_data_owner(entry.data_owner, public_key, decision.dataset)
        if decision.dataset not in self.list_dataset_names():
            raise NotFoundError(f"this hospital has no dataset {decision.dataset!r}")
        record = self.requests[decision.request_id, decision.dataset]
        if decision.kind != "approve":
            return record.block_position if self.has_own_block(record) else 0
        self.check_grantor(entry.data_owner, public_key, decision.dataset)
        return record.block_position or record.approval_position * (not self.needs_approval(record))

    def has_own_block(self, request: RequestRecord) -> bool:
        """A veto shows as pending, so a data owner's rejection is recorded after it too."""
        return isinstance(self._read_entry(request.block_position), DecisionEntry)

    def veto_request(self, entry: entries.VetoEntry, is_reopened: bool) -> None:
        """A dataset's first decision is its only vote, unless the hub has reopened an approval."""
        record = self.requests[entry.request_id, entry.dataset]
        if record.approval_position and is_reopened:
            is_final = record.integration_position or _get_veto_key(entry) in self._ledger.values
        else:
            is_final = record.approval_position or record.block_position
        if not is_final:
            self._ledger.append_entry(entry)

    def integrate_request(self, entry: IntegrationEntry, dataset: str) -> None:
        """Apply Integrate."""
        key = (compute_request_id(entry.request.payload), dataset)
        if self.requests[key].integration_position:
            return
        draft = decode(entry.request.payload, RequestDocument).draft
        if not self.requests[key].approval_position or dataset not in draft.datasets:
            raise ConflictError(f"this ledger holds no approval of request {key[0]}")
        self._ledger.append_entry(entry)

    def list_recent_integrations(self, limit: int) -> list[tuple[str, str]]:
        """Return the newest (request id, dataset) pairs that can still run."""
        self._store.flush_tables()
        rows = self._store.execute(
            "SELECT id, dataset FROM requests INDEXED BY requests_by_integration"
            " WHERE integration_position > 0 AND NOT block_position"
            " AND (debit_count < max_runs OR is_library)"
            " ORDER BY integration_position DESC LIMIT ?",
            (limit,),
        )
        return [(request_id, dataset) for request_id, dataset in rows if dataset in self.datasets]

    def _read_entry(self, position: int) -> entries.LedgerEntry | None:
        return self._ledger.read_record(position).get_content() if position else None

    def read_decisions(self, request_id: str, dataset: str) -> RecordedDecisions:
        """Answer GetDecisions."""
        record = self.requests[request_id, dataset]
        entries = map(self._read_entry, (record.approval_position, record.block_position))
        return RecordedDecisions(*(e if isinstance(e, DecisionEntry) else None for e in entries))

    def find_integrated_request(self, request_id: str, dataset: str) -> Signed | None:
        """Return the signed RequestDocument, if this ledger has integrated it."""
        entry = self._read_entry(self.requests[request_id, dataset].integration_position)
        return entry.request if isinstance(entry, IntegrationEntry) else None

    def read_integrated_request(self, request_id: str, dataset: str) -> bytes:
        """Return the encoded RequestDocument. Workers get code from here and nowhere else."""
        if request := self.find_integrated_request(request_id, dataset):
            return request.payload
        raise ConflictError(f"request {request_id} is not integrated here")
