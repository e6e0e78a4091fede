"""A selected row whose keys the result omits has an interval for every cell that it could be."""

import pytest

from tests.aggregator.coverage import is_covered
from tests.aggregator.test_empty_cells import combine_counts_by_sex

WOMEN = ", c AS (SELECT age, n FROM cells WHERE sex = 'F') "
# The estimates take the cell with 2 patients as empty.
COUNTS = [2, *range(1000, 2000, 100), *[0] * 5]
SELECTIONS = [
    "FROM c ORDER BY n LIMIT 1",
    "FROM c QUALIFY row_number() OVER (ORDER BY n) = 1",
    "FROM c QUALIFY rank() OVER (ORDER BY n) = 1",
    "FROM c QUALIFY n = min(n) OVER ()",
    "FROM c QUALIFY age = min(age) OVER ()",
    "FROM (SELECT DISTINCT ON (age < 20) * FROM c ORDER BY age < 20, n)",
    "FROM c WHERE n = (SELECT min(n) FROM c)",
    "FROM c WHERE age = (SELECT min(age) FROM c)",
    "FROM c WHERE age IN (SELECT min(age) FROM c)",
    "FROM c a WHERE NOT EXISTS (FROM c b WHERE b.age < a.age)",
    "FROM c JOIN (SELECT min(age) AS least_age FROM c) ON age = least_age",
    "FROM (SELECT min(n) AS least_count FROM c), c WHERE n = least_count",
    "FROM (SELECT min(age) AS least_age FROM c) LEFT JOIN c ON age = least_age",
]


def combine_counts(query):
    return combine_counts_by_sex(WOMEN + query, COUNTS, [0] * 16)


@pytest.mark.parametrize("selection", SELECTIONS)
def test_the_interval_covers_a_smallest_cell_that_noise_hides(selection):
    table = combine_counts(f"SELECT n AS x {selection}")
    assert table.rows
    assert all(is_covered(intervals["x"], 2) for intervals in table.intervals)


@pytest.mark.parametrize(
    "query",
    [
        *(f"SELECT age, n AS x {selection}" for selection in SELECTIONS[:-1]),
        "SELECT age, n AS x, (SELECT sum(n) FROM c) FROM (FROM c ORDER BY n LIMIT 1)",
        "SELECT n AS x FROM c ORDER BY n DESC LIMIT 1",
        "SELECT n AS x FROM c WHERE n = (SELECT max(n) FROM c)",
        "SELECT n AS x FROM c WHERE n > 500",
    ],
)
def test_a_row_whose_cell_is_shown_or_certain_keeps_its_interval(query):
    table = combine_counts(query)
    assert table.rows
    assert all(item["x"][1] - item["x"][0] < 20 for item in table.intervals)


def test_a_join_with_too_many_pairs_to_list_has_no_finite_interval(monkeypatch):
    monkeypatch.setattr("riverbend.aggregator.output_plan.MAX_OUTPUT_ROWS", 10)
    table = combine_counts("SELECT n AS x FROM c JOIN (SELECT min(age) AS k FROM c) ON age = k")
    assert table.intervals[0]["x"][0] <= 2


FIRST_CELLS = [
    "(FROM c ORDER BY n LIMIT 1)",
    "(FROM c ORDER BY age LIMIT 1)",
    "(FROM c QUALIFY row_number() OVER (ORDER BY age) = 1)",
]
WEIGHTS = "(VALUES (0, 1), (1, 5), (2, 7)) w(age, weight)"
# Each query gives 2 in DuckDB, with the cell of age 0 as a.
JOINS = [
    "SELECT b.n AS x FROM c b JOIN {} a USING (age)",
    "SELECT b.n AS x FROM {} a JOIN c b USING (age)",
    "SELECT b.n AS x FROM {} a LEFT JOIN c b USING (age)",
    "SELECT b.n AS x FROM c b RIGHT JOIN {} a USING (age)",
    "SELECT b.n AS x FROM {} a, c b WHERE a.age = b.age",
    "SELECT b.n AS x FROM {} a JOIN c b ON a.age + 1 = b.age + 1",
    "SELECT b.n AS x FROM {} a JOIN c b ON b.age BETWEEN a.age AND a.age",
    "SELECT d.n AS x FROM {} a JOIN c b USING (age) JOIN c d ON d.age = b.age",
    "SELECT sex, b.n AS x FROM cells b JOIN {} a USING (age) WHERE sex = 'F'",
    "SELECT age < 5 AS is_young, b.n AS x FROM c b JOIN {} a USING (age)",
    "SELECT 2 * a.n - b.n AS x FROM {} a JOIN cells b ON a.age = b.age AND sex = 'F'",
    "SELECT (SELECT max(n) FROM c b WHERE b.age = a.age) AS x FROM {} a",
    "SELECT n AS x FROM c WHERE age IN (SELECT age FROM {})",
    "SELECT n AS x FROM {} a JOIN " + WEIGHTS + " USING (age)",
    "SELECT n * weight AS x FROM {} a JOIN " + WEIGHTS + " USING (age)",
    "SELECT n + 5000 * age * k AS x FROM {} a, (VALUES (1)) v(k)",
]


@pytest.mark.parametrize("cell", FIRST_CELLS)
@pytest.mark.parametrize("query", JOINS)
def test_a_join_on_an_omitted_key_covers_each_cell_that_may_be_selected(query, cell):
    table = combine_counts(query.format(cell))
    assert table.rows
    assert all(is_covered(intervals["x"], 2) for intervals in table.intervals)


def test_a_join_on_an_omitted_text_key_covers_each_cell_that_may_be_selected():
    query = """, s AS (SELECT sex, sum(n) AS n FROM cells GROUP BY sex)
        SELECT b.n AS x FROM (FROM s ORDER BY sex DESC LIMIT 1) a JOIN s b USING (sex)"""
    table = combine_counts_by_sex(query, [1000] * 16, [2] + [0] * 15)
    assert is_covered(table.intervals[0]["x"], 2)


@pytest.mark.parametrize("key", ["a.age", "b.age", "a.age * 10", "b.age * 10"])
@pytest.mark.parametrize("cell", FIRST_CELLS)
def test_a_join_whose_key_is_shown_keeps_its_interval(key, cell):
    table = combine_counts(f"SELECT {key} AS k, a.n + b.n AS x FROM {cell} a JOIN c b USING (age)")
    assert table.rows
    assert all(item["x"][1] - item["x"][0] < 60 and "k" not in item for item in table.intervals)


def test_a_join_with_too_many_pairs_is_unbounded_unless_its_shown_keys_are_unique(monkeypatch):
    monkeypatch.setattr("riverbend.aggregator.output_plan.MAX_OUTPUT_ROWS", 10)
    source = "cells JOIN (SELECT min(age) AS k FROM c) ON age = k WHERE sex = 'F'"
    assert combine_counts(f"SELECT sex, n AS x FROM {source}").intervals[0]["x"][0] <= 2
    assert combine_counts(f"SELECT sex, age, n AS x FROM {source}").intervals[0]["x"][0] > 900
