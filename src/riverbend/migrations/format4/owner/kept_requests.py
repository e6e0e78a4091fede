"""The signed requests that this hospital has voted on, kept for a hub that loses them."""

from dataclasses import dataclass

from riverbend.migrations.format4.documents import compute_request_id
from riverbend.migrations.format4.hub_calls import ReturnedRequest
from riverbend.migrations.format4.owner.ledger import Ledger
from riverbend.migrations.format4.store import Store
from riverbend.protocol.encoding import encode


@dataclass
class KeptRequests:
    """No run uses these documents; see Governance.read_integrated_request."""

    _store: Store
    _ledger: Ledger

    def add_request(self, item: ReturnedRequest) -> None:
        """Store a request, or note that it has a later decision."""
        self._store.execute(
            "INSERT INTO decided_requests VALUES (?1, ?2, ?3)"
            " ON CONFLICT DO UPDATE SET position = ?2",
            (compute_request_id(item.request.payload), self._ledger.position, encode(item)),
        )
