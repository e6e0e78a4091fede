"""The CPU time per row read. A partial reads all rows of each table that its plan scans."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from benchmarks.deployment import find_snapshots
from benchmarks.load import Outcome
from benchmarks.measurement import BurstRecord
from benchmarks.values import fetch_statistics
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.model.relations import Scan
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import walk_plan
from riverbend.storage.snapshot import open_snapshot


def find_scanned_tables(statistic: Statistic, schema: Schema) -> set[str]:
    """Return the names of the tables that the plan of statistic scans at least once."""
    nodes, tables = walk_plan(compile_statistic(statistic, schema)), schema.list_tables()
    return {tables[node.table_index].table for node in nodes if isinstance(node, Scan)}


def count_rows_read(
    outcomes: Iterable[Outcome],
    scanned_tables: Mapping[str, set[str]],
    snapshot_paths: Mapping[str, Path],
) -> int:
    """Sum over the delivered partials. The mappings are by request_id and by hospital."""
    snapshots = {hospital: open_snapshot(path) for hospital, path in snapshot_paths.items()}
    return sum(
        snapshots[hospital].get_table(table_name).row_count
        for outcome in outcomes
        for hospital in outcome.partials
        for table_name in scanned_tables[outcome.run.request_id]
    )


def describe_cpu_per_row(cpu_seconds: Mapping[str, list[float]], row_count: int) -> str:
    """Return the CPU nanoseconds per row, of the workers and of all kinds of process."""
    if not row_count:
        return "0 rows read"
    worker_nanoseconds = sum(cpu_seconds.get("workers", [])) * 1e9 / row_count
    total_nanoseconds = sum(map(sum, cpu_seconds.values())) * 1e9 / row_count
    return (
        f"{row_count:,} rows read; "
        f"CPU ns per row: workers {worker_nanoseconds:.3f}, total {total_nanoseconds:.3f}"
    )


def print_cpu_per_row(cluster: LocalCluster, records: Sequence[BurstRecord]) -> None:
    """Print one line for each of records. All nodes of cluster must run on this machine."""
    scanned_tables: dict[str, set[str]] = {}
    snapshot_paths = find_snapshots(cluster, cluster.get_node_names())
    for number, record in enumerate(records, 1):
        for outcome in record.outcomes:
            request_id = outcome.run.request_id
            if outcome.partials and request_id not in scanned_tables:
                hospital = min(outcome.partials)
                statistics = asyncio.run(fetch_statistics(cluster, hospital, {request_id}))
                scanned_tables[request_id] = find_scanned_tables(
                    statistics[request_id], cluster.settings.schema
                )
        row_count = count_rows_read(record.outcomes, scanned_tables, snapshot_paths)
        description = describe_cpu_per_row(record.cpu_seconds, row_count)
        print(f"in burst {number} of {len(records)}: {description}")
