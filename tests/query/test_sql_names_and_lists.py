"""Repeated output names, series and empty lists mean what they do in DuckDB."""

import pytest

from riverbend.system.errors import InvalidRequestError
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql
from tests.query.test_sql_shapes import assert_equals_duckdb

CELLS = "(SELECT visit_type, count(*) AS n FROM visits GROUP BY 1)"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT *, -n AS n FROM {CELLS} ORDER BY n, visit_type LIMIT 1",
        f"SELECT -n AS n, * FROM {CELLS} ORDER BY n, visit_type LIMIT 1",
        f"SELECT visit_type, n AS m, -n AS m FROM {CELLS} ORDER BY m, visit_type LIMIT 1",
        """SELECT sum(length_of_stay) FROM (SELECT DISTINCT ON (patient_id) *, -total_cost AS age
            FROM visits ORDER BY patient_id, age, visit_id)""",
        "SELECT systolic_bp IN [], count(*) FROM visits GROUP BY 1",
        "SELECT list_contains([], systolic_bp), count(*) FROM visits GROUP BY 1",
        "SELECT systolic_bp IN [120, NULL], count(*) FROM visits GROUP BY 1",
        "SELECT count(*) FROM visits WHERE age * 20 = ANY(range(2000))",
    ],
)
def test_the_result_equals_duckdb(sql, tmp_path):
    assert_equals_duckdb(sql, compile_sql(sql), write_rows(generate_rows(3), tmp_path))


@pytest.mark.parametrize(
    ("test", "message"),
    [
        ("IN (SELECT unnest(generate_series(0, 2000)))", "at most 2000 rows"),
        ("= ANY(range(5000))", "at most 2000 rows"),
        ("= ANY(range(5, 1, 0))", "step must not be 0"),
    ],
)
def test_a_series_is_never_truncated(test, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_sql(f"SELECT count(*) FROM visits WHERE age {test}")
