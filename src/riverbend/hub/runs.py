"""The life cycle of runs. An owner's first answer is final, and a closed run takes no claim."""

import collections
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from riverbend.node.store import Store
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import (
    FINAL_RUN_STATES,
    RESTORED_REASON,
    Answer,
    Outcome,
    RunState,
    RunStatus,
)

# An answer's id is its run's sequence times _ANSWER_STRIDE plus the owner's index in the run, which
# keeps a run's answers adjacent and inserts near the end of the table.
TABLES = """
CREATE TABLE runs (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, researcher TEXT, request_id TEXT,
    fingerprint BLOB, admitted_at INTEGER, state TEXT, document BLOB
);
CREATE INDEX runs_by_researcher ON runs (researcher, sequence);
CREATE INDEX running_runs ON runs (sequence) WHERE state = 'running';
CREATE TABLE answers (id INTEGER PRIMARY KEY, state TEXT, partial BLOB);
"""
_ANSWER_STRIDE = 1024
_PENDING, _ACCEPTED, _DELIVERED = "pending", "accepted", "delivered"
# An accepted strict claim whose partial can never arrive. It may have left, so it stays charged.
_LOST = "lost"
_CHARGED_STATES = (_ACCEPTED, _DELIVERED, _LOST)


@dataclass(slots=True)
class Run:
    """A run without its partials. answers is parallel to document.datasets."""

    sequence: int
    id: str
    signed: Signed
    document: RunDocument
    admitted_at: int
    state: RunState
    owner_indexes: dict[str, int]
    answers: list[str]
    pending_count: int


def _create_run(
    sequence: int, run_id: str, signed: Signed, document: RunDocument, admitted_at: int
) -> Run:
    indexes = {get_owner(dataset): index for index, dataset in enumerate(document.datasets)}
    answers = [_PENDING] * len(document.datasets)
    return Run(
        sequence, run_id, signed, document, admitted_at, "running", indexes, answers, len(answers)
    )


class RunTable:
    """All runs. Running ones are also held in memory, and every change is written through."""

    def __init__(self, store: Store, on_change: Callable[[Run], None]) -> None:
        self._store = store
        self._on_change = on_change
        self.running: dict[str, Run] = {}
        # The runs that await each owner's answer, by id, in order of sequence.
        self.inboxes: dict[str, dict[str, Run]] = collections.defaultdict(dict)
        self.running_counts: collections.Counter[str] = collections.Counter()
        rows = store.execute("SELECT id FROM runs WHERE state = 'running' ORDER BY sequence")
        for (run_id,) in rows.fetchall():
            if run := self.find_run(run_id):
                self._index_run(run)

    def find_run(self, run_id: str) -> Run | None:
        """Return a run in any state."""
        if run := self.running.get(run_id):
            return run
        row = self._store.execute(
            "SELECT sequence, document, admitted_at, state FROM runs WHERE id = ?", (run_id,)
        ).fetchone()
        if row is None:
            return None
        signed = decode(row[1], Signed)
        run = _create_run(row[0], run_id, signed, decode(signed.payload, RunDocument), row[2])
        run.state = row[3]
        for index, state in self._read_answers(run, "state"):
            run.answers[index] = str(state)
            run.pending_count -= 1
        return run

    def get_status(self, run: Run) -> RunStatus:
        """Return what the researcher may see. Only accepted partials are ever stored."""
        partials: list[bytes | None] = []
        if run.state != "running":
            partials = [partial for _, partial in self._read_answers(run, "partial")]
        return RunStatus(run.state, run.signed, run.admitted_at, list(run.answers), partials)

    def add_run(
        self,
        run_id: str,
        signed: Signed,
        document: RunDocument,
        admitted_at: int,
        exclusions: Mapping[str, str],
    ) -> Run:
        """Open a run. exclusions gives the reason for each owner that is excluded at once."""
        row = (run_id, document.researcher, document.request_id, document.compute_fingerprint())
        sequence = self._store.execute(
            "INSERT INTO runs VALUES (NULL, ?, ?, ?, ?, ?, 'running', ?)",
            (*row, admitted_at, encode(signed)),
        ).lastrowid
        assert sequence is not None
        run = _create_run(sequence, run_id, signed, document, admitted_at)
        self._index_run(run)
        self._on_change(run)
        for owner, reason in exclusions.items():
            if owner in run.owner_indexes:
                self._record_answer(run, owner, reason, None)
        return run

    def apply_answer(self, owner: str, answer: Answer) -> Outcome:
        """Record an owner's claim, decline or delivery, and return the verdict on its first."""
        run = self.find_run(answer.run_id)
        if run is None or owner not in run.owner_indexes:
            return Outcome.UNKNOWN_RUN
        index = run.owner_indexes[owner]
        if run.answers[index] == _PENDING:
            if answer.decline_reason:
                is_reserved = answer.decline_reason in (_PENDING, *_CHARGED_STATES)
                state, partial = "declined" if is_reserved else answer.decline_reason, None
            else:
                state, partial = _DELIVERED if answer.partial else _ACCEPTED, answer.partial or None
            self._record_answer(run, owner, state, partial)
        elif run.answers[index] == _ACCEPTED and answer.partial:
            self._record_answer(run, owner, _DELIVERED, answer.partial)
        elif run.answers[index] == _ACCEPTED and answer.decline_reason == RESTORED_REASON:
            self._record_answer(run, owner, _LOST, None)
        return Outcome.ACCEPTED if run.answers[index] in _CHARGED_STATES else Outcome.REFUSED

    def exclude_owner(self, owner: str, reason: str) -> None:
        """Stop waiting for an owner that has left the network."""
        rows = self._store.execute("SELECT id FROM runs WHERE state IN ('running', 'delivering')")
        for (run_id,) in rows.fetchall():
            run = self.find_run(run_id)
            if run and owner in run.owner_indexes:
                answer = run.answers[run.owner_indexes[owner]]
                if answer in (_PENDING, _ACCEPTED):
                    self._record_answer(run, owner, reason if answer == _PENDING else _LOST, None)

    def close_run(self, run_id: str) -> None:
        """Exclude every owner that has not answered."""
        if run := self.running.get(run_id):
            for owner, index in run.owner_indexes.items():
                if run.answers[index] == _PENDING:
                    self._record_answer(run, owner, "deadline", None)

    def _index_run(self, run: Run) -> None:
        self.running[run.id] = run
        self.running_counts[run.document.researcher] += 1
        for owner, index in run.owner_indexes.items():
            if run.answers[index] == _PENDING:
                self.inboxes[owner][run.id] = run

    def _read_answers(self, run: Run, column: str) -> list[tuple[int, bytes | None]]:
        first_id = run.sequence * _ANSWER_STRIDE
        return self._store.execute(
            f"SELECT id - ?1, {column} FROM answers WHERE id BETWEEN ?1 AND ?2 ORDER BY id",
            (first_id, first_id + _ANSWER_STRIDE - 1),
        ).fetchall()

    def _record_answer(self, run: Run, owner: str, state: str, partial: bytes | None) -> None:
        assert run.state not in FINAL_RUN_STATES
        index = run.owner_indexes[owner]
        if run.answers[index] == _PENDING:
            run.pending_count -= 1
            del self.inboxes[owner][run.id]
        run.answers[index] = state
        self._store.execute(
            "INSERT OR REPLACE INTO answers VALUES (?, ?, ?)",
            (run.sequence * _ANSWER_STRIDE + index, state, partial),
        )
        if run.pending_count == 0:
            self._update_closed_run(run)

    def _update_closed_run(self, run: Run) -> None:
        if self.running.pop(run.id, None):
            self.running_counts[run.document.researcher] -= 1
        delivered_count = run.answers.count(_DELIVERED)
        if _ACCEPTED in run.answers:
            run.state = "delivering"
        elif delivered_count == len(run.answers):
            run.state = "complete"
        else:
            run.state = "incomplete" if delivered_count else "failed"
        self._store.execute(
            "UPDATE runs SET state = ? WHERE sequence = ?", (run.state, run.sequence)
        )
        self._on_change(run)
