"""Large hospital: a burst on one hospital whose nodes each hold only a share of its arrays."""

import argparse
import asyncio
import math
import sys
import time
from collections.abc import Sequence

from msgspec.structs import replace

from benchmarks import options
from benchmarks.deployment import approve_examples, get_row_counts, run_cluster, wait_until_prepared
from benchmarks.faults import FaultPlan, plan_fault
from benchmarks.latency import compute_percentile
from benchmarks.load import LoadGenerator
from benchmarks.machine import describe_hardware, describe_memory
from benchmarks.measurement import BurstRecord, measure_burst, print_burst, print_result
from benchmarks.series import check_bursts
from benchmarks.workload import plan_burst
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.storage.format import SEGMENT_ROW_COUNT
from riverbend.storage.tiles.groups import count_segment_bytes
from riverbend.system.configuration import NodeConfig
from riverbend.system.cores import count_cores


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.large_hospital", description=__doc__
    )
    options.add_size_options(parser)
    options.add_data_option(parser)
    options.add_traffic_options(parser)
    options.add_check_options(parser)
    parser.add_argument(
        "--memory-shares",
        type=float,
        nargs="+",
        default=[1.0, 0.4],
        metavar="SHARE",
        help="for each, a new cluster whose nodes hold that share of all tiles",
    )
    parser.add_argument(
        "--outage-seconds",
        type=float,
        default=30.0,
        help="how long a killed node has been down before the last burst",
    )
    parser.add_argument("--workers", type=options.parse_count, help="per node; default: the cores")
    parser.set_defaults(rows=1_000_000_000, hospitals=1, researchers=150, runs=150, bursts=3)
    return parser


def count_tile_bytes(settings: ClusterSettings) -> int:
    """Return the nominal size of all tiles of the largest hospital."""
    segment_count = math.ceil(max(settings.row_counts) / SEGMENT_ROW_COUNT)
    return segment_count * count_segment_bytes(settings.schema)


def measure_bursts(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, BurstRecord]:
    """Return healthy bursts, one in which the leader is killed, and one after a node's death."""

    def add_burst(label: str, seed_index: int, fault_plan: FaultPlan | None = None) -> None:
        traffic = options.build_traffic(arguments, seed_index)
        runs = plan_burst(traffic, statistics, get_row_counts(cluster), len(records))
        records[label] = measure_burst(cluster, generator, runs, fault_plan)
        print_burst(label, cluster, records[label])

    records: dict[str, BurstRecord] = {}
    with LoadGenerator(cluster.directory / "profiles", arguments.load_processes) as generator:
        approval = approve_examples(cluster, arguments.statistics, arguments.request_directory)
        statistics = asyncio.run(approval)
        # An idle hospital verifies the integrations first, which no status shows.
        time.sleep(2)
        wait_until_prepared(cluster)
        for index in range(arguments.bursts):
            add_burst(f"burst_{index + 1}", index)
        print(describe_memory(cluster))
        add_burst("killed_during", 0, plan_fault("kill-owner-leader", arguments.window / 2))
        wait_until_prepared(cluster)
        cluster.stop(cluster.find_leader(cluster.hospitals[0]).name, force=True)
        time.sleep(arguments.outage_seconds)
        add_burst("killed_before", 0)
    print(describe_hardware(cluster.directory))
    return records


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. The exit code is 1 if any answer is wrong, incomplete or missing."""

    def edit_config(config: NodeConfig) -> NodeConfig:
        if not config.hub_addresses:
            return config
        worker_count = arguments.workers or count_cores()
        return replace(config, data_memory_bytes=memory_bytes, worker_count=worker_count)

    arguments = options.parse_arguments(_build_parser(), argument_list)
    settings, problems, summaries = options.build_settings(arguments), [], []
    read_bytes = count_tile_bytes(settings)
    for share in arguments.memory_shares:
        memory_bytes = math.ceil(share * read_bytes)
        print(f"{arguments.rows:,} rows; data_memory_bytes is {share:.0%} of {read_bytes:,}")
        with run_cluster(settings, None, arguments.data_directory, 0, edit_config) as cluster:
            records = measure_bursts(cluster, arguments)
            problems += check_bursts(cluster, arguments, list(records.values()))
        summaries.append(f"memory_share={share:g}")
        for label, record in records.items():
            summaries.append(f"{label}_p99_s={compute_percentile(record.list_latencies(), 99):.3f}")
    return print_result(" ".join(summaries), problems)


if __name__ == "__main__":
    sys.exit(main())
