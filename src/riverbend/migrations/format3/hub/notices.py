"""The outcomes that each owner has yet to commit to its ledger."""

from collections.abc import Callable, Iterable

from riverbend.migrations.format3.ledger import OutcomeEntry
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import encode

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
