"""Entries of [bounds] and [keys] whose name is both an output column and another expression."""

import pytest
from msgspec.structs import replace

from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.query.harness import assert_same_rows, compile_sql, make_statistic, run_plain
from tests.query.test_sql_cutoffs import run_statistic

DECADES = "avg(age // 10) AS age"
PAIRS = """FROM visits a JOIN visits b ON a.patient_id = b.patient_id
    AND b.admit_date - a.admit_date BETWEEN 1 AND 30"""


def list_ranges(plan):
    components = (item for table in plan.release.aggregate_tables for item in table.components)
    return sorted((item.lower, item.upper) for item in components if "sum" in item.kind)


@pytest.mark.parametrize(
    ("sql", "bounds"),
    [
        (f"SELECT {DECADES}, sum(age) AS total FROM visits", {"age": [0, 11]}),
        (f"SELECT sum(v.age), stddev(AGE), {DECADES} FROM visits v", {"AGE": [0, 11]}),
        (f"SELECT {DECADES} FROM visits HAVING avg(age) > 12", {"age": [0, 11]}),
        (f"SELECT sex, {DECADES}, sum(age) FROM visits GROUP BY ROLLUP (sex)", {"age": [0, 11]}),
        (
            f"SELECT * FROM (SELECT sum(age) AS total FROM visits), (SELECT {DECADES} FROM visits)",
            {"age": [0, 11]},
        ),
        (
            f"""SELECT avg(a.length_of_stay) AS length_of_stay, avg(b.length_of_stay) AS next_stay
                {PAIRS} WHERE a.length_of_stay <= 1""",
            {"length_of_stay": [0, 1]},
        ),
    ],
)
def test_bounds_of_an_output_column_clamp_no_other_value(sql, bounds, snapshot, plain_database):
    table, _ = run_statistic(snapshot, sql, 2_000, bounds=bounds)
    expected = run_plain(plain_database, sql, {})[1]
    assert_same_rows(compile_sql(sql, 2_000, bounds=bounds), table, expected, 1e-3)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT avg(age) AS age, sum(v.age) FILTER (sex = 'F') AS total FROM visits v",
        "SELECT avg(a.age) AS age FROM visits a UNION ALL SELECT sum(b.age) FROM visits b",
        "SELECT age // 10 AS age, avg(age), sum(age) FROM visits GROUP BY 1",
        "SELECT count(*) AS age, avg(age), sum(age) FROM visits",
        f"SELECT avg(a.age), avg(b.age) {PAIRS}",
        """SELECT avg(age), sum(age)
           FROM (SELECT avg(age // 2)::INTEGER AS age FROM visits GROUP BY patient_id)""",
        """SELECT avg(age * 2) AS age, sum(age)
           FROM (SELECT count(*) AS age FROM visits GROUP BY patient_id)""",
    ],
)
def test_bounds_apply_to_each_argument_of_their_name_without_a_conflict(sql):
    assert list_ranges(compile_sql(sql, bounds={"age": [0, 50]})) == [(0, 50)] * 2


@pytest.mark.parametrize(("version", "expected_upper"), [(3, 11), (4, 110)])
def test_request_of_version_3_keeps_its_approved_bounds(version, expected_upper):
    statistic = make_statistic(f"SELECT {DECADES}, sum(age) FROM visits", bounds={"age": [0, 11]})
    plan = compile_statistic(replace(statistic, version=version), load_default_schema())
    assert list_ranges(plan) == [(0, 11), (0, expected_upper)]


def test_keys_of_an_output_column_restrict_no_other_select(snapshot, plain_database):
    sql = """SELECT age // 10 AS age, count(*) FROM visits GROUP BY 1
             UNION ALL SELECT 100 + age AS other, count(*) FROM visits GROUP BY age"""
    keys = {"age": {"min": 0, "max": 11}}
    table, _ = run_statistic(snapshot, sql, 2_000, keys=keys)
    expected = run_plain(plain_database, sql, {})[1]
    assert_same_rows(compile_sql(sql, 2_000, keys=keys), table, expected)


def test_keys_of_an_output_column_are_not_the_values_of_another_maximum():
    sql = """SELECT age // 10 AS age, count(*) FROM visits GROUP BY 1
             UNION ALL SELECT -1, max(age) FROM visits"""
    with pytest.raises(InvalidRequestError, match="lists its values"):
        compile_sql(sql, keys={"age": {"min": 0, "max": 11}})
