"""The storage of runs. verdicts.py decides which answers are recorded."""

import collections
import itertools
from collections.abc import Callable, Iterable, Iterator

import msgspec
from msgspec.structs import astuple

from riverbend.hub.blobs.format import Extent, Item
from riverbend.hub.state.commands import ArchivedRun
from riverbend.hub.state.run import NO_DELIVERY, TRANSITIONS, Event, Phase, Run
from riverbend.node.counts import decrement_count
from riverbend.node.store import Store
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.encoding import decode, decode_union, encode

# (attempt sequence, owner index, answer, encoded Delivery)
_RecordedAnswer = tuple[int, int, str, bytes]
# Most runs are final before the next checkpoint, so flush alone writes the unfinished ones among
# this many latest attempts. Each command writes its changes to older ones. That bounds the time of
# a checkpoint, and leaves the tables independent of when each replica has flushed.
DEFERRED_RUN_COUNT = 2**15
# The rows of so many runs may await flush or a query, which keeps SQLite out of a short burst. Past
# that, the oldest are written in groups of the second size. Both times are local to each replica.
MAX_UNSAVED_RUN_COUNT, _SAVED_GROUP_SIZE = 2048, 128
_ARCHIVABLE_QUERY = "SELECT attempt FROM closures WHERE is_archivable ORDER BY attempt LIMIT ?"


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


class RunTable:
    """All runs. Unfinished attempts are also held in memory. save_changes must end each command.

    on_change is called with each attempt that enters a phase.
    """

    def __init__(self, store: Store, on_change: Callable[[Run], None]) -> None:
        self._store = store
        self._on_change = on_change
        # Called with a running attempt and the index of the owner that has just answered it.
        self.on_answer: Callable[[Run, int], None] = lambda *_: None
        # Each is keyed by run id. unfinished has the running, closed and interrupted attempts.
        self.unfinished: dict[str, Run] = {}
        self.running: dict[str, Run] = {}
        self.closed: dict[str, Run] = {}
        # The running attempts that await each owner's answer, in order of sequence.
        self.inboxes: dict[str, dict[str, Run]] = collections.defaultdict(dict)
        self.running_counts: collections.Counter[str] = collections.Counter()
        # The unfinished runs for which a holder has returned another attempt's closure.
        self.ids_with_closure: set[str] = set()
        # All unfinished runs share one copy of each owner's name.
        self._names: dict[str, str] = {}
        # What awaits save_rows, by run id: rows of the table runs, and newly signed attempts.
        self._new_rows: dict[str, tuple[int, str, str, int, bytes]] = {}
        self._signed_runs: dict[str, Run] = {}
        # What this command has yet to write.
        self._unsaved_runs: dict[int, Run] = {}
        self._unsaved_answers: list[_RecordedAnswer] = []
        # The changed attempts that await flush. Each has a sequence above _saved_sequence.
        self._deferred_runs: dict[int, Run] = {}
        self.last_sequence: int = max(
            store.fetch_value(f"SELECT MAX(attempt) FROM {table}") or 0
            for table in ("run_records", "closures")
        )
        self._saved_sequence = self.last_sequence - DEFERRED_RUN_COUNT
        self._load_unfinished_runs()

    def _load_unfinished_runs(self) -> None:
        rows = self._store.execute(
            "SELECT record FROM run_records LEFT JOIN closures USING (attempt)"
            " WHERE run IS NULL ORDER BY attempt"
        )
        runs = {run.sequence: run for run in (decode(record, Run) for (record,) in rows)}
        for (batch,) in self._store.execute("SELECT answers FROM answer_batches ORDER BY id"):
            for sequence, index, answer, delivery in decode_union(batch, list[_RecordedAnswer]):
                if run := runs.get(sequence):
                    run.answers[index], run.deliveries[index] = answer, delivery
        for run in runs.values():
            self._index_run(run)
            if (entry := self.find_entry(run.id)) and entry.final:
                self.ids_with_closure.add(run.id)

    def _index_run(self, run: Run) -> None:
        run_id = run.id
        assert run_id not in self.unfinished, "a run has at most one unfinished attempt"
        self.unfinished[run_id] = run
        if run.phase == Phase.CLOSED:
            self.closed[run_id] = run
        elif run.phase == Phase.RUNNING:
            self.running[run_id] = run
            self.running_counts[run.researcher] += 1
            run.owners = list(map(self._names.setdefault, run.owners, run.owners))
            for inbox in map(self.inboxes.__getitem__, run.list_owners(PENDING)):
                inbox[run_id] = run

    def _unindex_run(self, run: Run) -> None:
        del self.unfinished[run.id]
        if run.phase == Phase.CLOSED:
            del self.closed[run.id]
        elif run.phase == Phase.RUNNING:
            del self.running[run.id]
            decrement_count(self.running_counts, run.researcher)
            for owner in run.list_owners(PENDING):
                del self.inboxes[owner][run.id]

    def list_stored_ids(self, run_ids: list[str]) -> set[str]:
        """Return those of run_ids that name a run."""
        rows = self._store.execute_many("SELECT id FROM runs WHERE id = ?", zip(run_ids))
        return {run_id for (run_id,) in rows}.union(filter(self._new_rows.__contains__, run_ids))

    def find_entry(self, run_id: str) -> RunEntry | None:
        """Return the entry of a run in any state."""
        self.save_rows([run_id])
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
        return RunEntry(rows[0][0], rows[0][1], final, self.unfinished.get(run_id))

    def add_run(self, run: Run, request_sequence: int, fingerprint: bytes) -> None:
        """Store the first attempt at a run whose id is new."""
        self.add_attempt(run)
        self._new_rows[run.id] = run.sequence, run.id, run.researcher, request_sequence, fingerprint

    def save_rows(self, run_ids: list[str] | None = None) -> None:
        """Prepare a query of runs, closures or run_records: about run_ids, by default about all."""
        run_ids = [*self._new_rows, *self._signed_runs] if run_ids is None else run_ids
        if rows := [row for key in run_ids if (row := self._new_rows.pop(key, None))]:
            self._store.execute_many("INSERT INTO runs VALUES (?1, ?2, ?3, ?4, ?5, ?1)", rows)
        if runs := [run for key in run_ids if (run := self._signed_runs.pop(key, None))]:
            self._save_records(runs)
            self._save_closures(runs)

    def add_attempt(self, run: Run) -> None:
        """Give run the next sequence, and store it."""
        run.sequence = self.last_sequence = self.last_sequence + 1
        if run.phase == Phase.FINAL and run.id in self.unfinished:
            self.ids_with_closure.add(run.id)
        self._enter_phase(run)

    def show_attempt(self, run: Run, fingerprint: bytes | None = None) -> None:
        """Make run the attempt that reads of its id show. fingerprint is given if it may differ."""
        self.save_rows([run.id])
        query = (
            "UPDATE runs SET shown_attempt = ?, fingerprint = coalesce(?, fingerprint) WHERE id = ?"
        )
        self._store.execute(query, (run.sequence, fingerprint, run.id))

    def apply_event(self, run: Run, event: Event) -> None:
        """Move an unfinished attempt to the phase that TRANSITIONS gives."""
        assert event in TRANSITIONS[run.phase], f"{event.name} in the phase {run.phase.name}"
        self._unindex_run(run)
        run.phase = TRANSITIONS[run.phase][event]
        if run.phase in (Phase.RUNNING, Phase.SUPERSEDED):
            self._unsaved_runs.pop(run.sequence, None)
            self._deferred_runs.pop(run.sequence, None)
            self._store.execute("DELETE FROM run_records WHERE attempt = ?", (run.sequence,))
        if run.phase == Phase.RUNNING:
            # The owners' cursors have passed its earlier sequence.
            self.add_attempt(run)
            self.show_attempt(run)
        else:
            self._enter_phase(run)
        if event is Event.SIGN:
            self._signed_runs[run.id] = self._unsaved_runs.pop(run.sequence)

    def _enter_phase(self, run: Run) -> None:
        assert run.phase not in (Phase.CLOSED, Phase.FINAL) or PENDING not in run.answers
        assert (run.phase == Phase.FINAL) == (run.closure is not None)
        if run.phase not in (Phase.FINAL, Phase.SUPERSEDED):
            self._index_run(run)
        elif run.id not in self.unfinished:
            self.ids_with_closure.discard(run.id)
        if run.phase != Phase.SUPERSEDED:
            self.mark_changed(run)
        self._on_change(run)

    def record_answer(
        self, run: Run, owner: str, answer: str, delivery: bytes = NO_DELIVERY
    ) -> None:
        """Set the first answer of owner to a running run, and close the run if it was the last."""
        del self.inboxes[owner][run.id]
        index, answers = run.get_owner_index(owner), run.answers
        answers[index], run.deliveries[index] = answer, delivery
        self.on_answer(run, index)
        if run.sequence > self._saved_sequence:
            self._deferred_runs[run.sequence] = run
        else:
            self._unsaved_answers.append((run.sequence, index, answer, delivery))
        if PENDING not in answers:
            self.apply_event(run, Event.CLOSE)

    def mark_changed(self, run: Run) -> None:
        """Note that run has changed other than by record_answer."""
        if run.sequence > self._saved_sequence and run.phase != Phase.FINAL:
            self._deferred_runs[run.sequence] = run
        else:
            self._deferred_runs.pop(run.sequence, None)
            self._unsaved_runs[run.sequence] = run

    def compact_answers(self) -> None:
        """Move the recorded answers into their runs' records, which may then replace them."""
        self._store.execute("DELETE FROM answer_batches")
        for run in self.unfinished.values():
            self.mark_changed(run)

    def save_changes(self) -> None:
        """Write the changes that are not deferred."""
        for unsaved in (self._signed_runs, self._new_rows):
            if (excess_count := len(unsaved) - MAX_UNSAVED_RUN_COUNT) > 0:
                self.save_rows(list(itertools.islice(unsaved, excess_count + _SAVED_GROUP_SIZE)))
        runs, saved_sequence = self._unsaved_runs, self.last_sequence - DEFERRED_RUN_COUNT
        if answers := [item for item in self._unsaved_answers if item[0] not in runs]:
            self._store.execute("INSERT INTO answer_batches VALUES (NULL, ?)", (encode(answers),))
        self._unsaved_answers.clear()
        for sequence in range(self._saved_sequence + 1, saved_sequence + 1):
            if run := self._deferred_runs.pop(sequence, None):
                runs[sequence] = run
        self._saved_sequence = saved_sequence
        if runs:
            self.save_rows([run.id for run in runs.values()])
            self._save_records(runs.values())
            self._save_closures([run for run in runs.values() if run.phase == Phase.FINAL])
            runs.clear()

    def flush(self) -> None:
        """Write everything that is deferred."""
        self.save_rows()
        self._save_records(self._deferred_runs.values())
        self._deferred_runs.clear()

    def _save_records(self, runs: Iterable[Run]) -> None:
        rows = [(run.sequence, encode(run)) for run in runs]
        self._store.execute_many("INSERT OR REPLACE INTO run_records VALUES (?, ?)", rows)

    def _save_closures(self, runs: list[Run]) -> None:
        rows = []
        for run in runs:
            # An archive cannot take a returned partial.
            is_archivable = not run.list_missing_owners()
            contributors = encode(run.list_owners(DELIVERED))
            rows.append((run.sequence, run.id, run.generation, contributors, is_archivable))
        self._store.execute_many(
            "INSERT OR REPLACE INTO closures (attempt, run, generation, contributors,"
            " is_archivable) VALUES (?, (SELECT sequence FROM runs WHERE id = ?), ?, ?, ?)",
            rows,
        )

    def count_archivable_runs(self, limit: int) -> int:
        """Return about the number of runs that iterate_archivable_runs yields."""
        query = f"SELECT count(*) FROM ({_ARCHIVABLE_QUERY})"
        return int(self._store.fetch_value(query, limit)) + len(self._signed_runs)

    def iterate_archivable_runs(self, limit: int) -> Iterator[Run]:
        """Yield up to limit final runs that have all partials and no archive, oldest first."""
        self.save_rows()
        for (sequence,) in self._store.execute(_ARCHIVABLE_QUERY, (limit,)).fetchall():
            query = "SELECT record FROM run_records WHERE attempt = ?"
            yield decode(self._store.fetch_value(query, sequence), Run)

    def list_archive_ids(self) -> set[int]:
        """Return the ids of the blobs that have an archived run."""
        query = "SELECT DISTINCT blob_id FROM closures WHERE blob_id NOT NULL"
        return {blob_id for (blob_id,) in self._store.execute(query)}

    def archive_runs(self, runs: list[ArchivedRun]) -> None:
        """Replace the records of final runs by their locations."""
        self.save_rows()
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
