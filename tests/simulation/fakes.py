"""Replacements for what a node takes from its machine: keys, clocks, sockets, files and workers.

Each finds its process through the running event loop.
"""

import asyncio
import contextlib
import logging
import math
import zlib
from functools import partial
from types import SimpleNamespace
from unittest import mock

from riverbend.consensus.epochs import get_epoch
from riverbend.consensus.file_quorum import UNAPPLIED_INDEX, FileQuorum
from riverbend.consensus.status import get_role
from riverbend.model.schema import Column, Schema
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.configuration import Member
from riverbend.system.futures import complete_future
from riverbend.transport.identity import Identity, RevocationList
from tests.simulation import hub_children
from tests.simulation.fake_workers import FakeWorkerTemplate, seal_draws

SCHEMA = Schema("visits", "patient_id", (Column("patient_id", "identifier"),))
SNAPSHOT_IDS = [digit * 64 for digit in "12345"]
get_process = asyncio.get_running_loop


class Address(str):
    """A replica's name, with a hash that does not depend on PYTHONHASHSEED."""

    def __hash__(self):
        return zlib.crc32(self.encode())


class FakeVerifier:
    """A certificate is an encoded Identity, and every signature is valid."""

    def identify(self, certificate):
        return decode(certificate, Identity)

    def verify(self, kind, signed):
        return self.identify(signed.certificate)


class FakeCredentials:
    def __init__(self, name, role, group):
        self.identity = Identity(name, role, group, name.encode(), name, math.inf)
        self.certificate = encode(self.identity)
        self.verifier = FakeVerifier()
        self.revocations = RevocationList()

    def adopt_revocations(self, revocations):
        self.revocations = revocations

    def sign(self, kind, payload):
        return Signed(payload, self.certificate, b"")


class ReplicaAdapter:
    """The interface of Replica, on a SimulatedReplica."""

    def __init__(self, config, credentials, state_machine):
        self.on_applied = self.on_role_change = self.on_restored = None
        self.members = [
            Member(item.name, Address(item.name), "", item.is_learner) for item in config.members
        ]
        self.state_machine = state_machine
        self._process = get_process()
        self._replica = self._process.replica
        self.subscribe_to_commits = self._replica.subscribe_to_commits

    @property
    def is_leader(self):
        return self._replica.is_leader

    @property
    def is_active(self):
        return self._replica.is_active

    @property
    def epoch(self):
        return self._replica.node.core.epoch

    def get_status(self):
        # A due timer still runs while a crashed process unwinds.
        core = self._replica.node and self._replica.node.core
        leader, role = (core.leader, get_role(core)) if core else (None, None)
        return SimpleNamespace(leader=leader, role=role, members=self.members, detail="")

    def list_problems(self):
        """Stands in for the read barrier with which a node's health starts."""
        node = self._replica.node
        applied_term = node.core.log.get_position(node.applied_index).term
        return [] if get_epoch(applied_term) == self.epoch else ["the replica is catching up"]

    def propose(self, command, timeout_seconds=5.0):
        return self._submit(partial(self._replica.propose, command), timeout_seconds)

    def get_file_quorum(self):
        node = self._replica.node
        return node.get_file_quorum() if node else FileQuorum(frozenset(), UNAPPLIED_INDEX)

    async def read_barrier(self, timeout_seconds=5.0):
        await self._submit(self._replica.read_barrier, timeout_seconds)

    async def transfer_leadership(self, name):
        def start_transfer():
            leadership = self._replica.node.core.leadership
            if leadership and name in leadership.get_successors():
                leadership.start_transfer(name)

        self._replica.schedule(0, start_transfer)

    def _submit(self, request, timeout_seconds):
        future = self._process.create_future()
        if not self._process.is_closed():
            request(partial(complete_future, future), timeout_seconds)
        return future


class FakeWitness:
    """A witness that also outlasts a reboot, which only lets a process answer for more."""

    def __init__(self, digests, directory, group, name):
        self.read_digest = partial(digests.get, name)
        self.write_digest = partial(digests.__setitem__, name)


class FakeSnapshotStore:
    """Every replica has the one snapshot."""

    def __init__(self, config):
        self.oversized_ids = set()

    def list_staged_ids(self):
        return []

    def has_snapshot(self, snapshot_id):
        return True

    def list_snapshot_ids(self):
        return frozenset(SNAPSHOT_IDS)

    def list_stored_ids(self):
        """No snapshot has a directory that could be deleted."""
        return set()

    def pin_snapshot(self, snapshot_id):
        """No snapshot is evicted."""

    def get_age_seconds(self, snapshot_id):
        return 0.0

    def get_manifest(self, snapshot_id):
        fields = {"exclusion_version": "", "source_row_counts": {}}
        return SimpleNamespace(schema=SCHEMA, tables=(), segments=(), **fields)

    async def install_snapshot(self, snapshot_id):
        return True


class _FailureHandler(logging.Handler):
    """Ends the simulation with any exception that production code logs."""

    def emit(self, record):
        process = get_process()
        if record.exc_info and not process.is_closed():
            process.simulation.schedule(0, raise_error, record.exc_info[1])


def raise_error(error):
    raise error


def _create_credentials(config):
    return FakeCredentials(config.name, "hub" if config.group == "hub" else "owner", config.group)


async def _dial(address, credentials, group, proxy, choose_condition):
    process = get_process()
    return process.deployment.connect(process, str(address), credentials.identity)


async def _listen(*arguments):
    pass


@contextlib.contextmanager
def install_fakes(simulation):
    """Patch the production modules for the duration of one simulation."""
    clock = SimpleNamespace(
        time=lambda: get_process().get_unix_time(),
        time_ns=lambda: int(get_process().get_unix_time() * 1e9),
        monotonic=lambda: simulation.now,
    )
    replacements = {
        "hub.node.ChildTemplate": hub_children.FakeChildTemplate,
        "hub.node.BlobFiles": hub_children.FakeBlobFiles,
        "hub.child.BlobFiles": hub_children.FakeBlobFiles,
        "hub.child.listen": hub_children.listen_as_gateway,
        "hub.blobs.store.asyncio.to_thread": hub_children.run_in_thread,
        "hub.blobs.maintenance.ORPHAN_PASS_COUNT": simulation.random.choice([1, 3]),
        "hub.messages.MAX_PULL_BYTES": 1000,
        "hub.state.runs.DEFERRED_RUN_COUNT": 3,
        "hub.gateway.server.check_signature": lambda *_: None,
        "hub.node.UtilizationMeter": lambda: SimpleNamespace(measure_utilization=lambda: 1.0),
        # A simulation has too few open runs for the real value to cause long periods.
        "hub.pacing._PERIOD_SECONDS_PER_RUN": 0.002,
        "hub.node.bind_socket": lambda *_: None,
        "hub.node.share_listener": lambda listener, count: [[listener]] * count,
        "hub.gateway.pulls.time": clock,
        "node.base.Credentials": _create_credentials,
        "node.base.Replica": ReplicaAdapter,
        "node.base.time": clock,
        "node.base.Node.get_problems": lambda node: node.replica.list_problems(),
        "hub.node.read_boot_id": lambda: get_process().replica.boot_id,
        "owner.dataset_api.time": clock,
        "owner.node.Witness": partial(FakeWitness, {}),
        "owner.node.ReceiptMarker": lambda _: SimpleNamespace(
            is_set=False, create_file=lambda: None
        ),
        "owner.node.SnapshotStore": FakeSnapshotStore,
        "owner.compute.rounds.gate.random": SimpleNamespace(SystemRandom=lambda: simulation.random),
        "owner.compute.rounds.gate.time": clock,
        "owner.compute.rounds.gate.sleep_until": lambda time: asyncio.sleep(time - simulation.now),
        "owner.compute.supervisor.read_available_bytes": lambda _: float("inf"),
        "owner.node.ChildTemplate": FakeWorkerTemplate,
        # A simulation is shorter than the real timeout.
        "owner.compute.supervisor._SILENCE_SECONDS": 1.0,
        "owner.node.bind_socket": lambda *_: None,
        "owner.leader.reuse.seal_draws": seal_draws,
        "owner.node.listen": _listen,
        "owner.peers.time": clock,
        "owner.leader.recovery.time": clock,
        "owner.node.time": clock,
        "transport.endpoint.dial": _dial,
        "transport.group.random": simulation.random,
    }
    logger = logging.getLogger("riverbend")
    with contextlib.ExitStack() as stack:
        for name, replacement in replacements.items():
            stack.enter_context(mock.patch(f"riverbend.{name}", replacement))
        stack.enter_context(mock.patch("os.urandom", simulation.random.randbytes))
        stack.enter_context(mock.patch.multiple(logger, handlers=[_FailureHandler()], propagate=0))
        stack.callback(asyncio._set_running_loop, None)
        yield
