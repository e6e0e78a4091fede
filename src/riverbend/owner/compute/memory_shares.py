"""Divides a node's memory among its arrays and workers. See docs/privacy.md#memory."""

import bisect
import math
import resource
from collections.abc import Iterable

from riverbend.system.memory_limits import read_spare_bytes

# Enough for any plan but the widest joins with constant rows, whose tables grow with a dictionary.
MAX_WORKER_BYTES = 8 << 30
# A node starts at most one worker per this much memory, unless worker_count is set.
_DEFAULT_BYTES_PER_WORKER = 1 << 30
# What a plan needs whose patient takes MAX_PATIENT_BYTES.
_LARGE_PLAN_BYTES = 6 << 30
# Every worker gets this much if possible, which is enough for an ordinary plan.
ORDINARY_PLAN_BYTES = 384 << 20
# The rest is for the node itself and for its arrays.
_WORKERS_SHARE = 7 / 8
# The address space of the libraries that a worker loads only when a plan needs them.
_LIBRARY_BYTES = 512 << 20
_STEP_BYTES = 256 << 20
# By default, arrays may take this share of the memory.
_MAX_DATA_SHARE = 3 / 4


def choose_data_bytes(memory_bytes: int, worker_count: int) -> int:
    """Return the default data_memory_bytes, which leaves each worker an ordinary plan's memory."""
    max_bytes = min(
        memory_bytes * _MAX_DATA_SHARE, memory_bytes - worker_count * ORDINARY_PLAN_BYTES
    )
    return max(int(max_bytes), _count_free_data_bytes(memory_bytes))


def divide_beside_arrays(
    memory_bytes: int, available_bytes: float, worker_count: int, data_bytes: int
) -> tuple[int, ...]:
    """Like divide_available_memory, beside arrays of the nominal size data_bytes.

    available_bytes includes the arrays' memory.
    """
    # An operator who allows more than the default knows that the arrays are smaller than that.
    data_bytes = min(data_bytes, choose_data_bytes(memory_bytes, worker_count))
    excess_bytes = max(data_bytes - _count_free_data_bytes(memory_bytes), 0)
    sizes = memory_bytes - int(excess_bytes / _WORKERS_SHARE), available_bytes - excess_bytes
    return divide_available_memory(*sizes, worker_count)


def limit_data_bytes(
    memory_bytes: int, available_bytes: float, worker_count: int, plan_sizes: Iterable[int]
) -> float:
    """Return the nominal size of arrays beside which worker 0 has each of plan_sizes.

    A plan that no eviction could make fit is ignored.
    """

    def get_share(data_bytes: int) -> int:
        return divide_beside_arrays(memory_bytes, available_bytes, worker_count, data_bytes)[0]

    plan_bytes = max((size for size in plan_sizes if size <= get_share(0)), default=0)
    if plan_bytes <= get_share(memory_bytes):
        return math.inf
    sizes = range(_count_free_data_bytes(memory_bytes), memory_bytes, _STEP_BYTES)
    count = bisect.bisect(sizes, False, key=lambda size: get_share(size) < plan_bytes)
    # One step less than fits, since available_bytes varies until the plan's job starts.
    return sizes[max(count - 2, 0)]


def _count_free_data_bytes(memory_bytes: int) -> int:
    """Return the size of arrays that take nothing from the workers."""
    return int(memory_bytes * (1 - _WORKERS_SHARE))


def divide_memory(memory_bytes: int, worker_count: int) -> tuple[int, ...]:
    """Return each worker's bytes. Up to a quarter is divided equally; the rest fills the first."""
    spare_bytes = int(memory_bytes * _WORKERS_SHARE)
    max_equal_bytes = (spare_bytes - _LARGE_PLAN_BYTES) // max(worker_count - 1, 1)
    min_bytes = max(min(spare_bytes // 4 // worker_count, max_equal_bytes), ORDINARY_PLAN_BYTES)
    shares = [min(min_bytes, spare_bytes // worker_count, MAX_WORKER_BYTES)] * worker_count
    for index in range(worker_count):
        shares[index] = min(shares[index] + spare_bytes - sum(shares), MAX_WORKER_BYTES)
    return tuple(shares)


def round_available_bytes(memory_bytes: int, available_bytes: float) -> int:
    """Round down, so that no plan's need can be tuned to a small change of available_bytes."""
    return int(min(available_bytes, 2 * memory_bytes)) // _STEP_BYTES * _STEP_BYTES


def divide_available_memory(
    memory_bytes: int, available_bytes: float, worker_count: int
) -> tuple[int, ...]:
    """Like divide_memory, if other programs leave the workers only available_bytes.

    The first workers get those. The others keep enough for an ordinary plan, even if it is missing.
    Worker 0 also gets what remains after all shares, so that a lower worker_count fits any plan.
    """
    spare_bytes = round_available_bytes(memory_bytes, available_bytes)
    shares = []
    for share in divide_memory(memory_bytes, worker_count):
        shares.append(min(share, max(spare_bytes, ORDINARY_PLAN_BYTES)))
        spare_bytes -= shares[-1]
    shares[0] += max(min(spare_bytes, int(memory_bytes * _WORKERS_SHARE) - sum(shares)), 0)
    return tuple(shares)


def choose_worker_count(memory_bytes: int, core_count: int) -> int:
    """Return the default worker_count. Beyond two, the first worker keeps enough for any plan."""
    max_count = min(core_count, max(memory_bytes // _DEFAULT_BYTES_PER_WORKER, 1))
    spare_bytes = int(memory_bytes * _WORKERS_SHARE) - _LARGE_PLAN_BYTES
    return min(max_count, max(1 + spare_bytes // ORDINARY_PLAN_BYTES, 2))


def describe_shortage(min_bytes: int, memory_bytes: int) -> str:
    """Return why a plan that may need min_bytes is not started."""
    return (
        f"the plan may need {min_bytes >> 20:,} MiB, and a worker has at most "
        f"{max(memory_bytes, 0) >> 20:,} MiB; allow the node more memory, stop other programs, "
        "or lower worker_count"
    )


class ProcessMemory:
    """Create this before the first scan, since the memory that one retains depends on its rows."""

    def __init__(self) -> None:
        self._address_bytes = read_spare_bytes(resource.RLIMIT_AS) - _LIBRARY_BYTES
        self._data_bytes = read_spare_bytes(resource.RLIMIT_DATA)

    def limit_share(self, share_bytes: int, mapped_bytes: int) -> int:
        """Return how much of share_bytes the resource limits allow beside mapped arrays."""
        return int(min(share_bytes, self._data_bytes, self._address_bytes - mapped_bytes))
