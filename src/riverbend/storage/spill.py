"""Groups rows by patient through a temporary file, for input that is larger than memory.

The file holds runs of fixed-size records, each run in the order of its buckets. A patient's bucket
follows from a hash of the privacy unit.
"""

import functools
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import IO, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.model.schema import Schema
from riverbend.storage.arrow_columns import Array, pad_texts, trim_texts
from riverbend.storage.identifiers import hash_identifiers
from riverbend.storage.sorting import sort_rows
from riverbend.storage.values import EncodedRows, ValueEncoder, concatenate_identifiers
from riverbend.system.threads import ThreadPool

BUCKET_COUNT = 1 << 12
RUN_ROW_COUNT = 1 << 20
# Rows are also counted in this many finer hash slots, which bounds the largest patient.
_SLOT_COUNT = 1 << 18
_NULL_INTEGER = -(2**63)

# The name, NumPy type and shape of each field of a record.
_Fields = tuple[tuple[str, str, tuple[int, ...]], ...]


class SpilledRows(NamedTuple):
    """Some rows of an open file, as the byte ranges of each type of record."""

    descriptor: int
    extents: list[tuple[_Fields, list[tuple[int, int]]]]


class _Run(NamedTuple):
    fields: _Fields
    # By bucket and for one more, the position of its first record in the file.
    byte_offsets: Array


class RowSpill:
    """The rows of one table, with what a layout must know about them."""

    def __init__(
        self,
        file: IO[bytes],
        schema: Schema,
        batches: Iterable[pa.RecordBatch],
        pool: ThreadPool,
        on_rows: Callable[[Schema, EncodedRows], None],
    ) -> None:
        """Write all of batches to file, which is empty. on_rows receives them, on any thread."""
        self._on_rows = on_rows
        self.encoder = ValueEncoder(schema)
        self.slot_row_counts = np.zeros(_SLOT_COUNT, np.int64)
        self._descriptor = file.fileno()
        self._lock = threading.Lock()
        self._byte_count = 0
        tasks = (functools.partial(self._write_run, run) for run in _collect_runs(batches))
        self._runs = list(pool.run_tasks(tasks))
        self.bucket_row_counts = self.slot_row_counts.reshape(BUCKET_COUNT, -1).sum(axis=1)

    def locate_buckets(self, buckets: range) -> SpilledRows:
        """Return where the rows of buckets are."""
        extents: dict[_Fields, list[tuple[int, int]]] = {}
        for fields, byte_offsets in self._runs:
            start, end = byte_offsets.item(buckets.start), byte_offsets.item(buckets.stop)
            if start < end:
                extents.setdefault(fields, []).append((start, end))
        return SpilledRows(self._descriptor, list(extents.items()))

    def _write_run(self, batches: list[pa.RecordBatch]) -> _Run:
        rows = _concatenate_rows(list(map(self.encoder.encode_batch, batches)))
        batches.clear()
        self._on_rows(self.encoder.schema, rows)
        hashes = hash_identifiers(rows.identifiers[self.encoder.schema.privacy_unit])
        slots = hashes.view(np.int64) & (_SLOT_COUNT - 1)
        fields, records = _pack_records(rows, sort_rows([slots]))
        row_counts = np.bincount(slots, minlength=_SLOT_COUNT)
        with self._lock:
            self.slot_row_counts += row_counts
            start = self._byte_count
            self._byte_count += records.nbytes
        content, written_count = records.ravel().data, 0
        while written_count < len(content):
            written_count += os.pwrite(
                self._descriptor, content[written_count:], start + written_count
            )
        offsets = np.append(0, row_counts.reshape(BUCKET_COUNT, -1).sum(axis=1).cumsum())
        return _Run(fields, start + offsets * records.shape[1])


def read_spilled_rows(rows: SpilledRows, schema: Schema) -> EncodedRows:
    """Return rows, which belong to the table schema."""
    parts = []
    for fields, extents in rows.extents:
        content = np.empty(sum(end - start for start, end in extents), np.uint8)
        remainder = content.data
        for start, end in extents:
            if os.preadv(rows.descriptor, [remainder[: end - start]], start) != end - start:
                raise OSError("the temporary file of rows is truncated")
            remainder = remainder[end - start :]
        parts.append(_unpack_records(content.view(list(fields))))
    if parts:
        return _concatenate_rows(parts)
    columns = {column.name: pa.nulls(0) for column in schema.columns}
    return ValueEncoder(schema).encode_batch(pa.record_batch(columns))


def _collect_runs(batches: Iterable[pa.RecordBatch]) -> Iterator[list[pa.RecordBatch]]:
    pending, row_count = [], 0
    for batch in batches:
        for start in range(0, batch.num_rows, RUN_ROW_COUNT):
            pending.append(batch.slice(start, RUN_ROW_COUNT))
            row_count += pending[-1].num_rows
            if row_count >= RUN_ROW_COUNT * 3 // 4:
                yield pending
                pending, row_count = [], 0
    if pending:
        yield pending


def _concatenate_rows(parts: list[EncodedRows]) -> EncodedRows:
    if len(parts) == 1:
        return parts[0]
    return EncodedRows(
        {
            name: concatenate_identifiers([part.identifiers[name] for part in parts])
            for name in parts[0].identifiers
        },
        {name: np.concatenate([part.codes[name] for part in parts]) for name in parts[0].codes},
    )


def _pack_records(rows: EncodedRows, order: Array) -> tuple[_Fields, Array]:
    """Return rows in order. A code is unsigned, and an identifier is signed or padded text."""
    columns = dict(rows.codes)
    for name, array in rows.identifiers.items():
        if array.type == pa.int64() and pc.min(array).as_py() != _NULL_INTEGER:
            columns[name] = array.fill_null(_NULL_INTEGER).to_numpy()
        else:
            columns[name] = pad_texts(array.cast(pa.string()))
    fields = tuple((name, values.dtype.str, values.shape[1:]) for name, values in columns.items())
    records = np.empty(len(order), list(fields))
    for name, values in columns.items():
        records[name] = values
    return fields, records.view(np.uint8).reshape(len(order), -1).take(order, axis=0)


def _unpack_records(records: Array) -> EncodedRows:
    rows = EncodedRows({}, {})
    for name in records.dtype.names or ():
        values = records[name].copy()
        if values.ndim > 1:
            rows.identifiers[name] = trim_texts(values)
        elif values.dtype == np.int64:
            is_null = values == _NULL_INTEGER
            rows.identifiers[name] = pa.array(values, mask=is_null if is_null.any() else None)
        else:
            rows.codes[name] = values
    return rows
