"""Times fixed work and the log's syncs, for speed_comparison.py.

A leader's event loop is busier than a follower's, so a leader subtracts the time for which that
loop can have held the interpreter lock. A scan's duration depends on patients, so a replica with
busy workers counts neither its waits for a core nor its CPU time, which a scan on the same core
would lengthen. It then measures only its disk, and the time for which its machine did not run.
"""

import asyncio
import contextlib
import hashlib
import operator
import os
import random
import re
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from riverbend.consensus.messages import Speed
from riverbend.system.files import read_boot_id

# About 10 ms without the interpreter lock. SHA-256 is far faster on some processors than on others.
_ITERATION_COUNT = 12_000
# The work starts at a random time, since a throttled process gets its messages just as it resumes.
_MAX_START_DELAY_SECONDS = 0.06
# A sync that is still running after this long is reported with its duration so far.
_SYNC_TIMEOUT_SECONDS, _POLL_SECONDS = 0.3, 0.02

# An unrequested sync's time includes its waits for a core, so only the fastest of so many counts.
_RECENT_SYNC_COUNT = 3
_PREEMPTION_PATTERN = re.compile(rb"nonvoluntary_ctxt_switches:\s*(\d+)")


class _Counters(NamedTuple):
    """The scheduler's totals for the calling thread and for the main thread. Times are seconds."""

    wait: float
    loop_cpu: float
    loop_wait: float
    loop_preemption_count: int


class _Timing(NamedTuple):
    """One section of a thread, in seconds."""

    # Neither running nor waiting for a core: on the disk, stopped, or preempted by a hypervisor.
    blocked: float
    cpu: float = 0.0
    wait: float = 0.0
    # The most of blocked that the interpreter lock can explain.
    lock_wait: float = 0.0


def _read_counters() -> _Counters:
    names = ("thread-self/schedstat", "self/schedstat", "self/status")
    try:
        own, loop, status = (Path("/proc", name).read_bytes() for name in names)
    except OSError:
        return _Counters(0.0, 0.0, 0.0, 0)
    wait, loop_cpu, loop_wait = (int(item) / 1e9 for item in (own.split()[1], *loop.split()[:2]))
    match = _PREEMPTION_PATTERN.search(status)
    return _Counters(wait, loop_cpu, loop_wait, int(match[1]) if match else 0)


def _divide_time(seconds: float, cpu_seconds: float, start: _Counters) -> _Timing:
    """The section has ended by taking the interpreter lock."""
    changes = (new - old for new, old in zip(_read_counters(), start, strict=True))
    wait, loop_cpu, loop_wait, preemption_count = changes
    wait = min(wait, max(seconds - cpu_seconds, 0.0))
    blocked = max(seconds - cpu_seconds - wait, 0.0)
    # A thread waits for a core while it holds the lock only if it was preempted.
    lock_wait = min(loop_cpu, sys.getswitchinterval()) + loop_wait * bool(preemption_count)
    return _Timing(blocked, cpu_seconds, wait, min(lock_wait, blocked))


def _identify_cores() -> bytes:
    """Machines that are cloned with their memory share a boot id, but not a host name."""
    terms: list[object] = [read_boot_id(), os.uname().nodename, os.nice(0)]
    with contextlib.suppress(OSError, AttributeError):
        terms += sorted(os.sched_getaffinity(0)), Path("/proc/self/cgroup").read_bytes()
    return hashlib.sha256(repr(terms).encode()).digest()[:8]


def _execute_fixed_work() -> float:
    """Return its CPU time."""
    start_cpu_time = time.thread_time()
    hashlib.pbkdf2_hmac("sha512", b"", b"", _ITERATION_COUNT)
    return time.thread_time() - start_cpu_time


def _time_fixed_work() -> _Timing:
    """Include the lateness of the work's start."""
    delay_seconds = random.uniform(0, _MAX_START_DELAY_SECONDS)
    counters, start_time = _read_counters(), time.monotonic()
    time.sleep(delay_seconds)
    lateness = _divide_time(time.monotonic() - start_time - delay_seconds, 0.0, counters)
    counters, start_time = _read_counters(), time.monotonic()
    cpu_seconds = _execute_fixed_work()
    work = _divide_time(time.monotonic() - start_time, cpu_seconds, counters)
    return _Timing(*map(operator.add, lateness, work))


class SyncTimer:
    """Written by the log's thread, and read by the event loop."""

    def __init__(self) -> None:
        self.timings: tuple[_Timing, ...] = (_Timing(0.0),)
        self.start_time: float | None = None
        # While this is set, a sync also reads the scheduler's counters. The sync then clears it.
        self.is_requested = False

    @contextlib.contextmanager
    def time_sync(self) -> Iterator[None]:
        """Time the block."""
        counters = _read_counters() if self.is_requested else None
        self.start_time = start_time = time.monotonic()
        yield
        seconds = time.monotonic() - start_time
        timing = _divide_time(seconds, 0.0, counters) if counters else _Timing(seconds)
        self.timings = (*self.timings, timing)[-_RECENT_SYNC_COUNT:]
        self.start_time = None
        if counters:
            self.is_requested = False


class SpeedMeter:
    """request_sync makes the log write a batch. has_scanned_since is that of Replica."""

    def __init__(
        self,
        sync_timer: SyncTimer,
        request_sync: Callable[[], object],
        has_scanned_since: Callable[[float], bool],
    ) -> None:
        self._has_scanned_since = has_scanned_since
        self._sync_timer = sync_timer
        self._request_sync = request_sync
        # That of the last fixed work that met no scan. A busy hospital may have no later one.
        self._idle_cpu_seconds = _execute_fixed_work()

    async def measure_speed(self, is_leader: bool, forces_sync: bool) -> Speed:
        """Time the fixed work, and a new sync or else the fastest recent one."""
        timer, start_time = self._sync_timer, time.monotonic()
        if forces_sync:
            timer.is_requested = True
            self._request_sync()
        work = await asyncio.to_thread(_time_fixed_work)
        work_seconds, wait_seconds = work.blocked - is_leader * work.lock_wait, None
        if self._has_scanned_since(start_time):
            work_seconds += self._idle_cpu_seconds
        else:
            self._idle_cpu_seconds, wait_seconds = work.cpu, work.wait
            work_seconds += work.cpu
        deadline = (
            min(start_time, timer.start_time or start_time) + forces_sync * _SYNC_TIMEOUT_SECONDS
        )
        while timer.is_requested and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_SECONDS)
        sync, sync_start_time = (
            timer.timings[-1] if forces_sync else min(timer.timings),
            timer.start_time,
        )
        sync_seconds = sync.blocked - is_leader * sync.lock_wait
        if sync_start_time and (timer.is_requested or not forces_sync):
            sync_seconds = max(sync_seconds, time.monotonic() - sync_start_time)
        return Speed(work_seconds, sync_seconds, wait_seconds, _identify_cores())
