"""Filling a cluster with a long history of real runs, as fast as the machine allows."""

import asyncio
import contextlib
import queue
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from msgspec.structs import replace

from benchmarks.deployment import connect_data_owner, get_row_counts
from benchmarks.ledgers import renew_budgets
from benchmarks.load import LoadGenerator
from benchmarks.workload import ApprovedStatistic, PlannedRun, Traffic, plan_burst
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.protocol.documents import get_owner

# Bursts overlap, so that no core waits for the last runs of one. Together they stay below the
# hub's limit of 2,000 open runs per owner, and their epsilon below the 1 that may be held.
_CONCURRENT_BURST_COUNT = 3
_BURST_RUN_COUNT = 500
_EPSILON = Decimal("0.0005")
_DEADLINE_SECONDS = 300.0


def create_history(
    cluster: LocalCluster,
    statistics: Sequence[ApprovedStatistic],
    traffic: Traffic,
    run_numbers: range,
    process_count: int,
) -> list[str]:
    """Make one run on a new connection for each of run_numbers, and return the problems.

    Every run must be complete, and each dataset's spending must grow by exactly their epsilon.
    """
    traffic = replace(
        traffic,
        window_seconds=0.0,
        min_epsilon=_EPSILON,
        max_epsilon=_EPSILON,
        deadline_seconds=_DEADLINE_SECONDS,
    )
    row_counts = get_row_counts(cluster)
    # Negative indexes keep these parameters apart from those of the measured bursts.
    bursts = [
        plan_burst(
            replace(traffic, run_count=min(_BURST_RUN_COUNT, run_numbers.stop - start)),
            statistics,
            row_counts,
            -1 - start,
        )
        for start in run_numbers[::_BURST_RUN_COUNT]
    ]
    marks = asyncio.run(renew_budgets(cluster, [run for runs in bursts for run in runs]))
    problems = _submit_bursts(cluster, bursts, process_count)
    for dataset, mark in marks.items():
        spent = asyncio.run(_fetch_spending(cluster, dataset))
        if spent != (expected := mark.spent + mark.run_count * _EPSILON):
            problems.append(f"{dataset} spent {spent}, expected {expected}")
    return problems


def _submit_bursts(
    cluster: LocalCluster, bursts: Sequence[Sequence[PlannedRun]], process_count: int
) -> list[str]:
    generators: queue.SimpleQueue[LoadGenerator] = queue.SimpleQueue()

    def submit_burst(runs: Sequence[PlannedRun]) -> list[str]:
        generator = generators.get()
        try:
            generator.prepare_runs(runs)
            generator.start_runs(time.time())
            generator.wait_for_runs()
            outcomes = generator.get_outcomes()
        finally:
            generators.put(generator)
        return [
            f"run {item.run_id} of {item.run.statistic}: {item.error or item.excluded}"
            for item in outcomes
            if item.state != "complete"
        ]

    with contextlib.ExitStack() as stack:
        thread_count = min(_CONCURRENT_BURST_COUNT, max(len(bursts), 1))
        for _ in range(thread_count):
            generator = LoadGenerator(
                cluster.directory / "profiles", -(-process_count // thread_count)
            )
            generators.put(stack.enter_context(generator))
        pool = stack.enter_context(ThreadPoolExecutor(thread_count))
        return [problem for problems in pool.map(submit_burst, bursts) for problem in problems]


async def _fetch_spending(cluster: LocalCluster, dataset: str) -> Decimal:
    async with connect_data_owner(cluster, get_owner(dataset)) as owner:
        return (await owner.get_budget(dataset)).spent
