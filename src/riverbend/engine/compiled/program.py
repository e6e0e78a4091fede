"""Emits the LLVM IR of a plan: a kernel for light tiles, and one or two for heavy ones."""

import functools
import time
from collections.abc import Hashable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.control import (
    ZERO,
    Counter,
    Scalar,
    branch_if,
    compute_address,
    load_scalar,
    loop_over,
    store_scalar,
)
from riverbend.engine.compiled.ir.function import (
    Function,
    InstructionSet,
    ScratchLimitError,
    UnsupportedPlanError,
    activate_function,
    append_line,
    emit_effect,
    format_call,
)
from riverbend.engine.compiled.operators.aggregation import AggregationCompiler
from riverbend.engine.compiled.operators.scans import TileReader
from riverbend.engine.compiled.scalars.uniforms import declare_plan
from riverbend.model.relations import list_scans
from riverbend.model.statistic import ParameterDomain
from riverbend.query.limits import MAX_PATIENT_BYTES
from riverbend.query.plan import Plan
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.tiles.tile_set import HEAVY_ROW_LIMIT, LANE_COUNT, LIGHT_ROW_LIMIT

# A kernel with all lanes needs at most this much scratch memory. Otherwise it takes lower tiles,
# or one patient at a time.
MAX_VECTOR_SCRATCH_BYTES = 128 << 20
# The slowest core that the counted cycles have to hold for.
CYCLE_SECONDS = 1 / 2.5e9
# The tiles of a class differ in height by at most this share; see storage/tiles/arrangement.py.
_CLASS_WIDTH = 1 / 8
# Tiles up to HEAVY_ROW_LIMIT get their own kernel if the highest cost this much more per step.
_MIDDLE_KERNEL_RATIO = 1.5
DRIVER_NAME = "scan_blocks"
_POINTERS = ("arrays", "arguments", "totals", "scratch")
_INTEGERS = ("min_step_count", "first_tile", "end_tile")
_CALL_FIELD_COUNT = len(_POINTERS) + len(_INTEGERS)
_MODULE_SUFFIX = """
attributes #0 = { nounwind "prefer-vector-width"="512" "min-legal-vector-width"="512" }
!0 = distinct !{!0, !1}
!1 = !{!"llvm.loop.unroll.disable"}
"""


class Kernel(NamedTuple):
    """A function with the arguments _POINTERS and _INTEGERS, which adds a range of tiles.

    It skips a tile unless the most steps of a scanned table are min_step_count to max_step_count.
    """

    name: str
    lane_count: int
    max_step_count: int
    # What each 8-byte entry of the first two arguments holds.
    arrays: Sequence[Hashable]
    arguments: Sequence[Any]
    total_count: int
    scratch_bytes: int
    scratch_arrays: Sequence[tuple[int, int]]
    aggregations: Sequence[AggregationCompiler]
    # The most cycles for lane_count patients, in code that any rows execute and in other code.
    fixed_cycles: float
    variable_cycles: float
    # The most cycles that are spent on one lane separately.
    lane_cycles: float

    def read_values(self, totals: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the exact components, from the totals that the kernel has added to."""
        results = [item.read_values(totals) for item in self.aggregations]
        counts = np.array([count for _, counts in results for count in counts], np.int64)
        return np.concatenate([*(array for arrays, _ in results for array in arrays), counts])

    def count_tile_seconds(self) -> float:
        """Return the most time of one tile."""
        cycles = self.fixed_cycles + self.variable_cycles + self.lane_count * self.lane_cycles
        return cycles * LANE_COUNT / self.lane_count * CYCLE_SECONDS

    def count_step_seconds(self) -> float:
        """Return the most time of the highest tile, for each of its steps."""
        return self.count_tile_seconds() / self.max_step_count

    def count_patient_seconds(self) -> float:
        """Return the most time that one patient adds to a scan of the light tiles.

        She changes two tiles. One is at most as much higher as their class is wide, and its values
        may go from the cheapest to the costliest. The other is new at worst. Only her own lane's
        separate work is added, since the other patients at most change tiles.
        """
        changed_cycles = _CLASS_WIDTH * self.fixed_cycles + self.variable_cycles
        changed_seconds = changed_cycles * LANE_COUNT / self.lane_count * CYCLE_SECONDS
        other_seconds = (LANE_COUNT - 1) * self.lane_cycles * CYCLE_SECONDS
        return changed_seconds + self.count_tile_seconds() - other_seconds


class Program(NamedTuple):
    """The kernels in ascending order of max_step_count. The last takes any tile."""

    source: str
    kernels: Sequence[Kernel]


def _emit_kernel(
    plan: Plan, snapshot: Snapshot, function: Function, max_step_count: int
) -> tuple[Kernel, str]:
    scans = list_scans(*(item.input for item in plan.aggregations))
    part_count = LANE_COUNT // function.lane_count
    min_step_count, first, end = (Scalar(f"%{name}") for name in _INTEGERS)
    with activate_function(function):
        count = Scalar(((end - first) * part_count).operand, is_fixed=True)
        with loop_over(count, 1) as index:
            reader = TileReader(snapshot, first + index // part_count, max_step_count)
            reader.lane = index & part_count - 1 if part_count > 1 else ZERO
            heights = map(reader.count_steps, sorted({scan.table_index for scan in scans}))
            height = functools.reduce(
                lambda left, right: (left < right).choose(right, left), heights
            )
            is_taken = (height + 1 > min_step_count) & (height < max_step_count + 1)
            with branch_if(Scalar(is_taken.operand, is_fixed=True)):
                compilers = [
                    AggregationCompiler(x, reader, max_step_count) for x in plan.aggregations
                ]
            for compiler in compilers:
                for tally in compiler.list_tallies():
                    tally.flush_queue((index + 1).equals(count))
    name = f"scan_{function.lane_count}_{max_step_count}"
    parameters = [*(f"ptr noalias %{x}" for x in _POINTERS), *(f"i64 %{x}" for x in _INTEGERS)]
    header = f"define void @{name}({', '.join(parameters)}) #0"
    kernel = Kernel(
        name,
        function.lane_count,
        max_step_count,
        tuple(function.arrays),
        tuple(function.arguments),
        function.total_count,
        function.scratch_bytes,
        function.scratch_arrays,
        compilers,
        function.fixed_cycles,
        function.variable_cycles,
        function.lane_cycles,
    )
    return kernel, f"{header} {{\n{function.render_body()}\nret void\n}}"


def _read_clock(buffer: str) -> Scalar:
    """Return the nanoseconds of the monotonic clock, which needs no system call."""
    arguments = ("i32", str(time.CLOCK_MONOTONIC)), ("ptr", buffer)
    emit_effect(format_call("clock_gettime", "i32", *arguments), 0)
    return load_scalar(buffer) * 10**9 + load_scalar(compute_address(buffer, 1, 8))


def _emit_driver(declarations: dict[str, str]) -> str:
    """Return the function that gives each block of tiles to each of some calls in turn.

    A call is a kernel's address, all its arguments but the last two, which are a block, and the
    nanoseconds that it has taken.
    """
    function = Function("portable", 1, 0)
    function.declarations = declarations
    with activate_function(function):
        buffer = emit_effect("alloca [2 x i64]", 0)
        last_time = Counter(_read_clock(buffer))
        with loop_over(Scalar("%block_count"), 0) as block:
            tiles = [load_scalar(compute_address("%blocks", block * 2 + x, 8)) for x in (0, 1)]
            with loop_over(Scalar("%call_count"), 0) as call:
                indexes = (call * _CALL_FIELD_COUNT + x for x in range(_CALL_FIELD_COUNT))
                *pointers, minimum, duration = (compute_address("%calls", x, 8) for x in indexes)
                kernel, *arguments = (emit_effect(f"load ptr, ptr {x}", 0) for x in pointers)
                operands = [*map("ptr {}".format, arguments)]
                operands += (f"i64 {item}" for item in (load_scalar(minimum), *tiles))
                append_line(f"call void {kernel}({', '.join(operands)})")
                now = _read_clock(buffer)
                store_scalar(load_scalar(duration) + now - last_time.read_count(), duration)
                last_time.write_count(now)
    header = (
        f"define void @{DRIVER_NAME}(ptr %calls, i64 %call_count, ptr %blocks, i64 %block_count)"
    )
    return f"{header} #0 {{\n{function.render_body()}\nret void\n}}"


def emit_program(
    plan: Plan,
    domains: Mapping[str, ParameterDomain],
    snapshot: Snapshot,
    instruction_set: InstructionSet,
) -> Program:
    """Return the IR for any parameters within domains, or raise UnsupportedPlanError.

    Of snapshot, it reads only the schema, the importer's version, the widths of the codes, and
    the power of 2 above each dictionary's size.
    """
    if plan.duckdb_reason:
        raise UnsupportedPlanError("DuckDB executes the plan")
    tables = snapshot.schema.list_tables()
    scans = list_scans(*(item.input for item in plan.aggregations))
    row_limit = max(tables[scan.table_index].get_patient_row_limit() for scan in scans)
    kernels, sources, declarations = list[Kernel](), [], dict[str, str]()

    def add_kernel(*shapes: tuple[int, int]) -> None:
        """Add the first of shapes, each a lane count and a step count, that fits in memory."""
        for lane_count, step_count in shapes:
            max_bytes = MAX_VECTOR_SCRATCH_BYTES if lane_count > 1 else MAX_PATIENT_BYTES
            function = Function(instruction_set, lane_count, max_bytes)
            try:
                kernel, source = _emit_kernel(plan, snapshot, function, step_count)
            except ScratchLimitError:
                continue
            kernels.append(kernel)
            sources.append(source)
            declarations.update(function.declarations)
            return

    with declare_plan(plan, domains):
        light_limit = min(LIGHT_ROW_LIMIT, row_limit)
        add_kernel(*((LANE_COUNT, -(-light_limit // divisor)) for divisor in (1, 4, 16, 64)))
        if not kernels or kernels[0].max_step_count < light_limit:
            add_kernel((1, light_limit))
        if kernels and light_limit < row_limit:
            add_kernel((LANE_COUNT, row_limit), (1, row_limit))
        if not kernels or kernels[-1].max_step_count < row_limit:
            raise UnsupportedPlanError(f"one patient may need over {MAX_PATIENT_BYTES} bytes")
        if light_limit < HEAVY_ROW_LIMIT < row_limit:
            light_seconds, top_seconds = (kernel.count_step_seconds() for kernel in kernels[-2:])
            if top_seconds > _MIDDLE_KERNEL_RATIO * light_seconds:
                add_kernel((LANE_COUNT, HEAVY_ROW_LIMIT), (1, HEAVY_ROW_LIMIT))
    kernels.sort(key=lambda kernel: kernel.max_step_count)
    sources.append(_emit_driver(declarations))
    return Program("\n".join([*sources, *declarations.values(), _MODULE_SUFFIX]), kernels)
