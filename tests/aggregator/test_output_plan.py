"""SQL above the aggregation: without noise, the aggregator's result equals plain DuckDB's."""

import datetime
from decimal import Decimal

import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.model.epsilon import MAX_EPSILON_UNITS
from riverbend.model.request_file import load_request_draft
from riverbend.query.compiler import compile_statistic

PARAMETERS = {"k": 3, "types": ("inpatient", "emergency")}
DOMAINS = {
    "k": {"type": "int", "min": 0, "max": 9},
    "types": {"type": "text[]", "values": PARAMETERS["types"]},
}
# 48 cells, none of them empty.
CELLS = """
WITH cells AS (
    SELECT year(admit_date) AS yr, visit_type, count(*) AS n, sum(hba1c) AS total, avg(age) AS age
    FROM visits GROUP BY ALL
)
"""
ORDER = " FROM cells ORDER BY yr, visit_type"
BY_TYPE = "PARTITION BY visit_type ORDER BY yr"
QUERIES = [
    "SELECT * FROM cells ORDER BY n DESC, yr, visit_type LIMIT 5 OFFSET 2",
    "SELECT * FROM cells WHERE n > 1000 AND visit_type IN $types ORDER BY visit_type DESC, yr",
    "SELECT n / 7 AS a, n // 7 AS b, -n % 7 AS c, abs($k - n) AS d, n * 1.5 + $k AS e" + ORDER,
    "SELECT sqrt(n) AS a, ln(n) AS b, exp(age / 50) AS c, power(age, 2) AS d" + ORDER,
    "SELECT round(age, 1) AS a, floor(age) AS b, ceil(age) AS c, age::INTEGER AS d" + ORDER,
    "SELECT total::INTEGER AS a, total * 0.25 AS b, total / n AS c, round(total) AS d" + ORDER,
    "SELECT CASE WHEN n > 2000 THEN 'many' WHEN n > 900 THEN 'some' END AS a" + ORDER,
    "SELECT coalesce(nullif(yr, 2020), n) AS a, least(n, 1500, nullif(yr, 2020)) AS b" + ORDER,
    "SELECT nullif(yr, 2020) > 2018 AND n > 2000 AS a, nullif(yr, 2020) > 2018 OR n > 2000 AS b"
    + ORDER,
    "SELECT greatest(visit_type, 'j') AS a, visit_type < 'j' AS b, NOT n = 0 AS c" + ORDER,
    "SELECT upper(visit_type) || yr::TEXT AS a, visit_type LIKE '%patient' AS b, n" + ORDER,
    "SELECT make_date(yr, 1, 31) + INTERVAL 1 MONTH AS a, make_date(yr, 1, 1) + $k AS b" + ORDER,
    "SELECT yr, n FROM cells ORDER BY nullif(yr, 2020) DESC NULLS FIRST, visit_type",
    "SELECT n / sum(n) OVER () AS a, n / sum(n) OVER (PARTITION BY yr) AS b" + ORDER,
    f"SELECT sum(n) OVER ({BY_TYPE}) AS a, product(age / 50) OVER ({BY_TYPE} DESC) AS b" + ORDER,
    f"SELECT n - lag(n) OVER ({BY_TYPE}) AS a, lead(visit_type, 2) OVER ({BY_TYPE}) AS b" + ORDER,
    f"SELECT avg(n) OVER ({BY_TYPE} ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) AS a" + ORDER,
    f"SELECT max(n) OVER ({BY_TYPE} ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) AS a" + ORDER,
    "SELECT sum(n) OVER (ORDER BY yr DESC RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING) AS a" + ORDER,
    "SELECT count(*) OVER (ORDER BY yr) AS a, min(visit_type) OVER (PARTITION BY yr) AS b" + ORDER,
    "SELECT rank() OVER (ORDER BY yr) AS a, dense_rank() OVER (ORDER BY yr DESC) AS b" + ORDER,
    f"SELECT first_value(n) OVER ({BY_TYPE}) AS a, last_value(n) OVER ({BY_TYPE}) AS b" + ORDER,
    f"SELECT sum(n) FILTER (WHERE yr > 2020) OVER ({BY_TYPE}) AS a" + ORDER,
    "SELECT * FROM cells QUALIFY row_number() OVER (PARTITION BY yr ORDER BY age) = 1 ORDER BY yr",
    "SELECT yr, sum(n) AS a, min(age) AS b, arg_max(visit_type, n) AS c FROM cells GROUP BY yr "
    "ORDER BY yr",
    "SELECT median(n) AS a, quantile_disc(n, 0.3) AS b, count(DISTINCT yr) AS c FROM cells",
    "SELECT count(*) AS a, sum(n) AS b, max(visit_type) AS c FROM cells WHERE yr > 3000",
    "SELECT yr, sum(n) OVER (ORDER BY yr) AS a FROM cells WHERE yr > 3000",
    "SELECT sum(sqrt(age)) AS a, avg(ln(1 + age)) AS b, stddev(age / 7) AS c FROM visits",
    "SELECT sum(age / 7) AS a, sum(-age * 0.5) AS b FROM visits",
    "SELECT var_pop(hba1c) AS a, median(hba1c) AS b, quantile_disc(age, 0.7) AS c FROM visits",
    "SELECT count(*) AS a, count(*) AS a, count(*) FROM visits",
    "SELECT DISTINCT visit_type FROM cells WHERE n > 2000 ORDER BY 1",
    "SELECT a.yr, a.n / b.n AS growth FROM cells a LEFT JOIN cells b "
    "ON a.visit_type = b.visit_type AND a.yr = b.yr + 1 ORDER BY a.yr, a.visit_type",
    "SELECT a.yr, sum(b.n) AS a FROM cells a JOIN cells b ON b.yr < a.yr GROUP BY 1 ORDER BY 1",
    "SELECT yr, n / t.n_all AS a FROM cells, (SELECT count(*) AS n_all FROM visits) t "
    "ORDER BY yr, visit_type",
    "SELECT visit_type AS a, n FROM cells WHERE yr = 2020 "
    "UNION ALL SELECT 'all', count(*) FROM visits ORDER BY a",
]


def normalize_value(value):
    if isinstance(value, datetime.datetime):
        return value.date()
    return float(value) if isinstance(value, Decimal) else value


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_result_equals_duckdb(query, visits_snapshot, visits_database):
    parameters = {name: value for name, value in PARAMETERS.items() if f"${name}" in query}
    draft = load_request_draft(
        {
            "title": "Output plan",
            "purpose": "Test",
            "datasets": ["hospital-01/visits"],
            "epsilon": 1,
            "max_runs": 1,
            "max_rows_per_patient": 5_000,
            "sql": CELLS + query,
            "parameters": {name: DOMAINS[name] for name in parameters},
            "keys": {"yr": {"min": 2015, "max": 2026}} if "cells" in query else {},
        }
    )
    plan = compile_statistic(draft.statistic, visits_snapshot.schema)
    exact_values = prepare_statistic(plan, visits_snapshot).execute(parameters).tolist()
    table = combine_partials(plan.release, [exact_values], MAX_EPSILON_UNITS, parameters)
    expected_rows = visits_database.execute(CELLS + query, parameters).fetchall()
    assert [list(map(normalize_value, row.values())) for row in table.rows] == [
        pytest.approx(list(map(normalize_value, row))) for row in expected_rows
    ]
