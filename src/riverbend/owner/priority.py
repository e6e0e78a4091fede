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
