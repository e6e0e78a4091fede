"""Intervals cover a maximum of cells near their noise, and a capped function at its minimum."""

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from tests.aggregator.coverage import is_covered
from tests.aggregator.simulation import simulate_partials
from tests.query.harness import compile_sql

CELLS = """WITH cells AS (
    SELECT length_of_stay AS k, count(*) AS n FROM visits GROUP BY 1) """
EPSILON = 10**8


def simulate_tables(query, count, trial_count):
    """Return noised results over 366 cells with count patients each."""
    release, generator = compile_sql(CELLS + query, 1).release, np.random.default_rng(0)
    totals = [count] * release.value_count
    return [
        combine_partials(
            release, simulate_partials(release, totals, EPSILON, 3, generator), EPSILON, {}
        )
        for _ in range(trial_count)
    ]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(n) AS x FROM cells",
        "SELECT -min(-n) AS x FROM cells",
        "SELECT quantile_disc(n, 1) AS x FROM cells",
        "SELECT max(n) OVER (ORDER BY k) AS x FROM cells ORDER BY k",
        "SELECT max(n) AS x FROM cells GROUP BY k % 2",
    ],
)
def test_the_maximum_of_cells_that_may_be_empty_is_covered(query):
    tables = simulate_tables(query, 115, 60)
    assert np.mean([is_covered(table.intervals[-1]["x"], 115) for table in tables]) >= 0.9


@pytest.mark.parametrize(
    "value",
    [
        "least(d * d, 2)",
        "-greatest(-d * d, -2)",
        "least(power(d, 2) / 20, 1)",
        "CASE WHEN d * d < 2 THEN d * d ELSE 2 END",
        "coalesce(CASE WHEN d * d < 2 THEN d * d END, 2)",
    ],
)
def test_the_minimum_of_a_capped_square_is_covered(value):
    query = f"SELECT {value} AS x FROM (SELECT n - 1000 AS d FROM cells)"
    tables = simulate_tables(query, 1_000, 3)
    assert np.mean([is_covered(row["x"], 0) for table in tables for row in table.intervals]) >= 0.92


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="noise separates equal values")
@pytest.mark.parametrize(("value", "expected"), [("max(n)", 1_000), ("count(DISTINCT n)", 1)])
def test_an_extreme_or_a_distinct_count_of_close_values_has_no_bias(value, expected):
    tables = simulate_tables(f"SELECT {value} AS x FROM cells", 1_000, 20)
    assert np.mean([table.rows[0]["x"] for table in tables]) == pytest.approx(expected, abs=25)
