"""Compares escrow and strict release on the same traffic, with and without a mid-burst pause.

    python -m tests.faults.release_comparison --repeats 3

Each trial has a new cluster, and its history is checked. journal/escrow-or-strict.md has results.
"""

import asyncio
import itertools
import math
import tempfile
import time

import typer
import uvloop

from riverbend.model.epsilon import format_epsilon
from tests.faults.scenario import run_scenario

_SETTINGS = {"hospital_count": 8, "budget": 10, "epsilon": "0.01", "can_cut_peers": False}
_RUN_COUNT = 500
_DATASETS_PER_RUN = 3
_DEADLINE_SECONDS = 5
_PAUSE_SECONDS = 10
_PAUSED_HOSPITAL = "hospital-01"
_COLUMNS = (
    "Pause | Release | Seed | p50 ms | p99 ms | Maximum ms | Past deadline + 1 s | Incomplete "
    "| Epsilon voided | Strict debits"
)


async def _submit_burst(scenario, request_id, burst_seconds, has_pause):
    """Return the scheduled time of each run, by id. Every run reads the paused hospital."""
    workload, faults = scenario.workload, scenario.faults
    names = faults.list_nodes(_PAUSED_HOSPITAL)
    scheduled_times, start_time = {}, time.monotonic()
    for index in range(_RUN_COUNT):
        others = workload.random.sample(scenario.datasets[1:], _DATASETS_PER_RUN - 1)
        run = workload.plan_run(request_id, [scenario.datasets[0], *others])
        scheduled_times[run.id] = start_time + burst_seconds * index / _RUN_COUNT
        await asyncio.sleep(scheduled_times[run.id] - time.monotonic())
        workload.start_task(workload.submit_run(run))
        if has_pause and index == _RUN_COUNT // 2:
            faults.pause(*names)
            asyncio.get_running_loop().call_later(_PAUSE_SECONDS, faults.resume, *names)
    await workload.wait_for_tasks()
    if has_pause:
        await asyncio.sleep(start_time + burst_seconds + _PAUSE_SECONDS - time.monotonic())
    return scheduled_times


async def _run_trial(directory, seed, is_strict, has_pause, burst_seconds, sync_delay_seconds):
    options = {"seed": seed, "deadline_seconds": _DEADLINE_SECONDS, **_SETTINGS}
    async with run_scenario(directory, **options) as scenario:
        for dataset in scenario.datasets if is_strict else ():
            await scenario.set_escrow_allowance(dataset, 0)
        request_id = await scenario.workload.integrate_request()
        await scenario.complete_runs(request_id, 20)
        for name in scenario.faults.configs:
            scenario.faults.set_disk_faults(name, sync_delay_seconds=sync_delay_seconds)
        scheduled_times = await _submit_burst(scenario, request_id, burst_seconds, has_pause)
    index, counts = scenario.report.index, scenario.report.counts
    waits = sorted(
        index.runs[run_id].results[0].completed_at - scheduled_at
        for run_id, scheduled_at in scheduled_times.items()
    )
    voided_epsilon = sum(
        hold.epsilon
        for log in index.ledgers.values()
        for run_id, hold in log.holds.items()
        if log.get_state(run_id) == "voided"
    )
    return [
        *(round(1000 * waits[math.ceil(share * len(waits)) - 1]) for share in (0.5, 0.99, 1)),
        sum(wait > _DEADLINE_SECONDS + 1 for wait in waits),
        counts["Run incomplete"],
        format_epsilon(voided_epsilon),
        counts["Debit strict"],
    ]


def compare_releases(repeats: int = 3, burst_seconds: float = 2, sync_delay_ms: float = 0):
    """Print one Markdown table row per trial. Escrow and strict alternate."""
    print(f"| {_COLUMNS} |\n" + "|---" * len(_COLUMNS.split("|")) + "|")
    for has_pause, seed, is_strict in itertools.product([False, True], range(repeats), [0, 1]):
        with tempfile.TemporaryDirectory(prefix="riverbend-release-") as directory:
            row = uvloop.run(
                _run_trial(
                    directory, seed, is_strict, has_pause, burst_seconds, sync_delay_ms / 1000
                )
            )
        labels = ["yes" if has_pause else "no", "strict" if is_strict else "escrow", seed]
        print("|", " | ".join(map(str, labels + row)), "|", flush=True)


if __name__ == "__main__":
    typer.run(compare_releases)
