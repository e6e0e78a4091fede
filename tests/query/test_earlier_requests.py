"""Limits that 0.3 introduced do not stop a request that 0.1 or 0.2 approved."""

import subprocess
import sys
import time
from unittest.mock import Mock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from riverbend.client.reviews import has_current_plan
from riverbend.engine.executor import prepare_statistic
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.engine.test_error_recovery import create_chain
from tests.engine.test_repeated_subexpressions import MAX_CPU_SECONDS, count_with_duckdb, create_sql
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import make_statistic
from tests.query.test_sql_shapes import assert_equals_duckdb

EXECUTE_SQL = """
import sys
from pathlib import Path
from riverbend.engine.stack import raise_stack_limits
from riverbend.storage.snapshot import open_snapshot
from tests.query.test_earlier_requests import compile_version, prepare_statistic
raise_stack_limits()
plan = compile_version(sys.stdin.read(), 2)
print(prepare_statistic(plan, open_snapshot(Path(sys.argv[1]))).execute({})[0], plan.duckdb_reason)
"""


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_rows(generate_rows(1), tmp_path_factory.mktemp("earlier"))


def compile_version(sql, version):
    return compile_statistic(replace(make_statistic(sql), version=version), load_default_schema())


def test_the_kernels_execute_a_chain_of_5000_operators(snapshot):
    command = [sys.executable, "-c", EXECUTE_SQL, snapshot.directory]
    output = subprocess.check_output(
        command, input=create_chain("x" + " % 991" * 100, 50), text=True
    )
    expected = prepare_statistic(compile_version(create_chain("x % 991", 1), 2), snapshot)
    assert output.split() == [str(expected.execute({})[0]), "None"]


@pytest.mark.parametrize("version", [UNSET, 2])
def test_a_large_pattern_runs_and_its_compilation_is_padded(version, snapshot):
    sql = r"SELECT count(*) FROM visits WHERE regexp_matches(diagnosis_code, '^\pL{1,40}1')"
    plan = compile_version(sql, version)
    assert_equals_duckdb(sql, plan, snapshot)
    assert plan.patient_seconds > 0.06


@pytest.mark.parametrize("first", ["a.age // 40 AS x", "b.age // 40 AS x"])
def test_a_chain_above_a_self_join_compiles_in_linear_time(first, snapshot):
    source = "visits a JOIN visits b ON a.patient_id = b.patient_id AND b.admit_date > a.admit_date"
    step = "CASE WHEN stay = {0} THEN x + 1 ELSE x END AS x"
    sql = create_sql(first, step, "count(DISTINCT patient_id) FILTER (x >= 2)", source, 17)
    start_time = time.process_time()
    plan = compile_version(sql, 2)
    assert time.process_time() - start_time < MAX_CPU_SECONDS
    assert prepare_statistic(plan, snapshot).execute({})[0] == count_with_duckdb(sql, snapshot)


def test_a_plan_that_is_too_deep_to_describe_is_still_compared(monkeypatch):
    monkeypatch.setattr(
        "riverbend.client.reviews.describe_aggregation", Mock(side_effect=RecursionError)
    )
    statistic = replace(make_statistic("SELECT count(*) AS too_deep FROM visits"), version=2)
    assert has_current_plan(statistic, [load_default_schema()])
