"""Synthetic rows show a mistake before any charge, whatever form the SQL gives it."""

import pytest

from riverbend import InvalidRequestError
from riverbend.client.estimates import check_draft, dry_run_draft
from riverbend.model.request_file import load_request_draft
from tests.data.samples import SCHEMA
from tests.examples import STUDY_EXAMPLE_PATHS
from tests.inference.test_declared_analyses import RATE, SURVIVAL, load_draft

PATIENTS = """SELECT patient_id AS id, min(admit_date) AS first_day, max(admit_date) AS last_day,
    min(admit_date) FILTER (visit_type = 'inpatient') AS admitted_on, min(age) AS age,
    bool_or(diagnosis_code LIKE 'E11%') AS has_diabetes FROM visits GROUP BY patient_id"""
LAST_ROWS = """(SELECT patient_id AS id, admit_date FROM visits
    QUALIFY lead(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) IS NULL)"""
FLAG = "CASE WHEN if(age < 65, 'adult', 'senior') = '{}' THEN 1 ELSE 0 END"
UNION = f"""SELECT sum(flag) AS n, count(*) AS total
    FROM (SELECT {FLAG} AS flag FROM visits UNION ALL SELECT 0 FROM visits)"""


def list_warnings(clause="", columns="*", **options):
    sql = f"WITH p AS ({PATIENTS}) SELECT {columns} FROM p {clause}; -- the cohort"
    fields = {"sql": sql, "survival": SURVIVAL | options, "max_rows_per_patient": 1}
    return check_draft(load_draft(**fields), SCHEMA).warnings


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE year(last_day) <= 2020",
        f"JOIN {LAST_ROWS} USING (id) WHERE year(admit_date) <= 2020",
        "WHERE last_day - first_day < 900",
        "WHERE NOT EXISTS (FROM visits WHERE patient_id = id AND admit_date > first_day + 365)",
    ],
)
def test_a_cohort_from_which_later_rows_drop_many_patients_is_refused(clause):
    with pytest.raises(InvalidRequestError, match="drops patients because of rows after first_day"):
        list_warnings(clause)


@pytest.mark.parametrize(
    ("clause", "options"),
    [
        ("WHERE admitted_on IS NOT NULL", {}),
        ("WHERE last_day >= first_day + 365", {}),
        ("", {"by": ["has_diabetes"]}),
    ],
)
def test_a_cohort_or_group_that_later_rows_decide_has_a_warning(clause, options):
    [warning] = list_warnings(clause, **options)
    assert warning.startswith("Rows after first_day decide")


@pytest.mark.parametrize(
    ("start", "end"), [("2019-07-01", "2020-06-30"), ("2019-01-01", "2019-06-30")]
)
def test_selection_by_the_events_within_one_year_has_a_warning(start, end):
    clause = f"WHERE first_day < '{start}' AND (admitted_on IS NULL OR admitted_on > '{end}')"
    warnings = list_warnings(clause, f"*, DATE '{start}' AS index_day", start="index_day")
    assert any(item.startswith("Rows after index_day decide") for item in warnings)


@pytest.mark.parametrize(
    ("clause", "columns", "options"),
    [
        ("", "*", {"study_end": "2020-12-31"}),
        ("WHERE age BETWEEN 30 AND 49 AND year(first_day) >= 2018", "*", {}),
        ("WHERE admitted_on IS NULL OR admitted_on <= last_day", "*", {}),
        (
            "WHERE last_day >= first_day + 365",
            "*, first_day + 365 AS landmark",
            {"start": "landmark"},
        ),
        ("", "*, least(last_day, first_day + 120) AS cap", {"end": "cap", "period_days": 10}),
    ],
)
def test_a_valid_life_table_is_not_refused(clause, columns, options):
    warnings = list_warnings(clause, columns, **options)
    # Only a later visit shows that a patient has reached a landmark.
    assert len(warnings) == ("landmark" in columns)


@pytest.mark.parametrize(
    ("columns", "options", "message"),
    [
        (
            "*, admitted_on + 3 AS left_on",
            {"event": "left_on", "end": "admitted_on"},
            "are after admitted_on",
        ),
        ("*, if(age > 50, last_day, NULL) AS seen_on", {"end": "seen_on"}, "neither an event nor"),
        (
            "*, if(age > 150, last_day, NULL) AS died_on",
            {"event": "died_on"},
            "No synthetic patient",
        ),
    ],
)
def test_doubtful_follow_up_has_a_warning(columns, options, message):
    assert any(message in warning for warning in list_warnings("", columns, **options))


def list_day_warnings(clause, start="p.first_day"):
    columns = f"""0 AS first_day, p.last_day - {start} AS last_day,
        p.admitted_on - {start} AS admitted_on"""
    return list_warnings(clause, columns)


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE year(p.last_day) <= 2020",
        f"JOIN {LAST_ROWS} USING (id) WHERE year(admit_date) <= 2020",
    ],
)
def test_a_cohort_with_times_in_days_from_which_later_rows_drop_patients_is_refused(clause):
    with pytest.raises(InvalidRequestError, match="drops patients because of rows after first_day"):
        list_day_warnings(clause)


@pytest.mark.parametrize(
    ("clause", "start"),
    [
        ("", "p.first_day"),
        ("WHERE p.admitted_on IS NOT NULL", "p.first_day"),
        (
            """WHERE p.first_day < '2020-01-01'
            AND (p.admitted_on IS NULL OR p.admitted_on >= '2020-01-01')""",
            "DATE '2020-01-01'",
        ),
    ],
)
def test_other_cohorts_with_times_in_days_have_a_warning(clause, start):
    [warning] = list_day_warnings(clause, start)
    assert "Give the times as dates" in warning


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="under 30 synthetic patients match")
def test_a_small_cohort_that_later_rows_select_has_a_warning():
    assert list_warnings("WHERE age = 88 AND month(first_day) = 2 AND year(last_day) <= 2020")


def list_plain_warnings(sql, **fields):
    return check_draft(load_draft(sql=sql, max_rows_per_patient=5, **fields), SCHEMA).warnings


@pytest.mark.parametrize(
    ("sql", "subject"),
    [
        (UNION, "'n'"),
        (
            f"SELECT flag, count(*) FROM (SELECT {FLAG} AS flag FROM visits) GROUP BY 1",
            "any value but 0 of the key 'flag'",
        ),
    ],
)
def test_a_misspelled_label_has_a_warning(sql, subject):
    assert list_plain_warnings(sql.format("senior")) == []
    assert any(
        f"No synthetic row matches {subject}" in item
        for item in list_plain_warnings(sql.format("Senior"))
    )


def test_a_misspelled_key_of_free_text_has_a_warning(read_frame):
    [code] = read_frame("SELECT mode(procedure_code) AS code FROM visits")["code"]
    sql = "SELECT procedure_code, count(*) AS n FROM visits GROUP BY 1"
    assert list_plain_warnings(sql, keys={"procedure_code": [code]}) == []
    [warning] = list_plain_warnings(sql, keys={"procedure_code": [code, "Dialysis"]})
    assert "matches 'Dialysis' of the key 'procedure_code'" in warning


def test_a_rate_without_a_synthetic_event_has_a_warning():
    sql = """SELECT bool_or(procedure_code = 'Dialysis') AS is_admitted, 1 AS years FROM visits
        GROUP BY patient_id"""
    [warning] = list_plain_warnings(sql, rate=RATE)
    assert "No synthetic row matches 'events'" in warning


def test_a_condition_that_only_some_parameter_values_meet_has_no_warning():
    sql = "SELECT count(*) AS n FROM visits WHERE sex = 'F' AND admit_date BETWEEN $low AND $high"
    domain = {"type": "date", "min": "2010-01-01", "max": "2040-01-01"}
    assert list_plain_warnings(sql, parameters={"low": domain, "high": domain}) == []


@pytest.mark.parametrize("path", STUDY_EXAMPLE_PATHS, ids=lambda path: path.stem)
def test_an_example_has_no_warning_and_an_estimate(path):
    draft = load_request_draft(path)
    check = check_draft(draft, SCHEMA)
    assert check.warnings == [] and check.executor == "kernels"
    assert 0 < dry_run_draft(draft, SCHEMA).estimates[0].rows[0]["high"] <= 1
