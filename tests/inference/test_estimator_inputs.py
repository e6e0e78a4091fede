"""An estimator equals plain DuckDB, or refuses, whatever the SQL does with the released cells."""

import math
import types

import msgspec
import numpy as np
import pytest

from riverbend import InvalidRequestError, inference
from riverbend.client.estimates import check_draft, dry_run_draft
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.documents import RequestDocument
from tests.data.samples import SCHEMA
from tests.inference.results import estimate_stated_survival, release_values
from tests.query.harness import compile_sql, make_statistic

PATIENTS = """WITH patients AS (
    SELECT bool_or(sex = 'F') AS treated, bool_or(discharge_status = 'died') AS died,
        least(max(length_of_stay), 5) AS month, max(age) > 60 AS is_old, max(age) AS age,
        max(systolic_bp) FILTER (visit_type = 'inpatient') AS pressure
    FROM visits GROUP BY patient_id)"""
MEANS = """SELECT treated, count(*) AS n, avg({0}) {1} AS m, stddev({0}) {1} AS s
    FROM patients GROUP BY 1"""
LIFE_TABLE = (
    "SELECT treated, {} AS t, count(*) AS n, count_if(died) AS d FROM patients GROUP BY ALL"
)
CELLS = LIFE_TABLE.format("month")
TIMES = "(VALUES (0), (1), (2)) AS times(t)"
DEATHS = "(SELECT treated, is_old, count_if(died) AS d FROM patients GROUP BY ALL)"
DATES = """(SELECT bool_or(sex = 'F') AS treated, bool_or(discharge_status = 'died') AS died,
    min(admit_date) AS first, max(admit_date) AS last FROM visits GROUP BY patient_id)"""
YEARS = "least((last - first) // 365, 5)"
DECLARED_TIMES = {"t": {"min": 0, "max": 5}}


def select_rows(source, time="month"):
    return LIFE_TABLE.format(time).replace("FROM patients", f"FROM {source}")


@pytest.fixture(scope="module")
def run_sql(snapshot):
    def run_exactly(sql, **sections):
        sql = f"{PATIENTS} {sql}"
        plan, statistic = compile_sql(sql, 1, **sections), make_statistic(sql, 1, **sections)
        result = release_values(plan.release, prepare_statistic(plan, snapshot).execute({}))
        draft = types.SimpleNamespace(statistic=statistic)
        result.request = RequestDocument(
            author="rika",
            draft=draft,
            release=plan.release,
            columns_read=(),
        )
        return result

    return run_exactly


@pytest.mark.parametrize(
    "outer",
    [
        "{}",
        "{} ORDER BY m DESC",
        "SELECT * FROM ({}) JOIN (VALUES (true), (false)) AS arms(treated) USING (treated)",
    ],
)
@pytest.mark.parametrize("arguments", [("pressure", ""), ("age", "FILTER (died)")])
def test_mean_has_the_size_of_its_values(run_sql, read_frame, outer, arguments):
    result = run_sql(outer.format(MEANS.format(*arguments)))
    error = "stddev({0}) {1} / sqrt(count({0}) {1})".format(*arguments)
    errors = dict(read_frame(f"{PATIENTS} SELECT treated, {error} FROM patients GROUP BY 1").values)
    rows = inference.estimate_mean(result, "m", "s", "n", by="treated").rows
    rows += inference.build_table_one(result, "n", group="treated", means={"m": "s"}).rows[2:]
    assert len(rows) == 4
    for row in rows:
        assert row["high"] - row["estimate"] == pytest.approx(1.96 * errors[row["treated"]], 0.01)
    row = inference.estimate_mean_difference(result, "m", "s", "n", "treated")
    assert row["high"] - row["estimate"] == pytest.approx(1.96 * math.hypot(*errors.values()), 0.01)


@pytest.mark.parametrize(
    "deviation",
    ["variance(age)", "stddev(pressure)", "stddev(age) FILTER (died)", "2 * stddev(age)"],
)
def test_deviation_must_belong_to_the_mean(run_sql, deviation):
    result = run_sql(f"SELECT count(*) AS n, avg(age) AS m, {deviation} AS s FROM patients")
    with pytest.raises(InvalidRequestError, match="must be the STDDEV"):
        inference.estimate_mean(result, "m", "s", "n")


@pytest.mark.parametrize(
    "join",
    [
        "JOIN (SELECT treated, {} FROM patients GROUP BY 1) USING (treated)",
        "CROSS JOIN (SELECT {} FROM patients)",
        "CROSS JOIN (SELECT {} FROM patients) CROSS JOIN (VALUES (1), (2)) AS copies(copy)",
    ],
)
def test_repeated_cell_is_refused(run_sql, join):
    totals = "count(*) AS n, sum(month) AS months"
    result = run_sql(f"SELECT is_old, d, n, months FROM {DEATHS} {join.format(totals)}")
    for function, arguments in (
        (inference.estimate_proportion, ("d", "n")),
        (inference.estimate_rate, ("d", "months")),
        (inference.build_table_one, ("n",)),
        (inference.build_attrition, (["n", "d"],)),
        (inference.estimate_risk_difference, ("d", "n", "is_old")),
    ):
        with pytest.raises(InvalidRequestError, match="repeats a value"):
            function(result, *arguments)


def test_overlapping_cohorts_are_estimated_only_apart(run_sql, read_frame):
    cohorts = "(VALUES ('all', 0), ('long', 3)) AS cohorts(cohort, low)"
    result = run_sql(f"SELECT cohort, t, n, d FROM ({CELLS}) JOIN {cohorts} ON t >= low")
    [expected] = read_frame(
        f"{PATIENTS} SELECT count(*), count_if(month >= 3) FROM patients"
    ).values
    rows = inference.build_table_one(result, "n", group="cohort").rows
    assert [row["estimate"] for row in rows] == list(expected)
    with pytest.raises(InvalidRequestError, match="repeats a value"):
        inference.build_table_one(result, "n")


def test_total_of_a_rollup_is_no_group_to_compare(run_sql):
    result = run_sql(CELLS.replace("GROUP BY ALL", "GROUP BY t, ROLLUP (treated)"))
    with pytest.raises(InvalidRequestError, match="several aggregations"):
        inference.compute_log_rank(result, "t", "d", "n", "treated")
    with pytest.raises(InvalidRequestError, match="several aggregations"):
        inference.estimate_risk_ratio(result, "d", "n", "treated")
    rows = estimate_stated_survival(result, "t", "d", "n", by="treated").rows
    expected = estimate_stated_survival(run_sql(CELLS), "t", "d", "n").rows
    assert [row["estimate"] for row in rows if row["treated"] is None] == [
        row["estimate"] for row in expected
    ]


@pytest.mark.parametrize(
    "sql",
    [
        f"{CELLS} HAVING count(*) > 500",
        f"{CELLS} ORDER BY d DESC LIMIT 3",
        f"SELECT * FROM ({CELLS}) QUALIFY rank() OVER (PARTITION BY treated ORDER BY d) = 1",
        f"SELECT * FROM ({CELLS}) JOIN (VALUES (5)) AS limits(low) ON d >= low",
    ],
)
def test_rows_that_noise_selected_are_refused(run_sql, sql):
    with pytest.raises(InvalidRequestError, match="by their noised values"):
        inference.estimate_proportion(run_sql(sql), "d", "n", by=["treated", "t"])


def test_noise_of_a_mean_near_its_bound_is_covered():
    sql = """SELECT clinic, count(*) AS n, avg(stay) AS m, stddev(stay) AS s FROM (SELECT
        max(age) AS clinic, max(length_of_stay) AS stay FROM visits GROUP BY patient_id)
        GROUP BY 1"""
    release, random = compile_sql(sql, 1).release, np.random.default_rng(0)
    [table], rows = release.tables, []
    for _ in range(10):
        stays, values = random.geometric(1 / 3, (table.cell_count, 600)), []
        for item in table.components:
            terms = 2 * stays - item.lower - item.upper if "centered" in item.kind else stays > 0
            if item.kind == "centered_square":
                terms = terms**2 - (item.upper - item.lower) ** 2 // 2
            values += terms.sum(1).tolist()
        result = release_values(release, values, 1, 3, random)
        rows += inference.estimate_mean(result, "m", "s", "n", by="clinic").rows
    assert np.mean([row["low"] <= 3 <= row["high"] for row in rows]) >= 0.94


@pytest.mark.parametrize(
    ("sql", "keys", "message"),
    [
        (f"{CELLS} ORDER BY t LIMIT 6", {}, "selects cells"),
        (f"SELECT * FROM ({CELLS}) QUALIFY rank() OVER (ORDER BY t) < 6", {}, "selects cells"),
        (f"SELECT * FROM ({CELLS}) JOIN {TIMES} USING (t)", {}, "selects cells"),
        (f"SELECT * FROM {TIMES} LEFT JOIN ({CELLS}) USING (t)", {}, "must be a group key"),
        (
            f"SELECT * REPLACE (nullif(t, 5) AS t) FROM ({CELLS})",
            {},
            "replaces values of t by NULL",
        ),
        (LIFE_TABLE.format("CASE WHEN month < 3 THEN month END"), {}, "t is NULL for"),
        (LIFE_TABLE.format("CASE WHEN died THEN month END"), {}, "t is NULL for"),
    ],
)
def test_life_table_with_lost_times_is_refused(run_sql, sql, keys, message):
    result = run_sql(sql, keys=keys)
    with pytest.raises(InvalidRequestError, match=message):
        estimate_stated_survival(result, "t", "d", "n")
    with pytest.raises(InvalidRequestError, match=message):
        inference.compute_log_rank(result, "t", "d", "n", "treated")


@pytest.mark.parametrize(
    "sql",
    [
        f"{CELLS} ORDER BY t DESC LIMIT 100",
        select_rows("patients WHERE month IS NOT NULL AND NOT month < 0"),
        f"SELECT * FROM ({CELLS}) LEFT JOIN {TIMES} USING (t)",
        f"SELECT * FROM ({CELLS}) JOIN (VALUES (true)) AS arms(treated) USING (treated)",
        f"SELECT *, sum(n) OVER (ORDER BY t) FROM ({CELLS}) WHERE treated",
        select_rows("patients WHERE month <= coalesce(age, 0) + 5"),
        select_rows("patients WHERE month >= 0 AND age < 200"),
        select_rows("patients WHERE NOT EXISTS (FROM (VALUES (9)) v(month) WHERE v.month < 3)"),
        LIFE_TABLE.format("CASE WHEN age < 100 OR age >= 100 THEN month END"),
    ],
)
def test_complete_life_table_is_accepted(run_sql, sql):
    actual, expected = (
        estimate_stated_survival(run_sql(item), "t", "d", "n", by="treated").rows
        for item in (sql, CELLS)
    )
    assert [row for row in actual if row["treated"]] == [row for row in expected if row["treated"]]


@pytest.mark.parametrize("sql", [CELLS, select_rows("patients WHERE month < 3")])
def test_survival_needs_a_section_or_the_callers_statement(run_sql, sql):
    result = run_sql(sql)
    with pytest.raises(InvalidRequestError, match=r"Add a \[survival\].*is_follow_up_complete"):
        inference.estimate_survival(result, "t", "d", "n")
    with pytest.raises(InvalidRequestError, match=r"Add a \[survival\]"):
        inference.estimate_cumulative_incidence(result)
    [notice] = inference.compute_log_rank(result, "t", "d", "n", "treated").notices
    assert "holds only if" in notice


def test_numbers_at_risk_are_no_life_table():
    sql = """SELECT t, count(DISTINCT patient_id) AS n,
        count(DISTINCT patient_id) FILTER (discharge_status = 'died') AS d
        FROM visits JOIN (VALUES (0), (1), (2)) AS times(t) ON t <= length_of_stay GROUP BY t"""
    release = compile_sql(sql, 3).release
    with pytest.raises(InvalidRequestError, match="several rows that differ in t"):
        estimate_stated_survival(release_values(release, [0] * release.value_count), "t", "d", "n")


def test_events_must_be_a_subset_of_the_total(run_sql):
    result = run_sql(CELLS)
    for function, arguments in (
        (inference.estimate_proportion, ("n", "d")),
        (inference.estimate_odds_ratio, ("n", "d", "treated")),
        (estimate_stated_survival, ("t", "n", "d")),
    ):
        with pytest.raises(InvalidRequestError, match="must count a subset"):
            function(result, *arguments)


def load_draft(sql, keys):
    source = {"title": "t", "purpose": "p", "datasets": ["a/visits"], "epsilon": 1, "max_runs": 1}
    return load_request_draft(source | {"sql": sql, "keys": keys, "max_rows_per_patient": 1})


@pytest.mark.parametrize("clause", ["HAVING n > 9", "ORDER BY d DESC LIMIT 3"])
def test_the_refusal_of_a_proportion_is_known_without_a_dry_run(clause):
    draft = load_draft(f"{PATIENTS} {CELLS} {clause}", {})
    with pytest.raises(InvalidRequestError, match="by their noised values"):
        inference.estimate_proportion(dry_run_draft(draft, SCHEMA, row_count=2_000), "d", "n")
    assert any("noised values" in warning for warning in check_draft(draft, SCHEMA).warnings)


@pytest.mark.parametrize(
    "sql",
    [
        f"{PATIENTS} {CELLS} HAVING treated ORDER BY n DESC",
        f"{PATIENTS} SELECT month, count(*) AS n FROM patients GROUP BY 1 ORDER BY n DESC LIMIT 3",
        "SELECT sex, sum(age) AS a, sum(length_of_stay) AS s FROM visits GROUP BY 1 HAVING s > 9",
    ],
)
def test_a_table_that_is_no_input_of_an_estimator_or_a_valid_one_gets_no_warning(sql):
    assert not any("estimate" in item for item in check_draft(load_draft(sql, {}), SCHEMA).warnings)


def test_the_check_names_the_counts_that_no_estimator_accepts():
    sql = "SELECT count_if(visit_type = 'inpatient') AS stays, count(*) AS visits FROM visits"
    draft = load_draft(sql, {})
    statistic = msgspec.structs.replace(draft.statistic, max_rows_per_patient=30)
    draft = msgspec.structs.replace(draft, statistic=statistic)
    [note] = check_draft(draft, SCHEMA).estimator_notes
    assert "several times in stays, visits" in note and "[rate]" in note
    with pytest.raises(InvalidRequestError, match="at most once"):
        inference.estimate_proportion(
            dry_run_draft(draft, SCHEMA, row_count=2_000), "stays", "visits"
        )
    assert check_draft(load_draft(f"{PATIENTS} {CELLS}", {}), SCHEMA).estimator_notes == []


def test_a_complete_life_table_passes_the_check_and_the_dry_run():
    sql = select_rows(f"{DATES} WHERE last - first < 36500", YEARS)
    draft = load_draft(sql.replace("(died)", "(died AND last - first < 2190)"), DECLARED_TIMES)
    assert check_draft(draft, SCHEMA).warnings == []
    dry_run = dry_run_draft(draft, SCHEMA, row_count=2_000)
    assert len(estimate_stated_survival(dry_run, "t", "d", "n").rows) == 6
    with pytest.raises(InvalidRequestError, match="must be a plain AVG"):
        inference.estimate_mean(dry_run, "d", "d", "n")
