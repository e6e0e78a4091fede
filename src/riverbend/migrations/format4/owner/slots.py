"""Each statistic's padded slot in the open budget year. Slots enter no ledger record or receipt."""

from riverbend.migrations.format4.owner.commands import RaiseSlot
from riverbend.migrations.format4.store import Store


class Slots:
    """A new leader continues from these, so that the noise of answer times never narrows."""

    def __init__(self, store: Store) -> None:
        self._store = store

    def raise_slot(self, year: int, command: RaiseSlot) -> None:
        """Apply RaiseSlot in the open year. Each command is one overrun."""
        self._store.execute("DELETE FROM slots WHERE year < ?", (year,))
        self._store.execute(
            "INSERT INTO slots VALUES (?1, ?2, ?3, ?4, 1) ON CONFLICT DO UPDATE"
            " SET microseconds = max(microseconds, ?4), overrun_count = overrun_count + 1",
            (year, command.dataset, command.code_digest, command.microseconds),
        )
