"""The cores that this process may use, and how long it waits for one."""

import contextlib
import ctypes
import os
import platform
import struct
import sys
import time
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


class ProcessTimeout:
    """A timeout for another process, which stops while that process waits for a core.

    So it tells a process that hangs or computes for too long from a saturated machine. Linux adds a
    wait to its total only at the wait's end, so a runnable process is judged by its CPU time.
    """

    def __init__(self, process_id: int, timeout_seconds: float) -> None:
        self._directory, self._timeout_seconds = Path(f"/proc/{process_id}"), timeout_seconds
        self._start_time, self._start_usage = time.monotonic(), self._read_usage()

    def _read_usage(self) -> tuple[bool, float, float]:
        """Return whether the process is runnable, its CPU seconds and its seconds in run queues."""
        try:
            state = (self._directory / "stat").read_text().rpartition(")")[2].split()[0]
            cpu_ns, queue_ns, _ = map(int, (self._directory / "schedstat").read_text().split())
        except OSError:
            return False, 0, 0
        return state == "R", cpu_ns / 1e9, queue_ns / 1e9

    def has_expired(self) -> bool:
        """Tell whether the process has computed or been blocked for the timeout."""
        is_runnable, cpu_seconds, queue_seconds = self._read_usage()
        if is_runnable:
            return cpu_seconds - self._start_usage[1] >= self._timeout_seconds
        queue_seconds = max(queue_seconds - self._start_usage[2], 0)
        return time.monotonic() - self._start_time - queue_seconds >= self._timeout_seconds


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
