"""Reconciling the ledger with the hub's copy, after a reboot or restore of either."""

from riverbend.migrations.format5 import ledger as entries
from riverbend.migrations.format5.identity import Identity
from riverbend.migrations.format5.owner import recovery as format5
from riverbend.migrations.format5.owner.recovery import _REBUILT_TABLES
from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import RiverbendError


class Recovery(format5.Recovery):
    """The methods that format 5 changed."""

    def _cut_ledger(self, first: entries.LedgerRecord, keeps_debits: bool) -> format5.Recovery:
        """Remove the records that first replaces, and all that was derived from any record."""
        store, start_position = self._store, self._ledger.start_position
        position = min(first.position, start_position) if first.starts_chain() else first.position
        entry_types = (entries.DecisionEntry, entries.DebitEntry, entries.CommitmentEntry)
        tags = [encode(entry_type.__name__) for entry_type in entry_types]
        store.execute(
            "INSERT OR IGNORE INTO discarded_records SELECT record FROM ledger WHERE position >= ?"
            " AND (instr(record, ?) OR (instr(record, ?) OR instr(record, ?)) AND ?)"
            " ORDER BY position",
            (max(position, start_position), *tags, keeps_debits),
        )
        store.execute("DELETE FROM ledger WHERE position >= ?", (position,))
        store.execute("DELETE FROM earlier_plaintexts WHERE position >= ?", (position,))
        store.execute("DELETE FROM adopted_ranges WHERE first_position >= ?", (position,))
        query = "UPDATE adopted_ranges SET last_position = min(last_position, ?)"
        store.execute(query, (position - 1,))
        store.set_setting("receipted_position", min(self._ledger.receipted_position, position - 1))
        store.set_setting("replay_position", 1)
        store.set_setting("has_discarded_values", True)
        for dataset in sorted(self._governance.datasets):
            self._governance.retire_snapshot(dataset)
        for table in _REBUILT_TABLES:
            store.execute(f"DELETE FROM {table}")
        return self._reload()

    def is_author_authorized(self, record: entries.LedgerRecord, dataset: str) -> bool:
        """A restore can list a removed data owner again, and forget that her key is revoked."""
        change_id = record.entry.change_id if isinstance(record.entry, entries.ChangeEntry) else b""
        query = "SELECT caller FROM attempts WHERE id = ?"
        if not (encoded := self._store.fetch_value(query, change_id)):
            # The record came from the hub, or from an earlier release.
            return True
        caller = decode(encoded, Identity)
        try:
            self._governance.check_data_owner(caller.name, caller.public_key, dataset)
        except RiverbendError:
            return False
        return not self._store.revocations.is_revoked(caller)
