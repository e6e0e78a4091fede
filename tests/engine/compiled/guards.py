"""Places all memory of compiled kernels before inaccessible pages, and poisons their scratch."""

import contextlib
import ctypes
import mmap
import random
from unittest import mock

import numpy as np

from riverbend.engine.compiled import passes
from riverbend.storage.format import FILE_PADDING
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.tiles.tile_set import TileSet

PAGE_BYTES = mmap.PAGESIZE
CANARY = 0xA5
# Of a long scratch array, only this many bytes are poisoned.
POISONED_BYTES = 1 << 15
_mprotect = ctypes.CDLL(None).mprotect
_mprotect.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int


def round_to_pages(byte_count):
    return -(-byte_count // PAGE_BYTES) * PAGE_BYTES


def map_bytes(byte_count):
    mapping = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    return np.frombuffer(mapping, np.uint8)


def protect_page(memory, offset):
    assert _mprotect(memory.ctypes.data + offset, PAGE_BYTES, 0) == 0


def copy_guarded(array, padding_bytes=0):
    """Return a copy whose padding ends at an inaccessible page, and that follows another."""
    size = round_to_pages(array.nbytes + padding_bytes)
    memory = map_bytes(size + 2 * PAGE_BYTES)
    protect_page(memory, 0)
    protect_page(memory, PAGE_BYTES + size)
    start = PAGE_BYTES + size - padding_bytes - array.nbytes
    # An empty slice would have the address of the first page.
    copy = np.frombuffer(memory, array.dtype, len(array), start)
    copy[:] = array
    return copy


class GuardedScratch:
    """Each array is followed by canary bytes, up to an inaccessible page."""

    def __init__(self, kernel):
        self.memory, self._gaps = map_bytes(kernel.scratch_bytes + PAGE_BYTES), []
        poison = np.frombuffer(random.Random(0).randbytes(POISONED_BYTES), np.uint8)
        for offset, size in kernel.scratch_arrays:
            end = round_to_pages(offset + size)
            self._gaps.append(self.memory[offset + size : end])
            self._gaps[-1][:] = CANARY
            self.memory[offset:][: min(size, POISONED_BYTES)] = poison[:size]
            protect_page(self.memory, end)

    def check_canaries(self):
        assert all((gap == CANARY).all() for gap in self._gaps), "a store passed a scratch array"


@contextlib.contextmanager
def guard_memory(change_arrays=lambda arrays: None):
    """Within this, an access outside its array ends the process or fails an assertion.

    change_arrays may damage the copies of the tiled arrays.
    """
    scratches, tables, get_tile_set = {}, [], Snapshot.get_tile_set
    encode_argument = passes._encode_argument

    def get_scratch_address(kernel):
        if id(kernel) not in scratches:
            scratches[id(kernel)] = GuardedScratch(kernel)
        return scratches[id(kernel)].memory.ctypes.data

    def encode_guarded(value):
        tables.append(copy_guarded(value) if isinstance(value, np.ndarray) else value)
        return encode_argument(tables[-1])

    def get_guarded_tile_set(*arguments):
        arrays = get_tile_set(*arguments).arrays
        arrays = {name: copy_guarded(array, FILE_PADDING) for name, array in arrays.items()}
        change_arrays(arrays)
        return TileSet(arrays)

    with (
        mock.patch.multiple(
            passes,
            reserve_scratch=lambda _: None,
            get_scratch_address=get_scratch_address,
            _encode_argument=encode_guarded,
            allocate_totals=lambda count: copy_guarded(np.zeros(count, np.int64)),
        ),
        mock.patch.object(Snapshot, "get_tile_set", get_guarded_tile_set),
    ):
        yield
    for scratch in scratches.values():
        scratch.check_canaries()
