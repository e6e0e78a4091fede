"""Real worker processes, without a node."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.model.request_file import load_request_draft
from riverbend.owner.compute import tasks, worker_pool
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_request_id
from riverbend.protocol.encoding import encode
from riverbend.protocol.envelope import read_values
from riverbend.query.compiler import compile_statistic
from riverbend.system.configuration import Profile, load_config
from riverbend.transport.identity import Credentials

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
        draft = load_request_draft(REQUEST)
        plan = compile_statistic(draft.statistic, cluster.settings.schema)
        self.request = encode(
            RequestDocument(
                author="rika", draft=draft, release=plan.release, columns_read=plan.columns_read
            )
        )
        request_id = compute_request_id(self.request)
        run = RunDocument(
            researcher="rika",
            request_id=request_id,
            idempotency_key="key",
            parameters={},
            datasets=draft.datasets,
            epsilon=draft.epsilon,
            deadline_milliseconds=30_000,
            partial_key=X25519PrivateKey.generate().public_key().public_bytes_raw(),
        )
        rika = Credentials(load_config(cluster.get_profile_path("rika"), Profile))
        runs = [rika.sign("run", encode(run))]
        self.key = (request_id, snapshot_path.name)
        self.task = tasks.ComputePartials(
            request_id,
            DATASET,
            snapshot_path.name,
            runs,
            estimated_seconds=0.1,
            noise_secret=bytes(32),
        )

    async def compute_values(self, pool):
        [candidate] = (await pool.run_task(self.task)).candidates
        return tuple(read_values(candidate.plaintext, candidate.commitment))

    def list_processes(self):
        pids = set()
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if self.config_path.encode() in path.read_bytes():
                    pids.add(int(path.parent.name))
        return pids

    @contextlib.asynccontextmanager
    async def run_pool(self, worker_count):
        pool = worker_pool.WorkerPool(self.config_path, worker_count, lambda *_: self.request)
        supervisors = [asyncio.create_task(pool.supervise_worker()) for _ in range(worker_count)]
        try:
            await wait_until(lambda: len(pool._workers) == worker_count)
            yield pool
        finally:
            for supervisor in supervisors:
                supervisor.cancel()
            pool.stop()
        await wait_until(lambda: not self.list_processes())


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    return Study(tmp_path_factory.mktemp("pool"))


async def wait_until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.02)


def test_idle_workers_are_replaced_by_forks_that_inherit_the_plans(study, monkeypatch):
    monkeypatch.setattr(worker_pool, "RENEWAL_IDLE_SECONDS", 0.1)

    async def renew_workers():
        async with study.run_pool(2) as pool:
            old_pids = study.list_processes()
            await study.compute_values(pool)
            # Only the template stays.
            await wait_until(lambda: len(study.list_processes() & old_pids) == 1)
            assert [list(worker.prepared_keys) for worker in pool._workers] == 2 * [[study.key]]
            # An old worker's planner exits after that worker.
            await wait_until(lambda: len(study.list_processes()) == 3)
            pids = study.list_processes()
            assert not any("duckdb" in Path(f"/proc/{pid}/maps").read_text() for pid in pids)
            # Each worker gets one of the tasks, and draws noise of its own.
            first, second = await asyncio.gather(*(study.compute_values(pool) for _ in range(2)))
            assert first == second

    asyncio.run(renew_workers())


def test_no_task_fails_during_renewals(study, monkeypatch):
    monkeypatch.setattr(worker_pool, "RENEWAL_IDLE_SECONDS", 0.001)

    async def compute_during_renewals():
        async with study.run_pool(2) as pool:
            partials, workers = [], set()
            while len(workers) < 12:
                partials += await asyncio.gather(*(study.compute_values(pool) for _ in range(3)))
                workers.update(pool._workers)
                await asyncio.sleep(0.005)
            return partials

    partials = asyncio.run(compute_during_renewals())
    assert len(set(partials)) == 1


def test_a_worker_that_is_starting_ends_with_its_supervisor(study):
    async def cancel_supervisor():
        async with study.run_pool(2) as pool:
            template_pid = pool._template._process.pid
            os.kill(template_pid, signal.SIGSTOP)
            cancelled = asyncio.create_task(pool.supervise_worker())
            await asyncio.sleep(0.1)
            cancelled.cancel()
            os.kill(template_pid, signal.SIGCONT)
            # The template forks in order, so the cancelled worker exists before this one does.
            supervisor = asyncio.create_task(pool.supervise_worker())
            await wait_until(lambda: len(pool._workers) == 3)
            supervisor.cancel()

    # run_pool waits for every process to exit.
    asyncio.run(cancel_supervisor())


def test_only_worker_is_the_template_itself_and_is_replaced_after_a_crash(study):
    async def crash_worker():
        async with study.run_pool(1) as pool:
            for _ in range(2):
                [pid] = study.list_processes()
                os.kill(pid, signal.SIGKILL)
                await wait_until(lambda: not pool.is_ready())
                await wait_until(pool.is_ready)
            assert await study.compute_values(pool)

    asyncio.run(crash_worker())
