"""Estimates and intervals stay within the ranges that their SQL implies."""

import math

import numpy as np
import pytest
from scipy.optimize import isotonic_regression

from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoff_intervals import open_biased_intervals
from riverbend.aggregator.cutoffs import combine_cutoff_counts, list_text_notices
from riverbend.aggregator.implied_ranges import fit_monotonic
from tests.aggregator.coverage import is_covered
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.aggregator.test_noised_selection import EPSILON
from tests.query.harness import NOISELESS_EPSILON, compile_sql

LIFE_TABLE = """SELECT k, {} AS x FROM (SELECT age AS k, count_if(sex = 'F') AS d,
    sum(count(*)) OVER (ORDER BY age DESC) AS n FROM visits GROUP BY age) ORDER BY k"""
CURVES = [
    "product(1 - d / n) OVER (ORDER BY k)",
    "round(product((n - d) * 1.0 / nullif(n, 0)) OVER (ORDER BY k), 8)",
    "exp(sum(ln(1 - d::DOUBLE / n)) OVER (ORDER BY k ROWS UNBOUNDED PRECEDING))",
    "exp(-sum(d / greatest(n, 1)) OVER (ORDER BY k))",
]


def simulate_curves(release, first_exit_count, death_share, trial_count):
    """Yield the exact curve with the estimates and intervals of each trial."""
    exits = [int(first_exit_count * 0.8**index) + 1 for index in range(21)]
    totals = [int(count * death_share) for count in exits] + exits
    totals += [0] * len(release.cutoff_components)
    expected = [row["x"] for row in combine_partials(release, [totals], NOISELESS_EPSILON, {}).rows]
    generator = np.random.default_rng(0)
    for _ in range(trial_count):
        partials = simulate_partials(release, totals, 5 * EPSILON, 3, generator)
        table = combine_partials(release, partials, 5 * EPSILON, {})
        yield expected, [row["x"] for row in table.rows], [row["x"] for row in table.intervals]


@pytest.mark.parametrize("curve", CURVES)
@pytest.mark.parametrize(("first_exit_count", "death_share"), [(10, 0.3), (300, 0), (2_000, 0.2)])
def test_a_survival_curve_falls_within_0_and_1(curve, first_exit_count, death_share):
    release = compile_sql(LIFE_TABLE.format(curve), 1, keys={"k": list(range(21))}).release
    assert len(release.tables[0].components) == 2
    hits = []
    for expected, values, intervals in simulate_curves(release, first_exit_count, death_share, 63):
        points = [1, *(value for value in values if value is not None), 0]
        assert points == sorted(points, reverse=True)
        for value, (low, high) in zip(values, intervals, strict=True):
            assert 0 <= low <= (low if value is None else value) <= high <= 1
        if first_exit_count == 2_000:
            assert intervals[8][1] - intervals[8][0] < 0.05
        index = len(hits) % len(values)
        hits.append(is_covered(intervals[index], expected[index]))
    assert_coverage(hits, curve, may_overcover=True)


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("count_if(age > 9) / count(*)", (0, 1)),
        ("round(100.0 * count_if(age > 9) / nullif(count(*), 0), 1)", (0, 100)),
        ("1 - sum(CASE WHEN age > 9 THEN 1 ELSE 0 END) / count(*)", (0, 1)),
        ("count_if(age > 9 AND sex = 'F') / count_if(sex = 'F')", (0, 1)),
        ("count_if(age > 9) / count_if(sex = 'F')", (0, math.inf)),
        ("count(*) / count_if(age > 9)", (0, math.inf)),
        ("count(*) / count(DISTINCT patient_id)", (0, math.inf)),
        ("sum(age) / count(*)", (0, math.inf)),
        ("sum(age - 50) / count(*)", None),
        ("count(*) / 2", None),
    ],
)
def test_only_a_proven_range_of_a_quotient_is_applied(expression, expected):
    release = compile_sql(f"SELECT {expression} FROM visits", 3).release
    assert [item.limits for item in release.column_ranges or ()] == [expected] * bool(expected)


@pytest.mark.parametrize(
    ("expression", "totals", "expected"),
    [
        ("count(*)", [1, 1], (1, math.inf)),
        ("count(*)", [1, 0], (1, 1)),
        ("2 * sum(age)", [40, 1], (80, math.inf)),
        ("10 - count(*)", [1, 1], (-math.inf, math.inf)),
        ("sum(age - 50)", [1, 1], (-math.inf, math.inf)),
        ("count_if(age > 9) / count(*)", [1, 2, 1], (0, 1)),
    ],
)
def test_a_detected_cutoff_opens_the_ends_that_it_can_pass(expression, totals, expected):
    release = compile_sql(f"SELECT {expression} AS x FROM visits", 1).release
    counts = combine_cutoff_counts(release, [totals], NOISELESS_EPSILON)
    table = combine_partials(release, [totals], NOISELESS_EPSILON, {})
    assert open_biased_intervals(release, counts, table.intervals) == [{"x": expected}]


@pytest.mark.parametrize("value", ["count(*)", "sum(hba1c)", "count(*) / 7"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {} AS x FROM visits",
        "WITH t AS (SELECT {} AS y FROM visits) SELECT y AS x FROM t UNION ALL SELECT y FROM t",
    ],
)
def test_a_number_that_is_cast_to_text_keeps_its_interval(sql, value):
    def combine(expression):
        release = compile_sql(sql.format(expression), 1).release
        return combine_partials(release, [[154, 0]], EPSILON, {})

    number, text, sentence = map(combine, (value, f"({value})::VARCHAR", f"({value}) || ' rows'"))
    assert isinstance(text.rows[0]["x"], str)
    assert text.intervals[0]["x"] == pytest.approx(number.intervals[0]["x"], rel=0.1)
    assert not list_text_notices(text.rows, text.intervals)
    assert list_text_notices(sentence.rows, sentence.intervals)[0].startswith("x: text made from")


@pytest.mark.parametrize(("aggregate", "expected"), [("sum(p)", 1.5), ("product(1 + p)", 3.375)])
def test_a_total_in_a_subquery_can_exceed_the_range_of_one_term(aggregate, expected):
    sql = f"""WITH r AS (SELECT sex, count_if(age > 9) / count(*) AS p FROM visits GROUP BY sex)
        SELECT (SELECT {aggregate} FROM r b WHERE b.sex <= r.sex) AS x FROM r ORDER BY sex"""
    release = compile_sql(sql, 1).release
    table = combine_partials(release, [[5] * 3 + [10] * 3 + [0]], NOISELESS_EPSILON, {})
    assert table.rows[-1] == {"x": expected}


def test_the_noise_of_empty_cells_does_not_lower_a_curve():
    release = compile_sql(LIFE_TABLE.format(CURVES[0]), 1).release
    totals = [0] * 108 + [30] * 3 + [0] * 108 + [1_000] * 3 + [0]
    generator, values = np.random.default_rng(0), []
    for _ in range(30):
        partials = simulate_partials(release, totals, 5 * EPSILON, 1, generator)
        values.append(combine_partials(release, partials, 5 * EPSILON, {}).rows[108]["x"])
    assert np.mean(values) == pytest.approx(0.99, abs=0.002)


def test_detected_clamping_opens_an_interval_beyond_the_declared_bounds():
    sql = "SELECT avg(length_of_stay) AS x FROM visits"
    release = compile_sql(sql, 1, bounds={"length_of_stay": [0, 1]}).release
    counts = combine_cutoff_counts(release, [[500] * release.value_count], NOISELESS_EPSILON)
    assert "clamping" in {count.cause for count in counts if count.is_detected}
    assert open_biased_intervals(release, counts, [{"x": (0.9, 1)}])[0]["x"][1] == math.inf


def compile_life_table(curve, at_risk, bin_count):
    sql = f"""WITH c AS (SELECT age AS k, count_if(sex = 'F') AS d, count(*) AS e,
        sum(count(*)) OVER (ORDER BY age) AS exited
        FROM (SELECT max(age) AS age, max(sex) AS sex FROM visits GROUP BY patient_id) GROUP BY age)
        SELECT k, {curve} AS x FROM (SELECT k, d, {at_risk} AS n FROM c) ORDER BY k"""
    return compile_sql(sql, 1, keys={"k": list(range(bin_count))}).release


def simulate_estimates(release, totals, trial_count):
    totals = totals + [0] * (release.value_count - len(totals))
    generator = np.random.default_rng(0)
    for _ in range(trial_count):
        partials = simulate_partials(release, totals, 500_000_000, 1, generator)
        yield [row["x"] for row in combine_partials(release, partials, 500_000_000, {}).rows]


def test_a_curve_with_fine_bins_has_no_bias_away_from_1():
    release = compile_life_table(CURVES[0], "sum(e) OVER (ORDER BY k DESC)", 100)
    totals = [300] + [0] * 99 + [300] + [30] * 98 + [1_760]
    errors = np.array(list(simulate_estimates(release, totals, 600))) - 0.94
    assert abs(errors[:, 20:60].mean()) < 0.002


@pytest.mark.parametrize("curve", CURVES)
@pytest.mark.parametrize(
    "at_risk",
    [
        "sum(e) OVER () - exited + e",
        "sum(e) OVER () - lag(exited, 1, 0) OVER (ORDER BY k)",
        """sum(e) OVER () - coalesce(sum(e)
            OVER (ORDER BY k ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), 0)""",
        "(SELECT sum(e) FROM c) - coalesce((SELECT sum(e) FROM c b WHERE b.k < c.k), 0)",
        "(SELECT count(*) FROM visits) - (exited - e)",
        "(SELECT sum(e) FROM c b WHERE b.k >= c.k)",
        "1000 - exited + e",
    ],
)
def test_a_curve_falls_although_its_sql_does_not_prove_the_number_at_risk(curve, at_risk):
    release = compile_life_table(curve, at_risk, 10)
    deaths, exits = [0, 0, 80, 0, 0, 1, 0, 1, 0, 0], [200, 200, 200, 200, 185, 5, 4, 3, 2, 1]
    totals = deaths + exits + [1_000] * ("visits" in at_risk)
    curves = list(simulate_estimates(release, totals, 150))
    for values in curves:
        points = [1, *(value for value in values if value is not None), 0]
        assert points == sorted(points, reverse=True)
    assert np.mean([values[2] for values in curves]) == pytest.approx(1 - 80 / 600, abs=0.02)


@pytest.mark.parametrize(
    ("at_risk", "expected"), [("e - 20000", [1.5, 2.25, 3.375]), ("e - 7500", [-1, 1, -1])]
)
def test_totals_that_contradict_an_assumed_range_keep_their_product(at_risk, expected):
    release = compile_life_table(CURVES[0], at_risk, 3)
    assert release.assumed_term_ranges
    for values in simulate_estimates(release, [5_000] * 3 + [10_000] * 3, 5):
        assert values == pytest.approx(expected, abs=0.05)


@pytest.mark.parametrize(
    ("totals", "expected"),
    [([12, 10], "100.0%"), ([-2, 10], "0.0%"), ([3, 10], "30.0%"), ([1, 0], None)],
)
def test_a_rate_is_clamped_before_it_becomes_text(totals, expected):
    sql = "SELECT round(100 * count_if(age > 9) / count(*), 1) || '%' AS x FROM visits"
    table = combine_partials(compile_sql(sql, 1).release, [[*totals, 0]], EPSILON, {})
    assert table.rows == [{"x": expected}]


@pytest.mark.parametrize(
    ("days", "has_negative_keys"),
    [
        ("max(admit_date) - min(admit_date)", False),
        ("date_diff('day', min(admit_date), max(admit_date))", False),
        ("max(admit_date) - min(admit_date) FILTER (age > 50)", False),
        ("max(admit_date) FILTER (age < 50) - min(admit_date) FILTER (age > 50)", True),
        ("min(admit_date) - max(admit_date)", True),
    ],
)
def test_a_follow_up_time_has_no_negative_bins(days, has_negative_keys):
    sql = f"""SELECT k, count(*) FROM (SELECT ({days}) // 30 AS k FROM visits GROUP BY patient_id)
        GROUP BY k"""
    (key,) = compile_sql(sql, 1).release.tables[0].keys
    assert (-1 in key.values) == has_negative_keys


@pytest.mark.parametrize("is_increasing", [False, True])
def test_the_monotonic_fit_equals_that_of_scipy(is_increasing):
    generator = np.random.default_rng(0)
    for length in range(1, 60):
        values, variances = generator.normal(size=length), generator.lognormal(0, 5, length)
        expected = isotonic_regression(values, weights=1 / variances, increasing=is_increasing).x
        actual = fit_monotonic(values, variances, is_increasing=is_increasing)
        assert actual == pytest.approx(expected)


@pytest.mark.xfail(strict=True, reason="an estimate of at most 1 is biased where the truth is 1")
def test_a_curve_without_deaths_has_no_bias():
    release = compile_life_table(CURVES[0], "sum(e) OVER (ORDER BY k DESC)", 100)
    estimates = np.array(list(simulate_estimates(release, [0] * 100 + [30] * 99 + [2_000], 60)))
    assert 1 - estimates[:, 90].mean() < 0.002
