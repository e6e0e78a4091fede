"""No data make a statistic exceed the bounds on memory, since a failure would reveal a patient."""

import json
import subprocess
import sys

import pytest

from benchmarks.duckdb_cache import create_cache_file
from riverbend.engine.reference import executor as reference
from riverbend.protocol.schema import load_default_schema
from riverbend.query import limits
from riverbend.query.analysis.warnings import list_warnings
from tests.engine.cases import REQUEST_PATHS, ROOT, load_case
from tests.query.harness import compile_sql
from tests.query.memory_cases import CASES, PAIRS, divide_limits, write_wide_patients

LIMIT_DIVISOR = 32
DUCKDB_BYTES = (limits.MAX_PATIENT_BYTES + limits.MAX_SCRATCH_BYTES) // LIMIT_DIVISOR
# Parsing and planning do not shrink with the limits.
FIXED_BYTES = 48 << 20


def measure_case(case, executor_name, snapshot):
    arguments = [case, executor_name, str(snapshot.directory), str(LIMIT_DIVISOR)]
    command = [sys.executable, "-m", "tests.query.memory_cases", *arguments]
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
@pytest.mark.parametrize("case", CASES)
def test_the_largest_included_patients_stay_within_the_bounds(case, tmp_path, monkeypatch):
    divide_limits(LIMIT_DIVISOR, monkeypatch.setattr)
    row_count = compile_sql(CASES[case]).aggregations[0].max_unchecked_rows
    assert 2 < row_count < limits.MAX_PATIENT_ROW_COUNT // 4
    snapshot = write_wide_patients([2, row_count, row_count, row_count, 4 * row_count], tmp_path)
    expected, actual = (measure_case(case, name, snapshot) for name in ("reference", "native"))
    actual = actual or expected
    assert actual["values"] == expected["values"]
    assert any(expected["values"])
    assert expected["peak_bytes"] < DUCKDB_BYTES + FIXED_BYTES
    assert actual["peak_bytes"] < DUCKDB_BYTES + FIXED_BYTES


def test_width_leaves_no_patient_out_of_an_example(monkeypatch):
    def list_limits():
        plans = [load_case(path)[0] for path in REQUEST_PATHS]
        return [item.max_unchecked_rows for plan in plans for item in plan.aggregations]

    row_counts = list_limits()
    monkeypatch.setattr(limits, "MAX_PATIENT_BYTES", 2**100)
    assert row_counts == list_limits()
    assert min(row_counts) == 4096


def test_a_low_limit_is_a_warning():
    def list_case_warnings(case):
        return list_warnings(compile_sql(CASES[case]), load_default_schema())

    assert list_case_warnings("self-join") == []
    [warning] = list_case_warnings("long texts of pairs")
    row_count = compile_sql(CASES["long texts of pairs"]).aggregations[0].max_unchecked_rows
    assert warning.startswith(f"Patients with more than {row_count} rows may be left out")


def test_one_patient_may_exceed_the_memory_limit_of_duckdb(tmp_path, monkeypatch):
    snapshot = write_wide_patients([2, 1000, 1000], tmp_path)
    monkeypatch.setattr(reference, "_CACHE_MEMORY_LIMIT", "20MB")
    create_cache_file(snapshot)
    statistic = reference.prepare_statistic(compile_sql(f"SELECT COUNT(*) FROM {PAIRS}"), snapshot)
    assert statistic.execute({}).tolist() == [4 + 50 + 50, 2, 0]
