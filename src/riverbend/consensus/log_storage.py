"""The log on disk: segment files of hash-chained records, one record per fsync.

Only the last record can be torn by a crash. An invalid record that is followed by another record
is therefore damage. Records start with their segment's random marker, so that the search for a
later record cannot be misled by the content of a command.
"""

import bisect
import hashlib
import os
import struct
from array import array
from collections.abc import Iterator
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path

import msgspec

from riverbend.consensus import files
from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.records import Entry, WriteBatch
from riverbend.consensus.speed_meter import SyncTimer
from riverbend.system.files import replace_file, sync_path

SEGMENT_BYTES = 8 * 2**20
# Bounds the time to load a log of small entries, and the memory for their locations.
MAX_RETAINED_ENTRIES = 20_000
# A segment grows by zeros in these steps. Most syncs then change no file metadata.
_ALLOCATION_BYTES = 2**18
_MAGIC = b"RBRAFTLG"
_MARKER_BYTES = 8
_DIGEST_BYTES = 16
_SEGMENT_HEADER_BYTES = files.HEADER_OVERHEAD_BYTES + _MARKER_BYTES
# The marker, the payload's length, the previous record's digest and this record's digest.
_RECORD_HEADER = struct.Struct(f"!{_MARKER_BYTES}sI{_DIGEST_BYTES}s{_DIGEST_BYTES}s")
_BATCH_DECODER = msgspec.msgpack.Decoder(WriteBatch)


@dataclass(slots=True)
class _Segment:
    number: int
    path: Path
    marker: bytes
    size: int = _SEGMENT_HEADER_BYTES
    # No later entry is stored here.
    max_index: int = 0


@dataclass(frozen=True, slots=True)
class RecordLocation:
    """Where a record is stored. first_index is that of its first entry, or 0."""

    segment: _Segment
    offset: int
    size: int
    first_index: int
    digest: bytes


class _RecordIndex:
    """The records with live entries, by ascending first_index.

    Arrays take 32 bytes per record, and long-lived objects would pin a burst's freed memory.
    """

    def __init__(self) -> None:
        self._columns = tuple(array("q") for _ in range(4))
        self._first_indexes, self._segment_numbers = self._columns[:2]

    def add_record(self, location: RecordLocation) -> None:
        """Add a record, in place of those whose entries it replaces."""
        start = bisect.bisect_left(self._first_indexes, location.first_index)
        values = (location.first_index, location.segment.number, location.offset, location.size)
        for column, value in zip(self._columns, values, strict=True):
            del column[start:]
            column.append(value)

    def find_record(self, index: int) -> tuple[int, ...]:
        """Return the first_index, segment number, offset and size of the record with an entry."""
        row = bisect.bisect_right(self._first_indexes, index) - 1
        return tuple(column[row] for column in self._columns)

    def remove_segments(self, end_number: int) -> None:
        """Remove the records of the segments before end_number."""
        end = bisect.bisect_left(self._segment_numbers, end_number)
        for column in self._columns:
            del column[:end]


def _compute_digest(previous_digest: bytes, payload: bytes | memoryview) -> bytes:
    digest = hashlib.sha256(previous_digest)
    digest.update(payload)
    return digest.digest()[:_DIGEST_BYTES]


def _parse_record(data: memoryview, marker: bytes) -> tuple[bytes, bytes, memoryview] | None:
    """Return the previous digest, the digest and the payload at the start of data, if valid."""
    if len(data) < _RECORD_HEADER.size:
        return None
    stored_marker, length, previous_digest, digest = _RECORD_HEADER.unpack_from(data)
    payload = data[_RECORD_HEADER.size : _RECORD_HEADER.size + length]
    if stored_marker != marker or len(payload) != length:
        return None
    is_valid = _compute_digest(previous_digest, payload) == digest
    return (previous_digest, digest, payload) if is_valid else None


class LogStorage:
    """The segment files in one directory.

    write_batch and delete_segments block, and may each run in another thread. The other methods
    belong to the event loop.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.sync_timer = SyncTimer()
        self._segments: list[_Segment] = []
        self._records = _RecordIndex()
        self._last_read: tuple[tuple[int, ...], list[Entry]] | None = None
        self._open_segment: _Segment | None = None
        self._descriptor: int | None = None
        self._allocated_size = 0
        self._last_digest = b""

    def load_batches(self, synced_digest: bytes | None) -> Iterator[tuple[bytes, WriteBatch]]:
        """Yield each record's digest and batch. Then drop a torn last record, and sync the rest.

        synced_digest is that of the last record whose sync is known to have succeeded.
        """
        paths = sorted(self._directory.glob("log-*.segment"))
        for path in paths:
            yield from self._load_segment(path, is_last=path == paths[-1])
        if self._open_segment:
            if self._last_digest != synced_digest:
                # After a failed sync Linux keeps the pages in its cache, but never writes them.
                replace_file(paths[-1], paths[-1].read_bytes()[: self._open_segment.size])
            self._descriptor = os.open(self._open_segment.path, os.O_WRONLY)
            os.ftruncate(self._descriptor, self._open_segment.size)
            os.fsync(self._descriptor)

    def _load_segment(self, path: Path, is_last: bool) -> Iterator[tuple[bytes, WriteBatch]]:
        data = path.read_bytes()
        marker = files.unpack_header(_MAGIC, data[:_SEGMENT_HEADER_BYTES], path)
        segment = self._open_segment = _Segment(int(path.stem.removeprefix("log-")), path, marker)
        view = memoryview(data)
        while record := _parse_record(view[segment.size :], marker):
            previous_digest, digest, payload = record
            if self._last_digest and previous_digest != self._last_digest:
                raise DamagedStorageError(f"records are missing before {path}:{segment.size}")
            batch = _BATCH_DECODER.decode(payload)
            self.register_batch(batch, self._extend_segment(segment, batch, len(payload), digest))
            yield digest, batch
        has_remainder = bool(data[segment.size :].lstrip(b"\0"))
        if has_remainder and (not is_last or data.find(marker, segment.size + 1) >= 0):
            raise DamagedStorageError(f"the record at offset {segment.size} of {path} is damaged")

    def _extend_segment(
        self, segment: _Segment, batch: WriteBatch, payload_size: int, digest: bytes
    ) -> RecordLocation:
        first_index = batch.entries[0].index if batch.entries else 0
        size = _RECORD_HEADER.size + payload_size
        location = RecordLocation(segment, segment.size, size, first_index, digest)
        segment.size += size
        self._last_digest = digest
        return location

    def write_batch(self, batch: WriteBatch) -> RecordLocation:
        """Append and sync one record. The caller passes the result to register_batch."""
        segment = self._open_segment
        if segment is None or segment.size >= SEGMENT_BYTES:
            segment = self._create_segment(segment.number + 1 if segment else 1)
        assert self._descriptor is not None
        payload = msgspec.msgpack.encode(batch)
        previous_digest = self._last_digest or bytes(_DIGEST_BYTES)
        digest = _compute_digest(previous_digest, payload)
        header = _RECORD_HEADER.pack(segment.marker, len(payload), previous_digest, digest)
        end_offset = segment.size + len(header) + len(payload)
        padding = b""
        if end_offset > self._allocated_size:
            padding = bytes(-end_offset % _ALLOCATION_BYTES)
            self._allocated_size = end_offset + len(padding)
        files.write_fully(self._descriptor, b"".join((header, payload, padding)), segment.size)
        with self.sync_timer.time_sync():
            os.fdatasync(self._descriptor)
        return self._extend_segment(segment, batch, len(payload), digest)

    def _create_segment(self, number: int) -> _Segment:
        self.close()
        path = self._directory / f"log-{number:012d}.segment"
        segment = self._open_segment = _Segment(number, path, os.urandom(_MARKER_BYTES))
        replace_file(path, files.pack_header(_MAGIC, segment.marker))
        self._descriptor = os.open(path, os.O_WRONLY)
        self._allocated_size = 0
        return segment

    def register_batch(self, batch: WriteBatch, location: RecordLocation) -> None:
        """Make a synced batch's entries available to read_entry."""
        segment = location.segment
        if not self._segments or self._segments[-1] is not segment:
            self._segments.append(segment)
        if batch.reset:
            self._records = _RecordIndex()
            for earlier_segment in self._segments:
                earlier_segment.max_index = 0
        if batch.entries:
            self._records.add_record(location)
            segment.max_index = max(segment.max_index, batch.entries[-1].index)

    def read_entry(self, index: int) -> Entry:
        """Return the synced entry at index."""
        location = first_index, segment_number, offset, size = self._records.find_record(index)
        if self._last_read is None or self._last_read[0] != location:
            key = attrgetter("number")
            segment = self._segments[bisect.bisect_left(self._segments, segment_number, key=key)]
            with segment.path.open("rb") as stream:
                data = os.pread(stream.fileno(), size, offset)
            record = _parse_record(memoryview(data), segment.marker)
            if record is None:
                raise DamagedStorageError(f"{segment.path} is damaged at offset {offset}")
            self._last_read = (location, _BATCH_DECODER.decode(record[2]).entries)
        return self._last_read[1][index - first_index]

    def get_byte_count(self) -> int:
        """Return the size of all segments."""
        return sum(segment.size for segment in self._segments)

    def detach_segments(self, max_index: int, retained_byte_count: int) -> tuple[int, list[Path]]:
        """Forget the oldest segments that end by max_index.

        Enough stay to keep retained_byte_count bytes or MAX_RETAINED_ENTRIES entries. Return the
        last index in the forgotten segments, and their paths for delete_segments.
        """
        last_index = 0
        paths = []
        byte_count = self.get_byte_count()
        while len(self._segments) > 1:
            segment = self._segments[0]
            byte_count -= segment.size
            entry_count = max_index - segment.max_index
            is_retained = byte_count < retained_byte_count and entry_count < MAX_RETAINED_ENTRIES
            if entry_count < 0 or is_retained:
                break
            last_index = max(last_index, segment.max_index)
            paths.append(self._segments.pop(0).path)
        if paths:
            self._records.remove_segments(self._segments[0].number)
        self._last_read = None
        return last_index, paths

    def delete_segments(self, paths: list[Path]) -> None:
        """Delete detached segments in order, so that a crash leaves no gap."""
        for path in paths:
            path.unlink()
            sync_path(self._directory)

    def close(self) -> None:
        """Close the open segment."""
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
