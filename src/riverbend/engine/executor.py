"""Executes a plan within the calling process, as benchmarks and tests do. See docs/engine.md.

LLVM can abort, so a worker compiles in a child process instead.
"""

import functools

from riverbend.engine.compiled.executor import CompiledStatistic
from riverbend.engine.compiled.ir.function import InstructionSet, UnsupportedPlanError
from riverbend.engine.compiled.program import emit_program
from riverbend.engine.compiled.toolchain import compile_source, list_instruction_sets
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.query.plan import Plan
from riverbend.storage.snapshot import Snapshot

# Snapshots of one schema mostly have equal IR.
_compile_once = functools.lru_cache(64)(compile_source)


def prepare_statistic(
    plan: Plan, snapshot: Snapshot, instruction_set: InstructionSet | None = None
) -> CompiledStatistic | ReferenceStatistic:
    """Return plan compiled for snapshot or, if it does not compile, prepared for DuckDB."""
    instruction_set = instruction_set or list_instruction_sets()[0]
    try:
        program = emit_program(plan, dict(plan.parameter_domains), snapshot, instruction_set)
    except UnsupportedPlanError:
        return ReferenceStatistic(plan, snapshot)
    object_code = _compile_once(program.source, instruction_set)
    return CompiledStatistic(plan, snapshot, program, object_code)
