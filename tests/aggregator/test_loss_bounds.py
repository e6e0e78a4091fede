"""Intervals are finite, and cover the values without max_rows_per_patient."""

import math
import random

import pytest

from benchmarks.cutoffs import build_statistic, run_trials, write_cohort
from riverbend import inference
from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoff_intervals import widen_intervals
from riverbend.aggregator.cutoffs import combine_cutoff_counts
from riverbend.aggregator.loss_bounds import LossBound, list_loss_bounds
from riverbend.aggregator.margins import TotalNoise
from riverbend.aggregator.row_histogram import BIN_ENDS, build_row_histogram
from riverbend.aggregator.totals import add_partials
from riverbend.client import row_limits
from riverbend.client.estimator_checks import LocalResult
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.importing.importer import import_files
from riverbend.model.epsilon import parse_epsilon
from riverbend.privacy.noise import add_noise
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from tests.aggregator.simulation import assert_coverage
from tests.inference.test_declared_analyses import load_draft
from tests.query.harness import NOISELESS_EPSILON, compile_sql, make_statistic
from tests.query.test_sql_cutoffs import write_patients

EPSILON = parse_epsilon("0.1")
INPATIENT = "visit_type = 'inpatient'"


@pytest.fixture(scope="module")
def cohort(tmp_path_factory):
    """10,000 patients with about 8 visits, of whom 30 have 1,000."""
    directory = tmp_path_factory.mktemp("cohort")
    write_cohort(directory / "visits.parquet", 10_000, 30, 1000, seed=1)
    report = import_files([directory / "visits.parquet"], load_default_schema(), directory)
    return open_snapshot(directory / report.snapshot_id)


def compute_intervals(release, values, epsilon=EPSILON, bounds=None):
    """Return the noise intervals and the intervals of one partial."""
    noise_intervals = combine_partials(release, [values], epsilon, {}).intervals
    counts = combine_cutoff_counts(release, [values], epsilon)
    bounds = [bounds] * len(counts) if bounds else list_loss_bounds(release, counts)
    totals = add_partials(release, [values], epsilon)
    return noise_intervals, widen_intervals(totals, {}, counts, bounds, noise_intervals)


def build_histogram(counts_by_end):
    totals = [counts_by_end.get(end, 0) for end in BIN_ENDS]
    return build_row_histogram(totals, TotalNoise(False, 5, 3), 16_384)


@pytest.mark.parametrize(
    ("sql", "row_limit", "methods"),
    [
        ("SELECT count(*) FROM visits", 100, ["no histogram", "histogram"]),
        ("SELECT count(*) FROM visits", 3, ["no histogram", "histogram"]),
        ("SELECT sum(age) FROM visits ORDER BY 1", 100, ["no histogram", "histogram"]),
        (f"SELECT count(*) FROM visits WHERE {INPATIENT}", 10, ["no histogram", "histogram"]),
        (f"SELECT count_if({INPATIENT}) / count(*) FROM visits", 3, ["no histogram", "histogram"]),
        ("SELECT avg(age) FROM visits", 100, ["no histogram", "histogram"]),
        ("SELECT stddev(age) FROM visits", 100, ["no histogram", "histogram"]),
        ("SELECT median(age) FROM visits", 100, ["no histogram", "histogram"]),
        ("SELECT count_if(age > 65) / count(*) FROM visits", 100, ["no histogram", "histogram"]),
        # The large patients supply nearly all rows of this filter.
        ("SELECT count(*) FROM visits WHERE age = 80", 20, ["histogram"]),
        # Many patients share the limit's bin, and few exceed the limit.
        ("SELECT avg(age) FROM visits", 60, ["histogram"]),
    ],
)
def test_intervals_cover_a_few_very_large_patients(cohort, sql, row_limit, methods):
    statistic = build_statistic({"sql": sql, "max_rows_per_patient": row_limit})
    outcomes = run_trials(statistic, cohort, EPSILON, 100, random.Random(0))
    for method in methods:
        assert len(outcomes[method]) == 100
        assert_coverage([item.is_covering for item in outcomes[method]], method, may_overcover=True)
        assert all(math.isfinite(item.relative_width) for item in outcomes[method])


@pytest.mark.parametrize("large_age", [0, 100])
def test_every_measure_covers_the_extreme_values_of_lost_rows(tmp_path, large_age):
    """100 patients have two rows with ages near 50, and one has 102 rows of large_age."""
    patients = [[{"age": 45}, {"age": 55}]] * 100 + [[{"age": large_age}] * 102]
    sql = """SELECT count(*) AS n, sum(age - 50) AS total, avg(age) AS mean, var_pop(age) AS spread,
        quantile_disc(age, 0.2) AS low, quantile_disc(age, 0.8) AS high FROM visits"""
    snapshot = write_patients(patients, tmp_path)
    tables = []
    for row_limit in (2, 200):
        plan = compile_sql(sql, row_limit, bounds={"age": [0, 100], "total": [-50, 50]})
        tables.append((plan.release, prepare_statistic(plan, snapshot).execute({}).tolist()))
    (exact,) = combine_partials(tables[1][0], [tables[1][1]], NOISELESS_EPSILON, {}).rows
    (noise,), (intervals,) = compute_intervals(*tables[0], NOISELESS_EPSILON, LossBound(100))
    missed = [name for name, (low, high) in noise.items() if not low <= exact[name] <= high]
    assert missed == ["n", "total", "mean", "spread", "high" if large_age else "low"]
    assert all(low - 1e-9 <= exact[name] <= high + 1e-9 for name, (low, high) in intervals.items())
    assert intervals["n"] == (202, 302)
    assert intervals["mean"][1] - intervals["mean"][0] == pytest.approx(100 * 100 / 302, abs=0.01)


def test_undetected_cutoff_at_most_doubles_each_total():
    sql = """SELECT count(*) AS n, count(*) / 1000 AS thousands,
        round(count_if(age > 9) / count(*), 3) AS share FROM visits"""
    (noise,), (intervals,) = compute_intervals(compile_sql(sql, 3).release, [90_000, 45_000, 0])
    assert intervals["n"] == pytest.approx((noise["n"][0], 2 * noise["n"][1]), abs=50)
    assert intervals["thousands"][1] == pytest.approx(2 * noise["thousands"][1], abs=0.1)
    assert intervals["share"] == pytest.approx((0.25, 1), abs=0.01)


def test_count_of_patients_grows_by_the_patients_who_were_cut_off():
    sql = "SELECT sex, count(DISTINCT patient_id) AS n FROM visits GROUP BY sex"
    release = compile_sql(sql, 1).release
    values = [50_000] * (release.value_count - 1) + [4_000]
    noise, intervals = compute_intervals(release, values)
    (count,) = combine_cutoff_counts(release, [values], EPSILON)
    assert count.is_detected
    assert intervals[0]["n"] == (noise[0]["n"][0], noise[0]["n"][1] + count.high)


def test_histogram_of_a_large_network_narrows_a_filtered_count():
    release = compile_sql(f"SELECT count(*) AS n FROM visits WHERE {INPATIENT}", 20).release
    histogram = build_histogram({8: 20_000_000, 64: 3_000_000, 1024: 900})
    counts = combine_cutoff_counts(release, [[2_000_000, 0]], EPSILON)
    (bound,) = list_loss_bounds(release, counts, histogram)
    _, (intervals,) = compute_intervals(release, [2_000_000, 0], bounds=bound)
    assert intervals["n"][1] == pytest.approx(2_000_000 + sum(bound), abs=1000)
    assert sum(bound) < 800_000


def test_histogram_bounds_the_pairs_of_a_join():
    sql = """SELECT count(*) FROM visits a JOIN visits b
        ON a.patient_id = b.patient_id AND a.admit_date < b.admit_date"""
    schemas, stored = [load_default_schema()], build_histogram({8: 5000, 64: 500})
    histogram = row_limits.convert_histogram(stored, make_statistic(sql, 100), schemas)
    assert stored.bound_lost_rows(100, 10) == 0
    assert histogram.bound_lost_rows(100, 10) >= 10 * (64 * 63 // 2 - 100)


@pytest.mark.parametrize("row_limit", [33, 50, 63, 64])
def test_allowance_of_a_mean_does_not_depend_on_the_limit_within_its_bin(row_limit):
    release = compile_sql("SELECT avg(age) FROM visits", row_limit).release
    histogram = build_histogram({8: 80_000, 64: 2000, 2048: 60})
    counts = combine_cutoff_counts(release, [[800_000, 0, 60]], EPSILON)
    (bound,) = list_loss_bounds(release, counts, histogram)
    assert not counts[0].is_detected and bound.max_count >= 60 * (2048 - row_limit)


@pytest.mark.parametrize("counts_by_end", [{8: 80_000, 64: 2000}, {8: 80_000, 64: 100}])
@pytest.mark.parametrize("cutoff_count", [0, 2000])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(age) AS n FROM visits",
        f"SELECT count(*) AS n FROM visits WHERE {INPATIENT}",
    ],
)
def test_histogram_without_large_patients_widens_no_total(sql, cutoff_count, counts_by_end):
    statistic, schemas = make_statistic(sql, 50), [load_default_schema()]
    release = compile_sql(sql, 50).release
    values = [2_000_000] * (release.value_count - len(release.cutoff_components))
    values += [cutoff_count * (item.cutoff_cause == "rows") for item in release.cutoff_components]
    histogram = row_limits.convert_histogram(build_histogram(counts_by_end), statistic, schemas)
    counts = combine_cutoff_counts(release, [values], EPSILON)
    noise, (default,) = compute_intervals(release, values)
    bounds = list_loss_bounds(release, counts, histogram)
    (intervals,) = widen_intervals(
        add_partials(release, [values], EPSILON), {}, counts, bounds, noise
    )
    assert noise[0]["n"][1] < intervals["n"][1] <= default["n"][1]


def test_few_large_patients_in_a_histogram_can_more_than_double_a_filtered_count():
    release = compile_sql(f"SELECT count(*) AS n FROM visits WHERE {INPATIENT}", 5).release
    histogram = build_histogram({8: 80_000, 64: 2000, 2048: 60})
    counts = combine_cutoff_counts(release, [[20_000, 60]], EPSILON)
    (bound,) = list_loss_bounds(release, counts, histogram)
    _, (intervals,) = compute_intervals(release, [20_000, 60], bounds=bound)
    assert intervals["n"][1] > 3 * 20_000


def count_visits(snapshot):
    plan = compile_sql("SELECT count(*) FROM visits", 1000)
    return prepare_statistic(plan, snapshot).execute({})[0]


def run_clamped_trials(snapshot, **fields):
    """Yield results of three hospitals that each have snapshot."""
    draft, generator = load_draft(max_rows_per_patient=1, **fields), random.Random(0)
    plan = compile_statistic(draft.statistic, snapshot.schema)
    values = prepare_statistic(plan, snapshot).execute({})
    for _ in range(20):
        partials = [
            add_noise(plan.release, values, EPSILON, generator.randbytes(32)) for _ in range(3)
        ]
        counts = combine_cutoff_counts(plan.release, partials, EPSILON)
        assert not any(count.is_detected for count in counts)
        yield LocalResult(draft, add_partials(plan.release, partials, EPSILON), {}, counts)


@pytest.mark.parametrize(("function", "divisor"), [("sum", 1), ("avg", 30_000)])
def test_interval_covers_undetected_clamping(cohort, function, divisor):
    sql = f"SELECT {function}(n) AS x FROM (SELECT count(*) AS n FROM visits GROUP BY patient_id)"
    expected = 3 * count_visits(cohort) / divisor
    for result in run_clamped_trials(cohort, sql=sql, bounds={"n": [0, 100]}):
        assert result.noise_intervals[0]["x"][1] < expected
        low, high = result.intervals[0]["x"]
        assert low <= expected <= high < 2 * expected


def test_clamping_widens_only_the_sums_that_it_can_affect():
    sql = """SELECT sum(age) AS total, sum(least(age, 20)) AS capped, count(*) AS n
        FROM (SELECT max(age) AS age FROM visits GROUP BY patient_id)"""
    release = compile_sql(sql, 1, bounds={"age": [18, 90]}).release
    (noise,), (intervals,) = compute_intervals(release, [9_000_000] * 3 + [0])
    assert (intervals["capped"], intervals["n"]) == (noise["capped"], noise["n"])
    assert intervals["total"][1] == pytest.approx(2 * noise["total"][1], rel=0.001)
    assert 0.99 * noise["total"][0] < intervals["total"][0] < noise["total"][0]


def test_estimated_mean_covers_undetected_clamping(cohort):
    sql = """SELECT count(*) AS patients, avg(n) AS mean, stddev(n) AS deviation
        FROM (SELECT count(*) AS n FROM visits GROUP BY patient_id)"""
    expected = count_visits(cohort) / 10_000
    for result in run_clamped_trials(cohort, sql=sql, bounds={"n": [0, 100]}):
        table = inference.estimate_mean(result, "mean", "deviation", "patients")
        assert table["low"] < table["high_within_limits"] < expected < table["high"] < 2 * expected


def test_rate_covers_undetected_clamping(cohort):
    sql = """SELECT count(*) AS stays, 5 * max(length_of_stay) AS years, max(sex) AS sex
        FROM (FROM visits WHERE sex <> 'U') GROUP BY patient_id"""
    fields = {"rate": {"events": "stays", "person_years": "years", "by": ["sex"]}}
    expected = count_visits(cohort) / 50_000
    bounds = {"stays": [0, 60], "years": [0, 12]}
    for result in run_clamped_trials(cohort, sql=sql, bounds=bounds, **fields):
        table = inference.estimate_rate(result, by=[])
        limited_high = table["high_within_limits"]
        assert limited_high < expected < table["high"] < 2.2 * limited_high
        assert table["low"] <= table["low_within_limits"]
        ratio = inference.estimate_rate_ratio(result, "events", "person_years", "sex", by=[])
        assert ratio["low"] < ratio["low_within_limits"] < ratio["high_within_limits"] < 2


@pytest.fixture(scope="module")
def detected_clamping_rate(cohort):
    """The rate of visits per year, whose bound clamps 30 patients, and its unclamped value."""
    sql = "SELECT count(*) AS stays, 5.0 AS years FROM visits GROUP BY patient_id"
    rate = {"events": "stays", "person_years": "years"}
    draft = load_draft(sql=sql, rate=rate, bounds={"stays": [0, 60]})
    plan = compile_statistic(draft.statistic, cohort.schema)
    partials = [prepare_statistic(plan, cohort).execute({})]
    counts = combine_cutoff_counts(plan.release, partials, NOISELESS_EPSILON)
    assert any(count.is_detected and count.cause == "clamping" for count in counts)
    result = LocalResult(draft, add_partials(plan.release, partials, NOISELESS_EPSILON), {}, counts)
    return inference.estimate_rate(result), count_visits(cohort) / 50_000


def test_rate_with_detected_clamping_is_finite_and_covers(detected_clamping_rate):
    table, expected = detected_clamping_rate
    assert table["low"] <= table["high_within_limits"] < expected < table["high"] < math.inf
    assert any("100,000 events" in notice for notice in table.notices)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no release bounds the excess")
def test_rate_with_detected_clamping_has_a_narrow_interval(detected_clamping_rate):
    table, expected = detected_clamping_rate
    assert table["high"] < 3 * expected
