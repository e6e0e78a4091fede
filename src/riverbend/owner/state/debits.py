"""The bookkeeping of debits. release.py decides when each operation applies."""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from msgspec.structs import replace

from riverbend.node.store import Store
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.ledger import Ledger
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.protocol.ledger import HoldEntry, LedgerRecord, SupersessionEntry
from riverbend.protocol.owner_calls import DebitRow, DebitState, ListDebits

# A debit's position is that of its HoldEntry. The outbox holds a partial until the hub has it.
TABLES = """
CREATE TABLE debits (
    position INTEGER PRIMARY KEY, run_id TEXT NOT NULL UNIQUE, dataset TEXT, request_id TEXT,
    researcher TEXT, is_escrow INTEGER, state TEXT
);
CREATE TABLE plaintexts (position INTEGER PRIMARY KEY, plaintext BLOB);
CREATE TABLE outbox (position INTEGER PRIMARY KEY, partial BLOB);
"""
_PAGE_BYTES = 8 * 2**20
# The only expression through which a stored value is read for a user.
_SETTLED_PLAINTEXT = (
    "(SELECT plaintext FROM plaintexts WHERE plaintexts.position = ledger.position"
    " AND debits.state = 'settled')"
)


class HeldDebit(NamedTuple):
    """A debit that awaits the hub's verdict."""

    position: int
    held_at: int
    entry: HoldEntry


class Debits:
    """Every debit ever made. A run id is never forgotten, so no run is noised twice."""

    def __init__(
        self, store: Store, ledger: Ledger, governance: Governance, budgets: Budgets
    ) -> None:
        self._execute = store.execute
        self._ledger = ledger
        self._governance = governance
        self._budgets = budgets

    def find_state(self, run_id: str) -> DebitState | None:
        """Return the state of a run's debit."""
        row = self._execute("SELECT state FROM debits WHERE run_id = ?", (run_id,)).fetchone()
        return row[0] if row else None

    def find_held_debit(self, position: int) -> HeldDebit | None:
        """Return the debit at position if it is held."""
        row = self._execute(
            "SELECT record FROM debits JOIN ledger USING (position)"
            " WHERE position = ? AND state = 'held'",
            (position,),
        ).fetchone()
        if row is None:
            return None
        record = decode(row[0], LedgerRecord)
        assert isinstance(record.entry, HoldEntry)
        return HeldDebit(position, record.recorded_at, record.entry)

    def add_debit(self, entry: HoldEntry, plaintext: bytes | None, partial: bytes) -> None:
        """Record a held debit, and charge its budget."""
        position = self._ledger.append_entry(entry)
        row = (position, entry.run_id, entry.dataset, entry.request_id, entry.researcher)
        self._execute(
            "INSERT INTO debits VALUES (?, ?, ?, ?, ?, ?, 'held')", (*row, entry.is_escrow)
        )
        self._execute("INSERT INTO plaintexts VALUES (?, ?)", (position, plaintext))
        self._execute("INSERT INTO outbox VALUES (?, ?)", (position, partial))
        self._governance.count_debit(entry.request_id, entry.dataset)
        self._budgets.add_spending(entry, self._ledger.recorded_at, entry.cost)
        self._adjust_budget(entry, spent=1, held=1, voided=0)

    def settle_debit(self, debit: HeldDebit) -> None:
        """Keep a held debit for good."""
        self._execute("UPDATE debits SET state = 'settled' WHERE position = ?", (debit.position,))
        self._adjust_budget(debit.entry, spent=0, held=-1, voided=0)

    def void_debit(self, debit: HeldDebit) -> None:
        """Refund a held debit in its own year, and erase its value."""
        self._execute("UPDATE debits SET state = 'voided' WHERE position = ?", (debit.position,))
        self._execute("DELETE FROM plaintexts WHERE position = ?", (debit.position,))
        self._budgets.add_spending(debit.entry, debit.held_at, -debit.entry.cost)
        self._adjust_budget(debit.entry, spent=-1, held=-1, voided=1)

    def supersede_debit(self, receipted: HoldEntry) -> None:
        """Remove a held debit of receipted's run that has another value. The caller adds receipted.

        A backup can hold an uncommitted Hold that the lost history replaced, and the restored group
        commits it. Its value must not be sent, and no receipt may carry it to a later recovery.
        """
        query = "SELECT position FROM debits WHERE run_id = ?"
        row = self._execute(query, (receipted.run_id,)).fetchone()
        debit = self.find_held_debit(row[0]) if row else None
        if debit is None or debit.entry.commitment == receipted.commitment:
            return
        self.void_debit(debit)
        self.remove_from_outbox(debit.position)
        self._execute("DELETE FROM debits WHERE position = ?", (debit.position,))
        self._governance.count_debit(debit.entry.request_id, debit.entry.dataset, -1)
        self._ledger.exclude_from_receipts(debit.position)
        self._ledger.append_entry(SupersessionEntry(receipted.run_id))

    def discard_partial(self, position: int) -> None:
        """Make a restored debit that no receipt carries decline its run, so that it is voided.

        It may be an uncommitted Hold from the backup, whose budget the recovered debits have spent.
        """
        self._execute("UPDATE outbox SET partial = x'' WHERE position = ?", (position,))

    def _adjust_budget(self, entry: HoldEntry, *, spent: int, held: int, voided: int) -> None:
        """Add the given multiples of a debit's cost to its budget's totals."""
        budget = self._budgets.get_budget(entry.dataset, entry.year)
        escrow_cost = entry.cost if entry.is_escrow else 0
        self._budgets.save_budget(
            replace(
                budget,
                spent=budget.spent + spent * entry.cost,
                held=budget.held + held * entry.cost,
                escrow_held=budget.escrow_held + held * escrow_cost,
                escrow_voided=budget.escrow_voided + voided * escrow_cost,
                debit_count=budget.debit_count + (spent > 0),
            )
        )

    def list_outbox(self, last_position: int) -> list[tuple[int, str, DebitState, bool]]:
        """Return (position, run id, state, is_escrow) of each debit that awaits the hub."""
        return self._execute(
            "SELECT position, run_id, state, is_escrow"
            " FROM outbox CROSS JOIN debits USING (position) WHERE outbox.position <= ?"
            " ORDER BY outbox.position",
            (last_position,),
        ).fetchall()

    def has_held_debit(self, last_position: int) -> bool:
        """Tell whether a debit up to last_position awaits the hub's verdict."""
        return any(state == "held" for _, _, state, _ in self.list_outbox(last_position))

    def read_partial(self, position: int) -> bytes:
        """Return the signed partial of a debit in the outbox."""
        query = "SELECT partial FROM outbox WHERE position = ?"
        return bytes(self._execute(query, (position,)).fetchone()[0])

    def remove_from_outbox(self, position: int) -> None:
        """Stop sending a debit's claim."""
        self._execute("DELETE FROM outbox WHERE position = ?", (position,))

    def list_debits(self, call: ListDebits) -> list[DebitRow]:
        """Answer ListDebits."""
        rows = self._execute(
            f"SELECT record, {_SETTLED_PLAINTEXT}, state FROM debits JOIN ledger USING (position)"
            " WHERE debits.position < ?1 AND dataset = ?2 AND (?3 IS NULL OR researcher = ?3)"
            " AND (?4 IS NULL OR request_id = ?4) ORDER BY debits.position DESC LIMIT ?5",
            (
                call.before_position or 2**62,
                call.dataset,
                call.researcher,
                call.request_id,
                call.limit,
            ),
        )
        debits = []
        for encoded_record, plaintext, state in _limit_page(rows):
            record = decode(encoded_record, LedgerRecord)
            assert isinstance(record.entry, HoldEntry)
            debits.append(
                DebitRow(record.position, record.recorded_at, state, record.entry, plaintext)
            )
        return debits

    def read_ledger(self, first_position: int, last_position: int) -> list[tuple[Any, ...]]:
        """Answer ReadLedger."""
        rows = self._execute(
            f"SELECT record, {_SETTLED_PLAINTEXT} FROM ledger LEFT JOIN debits USING (position)"
            " WHERE ledger.position BETWEEN ? AND ? ORDER BY ledger.position LIMIT ?",
            (first_position, last_position, MAX_PAGE_SIZE),
        )
        return list(_limit_page(rows))


def _limit_page(rows: Iterable[tuple[Any, ...]]) -> Iterator[tuple[Any, ...]]:
    """Yield rows that start with a record and a plaintext, until they fill a page."""
    byte_count = 0
    for row in rows:
        yield row
        byte_count += len(row[0]) + len(row[1] or b"")
        if byte_count > _PAGE_BYTES:
            return
