"""An owner state machine on in-memory SQLite, with unsigned documents."""

import functools
import os

from riverbend.consensus.database import open_memory_database
from riverbend.migrations import owner_schema
from riverbend.migrations.schema import create_memory_database
from riverbend.model.request_file import load_request_draft
from riverbend.owner.state import commands, listings
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.publications import Publication
from riverbend.privacy.pacing import get_year_start
from riverbend.protocol.documents import DecisionDocument, RequestDocument, compute_request_id
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.ledger import (
    DataOwnerEntry,
    IntegrationEntry,
)
from riverbend.protocol.owner_calls import ListDebits, build_nonce
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.transport.identity import Identity

DATASET = "hospital-01/visits"
UNIT = 10**9
SENDER = b"sender"
DATA_OWNER = ("hospital-01-owner-1", b"key")


def wrap_document(document):
    return Signed(encode(document), b"", b"")


@functools.cache
def build_request(
    datasets=(DATASET,),
    max_runs=100,
    sql="SELECT COUNT(*) AS n FROM visits",
    collaborators=(),
    **keys,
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
            "collaborators": collaborators,
            **keys,
        }
    )
    plan = compile_statistic(draft.statistic, load_default_schema())
    return RequestDocument(
        author="rika", draft=draft, release=plan.release, columns_read=tuple(plan.columns_read)
    )


def build_identity(name, public_key, role="data_owner", serial_number="1"):
    return Identity(name, role, "hospital-01", public_key, serial_number, 0)


OPERATOR = build_identity("op", b"operator-key", "operator")
# The result of a change that another change of its subject has overtaken.
OVERTAKEN = "overtaken"


def build_run(run_id):
    return Signed(run_id.encode(), b"", b"")


def build_candidate(partial):
    return commands.Candidate("1", b"plaintext-" + partial, b"hash-" + partial, partial)


class OwnerHarness:
    """Without a database, the hospital has synced, and has a year, a data owner and a dataset."""

    def __init__(self, database=None):
        self.database = database or create_memory_database(owner_schema.TABLES)
        self.state = OwnerState()
        self.state.open(self.database)
        self.clock, self.request_id = 1000, None
        if database is None:
            self.start_session()
            self.apply(commands.OpenYear, 2027)
            self.set_data_owner(*DATA_OWNER)
            self.publish_dataset("a")

    @classmethod
    def create_empty(cls):
        return cls(create_memory_database(owner_schema.TABLES))

    def copy(self):
        self.state.flush()
        copy = OwnerHarness(open_memory_database(self.database.serialize("main")))
        copy.clock, copy.request_id = self.clock, self.request_id
        return copy

    def apply_command(self, command):
        return self.state.apply(self.clock, encode(command))

    def apply(self, command_type, *fields, **named_fields):
        self.clock += 1
        return self.apply_command(command_type(self.clock, *fields, **named_fields))

    def start_session(self):
        """Act as a new leader whose hub has a prefix of the ledger, and then gets the rest."""
        session_id = os.urandom(16)
        assert self.apply(commands.StartSession, session_id, os.urandom(32)) is None
        self.apply_command(commands.ConfirmLedger(session_id, self.state.ledger.position))

    def open_next_year(self):
        year = self.state.budgets.year + 1
        self.apply(commands.AdvanceClock, get_year_start(year))
        self.apply(commands.OpenYear, year)

    def start_change(self):
        ledger = self.state.ledger
        return build_nonce(ledger.position, ledger.record_hash, os.urandom(16))

    def make_change(self, command_type, caller, nonce, *fields):
        """Return None if the change is in force, and otherwise OVERTAKEN or its refusal."""
        result = self.apply(command_type, caller, nonce or self.start_change(), *fields)
        return result if isinstance(result, Exception) else None if result else OVERTAKEN

    def publish_dataset(
        self, snapshot_id, budget=10 * UNIT, dataset=DATASET, schema=None, operator=OPERATOR
    ):
        schema = schema or load_default_schema()
        publication = Publication("op", dataset, os.urandom(8).hex(), schema, snapshot_id)
        return self.make_change(commands.PublishDataset, operator, None, publication, budget)

    def set_data_owner(self, name, public_key, nonce=None, operator=OPERATOR):
        entry = DataOwnerEntry("op", name, public_key, ())
        return self.make_change(commands.SetDataOwner, operator, nonce, entry)

    def set_policy(self, nonce=None, data_owner=DATA_OWNER, dataset=DATASET, **changes):
        caller = build_identity(*data_owner)
        return self.make_change(commands.SetPolicy, caller, nonce, dataset, changes)

    def confirm_budget(self, remaining, data_owner=DATA_OWNER):
        caller = build_identity(*data_owner)
        return self.make_change(commands.ConfirmBudget, caller, None, DATASET, remaining)

    def decide(self, request_id, kind, data_owner=DATA_OWNER):
        decision = DecisionDocument(request_id=request_id, dataset=DATASET, kind=kind)
        caller = build_identity(*data_owner)
        return self.apply(commands.Decide, caller, self.start_change(), wrap_document(decision))

    def integrate(self, max_runs=100, is_approved=True, **fields):
        request = wrap_document(build_request(max_runs=max_runs, **fields))
        self.request_id = compute_request_id(request.payload)
        if is_approved:
            self.decide(self.request_id, "approve")
        return self.apply(commands.Integrate, IntegrationEntry(request, []), DATASET)

    def build_hold(self, run_id, epsilon=UNIT // 10, researcher="rika", partial=b"p", run=None):
        terms = commands.RunTerms(run_id, self.request_id, DATASET, researcher, epsilon)
        publication = self.state.governance.publications.get(DATASET)
        fields = (
            {},
            publication.publication_id if publication else "none",
            build_candidate(partial),
        )
        return commands.Hold(self.clock, terms, run or build_run(run_id), *fields, SENDER)

    def hold(self, *arguments, **options):
        return self.apply_command(self.build_hold(*arguments, **options))

    def resume(self, run_id, sender=SENDER, partial=None, run=None):
        terms = commands.RunTerms(run_id, self.request_id, DATASET, "rika", 1)
        signer = build_identity("rika", b"rika-key", "researcher")
        candidate = partial and build_candidate(partial)
        command = commands.Resume(terms, run or build_run(run_id), signer, sender, candidate)
        return self.apply_command(command)

    def settle(self, verdicts=(), **fields):
        return self.apply(
            commands.Settle, self.state.session_id, [*dict(verdicts).items()], **fields
        )

    def list_claims(self, sender=SENDER):
        """Return what sender may send once the hub has every receipt."""
        return {
            position: self.state.release.build_claim(debit, self.state.ledger.position, sender)
            for position, debit in self.state.debits.outbox.items()
        }

    def list_envelopes(self, sender=SENDER):
        claims = self.list_claims(sender).values()
        return {claim.run_id: claim.partial for claim in claims if claim.partial}

    def answer_claims(self, outcome=Outcome.ACCEPTED, is_unsent=False, run_id=None):
        """Commit outcome for the debit of run_id, or for the whole outbox."""
        outbox = self.state.debits.outbox
        positions = [key for key in outbox if run_id in (None, outbox[key].entry.run_id)]
        return self.settle(
            verdicts=dict.fromkeys(positions, outcome == Outcome.ACCEPTED),
            unsent_envelopes=[(position, SENDER) for position in positions if is_unsent],
        )

    def list_debits(self):
        rows = listings.iterate_debits(self.state, ListDebits(DATASET, None, None, None, 100))
        return [(row.hold.run_id, row.state, row.plaintext) for row, _ in rows]

    def get_debit_state(self, run_id):
        return self.state.debits.find_debit(run_id).state

    def get_budget(self, year=None):
        return self.state.budgets.get_budget(DATASET, year)
