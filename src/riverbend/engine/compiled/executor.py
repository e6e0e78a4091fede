"""Binds runs to compiled kernels, and scans tiles with them. Several runs share one pass."""

import ctypes
import functools
import itertools
import math
import mmap
import threading
import time
import weakref
from collections.abc import Hashable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.indexes import Partition, derive_partition
from riverbend.engine.compiled.ir.derived import Resolver, list_calls
from riverbend.engine.compiled.ir.function import InstructionSet
from riverbend.engine.compiled.morsels import Morsel, list_blocks, list_morsels
from riverbend.engine.compiled.object_files import (
    DEFAULT_TIMEOUT_SECONDS,
    compile_in_child,
    load_object_code,
)
from riverbend.engine.compiled.operators.scans import NullCode, StepCount, StoredArray
from riverbend.engine.compiled.program import (
    DRIVER_NAME,
    MAX_VECTOR_SCRATCH_BYTES,
    Kernel,
    Program,
    emit_program,
)
from riverbend.engine.compiled.toolchain import LoadedCode, list_instruction_sets
from riverbend.model.statistic import ParameterDomain
from riverbend.query.limits import MAX_OWN_TEXT_COUNT
from riverbend.query.plan import Plan
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.tiles.tile_set import (
    LIGHT_ROW_LIMIT,
    SEEDS_NAME,
    TileSet,
)

# Runs that share a pass take turns on blocks of this many steps, which stay in the cache.
SHARED_BLOCK_STEP_COUNT = 512
# Native code returns to Python after this many steps of one run, so that signal handlers run.
_CALL_STEP_COUNT = 1 << 16
# The most time that Python takes for a heavy morsel.
HEAVY_OVERHEAD_SECONDS = 1e-4
_DriverType = ctypes.CFUNCTYPE(None, *[ctypes.c_int64] * 4)
_resolvers = weakref.WeakKeyDictionary[Snapshot, Resolver]()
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


def get_scratch_address(kernel: Kernel) -> int:
    """Return the scratch memory that reserve_scratch has reserved for kernel."""
    assert len(_thread_state.scratch) >= kernel.scratch_bytes
    return _get_address(_thread_state.scratch)


def allocate_totals(count: int) -> NDArray[np.int64]:
    """Return count zeros that start at a cache line."""
    array = np.zeros(count + 8, np.int64)
    return array[-_get_address(array) % 64 // 8 :][:count]


def _get_resolver(snapshot: Snapshot) -> Resolver:
    if snapshot not in _resolvers:
        tables = (snapshot.get_table(table.table) for table in snapshot.schema.list_tables())
        columns = ((x.schema.table, column) for x in tables for column in x.columns.values())
        _resolvers[snapshot] = Resolver({(name, x.name): x.dictionary for name, x in columns})
    return _resolvers[snapshot]


class CompiledStatistic:
    """A plan's loaded kernels, for any parameters on one snapshot."""

    def __init__(
        self, plan: Plan, snapshot: Snapshot, program: Program, object_code: bytes
    ) -> None:
        self.plan, self.snapshot, self.kernels = plan, snapshot, program.kernels
        self._code = LoadedCode(object_code)
        self.addresses = [self._code.get_address(kernel.name) for kernel in self.kernels]
        self.scan_blocks = _DriverType(self._code.get_address(DRIVER_NAME))
        # The columns that the kernels read, by table, and the layouts in which a run may read them.
        self.columns = _list_read_columns(self.kernels)
        self.partition, self.layouts = derive_partition(plan, snapshot.schema)
        self.scratch_bytes = max(mmap.PAGESIZE, *(kernel.scratch_bytes for kernel in self.kernels))
        # The most time of a heavy tile, for each step of its highest table. Sorts cost most in the
        # highest tiles, and the work for each patient in the lowest, which are like light ones.
        self.heavy_step_seconds = max(
            x.count_tile_seconds() / x.max_step_count for x in self.kernels
        )

    def count_scan_seconds(self, splits_segments: bool = True) -> float:
        """Return the most time that one patient adds to one run's scan of any light morsels."""
        return max(x.count_patient_seconds(splits_segments) for x in self.list_kernels("light"))

    def count_binding_seconds(self) -> float:
        """Return the most time that one patient's own texts add to the binding of one run."""
        calls = list_calls(item for kernel in self.kernels for item in kernel.arguments)
        durations = [call.text_seconds for call in calls]
        # The plan's own estimate includes the time of the functions that DuckDB evaluates.
        seconds = self.plan.patient_seconds * (math.inf in durations)
        return seconds + MAX_OWN_TEXT_COUNT * sum(filter(math.isfinite, durations))

    def list_kernels(self, region: str) -> Sequence[Kernel]:
        """Return the kernels that share the tiles of a region."""
        if region == "heavy":
            return self.kernels[-1:]
        return self.kernels[: 1 + (self.kernels[0].max_step_count < LIGHT_ROW_LIMIT)]

    def execute(self, parameters: Parameters) -> NDArray[np.int64]:
        """Return the exact components over all patients."""
        return self.execute_batch([parameters])[0]

    def execute_batch(
        self,
        batch: Sequence[Parameters],
        part_index: int = 0,
        part_count: int = 1,
        pads_heavy_tiles: bool = False,
    ) -> list[NDArray[np.int64]]:
        """Return the exact components of each of batch over one part, in one pass.

        The parts add up, but they are not those of the interpreter.
        """
        keys = [tuple(sorted(parameters.items())) for parameters in batch]
        runs = {key: BoundRun(self, dict(key)) for key in dict.fromkeys(keys)}
        morsels = list_morsels(len(self.snapshot.segments), part_index, part_count)
        scan_morsels(list(runs.values()), morsels, pads_heavy_tiles)
        values = {key: run.read_values() for key, run in runs.items()}
        return [values[key] for key in keys]


def _list_read_columns(kernels: Sequence[Kernel]) -> dict[str, set[str]]:
    columns: dict[str, set[str]] = {}
    for key in (key for kernel in kernels for key in kernel.arrays):
        if isinstance(key, StoredArray):
            columns.setdefault(key.table, set()).update([key.column] if key.column else [])
    return columns


class BoundRun:
    """One run's arguments, and its totals over the morsels that have been scanned."""

    def __init__(self, statistic: CompiledStatistic, parameters: Parameters) -> None:
        resolve = functools.partial(
            _get_resolver(statistic.snapshot).resolve_input, parameters=parameters
        )
        self.statistic, self.partition = statistic, resolve(statistic.partition)
        # The kernels read these tables, which a cache may drop.
        self._inputs = [list(map(resolve, kernel.arguments)) for kernel in statistic.kernels]
        self._arguments = [
            np.array(list(map(_encode_argument, x)), np.uint64) for x in self._inputs
        ]
        self._array_lists: list[NDArray[np.uint64]] = []
        self._totals = [allocate_totals(kernel.total_count) for kernel in statistic.kernels]

    def read_values(self) -> NDArray[np.int64]:
        """Return the exact components so far."""
        first, *others = map(Kernel.read_values, self.statistic.kernels, self._totals)
        return sum(others, first)

    def prepare_calls(self, tile_set: TileSet, region: str) -> list[tuple[int, ...]]:
        """Return the calls of scan_blocks for a region. They are valid until the next such call."""
        statistic, calls, min_step_count = self.statistic, list[tuple[int, ...]](), 0
        self._array_lists = []
        for kernel in statistic.list_kernels(region):
            index = statistic.kernels.index(kernel)
            arrays = [
                _describe_array(statistic.snapshot, tile_set, kernel, x) for x in kernel.arrays
            ]
            self._array_lists.append(np.array(arrays, np.uint64))
            buffers = self._array_lists[-1], self._arguments[index], self._totals[index]
            addresses = *map(_get_address, buffers), get_scratch_address(kernel)
            calls.append((statistic.addresses[index], *addresses, min_step_count))
            min_step_count = kernel.max_step_count + 1
        return calls


def _encode_argument(value: Any) -> int:
    return _get_address(value) if isinstance(value, np.ndarray) else int(value) % 2**64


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
    return _get_address(
        _get_array(tile_set, key.name if isinstance(key, StoredArray) else str(key))
    )


def scan_morsels(
    runs: Sequence[BoundRun], morsels: Iterable[Morsel], pads_heavy_tiles: bool = False
) -> None:
    """Add morsels to runs of any statistics on one snapshot. Those of a partition share a pass.

    With pads_heavy_tiles, a heavy morsel takes the CPU time of its public capacity.
    """
    reserve_scratch(max(run.statistic.scratch_bytes for run in runs))
    groups: dict[Partition, list[BoundRun]] = {}
    for run in runs:
        groups.setdefault(run.partition, []).append(run)
    for morsel, (partition, group) in itertools.product(morsels, groups.items()):
        tile_set = group[0].statistic.snapshot.get_tile_set(morsel.segment_index, partition.layout)
        _get_array(tile_set, SEEDS_NAME)
        calls = [call for run in group for call in run.prepare_calls(tile_set, morsel.region)]
        end_time = 0.0
        if pads_heavy_tiles and morsel.region == "heavy":
            step_seconds = sum(run.statistic.heavy_step_seconds for run in group)
            end_time = time.thread_time() + tile_set.get_heavy_capacity() * step_seconds
            end_time += HEAVY_OVERHEAD_SECONDS
        step_count = SHARED_BLOCK_STEP_COUNT if group[1:] else _CALL_STEP_COUNT
        blocks = np.array(list_blocks(tile_set, partition, morsel, step_count), np.int64)
        count, table = (
            max(_CALL_STEP_COUNT // step_count // len(group), 1),
            np.array(calls, np.int64),
        )
        for piece in (blocks[first:][:count] for first in range(0, len(blocks), count)):
            group[0].statistic.scan_blocks(
                _get_address(table), len(table), _get_address(piece), len(piece)
            )
        while end_time and time.thread_time() < end_time:
            pass


def compile_plan(
    plan: Plan,
    domains: Mapping[str, ParameterDomain],
    snapshot: Snapshot,
    directory: Path | None = None,
    instruction_set: InstructionSet | None = None,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
) -> CompiledStatistic:
    """Compile plan in a child process, or load it from directory. It reads no row and no text.

    Raises UnsupportedPlanError or CompilerError. The default is the fastest instruction set.
    """
    instruction_set = instruction_set or list_instruction_sets()[0]
    program = emit_program(plan, domains, snapshot, instruction_set)
    if directory:
        object_code = load_object_code(program.source, instruction_set, directory, timeout_seconds)
    else:
        object_code = compile_in_child(program.source, instruction_set, timeout_seconds)
    return CompiledStatistic(plan, snapshot, program, object_code)
