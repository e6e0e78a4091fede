"""The resource targets: disk, generation time, idle nodes, and a cluster with a long history."""

import argparse
import asyncio
import sys
import time
from collections.abc import Sequence

from benchmarks import options
from benchmarks.deployment import approve_examples, find_snapshots, get_row_counts, run_cluster
from benchmarks.load import LoadGenerator
from benchmarks.machine import describe_cpu, describe_memory, sample_processes, subtract_samples
from benchmarks.measurement import measure_burst, print_result, summarize_bursts
from benchmarks.series import check_bursts, run_bursts
from benchmarks.workload import SELECTIVE_COUNTS, plan_burst
from riverbend.deploy.cluster import LocalCluster
from riverbend.protocol.config import HUB_GROUP
from riverbend.protocol.documents import get_owner

_MEMORY_REPORT_COUNT = 5


def measure_bytes_per_row(cluster: LocalCluster) -> float:
    """Return the size of one copy of the snapshots, with their indexes, per row."""
    paths = find_snapshots(cluster, cluster.get_node_names()).values()
    byte_count = sum(file.stat().st_size for path in paths for file in path.iterdir())
    return byte_count / sum(cluster.settings.row_counts)


def measure_idle_cores(cluster: LocalCluster, duration_seconds: float) -> float:
    """Print the CPU time and memory of the idle nodes, and return the cores that they use."""
    started_at, before = time.monotonic(), sample_processes(cluster)
    time.sleep(duration_seconds)
    elapsed_seconds = time.monotonic() - started_at
    cpu_seconds = subtract_samples(sample_processes(cluster), before)
    print(f"idle for {elapsed_seconds:.0f} s: {describe_cpu(cpu_seconds)}")
    print(f"  {describe_memory(cluster)}")
    return sum(map(sum, cpu_seconds.values())) / elapsed_seconds


def create_history(cluster: LocalCluster, arguments: argparse.Namespace) -> list[str]:
    """Run --history-runs in bursts, and return their problems. Only the ledgers are checked."""
    traffic, row_counts = options.build_traffic(arguments), get_row_counts(cluster)
    statistics = asyncio.run(approve_examples(cluster, arguments.history_statistics))
    burst_count = -(-arguments.history_runs // traffic.run_count)
    problems = []
    with LoadGenerator(cluster.directory / "profiles", arguments.load_processes) as generator:
        for number in range(1, burst_count + 1):
            # Negative indexes keep these parameters apart from the measured bursts'.
            runs = plan_burst(traffic, statistics, row_counts, -number)
            problems += measure_burst(cluster, generator, runs).list_problems()
            if number % -(-burst_count // _MEMORY_REPORT_COUNT) == 0:
                print(f"after {number * traffic.run_count:,} runs: {describe_memory(cluster)}")
    return problems


def measure_restart(cluster: LocalCluster, group: str) -> float:
    """Kill a group's leader, and return the seconds from its start until it is healthy."""
    name = cluster.find_leader(group).name
    cluster.stop(name, force=True)
    started_at = time.monotonic()
    cluster.start(name)
    cluster.wait_until_ready([name])
    return time.monotonic() - started_at


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.resources", description=__doc__)
    options.add_size_options(parser)
    options.add_data_option(parser)
    options.add_traffic_options(parser)
    options.add_check_options(parser)
    parser.add_argument("--idle-duration", type=float, default=20.0, help="seconds")
    parser.add_argument("--history-runs", type=int, default=150_000, help="0 ends after idling")
    parser.add_argument(
        "--history-statistics", nargs="+", default=[SELECTIVE_COUNTS], metavar="PATTERN"
    )
    return parser


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. The exit code is 1 if any answer is wrong, incomplete or missing."""
    arguments = options.parse_arguments(_build_parser(), argument_list)
    with run_cluster(options.build_settings(arguments), None, arguments.data_directory) as cluster:
        figures = {"bytes_per_row": measure_bytes_per_row(cluster)}
        records = run_bursts(cluster, arguments)
        print(f"before the history: {summarize_bursts(records)}")
        figures["idle_cores"] = measure_idle_cores(cluster, arguments.idle_duration)
        problems, later_records = [], []
        if arguments.history_runs:
            problems = create_history(cluster, arguments)
            later_records = run_bursts(cluster, arguments)
            print(f"after the history: {summarize_bursts(later_records)}")
            figures["later_idle_cores"] = measure_idle_cores(cluster, arguments.idle_duration)
        row_counts = get_row_counts(cluster)
        largest_hospital = get_owner(max(row_counts, key=row_counts.__getitem__))
        figures["hub_restart_s"] = measure_restart(cluster, HUB_GROUP)
        figures["owner_restart_s"] = measure_restart(cluster, largest_hospital)
        problems += check_bursts(cluster, arguments, records + later_records)
    return print_result(
        " ".join(f"{name}={value:.2f}" for name, value in figures.items()), problems
    )


if __name__ == "__main__":
    sys.exit(main())
