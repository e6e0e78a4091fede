"""Gives the same random inputs to the hub's state machine and to the frozen one of format 5.

The current machine starts as a conversion of the old one at a random step, and restarts at others.
"""

import collections
import itertools
import random

from msgspec.structs import astuple, replace

from riverbend.consensus.database import open_memory_database
from riverbend.hub.blobs.format import Extent
from riverbend.hub.gateway.reports import pack_report
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Run, decode_document
from riverbend.migrations import hub_format6
from riverbend.migrations.format5.closures import ClosureDocument
from riverbend.migrations.format5.hub import commands as old_commands
from riverbend.migrations.format5.hub import schema as old_schema
from riverbend.migrations.format5.hub.machine import HubState as OldState
from riverbend.migrations.format5.hub.owners import OwnerRecord as OldOwnerRecord
from riverbend.migrations.format5.hub.run import Phase
from riverbend.migrations.format5.hub.run import Run as OldRun
from riverbend.migrations.format5.hub.verdicts import build_run as build_old_run
from riverbend.migrations.schema import create_memory_database
from riverbend.privacy.limits import PriceTerms
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import Answer, Attempt, Outcome, Report, Session
from riverbend.protocol.network_records import MembershipDocument
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import RiverbendError
from tests.fuzz.replicas import dump_tables
from tests.hub.harness import STORE, build_endorsement, build_leader, build_run
from tests.owner.state_harness import build_request, wrap_document

OWNERS = ("a", "b", "c", "d")
STEP_COUNT = 150
# These are current after every command, and the others only after a flush.
_TABLES = ("runs", "closures", "blobs", "erasures", "receipts", "missing_partials", "decisions")
_FLUSHED_TABLES = ("owners", "budgets", "datasets", "requests")
_PLAIN_FIELDS = (
    *("sequence", "id", "researcher", "signed", "admitted_at", "owners", "answers", "phase"),
    *("generation", "opened_at", "is_resumed", "may_resume", "kept_owners", "follows_loss"),
)


def describe_run(run):
    """Return an encoding of a Run of either format that is equal if they mean the same."""
    if isinstance(run, Run):
        deliveries, closure = run.list_deliveries(), run.build_signed_closure()
    else:
        deliveries = [*zip(run.partials, run.commitments, run.publication_ids, run.charges)]  # noqa: B905
        closure = run.closure
    return encode([*(getattr(run, name) for name in _PLAIN_FIELDS), deliveries, closure])


def describe_entry(entry, run_type):
    final = [
        (item.sequence, item.generation, item.contributors, describe_record(item.record, run_type))
        for item in entry.final
    ]
    unfinished = entry.unfinished and describe_run(entry.unfinished)
    return entry.researcher, entry.fingerprint, final, unfinished


def describe_record(record, run_type):
    return describe_run(decode(record, run_type)) if isinstance(record, bytes) else encode(record)


def describe_result(result, run_type):
    if isinstance(result, RiverbendError):
        return repr(result)
    if isinstance(result, list | tuple):
        return [describe_result(item, run_type) for item in result]
    return describe_entry(result, run_type) if hasattr(result, "final") else encode(result)


def build_old_closure(run):
    """Return the document that the leader of release 0.5 signed."""
    names = ("generation", "admitted_at", "is_resumed", "answers")
    names += ("commitments", "publication_ids", "charges")
    fields = {name: getattr(run, name) for name in names}
    return ClosureDocument(run_id=run.id, run_digest=run.compute_digest(), **fields)


def decode_old_fields(record):
    """Return the fields of an encoded OwnerRecord that format 5 has."""
    return decode(record, OldOwnerRecord)


def pack_old_report(owner, report, store_item):
    """Do what a gateway of release 0.5 did, except that it also stored a decline's partial."""
    partials = [
        store_item(item.partial) if item.partial and not item.decline_reason else None
        for item in report.answers
    ]
    receipt = encode(report.receipt) if report.receipt else None
    if receipt and any(partials):
        receipt = store_item(receipt)
    answers = [replace(item, partial=b"") for item in report.answers]
    report = replace(report, receipt=None, answers=answers, load=())
    return old_commands.LoggedReport(owner, report, receipt, partials)


class Chunk:
    """A new blob, which gives equal contents the same extent."""

    def __init__(self, blob_id):
        self.blob_id, self.extents = blob_id, {}

    def store_item(self, content):
        extent = Extent(self.blob_id, 100 * (len(self.extents) + 1), len(content))
        return self.extents.setdefault(content, extent)

    def describe_blob(self, incarnation):
        fields = (10_000, [STORE.name], {STORE.name: incarnation}, 1)
        return commands.StoredBlob(self.blob_id, *fields) if self.extents else None


class Comparison:
    """One random history. Its inputs depend only on the seed and on the old machine's state."""

    def __init__(self, seed):
        self.path_counts = collections.Counter()
        self._random, self._numbers = random.Random(seed), itertools.count(1)
        self._old_database, self._new_database = create_memory_database(old_schema.TABLES), None
        self._old, self._new = OldState(), None
        # It gets the commands of _new, and flushes only at the end.
        self._unflushed = HubState()
        self._old.open(self._old_database)
        request = wrap_document(build_request(tuple(f"{name}/visits" for name in OWNERS), 25))
        self._request_id, self._documents = compute_request_id(request.payload), {}
        self._open_store()
        for owner in OWNERS:
            self._sync_owner(owner, schemas={f"{owner}/visits": load_default_schema()})
        self._apply(commands.AddRequest(request, 0))
        for owner in OWNERS:
            self._send_decision(owner, "approve")
        self._confirm_outcomes()

    def run_steps(self):
        weights = {
            self._apply_batch: 60,
            self._confirm_outcomes: 14,
            self._sync_owner: 5,
            self._resume_run: 5,
            self._return_run: 6,
            self._refuse_attempts: 2,
            self._reserve_run: 2,
            self._archive_runs: 2,
            self._drop_blob: 2,
            self._set_membership: 1,
            self._send_decision: 0.3,
            self._begin_epoch: 1.5,
            self._flush_states: 8,
        }
        conversion_step = self._random.choice([0, self._random.randrange(STEP_COUNT // 2)])
        for step in range(STEP_COUNT):
            if step == conversion_step:
                self._convert_state()
            self._random.choices(list(weights), weights.values())[0]()
        self._flush_states()
        self._unflushed.flush()
        assert dump_tables(self._new_database) == dump_tables(self._unflushed_database), (
            "the tables differ with the times of the checkpoints"
        )
        return self.path_counts

    # Comparisons

    def _convert_state(self):
        self._old.flush()
        self._new_database = open_memory_database(self._old_database.serialize("main"))
        converted = OldState()
        converted.open(self._new_database)
        hub_format6.convert_tables(converted, self._new_database, 0)
        self.path_counts["open run converted"] += len(converted.runs.running)
        self._unflushed_database = open_memory_database(self._new_database.serialize("main"))
        self._unflushed.open(self._unflushed_database)
        self._open_new_state()
        self._check_converted_prices()

    def _check_converted_prices(self):
        """Each pending answer and each reservation counts once."""
        old, expected = self._old, collections.Counter()
        for run in old.runs.running.values():
            epsilon = decode_document(run.signed).epsilon
            expected.update({f"{name}/visits": epsilon for name in run.list_owners("pending")})
        for run_id in old.reservations.list_leased_ids():
            row = old.reservations.rows[run_id]
            expected.update(dict.fromkeys(row.datasets, row.epsilon))
            self.path_counts["reservation converted"] += 1
        accounts = self._new.prices.accounts
        totals = {name: item.total for name, item in accounts.items() if item.total}
        assert totals == expected, "the prices differ"

    def _open_new_state(self):
        self._new = HubState()
        self._new.open(self._new_database)
        self._compare_states(_TABLES + _FLUSHED_TABLES)

    def _flush_states(self):
        self._old.flush()
        if self._new:
            self._new.flush()
            self._compare_states(_FLUSHED_TABLES)
            if self._random.random() < 0.5:
                self._open_new_state()

    def _compare_states(self, tables=_TABLES):
        old, new = self._old, self._new
        new.runs.save_rows()
        new.receipts.save_changes()
        for table in tables:
            rows = [list(state.store.execute(f"SELECT * FROM {table}")) for state in (old, new)]
            if table == "owners":
                rows = [[(name, decode_old_fields(item)) for name, item in part] for part in rows]
            assert rows[0] == rows[1], f"the table {table} differs"
        for (run_id,) in old.store.execute("SELECT id FROM runs").fetchall():
            expected = describe_entry(old.runs.find_entry(run_id), OldRun)
            assert describe_entry(new.runs.find_entry(run_id), Run) == expected, "a run differs"
        for owner in OWNERS:
            assert list(new.runs.inboxes[owner]) == list(old.runs.inboxes[owner]), "inboxes differ"
        assert new.runs.closed.keys() == old.runs.closed.keys(), "the closed runs differ"
        assert new.runs.running_counts == old.runs.running_counts, "the open runs' counts differ"

    def _apply(self, command, old_command=None):
        index = next(self._numbers)
        expected = self._old.apply(index, encode(old_command or command))
        if isinstance(command, commands.StartSession) and not isinstance(expected, RiverbendError):
            # Format 5 had the version, but did not return it.
            version = self._old.owners.get_network_records().version
            expected = Session(*astuple(expected), records_version=version)
        if self._new:
            for state in (self._new, self._unflushed):
                result = describe_result(state.apply(index, encode(command)), Run)
                assert result == describe_result(expected, OldRun), "the results differ"
            self._compare_states()
        return expected

    # Inputs

    def _draw_chance(self, probability):
        return self._random.random() < probability

    def _draw_document(self, is_new=False):
        """Prefer recent runs. A known key sometimes gets another question."""
        if is_new or not self._documents:
            owners = self._random.sample(OWNERS, self._random.randint(1, len(OWNERS)))
            datasets = tuple(f"{owner}/visits" for owner in owners)
            document = build_run(self._request_id, str(len(self._documents)), 1, datasets)
            return self._documents.setdefault(document.compute_id(), document)
        documents = list(self._documents.values())
        document = self._random.choice(documents[-4:] if self._draw_chance(0.7) else documents)
        return replace(document, epsilon=2) if self._draw_chance(0.05) else document

    def _draw_run_id(self, preferred_ids=()):
        if preferred_ids and self._draw_chance(0.75):
            return self._random.choice(list(preferred_ids))
        return self._draw_document().compute_id()

    def _draw_admission(self):
        document = self._draw_document(is_new=self._draw_chance(0.6))
        admission = commands.Admission.from_document(wrap_document(document), document, 1, 0)
        attempt = Attempt(self._old.generations.current, self._random.choice([0, 0, 1]))
        terms = PriceTerms(self._request_id, "rika", document.epsilon, document.datasets)
        admission = replace(admission, terms=terms)
        return replace(admission, attempt_id=attempt.encode_id(), is_key_new=self._draw_chance(0.8))

    def _draw_answer(self, owner):
        run_id, number = self._draw_run_id(self._old.runs.inboxes[owner]), next(self._numbers)
        claim = Answer(run_id, "", b"partial %d" % number, f"{owner}{run_id}".encode()[:32])
        claim = replace(claim, publication_id=self._random.choice("pq"), charge=number)
        reason = self._random.choice(["failed", "delivered", "pending"])
        answers = [claim, Answer(run_id), replace(claim, decline_reason=reason)]
        return self._random.choices(answers, [6, 3, 1])[0]

    def _build_report(self, owner, **fields):
        record, number = self._old.owners.records[owner], next(self._numbers)
        datasets = [f"{name}/visits" for name in (owner, self._random.choice(OWNERS))]
        return Report(
            record.session,
            record.report_number + 1,
            Signed(b"receipt %d" % number, b"", b"") if self._draw_chance(0.8) else None,
            first_position=2,
            budgets=[BudgetStatus(dataset, 2027, Policy(10**9 + number)) for dataset in datasets],
            **fields,
        )

    def _draw_report(self, owner):
        answers = [self._draw_answer(owner) for _ in range(self._random.randint(0, 3))]
        report = self._build_report(owner, answers=answers)
        changes = [
            {"session": report.session + 1},
            {"number": report.number + 1},
            {"number": report.number - 1},
            {"publication_ids": {f"{owner}/visits": "r"}},
            {"loss_position": 1, "loss_hash": b"loss"},
        ]
        return replace(report, **self._random.choice(changes)) if self._draw_chance(0.2) else report

    def _pack_group(self, reports):
        chunk = Chunk(next(self._numbers))
        old_reports = [pack_old_report(*item, chunk.store_item) for item in reports.items()]
        new_reports = [pack_report(*item, chunk.store_item) for item in reports.items()]
        blob = chunk.describe_blob(self._incarnation - self._draw_chance(0.03))
        return self._encode_group(blob, new_reports, old_reports, chunk)

    def _encode_group(self, blob, new_reports, old_reports, chunk):
        group = commands.ReportGroup(blob, new_reports, len(chunk.extents))
        return encode(group), encode(old_commands.ReportGroup(blob, old_reports))

    def _apply_groups(self, groups, expired_ids=(), admissions=()):
        batch = commands.ApplyBatch(STORE, next(self._numbers), expired_ids, admissions)
        old_admissions = [astuple(item)[:-2] for item in admissions]
        return self._apply(
            replace(batch, report_groups=[pair[0] for pair in groups]),
            replace(batch, admissions=old_admissions, report_groups=[pair[1] for pair in groups]),
        )

    def _apply_batch(self):
        admissions = [self._draw_admission() for _ in range(self._random.choice([0, 0, 0, 1, 3]))]
        admissions += admissions[:1] if self._draw_chance(0.2) else []
        owners = self._random.sample(OWNERS, self._random.randint(0, len(OWNERS)))
        parts = (owners[:1], owners[1:])
        groups = [self._pack_group({key: self._draw_report(key) for key in part}) for part in parts]
        expired_ids = [self._draw_run_id()] if self._draw_chance(0.1) else []
        result = self._apply_groups(groups, expired_ids, admissions)
        reports = [item for group in result.report_groups if type(group) is list for item in group]
        for item in [*result.admissions, *reports] if self._new else ():
            names = [Outcome(value).name for value in item] if type(item) is list else []
            self.path_counts.update(names or [type(item).__name__])

    def _send_report(self, owner, **fields):
        self._apply_groups([self._pack_group({owner: self._build_report(owner, **fields)})])

    def _sync_owner(self, owner=None, **fields):
        owner = owner or self._random.choice(OWNERS)
        self._apply(commands.StartSession(build_leader(owner), encode(next(self._numbers))))
        self._send_report(owner, is_complete=True, ledger_origin=b"origin", **fields)

    def _send_decision(self, owner=None, kind="revoke"):
        owner = owner or self._random.choice(OWNERS)
        endorsement = build_endorsement(self._request_id, f"{owner}/visits", kind)
        self._send_report(owner, endorsements=[endorsement])

    def _confirm_outcomes(self):
        old = self._old
        runs = [run for run in old.runs.closed.values() if self._draw_chance(0.8)]
        closures = [
            (run.id, Signed(encode(build_old_closure(run)), b"key", b"proof")) for run in runs
        ]
        request_ids = sorted(old.votes.tentative_outcomes)
        self._apply(
            commands.ConfirmOutcomes(
                STORE, [(run.id, b"proof") for run in runs], request_ids, b"key"
            ),
            old_commands.ConfirmOutcomes(STORE, closures, request_ids),
        )
        self.path_counts.update(f"closure of a {run.state} run" for run in runs if self._new)

    def _open_store(self):
        self._incarnation = next(self._numbers) + 1
        self._apply(commands.OpenStore(STORE, 0, self._incarnation))

    def _begin_epoch(self):
        is_history_lost = self._draw_chance(0.2)
        for state in (self._old, self._new, self._unflushed) if self._new else (self._old,):
            state.begin_epoch(is_history_lost)
        self._open_store()
        for owner in OWNERS:
            if self._draw_chance(0.85):
                self._sync_owner(owner)
            else:
                self._apply(commands.StartSession(build_leader(owner), b"unsynced"))
        self._apply(commands.EndSyncWindow(STORE))

    def _resume_run(self):
        run_id = self._draw_run_id(self._old.runs.unfinished)
        was_running = run_id in self._old.runs.running
        self._apply(commands.ReopenRun(STORE, run_id, self._draw_chance(0.5)))
        self.path_counts["run resumed"] += run_id in self._old.runs.running and not was_running

    def _return_run(self):
        """The new machine gets the old layout of a Run, as it does from an archive."""
        document, chunk = (
            self._documents.get(self._draw_run_id(self._old.runs.running)),
            Chunk(next(self._numbers)),
        )
        admission = commands.Admission.from_document(wrap_document(document), document, 1, 0)
        run = build_old_run(admission, self._random.choice([Phase.INTERRUPTED, Phase.FINAL]))
        for index, owner in enumerate(run.owners):
            if self._draw_chance(0.6):
                run.answers[index], run.charges[index] = "delivered", 1
                run.commitments[index] = f"{owner}{run.id}".encode()[:32]
                if run.phase == Phase.INTERRUPTED or self._draw_chance(0.7):
                    run.partials[index] = chunk.store_item(owner.encode())
            elif run.phase == Phase.FINAL:
                run.answers[index] = "deadline"
        if run.phase == Phase.FINAL:
            run.generation = 10**6 + self._random.randrange(2)
            run.closure = wrap_document(build_old_closure(run))
        returned = old_commands.ReturnedRun(run, self._request_id, admission.fingerprint)
        logged = [old_commands.LoggedReturn(self._random.choice(["", *OWNERS]), [returned])]
        blob = chunk.describe_blob(self._incarnation)
        self._apply_groups([self._encode_group(blob, logged, logged, chunk)])
        entry = self._old.runs.find_entry(run.id)
        self.path_counts["open run with a closure"] += bool(entry.final and entry.unfinished)

    def _refuse_attempts(self):
        self._apply(commands.RefuseRunAttempts(self._draw_document(is_new=True).compute_id()))

    def _reserve_run(self):
        """Only format 5 has reservations. The conversion makes holds of them."""
        document = self._draw_document(is_new=True)
        if not self._new:
            fields = ({document.compute_id(): 1}, list(document.datasets))
            self._apply(old_commands.ReserveRuns("rika", self._request_id, *fields))

    def _set_membership(self):
        number = self._apply(commands.DrawChangeNumber(0))
        owner, is_removed = OWNERS[-1], OWNERS[-1] not in self._old.owners.removed_names
        document = MembershipDocument(owner=owner, is_removed=is_removed, number=number)
        self._apply(commands.StoreMembership(wrap_document(document)))

    def _archive_runs(self):
        chunk, runs, released_counts = Chunk(next(self._numbers)), [], collections.Counter()
        query = "SELECT record FROM closures JOIN run_records USING (attempt) WHERE is_archivable"
        for (record,) in self._old.store.execute(query).fetchall():
            run = decode(record, OldRun)
            runs.append(commands.ArchivedRun(run.sequence, chunk.store_item(record)))
            released_counts.update(item.blob_id for item in run.partials if item)
        if blob := chunk.describe_blob(self._incarnation):
            fields = (runs, 0, [], list(released_counts.items()))
            self._apply(commands.CommitArchive(STORE, self._old.blobs.generation, blob, *fields))
            self.path_counts["run archived"] += len(runs)

    def _drop_blob(self):
        if blobs := self._old.blobs.list_blobs(""):
            command = commands.DropBlob(
                self._random.choice(blobs)[0], self._random.choice([0, 200])
            )
            self.path_counts["blob dropped"] += self._apply(command)
            for owner in sorted(self._old.owners.unsynced_names):
                self._sync_owner(owner)


def compare_machines(seed):
    """Raise AssertionError at the first difference, or return the count of each path."""
    return Comparison(seed).run_steps()
