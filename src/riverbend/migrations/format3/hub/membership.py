"""Removals and admissions of hospitals. None applies over a later one, or is lost by a restore.

A change starts by drawing a number, and applies only over a lower one. Every hospital is asked to
commit it, and a restored hub learns it back from their ledgers. A removal takes effect at once. An
admission does when another member has committed it, so a hub whose members are synced knows that
its removed hospitals took no part in a lost history.

A new hospital's joining is an admission with the number 0. It needs no witness to take part, but
witnesses no change until an established member has committed that. So any backup leads to it.
"""

import re
from collections.abc import Callable, Iterable

import msgspec

from riverbend.migrations.format3.hub.notices import NoticeTable
from riverbend.migrations.format3.hub.owners import OwnerTable
from riverbend.migrations.format3.hub_calls import STALE_MEMBERSHIP_MESSAGE
from riverbend.migrations.format3.identity import Identity
from riverbend.migrations.format3.ledger import OutcomeEntry
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import ConflictError

_TABLE = "CREATE TABLE IF NOT EXISTS membership_changes (owner TEXT PRIMARY KEY, record BLOB)"
# The changes that a recovery has seen. admin is NULL for one of the backup or of a lost history.
_RECOVERY_TABLE = """
CREATE TABLE IF NOT EXISTS recovery_changes (
    owner TEXT, number INTEGER, is_removed INTEGER, admin BLOB, PRIMARY KEY (owner, number)
)
"""
_JOIN_WITNESS_COUNT = 3
_SUBJECT_PATTERN = re.compile(r"(.+)/([0-9]{1,17})")


class MembershipChange(msgspec.Struct, array_like=True):
    """The latest removal or admission of one hospital."""

    number: int = 0
    is_removed: bool = False
    # Whether the admin made it in this epoch or recovery, and so after those of a lost history.
    is_from_this_epoch: bool = False
    # Whether another member has committed it.
    is_witnessed: bool = False
    # Whether the ledger of the hospital itself has its removal.
    is_known_to_owner: bool = False

    def build_entry(self, owner: str) -> OutcomeEntry:
        """Return what hospitals commit of the change."""
        subject_id = f"{owner}/{self.number}"
        return OutcomeEntry(
            subject_id, "hospital_removed" if self.is_removed else "hospital_admitted"
        )


def build_overtaken_error(owner: str) -> ConflictError:
    """Return the refusal of a change that the opposite one has replaced."""
    return ConflictError(f"a later removal or admission of {owner} has replaced this one")


class MembershipTable:
    """on_change is called with a hospital whose entry has changed, and whether it was recovered."""

    def __init__(
        self,
        store: Store,
        owners: OwnerTable,
        notices: NoticeTable,
        on_change: Callable[[str, bool], None],
    ) -> None:
        self._store = store
        self._owners = owners
        self._notices = notices
        self._on_change = on_change
        store.execute(_TABLE)
        store.execute(_RECOVERY_TABLE)

    def get_change(self, owner: str) -> MembershipChange:
        """Return the latest change of owner, which has the number 0 if there is none."""
        query = "SELECT record FROM membership_changes WHERE owner = ?"
        record = self._store.fetch_value(query, owner)
        return decode(record, MembershipChange) if record else MembershipChange()

    def _save_change(self, owner: str, change: MembershipChange) -> None:
        query = (
            "INSERT INTO membership_changes VALUES (?1, ?2) ON CONFLICT DO UPDATE SET record = ?2"
        )
        self._store.execute(query, (owner, encode(change)))

    def begin_epoch(self, is_history_lost: bool) -> None:
        """Refuse the changes that have started: a lost history may have made later ones."""
        last_number = self._store.get_setting("last_change_number")
        self._store.set_setting("last_stale_change_number", last_number)
        if self._owners.is_recovering and not is_history_lost:
            # The changes of this recovery still follow those that it has yet to learn.
            return
        for (owner,) in self._store.execute("SELECT owner FROM membership_changes").fetchall():
            change = self.get_change(owner)
            change.is_from_this_epoch = False
            self._save_change(owner, change)

    def _list_established_members(self) -> list[str]:
        names = sorted(self._owners.records.keys() - self._owners.removed_names)
        return [name for name in names if not self._is_new(name)]

    def _is_new(self, owner: str) -> bool:
        return bool(self._store.get_setting(f"is_new/{owner}"))

    def announce_join(self, owner: str) -> None:
        """Ask established members to commit that owner has joined, unless one has."""
        if owner not in self._owners.records or self._is_new(owner):
            names = self._list_established_members()
            self._store.set_setting(f"is_new/{owner}", bool(names))
            names.sort(key=owner.__gt__)
            entry = MembershipChange().build_entry(owner)
            self._notices.add_notices(names[:_JOIN_WITNESS_COUNT], entry)

    def _apply_join(self, witness: str, owner: str) -> None:
        self._notices.delete_notice(witness, MembershipChange().build_entry(owner).subject_id)
        if self._owners.is_recovering and not self._owners.has_reported(witness):
            self._owners.await_owner(owner)
        if witness != owner and self._is_new(owner):
            self._store.set_setting(f"is_new/{owner}", False)

    def _may_witness(self, witness: str, owner: str) -> bool:
        if witness == owner or witness in self._owners.removed_names:
            return False
        return not self._is_new(witness) or set(self._list_established_members()) <= {owner}

    def draw_number(self, unix_milliseconds: int) -> int:
        """Return the number of a new change. The clock orders it after those of a lost history."""
        last_number = self._store.get_setting("last_change_number")
        number = max(last_number + 1, unix_milliseconds)
        if last_number == self._store.get_setting("last_stale_change_number"):
            self._store.set_setting("last_stale_change_number", number - 1)
        self._store.set_setting("last_change_number", number)
        return number

    def _has_other_member(self, owner: str) -> bool:
        return bool(self._owners.list_successors([owner], 1))

    def apply_change(
        self, owner: str, is_removed: bool, number: int, admin: Identity | None
    ) -> None:
        """Make the admin's change unless it is repeated. Raise ConflictError if it is stale."""
        previous, get_setting = self.get_change(owner), self._store.get_setting
        if (previous.number, previous.is_removed) != (number, is_removed):
            if number <= previous.number and previous.is_removed != is_removed:
                raise build_overtaken_error(owner)
            stale_number = max(previous.number, get_setting("last_stale_change_number"))
            if not stale_number < number <= get_setting("last_change_number"):
                raise ConflictError(STALE_MEMBERSHIP_MESSAGE)
            change = MembershipChange(number, is_removed, is_from_this_epoch=True)
            change.is_known_to_owner = is_removed and previous.is_known_to_owner
            self._note_change(owner, previous.number, owner in self._owners.removed_names)
            self._note_change(owner, number, is_removed, admin)
            self._announce_change(owner, change)
        if is_removed or not self._has_other_member(owner):
            self._set_removed(owner, is_removed, number)

    def _note_change(
        self, owner: str, number: int, is_removed: bool, admin: Identity | None = None
    ) -> None:
        if self._owners.is_recovering:
            row = (owner, number, is_removed, admin and encode(admin))
            self._store.execute("INSERT OR IGNORE INTO recovery_changes VALUES (?, ?, ?, ?)", row)

    def undo_revoked_changes(self) -> None:
        """Undo what admins changed during a recovery that has returned their revocation."""
        valid_states, revoked_names = {}, set[str]()
        query = "SELECT owner, is_removed, admin FROM recovery_changes ORDER BY number"
        for owner, is_removed, admin in self._store.execute(query).fetchall():
            if admin and self._store.revocations.is_revoked(decode(admin, Identity)):
                revoked_names.add(owner)
            else:
                valid_states[owner] = bool(is_removed)
                revoked_names.discard(owner)
        self._store.execute("DELETE FROM recovery_changes")
        for owner in sorted(revoked_names):
            change = MembershipChange(self.draw_number(0), valid_states[owner])
            self._announce_change(owner, change)
            self._set_removed(owner, change.is_removed, change.number)

    def _set_removed(self, owner: str, is_removed: bool, number: int) -> None:
        if is_removed and owner not in self._owners.removed_names:
            self._store.set_setting(f"removed_since/{owner}", number)
        self._owners.set_removed(owner, is_removed)

    def _announce_change(self, owner: str, change: MembershipChange) -> None:
        if (previous := self.get_change(owner)).number:
            self._notices.delete_notices(previous.build_entry(owner).subject_id)
        self._notices.add_notices(sorted(self._owners.records), change.build_entry(owner))
        self._save_change(owner, change)
        if change.number > self._store.get_setting("last_change_number"):
            self.draw_number(change.number)

    def apply_entries(self, witness: str, entries: Iterable[OutcomeEntry]) -> None:
        """Adopt the changes among entries, which the ledger of witness holds."""
        changes = []
        for entry in entries:
            match = _SUBJECT_PATTERN.fullmatch(entry.subject_id)
            if match and entry.outcome in ("hospital_removed", "hospital_admitted"):
                changes.append((int(match[2]), entry.outcome == "hospital_removed", match[1]))
        # Newest first, so that no change takes effect which the same report undoes.
        for number, is_removed, owner in sorted(changes, reverse=True):
            if number:
                self._apply_entry(witness, owner, MembershipChange(number, is_removed))
            else:
                self._apply_join(witness, owner)

    def _apply_entry(self, witness: str, owner: str, reported: MembershipChange) -> None:
        change, removed_names = self.get_change(owner), self._owners.removed_names
        key = (reported.number, reported.is_removed)
        is_return = reported.number > self._store.get_setting(f"removed_since/{owner}")
        if is_return and not reported.is_removed:
            # Even if a later removal has replaced this admission, owner took part in between.
            self._owners.await_removed_owner(owner)
        is_own_admission = witness == owner and owner in removed_names and not reported.is_removed
        if is_own_admission and self._has_other_member(owner):
            return
        self._note_change(owner, *key)
        is_lost = key > (change.number, change.is_removed) and not self._owners.has_reported(
            witness
        )
        if is_lost and change.is_from_this_epoch:
            self._store.execute(
                "INSERT OR REPLACE INTO recovery_changes SELECT owner, ?, is_removed, admin"
                " FROM recovery_changes WHERE owner = ? AND number = ?",
                (reported.number + 1, owner, change.number),
            )
            change.number = reported.number + 1
            self._announce_change(owner, change)
            return
        if is_lost:
            self._announce_change(owner, change := reported)
        if key != (change.number, change.is_removed):
            return
        self._notices.delete_notice(witness, change.build_entry(owner).subject_id)
        change.is_witnessed |= self._may_witness(witness, owner)
        change.is_known_to_owner |= witness == owner and change.is_removed
        self._save_change(owner, change)
        if is_lost or change.is_witnessed:
            self._set_removed(owner, change.is_removed, change.number)
        self._on_change(owner, is_lost)
