"""A full join of cells has DuckDB's rows in the aggregates above it, whichever cells are empty."""

import pytest

from riverbend.system.errors import InvalidRequestError
from tests.query.harness import compile_sql, run_plain
from tests.query.test_sql_cutoffs import run_statistic

# No patient has the code, so the cells of its strata are empty, and so are all of some years.
CELLS = """WITH strata AS (
    SELECT year(admit_date) AS year, sex, diagnosis_code = 'Z99.99' AS is_rare, count(*) AS n
    FROM visits WHERE year(admit_date) % 3 + age > 0 AND age + year(admit_date) % 2 * 200 < 150
        OR diagnosis_code = 'Z99.99'
    GROUP BY ALL
), years AS (SELECT year(admit_date) AS year, count(*) AS n FROM visits GROUP BY ALL)"""


@pytest.mark.parametrize(
    "source",
    [
        "strata s FULL JOIN years y USING (year)",
        "years y FULL JOIN strata s USING (year)",
        "strata s FULL JOIN years y ON s.year = y.year + 1",
        "strata s FULL JOIN years y ON s.year BETWEEN y.year AND y.year + 1",
        "strata s FULL JOIN strata y USING (year)",
    ],
)
def test_a_right_row_is_counted_once_for_all_its_empty_matches(source, snapshot, plain_database):
    sql = f"{CELLS} SELECT count(*), count(s.n), sum(s.n), sum(y.n) FROM {source}"
    (row,) = run_statistic(snapshot, sql, 2_000)[0].rows
    assert [tuple(row.values())] == run_plain(plain_database, sql, {})[1]


@pytest.mark.parametrize("test", ["s.year = y.year + 1", "s.year >= y.year"])
def test_a_merged_key_that_the_join_does_not_equate_is_refused(test):
    sql = f"{CELLS} SELECT coalesce(s.year, y.year), y.n FROM strata s FULL JOIN years y ON {test}"
    with pytest.raises(InvalidRequestError, match=r"after ON a\.key = b\.key"):
        compile_sql(sql)
