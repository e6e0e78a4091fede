"""An estimator equals plain DuckDB, or refuses, whatever the SQL does with the released cells."""

import math
import types
from unittest import mock

import msgspec
import numpy as np
import pytest

from riverbend import InvalidRequestError, inference
from riverbend.client.estimates import check_draft, dry_run_draft
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.inference import time_filters
from riverbend.inference.limited_keys import list_limited_keys
from riverbend.inference.redundant_tests import list_redundant_tests
from riverbend.inference.time_filters import TimeTrace
from riverbend.model.request_file import load_request_draft
from riverbend.model.run_schemas import select_schemas
from riverbend.protocol.documents import RequestDocument
from riverbend.query.syntax.parsing import parse_sql
from tests.data.samples import SCHEMA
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
DATES = """(SELECT bool_or(sex = 'F') AS treated, bool_or(discharge_status = 'died') AS died,
    min(admit_date) AS first, max(admit_date) AS last FROM visits GROUP BY patient_id)"""
YEARS = "least((last - first) // 365, 5)"
STAYS = """(SELECT patient_id AS id, bool_or(sex = 'F') AS treated, bool_or(age > 90) AS died,
    least(max(length_of_stay), 5) AS month FROM visits GROUP BY patient_id)"""
IDS = "SELECT patient_id FROM visits GROUP BY 1 HAVING {}"
FIRST_VISITS = """(SELECT patient_id AS id, sex = 'F' AS treated, age > 90 AS died,
    least(length_of_stay, 5) AS month, admit_date AS day FROM visits WHERE visit_type = 'inpatient'
    QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admit_date) = 1)"""
DATES_BY_ID = DATES.replace("(SELECT", "(SELECT patient_id AS id,")
FIRST_STAYS = """(SELECT bool_or(sex = 'F') AS treated, bool_or(age > 90) AS died,
    least(arg_min(length_of_stay, admit_date), 5) AS month FROM visits WHERE {} GROUP BY patient_id)
    """
FLAGS = "(SELECT *, {} AS flag FROM patients) WHERE {}"
BINS = "CASE WHEN month < 1 THEN 0 WHEN month < 3 THEN 1 {} 2 END"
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
            redundant_tests=list_redundant_tests(statistic, plan.release, [SCHEMA]),
            limited_keys=list_limited_keys(statistic, plan.release, [SCHEMA]),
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
    rows = inference.estimate_survival(result, "t", "d", "n", by="treated").rows
    expected = inference.estimate_survival(run_sql(CELLS), "t", "d", "n").rows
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
        *(
            (select_rows(f"patients WHERE {test}"), {}, "in sql drops")
            for test in ("month < 3 OR died", "NOT month > 2", "month <> 5", "month IN (0, 1)")
        ),
        (select_rows("(SELECT *, month < 3 AS early FROM patients) WHERE early"), {}, "sql drops"),
        (select_rows("patients WHERE t >= 0", "nullif(month, 5)"), {}, "in sql drops"),
        (CELLS.replace("count(*)", "count_if(month < 3)"), {}, "in sql drops"),
        (select_rows(f"{DATES} WHERE last < first + 900", YEARS), DECLARED_TIMES, "in sql drops"),
        (
            select_rows(f"{DATES} WHERE last < first + 900", "date_diff('year', first, last)"),
            {},
            "in sql drops",
        ),
        *(
            (select_rows("patients p WHERE " + test, time), {}, "in sql drops")
            for time, test in (
                (BINS.format("ELSE"), "month < 3"),
                ("CASE month WHEN 0 THEN 0 ELSE 1 END", "month < 3"),
                ("(month >= 1)::INT + (month >= 3)::INT", "month < 3"),
                ("month", "3 - month > 0"),
                ("month", "month = 0"),
                ("month", "NOT month <> 0"),
                ("month", "(month > 2) IS NOT TRUE"),
                ("month", "(month > 2) = false"),
                ("month", "coalesce(month < 3, false)"),
                ("month", "CASE WHEN month > 2 THEN false ELSE true END"),
                ("month", "CASE WHEN month < 3 THEN died ELSE is_old END"),
            )
        ),
        (select_rows("patients WHERE age <= 109", "least(age // 20, 5)"), {}, "in sql drops"),
        (select_rows("patients WHERE age NOT BETWEEN 9 AND 110", "age // 20"), {}, "in sql drops"),
        (select_rows("patients WHERE t <= 5", "nullif(month, 5)"), {}, "in sql drops"),
        (LIFE_TABLE.format("CASE month WHEN 0 THEN 0 WHEN 1 THEN 1 END"), DECLARED_TIMES, "NULL"),
        (
            LIFE_TABLE.format("CASE WHEN month / 2 <= 1 THEN 0 WHEN month / 2 >= 2 THEN 1 END"),
            DECLARED_TIMES,
            "a NULL time",
        ),
        *(
            (select_rows(f"{DATES} p WHERE {test}", time), DECLARED_TIMES, "in sql drops")
            for time in (YEARS, "least(date_sub('year', first, last), 5)")
            for test in (
                "p.last - p.first < 900",
                "date_diff('day', first, last) < 900",
                "first - last > -900",
            )
        ),
        (
            select_rows("(SELECT month, treated, died FROM patients WHERE month < 3) q(x)", "x"),
            {},
            "in sql drops",
        ),
        (LIFE_TABLE.format(BINS.format("WHEN month > 3 THEN")), DECLARED_TIMES, "a NULL time"),
        *(
            (select_rows(f"{STAYS} a {clause}"), {}, "in sql drops")
            for clause in (
                f"WHERE id IN (SELECT id FROM {STAYS} WHERE month < 3)",
                f"WHERE id NOT IN (SELECT id FROM {STAYS} WHERE month >= 3)",
                f"WHERE EXISTS (FROM {STAYS} b WHERE b.id = a.id AND b.month < 3)",
                f"WHERE (SELECT month FROM {STAYS} b WHERE b.id = a.id) < 3",
                f"JOIN (SELECT id FROM {STAYS} WHERE month < 3) USING (id)",
                f"JOIN (SELECT id, month AS m FROM {STAYS}) USING (id) WHERE m < 3",
                f"LEFT JOIN (SELECT id, month AS m FROM {STAYS}) USING (id) WHERE m < 3",
                f"ANTI JOIN {STAYS} b ON a.id = b.id AND b.month > 2",
                f"LEFT JOIN (SELECT id AS other FROM {STAYS} WHERE month > 2) ON id = other "
                "WHERE other IS NULL",
                f"WHERE id IN ({IDS.format('max(length_of_stay) < 3')})",
                f"WHERE id IN ({IDS.format('true')} "
                f"EXCEPT {IDS.format('max(length_of_stay) > 2')})",
            )
        ),
        *(
            (select_rows(STAYS.replace("GROUP BY", f"{clause} GROUP BY")), {}, "in sql drops")
            for clause in (
                f"WHERE patient_id IN ({IDS.format('max(length_of_stay) < 3')})",
                f"JOIN ({IDS.format('max(length_of_stay) < 3')}) USING (patient_id)",
            )
        ),
        (
            select_rows(
                f"{DATES_BY_ID} WHERE id IN "
                f"({IDS.format('max(admit_date) < min(admit_date) + 900')})",
                YEARS,
            ),
            DECLARED_TIMES,
            "in sql drops",
        ),
        (
            select_rows(
                f"{DATES_BY_ID} a WHERE NOT EXISTS (FROM {DATES_BY_ID} b "
                "WHERE b.id = a.id AND b.last > a.first + 900)",
                YEARS,
            ),
            DECLARED_TIMES,
            "in sql drops",
        ),
        (select_rows("patients WHERE month NOT BETWEEN 1 AND 2"), {}, "in sql drops"),
        (select_rows("patients WHERE month NOT IN (0, 2)"), {}, "in sql drops"),
        *(
            (select_rows(source), {}, "in sql drops")
            for source in (
                "patients, (SELECT 3 AS horizon) WHERE month < horizon",
                "patients, (VALUES (3)) c(horizon) WHERE month < horizon",
                "patients WHERE month < (SELECT horizon FROM (SELECT 3 AS horizon))",
                "(SELECT *, 1 + 2 AS horizon FROM patients) WHERE month <= horizon - 1",
                "patients WHERE month < CASE WHEN is_old THEN 3 ELSE 4 END",
                FIRST_STAYS.format("length_of_stay <= 3"),
            )
        ),
        *(
            (select_rows(f"{STAYS[:-1]} HAVING {test})"), {}, "in sql drops")
            for test in (
                "max(if(length_of_stay > 2, 1, 0)) = 0",
                "min((length_of_stay < 3)::INT) = 1",
            )
        ),
        *(
            (select_rows(FLAGS.format(flag, test)), {}, "in sql drops")
            for flag, test in (
                ("CASE WHEN month < 3 THEN 1 ELSE 0 END", "flag > 0"),
                ("if(month < 3, 1, 0)", "flag <> 0"),
                ("(month < 3)::INT", "0 < flag"),
                ("if(month < 3, 1, 0)", "flag IN ('1')"),
                ("(month < 3)::INT + 0", "flag NOT IN (0)"),
                ("CASE month // 3 WHEN 0 THEN 2 ELSE 0 END", "flag NOT IN (0)"),
                ("if(age < 18, 'minor', CASE WHEN month > 2 THEN 'long' END)", "flag IS NULL"),
                ("if(month > 2, 'long', NULL::TEXT)", "flag IS NULL"),
                ("CASE WHEN month > 2 THEN 'long' END", "flag IS NOT DISTINCT FROM NULL"),
                ("CASE WHEN month < 3 THEN 1 END", "flag BETWEEN 1 AND 9"),
                ("CASE WHEN age < 18 THEN 'minor' WHEN month > 2 THEN 'long' END", "flag IS NULL"),
                ("CASE WHEN month < 3 THEN month END", "flag IS NOT NULL"),
                ("CASE WHEN month > 2 THEN 'long' ELSE 'short' END", "flag NOT IN ('long', 'x')"),
            )
        ),
        *(
            (select_rows(f"{DATES} WHERE {test}", YEARS), DECLARED_TIMES, "in sql drops")
            for test in (
                "CASE WHEN last < first + 900 THEN 1 ELSE 0 END = 1",
                "date_part('year', age(last, first)) < 2",
                "year(age(last, first)) < 2",
            )
        ),
        *(
            (
                select_rows(
                    "(FROM (SELECT *, sex = 'F' AS treated, age > 90 AS died, "
                    "age - length_of_stay AS days FROM visits QUALIFY row_number() OVER "
                    f"(PARTITION BY patient_id ORDER BY admit_date) = 1) p WHERE {test})",
                    "least(greatest(days, 0) // 20, 5)",
                ),
                DECLARED_TIMES,
                "in sql drops",
            )
            for test in ("age < length_of_stay + 50", "if(p.age < p.length_of_stay + 50, 1, 0) = 1")
        ),
        (
            select_rows(
                f"{DATES_BY_ID} a WHERE NOT EXISTS (FROM visits b "
                "WHERE b.patient_id = a.id AND b.admit_date > a.first + 900)",
                YEARS,
            ),
            DECLARED_TIMES,
            "in sql drops",
        ),
        (
            select_rows(
                f"{FIRST_VISITS} WHERE id NOT IN (SELECT patient_id FROM visits "
                "WHERE visit_type = 'inpatient' AND length_of_stay > 2)"
            ),
            {},
            "in sql drops",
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
        inference.estimate_survival(run_sql(item), "t", "d", "n", by="treated").rows
        for item in (sql, CELLS)
    )
    assert [row for row in actual if row["treated"]] == [row for row in expected if row["treated"]]


@pytest.mark.parametrize(
    ("source", "time", "test", "expected_test"),
    [
        *(
            ("patients", "month", test, "month > 0")
            for test in (
                "month <> 0",
                "coalesce(month > 0, false)",
                "(month > 0) IS TRUE",
                "(month <= 0) IS FALSE",
                "0 - month < 0",
                "CASE WHEN month > 0 THEN true ELSE false END",
            )
        ),
        *(
            (f"(SELECT *, {flag} AS flag FROM patients)", "month", test, "month > 0")
            for flag, test in (
                ("CASE WHEN month > 0 THEN 1 ELSE 0 END", "flag = 1"),
                ("if(month <= 0, 1, 0)", "flag < 1"),
                ("(month > 0)::INT", "flag = 1"),
                ("CASE WHEN month < 1 THEN 'short' END", "flag IS NULL"),
                ("CASE WHEN month < 1 THEN 0 WHEN month < 3 THEN 1 ELSE 2 END", "flag IN (1, 2)"),
                ("0", "month > flag"),
                ("if(month < 1, 'excluded: short', 'included')", "flag NOT LIKE 'excluded%'"),
                ("if(month < 1, 'short', 'long')", "starts_with(upper(flag), 'L')"),
                ("if(month > 0, if(age >= 0, 1, 0), 0)", "flag = 1"),
                ("if(age >= 0, if(month < 3, 'a', 'b'), NULL)", "flag IS NOT NULL AND month > 0"),
                ("CASE WHEN month < 1 THEN 'short' END", "flag IS DISTINCT FROM 'short'"),
                (BINS.format("WHEN month >= 3 THEN"), "flag IS NOT NULL AND month > 0"),
            )
        ),
        ("patients", "month", "NOT (died AND month = 0)", "NOT died OR month > 0"),
        (
            "patients",
            "month",
            "CASE WHEN died THEN month > 0 ELSE true END",
            "NOT died OR month > 0",
        ),
        (DATES, YEARS, "last <> first", "last > first"),
        (DATES, YEARS, "last NOT BETWEEN first AND first + 30", "last > first + 30"),
        ("patients", "month", "month NOT BETWEEN 0 AND 1", "month > 1"),
        ("patients", "month", "month NOT IN (1, 0)", "month > 1"),
        (DATES, YEARS, "date_diff('day', first, last) > 0", "last > first"),
        (
            f"(SELECT *, least(last, first + 900) - first AS days FROM {DATES})",
            "least(days // 365, 5)",
            "days > 0",
            "last > first",
        ),
        *(
            ("patients", "least(age // 20, 5)", test, "age >= 1")
            for test in (
                "age BETWEEN 1 AND 110",
                "age > 0 AND age < 111",
                "age > 0 AND NOT age > 150",
                "age <> 0 AND age <> 999",
            )
        ),
        (DATES, YEARS, "last - first BETWEEN 1 AND 36500", "last > first"),
    ],
)
def test_lower_limit_is_accepted_in_any_spelling(run_sql, source, time, test, expected_test):
    queries = (select_rows(f"{source} WHERE {item}", time) for item in (test, expected_test))
    actual, expected = (
        inference.estimate_survival(run_sql(sql, keys=DECLARED_TIMES), "t", "d", "n").rows
        for sql in queries
    )
    assert actual == expected


@pytest.mark.parametrize(
    "time",
    [
        BINS.format("WHEN month >= 3 THEN"),
        "CASE WHEN month = 0 THEN 0 WHEN month BETWEEN 1 AND 2 THEN 1 WHEN month >= 3 THEN 2 END",
        "CASE WHEN month <= 0 THEN 0 WHEN month <= 2 THEN 1 WHEN month <= 5 THEN 2 END",
        "CASE least(month, 3) WHEN 0 THEN 0 WHEN 1 THEN 1 WHEN 2 THEN 1 WHEN 3 THEN 2 END",
        "CASE WHEN month < 1 THEN 0 WHEN month >= 3 THEN 2 WHEN month BETWEEN 1 AND 3 THEN 1 END",
        "CASE WHEN died THEN {0} WHEN NOT died THEN {0} END".format(BINS.format("ELSE")),
    ],
)
def test_exhaustive_case_needs_no_else(run_sql, time):
    queries = (select_rows("patients WHERE month > 0", t) for t in (time, BINS.format("ELSE")))
    actual, expected = (
        inference.estimate_survival(run_sql(sql, keys=DECLARED_TIMES), "t", "d", "n").rows
        for sql in queries
    )
    assert actual == expected


@pytest.mark.parametrize(
    "source",
    [
        f"{STAYS} WHERE id IN (SELECT id FROM {STAYS} WHERE month > 0)",
        "(SELECT *, 1 AS version FROM patients) WHERE age < 80",
        f"{STAYS[:-1]} HAVING max(if(length_of_stay < 3, 1, 0)) = 1)",
        FIRST_STAYS.format("length_of_stay >= 0 AND admit_date < DATE '2024-01-01'"),
        f"""{DATES_BY_ID.replace(" FROM", f", {YEARS} AS month FROM")} a WHERE EXISTS (FROM visits b
            WHERE b.patient_id = a.id AND b.admit_date > a.first + 30)""",
        f"{STAYS} WHERE id NOT IN (SELECT id FROM {STAYS} WHERE month < 1)",
        f"{STAYS} a ANTI JOIN {STAYS} b ON a.id = b.id AND b.month < 1",
        f"{STAYS} LEFT JOIN (SELECT id FROM {STAYS} WHERE month < 3) USING (id)",
        f"{STAYS} WHERE id IN ({IDS.format('min(length_of_stay) < 3')})",
        f"{STAYS} WHERE id IN ({IDS.format('max(length_of_stay) FILTER (age < 18) < 3')})",
        f"""{FIRST_VISITS} a WHERE EXISTS (FROM visits b WHERE b.patient_id = a.id
            AND b.admit_date < a.day AND b.length_of_stay < 3)""",
        f"""{FIRST_VISITS} WHERE id IN (SELECT patient_id FROM visits
            WHERE visit_type = 'emergency' AND length_of_stay < 3)""",
    ],
)
def test_a_subquery_that_drops_no_later_time_is_accepted(run_sql, source):
    result = run_sql(select_rows(source))
    assert len(inference.estimate_survival(result, "t", "d", "n").rows) == 6


def test_a_window_of_visits_after_a_fixed_origin_is_accepted(run_sql):
    source = """(SELECT bool_or(sex = 'F') AS treated, bool_or(age > 90) AS died,
        max(admit_date) - DATE '2016-01-01' AS days FROM visits
        WHERE admit_date BETWEEN DATE '2016-01-01' AND DATE '2022-12-31' GROUP BY patient_id)"""
    result = run_sql(select_rows(source, "least(days // 365, 5)"), keys=DECLARED_TIMES)
    assert len(inference.estimate_survival(result, "t", "d", "n").rows) == 6


def test_a_flag_in_a_list_parameter_can_drop_later_times():
    sql = PATIENTS + select_rows(FLAGS.format("if(month < 3, 'short', 'long')", "flag IN $labels"))
    assert list(TimeTrace(parse_sql(sql), "t").list_time_filters(["n"]))


def test_each_flag_of_a_chain_is_examined_once():
    source = "(SELECT *, if(month < 3, 1, 0) AS f0 FROM patients)"
    for index in range(10):
        flag = f"CASE WHEN f{index} = 0 THEN 0 WHEN f{index} = 1 THEN 1 ELSE 0 END"
        source = f"(SELECT *, {flag} AS f{index + 1} FROM {source})"
    root = parse_sql(PATIENTS + select_rows(f"{source} WHERE f10 = 1"))
    assert 1 <= len(list(TimeTrace(root, "t").list_time_filters(["n"]))) <= 2


def test_a_long_case_is_examined_once():
    bins = " ".join(f"WHEN last - first BETWEEN {i} AND {i + 6} THEN {i}" for i in range(0, 350, 7))
    source = f"{DATES} WHERE last > first AND treated AND last - first > 3"
    trace = TimeTrace(parse_sql(select_rows(source, f"CASE {bins} END")), "t")
    with mock.patch.object(time_filters, "is_exhaustive", return_value=True) as is_exhaustive:
        assert not list(trace.list_time_filters(["n"]))
    assert is_exhaustive.call_count == 1


def test_a_union_by_name_may_have_a_shorter_branch():
    rows = """FROM (SELECT month, died FROM patients
        UNION ALL BY NAME SELECT month, died, 1 AS x FROM patients) u(month, died, x)"""
    root = parse_sql(PATIENTS + select_rows(f"({rows}) WHERE x = 1"))
    assert not list(TimeTrace(root, "t").list_time_filters(["n"]))


def test_numbers_at_risk_are_no_life_table():
    sql = """SELECT t, count(DISTINCT patient_id) AS n,
        count(DISTINCT patient_id) FILTER (discharge_status = 'died') AS d
        FROM visits JOIN (VALUES (0), (1), (2)) AS times(t) ON t <= length_of_stay GROUP BY t"""
    release = compile_sql(sql, 3).release
    with pytest.raises(InvalidRequestError, match="several rows that differ in t"):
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


def load_draft(sql, keys):
    source = {"title": "t", "purpose": "p", "datasets": ["a/visits"], "epsilon": 1, "max_runs": 1}
    return load_request_draft(source | {"sql": sql, "keys": keys, "max_rows_per_patient": 1})


@pytest.mark.parametrize(
    ("sql", "keys", "message"),
    [
        (select_rows(f"{DATES} WHERE last - first < 900", YEARS), DECLARED_TIMES, "in sql drops"),
        (select_rows(DATES, YEARS), {"t": [0, 1, 2]}, "can drop patients"),
        (select_rows(DATES, YEARS) + " ORDER BY t LIMIT 4", DECLARED_TIMES, "selects cells"),
        (select_rows(DATES, YEARS) + " HAVING n > 9", DECLARED_TIMES, "by their noised values"),
    ],
)
def test_a_refusal_of_a_life_table_is_known_before_any_charge(sql, keys, message):
    draft = load_draft(sql, keys)
    assert sum(message in warning for warning in check_draft(draft, SCHEMA).warnings) == 1
    with pytest.raises(InvalidRequestError, match=message):
        inference.estimate_survival(dry_run_draft(draft, SCHEMA, row_count=2_000), "t", "d", "n")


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a request names no estimator")
def test_the_refusal_of_a_stored_time_is_known_without_a_dry_run():
    draft = load_draft(f"{PATIENTS} {select_rows('patients WHERE month < 3')}", {})
    with pytest.raises(InvalidRequestError, match="patients with a later time"):
        inference.estimate_survival(dry_run_draft(draft, SCHEMA, row_count=2_000), "t", "d", "n")
    assert any("later time" in warning for warning in check_draft(draft, SCHEMA).warnings)


def test_a_complete_life_table_passes_the_check_and_the_dry_run():
    sql = select_rows(f"{DATES} WHERE last - first < 36500", YEARS)
    draft = load_draft(sql.replace("(died)", "(died AND last - first < 2190)"), DECLARED_TIMES)
    assert check_draft(draft, SCHEMA).warnings == []
    dry_run = dry_run_draft(draft, SCHEMA, row_count=2_000)
    assert len(inference.estimate_survival(dry_run, "t", "d", "n").rows) == 6
    with pytest.raises(InvalidRequestError, match="must be a plain AVG"):
        inference.estimate_mean(dry_run, "d", "d", "n")


NEW_IMPORT = pytest.param(
    "second",
    marks=pytest.mark.xfail(strict=True, raises=InvalidRequestError, reason="its schema is gone"),
)


def run_earlier_request(run_sql, sql, schema, publication_id):
    """Return a result from the publication "first", read when the dataset has publication_id."""
    result = run_sql(sql)
    draft = result.request.draft
    draft.statistic = msgspec.structs.replace(draft.statistic, version=4)
    result.request = msgspec.structs.replace(result.request, redundant_tests=msgspec.UNSET)
    result.run_schemas = select_schemas({"a": (schema, publication_id)}, {"a": "first"})
    return result


@pytest.mark.parametrize("publication_id", ["first", NEW_IMPORT])
def test_an_earlier_request_may_have_an_upper_limit_that_drops_nobody(run_sql, publication_id):
    sql = select_rows("patients WHERE age <= 110", "age // 20")
    result = run_earlier_request(run_sql, sql, SCHEMA, publication_id)
    assert inference.estimate_survival(result, "t", "d", "n").rows


def test_a_narrower_schema_of_a_later_import_proves_no_limit_redundant(run_sql):
    replace = msgspec.structs.replace
    columns = tuple(replace(c, maximum=80) if c.name == "age" else c for c in SCHEMA.columns)
    sql = select_rows("patients WHERE age <= 80", "age // 20")
    result = run_earlier_request(run_sql, sql, replace(SCHEMA, columns=columns), "second")
    with pytest.raises(InvalidRequestError, match="patients with a later time"):
        inference.estimate_survival(result, "t", "d", "n")
