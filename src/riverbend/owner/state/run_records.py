"""What a hospital keeps of each debited run beside its ledger: the run, its partial and closure.

A partial counts only for a debit with its commitment, since an adopted ledger may have another.
"""

import json
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from riverbend.node.store import Store
from riverbend.owner.state.commands import RunTerms
from riverbend.owner.state.stored_documents import StoredDocuments, unpack_plaintext
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.encoding import Signed
from riverbend.protocol.ledger import DebitEntry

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

    def __post_init__(self) -> None:
        self._documents = StoredDocuments(self._store)

    def store_partial(
        self,
        debit: DebitEntry,
        run: Signed | None,
        partial: bytes,
        plaintext: bytes = b"",
        question: bytes = b"",
        envelope_key: bytes = b"",
    ) -> None:
        """Replace what is stored for debit. Empty bytes stand for what is not known.

        Only a debit with a question can be reused; see reuse.py.
        """
        key = (debit.run_id, debit.commitment, question or None, debit.epsilon)
        packed_run = run and self._documents.pack_document(run)
        row = (*key, packed_run, *self._documents.pack_partial(partial, plaintext, envelope_key))
        self._store.execute("REPLACE INTO partials VALUES (?, ?, ?, ?, ?, ?, ?)", row)

    def iterate_draws(self, question: bytes) -> Iterator[StoredDraw]:
        """Yield the draws of question by descending epsilon, and then oldest first."""
        query = f"{_SELECT_DRAWS} ORDER BY epsilon DESC, partials.rowid"
        return map(StoredDraw._make, self._store.execute(query, (question,)))

    def list_equal_draws(self, question: bytes, epsilon: int, limit: int) -> list[StoredDraw]:
        """Return the newest draws of question that have epsilon."""
        query = f"{_SELECT_DRAWS} AND epsilon = ? ORDER BY partials.rowid DESC LIMIT ?"
        return list(map(StoredDraw._make, self._store.execute(query, (question, epsilon, limit))))

    def list_larger_reserves(self, question: bytes, run: RunTerms, limit: int) -> list[StoredDraw]:
        """Return the reserved draws of run's request and researcher that exceed its new epsilon."""
        query = (
            f"{_SELECT_DRAWS} AND epsilon > ? AND state = 'reserved'"
            " AND (request_id, researcher) = (?, ?) ORDER BY epsilon, partials.rowid LIMIT ?"
        )
        parameters = (question, run.get_new_epsilon(), run.request_id, run.researcher, limit)
        return list(map(StoredDraw._make, self._store.execute(query, parameters)))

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
        return self._documents.unpack_partial(self._find_column(debit, "partial"))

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
            run_id: (bool(is_stored), closure and self._documents.unpack_document(closure))
            for run_id, is_stored, closure in rows
        }

    def find_unclosed_commitments(self, run_ids: list[str]) -> dict[str, bytes]:
        """Return the commitment of each of the runs that is settled and has no stored closure."""
        query = (
            "SELECT run_id, commitment FROM json_each(?) CROSS JOIN debits ON run_id = value"
            " WHERE state = 'settled' AND length(commitment)"
            " AND NOT EXISTS (SELECT 1 FROM closures WHERE run_id = debits.run_id)"
        )
        return dict(self._store.execute(query, (json.dumps(run_ids),)))

    def has_partial(self, debit: DebitEntry) -> bool:
        """Tell whether the partial of debit is stored, without reading it."""
        return bool(self._find_column(debit, "length(partial)"))

    def has_signed_run(self, debit: DebitEntry) -> bool:
        """Tell whether the signed run of debit is stored, without reading it."""
        return bool(self._find_column(debit, "length(run)"))

    def lacks_any_partial(self, run_ids: list[str]) -> bool:
        """Tell whether one of the runs has an unrefunded debit whose partial is not stored."""
        query = (
            "SELECT 1 FROM json_each(?) CROSS JOIN debits ON run_id = value"
            " WHERE state != 'refunded' AND NOT EXISTS ("
            "SELECT 1 FROM partials WHERE run_id = debits.run_id AND length(partial)"
            " AND commitment = debits.commitment)"
        )
        return bool(self._store.fetch_value(query, json.dumps(run_ids)))

    def find_plaintext(self, debit: DebitEntry) -> bytes:
        """Return the salt and values of debit, or no bytes."""
        return unpack_plaintext(*(self._find_column(debit, n) for n in ("plaintext", "partial")))

    def store_closures(self, closures: dict[str, Signed], ledger_position: int) -> None:
        """Replace the closures of some runs, by run id."""
        pack_document = self._documents.pack_document
        rows = [(run_id, ledger_position, pack_document(item)) for run_id, item in closures.items()]
        self._store.execute_many("REPLACE INTO closures VALUES (?, ?, ?)", rows)

    def find_closure(self, run_id: str) -> Signed | None:
        """Return the stored closure of a run."""
        encoded = self._store.fetch_value("SELECT closure FROM closures WHERE run_id = ?", run_id)
        return self._documents.unpack_document(encoded) if encoded else None

    def find_record(self, debit: DebitEntry, with_partial: bool) -> RunRecord | None:
        """Return what is stored for debit, if that includes its signed run."""
        run, partial = self._find_column(debit, "run"), with_partial and self.find_partial(debit)
        closure, partials = self.find_closure(debit.run_id), [partial] if partial else []
        fields = (closure, partials, debit.publication_id, debit.charge)
        return RunRecord(self._documents.unpack_document(run), *fields) if run else None

    def list_changes(self, ledger_position: int) -> list[tuple[int, int]]:
        """Return, in order, the last change and the position of each debit that changed since."""
        rows = self._store.execute(
            "SELECT max(debits.position, verdict_position, ifnull(closures.position, 0))"
            " AS changed, debits.position FROM debits LEFT JOIN closures USING (run_id)"
            " WHERE changed >= ? ORDER BY 1, 2",
            (ledger_position,),
        )
        return list(rows)

    def mark_incomplete(self, run_ids: list[str], verdict_position: int) -> None:
        """Note that the hub's records of some runs are to be fetched."""
        rows = [(run_id, verdict_position) for run_id in run_ids]
        self._store.execute_many("REPLACE INTO incomplete_runs VALUES (?, ?)", rows)

    def mark_complete(self, run_ids: list[str]) -> None:
        """Undo mark_incomplete."""
        query = "DELETE FROM incomplete_runs WHERE run_id IN (SELECT value FROM json_each(?))"
        self._store.execute(query, (json.dumps(run_ids),))

    def list_incomplete_ids(self, after_position: int) -> list[str]:
        """Return the incomplete runs whose verdict follows a position."""
        query = "SELECT run_id FROM incomplete_runs WHERE verdict_position > ?"
        return [run_id for (run_id,) in self._store.execute(query, (after_position,))]
