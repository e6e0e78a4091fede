"""The cores that this process may use, and how long it waits for one."""

import contextlib
import ctypes
import os
import platform
import struct
import sys
from pathlib import Path

from riverbend.system.control_groups import read_cpu_quota

# At 15, a first run on a saturated machine took 6 to 17 s (journal/compiled-default.md).
_NICENESS = 8
_TIME_SLICE_NANOSECONDS = 100_000_000
# The C library has a wrapper for sched_setattr only from glibc 2.41.
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
# struct sched_attr: size, policy, flags, nice, priority, runtime, deadline, period.
_SCHED_ATTR = struct.Struct("=IIQiIQQQ")


def count_cores(root: Path = Path("/")) -> int:
    """Return how many whole cores the CPU affinity and quota allow, and at least 1."""
    # macOS has no CPU affinity.
    count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    return max(int(min(count or 1, read_cpu_quota(root))), 1)


def lower_priority() -> None:
    """Yield the CPU to other processes, and ask for long time slices, which keep caches warm.

    Linux honours the slice from 6.12. A refusal costs only speed.
    """
    with contextlib.suppress(OSError):
        os.nice(_NICENESS)
    if sys.platform == "linux" and (number := _SCHED_SETATTR_NUMBERS.get(platform.machine())):
        attributes = _SCHED_ATTR.pack(
            _SCHED_ATTR.size, os.SCHED_BATCH, 0, os.nice(0), 0, _TIME_SLICE_NANOSECONDS, 0, 0
        )
        ctypes.CDLL(None).syscall(number, 0, attributes, 0)
