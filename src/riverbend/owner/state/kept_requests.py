"""The signed requests that this hospital has voted on, kept for a hub that loses them."""

from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from riverbend.node.store import Store
from riverbend.owner.state.ledger import Ledger
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import ReturnedRequest
from riverbend.protocol.ledger import IntegrationEntry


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
            (request_id, self._ledger.position, encode(item), bool(item.outcome)),
        )

    def find_request(self, request_id: str) -> ReturnedRequest | None:
        """Return what add_request has stored."""
        query = "SELECT request FROM decided_requests WHERE id = ?"
        encoded = self._store.fetch_value(query, request_id)
        return decode(encoded, ReturnedRequest) if encoded else None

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

    def list_blocked_ids(self) -> list[str]:
        """Return the requests that are blocked here and not integrated, newest block first."""
        self._store.flush_tables()
        rows = self._store.execute(
            "SELECT id FROM requests WHERE integration_position = 0 AND block_position"
            " ORDER BY block_position DESC"
        )
        return [request_id for (request_id,) in rows]

    def list_missing_ids(self) -> list[str]:
        """Return the requests with a vote that are neither stored nor integrated."""
        self._store.flush_tables()
        rows = self._store.execute(
            "SELECT DISTINCT id FROM requests WHERE integration_position = 0"
            " AND id NOT IN (SELECT id FROM decided_requests)"
        )
        return [request_id for (request_id,) in rows]

    def iterate_changes(self, ledger_position: int) -> Iterator[tuple[int, ReturnedRequest]]:
        """Yield, in order, each decision or integration from a position on, with its request.

        A hub takes no run before its request. A restore can leave debits that precede both, so each
        item has the position of its request's first debit if that is earlier.
        """
        self._store.flush_tables()
        rows = self._store.execute(
            "SELECT min(position, ifnull(debit_position, position)), id, integration_position FROM"
            " (SELECT position, id, NULL AS integration_position FROM decided_requests"
            " WHERE position >= ?1 UNION ALL SELECT integration_position, id, integration_position"
            " FROM requests WHERE integration_position >= max(?1, 1)) LEFT JOIN"
            " (SELECT request_id AS id, max(min(position), ?1) AS debit_position FROM debits"
            " GROUP BY request_id) USING (id)"
            " ORDER BY 1, position, integration_position IS NULL, 2",
            (ledger_position,),
        )
        for position, request_id, integration_position in rows.fetchall():
            if not integration_position:
                item = self.find_request(request_id)
                assert item
                yield position, item
                continue
            record = self._ledger.read_record(integration_position)
            entry = record.entry
            assert isinstance(entry, IntegrationEntry)
            yield position, ReturnedRequest(entry.request, record.recorded_at, entry.endorsements)
