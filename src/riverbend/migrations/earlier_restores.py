"""The traces of a restore that may have lost debits of release 0.1 or 0.2.

Those releases sent an envelope before its receipt, so the hub's copy can lack such a debit too.
"""

from riverbend.migrations.format3.ledger import (
    LedgerRecord,
    RecoveryEntry,
    UpgradeEntry,
    YearEntry,
)
from riverbend.migrations.format3.store import Store as OldStore
from riverbend.migrations.format5.store import Store
from riverbend.protocol.encoding import decode, encode


def _list_old_records(store: Store | OldStore, entry_type: type) -> list[LedgerRecord]:
    """Return the records with entry_type that precede the checkpoint, or all without one."""
    query = "SELECT record FROM ledger WHERE position < ? AND instr(record, ?) ORDER BY position"
    end_position = store.get_setting("start_position") or 2**62
    rows = store.execute(query, (end_position, encode(entry_type.__name__)))
    records = (decode(record, LedgerRecord) for (record,) in rows)
    return [record for record in records if isinstance(record.entry, entry_type)]


def find_unreceipted_year(store: Store | OldStore) -> int:
    """Return the last year of the old records if release 0.1 or 0.2 ran in it, and otherwise 0."""
    upgrades = _list_old_records(store, UpgradeEntry)
    # A ledger that release 0.3 began starts with its UpgradeEntry.
    if not upgrades or (upgrade_position := upgrades[0].position) == 1:
        return 0
    year = 0
    for record in _list_old_records(store, YearEntry):
        assert isinstance(record.entry, YearEntry)
        is_later = record.position > upgrade_position and not record.is_recovered
        year = 0 if is_later else record.entry.year
    return year


def has_recovery_in_last_year(store: Store) -> bool:
    """Tell whether a recovery from the hub's receipts follows the last old YearEntry."""
    positions = [record.position for record in _list_old_records(store, YearEntry)]
    recoveries = _list_old_records(store, RecoveryEntry)
    return any(record.position > max(positions, default=0) for record in recoveries)
