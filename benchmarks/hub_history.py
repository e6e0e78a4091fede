"""A hub with a long history: its lists, idle CPU time, restart and catch-up from an empty disk.

The history is written directly into the stopped replicas, with the sizes of real rows and archives.
A year has 1,825,000 runs, and needs about 3 GB on each replica without its archives.
"""

import argparse
import asyncio
import contextlib
import hashlib
import os
import random
import shutil
import sys
import time
from collections.abc import Awaitable, Callable, Sequence, Sized
from pathlib import Path

import apsw

from benchmarks import hub_scripts, options
from benchmarks.deployment import connect_data_owner, connect_user
from benchmarks.hub import run_hub
from benchmarks.machine import describe_cpu, sample_processes, subtract_samples
from riverbend.client import forecasts, models
from riverbend.consensus.snapshots import MAX_RETAINED_LOG_BYTES
from riverbend.consensus.state_storage import StateStorage
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.format import BlobBuilder, Extent
from riverbend.hub.state.run import Run
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.hub_calls import OpenSession
from riverbend.protocol.owner_calls import SpendingRows
from riverbend.system.configuration import HUB_GROUP
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials

_RUNS_PER_REQUEST = 5000 / 300
_RUNS_PER_ARCHIVE = 500
# A partial with its share of the receipts.
_PARTIAL_BYTES = 1500
_IDLE_SECONDS = 5
_NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT :{})"
_REQUEST_ROWS = (
    "INSERT INTO requests (sequence, id, title, author, state, epsilon, max_runs, run_count,"
    " dataset_count, submitted_at) SELECT i, hash(i), 'Study ' || i, author(i),"
    " iif(i > :request_count - 20, 'pending', 'integrated'), 1000000 * (1 + i % 50), 100, i % 40,"
    " (SELECT count(*) FROM temp.hospitals), i FROM n",
    "INSERT INTO request_documents SELECT i, zeroblob(2 * :document_bytes) FROM n",
    "INSERT INTO runners SELECT i, author(i) FROM n",
    "INSERT INTO decisions SELECT i, name, name || '/visits',"
    " iif(i > :request_count - 20, 'pending', 'approved'), 'data-owner', '',"
    " iif(i > :request_count - 20, NULL, 'approved') FROM n CROSS JOIN temp.hospitals",
    "INSERT INTO decision_records SELECT name, hash(i), name || '/visits', 'approval', 0,"
    " 'data-owner', '', zeroblob(:document_bytes) FROM n CROSS JOIN temp.hospitals",
)
_RUN_ROWS = (
    "INSERT INTO runs SELECT i, substr(hash(i), 33), author(1 + i % :request_count),"
    " 1 + i % :request_count, unhex(substr(hash(i), 1, 32)), i FROM n",
    "INSERT INTO closures SELECT i, i, 0, :contributors, 0, blob_id, offset, length FROM n"
    " CROSS JOIN temp.records ON records.rowid = 1 + (i - 1) % :record_count",
)


def _hash_number(number: int) -> str:
    return hashlib.sha256(b"%d" % number).hexdigest()


def _write_archives(directory: Path, cluster: LocalCluster, run_count: int) -> list[Extent]:
    """Return the location of each run's record."""
    owners, records = list(cluster.hospitals), list[Extent]()
    document = RunDocument(
        researcher=cluster.researchers[0],
        request_id=_hash_number(1),
        idempotency_key="key",
        parameters={},
        datasets=tuple(cluster.datasets),
        epsilon=10**6,
        deadline_milliseconds=30_000,
        partial_key=bytes(32),
    )
    signed = encode(Signed(encode(document), bytes(400), bytes(64)))
    partial, answers = random.randbytes(_PARTIAL_BYTES), ["delivered"] * len(owners)
    for start in range(1, run_count + 1, _RUNS_PER_ARCHIVE):
        builder = BlobBuilder(random.getrandbits(62))
        for index in range(start, start + _RUNS_PER_ARCHIVE):
            partials = tuple(builder.add_item(partial) for _ in owners)
            fields = (index, _hash_number(index)[32:], document.researcher, signed, 0, 30_000, 0)
            records.append(builder.add_item(encode(Run(*fields, owners, answers, partials))))
        BlobFiles(directory).write_chunk(builder.blob_id, 0, builder.build_content())
    return records


def _insert_rows(
    database: apsw.Connection,
    cluster: LocalCluster,
    records: list[Extent],
    arguments: argparse.Namespace,
) -> None:
    """The first researcher has a tenth of the requests and runs, and the second one request."""
    names = cluster.researchers
    functions: dict[str, Callable[..., str]] = {
        "hash": _hash_number,
        "author": lambda i: names[1] if i == 1 else f"user-{i % 2000}" if i % 10 else names[0],
    }
    for name, function in functions.items():
        database.create_scalar_function(name, function, 1)
    database.execute("CREATE TEMP TABLE hospitals (name)")
    database.executemany("INSERT INTO temp.hospitals VALUES (?)", zip(cluster.hospitals))
    database.execute("CREATE TEMP TABLE records (blob_id, offset, length, end_offset)")
    rows = [(item.blob_id, item.offset, item.length, item.end_offset) for item in records]
    database.executemany("INSERT INTO temp.records VALUES (?, ?, ?, ?)", rows)
    database.execute(
        "INSERT INTO blobs SELECT blob_id, max(end_offset), '', count(*) FROM records GROUP BY 1"
    )
    parameters = {
        "run_count": arguments.stored_runs,
        "request_count": round(arguments.stored_runs / _RUNS_PER_REQUEST),
        "record_count": len(records),
        "document_bytes": arguments.document_bytes,
        "contributors": encode(cluster.hospitals),
    }
    for name, statements in (("request_count", _REQUEST_ROWS), ("run_count", _RUN_ROWS)):
        for statement in statements:
            database.execute(f"{_NUMBERS.format(name)} {statement}", parameters)


def _write_history(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    configs = list(map(cluster.load_node_config, cluster.get_node_names(HUB_GROUP)))
    records = _write_archives(configs[0].blob_directory, cluster, arguments.archived_runs)
    paths = list(configs[0].blob_directory.iterdir())
    for config in configs:
        for path in paths if config is not configs[0] else ():
            os.link(path, config.blob_directory / path.name)
        with contextlib.closing(StateStorage(config.consensus_directory)) as storage:
            storage.recover_database()
            storage.open_database()
            storage.database.execute("PRAGMA cache_size = -1000000")
            storage.begin_transaction()
            _insert_rows(storage.database, cluster, records, arguments)
            storage.commit_transaction(storage.snapshot)
            storage.write_checkpoint(storage.snapshot)
            storage.truncate_wal()
            state_bytes = storage.get_file_size()
    archive_bytes = sum(path.stat().st_size for path in paths)
    print(f"{state_bytes / 1e6:,.0f} MB of state, {archive_bytes / 1e6:,.0f} MB of archives")


async def _measure_lists(cluster: LocalCluster) -> None:
    for name in cluster.hospitals:
        with contextlib.closing(hub_scripts.ScriptedOwner(cluster.directory, name)) as owner:
            await owner.publish_dataset(cluster.settings.schema)
    async with (
        connect_user(cluster, cluster.researchers[0]) as frequent,
        connect_user(cluster, cluster.researchers[1]) as infrequent,
        connect_data_owner(cluster, cluster.hospitals[0]) as data_owner,
    ):

        async def preview_approval() -> list[forecasts.UnusedRuns]:
            """Omit the hospital's spending and the documents of the newest approvals."""
            runs = forecasts.list_approved_runs(await data_owner._list_approvals(), [])
            budget = BudgetStatus(cluster.datasets[0], 2027, Policy())
            forecasts.build_preview(
                models.build_spending(SpendingRows(budget, {}, {}, {})), [], runs
            )
            return runs

        reads: dict[str, Callable[[], Awaitable[Sized]]] = {
            "a frequent user's requests": frequent.list_requests,
            "an infrequent user's requests": infrequent.list_requests,
            "a frequent user's runs": frequent.list_runs,
            "her runs of one request": lambda: frequent.list_runs(request_id=_hash_number(10)),
            "a data owner's inbox": lambda: data_owner.list_requests(state="pending"),
            "her undecided requests": lambda: data_owner.list_requests(decision="pending"),
            "her search without a match": lambda: data_owner.list_requests(search="asthma"),
            "her approval preview": preview_approval,
        }
        for label, read_list in reads.items():
            durations = []
            for _ in range(3):
                started_at = time.monotonic()
                row_count = len(await read_list())
                durations.append(f"{(time.monotonic() - started_at) * 1000:.0f}")
            print(f"{label}, {row_count} rows: {', '.join(durations)} ms")


async def _fill_log(cluster: LocalCluster) -> None:
    """Make the replicas compact their logs, from which an empty one would get no history."""
    config = cluster.load_node_config(cluster.get_node_names(cluster.hospitals[0])[0])
    client = GroupClient(config.hub_addresses, Credentials(config), HUB_GROUP)
    with contextlib.closing(client):
        for _ in range(3 * MAX_RETAINED_LOG_BYTES // 2**20):
            await client.call(OpenSession(nonce=os.urandom(2**20)), 60)


def _measure_start(cluster: LocalCluster, name: str, label: str) -> None:
    started_at = time.monotonic()
    cluster.start(name)
    while cluster.get_status([name])[0].role not in ("follower", "leader"):
        time.sleep(0.05)
    voting_seconds = time.monotonic() - started_at
    while cluster.get_status([name])[0].problems:
        time.sleep(0.05)
    healthy_seconds = time.monotonic() - started_at
    print(f"{label}: votes after {voting_seconds:.1f} s, healthy after {healthy_seconds:.1f} s")
    config = cluster.load_node_config(name)
    paths = [*config.consensus_directory.glob("*.sqlite"), *config.blob_directory.glob("*.blob")]
    print(f"  it has {sum(path.stat().st_size for path in paths) / 1e6:,.0f} MB")


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the measurements."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.hub_history", description=__doc__)
    options.add_size_options(parser)
    parser.set_defaults(hospitals=12, researchers=2, directory=None)
    count = options.parse_count
    parser.add_argument("--stored-runs", type=count, default=1_825_000)
    parser.add_argument("--archived-runs", type=count, default=5000, help="others share these")
    parser.add_argument("--document-bytes", type=count, default=1300, help="of each approval")
    arguments = options.parse_arguments(parser, argument_list)
    with run_hub(arguments) as cluster:
        names = cluster.get_node_names(HUB_GROUP)
        cluster.stop(*names)
        _write_history(cluster, arguments)
        for name in names:
            cluster.start(name)
        cluster.wait_until_ready(names)
        asyncio.run(_fill_log(cluster))
        asyncio.run(_measure_lists(cluster))
        before = sample_processes(cluster, names)
        time.sleep(_IDLE_SECONDS)
        cpu_seconds = subtract_samples(sample_processes(cluster, names), before)
        print(f"{_IDLE_SECONDS} s without calls: {describe_cpu(cpu_seconds)}")
        for label in ("restart", "empty disk"):
            cluster.stop(names[-1])
            if label == "empty disk":
                shutil.rmtree(cluster.load_node_config(names[-1]).data_directory)
            _measure_start(cluster, names[-1], label)
    return 0


if __name__ == "__main__":
    sys.exit(main())
