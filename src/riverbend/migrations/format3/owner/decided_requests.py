"""The signed requests that data owners have decided, kept for a hub that loses them."""

from riverbend.migrations.format3.documents import compute_request_id
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import Signed, encode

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

    def finish_fetch(self, position: int) -> None:
        """Apply FinishRequestFetch."""
        if self._store.get_setting("request_fetch_position") <= position:
            self._store.set_setting("request_fetch_position", 0)
