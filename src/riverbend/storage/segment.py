"""Writes one segment file, in the form that format.py describes."""

import hashlib
import os
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.storage.clustering import assign_partitions, order_patients
from riverbend.storage.encoding import PatientBlock
from riverbend.storage.format import (
    ARRAY_ALIGNMENT,
    FILE_PADDING,
    LEAVES_SUFFIX,
    MONTH_SUFFIX,
    NARROW_SUFFIXES,
    SPARSE_SUFFIXES,
    VALIDITY_SUFFIX,
    Projection,
    Segment,
    StoredArray,
    StoredColumn,
)
from riverbend.storage.layout import Layout, list_ranked_identifiers
from riverbend.storage.snapshot import compute_ordinals
from riverbend.storage.trees import build_tree, compute_ranks, find_coarse_leaves

# A projection's largest partitions get a bitmap of their patients, if they have this many entries
# per patient. For the others, deriving it from the row numbers is as fast.
_MAX_PATIENT_BITMAP_COUNT = 32
_MIN_ENTRIES_PER_PATIENT = 1 / 32
# An array is stored sparsely if that saves this share of it, and this much for each of the
# segment's rows. Smaller savings are not worth the time that expanding it takes.
_MIN_SPARSE_SAVED_SHARE = 1 / 3
_MIN_SPARSE_SAVED_BYTES = 0.5
_DEFAULT_SAMPLE_SIZE = 4096
# Linux caches a file in huge pages, which scans read faster, only where one write covers a page.
_HUGE_PAGE_BYTES = 2 << 20


@dataclass(frozen=True)
class WrittenSegment:
    """A segment's manifest entry, and its part in the facts that the manifest states."""

    segment: Segment
    max_patient_row_count: int
    increasing_identifiers: frozenset[str]
    unique_identifiers: frozenset[str]


class _ArrayWriter:
    """Appends aligned arrays to a file, and keeps their positions and the file's hash."""

    def __init__(self, file: BinaryIO, row_count: int) -> None:
        self._file = file
        self._row_count = row_count
        self._pending = bytearray()
        self.digest = hashlib.sha256()
        self.arrays: dict[str, StoredArray] = {}
        self.size = 0

    def write_bytes(self, content: bytes | memoryview) -> None:
        """Append content. The caller ends with write_remainder."""
        self._pending += content
        if byte_count := len(self._pending) // _HUGE_PAGE_BYTES * _HUGE_PAGE_BYTES:
            self._file.write(memoryview(self._pending)[:byte_count])
            self._pending = self._pending[byte_count:]
        self.digest.update(content)
        self.size += len(content)

    def write_remainder(self) -> None:
        """Write the bytes that do not fill a huge page."""
        self._file.write(self._pending)

    def write_array(self, name: str, values: Array) -> None:
        """Write values, as a bitmap if they are Boolean."""
        is_bitmap = values.dtype == bool
        bit_width = 1 if is_bitmap else 8 * values.itemsize
        self.arrays[name] = StoredArray(self.size, len(values), bit_width)
        content = np.packbits(values, bitorder="little") if is_bitmap else values
        self.write_bytes(content.view(np.uint8).data)
        self.write_bytes(bytes(-self.size % ARRAY_ALIGNMENT))

    def write_codes(self, prefix: str, column: StoredColumn, codes: Array) -> None:
        """Write the arrays of one column of the segment or, with its prefix, of a projection."""
        for bit in range(column.plane_count):
            self.write_array(f"{prefix}{column.name}#{bit}", codes & (1 << bit) != 0)
        if column.has_validity:
            self.write_array(prefix + column.name + VALIDITY_SUFFIX, codes < column.value_count)
        name = prefix + column.name
        if not (
            column.plane_count
            or self._write_sparse(name, column, codes)
            or self._write_narrow(name, codes)
        ):
            self.write_array(name, codes)

    def _write_narrow(self, name: str, codes: Array) -> bool:
        """Write codes at half their width if their range allows it, and return whether it does."""
        if codes.itemsize == 1 or not len(codes) or np.ptp(codes) >> 4 * codes.itemsize:
            return False
        base_name, differences_name = (name + suffix for suffix in NARROW_SUFFIXES)
        base = codes.min(keepdims=True)
        self.write_array(base_name, base)
        self.write_array(differences_name, (codes - base).astype(f"<u{codes.itemsize // 2}"))
        return True

    def _write_sparse(self, name: str, column: StoredColumn, codes: Array) -> bool:
        """Write codes sparsely if that saves enough, and return whether it does."""
        if not len(codes):
            return False
        sample = codes[:: len(codes) // _DEFAULT_SAMPLE_SIZE + 1]
        distinct_codes, counts = np.unique(sample, return_counts=True)
        default = distinct_codes[counts.argmax()]
        present = codes != default
        shares_validity = column.has_validity and default == column.value_count
        saved_bytes = (len(codes) - np.count_nonzero(present)) * codes.itemsize
        saved_bytes -= len(codes) * (1 if shares_validity else 3) // 16
        if saved_bytes < max(
            _MIN_SPARSE_SAVED_SHARE * codes.nbytes, _MIN_SPARSE_SAVED_BYTES * self._row_count
        ):
            return False
        present_name, ranks_name, values_name = (name + suffix for suffix in SPARSE_SUFFIXES)
        if shares_validity:
            self.arrays[present_name] = self.arrays[name + VALIDITY_SUFFIX]
        else:
            self.write_array(present_name, present)
        indexes = np.flatnonzero(present)
        self.write_array(ranks_name, compute_ranks(indexes, len(codes)))
        self.write_array(values_name, np.append(codes.take(indexes), default))
        return True


def write_segment(path: Path, layout: Layout, blocks: list[PatientBlock]) -> WrittenSegment:
    """Write and sync the file at path. It consumes the codes of blocks, to bound its memory."""
    row_counts = np.concatenate([block.row_counts for block in blocks])
    hashes = np.concatenate([block.hashes for block in blocks])
    codes = {
        name: np.concatenate([block.codes.pop(name) for block in blocks]) for name in layout.columns
    }
    patient_order = order_patients(layout, codes, row_counts, hashes)
    source_offsets = (row_counts.cumsum() - row_counts)[patient_order]
    row_counts = row_counts[patient_order]
    offsets = np.append(0, row_counts.cumsum())
    row_order = np.repeat(source_offsets - offsets[:-1], row_counts)
    row_order += np.arange(len(row_order))
    for name in codes:
        codes[name] = codes[name].take(row_order)
    del row_order
    patients = np.repeat(np.arange(len(row_counts), dtype=np.int32), row_counts)
    with path.open("wb") as file:
        writer = _ArrayWriter(file, len(patients))
        writer.write_array("offsets", offsets.astype("<u4"))
        writer.write_array("seeds", (hashes[patient_order] >> np.uint64(48)).astype("<u2"))
        writer.write_array("ranks", compute_ranks(offsets, len(patients)))
        writer.write_array("starts", _mark_changes(patients))
        for name, column in layout.columns.items():
            is_required = name not in list_ranked_identifiers(layout.schema) or column.has_nulls
            if is_required or not np.array_equal(codes[name], compute_ordinals(offsets)):
                writer.write_codes("", column, codes[name])
        _write_trees(writer, layout, codes)
        for projection in layout.projections:
            _write_projection(writer, layout, projection, codes, patients)
        writer.write_bytes(bytes(FILE_PADDING))
        writer.write_remainder()
        file.flush()
        os.fsync(file.fileno())
    sha256 = writer.digest.hexdigest()
    return WrittenSegment(
        Segment(path.name, writer.size, sha256, len(patients), len(row_counts), writer.arrays),
        int(row_counts[-1]),
        frozenset.intersection(*(block.increasing_identifiers for block in blocks)),
        frozenset.intersection(*(block.unique_identifiers for block in blocks)),
    )


def _mark_changes(values: Array) -> Array:
    is_changed = np.ones(len(values), bool)
    np.not_equal(values[1:], values[:-1], out=is_changed[1:])
    return is_changed


def _write_trees(writer: _ArrayWriter, layout: Layout, codes: dict[str, Array]) -> None:
    """Write a wavelet tree for each array of numbers or dates of up to 16 bits.

    Text is rarely tested for a range, and a sparse array already takes few bits per row.
    """
    for column in layout.schema.columns:
        name = column.name
        if (
            column.type in ("text", "identifier")
            or layout.columns[name].plane_count
            or codes[name].itemsize > 2
            or name + SPARSE_SUFFIXES[0] in writer.arrays
        ):
            continue
        for suffix, values in build_tree(codes[name]).items():
            writer.write_array(name + suffix, values)
        if (months := codes.get(name + MONTH_SUFFIX)) is not None:
            leaves = find_coarse_leaves(codes[name], months)
            writer.write_array(name + MONTH_SUFFIX + LEAVES_SUFFIX, leaves)


def _write_projection(
    writer: _ArrayWriter,
    layout: Layout,
    projection: Projection,
    codes: dict[str, Array],
    patients: Array,
) -> None:
    partition_count = len(projection.partitions)
    # NumPy's stable sort is a radix sort for their narrow type. Omitted rows sort last.
    partitions = assign_partitions(layout, projection, codes[projection.column])
    offsets = np.append(0, np.bincount(partitions, minlength=partition_count + 1)[:-1].cumsum())
    rows = np.argsort(partitions, kind="stable")[: offsets[-1]]
    entry_patients = patients.take(rows)
    starts = _mark_changes(entry_patients)
    starts[offsets[offsets < len(rows)]] = True
    prefix = f"{projection.column}/"
    writer.write_array(prefix + "offsets", offsets.astype("<u4"))
    writer.write_array(prefix + "rows", rows.astype("<u4"))
    writer.write_array(prefix + "starts", starts)
    for name in projection.columns:
        writer.write_codes(prefix, layout.columns[name], codes[name].take(rows))
    entry_counts, patient_count = np.diff(offsets), patients[-1] + 1
    for partition in np.argsort(-entry_counts, kind="stable")[:_MAX_PATIENT_BITMAP_COUNT]:
        if entry_counts[partition] >= _MIN_ENTRIES_PER_PATIENT * patient_count:
            has_entry = np.zeros(patient_count, bool)
            has_entry[entry_patients[offsets[partition] : offsets[partition + 1]]] = True
            writer.write_array(f"{prefix}patients#{partition}", has_entry)
