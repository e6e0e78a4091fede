"""Costly SQL leaves out, and counts, exactly the patients whom its padding does not cover."""

import numpy as np
import pyarrow as pa
import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.synthetic import generate_batches
from riverbend.query.analysis.warnings import list_warnings
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.engine.compiled.cycles import CountingProgram
from tests.engine.test_engine_differential import assert_same_values
from tests.privacy.test_large_patients import SCHEMA, compile_plan

TERMS = "+".join(f"pow(total_cost + {index}, age / 100)" for index in range(40))
COSTLY_SQL = f"SELECT count(DISTINCT patient_id) FROM visits WHERE 1 < {TERMS}"
ROW_LIMIT = 8192


def write_patients(directory, row_counts, **columns):
    """Return a snapshot whose patients have row_counts, with columns in place of synthetic ones."""
    table = pa.Table.from_batches(generate_batches(SCHEMA, sum(row_counts), 0))
    columns[SCHEMA.privacy_unit] = np.repeat(np.arange(len(row_counts)), row_counts)
    for name, values in columns.items():
        table = table.set_column(table.schema.get_field_index(name), name, pa.array(values))
    return open_snapshot(directory / write_snapshot(table.to_batches(), SCHEMA, directory))


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    row_counts = [20] * 100 + [ROW_LIMIT, ROW_LIMIT + 1, 100_000]
    return write_patients(tmp_path_factory.mktemp("limits"), row_counts)


def test_only_patients_past_the_limit_are_left_out_and_counted(snapshot):
    plan = compile_plan(COSTLY_SQL)
    assert [item.cutoff_cause for item in plan.release.cutoff_components] == ["join"]
    assert assert_same_values(plan, snapshot, {}).tolist() == [101, 2]
    statistic = prepare_statistic(plan, snapshot)
    parts = [statistic.execute_batch([{}], index, 40)[0] for index in range(40)]
    assert np.sum(parts, 0).tolist() == [101, 2]


def test_a_warning_states_the_limit():
    [warning] = list_warnings(compile_plan(COSTLY_SQL), SCHEMA)
    assert "more than 8,192 stored rows" in warning


def test_the_rows_of_a_left_out_patient_cost_no_more_than_the_limit(tmp_path):
    def measure_seconds(row_count):
        snapshot = write_patients(tmp_path, [row_count])
        return sum(CountingProgram(plan, {}, snapshot).measure_seconds(snapshot, {}, "heavy"))

    plan = compile_plan(COSTLY_SQL)
    assert measure_seconds(100_000) < measure_seconds(ROW_LIMIT) / 2
