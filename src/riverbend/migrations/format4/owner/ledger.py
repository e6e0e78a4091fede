"""The stored hash chain of an owner's ledger records, of which the hub has the second copy."""

from riverbend.migrations.format5.owner import ledger as format5
from riverbend.migrations.format5.owner.ledger import OwnCopyState


class Ledger(format5.Ledger):
    """The methods that format 5 changed."""

    def set_copy_state(self, copy_state: OwnCopyState) -> None:
        """Store copy_state."""
        self.copy_state = copy_state
        self._store.execute("REPLACE INTO settings VALUES ('copy_state', ?)", (copy_state,))
