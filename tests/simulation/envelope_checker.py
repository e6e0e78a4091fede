"""Checks what hospitals send to the hub against their ledgers and the replies that they got."""

import collections
import math
from dataclasses import dataclass, field

from riverbend.hub.gateway.uploads import UploadStore
from riverbend.protocol import hub_calls, ledger
from riverbend.protocol.closures import DELIVERED, RunRecord
from riverbend.protocol.documents import PartialDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.uploads import UploadSlice
from tests.simulation.loss_excuses import FaultCounts


@dataclass
class _Session:
    """nonce is that of the OpenSession call, and of the session's LeaderEntry."""

    nonce: bytes
    generation: int
    loss_count: int
    fault_counts: FaultCounts
    start_time: float
    # The debits that were settled at its start, whose partials it must return.
    settled_ids: list = field(default_factory=list)
    # By run id: the charge of each envelope that fills the escrow window.
    outstanding_charges: dict = field(default_factory=dict)
    # By report number: each receipt that was sent, until the hub has acknowledged it.
    receipts: dict = field(default_factory=dict)
    # The signed runs, by sequence.
    pulled_runs: dict = field(default_factory=dict)


class EnvelopeChecker:
    """An envelope counts as sent once a session has passed it to its hub client."""

    def __init__(self, deployment, checker):
        # By owner and run id: the DebitEntry of each sent envelope, over all restores.
        self.sent_entries = {owner: {} for owner in deployment.owners}
        # The (run id, owner) pairs for which a reply has shown no acceptance.
        self.unaccepted_keys = set()
        self._deployment, self._checker, self._losses = deployment, checker, checker.losses
        self._simulation = deployment.simulation
        self._path_counts = deployment.simulation.path_counts
        # By commitment: its owner's loss count, and the hub's generation, when it was last sent.
        self._sent_commitments = {}
        # By (owner, session number).
        self._sessions = {}
        # An uploaded envelope leaves with its key, whichever gateway has its slices.
        self._uploads = UploadStore()
        self._follower_pull_times = collections.defaultdict(set)

    def has_left(self, commitment):
        return commitment in self._sent_commitments

    def list_sent_commitments(self):
        return list(self._sent_commitments)

    def observe_earlier_envelope(self, owner, entry):
        """Note an envelope that an earlier release has sent."""
        self.sent_entries[owner][entry.run_id] = entry
        self._sent_commitments[entry.commitment] = (0, 0)

    def observe_frame(self, replica, is_pull):
        if replica.is_leader:
            self._follower_pull_times[replica.name].clear()
        elif is_pull:
            # Pulls that were queued before the replica stepped down may still leave, all at once.
            self._follower_pull_times[replica.name].add(self._simulation.now)
            assert len(self._follower_pull_times[replica.name]) < 4, "a follower has a hub session"

    # Calls

    def observe_call(self, owner, replica, call):
        if isinstance(call, hub_calls.Report):
            is_deposed = replica is not self._deployment.groups[owner].find_leader()
            self._path_counts["report of a deposed leader"] += is_deposed
            if call.receipt:
                self._sessions[owner, call.session].receipts[call.number] = call.receipt
            for sent in call.answers:
                answer = self._uploads.resolve_answer(owner, sent)
                assert answer.partial or not sent.upload_key, "a key was sent before its upload"
                if answer.partial:
                    self._check_claim(owner, self._sessions.get((owner, call.session)), answer)
                elif not answer.decline_reason:
                    self._path_counts["query"] += 1
        elif isinstance(call, UploadSlice):
            self._uploads.add_slice(owner, call)
        elif isinstance(call, hub_calls.ReturnRecords):
            for record in call.runs:
                run_id = decode(record.run.payload, RunDocument).compute_id()
                for partial in record.partials:
                    self._path_counts["partial returned by its hospital"] += 1
                    self._check_partial(owner, run_id, partial)
                    is_accepted = (run_id, owner) in self._checker.hub.accepted_commitments
                    assert is_accepted, "a partial was returned that the hub never accepted"

    def _check_partial(self, owner, run_id, encoded):
        """Return the debit of a partial that leaves."""
        debit = self._checker.ledgers.models[owner].debits.get(run_id)
        assert debit, "an envelope was sent without a committed debit"
        assert debit.state != "refunded", "a refunded envelope was sent"
        commitment = decode(decode(encoded, Signed).payload, PartialDocument).commitment
        first_entry = self.sent_entries[owner].setdefault(run_id, debit.entry)
        commitments = {commitment, first_entry.commitment, debit.entry.commitment}
        assert len(commitments) == 1, "a second value of one run left the hospital"
        return debit

    def _check_claim(self, owner, session, answer):
        checker, run_id = self._checker, answer.run_id
        debit = self._check_partial(owner, run_id, answer.partial)
        assert answer.commitment == debit.entry.commitment, "a claim has a wrong commitment"
        is_receipted = checker.ledgers.is_receipted(debit.record_hash)
        assert is_receipted, "an envelope left before the receipt of its debit"
        is_receipted = session.nonce in checker.ledgers.receipted_session_ids
        assert is_receipted, "an envelope left before the receipt of its leader"
        attempt = checker.hub.attempts.get((run_id, session.generation))
        assert attempt, "an envelope left for a run that its generation has not opened"
        latest_time = attempt.max_expiry_time + 1 if checker.is_hub_healthy else math.inf
        assert self._simulation.now < latest_time, "an envelope left after its run had closed"
        context = loss_count, _ = self._losses.counts[owner], session.generation
        if previous := self._sent_commitments.get(answer.commitment):
            self._path_counts["envelope repeated after a restore"] += previous[0] != loss_count
            self._path_counts["envelope repeated for a resumed run"] += previous[1] != context[1]
        elif debit.entry.charge and checker.ledgers.has_one_sender(owner, run_id):
            charges = session.outstanding_charges
            charges[run_id] = debit.entry.charge
            is_within = len(charges) == 1 or sum(charges.values()) <= debit.max_window
            assert is_within, "the envelopes without a verdict exceed the escrow window"
        if previous != context:
            checker.ledgers.check_continuation(owner)
        self._sent_commitments[answer.commitment] = context
        self._losses.add_partial_holder(run_id, owner, owner)

    # Replies

    def observe_reply(self, owner, call, reply, loss_count):
        """loss_count is what LossHistory.count_losses returned at the start of the call."""
        match call:
            case hub_calls.OpenSession():
                self._observe_session(owner, call, reply, loss_count)
            case hub_calls.Report():
                self._observe_outcomes(owner, self._sessions[owner, call.session], call, reply)
            case hub_calls.PullWork():
                self._observe_work(owner, call, reply)
            case hub_calls.FetchRunRecords():
                for run_id, record in zip(call.run_ids, reply, strict=False):
                    if record and record.closure:
                        self._observe_record(owner, run_id, record, call)

    def _observe_session(self, owner, call, reply, loss_count):
        if reply.generation == self._checker.hub.generation:
            loss_count = self._losses.count_losses(owner)
        fault_counts = self._checker.ledgers.get_fault_counts(owner)
        now = self._simulation.now
        session = _Session(call.nonce, reply.generation, loss_count, fault_counts, now)
        session.settled_ids = self._checker.ledgers.models[owner].list_run_ids("settled")
        self._sessions[owner, reply.number] = session
        if reply.receipt:
            head = decode(reply.receipt.payload, ledger.ReceiptDocument)
            self._checker.ledgers.mark_receipted(head.record_hash)
        self._path_counts[f"session with a {reply.copy_state} copy"] += 1

    def _observe_outcomes(self, owner, session, report, outcomes):
        is_current = session.loss_count == self._losses.count_losses(owner)
        # The hub refuses a gap, so its reply also acknowledges the earlier reports.
        for number in [number for number in session.receipts if number <= report.number]:
            receipt = decode(session.receipts.pop(number).payload, ledger.ReceiptDocument)
            self._checker.ledgers.observe_receipt(owner, receipt, session.start_time)
        if report.is_complete and is_current:
            self._checker.ledgers.observe_sync(owner, session.fault_counts)
            self._losses.observe_sync(owner)
            self._losses.share_partials(session.settled_ids, owner)
        for answer, outcome in zip(report.answers, outcomes, strict=True):
            session.outstanding_charges.pop(answer.run_id, None)
            if outcome in (hub_calls.Outcome.REFUSED, hub_calls.Outcome.INTERRUPTED):
                self.unaccepted_keys.add((answer.run_id, owner))

    def _observe_work(self, owner, call, work):
        runs = self._sessions[owner, call.session].pulled_runs
        runs.update((item.sequence, item.run) for item in work.runs)
        for item in work.closures.items if work.closures else ():
            if item.closure and item.sequence in runs:
                record = RunRecord(runs[item.sequence], item.closure)
                self._observe_record(owner, item.run_id, record, call)

    def _observe_record(self, owner, run_id, record, call):
        results = self._checker.results
        closure = results.observe_closure(record.run, record.closure)
        is_listed = results.closure_answers[run_id][closure.generation][owner] == DELIVERED
        if not is_listed or results.may_have_lost_debit(run_id, owner):
            self.unaccepted_keys.add((run_id, owner))
        for encoded in record.partials:
            self._path_counts["partial fetched by its hospital"] += 1
            if not call.offset and len(encoded) < call.max_byte_count:
                partial = decode(decode(encoded, Signed).payload, PartialDocument)
                assert partial.owner == owner, "a hospital got the partial of another"
