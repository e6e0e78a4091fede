"""Emits the LLVM IR of a plan: a kernel for light tiles, and one for heavy ones."""

from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.control import (
    ZERO,
    Counter,
    Scalar,
    compute_address,
    load_scalar,
    loop_over,
    loop_until_exit,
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
from riverbend.storage.tiles.heavy_region import HeavyCapacity, admits_heavy_patients
from riverbend.storage.tiles.tile_set import LANE_COUNT, LIGHT_ROW_LIMIT

# A kernel with all lanes needs at most this much scratch memory. Otherwise it has one lane.
MAX_VECTOR_SCRATCH_BYTES = 128 << 20
# The slowest core that the counted cycles have to hold for.
CYCLE_SECONDS = 1 / 2.5e9
# The tiles of a class differ in height by at most this share; see storage/tiles/arrangement.py.
_CLASS_WIDTH = 1 / 8
# A run waits for about this many times what one patient adds to its scan.
MARGIN_FACTOR = 250
# The heavy tiles of a typical run.
NOMINAL_CAPACITY = HeavyCapacity(10_000, 20)
# Beyond this delay of a typical run, a kernel has one lane if that shortens it.
_MAX_UNCOMPARED_SECONDS = 1.0
# The most cycles of a lane without a patient, beside those that its kernel counts for a patient.
_EMPTY_LANE_CYCLES = 1000
# A call with the first misses of its arrays, and an instruction that comes from main memory. The
# instructions of a flush, which each call ends with, are among the latter.
_CALL_CYCLES, _COLD_INSTRUCTION_CYCLES = 2500, 8
# Linux's number. A client emits IR on other systems too.
_CLOCK_MONOTONIC = 1
# What one heavy patient's rows add to the code after the spin, by evicting its cache lines.
_EVICTION_CYCLES = 7500
DRIVER_NAME = "scan_blocks"
_POINTERS = ("arrays", "arguments", "totals", "scratch")
_INTEGERS = ("first_tile", "end_tile", "min_step_count")
_CALL_FIELD_COUNT = len(_POINTERS) + 2
_MODULE_SUFFIX = """
attributes #0 = { nounwind "prefer-vector-width"="512" "min-legal-vector-width"="512" }
!0 = distinct !{!0, !1}
!1 = !{!"llvm.loop.unroll.disable"}
"""


class Kernel(NamedTuple):
    """A function with the arguments _POINTERS and _INTEGERS, which adds a range of tiles.

    One with all lanes for heavy tiles skips no step, and extends each tile to min_step_count.
    """

    name: str
    lane_count: int
    max_step_count: int
    # What each 8-byte entry of the first two arguments holds.
    arrays: tuple[Hashable, ...]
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
    read_cycles: float
    # The most cycles of a tile that need not fall with its height: outside its loops over steps,
    # and for kept pairs.
    constant_cycles: float
    instruction_count: int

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

    def count_heavy_seconds(self, capacity: HeavyCapacity) -> float:
        """Return the most time of the tiles that extend_heavy_tiles returns with capacity.

        Of the highest tile's rows, capacity counts all but those of one lane.
        """
        cycles = (capacity.tile_count + 2) * (self.constant_cycles + _CALL_CYCLES)
        cycles += _COLD_INSTRUCTION_CYCLES * self.instruction_count
        cycles -= self.read_cycles * (1 - 1 / LANE_COUNT)
        step_count = self.max_step_count + capacity.step_count
        return cycles * CYCLE_SECONDS + step_count * self.count_step_seconds()

    def count_heavy_patient_seconds(self) -> float:
        """Return the most that one patient adds to count_heavy_seconds and to the code after it."""
        seconds = self.count_tile_seconds() + (self.constant_cycles + _CALL_CYCLES) * CYCLE_SECONDS
        return seconds / LANE_COUNT + _EVICTION_CYCLES * CYCLE_SECONDS

    def count_patient_seconds(self) -> float:
        """Return the most time that one patient adds to the tiles of the kernel.

        With all lanes, that holds for light tiles, of which she changes two. One is at most as
        much higher as their class is wide, and its values may go from the cheapest to the
        costliest. The other is new at worst. The other patients' work on single lanes only moves.

        With one lane, each patient takes a time of her own in any tile. By shifting others between
        tiles, she can also add the reading of one tile.

        In both cases she can add a call for one more block, and be the only one to need some code.
        """
        cycles = self.fixed_cycles + self.variable_cycles + self.lane_cycles
        cycles += _CALL_CYCLES + _COLD_INSTRUCTION_CYCLES * self.instruction_count
        if self.lane_count == 1:
            return (cycles + self.read_cycles + LANE_COUNT * _EMPTY_LANE_CYCLES) * CYCLE_SECONDS
        return (cycles + _CLASS_WIDTH * self.fixed_cycles + self.variable_cycles) * CYCLE_SECONDS


class Program(NamedTuple):
    """The kernel for light tiles and, if the schema admits heavy patients, that for heavy ones.

    The heavy tiles are padded unless their kernel has one lane. Its time then counts toward that of
    one patient.
    """

    source: str
    kernels: Sequence[Kernel]


def _emit_kernel(
    plan: Plan, snapshot: Snapshot, function: Function, max_step_count: int, is_heavy: bool
) -> tuple[Kernel, str]:
    function.skips_steps = not is_heavy or function.lane_count == 1
    part_count = LANE_COUNT // function.lane_count
    first, end, min_step_count = (Scalar(f"%{name}") for name in _INTEGERS)
    with activate_function(function):
        count = Scalar(((end - first) * part_count).operand, is_fixed=True)
        with loop_over(count, 1) as index:
            tile, minimum = first + index // part_count, min_step_count if is_heavy else None
            reader = TileReader(snapshot, tile, max_step_count, minimum)
            reader.lane = index & part_count - 1 if part_count > 1 else ZERO
            compilers = [AggregationCompiler(x, reader, max_step_count) for x in plan.aggregations]
            for compiler in compilers:
                for tally in compiler.list_tallies():
                    tally.flush_queue((index + 1).equals(count))
    name = f"scan_{'heavy' if is_heavy else 'light'}_{function.lane_count}"
    parameters = [*(f"ptr noalias %{x}" for x in _POINTERS), *(f"i64 %{x}" for x in _INTEGERS)]
    header = f"define void @{name}({', '.join(parameters)}) #0"
    cycles = function.cycles_by_frequency.items()
    constant_cycles = sum(y for x, y in cycles if x < max_step_count / 4)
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
        function.read_cycles,
        constant_cycles + function.kept_pair_cycles,
        (body := function.render_body()).count("\n"),
    )
    return kernel, f"{header} {{\n{body}\nret void\n}}"


def _read_clock(buffer: str) -> Scalar:
    """Return the nanoseconds of the monotonic clock, which needs no system call."""
    arguments = ("i32", str(_CLOCK_MONOTONIC)), ("ptr", buffer)
    emit_effect(format_call("clock_gettime", "i32", *arguments), 0)
    return load_scalar(buffer) * 10**9 + load_scalar(compute_address(buffer, 1, 8))


def _emit_driver(declarations: dict[str, str]) -> str:
    """Return the function that gives each block of tiles to each of some calls in turn.

    A call is a kernel's address, its _POINTERS and the nanoseconds that it has taken. A block is
    its _INTEGERS. It returns the number of blocks, of which it takes at least one, and no more once
    the monotonic clock has reached %end_time.
    """
    function = Function("portable", 1, 0)
    function.declarations = declarations
    with activate_function(function):
        buffer = emit_effect("alloca [2 x i64]", 0)
        last_time = Counter(_read_clock(buffer))
        block_index = Counter()
        with loop_until_exit(0) as loop:
            block = block_index.read_count()
            is_in_time = (last_time.read_count() < Scalar("%end_time")) | block.equals(0)
            loop.exit_unless((block < Scalar("%block_count")) & is_in_time)
            block_index.write_count(block + 1)
            fields = (block * len(_INTEGERS) + x for x in range(len(_INTEGERS)))
            integers = [load_scalar(compute_address("%blocks", x, 8)) for x in fields]
            with loop_over(Scalar("%call_count"), 0) as call:
                indexes = (call * _CALL_FIELD_COUNT + x for x in range(_CALL_FIELD_COUNT))
                *pointers, duration = (compute_address("%calls", x, 8) for x in indexes)
                kernel, *arguments = (emit_effect(f"load ptr, ptr {x}", 0) for x in pointers)
                operands = [*map("ptr {}".format, arguments)]
                operands += (f"i64 {item}" for item in integers)
                append_line(f"call void {kernel}({', '.join(operands)})")
                now = _read_clock(buffer)
                store_scalar(load_scalar(duration) + now - last_time.read_count(), duration)
                last_time.write_count(now)
        append_line(f"ret i64 {block_index.read_count()}")
    parameters = "ptr %calls, i64 %call_count, ptr %blocks, i64 %block_count, i64 %end_time"
    return f"define i64 @{DRIVER_NAME}({parameters}) #0 {{\n{function.render_body()}\n}}"


def count_scan_seconds(kernels: Sequence[Kernel]) -> float:
    """Return the most time that one patient adds to one run's padded scan with kernels."""
    light, *others = kernels
    durations = (
        x.count_heavy_patient_seconds() if x.lane_count > 1 else x.count_patient_seconds()
        for x in others
    )
    return max([light.count_patient_seconds(), *durations])


def estimate_delay(kernels: Sequence[Kernel]) -> float:
    """Return how long a typical run waits for its margin and its heavy tiles."""
    padded = (kernel for kernel in kernels[1:] if kernel.lane_count > 1)
    heavy_seconds = sum(kernel.count_heavy_seconds(NOMINAL_CAPACITY) for kernel in padded)
    return MARGIN_FACTOR * count_scan_seconds(kernels) + heavy_seconds


def _choose_kernels(emit_kernel: Callable[[bool, int], Kernel | None], count: int) -> list[Kernel]:
    """emit_kernel takes is_heavy and a lane count. It fails if that needs too much memory."""

    def emit_single(is_heavy: bool) -> Kernel:
        if kernel := emit_kernel(is_heavy, 1):
            return kernel
        raise UnsupportedPlanError(f"one patient may need over {MAX_PATIENT_BYTES} bytes")

    kinds = [False, True][:count]
    kernels = [emit_kernel(is_heavy, LANE_COUNT) or emit_single(is_heavy) for is_heavy in kinds]
    for is_heavy in reversed(kinds):
        delay = estimate_delay(kernels)
        # Most rows are light, and one lane usually scans them several times slower.
        max_delay = _MAX_UNCOMPARED_SECONDS * (1 if is_heavy else 3)
        is_compared = delay > max_delay and kernels[is_heavy].lane_count > 1
        if is_compared and (single := emit_kernel(is_heavy, 1)):
            others = [single if index == is_heavy else x for index, x in enumerate(kernels)]
            kernels = others if estimate_delay(others) < delay else kernels
    return kernels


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
    tables = snapshot.schema.list_tables()
    scans = list_scans(*(item.input for item in plan.aggregations))
    row_limit = max(tables[scan.table_index].get_patient_row_limit() for scan in scans)
    sources, declarations = dict[str, str](), dict[str, str]()

    def emit_kernel(is_heavy: bool, lane_count: int) -> Kernel | None:
        step_count = row_limit if is_heavy else min(row_limit, LIGHT_ROW_LIMIT)
        max_bytes = MAX_VECTOR_SCRATCH_BYTES if lane_count > 1 else MAX_PATIENT_BYTES
        function = Function(instruction_set, lane_count, max_bytes)
        function.declarations = declarations
        try:
            kernel, source = _emit_kernel(plan, snapshot, function, step_count, is_heavy)
        except ScratchLimitError:
            return None
        sources[kernel.name] = source
        return kernel

    with declare_plan(plan, domains):
        kernels = _choose_kernels(emit_kernel, 1 + admits_heavy_patients(snapshot.schema))
    parts = [*(sources[kernel.name] for kernel in kernels), _emit_driver(declarations)]
    return Program("\n".join([*parts, *declarations.values(), _MODULE_SUFFIX]), kernels)
