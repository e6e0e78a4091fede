"""The core count from which default process and thread counts are derived."""

import os


def count_cores() -> int:
    """Return how many cores this process may run on. macOS has no CPU affinity."""
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1
