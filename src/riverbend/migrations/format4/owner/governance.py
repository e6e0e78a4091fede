"""A hospital's data owners and datasets, its decisions on requests, and their integration."""

from riverbend.migrations.format5 import ledger as entries
from riverbend.migrations.format5.documents import (
    DecisionDocument,
    RequestDocument,
    compute_request_id,
)
from riverbend.migrations.format5.ledger import DataOwnerEntry, DecisionEntry, IntegrationEntry
from riverbend.migrations.format5.owner import governance as format5
from riverbend.migrations.format5.owner.governance import _get_publication_key, _read_terms
from riverbend.protocol.encoding import decode


class Governance(format5.Governance):
    """The methods that format 5 changed."""

    def apply_record(self, record: entries.LedgerRecord, entry: entries.LedgerEntry) -> None:
        """Apply entry, the content of record, if it concerns governance."""
        match entry:
            case DataOwnerEntry():
                self.data_owners[entry.name] = entry
                self._ledger.values[f"listed_at/{entry.name}"] = record.position
            case entries.PublicationEntry():
                self.retire_snapshot(entry.dataset)
                self.publications[entry.dataset] = entry
                self._ledger.values[_get_publication_key(entry)] = record.position
                self._load_dataset(entry)
            case DecisionEntry():
                decision = decode(entry.decision.payload, DecisionDocument)
                column = "approval_position" if decision.kind == "approve" else "block_position"
                key = (decision.request_id, decision.dataset)
                self._update_request(key, **{column: record.position})
            case entries.VetoEntry():
                key = (entry.request_id, entry.dataset)
                self._update_request(key, block_position=record.position)
            case IntegrationEntry():
                request = decode(entry.request.payload, RequestDocument)
                request_id = compute_request_id(entry.request.payload)
                for key in ((request_id, dataset) for dataset in request.draft.datasets):
                    if self.requests[key].approval_position:
                        self._update_request(key, **_read_terms(request))
                        self._update_request(key, integration_position=record.position)
