"""Compiles and loads the kernels of a plan. passes.py executes them."""

import ctypes
import math
import mmap
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.indexes import derive_partition
from riverbend.engine.compiled.ir.derived import list_calls
from riverbend.engine.compiled.ir.function import InstructionSet
from riverbend.engine.compiled.object_files import (
    DEFAULT_TIMEOUT_SECONDS,
    compile_in_child,
    load_object_code,
)
from riverbend.engine.compiled.operators.scans import StoredArray
from riverbend.engine.compiled.passes import BoundBatch, scan_batches
from riverbend.engine.compiled.program import DRIVER_NAME, Kernel, Program, emit_program
from riverbend.engine.compiled.toolchain import LoadedCode, list_instruction_sets
from riverbend.model.statistic import ParameterDomain
from riverbend.query.limits import MAX_OWN_TEXT_COUNT
from riverbend.query.plan import Plan
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.tiles.tile_set import LIGHT_ROW_LIMIT, HeavyCapacity

_DriverType = ctypes.CFUNCTYPE(None, *[ctypes.c_int64] * 4)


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
        arguments = (item for kernel in self.kernels for item in kernel.arguments)
        self.inputs = tuple(dict.fromkeys([self.partition, *arguments]))
        self.scratch_bytes = max(mmap.PAGESIZE, *(kernel.scratch_bytes for kernel in self.kernels))
        self._light_count = sum(x.max_step_count <= LIGHT_ROW_LIMIT for x in self.kernels)
        # The most time for each step of a HeavyCapacity. Sorts cost most in the highest tiles, and
        # the work for each patient in the lowest, which are like light ones.
        step_seconds = [kernel.count_step_seconds() for kernel in self.kernels]
        self.heavy_step_seconds = max(step_seconds[: self._light_count + 1]), max(step_seconds)

    def count_scan_seconds(self, splits_segments: bool = True) -> float:
        """Return the most time that one patient adds to one run's scan of any light morsels."""
        kernels = (self.kernels[index] for index in self.list_kernel_indexes("light"))
        return max(kernel.count_patient_seconds(splits_segments) for kernel in kernels)

    def count_heavy_seconds(self, capacity: HeavyCapacity) -> float:
        """Return the most time of one run's scan of heavy tiles that fit capacity."""
        step_seconds, pooled_step_seconds = self.heavy_step_seconds
        return capacity.step_count * step_seconds + capacity.pooled_step_count * pooled_step_seconds

    def count_binding_seconds(self) -> float:
        """Return the most time that one patient's own texts add to the binding of one run."""
        calls = list_calls(item for kernel in self.kernels for item in kernel.arguments)
        durations = [call.text_seconds for call in calls]
        # The plan's own estimate includes the time of the functions that DuckDB evaluates.
        seconds = self.plan.patient_seconds * (math.inf in durations)
        return seconds + MAX_OWN_TEXT_COUNT * sum(filter(math.isfinite, durations))

    def list_kernel_indexes(self, region: str) -> range:
        """Return the indexes of the kernels that share the tiles of a region."""
        if region == "heavy":
            return range(min(self._light_count, len(self.kernels) - 1), len(self.kernels))
        return range(self._light_count)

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
        bound = BoundBatch(self, batch, part_index, part_count)
        scan_batches([bound], pads_heavy_tiles)
        return bound.read_values()


def _list_read_columns(kernels: Sequence[Kernel]) -> dict[str, set[str]]:
    columns: dict[str, set[str]] = {}
    for key in (key for kernel in kernels for key in kernel.arrays):
        if isinstance(key, StoredArray):
            columns.setdefault(key.table, set()).update([key.column] if key.column else [])
    return columns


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
