"""Intervals are finite, and cover the values without max_rows_per_patient."""

import math
import random

import pytest

from benchmarks.cutoffs import build_statistic, run_trials, write_cohort
from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoff_intervals import widen_intervals
from riverbend.aggregator.cutoffs import combine_cutoff_counts
from riverbend.aggregator.loss_bounds import LossBound, list_loss_bounds
from riverbend.aggregator.margins import TotalNoise
from riverbend.aggregator.row_histogram import BIN_ENDS, build_row_histogram
from riverbend.aggregator.totals import add_partials
from riverbend.client import row_limits
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.importing.importer import import_files
from riverbend.model.epsilon import parse_epsilon
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from tests.aggregator.simulation import assert_coverage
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
        ("SELECT avg(age) FROM visits", 100, ["histogram"]),
    ],
)
def test_intervals_cover_a_few_very_large_patients(cohort, sql, row_limit, methods):
    statistic = build_statistic({"sql": sql, "max_rows_per_patient": row_limit})
    outcomes = run_trials(statistic, cohort, EPSILON, 100, random.Random(0))
    for method in methods:
        assert len(outcomes[method]) == 100
        assert_coverage([item.is_covering for item in outcomes[method]], method, may_overcover=True)
        assert all(math.isfinite(item.relative_width) for item in outcomes[method])


@pytest.mark.xfail(strict=True, reason="without a histogram, a mean has no allowance for them")
def test_mean_covers_large_patients_whom_noise_hides(cohort):
    statistic = build_statistic({"sql": "SELECT avg(age) FROM visits", "max_rows_per_patient": 100})
    outcomes = run_trials(statistic, cohort, EPSILON, 100, random.Random(0))["no histogram"]
    assert_coverage([item.is_covering for item in outcomes], "mean", may_overcover=True)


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


def test_undetected_cutoff_widens_totals_but_no_quotient():
    sql = """SELECT count(*) AS n, count(*) / 1000 AS thousands,
        round(count_if(age > 9) / count(*), 3) AS share FROM visits"""
    (noise,), (intervals,) = compute_intervals(compile_sql(sql, 3).release, [90_000, 45_000, 0])
    assert intervals["n"] == pytest.approx((noise["n"][0], 2 * noise["n"][1]), abs=50)
    assert intervals["thousands"][1] == pytest.approx(2 * noise["thousands"][1], abs=0.1)
    assert intervals["share"] == noise["share"]


def test_count_of_patients_grows_by_the_patients_who_were_cut_off():
    sql = "SELECT sex, count(DISTINCT patient_id) AS n FROM visits GROUP BY sex"
    release = compile_sql(sql, 1).release
    values = [50_000] * (release.value_count - 1) + [4_000]
    noise, intervals = compute_intervals(release, values)
    (count,) = combine_cutoff_counts(release, [values], EPSILON)
    assert count.is_detected
    assert intervals[0]["n"] == (noise[0]["n"][0], noise[0]["n"][1] + count.high)


def test_histogram_of_a_large_network_keeps_a_filtered_count_narrow():
    release = compile_sql(f"SELECT count(*) AS n FROM visits WHERE {INPATIENT}", 20).release
    histogram = build_histogram({8: 20_000_000, 64: 3_000_000, 1024: 900})
    counts = combine_cutoff_counts(release, [[2_000_000, 0]], EPSILON)
    (bound,) = list_loss_bounds(release, counts, histogram)
    _, (intervals,) = compute_intervals(release, [2_000_000, 0], bounds=bound)
    assert 2_020_000 < intervals["n"][1] < 2_100_000


def test_histogram_bounds_the_pairs_of_a_join():
    sql = """SELECT count(*) FROM visits a JOIN visits b
        ON a.patient_id = b.patient_id AND a.admit_date < b.admit_date"""
    schemas, stored = [load_default_schema()], build_histogram({8: 5000, 64: 500})
    histogram = row_limits.convert_histogram(stored, make_statistic(sql, 100), schemas)
    assert stored.bound_lost_rows(100, 10) == 0
    assert histogram.bound_lost_rows(100, 10) >= 10 * (64 * 63 // 2 - 100)
