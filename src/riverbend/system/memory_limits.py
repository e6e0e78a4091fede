"""The memory that the machine, its control groups and its resource limits allow this process."""

import contextlib
import math
import os
import resource
from collections.abc import Iterable
from pathlib import Path

from riverbend.system.control_groups import read_memory_limit, read_swap_limit

# The field of /proc/self/statm that each resource limit applies to.
_STATM_INDEXES = {resource.RLIMIT_AS: 0, resource.RLIMIT_DATA: 5}


def read_memory_bytes(root: Path = Path("/")) -> int:
    """Return the physical memory, or the lowest limit of a control group that holds the process."""
    physical_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return int(min(physical_bytes, read_memory_limit(root)))


def read_available_bytes(process_ids: Iterable[int], root: Path = Path("/")) -> float:
    """Return the memory that the machine could give those processes, with what they hold now."""
    try:
        _, _, rest = _read_small_file(f"{root}/proc/meminfo").partition(b"MemAvailable:")
        byte_count = 1024 * float(rest.split(maxsplit=1)[0])
    except (OSError, IndexError):
        return math.inf
    for process_id in process_ids:
        with contextlib.suppress(OSError):
            _, resident, shared, *_ = _read_small_file(f"{root}/proc/{process_id}/statm").split()
            byte_count += (int(resident) - int(shared)) * resource.getpagesize()
    return byte_count


def _read_small_file(path: str) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.read(4096)


def may_swap(root: Path = Path("/")) -> bool:
    """Tell whether the machine has swap space that the process's control group may use."""
    try:
        _, *areas = (root / "proc/swaps").read_bytes().splitlines()
    except (OSError, ValueError):
        return False
    return bool(areas) and read_swap_limit(root) > 0


def read_spare_bytes(resource_limit: int) -> float:
    """Return how far the process is below RLIMIT_AS or RLIMIT_DATA."""
    max_bytes, _ = resource.getrlimit(resource_limit)
    if max_bytes == resource.RLIM_INFINITY:
        return math.inf
    with contextlib.suppress(OSError):
        page_counts = Path("/proc/self/statm").read_text().split()
        max_bytes -= int(page_counts[_STATM_INDEXES[resource_limit]]) * resource.getpagesize()
    return max_bytes
