"""Finds the publications of releases 0.1 and 0.2, whose importers misread some ordinary files.

The manifests of 0.2 and 0.3 are alike, but their ledger records differ: since 0.3, an import is
directly followed by its PublicationEntry. See journal/earlier-snapshots.md.
"""

import weakref

from riverbend.owner.state.ledger import Ledger
from riverbend.protocol.ledger import DatasetEntry, PublicationEntry, SaltedDatasetEntry

NEEDS_IMPORT = "needs_import"
# By dataset, the final results of _find_earlier_entries. A replaced state has a new Ledger.
_earlier_entries: weakref.WeakKeyDictionary[Ledger, dict[str, list[DatasetEntry]]] = (
    weakref.WeakKeyDictionary()
)


def needs_confirmation(ledger: Ledger, entry: DatasetEntry) -> bool:
    """Return whether entry is an import of 0.1 or 0.2. Any later publication has a new salt."""
    entries = _earlier_entries.setdefault(ledger, {}).get(entry.dataset)
    return entry in (_find_earlier_entries(ledger, entry.dataset) if entries is None else entries)


def _find_earlier_entries(ledger: Ledger, dataset: str) -> list[DatasetEntry]:
    """Return the imports of dataset before 0.3, and the upgrade's repetition of the last one."""
    entries: list[DatasetEntry] = []
    position = 0
    for record in ledger.iterate_records((DatasetEntry, SaltedDatasetEntry, PublicationEntry), 0):
        entry = record.entry
        if isinstance(entry, DatasetEntry) and entry.dataset == dataset:
            entries.append(entry)
            position = record.position
        elif isinstance(entry, PublicationEntry) and entry.dataset == dataset:
            if entries and record.position == position + 1 and not _ends_with_repetition(entries):
                entries.pop()
            _earlier_entries[ledger][dataset] = entries
            break
    return entries


def _ends_with_repetition(entries: list[DatasetEntry]) -> bool:
    """An upgrade repeats an entry of 0.2 unchanged, and adds a salt to one of 0.1."""
    if len(entries) < 2:
        return False
    previous, last = entries[-2:]
    if isinstance(previous, SaltedDatasetEntry):
        return previous == last
    return previous.snapshot_id == last.snapshot_id
