"""Writes one segment from spilled rows, in this process or in one that runs this module."""

import contextlib
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from riverbend.storage.encoding import BlockEncoder, PatientBlock
from riverbend.storage.layout import Layout
from riverbend.storage.segment import WrittenSegment, write_segment
from riverbend.storage.spill import SpilledRows, read_spilled_rows
from riverbend.system.task_processes import TaskProcess, serve_tasks
from riverbend.system.threads import ThreadPool, open_thread_pool

# A smaller segment is not worth the start of a process.
MIN_PROCESS_ROW_COUNT = 1_000_000


class SpilledSegment(msgspec.Struct, frozen=True):
    """The task of writing one segment."""

    path: str
    layout: Layout
    # By table and column, the values in the order of their numbers in the spill.
    distinct_values: list[dict[str, list[Any]]]
    # By block and table.
    blocks: list[list[SpilledRows]]
    checked_identifiers: frozenset[str]
    thread_count: int


def write_spilled_segment(task: SpilledSegment, row_count: int) -> WrittenSegment:
    """Execute task, whose segment has row_count rows."""
    if task.thread_count == 1 or row_count < MIN_PROCESS_ROW_COUNT:
        return _write_blocks(task, ThreadPool())
    descriptors = [rows.descriptor for rows in task.blocks[0]]
    with contextlib.closing(TaskProcess(__name__, descriptors)) as process:
        return process.execute_task(task, WrittenSegment)


def _write_blocks(task: SpilledSegment, pool: ThreadPool) -> WrittenSegment:
    encoder = BlockEncoder(task.layout, task.distinct_values, task.checked_identifiers)
    schemas = task.layout.schema.list_tables()

    def encode_block(tables: list[SpilledRows]) -> PatientBlock:
        return encoder.encode_block(list(map(read_spilled_rows, tables, schemas)))

    blocks = list(pool.run_tasks(partial(encode_block, tables) for tables in task.blocks))
    return write_segment(Path(task.path), task.layout, blocks, pool)


def _write_on_threads(task: SpilledSegment) -> WrittenSegment:
    with open_thread_pool(task.thread_count) as pool:
        return _write_blocks(task, pool)


if __name__ == "__main__":
    serve_tasks(SpilledSegment, lambda task, _: _write_on_threads(task))
