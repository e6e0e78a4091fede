"""Binds runs to compiled kernels, and scans tiles with them.

Runs of any statistics that read the same tiles share a pass: they take turns on each block of
tiles, which only the first of them reads from main memory.
"""

import math
import mmap
import threading
import time
import weakref
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.indexes import Partition
from riverbend.engine.compiled.ir.derived import Resolver
from riverbend.engine.compiled.loaded_program import LoadedProgram
from riverbend.engine.compiled.morsels import Morsel, list_blocks, list_morsels
from riverbend.engine.compiled.operators.scans import (
    HeavyStepBound,
    NullCode,
    StepCount,
    StoredArray,
)
from riverbend.engine.compiled.program import MAX_VECTOR_SCRATCH_BYTES, Kernel
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.tiles.heavy_region import HeavyCapacity, extend_heavy_tiles
from riverbend.storage.tiles.tile_set import (
    HEIGHTS_NAME,
    SEEDS_NAME,
    TileSet,
    get_heavy_steps_name,
    get_offsets_name,
)
from riverbend.system.caches import LruCache

# A block has about this many steps, which stay in the second-level cache.
BLOCK_STEP_COUNT = 512
_MAX_BLOCK_LIST_COUNT, _MAX_ARRAY_LIST_COUNT = 8192, 256
# The most time that Python takes for the call of a heavy morsel's kernels.
HEAVY_OVERHEAD_SECONDS = 5e-5
_thread_state = threading.local()


def _get_address(array: NDArray[Any]) -> int:
    return int(array.__array_interface__["data"][0])


def reserve_scratch(byte_count: int) -> None:
    """Make this thread's scratch memory resident, so that no patient's rows cause a page fault.

    It stays for later scans, unless it is larger than any kernel with all lanes needs.
    """
    size = len(getattr(_thread_state, "scratch", ()))
    if size < byte_count or size > max(byte_count, MAX_VECTOR_SCRATCH_BYTES):
        _thread_state.scratch = ()
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE
        _thread_state.scratch = np.frombuffer(mmap.mmap(-1, byte_count, flags), np.uint8)
        _thread_state.scratch_address = _get_address(_thread_state.scratch)


def get_scratch_address(kernel: Kernel) -> int:
    """Return the scratch memory that reserve_scratch has reserved for kernel."""
    assert len(_thread_state.scratch) >= kernel.scratch_bytes
    return int(_thread_state.scratch_address)


def allocate_totals(count: int) -> NDArray[np.int64]:
    """Return count zeros that start at a cache line."""
    # The pages of np.zeros would fault when a patient's row first reaches them.
    array = np.full(count + 8, 0, np.int64)
    return array[-_get_address(array) % 64 // 8 :][:count]


class _Blocks(NamedTuple):
    """The arguments of a morsel's calls of a kernel, and its capacity if it is padded."""

    table: NDArray[np.int64]
    capacity: HeavyCapacity = HeavyCapacity(0, 0)


class _SnapshotCaches:
    """What follows from a snapshot's rows, and holds no address of its arrays."""

    def __init__(self, snapshot: Snapshot) -> None:
        tables = (snapshot.get_table(table.table) for table in snapshot.schema.list_tables())
        columns = {(x.schema.table, y.name): y for x in tables for y in x.columns.values()}
        self.resolver = Resolver({key: column.dictionary for key, column in columns.items()})
        # Each list has the size 1, so that no number of tiles decides an eviction.
        self.block_lists = LruCache[Hashable, _Blocks](_MAX_BLOCK_LIST_COUNT)


snapshot_caches = weakref.WeakKeyDictionary[Snapshot, _SnapshotCaches]()


def _get_caches(snapshot: Snapshot) -> _SnapshotCaches:
    return snapshot_caches.get(snapshot) or snapshot_caches.setdefault(
        snapshot, _SnapshotCaches(snapshot)
    )


def _encode_argument(value: Any) -> int:
    return _get_address(value) if isinstance(value, np.ndarray) else int(value) % 2**64


@dataclass(slots=True)
class ScanMeter:
    """The CPU time of some runs' scans. Past a limit, the other runs of a pass continue alone.

    The first run of a pass is charged for reading the columns that it shares with later ones.
    """

    max_cpu_seconds: float = math.inf
    # On the monotonic clock.
    deadline: float = math.inf
    cpu_seconds: float = 0.0
    is_interrupted: bool = False

    def get_remaining_seconds(self, now: float) -> float:
        """Return the least time after now in which a limit can be reached."""
        return max(min(self.max_cpu_seconds - self.cpu_seconds, self.deadline - now), 0)

    def is_exhausted(self) -> bool:
        """Tell whether the runs' totals may be incomplete."""
        return self.is_interrupted or not self.get_remaining_seconds(time.monotonic())


class BoundRun:
    """One run's arguments, and its totals over the morsels that have been scanned."""

    def __init__(
        self, statistic: LoadedProgram, parameters: Parameters, meter: ScanMeter | None = None
    ) -> None:
        self.statistic, self.meter = statistic, meter or ScanMeter()
        resolver = _get_caches(statistic.snapshot).resolver
        # The kernels read the tables among these, which a cache may drop.
        self._inputs = statistic.resolve_inputs(resolver, parameters)
        self.partition: Partition = self._inputs[statistic.partition]
        choice = statistic.layout_choice
        self._filtered_partition = choice.find_partition(parameters) if choice else None
        # By the index of a kernel: its arguments and totals, and their addresses.
        self._buffers: dict[int, tuple[NDArray[np.uint64], NDArray[np.int64], int, int]] = {}

    def get_partition(self, segment_index: int) -> Partition:
        """Return the tiles that the run reads in a segment."""
        filtered, snapshot = self._filtered_partition, self.statistic.snapshot
        is_usable = filtered and snapshot.has_tile_set(segment_index, filtered.layout)
        return filtered if filtered and is_usable else self.partition

    def locate_buffers(self, kernel_index: int) -> tuple[int, int]:
        """Return the addresses of a kernel's arguments and totals."""
        if kernel_index not in self._buffers:
            kernel = self.statistic.kernels[kernel_index]
            words = [_encode_argument(self._inputs[item]) for item in kernel.arguments]
            arrays = np.array(words, np.uint64), allocate_totals(kernel.total_count)
            self._buffers[kernel_index] = *arrays, _get_address(arrays[0]), _get_address(arrays[1])
        return self._buffers[kernel_index][2:]

    def read_values(self) -> NDArray[np.int64]:
        """Return the exact components so far."""
        self.locate_buffers(0)
        kernels = self.statistic.kernels
        first, *others = (kernels[index].read_values(x[1]) for index, x in self._buffers.items())
        return sum(others, first)


class BoundBatch:
    """Runs of one statistic on one part of its snapshot. Equal runs are computed once."""

    def __init__(
        self,
        statistic: LoadedProgram,
        batch: Sequence[Parameters],
        part_index: int = 0,
        part_count: int = 1,
        meter: ScanMeter | None = None,
    ) -> None:
        self._keys = [tuple(sorted(parameters.items())) for parameters in batch]
        self.runs = {x: BoundRun(statistic, dict(x), meter) for x in dict.fromkeys(self._keys)}
        self.morsels = list_morsels(len(statistic.snapshot.segments), part_index, part_count)

    def read_values(self) -> list[NDArray[np.int64]]:
        """Return the exact components of each run."""
        values = {key: run.read_values() for key, run in self.runs.items()}
        return [values[key] for key in self._keys]


def _get_array(tile_set: TileSet, name: str) -> NDArray[Any]:
    if name not in tile_set.arrays:
        raise SnapshotError(f"the tiled array {name} is not in memory")
    return tile_set.arrays[name]


def _describe_array(snapshot: Snapshot, tile_set: TileSet, kernel: Kernel, key: Hashable) -> int:
    if isinstance(key, NullCode):
        return snapshot.get_table(key.table).columns[key.column].value_count
    if isinstance(key, StepCount):
        arrays = (x for x in kernel.arrays if isinstance(x, StoredArray) and x.table == key.table)
        step_counts = (_get_array(tile_set, x.name).nbytes // x.step_bytes for x in arrays)
        return min(step_counts, default=0)
    if isinstance(key, HeavyStepBound):
        count = len(_get_array(tile_set, get_heavy_steps_name(key.table))) // 2
        end_step = int(_get_array(tile_set, get_offsets_name(key.table))[-1])
        return count if key.kind == "count" else max(end_step - count, 0)
    name = key.name if isinstance(key, StoredArray) else str(key)
    return _get_address(_get_array(tile_set, name))


def _get_array_list(snapshot: Snapshot, tile_set: TileSet, kernel: Kernel) -> tuple[int, object]:
    """Return the address of a kernel's %arrays, which is valid while the second result lives."""
    cache = tile_set.address_cache
    if not (entry := cache.get(kernel.arrays)):
        _get_array(tile_set, SEEDS_NAME)
        words = [_describe_array(snapshot, tile_set, kernel, key) for key in kernel.arrays]
        if len(cache) >= _MAX_ARRAY_LIST_COUNT:
            cache.clear()
        entry = cache[kernel.arrays] = _get_address(array := np.array(words, np.uint64)), array
    return entry


class _Pass(NamedTuple):
    """The tiles that some runs scan together."""

    snapshot: Snapshot
    partition: Partition
    morsel: Morsel
    # The most steps of the runs' heavy kernels if the morsel is padded, or else 0.
    padded_row_limit: int


def _get_blocks(tile_set: TileSet, key: _Pass) -> _Blocks:
    cache, number = _get_caches(key.snapshot).block_lists, key.partition.number
    if blocks := cache.find_value(key[1:]):
        return blocks
    # This also checks that the tiles exist.
    ranges = list_blocks(tile_set, key.partition, key.morsel, BLOCK_STEP_COUNT)
    if not key.padded_row_limit:
        # Without tiles the kernels are still called, so that a first patient does not add that.
        table = np.array([(*item, 0) for item in ranges or [(0, 0)]], np.int64)
        return cache.store_value(key[1:], _Blocks(table))
    heights, first = tile_set.get_heavy_heights(number), ranges[0][0]
    capacity, tiles = extend_heavy_tiles(heights, key.padded_row_limit)
    table = np.array([(first + x, first + x + 1, count) for x, count in tiles], np.int64)
    return cache.store_value(key[1:], _Blocks(table, capacity))


# Each call of scan_blocks, with its run and with an array that it refers to.
_Calls = Sequence[tuple[BoundRun, tuple[int, ...], object]]


def _describe_calls(runs: Sequence[BoundRun], tile_set: TileSet, region: str) -> _Calls:
    calls = []
    for run in runs:
        statistic, index = run.statistic, int(region == "heavy")
        kernel = statistic.kernels[index]
        address, array = _get_array_list(statistic.snapshot, tile_set, kernel)
        pointers = statistic.addresses[index], address, *run.locate_buffers(index)
        calls.append((run, (*pointers, get_scratch_address(kernel), 0), array))
    return calls


def _call_driver(
    runs: Sequence[BoundRun], calls: _Calls, blocks: NDArray[np.int64], end_time: float
) -> tuple[int, list[int]]:
    """Return how many blocks were scanned until end_time, and the nanoseconds of each call."""
    table = np.array([fields for _, fields, _ in calls], np.int64)
    arguments = _get_address(table), len(table), _get_address(blocks), len(blocks)
    count = runs[0].statistic.scan_blocks(*arguments, int(min(end_time * 1e9, 2**62)))
    return count, table[:, -1].tolist()


def _scan_morsel(runs: Sequence[BoundRun], tile_set: TileSet, key: _Pass) -> None:
    """Add a morsel to runs.

    The driver returns to Python only when a run may have reached a limit, within one block of it.
    """
    cpu_time = time.thread_time()
    blocks = _get_blocks(tile_set, key).table
    while len(blocks) and (runs := [run for run in runs if not run.meter.is_exhausted()]):
        calls, now = _describe_calls(runs, tile_set, key.morsel.region), time.monotonic()
        end_time = now + min(run.meter.get_remaining_seconds(now) for run in runs)
        count, durations = _call_driver(runs, calls, blocks, end_time)
        cpu_time = _divide_cpu_time([run for run, _, _ in calls], durations, cpu_time)
        blocks = blocks[count:]


def _scan_padded_morsel(runs: Sequence[BoundRun], tile_set: TileSet, key: _Pass) -> None:
    """Like _scan_morsel, but each run takes the time of the capacity, or else all that it has left.

    So neither a run's CPU time nor the time of its interrupt shows the real time of heavy tiles.
    """
    cpu_time, end_time, durations = time.thread_time(), time.monotonic(), list[float]()
    blocks, capacity = _get_blocks(tile_set, key)
    for run in runs:
        seconds = run.statistic.count_heavy_seconds(capacity)
        durations.append(min(seconds, run.meter.get_remaining_seconds(end_time)))
        run.meter.is_interrupted |= durations[-1] < seconds
        run.meter.cpu_seconds += durations[-1]
        end_time += durations[-1]
    scanned = [run for run in runs if not run.meter.is_interrupted]
    calls = _describe_calls(scanned, tile_set, "heavy")
    end_cpu_time = time.thread_time() + sum(durations) + HEAVY_OVERHEAD_SECONDS
    if calls:
        _call_driver(runs, calls, blocks, math.inf)
    while time.thread_time() < end_cpu_time:
        pass
    _divide_cpu_time(runs, [1] * len(runs), cpu_time + sum(durations))


def _divide_cpu_time(runs: Sequence[BoundRun], weights: Sequence[float], cpu_time: float) -> float:
    """Add this thread's time since cpu_time to runs, in proportion to weights. Return the time.

    The driver's weights are elapsed times, since the clock of CPU time takes a system call.
    """
    end_time = time.thread_time()
    factor = (end_time - cpu_time) / (sum(weights) or 1)
    for run, weight in zip(runs, weights, strict=True):
        run.meter.cpu_seconds += factor * weight
    return end_time


def _scan_pairs(pairs: Iterable[tuple[BoundRun, Morsel]], pads_heavy_tiles: bool) -> None:
    groups: dict[_Pass, list[BoundRun]] = {}
    for run, morsel in pairs:
        statistic, partition = run.statistic, run.get_partition(morsel.segment_index)
        if morsel.region == "heavy" and len(statistic.kernels) == 1:
            continue
        is_padded = pads_heavy_tiles and morsel.region == "heavy" and statistic.pads_heavy_tiles
        row_limit = is_padded * statistic.kernels[-1].max_step_count
        groups.setdefault(_Pass(statistic.snapshot, partition, morsel, row_limit), []).append(run)
    sizes = (run.statistic.scratch_bytes for runs in groups.values() for run in runs)
    reserve_scratch(max(sizes, default=mmap.PAGESIZE))
    for key, runs in groups.items():
        if remaining := [run for run in runs if not run.meter.is_exhausted()]:
            tile_set = key.snapshot.get_tile_set(key.morsel.segment_index, key.partition.layout)
            # Only the host of a pool has heights.
            if key.morsel.region == "light" or len(_get_array(tile_set, HEIGHTS_NAME)):
                scan = _scan_padded_morsel if key.padded_row_limit else _scan_morsel
                scan(remaining, tile_set, key)


def scan_morsels(
    runs: Sequence[BoundRun], morsels: Iterable[Morsel], pads_heavy_tiles: bool = False
) -> None:
    """Add morsels to runs.

    With pads_heavy_tiles, a heavy morsel takes the counted CPU time of its capacity.
    """
    _scan_pairs(((run, morsel) for morsel in morsels for run in runs), pads_heavy_tiles)


def scan_batches(batches: Sequence[BoundBatch], pads_heavy_tiles: bool = False) -> None:
    """Add the morsels of each batch to its runs, as scan_morsels does."""
    pairs = ((run, y) for x in batches for y in x.morsels for run in x.runs.values())
    _scan_pairs(pairs, pads_heavy_tiles)
