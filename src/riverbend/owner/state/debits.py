"""The bookkeeping of debits. release.py decides when each operation applies."""

from collections.abc import Iterable, Iterator
from typing import Any

from msgspec.structs import replace

from riverbend.node.store import Store
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.ledger import Ledger
from riverbend.owner.state.outbox import ANY_SENDER, OpenDebit, Outbox, decode_debit
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.protocol.ledger import HoldEntry, LedgerRecord, SupersessionEntry
from riverbend.protocol.owner_calls import DebitRow, DebitState, ListDebits

# A debit's position is that of its HoldEntry.
TABLES = """
CREATE TABLE debits (
    position INTEGER PRIMARY KEY, run_id TEXT NOT NULL UNIQUE, dataset TEXT, request_id TEXT,
    researcher TEXT, is_escrow INTEGER, state TEXT
);
CREATE TABLE plaintexts (position INTEGER PRIMARY KEY, plaintext BLOB);
"""
_PAGE_BYTES = 8 * 2**20
# The only expression through which a stored value is read for a user.
_SETTLED_PLAINTEXT = (
    "(SELECT plaintext FROM plaintexts WHERE plaintexts.position = ledger.position"
    " AND debits.state = 'settled')"
)


class Debits:
    """Every debit ever made. A run id is never forgotten, so no run is noised twice."""

    def __init__(
        self, store: Store, ledger: Ledger, governance: Governance, budgets: Budgets
    ) -> None:
        self._execute = store.execute
        self._ledger = ledger
        self._governance = governance
        self._budgets = budgets
        self.outbox = Outbox(store)

    def find_state(self, run_id: str) -> DebitState | None:
        """Return the state of a run's debit."""
        row = self._execute("SELECT state FROM debits WHERE run_id = ?", (run_id,)).fetchone()
        return row[0] if row else None

    def read_debit(self, position: int) -> OpenDebit:
        """Return the debit at position, which need not be in the outbox."""
        query = "SELECT record, state FROM debits JOIN ledger USING (position) WHERE position = ?"
        record, state = self._execute(query, (position,)).fetchone()
        debit = decode_debit(record)
        debit.is_settled = state == "settled"
        return debit

    def add_debit(
        self,
        entry: HoldEntry,
        plaintext: bytes | None,
        partial: bytes,
        sender: bytes = ANY_SENDER,
        inputs_id: str = "",
    ) -> None:
        """Record a held debit, and charge its budget."""
        position, held_at = self._ledger.append_entry(entry), self._ledger.recorded_at
        row = (position, entry.run_id, entry.dataset, entry.request_id, entry.researcher)
        self._execute(
            "INSERT INTO debits VALUES (?, ?, ?, ?, ?, ?, 'held')", (*row, entry.is_escrow)
        )
        self._execute("INSERT INTO plaintexts VALUES (?, ?)", (position, plaintext))
        debit = OpenDebit(position, held_at, entry, sender, inputs_id)
        debit.is_recovered = self._ledger.is_recovering
        self.outbox.add_debit(debit, partial)
        self._governance.count_debit(entry.request_id, entry.dataset)
        self._budgets.add_spending(entry, held_at, entry.cost)
        self._adjust_budget(entry, spent=1, held=1, voided=0)

    def settle_debit(self, debit: OpenDebit) -> None:
        """Keep a held debit."""
        debit.is_settled = True
        self._execute("UPDATE debits SET state = 'settled' WHERE position = ?", (debit.position,))
        self._adjust_budget(debit.entry, spent=0, held=-1, voided=0)

    def void_debit(self, debit: OpenDebit) -> None:
        """Refund a debit in its own year, and erase its value."""
        self._execute("UPDATE debits SET state = 'voided' WHERE position = ?", (debit.position,))
        self._execute("DELETE FROM plaintexts WHERE position = ?", (debit.position,))
        self._budgets.add_spending(debit.entry, debit.held_at, -debit.entry.cost)
        self._adjust_budget(debit.entry, spent=-1, held=0 if debit.is_settled else -1, voided=1)
        if debit.is_recovered and debit.entry.is_escrow:
            self._budgets.reduce_forfeiture(debit.entry)

    def refund_allowance(self, debit: OpenDebit) -> None:
        """Stop counting a voided debit against the escrow allowance."""
        self._adjust_budget(debit.entry, spent=0, held=0, voided=-1)

    def supersede_debit(self, receipted: HoldEntry) -> None:
        """Remove a held debit of receipted's run that has another value. The caller adds receipted.

        A backup can hold an uncommitted Hold that the lost history replaced, and the restored group
        commits it. Its value must not be sent, and no receipt may carry it to a later recovery.
        """
        query = "SELECT position FROM debits WHERE run_id = ?"
        row = self._execute(query, (receipted.run_id,)).fetchone()
        debit = self.outbox.debits.get(row[0]) if row else None
        if debit is None or debit.is_settled or debit.entry.commitment == receipted.commitment:
            return
        self.void_debit(debit)
        self.outbox.remove_debit(debit.position)
        self._execute("DELETE FROM debits WHERE position = ?", (debit.position,))
        self._governance.count_debit(debit.entry.request_id, debit.entry.dataset, -1)
        self._ledger.exclude_from_receipts(debit.position)
        self._ledger.append_entry(SupersessionEntry(receipted.run_id))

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

    def has_held_debit(self, last_position: int) -> bool:
        """Tell whether a debit up to last_position awaits the hub's verdict."""
        debits = self.outbox.debits.values()
        return any(not debit.is_settled and debit.position <= last_position for debit in debits)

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
