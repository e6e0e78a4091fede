"""Fixed-point rounding is negligible, or is in the interval, or has a cut-off count."""

from decimal import Decimal

import pytest

from tests.query.harness import compile_sql, load_plain_database
from tests.query.test_sql_cutoffs import run_statistic, write_patients

WIDE_BOUNDS = {"total_cost": [-(10**12), 10**12]}


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    """2,000 patients with 20 costs from 1.01 to 48, and one with the costs 0 and 5,000,001."""
    patients = [
        [{"total_cost": Decimal(101 + 37 * (i + j) % 4700) / 100, "age": j} for j in range(20)]
        for i in range(2000)
    ]
    patients.append([{"total_cost": Decimal(cost), "age": 99} for cost in (0, 5_000_001)])
    return write_patients(patients, tmp_path_factory.mktemp("costs"))


def compute_plain_value(snapshot, sql):
    with load_plain_database(snapshot) as database:
        return float(database.sql(sql).fetchall()[0][0])


@pytest.mark.parametrize("function", ["sum", "avg", "stddev", "median"])
@pytest.mark.parametrize("argument", ["age / 1e8", "-age / 1e14", "exp(-20 - age / 100)"])
def test_a_small_double_keeps_its_significant_digits(snapshot, function, argument):
    sql = f"SELECT {function}({argument}) AS x FROM visits"
    table, _ = run_statistic(snapshot, sql, 20)
    assert table.rows[0]["x"] == pytest.approx(compute_plain_value(snapshot, sql), 0.02, 0)


@pytest.mark.parametrize("function", ["avg", "stddev", "var_pop"])
@pytest.mark.parametrize(("max_rows", "bounds"), [(20, WIDE_BOUNDS), (20, {}), (100_000, {})])
def test_an_interval_includes_rounding(snapshot, function, max_rows, bounds):
    sql = f"SELECT {function}(total_cost) AS x FROM visits WHERE age < 99"
    table, _ = run_statistic(snapshot, sql, max_rows, bounds=bounds)
    low, high = table.intervals[0]["x"]
    assert low <= compute_plain_value(snapshot, sql) <= high


@pytest.mark.parametrize(
    ("argument", "max_rows", "bounds"),
    [("total_cost", 20, WIDE_BOUNDS), ("-total_cost", 100_000, {}), ("total_cost / 7", 10**5, {})],
)
def test_a_sum_counts_the_patients_whose_values_it_rounds(snapshot, argument, max_rows, bounds):
    sql = f"SELECT sum({argument}) AS x FROM visits"
    assert run_statistic(snapshot, sql, max_rows, bounds=bounds)[1]["rounding", "x"] == 2000


@pytest.mark.parametrize("argument", ["total_cost / 1e7", "total_cost / 1e14", "exp(-age)"])
def test_a_sum_counts_the_patients_with_doubles_far_below_its_range(snapshot, argument):
    sql = f"SELECT sum({argument}) AS x FROM visits"
    assert run_statistic(snapshot, sql, 20)[1]["rounding", "x"] > 500


def test_a_sum_that_keeps_its_decimal_places_has_no_rounding_count():
    release = compile_sql("SELECT sum(total_cost), sum(age / 7) FROM visits", 20).release
    assert {component.cutoff_cause for component in release.cutoff_components} == {"rows"}


def test_the_bins_of_a_quantile_do_not_depend_on_the_rows_per_patient(snapshot):
    sql = "SELECT median(total_cost) AS x FROM visits"
    (row,) = run_statistic(snapshot, sql, 100_000)[0].rows
    assert [row] == run_statistic(snapshot, sql, 20)[0].rows
    assert row["x"] == pytest.approx(compute_plain_value(snapshot, sql), 0.01)


@pytest.mark.parametrize(
    ("aggregate", "factor"),
    [
        ("sum(age / 1e12)", 1e10),
        ("stddev(age / 10000)", 1e3),
        ("avg(1 / (1e5 + total_cost * 1e5))", 1e7),
        ("stddev(1 / (total_cost - 50) / 100)", 1e3),
        ("sum(total_cost * 1e13)", 1e-15),
        ("regr_slope(total_cost, age / 7000)", 1e-3),
    ],
)
def test_one_patients_doubles_keep_their_significant_digits(snapshot, aggregate, factor):
    sql = f"""SELECT sum(y * {factor:e}) AS x
        FROM (SELECT {aggregate} AS y FROM visits WHERE age < 99 GROUP BY patient_id)"""
    table, _ = run_statistic(snapshot, sql, 1, bounds={"x": [-500, 500]})
    assert table.rows[0]["x"] == pytest.approx(compute_plain_value(snapshot, sql), 0.001)


def test_equal_doubles_have_no_variance_and_no_slope(snapshot):
    sql = """SELECT count(slope) AS slopes, count(r) AS correlations, count_if(s = 0) AS constants
        FROM (SELECT regr_slope(total_cost, years) slope, corr(years, age) r, stddev(years) s
              FROM (SELECT *, (admit_date - DATE '2001-02-03') / 365.25 AS years FROM visits)
              GROUP BY patient_id)"""
    table, _ = run_statistic(snapshot, sql, 1)
    assert table.rows == [{"slopes": 0, "correlations": 0, "constants": 2001}]
