"""The sealed partials that the hub has accepted, kept for a hub that loses them."""

from riverbend.migrations.format3.hub_calls import ReturnedPartial
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import encode

# position is that of the debit. verdict_position is the ledger's when the delivery was confirmed.
# missing_partials has the marked debits whose partial has not been fetched from the hub.
_TABLES = (
    "CREATE TABLE IF NOT EXISTS sealed_partials (position INTEGER PRIMARY KEY,"
    " verdict_position INTEGER, record BLOB)",
    "CREATE INDEX IF NOT EXISTS released_partials ON sealed_partials (verdict_position)",
    "CREATE TABLE IF NOT EXISTS missing_partials (position INTEGER PRIMARY KEY, run_id TEXT)",
)


class ReleasedPartials:
    """A partial is returned only after the hub has once accepted its claim."""

    def __init__(self, store: Store) -> None:
        self._store = store
        for statement in _TABLES:
            store.execute(statement)

    def add_partial(self, position: int, partial: ReturnedPartial) -> None:
        """Store the partial of a new debit."""
        row = (position, encode(partial))
        self._store.execute("REPLACE INTO sealed_partials VALUES (?, NULL, ?)", row)

    def record_verdict(self, position: int, is_delivered: bool, ledger_position: int) -> None:
        """Keep the partial of a debit that has left the outbox, or erase it."""
        if is_delivered:
            query = "UPDATE sealed_partials SET verdict_position = ? WHERE position = ?"
            self._store.execute(query, (ledger_position, position))
        else:
            self.erase_partial(position)

    def erase_partial(self, position: int) -> None:
        """Delete the partial of a debit, if it is stored."""
        self._store.execute("DELETE FROM sealed_partials WHERE position = ?", (position,))

    def mark_missing(self, position: int, run_id: str) -> None:
        """Note a debit of which only the hub knows the delivered partial, after a recovery."""
        self.erase_partial(position)
        query = "INSERT OR IGNORE INTO missing_partials VALUES (?, ?)"
        self._store.execute(query, (position, run_id))

    def mark_all_missing(self) -> None:
        """Note the debits of releases 0.1 and 0.2, which kept no delivered partial."""
        self._store.execute(
            "INSERT INTO missing_partials"
            " SELECT position, run_id FROM debits WHERE state != 'voided'"
        )

    def keep_partial(
        self, position: int, partial: ReturnedPartial | None, verdict_position: int
    ) -> None:
        """Store what the hub has for one of list_missing."""
        query = "DELETE FROM missing_partials WHERE position = ?"
        if self._store.execute(query, (position,)).rowcount and partial:
            self.add_partial(position, partial)
            self.record_verdict(position, True, verdict_position)
