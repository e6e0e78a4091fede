"""Checksums with which any range of a segment file is verified at the speed of memory.

A file's table holds the CRC-32 of its first n pages, for each n from 0. So one call continues from
the entry before a range, and must arrive at the entry after it.
"""

import hashlib
import os
import sys
from array import array
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from zlib_ng.zlib_ng import crc32

from riverbend.storage.format import Manifest, Segment, SnapshotError
from riverbend.system.cores import count_cores

PAGE_BYTES = 4096
# Beside a busy thread, each read and each SHA-256 call waits up to 5 ms for the interpreter lock.
_BLOCK_BYTES = 2048 * PAGE_BYTES
# A page's CRC is computed with that lock, so further threads would only delay the event loop.
_MAX_HASHING_THREADS = 8


def get_checksum_path(verification_directory: Path, snapshot_id: str) -> Path:
    """Return the file in which a replica keeps a snapshot's checksum tables."""
    return verification_directory / f"{snapshot_id}.crc32"


def verify_segment_hashes(directory: Path, manifest: Manifest) -> bytes:
    """Raise SnapshotError unless each segment file in directory has its SHA-256.

    Return the files' checksum tables, which are computed from the same reads.
    """
    with ThreadPoolExecutor(min(count_cores(), _MAX_HASHING_THREADS)) as pool:
        return b"".join(pool.map(partial(_build_table, directory), manifest.segments))


def _build_table(directory: Path, segment: Segment) -> bytes:
    digest, table = hashlib.sha256(), array("I", [0])
    with (directory / segment.file_name).open("rb") as file:
        while block := memoryview(file.read(_BLOCK_BYTES)):
            digest.update(block)
            for offset in range(0, len(block), PAGE_BYTES):
                table.append(crc32(block[offset : offset + PAGE_BYTES], table[-1]))
    if digest.hexdigest() != segment.sha256:
        raise SnapshotError(f"the SHA-256 of {segment.file_name} is wrong")
    return table.tobytes()


class CheckedRange(NamedTuple):
    """The bytes of a file from start up to end, with the table's entries before and after them."""

    start: int
    end: int
    first_checksum: int
    last_checksum: int

    def verify_content(self, content: bytes | memoryview) -> None:
        """Raise SnapshotError unless content is those bytes."""
        is_whole = len(content) == self.end - self.start
        if not is_whole or crc32(content, self.first_checksum) != self.last_checksum:
            raise SnapshotError(f"the checksum of bytes {self.start} to {self.end} is wrong")


def read_checksums(
    path: Path, manifest: Manifest, segment_index: int, ranges: Iterable[tuple[int, int]]
) -> list[CheckedRange]:
    """Return ranges of whole pages with their checksums.

    path has a result of verify_segment_hashes. Damage to it shows as damage to the segment.
    """
    first_entry = sum(_count_pages(item.size) + 1 for item in manifest.segments[:segment_index])

    def read_entry(offset: int) -> int:
        entry = os.pread(file.fileno(), 4, 4 * (first_entry + _count_pages(offset)))
        return int.from_bytes(entry, sys.byteorder)

    with path.open("rb") as file:
        return [CheckedRange(*item, *map(read_entry, item)) for item in ranges]


def _count_pages(byte_count: int) -> int:
    return -(-byte_count // PAGE_BYTES)
