"""The resource targets: disk, generation time, idle nodes, and a cluster with a long history."""

import argparse
import asyncio
import statistics
import sys
import tempfile
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

from benchmarks import options
from benchmarks.deployment import (
    approve_examples,
    find_snapshots,
    generate_snapshots,
    get_row_counts,
    run_cluster,
)
from benchmarks.history import create_history
from benchmarks.latency import compute_percentile
from benchmarks.machine import (
    describe_cpu,
    describe_memory,
    measure_memory,
    sample_processes,
    subtract_samples,
)
from benchmarks.measurement import BurstRecord, print_result
from benchmarks.series import check_bursts, run_bursts
from benchmarks.workload import SELECTIVE_COUNTS
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP

# Memory is measured after these shares of the history.
_HISTORY_SHARES = (0.2, 0.6, 1.0)
# A node has freed its memory this long after its last work, and its new workers are idle.
_SETTLING_SECONDS = 25.0


def measure_generation(settings: ClusterSettings, data_directory: Path) -> str:
    """Generate the snapshots, and describe the time if none of them existed."""
    existing_paths, started_at = set(data_directory.glob("*/*")), time.monotonic()
    paths = generate_snapshots(settings, settings.get_hospital_names(), data_directory)
    if existing_paths & set(paths.values()):
        return "Not measured, since --data-directory already had snapshots"
    return f"{time.monotonic() - started_at:.0f} s"


def measure_bytes_per_row(cluster: LocalCluster) -> float:
    """Return the size of one copy of the snapshots, with their indexes, per row."""
    paths = find_snapshots(cluster, cluster.get_node_names()).values()
    byte_count = sum(file.stat().st_size for path in paths for file in path.iterdir())
    return byte_count / sum(cluster.settings.row_counts)


def measure_idle_cores(cluster: LocalCluster, duration_seconds: float) -> float:
    """Print the CPU time of the idle nodes, and return the cores that they use."""
    started_at, before = time.monotonic(), sample_processes(cluster)
    time.sleep(duration_seconds)
    elapsed_seconds = time.monotonic() - started_at
    cpu_seconds = subtract_samples(sample_processes(cluster), before)
    print(f"idle for {elapsed_seconds:.0f} s: {describe_cpu(cpu_seconds)}")
    return sum(map(sum, cpu_seconds.values())) / elapsed_seconds


def measure_idle_memory(cluster: LocalCluster, settling_seconds: float) -> tuple[float, ...]:
    """Return the MB of the median and the largest hospital node, and of the largest hub node."""
    print(f"at once: {describe_memory(cluster)}")
    time.sleep(settling_seconds)
    print(f"{settling_seconds:g} s later: {describe_memory(cluster)}")
    megabytes = measure_memory(cluster)
    hub_megabytes = [megabytes.pop(name) for name in cluster.get_node_names(HUB_GROUP)]
    return statistics.median(megabytes.values()), max(megabytes.values()), max(hub_megabytes)


def measure_restart(cluster: LocalCluster, group: str) -> float:
    """Kill a group's leader, and return the seconds from its start until it is healthy."""
    name = cluster.find_leader(group).name
    cluster.stop(name, force=True)
    started_at = time.monotonic()
    cluster.start(name)
    cluster.wait_until_ready([name])
    return time.monotonic() - started_at


def _join_numbers(numbers: Iterable[float], number_format: str) -> str:
    *others, last = (format(number, number_format) for number in numbers)
    return f"{', '.join(others)} and {last}" if others else last


def _describe_memory_samples(samples: Sequence[tuple[float, ...]]) -> str:
    median, largest, hub = (_join_numbers(column, ".0f") for column in zip(*samples, strict=True))
    return f"{median} MB at the median; {largest} MB for the largest; {hub} MB for a hub node"


def _describe_bursts(records: Sequence[BurstRecord]) -> str:
    p99s = [compute_percentile(record.list_latencies(), 99) for record in records]
    cpu_seconds = [sum(map(sum, record.cpu_seconds.values())) for record in records]
    return f"{_join_numbers(p99s, '.2f')} s ({statistics.median(cpu_seconds):.0f} CPU s)"


def _fill_history(
    cluster: LocalCluster, arguments: argparse.Namespace, rows: dict[str, str]
) -> list[str]:
    """Make --history-runs, add the row of their memory, and return their problems."""
    approved = asyncio.run(approve_examples(cluster, arguments.history_statistics))
    ends = [round(share * arguments.history_runs) for share in _HISTORY_SHARES]
    traffic, problems, samples = options.build_traffic(arguments), [], []
    for run_numbers in map(range, [0, *ends], ends):
        started_at = time.monotonic()
        process_count = arguments.load_processes
        problems += create_history(cluster, approved, traffic, run_numbers, process_count)
        print(f"{run_numbers.stop:,} runs, after a further {time.monotonic() - started_at:.0f} s")
        samples.append(measure_idle_memory(cluster, arguments.settling_duration))
    rows[f"Memory after {_join_numbers(ends, ',')} runs"] = _describe_memory_samples(samples)
    return problems


def _measure_cluster(
    cluster: LocalCluster, arguments: argparse.Namespace, rows: dict[str, str]
) -> list[str]:
    """Add the rows that need running nodes, and return the problems."""
    records = run_bursts(cluster, arguments)
    memory = measure_idle_memory(cluster, arguments.settling_duration)
    rows["Private memory of an idle node with its workers"] = _describe_memory_samples([memory])
    cores = measure_idle_cores(cluster, arguments.idle_duration)
    rows[f"CPU of {len(cluster.get_node_names())} idle nodes"] = f"{cores:.2f} cores"
    problems, later_records, suffix = [], [], f"after {arguments.history_runs:,} runs"
    if arguments.history_runs:
        problems = _fill_history(cluster, arguments, rows)
        later_records = run_bursts(cluster, arguments)
        rows[f"Burst's p99 {suffix}"] = (
            f"{_describe_bursts(later_records)}, against {_describe_bursts(records)} before"
        )
    row_counts = get_row_counts(cluster)
    largest_hospital = get_owner(max(row_counts, key=row_counts.__getitem__))
    rows[f"Restart {suffix}, from the page cache"] = (
        f"{measure_restart(cluster, HUB_GROUP):.1f} s for a hub node, "
        f"{measure_restart(cluster, largest_hospital):.1f} s for the largest hospital's"
    )
    return problems + check_bursts(cluster, arguments, records + later_records)


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.resources", description=__doc__)
    options.add_size_options(parser)
    options.add_data_option(parser)
    options.add_traffic_options(parser)
    options.add_check_options(parser)
    parser.add_argument(
        "--settling-duration",
        type=float,
        default=_SETTLING_SECONDS,
        help="seconds without work before a node counts as idle",
    )
    parser.add_argument("--idle-duration", type=float, default=15.0, help="seconds")
    parser.add_argument("--history-runs", type=int, default=150_000, help="0 ends after idling")
    parser.add_argument(
        "--history-statistics", nargs="+", default=[SELECTIVE_COUNTS], metavar="PATTERN"
    )
    return parser


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. The exit code is 1 if any answer is wrong, incomplete or missing."""
    arguments = options.parse_arguments(_build_parser(), argument_list)
    settings = options.build_settings(arguments)
    with tempfile.TemporaryDirectory(prefix="riverbend-benchmark-") as temporary_directory:
        data_directory = arguments.data_directory or Path(temporary_directory)
        generation_time = measure_generation(settings, data_directory)
        with run_cluster(settings, None, data_directory) as cluster:
            rows = {
                "Disk": f"{measure_bytes_per_row(cluster):.1f} bytes per row",
                "Generating Burst's data": generation_time,
            }
            try:
                problems = _measure_cluster(cluster, arguments, rows)
            finally:
                print("\n| Resource | Measured |\n|---|---|")
                for resource, measured in rows.items():
                    print(f"| {resource} | {measured} |")
    return print_result(f"history_runs={arguments.history_runs}", problems)


if __name__ == "__main__":
    sys.exit(main())
