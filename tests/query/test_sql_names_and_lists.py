"""Repeated names, row values, lists and quoted literals mean what they do in DuckDB."""

import pytest

from riverbend.protocol.schema import load_default_schema
from riverbend.query.analysis.warnings import list_warnings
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
        *(
            f"""SELECT sum(x) FROM (SELECT first(age ORDER BY (hba1c, visit_id) {order}) AS x
                FROM visits GROUP BY patient_id)"""
            for order in ("DESC", "NULLS FIRST")
        ),
        """SELECT count(hba1c) FROM (SELECT DISTINCT ON (patient_id) hba1c
            FROM visits ORDER BY patient_id, (hba1c, visit_id) DESC)""",
        "SELECT count(*) FROM visits WHERE total_cost + '5' > 50 AND hba1c > '6.5'",
        "SELECT count(*) FROM visits WHERE TRY_CAST('6/1/2020' AS DATE) IS NULL",
        "SELECT count(*) FROM visits WHERE admit_date > DATE '2020-6-1'",
        """SELECT sex, (age >= 65) AS is_old, count(*) FROM visits
            GROUP BY GROUPING SETS ((sex, (age >= 65)), ((age >= 65)))""",
        """SELECT (age >= 65) AS is_old, grouping((age >= 65)), count(*) FROM visits
            GROUP BY GROUPING SETS (is_old, ())""",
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


@pytest.mark.parametrize(
    ("condition", "message"),
    [
        ("admit_date >= DATE '6/1/2020'", "YYYY-MM-DD"),
        ("admit_date >= CAST('20200601' AS DATE)", "YYYY-MM-DD"),
        ("admit_date >= strptime('2020-06-01', '%d.%m.%Y')", "YYYY-MM-DD"),
        ("admit_date IN (SELECT day::DATE FROM (VALUES ('2020-06'), ('x')) t(day))", "YYYY-MM-DD"),
        ("hba1c + '0.5' > 7", "without quotes"),
        ("hba1c % ('2.5') > 1", "without quotes"),
        ("hba1c > abs('6.4')", "without quotes"),
    ],
)
def test_a_text_that_would_be_misread_is_refused(condition, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_sql(f"SELECT count(*) FROM visits WHERE {condition}")


@pytest.mark.parametrize(
    ("source", "keys"),
    [
        ("(SELECT DISTINCT patient_id, visit_type FROM visits) WHERE visit_type = 'Inpatient'", {}),
        ("visits JOIN (VALUES ('Inpatient'), ('emergency')) t(name) ON name = visit_type", {}),
        ("visits GROUP BY visit_type", {"visit_type": ["Inpatient", "emergency"]}),
    ],
)
def test_a_text_that_a_column_never_has_is_reported(source, keys):
    plan = compile_sql(f"SELECT count(*) FROM {source}", keys=keys)
    (warning,) = list_warnings(plan, load_default_schema())
    assert warning.startswith("visit_type is never 'Inpatient'")


@pytest.mark.parametrize(
    ("label", "condition", "warning_count"),
    [("'all'", "true", 0), ("'all'", "stratum <> 'f'", 1), ("lower(sex)", "stratum = 'f'", 0)],
)
def test_another_branch_of_a_union_can_supply_a_text(label, condition, warning_count):
    sql = f"""SELECT stratum, count(*) FROM (SELECT patient_id, sex AS stratum FROM visits
        UNION ALL SELECT patient_id, {label} FROM visits) WHERE {condition} GROUP BY 1"""
    assert len(list_warnings(compile_sql(sql), load_default_schema())) == warning_count
