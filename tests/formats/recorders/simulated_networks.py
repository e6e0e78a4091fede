"""Records the disks of networks that release 0.3 ran in its simulator, under load and faults.

Usage, in that release's checkout:

    PYTHONPATH=.:src python PATH/simulated_networks.py COUNT OUTPUT.xz

Each network loses power just after a debit. tests/simulation/recorded_network.py has the fields.
"""

import contextlib
import lzma
import sys
from pathlib import Path

import msgspec

from riverbend.protocol.documents import DecisionDocument, compute_request_id
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import SubmitRequest
from riverbend.protocol.owner_calls import Decide
from tests.simulation import ledger_model
from tests.simulation.deployment import _NEW_YEAR_TIME, Deployment
from tests.simulation.fakes import install_fakes
from tests.simulation.network_campaign import wait_until
from tests.simulation.network_faults import NetworkFaultInjector
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.scheduler import Simulation


class RecordedWorkload(NetworkWorkload):
    def __init__(self, deployment):
        super().__init__(deployment)
        self.requests = {}

    async def _call(self, credentials, group, call):
        if isinstance(call, SubmitRequest):
            self.requests[compute_request_id(call.request.payload)] = call.request
        elif isinstance(call, Decide):
            # The release's client attaches the request.
            request_id = decode(call.decision.payload, DecisionDocument).request_id
            call = msgspec.structs.replace(call, request=self.requests[request_id])
        return await super()._call(credentials, group, call)


class InjectorWithoutLosses(NetworkFaultInjector):
    def _restore_owner(self, owner):
        pass

    def _jump_clocks(self, _):
        pass


def describe_backups(deployment):
    backups = {}
    for name in deployment.groups:
        backup = deployment.create_backup(name)
        disks = backup.disks
        index = max(disk.snapshot.position.index for disk in disks.values())
        terms = [entry.term for entry, _ in backup.committed[:index]]
        backups[name] = disks, sorted(backup.lost_disk_names), terms
    return backups


def describe_envelopes(checker):
    return [
        (owner, hold.run_id, commitment, hold.year, *charges)
        for owner, holds in checker._sent_holds.items()
        for commitment, hold in holds.items()
        for charges in [(ledger_model.get_charge(hold), ledger_model.compute_rho(hold))]
    ]


def has_applied_all(deployment):
    group = deployment.groups["hub"]
    disks = [replica.disk for replica in group.replicas.values()]
    batches = filter(
        None, (item for disk in disks for item in (*disk.batches, disk.unsynced_batch))
    )
    indexes = (entry.index for batch in batches for entry in batch.entries)
    return max(indexes, default=0) <= group.checker.max_applied_index


def has_accepted_claim(checker):
    return any("accepted" in answers.values() for answers in checker.answers.values())


def record_network(seed):
    simulation = Simulation(seed)
    with install_fakes(simulation), contextlib.closing(Deployment(simulation)) as deployment:
        checker, workload = deployment.checker, RecordedWorkload(deployment)
        deployment.start()
        wait_until(simulation, workload.start_task(workload.set_up()).done, "the set-up")
        workload.start_task(workload.generate_load())
        simulation.run_for(1.5)
        early_backups = describe_backups(deployment)
        InjectorWithoutLosses(deployment).start()
        simulation.run_for(3)
        simulation.run_until(lambda: not checker.has_no_held_debit(), 2)
        simulation.run_until(lambda: has_accepted_claim(checker), 0.05)
        # The checker knows the effect only of the hub's applied entries.
        simulation.run_until(lambda: has_applied_all(deployment), 60)
        return {
            "seconds_to_new_year": _NEW_YEAR_TIME - deployment.get_unix_time("clients"),
            "learner_count": deployment._learner_count,
            "early_backups": early_backups,
            "last_backups": describe_backups(deployment),
            "requests": list(workload.requests.values()),
            "request_states": checker.request_states,
            "signed_approvals": sorted(checker.signed_approvals),
            "acknowledged_blocks": sorted(checker.acknowledged_blocks),
            "runs": [document for _, document in workload._runs],
            "answers": checker.answers,
            "unfinished_ids": list(checker._unfinished_ids),
            "plaintexts": checker._plaintexts,
            "envelopes": describe_envelopes(checker),
        }


if __name__ == "__main__":
    networks = list(map(record_network, range(int(sys.argv[1]))))
    Path(sys.argv[2]).write_bytes(lzma.compress(msgspec.msgpack.encode(networks)))
