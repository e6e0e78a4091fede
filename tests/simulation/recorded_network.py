"""Networks that release 0.3 left in the simulator; see formats/recorders/simulated_networks.py."""

import functools
import lzma
from pathlib import Path
from typing import NamedTuple

import msgspec

from riverbend.consensus.records import Entry
from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_request_id
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.configuration import HUB_GROUP
from tests.simulation.deployment import Backup, Shape
from tests.simulation.disk import Disk
from tests.simulation.hub_log_checker import Attempt


class RecordedBackup(NamedTuple):
    disks: dict[str, Disk]
    lost_disk_names: set[str]
    # Those of the entries that a snapshot covers.
    terms: list[int]

    def build_backup(self):
        committed = [(Entry(index, term), term) for index, term in enumerate(self.terms, 1)]
        for disk in self.disks.values():
            for entry in (
                entry
                for batch in (*disk.batches, disk.unsynced_batch)
                if batch
                for entry in batch.entries
            ):
                if self.terms[entry.index - 1 : entry.index] == [entry.term]:
                    committed[entry.index - 1] = entry, entry.term
        return Backup(self.disks, self.lost_disk_names, committed)


class RecordedEnvelope(NamedTuple):
    """An envelope that has left, with the fields of its debit."""

    owner: str
    run_id: str
    commitment: bytes
    year: int
    charge: int
    rho: int


class RecordedNetwork(msgspec.Struct):
    """The backups are by group name. The other fields are as of last_backups."""

    seconds_to_new_year: float
    learner_count: int
    early_backups: dict[str, RecordedBackup]
    last_backups: dict[str, RecordedBackup]
    requests: list[Signed]
    request_states: dict[str, str]
    # (request id, dataset) and (request id, owner) pairs.
    signed_approvals: list[tuple[str, str]]
    acknowledged_blocks: list[tuple[str, str]]
    runs: list[RunDocument]
    # By run id and owner.
    answers: dict[str, dict[str, str]]
    unfinished_ids: list[str]
    # By commitment.
    plaintexts: dict[bytes, bytes]
    envelopes: list[RecordedEnvelope]

    def get_shape(self):
        voter_counts = {name: len(backup.disks) for name, backup in self.last_backups.items()}
        voter_counts[HUB_GROUP] -= self.learner_count
        return Shape(self.seconds_to_new_year, voter_counts, self.learner_count)

    def inform_users(self, workload):
        workload.requests = {compute_request_id(item.payload): item for item in self.requests}
        workload.request_ids = [key for key in workload.requests if key in self.request_states]
        workload.epsilon = decode(self.requests[0].payload, RequestDocument).draft.epsilon
        researchers = {item.credentials.identity.name: item for item in workload.researchers}
        workload.runs = [(researchers[run.researcher], run) for run in self.runs]

    def inform_checker(self, checker):
        requests, hub = checker.requests, checker.hub
        checker.losses.unconverted_owners = self.last_backups.keys() - {HUB_GROUP}
        for signed in self.requests:
            request_id = compute_request_id(signed.payload)
            requests.observe_draft(request_id, decode(signed.payload, RequestDocument).draft)
            requests.cancellations |= {(request_id, "rejected"), (request_id, "withdrawn")}
        requests.signed_approvals.update(self.signed_approvals)
        for request_id, state in self.request_states.items():
            if state != "pending":
                requests.observe_outcome(request_id, state)
            # A rollback can lose these approvals before any converted ledger has shown them.
            for owner in requests.list_owners(request_id) if state == "integrated" else ():
                checker.ledgers.excuses[owner].votes.add((request_id, True))
        for request_id, owner in self.acknowledged_blocks:
            requests.blocked_ids[owner].add(request_id)
        checker.results.submission_times |= {run.compute_id(): 0 for run in self.runs}
        for run_id, answers in self.answers.items():
            hub.answers[run_id], hub.attempts[run_id, 0] = answers, Attempt(0, answers, 0, 0)
        for commitment, plaintext in self.plaintexts.items():
            checker.ledgers.observe_candidate(commitment, plaintext)
        for envelope in self.envelopes:
            key = run_id, owner = envelope.run_id, envelope.owner
            checker.envelopes.observe_earlier_envelope(owner, envelope)
            checker.results.earlier_commitments[key] = envelope.commitment
            if self.answers[run_id][owner] == DELIVERED:
                hub.accepted_commitments[key] = envelope.commitment
                checker.losses.add_partial_holder(run_id, owner, HUB_GROUP)


@functools.cache
def load_networks():
    content = lzma.decompress(Path(__file__).with_name("networks-0.3.0.xz").read_bytes())
    return msgspec.msgpack.decode(content, type=list[RecordedNetwork])
