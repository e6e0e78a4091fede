"""Divides the adding, noising and sealing of a round's runs among its workers."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds.calls import Scan, ScanResult


class SealingTask(NamedTuple):
    """Consecutive runs of one scan."""

    scan_index: int
    worker_index: int
    task: tasks.ComputePartials


def build_sealing_task(
    task: tasks.ComputePartials, exact_parts: list[bytes], part_versions: list[bytes]
) -> tasks.ComputePartials:
    """Return the task that adds all parts of task's runs, and noises and seals the sums."""
    return replace(
        task, part_index=0, part_count=1, exact_parts=exact_parts, part_versions=part_versions
    )


def select_runs(task: tasks.ComputePartials, start: int, stop: int) -> tasks.ComputePartials:
    """Return a sealing task for task.runs[start:stop]."""
    size = len(task.exact_parts[0]) // len(task.runs)
    parts = [part[start * size : stop * size] for part in task.exact_parts]
    return replace(task, runs=task.runs[start:stop], exact_parts=parts)


def divide_sealing(scans: Sequence[Scan], results: Sequence[ScanResult]) -> list[SealingTask]:
    """Return the tasks for each scan of all parts, in the order of its runs."""
    pairs = {
        index: (scan, result)
        for index, (scan, result) in enumerate(zip(scans, results, strict=True))
        if scan.is_sealed and len(result.exact_parts) == scan.task.part_count
    }
    # These workers have all replied.
    run_counts = {index: 0 for scan, _ in pairs.values() for index in scan.worker_indexes}
    total = sum(len(scan.task.runs) for scan, _ in pairs.values())
    max_count, items = math.ceil(total / max(len(run_counts), 1)), []
    for index, (scan, result) in sorted(pairs.items(), key=lambda x: len(x[1][0].task.runs)):
        task = build_sealing_task(scan.task, result.exact_parts, result.part_versions)
        # Other workers may lack the plan, so only a batch that would be the last uses them.
        candidates = scan.worker_indexes if len(task.runs) <= max_count else run_counts
        for start in range(0, len(task.runs), max_count):
            share = select_runs(task, start, start + max_count)
            worker_index = min(candidates, key=run_counts.__getitem__)
            run_counts[worker_index] += len(share.runs)
            items.append(SealingTask(index, worker_index, share))
    return items
