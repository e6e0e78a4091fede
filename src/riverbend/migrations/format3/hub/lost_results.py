"""Rebuilds the results of a lost history from the partials that the hospitals return.

During a recovery, the hub collects every record of each owner's answer to a run. At its end, a lost
run is rebuilt if those determine all of its answers. Otherwise it stays lost.
"""

import enum

from riverbend.migrations.format3.documents import RunDocument
from riverbend.migrations.format3.hub.blobs import BlobTable
from riverbend.migrations.format3.hub.commands import Admission
from riverbend.migrations.format3.hub.owners import OwnerTable
from riverbend.migrations.format3.hub.requests import RequestTable
from riverbend.migrations.format3.hub.run import ACCEPTED, DELIVERED, PENDING, VALUE_LOST, Run
from riverbend.migrations.format3.hub.runs import RunTable
from riverbend.migrations.format3.hub_calls import (
    ANSWERED_REASON,
    RESTORED_REASON,
    Report,
    ReturnedPartial,
)
from riverbend.migrations.format3.items import Item, is_in_tail
from riverbend.migrations.format3.ledger import OutcomeEntry
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import decode, decode_union, encode

# admission is NULL for a run that was lost before this recovery, which lacks some of its records.
_TABLES = (
    "CREATE TABLE IF NOT EXISTS returned_runs"
    " (id TEXT PRIMARY KEY, admitted_at INTEGER, admission BLOB)",
    "CREATE TABLE IF NOT EXISTS returned_answers (run_id TEXT, owner TEXT, certainty INTEGER,"
    " answer TEXT, item BLOB, UNIQUE (run_id, owner, certainty, answer))",
)
_UNKNOWN, _VOIDED = "", "voided debit"
# These answers can follow a contribution, or name no reason.
_AMBIGUOUS_REASONS = ("", ANSWERED_REASON, PENDING, ACCEPTED, DELIVERED)
# By the outcome of a witness's OutcomeEntry.
EXCLUSION_REASONS = {
    "expired": "deadline",
    "owner_excluded": "removed",
    "owner_not_upgraded": "not_upgraded",
    "owner_lost": VALUE_LOST,
    "owner_restored": RESTORED_REASON,
}
# These can follow the acceptance of a strict claim, and so the settlement of its debit.
UNDELIVERED_REASONS = ("removed", VALUE_LOST)


class _Certainty(enum.IntEnum):
    """A higher one overrides a lower one."""

    # The owner has a debit for the run.
    DEBIT = 0
    # The owner has declined it, perhaps too late.
    DECLINE = 1
    # The hub had committed this answer.
    COMMITTED = 2


class LostResults:
    """Its rows exist only while OwnerTable.is_recovering. Each item holds a blob reference."""

    def __init__(
        self,
        store: Store,
        runs: RunTable,
        requests: RequestTable,
        owners: OwnerTable,
        blobs: BlobTable,
    ) -> None:
        self._store = store
        self._runs = runs
        self._requests = requests
        self._owners = owners
        self._blobs = blobs
        for statement in _TABLES:
            store.execute(statement)

    def start_collection(self) -> None:
        """Begin a recovery."""
        self._store.execute("INSERT INTO returned_runs SELECT id, 0, NULL FROM lost_runs")

    def _add_answer(
        self, run_id: str, owner: str, certainty: _Certainty, answer: str, item: Item | None = None
    ) -> bool:
        """Return whether item was stored."""
        cursor = self._store.execute(
            "INSERT INTO returned_answers VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE"
            " SET item = excluded.item WHERE item IS NULL",
            (run_id, owner, int(certainty), answer, None if item is None else encode(item)),
        )
        return item is not None and bool(cursor.rowcount)

    def has_partials(self, run_id: str) -> bool:
        """Return whether any hospital has returned a partial of the run."""
        return self._find_admission(run_id) is not None

    def may_rebuild(self, run_id: str) -> bool:
        """Return False if a lost run is certain to stay lost."""
        query = "SELECT 1 FROM returned_runs WHERE id = ? AND admission IS NULL"
        return self._owners.is_recovering and not self._store.fetch_value(query, run_id)

    def add_partial(
        self, owner: str, returned: ReturnedPartial, item: Item | None, answer: str
    ) -> bool:
        """Note a partial that a lost history may have served. Return whether item was adopted."""
        document = decode(returned.run.payload, RunDocument)
        admission = Admission.from_document(returned.run, document, returned.held_at, 0)
        run_id, entry = admission.run_id, self._runs.find_entry(admission.run_id)
        if entry and (entry.archived_record or (entry.run and entry.run.is_final)):
            return False
        row = (run_id, returned.held_at, encode(admission))
        self._store.execute("INSERT OR IGNORE INTO returned_runs VALUES (?, ?, ?)", row)
        if not (first_admission := self._find_admission(run_id)):
            return False
        for name, reason in returned.exclusions:
            self._add_answer(run_id, name, _Certainty.COMMITTED, reason)
        answer = answer if first_admission.signed == admission.signed else _UNKNOWN
        return self._add_answer(run_id, owner, _Certainty.COMMITTED, answer, item)

    def add_report(self, owner: str, report: Report) -> None:
        """Note what the report of an unsynced owner shows of lost answers."""
        for run_id in (*report.request_ids, *report.verdicts):
            self._add_answer(run_id, owner, _Certainty.DEBIT, _UNKNOWN)
            if report.verdicts.get(run_id):
                self._add_answer(run_id, owner, _Certainty.COMMITTED, DELIVERED)
            elif run_id in report.verdicts:
                self._add_answer(run_id, owner, _Certainty.DEBIT, _VOIDED)
        for answer in report.answers:
            if not answer.may_have_left and answer.decline_reason not in _AMBIGUOUS_REASONS:
                self._add_answer(answer.run_id, owner, _Certainty.DECLINE, answer.decline_reason)
            else:
                self._add_answer(answer.run_id, owner, _Certainty.DEBIT, _UNKNOWN)
        for entry in report.outcomes:
            self._add_exclusions(entry)

    def _add_exclusions(self, entry: OutcomeEntry) -> None:
        if reason := EXCLUSION_REASONS.get(entry.outcome):
            run_id, _, owner = entry.subject_id.partition("/")
            for name in (owner,) if owner else entry.excluded_owners:
                self._add_answer(run_id, name, _Certainty.COMMITTED, reason)

    def add_lost_run(self, run: Run, is_inherited: bool) -> None:
        """Take over or release the partials of a run that is being discarded."""
        for owner, answer, item in zip(run.owners, run.answers, run.partials, strict=True):
            if run.is_final or not is_inherited:
                # This history may have shown a result of its own.
                answer = _UNKNOWN
            is_stored = self._owners.is_recovering and answer != PENDING
            answer = DELIVERED if answer == ACCEPTED else answer
            if not (
                is_stored and self._add_answer(run.id, owner, _Certainty.COMMITTED, answer, item)
            ):
                self._blobs.release_items([item])

    def lose_blob(self, blob_id: int, offset: int, end_offset: int) -> None:
        """Forget the partials in a range of a blob, which no machine has."""
        for row_id, item in self.list_items().items():
            if is_in_tail(item, blob_id, offset, end_offset):
                self._blobs.release_items([item])
                query = "UPDATE returned_answers SET item = NULL WHERE rowid = ?"
                self._store.execute(query, (row_id,))

    def list_items(self) -> dict[int, Item]:
        """Return the collected partials by row id."""
        rows = self._store.execute("SELECT rowid, item FROM returned_answers WHERE item NOT NULL")
        return {row_id: decode_union(item, Item) for row_id, item in rows}

    def rebuild_runs(self) -> None:
        """End the collection, and make each lost run final whose answers are all known."""
        self._resolve_acceptances()
        execute = self._store.execute
        query = "SELECT id FROM returned_runs WHERE id IN lost_runs ORDER BY admitted_at, id"
        for (run_id,) in execute(query).fetchall():
            if admission := self._find_admission(run_id):
                self._rebuild_run(admission)
        self._blobs.release_items(self.list_items().values())
        self._blobs.advance_generation()
        execute("DELETE FROM returned_answers")
        execute("DELETE FROM returned_runs")

    def _resolve_acceptances(self) -> None:
        """A run awaits an accepted strict claim until it arrives, or its owner is excluded."""
        query = "SELECT run_id, owner, item FROM returned_answers WHERE answer = ? ORDER BY rowid"
        rows = self._store.execute(query, (ACCEPTED,)).fetchall()
        self._store.execute("DELETE FROM returned_answers WHERE answer = ?", (ACCEPTED,))
        for run_id, owner, encoded in rows:
            item = encoded and decode_union(encoded, Item)
            # A removal may have excluded the owner before a witness had committed that.
            is_excluded = owner in self._owners.removed_names or self._store.fetch_value(
                "SELECT 1 FROM returned_answers"
                " WHERE run_id = ? AND owner = ? AND certainty = ? AND answer != ?",
                *(run_id, owner, int(_Certainty.COMMITTED), DELIVERED),
            )
            if is_excluded or not self._add_answer(
                run_id, owner, _Certainty.COMMITTED, DELIVERED, item
            ):
                self._blobs.release_items([item])

    def _find_admission(self, run_id: str) -> Admission | None:
        query = "SELECT admission FROM returned_runs WHERE id = ?"
        encoded = self._store.fetch_value(query, run_id)
        return decode(encoded, Admission) if encoded else None

    def _rebuild_run(self, admission: Admission) -> None:
        run_id, request_id = admission.run_id, admission.request_id
        if self._requests.find_state(request_id) != "integrated":
            return
        quota = self._requests.load_quota(request_id)
        pairs = [self._find_answer(run_id, name) for name in admission.owners]
        answers, partials = [answer for answer, _ in pairs], [item for _, item in pairs]
        if _UNKNOWN in answers or DELIVERED not in answers:
            return
        if not self._runs.find_entry(run_id):
            self._requests.count_lost_run(request_id, run_id)
        self._runs.restore_run(admission, quota.sequence, answers, partials)
        self._store.execute("DELETE FROM lost_runs WHERE id = ?", (run_id,))
        # Another admission may have released a debit that no witness has refuted.
        self._store.execute(
            "INSERT OR IGNORE INTO lost_verdicts SELECT run_id, owner, 1 FROM returned_answers"
            " WHERE run_id = ? AND certainty = ?",
            (run_id, int(_Certainty.DEBIT)),
        )
        self._store.execute_many(
            "DELETE FROM returned_answers WHERE run_id = ? AND owner = ?",
            [(run_id, owner) for owner in admission.owners],
        )

    def _find_answer(self, run_id: str, owner: str) -> tuple[str, Item | None]:
        rows = self._store.execute(
            "SELECT certainty, answer, item FROM returned_answers WHERE run_id = ? AND owner = ?"
            " ORDER BY certainty DESC",
            (run_id, owner),
        ).fetchall()
        if any((_Certainty.COMMITTED, reason, None) in rows for reason in UNDELIVERED_REASONS):
            rows = [row for row in rows if row[1:] != (DELIVERED, None)]
        if not rows:
            return _UNKNOWN, None
        (certainty, answer, item), *others = rows
        # A delivery in the backup may have been uncommitted.
        is_unusable = item is None or any(row[1] == _VOIDED for row in others)
        if (others and others[0][0] == certainty) or (answer == DELIVERED and is_unusable):
            return _UNKNOWN, None
        return answer, item and decode_union(item, Item)
