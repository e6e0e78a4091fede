"""A checksum of an SQLite database file that can be updated from its write-ahead log.

The checksum is the sum of every page's CRC-32, weighted by page number. A page of zeros adds
nothing, like a page beyond the end of the file.
"""

import os
import struct
import zlib
from dataclasses import dataclass

PAGE_BYTES = 4096
_MODULUS = 2**64
_ZERO_PAGE_CRC = zlib.crc32(bytes(PAGE_BYTES))
_READ_BYTES = 2**20
# See "WAL File Format" in https://www.sqlite.org/fileformat2.html.
_WAL_HEADER_BYTES = 32
_WAL_SALT_OFFSET = 16
# The page number, the database's page count if the frame commits, the salt and a checksum.
_FRAME_HEADER = struct.Struct("!II8s8x")
_FRAME_BYTES = _FRAME_HEADER.size + PAGE_BYTES


@dataclass(frozen=True, slots=True)
class WalPosition:
    """The end of a commit. SQLite changes the salt whenever it restarts the write-ahead log."""

    salt: bytes = b""
    offset: int = 0


def _weigh_page(page_number: int, page: bytes | memoryview) -> int:
    return (zlib.crc32(page) ^ _ZERO_PAGE_CRC) * (2 * page_number + 1) if page else 0


def compute_checksum(descriptor: int) -> int:
    """Read a whole database file and return its checksum."""
    checksum = offset = 0
    while block := memoryview(os.pread(descriptor, _READ_BYTES, offset)):
        for start in range(0, len(block), PAGE_BYTES):
            page_number = (offset + start) // PAGE_BYTES + 1
            checksum += _weigh_page(page_number, block[start : start + PAGE_BYTES])
        offset += len(block)
    return checksum % _MODULUS


def predict_checksum(
    checksum: int, database_descriptor: int, wal_descriptor: int, start: WalPosition
) -> tuple[int, WalPosition]:
    """Return the checksum after a checkpoint of the commits that follow start, and their end.

    Damage to an old page carries over into the result, so the next verification still finds it.
    """
    salt = os.pread(wal_descriptor, 8, _WAL_SALT_OFFSET)
    offset = end_offset = start.offset if salt == start.salt else _WAL_HEADER_BYTES
    committed_weights: dict[int, int] = {}
    weights: dict[int, int] = {}
    # Frames are read in blocks, since each system call may have to wait for the GIL.
    block_size = _READ_BYTES // _FRAME_BYTES * _FRAME_BYTES
    is_at_end = False
    while not is_at_end:
        block = memoryview(os.pread(wal_descriptor, block_size, offset))
        is_at_end = len(block) < block_size
        for frame_start in range(0, len(block) - _FRAME_BYTES + 1, _FRAME_BYTES):
            frame = block[frame_start : frame_start + _FRAME_BYTES]
            page_number, page_count, frame_salt = _FRAME_HEADER.unpack_from(frame)
            if frame_salt != salt:
                is_at_end = True
                break
            weights[page_number] = _weigh_page(page_number, frame[_FRAME_HEADER.size :])
            offset += _FRAME_BYTES
            if page_count:
                committed_weights.update(weights)
                weights.clear()
                end_offset = offset
    old_page_count = os.fstat(database_descriptor).st_size // PAGE_BYTES
    for page_number, weight in committed_weights.items():
        checksum += weight
        if page_number <= old_page_count:
            old_page = os.pread(database_descriptor, PAGE_BYTES, (page_number - 1) * PAGE_BYTES)
            checksum -= _weigh_page(page_number, old_page)
    return checksum % _MODULUS, WalPosition(salt, end_offset)
