"""Compiles a plan, and executes its runs alone. passes.py lets several statistics share a pass."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.function import InstructionSet
from riverbend.engine.compiled.loaded_program import LoadedProgram
from riverbend.engine.compiled.object_files import (
    DEFAULT_TIMEOUT_SECONDS,
    compile_in_child,
    load_object_code,
)
from riverbend.engine.compiled.passes import BoundBatch, scan_batches
from riverbend.engine.compiled.program import emit_program
from riverbend.engine.compiled.toolchain import list_instruction_sets
from riverbend.model.statistic import ParameterDomain
from riverbend.query.plan import Plan
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.snapshot import Snapshot


class CompiledStatistic(LoadedProgram):
    """A plan, for any parameters on one snapshot."""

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
        """Return the exact components of each of batch over one part, in one pass."""
        bound = BoundBatch(self, batch, part_index, part_count)
        scan_batches([bound], pads_heavy_tiles)
        return bound.read_values()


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
