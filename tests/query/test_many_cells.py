"""Aggregations with more cells than 16 bits can number give DuckDB's rows."""

import pytest

from tests.query.harness import compile_sql, remove_bound, run_noiseless


@pytest.mark.parametrize("aggregate", ["count(*)", "count(DISTINCT patient_id)", "sum(age + 1)"])
def test_the_largest_table_equals_that_of_duckdb(snapshot, plain_database, aggregate):
    sql = f"""SELECT (admit_date - DATE '2015-01-01') // 2 AS period, age, {aggregate} AS n
        FROM visits WHERE age < 100 AND period < 2500 GROUP BY ALL"""
    plan = remove_bound(compile_sql(sql, keys={"period": {"min": 0, "max": 2499}}))
    rows = run_noiseless(plan, snapshot, {}).rows
    assert len(rows) == 250_000
    assert any(row["n"] for row in rows[2**17 :])
    assert {tuple(row.values()) for row in rows if row["n"]} == set(
        plain_database.sql(sql).fetchall()
    )
