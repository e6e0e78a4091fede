"""Each statistic's padded slot in the open budget year. Slots enter no ledger record or receipt."""

from riverbend.node.store import Store
from riverbend.owner.state.commands import RaiseSlot


class Slots:
    """A new leader continues from these, so that no level of a slot is left twice in a year."""

    def __init__(self, store: Store) -> None:
        self._store = store
        store.execute(
            "CREATE TABLE IF NOT EXISTS slots (year INTEGER, dataset TEXT, code_digest BLOB,"
            " microseconds INTEGER, PRIMARY KEY (year, dataset, code_digest)) WITHOUT ROWID"
        )

    def get_seconds(self, year: int, dataset: str, code_digest: bytes) -> float:
        """Return a slot, or 0 if the statistic has not run in year."""
        row = self._store.execute(
            "SELECT microseconds FROM slots WHERE year = ? AND dataset = ? AND code_digest = ?",
            (year, dataset, code_digest),
        ).fetchone()
        return int(row[0]) / 1e6 if row else 0.0

    def raise_slot(self, year: int, command: RaiseSlot) -> None:
        """Apply RaiseSlot in the open year."""
        self._store.execute("DELETE FROM slots WHERE year < ?", (year,))
        self._store.execute(
            "INSERT INTO slots VALUES (?1, ?2, ?3, ?4)"
            " ON CONFLICT DO UPDATE SET microseconds = max(microseconds, ?4)",
            (year, command.dataset, command.code_digest, command.microseconds),
        )
