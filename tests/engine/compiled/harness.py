"""Compiles statistics in this process, and compares them with DuckDB under guard pages."""

import contextlib
from unittest import mock

import numpy as np

from riverbend.engine.compiled import executor, program
from riverbend.engine.compiled.toolchain import compile_source, list_instruction_sets
from riverbend.engine.reference import executor as reference
from riverbend.query.compiler import compile_statistic
from riverbend.storage.tiles import arrangement
from riverbend.storage.tiles.tile_set import LIGHT_ROW_LIMIT
from tests.engine.compiled.guards import guard_memory
from tests.query.harness import make_statistic


def compile_here(plan, domains, snapshot, instruction_set=None):
    """Like compile_plan, without the 0.2 s that a child process takes to start."""
    instruction_set = instruction_set or list_instruction_sets()[0]
    emitted = program.emit_program(plan, domains, snapshot, instruction_set)
    object_code = compile_source(emitted.source, instruction_set)
    return executor.CompiledStatistic(plan, snapshot, emitted, object_code)


def assert_same_values(plan, domains, snapshot, batch, instruction_set=None, context=""):
    """Return the expected values of the first of batch."""
    statistic = compile_here(plan, domains, snapshot, instruction_set)
    oracle = reference.prepare_statistic(plan, snapshot)
    expected = [oracle.execute(parameters) for parameters in batch]
    with guard_memory():
        actual = np.sum([statistic.execute_batch(batch, index, 3) for index in range(3)], 0)
    np.testing.assert_array_equal(actual, expected, context)
    return expected[0]


def assert_same_sql(snapshot, sql, max_rows=7, batch=({},), instruction_set=None, **sections):
    statistic = make_statistic(sql, max_rows, **sections)
    plan = compile_statistic(statistic, snapshot.schema)
    values = assert_same_values(plan, statistic.parameters, snapshot, batch, instruction_set, sql)
    assert values.any(), sql
    return values


@contextlib.contextmanager
def lower_limits(light_row_limit, max_scratch_bytes=program.MAX_VECTOR_SCRATCH_BYTES):
    """Make small patients heavy. With little scratch memory, their kernel has one lane."""
    with contextlib.ExitStack() as stack:
        for module in (arrangement, program):
            stack.enter_context(mock.patch.object(module, "LIGHT_ROW_LIMIT", light_row_limit))
        limits = {"MAX_VECTOR_SCRATCH_BYTES": max_scratch_bytes, "HEAVY_ROW_LIMIT": 24}
        stack.enter_context(mock.patch.multiple(program, **limits))
        yield


def omit_heavy_kernels():
    """For a snapshot without heavy patients, this saves two thirds of each compilation."""
    choose = program._choose_kernels
    return mock.patch.object(
        program, "_choose_kernels", lambda emit, limit: choose(emit, min(limit, LIGHT_ROW_LIMIT))
    )
