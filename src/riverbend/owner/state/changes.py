"""Changes of policies, data owners and datasets. None applies twice, or over a later one.

A change starts with a ledger record, whose position and hash are its nonce. It applies only in a
ledger that has this record, and only if its subject has not changed since.
"""

from riverbend.node.store import Store
from riverbend.owner.state import commands
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.ledger import Ledger
from riverbend.protocol.owner_calls import STALE_CHANGE_MESSAGE, build_nonce, get_nonce_position
from riverbend.system.errors import ConflictError, RiverbendError

# position is that of the record which carries the change to the hub, unless it was refused.
TABLES = """
CREATE TABLE nonces (nonce BLOB PRIMARY KEY, position INTEGER, refusal TEXT) WITHOUT ROWID;
"""


class Changes:
    """The outcome of every change, by nonce."""

    def __init__(
        self, store: Store, ledger: Ledger, governance: Governance, budgets: Budgets
    ) -> None:
        self._store = store
        self._ledger = ledger
        self._governance = governance
        self._budgets = budgets

    def start_change(self, command: commands.StartChange) -> bytes:
        """Apply StartChange, and return the nonce."""
        return build_nonce(self._ledger.append_entry(command.entry), self._ledger.record_hash)

    def apply_change(self, command: commands.Change) -> None:
        """Apply a change once. A refusal is final too, so that a delayed copy cannot apply."""
        if self.find_position(command.nonce):
            return
        try:
            if self._is_stale(command):
                raise ConflictError(STALE_CHANGE_MESSAGE)
            self._make_change(command)
        except RiverbendError as error:
            self._save_outcome(command.nonce, 0, str(error))
            raise
        self.mark_changed(command.get_subject())
        self._save_outcome(command.nonce, self._ledger.position, None)

    def find_position(self, nonce: bytes) -> int:
        """Return the position of a change, or 0 if it is new. Raise its refusal if it has one."""
        query = "SELECT position, refusal FROM nonces WHERE nonce = ?"
        position, refusal = self._store.execute(query, (nonce,)).fetchone() or (0, None)
        if refusal:
            raise ConflictError(refusal)
        return int(position)

    def find_nonce(self, position: int) -> bytes | None:
        """Return the nonce of the change whose record is at position."""
        query = "SELECT nonce FROM nonces WHERE position = ?"
        row = self._store.execute(query, (position,)).fetchone()
        return bytes(row[0]) if row else None

    def mark_changed(self, subject: str) -> None:
        """Make every change of subject that has started so far stale."""
        self._store.set_setting(f"changed_at/{subject}", self._ledger.position)

    def move_change(self, nonce: bytes, position: int) -> None:
        """Note that a recovery has repeated a change at position."""
        self._save_outcome(nonce, position, None)

    def cancel_change(self, nonce: bytes) -> None:
        """Note that a recovery has undone an unacknowledged change. Its caller starts again."""
        self._save_outcome(nonce, 0, STALE_CHANGE_MESSAGE)

    def _save_outcome(self, nonce: bytes, position: int, refusal: str | None) -> None:
        query = "INSERT OR REPLACE INTO nonces VALUES (?, ?, ?)"
        self._store.execute(query, (nonce, position, refusal))

    def _is_stale(self, command: commands.Change) -> bool:
        position = get_nonce_position(command.nonce)
        changed_position = self._store.get_setting(f"changed_at/{command.get_subject()}")
        return position < changed_position or not self._has_start_record(command.nonce)

    def _has_start_record(self, nonce: bytes) -> bool:
        position = min(get_nonce_position(nonce), self._ledger.position)
        return nonce == build_nonce(position, self._ledger.find_record_hash(position))

    def _make_change(self, command: commands.Change) -> None:
        match command:
            case commands.SetDataOwner():
                self._governance.set_data_owner(command.entry)
            case commands.PublishDataset():
                self._governance.publish_dataset(command.entry, command.budget)
            case commands.SetPolicy():
                name, dataset = command.data_owner, command.dataset
                self._governance.check_data_owner(name, command.public_key, dataset)
                self._budgets.change_policy(name, dataset, command.changes, command.allows_move)
