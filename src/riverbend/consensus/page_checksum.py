"""A checksum of an SQLite database file that can be updated from its write-ahead log.

The checksum is the sum of every page's CRC-32, weighted by page number. A page of zeros adds
nothing, like a page beyond the end of the file.
"""

import os
import struct
import zlib
from dataclasses import dataclass

PAGE_BYTES = 4096
CHECKSUM_MODULUS = 2**64
_ZERO_PAGE_CRC = zlib.crc32(bytes(PAGE_BYTES))
_BLOCK_PAGE_COUNT = 256
# See "WAL File Format" and "WAL-Index Format" in https://www.sqlite.org/fileformat2.html.
_WAL_HEADER_BYTES = 32
_FRAME_HEADER = struct.Struct("!I20x")
_FRAME_BYTES = _FRAME_HEADER.size + PAGE_BYTES
_WAL_INDEX_HEADER = struct.Struct("=16xII8x8s")


@dataclass(frozen=True, slots=True)
class WalCommit:
    """The write-ahead log as of a commit. SQLite changes the salt whenever it restarts the log."""

    frame_count: int = 0
    page_count: int = 0
    salt: bytes = b""


def read_last_commit(wal_index_descriptor: int) -> WalCommit:
    """Return the last commit, from the database's -shm file."""
    header = os.pread(wal_index_descriptor, _WAL_INDEX_HEADER.size, 0)
    return WalCommit(*_WAL_INDEX_HEADER.unpack(header))


def _weigh_page(page_number: int, page: bytes | memoryview) -> int:
    return (zlib.crc32(page) ^ _ZERO_PAGE_CRC) * (2 * page_number + 1)


def compute_checksum(descriptor: int) -> int:
    """Read a whole database file and return its checksum."""
    if hasattr(os, "posix_fadvise"):
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_SEQUENTIAL)
    checksum = offset = 0
    while block := memoryview(os.pread(descriptor, _BLOCK_PAGE_COUNT * PAGE_BYTES, offset)):
        for start in range(0, len(block), PAGE_BYTES):
            page_number = (offset + start) // PAGE_BYTES + 1
            checksum += _weigh_page(page_number, block[start : start + PAGE_BYTES])
        offset += len(block)
    return checksum % CHECKSUM_MODULUS


def compute_checksum_change(
    database_descriptor: int, wal_descriptor: int, previous: WalCommit, commit: WalCommit
) -> int:
    """Return what a checkpoint of the frames after previous, through commit, adds to the checksum.

    Damage to an old page carries over into the sum, so the next verification still finds it.
    """
    first_frame = previous.frame_count if previous.salt == commit.salt else 0
    weights: dict[int, int] = {}
    # Frames are read in blocks, since each system call may have to wait for the GIL.
    for block_frame in range(first_frame, commit.frame_count, _BLOCK_PAGE_COUNT):
        size = min(_BLOCK_PAGE_COUNT, commit.frame_count - block_frame) * _FRAME_BYTES
        offset = _WAL_HEADER_BYTES + block_frame * _FRAME_BYTES
        block = memoryview(os.pread(wal_descriptor, size, offset))
        for start in range(0, size, _FRAME_BYTES):
            [page_number] = _FRAME_HEADER.unpack_from(block, start)
            # A rolled-back savepoint can leave a frame beyond the end, which SQLite does not copy.
            if page_number <= commit.page_count:
                page = block[start + _FRAME_HEADER.size : start + _FRAME_BYTES]
                weights[page_number] = _weigh_page(page_number, page)
    change = sum(weights.values())
    old_page_count = os.fstat(database_descriptor).st_size // PAGE_BYTES
    for page_number in sorted(number for number in weights if number <= old_page_count):
        old_page = os.pread(database_descriptor, PAGE_BYTES, (page_number - 1) * PAGE_BYTES)
        change -= _weigh_page(page_number, old_page)
    return change
