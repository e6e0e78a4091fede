import itertools
import sqlite3
from types import SimpleNamespace

import pytest

from riverbend import ConflictError, NotFoundError, PermissionDeniedError
from riverbend.hub import commands
from riverbend.hub.catalog import Catalog
from riverbend.hub.state import HubState
from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    RunDocument,
    compute_request_id,
)
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Answer, ListRuns, Outcome, Report
from riverbend.protocol.schema import load_default_schema
from tests.owner.state_harness import build_request, wrap_document

DATASETS = ("a/visits", "b/visits")


class HubHarness:
    def __init__(self):
        self.database = sqlite3.connect(":memory:")
        self.reopen()
        self.indexes = itertools.count(1)
        self.sessions = {}
        for owner in "ab":
            self.open_session(owner)
            self.report(owner, schemas={f"{owner}/visits": load_default_schema()})
        request = wrap_document(build_request(DATASETS, max_runs=2))
        self.request_id = compute_request_id(request.payload)
        self.apply(commands.AddRequest(request, 0))

    def reopen(self):
        self.state = HubState()
        self.state.open(self.database)

    def apply(self, command):
        return self.state.apply(next(self.indexes), encode(command))

    def open_session(self, owner):
        nonce = encode(next(self.indexes))
        self.sessions[owner] = self.apply(commands.OpenSession(owner, nonce)).number

    def report(self, owner, session=None, **fields):
        report = Report(session or self.sessions[owner], **fields)
        return self.apply(commands.ApplyReport(owner, report))

    def decide(self, owner, kind, dataset=None):
        dataset = dataset or f"{owner}/visits"
        decision = DecisionDocument(request_id=self.request_id, dataset=dataset, kind=kind)
        endorsement = EndorsementDocument(
            position=1, data_owner="x", decision=wrap_document(decision)
        )
        self.report(owner, endorsements=[wrap_document(endorsement)])
        return self.database.execute("SELECT state FROM requests").fetchone()[0]

    def admit_run(self, key="key", epsilon=1):
        run = RunDocument(
            researcher="rika",
            request_id=self.request_id,
            idempotency_key=key,
            parameters={},
            datasets=DATASETS,
            epsilon=epsilon,
            deadline_milliseconds=1000,
            partial_key=bytes(32),
        )
        return self.apply(commands.AdmitRun(wrap_document(run), 0))

    def answer(self, owner, run, **fields):
        return self.report(owner, answers=[Answer(run.id, **fields)])[0]

    def get_status(self, run):
        return self.state.runs.get_status(self.state.runs.find_run(run.id))


@pytest.fixture
def hub():
    harness = HubHarness()
    assert [harness.decide(owner, "approve") for owner in "ab"] == ["pending", "integrated"]
    return harness


def test_a_rejection_before_the_last_approval_is_final():
    hub = HubHarness()
    steps = [("a", "approve"), ("a", "reject"), ("b", "approve"), ("a", "approve")]
    assert [hub.decide(*step) for step in steps] == ["pending"] + 3 * ["rejected"]
    assert isinstance(hub.admit_run(), ConflictError)


def test_one_owner_cannot_approve_twice_or_for_another():
    hub = HubHarness()
    hub.decide("a", "approve")
    assert hub.decide("a", "approve") == hub.decide("a", "approve", "b/visits") == "pending"
    schemas = {"b/visits": load_default_schema()}
    assert isinstance(hub.report("a", schemas=schemas), PermissionDeniedError)


def test_a_late_rejection_revokes(hub):
    assert hub.decide("a", "reject") == "integrated"
    assert hub.admit_run().answers == ["revoked", "pending"]
    assert isinstance(hub.apply(commands.WithdrawRequest(hub.request_id)), ConflictError)


def test_admission_is_idempotent_and_counted(hub):
    assert hub.admit_run().sequence == hub.admit_run().sequence
    assert isinstance(hub.admit_run(epsilon=2), ConflictError)
    assert hub.admit_run("second").state == "running"
    assert isinstance(hub.admit_run("third"), ConflictError)


def test_the_first_answer_is_final_also_after_a_restart(hub):
    run = hub.admit_run()
    assert hub.answer("a", run, partial=b"first") == Outcome.ACCEPTED
    assert hub.get_status(run).partials == []
    hub.reopen()
    assert hub.answer("a", run, partial=b"second") == Outcome.ACCEPTED
    assert hub.answer("a", run, decline_reason="restored") == Outcome.ACCEPTED
    hub.apply(commands.CloseRun(run.id))
    assert hub.answer("b", run, partial=b"late") == Outcome.REFUSED
    status = hub.get_status(run)
    assert (status.state, status.answers) == ("incomplete", ["delivered", "deadline"])
    assert status.partials == [b"first", None]


def test_a_strict_claim_outlives_the_deadline(hub):
    run = hub.admit_run()
    assert hub.answer("a", run) == Outcome.ACCEPTED
    assert hub.answer("b", run, decline_reason="delivered") == Outcome.REFUSED
    hub.apply(commands.CloseRun(run.id))
    assert hub.get_status(run).state == "delivering"
    hub.answer("a", run, partial=b"value")
    assert hub.get_status(run).partials == [b"value", None]


def test_a_strict_claim_whose_value_is_gone_ends_the_run_and_stays_charged(hub):
    run = hub.admit_run()
    assert hub.answer("a", run) == hub.answer("b", run) == Outcome.ACCEPTED
    for _ in range(2):
        assert hub.answer("a", run, decline_reason="restored") == Outcome.ACCEPTED
    assert hub.get_status(run).state == "delivering"
    hub.apply(commands.SetOwnerRemoved("b", True))
    assert (hub.get_status(run).state, hub.get_status(run).answers) == ("failed", 2 * ["lost"])


def test_a_query_changes_nothing(hub):
    run = hub.admit_run()
    assert hub.answer("a", run, is_query=True) == Outcome.OPEN
    assert hub.get_status(run).answers == ["pending", "pending"]
    hub.answer("a", run)
    assert hub.answer("a", run, is_query=True) == Outcome.OPEN
    hub.answer("a", run, partial=b"value")
    hub.apply(commands.CloseRun(run.id))
    outcomes = [hub.answer(owner, run, is_query=True) for owner in "ab"]
    assert outcomes == [Outcome.ACCEPTED, Outcome.REFUSED]


def test_a_removed_hospital_learns_that_its_undelivered_claim_is_refused(hub):
    run = hub.admit_run()
    assert hub.answer("a", run) == Outcome.ACCEPTED
    hub.apply(commands.SetOwnerRemoved("a", True, refuses_deliveries=True))
    query, delivery = Answer(run.id, is_query=True), Answer(run.id, partial=b"value")
    assert hub.apply(commands.ApplyReport("a", Report(0, answers=[query]))) == [Outcome.REFUSED]
    refusal = hub.apply(commands.ApplyReport("a", Report(0, answers=[delivery])))
    assert isinstance(refusal, ConflictError)
    assert hub.get_status(run).answers == ["removed", "pending"]


def test_an_older_session_changes_nothing(hub):
    run, old_session = hub.admit_run(), hub.sessions["a"]
    hub.open_session("a")
    result = hub.report("a", old_session, answers=[Answer(run.id, partial=b"value")])
    assert isinstance(result, ConflictError)
    assert hub.get_status(run).answers == ["pending", "pending"]


def test_runs_are_paged_only_from_a_run_of_the_caller(hub):
    first, second = hub.admit_run("first"), hub.admit_run("second")

    def list_run_ids(name, before):
        call = ListRuns(None, None, before, 10)
        return [row.id for row in Catalog(hub.state).list_runs(SimpleNamespace(name=name), call)]

    assert list_run_ids("rika", None) == [second.id, first.id]
    assert list_run_ids("rika", second.id) == [first.id]
    for name, before in (("rika", "0" * 64), ("other", second.id)):
        with pytest.raises(NotFoundError, match="has no run"):
            list_run_ids(name, before)
