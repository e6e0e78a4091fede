"""An aggregate over the cells that noised values select has a covering interval, or is refused."""

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.model.epsilon import MAX_EPSILON_UNITS
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.query.harness import compile_sql

CELLS = "WITH cells AS (SELECT age, count(*) AS n FROM visits GROUP BY age) "
EPSILON = 10**8
CELL_COUNTS = {
    "uniform": list(range(111)),
    "at the threshold": [50] * 96 + [1000] * 15,
    "above the threshold": [51] * 111,
}


def compile_release(query, cell_counts):
    release = compile_sql(CELLS + query, 1).release
    return release, cell_counts + [0] * len(release.cutoff_components)


@pytest.mark.parametrize("distribution", CELL_COUNTS)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) AS x FROM cells WHERE n > 50",
        "SELECT count_if(n > 50) AS x FROM cells",
        "SELECT sum(CASE WHEN n <= 50 THEN 0 WHEN n < 2000 THEN 1 END) AS x FROM cells",
        "SELECT sum(n) AS x FROM cells WHERE n > 50",
        "SELECT min(age) AS x FROM cells WHERE n > 50",
        "SELECT count_if(n > 50) OVER () AS x FROM cells",
        "SELECT count(*) OVER () AS x FROM cells WHERE n > 50",
        "SELECT lag(n) OVER (ORDER BY age), sum(n) OVER () AS x FROM cells WHERE n > 50 LIMIT 3",
        "SELECT max(y) AS x FROM (SELECT sum(n) OVER (ORDER BY age) y FROM cells WHERE n > 50)",
    ],
)
def test_interval_covers_the_selection(query, distribution):
    release, values = compile_release(query, CELL_COUNTS[distribution])
    expected = combine_partials(release, [values], MAX_EPSILON_UNITS, {}).rows[0]["x"]
    generator, hits = np.random.default_rng(0), []
    for _ in range(40):
        partials = simulate_partials(release, values, EPSILON, 1, generator)
        low, high = combine_partials(release, partials, EPSILON, {}).intervals[0]["x"]
        hits.append(low <= expected <= high)
    assert_coverage(hits, query, may_overcover=True)


def test_cells_far_from_the_threshold_give_an_exact_count():
    query = "SELECT age // 50 AS band, count(*) AS x FROM cells WHERE n > 500 GROUP BY 1"
    release, values = compile_release(query, CELL_COUNTS["at the threshold"])
    table = combine_partials(release, [values], EPSILON, {})
    assert table.rows == [{"band": 1, "x": 4}, {"band": 2, "x": 11}]
    assert table.intervals == [{"x": (4, 4)}, {"x": (11, 11)}]


def test_positional_windows_count_only_the_selected_cells():
    query = """SELECT age, row_number() OVER w AS position, lag(age) OVER w AS previous,
        count(*) OVER (w ROWS 1 PRECEDING) AS recent, count(*) OVER w AS running
        FROM cells WHERE n > 500 AND age % 7 = 0 WINDOW w AS (ORDER BY age)"""
    release, values = compile_release(query, CELL_COUNTS["at the threshold"])
    rows = combine_partials(release, [values], EPSILON, {}).rows
    assert [tuple(row.values()) for row in rows] == [(98, 1, None, 1, 1), (105, 2, 98, 2, 2)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT n > 50, count(*) FROM cells GROUP BY 1",
        "SELECT sum(n) FROM (SELECT n FROM cells ORDER BY n DESC LIMIT 5)",
        "SELECT count(*) FROM cells a JOIN cells b ON a.n > b.n",
        "SELECT sum(n) OVER () FROM (SELECT n FROM cells ORDER BY n DESC LIMIT 5)",
        "SELECT sum(y) FROM (SELECT lag(n) OVER (ORDER BY age) AS y FROM cells WHERE n > 50)",
        "SELECT count_if(n IN (1, 2)) FROM cells",
    ],
)
def test_selection_without_an_interval_is_refused(query):
    with pytest.raises(InvalidRequestError, match="no interval would cover that selection"):
        compile_sql(CELLS + query, 1)
