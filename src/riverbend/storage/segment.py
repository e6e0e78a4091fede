"""Writes one segment file, in the form that format.py describes."""

import hashlib
import os
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import BinaryIO

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.storage.clustering import IndexedRows, index_rows, order_patients
from riverbend.storage.column_arrays import build_column_arrays
from riverbend.storage.encoding import PatientBlock, TableBlock
from riverbend.storage.format import (
    ARRAY_ALIGNMENT,
    FILE_PADDING,
    PATIENT_NUMBERS_NAME,
    PATIENTS_NAME,
    Projection,
    Segment,
    StoredArray,
)
from riverbend.storage.huge_pages import HUGE_PAGE_BYTES
from riverbend.storage.layout import Layout
from riverbend.storage.sorting import mark_changes, sort_rows
from riverbend.storage.trees import compute_ranks
from riverbend.system.threads import ThreadPool

# A projection's largest partitions get a bitmap of their patients, if they have this many entries
# per patient. For the others, deriving it from the row numbers is as fast.
_MAX_PATIENT_BITMAP_COUNT = 32
_MIN_ENTRIES_PER_PATIENT = 1 / 32


@dataclass(frozen=True)
class WrittenSegment:
    """A segment's manifest entry, and its part in the facts that the manifest states."""

    segment: Segment
    max_patient_row_count: int
    increasing_identifiers: frozenset[str]
    unique_identifiers: frozenset[str]
    # As in PatientBlock.
    conflicting_patients: tuple[str, ...]
    tables: "tuple[WrittenSegment, ...]" = ()


class _ArrayWriter:
    """Appends aligned arrays to a file, and keeps the file's hash."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        # Linux caches a file in huge pages, which are read faster, only where one write covers one.
        self._page = np.empty(HUGE_PAGE_BYTES, np.uint8)
        self.digest = hashlib.sha256()
        self.size = 0

    def write_arrays(self, arrays: dict[str, Array]) -> dict[str, StoredArray]:
        """Return their positions. A Boolean array is a bitmap, and a repeated one is shared."""
        positions: dict[int, StoredArray] = {}
        for values in arrays.values():
            if id(values) not in positions:
                is_bitmap = values.dtype == bool
                bit_width = 1 if is_bitmap else 8 * values.itemsize
                positions[id(values)] = StoredArray(self.size, len(values), bit_width)
                content = np.packbits(values, bitorder="little") if is_bitmap else values
                self._append_bytes(content.view(np.uint8))
                self._append_bytes(np.zeros(-self.size % ARRAY_ALIGNMENT, np.uint8))
        return {name: positions[id(values)] for name, values in arrays.items()}

    def finish_file(self) -> None:
        """Write the padding and the bytes that do not fill a huge page, and sync the file."""
        self._append_bytes(np.zeros(FILE_PADDING, np.uint8))
        self._write_bytes(self._page[: self.size % HUGE_PAGE_BYTES])
        self._file.flush()
        os.fsync(self._file.fileno())

    def _append_bytes(self, content: Array) -> None:
        while len(content):
            target = self._page[self.size % HUGE_PAGE_BYTES :][: len(content)]
            target[:], content = content[: len(target)], content[len(target) :]
            self.size += len(target)
            if not self.size % HUGE_PAGE_BYTES:
                self._write_bytes(self._page)

    def _write_bytes(self, content: Array) -> None:
        self.digest.update(content.data)
        self._file.write(content.data)


class _TableBuilder:
    """Builds the arrays of one table of a segment."""

    def __init__(self, layout: Layout, blocks: list[TableBlock], pool: ThreadPool) -> None:
        """Take the codes out of blocks, to bound the memory."""
        self._layout = layout
        self._pool = pool
        self.row_counts = np.concatenate([block.row_counts for block in blocks])
        self.increasing_identifiers = frozenset.intersection(
            *(b.increasing_identifiers for b in blocks)
        )
        self.unique_identifiers = frozenset.intersection(*(b.unique_identifiers for b in blocks))
        self.codes = {
            name: np.concatenate([block.codes.pop(name) for block in blocks])
            for name in layout.columns
        }
        self.indexes = list(
            pool.run_tasks(
                partial(index_rows, projection, self.codes[projection.column], self.row_counts)
                for projection in layout.projections
            )
        )

    def build_arrays(self, patient_order: Array, is_only_table: bool) -> Iterator[dict[str, Array]]:
        """Yield the table's arrays, a few at a time."""
        first_rows = (self.row_counts.cumsum() - self.row_counts).take(patient_order)
        row_counts = self.row_counts.take(patient_order)
        boundaries = _build_boundaries(row_counts)
        numbers = np.flatnonzero(row_counts).astype("<u4")
        if not is_only_table:
            boundaries |= {PATIENTS_NAME: row_counts > 0, PATIENT_NUMBERS_NAME: numbers}
        yield boundaries
        offsets = boundaries["offsets"]
        starts = offsets.take(numbers)
        row_order = _expand_runs(first_rows.take(numbers) - starts, starts, offsets[-1], 1)
        patients = _expand_runs(numbers.view(np.int32), starts, offsets[-1], 0)

        def reorder_column(name: str) -> dict[str, Array]:
            self.codes[name] = self.codes[name].take(row_order)
            return {}

        projections = self._layout.projections
        tasks: list[Callable[[], dict[str, Array]]] = [
            partial(_build_entries, projection, index, row_order, patients, len(row_counts))
            for projection, index in zip(projections, self.indexes, strict=True)
        ]
        tasks += [partial(reorder_column, name) for name in self.codes]
        entries = {name: a for arrays in self._pool.run_tasks(tasks) for name, a in arrays.items()}
        tasks = [partial(self._build_column, name) for name in self.codes]
        for projection in projections:
            rows = entries[f"{projection.column}/rows"].astype(np.intp)
            tasks += [
                partial(self._copy_column, projection, name, rows) for name in projection.columns
            ]
        yield entries
        yield from self._pool.run_tasks(tasks)
        self.codes.clear()

    def _build_column(self, name: str) -> dict[str, Array]:
        arrays = build_column_arrays(self._layout.columns[name], self.codes[name])
        return {name + suffix: values for suffix, values in arrays.items()}

    def _copy_column(self, projection: Projection, name: str, rows: Array) -> dict[str, Array]:
        arrays = build_column_arrays(self._layout.columns[name], self.codes[name].take(rows))
        return {f"{projection.column}/{name}{suffix}": values for suffix, values in arrays.items()}


def write_segment(
    path: Path, layout: Layout, blocks: list[PatientBlock], pool: ThreadPool
) -> WrittenSegment:
    """Write and sync the file at path. It consumes the codes of blocks."""
    tables = [
        _TableBuilder(table, [block.tables[index] for block in blocks], pool)
        for index, table in enumerate(layout.list_tables())
    ]
    row_counts = np.sum([table.row_counts for table in tables], axis=0)
    hashes = np.concatenate([block.hashes for block in blocks])
    indexes = [index for table in tables for index in table.indexes]
    order = order_patients(
        row_counts, indexes, tables[0].codes.get(layout.schema.order_column), hashes
    )
    with path.open("wb") as file:
        writer = _ArrayWriter(file)
        seeds = writer.write_arrays({"seeds": (hashes.take(order) >> np.uint64(48)).astype("<u2")})
        totals = writer.write_arrays(
            _build_boundaries(row_counts.take(order)) if layout.tables else {}
        )
        positions: list[dict[str, StoredArray]] = [{} for _ in tables]
        for table, table_positions in zip(tables, positions, strict=True):
            for arrays in table.build_arrays(order, not layout.tables):
                table_positions |= writer.write_arrays(arrays)
        writer.finish_file()

    def describe_segment(counts: Array, arrays: dict[str, StoredArray]) -> tuple[Segment, int]:
        sha256, row_count = writer.digest.hexdigest(), int(counts.sum())
        segment = Segment(path.name, writer.size, sha256, row_count, len(counts), seeds | arrays)
        return segment, int(counts.max())

    conflicting_patients = tuple(item for b in blocks for item in b.conflicting_patients)[:2]
    written = tuple(
        WrittenSegment(
            *describe_segment(table.row_counts, arrays),
            # The engine reads an increasing identifier as the row number, which is per table.
            frozenset() if layout.tables else table.increasing_identifiers,
            table.unique_identifiers,
            conflicting_patients,
        )
        for table, arrays in zip(tables, positions, strict=True)
    )
    if layout.tables:
        return WrittenSegment(
            *describe_segment(row_counts, totals),
            frozenset(),
            frozenset(),
            conflicting_patients,
            written,
        )
    return written[0]


def _build_boundaries(row_counts: Array) -> dict[str, Array]:
    offsets = np.append(0, row_counts.cumsum())
    first_rows = offsets[:-1][row_counts > 0]
    starts = np.zeros(offsets[-1], bool)
    starts[first_rows] = True
    ranks = compute_ranks(first_rows, len(starts))
    return {"offsets": offsets.astype("<u4"), "ranks": ranks, "starts": starts}


def _expand_runs(values: Array, starts: Array, length: int, step: int) -> Array:
    """Return, for each index, the value of its run plus index * step.

    Unlike numpy.repeat, this releases the interpreter lock.
    """
    differences = np.full(length, step, values.dtype)
    differences[starts] = np.diff(values, prepend=step) + step
    return differences.cumsum(dtype=values.dtype, out=differences)


def _build_entries(
    projection: Projection,
    index: IndexedRows,
    row_order: Array,
    patients: Array,
    patient_count: int,
) -> dict[str, Array]:
    """Return a projection's arrays, other than those of its columns."""
    offsets = np.append(0, index.sizes.cumsum())
    partitions = index.partitions.take(row_order)
    if offsets[-1] == len(partitions):
        rows = sort_rows([partitions])
    else:
        rows = np.flatnonzero(partitions < len(index.sizes))
        rows = rows.take(sort_rows([partitions.take(rows)]))
    entry_patients = patients.take(rows)
    starts = mark_changes(entry_patients)
    starts[offsets[offsets < len(rows)]] = True
    arrays = {"offsets": offsets.astype("<u4"), "rows": rows.astype("<u4"), "starts": starts}
    for partition in np.argsort(-index.sizes, kind="stable")[:_MAX_PATIENT_BITMAP_COUNT]:
        if index.sizes[partition] >= _MIN_ENTRIES_PER_PATIENT * patient_count:
            has_entry = arrays[f"patients#{partition}"] = np.zeros(patient_count, bool)
            has_entry[entry_patients[offsets[partition] : offsets[partition + 1]]] = True
    return {f"{projection.column}/{name}": values for name, values in arrays.items()}
