"""Each statistic's padded slot in the open budget year. Only evidence enters the ledger."""

from riverbend.node.store import Store
from riverbend.owner.state.commands import RaiseSlot
from riverbend.protocol.ledger import EvidenceEntry

# The key of an evidence account is its name after this prefix.
EVIDENCE_KEY_PREFIX = b"evidence/"


def build_evidence_entry(command: RaiseSlot) -> EvidenceEntry | None:
    """Return the entry that lets command survive a restore, if it raises an evidence account."""
    if not command.code_digest.startswith(EVIDENCE_KEY_PREFIX):
        return None
    account = command.code_digest.removeprefix(EVIDENCE_KEY_PREFIX).decode(errors="replace")
    return EvidenceEntry(command.dataset, account, command.microseconds)


class Slots:
    """A new leader continues from these, so that the noise of answer times never narrows."""

    def __init__(self, store: Store) -> None:
        self._store = store

    def get_slot(self, year: int, dataset: str, code_digest: bytes) -> tuple[float, int]:
        """Return a slot's seconds and its overrun count in year."""
        row = self._store.execute(
            "SELECT microseconds, overrun_count FROM slots"
            " WHERE year = ? AND dataset = ? AND code_digest = ?",
            (year, dataset, code_digest),
        ).fetchone()
        return (row[0] / 1e6, row[1]) if row else (0.0, 0)

    def apply_evidence(self, year: int, entry: EvidenceEntry) -> None:
        """Raise the account of entry. A replay of the ledger may repeat that."""
        key = EVIDENCE_KEY_PREFIX + entry.account.encode()
        self.raise_slot(year, RaiseSlot(0, entry.dataset, key, entry.evidence))

    def raise_slot(self, year: int, command: RaiseSlot) -> None:
        """Apply RaiseSlot in the open year, and count it."""
        self._store.execute("DELETE FROM slots WHERE year < ?", (year,))
        self._store.execute(
            "INSERT INTO slots VALUES (?1, ?2, ?3, ?4, 1) ON CONFLICT DO UPDATE"
            " SET microseconds = max(microseconds, ?4), overrun_count = overrun_count + 1",
            (year, command.dataset, command.code_digest, command.microseconds),
        )
