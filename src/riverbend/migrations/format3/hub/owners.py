"""The hospitals of the network, with their sessions and datasets."""

import bisect
import zlib

import msgspec

from riverbend.migrations.format3.documents import get_owner
from riverbend.migrations.format3.hub.rules import Rules
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import ConflictError, UnavailableError

TABLES = """
CREATE TABLE owners (name TEXT PRIMARY KEY, record BLOB) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS removed_owners (name TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS datasets (name TEXT PRIMARY KEY, owner TEXT, schema BLOB);
CREATE TABLE IF NOT EXISTS budgets (dataset TEXT PRIMARY KEY, budget BLOB);
"""


class OwnerRecord(msgspec.Struct, array_like=True):
    """An owner's latest session."""

    session: int = 0
    nonce: bytes = b""
    is_open: bool = False
    # The number of the session's last report. Release 0.1 used its last receipt's position.
    report_number: int = 0
    # Whether the owner has reported, in this epoch, all that a lost history could have told it.
    is_synced: bool = False
    # False while all of the owner's sessions were opened by release 0.1.
    is_upgraded: bool = False
    # Whether the owner was removed before it had synced, so that its ledger may hold outcomes, and
    # the admin has not abandoned those.
    is_removed_unsynced: bool = False


def build_abandonment_advice(owner: str) -> str:
    """Return the end of a refusal that only owner or the admin can lift."""
    return (
        f"if it will not return, the admin can run `riverbend hospital remove {owner} "
        "--abandon-records`"
    )


class OwnerTable:
    """records has every owner that has opened a session. Only save_changes stores changes."""

    def __init__(self, store: Store, rules: Rules) -> None:
        self._store = store
        self._rules = rules
        rows = store.execute("SELECT name, record FROM owners")
        self.records = {name: decode(record, OwnerRecord) for name, record in rows}
        self.removed_names = {name for (name,) in store.execute("SELECT name FROM removed_owners")}
        self._are_all_synced = False
        self.unsaved_names: set[str] = set()
        self._unsaved_budgets: dict[str, object] = {}
        # True from a known loss of history until no owner is awaited.
        self.is_recovering = bool(store.get_setting("is_recovering"))

    def set_recovering(self, is_recovering: bool) -> None:
        """Start or end the wait for every owner's records of a lost history."""
        self.is_recovering = is_recovering
        self._store.set_setting("is_recovering", is_recovering)

    def find_recovery_error(self) -> UnavailableError | None:
        """Return the refusal of whatever the record of an awaited owner could contradict."""
        if not self.is_recovering:
            return None
        names = sorted(self.records, key=lambda name: (not self.is_awaited(name), name))
        if not names:
            return UnavailableError("no hospital has connected since the hub lost its history")
        return UnavailableError(
            f"{names[0]} has not connected since the hub lost part of its history, and may hold "
            f"the only record of it; {build_abandonment_advice(names[0])}"
        )

    def abandon_owner(self, owner: str) -> None:
        """Stop awaiting a removed owner."""
        if record := self.records.get(owner):
            record.is_removed_unsynced = False
            self.unsaved_names.add(owner)

    def await_owner(self, owner: str) -> None:
        """Note a hospital that has joined in a lost history, unless it is known."""
        if owner not in self.records:
            is_removed = owner in self.removed_names
            self.records[owner] = OwnerRecord(is_upgraded=True, is_removed_unsynced=is_removed)
            self._store.set_setting(f"first_withheld_run/{owner}", 1)
            self._are_all_synced = False
            self.unsaved_names.add(owner)

    def begin_epoch(self, last_run_sequence: int) -> None:
        """Make every owner unsynced. It gets no run after last_run_sequence until it syncs."""
        if not self._rules.is_legacy:
            self.doubt_upgrades()
        for name, record in sorted(self.records.items()):
            if record.is_synced and not self._rules.is_legacy:
                self._store.set_setting(f"first_withheld_run/{name}", last_run_sequence + 1)
            record.is_synced = False

    def doubt_upgrades(self) -> None:
        """Note that an owner of release 0.1 may have been upgraded in a lost history."""
        self._store.set_setting("are_upgrades_in_doubt", True)

    def may_be_upgraded(self, owner: str) -> bool:
        """Return False if owner runs release 0.1, and so has told no lost history anything."""
        return self.records[owner].is_upgraded or bool(
            self._store.get_setting("are_upgrades_in_doubt")
        )

    def is_run_withheld(self, owner: str, run_sequence: int) -> bool:
        """Return whether owner has been unsynced ever since the admission of a run."""
        if self.has_reported(owner):
            return False
        return 0 < self._store.get_setting(f"first_withheld_run/{owner}") <= run_sequence

    def has_reported(self, owner: str) -> bool:
        """Return whether owner, removed or not, has told all that it knows of earlier epochs."""
        if self._rules.is_legacy:
            return self.is_synced(owner)
        return owner in self.records and self.records[owner].is_synced

    def withhold_later_runs(self, last_run_sequence: int) -> None:
        """Note what begin_epoch would have, for the owners that release 0.2 has left unsynced."""
        for name, record in sorted(self.records.items()):
            if not record.is_synced:
                self._store.set_setting(f"first_withheld_run/{name}", last_run_sequence + 1)

    def await_removed_owner(self, owner: str) -> None:
        """Note that owner, if it is removed and unsynced, was a member in a lost history."""
        if owner in self.removed_names and (record := self.records.get(owner)):
            record.is_removed_unsynced = not record.is_synced
            self.unsaved_names.add(owner)

    def mark_synced(self, owner: str) -> None:
        """Note that owner has sent a complete report."""
        self.records[owner].is_synced = True
        self.records[owner].is_removed_unsynced = False

    def is_synced(self, owner: str) -> bool:
        """Return whether the hub expects nothing from owner about an earlier epoch."""
        record = self.records.get(owner)
        return bool(record and record.is_synced) or owner in self.removed_names

    def are_all_synced(self) -> bool:
        """Return whether is_synced holds for every owner."""
        self._are_all_synced = self._are_all_synced or all(map(self.is_synced, self.records))
        return self._are_all_synced

    def is_awaited(self, owner: str) -> bool:
        """Return whether owner was a member in an earlier epoch, and has not synced since."""
        if not self._rules.is_legacy and owner in self.records and not self.may_be_upgraded(owner):
            return False
        return not self.is_synced(owner) or (
            owner in self.records and self.records[owner].is_removed_unsynced
        )

    def is_history_known(self) -> bool:
        """Return whether every hospital has reported that could witness for a removed one."""
        return self._rules.is_legacy or (
            any(map(self.has_reported, self.records))
            and not any(map(self.is_awaited, self.records))
        )

    def has_members(self) -> bool:
        """Return whether any owner is not removed."""
        return not self.removed_names.issuperset(self.records)

    def list_successors(self, owners: list[str], count: int) -> list[str]:
        """Return up to count members outside owners, which follow the first of them by name."""
        names = sorted(self.records.keys() - self.removed_names - set(owners))
        start = bisect.bisect(names, owners[0])
        return (names[start:] + names[:start])[:count]

    def get_session(self, owner: str, session: int) -> OwnerRecord:
        """Return the record of owner, or raise ConflictError unless session is its open one."""
        record = self.records.get(owner)
        if record is None or record.session != session or not record.is_open:
            raise ConflictError(f"the hub has lost or ended session {session} of {owner}")
        return record

    def open_session(self, owner: str, nonce: bytes, index: int) -> int:
        """Return the number of the session with nonce, which ends all earlier ones."""
        record = self.records.setdefault(owner, OwnerRecord())
        self._are_all_synced &= record.is_synced
        if record.nonce != nonce or not record.is_open:
            # A restored log uses its indexes again.
            record.session = (zlib.crc32(nonce) >> 11 << 40) + index
            record.nonce, record.report_number = nonce, 0
            record.is_open = record.is_upgraded = True
            self.unsaved_names.add(owner)
        return record.session

    def end_session(self, owner: str) -> None:
        """Refuse the pulls and reports of owner until it opens another session."""
        if record := self.records.get(owner):
            record.is_open = self._are_all_synced = False
            self.unsaved_names.add(owner)

    def set_removed(self, owner: str, is_removed: bool) -> None:
        """Remove a hospital from the network, or admit it again."""
        if not (is_removed or self._rules.is_legacy or self.has_members()):
            # No member could have witnessed an admission in a lost history.
            for name, item in self.records.items():
                item.is_removed_unsynced = not item.is_synced
                self.unsaved_names.add(name)
        record = self.records.get(owner)
        if record and is_removed != (owner in self.removed_names):
            is_unsynced = self.may_be_upgraded(owner) and not record.is_synced
            record.is_removed_unsynced = is_removed and is_unsynced
            # A new session repeats the notices that the owner could not witness while removed.
            record.is_open &= is_removed or self._rules.is_legacy
            self.unsaved_names.add(owner)
        if is_removed:
            self.removed_names.add(owner)
            self._store.execute("INSERT OR IGNORE INTO removed_owners VALUES (?)", (owner,))
        else:
            self.removed_names.discard(owner)
            self._are_all_synced = False
            self._store.execute("DELETE FROM removed_owners WHERE name = ?", (owner,))

    def set_schema(self, dataset: str, schema: object) -> None:
        """Store the Schema of a dataset."""
        row = (dataset, get_owner(dataset), encode(schema))
        self._store.execute("INSERT OR REPLACE INTO datasets VALUES (?, ?, ?)", row)

    def set_budget(self, owner: str, dataset: str, budget: object) -> None:
        """Store the BudgetStatus that owner reports, if dataset is its own."""
        if get_owner(dataset) == owner:
            self._unsaved_budgets[dataset] = budget

    def save_changes(self) -> None:
        """Write the changed records and budgets."""
        if self.unsaved_names:
            rows = [(name, encode(self.records[name])) for name in sorted(self.unsaved_names)]
            self._store.execute_many("INSERT OR REPLACE INTO owners VALUES (?, ?)", rows)
            self.unsaved_names.clear()
        if self._unsaved_budgets:
            self._store.execute_many(
                "INSERT INTO budgets VALUES (?1, ?2) ON CONFLICT DO UPDATE SET budget = ?2",
                [(dataset, encode(budget)) for dataset, budget in self._unsaved_budgets.items()],
            )
            self._unsaved_budgets.clear()
