"""A HubState with two hospitals, "a" and "b", and one pending request."""

import itertools

from riverbend.hub.gateway.reports import pack_report
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.migrations import hub_schema
from riverbend.migrations.schema import create_memory_database
from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    RunDocument,
    compute_request_id,
)
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Answer, Report
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Identity
from tests.owner.state_harness import build_request, wrap_document

DATASETS = ("a/visits", "b/visits")
STORE = commands.StoreSession("hub-1", 1)


def build_leader(owner):
    return Identity(f"{owner}-1", "owner", owner, b"", "1", 0)


def build_confirmation(state):
    """Return the ConfirmOutcomes that a leader with state would propose."""
    signatures = [(run_id, b"") for run_id in state.runs.closed]
    return commands.ConfirmOutcomes(STORE, signatures, sorted(state.votes.tentative_outcomes))


def build_run(request_id, key="key", epsilon=1, datasets=DATASETS):
    return RunDocument(
        researcher="rika",
        request_id=request_id,
        idempotency_key=key,
        parameters={},
        datasets=datasets,
        epsilon=epsilon,
        deadline_milliseconds=1000,
        partial_key=bytes(32),
    )


def build_endorsement(request_id, dataset, kind):
    decision = DecisionDocument(request_id=request_id, dataset=dataset, kind=kind)
    endorsement = EndorsementDocument(position=1, data_owner="x", decision=wrap_document(decision))
    return wrap_document(endorsement)


class HubHarness:
    def __init__(self):
        self.database = create_memory_database(hub_schema.TABLES)
        self._open_state()
        self.indexes = itertools.count(1)
        self.sessions = {}
        self.apply(commands.OpenStore(STORE, 0, 1))
        for owner in "ab":
            self.reconnect(owner, schemas={f"{owner}/visits": load_default_schema()})
        self.request = wrap_document(build_request(DATASETS, max_runs=2))
        self.request_id = compute_request_id(self.request.payload)
        self.apply(commands.AddRequest(self.request, 0))

    def create_backup(self):
        self.state.flush()
        return self.database.serialize("main")

    def reopen(self):
        self.state.flush()
        self._open_state()

    def _open_state(self):
        self.state = HubState()
        self.state.open(self.database)

    def apply(self, command):
        return self.state.apply(next(self.indexes), encode(command))

    def apply_batch(self, **fields):
        return self.apply(commands.ApplyBatch(STORE, next(self.indexes), **fields))

    def open_session(self, owner):
        session = self.apply(commands.StartSession(build_leader(owner), encode(next(self.indexes))))
        self.sessions[owner] = session.number
        return session

    def reconnect(self, owner, **fields):
        self.open_session(owner)
        return self.report(owner, is_complete=True, ledger_origin=b"origin", **fields)

    def build_report(self, owner, store_item=bytes, **fields):
        number = self.state.owners.records[owner].report_number + 1
        report = Report(**{"session": self.sessions[owner], "number": number} | fields)
        return pack_report(owner, report, store_item)

    def report(self, owner, **fields):
        group = commands.ReportGroup(None, [self.build_report(owner, **fields)])
        return self.apply_batch(report_groups=[encode(group)]).report_groups[0][0]

    def integrate(self):
        for dataset in DATASETS:
            self.report(
                dataset[0], endorsements=[build_endorsement(self.request_id, dataset, "approve")]
            )
        self.apply(build_confirmation(self.state))
        return self

    def admit_run(self, *arguments, **options):
        run = build_run(self.request_id, *arguments, **options)
        admission = commands.Admission.from_document(wrap_document(run), run, 0, 0)
        (entry,) = self.apply_batch(admissions=[admission]).admissions
        return entry if isinstance(entry, RiverbendError) else entry.unfinished

    def answer(self, owner, run, **fields):
        return self.report(owner, answers=[Answer(run.id, **fields)])[0]

    def close_run(self, run):
        self.apply_batch(expired_run_ids=[run.id])

    def get_run(self, run):
        return self.state.runs.find_entry(run.id).unfinished
