"""The storage of runs. verdicts.py decides which answers are recorded."""

import collections
from collections.abc import Callable

import msgspec
from msgspec.structs import astuple

from riverbend.migrations.format5.closures import DELIVERED, PENDING
from riverbend.migrations.format5.hub.commands import ArchivedRun
from riverbend.migrations.format5.hub.run import TRANSITIONS, Event, Phase, Run
from riverbend.migrations.format5.items import Extent, Item
from riverbend.migrations.format5.store import Store
from riverbend.node.counts import decrement_count
from riverbend.protocol.encoding import decode, decode_union, encode

# (attempt sequence, owner index, answer, partial, commitment, publication id)
_RecordedAnswer = tuple[int, int, str, Item | None, bytes, str, int | None]


class FinalAttempt(msgspec.Struct, array_like=True, gc=False):
    """An attempt with a closure. record is its encoded Run, or None if its archive is lost."""

    sequence: int
    generation: int
    contributors: list[str]
    record: Item | None


class RunEntry(msgspec.Struct, array_like=True, gc=False):
    """All attempts at one run. Reads show the first of final, or else unfinished.

    A run has several only if the hub has lost a closure, and gets it back after a resumption.
    """

    researcher: str
    fingerprint: bytes
    final: list[FinalAttempt]
    unfinished: Run | None


def _set_answer(run: Run, recorded: _RecordedAnswer) -> None:
    _, index, answer, partial, commitment, publication_id, charge = recorded
    run.answers[index], run.partials[index], run.charges[index] = answer, partial, charge
    run.commitments[index], run.publication_ids[index] = commitment, publication_id


class RunTable:
    """All runs. Unfinished attempts are also held in memory. save_changes must end each command.

    on_change is called with each attempt that enters a phase.
    """

    def __init__(self, store: Store, on_change: Callable[[Run], None]) -> None:
        self._store = store
        self._on_change = on_change
        # Each is keyed by run id. unfinished has the running, closed and interrupted attempts.
        self.unfinished: dict[str, Run] = {}
        self.running: dict[str, Run] = {}
        self.closed: dict[str, Run] = {}
        # The running attempts that await each owner's answer, in order of sequence.
        self.inboxes: dict[str, dict[str, Run]] = collections.defaultdict(dict)
        self.running_counts: collections.Counter[str] = collections.Counter()
        # A cache of find_entry for unfinished runs without a closure, which every owner queries.
        self._open_entries: dict[str, RunEntry] = {}
        self._unsaved_runs: dict[int, Run] = {}
        self._unsaved_answers: list[_RecordedAnswer] = []
        self.last_sequence: int = max(
            store.fetch_value(f"SELECT MAX(attempt) FROM {table}") or 0
            for table in ("run_records", "closures")
        )
        self._load_unfinished_runs()

    def _load_unfinished_runs(self) -> None:
        rows = self._store.execute(
            "SELECT record FROM run_records LEFT JOIN closures USING (attempt)"
            " WHERE run IS NULL ORDER BY attempt"
        )
        runs = {run.sequence: run for run in (decode(record, Run) for (record,) in rows)}
        for (batch,) in self._store.execute("SELECT answers FROM answer_batches ORDER BY id"):
            for recorded in decode_union(batch, list[_RecordedAnswer]):
                if run := runs.get(recorded[0]):
                    _set_answer(run, recorded)
        for run in runs.values():
            self._index_run(run)

    def _index_run(self, run: Run) -> None:
        if run.phase in (Phase.FINAL, Phase.SUPERSEDED):
            return
        assert run.id not in self.unfinished, "a run has at most one unfinished attempt"
        self.unfinished[run.id] = run
        if run.phase == Phase.CLOSED:
            self.closed[run.id] = run
        elif run.phase == Phase.RUNNING:
            self.running[run.id] = run
            self.running_counts[run.researcher] += 1
            for owner in run.list_owners(PENDING):
                self.inboxes[owner][run.id] = run

    def _unindex_run(self, run: Run) -> None:
        del self.unfinished[run.id]
        self._open_entries.pop(run.id, None)
        self.closed.pop(run.id, None)
        if self.running.pop(run.id, None):
            decrement_count(self.running_counts, run.researcher)
            for owner in run.list_owners(PENDING):
                del self.inboxes[owner][run.id]

    def find_entry(self, run_id: str) -> RunEntry | None:
        """Return the entry of a run in any state."""
        if entry := self._open_entries.get(run_id):
            return entry
        rows = self._store.execute(
            "SELECT researcher, fingerprint, attempt, generation, contributors, record, blob_id,"
            " offset, length FROM runs LEFT JOIN closures ON run = sequence"
            " LEFT JOIN run_records USING (attempt) WHERE id = ?"
            " ORDER BY attempt != shown_attempt, attempt",
            (run_id,),
        ).fetchall()
        if not rows:
            return None
        final = []
        for _, _, sequence, generation, contributors, record, *location in rows:
            if sequence is not None:
                item = record if location[0] is None else Extent(*location)
                names = decode(contributors, list[str])
                final.append(FinalAttempt(sequence, generation, names, item))
        entry = RunEntry(rows[0][0], rows[0][1], final, self.unfinished.get(run_id))
        if entry.unfinished and not final:
            self._open_entries[run_id] = entry
        return entry

    def add_run(self, run: Run, request_sequence: int, fingerprint: bytes) -> None:
        """Store the first attempt at a run whose id is new."""
        self.add_attempt(run)
        self._store.execute(
            "INSERT INTO runs VALUES (?1, ?2, ?3, ?4, ?5, ?1)",
            (run.sequence, run.id, run.researcher, request_sequence, fingerprint),
        )

    def add_attempt(self, run: Run) -> None:
        """Give run the next sequence, and store it."""
        run.sequence = self.last_sequence = self.last_sequence + 1
        self._enter_phase(run)

    def show_attempt(self, run: Run, fingerprint: bytes | None = None) -> None:
        """Make run the attempt that reads of its id show. fingerprint is given if it may differ."""
        query = (
            "UPDATE runs SET shown_attempt = ?, fingerprint = coalesce(?, fingerprint) WHERE id = ?"
        )
        self._store.execute(query, (run.sequence, fingerprint, run.id))
        self._open_entries.pop(run.id, None)

    def apply_event(self, run: Run, event: Event) -> None:
        """Move an unfinished attempt to the phase that TRANSITIONS gives."""
        assert event in TRANSITIONS[run.phase], f"{event.name} in the phase {run.phase.name}"
        self._unindex_run(run)
        run.phase = TRANSITIONS[run.phase][event]
        if run.phase in (Phase.RUNNING, Phase.SUPERSEDED):
            self._unsaved_runs.pop(run.sequence, None)
            self._store.execute("DELETE FROM run_records WHERE attempt = ?", (run.sequence,))
        if run.phase == Phase.RUNNING:
            # The owners' cursors have passed its earlier sequence.
            self.add_attempt(run)
            self.show_attempt(run)
        else:
            self._enter_phase(run)

    def _enter_phase(self, run: Run) -> None:
        assert run.phase not in (Phase.CLOSED, Phase.FINAL) or PENDING not in run.answers
        assert (run.phase == Phase.FINAL) == (run.closure is not None)
        self._index_run(run)
        if run.phase != Phase.SUPERSEDED:
            self.mark_changed(run)
        self._on_change(run)

    def record_answer(
        self,
        run: Run,
        owner: str,
        answer: str,
        partial: Item | None = None,
        commitment: bytes = b"",
        publication_id: str = "",
        charge: int | None = None,
    ) -> None:
        """Set the first answer of owner to a running run, and close the run if it was the last."""
        assert (answer == DELIVERED) == (partial is not None)
        del self.inboxes[owner][run.id]
        index = run.get_owner_index(owner)
        recorded = (run.sequence, index, answer, partial, commitment, publication_id, charge)
        _set_answer(run, recorded)
        self._unsaved_answers.append(recorded)
        if PENDING not in run.answers:
            self.apply_event(run, Event.CLOSE)

    def mark_changed(self, run: Run) -> None:
        """Note that run has changed other than by record_answer."""
        self._unsaved_runs[run.sequence] = run

    def compact_answers(self) -> None:
        """Move the recorded answers into their runs' records, which may then replace them."""
        self._store.execute("DELETE FROM answer_batches")
        self._unsaved_runs |= {run.sequence: run for run in self.unfinished.values()}

    def save_changes(self) -> None:
        """Write the changed runs, and the answers that their records do not include."""
        if answers := [item for item in self._unsaved_answers if item[0] not in self._unsaved_runs]:
            self._store.execute("INSERT INTO answer_batches VALUES (NULL, ?)", (encode(answers),))
        self._unsaved_answers.clear()
        if runs := self._unsaved_runs.values():
            rows = [(run.sequence, self._store.encode_value(run)) for run in runs]
            self._store.execute_many("INSERT OR REPLACE INTO run_records VALUES (?, ?)", rows)
            for run in runs:
                if run.phase == Phase.FINAL:
                    self._save_closure(run)
            self._unsaved_runs.clear()

    def _save_closure(self, run: Run) -> None:
        self._open_entries.pop(run.id, None)
        contributors = encode(run.list_owners(DELIVERED))
        # An archive cannot take a returned partial.
        is_archivable = not run.list_missing_owners()
        self._store.execute(
            "INSERT OR REPLACE INTO closures (attempt, run, generation, contributors,"
            " is_archivable) SELECT ?, sequence, ?, ?, ? FROM runs WHERE id = ?",
            (run.sequence, run.generation, contributors, is_archivable, run.id),
        )

    def archive_runs(self, runs: list[ArchivedRun]) -> None:
        """Replace the records of final runs by their locations."""
        self._store.execute_many(
            "UPDATE closures SET is_archivable = 0, blob_id = ?, offset = ?, length = ?"
            " WHERE attempt = ?",
            [(*astuple(run.record), run.sequence) for run in runs],
        )
        query = "DELETE FROM run_records WHERE attempt = ?"
        self._store.execute_many(query, [(run.sequence,) for run in runs])
        # This rewrites every unfinished run, so it waits until a burst has ended.
        if len(self.running) <= len(runs):
            self.compact_answers()
