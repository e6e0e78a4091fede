"""An owner state machine on in-memory SQLite, with unsigned documents."""

import functools
import os
import sqlite3

from riverbend.model.request_file import load_request_draft
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.release import build_claim
from riverbend.protocol.documents import DecisionDocument, RequestDocument, compute_request_id
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.ledger import (
    ChangeStartEntry,
    DataOwnerEntry,
    DatasetEntry,
    IntegrationEntry,
)
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic

DATASET = "hospital-01/visits"
UNIT = 10**9
SENDER = b"sender"
DATA_OWNER = ("hospital-01-owner-1", b"key")


def wrap_document(document):
    return Signed(encode(document), b"", b"")


@functools.cache
def build_request(
    datasets=(DATASET,), max_runs=100, sql="SELECT COUNT(*) AS n FROM visits", collaborators=()
):
    draft = load_request_draft(
        {
            "title": "Visits",
            "purpose": "Test",
            "datasets": list(datasets),
            "epsilon": 5,
            "max_runs": max_runs,
            "max_rows_per_patient": 1,
            "sql": sql,
            "collaborators": list(collaborators),
        }
    )
    plan = compile_statistic(draft.statistic, load_default_schema())
    return RequestDocument(
        author="rika", draft=draft, release=plan.release, columns_read=tuple(plan.columns_read)
    )


class OwnerHarness:
    def __init__(self, database=None, is_upgraded=True):
        self.database = database or sqlite3.connect(":memory:")
        self.state = OwnerState()
        self.state.open(self.database)
        self.clock, self.inputs_id, self.clock_year = 1000, "inputs", 0
        self.epoch = 1
        if database is None:
            if is_upgraded:
                self.apply(commands.UpgradeRules)
            self.apply(commands.OpenYear, 2027)
            self.set_data_owner(*DATA_OWNER)
            self.publish_dataset("a")

    def copy(self):
        self.state.flush()
        self.database.commit()
        database = sqlite3.connect(":memory:")
        self.database.backup(database)
        return OwnerHarness(database)

    def apply(self, command_type, *fields):
        self.clock += 1
        return self.state.apply(self.clock, encode(command_type(self.clock, *fields)))

    def publish_dataset(self, snapshot_id, budget=10 * UNIT):
        entry = DatasetEntry("op", DATASET, snapshot_id, load_default_schema())
        return self.apply(commands.PublishDataset, self.start_change(), entry, budget)

    def start_change(self):
        return self.apply(commands.StartChange, ChangeStartEntry("op", os.urandom(16)), self.epoch)

    def set_data_owner(self, name, public_key, nonce=None):
        entry = DataOwnerEntry("op", name, public_key, ())
        return self.apply(commands.SetDataOwner, nonce or self.start_change(), entry)

    def set_policy(self, nonce=None, data_owner=DATA_OWNER, **changes):
        return self.apply(
            commands.SetPolicy, nonce or self.start_change(), *data_owner, DATASET, changes, True
        )

    def decide(self, request_id, kind, data_owner=DATA_OWNER):
        decision = DecisionDocument(request_id=request_id, dataset=DATASET, kind=kind)
        return self.apply(commands.Decide, *data_owner, wrap_document(decision))

    def integrate(self, max_runs=100, is_approved=True, **fields):
        request = wrap_document(build_request(max_runs=max_runs, **fields))
        self.request_id = compute_request_id(request.payload)
        if is_approved:
            self.decide(self.request_id, "approve")
        return self.apply(commands.Integrate, IntegrationEntry(request, []), DATASET)

    def hold(self, run_id, epsilon=UNIT // 10, allows_strict=True, researcher="rika", partial=b"p"):
        terms = commands.RunTerms(run_id, self.request_id, DATASET, researcher, epsilon, True)
        candidate = commands.Candidate("1", b"plaintext-" + partial, b"hash-" + partial, partial)
        fields = (allows_strict, SENDER, self.inputs_id, self.clock_year)
        return self.apply(commands.Hold, terms, {}, "a", candidate, *fields)

    def list_claims(self):
        return {
            position: build_claim(debit, may_send=True, may_have_left=False)
            for position, debit in self.state.debits.outbox.items()
        }

    def answer_claims(self, outcome=Outcome.ACCEPTED):
        outcomes = [
            (position, outcome, bool(claim.partial or claim.decline_reason))
            for position, claim in self.list_claims().items()
        ]
        self.apply(commands.Settle, outcomes, 0)

    def get_budget(self, year=None):
        return self.state.budgets.get_budget(DATASET, year)
