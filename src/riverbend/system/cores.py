"""The cores that this process may use, and how long it waits for one."""

import os


def count_cores() -> int:
    """Return how many cores this process may run on. macOS has no CPU affinity."""
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def read_core_wait_seconds() -> float:
    """Return the total time for which this process was runnable without a core, or 0 if unknown."""
    try:
        with open("/proc/self/schedstat", "rb", buffering=0) as file:
            return int(file.read(64).split()[1]) / 1e9
    except OSError:
        return 0.0
