"""Nested operators over cells give each of DuckDB's rows once, with its value in the interval."""

import random

import pytest

from riverbend.aggregator import output_plan
from riverbend.aggregator.combine import combine_partials
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.coverage import is_covered, prepare_query
from tests.query.harness import NOISELESS_EPSILON, compile_sql

# Each has the unique key k and the value n.
TEMPLATES = [
    "SELECT k + {count} AS k, coalesce(n, 5) AS n FROM {a}",
    "SELECT k, n FROM {a} WHERE n > 900",
    "SELECT k, n FROM {a} ORDER BY k {order} LIMIT {count} OFFSET 1",
    "SELECT DISTINCT ON (t.k // 3) t.k // 3 AS k, n FROM {a} t ORDER BY t.k // 3, t.k {order}",
    "SELECT t.k // {count} AS k, avg(n) AS n FROM {a} t GROUP BY 1",
    "SELECT k, lag(n) OVER (ORDER BY k {order}) AS n FROM {a}",
    "SELECT k, dense_rank() OVER (ORDER BY k {order}) AS n FROM {a}",
    *(
        f"SELECT k, coalesce(a.n, 0) - coalesce(b.n, 0) AS n FROM {{a}} a {kind} {{b}} b USING (k)"
        for kind in ("JOIN", "LEFT JOIN", "FULL JOIN", "FULL JOIN")
    ),
    "SELECT k * 2 AS k, n FROM {a} UNION ALL SELECT k * 2 + 1, n FROM {b}",
    "SELECT k, n FROM {a} a WHERE NOT EXISTS (SELECT 1 FROM {b} b WHERE b.k = a.k + 1)",
    "SELECT k, (SELECT b.n FROM {b} b WHERE b.k < a.k ORDER BY b.k DESC LIMIT 1) AS n FROM {a} a",
]


def generate_relation(generator, depth):
    if depth == 0:
        return "cells"
    a, b = (generate_relation(generator, item) for item in (depth - 1, generator.randrange(depth)))
    order, count = generator.choice(["ASC", "DESC"]), generator.randint(1, 4)
    return f"({generator.choice(TEMPLATES).format(a=a, b=b, order=order, count=count)})"


@pytest.mark.parametrize("seed", range(10))
def test_rows_without_noise_cover_plain_sql(seed):
    generator, accepted_count = random.Random(seed), 0
    for _ in range(30):
        query = f"SELECT k, n AS x FROM {generate_relation(generator, 2)}"
        try:
            release, totals, expected_rows = prepare_query(query, "gaps")
        except InvalidRequestError:
            continue
        accepted_count += 1
        table = combine_partials(release, [totals], NOISELESS_EPSILON, {})
        intervals = {
            row["k"]: item.get("x", (row["x"], row["x"]))
            for row, item in zip(table.rows, table.intervals, strict=True)
        }
        assert len(intervals) == len(table.rows), query
        for row in expected_rows:
            assert row["x"] is None or is_covered(intervals.get(row["k"]), float(row["x"])), query
    assert accepted_count >= 20


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k, row_number() OVER (ORDER BY k DESC) AS x FROM cells",
        """SELECT DISTINCT ON (t.k // 3) t.k // 3 AS k, n AS x FROM cells t
            ORDER BY t.k // 3, t.k DESC""",
    ],
    ids=["rank", "last of a group"],
)
def test_a_position_among_cells_that_may_be_empty_has_an_interval(query):
    release, totals, expected_rows = prepare_query(query, "mixed")
    table = combine_partials(release, [totals], 10**9, {})
    intervals = {row["k"]: item["x"] for row, item in zip(table.rows, table.intervals, strict=True)}
    assert all(is_covered(intervals[row["k"]], row["x"]) for row in expected_rows)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k, (SELECT avg(b.n) FROM cells b WHERE b.k < a.k) AS x FROM cells a",
        "SELECT k, coalesce((SELECT sum(b.s) FROM cells b WHERE b.k > a.k), 0) AS x FROM cells a",
        "SELECT avg(n) AS x FROM cells a WHERE EXISTS (SELECT 1 FROM cells b WHERE b.k > a.k + 3)",
        "SELECT a.k, b.n AS x FROM cells a ASOF JOIN cells b ON a.k > b.k",
    ],
)
def test_a_subquery_gives_the_same_result_in_batches(query, monkeypatch):
    release, totals, _ = prepare_query(query, "gaps")
    expected = combine_partials(release, [totals], 10**9, {})
    monkeypatch.setattr(output_plan, "MAX_OUTPUT_ROWS", 100)
    table = combine_partials(release, [totals], 10**9, {})
    assert table.rows == expected.rows
    for actual_intervals, intervals in zip(table.intervals, expected.intervals, strict=True):
        assert actual_intervals["x"] == pytest.approx(intervals["x"])


def test_a_subquery_with_more_pairs_than_a_join_may_have_is_readable():
    sql = """WITH cells AS (SELECT age, sex, visit_type, count(*) AS n FROM visits GROUP BY ALL)
        SELECT (SELECT sum(n) FROM cells b WHERE b.age - a.age = 0) AS x FROM cells a"""
    release = compile_sql(sql, 1).release
    table = combine_partials(release, [[100] * release.value_count], NOISELESS_EPSILON, {})
    assert table.rows == [{"x": 1200}] * 1332


def test_a_subquery_with_too_many_pairs_is_refused():
    sql = """WITH days AS (SELECT admit_date AS d, count(*) AS n FROM visits GROUP BY 1),
        cells AS (SELECT * FROM days UNION ALL SELECT * FROM days)
        SELECT (SELECT sum(n) FROM cells b WHERE b.d < a.d) FROM cells a"""
    with pytest.raises(InvalidRequestError, match="compares up to 136609344 pairs"):
        compile_sql(sql)


def test_a_union_of_a_left_join_and_a_subquery_is_no_full_join():
    query = """SELECT a.k, b.n AS x FROM cells a LEFT JOIN cells b ON b.k = a.k + 1 UNION ALL
        SELECT k + 100, (SELECT avg(n) FROM cells b WHERE b.k < a.k) FROM cells a"""
    release, totals, _ = prepare_query(query, "gaps")
    rows = combine_partials(release, [totals], NOISELESS_EPSILON, {}).rows
    assert {"k": 105, "x": (700 + 810) / 2} in rows
