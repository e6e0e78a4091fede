"""The bookkeeping of debits. release.py decides when each operation applies."""

import json

from riverbend.migrations.format5.ledger import (
    CommitmentEntry,
    DebitEntry,
    LedgerRecord,
    VerdictEntry,
)
from riverbend.migrations.format5.owner import debits as format5
from riverbend.migrations.format5.owner.debits import _MULTIPLES, Debit, State


class Debits(format5.Debits):
    """The methods that format 5 changed."""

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

    def _transfer_charge(self, run_id: str, takeover: Debit) -> None:
        """Take a reserved debit out of the totals. The new one has no sender, and so no refund."""
        debit = self.find_debit(run_id)
        assert debit and debit.state == "reserved", f"run {run_id} has no reserved debit"
        self._add_charge(debit, 0, 0, -1)
        self._store.execute("UPDATE debits SET is_transferred = 1 WHERE run_id = ?", (run_id,))
        self.refused_senders.pop(debit.position, None)

    def _add_charge(self, debit: Debit, spent: int, held: int, reserved: int) -> None:
        if debit.is_transferred:
            return
        entry = debit.entry
        self._budgets.add_charge(entry, debit.held_at, spent, held, reserved)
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
            self._add_charge(debit, *changes)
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
