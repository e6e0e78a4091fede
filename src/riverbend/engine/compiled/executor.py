"""Binds runs to compiled kernels, and scans tiles with them. Several runs share one pass."""

import ctypes
import functools
import itertools
import mmap
import threading
import weakref
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from fractions import Fraction
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.indexes import Partition, derive_partition
from riverbend.engine.compiled.ir.derived import Resolver
from riverbend.engine.compiled.ir.function import InstructionSet
from riverbend.engine.compiled.object_files import (
    DEFAULT_TIMEOUT_SECONDS,
    compile_in_child,
    load_object_code,
)
from riverbend.engine.compiled.operators.scans import NullCode, StepCount
from riverbend.engine.compiled.program import CYCLE_SECONDS, Kernel, Program, emit_program
from riverbend.engine.compiled.toolchain import LoadedCode, list_instruction_sets
from riverbend.model.statistic import ParameterDomain
from riverbend.query.plan import Plan
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.format import SnapshotError, get_bit_width
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.tiles.tile_set import (
    LANE_COUNT,
    LIGHT_ROW_LIMIT,
    SEEDS_NAME,
    TileSet,
    get_offsets_name,
)

# Runs that share a pass take turns on blocks of this many steps, which stay in the cache. A lone
# run returns to Python after longer blocks, so that signal handlers run.
SHARED_BLOCK_STEP_COUNT, _LONE_BLOCK_STEP_COUNT = 2048, 32768
# It keeps the GIL, which is cheaper than releasing it for one block.
_KernelType = ctypes.PYFUNCTYPE(None, *[ctypes.c_int64] * 7)
_resolvers = weakref.WeakKeyDictionary[Snapshot, Resolver]()
_thread_state = threading.local()


class Morsel(NamedTuple):
    """The light or the heavy tiles of a segment, from one share of their steps to another."""

    segment_index: int
    region: Literal["light", "heavy"]
    start: Fraction = Fraction(0)
    end: Fraction = Fraction(1)


def list_morsels(segment_indexes: Iterable[int]) -> list[Morsel]:
    """Return morsels that cover some segments."""
    return [Morsel(index, region) for index in segment_indexes for region in ("light", "heavy")]


def _get_address(array: NDArray[Any]) -> int:
    return int(array.__array_interface__["data"][0])


def get_scratch_address(kernel: Kernel) -> int:
    """Return scratch memory for kernel. Its pages are resident only once a scan has used them."""
    scratch = getattr(_thread_state, "scratch", None)
    if scratch is None or len(scratch) < kernel.scratch_bytes:
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        mapping = mmap.mmap(-1, max(kernel.scratch_bytes, mmap.PAGESIZE), flags)
        scratch = _thread_state.scratch = np.frombuffer(mapping, np.uint8)
    return _get_address(scratch)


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
        self.functions = [_KernelType(self._code.get_address(x.name)) for x in self.kernels]
        self.partition, self.layouts = derive_partition(plan, snapshot.schema)
        self.scratch_bytes = max(kernel.scratch_bytes for kernel in self.kernels)

    @property
    def patient_seconds(self) -> float:
        """The most time that one light patient adds to the scan of one run."""
        return max(kernel.count_patient_seconds() for kernel in self.list_kernels("light"))

    @property
    def heavy_step_seconds(self) -> float:
        """The most time of a heavy tile, for each step that its highest table has."""
        kernel = self.kernels[-1]
        cycles = (kernel.fixed_cycles + kernel.variable_cycles) * LANE_COUNT / kernel.lane_count
        return cycles * CYCLE_SECONDS / kernel.max_step_count

    def list_kernels(self, region: str) -> Sequence[Kernel]:
        """Return the kernels that share the tiles of a region."""
        if region == "heavy":
            return self.kernels[-1:]
        return self.kernels[: 1 + (self.kernels[0].max_step_count < LIGHT_ROW_LIMIT)]

    def execute(self, parameters: Parameters) -> NDArray[np.int64]:
        """Return the exact components over all patients."""
        return self.execute_batch([parameters], range(len(self.snapshot.segments)))[0]

    def execute_batch(
        self, batch: Sequence[Parameters], segment_indexes: Iterable[int]
    ) -> list[NDArray[np.int64]]:
        """Return the exact components of each of batch over some segments, in one pass."""
        keys = [tuple(sorted(parameters.items())) for parameters in batch]
        runs = {key: BoundRun(self, dict(key)) for key in dict.fromkeys(keys)}
        scan_morsels(list(runs.values()), list_morsels(segment_indexes))
        values = {key: run.read_values() for key, run in runs.items()}
        return [values[key] for key in keys]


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
        self._totals = [allocate_totals(kernel.total_count) for kernel in statistic.kernels]

    def read_values(self) -> NDArray[np.int64]:
        """Return the exact components so far."""
        first, *others = map(Kernel.read_values, self.statistic.kernels, self._totals)
        return sum(others, first)

    def prepare_calls(self, tile_set: TileSet, region: str) -> list[Callable[[int, int], None]]:
        """Return functions that add a range of the tiles in region. They must not be kept."""
        statistic, calls, min_step_count = self.statistic, [], 0
        for kernel in statistic.list_kernels(region):
            index = statistic.kernels.index(kernel)
            arrays = [
                _describe_array(statistic.snapshot, tile_set, kernel, x) for x in kernel.arrays
            ]
            buffers = np.array(arrays, np.uint64), self._arguments[index], self._totals[index]
            addresses = *map(_get_address, buffers), get_scratch_address(kernel)
            call = functools.partial(statistic.functions[index], *addresses, min_step_count)
            # The call holds the memory that it reads.
            call.__dict__["buffers"] = buffers, getattr(_thread_state, "scratch", None)
            calls.append(call)
            min_step_count = kernel.max_step_count + 1
        return calls  # type: ignore[return-value]


def _encode_argument(value: Any) -> int:
    return _get_address(value) if isinstance(value, np.ndarray) else int(value) % 2**64


def _get_array(tile_set: TileSet, name: str) -> NDArray[Any]:
    if name not in tile_set.arrays:
        raise SnapshotError(f"the tiled array {name} is not in memory")
    return tile_set.arrays[name]


def _describe_array(snapshot: Snapshot, tile_set: TileSet, kernel: Kernel, key: Hashable) -> int:
    if isinstance(key, NullCode):
        return snapshot.get_table(key.table).columns[key.column].value_count
    if not isinstance(key, StepCount):
        return _get_address(_get_array(tile_set, str(key)))
    columns, step_counts = snapshot.get_table(key.table).columns, []
    for name in kernel.arrays:
        if (
            isinstance(name, str)
            and name.startswith(f"{key.table}/")
            and name != get_offsets_name(key.table)
        ):
            column = columns.get(name.partition("/")[2])
            bit_width = get_bit_width(column.value_count) if column else 1
            step_counts.append(_get_array(tile_set, name).nbytes * 8 // (LANE_COUNT * bit_width))
    return min(step_counts, default=0)


def _list_block_bounds(
    tile_set: TileSet, partition: Partition, morsel: Morsel, step_count: int
) -> list[int]:
    """Return the first tile of each block of the morsel, and then the end of the last."""
    tiles: range = getattr(tile_set.locate_partition(partition.number), morsel.region)
    names = [get_offsets_name(table) for table, _ in partition.layout.tables]
    offsets = [tile_set.arrays[name] for name in names if name in tile_set.arrays]
    tile_count = min(
        len(_get_array(tile_set, SEEDS_NAME)) // LANE_COUNT, *(len(x) - 1 for x in offsets)
    )
    if not 0 <= tiles.start <= tiles.stop <= tile_count:
        raise SnapshotError("a partition has tiles that its arrays lack")
    # Adding the tile's index gives a tile without steps a share too.
    ends = np.arange(len(tiles) + 1) + sum(
        x[tiles.start : tiles.stop + 1] - x[tiles.start] for x in offsets
    )
    first, end = (int(int(ends[-1]) * share) for share in (morsel.start, morsel.end))
    bounds = np.searchsorted(ends, np.append(np.arange(first, end, step_count), end))
    return list(dict.fromkeys((bounds + tiles.start).tolist()))


def scan_morsels(runs: Sequence[BoundRun], morsels: Iterable[Morsel]) -> None:
    """Add morsels to runs of any statistics on one snapshot. Those of a partition share a pass."""
    groups: dict[Partition, list[BoundRun]] = {}
    for run in runs:
        groups.setdefault(run.partition, []).append(run)
    for morsel, (partition, group) in itertools.product(morsels, groups.items()):
        tile_set = group[0].statistic.snapshot.get_tile_set(morsel.segment_index, partition.layout)
        step_count = SHARED_BLOCK_STEP_COUNT if group[1:] else _LONE_BLOCK_STEP_COUNT
        bounds = _list_block_bounds(tile_set, partition, morsel, step_count)
        calls = [call for run in group for call in run.prepare_calls(tile_set, morsel.region)]
        for first, end in itertools.pairwise(bounds):
            for call in calls:
                call(first, end)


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
