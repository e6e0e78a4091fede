"""Every 95% interval holds the noise-free value at least about that often."""

import math
import random

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.margins import compute_margin
from riverbend.privacy.sensitivity import compute_noise_scales
from tests.aggregator.coverage import CELL_SIZES, generate_query, measure_coverage
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.aggregator.test_noised_selection import EPSILON, compile_release
from tests.query.harness import compile_sql

RANKED = "(SELECT *, row_number() OVER (ORDER BY n DESC) AS position FROM cells)"


@pytest.mark.parametrize(
    ("query", "distribution"),
    [
        ("SELECT max(n) AS x FROM cells", "equal"),
        ("SELECT min(n) / avg(n) AS x FROM cells", "equal"),
        ("SELECT max((abs(s - 200) - 200) ** 2) AS x FROM cells", "equal"),
        ("SELECT stddev(n) AS x FROM cells", "equal"),
        ("SELECT quantile_cont(n, 0.9) AS x FROM cells", "equal"),
        ("SELECT corr(n, k) AS x FROM cells", "large"),
        ("SELECT sum((n - 100) ** 2 / 100) AS x FROM cells", "equal"),
        ("SELECT product(1 - greatest(n, 0) / 5000) AS x FROM cells", "small"),
        ("SELECT k, m - lag(m) OVER (ORDER BY k) AS x FROM cells", "small"),
        ("SELECT k, m * (20 - m) AS x FROM cells", "small"),
        ("SELECT k, 1 / (1 + n * n) AS x FROM cells", "small"),
        ("SELECT k, n = 100 AS x FROM cells", "equal"),
        ("SELECT k, 1000 / n AS x FROM cells WHERE k % 6 = 1", "small"),
        (f"SELECT sum(CASE WHEN position <= 10 THEN n END) AS x FROM {RANKED}", "equal"),
        (f"SELECT k, sum(n) FILTER (position <= 10) OVER () AS x FROM {RANKED}", "equal"),
        ("SELECT k, sum(n) OVER (ORDER BY n DESC, k) AS x FROM cells", "equal"),
        ("SELECT k, sum(n) OVER (PARTITION BY n > 110) AS x FROM cells", "equal"),
        ("SELECT k, lag(k) OVER (ORDER BY k) AS x FROM cells WHERE n >= 100", "equal"),
        ("SELECT n AS x FROM cells ORDER BY n DESC LIMIT 1", "equal"),
        ("SELECT n / 7 AS x FROM cells ORDER BY n DESC LIMIT 1", "equal"),
    ],
)
def test_interval_covers_a_nonlinear_expression(query, distribution):
    hits = measure_coverage(query, distribution, EPSILON, 3, trial_count=80)
    assert_coverage(hits, query, may_overcover=True)


@pytest.mark.parametrize("seed", range(100))
def test_interval_covers_a_generated_expression(seed):
    query, generator = generate_query(seed), random.Random(seed)
    distribution, epsilon = generator.choice(list(CELL_SIZES)), 10 ** generator.randint(8, 11)
    hits = measure_coverage(query, distribution, epsilon, generator.choice([1, 12]), trial_count=40)
    assert_coverage(hits, query, may_overcover=True)


def simulate_intervals(release, values, trial_count):
    generator = np.random.default_rng(0)
    values = values + [0] * len(release.cutoff_components)
    for _ in range(trial_count):
        partials = simulate_partials(release, values, EPSILON, 1, generator)
        yield [row["x"] for row in combine_partials(release, partials, EPSILON, {}).intervals]


def test_interval_covers_a_quantile_of_sparse_values():
    release = compile_sql("SELECT quantile_cont(length_of_stay, 0.75) AS x FROM visits", 1).release
    histogram = np.bincount([30] * 1300 + [90] * 890 + [360] * 810, minlength=366).tolist()
    hits = [low <= 360 <= high for ((low, high),) in simulate_intervals(release, histogram, 300)]
    assert_coverage(hits, "quartile", may_overcover=True)


def compile_largest_release(expression):
    """Return a release of 12 counts in each of 8,192 cells."""
    counts = ", ".join(f"count_if(systolic_bp > {100 + index}) AS n{index}" for index in range(12))
    sql = f"""SELECT {expression} AS x
        FROM (SELECT age, length_of_stay, {counts} FROM visits GROUP BY 1, 2)"""
    keys = {"age": list(range(64)), "length_of_stay": list(range(128))}
    return compile_sql(sql, 1, keys=keys).release


def test_distant_values_of_a_partial_have_independent_noise():
    (intervals,) = simulate_intervals(compile_largest_release("n0 - n4"), [0] * 98_304, 1)
    assert_coverage([low <= 0 <= high for low, high in intervals], "difference")


def test_total_of_the_largest_release_has_the_margin_of_its_noise():
    release = compile_largest_release(f"sum({' + '.join(f'n{index}' for index in range(12))})")
    expected = compute_margin(compute_noise_scales(release, EPSILON)[0][0], 98_304)
    margins = [(high - low) / 2 for ((low, high),) in simulate_intervals(release, [0] * 98_304, 8)]
    assert np.mean(margins) == pytest.approx(expected, rel=0.2)


def combine_counts(query, cell_counts):
    release, values = compile_release(query, cell_counts)
    return combine_partials(release, [values], EPSILON, {})


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max(n) AS x FROM cells",
        "SELECT n AS x FROM cells ORDER BY n DESC LIMIT 1",
        "SELECT n AS x FROM cells WHERE n > 5000",
        "SELECT sum(greatest(n, 0)) AS x FROM cells WHERE age = 0",
        "SELECT sqrt(abs(n * n)) AS x FROM cells",
        "SELECT sum(n) OVER (ORDER BY n DESC) AS x FROM cells",
        "SELECT lag(n) OVER (ORDER BY n DESC) AS x FROM cells QUALIFY age = 1",
        f"SELECT sum(CASE WHEN position = 1 THEN n END) AS x FROM {RANKED}",
    ],
)
def test_selection_that_noise_cannot_change_keeps_the_interval_of_its_cell(query):
    cell_counts = [10_000, 2_000] + [10] * 109
    expected = combine_counts("SELECT n AS x FROM cells", cell_counts).intervals[0]["x"]
    assert combine_counts(query, cell_counts).intervals[0]["x"] == pytest.approx(expected, abs=6)


def test_quotient_whose_divisor_may_be_near_zero_is_unbounded():
    table = combine_counts(
        "SELECT 1 / (n / 3 - 1) AS x, (1 / sqrt(n))::INT AS y FROM cells", [3] * 111
    )
    assert table.intervals[0] == {"x": (-math.inf, math.inf), "y": (0, math.inf)}


def test_mean_of_cells_that_may_be_absent_stays_within_their_values():
    table = combine_counts("SELECT avg(n) AS x FROM cells WHERE n >= 5000", [5_000] * 111)
    assert table.intervals[0]["x"] == pytest.approx((5_000, 5_000), rel=0.1)


@pytest.mark.parametrize("epsilon", [4, 7, 10])
def test_interval_covers_a_total_of_many_cells_whose_noise_is_mostly_zero(epsilon):
    sql = """SELECT sum(n) AS x FROM (SELECT cost, count(*) AS n
        FROM (SELECT max(total_cost)::INT AS cost FROM visits GROUP BY patient_id) GROUP BY 1)"""
    release = compile_sql(sql, keys={"cost": {"min": 1, "max": 10_000}}).release
    generator, units, hits = np.random.default_rng(0), epsilon * 10**9, []
    for _ in range(30):
        partials = simulate_partials(release, 100, units, 1, generator)
        low, high = combine_partials(release, partials, units, {}).intervals[0]["x"]
        hits.append(low <= 1_000_000 <= high)
    assert_coverage(hits, sql, may_overcover=True)
