"""The signed requests that this hospital has voted on, kept for a hub that loses them."""

from dataclasses import dataclass

from msgspec.structs import replace

from riverbend.migrations.format5.documents import compute_request_id
from riverbend.migrations.format5.hub_calls import ReturnedRequest
from riverbend.migrations.format5.owner.ledger import Ledger
from riverbend.migrations.format5.store import Store
from riverbend.protocol.encoding import decode, encode


@dataclass
class KeptRequests:
    """No run uses these documents; see Governance.read_integrated_request."""

    _store: Store
    _ledger: Ledger

    def add_request(self, item: ReturnedRequest) -> None:
        """Store a request, or note that it has a later decision or an outcome."""
        request_id = compute_request_id(item.request.payload)
        self._store.execute(
            "INSERT INTO decided_requests VALUES (?1, ?2, ?3)"
            " ON CONFLICT DO UPDATE SET position = ?2, request = iif(?4, ?3, request)",
            (request_id, self._ledger.position, self._store.encode_value(item), bool(item.outcome)),
        )

    def clear_outcomes(self) -> None:
        """Forget the stored outcomes, which may be of votes that the ledger is discarding."""
        query = (
            "SELECT id, request FROM decided_requests WHERE instr(request, ?) OR instr(request, ?)"
        )
        for request_id, encoded in self._store.execute(
            query, (b"rejected", b"withdrawn")
        ).fetchall():
            row = (encode(replace(decode(encoded, ReturnedRequest), outcome=None)), request_id)
            self._store.execute("UPDATE decided_requests SET request = ? WHERE id = ?", row)
