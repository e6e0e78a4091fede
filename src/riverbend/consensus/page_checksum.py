"""A checksum of an SQLite database file that can be updated from its write-ahead log.

The checksum is the sum of every page's CRC-32, weighted by page number. A page of zeros adds
nothing, like a page beyond the end of the file.
"""

import itertools
import os
import struct
import zlib
from array import array
from dataclasses import dataclass

from riverbend.consensus.files import DamagedStorageError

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


def read_page_numbers(wal_descriptor: int) -> set[int]:
    """Return the page number of each frame of a write-ahead log, valid or not."""
    end_offset = os.fstat(wal_descriptor).st_size - _FRAME_HEADER.size
    return {
        _FRAME_HEADER.unpack(os.pread(wal_descriptor, _FRAME_HEADER.size, offset))[0]
        for offset in range(_WAL_HEADER_BYTES, end_offset, _FRAME_BYTES)
    }


def compute_page_checksum(page: bytes | memoryview) -> int:
    """Return the 32-bit checksum of one page, which is 0 for a page of zeros."""
    return zlib.crc32(page) ^ _ZERO_PAGE_CRC


def _weigh_page(page_number: int, page_checksum: int) -> int:
    return page_checksum * (2 * page_number + 1)


def read_page_checksums(descriptor: int) -> "array[int]":
    """Read a whole database file and return the checksum of each page."""
    if hasattr(os, "posix_fadvise"):
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_SEQUENTIAL)
    checksums, offset = array("I"), 0
    while block := memoryview(os.pread(descriptor, _BLOCK_PAGE_COUNT * PAGE_BYTES, offset)):
        for start in range(0, len(block), PAGE_BYTES):
            checksums.append(compute_page_checksum(block[start : start + PAGE_BYTES]))
        offset += len(block)
    return checksums


def compute_checksum(page_checksums: "array[int]") -> int:
    """Return the checksum of the database file whose pages have page_checksums."""
    return sum(itertools.starmap(_weigh_page, enumerate(page_checksums, 1))) % CHECKSUM_MODULUS


def _set_element(values: "array[int]", index: int, value: int) -> None:
    if index >= len(values):
        values.extend([0] * (index + 1 - len(values)))
    values[index] = value


class PageVerifier:
    """Remembers what one connection has written, starting from an empty WAL and page_checksums.

    The checksums in the WAL's frames do not suffice: SQLite verifies them only in a recovery, and
    a commit recomputes them from what it reads back.
    """

    def __init__(self, page_checksums: "array[int]") -> None:
        self._page_checksums = page_checksums
        self._frame_page_numbers, self._frame_checksums = array("I"), array("I")
        # The frame whose page is not yet in _page_checksums, since its header may be written later.
        self._pending_index: int | None = None

    def record_wal_write(self, data: bytes, offset: int) -> None:
        """Record the write of the WAL's header, of a frame's header or of a frame's page."""
        index, start = divmod(offset - _WAL_HEADER_BYTES, _FRAME_BYTES)
        if index != self._pending_index:
            self._finish_frame()
        if index < 0:
            return
        if start:
            assert (start, len(data)) == (_FRAME_HEADER.size, PAGE_BYTES)
            _set_element(self._frame_checksums, index, compute_page_checksum(data))
            self._pending_index = index
        else:
            _set_element(self._frame_page_numbers, index, *_FRAME_HEADER.unpack(data))

    def _finish_frame(self) -> None:
        if (index := self._pending_index) is not None:
            page_index = self._frame_page_numbers[index] - 1
            _set_element(self._page_checksums, page_index, self._frame_checksums[index])
            self._pending_index = None

    def verify_frame(self, data: bytes | memoryview, offset: int) -> tuple[int, int]:
        """Check a frame's page, with or without its header. Return its page number and checksum."""
        index, start = divmod(offset - _WAL_HEADER_BYTES, _FRAME_BYTES)
        expected = self._frame_page_numbers[index], self._frame_checksums[index]
        page_number = expected[0] if start else _FRAME_HEADER.unpack_from(data)[0]
        if (page_number, compute_page_checksum(data[-PAGE_BYTES:])) != expected:
            raise DamagedStorageError(f"frame {index + 1} of the state database's WAL is damaged")
        return expected

    def verify_page(self, page_number: int, checksum: int) -> None:
        """Raise DamagedStorageError unless checksum is that of the page's last write.

        So an outdated copy, to which a damaged WAL index can lead, also counts as damage.
        """
        self._finish_frame()
        checksums = self._page_checksums
        if checksum != (checksums[page_number - 1] if page_number <= len(checksums) else 0):
            raise DamagedStorageError(f"page {page_number} of the state database is damaged")


def compute_checksum_change(
    database_descriptor: int,
    wal_descriptor: int,
    verifier: PageVerifier,
    previous: WalCommit,
    commit: WalCommit,
) -> int:
    """Return what a checkpoint of the frames after previous, through commit, adds to the checksum.

    A damaged frame raises DamagedStorageError. Damage to an old page carries over into the sum, so
    the next verification still finds it.
    """
    first_frame = previous.frame_count if previous.salt == commit.salt else 0
    weights: dict[int, int] = {}
    # Frames are read in blocks, since each system call may have to wait for the GIL.
    for block_frame in range(first_frame, commit.frame_count, _BLOCK_PAGE_COUNT):
        size = min(_BLOCK_PAGE_COUNT, commit.frame_count - block_frame) * _FRAME_BYTES
        offset = _WAL_HEADER_BYTES + block_frame * _FRAME_BYTES
        block = memoryview(os.pread(wal_descriptor, size, offset).ljust(size, b"\0"))
        for start in range(0, size, _FRAME_BYTES):
            frame = block[start : start + _FRAME_BYTES]
            page_number, checksum = verifier.verify_frame(frame, offset + start)
            # A rolled-back savepoint can leave a frame beyond the end, which SQLite does not copy.
            if page_number <= commit.page_count:
                weights[page_number] = _weigh_page(page_number, checksum)
    change = sum(weights.values())
    old_page_count = os.fstat(database_descriptor).st_size // PAGE_BYTES
    for page_number in sorted(number for number in weights if number <= old_page_count):
        old_page = os.pread(database_descriptor, PAGE_BYTES, (page_number - 1) * PAGE_BYTES)
        change -= _weigh_page(page_number, compute_page_checksum(old_page))
    return change
