"""Estimates over empty cells and sums without values equal DuckDB's, at no cost to other SQL."""

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.simulation import simulate_partials
from tests.aggregator.test_noised_selection import EPSILON
from tests.query.harness import compile_sql, load_plain_database
from tests.query.test_sql_cutoffs import run_statistic, write_patients

SUMS = ["sum(age)", "count_if(age > 55)", "count(DISTINCT patient_id) FILTER (age > 55)"]
NULLABLE_SUMS = ["sum(age) FILTER (age > 55)", "sum(systolic_bp)"]
FULL_JOIN = "FROM cells a FULL JOIN (SELECT k + 1 AS k, s FROM cells) b ON a.k = b.k"
KEYS = {"k": list(range(7))}


def format_sql(aggregate, query):
    cells = f"SELECT length_of_stay AS k, {aggregate} AS s FROM visits GROUP BY k"
    return f"WITH cells AS ({cells}) {query}"


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    """Cells 0, 3 and 6 are empty, 2 has a sum of 0, and 2 and 4 have no value of a nullable sum."""
    visits = [(1, 60, 120), (2, 0, None), (4, 50, None), (5, 70, 140), (5, 80, None)]
    patients = [[{"length_of_stay": k, "age": age, "systolic_bp": bp}] for k, age, bp in visits]
    return write_patients(patients, tmp_path_factory.mktemp("cells"))


@pytest.mark.parametrize("aggregate", [*SUMS, *NULLABLE_SUMS, "count(*)", "avg(systolic_bp)"])
@pytest.mark.parametrize(
    "query",
    [
        *(
            f"SELECT {item} FROM cells"
            for item in (
                *("avg(s)", "count(*)", "count(s)", "min(s)", "median(s)", "stddev(s)", "max(k)"),
                *("sum(s + 1)", "count_if(s < 5)", "avg(coalesce(s, 0))", "sum(coalesce(s, 9))"),
                *("product(s)", "arg_min(k, s * 10 + k)", "count(DISTINCT s)", "sum(least(s, 1))"),
            )
        ),
        *(
            f"SELECT k, {item} FROM cells"
            for item in (
                *("rank() OVER (ORDER BY s)", "row_number() OVER (ORDER BY s DESC, k)"),
                *("lag(s, 1, -1) OVER (ORDER BY k)", "avg(s) OVER ()", "coalesce(s, 99)"),
                *("avg(s) OVER (ORDER BY k ROWS 1 PRECEDING)", "s IS NULL"),
            )
        ),
        "SELECT k, s FROM cells ORDER BY s, k LIMIT 1",
        "SELECT k FROM cells ORDER BY s DESC, k LIMIT 3",
        "SELECT sum(k) FROM cells WHERE s < 100",
        "SELECT avg(t) FROM (SELECT sum(s) AS t FROM cells GROUP BY k // 2)",
        "SELECT avg(t) FROM (SELECT sum(s) FILTER (k % 2 = 1) AS t FROM cells GROUP BY k // 2)",
        "SELECT avg(t) FROM (SELECT (SELECT sum(b.s) FROM cells b WHERE b.k < a.k) t FROM cells a)",
        """SELECT avg(t) FROM (SELECT sum(s) OVER
            (ORDER BY k ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS t FROM cells)""",
        "SELECT avg(s) FROM range(9) AS keys(k) LEFT JOIN cells USING (k)",
        "SELECT count(*) FROM range(9) AS keys(k) WHERE k NOT IN (SELECT k FROM cells)",
        "SELECT count(*) FROM cells a JOIN cells b ON b.k = a.k + 1",
        "SELECT avg(s) FROM (SELECT s FROM cells UNION ALL SELECT 7)",
        f"SELECT count(*), count(a.s), count(b.k), sum(coalesce(a.k, b.k)) {FULL_JOIN}",
    ],
)
def test_estimates_without_noise_equal_duckdb(snapshot, aggregate, query):
    sql = format_sql(aggregate, query)
    rows = [tuple(row.values()) for row in run_statistic(snapshot, sql, 1, keys=KEYS)[0].rows]
    for expected in load_plain_database(snapshot).sql(sql).fetchall():
        # A result shows a sum of no values as 0.
        shows_zero = expected == (None,) and query.startswith("SELECT sum(")
        assert pytest.approx(expected) in rows or (shows_zero and rows == [(0,)])


@pytest.mark.parametrize("aggregate", [*SUMS, *NULLABLE_SUMS])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT k, s FROM cells WHERE s > 5 ORDER BY s",
        "SELECT sum(2 * s * k) FROM cells",
        "SELECT k // 2, sum(s) FROM cells GROUP BY 1",
        "SELECT k, round(100.0 * s / nullif(sum(s) OVER (), 0), 1) FROM cells",
        "SELECT k, s / (SELECT sum(s) FROM cells) FROM cells",
        "SELECT k, sum(s) OVER (ORDER BY k) FROM cells",
        "SELECT avg(s) FROM cells WHERE s > 0",
        "SELECT k, coalesce(s, 0) FROM range(9) AS keys(k) LEFT JOIN cells USING (k)",
    ],
)
def test_no_count_is_added_where_it_changes_no_answer(aggregate, query):
    release = compile_sql(format_sql(aggregate, query), 1, keys=KEYS).release
    assert len(release.tables[0].components) == 1
    assert not release.value_count_indexes


@pytest.mark.parametrize("aggregate", ["sum(age)", "sum(age) FILTER (age > 55)"])
def test_a_noised_mean_of_sums_skips_empty_cells(aggregate):
    release = compile_sql(format_sql(aggregate, "SELECT avg(s) x FROM cells"), 1, keys=KEYS).release
    assert len(release.tables[0].components) == 2
    totals = [600_000] * 2 + [0] * 5 + [10_000] * 2 + [0] * (5 + len(release.cutoff_components))
    generator = np.random.default_rng(0)
    for _ in range(20):
        partials = simulate_partials(release, totals, EPSILON, 3, generator)
        (row,) = combine_partials(release, partials, EPSILON, {}).rows
        assert row["x"] == pytest.approx(600_000, rel=0.05)


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT sum(b.s) {FULL_JOIN} WHERE a.k IS NULL",
        f"SELECT count(a.k) {FULL_JOIN}",
        f"SELECT coalesce(a.k, -1), b.s {FULL_JOIN}",
        f"SELECT key IS NULL, s FROM (SELECT a.k AS key, b.s {FULL_JOIN})",
    ],
)
def test_a_null_test_of_a_left_key_after_a_full_join_is_refused(query):
    with pytest.raises(InvalidRequestError, match="test a count instead"):
        compile_sql(format_sql("count(*)", query), 1, keys=KEYS)


@pytest.mark.parametrize("aggregate", [*SUMS, "count(*)"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT a.k, a.s FROM cells a JOIN cells b ON b.k = a.k + 1",
        "SELECT b.k, a.s - b.s FROM cells a, cells b WHERE b.k = a.k + 1",
        "SELECT b.k, coalesce(a.s, b.s) + 1 FROM cells a JOIN cells b ON a.k < b.k",
    ],
)
def test_an_inner_join_has_no_row_for_a_match_with_an_empty_cell(snapshot, aggregate, query):
    sql = format_sql(aggregate, f"{query} ORDER BY 1, 2")
    rows = [tuple(row.values()) for row in run_statistic(snapshot, sql, 1, keys=KEYS)[0].rows]
    expected = load_plain_database(snapshot).sql(sql).fetchall()
    assert expected
    assert [row for row in rows if row in expected or row[1] != 0] == expected
