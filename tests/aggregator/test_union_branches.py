"""A row of a union has the estimate and the interval that it has in its branch alone."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from riverbend.aggregator.combine import combine_partials
from riverbend.model.release import ColumnRange
from tests.aggregator.coverage import measure_coverage
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.query.harness import compile_sql

CELLS = """WITH cells AS (
    SELECT age AS k, count(*) AS n, count_if(sex = 'F') AS part, count_if(sex = 'U') AS rare
    FROM (SELECT DISTINCT ON (patient_id) * FROM visits) WHERE age < 40 GROUP BY 1) """
TOTALS = ["n", "part", "rare"]
VALUES = [*TOTALS, "part / n", "rare / n", "100 * rare / n", "n - part", "rare::DECIMAL(9, 2)"]
SELECTIONS = [
    *("", "WHERE k % 3 = 0", "WHERE n > 1000", "WHERE n > 5000"),
    *("ORDER BY n DESC, k LIMIT 1", "ORDER BY part, k LIMIT 5"),
]
WRAPPERS = ["{}", "FROM ({}) ORDER BY k", "FROM ({}) WHERE branch <> 1"]
EPSILON = 10**8


def combine_rows(query, partials):
    """Return the estimate and the interval of x, by branch and key."""
    release = compile_sql(CELLS + query, 1).release
    table = combine_partials(release, partials, EPSILON, {})
    pairs = zip(table.rows, table.intervals, strict=True)
    return {(row["branch"], row["k"]): (row["x"], *item["x"]) for row, item in pairs}


def simulate_cells(seed):
    release = compile_sql(f"{CELLS} FROM cells", 1).release
    totals = np.repeat([1_000, 500, 0], 40)
    return simulate_partials(release, totals, EPSILON, 3, np.random.default_rng(seed))


@pytest.mark.parametrize("seed", range(60))
def test_a_union_equals_its_branches(seed):
    generator, partials = random.Random(seed), simulate_cells(seed)
    branches = [
        f"""(SELECT {index} AS branch, k, {generator.choice(VALUES)} AS x
        FROM cells {generator.choice(SELECTIONS)})"""
        for index in range(generator.randint(2, 4))
    ]
    wrapper, expected = generator.choice(WRAPPERS), {}
    for branch in branches:
        expected |= combine_rows(wrapper.format(branch), partials)
    union = branches[0]
    for branch in branches[1:]:
        union = generator.choice(["{} UNION ALL {}", "{1} UNION ALL ({0})"]).format(union, branch)
    actual = combine_rows(wrapper.format(union), partials)
    assert actual.keys() == expected.keys()
    for key, values in expected.items():
        # The ends of a whole number are rounded, unless the union makes it a double.
        tolerance = 1 if isinstance(values[0], int) else 1e-9
        assert actual[key][0] == pytest.approx(values[0]), key
        assert actual[key][1:] == pytest.approx(values[1:], abs=tolerance), key


@pytest.mark.parametrize("value", ["x", "x + 0", "round(x, 2)"])
def test_a_count_beside_a_rate_is_not_restricted(value):
    query = f"""SELECT branch, k, {value} AS x FROM (
        SELECT 0 AS branch, k, rare AS x FROM cells UNION ALL SELECT 1, k, rare / n FROM cells)"""
    rows = combine_rows(query, simulate_cells(0))
    assert min(rows[0, key][0] for key in range(40)) < -20


def test_the_range_of_an_earlier_release_does_not_restrict_a_count():
    query = "SELECT rare AS x FROM cells UNION ALL SELECT rare / n FROM cells"
    release = compile_sql(CELLS + query, 1).release
    release = replace(release, column_ranges=(ColumnRange(release.columns[0].source, 0.0, None),))
    values = [row["x"] for row in combine_partials(release, simulate_cells(0), EPSILON, {}).rows]
    assert min(values[:40]) < -20 and min(values[40:]) == 0


def test_a_selection_among_the_branches_of_a_union_widens_its_interval():
    branches = " UNION ALL ".join(f"SELECT k, n AS x FROM cells WHERE k = {k}" for k in range(30))
    query = f"FROM ({branches}) ORDER BY x DESC LIMIT 1"
    assert_coverage(measure_coverage(query, "equal", 10**9, 3, 60), query, may_overcover=True)
