"""Verifies every stored byte that a scan may have read, before its values are used.

The bytes follow from the plan, its parameters and the part. Those that a scan really reads depend
on single patients, whom the time to verify them would reveal.

A checksum after a scan counts only if the scan read the same bytes. A write changes the file's
times. An eviction, after which the disk may supply other bytes, unmaps a page from every mapping,
so it shows as a page fault in a second mapping that no scan reads.
"""

import contextlib
import fcntl
import itertools
import os
import re
import signal
import time
from collections.abc import Collection, Iterable, Iterator
from operator import itemgetter
from pathlib import Path

from riverbend.engine import _kernels as kernels
from riverbend.engine.executor import find_max_weight, find_part_patients
from riverbend.engine.operators.storage import get_storage
from riverbend.model.relations import list_scans
from riverbend.query.plan import Plan
from riverbend.storage.checksums import PageChecksums
from riverbend.storage.format import MONTH_SUFFIX, StoredArray, list_file_versions
from riverbend.storage.mapped_segment import MappedSegment
from riverbend.storage.snapshot import Snapshot, read_manifest
from riverbend.system.errors import UnavailableError

# The suffixes of the arrays that have one element per row or entry. See storage/format.py.
_ROW_ARRAY_SUFFIX = re.compile(r"|\d|valid|present|differences")
# The arrays of a table, and of a projection, that belong to no column.
_TABLE_ARRAYS = ("offsets", "seeds", "ranks", "starts", "#patients", "#patient_numbers")
_ENTRY_ARRAYS = ("rows", "starts")
# The rank of a bit is counted from the start of the previous bit's word.
_WORD_BYTES = 8
# Writes within one tick of the kernel's clock can give a file the same change time.
_CLOCK_TICK_SECONDS = 0.02
_ByteRange = tuple[MappedSegment, int, int]
# By table: the prefix of a projection's arrays, and the index of one of its partitions.
_Partitions = list[set[tuple[str, int]]]


class ScanVerifier:
    """Opens a snapshot. After any error, discard it and whatever was derived from its snapshot."""

    def __init__(self, directory: Path, checksum_path: Path) -> None:
        snapshot_id, manifest = read_manifest(directory)
        self._versions = list_file_versions(directory, manifest)
        self._checksums = PageChecksums(manifest, checksum_path.read_bytes())
        self.snapshot = Snapshot(directory, snapshot_id, manifest)
        self._flush_files()
        sentinel = Snapshot(directory, snapshot_id, manifest)
        self._sentinels = {
            item.description.file_name: memoryview(item.mapping) for item in sentinel.segments
        }
        self.mapped_bytes = 2 * sum(segment.size for segment in manifest.segments)
        # Page faults during a scan would count as its CPU time, and raise its slot.
        self.snapshot.prefault()
        sentinel.prefault()
        self._tables = [self.snapshot.get_table(t.table) for t in manifest.schema.list_tables()]
        ranges = list(self._list_cached_ranges())
        self._touch_ranges(ranges)
        self._storage = get_storage(self.snapshot)
        self._verify_ranges(ranges)
        if self._touch_ranges(ranges):
            raise UnavailableError("a page was evicted while the snapshot was opened")

    def _flush_files(self) -> None:
        """Clean any dirty page, since a write to it through a mapping would change no file time."""
        age_seconds = time.time() - max(change_time for *_, change_time in self._versions) / 1e9
        if abs(age_seconds) < _CLOCK_TICK_SECONDS:
            time.sleep(_CLOCK_TICK_SECONDS)
        for segment in self.snapshot.segments:
            # A read-only file system refuses, and a failed write also leaves the page clean.
            with segment.path.open("rb") as file, contextlib.suppress(OSError):
                if _may_have_writer(file.fileno()):
                    os.fsync(file.fileno())

    def has_changed(self) -> bool:
        """Tell whether a file has been written, linked or replaced since it was mapped."""
        return list_file_versions(self.snapshot.directory, self.snapshot.manifest) != self._versions

    def load_pages(self, plan: Plan, part_index: int, part_count: int) -> None:
        """Read a scan's evicted pages before it, apart from an index's, to spare a repetition."""
        partitions: _Partitions = [set() for _ in self._tables]
        self._touch_ranges(self._list_scanned_ranges(plan, partitions, part_index, part_count))

    def verify_scan(self, plan: Plan, part_index: int, part_count: int) -> bool:
        """Raise SnapshotError if the scan that has just ended may have read damaged bytes.

        Return False if a page was not resident throughout. The scan must then be repeated.
        """
        partitions = []
        for storage in self._storage.tables or [self._storage]:
            partitions.append(storage.selected_partitions)
            storage.selected_partitions = set()
        for storage in (self._storage, *self._storage.tables):
            for segment in storage.segments:
                segment.clear_counts()
        ranges = list(self._list_scanned_ranges(plan, partitions, part_index, part_count))
        self._verify_ranges(ranges)
        fault_count = self._touch_ranges(ranges)
        if self.has_changed():
            # The write may have undone damage that the scan had already read.
            raise UnavailableError("a snapshot file changed during the scan")
        return not fault_count

    def _touch_ranges(self, ranges: Iterable[_ByteRange]) -> int:
        """Map ranges in the second mapping, and return the number of page faults."""
        return sum(
            kernels.touch_pages(self._sentinels[segment.description.file_name][start:end])
            for segment, start, end in ranges
        )

    def _verify_ranges(self, ranges: Iterable[_ByteRange]) -> None:
        for segment, start, end in ranges:
            self._checksums.verify_range(segment.description, segment.mapping, start, end)

    def _list_cached_ranges(self) -> Iterator[_ByteRange]:
        """Yield what the engine reads once: partition sizes, and each array's default or base."""
        for table in {self.snapshot, *self._tables}:
            for segment in table.segments:
                for name, array in segment.description.arrays.items():
                    first = 0 if name.endswith("/offsets") else max(array.length - 1, 0)
                    yield _locate_elements(segment, array, first, array.length)

    def _list_scanned_ranges(
        self, plan: Plan, partitions: _Partitions, part_index: int, part_count: int
    ) -> Iterator[_ByteRange]:
        """Yield each array of offsets before the ranges that are derived from it."""
        columns: dict[int, set[str]] = {}
        for scan in list_scans(*(aggregation.input for aggregation in plan.aggregations)):
            columns.setdefault(scan.table_index, set()).update(scan.sources)
        if part_count > 1 and find_max_weight(plan):
            for segment in self.snapshot.segments:
                yield from _list_whole_arrays(segment, ("offsets", "ranks"))
        for index, first, end in self._list_segment_patients(plan, part_index, part_count):
            if self._storage.tables:
                yield from _list_whole_arrays(self.snapshot.segments[index], _TABLE_ARRAYS)
            for table_index, names in columns.items():
                segment = self._tables[table_index].segments[index]
                yield from _list_whole_arrays(segment, _TABLE_ARRAYS)
                offsets = segment.read_array("offsets")
                rows = offsets.item(first), offsets.item(end)
                yield from _list_column_ranges(segment, "", names, [rows])
                for prefix, pairs in itertools.groupby(
                    sorted(partitions[table_index]), itemgetter(0)
                ):
                    numbers = [number for _, number in pairs]
                    yield from _list_partition_ranges(segment, prefix, names, numbers)

    def _list_segment_patients(
        self, plan: Plan, part_index: int, part_count: int
    ) -> Iterator[tuple[int, int, int]]:
        """Yield the index of each segment of a part, with the range of its patients in the part.

        Damaged offsets could move a part past a segment. So only the manifest selects the segments,
        unless the offsets of all are verified.
        """
        segments, boundaries = self.snapshot.manifest.segments, (part_index, part_index + 1)
        patients = find_part_patients(plan, self.snapshot, part_index, part_count)
        first, end = start, stop = patients.start, patients.stop
        sizes = [item.patient_count for item in segments]
        if plan.duckdb_reason:
            # DuckDB decodes whole segments.
            first, end = 0, self.snapshot.patient_count
        elif not find_max_weight(plan):
            sizes = [item.row_count for item in segments]
            start, stop = (sum(sizes) * item // part_count for item in boundaries)
        for index, (segment, size) in enumerate(zip(segments, sizes, strict=True)):
            count = segment.patient_count
            if start < size and stop > 0:
                yield index, min(max(first, 0), count), min(max(end, 0), count)
            start, stop, first, end = start - size, stop - size, first - count, end - count


def _may_have_writer(descriptor: int) -> bool:
    """Tell whether a file may be open or mapped for writing. Close descriptor soon afterwards."""
    try:
        # The default signal for a new writer, SIGIO, would end the process.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError:
        return True
    return False


def _locate_elements(
    segment: MappedSegment, array: StoredArray, first: int, end: int
) -> _ByteRange:
    # Damaged offsets can give any numbers.
    first, end = min(first, array.length), min(end, array.length)
    start = array.byte_offset + max(first * array.bit_width // 8 - _WORD_BYTES, 0)
    return segment, start, array.byte_offset + -(-end * array.bit_width // 64) * _WORD_BYTES


def _list_whole_arrays(segment: MappedSegment, names: Collection[str]) -> Iterator[_ByteRange]:
    for name in names:
        if array := segment.description.arrays.get(name):
            yield _locate_elements(segment, array, 0, array.length)


def _list_column_ranges(
    segment: MappedSegment, prefix: str, columns: Collection[str], ranges: list[tuple[int, int]]
) -> Iterator[_ByteRange]:
    """Yield the bytes of columns for ranges of rows, or of the entries of the projection prefix."""
    for name, array in segment.description.arrays.items():
        column, _, suffix = name.removeprefix(prefix).partition("#")
        if name.startswith(prefix) and column.removesuffix(MONTH_SUFFIX) in columns:
            is_by_row = _ROW_ARRAY_SUFFIX.fullmatch(suffix)
            for first, end in ranges if is_by_row else [(0, array.length)]:
                yield _locate_elements(segment, array, first, end)


def _list_partition_ranges(
    segment: MappedSegment, prefix: str, columns: Collection[str], partitions: list[int]
) -> Iterator[_ByteRange]:
    """partitions is ascending, and may end with the empty one that follows the last."""
    bitmap_names = (f"{prefix}patients#{partition}" for partition in partitions)
    yield from _list_whole_arrays(segment, [prefix + "offsets", *bitmap_names])
    offsets = segment.read_array(prefix + "offsets")
    ranges: list[tuple[int, int]] = []
    for partition in partitions:
        first, end = offsets.item(partition), offsets.item(min(partition + 1, len(offsets) - 1))
        if ranges and ranges[-1][1] == first:
            first = ranges.pop()[0]
        ranges.append((first, end))
    yield from _list_column_ranges(segment, prefix, {*columns, *_ENTRY_ARRAYS}, ranges)
