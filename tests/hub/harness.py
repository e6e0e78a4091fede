"""A HubState with two hospitals, "a" and "b", and one pending request."""

import itertools
import sqlite3

from msgspec.structs import replace

from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.rules import RULES_VERSION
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
from tests.owner.state_harness import build_request, wrap_document

DATASETS = ("a/visits", "b/visits")
STORE = commands.StoreSession("hub-1", 1)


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
        self.database = sqlite3.connect(":memory:", isolation_level=None)
        self._open_state()
        self.indexes = itertools.count(1)
        self.sessions = {}
        self.apply(commands.OpenStore(STORE, 0, 1, RULES_VERSION))
        for owner in "ab":
            self.reconnect(owner, schemas={f"{owner}/visits": load_default_schema()})
        self.record_outcomes("a")
        self.request = wrap_document(build_request(DATASETS, max_runs=2))
        self.request_id = compute_request_id(self.request.payload)
        self.empty_backup = self.create_backup()
        self.apply(commands.AddRequest(self.request, 0))

    def create_backup(self):
        self.state.flush()
        return self.database.serialize()

    def reopen(self):
        self.state.flush()
        self._open_state()

    def _open_state(self):
        self.state = HubState()
        self.state.open(self.database)

    def reboot(self):
        self.restore(self.create_backup(), is_history_lost=False)

    def restore(self, backup, is_history_lost=True):
        self.database = sqlite3.connect(":memory:", isolation_level=None)
        self.database.deserialize(backup)
        self._open_state()
        self.state.begin_epoch(is_history_lost)
        self.apply(commands.OpenStore(STORE, 0, 1, RULES_VERSION))

    def apply(self, command):
        return self.state.apply(next(self.indexes), encode(command))

    def apply_batch(self, **fields):
        return self.apply(commands.ApplyBatch(STORE, next(self.indexes), **fields))

    def open_session(self, owner):
        session = self.apply(commands.StartSession(owner, encode(next(self.indexes))))
        self.sessions[owner] = session.number
        return session

    def reconnect(self, owner, **fields):
        self.open_session(owner)
        return self.report(owner, is_complete=True, **fields)

    def build_report(self, owner, **fields):
        number = self.state.owners.records[owner].report_number + 1
        report = Report(**{"session": self.sessions[owner], "number": number} | fields)
        partials = [answer.partial or None for answer in report.answers]
        returned_partials = [item.partial for item in report.lost_records.partials]
        return commands.LoggedReport(owner, report, None, partials, returned_partials)

    def report(self, owner, **fields):
        group = commands.ReportGroup(None, [self.build_report(owner, **fields)])
        return self.apply_batch(report_groups=[encode(group)]).report_groups[0][0]

    def set_membership(self, owner, is_removed, awaits_deliveries=False, **options):
        number = self.apply(commands.DrawChangeNumber(0))
        command = commands.SetOwnerMembership(
            owner, is_removed, awaits_deliveries, number, **options
        )
        self.apply(command)
        return command

    def list_notices(self, owner):
        return [entry for _, entry in self.state.notices.list_notices(owner, 0, 100)]

    def record_outcomes(self, owner):
        outcomes = self.list_notices(owner)
        self.report(owner, outcomes=outcomes)
        return outcomes

    def get_request_state(self):
        """Return the state that a read shows, or None if it is refused."""
        requests = self.state.requests
        return (
            None if requests.find_doubt(self.request_id) else requests.find_state(self.request_id)
        )

    def endorse(self, owner, *kinds):
        return [build_endorsement(self.request_id, f"{owner}/visits", kind) for kind in kinds]

    def decide(self, owner, kind, dataset_owner=None):
        self.report(owner, endorsements=self.endorse(dataset_owner or owner, kind))
        self.record_outcomes(owner)
        return self.get_request_state()

    def integrate(self):
        assert [self.decide(owner, "approve") for owner in "ab"] == ["pending", "integrated"]
        self.record_outcomes("a")
        return self

    def admit_run(self, *arguments, is_key_new=False, **options):
        run = build_run(self.request_id, *arguments, **options)
        admission = commands.Admission.from_document(wrap_document(run), run, 0, 0)
        admission = replace(admission, is_key_new=is_key_new)
        (entry,) = self.apply_batch(admissions=[admission]).admissions
        return entry if isinstance(entry, RiverbendError) else entry.run

    def answer(self, owner, run, **fields):
        return self.report(owner, answers=[Answer(run.id, **fields)])[0]

    def close_run(self, run):
        self.apply_batch(expired_run_ids=[run.id], closed_run_ids=[run.id])

    def get_run(self, run):
        return self.state.runs.find_entry(run.id).run
