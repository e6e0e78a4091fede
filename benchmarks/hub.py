"""The hub alone under Growth's traffic: real replicas and gateways, scripted owners and clients.

The scripts make the calls of real owners and clients with messages of the real sizes, but compute,
seal and verify nothing, so that a few cores can saturate the hub.

For a hub on several machines, provision it with benchmarks.steps and start only its nodes. Then run
this on each load machine, with --directory, its own --shard and the same --barrier.

For refusals at ten times Burst's rate, use --preset burst --runs 5000 --owner-rate 100.
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import functools
import math
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator, Sequence
from decimal import Decimal
from pathlib import Path

from msgspec.structs import replace

from benchmarks import hub_scripts, options
from benchmarks.deployment import connect_user, get_row_counts
from benchmarks.hub_steps import print_hub_steps
from benchmarks.latency import describe_durations
from benchmarks.machine import describe_cpu, describe_memory, sample_processes, subtract_samples
from benchmarks.recording import enable_tracing
from benchmarks.workload import ApprovedStatistic, Traffic, find_request_files, plan_burst
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.local.watchdog import Watchdog
from riverbend.hub.admission import DEADLINE_SHARE, UNTIMED_RUN_COUNT
from riverbend.model.request_file import MAX_RUNS
from riverbend.system.configuration import HUB_GROUP, NodeConfig

_START_DELAY_SECONDS, _TRACE_DELAY_SECONDS = 3.0, 0.7
# The runs that one process prepares in a second, with their clients.
_PREPARED_RUNS_PER_SECOND = 500


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.hub", description=__doc__)
    options.add_size_options(parser)
    options.add_statistics_option(parser)
    parser.set_defaults(preset="growth", researchers=400)
    parser.add_argument("--bursts", type=options.parse_count, default=3)
    parser.add_argument("--runs", type=options.parse_count, help="runs per burst")
    parser.add_argument("--window", type=float, help="seconds over which they arrive")
    parser.add_argument("--all-hospitals-share", type=float, help="share of runs that read all")
    parser.add_argument("--round-trip", type=float, default=0.03, help="seconds, for owners")
    parser.add_argument("--owner-rate", type=float, default=math.inf, help="runs per second")
    parser.add_argument("--new-connections", action="store_true", help="one for each run")
    parser.add_argument("--processes", type=options.parse_count, default=2, help="of each script")
    parser.add_argument("--directory", type=Path, help="of a hub that is running")
    parser.add_argument(
        "--hub-cores",
        type=options.parse_count,
        help="give each node this many cores and its default gateways, and the scripts the others",
    )
    parser.add_argument("--trace", action="store_true", help="print the steps inside the hub")
    options.add_shard_options(parser)
    return parser


@contextlib.contextmanager
def run_hub(arguments: argparse.Namespace) -> Iterator[LocalCluster]:
    if arguments.directory:
        yield LocalCluster(arguments.directory)
        return
    with contextlib.ExitStack() as stack:
        directory = Path(tempfile.mkdtemp(prefix="riverbend-benchmark-"))
        stack.callback(Watchdog(directory, is_temporary=True).cancel)
        stack.callback(shutil.rmtree, directory)
        core_count = getattr(arguments, "hub_cores", None)

        def edit_config(config: NodeConfig) -> NodeConfig:
            config = enable_tracing(config) if getattr(arguments, "trace", False) else config
            return replace(config, worker_count=0) if core_count else config

        settings = options.build_settings(arguments)
        cluster = LocalCluster.provision(directory, settings, edit_config=edit_config)
        stack.callback(cluster.stop_cluster, force=True)
        cores = sorted(os.sched_getaffinity(0))
        for name in cluster.get_node_names(HUB_GROUP):
            os.sched_setaffinity(0, cores[:core_count])
            cluster.start(name)
            del cores[: core_count or 0]
        os.sched_setaffinity(0, cores)
        cluster.wait_until_ready(cluster.get_node_names(HUB_GROUP))
        yield cluster


async def integrate_examples(
    cluster: LocalCluster, hospitals: Sequence[str], patterns: Sequence[str]
) -> tuple[list[ApprovedStatistic], dict[str, int]]:
    """Return the statistics, and the number of values in a partial by request id."""
    owners = [hub_scripts.ScriptedOwner(cluster.directory, name) for name in hospitals]
    await asyncio.gather(*(owner.publish_dataset(cluster.settings.schema) for owner in owners))
    async with connect_user(cluster, "admin") as admin:
        while len(await admin.list_datasets()) < len(cluster.datasets):
            await asyncio.sleep(0.5)
    statistics, value_counts = [], {}
    paths = find_request_files(patterns)
    for index, path in enumerate(paths):
        team = cluster.researchers[index % len(cluster.researchers) :: len(paths)]
        scope = {"datasets": cluster.datasets, "collaborators": team[1:], "max_runs": MAX_RUNS}
        async with connect_user(cluster, team[0]) as author:
            fields = tomllib.loads(path.read_text(), parse_float=Decimal)
            request = await author.submit_request(fields | scope)
        parameters = request.document.draft.statistic.parameters
        category = path.parent.name
        statistics.append(ApprovedStatistic(path.stem, category, request.id, team, parameters))
        value_counts[request.id] = request.document.release.value_count
    await asyncio.gather(*(owner.approve_requests(list(value_counts)) for owner in owners))
    async with connect_user(cluster, "admin") as admin:
        while await admin.list_requests(state="pending"):
            await asyncio.sleep(0.1)
    for owner in owners:
        owner.close()
    return statistics, value_counts


def _print_refusals(
    results: Sequence[hub_scripts.Submission], owner_rate: float, deadline_seconds: float
) -> None:
    durations, retries = zip(*(result.refusals[0] for result in results), strict=True)
    print(f"  {len(results)} runs refused: {describe_durations(durations)}")
    print(f"  retry_after_seconds: {describe_durations(retries)}")
    # The true retry time is when the queue before the run had shrunk to what the hub admits.
    queue_seconds = max(deadline_seconds * DEADLINE_SHARE, UNTIMED_RUN_COUNT / owner_rate)
    accurate_count = sum(
        retry / 2 <= result.duration_seconds - queue_seconds - duration <= retry * 2
        for result, duration, retry in zip(results, durations, retries, strict=True)
    )
    admitted_count = sum(len(result.refusals) == 1 for result in results)
    print(
        f"  within 2x of the true time: {accurate_count / len(results):.0%}; "
        f"admitted at the first retry: {admitted_count / len(results):.0%}"
    )


def _read_thread_seconds(cluster: LocalCluster) -> dict[str, float]:
    """Return the CPU time of the event loop's thread in each local replica of the hub."""
    return {
        name: int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e9
        for name in cluster.get_node_names(HUB_GROUP)
        if (pid := cluster.get_pid(name))
    }


def _measure_bursts(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    barrier, (shard_index, shard_count) = options.build_barrier(arguments), arguments.shard
    hospitals = cluster.hospitals[shard_index::shard_count]
    statistics, value_counts = asyncio.run(
        integrate_examples(cluster, hospitals, arguments.statistics)
    )
    traffic = Traffic(
        run_count=arguments.runs // shard_count,
        window_seconds=arguments.window,
        min_epsilon=min(arguments.epsilon),
        max_epsilon=max(arguments.epsilon),
        all_hospitals_share=arguments.all_hospitals_share,
    )
    count, row_counts = arguments.processes, get_row_counts(cluster)
    bursts = [
        plan_burst(traffic, statistics, row_counts, index * shard_count + shard_index)
        for index in range(arguments.bursts)
    ]
    names = cluster.get_node_names(HUB_GROUP)
    context = multiprocessing.get_context("spawn")
    with (
        concurrent.futures.ProcessPoolExecutor(2 * count, context) as pool,
        context.Manager() as manager,
    ):
        for burst_index, runs in enumerate(bursts):
            start_time = barrier.wait_for_shards() if barrier else time.time()
            start_time += _START_DELAY_SECONDS + len(runs) / count / _PREPARED_RUNS_PER_SECOND
            is_finished = manager.Event()
            submit = functools.partial(pool.submit, hub_scripts.run_script)
            answers = [
                submit(
                    hub_scripts.answer_runs,
                    cluster.directory,
                    hospitals[index::count],
                    is_finished,
                    value_counts,
                    arguments.round_trip,
                    arguments.owner_rate,
                )
                for index in range(count)
            ]
            submissions = [
                submit(
                    hub_scripts.submit_runs,
                    cluster.directory,
                    runs[index::count],
                    start_time,
                    arguments.new_connections,
                )
                for index in range(count)
            ]
            time.sleep(max(0, start_time - time.time()))
            before, thread_seconds = sample_processes(cluster, names), _read_thread_seconds(cluster)
            concurrent.futures.wait(submissions)
            thread_costs = [
                f"{name} {(seconds - thread_seconds[name]) / len(runs) * 1000:.3f}"
                for name, seconds in _read_thread_seconds(cluster).items()
            ]
            cpu_seconds = subtract_samples(sample_processes(cluster, names), before)
            if barrier:
                # Other shards may still await these owners.
                barrier.wait_for_shards()
            is_finished.set()
            results = [result for future in submissions for result in future.result()]
            latencies = [math.inf if refusals else seconds for seconds, refusals in results]
            durations = [item for future in answers for item in future.result()]
            receipt_durations = [seconds for item in durations for seconds in item.receipts]
            verdict_durations = [seconds for item in durations for seconds in item.verdicts]
            print(f"burst {burst_index + 1}: {describe_durations(latencies)}")
            print(
                f"  {len(runs)} runs, {sum(len(run.datasets) for run in runs)} answers in "
                f"{len(verdict_durations)} reports, "
                f"{sum(len(run.datasets) * value_counts[run.request_id] for run in runs):,} values"
            )
            if refused := [result for result in results if result.refusals]:
                _print_refusals(refused, arguments.owner_rate, traffic.deadline_seconds)
            print(f"  from a receipt to its reply: {describe_durations(receipt_durations)}")
            print(f"  from an envelope to its verdict: {describe_durations(verdict_durations)}")
            print(f"  {describe_cpu(cpu_seconds)}")
            if thread_costs:
                leader = cluster.find_leader(HUB_GROUP).name
                print(f"  thread ms per run: {', '.join(thread_costs)}; {leader} leads")
            if arguments.trace:
                time.sleep(_TRACE_DELAY_SECONDS)
                print_hub_steps(cluster.directory, start_time, time.time())
    print(describe_memory(cluster))


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. It raises if a run is not complete, or a partial differs from the sent."""
    arguments = options.parse_arguments(_build_parser(), argument_list)
    with run_hub(arguments) as cluster:
        _measure_bursts(cluster, arguments)
    return 0


if __name__ == "__main__":
    sys.exit(main())
