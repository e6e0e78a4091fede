"""The outcomes that each owner has yet to commit to its ledger."""

from collections.abc import Callable, Iterable

from riverbend.node.store import Store
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.ledger import OutcomeEntry

TABLES = """
CREATE TABLE notices (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT, owner TEXT, subject_id TEXT, entry BLOB,
    UNIQUE (subject_id, owner)
);
CREATE INDEX notices_by_owner ON notices (owner, sequence);
"""


class NoticeTable:
    """on_notice is called with the owner of each new notice."""

    def __init__(self, store: Store, on_notice: Callable[[str], None]) -> None:
        self._store = store
        self._on_notice = on_notice

    def add_notices(self, owners: Iterable[str], entry: OutcomeEntry) -> None:
        """Ask each of owners to commit entry."""
        for owner in owners:
            row = (owner, entry.subject_id, encode(entry))
            self._store.execute("INSERT OR REPLACE INTO notices VALUES (NULL, ?, ?, ?)", row)
            self._on_notice(owner)

    def has_notice(self, owner: str, subject_id: str) -> bool:
        """Tell whether owner has yet to report the outcome of subject_id."""
        query = "SELECT 1 FROM notices WHERE subject_id = ? AND owner = ?"
        return bool(self._store.fetch_value(query, subject_id, owner))

    def delete_notice(self, owner: str, subject_id: str) -> None:
        """Note that owner has committed the outcome of subject_id."""
        query = "DELETE FROM notices WHERE subject_id = ? AND owner = ?"
        self._store.execute(query, (subject_id, owner))

    def delete_notices(self, subject_id: str) -> None:
        """Stop announcing the outcome of subject_id."""
        self._store.execute("DELETE FROM notices WHERE subject_id = ?", (subject_id,))

    def list_notices(
        self, owner: str, after_sequence: int, limit: int, omits_tentative: bool = False
    ) -> list[tuple[int, OutcomeEntry]]:
        """Return up to limit (sequence, entry) pairs of owner, oldest first."""
        rows = self._store.execute(
            "SELECT sequence, entry FROM notices WHERE owner = ? AND sequence > ?"
            " AND NOT (? AND subject_id IN (SELECT request_id FROM tentative_outcomes))"
            " ORDER BY sequence LIMIT ?",
            (owner, after_sequence, omits_tentative, limit),
        )
        return [(sequence, decode(entry, OutcomeEntry)) for sequence, entry in rows]
