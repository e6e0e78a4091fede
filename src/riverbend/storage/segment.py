"""Writes one segment file, in the form that format.py describes."""

import hashlib
import os
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import BinaryIO

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.storage.column_arrays import build_column_arrays
from riverbend.storage.encoding import PatientBlock, TableBlock
from riverbend.storage.format import (
    ARRAY_ALIGNMENT,
    FILE_PADDING,
    PATIENT_NUMBERS_NAME,
    PATIENTS_NAME,
    Segment,
    StoredArray,
)
from riverbend.storage.huge_pages import HUGE_PAGE_BYTES
from riverbend.storage.layout import Layout
from riverbend.storage.mapped_segment import compute_ranks
from riverbend.storage.sorting import sort_rows
from riverbend.system.threads import ThreadPool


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
        row_order = _expand_runs(first_rows.take(numbers) - starts, starts, offsets[-1])

        def build_column(name: str) -> dict[str, Array]:
            codes = self.codes.pop(name).take(row_order)
            arrays = build_column_arrays(self._layout.columns[name], codes)
            return {name + suffix: values for suffix, values in arrays.items()}

        yield from self._pool.run_tasks([partial(build_column, name) for name in self.codes])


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
    # Patients with equal hashes have equal rows, so the order between them changes no byte.
    order = sort_rows([row_counts, hashes])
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
            # Earlier releases read an increasing identifier as the row number within its table.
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


def _expand_runs(values: Array, starts: Array, length: int) -> Array:
    """Return, for each index, the value of its run plus the index.

    Unlike numpy.repeat, this releases the interpreter lock.
    """
    differences = np.ones(length, values.dtype)
    differences[starts] = np.diff(values, prepend=1) + 1
    return differences.cumsum(dtype=values.dtype, out=differences)
