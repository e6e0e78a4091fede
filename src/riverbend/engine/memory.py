"""Divides a worker's memory among one patient, the other patients, and the lookup tables."""

import ctypes

from riverbend.query.limits import MAX_PATIENT_BYTES

# The lookup tables of all statistics of a process.
_TABLE_BYTES = 512 << 20
# With less memory than this, the patients of one statement of DuckDB get less in proportion.
FULL_MEMORY_BYTES = 2 * MAX_PATIENT_BYTES
# Python, its libraries and the plans.
_PROCESS_BYTES = 128 << 20
# From glibc's malloc.h.
_M_TRIM_THRESHOLD, _M_MMAP_MAX = -1, -4


def compute_min_memory_bytes(patient_bytes: int) -> int:
    """Return the memory with which a process can execute a plan with patient_bytes on any data."""
    scaled_bytes = MAX_PATIENT_BYTES // 2 + _TABLE_BYTES
    byte_count = patient_bytes + _PROCESS_BYTES
    return min(int(byte_count / (1 - scaled_bytes / FULL_MEMORY_BYTES)), byte_count + scaled_bytes)


def keep_freed_memory() -> None:
    """Make the process keep all memory that it frees, until malloc_trim is called."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_MMAP_MAX, 0)
        set_option(_M_TRIM_THRESHOLD, -1)
