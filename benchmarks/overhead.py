"""Overhead: a plain count on 12 hospitals of 100 rows, at once and one run at a time.

For the comparison, install flwr==1.42.0 into a virtual environment of its own, and pass its
interpreter as --flower-python. The two systems take turns on the same cores.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path

import msgspec
import uvloop

from benchmarks import options
from benchmarks.deployment import approve_requests, connect_user, find_snapshots, run_cluster
from benchmarks.latency import compute_percentile, describe_durations
from benchmarks.ledgers import reconcile_ledgers, renew_budgets
from benchmarks.load import LoadGenerator, Outcome, execute_run
from benchmarks.machine import describe_hardware, describe_memory
from benchmarks.measurement import (
    BurstRecord,
    measure_burst,
    merge_debits,
    print_burst,
    print_result,
)
from benchmarks.values import check_values
from benchmarks.workload import PlannedRun
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings

_ROWS_PER_HOSPITAL = 100
_EPSILON = Decimal("0.01")
_REQUEST = {
    "title": "Visit count",
    "purpose": "Measures the cost of a run that computes almost nothing",
    "epsilon": _EPSILON,
    "max_rows_per_patient": 1,
    "sql": "SELECT count(*) AS visit_count FROM visits",
}
_FLOWER_ENVIRONMENT = {"FLWR_TELEMETRY_ENABLED": "0", "FLWR_DISABLE_UPDATE_CHECK": "1"}


class Latencies(msgspec.Struct):
    """One system's latencies in seconds, over all rounds."""

    singles: list[float] = []
    bursts: list[list[float]] = []

    def summarize_latencies(self, prefix: str) -> str:
        """Return the median of the single runs, and the median and worst p99 of the bursts."""
        p99s = [compute_percentile(burst, 99) for burst in self.bursts]
        return (
            f"{prefix}single_ms={statistics.median(self.singles) * 1000:.2f} "
            f"{prefix}worst_p99_s={max(p99s):.3f} "
            f"{prefix}median_p99_s={statistics.median(p99s):.3f}"
        )


async def measure_single_runs(cluster: LocalCluster, runs: Sequence[PlannedRun]) -> BurstRecord:
    """Submit each run when the previous one has its answer, on one connection."""
    marks = await renew_budgets(cluster, runs)
    outcomes: list[Outcome] = []
    async with connect_user(cluster, runs[0].researcher) as client:
        for run in runs:
            outcomes.append(await execute_run(client, run, time.time()))
    debits, problems = await reconcile_ledgers(cluster, marks, outcomes)
    return BurstRecord(outcomes=outcomes, debits=debits, ledger_problems=problems)


def measure_riverbend(arguments: argparse.Namespace, latencies: Latencies) -> list[str]:
    """Start a cluster, add one round to latencies, and return the problems."""
    row_counts = [_ROWS_PER_HOSPITAL] * arguments.hospitals
    settings = ClusterSettings(
        hospital_count=len(row_counts), researcher_count=0, row_counts=row_counts
    )
    with (
        run_cluster(settings) as cluster,
        LoadGenerator(cluster.directory / "profiles", arguments.load_processes, True) as generator,
    ):
        (count,) = asyncio.run(approve_requests(cluster, {("single_pass", "count"): _REQUEST}))
        run = PlannedRun(
            offset_seconds=0.0,
            researcher=count.researchers[0],
            statistic=count.name,
            category=count.category,
            request_id=count.request_id,
            parameters={},
            datasets=cluster.datasets,
            epsilon=_EPSILON,
            deadline_seconds=30.0,
        )
        # The load processes finish importing, so that they take no CPU from the single runs.
        records = [measure_burst(cluster, generator, [run])]
        records.append(
            uvloop.run(measure_single_runs(cluster, [run] * (arguments.single_runs + 1)))
        )
        singles = records[-1].list_latencies()[1:]
        print(f"one run at a time: {describe_durations(singles, 'ms')}")
        latencies.singles += singles
        for number in range(1, arguments.bursts + 1):
            records.append(measure_burst(cluster, generator, [run] * arguments.runs))
            print_burst(f"burst {number}", cluster, records[-1])
            latencies.bursts.append(records[-1].list_latencies())
        print(describe_memory(cluster))
        print(describe_hardware(cluster.directory))
        paths, debits = find_snapshots(cluster, cluster.get_node_names()), merge_debits(records)
        problems = check_values(cluster, paths, debits, sum(map(len, debits.values())), False)
    return problems + [problem for record in records for problem in record.list_problems()]


def measure_flower(arguments: argparse.Namespace, latencies: Latencies) -> None:
    """Run flower_peer.py, and add one round to latencies."""
    command = [arguments.flower_python, "-P", Path(__file__).with_name("flower_peer.py")]
    command += [*choose_addresses(1), f"--sites={arguments.hospitals}", f"--runs={arguments.runs}"]
    command += [f"--bursts={arguments.bursts}", f"--single-runs={arguments.single_runs}"]
    output = subprocess.check_output(command, env=os.environ | _FLOWER_ENVIRONMENT)
    measured = msgspec.convert(json.loads(output.splitlines()[-1]), Latencies)
    print(f"Flower, one run at a time: {describe_durations(measured.singles, 'ms')}")
    for number, burst in enumerate(measured.bursts, start=1):
        print(f"Flower, burst {number}: {describe_durations(burst)}")
    latencies.singles += measured.singles
    latencies.bursts += measured.bursts


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.overhead", description=__doc__)
    for name, default, description in (
        ("--cores", 12, "all processes share this many"),
        ("--hospitals", 12, "hospitals of 100 rows"),
        ("--runs", 500, "runs per burst"),
        ("--bursts", 3, "bursts per round"),
        ("--single-runs", 100, "runs per round, one at a time, after one warm-up"),
        ("--rounds", 3, "starts of each system"),
        ("--load-processes", 4, "each has one open connection"),
    ):
        parser.add_argument(name, type=options.parse_count, default=default, help=description)
    parser.add_argument("--flower-python", type=Path, help="an interpreter that has flwr")
    return parser


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. The exit code is 1 if any answer is wrong, incomplete or missing."""
    arguments = options.parse_arguments(_build_parser(), argument_list)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    own_latencies, flower_latencies = Latencies(), Latencies()
    problems = []
    for _ in range(arguments.rounds):
        problems += measure_riverbend(arguments, own_latencies)
        if arguments.flower_python:
            measure_flower(arguments, flower_latencies)
    summary = own_latencies.summarize_latencies("")
    if arguments.flower_python:
        summary = f"{flower_latencies.summarize_latencies('flower_')} {summary}"
    return print_result(summary, problems)


if __name__ == "__main__":
    sys.exit(main())
