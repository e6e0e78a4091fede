"""Copies ranges of a segment file into memory that nothing can change, and verifies them there."""

import errno
import fcntl
import functools
import logging
import mmap
import os
import weakref
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from riverbend.storage.checksums import CheckedRange
from riverbend.storage.format import SnapshotError
from riverbend.storage.huge_pages import allocate_huge_pages, map_descriptor
from riverbend.system.memory_limits import may_swap

_logger = logging.getLogger(__name__)
# A load that fails with one of these casts no doubt on the snapshot's files.
EXHAUSTION_ERRORS = frozenset(
    (errno.ENOMEM, errno.ENOSPC, errno.EFBIG, errno.EMFILE, errno.ENFILE, errno.EBUSY)
)
_SEALS = fcntl.F_SEAL_WRITE | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_SEAL
# Linux gives up with EBUSY after 0.15 s if it holds a page meanwhile, as it does for compaction.
_MAX_SEAL_ATTEMPTS = 100
# Python has no name for it.
_MAP_LOCKED = 0x2000
# The descriptors and mappings of the chunks that nothing refers to any more.
_unused_resources: list[ExitStack] = []


def map_chunk(descriptor: int, flags: int = 0) -> memoryview:
    """Map a chunk with all its pages, so that reading it causes no page fault."""
    return map_descriptor(descriptor, mmap.MAP_POPULATE | flags)


def close_unused_chunks() -> None:
    """Free the memory of collected chunks. That takes 0.1 s per GB, so call it in a thread."""
    with suppress(IndexError):
        while True:
            _unused_resources.pop().close()


@functools.cache
def _report_swap() -> None:
    _logger.warning("verified rows may be swapped; forbid swap, or raise the locked memory limit")


class SealedChunk:
    """A memfd that is filled once and then sealed. Damage raises SnapshotError."""

    def __init__(self, descriptor: int | None = None) -> None:
        """Take over descriptor, or else create an empty memfd."""
        self.size, flags = 0, os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING
        self.descriptor = (
            os.memfd_create("riverbend-rows", flags) if descriptor is None else descriptor
        )
        self.ranges: Sequence[CheckedRange] = ()
        self._resources = ExitStack()
        self._resources.callback(os.close, self.descriptor)
        weakref.finalize(self, _unused_resources.append, self._resources)

    def seal(self, ranges: Sequence[CheckedRange]) -> None:
        """Forbid any further change, and verify that the memory is the concatenation of ranges."""
        attempt_count = 0
        while fcntl.fcntl(self.descriptor, fcntl.F_GET_SEALS) & _SEALS != _SEALS:
            try:
                attempt_count += 1
                fcntl.fcntl(self.descriptor, fcntl.F_ADD_SEALS, _SEALS)
            except OSError as error:
                if error.errno != errno.EBUSY or attempt_count == _MAX_SEAL_ATTEMPTS:
                    raise
        self.ranges, self.size = ranges, os.fstat(self.descriptor).st_size
        if may_swap():
            try:
                self._resources.enter_context(map_chunk(self.descriptor, _MAP_LOCKED))
            except OSError:
                _report_swap()
        self.verify_content()

    def close(self) -> None:
        """Free the memory now, unless another process maps it."""
        self._resources.close()

    def verify_content(self) -> None:
        """Raise SnapshotError unless the memory has the checksums of its ranges."""
        with map_chunk(self.descriptor) as view:
            offset = 0
            for item in self.ranges:
                with view[offset : (offset := offset + item.end - item.start)] as content:
                    item.verify_content(content)


def copy_ranges(path: Path, ranges: Sequence[CheckedRange], uses_huge_pages: bool) -> SealedChunk:
    """Return a verified chunk with ranges of the file at path."""
    chunk = SealedChunk()
    if uses_huge_pages:
        allocate_huge_pages(chunk.descriptor, sum(item.end - item.start for item in ranges))
    with path.open("rb") as file:
        for start, end, *_ in ranges:
            while start < end:
                if not (count := os.sendfile(chunk.descriptor, file.fileno(), start, end - start)):
                    raise SnapshotError(f"{path} ends at byte {start}, expected {end} or more")
                start += count
    chunk.seal(ranges)
    return chunk
