"""The runs of a batch compute once what their parameters do not distinguish."""

from unittest.mock import Mock

import numpy as np
import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine import executor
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
