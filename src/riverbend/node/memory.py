"""Returns a process's unused memory to the operating system whenever it becomes idle."""

import asyncio
import ctypes
import gc
import os
import sys
import time
from typing import NoReturn

from riverbend.node import _allocator

CHECK_INTERVAL_SECONDS = 5.0
# A process is idle if it used less CPU time than this during the last interval.
_MAX_IDLE_CPU_SECONDS = 0.15
# Less CPU time than this leaves too little garbage to be worth a collection.
_MIN_WORK_CPU_SECONDS = 0.1
_C_LIBRARY = ctypes.CDLL(None)
# Only glibc has this function. Its free() keeps every page below the highest live allocation.
_trim_heap = getattr(_C_LIBRARY, "malloc_trim", None)
_M_ARENA_MAX = -8


def configure_allocators() -> None:
    """Make later allocations such that release_memory can return their pages."""
    _allocator.install_allocator()
    if _trim_heap:
        # glibc cannot trim the end of a thread's own arena.
        _C_LIBRARY.mallopt(_M_ARENA_MAX, 1)


def fork_process() -> int:
    """Like os.fork, but avoid two kinds of writes that would copy pages of old objects."""
    # Evicting an entry of the attribute cache changes the reference count of its name.
    sys._clear_type_cache()
    process_id = os.fork()
    if process_id == 0:
        # A collection writes to every object that is not frozen.
        gc.freeze()
    return process_id


def release_memory() -> None:
    """Collect garbage, and return the free pages."""
    gc.collect()
    _release_free_pages()


def _release_free_pages() -> None:
    _allocator.release_empty_slabs()
    if _trim_heap:
        _trim_heap(0)


async def release_memory_when_idle() -> NoReturn:
    """Call release_memory in each idle period after work, and return free pages while it lasts."""
    released_at = 0.0
    while True:
        started_at = time.process_time()
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        now = time.process_time()
        if now - started_at >= _MAX_IDLE_CPU_SECONDS:
            continue
        if now - released_at > _MIN_WORK_CPU_SECONDS:
            release_memory()
            released_at = time.process_time()
        else:
            # Some memory is freed later: the checkpoint of an idle replica empties SQLite's cache.
            _release_free_pages()
