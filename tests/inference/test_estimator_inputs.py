"""An estimator equals plain DuckDB, or refuses, whatever the SQL does with the released cells."""

import math
import types

import pytest

from riverbend import InvalidRequestError, inference
from riverbend.engine.reference.executor import prepare_statistic
from tests.inference.results import release_values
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
        result.request = types.SimpleNamespace(release=plan.release, draft=draft)
        return result

    return run_exactly


@pytest.mark.parametrize(
    "outer",
    [
        "{}",
        "{} ORDER BY m DESC LIMIT 2",
        "SELECT * FROM ({}) JOIN (VALUES (true), (false)) AS arms(treated) USING (treated)",
        "SELECT * FROM ({0}) WHERE treated UNION ALL SELECT * FROM ({0}) WHERE NOT treated",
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
    "deviation", ["variance(age)", "stddev(pressure)", "stddev(age) FILTER (died)", "count(age)"]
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
def test_repeated_total_counts_once(run_sql, read_frame, join):
    totals = "count(*) AS n, sum(month) AS months"
    result = run_sql(f"SELECT is_old, d, n, months FROM {DEATHS} {join.format(totals)}")
    [(deaths, size, months)] = read_frame(
        f"{PATIENTS} SELECT count_if(died), {totals} FROM patients"
    ).values
    assert inference.estimate_proportion(result, "d", "n")["estimate"] == pytest.approx(
        deaths / size
    )
    assert inference.estimate_rate(result, "d", "months")["estimate"] == pytest.approx(
        deaths / months
    )
    assert inference.build_table_one(result, "n")["estimate"] == size
    assert inference.build_attrition(result, ["n", "d"]).rows[1]["removed"] == size - deaths
    with pytest.raises(InvalidRequestError, match="repeats one value of 'n'"):
        inference.estimate_risk_difference(result, "d", "n", "is_old")


@pytest.mark.parametrize(
    ("sql", "keys", "message"),
    [
        (f"{CELLS} ORDER BY t LIMIT 6", {}, "selects cells"),
        (f"{CELLS} HAVING count(*) > 500", {}, "selects cells"),
        (f"SELECT * FROM ({CELLS}) QUALIFY rank() OVER (ORDER BY t) < 6", {}, "selects cells"),
        (f"SELECT * FROM ({CELLS}) JOIN {TIMES} USING (t)", {}, "selects cells"),
        (f"SELECT * FROM {TIMES} LEFT JOIN ({CELLS}) USING (t)", {}, "selects cells"),
        (f"SELECT * REPLACE (nullif(t, 5) AS t) FROM ({CELLS})", {}, "t is NULL for"),
        (LIFE_TABLE.format("CASE WHEN month < 3 THEN month END"), {}, "t is NULL for"),
        (LIFE_TABLE.format("CASE WHEN died THEN month END"), {}, "t is NULL for"),
        (LIFE_TABLE.format("CASE WHEN died THEN month END"), DECLARED_TIMES, "a NULL time"),
        (LIFE_TABLE.format("if(month < 3, month, NULL) + 1"), DECLARED_TIMES, "a NULL time"),
        (select_rows("patients WHERE month < 3"), {}, "`month < 3` in sql"),
        (select_rows("patients p WHERE died AND 3 > p.month", "month // 2"), {}, "in sql drops"),
        (
            select_rows("patients WHERE month BETWEEN 0 AND 2", "least(month, 4)"),
            {},
            "in sql drops",
        ),
        (select_rows("(SELECT * FROM patients WHERE month <= 2)"), {}, "in sql drops"),
        (select_rows(f"patients JOIN {TIMES} ON t = month", "t"), {}, "in sql drops"),
        (select_rows("patients JOIN (VALUES (0), (1)) v(month) USING (month)"), {}, "in sql drops"),
        pytest.param(
            select_rows("patients WHERE month < 3 OR died"),
            {},
            "in sql drops",
            marks=pytest.mark.xfail(strict=True, reason="only a plain upper limit is recognized"),
        ),
    ],
)
def test_life_table_with_lost_times_is_refused(run_sql, sql, keys, message):
    result = run_sql(sql, keys=keys)
    with pytest.raises(InvalidRequestError, match=message):
        inference.estimate_survival(result, "t", "d", "n")
    with pytest.raises(InvalidRequestError, match=message):
        inference.compute_log_rank(result, "t", "d", "n", "treated")


@pytest.mark.parametrize(
    "sql",
    [
        f"{CELLS} ORDER BY t DESC",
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
        inference.estimate_survival(run_sql(item), "t", "d", "n", by="treated").rows
        for item in (sql, CELLS)
    )
    assert [row for row in actual if row["treated"]] == [row for row in expected if row["treated"]]


def test_numbers_at_risk_are_no_life_table():
    sql = """SELECT t, count(DISTINCT patient_id) AS n,
        count(DISTINCT patient_id) FILTER (discharge_status = 'died') AS d
        FROM visits JOIN (VALUES (0), (1), (2)) AS times(t) ON t <= length_of_stay GROUP BY t"""
    release = compile_sql(sql, 3).release
    with pytest.raises(InvalidRequestError, match="several rows of the life table"):
        inference.estimate_survival(
            release_values(release, [0] * release.value_count), "t", "d", "n"
        )


def test_events_must_be_a_subset_of_the_total(run_sql):
    result = run_sql(CELLS)
    for function, arguments in (
        (inference.estimate_proportion, ("n", "d")),
        (inference.estimate_odds_ratio, ("n", "d", "treated")),
        (inference.estimate_survival, ("t", "n", "d")),
    ):
        with pytest.raises(InvalidRequestError, match="must count a subset"):
            function(result, *arguments)
