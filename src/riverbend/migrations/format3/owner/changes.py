"""Changes of policies, data owners and datasets. None applies twice, or over a later one.

A change starts with a ledger record, whose position and hash are its nonce. It applies only in a
ledger that has this record, and only if its subject has not changed since.
"""

import hashlib
import math
from dataclasses import dataclass

from riverbend.migrations.format3.identity import Identity
from riverbend.migrations.format3.ledger import (
    DataOwnerEntry,
    DatasetEntry,
    PolicyEntry,
    PublicationEntry,
)
from riverbend.migrations.format3.owner import commands
from riverbend.migrations.format3.owner.budgets import Budgets
from riverbend.migrations.format3.owner.governance import Governance
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.migrations.format3.owner_calls import (
    STALE_CHANGE_MESSAGE,
    build_nonce,
    get_nonce_position,
)
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import ConflictError, RiverbendError

# position is that of the record which carries the change to the hub, unless it was refused.
TABLES = """
CREATE TABLE nonces (nonce BLOB PRIMARY KEY, position INTEGER, refusal TEXT) WITHOUT ROWID;
"""


def get_subject(
    change: DataOwnerEntry | DatasetEntry | PublicationEntry | PolicyEntry | commands.SetPolicy,
) -> str:
    """Return a name for what changes, which is equal for changes that undo each other."""
    if isinstance(change, DataOwnerEntry):
        return f"data_owner/{change.name}"
    is_import = isinstance(change, DatasetEntry | PublicationEntry)
    return f"{'snapshot' if is_import else 'policy'}/{change.dataset}"


def build_caller(command: commands.Change | commands.Decide) -> Identity:
    """Return what command states of its caller's certificate."""
    certificate = (command.group, command.public_key, command.serial_number, math.inf)
    if isinstance(command, commands.SetPolicy | commands.Decide):
        return Identity(command.data_owner, "data_owner", *certificate)
    return Identity(command.entry.operator, "operator", *certificate)


@dataclass
class Changes:
    """The outcome of every change, by nonce."""

    _store: Store
    _ledger: Ledger
    _governance: Governance
    _budgets: Budgets

    def __post_init__(self) -> None:
        self._store.execute(
            "CREATE TABLE IF NOT EXISTS certificates"
            " (nonce BLOB PRIMARY KEY, caller BLOB) WITHOUT ROWID"
        )
        self._store.execute("CREATE INDEX IF NOT EXISTS nonces_by_position ON nonces (position)")

    def save_caller(self, nonce: bytes, command: commands.Change | commands.Decide) -> None:
        """Note the certificate that made a change or a decision."""
        # Commands of 0.1 and 0.2 name none, and only some replicas replay them under this release.
        if command.serial_number:
            row = (nonce, encode(build_caller(command)))
            self._store.execute("REPLACE INTO certificates VALUES (?, ?)", row)

    def list_revoked_positions(self, after_position: int) -> set[int]:
        """Return the positions of the later changes and decisions of revoked certificates."""
        query = "SELECT position, caller FROM nonces JOIN certificates USING (nonce)"
        rows = self._store.execute(f"{query} WHERE position > ?", (after_position,))
        is_revoked = self._store.revocations.is_revoked
        return {position for position, caller in rows if is_revoked(decode(caller, Identity))}

    def start_change(self, command: commands.StartChange) -> bytes:
        """Apply StartChange, and return the nonce."""
        position = self._ledger.append_entry(command.entry)
        if command.epoch > self._store.get_setting("change_epoch"):
            self._store.set_setting("change_epoch", command.epoch)
            self._store.set_setting("change_epoch_position", position)
        return build_nonce(position, self._ledger.record_hash)

    def has_started_in_epoch(self, nonce: bytes, epoch: int) -> bool:
        """Tell whether a change started after the reboot or restore that began epoch."""
        position = self._store.get_setting("change_epoch_position")
        is_current = self._store.get_setting("change_epoch") >= epoch
        return is_current and get_nonce_position(nonce) >= position

    def apply_change(self, command: commands.Change) -> None:
        """Apply a change once. A refusal is final too, so that a delayed copy cannot apply."""
        if self.find_position(command.nonce):
            return
        subject = get_subject(command if isinstance(command, commands.SetPolicy) else command.entry)
        try:
            if self._is_stale(command.nonce, subject):
                raise ConflictError(STALE_CHANGE_MESSAGE)
            self._make_change(command)
        except RiverbendError as error:
            self.save_outcome(command.nonce, 0, str(error))
            raise
        self.mark_changed(subject)
        self.save_caller(command.nonce, command)
        self.save_outcome(command.nonce, self._ledger.position)

    def find_position(self, nonce: bytes) -> int:
        """Return the position of a change, or 0 if it is new. Raise its refusal if it has one."""
        position, refusal = self.find_outcome(nonce)
        if refusal:
            raise ConflictError(refusal)
        return position

    def find_outcome(self, nonce: bytes) -> tuple[int, str | None]:
        """Return the position and the refusal that save_outcome was given, or 0 and None."""
        query = "SELECT position, refusal FROM nonces WHERE nonce = ?"
        return self._store.execute(query, (nonce,)).fetchone() or (0, None)

    def find_nonce(self, position: int) -> bytes:
        """Return the nonce of the change whose record is at position, or no bytes."""
        query = "SELECT nonce FROM nonces WHERE position = ?"
        return self._store.fetch_value(query, position) or b""

    def mark_changed(self, subject: str) -> None:
        """Make every change of subject that has started so far stale."""
        self._store.set_setting(f"changed_at/{subject}", self._ledger.position)

    def get_change_position(self, subject: str) -> int:
        """Return the position of the last change of subject, or 0."""
        return self._store.get_setting(f"changed_at/{subject}")

    def save_outcome(self, nonce: bytes, position: int, refusal: str | None = None) -> None:
        """Note where a change is recorded or, with position 0, why it was refused or undone."""
        self._store.execute("REPLACE INTO nonces VALUES (?, ?, ?)", (nonce, position, refusal))

    def compute_policy_version(self, dataset: str) -> str:
        """Return a text that differs after each change of a policy, also to its earlier values."""
        position = self.get_change_position(f"policy/{dataset}")
        policy = self._budgets.get_budget(dataset).policy.clear_move()
        fields = (self._ledger.find_record_hash(position), policy)
        return hashlib.sha256(encode(fields)).hexdigest()[:16]

    def _check_policy_version(self, command: commands.SetPolicy) -> None:
        """A change whose values are in force undoes nothing, so its caller can repeat it."""
        if command.expected_version in (None, self.compute_policy_version(command.dataset)):
            return
        policy = self._budgets.get_budget(command.dataset).policy
        if policy.apply_changes(command.changes) != policy:
            raise ConflictError(
                f"the policy of {command.dataset} has changed since it was read, so this change "
                "was not made; review the policy that is in force"
            )

    def _is_stale(self, nonce: bytes, subject: str) -> bool:
        position = min(get_nonce_position(nonce), self._ledger.position)
        has_start = nonce == build_nonce(position, self._ledger.find_record_hash(position))
        return not has_start or position < self.get_change_position(subject)

    def _make_change(self, command: commands.Change) -> None:
        match command:
            case commands.SetDataOwner():
                self._governance.set_data_owner(command.entry)
            case commands.PublishDataset():
                self._governance.publish_dataset(command.entry, command.budget)
            case commands.SetPolicy():
                name, dataset = command.data_owner, command.dataset
                self._governance.check_data_owner(name, command.public_key, dataset)
                self._check_policy_version(command)
                self._budgets.change_policy(name, dataset, command.changes, command.allows_move)
