"""The life cycle of runs. An owner's first answer is final, and a closed run takes no claim."""

import collections
import functools
import itertools
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

import msgspec

from riverbend.hub.commands import AdmitRun
from riverbend.node.counts import decrement_count
from riverbend.node.store import Store
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.protocol.hub_calls import (
    FINAL_RUN_STATES,
    RESTORED_REASON,
    Answer,
    Outcome,
    RunState,
    RunStatus,
)

# Every table grows at its end, so a burst writes each page once. answers is in order of arrival.
# A closed run lists its rows in closed_runs, and a running run's are found by a scan at start-up.
TABLES = """
CREATE TABLE runs (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, researcher TEXT, request_id TEXT,
    fingerprint BLOB, admitted_at INTEGER, waited_milliseconds INTEGER, document BLOB
);
CREATE INDEX runs_by_researcher ON runs (researcher, sequence);
CREATE TABLE unfinished_runs (sequence INTEGER PRIMARY KEY, first_answer_id INTEGER);
CREATE TABLE closed_runs (sequence INTEGER PRIMARY KEY, state TEXT, answers BLOB);
CREATE TABLE answers (
    id INTEGER PRIMARY KEY, run INTEGER, owner_index INTEGER, state TEXT, partial BLOB
);
"""
_SELECT_RUNS = (
    "SELECT sequence, id, document, admitted_at, waited_milliseconds, state, answers"
    " FROM runs LEFT JOIN closed_runs USING (sequence)"
)
_PENDING, _ACCEPTED, _DELIVERED = "pending", "accepted", "delivered"
# An accepted strict claim whose partial can never arrive. It may have left, so it stays charged.
_LOST = "lost"
_CHARGED_STATES = (_ACCEPTED, _DELIVERED, _LOST)
# All runs share one string for each owner, whose hash is then computed once.
_get_cached_owner = functools.lru_cache(maxsize=4096)(get_owner)


@dataclass(slots=True)
class Run:
    """A run without its partials. answers and answer_ids are parallel to document.datasets."""

    sequence: int
    id: str
    signed: Signed
    document: RunDocument
    admitted_at: int
    # The part of the deadline that had passed at admission.
    waited_milliseconds: int
    state: RunState
    owner_indexes: dict[str, int]
    answers: list[str]
    # The row of each owner's latest answer, or 0.
    answer_ids: list[int]
    pending_count: int


def _create_run(sequence: int, run_id: str, admission: AdmitRun, document: RunDocument) -> Run:
    count = len(document.datasets)
    return Run(
        sequence=sequence,
        id=run_id,
        signed=admission.run,
        document=document,
        admitted_at=admission.admitted_at,
        waited_milliseconds=admission.waited_milliseconds,
        state="running",
        owner_indexes=dict(zip(map(_get_cached_owner, document.datasets), itertools.count())),
        answers=[_PENDING] * count,
        answer_ids=[0] * count,
        pending_count=count,
    )


def _decode_run(row: tuple[int, str, bytes, int, int, RunState | None, bytes]) -> Run:
    """Return the run in a row of _SELECT_RUNS. A running one lacks its answers."""
    sequence, run_id, encoded, admitted_at, waited_milliseconds, state, answers = row
    admission = AdmitRun(decode(encoded, Signed), admitted_at, waited_milliseconds)
    run = _create_run(sequence, run_id, admission, decode(admission.run.payload, RunDocument))
    if state:
        run.state, run.pending_count = state, 0
        run.answers, run.answer_ids = decode_union(answers, tuple[list[str], list[int]])
    return run


class RunTable:
    """All runs. Unfinished ones are also held in memory, and every command is written through."""

    def __init__(self, store: Store, on_change: Callable[[Run], None]) -> None:
        self._store = store
        self._on_change = on_change
        self.running: dict[str, Run] = {}
        # The runs that await each owner's answer, by id, in order of sequence.
        self.inboxes: dict[str, dict[str, Run]] = collections.defaultdict(dict)
        self.running_counts: collections.Counter[str] = collections.Counter()
        # The running and the delivering runs.
        self._unfinished: dict[str, Run] = {}
        self._unwritten_answers: list[tuple[int, int, int, str, bytes | None]] = []
        self._last_answer_id: int = store.execute("SELECT MAX(id) FROM answers").fetchone()[0] or 0
        self._load_unfinished_runs()

    def _load_unfinished_runs(self) -> None:
        query = f"{_SELECT_RUNS} WHERE sequence IN (SELECT sequence FROM unfinished_runs)"
        runs = map(_decode_run, self._store.execute(f"{query} ORDER BY sequence"))
        self._unfinished = {run.id: run for run in runs}
        running = {run.sequence: run for run in self._unfinished.values() if run.state == "running"}
        for answer_id, sequence, index, state in self._store.execute(
            "SELECT id, run, owner_index, state FROM answers"
            " WHERE id >= (SELECT first_answer_id FROM unfinished_runs WHERE sequence = ?)"
            " AND run IN (SELECT sequence FROM unfinished_runs) ORDER BY id",
            (min(running, default=0),),
        ):
            if run := running.get(sequence):
                run.answers[index], run.answer_ids[index] = state, answer_id
        for run in running.values():
            run.pending_count = run.answers.count(_PENDING)
            self._index_run(run)

    def find_run(self, run_id: str) -> Run | None:
        """Return a run in any state."""
        if run := self._unfinished.get(run_id):
            return run
        row = self._store.execute(f"{_SELECT_RUNS} WHERE id = ?", (run_id,)).fetchone()
        return _decode_run(row) if row else None

    def has_run(self, sequence: int, run_id: str) -> bool:
        """Return whether the run with this sequence number has run_id."""
        if run := self.running.get(run_id):
            return run.sequence == sequence
        query = "SELECT 1 FROM runs WHERE sequence = ? AND id = ?"
        return self._store.execute(query, (sequence, run_id)).fetchone() is not None

    def get_status(self, run: Run) -> RunStatus:
        """Return what the researcher may see. Only accepted partials are ever stored."""
        partials: list[bytes | None] = []
        if run.state != "running":
            rows = self._store.execute(
                "SELECT id, partial FROM answers WHERE id IN (SELECT value FROM json_each(?))",
                (msgspec.json.encode(run.answer_ids).decode(),),
            )
            partials = list(map(dict(rows).get, run.answer_ids))
        return RunStatus(run.state, run.signed, run.admitted_at, list(run.answers), partials)

    def add_run(
        self, run_id: str, admission: AdmitRun, document: RunDocument, exclusions: Mapping[str, str]
    ) -> Run:
        """Open a run. exclusions gives the reason for each owner that is excluded at once."""
        row = (run_id, document.researcher, document.request_id, document.compute_fingerprint())
        sequence = self._store.execute(
            "INSERT INTO runs VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)",
            (*row, admission.admitted_at, admission.waited_milliseconds, encode(admission.run)),
        ).lastrowid
        assert sequence is not None
        self._store.execute(
            "INSERT INTO unfinished_runs VALUES (?, ?)", (sequence, self._last_answer_id + 1)
        )
        run = _create_run(sequence, run_id, admission, document)
        self._unfinished[run_id] = run
        self._index_run(run)
        self._on_change(run)
        for owner in sorted(exclusions.keys() & run.owner_indexes.keys()):
            self._record_answer(run, owner, exclusions[owner], None)
        self._write_answers()
        return run

    def apply_answers(self, owner: str, answers: Iterable[Answer]) -> list[Outcome]:
        """Record an owner's claims, declines and deliveries. Return the verdict on each first."""
        outcomes = [self._apply_answer(owner, answer) for answer in answers]
        self._write_answers()
        return outcomes

    def _apply_answer(self, owner: str, answer: Answer) -> Outcome:
        run = self.find_run(answer.run_id)
        index = run.owner_indexes.get(owner) if run else None
        if run is None or index is None:
            return Outcome.UNKNOWN_RUN
        if answer.is_query and run.answers[index] in (_PENDING, _ACCEPTED):
            return Outcome.OPEN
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

    def exclude_owner(self, owner: str, reason: str, refuses_deliveries: bool) -> None:
        """Stop waiting for an owner that has left the network."""
        for run in list(self._unfinished.values()):
            if owner in run.owner_indexes:
                answer = run.answers[run.owner_indexes[owner]]
                if answer in (_PENDING, _ACCEPTED):
                    is_refused = answer == _PENDING or refuses_deliveries
                    self._record_answer(run, owner, reason if is_refused else _LOST, None)
        self._write_answers()

    def close_run(self, run_id: str) -> None:
        """Exclude every owner that has not answered."""
        if run := self.running.get(run_id):
            for owner, index in run.owner_indexes.items():
                if run.answers[index] == _PENDING:
                    self._record_answer(run, owner, "deadline", None)
            self._write_answers()

    def _index_run(self, run: Run) -> None:
        self.running[run.id] = run
        self.running_counts[run.document.researcher] += 1
        for owner, index in run.owner_indexes.items():
            if run.answers[index] == _PENDING:
                self.inboxes[owner][run.id] = run

    def _record_answer(self, run: Run, owner: str, state: str, partial: bytes | None) -> None:
        """Change the run in memory. The command must end with _write_answers."""
        index = run.owner_indexes[owner]
        if run.answers[index] == _PENDING:
            run.pending_count -= 1
            del self.inboxes[owner][run.id]
        self._last_answer_id = answer_id = self._last_answer_id + 1
        run.answers[index], run.answer_ids[index] = state, answer_id
        self._unwritten_answers.append((answer_id, run.sequence, index, state, partial))
        if run.pending_count == 0:
            self._update_closed_run(run)

    def _write_answers(self) -> None:
        if self._unwritten_answers:
            query = "INSERT INTO answers VALUES (?, ?, ?, ?, ?)"
            self._store.execute_many(query, self._unwritten_answers)
            self._unwritten_answers.clear()

    def _update_closed_run(self, run: Run) -> None:
        assert run.state not in FINAL_RUN_STATES
        if self.running.pop(run.id, None):
            decrement_count(self.running_counts, run.document.researcher)
        if _ACCEPTED in run.answers:
            run.state = "delivering"
        else:
            delivered_count = run.answers.count(_DELIVERED)
            if delivered_count == len(run.answers):
                run.state = "complete"
            else:
                run.state = "incomplete" if delivered_count else "failed"
            del self._unfinished[run.id]
            self._store.execute("DELETE FROM unfinished_runs WHERE sequence = ?", (run.sequence,))
        self._store.execute(
            "INSERT OR REPLACE INTO closed_runs VALUES (?, ?, ?)",
            (run.sequence, run.state, encode((run.answers, run.answer_ids))),
        )
        self._on_change(run)
