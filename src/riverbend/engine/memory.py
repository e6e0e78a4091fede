"""Divides a process's memory among one patient, a block, and the lookup tables that it keeps."""

import sys
import threading
import weakref

from riverbend.engine.scalars.arrays import Array
from riverbend.engine.scalars.binder import StaticCache
from riverbend.engine.scalars.operands import Operand
from riverbend.engine.scalars.tables import Table
from riverbend.query.limits import MAX_PATIENT_BYTES

# The total for all statistics of a process.
MAX_STATIC_TABLE_BYTES = 512 << 20
# With less memory than this, that total and Plan.max_block_row_count shrink in proportion.
FULL_MEMORY_BYTES = 2 * MAX_PATIENT_BYTES
# The interpreter, its libraries and the plans.
_PROCESS_BYTES = 128 << 20

# A client's dry runs execute in threads.
_lock = threading.Lock()
# The entry count and the byte count of each statistic's static cache, when last measured.
_cache_sizes: weakref.WeakKeyDictionary[object, tuple[int, int]] = weakref.WeakKeyDictionary()


def compute_min_memory_bytes(patient_bytes: int) -> int:
    """Return the memory with which a process can execute a plan with patient_bytes on any data."""
    scaled_share = (MAX_PATIENT_BYTES // 2 + MAX_STATIC_TABLE_BYTES) / FULL_MEMORY_BYTES
    return int((patient_bytes + _PROCESS_BYTES) / (1 - scaled_share))


def limit_static_cache(statistic: object, cache: StaticCache, share: float) -> None:
    """Clear the cache of statistic if the process passes that share of MAX_STATIC_TABLE_BYTES."""
    if _cache_sizes.get(statistic, (0, 0))[0] == len(cache):
        return
    with _lock:
        _cache_sizes[statistic] = len(cache), sum(map(_count_bytes, cache.values()))
        if (
            sum(byte_count for _, byte_count in _cache_sizes.values())
            > share * MAX_STATIC_TABLE_BYTES
        ):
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
