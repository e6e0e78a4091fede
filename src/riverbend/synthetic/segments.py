"""Writes synthetic segments, in this process or in one that runs this module."""

import functools
from collections.abc import Callable
from pathlib import Path

import msgspec

from riverbend.model.schema import Schema
from riverbend.storage.encoding import BlockEncoder
from riverbend.storage.layout import Layout, plan_layout
from riverbend.storage.segment import WrittenSegment, write_segment
from riverbend.storage.values import ValueEncoder
from riverbend.synthetic.columns import MAX_IDENTIFIER_COUNT
from riverbend.synthetic.rows import generate_block, generate_columns, split_blocks
from riverbend.system.task_processes import serve_tasks
from riverbend.system.threads import ThreadPool


class SegmentTask(msgspec.Struct, frozen=True):
    """The rows from start_row up to end_row of one dataset, and the file that receives them."""

    schema: Schema
    seed: int
    variant: int
    start_row: int
    end_row: int
    path: str


@functools.lru_cache(maxsize=1)
def plan_synthetic_layout(schema: Schema) -> tuple[Layout, list[ValueEncoder]]:
    """Return the layout of every synthetic dataset of schema, and the encoders of its tables."""
    encoders = list(map(ValueEncoder, schema.list_tables()))
    # Every block has the same dictionaries, so one row shows them.
    for encoder, columns in zip(encoders, generate_columns(schema, range(1), 0, 0), strict=True):
        for name in encoder.value_numbers:
            encoder.add_values(encoder.schema.get_column(name), columns[name].dictionary)
    distinct_values = [encoder.value_numbers for encoder in encoders]
    return plan_layout(schema, distinct_values, MAX_IDENTIFIER_COUNT), encoders


def write_synthetic_segment(task: SegmentTask, on_rows: Callable[[int], None]) -> WrittenSegment:
    """Execute task. on_rows receives the row count of each generated block."""
    layout, value_encoders = plan_synthetic_layout(task.schema)
    encoder = BlockEncoder(layout, [item.value_numbers for item in value_encoders])
    blocks = []
    for rows in split_blocks(range(task.start_row, task.end_row)):
        batches = generate_block(task.schema, rows, task.seed, task.variant)
        blocks.append(
            encoder.encode_block([*map(ValueEncoder.encode_batch, value_encoders, batches)])
        )
        on_rows(len(rows))
    return write_segment(Path(task.path), layout, blocks, ThreadPool())


if __name__ == "__main__":
    serve_tasks(SegmentTask, write_synthetic_segment)
