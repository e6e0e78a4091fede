"""A result claims neither a bias that noise explains nor a precision that it lacks."""

import numpy as np
import pytest
from msgspec.structs import replace

from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoffs import combine_cutoff_counts, list_cutoff_notices
from riverbend.client.quotient_checks import refuse_distorted_quotients
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.simulation import simulate_partials
from tests.aggregator.test_loss_bounds import compute_intervals
from tests.aggregator.test_noised_selection import EPSILON, compile_release
from tests.query.harness import NOISELESS_EPSILON, compile_sql, make_statistic
from tests.query.test_sql_cutoffs import DIED, run_statistic, write_patients


@pytest.mark.parametrize("owner_count", [1, 12])
@pytest.mark.parametrize("epsilon", [EPSILON, 300 * EPSILON])
def test_noise_alone_is_not_stated_as_bias(owner_count, epsilon):
    release = compile_sql(
        "SELECT avg(total_cost) FROM visits", 1, bounds={"total_cost": [0, 9]}
    ).release
    generator, notices = np.random.default_rng(0), []
    for _ in range(500):
        partials = simulate_partials(release, 0, epsilon, owner_count, generator)
        notices += list_cutoff_notices(combine_cutoff_counts(release, partials, epsilon))
    assert len(notices) == 1_000
    assert not [notice for notice in notices if ": biased" in notice]


@pytest.mark.parametrize(
    ("margin_count", "expected"), [(1, "n: up to"), (2, "n: may be biased"), (3, "n: biased")]
)
def test_notice_follows_the_size_of_the_count(margin_count, expected):
    release = compile_sql("SELECT count(*) AS n FROM visits", 1).release
    margin = combine_cutoff_counts(release, [[0, 0]], EPSILON)[0].high
    (count,) = combine_cutoff_counts(release, [[0, margin_count * margin]], EPSILON)
    assert count.describe_count().startswith(expected)


def test_a_count_that_small_discrete_noise_explains_is_not_detected():
    """At a scale of 1/7, noise alone gives 1 with a probability of 0.0009."""
    release = compile_sql("SELECT count(*) AS n FROM visits", 1).release
    counts = [combine_cutoff_counts(release, [[0, count]], 70 * 10**9)[0] for count in (1, 2)]
    assert [count.is_detected for count in counts] == [False, True]


def test_selected_cells_have_an_interval_although_version_1_calls_them_public():
    release, values = compile_release("SELECT count(*) AS x FROM cells WHERE n > 50", [50] * 111)
    columns = (replace(release.columns[0], is_noised=False),)
    release = replace(release, columns=columns, has_noised_selection=False)
    assert combine_partials(release, [values], EPSILON, {}).intervals == [{"x": (0, 111)}]


def test_moving_average_skips_empty_cells():
    query = """SELECT avg(n) OVER (ORDER BY age ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS x
        FROM cells"""
    release, values = compile_release(query, [8, 9] + [0] * 109)
    low, high = combine_partials(release, [values], NOISELESS_EPSILON, {}).intervals[1]["x"]
    assert low <= 8.5 <= high


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a few hidden patients have over half of the rows"
)
def test_rows_cut_off_from_few_patients_are_covered_or_detected():
    """Of 1,000 patients, 5 have 2,001 rows each, and each patient contributes one row."""
    release = compile_sql("SELECT count(*) AS n FROM visits", 1).release
    low, high = compute_intervals(release, [1_000, 5], EPSILON)[1][0]["n"]
    (count,) = combine_cutoff_counts(release, [[1_000, 5]], EPSILON)
    assert count.is_detected or low <= 11_000 <= high


@pytest.mark.parametrize("column", ["count(*)", "sum(length_of_stay)"])
def test_separate_columns_with_a_distorted_quotient_are_refused(column):
    part = f"{column} FILTER (visit_type = 'inpatient')"
    sql = f"SELECT sex, {part} AS part, {column} AS total {{}} FROM visits GROUP BY sex"

    def check_request(extra_column, row_limit):
        statistic = make_statistic(sql.format(extra_column), row_limit)
        schema = load_default_schema()
        refuse_distorted_quotients(statistic, compile_statistic(statistic, schema), schema)

    with pytest.raises(InvalidRequestError, match=r"times too high.*select part / total"):
        check_request("", 3)
    check_request(", part / total", 3)
    check_request("", 50)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT count_if({DIED}) AS x, count(*) AS divisor, x / divisor FROM visits",
        f"""SELECT deaths / stays AS x, 1 AS divisor
        FROM (SELECT count(*) AS deaths FROM visits WHERE {DIED}),
             (SELECT count(*) AS stays FROM visits)""",
    ],
    ids=["columns", "aggregations"],
)
def test_ratio_of_separate_counts_is_unbiased(tmp_path, sql):
    """Each of 1,000 patients has 30 visits, of which 3 enter the numerator."""
    snapshot = write_patients([[{"discharge_status": "died"}] * 3 + [{}] * 27] * 1_000, tmp_path)
    (row,) = run_statistic(snapshot, sql, 3)[0].rows
    assert row["x"] / row["divisor"] == pytest.approx(0.1, abs=0.015)


@pytest.mark.parametrize("columns", ["count_if({}), count(*)", "count_if({}) / count(*)"])
def test_a_bounded_release_cannot_tell_two_quotients_apart(tmp_path, columns):
    """The true quotients are 0.05 and 0.005, whether the counts share a sample or not."""
    plan, totals = compile_sql(f"SELECT {columns.format(DIED)} FROM visits", 3), []
    for visit_count in (57, 597):
        patients = [[{"discharge_status": "died"}] * 3, [{}] * visit_count] * 5
        snapshot = write_patients(patients, tmp_path / str(visit_count))
        totals.append(prepare_statistic(plan, snapshot).execute({}).tolist())
    assert totals[0] == totals[1]
    assert sorted(totals[0])[-2:] == [15, 30]
