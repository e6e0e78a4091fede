"""Writes synthetic segments, in this process or in a worker process.

Threads do not scale here, because about a fifth of the work holds the interpreter lock. A worker
runs this module. It reads one task per line and answers with progress and a result, all as JSON.
"""

import functools
import subprocess
import sys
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
    encoder = BlockEncoder(layout, value_encoders)
    blocks = []
    for rows in split_blocks(range(task.start_row, task.end_row)):
        batches = generate_block(task.schema, rows, task.seed, task.variant)
        blocks.append(
            encoder.encode_block([*map(ValueEncoder.encode_batch, value_encoders, batches)])
        )
        on_rows(len(rows))
    return write_segment(Path(task.path), layout, blocks, ThreadPool())


class SegmentWorker:
    """A process that executes one task at a time. It ends with its parent."""

    def __init__(self) -> None:
        # In its own session, Ctrl-C reaches only the parent, which then stops it.
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )

    def write_segment(self, task: SegmentTask, on_rows: Callable[[int], None]) -> WrittenSegment:
        """Do what write_synthetic_segment does, in the worker."""
        assert self._process.stdin and self._process.stdout
        self._process.stdin.write(msgspec.json.encode(task) + b"\n")
        self._process.stdin.flush()
        decoder = msgspec.json.Decoder(int | str | WrittenSegment)
        for message in map(decoder.decode, self._process.stdout):
            if isinstance(message, WrittenSegment):
                return message
            if isinstance(message, str):
                raise OSError(f"cannot write {task.path}: {message}")
            on_rows(message)
        raise OSError(f"the process that wrote {task.path} exited with {self._process.wait()}")

    def kill(self) -> None:
        """End the process, which also ends a call of write_segment on another thread."""
        self._process.kill()

    def close(self) -> None:
        """Wait for the killed process, and close its pipes."""
        self._process.communicate()


def _send_message(message: int | str | WrittenSegment) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(message) + b"\n")
    sys.stdout.buffer.flush()


def _serve_tasks() -> None:
    for line in sys.stdin.buffer:
        try:
            task = msgspec.json.decode(line, type=SegmentTask)
            _send_message(write_synthetic_segment(task, _send_message))
        except OSError as error:
            _send_message(str(error))


if __name__ == "__main__":
    _serve_tasks()
