"""Extremes, distinct values and ranks across patients, computed from counts by declared value."""

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoff_intervals import widen_intervals
from riverbend.aggregator.cutoffs import combine_cutoff_counts, list_extreme_notices
from riverbend.aggregator.loss_bounds import list_loss_bounds
from riverbend.aggregator.totals import add_partials
from riverbend.engine.executor import prepare_statistic
from riverbend.privacy.noise import add_noise
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.simulation import simulate_partials
from tests.query.harness import NOISELESS_EPSILON, assert_same_rows, compile_sql, run_plain
from tests.query.test_sql_cutoffs import run_statistic

AGES = {"age": {"min": 0, "max": 110}}
PRESSURES = {"systolic_bp": {"min": 0, "max": 300}}
PATIENTS = "(SELECT max(age) AS age, min(sex) AS sex FROM visits GROUP BY patient_id)"
RANKED = f"""(SELECT age, row_number() OVER (ORDER BY age) AS position, count(*) OVER () AS total
              FROM {PATIENTS})"""
MEDIAN = "min(CASE WHEN position < 0.5 * total THEN 999 ELSE age END)"


@pytest.mark.parametrize(
    ("sql", "keys"),
    [
        ("SELECT min(systolic_bp), count(DISTINCT systolic_bp) FROM visits", PRESSURES),
        (
            """SELECT hba1c > 9 AS high, count(*), max(systolic_bp) - min(systolic_bp),
                   min(age) FILTER (WHERE sex = 'F') FROM visits GROUP BY ALL""",
            AGES | PRESSURES,
        ),
        ("SELECT min(age) FILTER (hba1c > 12), max(age) FILTER (hba1c > 12) FROM visits", AGES),
        (
            """SELECT sex, min(age) FILTER (hba1c > 12), max(age),
                   count(DISTINCT age) FILTER (hba1c > 30) + 1 FROM visits GROUP BY sex""",
            AGES,
        ),
        ("SELECT sex, count(DISTINCT age) FILTER (sex = 'F') FROM visits GROUP BY sex", AGES),
        (
            """SELECT avg(age_count), count(*) FROM (
                   SELECT count(DISTINCT age) FILTER (length_of_stay > 5) AS age_count
                   FROM visits GROUP BY sex, visit_type)""",
            AGES,
        ),
        (
            """SELECT count(*), count(oldest) FROM (SELECT max(age) AS oldest
                   FROM (SELECT sex, if(sex = 'F', age, NULL) AS age FROM visits) GROUP BY sex)""",
            AGES,
        ),
        (
            f"""SELECT {MEDIAN}, avg(age) FROM (
                    SELECT age // 10 * 10 AS age, row_number() OVER (ORDER BY AGE) AS position,
                        count(*) OVER () AS total FROM visits)""",
            {},
        ),
        (
            """SELECT sex, count(*) / max(total) FROM (
                   SELECT if(sex = 'F', 'F', 'M') AS sex, count(*) OVER (PARTITION BY sex) AS total
                   FROM visits) GROUP BY sex""",
            {},
        ),
        (
            """SELECT band AS age, max(total) FROM (
                   SELECT age // 50 AS band, count(*) OVER (PARTITION BY age) AS total FROM visits)
               GROUP BY age""",
            {},
        ),
        (
            f"""SELECT {MEDIAN}, count(*) FROM (
                    SELECT patient_id, sex, (age + 1) AS age,
                        row_number() OVER (ORDER BY (visits.age + 1)) AS position,
                        count(*) OVER () AS total FROM visits)""",
            {},
        ),
        (
            """SELECT min(if(position < 50, 999, n)) FROM (
                   SELECT (c + 1) AS n, row_number() OVER (ORDER BY (c + 1)) AS position
                   FROM (SELECT count(*) AS c FROM visits GROUP BY patient_id))""",
            {"n": {"min": 0, "max": 1_000}},
        ),
        ("SELECT max(total) FROM (SELECT sex, count(*) OVER () AS total FROM visits)", {}),
        ("SELECT age, max(age) FROM visits WHERE age BETWEEN 30 AND 40 GROUP BY age", AGES),
        (
            "SELECT min(admit_date) FROM visits WHERE discharge_status = 'died'",
            {"admit_date": {"min": "2015-01-01", "max": "2030-12-31"}},
        ),
        (f"SELECT {MEDIAN}, count(*), max(age), avg(age), stddev(age) FROM {RANKED}", {}),
        (
            """WITH ranked AS (
                   SELECT sex, hba1c, (SELECT count(*) FROM visits) AS total,
                       row_number() OVER (PARTITION BY sex ORDER BY hba1c DESC) * 100 AS position
                   FROM visits WHERE sex <> 'U')
               SELECT sex, min(if(position <= total, hba1c, NULL)), count(hba1c), sum(hba1c),
                   max(CASE WHEN position > 700 THEN hba1c END), var_pop(hba1c)
               FROM ranked GROUP BY sex""",
            {},
        ),
    ],
)
def test_result_equals_duckdb(sql, keys, snapshot, plain_database):
    plan = compile_sql(sql, 2_000, keys=keys)
    tables = plan.release.aggregate_tables
    assert {item.kind for table in tables for item in table.components} <= {
        "count",
        "patient_count",
    }
    table, _ = run_statistic(snapshot, sql, 2_000, keys=keys)
    assert_same_rows(plan, table, run_plain(plain_database, sql, {})[1])


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT min(age), max(age), count(DISTINCT age), count(*) FROM {PATIENTS} WHERE age > 40",
        f"SELECT {MEDIAN}, max(age), avg(age), stddev(age) FROM {RANKED}",
        f"SELECT max(age) FILTER (age < 50), count(DISTINCT age) FILTER (age < 9) FROM {PATIENTS}",
    ],
)
def test_intervals_cover_duckdb(sql, snapshot, plain_database):
    plan, epsilon, run_count = compile_sql(sql, keys=AGES), 2 * 10**9, 40
    values = prepare_statistic(plan, snapshot).execute({})
    (expected,), covered = run_plain(plain_database, sql, {})[1], []
    for seed in range(run_count):
        noised = add_noise(plan.release, values, epsilon, bytes([seed]) * 32)
        table = combine_partials(plan.release, [noised], epsilon, {})
        intervals = [table.intervals[0][name] for name in table.rows[0]]
        covered.append([a <= x <= b for x, (a, b) in zip(expected, intervals, strict=True)])
    assert np.mean(covered, axis=0).min() >= 0.85


def test_noise_moves_no_extreme_outward(snapshot, plain_database):
    sql = """SELECT min(systolic_bp), max(systolic_bp), count(DISTINCT systolic_bp)
             FROM (SELECT max(systolic_bp) AS systolic_bp FROM visits GROUP BY patient_id)"""
    plan, epsilon = compile_sql(sql, keys=PRESSURES), 2 * 10**9
    values = prepare_statistic(plan, snapshot).execute({})
    ((expected_min, expected_max, _),) = run_plain(plain_database, sql, {})[1]
    for seed in range(20):
        noised = add_noise(plan.release, values, epsilon, bytes([seed]) * 32)
        low, high, _ = combine_partials(plan.release, [noised], epsilon, {}).rows[0].values()
        assert expected_min <= low < high <= expected_max


@pytest.mark.parametrize(
    ("sql", "max_rows", "max_age"),
    [
        ("SELECT max(age) AS x FROM visits", 2_000, 50),
        ("SELECT count(DISTINCT age) AS x FROM visits WHERE discharge_status = 'died'", 2_000, 50),
        ("SELECT count(DISTINCT age) AS x FROM visits", 1, 110),
    ],
)
def test_a_cutoff_widens_an_aggregate_of_keys(sql, max_rows, max_age, snapshot, plain_database):
    plan = compile_sql(sql, max_rows, keys={"age": {"min": 0, "max": max_age}})
    arguments = plan.release, [prepare_statistic(plan, snapshot).execute({})], NOISELESS_EPSILON
    counts, table = combine_cutoff_counts(*arguments), combine_partials(*arguments, {})
    assert {count.columns for count in counts if count.is_detected} == {("x",)}
    bounds = list_loss_bounds(plan.release, counts)
    (row,) = widen_intervals(add_partials(*arguments), {}, counts, bounds, table.intervals)
    low, high = row["x"]
    assert low <= run_plain(plain_database, sql, {})[1][0][0] <= high


def simulate_extremes(*group_counts):
    """Return the minimum, maximum and distinct count by trial and group, at epsilon 1."""
    sql = """SELECT min(x), max(x), count(DISTINCT x) FROM (
                 SELECT min(sex) AS sex, count(*) AS x FROM visits GROUP BY patient_id)
             GROUP BY sex ORDER BY sex"""
    keys = {"sex": ["F", "M"][: len(group_counts)], "x": {"min": 0, "max": 300}}
    release = compile_sql(sql, keys=keys).release
    totals = [count for counts in group_counts for count in counts + [0] * (301 - len(counts))]
    totals += [0] * len(release.cutoff_components)
    generator, trials = np.random.default_rng(0), []
    for _ in range(30):
        partials = simulate_partials(release, totals, 10**9, 1, generator)
        rows = combine_partials(release, partials, 10**9, {}).rows
        trials.append([list(row.values()) for row in rows])
    return np.array(trials, float)


def test_rare_values_count_together_and_only_in_their_own_group():
    # A count of 4 is within its noise. The first group has the values 50 to 159.
    trials = simulate_extremes([0] * 50 + [4] * 40 + [500] * 30 + [4] * 40, [0] * 9 + [500] * 5)
    assert np.median(trials[:, 0], axis=0) == pytest.approx([50, 159, 110], abs=10)
    assert np.median(trials[:, 1], axis=0).tolist() == [9, 13, 5]
    assert (trials[:, 1] != [9, 13, 5]).any(axis=1).mean() < 0.1


@pytest.mark.xfail(strict=True, reason="noise must hide a value that only one patient has")
def test_a_value_of_one_patient_does_not_bias_the_estimates():
    trials = simulate_extremes([500] * 10 + [0] * 190 + [1])
    assert trials[:, 0].mean(axis=0) == pytest.approx([0, 200, 11], rel=0.05)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT max(age) - min(age) AS x, count(*) AS n FROM visits", ["x"]),
        ("SELECT sex, count(DISTINCT age) AS x, avg(age) FROM visits GROUP BY sex", ["x"]),
        (f"SELECT {MEDIAN} AS median, max(age) AS x FROM {RANKED}", ["x"]),
        ("SELECT max(n) FROM (SELECT count(*) AS n FROM visits GROUP BY age)", []),
        ("SELECT max(age) FROM (SELECT age FROM visits GROUP BY age HAVING count(*) > 50)", []),
        ("SELECT age, count(DISTINCT patient_id) FROM visits GROUP BY age", []),
    ],
)
def test_a_notice_names_the_columns_that_rare_values_bias(sql, expected):
    notices = list_extreme_notices(compile_sql(sql, keys=AGES).release)
    assert [notice.partition(": biased")[0] for notice in notices] == expected


@pytest.mark.parametrize(
    ("sql", "keys", "message"),
    [
        ("SELECT max(age) FROM visits", {}, r"accepted if \[keys\] lists its values"),
        ("SELECT age // 10 AS age, max(age) FROM visits GROUP BY 1", {"age": [1]}, "lists its"),
        ("SELECT max(sex) FROM visits", {"sex": ["F", "M"]}, "of a number or a date"),
        (f"SELECT sum(position) FROM {RANKED}", {}, "add PARTITION BY patient_id"),
        (f"SELECT min(if(position = 7, age, 999)) FROM {RANKED}", {}, "PARTITION BY"),
        (f"SELECT min(if(position % 9 < 1, age, 999)) FROM {RANKED}", {}, "PARTITION BY"),
        (f"SELECT max(if(position > 5 AND position < 8, age, 0)) FROM {RANKED}", {}, "PARTITION"),
        (f"SELECT avg(age) FROM {RANKED} WHERE position < 9", {}, "PARTITION BY"),
        (f"SELECT median(age) FROM {RANKED}", {}, "PARTITION BY"),
    ],
)
def test_aggregate_that_counts_do_not_determine_is_refused(sql, keys, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_sql(sql, keys=keys)


@pytest.mark.xfail(strict=True, reason="a release without has_value_tables keeps its estimates")
def test_the_largest_key_of_written_cells_is_within_the_data(snapshot, plain_database):
    sql = """SELECT max(systolic_bp) FROM (
                 SELECT systolic_bp, count(*) FROM visits WHERE systolic_bp > 0 GROUP BY ALL)"""
    plan, epsilon = compile_sql(sql, 1, keys=PRESSURES), 10**9
    values = prepare_statistic(plan, snapshot).execute({})
    noised = add_noise(plan.release, values, epsilon, bytes(32))
    (estimate,) = combine_partials(plan.release, [noised], epsilon, {}).rows[0].values()
    assert estimate <= run_plain(plain_database, sql, {})[1][0][0]
