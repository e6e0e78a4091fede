"""Divides a process's memory among one patient, a block, and the lookup tables that it keeps."""

import ctypes
import itertools
import mmap
import sys
import threading
import weakref

import numpy as np

from riverbend.engine.scalars.arrays import Array
from riverbend.engine.scalars.binder import StaticCache
from riverbend.engine.scalars.operands import Operand
from riverbend.engine.scalars.tables import Table
from riverbend.query.limits import MAX_PATIENT_BYTES
from riverbend.query.plan import Plan

# The total for all statistics of a process.
MAX_STATIC_TABLE_BYTES = 512 << 20
# With less memory than this, that total and Plan.max_block_row_count shrink in proportion.
FULL_MEMORY_BYTES = 2 * MAX_PATIENT_BYTES
# The interpreter, its libraries and the plans.
_PROCESS_BYTES = 128 << 20
# A reservation includes this much for the other patients of a block.
_BLOCK_BYTES = 4 << 20
# From glibc's malloc.h.
_M_TRIM_THRESHOLD, _M_MMAP_MAX = -1, -4

# A client's dry runs execute in threads.
_lock = threading.Lock()
# The key under which a static cache holds its entry count and byte count, when last measured.
_MEASURED_KEY = object()
# That byte count for each statistic.
_cache_sizes: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()


def compute_min_memory_bytes(patient_bytes: int) -> int:
    """Return the memory with which a process can execute a plan with patient_bytes on any data."""
    scaled_bytes = MAX_PATIENT_BYTES // 2 + MAX_STATIC_TABLE_BYTES
    byte_count = patient_bytes + _PROCESS_BYTES
    return min(int(byte_count / (1 - scaled_bytes / FULL_MEMORY_BYTES)), byte_count + scaled_bytes)


def keep_freed_memory() -> None:
    """Make the process keep all memory that it frees, until malloc_trim is called."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_MMAP_MAX, 0)
        set_option(_M_TRIM_THRESHOLD, -1)


def reserve_memory(plan: Plan) -> None:
    """Make the vectors of the largest possible patient resident, or raise MemoryError.

    After keep_freed_memory, the next scan takes its vectors from these pages. So a lack of memory
    fails here, on any data, and not when the scan reaches a large patient.
    """
    if plan.duckdb_reason:
        # DuckDB has an allocator of its own, which could not use the pages.
        return
    # One allocation, since smaller ones would also fit heap gaps that her vectors do not fit.
    np.empty(plan.vector_bytes + _BLOCK_BYTES, np.uint8)[:: mmap.PAGESIZE] = 0


def limit_static_cache(statistic: object, cache: StaticCache, share: float) -> None:
    """Clear the cache of statistic if the process passes that share of MAX_STATIC_TABLE_BYTES."""
    entry_count, byte_count = cache.setdefault(_MEASURED_KEY, (0, 0))
    if entry_count == len(cache):
        return
    # Entries are only appended, so the earlier ones are not measured again.
    byte_count += sum(map(_count_bytes, itertools.islice(cache.values(), entry_count, None)))
    cache[_MEASURED_KEY] = len(cache), byte_count
    with _lock:
        _cache_sizes[statistic] = byte_count
        if sum(_cache_sizes.values()) > share * MAX_STATIC_TABLE_BYTES:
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
