"""The bookkeeping of runs. verdicts.py decides which answers are recorded."""

import collections
import sys
from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec.structs import astuple

from riverbend.migrations.format3.hub.commands import Admission, ArchivedRun
from riverbend.migrations.format3.hub.run import (
    ACCEPTED,
    DELIVERED,
    LOST_STATE,
    PENDING,
    Run,
    Stage,
)
from riverbend.migrations.format3.hub_calls import RunState
from riverbend.migrations.format3.items import Extent, Item
from riverbend.migrations.format3.store import Store
from riverbend.node.counts import decrement_count
from riverbend.protocol.encoding import decode, decode_union, encode

# runs and final_runs index every run for good. run_records has each Run until it is archived, and
# answer_batches the answers that were recorded since the record of an unfinished run was written.
TABLES = """
CREATE TABLE runs (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, researcher TEXT, request INTEGER,
    fingerprint BLOB
);
CREATE INDEX all_runs_by_researcher ON runs (researcher, sequence);
CREATE TABLE final_runs (
    sequence INTEGER PRIMARY KEY, state TEXT, blob_id INTEGER, offset INTEGER, length INTEGER,
    refused_owners BLOB
);
CREATE TABLE run_records (sequence INTEGER PRIMARY KEY, record BLOB);
CREATE TABLE answer_batches (id INTEGER PRIMARY KEY, answers BLOB);
"""
# (run sequence, owner index, answer, partial)
_RecordedAnswer = tuple[int, int, str, Item | None]


class RunEntry(NamedTuple):
    """What the state itself knows of any run. run is None once that is archived or lost."""

    sequence: int
    researcher: str
    fingerprint: bytes
    run: Run | None
    archived_record: Extent | None
    # Set only for an archived run.
    refused_owners: list[str]


def _derive_closed_state(answers: list[str]) -> RunState:
    if ACCEPTED in answers:
        return "delivering"
    if (delivered_count := answers.count(DELIVERED)) == len(answers):
        return "complete"
    return "incomplete" if delivered_count else "failed"


class RunTable:
    """All runs. Unfinished ones are also held in memory. save_changes must end each command.

    on_change is called when a run opens, and when its state changes.
    """

    def __init__(self, store: Store, on_change: Callable[[Run], None]) -> None:
        self._store = store
        self._on_change = on_change
        self.running: dict[str, Run] = {}
        # The running and the delivering runs.
        self.unfinished: dict[str, Run] = {}
        # The runs that await each owner's answer, by id, in order of sequence.
        self.inboxes: dict[str, dict[str, Run]] = collections.defaultdict(dict)
        self.running_counts: collections.Counter[str] = collections.Counter()
        self._unsaved_runs: dict[int, Run] = {}
        self._unsaved_answers: list[_RecordedAnswer] = []
        self.last_sequence: int = store.execute("SELECT MAX(sequence) FROM runs").fetchone()[0] or 0
        self._load_unfinished_runs()

    def _load_unfinished_runs(self) -> None:
        rows = self._store.execute(
            "SELECT record FROM run_records LEFT JOIN final_runs USING (sequence)"
            " WHERE state IS NULL ORDER BY sequence"
        )
        runs = {run.sequence: run for run in (decode(record, Run) for (record,) in rows)}
        for (batch,) in self._store.execute("SELECT answers FROM answer_batches ORDER BY id"):
            for sequence, index, answer, partial in decode_union(batch, list[_RecordedAnswer]):
                if run := runs.get(sequence):
                    run.answers[index], run.partials[index] = answer, partial
        for run in runs.values():
            self._index_run(run)

    def _index_run(self, run: Run) -> None:
        self.unfinished[run.id] = run
        if run.state == "running":
            self.running[run.id] = run
            self.running_counts[run.researcher] += 1
        for owner, answer in zip(run.owners, run.answers, strict=True):
            if answer == PENDING:
                self.inboxes[owner][run.id] = run

    def find_entry(self, run_id: str) -> RunEntry | None:
        """Return the entry of a run in any state."""
        row = self._store.execute(
            "SELECT sequence, researcher, fingerprint, record, refused_owners, blob_id, offset,"
            " length FROM runs LEFT JOIN run_records USING (sequence)"
            " LEFT JOIN final_runs USING (sequence) WHERE id = ?",
            (run_id,),
        ).fetchone()
        if row is None:
            return None
        sequence, researcher, fingerprint, record, refused_owners, *location = row
        if refused_owners:
            owners = decode(refused_owners, list[str])
            return RunEntry(sequence, researcher, fingerprint, None, Extent(*location), owners)
        run = self.unfinished.get(run_id) or self._unsaved_runs.get(sequence)
        run = run or (decode(record, Run) if record else None)
        return RunEntry(sequence, researcher, fingerprint, run, None, [])

    def add_run(self, admission: Admission, request_sequence: int) -> Run:
        """Open a run whose id is new."""
        self.last_sequence += 1
        run = self._insert_run(self.last_sequence, admission, request_sequence)
        self._index_run(run)
        self._on_change(run)
        return run

    def restore_run(
        self,
        admission: Admission,
        request_sequence: int,
        answers: list[str],
        partials: list[Item | None],
    ) -> None:
        """Store the result of a run that is lost or unknown."""
        query = "DELETE FROM runs WHERE id = ? RETURNING sequence"
        rows = self._store.execute(query, (admission.run_id,)).fetchall()
        self.last_sequence += not rows
        sequence = rows[0][0] if rows else self.last_sequence
        run = self._insert_run(sequence, admission, request_sequence)
        run.answers, run.partials = answers, partials
        run.state = _derive_closed_state(answers)
        self.save_changes()

    def _insert_run(self, sequence: int, admission: Admission, request_sequence: int) -> Run:
        run_id, researcher = admission.run_id, admission.researcher
        self._store.execute(
            "INSERT INTO runs VALUES (?, ?, ?, ?, ?)",
            (sequence, run_id, researcher, request_sequence, admission.fingerprint),
        )
        owner_count = len(admission.owners)
        self._unsaved_runs[sequence] = run = Run(
            sequence,
            run_id,
            researcher,
            admission.signed,
            admission.admitted_at,
            admission.deadline_milliseconds,
            admission.waited_milliseconds,
            list(map(sys.intern, admission.owners)),
            [PENDING] * owner_count,
            [None] * owner_count,
        )
        return run

    def exclude_owners(self, run: Run, revoked_owners: set[str], removed_owners: set[str]) -> None:
        """Exclude from a new run the owners that have revoked its request or left the network."""
        for owner in run.owners if revoked_owners or removed_owners else ():
            if owner in removed_owners:
                self.record_answer(run, owner, "removed")
            elif owner in revoked_owners:
                self.record_answer(run, owner, "revoked")

    def record_answer(self, run: Run, owner: str, answer: str, partial: Item | None = None) -> None:
        """Set the answer of owner in an unfinished run, and close the run if it was the last."""
        index = run.get_owner_index(owner)
        self.inboxes[owner].pop(run.id, None)
        run.answers[index], run.partials[index] = answer, partial
        self._unsaved_answers.append((run.sequence, index, answer, partial))
        if PENDING in run.answers:
            return
        run.state = _derive_closed_state(run.answers)
        self.mark_changed(run)
        self._close_run(run)

    def suspend_run(self, run: Run) -> None:
        """Close a run whose final result must wait for a removed owner."""
        run.state, run.stage = "delivering", Stage.SUSPENDED
        self.mark_changed(run)
        self._close_run(run)

    def _close_run(self, run: Run) -> None:
        if self.running.pop(run.id, None):
            decrement_count(self.running_counts, run.researcher)
        if run.is_final:
            self.unfinished.pop(run.id, None)
        self._on_change(run)

    def mark_changed(self, run: Run) -> None:
        """Note that a field of run other than its answers and partials has changed."""
        self._unsaved_runs[run.sequence] = run

    def discard_run(self, run: Run) -> None:
        """Keep only the id of an unarchived run whose result is lost."""
        run.state = LOST_STATE
        for owner in run.owners:
            self.inboxes[owner].pop(run.id, None)
        self._unsaved_runs.pop(run.sequence, None)
        self._store.execute("DELETE FROM run_records WHERE sequence = ?", (run.sequence,))
        query = "INSERT OR REPLACE INTO final_runs (sequence, state) VALUES (?, ?)"
        self._store.execute(query, (run.sequence, LOST_STATE))
        self._close_run(run)

    def save_changes(self) -> None:
        """Write the changed runs, and the answers that no final record includes."""
        runs = self._unsaved_runs.values()
        final_states = {run.sequence: run.state for run in runs if run.is_final}
        if runs:
            rows = [(run.sequence, encode(run)) for run in runs]
            self._store.execute_many("INSERT OR REPLACE INTO run_records VALUES (?, ?)", rows)
            query = "INSERT OR REPLACE INTO final_runs (sequence, state) VALUES (?, ?)"
            self._store.execute_many(query, final_states.items())
            self._unsaved_runs.clear()
        if answers := [item for item in self._unsaved_answers if item[0] not in final_states]:
            self._store.execute("INSERT INTO answer_batches VALUES (NULL, ?)", (encode(answers),))
        self._unsaved_answers.clear()

    def iterate_archivable_runs(self, limit: int = -1) -> Iterator[Run]:
        """Yield up to limit final runs that are not archived, oldest first."""
        for (sequence,) in self._store.execute(
            "SELECT sequence FROM run_records CROSS JOIN final_runs USING (sequence)"
            " ORDER BY run_records.sequence LIMIT ?",
            (limit,),
        ).fetchall():
            query = "SELECT record FROM run_records WHERE sequence = ?"
            yield decode(self._store.execute(query, (sequence,)).fetchone()[0], Run)

    def archive_runs(self, runs: list[ArchivedRun]) -> None:
        """Replace the records of final runs by their locations, and compact answer_batches."""
        self._store.execute_many(
            "UPDATE final_runs SET blob_id = ?, offset = ?, length = ?, refused_owners = ?"
            " WHERE sequence = ?",
            [(*astuple(run.record), encode(run.refused_owners), run.sequence) for run in runs],
        )
        query = "DELETE FROM run_records WHERE sequence = ?"
        self._store.execute_many(query, [(run.sequence,) for run in runs])
        # This rewrites every unfinished run, so it waits until a burst has ended.
        if len(self.unfinished) <= len(runs):
            self._store.execute("DELETE FROM answer_batches")
            self._unsaved_runs |= {run.sequence: run for run in self.unfinished.values()}

    def list_archived_run_ids(self, blob_id: int, offset: int, end_offset: int) -> list[str]:
        """Return the ids of the runs with an item in a range of an archive. It scans all runs."""
        query = (
            "SELECT id, offset, length FROM final_runs JOIN runs USING (sequence)"
            " WHERE blob_id = ? AND offset >= ? ORDER BY offset"
        )
        run_ids = []
        for run_id, *location in self._store.execute(query, (blob_id, offset)).fetchall():
            run_ids.append(run_id)
            # A run's record follows its partials.
            if Extent(blob_id, *location).end_offset >= end_offset:
                break
        return run_ids
