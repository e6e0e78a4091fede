"""Checksums with which any range of a segment file is verified at the speed of memory.

A file's table holds the CRC-32 of its first n pages, for each n from 0. So one call continues from
the entry before a range, and must arrive at the entry after it.
"""

import hashlib
import itertools
import mmap
from array import array
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from zlib_ng.zlib_ng import crc32

from riverbend.storage.format import Manifest, Segment, SnapshotError
from riverbend.system.cores import count_cores

PAGE_BYTES = 4096
# Beside a busy thread, each read and each SHA-256 call waits up to 5 ms for the interpreter lock.
_BLOCK_BYTES = 2048 * PAGE_BYTES
# A page's CRC is computed with that lock, so further threads would only delay the event loop.
_MAX_HASHING_THREADS = 8


def get_checksum_path(verification_directory: Path, snapshot_id: str) -> Path:
    """Return the file in which a replica keeps a snapshot's checksum tables for its workers."""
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


class PageChecksums:
    """content is a result of verify_segment_hashes. Damage to it shows as damage to a segment."""

    def __init__(self, manifest: Manifest, content: bytes) -> None:
        sizes = (4 * (_count_pages(segment.size) + 1) for segment in manifest.segments)
        ends = list(itertools.accumulate(sizes, initial=0))
        if len(content) != ends[-1]:
            raise SnapshotError(f"the checksums have {len(content)} bytes, expected {ends[-1]}")
        self._tables = {
            segment.file_name: memoryview(content)[ends[index] : ends[index + 1]].cast("I")
            for index, segment in enumerate(manifest.segments)
        }

    def verify_range(self, segment: Segment, mapping: mmap.mmap, start: int, end: int) -> None:
        """Raise SnapshotError unless the mapped bytes from offset start up to end are intact."""
        table = self._tables[segment.file_name]
        first, last = start // PAGE_BYTES, _count_pages(end)
        pages = memoryview(mapping)[first * PAGE_BYTES : last * PAGE_BYTES]
        if crc32(pages, table[first]) != table[last]:
            raise SnapshotError(f"a checksum of {segment.file_name} is wrong")


def _count_pages(byte_count: int) -> int:
    return -(-byte_count // PAGE_BYTES)
