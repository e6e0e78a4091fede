"""Scripted users and hospitals, which see the hub only through its public calls."""

import asyncio
import contextlib
import hashlib
import os
import re

import pytest
from msgspec.structs import replace

from riverbend.deploy.authority import CertificateAuthority
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    PartialDocument,
    RunDocument,
    compute_request_id,
)
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import Answer, Outcome
from riverbend.protocol.network_records import MembershipDocument, NetworkRecords
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import UnavailableError
from riverbend.transport.identity import Credentials
from tests.hub.harness import build_request, build_run
from tests.hub.node_harness import InProcessHub

DEADLINE_SECONDS = 30
LOSSES = ("node restore", "machine image")


def get_run_id(run):
    return decode(run.payload, RunDocument).compute_id()


class ScriptedHospital:
    """It answers runs only when told to. A ledger record is an endorsement, a veto or None."""

    def __init__(self, network, name):
        self._hub, self._network, self.name = network.hub, network, name
        self.credentials = network.issue_credentials(f"{name}-1", "owner", name)
        self.dataset, self.ledger, self.session = f"{name}/visits", [None], None
        self.network_records, self.is_restored = NetworkRecords(), False
        # What it returns in a sync, by id. A record has its partial only once that is accepted.
        self.requests, self.records = {}, {}
        self.partials = {}
        self._acknowledged_position = self._report_number = self._loss_position = 0
        self._loss_hash = b""

    def call(self, call):
        return self._hub.call(self.credentials, call)

    def open_session(self):
        """Return the position at which the hub's copy of the ledger ends."""
        self.session, self._report_number = self.call(hub_calls.OpenSession(os.urandom(16))), 0
        position = decode(self.session.receipt.payload, int) if self.session.receipt else 0
        is_history_lost = position < self._acknowledged_position
        self.network_records = self.call(
            hub_calls.ExchangeNetworkRecords(
                self.session.number, self.network_records, is_history_lost, False, self.is_restored
            )
        )
        return position

    def sync(self, first_position=None):
        """first_position is given if the ledger differs from the hub's copy from there on."""
        position = self.open_session()
        self.call(hub_calls.ReturnRecords([*self.requests.values()], [*self.records.values()]))
        self._send_receipt(
            first_position or position + 1,
            schemas={self.dataset: load_default_schema()},
            publication_ids={self.dataset: "first"},
            budgets=[BudgetStatus(self.dataset, 2027, Policy())],
            is_complete=True,
            ledger_origin=self.name.encode(),
        )

    def report(self, **fields):
        self._report_number += 1
        version = self.network_records.version
        number, fields["loss_position"] = self._report_number, self._loss_position
        fields["loss_hash"] = self._loss_hash
        return self.call(
            hub_calls.Report(self.session.number, number, records_version=version, **fields)
        )

    def _send_receipt(self, first_position, **fields):
        records = list(enumerate(self.ledger, 1))[first_position - 1 :]
        self.report(
            receipt=self.credentials.sign("receipt", encode(len(self.ledger))),
            first_position=first_position,
            endorsements=[item for _, item in records if isinstance(item, Signed)],
            vetoes=[item for item in records if isinstance(item[1], hub_calls.Cancellation)],
            **fields,
        )
        self._acknowledged_position = len(self.ledger)

    def append_record(self, record):
        self.ledger.append(record)
        if self.session:
            self._send_receipt(len(self.ledger))

    def append_loss(self):
        self._loss_position, self._loss_hash = len(self.ledger) + 1, os.urandom(32)
        self.append_record(None)

    def build_endorsement(self, kind, dataset=None):
        request_id, position = self._network.request_id, len(self.ledger) + 1
        decision = DecisionDocument(
            request_id=request_id, dataset=dataset or self.dataset, kind=kind
        )
        signed = Signed(encode(decision), b"", b"")
        endorsement = EndorsementDocument(position=position, data_owner="x", decision=signed)
        return self.credentials.sign("endorsement", encode(endorsement))

    def decide(self, *kinds):
        request = hub_calls.ReturnedRequest(self._network.request, 0)
        for kind in kinds:
            self.requests.setdefault(self._network.request_id, request)
            self.append_record(self.build_endorsement(kind))

    def pull_work(self):
        """Do what a pull asks for, apart from its runs. Return the ids of those."""
        version, session = self.network_records.version, self.session.number
        work = self.call(hub_calls.PullWork(0, 0, version, 0.01, session))
        if work.network_records:
            self.network_records = work.network_records
            self.report()
        for cancellation in work.cancellations:
            if cancellation.replaces_approval or cancellation.request_id not in self.requests:
                self.append_record(cancellation)
        for _, request_id in work.integrations:
            if not self.requests[request_id].endorsements:
                self._fetch_integration(request_id)
        for run_id in work.missing_run_ids:
            if run_id in self.partials:
                record = replace(self.records[run_id], partials=[self.partials[run_id]])
                self.call(hub_calls.ReturnRecords(runs=[record]))
            else:
                self.call(hub_calls.ReturnRecords(lost_run_ids=[run_id]))
        return [get_run_id(item.run) for item in work.runs if item.remaining_seconds > 0]

    def _fetch_integration(self, request_id):
        with contextlib.suppress(UnavailableError):
            integration = self.call(hub_calls.GetIntegration(request_id))
            request = hub_calls.ReturnedRequest(integration.request, 0, integration.endorsements)
            self.requests[request_id] = request

    def fetch_outcome(self):
        """Store the outcome of the request that this hospital has rejected."""
        request_id = self._network.request_id
        outcome = self.call(hub_calls.GetRequestState(request_id))
        self.requests[request_id] = replace(self.requests[request_id], outcome=outcome)

    def build_claim(self, run):
        """Debit the run unless that is done, and return the answer with its one partial."""
        run_id = get_run_id(run)
        if run_id not in self.partials:
            partial = PartialDocument(
                run_digest=hashlib.sha256(run.payload).digest(),
                owner=self.name,
                commitment=os.urandom(32),
                envelope=os.urandom(32),
            )
            self.partials[run_id] = encode(self.credentials.sign("partial", encode(partial)))
            self.records[run_id] = RunRecord(run, publication_id="first")
            self.append_record(None)
        encoded = self.partials[run_id]
        commitment = decode(decode(encoded, Signed).payload, PartialDocument).commitment
        return Answer(run_id, "", encoded, commitment, "first")

    def claim(self, run, stores_verdict=True):
        answer = self.build_claim(run)
        (outcome,) = self.report(answers=[answer])
        if outcome == Outcome.ACCEPTED and stores_verdict:
            record = self.records[answer.run_id]
            self.records[answer.run_id] = replace(record, partials=[answer.partial])
        return outcome

    def decline(self, run, reason):
        return self.report(answers=[Answer(get_run_id(run), reason)])[0]

    def query(self, run):
        return self.decline(run, reason="")

    def fetch_closures(self):
        run_ids = [run_id for run_id, record in self.records.items() if not record.closure]
        for run_id, found in zip(
            run_ids, self.call(hub_calls.FetchRunRecords(run_ids)), strict=True
        ):
            self.records[run_id] = replace(self.records[run_id], closure=found and found.closure)


class Network:
    """The hospitals a, b and c, and a pending request on a and b that allows two runs."""

    def __init__(self, directory, **hub_options):
        self._directory = directory
        self.authority = CertificateAuthority.create(directory / "authority")
        hub_files = self.authority.issue_identity("hub-1", "hub", "hub", directory)
        self.hub = InProcessHub(directory / "hub", hub_files, **hub_options)
        self.rika = self.issue_credentials("rika", "researcher", "consortium")
        self.admin = self.issue_credentials("admin", "admin", "consortium")
        self.hospitals = {name: ScriptedHospital(self, name) for name in "abc"}
        self.a, self.b, self.c = self.hospitals.values()
        self.sync("abc")
        self.hub.run_for(6)
        self.pull_work()
        self.backups = {
            "empty": self.hub.empty_backup,
            "before the request": self.hub.create_backup(),
        }
        self.submit_request("ab")

    def issue_credentials(self, name, role, group):
        return Credentials(self.authority.issue_identity(name, role, group, self._directory))

    def submit_request(self, names, max_runs=2):
        """Submit the request that the other methods then refer to."""
        self._datasets = tuple(f"{name}/visits" for name in names)
        self.request = self.rika.sign("request", encode(build_request(self._datasets, max_runs)))
        self.request_id = compute_request_id(self.request.payload)
        self.call(hub_calls.SubmitRequest(self.request))
        self.backups["pending"] = self.hub.create_backup()

    def integrate(self):
        for dataset in self._datasets:
            self.hospitals[dataset[0]].decide("approve")
        assert self.get_request_state() == "integrated"
        self.pull_work()
        self.backups["before the run"] = self.hub.create_backup()
        return self

    def call(self, call, user=None):
        """Make a user's call. The connected hospitals pull while it waits for more than 0.1 s."""
        reply = self.hub.start_call(user or self.rika, call)
        while not reply.done():
            self.hub.loop.run_until_complete(asyncio.wait([reply], timeout=0.1))
            if not reply.done():
                self.pull_work()
        return reply.result()

    def pull_work(self):
        for hospital in self.hospitals.values():
            if hospital.session:
                hospital.pull_work()

    def sync(self, names):
        for name in names:
            self.hospitals[name].sync()

    def restore(self, backup, loss="node restore", **options):
        """Disconnect every hospital, and restore a backup or the one with that name."""
        for hospital in self.hospitals.values():
            hospital.session = None
        backup = self.backups[backup] if isinstance(backup, str) else backup
        self.hub.restore(backup, is_history_lost=loss == "node restore", **options)

    def reboot(self):
        self.restore(self.hub.create_backup(), loss=None)

    def restart_process(self):
        self.hub.restore(self.hub.create_backup(), begins_epoch=False)

    def get_request_state(self):
        return self.call(hub_calls.GetRequestState(self.request_id))

    def get_request_status(self):
        return self.call(hub_calls.GetRequestStatus(self.request_id))

    def get_decision_states(self):
        return [item.state for _, item in sorted(self.get_request_status().decisions.items())]

    def withdraw_request(self):
        self.call(hub_calls.WithdrawRequest(self.request_id))

    def sign_run(self, key="key", names=None, epsilon=10**6):
        datasets = tuple(f"{name}/visits" for name in names) if names else self._datasets
        run = build_run(self.request_id, key, epsilon, datasets)
        return self.rika.sign(
            "run", encode(replace(run, deadline_milliseconds=DEADLINE_SECONDS * 1000))
        )

    def submit_run(self, run, is_key_new=False):
        return self.call(hub_calls.SubmitRun(run, is_key_new=is_key_new))

    def start_run(self, *arguments, **options):
        run = self.sign_run(*arguments, **options)
        self.submit_run(run, is_key_new=True)
        return run

    def read_run(self, run, **options):
        return self.call(hub_calls.GetRunStatus(get_run_id(run), **options))

    def resume_run(self, run, is_automatic=False):
        return self.call(hub_calls.ResumeRun(get_run_id(run), is_automatic))

    def pass_deadline(self):
        self.hub.run_for(DEADLINE_SECONDS + 0.1)

    def return_result(self, status, user=None):
        record = RunRecord(status.run, status.closure, list(filter(None, status.partials)))
        self.call(hub_calls.ReturnResult(self.request, record), user)

    def sign_membership(self, name, is_removed, admin=None):
        admin = admin or self.admin
        number = self.call(hub_calls.StartMembershipChange(name), admin)
        document = MembershipDocument(owner=name, is_removed=is_removed, number=number)
        return hub_calls.SetMembership(admin.sign("membership", encode(document)))

    def set_membership(self, name, is_removed, admin=None):
        self.call(self.sign_membership(name, is_removed, admin), admin or self.admin)

    def list_members(self):
        return "".join(item.budget.dataset[0] for item in self.call(hub_calls.ListDatasets()))

    def confirm_revocations(self):
        """Follow the advice of the refusal that users get while most hospitals are absent."""
        with pytest.raises(UnavailableError, match="--generation") as refusal:
            self.call(hub_calls.ListDatasets())
        self.authority.confirm_revocations(int(re.findall(r"\d+", str(refusal.value))[-1]))
        with pytest.raises(UnavailableError, match="in force"):
            self.publish_revocations()

    def publish_revocations(self, *names):
        if names:
            self.authority.revoke_certificates(*names)
        call = hub_calls.PublishRevocations(self.authority.revocation_list_path.read_bytes())
        self.call(call, self.admin)
