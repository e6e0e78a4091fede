"""What the per-patient bound, clamping, join limits and bins cut off, and how a result says so."""

import datetime
import random
import statistics
from decimal import Decimal

import numpy as np
import pytest
from msgspec.structs import replace

from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoffs import combine_cutoff_counts, list_cutoff_notices
from riverbend.aggregator.description import describe_release, estimate_errors
from riverbend.engine import executor
from riverbend.engine.reference import executor as reference
from riverbend.model.bins import MAX_BIN_COUNT
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.release import validate_release
from riverbend.privacy.sensitivity import compute_noise_scales, compute_sensitivity
from riverbend.system.errors import InvalidRequestError
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import NOISELESS_EPSILON, compile_sql

FIRST_DAY = datetime.date(2015, 1, 1)
VISIT = generate_rows(0)[0] | {"admit_date": FIRST_DAY, "discharge_status": "home", "hba1c": None}
DIED = "discharge_status = 'died'"


def write_patients(patients, directory):
    """Write one visit for each dictionary of changed columns of each patient."""
    changes = [item | {"patient_id": i} for i, visits in enumerate(patients) for item in visits]
    return write_rows([VISIT | {"visit_id": i} | item for i, item in enumerate(changes)], directory)


def run_statistic(snapshot, sql, max_rows_per_patient, **sections):
    """Return the noiseless table of both executors, and its counts by (cause, *columns)."""
    plan = compile_sql(sql, max_rows_per_patient, **sections)
    validate_release(plan.release)
    values = executor.prepare_statistic(plan, snapshot).execute({}).tolist()
    assert values == reference.prepare_statistic(plan, snapshot).execute({}).tolist()
    counts = combine_cutoff_counts(plan.release, [values], NOISELESS_EPSILON)
    table = combine_partials(plan.release, [values], NOISELESS_EPSILON, {})
    return table, {(item.cause, *item.columns): item.patient_count for item in counts}


@pytest.fixture(scope="module")
def frequent_patients(tmp_path_factory):
    """1,000 patients with 30 visits, of which 3 have a death and 2 an HbA1c of 6 or 12."""
    visits = [{"admit_date": FIRST_DAY + datetime.timedelta(100 * i), "age": i} for i in range(30)]
    for index in (4, 14, 24):
        visits[index]["discharge_status"] = "died"
    visits[0]["hba1c"], visits[20]["hba1c"] = Decimal(6), Decimal(12)
    return write_patients([visits] * 1000, tmp_path_factory.mktemp("frequent"))


@pytest.mark.parametrize(
    ("aggregate", "expected"),
    [
        (f"count(*) FILTER (WHERE {DIED})", 3000),
        (f"count_if({DIED})", 3000),
        (f"count(CASE WHEN {DIED} THEN 1 END)", 3000),
        (f"sum(CASE WHEN {DIED} THEN 1 END)", 3000),
        (f"count(DISTINCT visit_id) FILTER ({DIED})", 3000),
        (f"sum(age) FILTER ({DIED})", 42_000),
        (f"median(age) FILTER ({DIED})", 14),
        ("count(DISTINCT (patient_id, discharge_status))", 2000),
        ("count(hba1c)", 2000),
        ("sum(hba1c)", 18_000),
        ("avg(hba1c)", 9),
        ("var_pop(hba1c)", 9),
    ],
)
@pytest.mark.parametrize("other", ["", ", count(*) AS visits"])
def test_an_excluded_row_does_not_use_up_the_bound(frequent_patients, aggregate, expected, other):
    table, counts = run_statistic(frequent_patients, f"SELECT {aggregate} x{other} FROM visits", 3)
    assert table.rows[0]["x"] == pytest.approx(expected)
    assert counts == {("rows", "x"): 0} | ({("rows", "visits"): 1000} if other else {})


def test_an_excluded_group_does_not_use_up_the_bound(frequent_patients):
    sql = f"""SELECT age, count(DISTINCT patient_id) FILTER ({DIED}) AS died,
        count(DISTINCT patient_id) AS patients FROM visits GROUP BY age"""
    table, counts = run_statistic(frequent_patients, sql, 3)
    assert [row["died"] for row in table.rows if row["died"]] == [1000] * 3
    assert counts == {("groups", "died"): 0, ("groups", "patients"): 1000}


def test_a_zero_uses_up_the_bound(frequent_patients):
    table, counts = run_statistic(frequent_patients, f"SELECT sum(({DIED})::INT) x FROM visits", 3)
    assert 250 < table.rows[0]["x"] < 350
    assert counts == {("rows", "x"): 1000}


@pytest.mark.parametrize(
    "rate",
    [
        "deaths / stays FROM cells",
        "exp(a - b) FROM (SELECT ln(deaths) AS a, ln(stays) AS b FROM cells)",
        "sum(deaths) OVER () / sum(stays) OVER () FROM cells",
        "sum(deaths) / sum(stays) FROM cells",
        "a.deaths / b.stays FROM cells a, cells b",
        "deaths / (SELECT max(stays) FROM cells) FROM cells",
        "min(n) / max(n) FROM (SELECT deaths AS n FROM cells UNION ALL SELECT stays FROM cells)",
    ],
)
def test_combined_aggregates_share_one_sample(frequent_patients, rate):
    cells = f"SELECT count(*) FILTER ({DIED}) AS deaths, count(*) AS stays FROM visits"
    table, counts = run_statistic(frequent_patients, f"WITH cells AS ({cells}) SELECT {rate}", 3)
    assert list(table.rows[0].values()) == [pytest.approx(0.1, abs=0.015)]
    assert counts == {("rows", *table.columns): 1000}


def test_a_shared_sample_has_only_the_rows_of_its_aggregates(frequent_patients):
    sql = f"SELECT count(hba1c) / count_if({DIED}) AS ratio FROM visits"
    table, counts = run_statistic(frequent_patients, sql, 5)
    assert (table.rows, counts) == ([{"ratio": pytest.approx(2 / 3)}], {("rows", "ratio"): 0})


def test_a_patient_counts_once_per_cause_in_any_number_of_cells(tmp_path):
    patients = [[{"age": age, "length_of_stay": age} for age in range(n)] for n in (2, 3, 4, 9, 40)]
    sql = "SELECT age, avg(length_of_stay) a, stddev(length_of_stay) s FROM visits GROUP BY age"
    snapshot = write_patients(patients, tmp_path)
    _, counts = run_statistic(snapshot, sql, 3, bounds={"length_of_stay": [0, 3]})
    assert counts == {("rows", "a", "s"): 3, ("clamping", "a", "s"): 2}


@pytest.mark.parametrize(
    ("items", "rest", "expected"),
    [
        ("", "GROUP BY age", {}),
        (", n / sum(n) OVER () AS share", "GROUP BY age", {("keys", "share"): 2}),
        ("", "GROUP BY age ORDER BY n LIMIT 2", {("keys",): 2}),
        (", n / sum(n) OVER () AS share", "WHERE age < 4 GROUP BY age", {}),
    ],
)
def test_rows_outside_the_keys_are_counted_if_they_change_a_value(tmp_path, items, rest, expected):
    snapshot = write_patients([[{"age": age} for age in range(n)] for n in (2, 4, 5, 9)], tmp_path)
    sql = f"SELECT age, count(DISTINCT patient_id) AS n{items} FROM visits {rest}"
    assert run_statistic(snapshot, sql, 4, keys={"age": {"min": 0, "max": 3}})[1] == expected


@pytest.mark.parametrize(
    ("sql", "bounds"),
    [
        ("SELECT count(DISTINCT patient_id) FROM visits", {}),
        ("SELECT sex, count(DISTINCT patient_id) FROM visits GROUP BY sex", {}),
        ("SELECT avg(x) FROM (SELECT max(age) x FROM visits GROUP BY patient_id)", {}),
        ("SELECT avg(x) FROM (SELECT max(age) x FROM visits GROUP BY patient_id)", {"x": [0, 110]}),
    ],
)
def test_no_epsilon_goes_to_a_count_that_is_provably_zero(sql, bounds):
    assert compile_sql(sql, 3, bounds=bounds).release.cutoff_components == ()


def test_the_cutoff_counts_get_a_tenth_of_epsilon_and_are_in_the_summary():
    sql = "SELECT count(*) AS n, avg(hba1c) AS mean FROM visits"
    release = compile_sql(sql, 3, bounds={"hba1c": [4, 14]}).release
    all_scales = compute_noise_scales(release, parse_epsilon(1))
    spent = [
        sum(compute_sensitivity(c) / scale for c, scale in zip(t.components, scales, strict=True))
        for t, scales in zip(release.tables, all_scales, strict=True)
    ]
    assert spent == pytest.approx([0.9, 0.1])
    assert "the patients with a value outside the range 4 to" in describe_release(release)[-1]


@pytest.mark.parametrize(
    "changes", [{"kind": "histogram"}, {"max_contributions": 2}, {"scale": 10**9}]
)
def test_a_forged_cutoff_count_is_refused(changes):
    release = compile_sql("SELECT count(*) FROM visits").release
    table = replace(release.tables[1], components=(replace(*release.cutoff_components, **changes),))
    with pytest.raises(InvalidRequestError, match="not one that any SQL compiles to"):
        validate_release(replace(release, tables=(release.tables[0], table)))


@pytest.mark.parametrize(
    ("noised_count", "expected"),
    [
        (-900, "n: up to 300 patients (95% noise interval 0 to 300) may have more than 3 rows"),
        (100, "n: up to 400 patients (95% noise interval 0 to 400) may have more than 3 rows"),
        (1000, "n: biased. About 1,000 patients (95% noise interval 700 to 1,300) have more than"),
    ],
)
def test_a_notice_never_rules_out_a_cutoff(noised_count, expected):
    release = compile_sql("SELECT count(*) AS n FROM visits", 3).release
    counts = combine_cutoff_counts(release, [[5000, noised_count]], parse_epsilon("0.1"))
    (notice,) = list_cutoff_notices(counts)
    assert notice.startswith(expected)


@pytest.fixture(scope="module")
def large_patients(tmp_path_factory):
    """Ten patients with two low results 100 days apart. Five have 9,000 other visits."""
    results = [
        {"hba1c": Decimal(4), "admit_date": FIRST_DAY + datetime.timedelta(day)} for day in (0, 100)
    ]
    patients = [results + [{}] * count for count in (0, 9000) for _ in range(5)]
    return write_patients(patients, tmp_path_factory.mktemp("large"))


@pytest.mark.parametrize(
    "rows",
    [
        "visits a JOIN visits b USING (patient_id) WHERE a.hba1c < 5 AND b.hba1c < 5 AND",
        "visits a JOIN visits b USING (patient_id) WHERE a.hba1c < 5 AND",
        "visits a LEFT JOIN visits b USING (patient_id) WHERE a.hba1c < 5 AND",
        "ranked a JOIN ranked b USING (patient_id) WHERE",
        "ranked a JOIN visits b USING (patient_id), range(300) WHERE",
        "(FROM visits, range(2000) WHERE hba1c < 5) a JOIN latest b USING (patient_id) WHERE",
    ],
)
def test_the_join_limit_applies_to_the_rows_that_reach_the_join(large_patients, rows):
    # The division keeps the join from becoming a search, which would need no limit.
    sql = f"""WITH latest AS (SELECT patient_id, max(admit_date) admit_date FROM visits GROUP BY 1),
        ranked AS (FROM visits QUALIFY hba1c = min(hba1c) OVER (PARTITION BY patient_id))
        SELECT count(DISTINCT patient_id) AS n
        FROM {rows} (b.admit_date - a.admit_date) / 90 >= 1"""
    table, counts = run_statistic(large_patients, sql, 1)
    assert (table.rows, counts) == ([{"n": 10}], {("join", "n"): 0})


def test_a_patient_over_the_join_limit_is_counted_and_left_out_of_the_whole_aggregation(
    large_patients,
):
    sql = """SELECT count(DISTINCT patient_id) AS n FROM visits WHERE patient_id NOT IN (
        SELECT patient_id FROM visits a JOIN visits b USING (patient_id)
        GROUP BY ALL HAVING sum(a.age * b.age) < 0)"""
    table, counts = run_statistic(large_patients, sql, 1)
    assert (table.rows, counts) == ([{"n": 5}], {("join", "n"): 5})


@pytest.fixture(scope="module")
def skewed_costs(tmp_path_factory):
    generator = random.Random(0)
    costs = [round(generator.lognormvariate(5.25, 1.5), 2) for _ in range(20_000)]
    costs += [0, 0.01, 9_999_999.99, 10**7]
    patients = [[{"total_cost": Decimal(str(cost))}] for cost in costs]
    return costs, write_patients(patients, tmp_path_factory.mktemp("costs"))


@pytest.mark.parametrize(
    ("argument", "factor", "addend"),
    [
        ("total_cost", 1, 0),
        ("-total_cost", -1, 0),
        ("total_cost / 7", 1 / 7, 0),
        ("total_cost - 3000", 1, -3000),
        ("total_cost * 100", 100, 0),
    ],
)
@pytest.mark.parametrize("level", [0.05, 0.5, 0.99])
def test_a_quantile_of_skewed_values_needs_no_bounds(skewed_costs, argument, factor, addend, level):
    costs, snapshot = skewed_costs
    sql = f"SELECT quantile_cont({argument}, {level}) AS x FROM visits"
    table, _ = run_statistic(snapshot, sql, 1)
    expected = np.quantile(np.array(costs) * factor + addend, level)
    low, high = table.intervals[0]["x"]
    assert table.rows[0]["x"] == pytest.approx(expected, rel=0.01)
    assert low <= expected <= high < low + 0.06 * abs(expected)


@pytest.mark.parametrize("bounds", [[0, 5.11], [0, 5.12], [-3, 700], [150, 250], [1e6, 1e6 + 3e3]])
def test_both_executors_agree_on_the_bins_of_any_range(skewed_costs, bounds):
    costs, snapshot = skewed_costs
    sql = "SELECT median(total_cost) AS x FROM visits"
    table, counts = run_statistic(snapshot, sql, 1, bounds={"x": bounds})
    low, high = table.intervals[0]["x"]
    assert low - 1e-6 <= np.clip(statistics.median(costs), *bounds) <= high + 1e-6
    assert counts["clamping", "x"] == sum(not bounds[0] <= cost <= bounds[1] for cost in costs)


def test_a_range_that_needs_rounding_is_refused_or_widens_the_interval(skewed_costs):
    sql = "SELECT median(if(total_cost < 5000, 7, total_cost * 100000)) AS x FROM visits"
    with pytest.raises(InvalidRequestError, match=r"multiples of 1000; add under \[bounds\]"):
        compile_sql(sql, 1)
    table, _ = run_statistic(skewed_costs[1], sql, 1, bounds={"x": [0, 10**12]})
    assert table.intervals == [{"x": (0, 500)}]


def test_the_interval_of_a_difference_of_quantiles_includes_both_bins(tmp_path):
    (component,) = compile_sql("SELECT median(total_cost) FROM visits").release.tables[0].components
    assert component.bin_count <= MAX_BIN_COUNT
    costs = [Decimal(component.bin_starts[300]) / 100, Decimal(component.bin_ends[301]) / 100]
    snapshot = write_patients([[{"total_cost": cost}] for cost in costs * 50], tmp_path)
    sql = "SELECT quantile_cont(total_cost, 0.75) - quantile_cont(total_cost, 0.25) x FROM visits"
    low, high = run_statistic(snapshot, sql, 1)[0].intervals[0]["x"]
    assert (low, high) == pytest.approx((0.01, float(costs[1] - costs[0])))


def test_the_expected_error_of_a_quantile_includes_its_bin():
    release = compile_sql("SELECT median(total_cost), median(age) FROM visits").release
    cost, age = estimate_errors(release, NOISELESS_EPSILON, 1)
    assert cost.margin > 0 == age.margin
    assert cost.describe_margin().startswith("a bin width of up to 5.3% of the value")
