"""Compiles statistics in this process, and compares them with DuckDB under guard pages."""

import contextlib
from unittest import mock

import numpy as np
from msgspec.structs import replace

from riverbend.engine.compiled import executor, program
from riverbend.engine.compiled.filters.choice import choose_layout
from riverbend.engine.compiled.ir import derived
from riverbend.engine.compiled.toolchain import compile_source, list_instruction_sets
from riverbend.engine.reference import executor as reference
from riverbend.query.compiler import compile_statistic
from riverbend.storage.tiles import arrangement, heavy_region, sources
from tests.engine.compiled.guards import guard_memory
from tests.query import generator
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
    choice = choose_layout(plan, domains, snapshot.schema, statistic.columns)
    if choice:
        statistic.layout_choice = choice
        with guard_memory():
            np.testing.assert_array_equal(
                statistic.execute_batch(batch), expected, f"{context}\n{choice}"
            )
        statistic.layout_choice = None
    with guard_memory():
        actual = np.sum([statistic.execute_batch(batch, index, 3) for index in range(3)], 0)
        if len(statistic.kernels) > 1:
            with mock.patch.object(statistic, "count_heavy_seconds", lambda _: 0):
                padded = statistic.execute_batch(batch[:1], pads_heavy_tiles=True)
            np.testing.assert_array_equal(padded, expected[:1], context)
    np.testing.assert_array_equal(actual, expected, context)
    return expected[0]


def assert_same_sql(snapshot, sql, max_rows=7, batch=({},), instruction_set=None, **sections):
    statistic = make_statistic(sql, max_rows, **sections)
    plan = compile_statistic(statistic, snapshot.schema)
    values = assert_same_values(plan, statistic.parameters, snapshot, batch, instruction_set, sql)
    assert values.any(), sql
    return values


def write_limited_rows(rows, directory, row_limit):
    """Like write_rows, with another patient_row_limit."""
    schema = replace(generator.UNLIMITED_SCHEMA, patient_row_limit=row_limit)
    with mock.patch.object(generator, "UNLIMITED_SCHEMA", schema):
        return generator.write_rows(rows, directory)


@contextlib.contextmanager
def lower_limits(light_row_limit, max_scratch_bytes=program.MAX_VECTOR_SCRATCH_BYTES):
    """Make small patients heavy. With little scratch memory, their kernel has one lane."""
    with contextlib.ExitStack() as stack:
        for module in (arrangement, heavy_region, sources, program):
            stack.enter_context(mock.patch.object(module, "LIGHT_ROW_LIMIT", light_row_limit))
        stack.enter_context(
            mock.patch.object(program, "MAX_VECTOR_SCRATCH_BYTES", max_scratch_bytes)
        )
        yield


def omit_heavy_kernels():
    """For a snapshot without heavy patients, this saves half of each compilation."""
    return mock.patch.object(program, "admits_heavy_patients", lambda _: False)


def omit_binding_padding():
    """Binding spins for the time of the largest dictionary, which changes no value."""
    count_cost = derived.count_cost
    return mock.patch.object(derived, "count_cost", lambda *x: count_cost(*x)._replace(seconds=0))
