"""Replacements for what a node takes from its machine: keys, clocks, sockets, files and workers.

Each finds its process through the running event loop.
"""

import asyncio
import contextlib
import hashlib
import logging
import math
import zlib
from functools import partial
from types import SimpleNamespace
from unittest import mock

from riverbend.consensus.replica import _complete_future
from riverbend.model.schema import Column, Schema
from riverbend.owner.compute import tasks
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.documents import PartialDocument, RequestDocument, RunDocument, RunLimits
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.configuration import Member
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.approvals import verify_integration
from riverbend.transport.identity import Identity, RevocationList

SCHEMA = Schema("visits", "patient_id", (Column("patient_id", "identifier"),))
SNAPSHOT_ID = "5" * 64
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
        self.members = [Member(item.name, Address(item.name), "") for item in config.members]
        self._process = get_process()
        self._replica = self._process.replica
        self.subscribe_to_commits = self._replica.subscribe_to_commits
        self.is_deferrable = lambda _: False
        self._replica.is_deferrable = lambda command: self.is_deferrable(command)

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
        return SimpleNamespace(leader=self._replica.node.core.leader, members=self.members)

    def propose(self, command, timeout_seconds=5.0):
        return self._submit(partial(self._replica.propose, command), timeout_seconds)

    async def read_barrier(self, timeout_seconds=5.0):
        await self._submit(self._replica.read_barrier, timeout_seconds)

    def _submit(self, request, timeout_seconds):
        future = self._process.create_future()
        if not self._process.is_closed():
            request(partial(_complete_future, future), timeout_seconds)
        return future


class FakeSnapshotStore:
    """Every replica has the one snapshot."""

    def __init__(self, config):
        self._row_count = get_process().deployment.row_count

    def has_snapshot(self, snapshot_id):
        return True

    def list_snapshot_ids(self):
        return frozenset([SNAPSHOT_ID])

    def get_row_count(self, snapshot_id):
        return self._row_count

    def get_manifest(self, snapshot_id):
        return SimpleNamespace(schema=SCHEMA)

    async def install_snapshot(self, snapshot_id):
        return True


class FakeWorkerPool:
    """Takes a random time per task, sometimes crashes, and gives each candidate a unique value."""

    def __init__(self, config_path, worker_count, read_request):
        self.worker_count = worker_count
        self._read_request = read_request
        self._process = get_process()
        self._deployment = self._process.deployment

    def is_ready(self):
        return True

    async def supervise_worker(self):
        pass

    def prepare_statistic(self, request_id, dataset, snapshot_id):
        pass

    async def run_task(self, task):
        return task.decode_reply(await self.submit_task(task))

    def submit_task(self, task):
        process = self._process
        future = process.create_future()
        if not process.is_closed():
            seconds = process.simulation.random.expovariate(1 / self._deployment.compute_seconds)
            process.call_later(seconds, self._finish_task, task, seconds, future)
        return future

    def _finish_task(self, task, seconds, future):
        simulation = self._process.simulation
        if future.done() or self._process.is_closed():
            return
        try:
            if simulation.draw_chance(simulation.network.loss_probability):
                simulation.path_counts["worker crash"] += 1
                raise UnavailableError("the worker crashed")
            if isinstance(task, tasks.VerifyIntegration):
                verify_integration(FakeVerifier(), task.entry)
                future.set_result(encode(None))
            else:
                future.set_result(encode(self._compute_partials(task, seconds)))
        except RiverbendError as error:
            future.set_exception(error)

    def _compute_partials(self, task, seconds):
        try:
            request = self._read_request(task.request_id, task.dataset)
        except RiverbendError as error:
            raise UnavailableError(str(error)) from None
        runs = [decode(signed.payload, RunDocument) for signed in task.runs]
        for run in runs:
            RunLimits(decode(request, RequestDocument)).check_run(run)
        for run in runs:
            self._deployment.checker.observe_execution(request, run, task.dataset)
        if len(runs) > 1:
            self._process.simulation.path_counts["batch of runs"] += 1
        if task.part_count > 1:
            return tasks.Computed([], bytes(8 * len(runs)), seconds, 0.0)
        return tasks.Computed(list(map(self._create_candidate, task.runs, runs)), b"", 0, 0)

    def _create_candidate(self, signed_run, run):
        checker = self._deployment.checker
        credentials = self._process.node.credentials
        owner = credentials.identity.group
        plaintext = b"value-%08d" % next(self._deployment.value_sequence)
        commitment = hashlib.sha256(plaintext).digest()
        checker.observe_candidate(owner, commitment, plaintext)
        document = PartialDocument(
            run_digest=hashlib.sha256(signed_run.payload).digest(),
            owner=owner,
            commitment=commitment,
            envelope=plaintext,
        )
        signed = encode(credentials.sign("partial", encode(document)))
        return Candidate(run.researcher, plaintext, commitment, signed)


class FakeChildTemplate:
    """No gateway runs: connections reach the node's Service directly."""

    def __init__(self, *arguments):
        pass

    async def start_child(self, *arguments):
        await get_process().create_future()


class _FailureHandler(logging.Handler):
    """Ends the simulation with any exception that production code logs."""

    def emit(self, record):
        process = get_process()
        if record.exc_info and not process.is_closed():
            process.simulation.schedule(0, _raise_error, record.exc_info[1])


def _raise_error(error):
    raise error


def _create_credentials(config):
    return FakeCredentials(config.name, "hub" if config.group == "hub" else "owner", config.group)


async def _dial(address, credentials, group, proxy):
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
    )
    replacements = {
        "hub.node.ChildTemplate": FakeChildTemplate,
        "hub.node.bind_socket": lambda *_: None,
        "client.changes.os": SimpleNamespace(urandom=simulation.random.randbytes),
        "hub.owner_api.time": clock,
        "node.base.Credentials": _create_credentials,
        "node.base.Replica": ReplicaAdapter,
        "node.base.time": clock,
        "owner.api.os": SimpleNamespace(urandom=simulation.random.randbytes),
        "owner.api.time": clock,
        "owner.node.SnapshotStore": FakeSnapshotStore,
        "owner.node.WorkerPool": FakeWorkerPool,
        "owner.node.bind_socket": lambda *_: None,
        "owner.node.listen": _listen,
        "owner.peers.time": clock,
        "owner.leader.session.os": SimpleNamespace(urandom=simulation.random.randbytes),
        "transport.endpoint.dial": _dial,
        "transport.group.random": simulation.random,
    }
    logger = logging.getLogger("riverbend")
    with contextlib.ExitStack() as stack:
        for name, replacement in replacements.items():
            stack.enter_context(mock.patch(f"riverbend.{name}", replacement))
        stack.enter_context(mock.patch.multiple(logger, handlers=[_FailureHandler()], propagate=0))
        stack.callback(asyncio._set_running_loop, None)
        yield
