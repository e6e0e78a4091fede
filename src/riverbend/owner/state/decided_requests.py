"""The signed requests that data owners have decided, kept for a hub that loses them."""

from collections.abc import Iterator

from riverbend.node.store import Store
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import Signed, decode, encode

# position is that of the request's latest decision.
_TABLE = """
CREATE TABLE IF NOT EXISTS decided_requests (
    id TEXT PRIMARY KEY, position INTEGER, decided_at INTEGER, request BLOB
)
"""


class DecidedRequests:
    """No run uses these documents; see Governance.read_integrated_request."""

    def __init__(self, store: Store) -> None:
        self._store = store
        store.execute(_TABLE)

    def add_request(self, request: Signed, position: int, decided_at: int) -> None:
        """Store the request of the decision at position."""
        self._store.execute(
            "INSERT INTO decided_requests VALUES (?1, ?2, ?3, ?4)"
            " ON CONFLICT DO UPDATE SET position = max(position, ?2)",
            (compute_request_id(request.payload), position, decided_at, encode(request)),
        )

    def schedule_fetch(self, position: int) -> None:
        """Note that recovered decisions up to position may lack their request."""
        self._store.set_setting("request_fetch_position", position)

    def is_fetch_due(self) -> bool:
        """Tell whether the last schedule_fetch awaits its finish_fetch."""
        return bool(self._store.get_setting("request_fetch_position"))

    def finish_fetch(self, position: int) -> None:
        """Apply FinishRequestFetch."""
        if self._store.get_setting("request_fetch_position") <= position:
            self._store.set_setting("request_fetch_position", 0)

    def list_missing_ids(self, after_position: int) -> list[str]:
        """Return the requests with a later decision that are neither stored nor integrated."""
        self._store.flush_tables()
        rows = self._store.execute(
            "SELECT DISTINCT id FROM requests WHERE max(approval_position, block_position) > ?"
            " AND integration_position = 0 AND id NOT IN (SELECT id FROM decided_requests)",
            (after_position,),
        )
        return [request_id for (request_id,) in rows]

    def iterate_requests(self, after_position: int) -> Iterator[tuple[Signed, int]]:
        """Yield each request with a later decision, and the time of its first."""
        query = "SELECT id, decided_at FROM decided_requests WHERE position > ? ORDER BY rowid"
        for request_id, decided_at in self._store.execute(query, (after_position,)).fetchall():
            query = "SELECT request FROM decided_requests WHERE id = ?"
            yield decode(self._store.fetch_value(query, request_id), Signed), decided_at
