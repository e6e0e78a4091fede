"""Integers that no double equals stay exact above the aggregation."""

import duckdb
import pytest

from riverbend.aggregator.combine import combine_partials
from tests.query.harness import NOISELESS_EPSILON, compile_sql

FIRST_KEY = 900_000_000_000_207_007
CELLS = f"""WITH cells AS (
    SELECT {FIRST_KEY} + age AS code, count(*) AS n FROM visits WHERE age < 3 GROUP BY 1) """


@pytest.mark.parametrize(
    "query",
    [
        "SELECT code, n FROM cells ORDER BY code DESC",
        "SELECT code, sum(n) OVER (PARTITION BY code) FROM cells ORDER BY n",
        f"SELECT code, n FROM cells WHERE code = {FIRST_KEY + 1}",
        f"SELECT code, n FROM cells WHERE code IN ({FIRST_KEY}, {FIRST_KEY + 2}) ORDER BY n",
        "SELECT code % 10, code // 2, abs(1 - code), code::TEXT, n FROM cells ORDER BY n",
        "SELECT code::DOUBLE, coalesce(nullif(code, 0), 1), greatest(code, 5), n FROM cells",
        "SELECT min(code), max(code), count(DISTINCT code), arg_max(code, n), sum(code) FROM cells",
        "SELECT quantile_disc(code, 0.5), sum(n) FROM cells",
        "SELECT lag(code) OVER (ORDER BY n), CASE WHEN n > 1 THEN code END FROM cells ORDER BY n",
        "SELECT sum(n) OVER (ORDER BY code RANGE 1 PRECEDING) FROM cells ORDER BY code",
        "SELECT a.code, b.n FROM cells a LEFT JOIN cells b ON a.code = b.code + 1 ORDER BY 1",
        "SELECT code, n FROM cells UNION ALL SELECT NULL, sum(n) FROM cells ORDER BY 2",
    ],
)
def test_result_equals_duckdb(query):
    release = compile_sql(CELLS + query, 1).release
    values = [1, 2, 3] + [0] * len(release.cutoff_components)
    table = combine_partials(release, [values], NOISELESS_EPSILON, {})
    with duckdb.connect(config={"threads": 1}) as database:
        database.execute("CREATE TABLE visits AS SELECT unnest([0, 1, 1, 2, 2, 2]) AS age")
        expected = database.execute(CELLS + query).fetchall()
    assert [tuple(row.values()) for row in table.rows] == expected
