"""The runs of a batch share what their parameters do not distinguish, and keep their own values."""

import numpy as np
import pytest

from riverbend.engine import executor
from riverbend.engine.compiled.passes import BoundBatch
from riverbend.engine.reference import executor as reference
from tests.engine.cases import write_synthetic_rows
from tests.query.harness import compile_sql

AGE = {"type": "int", "min": 0, "max": 110}


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("sharing"), 20_000, 20_000)


def assert_same_batch(plan, snapshot, batch):
    statistic = executor.prepare_statistic(plan, snapshot)
    expected = reference.prepare_statistic(plan, snapshot).execute_batch(batch)
    np.testing.assert_array_equal(statistic.execute_batch(batch), expected)
    return statistic


def test_runs_with_equal_parameters_are_computed_once(snapshot):
    sql = "SELECT sex, count(*) FROM visits WHERE age BETWEEN $low AND $high GROUP BY 1"
    plan = compile_sql(sql, parameters={"low": AGE, "high": AGE})
    a, b, c = {"low": 50, "high": 90}, {"low": 20, "high": 90}, {"high": 50, "low": 20}
    batch = [a, b, dict(reversed(a.items())), c, b]
    assert len(BoundBatch(assert_same_batch(plan, snapshot, batch), batch).runs) == 3


@pytest.mark.parametrize("operator", ["<", "<=", ">", ">="])
@pytest.mark.parametrize("template", ["{0} {1} {2}", "{2} {1} {0}"])
def test_a_double_is_compared_with_the_limit_of_each_run(template, operator, snapshot):
    # The value is NULL, negative, zero and equal to a limit on some rows each.
    key = template.format("(systolic_bp - 130) / (age // 20 - 2)", operator, "$age - 50")
    sql = f"SELECT {key} AS k, count(*) FROM visits GROUP BY 1"
    plan = compile_sql(sql, 2, parameters={"age": AGE})
    assert_same_batch(plan, snapshot, [{"age": age} for age in (45, 50, 53, 60)])
