"""Synthetic datasets for any schema, as Arrow batches or as snapshots.

A column that is declared as in the default schema comes from the hospital model, and any other
from its public domain. The rows depend only on the schema, row_count, seed and variant. Variant 0
is the standard distribution, and every other number gives another one.
"""

import concurrent.futures
import contextlib
import itertools
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from riverbend.engine.snapshot_encoding import BlockEncoder
from riverbend.engine.snapshot_layout import plan_layout
from riverbend.engine.snapshot_segment import WrittenSegment, write_segment
from riverbend.engine.snapshot_writer import (
    BLOCK_ROW_COUNT,
    SEGMENT_ROW_COUNT,
    create_staging_directory,
    get_segment_path,
    publish_snapshot,
)
from riverbend.engine.synthetic_data import generic
from riverbend.engine.synthetic_data.columns import MAX_VISIT_COUNT, GeneratedColumn, Patients
from riverbend.engine.synthetic_data.hospital import VisitGenerator, draw_hospital
from riverbend.protocol.errors import InvalidRequestError
from riverbend.protocol.schema import Column, Schema, load_default_schema

# With these, 1.2 billion rows in 40 hospitals range from 5 to 150 million.
_MAX_SIZE_RATIO = 30
_SIZE_EXPONENT = 1.8535
# A thread needs about 600 MB for a full segment. The threads use at most half of the memory.
_MEMORY_BYTES_PER_THREAD = 1_200_000_000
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
    schema: Schema, row_count: int, seed: int, variant: int = 0
) -> Iterator[pa.RecordBatch]:
    """Yield row_count rows, in batches of whole patients."""
    plain_types = {column.name: pa.string() for column in schema.columns if column.type == "text"}
    for rows in _split_rows(row_count):
        batch = _generate_block(schema, rows, seed, variant)
        fields = [(field.name, plain_types.get(field.name, field.type)) for field in batch.schema]
        yield batch.cast(pa.schema(fields))


def create_synthetic_snapshot(
    schema: Schema,
    row_count: int,
    seed: int,
    output_directory: str | os.PathLike[str],
    thread_count: int = 1,
    variant: int = 0,
) -> str:
    """Write the rows of generate_batches to output_directory/<snapshot_id>; return snapshot_id."""
    datasets = [(row_count, seed, output_directory)]
    return create_synthetic_snapshots(schema, datasets, None, variant, thread_count)[0]


def create_synthetic_snapshots(
    schema: Schema,
    datasets: Sequence[tuple[int, int, str | os.PathLike[str]]],
    on_progress: Callable[[int, int], None] | None = None,
    variant: int = 0,
    thread_count: int | None = None,
) -> list[str]:
    """Write a snapshot for each (row_count, seed, output_directory), and return their ids.

    Segments are written in parallel, by default on all cores. on_progress is called on the calling
    thread, with the generated and the total row count.
    """
    generator = _SegmentGenerator(schema, variant)
    total_rows = sum(row_count for row_count, _, _ in datasets)
    with contextlib.ExitStack() as stack:
        directories = [stack.enter_context(create_staging_directory(Path(d))) for *_, d in datasets]
        pool = concurrent.futures.ThreadPoolExecutor(thread_count or _choose_thread_count())
        stack.callback(pool.shutdown, cancel_futures=True)
        stack.callback(generator.is_cancelled.set)
        futures = [
            [
                pool.submit(generator.write_segment, get_segment_path(directory, index), rows, seed)
                for index, rows in enumerate(_split_segments(row_count))
            ]
            for (row_count, seed, _), directory in zip(datasets, directories, strict=True)
        ]
        pending = set(itertools.chain(*futures))
        while pending:
            done, pending = concurrent.futures.wait(pending, _PROGRESS_INTERVAL_SECONDS)
            for future in done:
                future.result()
            if on_progress:
                on_progress(generator.generated_row_count, total_rows)
        segments = [[future.result() for future in group] for group in futures]
        layouts = itertools.repeat(generator.layout)
        return list(pool.map(publish_snapshot, directories, layouts, segments))


class _SegmentGenerator:
    """Generates segments on many threads. NumPy, Arrow and hashlib release the interpreter lock."""

    def __init__(self, schema: Schema, variant: int) -> None:
        # Every block has the same dictionaries, so one row shows them.
        sample = _generate_block(schema, range(1), 0, variant)
        open_text_values = {
            column.name: sample[column.name].dictionary.to_pylist()
            for column in schema.columns
            if column.type == "text"
        }
        self.layout = plan_layout(schema, open_text_values, MAX_VISIT_COUNT)
        self.generated_row_count = 0
        self.is_cancelled = threading.Event()
        self._encoder = BlockEncoder(self.layout)
        self._variant = variant
        self._lock = threading.Lock()

    def write_segment(self, path: Path, block_rows: list[range], seed: int) -> WrittenSegment:
        blocks = []
        for rows in block_rows:
            if self.is_cancelled.is_set():
                raise concurrent.futures.CancelledError
            batch = _generate_block(self.layout.schema, rows, seed, self._variant)
            blocks.append(self._encoder.encode_block(batch))
            with self._lock:
                self.generated_row_count += len(rows)
        return write_segment(path, self.layout, blocks)


def _choose_thread_count() -> int:
    core_count = len(os.sched_getaffinity(0))
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(1, min(core_count, memory_bytes // _MEMORY_BYTES_PER_THREAD))


def _split_rows(row_count: int) -> list[range]:
    if row_count < 0:
        raise InvalidRequestError(f"row_count {row_count} is negative")
    rows = range(row_count)
    return [rows[start : start + BLOCK_ROW_COUNT] for start in rows[::BLOCK_ROW_COUNT]]


def _split_segments(row_count: int) -> list[list[range]]:
    """Return the blocks of each segment. The segments are of nearly equal size."""
    blocks = _split_rows(row_count)
    count = -(-row_count // SEGMENT_ROW_COUNT)
    return [blocks[i * len(blocks) // count : (i + 1) * len(blocks) // count] for i in range(count)]


def _is_modelled(column: Column) -> bool:
    return any(
        msgspec.structs.replace(column, description=default.description) == default
        for default in load_default_schema().columns
    )


def _generate_block(schema: Schema, rows: range, seed: int, variant: int) -> pa.RecordBatch:
    """Return the given rows of a dataset, with its text columns dictionary-encoded."""
    seed, variant = seed % 2**64, variant % 2**64
    random = np.random.default_rng([seed, variant, rows.start])
    hospital = draw_hospital(seed, variant)
    patients = Patients(random, len(rows), hospital.median_visit_count, hospital.visit_count_sigma)
    modelled_columns = VisitGenerator(hospital, patients, random).generate_columns()
    # Identifiers differ between seeds, so that several datasets can be pooled.
    row_numbers = np.arange(rows.start, rows.stop) + seed % 100_000 * 10**10 + 1
    arrays = {}
    for column in schema.columns:
        if column.name == schema.privacy_unit:
            generated = GeneratedColumn(patients.expand(row_numbers[patients.first_rows]))
        elif column.type == "identifier":
            generated = generic.generate_identifiers(column, random, row_numbers)
        elif _is_modelled(column):
            generated = modelled_columns[column.name]
        else:
            generated = generic.generate_column(column, schema, random, modelled_columns, variant)
        arrays[column.name] = generated.convert_to_arrow(column)
    return pa.RecordBatch.from_pydict(arrays)
