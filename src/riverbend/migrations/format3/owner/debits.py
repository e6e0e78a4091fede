"""The bookkeeping of debits. release.py decides when each operation applies.

A sender is a random id of one replica process. While a debit names one, no other process may send
its envelope, so that process alone can tell whether the envelope has left.
"""

import functools
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from riverbend.migrations.format3 import charges
from riverbend.migrations.format3.charges import Charge
from riverbend.migrations.format3.hub_calls import PrivacyLoss, ReturnedPartial
from riverbend.migrations.format3.ledger import (
    HoldEntry,
    LedgerRecord,
    SupersessionEntry,
)
from riverbend.migrations.format3.owner.budgets import Budgets
from riverbend.migrations.format3.owner.governance import Governance
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.migrations.format3.owner.released_partials import ReleasedPartials
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import decode

# A debit's position is that of its HoldEntry.
TABLES = """
CREATE TABLE debits (
    position INTEGER PRIMARY KEY, run_id TEXT NOT NULL UNIQUE, dataset TEXT, request_id TEXT,
    researcher TEXT, is_escrow INTEGER, state TEXT
);
CREATE TABLE plaintexts (position INTEGER PRIMARY KEY, plaintext BLOB);
CREATE TABLE outbox (position INTEGER PRIMARY KEY, partial BLOB);
"""
MIGRATION = """
ALTER TABLE outbox ADD COLUMN sender BLOB DEFAULT x'';
ALTER TABLE outbox ADD COLUMN inputs_id TEXT DEFAULT '';
CREATE TABLE refused_envelopes (position INTEGER PRIMARY KEY, sender BLOB);
"""
# The charges of the zcdp debits of releases 0.1 and 0.2, whose entries state none.
_CHARGES_TABLE = """
CREATE TABLE IF NOT EXISTS charges (position INTEGER PRIMARY KEY, epsilon INTEGER, rho INTEGER)
"""
ANY_SENDER = b""


@dataclass(slots=True)
class Debit:
    """partial is empty if a restore has lost it. The debit then declines its run."""

    position: int
    held_at: int
    is_recovered: bool
    entry: HoldEntry
    is_settled: bool
    charge: Charge
    partial: bytes = b""
    sender: bytes = ANY_SENDER
    inputs_id: str = ""


class Debits:
    """Every debit ever made. A run id is never forgotten, so no run is noised twice."""

    def __init__(
        self, store: Store, ledger: Ledger, governance: Governance, budgets: Budgets
    ) -> None:
        self._store = store
        self._ledger = ledger
        self._governance = governance
        self._budgets = budgets
        store.execute(_CHARGES_TABLE)
        self.released_partials = ReleasedPartials(store)
        rows = store.execute(
            "SELECT position, record, state, partial, sender, inputs_id FROM outbox"
            " CROSS JOIN debits USING (position) CROSS JOIN ledger USING (position) ORDER BY 1"
        ).fetchall()
        # The debits that await their verdict or a strict delivery, by ascending position.
        self.outbox: dict[int, Debit] = {key: self._decode_debit(*row) for key, *row in rows}
        # The sender of each refused debit whose envelope may never have left, by position.
        self.refused_senders: dict[int, bytes] = store.open_table("refused_envelopes", bytes)
        # Each batch of verdicts asks about all of refused_senders.
        self.is_strict = functools.cache(lambda key: not self.read_debit(key).entry.is_escrow)

    def _decode_debit(self, encoded_record: bytes, state: str, *outbox_columns: Any) -> Debit:
        record = decode(encoded_record, LedgerRecord)
        assert isinstance(record.entry, HoldEntry)
        query = "SELECT epsilon, rho FROM charges WHERE position = ?"
        row = self._store.execute(query, (record.position,)).fetchone()
        charge = Charge(*row) if row else charges.read_charge(record.entry)
        fields = (record.position, record.recorded_at, record.is_recovered, record.entry)
        return Debit(*fields, state == "settled", charge, *outbox_columns)

    def convert_budgets(self) -> None:
        """Turn every total of costs into one of charges."""
        self._cancel_forfeitures()
        statuses = self._budgets.statuses
        rows: dict[tuple[str, int], list[tuple[Debit, str]]] = {key: [] for key in statuses}
        if any(budget.policy.accountant == "zcdp" for budget in statuses.values()):
            query = (
                "SELECT record, state FROM debits JOIN ledger USING (position) ORDER BY position"
            )
            for record, state in self._store.execute(query):
                debit = self._decode_debit(record, state)
                key = (debit.entry.dataset, debit.entry.year)
                if charges.needs_conversion(statuses[key].policy, debit.entry):
                    rows[key].append((self.outbox.get(debit.position, debit), state))
        for key, debits in sorted(rows.items()):
            entries = [(debit.entry, state) for debit, state in debits]
            statuses[key], new_charges = charges.convert_budget(statuses[key], entries)
            for (debit, state), charge in zip(debits, new_charges, strict=True):
                if state != "voided":
                    difference = charge.epsilon - debit.entry.cost
                    self._budgets.add_spending(debit.entry, debit.held_at, difference)
                debit.charge = charge
                self._store_charge(debit)

    def _cancel_forfeitures(self) -> None:
        """Keep only voided debits in escrow_voided. A forfeited allowance can exceed the budget."""
        statuses = self._budgets.statuses
        if not any(budget.escrow_voided for budget in statuses.values()):
            return
        for key, budget in list(statuses.items()):
            statuses[key] = replace(budget, escrow_voided=0)
        # A superseded debit has no row.
        query = (
            "SELECT record, state FROM ledger LEFT JOIN debits USING (position)"
            " WHERE state = 'voided' OR (state IS NULL AND instr(record, ?))"
        )
        unsent_ids = self._ledger.list_unsent_ids()
        for record, state in self._store.execute(query, (HoldEntry.__name__.encode(),)):
            entry = decode(record, LedgerRecord).entry
            if isinstance(entry, HoldEntry) and not (state and entry.run_id in unsent_ids):
                key, charge = (entry.dataset, entry.year), Charge(entry.cost)
                statuses[key] = charges.add_charge(statuses[key], charge, entry.is_escrow, voided=1)

    def derive_earlier_charges(self, dataset: str, year: int) -> list[tuple[str, int]]:
        """Return the charge that an upgrade would now give each zcdp debit of 0.1 or 0.2."""
        budget = replace(self._budgets.get_budget(dataset, year), privacy_loss=PrivacyLoss())
        query = (
            "SELECT record, state FROM charges JOIN debits USING (position) JOIN ledger"
            " USING (position) WHERE dataset = ? AND state != 'voided' ORDER BY position"
        )
        items = []
        for row in self._store.execute(query, (dataset,)).fetchall():
            entry = self._decode_debit(*row).entry
            if entry.year == year and charges.needs_conversion(budget.policy, entry):
                charge = charges.derive_charge(budget, entry)
                budget = charges.add_charge(budget, charge, spent=1)
                items.append((entry.run_id, charge.epsilon))
        return items

    def replace_charge(self, run_id: str, epsilon: int) -> None:
        """Change the charge of a zcdp debit of release 0.1 or 0.2, unless it is voided."""
        query = "SELECT position FROM debits JOIN charges USING (position) WHERE run_id = ?"
        if position := self._store.fetch_value(f"{query} AND state != 'voided'", run_id):
            debit = self.outbox.get(position) or self.read_debit(position)
            self._budgets.add_spending(debit.entry, debit.held_at, epsilon - debit.charge.epsilon)
            self.adjust_budget(debit, spent=-1, held=-(not debit.is_settled))
            debit.charge = debit.charge._replace(epsilon=epsilon)
            self.adjust_budget(debit, spent=1, held=not debit.is_settled)
            self._store_charge(debit)

    def _store_charge(self, debit: Debit) -> None:
        if debit.charge != charges.read_charge(debit.entry):
            query = "REPLACE INTO charges VALUES (?, ?, ?)"
            self._store.execute(query, (debit.position, *debit.charge))

    def flush_outbox(self) -> None:
        """Store the outbox. Most debits leave it between two checkpoints, and cost no write."""
        rows = [(key, row.partial, row.sender, row.inputs_id) for key, row in self.outbox.items()]
        self._store.execute("DELETE FROM outbox")
        self._store.execute_many("INSERT INTO outbox VALUES (?, ?, ?, ?)", rows)

    def find_state(self, run_id: str) -> str:
        """Return the DebitState of a run, or "" if it has no debit."""
        return self._store.fetch_value("SELECT state FROM debits WHERE run_id = ?", run_id) or ""

    def find_position(self, run_id: str) -> int:
        """Return the position of a run's debit, or 0 if it has none."""
        return self._store.fetch_value("SELECT position FROM debits WHERE run_id = ?", run_id) or 0

    def read_debit(self, position: int) -> Debit:
        """Return the debit at position, without its partial. It need not be in the outbox."""
        query = "SELECT record, state FROM debits JOIN ledger USING (position) WHERE position = ?"
        return self._decode_debit(*self._store.execute(query, (position,)).fetchone())

    def has_valueless_debit(self) -> bool:
        """Tell whether a debit that a restore has left without a partial awaits its verdict."""
        # A settled one can wait long for its rows, and since the upgrade cannot be refunded.
        debits, is_upgraded = self.outbox.values(), self._ledger.is_upgraded
        return not all(debit.partial or (debit.is_settled and is_upgraded) for debit in debits)

    def list_held_debits(self) -> list[Debit]:
        """Return the debits that await the hub's verdict."""
        return [debit for debit in self.outbox.values() if not debit.is_settled]

    def mark_legacy_records(self) -> None:
        """Note that release 0.1 or 0.2 may have made the originals of the records so far."""
        self._store.set_setting("last_legacy_position", self._ledger.position)

    def needs_settlement_receipt(self, debit: Debit) -> bool:
        """Tell whether the envelope can leave only after the receipt of the debit's settlement."""
        position = self._store.get_setting("last_legacy_position") or self._ledger.upgrade_position
        return not debit.entry.is_escrow and 0 < position < debit.position

    def add_debit(self, entry: HoldEntry, plaintext: bytes | None) -> Debit:
        """Record a held debit, charge its budget, and return it for the caller to add a partial."""
        ledger, execute = self._ledger, self._store.execute
        position = ledger.append_entry(entry)
        row = (position, entry.run_id, entry.dataset, entry.request_id, entry.researcher)
        execute("INSERT INTO debits VALUES (?, ?, ?, ?, ?, ?, 'held')", (*row, entry.is_escrow))
        execute("INSERT INTO plaintexts VALUES (?, ?)", (position, plaintext))
        charge = charges.derive_charge(self._budgets.get_budget(entry.dataset, entry.year), entry)
        debit = Debit(position, ledger.recorded_at, ledger.is_recovering, entry, False, charge)
        self.outbox[position] = debit
        self._store_charge(debit)
        self._count_debit(entry, 1)
        self._budgets.add_spending(entry, ledger.recorded_at, charge.epsilon)
        self.adjust_budget(debit, spent=1, held=1)
        return debit

    def _count_debit(self, entry: HoldEntry, increment: int) -> None:
        self._governance.count_debit(entry, increment)
        if increment > 0 or self._ledger.is_upgraded:
            budget = self._budgets.get_budget(entry.dataset, entry.year)
            budget = replace(budget, debit_count=budget.debit_count + increment)
            self._budgets.statuses[entry.dataset, entry.year] = budget

    def discard_partial(self, debit: Debit) -> None:
        """Drop a debit's envelope, since a lost history may have delivered another or none."""
        debit.partial = b""
        if self._ledger.is_upgraded:
            self.released_partials.mark_missing(debit.position, debit.entry.run_id)

    def keep_partial(self, position: int, partial: ReturnedPartial | None) -> None:
        """Apply one item of KeepPartials."""
        verdict_position = self._ledger.position
        if partial and position < self._ledger.upgrade_position:
            # Otherwise a hub that is restored to the upgrade would get every earlier partial.
            debit = self.read_debit(position)
            if debit.entry.is_escrow and not debit.is_recovered:
                verdict_position = self._ledger.find_settlement(debit.entry.run_id, position)
        self.released_partials.keep_partial(position, partial, verdict_position)

    def settle_debit(self, debit: Debit) -> None:
        """Keep a held debit."""
        debit.is_settled = True
        self._set_state(debit.position, "settled")
        self.adjust_budget(debit, held=-1)

    def void_debit(self, debit: Debit) -> None:
        """Refund a debit in its own year, and erase its value."""
        self._set_state(debit.position, "voided")
        self.released_partials.erase_partial(debit.position)
        self._store.execute("DELETE FROM plaintexts WHERE position = ?", (debit.position,))
        self._budgets.add_spending(debit.entry, debit.held_at, -debit.charge.epsilon)
        self.adjust_budget(debit, spent=-1, held=0 if debit.is_settled else -1, voided=1)
        if debit.is_recovered and debit.entry.is_escrow:
            self._budgets.reduce_forfeiture(debit.entry, debit.charge.epsilon)

    def refund_unsent_envelope(self, position: int) -> str:
        """Void a settled debit, or free the allowance of a voided one. Return its run id."""
        self.refused_senders.pop(position, None)
        debit = self.outbox.pop(position, None) or self.read_debit(position)
        if debit.is_settled:
            self.void_debit(debit)
        else:
            self.adjust_budget(debit, voided=-1)
        return debit.entry.run_id

    def _set_state(self, position: int, state: str) -> None:
        self._store.execute("UPDATE debits SET state = ? WHERE position = ?", (state, position))

    def supersede_debit(self, receipted: HoldEntry) -> None:
        """Remove a held debit of receipted's run that differs from it. The caller adds receipted.

        A backup can hold an uncommitted Hold that the lost history replaced, and the restored group
        commits it. Its value must not be sent, and no receipt may carry it to a later recovery.
        """
        debit = self.outbox.get(self.find_position(receipted.run_id))
        if debit is None or debit.is_settled or debit.entry.has_equal_charge(receipted):
            return
        # Holds of release 0.1, which have no inputs_id, must replay as they first applied.
        if not debit.inputs_id and debit.entry.commitment == receipted.commitment:
            return
        self.void_debit(self.outbox.pop(debit.position))
        self._store.execute("DELETE FROM debits WHERE position = ?", (debit.position,))
        self._count_debit(debit.entry, -1)
        self._ledger.exclude_from_receipts(debit.position)
        self._ledger.append_entry(SupersessionEntry(receipted.run_id))

    def adjust_budget(self, debit: Debit, **multiples: int) -> None:
        """Add multiples of a debit's charge to the totals spent, held and voided of its budget."""
        entry = debit.entry
        budget = self._budgets.get_budget(entry.dataset, entry.year)
        self._budgets.statuses[budget.dataset, budget.year] = charges.add_charge(
            budget, debit.charge, entry.is_escrow, **multiples
        )
        if entry.is_escrow and self._ledger.is_upgraded and "voided" in multiples:
            self._budgets.add_reserve(entry, multiples["voided"] * debit.charge.epsilon)
