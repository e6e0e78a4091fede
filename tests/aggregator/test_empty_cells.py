"""As in plain SQL, a cell without patients enters no aggregate, window or subquery."""

import math

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from riverbend.aggregator.combine import combine_partials
from tests.aggregator.coverage import generate_query, is_covered, measure_coverage, prepare_query
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.aggregator.test_noised_selection import EPSILON, compile_release
from tests.query.harness import NOISELESS_EPSILON, compile_sql

MEAN = "SELECT avg(n) AS x FROM cells"
SHIFTED_JOIN = "FROM cells a {} JOIN cells b ON b.k = a.k + 1"
QUERIES = [
    *(
        f"SELECT {aggregate} AS x FROM cells"
        for aggregate in (
            *("avg(n)", "count(*)", "min(n)", "max(k)", "median(n)", "stddev(n)", "sum(n + 1)"),
            *("count_if(n < 800)", "first(n ORDER BY k)", "corr(n, k)", "avg(coalesce(m, 0))"),
        )
    ),
    *(
        f"SELECT k, {function} OVER (ORDER BY k {frame}) AS x FROM cells"
        for function, frame in (
            *(("avg(n)", "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING"), ("lag(n)", "")),
            *(("sum(n)", "ROWS 2 PRECEDING"), ("avg(n)", "RANGE 2 PRECEDING"), ("lead(k)", "")),
            ("avg(n)", "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING"),
            *(("first_value(n)", ""), ("ntile(3)", ""), ("percent_rank()", ""), ("count(*)", "")),
        )
    ),
    "SELECT avg(n) AS x FROM (SELECT sum(n) AS n FROM cells GROUP BY k // 2)",
    "SELECT count(t) AS x FROM (SELECT max(n) AS t FROM cells WHERE k % 30 > 40 - k // 30)",
    "SELECT avg(c) AS x FROM (SELECT count(*) AS c FROM cells GROUP BY k // 4)",
    "SELECT count(*) AS x FROM (SELECT DISTINCT k // 2 FROM cells)",
    "SELECT avg(n) x FROM (SELECT n FROM cells UNION ALL SELECT 5 UNION ALL SELECT s FROM cells)",
    "SELECT sum(n) AS x FROM (SELECT n FROM cells ORDER BY k DESC LIMIT 2)",
    "SELECT sum(n) AS x FROM (SELECT n FROM cells ORDER BY k LIMIT 2 OFFSET 1)",
    "SELECT sum(n) AS x FROM cells WHERE k = (SELECT max(k) FROM cells)",
    "SELECT sum(n) AS x FROM cells WHERE k NOT IN (SELECT k + 1 FROM cells)",
    "SELECT count(*) AS x FROM (SELECT k FROM cells EXCEPT SELECT k + 1 FROM cells)",
    "SELECT k, (SELECT avg(b.n) FROM cells b WHERE b.k < a.k) AS x FROM cells a",
    "SELECT sum(a.n) AS x " + SHIFTED_JOIN.format(""),
    "SELECT avg(b.n) AS x " + SHIFTED_JOIN.format("LEFT"),
    "SELECT a.k, coalesce(b.n, -500) AS x " + SHIFTED_JOIN.format("LEFT"),
    "SELECT count(*) AS x FROM cells a LEFT JOIN cells b ON b.k BETWEEN a.k + 1 AND a.k + 3",
    "SELECT a.k, b.n AS x FROM cells a ASOF JOIN cells b ON a.k > b.k",
    "SELECT avg(coalesce(n, 0)) AS x FROM range(20) AS keys(k) LEFT JOIN cells USING (k)",
    """SELECT k, a.n AS x FROM (SELECT k, n FROM cells ORDER BY k DESC LIMIT 3) a
        FULL JOIN (SELECT k + 1 AS k FROM cells) USING (k) WHERE a.n > 0""",
    """SELECT k, a.n AS x FROM (SELECT k // 4 + 4 AS k FROM cells GROUP BY 1) FULL JOIN
        (SELECT DISTINCT ON (k // 4) k // 4 AS k, n FROM cells ORDER BY k // 4, cells.k DESC) a
        USING (k) WHERE k < 4""",
]


@pytest.mark.parametrize("query", [*QUERIES, *map(generate_query, range(40))])
def test_values_without_noise_equal_plain_sql(query):
    release, totals, expected_rows = prepare_query(query, "gaps")
    rows = combine_partials(release, [totals], NOISELESS_EPSILON, {}).rows
    values = {row.get("k"): row["x"] for row in rows}
    for row in expected_rows:
        is_null = row["x"] is None or not math.isfinite(row["x"])
        expected = None if is_null else pytest.approx(float(row["x"]), abs=1e-4, rel=1e-6)
        assert values[row.get("k")] == expected


@pytest.mark.parametrize("distribution", ["gaps", "mixed"])
@pytest.mark.parametrize(
    "query",
    [
        *QUERIES,
        "SELECT count(*) AS x " + SHIFTED_JOIN.format("FULL"),
        "SELECT sum(b.n) AS x " + SHIFTED_JOIN.format("FULL"),
        *map(generate_query, range(15)),
    ],
)
def test_intervals_cover_plain_sql(query, distribution):
    hits = measure_coverage(query, distribution, 10 * EPSILON, 1, 16)
    assert_coverage(hits, query, may_overcover=True)


@pytest.mark.parametrize(
    ("cell_counts", "expected"),
    [([768] * 37 + [0] * 74, 768), ([20] * 111, 20), ([1130] + [20] * 110, 30)],
    ids=["empty cells", "small cells", "one large cell"],
)
def test_a_noised_mean_skips_empty_cells_and_keeps_small_ones(cell_counts, expected):
    release, values = compile_release(MEAN, cell_counts)
    generator = np.random.default_rng(0)
    for _ in range(10):
        partials = simulate_partials(release, values, EPSILON, 1, generator)
        (row,) = combine_partials(release, partials, EPSILON, {}).rows
        assert row["x"] == pytest.approx(expected, abs=10)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(n * age) AS x FROM cells",
        "SELECT sum(n) AS x FROM range(120) AS keys(age) LEFT JOIN cells USING (age)",
        "SELECT avg(coalesce(n, 0)) AS x FROM range(120) AS keys(age) LEFT JOIN cells USING (age)",
        """SELECT sum(n) OVER (ORDER BY age ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) AS x
            FROM cells""",
        "SELECT sum(n) OVER (ORDER BY age DESC) AS x FROM cells",
        "SELECT sum(n) OVER (ORDER BY age DESC RANGE 6 PRECEDING) / 7 AS x FROM cells",
        "SELECT sum(m) AS x FROM (SELECT 2 * sum(n) AS m FROM cells GROUP BY age // 10)",
    ],
)
def test_a_sum_of_counts_is_as_narrow_over_cells_that_may_be_empty(query):
    widths = []
    for count in (0, 1000):
        release, values = compile_release(query, [1000] + [count] * 110)
        low, high = combine_partials(release, [values], EPSILON, {}).intervals[0]["x"]
        widths.append(high - low)
    assert widths[0] == pytest.approx(widths[1], rel=0.25)


FILTERED_SUMS = """FROM (SELECT sum(length_of_stay) FILTER (WHERE age < 4) AS s, count(*) AS c
    FROM visits GROUP BY age)"""
SERIES = "FROM range(30) AS keys(k) LEFT JOIN cells USING (k)"


@pytest.mark.parametrize("aggregate", ["avg(s)", "min(s)", "count(s)", "sum(s + 5000)"])
def test_a_filtered_sum_without_values_may_be_null(aggregate):
    sql = f"SELECT {aggregate} AS x, sum(c) {FILTERED_SUMS}"
    release = compile_sql(sql, 1, keys={"age": list(range(12))}).release
    totals = [500_000] * 4 + [0] * 8 + [9_000] * 12 + [9_000] * 4 + [0] * 8
    totals += [0] * len(release.cutoff_components)
    expected = {"avg": 500_000, "min": 500_000, "cou": 4, "sum": 2_020_000}[aggregate[:3]]
    assert is_covered(
        combine_partials(release, [totals], 100 * EPSILON, {}).intervals[0]["x"], expected
    )


@pytest.mark.parametrize("value", ["coalesce({}, 99)", "CASE WHEN {} IS NULL THEN 99 ELSE 0 END"])
def test_a_null_test_of_a_sum_without_values_covers_both_outcomes(value):
    sql = f"SELECT {value.format('sum(length_of_stay)')} AS x FROM visits WHERE age > 108"
    release = compile_sql(sql, 1).release
    table = combine_partials(release, [[0] * release.value_count], EPSILON, {})
    assert table.intervals[0]["x"][0] <= 0 and table.intervals[0]["x"][1] >= 99


@pytest.mark.parametrize("aggregate", ["sum(s)", "avg(coalesce(s, 0))"])
def test_a_sum_is_as_narrow_over_sums_that_may_be_null(aggregate):
    sql = f"SELECT {aggregate} AS x, sum(c) {FILTERED_SUMS}"
    release, widths = compile_sql(sql, 1, keys={"age": list(range(60))}).release, []
    for total in (0, 10**7):
        totals = [10**7] * 4 + [total] * 56 + [9_000] * 60 + [0] * len(release.cutoff_components)
        low, high = combine_partials(release, [totals], EPSILON, {}).intervals[0]["x"]
        widths.append(high - low)
    assert widths[0] == pytest.approx(widths[1], rel=0.25)


@pytest.mark.parametrize(
    "sums",
    [
        f"SELECT sum(n) AS t {SERIES} GROUP BY k // 3",
        f"SELECT sum(n) OVER (ORDER BY k RANGE 2 PRECEDING) AS t {SERIES}",
        "SELECT (SELECT sum(b.n) FROM cells b WHERE b.k = a.k - 1) AS t FROM cells a",
        "SELECT sum(n) AS t FROM cells WHERE k > 20 UNION ALL SELECT sum(n) FROM cells",
        "SELECT sum(n) FILTER (WHERE k % 4 = 0) AS t FROM cells GROUP BY k // 4",
        """SELECT sum(n) OVER (ORDER BY k RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING) AS t
            FROM cells""",
    ],
)
@pytest.mark.parametrize("aggregate", ["avg(t)", "min(t)", "count(t)"])
def test_a_sum_of_only_empty_cells_may_be_null(sums, aggregate):
    query = f"SELECT {aggregate} AS x FROM ({sums})"
    assert_coverage(measure_coverage(query, "gaps", 10 * EPSILON, 1, 16), query, may_overcover=True)


def combine_counts_by_sex(query, women, others):
    """Return the result of query over counts for the ages 0 to 15, of women and of a rare sex."""
    sql = f"WITH cells AS (SELECT sex, age, count(*) AS n FROM visits GROUP BY ALL) {query}"
    release = compile_sql(sql, 1, keys={"sex": ["F", "U"], "age": list(range(16))}).release
    totals = women + others + [0] * len(release.cutoff_components)
    return combine_partials(release, [totals], 10 * EPSILON, {})


LATEST_COUNT = "SELECT n AS x FROM cells WHERE sex = 'F' ORDER BY age DESC LIMIT 1"


@pytest.mark.parametrize("query", [LATEST_COUNT, "SELECT avg(n) AS x FROM cells WHERE sex = 'F'"])
def test_a_rare_category_does_not_fill_the_empty_cells_of_another(query):
    table = combine_counts_by_sex(query, [1000] * 10 + [0] * 6, [6] * 10 + [0] * 6)
    assert table.rows == [{"x": 1000}]


def test_a_rare_combination_does_not_fill_the_cells_of_unused_key_values():
    sql = """SELECT avg(n) AS x FROM (SELECT sex, visit_type, age, count(*) AS n FROM visits
        GROUP BY ALL) WHERE sex = 'F' AND visit_type = 'inpatient'"""
    keys = {"sex": ["F", "M"], "visit_type": ["inpatient", "telehealth"], "age": list(range(16))}
    release = compile_sql(sql, 1, keys=keys).release
    totals = [item for count in (500, 6, 500, 500) for item in [count] * 10 + [0] * 6]
    totals += [0] * len(release.cutoff_components)
    assert combine_partials(release, [totals], 10 * EPSILON, {}).rows == [{"x": 500}]


@pytest.mark.parametrize(
    "query",
    [
        LATEST_COUNT,
        "SELECT DISTINCT ON (sex) sex, n AS x FROM cells ORDER BY sex, age DESC",
        """SELECT x FROM (SELECT n AS x, rank() OVER (ORDER BY age DESC) AS r FROM cells
            WHERE sex = 'F') WHERE r = 1""",
        f"SELECT a.age, x FROM cells a, ({LATEST_COUNT})",
        f"({LATEST_COUNT}) UNION ALL SELECT sum(n) FROM cells",
    ],
)
def test_the_interval_of_the_last_row_covers_a_cell_that_noise_hides(query):
    table = combine_counts_by_sex(query, [1000] * 10 + [2] + [0] * 5, [0] * 16)
    assert all(is_covered(table.intervals[0]["x"], count) for count in (2, 1000))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT age, n AS x FROM cells WHERE sex = 'F' ORDER BY age DESC LIMIT 1",
        "SELECT 'age ' || age, n AS x FROM cells WHERE sex = 'F' ORDER BY age DESC LIMIT 1",
        "SELECT n AS x FROM cells WHERE sex = 'F' ORDER BY age LIMIT 1",
    ],
)
def test_a_row_whose_cell_is_shown_or_certain_keeps_its_interval(query):
    table = combine_counts_by_sex(query, [1000] * 10 + [2] + [0] * 5, [0] * 16)
    low, high = table.intervals[0]["x"]
    assert 990 < low < 1000 < high < 1010


@pytest.mark.parametrize("epsilon", [EPSILON, NOISELESS_EPSILON])
def test_a_full_join_lists_each_key_once(epsilon):
    query = "SELECT k FROM cells FULL JOIN (SELECT k + 1 AS k FROM cells) USING (k)"
    release, totals, _ = prepare_query(query, "gaps")
    rows = combine_partials(release, [totals], epsilon, {}).rows
    assert sorted(row["k"] for row in rows) == list(range(31))


def test_a_limit_takes_empty_cells_last():
    query = "SELECT age, n FROM cells ORDER BY age DESC LIMIT 3"
    release, values = compile_release(query, [800, 900] + [0] * 109)
    rows = combine_partials(release, [values], EPSILON, {}).rows
    assert [row["age"] for row in rows] == [110, 1, 0]


def test_an_earlier_request_keeps_its_estimate_and_covers_both_meanings():
    release, values = compile_release(MEAN, [768] * 37 + [0] * 74)
    table = combine_partials(replace(release, row_count_indexes=UNSET), [values], EPSILON, {})
    assert table.rows == [{"x": 256}]
    assert all(is_covered(table.intervals[0]["x"], value) for value in (256, 768))
