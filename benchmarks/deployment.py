"""Preparing a cluster for a benchmark: keys, data, approved requests and budgets."""

import asyncio
import concurrent.futures
import contextlib
import multiprocessing
import os
import shutil
import tempfile
import time
import tomllib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any

import riverbend
from benchmarks.duckdb_cache import create_cache_file
from benchmarks.workload import EXAMPLES_DIRECTORY, ApprovedStatistic, find_request_files
from riverbend.client.asynchronous import AsyncClient
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.local.data import get_data_seed, link_snapshot
from riverbend.deploy.local.watchdog import Watchdog
from riverbend.deploy.provisioning import ClusterSettings, ConfigEditor
from riverbend.engine.reference.executor import CACHE_SUFFIX
from riverbend.engine.synthetic import create_synthetic_snapshots
from riverbend.model.request_file import MAX_RUNS
from riverbend.storage.snapshot import open_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.faults.disk_faults import build_slow_sync_environment, compile_library

_CALL_TIMEOUT_SECONDS = 120.0
_PREPARATION_POLL_SECONDS, _PREPARATION_TIMEOUT_SECONDS = 1.0, 600.0
_SNAPSHOT_PATTERN = "[0-9a-f]" * 64

# A row count, a seed and an output directory.
SnapshotJob = tuple[int, int, Path]


def connect_user(cluster: LocalCluster, name: str) -> AsyncClient:
    """Return a client for untimed calls."""
    return riverbend.connect_async(cluster.get_profile_path(name), None, _CALL_TIMEOUT_SECONDS)


def connect_data_owner(cluster: LocalCluster, hospital: str) -> AsyncClient:
    """Return a client for untimed calls of a hospital's first data owner."""
    return connect_user(cluster, f"{hospital}-owner-1")


def get_row_counts(cluster: LocalCluster) -> dict[str, int]:
    """Return the row count of each dataset."""
    return dict(zip(cluster.datasets, cluster.settings.row_counts, strict=True))


def list_snapshot_jobs(settings: ClusterSettings, data_directory: Path) -> dict[str, SnapshotJob]:
    """Return the job that creates each hospital's snapshot below data_directory."""
    if settings.schema.name != "visits":
        data_directory /= settings.schema.name
    jobs = {}
    for index, hospital in enumerate(settings.get_hospital_names()):
        row_count, seed = settings.row_counts[index], get_data_seed(settings, index)
        jobs[hospital] = (row_count, seed, data_directory / f"rows-{row_count}-seed-{seed}")
    return jobs


def list_missing_jobs(jobs: Iterable[SnapshotJob]) -> list[SnapshotJob]:
    """Return those of jobs whose output directory has no snapshot."""
    return [job for job in jobs if not any(job[2].glob(_SNAPSHOT_PATTERN))]


def generate_snapshots(
    settings: ClusterSettings, hospitals: Sequence[str], data_directory: Path
) -> dict[str, Path]:
    """Return each hospital's snapshot, after generating those that data_directory lacks."""
    all_jobs = list_snapshot_jobs(settings, data_directory)
    jobs = {hospital: job for hospital, job in all_jobs.items() if hospital in hospitals}
    missing_jobs = list_missing_jobs(jobs.values())
    if missing_jobs:
        started_at = time.monotonic()
        for _, _, directory in missing_jobs:
            directory.mkdir(parents=True, exist_ok=True)
        create_synthetic_snapshots(settings.schema, missing_jobs)
        row_count = sum(job[0] for job in missing_jobs)
        print(f"generated {row_count:,} rows in {time.monotonic() - started_at:.1f} s")
    return {hospital: next(job[2].glob(_SNAPSHOT_PATTERN)) for hospital, job in jobs.items()}


def create_duckdb_copies(snapshot_paths: Iterable[Path]) -> None:
    """Copy the snapshots into DuckDB's own storage, on which the reference is fastest."""
    started_at = time.monotonic()
    paths = sorted(snapshot_paths, key=lambda path: -open_snapshot(path).row_count)
    with create_process_pool(len(paths)) as pool:
        byte_count = sum(pool.map(_create_duckdb_copy, paths))
    print(f"copied to DuckDB in {time.monotonic() - started_at:.1f} s: {byte_count / 1e9:.2f} GB")


def _create_duckdb_copy(snapshot_path: Path) -> int:
    return create_cache_file(open_snapshot(snapshot_path)).stat().st_size


def create_process_pool(task_count: int) -> concurrent.futures.Executor:
    """Return a pool with at most one process per core."""
    process_count = min(len(os.sched_getaffinity(0)), task_count)
    context = multiprocessing.get_context("spawn")
    return concurrent.futures.ProcessPoolExecutor(process_count, context)


def install_snapshots(
    cluster: LocalCluster, node_names: Sequence[str], data_directory: Path | None
) -> dict[str, str]:
    """Hard-link each named node's snapshot and any DuckDB copy, and return the ids by hospital."""
    configs = [cluster.load_node_config(name) for name in node_names]
    groups = [config.group for config in configs]
    data_directory = data_directory or cluster.directory / "generated"
    paths = generate_snapshots(cluster.settings, groups, data_directory)
    for config in configs:
        if config.group in paths:
            directory = Path(config.data_directory, "snapshots")
            directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            directory.mkdir(exist_ok=True)
            link_snapshot(paths[config.group], directory)
            copy_path = Path(f"{paths[config.group]}{CACHE_SUFFIX}")
            if copy_path.exists() and not (directory / copy_path.name).exists():
                os.link(copy_path, directory / copy_path.name)
    return {hospital: path.name for hospital, path in paths.items()}


def find_snapshots(cluster: LocalCluster, node_names: Sequence[str]) -> dict[str, Path]:
    """Return the installed snapshot of the named nodes' hospitals."""
    return {
        config.group: path
        for config in map(cluster.load_node_config, node_names)
        for path in Path(config.data_directory, "snapshots").glob(_SNAPSHOT_PATTERN)
    }


@contextlib.contextmanager
def run_cluster(
    settings: ClusterSettings,
    directory: Path | None = None,
    data_directory: Path | None = None,
    fsync_delay_seconds: float = 0.0,
    edit_config: ConfigEditor | None = None,
) -> Iterator[LocalCluster]:
    """Run a local cluster. One in directory is reused and left running; any other is deleted."""
    with contextlib.ExitStack() as stack:
        is_temporary = directory is None
        if directory is None:
            if data_directory:
                data_directory.mkdir(parents=True, exist_ok=True)
            # Hard links require the file system of data_directory.
            directory = Path(tempfile.mkdtemp(prefix="riverbend-benchmark-", dir=data_directory))
            stack.callback(Watchdog(directory, is_temporary=True).cancel)
            stack.callback(shutil.rmtree, directory)
        if LocalCluster.exists(directory):
            cluster = LocalCluster(directory)
            if cluster.settings != settings:
                raise InvalidRequestError(f"the cluster in {directory} has other sizes or seed")
        else:
            cluster = LocalCluster.provision(directory, settings, edit_config=edit_config)
        if is_temporary:
            stack.callback(cluster.stop_cluster, force=True)
        if fsync_delay_seconds:
            if any(map(cluster.get_pid, cluster.get_node_names())):
                raise InvalidRequestError(f"stop the cluster in {directory} to delay its fsyncs")
            library_path = compile_library(directory)
            cluster.environment = build_slow_sync_environment(library_path, fsync_delay_seconds)
            print(f"every fsync of a node takes a further {fsync_delay_seconds * 1000:g} ms")
        _start_cluster(cluster, data_directory)
        yield cluster


def _start_cluster(cluster: LocalCluster, data_directory: Path | None) -> None:
    names = cluster.get_node_names()
    snapshot_ids = install_snapshots(cluster, names, data_directory)
    stopped_names = [name for name in names if cluster.get_pid(name) is None]
    if stopped_names == names:
        paths = find_snapshots(cluster, names)
        cluster.resize_nodes([paths[hospital] for hospital in cluster.hospitals])
    started_at = time.monotonic()
    for name in stopped_names:
        cluster.start(name)
    cluster.wait_until_ready()
    if stopped_names:
        cluster.initialize(snapshot_ids)
        cluster.wait_until_ready()
        print(f"started {len(stopped_names)} nodes in {time.monotonic() - started_at:.1f} s")


def wait_until_prepared(cluster: LocalCluster) -> None:
    """Wait until this machine's hospitals have planned their requests and loaded their arrays."""
    started_at = time.monotonic()
    while any(node.is_preparing for node in cluster.get_status()):
        if time.monotonic() > started_at + _PREPARATION_TIMEOUT_SECONDS:
            raise TimeoutError(f"a hospital is preparing after {_PREPARATION_TIMEOUT_SECONDS:g} s")
        time.sleep(_PREPARATION_POLL_SECONDS)
    print(f"waited {time.monotonic() - started_at:.1f} s for planning and loading")


def load_examples(
    patterns: Sequence[str], schema_name: str = "visits", directory: Path = EXAMPLES_DIRECTORY
) -> dict[tuple[str, str], dict[str, Any]]:
    """Return the fields of the matching examples, by category and name."""
    return {
        (path.parent.name, path.stem): tomllib.loads(path.read_text(), parse_float=Decimal)
        for path in find_request_files(patterns, schema_name, directory)
    }


async def approve_examples(
    cluster: LocalCluster, patterns: Sequence[str], directory: Path = EXAMPLES_DIRECTORY
) -> list[ApprovedStatistic]:
    """Integrate the matching examples. Each researcher belongs to the team of one of them."""
    return await approve_requests(cluster, load_examples(patterns, directory=directory))


async def approve_requests(
    cluster: LocalCluster, requests: Mapping[tuple[str, str], dict[str, Any]]
) -> list[ApprovedStatistic]:
    """Integrate each request, keyed by category and name, on all datasets. This is idempotent."""
    statistics = []
    async with contextlib.AsyncExitStack() as stack:
        data_owners = [
            await stack.enter_async_context(connect_data_owner(cluster, hospital))
            for hospital in cluster.hospitals
        ]
        for index, ((category, name), fields) in enumerate(requests.items()):
            team = cluster.researchers[index % len(cluster.researchers) :: len(requests)]
            scope = {"datasets": cluster.datasets, "collaborators": team[1:], "max_runs": MAX_RUNS}
            async with connect_user(cluster, team[0]) as author:
                request = await author.submit_request(fields | scope)
            if request.state != "integrated":
                await asyncio.gather(*(owner.approve_request(request.id) for owner in data_owners))
            parameters = request.document.draft.statistic.parameters
            statistics.append(ApprovedStatistic(name, category, request.id, team, parameters))
    return statistics
