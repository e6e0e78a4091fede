"""A series of bursts against a running cluster, local or not, as the options describe it."""

import argparse
import asyncio
import time
from collections.abc import Sequence

import msgspec

from benchmarks import large_results
from benchmarks.barrier import ShardBarrier
from benchmarks.deployment import (
    approve_requests,
    find_snapshots,
    get_row_counts,
    load_examples,
    wait_until_prepared,
)
from benchmarks.faults import FAULT_PREPARATION_SECONDS, FaultPlan, get_lead_seconds
from benchmarks.ledgers import describe_reserve
from benchmarks.load import LoadGenerator
from benchmarks.machine import (
    describe_hardware,
    describe_memory,
    sample_processes,
    subtract_samples,
)
from benchmarks.measurement import BurstRecord, measure_burst, merge_debits, print_burst
from benchmarks.mixed import LARGE_RESULT_REQUEST, MixedTraffic
from benchmarks.options import build_traffic
from benchmarks.recording import BURST_DIRECTORY
from benchmarks.values import check_values
from benchmarks.workload import LARGE_RESULT, describe_mix, plan_burst, select_datasets
from riverbend.deploy.local.cluster import LocalCluster

# Owners plan a request when it is integrated, which in practice is long before its first run.
_PLANNING_SECONDS_PER_REQUEST = 0.1
_PLANNING_SAMPLE_SECONDS = 0.5
_MAX_IDLE_WORKER_CORES = 0.3


def _wait_until_planned(cluster: LocalCluster) -> None:
    """Wait until this machine's workers are idle, which takes longer with many nodes per core."""
    before = sample_processes(cluster)
    while before:
        time.sleep(_PLANNING_SAMPLE_SECONDS)
        after = sample_processes(cluster)
        cpu_seconds = sum(subtract_samples(after, before).get("workers", []))
        if cpu_seconds <= _MAX_IDLE_WORKER_CORES * _PLANNING_SAMPLE_SECONDS:
            return
        before = after


def run_bursts(
    cluster: LocalCluster,
    arguments: argparse.Namespace,
    fault_plan: FaultPlan | None = None,
    barrier: ShardBarrier | None = None,
    remote_faults: Sequence[str] = (),
) -> list[BurstRecord]:
    """Measure and print each burst, and save its runs in the cluster's bursts/ directory.

    Bursts are numbered over the cluster's life, so a reused cluster also gets fresh parameters.
    Traffic seeds restart with each series, so two series with equal options have equal mixes.
    remote_faults has the kind of fault that other machines inject into each burst.
    """
    output_directory = cluster.directory / BURST_DIRECTORY
    output_directory.mkdir(exist_ok=True)
    first_index = len(list(output_directory.iterdir()))
    row_counts = get_row_counts(cluster)
    active_row_counts = select_datasets(row_counts, arguments.active_hospitals)
    records = []
    has_sessions = arguments.preset == large_results.PRESET
    generator_type = large_results.SessionGenerator if has_sessions else LoadGenerator
    profile_directory = cluster.directory / "profiles"
    is_shared = has_sessions or arguments.keep_connections
    with generator_type(profile_directory, arguments.load_processes, is_shared) as generator:
        requests = load_examples(
            arguments.statistics, cluster.settings.schema.name, arguments.request_directory
        )
        if arguments.preset == "large-results":
            requests = {("single_pass", LARGE_RESULT): LARGE_RESULT_REQUEST}
        elif has_sessions:
            requests = large_results.REQUESTS
        statistics = asyncio.run(approve_requests(cluster, requests))
        mixed = None
        if arguments.preset == "mixed":
            mixed = MixedTraffic(
                cluster, statistics, requests, arguments.integrated_requests, arguments.runs
            )
        time.sleep(_PLANNING_SECONDS_PER_REQUEST * len(statistics))
        _wait_until_planned(cluster)
        wait_until_prepared(cluster)
        start_times = arguments.start_at or [None] * (len(remote_faults) or arguments.bursts)
        for index, start_time in enumerate(start_times, first_index):
            kind = remote_faults[index - first_index] if remote_faults else ""
            traffic = build_traffic(arguments, index - first_index)
            if has_sessions:
                runs = large_results.plan_runs(traffic, statistics, sorted(active_row_counts))
            else:
                runs = plan_burst(traffic, statistics, active_row_counts, index)
            if mixed:
                runs = mixed.extend_runs(runs)
                _wait_until_planned(cluster)
            record = measure_burst(
                cluster,
                generator,
                runs,
                fault_plan,
                arguments.rate_multiplier > 1,
                start_time,
                arguments.outage,
                barrier,
                mixed.approve_new_requests if mixed else None,
                FAULT_PREPARATION_SECONDS + get_lead_seconds(kind) if kind else 0,
            )
            print_burst(f"burst {index + 1} {kind}".rstrip(), cluster, record)
            print(f"  traffic seed {traffic.seed}: {describe_mix(runs)}")
            if record.unhealthy_hospital:
                print(f"  {asyncio.run(describe_reserve(cluster, record.unhealthy_hospital))}")
            outcomes = [msgspec.structs.replace(item, partials={}) for item in record.outcomes]
            (output_directory / f"{index + 1}.json").write_bytes(msgspec.json.encode(outcomes))
            records.append(record)
    print(describe_memory(cluster))
    print(
        f"{len(row_counts)} hospitals, {sum(row_counts.values()):,} rows, "
        f"{len(cluster.researchers):,} researchers; {describe_hardware(cluster.directory)}"
    )
    return records


def check_bursts(
    cluster: LocalCluster, arguments: argparse.Namespace, records: Sequence[BurstRecord]
) -> list[str]:
    """Return the bursts' problems, and those of their values on a local cluster's snapshots."""
    problems = [problem for record in records for problem in record.list_problems()]
    if arguments.check == "none":
        return problems
    snapshot_paths = find_snapshots(cluster, cluster.get_node_names())
    debits, uses_engine = merge_debits(records), arguments.check == "all"
    return (
        check_values(cluster, snapshot_paths, debits, arguments.sample_size, uses_engine) + problems
    )
