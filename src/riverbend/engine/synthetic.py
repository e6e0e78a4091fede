"""Synthetic datasets for any schema, as Arrow batches or as snapshots.

A column that is declared as in the default schema comes from the hospital model, and any other
from its public domain. The rows depend only on the schema, row_count, seed and variant. Variant 0
is the standard distribution, and every other number gives another one.
"""

import concurrent.futures
import contextlib
import os
import queue
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa

from riverbend.model.schema import Schema
from riverbend.storage.format import SEGMENT_ROW_COUNT
from riverbend.storage.segment import WrittenSegment
from riverbend.storage.writer import (
    count_concurrent_segments,
    create_staging_directory,
    get_segment_path,
    publish_snapshot,
)
from riverbend.synthetic.rows import generate_block, split_blocks
from riverbend.synthetic.segments import (
    SegmentTask,
    plan_synthetic_layout,
    write_synthetic_segment,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.task_processes import TaskProcess

# With these, 1.2 billion rows in 40 hospitals range from 5 to 150 million.
_MAX_SIZE_RATIO = 30
_SIZE_EXPONENT = 1.8535
# Generating this many rows takes about as long as starting a worker.
_MIN_ROWS_PER_WORKER = 700_000
_PROGRESS_INTERVAL_SECONDS = 0.1


def split_row_counts(total_rows: int, hospital_count: int, seed: int) -> list[int]:
    """Return uneven hospital sizes, with few large and many small ones, that sum to total_rows."""
    if hospital_count < 1 or total_rows < 0:
        raise InvalidRequestError(f"cannot split {total_rows} rows over {hospital_count} hospitals")
    size_ratio = min(_MAX_SIZE_RATIO, 0.75 * hospital_count)
    weights = size_ratio ** (np.linspace(0, 1, hospital_count) ** _SIZE_EXPONENT)
    weights = np.random.default_rng(seed % 2**64).permutation(weights)
    least_row_count = min(1, total_rows // hospital_count)
    remaining_rows = total_rows - least_row_count * hospital_count
    ends = (weights.cumsum() / weights.sum() * remaining_rows).round().astype(np.int64)
    return [least_row_count + int(count) for count in np.diff(ends, prepend=0)]


def generate_batches(
    schema: Schema, row_count: int, seed: int, variant: int = 0, table: str | None = None
) -> Iterator[pa.RecordBatch]:
    """Yield row_count rows in batches of whole patients; of several tables, those of `table`."""
    selected = schema.get_table(table or schema.table)
    plain_types = {column.name: pa.string() for column in selected.columns if column.type == "text"}
    for rows in split_blocks(range(row_count)):
        batch = generate_block(schema, rows, seed, variant)[schema.list_tables().index(selected)]
        fields = [(field.name, plain_types.get(field.name, field.type)) for field in batch.schema]
        yield batch.cast(pa.schema(fields))


def create_synthetic_snapshot(
    schema: Schema,
    row_count: int,
    seed: int,
    output_directory: str | os.PathLike[str],
    max_worker_count: int = 1,
    variant: int = 0,
) -> str:
    """Write the rows of generate_batches to output_directory/<snapshot_id>; return snapshot_id."""
    datasets = [(row_count, seed, output_directory)]
    return create_synthetic_snapshots(schema, datasets, None, variant, max_worker_count)[0]


def create_synthetic_snapshots(
    schema: Schema,
    datasets: Sequence[tuple[int, int, str | os.PathLike[str]]],
    on_progress: Callable[[int, int], None] | None = None,
    variant: int = 0,
    max_worker_count: int | None = None,
) -> list[str]:
    """Write a snapshot for each (row_count, seed, output_directory), and return their ids.

    Up to max_worker_count segments are written at once, by default one per core. on_progress is
    called on the calling thread, with the generated and the total row count.
    """
    total_rows = sum(row_count for row_count, _, _ in datasets)
    generated_rows = 0

    def add_generated_rows(row_count: int) -> None:
        nonlocal generated_rows
        generated_rows += row_count
        if on_progress:
            on_progress(generated_rows, total_rows)

    with contextlib.ExitStack() as stack:
        tasks_by_directory = {}
        for row_count, seed, output_directory in datasets:
            directory = stack.enter_context(create_staging_directory(Path(output_directory)))
            tasks_by_directory[directory] = [
                SegmentTask(schema, seed, variant, *rows, str(get_segment_path(directory, index)))
                for index, rows in enumerate(_split_segments(row_count))
            ]
        tasks = [task for group in tasks_by_directory.values() for task in group]
        worker_count = min(
            max_worker_count or count_concurrent_segments(),
            len(tasks),
            total_rows // _MIN_ROWS_PER_WORKER,
        )
        if worker_count > 1:
            segments = _write_in_workers(tasks, worker_count, add_generated_rows)
        else:
            segments = {
                task.path: write_synthetic_segment(task, add_generated_rows) for task in tasks
            }
        layout, _ = plan_synthetic_layout(schema)
        return [
            publish_snapshot(directory, layout, [segments[task.path] for task in group])
            for directory, group in tasks_by_directory.items()
        ]


def _write_in_workers(
    tasks: list[SegmentTask], worker_count: int, on_rows: Callable[[int], None]
) -> dict[str, WrittenSegment]:
    """Return the segments by path. The largest start first, so that the workers end together."""
    idle_workers: queue.SimpleQueue[TaskProcess] = queue.SimpleQueue()
    row_counts: queue.SimpleQueue[int] = queue.SimpleQueue()

    def write_in_idle_worker(task: SegmentTask) -> WrittenSegment:
        worker = idle_workers.get()
        try:
            return worker.execute_task(task, WrittenSegment, row_counts.put)
        finally:
            idle_workers.put(worker)

    # On the way out: kill the workers, then join the threads, then close the workers' pipes.
    with contextlib.ExitStack() as pipes, contextlib.ExitStack() as stack:
        pool = concurrent.futures.ThreadPoolExecutor(worker_count)
        stack.callback(pool.shutdown, cancel_futures=True)
        for _ in range(worker_count):
            worker = TaskProcess(SegmentTask.__module__)
            pipes.callback(worker.close)
            stack.callback(worker.kill)
            idle_workers.put(worker)
        tasks = sorted(tasks, key=lambda task: task.start_row - task.end_row)
        futures = {task.path: pool.submit(write_in_idle_worker, task) for task in tasks}
        pending = set(futures.values())
        while pending:
            done, pending = concurrent.futures.wait(pending, _PROGRESS_INTERVAL_SECONDS)
            for future in done:
                future.result()
            on_rows(sum(row_counts.get() for _ in range(row_counts.qsize())))
        return {path: future.result() for path, future in futures.items()}


def _split_segments(row_count: int) -> list[tuple[int, int]]:
    """Return the start and end row of each segment. Segments are of nearly equal size."""
    if row_count < 0:
        raise InvalidRequestError(f"row_count {row_count} is negative")
    blocks = split_blocks(range(row_count))
    count = -(-row_count // SEGMENT_ROW_COUNT)
    starts = [blocks[index * len(blocks) // count].start for index in range(count)]
    return list(zip(starts, [*starts[1:], row_count], strict=False))
