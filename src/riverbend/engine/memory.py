"""Bounds the memory of native executions, and of the lookup tables that they keep."""

import contextlib
import functools
import mmap
import os
import resource
import sys
import threading
import weakref
from collections.abc import Iterator

from riverbend.engine.scalars.arrays import Array
from riverbend.engine.scalars.binder import StaticCache
from riverbend.engine.scalars.operands import Operand
from riverbend.engine.scalars.tables import Table

MAX_EXECUTION_BYTES = 2 << 30
# The total for all statistics of a process.
MAX_STATIC_TABLE_BYTES = 512 << 20
_STATM_DATA_INDEX = 5

# Both limits are per process, and a client's dry runs execute in threads. Without the lock, one
# thread would restore the RLIMIT_DATA that another has set, and the process would keep it.
_lock = threading.RLock()
# The entry count and the byte count of each statistic's static cache, when last measured.
_cache_sizes: weakref.WeakKeyDictionary[object, tuple[int, int]] = weakref.WeakKeyDictionary()


@functools.cache
def _open_memory_status(_process_id: int) -> int:
    """Return a descriptor that stays open. It describes its opener, so a fork needs its own."""
    return os.open("/proc/self/statm", os.O_RDONLY)


@contextlib.contextmanager
def limit_allocations() -> Iterator[None]:
    """Make allocations past MAX_EXECUTION_BYTES raise MemoryError, on Linux.

    RLIMIT_DATA covers the kernels, NumPy, Python and DuckDB alike, but not the mapped snapshots.
    """
    if sys.platform != "linux":
        yield
        return
    with _lock:
        fields = os.pread(_open_memory_status(os.getpid()), 256, 0).split()
        used_bytes = int(fields[_STATM_DATA_INDEX]) * mmap.PAGESIZE
        previous_limits = soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_DATA)
        if soft_limit == resource.RLIM_INFINITY or soft_limit > used_bytes + MAX_EXECUTION_BYTES:
            resource.setrlimit(resource.RLIMIT_DATA, (used_bytes + MAX_EXECUTION_BYTES, hard_limit))
        try:
            yield
        finally:
            resource.setrlimit(resource.RLIMIT_DATA, previous_limits)


def limit_static_cache(statistic: object, cache: StaticCache) -> None:
    """Clear the cache of statistic if it takes the process past MAX_STATIC_TABLE_BYTES."""
    if _cache_sizes.get(statistic, (0, 0))[0] == len(cache):
        return
    with _lock:
        _cache_sizes[statistic] = len(cache), sum(map(_count_bytes, cache.values()))
        if sum(byte_count for _, byte_count in _cache_sizes.values()) > MAX_STATIC_TABLE_BYTES:
            cache.clear()
            del _cache_sizes[statistic]


def _count_bytes(table: object) -> int:
    if isinstance(table, tuple):
        return sum(map(_count_bytes, table))
    # A static array has its own entry, but a kept term can hold one that is not static.
    if isinstance(table, Table) and not table.array.is_static:
        return _count_bytes(table.array)
    if isinstance(table, Operand) and table.encoding.dictionary is not None:
        domain = table.encoding.get_domain()
        return 0 if domain.is_static else _count_bytes(domain)
    if not isinstance(table, Array):
        return sys.getsizeof(table)
    texts = table.values.tolist() if table.values.dtype == object else ()
    return table.values.nbytes + table.nulls.nbytes + sum(map(sys.getsizeof, texts))
