"""The runs of a batch compute once what their parameters do not distinguish."""

from unittest.mock import Mock

import numpy as np
import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine import executor
from riverbend.engine.operators import scans, sharing
from riverbend.engine.reference import executor as reference
from tests.engine.cases import write_synthetic_rows
from tests.query.harness import compile_sql

AGE = {"type": "int", "min": 0, "max": 110}


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("sharing"), 20_000, 20_000)


def count_calls(kernel_name, plan, snapshot, batch):
    """Return how often the batch calls a kernel, after comparing its results with DuckDB's."""
    kernel = Mock(wraps=getattr(kernels, kernel_name))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(kernels, kernel_name, kernel)
        values = executor.prepare_statistic(plan, snapshot).execute_batch(batch)
    expected = list(map(reference.prepare_statistic(plan, snapshot).execute, batch))
    np.testing.assert_array_equal(values, expected)
    return kernel.call_count


def test_runs_with_equal_parameters_are_computed_once(snapshot):
    sql = "SELECT sex, count(*) FROM visits WHERE age BETWEEN $low AND $high GROUP BY 1"
    plan = compile_sql(sql, parameters={"low": AGE, "high": AGE})
    a, b, c = {"low": 50, "high": 90}, {"low": 20, "high": 90}, {"high": 50, "low": 20}
    expected = count_calls("accumulate_cells", plan, snapshot, [a, b, c])
    assert count_calls("accumulate_cells", plan, snapshot, [a, b, dict(a), c, b]) == expected > 0


@pytest.mark.parametrize(
    ("kernel_name", "sql"),
    [
        ("bound_patients", "SELECT age >= $age, count(*) FROM visits WHERE sex = 'F' GROUP BY 1"),
        (
            "set_bits",
            """SELECT sum(length_of_stay) FROM visits
            WHERE left(diagnosis_code, 3) IN ('I50', 'J44') AND total_cost >= $age""",
        ),
        (
            "search_ranges",
            """SELECT a.age >= $age, count(*) FROM visits a WHERE EXISTS (FROM visits b
            WHERE b.patient_id = a.patient_id AND b.admit_date - a.admit_date BETWEEN 1 AND 30)
            GROUP BY 1""",
        ),
        (
            "sort_spans",
            """SELECT count(*) FROM visits a WHERE visit_type = 'inpatient' AND EXISTS (
            FROM (FROM visits QUALIFY lag(age) OVER (PARTITION BY patient_id ORDER BY hba1c) > 9) b
            WHERE b.patient_id = a.patient_id AND b.admit_date - a.admit_date > $age)""",
        ),
    ],
    ids=["bound", "merged partitions", "join", "narrowed input of a join"],
)
def test_further_runs_do_not_repeat_work_without_parameters(kernel_name, sql, snapshot):
    plan = compile_sql(sql, 2, parameters={"age": AGE})
    batch = [{"age": age} for age in (10, 30, 50, 60, 70)]
    expected = count_calls(kernel_name, plan, snapshot, batch[:2])
    assert count_calls(kernel_name, plan, snapshot, batch) == expected > 0


def test_a_window_is_computed_once_for_each_value_of_its_parameter(snapshot):
    sql = """SELECT count_if(previous >= $high) FROM (
        SELECT lag(age) OVER (PARTITION BY patient_id ORDER BY total_cost) AS previous
        FROM visits WHERE age >= $low)"""
    plan = compile_sql(sql, parameters={"low": AGE, "high": AGE})
    batch = [{"high": 60 + index, "low": (20, 40)[index % 2]} for index in range(6)]
    expected = 2 * count_calls("sort_spans", plan, snapshot, batch[:1])
    assert count_calls("sort_spans", plan, snapshot, batch) == expected > 0


@pytest.mark.parametrize("operator", ["<", "<=", ">", ">="])
@pytest.mark.parametrize("template", ["{0} {1} {2}", "{2} {1} {0}"])
def test_a_double_is_computed_once_for_all_its_limits(template, operator, snapshot):
    # The value is NULL, negative, zero and equal to a limit on some rows each.
    key = template.format("(systolic_bp - 130) / (age // 20 - 2)", operator, "$age - 50")
    sql = f"SELECT {key} AS k, count(*) FROM visits GROUP BY 1"
    plan = compile_sql(sql, 2, parameters={"age": AGE})
    batch = [{"age": age} for age in (45, 50, 53, 60)]
    expected = count_calls("compute_doubles", plan, snapshot, batch[:2])
    assert count_calls("compute_doubles", plan, snapshot, batch) == expected > 0


def test_vectors_above_the_size_limit_are_not_kept(snapshot, monkeypatch):
    sql = "SELECT count(*) FROM visits WHERE sex <> 'M' AND age >= $age"
    plan, batch = compile_sql(sql, parameters={"age": AGE}), [{"age": 9}, {"age": 50}]
    shared_count = count_calls("match_planes", plan, snapshot, batch)
    monkeypatch.setattr(sharing, "MAX_KEPT_BYTES", 0)
    assert count_calls("match_planes", plan, snapshot, batch) == 2 * shared_count > 0


def test_runs_that_filter_index_entries_share_a_copy_only_in_a_large_batch(snapshot):
    sql = """SELECT sum(length_of_stay) FROM visits
        WHERE left(diagnosis_code, 3) IN ('I50', 'J44') AND age >= $age"""
    plan = compile_sql(sql, 2, parameters={"age": AGE})
    reader_count = scans.MIN_FILTERING_READER_COUNT
    batch = [{"age": 40 + index} for index in range(2 * reader_count)]
    single_count = count_calls("set_bits", plan, snapshot, batch[:1])
    assert count_calls("set_bits", plan, snapshot, batch) == reader_count * single_count > 0


@pytest.mark.parametrize(
    ("kernel_names", "sql"),
    [
        (["match_tree", "match_range"], "SELECT avg(age) FROM visits WHERE {}"),
        (
            ["match_set", "gather_values"],
            """SELECT left(diagnosis_code, 1) AS k, count(*) AS n FROM visits WHERE {}
            GROUP BY 1 ORDER BY n LIMIT 1""",
        ),
    ],
    ids=["clamping at both ends", "rows without a cell"],
)
def test_further_runs_do_not_repeat_a_cutoff_test(kernel_names, sql, snapshot):
    statuses = ["home", "transfer", "died", "other"]
    plan = compile_sql(
        sql.format("discharge_status <> $status"),
        parameters={"status": {"type": "text", "values": statuses}},
        **(
            {"keys": {"k": ["E", "I", "J"]}} if "GROUP BY" in sql else {"bounds": {"age": [20, 70]}}
        ),
    )
    batch = [{"status": status} for status in statuses]
    expected, call_count = (
        sum(count_calls(name, plan, snapshot, runs) for name in kernel_names)
        for runs in (batch[:2], batch)
    )
    assert call_count == expected > 0
