"""An outer join's intervals cover a key that a noised selection moves into or out of a side."""

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from tests.aggregator.coverage import is_covered
from tests.aggregator.simulation import simulate_partials
from tests.query.harness import compile_sql

CELLS = "WITH c AS (SELECT sex, count(*) AS n FROM visits WHERE sex IN ('F', 'M') GROUP BY 1)"
TRIAL_COUNT = 40
# With counts of 1001 for F and 1000 for M, each of these has only F.
SELECTIONS = [
    "FROM c WHERE n > 1000",
    "FROM c ORDER BY n DESC LIMIT 1",
    "FROM c WHERE n = (SELECT max(n) FROM c)",
    "SELECT a.* FROM (FROM c WHERE n > 1000) a JOIN c b USING (sex)",
]
# Each gives 1001 for F and 0 for M, with u as the cells of at most 1000 visits.
QUERIES = [
    "SELECT sex, coalesce(t.n, 0) AS x FROM t FULL JOIN c USING (sex)",
    "SELECT sex, coalesce(t.n, 0) AS x FROM c FULL JOIN t USING (sex)",
    "SELECT sex, coalesce(t.n, 0) AS x FROM t RIGHT JOIN c USING (sex)",
    "SELECT sex, coalesce(t.n, 0) AS x FROM t FULL JOIN u USING (sex)",
    "SELECT sex, coalesce(t.n, 0) AS x FROM u FULL JOIN t USING (sex)",
    "SELECT sex, coalesce(t.n, 0) AS x FROM t FULL JOIN u USING (sex) FULL JOIN c USING (sex)",
    "SELECT sex, if(t.n IS NULL, 0, c.n) AS x FROM t FULL JOIN c USING (sex)",
    "SELECT c.sex, coalesce(t.n, 0) AS x FROM t FULL JOIN c ON t.sex = c.sex",
    """SELECT coalesce(t.sex, c.sex) AS sex, coalesce(t.n, 0) AS x
        FROM t FULL JOIN c ON t.sex = c.sex""",
    """SELECT sex, coalesce(m - 1, 0) AS x
        FROM (SELECT sex, n + 1 AS m FROM t) FULL JOIN c USING (sex)""",
]


def list_intervals(query, counts):
    """Return the sex and the interval of x for each row of TRIAL_COUNT noised results."""
    release = compile_sql(f"{CELLS} {query}", 1).release
    totals = np.concatenate(
        [
            counts if table.cell_count == 2 else [0]
            for table in release.tables
            for _ in table.components
        ]
    )
    generator, results = np.random.default_rng(0), []
    for _ in range(TRIAL_COUNT):
        partials = simulate_partials(release, totals, 10**9, 2, generator)
        table = combine_partials(release, partials, 10**9, {})
        pairs = zip(table.rows, table.intervals, strict=True)
        results += [(row["sex"], intervals["x"]) for row, intervals in pairs]
    return results


def assert_coverage(query):
    results = list_intervals(query, [1001, 1000])
    for sex, expected in (("F", 1001), ("M", 0)):
        hits = [is_covered(interval, expected) for key, interval in results if key == sex]
        assert hits
        assert np.mean(hits) >= 0.9


@pytest.mark.parametrize("selection", SELECTIONS)
@pytest.mark.parametrize("query", QUERIES)
def test_an_outer_join_covers_a_key_that_noise_selects(query, selection):
    assert_coverage(f", t AS ({selection}), u AS (FROM c WHERE n <= 1000) {query}")


BRANCHES = [
    "SELECT sex, n AS x FROM t",
    "SELECT sex, t.n AS x FROM t LEFT JOIN c USING (sex)",
    "SELECT sex, c.n AS x FROM c JOIN t USING (sex)",
    "SELECT sex, n AS x FROM c SEMI JOIN t USING (sex)",
    "SELECT sex, n + 0 * (SELECT sum(n) FROM c) AS x FROM t",
    "SELECT sex, sum(n) AS x FROM t GROUP BY 1",
]
OTHER_BRANCHES = [
    "SELECT sex, 0 AS x FROM c ANTI JOIN t USING (sex)",
    "SELECT sex, 0 AS x FROM (FROM c ANTI JOIN t USING (sex)) JOIN c USING (sex)",
]


@pytest.mark.parametrize("selection", SELECTIONS[::2])
@pytest.mark.parametrize("other_branch", OTHER_BRANCHES)
@pytest.mark.parametrize("branch", BRANCHES)
def test_a_union_covers_a_key_that_noise_moves_between_its_branches(
    branch, other_branch, selection
):
    assert_coverage(f", t AS ({selection}) {branch} UNION ALL {other_branch}")


def test_a_union_covers_a_key_that_a_join_on_a_noised_value_moves():
    joined = "SELECT sex, {} AS x FROM c JOIN (SELECT {}(n) AS m FROM c) ON n = m"
    assert_coverage(f"{joined.format('n', 'max')} UNION ALL {joined.format(0, 'min')}")


@pytest.mark.parametrize("branch", BRANCHES[:3])
def test_a_key_that_cannot_move_keeps_its_interval(branch):
    query = f", t AS ({SELECTIONS[0]}) {branch} UNION ALL {OTHER_BRANCHES[1]}"
    results = list_intervals(query, [2000, 1000])
    assert all(high - low < 20 for sex, (low, high) in results if sex == "F")


def test_a_full_join_covers_a_match_that_noise_decides():
    assert_coverage(
        """SELECT b.sex, coalesce(a.n, 0) AS x
        FROM c a FULL JOIN c b ON a.sex = b.sex AND a.n > 1000"""
    )


@pytest.mark.parametrize("selection", SELECTIONS[:2])
def test_a_certain_selection_keeps_its_intervals(selection):
    results = list_intervals(f", t AS ({selection}) {QUERIES[0]}", [2000, 500])
    assert len(results) == 2 * TRIAL_COUNT
    assert all(high - low < 20 for _, (low, high) in results)
