"""The bookkeeping of debits. release.py decides when each operation applies.

A sender is a random id of one replica process. While a debit names one, no other process may send
its envelope, so that process alone can tell whether the envelope has left. An early debit has no
sender until it has a partial.
"""

import json
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec.structs import replace

from riverbend.node.store import Store
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.ledger import Ledger
from riverbend.owner.state.run_records import RunRecords
from riverbend.protocol.encoding import decode
from riverbend.protocol.ledger import (
    CommitmentEntry,
    DebitEntry,
    LedgerRecord,
    LostRunsEntry,
    LostVerdictsEntry,
    VerdictEntry,
)

State = Literal["held", "settled", "reserved", "refunded"]
Event = Literal["accepted", "not_accepted", "excluded", "never_sent"]

# Any other event leaves the state as it is. No event charges a debit on a guess.
TRANSITIONS: dict[tuple[State, Event], State] = {
    # The hub has committed the partial, or a closure lists it.
    ("held", "accepted"): "settled",
    ("reserved", "accepted"): "settled",
    # The hub refused the claim or has no verdict. It may still have the envelope.
    ("held", "not_accepted"): "reserved",
    # A closure omits the partial. If it was accepted, the hub has lost that acceptance.
    ("held", "excluded"): "reserved",
    ("settled", "excluded"): "reserved",
    # The only process that could send the envelope never did, so nothing was disclosed.
    ("reserved", "never_sent"): "refunded",
}


class _Multiples(NamedTuple):
    spent: int = 0
    held: int = 0
    reserved: int = 0


# The totals of its budget that a debit counts in. Only a refund frees any of the budget.
_MULTIPLES: dict[State, _Multiples] = {
    "held": _Multiples(spent=1, held=1),
    "settled": _Multiples(spent=1),
    "reserved": _Multiples(reserved=1),
    "refunded": _Multiples(),
}
ANY_SENDER, NO_SENDER = b"", b"none"
# The setting with the ledger's position at the conversion to format 5.
CONVERTED_POSITION_SETTING = "converted_position"
# Keeps an entry that lists runs far below the size of a receipt.
_MAX_LISTED_RUN_COUNT = 1000


@dataclass(slots=True)
class Debit:
    """partial and question are empty if a restore has lost them, and outside the outbox."""

    position: int
    held_at: int
    # With the commitment of its CommitmentEntry, if it has one.
    entry: DebitEntry
    state: State
    partial: bytes = b""
    sender: bytes = ANY_SENDER
    question: bytes = b""
    # Whether a later debit has taken over its draw and its charge.
    is_transferred: bool = False
    # That of its CommitmentEntry, or 0.
    commitment_position: int = 0


def get_lost_verdict_key(run_id: str) -> str:
    """Return the key in Ledger.values that marks a debit whose acceptance the hub may have lost."""
    return f"lost_verdict/{run_id}"


def _decode_debit(
    encoded: bytes, state: State, is_transferred: int, commitment: bytes, commitment_position: int
) -> Debit:
    record = decode(encoded, LedgerRecord)
    assert isinstance(record.entry, DebitEntry)
    entry = replace(record.entry, commitment=commitment)
    debit = Debit(record.position, record.recorded_at, entry, state)
    debit.is_transferred, debit.commitment_position = bool(is_transferred), commitment_position
    return debit


class Debits:
    """Every debit ever made. A run id is never forgotten, so no run is noised twice."""

    def __init__(
        self, store: Store, ledger: Ledger, governance: Governance, budgets: Budgets
    ) -> None:
        self._store = store
        self._ledger = ledger
        self._governance = governance
        self._budgets = budgets
        self.run_records = RunRecords(store)
        # The sender of each reserved debit whose envelope may never have left, by position.
        self.refused_senders: dict[int, bytes] = store.open_table("refused_envelopes", bytes)
        # The debits that await the hub's verdict, by position. Every held debit does.
        self.outbox: dict[int, Debit] = {}
        self.outbox_by_run_id: dict[str, Debit] = {}
        for position, sender in store.execute("SELECT * FROM outbox ORDER BY 1").fetchall():
            self.add_to_outbox(self.read_debit(position)).sender = sender

    def apply_record(self, record: LedgerRecord) -> None:
        """Apply record, if it concerns debits."""
        match entry := record.entry:
            case DebitEntry():
                row = (entry.run_id, entry.dataset, entry.request_id, entry.researcher)
                query = "INSERT INTO debits VALUES (?, ?, ?, ?, ?, 'held', 0, 0, 0, ?, 0)"
                self._store.execute(query, (record.position, *row, entry.commitment))
                debit = Debit(record.position, record.recorded_at, entry, "held")
                self.outbox[record.position] = self.outbox_by_run_id[entry.run_id] = debit
                self._governance.count_debit(entry)
                self._budgets.count_debit(entry)
                self._add_charge(debit, *_MULTIPLES["held"])
                self._budgets.mark_changed(entry.dataset, record.position)
                if source_id := entry.options.reserved_run_id:
                    self.run_records.erase_question(source_id)
                    # In a history that repeats the debit, that run id may have another value.
                    if not record.is_recovered:
                        self._transfer_charge(source_id, debit)
            case CommitmentEntry():
                self._set_commitment(entry, record.position)
            case VerdictEntry():
                self._set_states(entry.settled, "settled", record.position)
                self._set_states(entry.reserved, "reserved", record.position)
                self._set_states(entry.refunded, "refunded", record.position)
                for run_id in entry.refunded:
                    self.run_records.erase_values(run_id)
            case LostRunsEntry():
                self._ledger.values.update({f"lost_run/{key}": 1 for key in entry.run_ids})
            case LostVerdictsEntry():
                for debit in self.find_debits(entry.run_ids):
                    self._mark_verdict_lost(debit)
                    self._budgets.mark_changed(debit.entry.dataset, record.position)

    def is_unresolved(self, debit: Debit) -> bool:
        """Tell whether debit is reserved although a researcher may have read its partial."""
        return debit.state == "reserved" and self._is_verdict_lost(debit)

    def may_be_in_closure(self, debit: Debit) -> bool:
        """Return False if the envelope of debit was refused, or has never existed."""
        if debit.state != "reserved":
            return debit.sender != NO_SENDER
        # Format 4 did not record whether a reserve followed a refusal or an interruption.
        is_converted = debit.position <= self._store.get_setting(CONVERTED_POSITION_SETTING)
        return is_converted or self._is_verdict_lost(debit)

    def _is_verdict_lost(self, debit: Debit) -> bool:
        return get_lost_verdict_key(debit.entry.run_id) in self._ledger.values

    def _mark_verdict_lost(self, debit: Debit) -> None:
        """Note that a lost history of the hub may have accepted the partial of debit."""
        if not self._is_verdict_lost(debit):
            self._ledger.values[get_lost_verdict_key(debit.entry.run_id)] = 1
            if debit.state == "reserved" and not debit.is_transferred:
                self._budgets.add_unresolved_charge(debit.entry, 1)

    def append_run_ids(
        self, entry_type: type[LostRunsEntry | LostVerdictsEntry], run_ids: list[str]
    ) -> None:
        """Append as many entries of entry_type as run_ids need."""
        for index in range(0, len(run_ids), _MAX_LISTED_RUN_COUNT):
            self._ledger.append_entry(entry_type(run_ids[index : index + _MAX_LISTED_RUN_COUNT]))

    def may_have_lost_debit(self, run_id: str) -> bool:
        """Tell whether a LostRunsEntry lists a run."""
        return f"lost_run/{run_id}" in self._ledger.values

    def _set_commitment(self, entry: CommitmentEntry, position: int) -> None:
        debit = self.find_debit(entry.run_id)
        assert debit and not debit.entry.commitment, f"run {entry.run_id} has no early debit"
        debit.entry = replace(debit.entry, commitment=entry.commitment)
        debit.commitment_position = position
        query = "UPDATE debits SET commitment = ?, commitment_position = ? WHERE position = ?"
        self._store.execute(query, (entry.commitment, position, debit.position))

    def _transfer_charge(self, run_id: str, takeover: Debit) -> None:
        """Take a reserved debit out of the totals. The new one has no sender, and so no refund."""
        debit = self.find_debit(run_id)
        assert debit and debit.state == "reserved", f"run {run_id} has no reserved debit"
        if self._is_verdict_lost(debit):
            self._mark_verdict_lost(takeover)
        self._add_charge(debit, 0, 0, -1)
        self._store.execute("UPDATE debits SET is_transferred = 1 WHERE run_id = ?", (run_id,))
        self.refused_senders.pop(debit.position, None)

    def _add_charge(self, debit: Debit, spent: int, held: int, reserved: int) -> None:
        if debit.is_transferred:
            return
        entry = debit.entry
        self._budgets.add_charge(entry, debit.held_at, spent, held, reserved)
        if reserved and self._is_verdict_lost(debit):
            self._budgets.add_unresolved_charge(entry, reserved)
        if self._governance.requests[entry.request_id, entry.dataset].is_library:
            self._budgets.add_library_charge(entry, spent, reserved)

    def _set_states(self, run_ids: list[str], state: State, verdict_position: int) -> None:
        if not run_ids:
            return
        for run_id in dict.fromkeys(run_ids):
            debit = self.find_debit(run_id)
            assert debit and debit.state != "refunded", f"run {run_id} has no debit to make {state}"
            old, new = _MULTIPLES[debit.state], _MULTIPLES[state]
            changes = (new.spent - old.spent, new.held - old.held, new.reserved - old.reserved)
            if (debit.state, state) == ("settled", "reserved"):
                self._mark_verdict_lost(debit)
            self._add_charge(debit, *changes)
            if state != "reserved":
                self._ledger.values.pop(get_lost_verdict_key(run_id), None)
            if (new.spent, new.reserved) != (old.spent, old.reserved):
                self._budgets.mark_changed(debit.entry.dataset, verdict_position)
            self.remove_from_outbox(debit)
            self.refused_senders.pop(debit.position, None)
        self._store.execute(
            "UPDATE debits SET state = ?1, verdict_position = ?2, was_settled = was_settled"
            " OR ?1 = 'settled' WHERE run_id IN (SELECT value FROM json_each(?3))",
            (state, verdict_position, json.dumps(run_ids)),
        )
        self.run_records.mark_incomplete(run_ids, verdict_position)

    def add_to_outbox(self, debit: Debit) -> Debit:
        """Load the partial of debit, let it await a verdict, and return it."""
        assert debit.state != "refunded"
        debit.partial = self.run_records.find_partial(debit.entry)
        debit.question = self.run_records.find_question(debit.entry)
        self.outbox[debit.position] = self.outbox_by_run_id[debit.entry.run_id] = debit
        self.refused_senders.pop(debit.position, None)
        return debit

    def remove_from_outbox(self, debit: Debit) -> None:
        """Undo add_to_outbox, if debit is in the outbox."""
        if self.outbox.pop(debit.position, None):
            del self.outbox_by_run_id[debit.entry.run_id]

    def find_early_debit(self, run_id: str) -> Debit | None:
        """Return the debit of a run if it is in the outbox and has no commitment yet."""
        debit = self.outbox_by_run_id.get(run_id)
        return debit if debit and not debit.entry.commitment else None

    def flush_outbox(self) -> None:
        """Store the outbox. Most debits leave it between two checkpoints, and cost no write."""
        rows = [(position, debit.sender) for position, debit in self.outbox.items()]
        self._store.execute("DELETE FROM outbox")
        self._store.execute_many("INSERT INTO outbox VALUES (?, ?)", rows)

    def find_debit(self, run_id: str) -> Debit | None:
        """Return the debit of a run, if it has one."""
        if debit := self.outbox_by_run_id.get(run_id):
            return debit
        return next(iter(self._select_debits("run_id = ?", run_id)), None)

    def find_debits(self, run_ids: list[str]) -> list[Debit]:
        """Return the debits that the runs have, by position."""
        condition = "run_id IN (SELECT value FROM json_each(?)) ORDER BY +position"
        return self._select_debits(condition, json.dumps(run_ids))

    def list_recent_requests(self, debit_count: int) -> list[tuple[str, str]]:
        """Return each (request id, dataset) of the last debit_count debits, the newest first."""
        query = "SELECT request_id, dataset FROM debits ORDER BY position DESC LIMIT ?"
        return list(dict.fromkeys(self._store.execute(query, (debit_count,))))

    def read_debit(self, position: int) -> Debit:
        """Return the debit at position."""
        return self.outbox.get(position) or self._select_debits("position = ?", position)[0]

    def _select_debits(self, condition: str, parameter: str | int) -> list[Debit]:
        rows = self._store.execute(
            "SELECT position, record, state, is_transferred, commitment, commitment_position"
            f" FROM debits CROSS JOIN ledger USING (position) WHERE {condition}",
            (parameter,),
        )
        return [self.outbox.get(position) or _decode_debit(*row) for position, *row in rows]
