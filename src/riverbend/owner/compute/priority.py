"""The CPU scheduling of a query worker."""

import contextlib
import ctypes
import os
import platform
import struct

_NICENESS = 15
_TIME_SLICE_NANOSECONDS = 100_000_000
# The C library has a wrapper for sched_setattr only from glibc 2.41.
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
# struct sched_attr: size, policy, flags, nice, priority, runtime, deadline, period.
_SCHED_ATTR = struct.Struct("=IIQiIQQQ")


def lower_priority() -> None:
    """Yield the CPU to replicas, and ask for long time slices among the workers.

    A scan's working set fills a core's cache, so workers that alternate every few milliseconds
    slow each other down. Linux honours the slice from 6.12; a refusal costs only speed.
    """
    with contextlib.suppress(OSError):
        os.nice(_NICENESS)
    if number := _SCHED_SETATTR_NUMBERS.get(platform.machine()):
        attributes = _SCHED_ATTR.pack(
            _SCHED_ATTR.size, os.SCHED_BATCH, 0, os.nice(0), 0, _TIME_SLICE_NANOSECONDS, 0, 0
        )
        ctypes.CDLL(None).syscall(number, 0, attributes, 0)


class CoreDelay:
    """Measures how long this process waits for a core. It is 0 where the kernel does not tell."""

    def __init__(self) -> None:
        self._descriptor: int | None = None
        self._nanoseconds = 0
        with contextlib.suppress(OSError):
            self._descriptor = os.open("/proc/self/schedstat", os.O_RDONLY)
        self.measure_seconds()

    def measure_seconds(self) -> float:
        """Return the delay since the previous call."""
        if self._descriptor is None:
            return 0.0
        previous = self._nanoseconds
        # The fields are the time on a core, the time on a run queue, and the number of slices.
        self._nanoseconds = int(os.pread(self._descriptor, 64, 0).split()[1])
        return (self._nanoseconds - previous) / 1e9
