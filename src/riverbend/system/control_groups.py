"""The limits of the Linux control groups, version 1 or 2, that hold this process.

root is the root of the file system. A process on another system has no limits.
"""

import contextlib
import functools
import math
from collections.abc import Iterator
from pathlib import Path


def read_memory_limit(root: Path) -> float:
    """Return the bytes past which the process is killed or, under memory.high, throttled."""
    names = ("memory.max", "memory.high", "memory.limit_in_bytes")
    limits = (values[0] for name in names for values in _read_limits(root, "memory", name))
    return min(limits, default=math.inf)


def read_swap_limit(root: Path) -> float:
    """Return the bytes of the process's group that may be swapped out, under version 2."""
    limits = (values[0] for values in _read_limits(root, "memory", "memory.swap.max"))
    return min(limits, default=math.inf)


@functools.cache
def read_cpu_quota(root: Path) -> float:
    """Return the CPU seconds per second past which the process is throttled."""
    limits = [
        *_read_limits(root, "cpu", "cpu.max"),
        *_read_limits(root, "cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us"),
    ]
    return min((quota / period for quota, period in limits), default=math.inf)


def _read_limits(root: Path, controller: str, *file_names: str) -> Iterator[list[int]]:
    """Yield the numbers in file_names for each group. One without a limit has "max" or -1."""
    for directory in _list_directories(root, controller):
        with contextlib.suppress(OSError):
            words = " ".join((directory / name).read_text() for name in file_names).split()
            if words and all(map(str.isdecimal, words)):
                yield list(map(int, words))


def _list_directories(root: Path, controller: str) -> list[Path]:
    """Return the process's group and its ancestors. A container has its own at the mount point."""
    directories = []
    with contextlib.suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            # Version 1 mounts each hierarchy under its controllers, and version 2 lists none.
            _, controllers, name = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                mount, group = root / "sys/fs/cgroup" / controllers, Path(name.lstrip("/"))
                directories += [mount / path for path in (group, *group.parents)]
    return directories
