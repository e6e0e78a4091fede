"""Puts a memfd into huge pages, and maps it at an address at which Linux can use them.

MADV_COLLAPSE does that even if shmem_enabled is "never", which is the default. The mmap module
can neither choose an address nor release the interpreter lock in madvise, so this calls libc.
"""

import contextlib
import ctypes
import functools
import mmap
import os
import weakref

HUGE_PAGE_BYTES = 2 << 20
# Python 3.11 has no names for these. MADV_COLLAPSE needs Linux 6.1.
_PROT_NONE, _MAP_FIXED, _MADV_COLLAPSE = 0, 0x10, 25


@functools.cache
def _load_libc() -> ctypes.CDLL:
    """Return the C library. A client imports this module too, also on Windows, which has none."""
    libc = ctypes.CDLL(None, use_errno=True)
    range_types = ctypes.c_ssize_t, ctypes.c_size_t
    libc.mmap.argtypes = *range_types, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
    libc.mmap.restype = ctypes.c_ssize_t
    libc.munmap.argtypes = range_types
    libc.madvise.argtypes = *range_types, ctypes.c_int
    # This keeps the interpreter lock. Beside a busy event loop, getting it back takes up to 5 ms.
    pwrite = vars(libc)["pwrite"] = ctypes.PyDLL(None).pwrite
    pwrite.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_long
    return libc


def allocate_huge_pages(descriptor: int, size: int) -> bool:
    """Give an empty memfd huge pages for its first size bytes, and tell whether the kernel had any.

    The size is rounded up. Otherwise a patient's rows could decide whether 2 MiB of every scan are
    in a huge page.
    """
    size += -size % HUGE_PAGE_BYTES
    os.ftruncate(descriptor, size)
    # A range collapses only if it has a page. Collapsing it when full would copy every byte again.
    for offset in range(0, size, HUGE_PAGE_BYTES):
        _load_libc().pwrite(descriptor, b"\0", 1, offset)
    address = _map_aligned(descriptor, size, 0)
    # After a failure, the remaining ranges get small pages.
    has_failed = _load_libc().madvise(address, size, _MADV_COLLAPSE)
    _load_libc().munmap(address, size)
    return not has_failed


def probe_huge_pages() -> bool:
    """Tell whether a memfd can get a huge page now."""
    with contextlib.suppress(OSError), open(os.memfd_create("riverbend-probe"), "rb") as file:
        return allocate_huge_pages(file.fileno(), HUGE_PAGE_BYTES)
    return False


def map_descriptor(descriptor: int, flags: int) -> memoryview:
    """Return a read-only mapping of a whole file, which lasts as long as any view of it."""
    size = os.fstat(descriptor).st_size
    address = _map_aligned(descriptor, size, flags)
    content = (ctypes.c_ubyte * size).from_address(address)
    weakref.finalize(content, _load_libc().munmap, address, size).atexit = False
    return memoryview(content).cast("B").toreadonly()


def _map_aligned(descriptor: int, size: int, flags: int) -> int:
    size += -size % mmap.PAGESIZE
    anonymous_flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    start = _call_mmap(0, size + HUGE_PAGE_BYTES, _PROT_NONE, anonymous_flags, -1)
    address = start + -start % HUGE_PAGE_BYTES
    try:
        # Before Linux 6.7, a sealed file refuses even a read-only MAP_SHARED.
        _call_mmap(address, size, mmap.PROT_READ, mmap.MAP_PRIVATE | _MAP_FIXED | flags, descriptor)
    except OSError:
        _load_libc().munmap(start, size + HUGE_PAGE_BYTES)
        raise
    _load_libc().munmap(start, address - start)
    _load_libc().munmap(address + size, start + HUGE_PAGE_BYTES - address)
    return address


def _call_mmap(address: int, size: int, protection: int, flags: int, descriptor: int) -> int:
    result: int = _load_libc().mmap(address, size, protection, flags, descriptor, 0)
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
