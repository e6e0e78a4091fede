"""What a hospital keeps of each debited run beside its ledger: the run, its partial and closure.

A partial counts only for a debit with its commitment, since an adopted ledger may have another.
"""

import json
from dataclasses import dataclass
from typing import NamedTuple

from riverbend.migrations.format5.ledger import DebitEntry
from riverbend.migrations.format5.store import Store
from riverbend.protocol.encoding import Signed, decode, encode

_SELECT_DRAWS = (
    "SELECT run_id, position, request_id, dataset, epsilon, state, was_settled"
    " FROM partials CROSS JOIN debits USING (run_id, commitment)"
    " WHERE question = ? AND NOT is_transferred"
)


class StoredDraw(NamedTuple):
    """A debit that has paid for a draw, and whose values the hospital still has."""

    run_id: str
    position: int
    request_id: str
    dataset: str
    epsilon: int
    state: str
    was_settled: bool


@dataclass
class RunRecords:
    """A run is incomplete from a verdict until the hub's record of it has been stored."""

    _store: Store

    def store_partial(
        self,
        debit: DebitEntry,
        run: Signed | None,
        partial: bytes,
        plaintext: bytes = b"",
        question: bytes = b"",
    ) -> None:
        """Replace what is stored for debit. Empty bytes stand for what is not known.

        Only a debit with a question can be reused; see reuse.py.
        """
        key = (debit.run_id, debit.commitment, question or None, debit.epsilon)
        row = (*key, run and encode(run), plaintext, partial)
        self._store.execute("REPLACE INTO partials VALUES (?, ?, ?, ?, ?, ?, ?)", row)

    def list_equal_draws(self, question: bytes, epsilon: int, limit: int) -> list[StoredDraw]:
        """Return the newest draws of question that have epsilon."""
        query = f"{_SELECT_DRAWS} AND epsilon = ? ORDER BY partials.rowid DESC LIMIT ?"
        return list(map(StoredDraw._make, self._store.execute(query, (question, epsilon, limit))))

    def find_draw(self, question: bytes, run_id: str) -> StoredDraw | None:
        """Return the draw of a run, if it has one of question."""
        row = self._store.execute(f"{_SELECT_DRAWS} AND run_id = ?", (question, run_id)).fetchone()
        return StoredDraw._make(row) if row else None

    def erase_question(self, run_id: str) -> None:
        """Keep the draw of a run from being found, since another debit now has the same one."""
        self._store.execute("UPDATE partials SET question = NULL WHERE run_id = ?", (run_id,))

    def erase_values(self, run_id: str) -> None:
        """Keep only the signed run of a refunded debit."""
        query = "UPDATE partials SET question = NULL, plaintext = x'', partial = x''"
        self._store.execute(f"{query} WHERE run_id = ?", (run_id,))

    def erase_values_without_debit(self) -> None:
        """Delete what is stored for the debits that an adoption has discarded."""
        self._store.execute(
            "DELETE FROM partials WHERE NOT EXISTS (SELECT 1 FROM debits"
            " WHERE (run_id, commitment) = (partials.run_id, partials.commitment))"
        )

    def _find_column(self, debit: DebitEntry, column: str) -> bytes:
        query = f"SELECT {column} FROM partials WHERE run_id = ? AND commitment = ?"
        return self._store.fetch_value(query, debit.run_id, debit.commitment) or b""

    def find_partial(self, debit: DebitEntry) -> bytes:
        """Return the encoded, signed partial of debit, or no bytes."""
        return self._find_column(debit, "partial")

    def find_question(self, debit: DebitEntry) -> bytes:
        """Return the question under which the draw of debit is stored, or no bytes."""
        return self._find_column(debit, "question")

    def summarize_runs(self, run_ids: list[str]) -> dict[str, tuple[bool, Signed | None]]:
        """Return for each debited run whether its run and partial are stored, and its closure."""
        rows = self._store.execute(
            "SELECT run_id, length(run) AND length(partial), closure FROM json_each(?)"
            " CROSS JOIN debits ON run_id = value LEFT JOIN partials USING (run_id, commitment)"
            " LEFT JOIN closures USING (run_id)",
            (json.dumps(run_ids),),
        )
        return {
            run_id: (bool(is_stored), closure and decode(closure, Signed))
            for run_id, is_stored, closure in rows
        }

    def has_partial(self, debit: DebitEntry) -> bool:
        """Tell whether the partial of debit is stored, without reading it."""
        return bool(self._find_column(debit, "length(partial)"))

    def find_plaintext(self, debit: DebitEntry) -> bytes:
        """Return the salt and values of debit, or no bytes."""
        return self._find_column(debit, "plaintext")

    def store_closures(self, closures: dict[str, Signed], ledger_position: int) -> None:
        """Replace the closures of some runs, by run id."""
        rows = [(run_id, ledger_position, encode(item)) for run_id, item in closures.items()]
        self._store.execute_many("REPLACE INTO closures VALUES (?, ?, ?)", rows)

    def find_closure(self, run_id: str) -> Signed | None:
        """Return the stored closure of a run."""
        encoded = self._store.fetch_value("SELECT closure FROM closures WHERE run_id = ?", run_id)
        return decode(encoded, Signed) if encoded else None

    def mark_incomplete(self, run_ids: list[str], verdict_position: int) -> None:
        """Note that the hub's records of some runs are to be fetched."""
        rows = [(run_id, verdict_position) for run_id in run_ids]
        self._store.execute_many("REPLACE INTO incomplete_runs VALUES (?, ?)", rows)

    def mark_complete(self, run_ids: list[str]) -> None:
        """Undo mark_incomplete."""
        query = "DELETE FROM incomplete_runs WHERE run_id IN (SELECT value FROM json_each(?))"
        self._store.execute(query, (json.dumps(run_ids),))
