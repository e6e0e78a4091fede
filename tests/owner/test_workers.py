"""Real worker processes, without a node."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.engine.version import get_software_version
from riverbend.model.request_file import load_request_draft
from riverbend.node.children import ChildTemplate
from riverbend.owner.compute import supervisor, tasks
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.arrays.cache import ArrayCache
from riverbend.owner.compute.plan_cache import select_plan_groups
from riverbend.owner.compute.rounds.sealing import select_runs
from riverbend.owner.snapshots import SnapshotStore
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_request_id
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.envelope import read_values
from riverbend.query.compiler import compile_statistic
from riverbend.system.configuration import Profile, load_config
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.system.processes import ForkServer
from riverbend.transport.identity import Credentials
from tests.node.test_child_processes import renew_certificate

DATASET, NODE = "hospital-01/visits", "hospital-01-1"
REQUEST = {
    "title": "Respiratory visits",
    "purpose": "Test",
    "datasets": [DATASET],
    "epsilon": 0.001,
    "max_runs": 100,
    "max_rows_per_patient": 1,
    "sql": "SELECT age, COUNT(*) FROM visits WHERE regexp_matches(diagnosis_code, '^J') GROUP BY 1",
}


class Study:
    def __init__(self, directory):
        settings = ClusterSettings(hospital_count=1, researcher_count=0, row_counts=[2000])
        cluster = LocalCluster.provision(directory, settings)
        cluster.load_data()
        self.config_path = str(cluster.get_config_path(NODE))
        [snapshot_path] = cluster.load_node_config(NODE).snapshot_directory.iterdir()
        self._store = SnapshotStore(cluster.load_node_config(NODE))
        asyncio.run(self._store.verify_installed_snapshots())
        self._cluster, self._snapshot_id = cluster, snapshot_path.name
        self._requests = {}
        self.code = ApprovedCode(lambda request_id, _: self._requests[request_id])

    def build_task(self, author="rika", version=3, **changes):
        """Return the task of a run by rika with epsilon 0.001, of REQUEST with changes."""
        draft = load_request_draft(REQUEST | changes)
        draft = replace(draft, statistic=replace(draft.statistic, version=version))
        plan = compile_statistic(draft.statistic, self._cluster.settings.schema)
        request = encode(
            RequestDocument(
                author=author, draft=draft, release=plan.release, columns_read=plan.columns_read
            )
        )
        self._requests[compute_request_id(request)] = request
        run = RunDocument(
            researcher="rika",
            request_id=compute_request_id(request),
            idempotency_key="key",
            parameters={},
            datasets=draft.datasets,
            epsilon=10**6,
            deadline_milliseconds=30_000,
            partial_key=X25519PrivateKey.generate().public_key().public_bytes_raw(),
        )
        rika = Credentials(load_config(self._cluster.get_profile_path("rika"), Profile))
        runs = [rika.sign("run", encode(run))]
        groups = tuple(select_plan_groups(plan, self._cluster.settings.schema))
        return tasks.ComputePartials(
            DATASET,
            self._snapshot_id,
            runs,
            bytes(32),
            max_cpu_seconds=60,
            timeout_seconds=60,
            array_groups=groups,
        )

    async def run_task(self, workers, task, worker_index=0):
        reply = await workers.call_worker(worker_index, task)
        return task.decode_reply(reply)

    async def compute_values(self, workers, task, worker_index=0):
        candidates = (await self.run_task(workers, task, worker_index)).candidates
        return [list(read_values(item.plaintext, item.commitment)) for item in candidates]

    def list_processes(self):
        pids = set()
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if self.config_path.encode() in path.read_bytes():
                    pids.add(int(path.parent.name))
        return pids

    @contextlib.asynccontextmanager
    async def run_workers(self, worker_count):
        template = ChildTemplate(ForkServer("riverbend.owner.compute.worker", self.config_path))
        arrays = ArrayCache(self._cluster.load_node_config(NODE), self._store)
        workers = supervisor.WorkerSupervisor(template, self.code, arrays, worker_count)
        loops = [asyncio.create_task(workers.supervise_worker(n)) for n in range(worker_count)]
        try:
            await wait_until(lambda: len(workers._processes) == worker_count)
            yield workers
        finally:
            for loop in loops:
                loop.cancel()
            template.stop()
        await wait_until(lambda: not self.list_processes())


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    return Study(tmp_path_factory.mktemp("pool"))


async def wait_until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.02)


def test_worker_signs_with_a_reloaded_certificate(study):
    task = study.build_task()
    verifier = Credentials(study._cluster.load_node_config(NODE)).verifier

    async def identify_signer(workers):
        [candidate] = (await study.run_task(workers, task)).candidates
        return verifier.verify("partial", decode(candidate.partial, Signed))

    async def check():
        async with study.run_workers(1) as workers, asyncio.timeout(60):
            original, pids = await identify_signer(workers), study.list_processes()
            expected = renew_certificate(study._cluster, NODE)
            assert await identify_signer(workers) == original != expected
            workers._template.reload_certificate()
            while await identify_signer(workers) != expected:
                pass
            assert study.list_processes() == pids

    asyncio.run(check())


def merge_tasks(first, second):
    return replace(first, runs=first.runs + second.runs)


def test_requests_with_equal_code_share_a_batch_and_every_split_gives_equal_values(study):
    first, second = study.build_task(), study.build_task(title="Another request")
    batch = merge_tasks(first, second)

    async def compute():
        async with study.run_workers(2) as workers:
            expected = [(await study.compute_values(workers, task))[0] for task in (first, second)]
            assert expected[0] != expected[1]
            assert await study.compute_values(workers, batch, 1) == expected
            parts = [replace(batch, part_index=index, part_count=3) for index in range(3)]
            replies = [await study.run_task(workers, part) for part in parts]
            exact_parts = [reply.exact_values for reply in replies]
            versions = [reply.engine_version for reply in replies]
            total = replace(batch, exact_parts=exact_parts, part_versions=versions)
            assert await study.compute_values(workers, total, 1) == expected
            reply = await study.run_task(workers, replace(batch, omits_candidates=True))
            shared = select_runs(replace(batch, exact_parts=[reply.exact_values]), 1, 2)
            assert await study.compute_values(workers, shared, 1) == expected[1:]
            forged = [replace(run, signature=bytes(64)) for run in batch.runs]
            for task in (parts[0], total):
                with pytest.raises(PermissionDeniedError):
                    await study.run_task(workers, replace(task, runs=forged))
            # A part from other software may have other exact values, so the noise must not repeat.
            mixed = replace(total, part_versions=[b"other", *versions[1:]])
            mixed_values = await study.compute_values(workers, mixed)
            assert mixed_values not in (expected, await study.compute_values(workers, mixed))

    asyncio.run(compute())


def test_a_value_from_parts_of_machines_that_round_differently_can_be_reused(study):
    task = study.build_task()

    async def compute():
        async with study.run_workers(1) as workers:
            parts = [replace(task, part_index=index, part_count=2) for index in range(2)]
            first, second = [await study.run_task(workers, part) for part in parts]
            software_version = get_software_version(first.engine_version)
            total = replace(
                task,
                exact_parts=[first.exact_values, second.exact_values],
                part_versions=[first.engine_version, software_version + bytes(16)],
            )
            (candidate,) = (await study.run_task(workers, total)).candidates
            assert get_software_version(candidate.engine_version) == software_version
            (repeated,) = (await study.run_task(workers, total)).candidates
            assert repeated.commitment != candidate.commitment
            upgraded = replace(total, part_versions=[first.engine_version, bytes(32)])
            (candidate,) = (await study.run_task(workers, upgraded)).candidates
            assert get_software_version(candidate.engine_version) != software_version

    asyncio.run(compute())


@pytest.mark.parametrize(
    ("changes", "error_type", "message"),
    [
        ({"author": "other"}, PermissionDeniedError, "neither the author nor a collaborator"),
        ({"epsilon": 0.0001}, InvalidRequestError, "exceeds the request's"),
        ({"max_rows_per_patient": 2}, InvalidRequestError, "2 different statistics"),
    ],
)
def test_each_run_of_a_batch_is_checked_against_its_own_request(
    study, changes, error_type, message
):
    with pytest.raises(error_type, match=message):
        study.code.authorize_task(merge_tasks(study.build_task(), study.build_task(**changes)))


def test_scan_is_interrupted_at_its_timeout_and_the_next_is_right(study):
    task = study.build_task()

    async def interrupt_scans():
        async with study.run_workers(1) as workers:
            expected = await study.compute_values(workers, task)
            assert await study.compute_values(workers, replace(task, timeout_seconds=0)) == []
            for microseconds in range(10, 1000, 30):
                limited = replace(task, timeout_seconds=microseconds / 1e6)
                assert await study.compute_values(workers, limited) in ([], expected)
                assert await study.compute_values(workers, task) == expected

    asyncio.run(interrupt_scans())


def test_a_worker_that_is_starting_ends_with_its_supervisor(study):
    async def cancel_supervisor():
        async with study.run_workers(2) as workers:
            template_pid = workers._template._server._process.pid
            os.kill(template_pid, signal.SIGSTOP)
            cancelled = asyncio.create_task(workers.supervise_worker(2))
            await asyncio.sleep(0.1)
            cancelled.cancel()
            os.kill(template_pid, signal.SIGCONT)
            # The template forks in order, so the cancelled worker exists before this one does.
            loop = asyncio.create_task(workers.supervise_worker(2))
            await wait_until(lambda: len(workers._processes) == 3)
            loop.cancel()

    # run_workers waits for every process to exit.
    asyncio.run(cancel_supervisor())


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_lost_worker_and_template_are_replaced(study, monkeypatch, signal_number):
    task = study.build_task()

    async def lose_processes():
        async with study.run_workers(1) as workers:
            pids = study.list_processes()
            for pid in pids:
                os.kill(pid, signal_number)
            with monkeypatch.context() as patch, pytest.raises(UnavailableError):
                patch.setattr(supervisor, "_SILENCE_SECONDS", 0.1)
                await study.run_task(workers, replace(task, max_cpu_seconds=0))
            await wait_until(lambda: workers.is_ready() and not pids & study.list_processes())
            assert await study.compute_values(workers, task)

    asyncio.run(lose_processes())
