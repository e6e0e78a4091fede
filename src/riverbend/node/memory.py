"""Returns a process's unused memory to the operating system whenever it becomes idle."""

import asyncio
import ctypes
import gc
import threading
import time
from typing import NoReturn

CHECK_INTERVAL_SECONDS = 5.0
# A process is idle if it used less CPU time than this during the last interval.
_MAX_IDLE_CPU_SECONDS = 0.15
# Less CPU time than this leaves too little garbage to be worth a collection.
_MIN_WORK_CPU_SECONDS = 0.1
# Only glibc has this function. Its free() keeps every page below the highest live allocation.
_trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", lambda _: None)
_is_postponed = threading.Event()


def release_memory() -> None:
    """Collect garbage, and return the free pages."""
    gc.collect()
    _trim_heap(0)


def postpone_memory_release() -> None:
    """Count the present interval as busy, whatever its CPU time."""
    _is_postponed.set()


async def release_memory_when_idle() -> NoReturn:
    """Call release_memory in each idle period after work, and return free pages while it lasts."""
    released_at = 0.0
    while True:
        started_at = time.process_time()
        _is_postponed.clear()
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        now = time.process_time()
        if _is_postponed.is_set() or now - started_at >= _MAX_IDLE_CPU_SECONDS:
            continue
        if now - released_at > _MIN_WORK_CPU_SECONDS:
            release_memory()
            released_at = time.process_time()
        else:
            # Some memory is freed later: the checkpoint of an idle replica empties SQLite's cache.
            _trim_heap(0)
