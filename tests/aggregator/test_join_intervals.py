"""Intervals cover the matches of a join that depend on noise."""

import tracemalloc

import pytest

from tests.aggregator.coverage import measure_coverage
from tests.aggregator.simulation import assert_coverage
from tests.aggregator.test_interval_coverage import combine_counts
from tests.aggregator.test_noised_selection import EPSILON

MAXIMUM_QUERIES = [
    "SELECT n AS x FROM cells JOIN (SELECT max(n) AS largest FROM cells) ON n = largest",
    "SELECT n AS x FROM (SELECT min(-n) AS smallest FROM cells) JOIN cells ON -n = smallest",
    "SELECT n AS x FROM cells WHERE n = (SELECT max(n) FROM cells)",
    "SELECT n AS x FROM cells WHERE n IN (SELECT max(n) FROM cells)",
    "SELECT n AS x FROM cells a WHERE NOT EXISTS (SELECT 1 FROM cells b WHERE b.n > a.n)",
]


@pytest.mark.parametrize(
    "query",
    [
        *MAXIMUM_QUERIES,
        "SELECT n AS x FROM cells WHERE k IN (SELECT k FROM cells ORDER BY n DESC LIMIT 1)",
        """SELECT n AS x FROM cells
        JOIN (SELECT k % 2 AS parity, max(n) AS largest FROM cells GROUP BY 1)
        ON n = largest AND k % 2 = parity""",
    ],
)
def test_interval_covers_the_row_that_a_noised_equality_selects(query):
    assert_coverage(measure_coverage(query, "equal", EPSILON, 3, 80), query, may_overcover=True)


@pytest.mark.parametrize("query", MAXIMUM_QUERIES)
def test_certain_maximum_keeps_the_interval_of_its_cell(query):
    cell_counts = [10_000, 2_000] + [10] * 109
    expected = combine_counts("SELECT n AS x FROM cells", cell_counts).intervals[:1]
    assert combine_counts(query, cell_counts).intervals == expected


@pytest.mark.parametrize("expression", ["coalesce(b.n, 0)", "coalesce(b.k, -1)", "b.k IS NULL"])
@pytest.mark.parametrize(
    "right_side",
    [
        "(SELECT * FROM cells WHERE n > 100) b ON a.k = b.k",
        "(SELECT * FROM cells WHERE n >= 100) b ON a.k = b.k",
        "(SELECT k, sum(n) AS n FROM cells WHERE n > 100 GROUP BY k) b ON a.k = b.k",
        "(SELECT * FROM cells ORDER BY n DESC, k LIMIT 1) b ON true",
        "cells b ON a.k = b.k + 1 AND a.n > b.n",
        "cells b ON a.k = b.k + 1 AND a.n = b.n",
    ],
)
def test_interval_covers_an_uncertain_match_of_a_left_join(expression, right_side):
    query = f"SELECT a.k, {expression} AS x FROM cells a LEFT JOIN {right_side}"
    assert_coverage(measure_coverage(query, "equal", EPSILON, 3, 60), query, may_overcover=True)


def test_only_uncertain_matches_of_a_left_join_are_widened():
    query = """SELECT CASE WHEN b.age IS NULL THEN 0 ELSE 1 END AS x
        FROM cells a LEFT JOIN (SELECT * FROM cells WHERE n >= 5000) b ON a.age = b.age"""
    table = combine_counts(query, [10_000, 5_001, 4_999] + [0] * 108)
    assert [row["x"] for row in table.intervals[:4]] == [(1, 1), (0, 1), (0, 1), (0, 0)]


@pytest.mark.parametrize(("count", "expected"), [(0, None), (4_999, (-1, 110))])
def test_left_join_with_no_selected_right_row(count, expected):
    query = """SELECT coalesce(b.age, -1) AS x
        FROM cells a LEFT JOIN (SELECT * FROM cells WHERE n >= 5000) b ON true"""
    table = combine_counts(query, [count] * 111)
    assert (table.rows[0], table.intervals[0].get("x")) == ({"x": -1}, expected)


@pytest.mark.parametrize(
    "expression",
    [
        "k IN (SELECT k FROM cells WHERE n > 100)",
        "k IN (SELECT k FROM cells WHERE n >= 100 GROUP BY k)",
        "EXISTS (SELECT 1 FROM cells b WHERE b.n = a.n AND b.k <> a.k)",
        "EXISTS (SELECT 1 FROM cells b WHERE b.n > a.n)",
    ],
)
def test_interval_covers_an_uncertain_subquery(expression):
    query = f"SELECT k, {expression} AS x FROM cells a"
    assert_coverage(measure_coverage(query, "equal", EPSILON, 3, 40), query, may_overcover=True)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT age, n AS x FROM cells WHERE age IN (SELECT age FROM cells WHERE n > 10)",
        """SELECT age, (SELECT sum(n) FROM cells b WHERE b.age <= a.age) AS x
        FROM cells a WHERE n > 10""",
    ],
)
def test_subquery_keeps_finite_intervals_and_exact_keys(query):
    intervals = combine_counts(query, [10_000, 2_000] + [10] * 109).intervals[0]
    assert intervals == {"x": pytest.approx((9_900, 10_100), abs=70)}


def test_memory_of_a_join_with_a_constant_table_is_bounded():
    query = "SELECT t, sum(n * abs(age - t)) AS x FROM cells, range(400) r(t) GROUP BY t"
    tracemalloc.start()
    try:
        combine_counts(query, [100] * 111)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 500 * 2**20
