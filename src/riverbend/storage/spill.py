"""Groups rows by patient through a temporary file, for input that is larger than memory."""

import itertools
from collections.abc import Iterable, Iterator
from typing import IO

import numpy as np
import pyarrow as pa

from riverbend.model.schema import Schema
from riverbend.storage.arrow_columns import get_arrow_type
from riverbend.storage.identifiers import hash_identifiers
from riverbend.system.errors import InvalidRequestError

BUCKET_COUNT = 256
RUN_ROW_COUNT = 1 << 20
MAX_DICTIONARY_SIZE = 250_000
# Rows are also counted in this many finer hash slots, which bounds the largest patient.
_SLOT_COUNT = 1 << 18


class RowSpill:
    """Rows in buckets, by a hash of the privacy unit, with what a layout must know about them."""

    def __init__(self, file: IO[bytes], schema: Schema, batches: Iterable[pa.RecordBatch]) -> None:
        """Write all of batches to file, which is empty and seekable."""
        self._schema = schema
        self._arrow_schema = pa.schema(
            pa.field(column.name, get_arrow_type(column), column.nullable)
            for column in schema.columns
        )
        self.open_text_values: dict[str, set[str]] = {
            column.name: set()
            for column in schema.columns
            if column.type == "text" and not column.values
        }
        self._slot_row_counts = np.zeros(_SLOT_COUNT, np.int64)
        # By bucket, the numbers of its batches in the file.
        self._batch_numbers: list[list[int]] = [[] for _ in range(BUCKET_COUNT)]
        self._batch_counter = itertools.count()
        options = pa.ipc.IpcWriteOptions(compression="lz4", use_threads=False)
        with pa.ipc.new_file(file, self._arrow_schema, options=options) as writer:
            for run in self._collect_runs(batches):
                self._write_run(writer, run)
        read_options = pa.ipc.IpcReadOptions(use_threads=False)
        self._reader = pa.ipc.open_file(file, options=read_options)
        self.bucket_row_counts = self._slot_row_counts.reshape(BUCKET_COUNT, -1).sum(axis=1)
        self.patient_row_bound = int(self._slot_row_counts.max())

    def read_buckets(self, buckets: list[int]) -> pa.RecordBatch:
        """Return every row of buckets, at least one of which is not empty."""
        numbers = sorted(number for bucket in buckets for number in self._batch_numbers[bucket])
        return pa.concat_batches([self._reader.get_batch(number) for number in numbers])

    def _collect_runs(self, batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        pending, row_count = [], 0
        for batch in batches:
            for start in range(0, batch.num_rows, RUN_ROW_COUNT):
                pending.append(self._prepare_batch(batch.slice(start, RUN_ROW_COUNT)))
                row_count += pending[-1].num_rows
                if row_count >= RUN_ROW_COUNT:
                    run, pending, row_count = pa.concat_batches(pending), [], 0
                    yield run
        if pending:
            yield pa.concat_batches(pending)

    def _prepare_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        arrays = [batch[field.name].cast(field.type) for field in self._arrow_schema]
        batch = pa.RecordBatch.from_arrays(arrays, schema=self._arrow_schema)
        for column in self._schema.columns:
            if batch[column.name].null_count and not column.nullable:
                raise InvalidRequestError(f"column {column.name} has a NULL, but is not nullable")
        for name, values in self.open_text_values.items():
            values.update(batch[name].unique().drop_null().to_pylist())
            if len(values) > MAX_DICTIONARY_SIZE:
                raise InvalidRequestError(
                    f"text column {name} has more than {MAX_DICTIONARY_SIZE} distinct values; "
                    "declare it as an identifier, or leave it out of the schema"
                )
        return batch

    def _write_run(self, writer: pa.ipc.RecordBatchFileWriter, run: pa.RecordBatch) -> None:
        slots = (hash_identifiers(run[self._schema.privacy_unit]) % _SLOT_COUNT).astype(np.intp)
        np.add.at(self._slot_row_counts, slots, 1)
        buckets = (slots // (_SLOT_COUNT // BUCKET_COUNT)).astype(np.uint16)
        order = np.argsort(buckets, kind="stable")
        for bucket, rows in enumerate(np.split(order, np.bincount(buckets).cumsum()[:-1])):
            if len(rows):
                writer.write_batch(run.take(rows))
                self._batch_numbers[bucket].append(next(self._batch_counter))
