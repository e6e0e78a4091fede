"""Measures how busy the calling thread is, and the cores that it may use."""

import os
import time


def _read_core_ticks() -> tuple[int, int]:
    """Return the busy and the total ticks of this process's cores, or zeros without /proc/stat."""
    busy_ticks = total_ticks = 0
    try:
        with open("/proc/stat", "rb") as file:
            names = {b"cpu%d" % index for index in os.sched_getaffinity(0)}
            while (line := file.readline()).startswith(b"cpu"):
                name, *fields = line.split()
                if name in names:
                    # The later fields, for guests, are included in the first two.
                    tick_count = sum(map(int, fields[:8]))
                    total_ticks += tick_count
                    busy_ticks += tick_count - int(fields[3]) - int(fields[4])
    except OSError:
        return 0, 0
    return busy_ticks, total_ticks


class UtilizationMeter:
    """Each measurement covers the time since the previous one. Use it on one thread."""

    def __init__(self) -> None:
        self._sample = self._take_sample()

    @staticmethod
    def _take_sample() -> tuple[float, ...]:
        return (*_read_core_ticks(), time.thread_time(), time.monotonic())

    def measure_utilization(self) -> float:
        """Return the busy share of the cores or of the thread, whichever is higher, from 0 to 1."""
        previous, self._sample = self._sample, self._take_sample()
        busy_ticks, total_ticks, thread_seconds, total_seconds = (
            new - old for new, old in zip(self._sample, previous, strict=True)
        )
        return min(max(busy_ticks / max(total_ticks, 1), thread_seconds / total_seconds), 1.0)
