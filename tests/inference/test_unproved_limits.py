"""Conditions on a time that one row has, such as a stay, or on dates that it does not read."""

import pytest

from riverbend import InvalidRequestError, inference
from riverbend.inference.limited_keys import list_limited_keys
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from tests.data.samples import SCHEMA
from tests.inference.life_tables import FOLLOW_UPS, LAST_VISIT, VISITS, build_request_source
from tests.inference.test_limited_keys import create_result

STORED_TIME = """p AS (SELECT patient_id AS id, admit_date AS start, length_of_stay AS days,
    discharge_status = 'died' AS died FROM visits
    QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admit_date) = 1)"""
STORED_END = STORED_TIME.replace("AS days", "AS days, admit_date + length_of_stay AS stop")
FIRST_DISCHARGE = """entry AS (SELECT patient_id, min(admit_date) AS start FROM visits GROUP BY 1),
    p AS (SELECT patient_id AS id, start, true AS died, min(admit_date + length_of_stay) AS stop,
    stop - start AS days FROM entry JOIN visits USING (patient_id)
    WHERE visit_type = 'inpatient' AND admit_date > start GROUP BY patient_id, start)"""


@pytest.mark.parametrize(
    ("ctes", "clause"),
    [
        (STORED_TIME, "WHERE start + days::INT <= DATE '2020-12-31'"),
        (STORED_TIME, "WHERE days % 30 = days"),
        (STORED_END, "WHERE died OR year(stop) <= 2020"),
        (FIRST_DISCHARGE, "WHERE stop <= DATE '2020-12-31'"),
    ],
)
def test_a_limit_on_a_length_of_stay_is_refused(ctes, clause):
    result = create_result(ctes, clause)
    with pytest.raises(InvalidRequestError, match="later time"):
        inference.estimate_survival(result, "t", "d", "n")


@pytest.mark.parametrize(
    ("ctes", "clause"),
    [
        (STORED_END, "WHERE days <> 0 AND year(start) = 2019 AND stop >= DATE '2019-02-01'"),
        (STORED_END, "WHERE died OR days > 2"),
        (STORED_END.replace("visits", "visits WHERE year(admit_date + length_of_stay) = 2020"), ""),
        (FIRST_DISCHARGE, "WHERE stop > start + 30 AND start <= DATE '2020-12-31'"),
    ],
)
def test_another_criterion_on_a_stay_is_accepted(ctes, clause):
    assert len(inference.estimate_survival(create_result(ctes, clause), "t", "d", "n").rows) == 6


DEATH = "discharge_status = 'died'"
EARLY_DEATH = f"EXISTS (FROM {VISITS} AND {DEATH} AND admit_date <= start + 900)"
FLAGGED_DEATHS = [
    *(FOLLOW_UPS[name] for name in ("last visit", "window of differences", "last row")),
    FOLLOW_UPS["last visit"].replace("FROM visits", "FROM visits WHERE age >= 18"),
    *(
        FOLLOW_UPS["entry"].replace(f"bool_or({DEATH})", flag)
        for flag in (
            f"count_if({DEATH}) > 0",
            f"max(CASE WHEN {DEATH} THEN 1 ELSE 0 END) = 1",
            f"max(CASE WHEN {DEATH} THEN 'Y' ELSE 'N' END) = 'Y'",
            "max(CASE WHEN discharge_status <> 'died' THEN 0 ELSE 1 END) = 1",
            "bool_or('died' = discharge_status)",
            "NOT bool_and(discharge_status <> 'died')",
            "bool_or(discharge_status IN ('died', 'transfer'))",
            f"min(admit_date + length_of_stay) FILTER ({DEATH}) IS NOT NULL",
        )
    ),
]
ADMISSION = FIRST_DISCHARGE.replace("AS stop", "AS stop, min(admit_date) AS day")
LAST_ROW = """q AS (SELECT patient_id AS id, min(admit_date) AS start, max(admit_date) AS last,
    arg_max(visit_id, admit_date) AS last_id FROM visits GROUP BY 1),
    p AS (SELECT *, last - start AS days, last > DATE '2020-01-01' AS died FROM q)"""
LAST_ROW_JOINS = [
    "JOIN visits v ON v.patient_id = id AND v.admit_date = last WHERE {}",
    "LEFT JOIN visits v ON v.patient_id = id AND last = v.admit_date WHERE {}",
    "JOIN visits v ON v.patient_id = id AND v.visit_id = last_id WHERE {}",
    f"WHERE EXISTS (FROM {VISITS} AND v.admit_date = last AND {{}})",
]
_OMOP_TIME = """q AS (SELECT person_id, min(visit_start_date) AS start,
    max(visit_start_date) - start AS days FROM visit_occurrence GROUP BY 1)"""
# By schema, the CTEs of a time that does not read `death`, and a condition on that date.
STORED_DEATHS = [
    *(
        ("omop", f"{_OMOP_TIME}, p AS (SELECT {columns})", "WHERE NOT died OR " + test)
        for columns, test in (
            (
                "*, death_date IS NOT NULL AS died FROM q LEFT JOIN death USING (person_id)",
                "death_date {} start + 900",
            ),
            *(
                (
                    f"*, {event} AS died FROM q LEFT JOIN death x USING (person_id)",
                    "death_date {} start + 900",
                )
                for event in ("x.person_id IS NOT NULL", "death_date <= start + 1825")
            ),
            (
                "*, person_id IN (SELECT person_id FROM death) AS died FROM q",
                "EXISTS (FROM death WHERE person_id = p.person_id AND death_date {} start + 900)",
            ),
        )
    ),
    (
        "synthea",
        """q AS (SELECT patient, min(start) AS first, max(start) - first AS days FROM encounters
            GROUP BY 1),
        p AS (SELECT *, deathdate IS NOT NULL AS died FROM q JOIN patients USING (patient))""",
        "WHERE NOT died OR deathdate {} first + 900",
    ),
]


def estimate_table(ctes, clause, schema_name="visits"):
    result = create_result(ctes, clause, load_schema(schema_name))
    return inference.estimate_survival(result, "t", "d", "n").rows


@pytest.mark.parametrize("ctes", FLAGGED_DEATHS)
def test_a_flag_limits_the_date_of_its_event(ctes):
    assert estimate_table(ctes, f"WHERE NOT {EARLY_DEATH}")
    with pytest.raises(InvalidRequestError, match=r"`admit_date <= start \+ 900` in sql drops"):
        estimate_table(ctes, f"WHERE {EARLY_DEATH}")


@pytest.mark.parametrize(("schema_name", "ctes", "clause"), STORED_DEATHS)
def test_a_counted_date_of_another_table_is_an_end(schema_name, ctes, clause):
    assert estimate_table(ctes, clause.format(">"), schema_name)
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(ctes, clause.format("<="), schema_name)


@pytest.mark.parametrize("flag", ["bool_or({})", "count_if({}) > 0"])
def test_an_event_within_a_horizon_may_replace_follow_up(flag):
    event = flag.format(f"{DEATH} AND admit_date <= start + 365")
    ctes = FOLLOW_UPS["entry"].replace(f"bool_or({DEATH})", event)
    assert estimate_table(ctes, "WHERE died OR days >= 365")
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(ctes, "WHERE died OR days >= 900")


@pytest.mark.parametrize("test", ["<> start", "NOT BETWEEN start AND start + 30"])
def test_an_event_at_the_start_may_be_excluded(test):
    death = f"(SELECT min(admit_date) FROM {VISITS} AND {DEATH})"
    assert estimate_table(FOLLOW_UPS["entry"], f"WHERE coalesce({death} {test}, true)")


def test_a_joined_date_of_death_may_differ_from_the_start():
    schema_name, ctes, _ = STORED_DEATHS[0]
    assert estimate_table(ctes, "WHERE death_date IS DISTINCT FROM start", schema_name)


@pytest.mark.parametrize(
    ("origin", "clause"), [("discharge", ""), ("first", "WHERE year(discharge) = 2019")]
)
def test_a_joined_index_stay_is_no_readmission(origin, clause):
    ctes = f"""f AS (SELECT patient_id AS id, min(admit_date) AS first FROM visits
            WHERE visit_type = 'inpatient' GROUP BY 1),
        i AS (SELECT id, first, admit_date + length_of_stay AS discharge
            FROM f JOIN visits ON patient_id = id AND admit_date = first),
        p AS (SELECT *, (SELECT min(admit_date) FROM visits WHERE patient_id = id
                AND visit_type = 'inpatient' AND admit_date > discharge) AS stop,
            coalesce(stop, discharge + 365) - {origin} AS days, stop IS NOT NULL AS died FROM i)"""
    assert estimate_table(ctes, clause)


def test_a_date_of_the_patient_is_no_later_admission():
    ctes = """q AS (SELECT patient, min(start) AS first FROM encounters GROUP BY 1),
        p AS (SELECT birthdate, birthdate + length(race)::INT * 9000 - first AS days,
            deathdate IS NOT NULL AS died FROM q JOIN patients USING (patient))"""
    assert estimate_table(ctes, "WHERE year(birthdate) <= 1960", "synthea")


def test_a_counted_date_of_a_joined_row_makes_no_other_date_an_end():
    ctes = """q AS (SELECT patient, min(start) AS first, max(start) AS last FROM encounters
            GROUP BY 1),
        p AS (SELECT birthdate, deathdate, first, last - first AS days,
            deathdate IS NOT NULL AS died FROM q LEFT JOIN patients USING (patient))"""
    assert estimate_table(ctes, "WHERE year(birthdate) BETWEEN 1940 AND 1960", "synthea")
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(ctes, "WHERE deathdate <= first + 900", "synthea")


def test_a_date_that_the_only_event_compares_is_an_end():
    ctes = STORED_DEATHS[-1][1].replace("deathdate IS NOT NULL", "deathdate < first + 1825")
    assert estimate_table(ctes, "WHERE birthdate < first - 6570", "synthea")
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(ctes, "WHERE deathdate <= first + 900", "synthea")


def test_a_flag_of_the_total_is_no_event():
    test = "diagnosis_code LIKE 'E11%' AND admit_date <= start + 30"
    ctes = FOLLOW_UPS["entry"].replace("AS died", f"AS died, bool_or({test}) AS treated")
    source = build_request_source(ctes, "WHERE treated OR start < DATE '2019-01-01'")
    sql = source["sql"].replace("count_if(died)", "count_if(treated AND died)")
    draft = load_request_draft(source | {"sql": sql.replace("count(*)", "count_if(treated)")})
    release = compile_statistic(draft.statistic, SCHEMA).release
    assert list_limited_keys(draft.statistic, release, [SCHEMA]) == ()


@pytest.mark.parametrize(
    ("ctes", "clause"),
    [
        (ADMISSION, "WHERE day <= start + 8"),
        (ADMISSION, "WHERE year(day) <= 2020"),
        (ADMISSION.replace("> start", "BETWEEN start + 1 AND start + 365"), ""),
    ],
)
def test_a_limit_on_the_admission_of_a_later_discharge_is_refused(ctes, clause):
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(ctes, clause)


@pytest.mark.parametrize(
    ("ctes", "clause"),
    [
        (ADMISSION, "WHERE day <= start + 7"),
        (ADMISSION, "WHERE day > start + 30"),
        (ADMISSION.replace("stop - start", "stop - day"), "WHERE day <= start + 365"),
        (
            ADMISSION.replace("> start", "BETWEEN start + 1 AND start + 365").replace(
                "stop - start", "stop - day"
            ),
            "",
        ),
    ],
)
def test_an_admission_at_the_start_may_have_a_window(ctes, clause):
    assert estimate_table(ctes, clause)


@pytest.mark.parametrize("clause", LAST_ROW_JOINS)
def test_a_joined_last_row_has_the_date_of_the_end(clause):
    assert estimate_table(LAST_ROW, clause.format("v.admit_date > start + 30 AND v.sex = 'F'"))
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(LAST_ROW, clause.format("year(v.admit_date) <= 2020"))


@pytest.mark.parametrize("clause", LAST_ROW_JOINS)
def test_a_joined_last_row_may_repeat_the_window_of_the_end(clause):
    study = "study AS (FROM visits WHERE admit_date <= DATE '2023-12-31')"
    ctes, clause = (text.replace("visits", "study") for text in (LAST_ROW, clause))
    assert estimate_table(f"{study}, {ctes}", clause.format("v.sex = 'F'"))
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(f"{study}, {ctes}", clause.format("year(v.admit_date) <= 2020"))


@pytest.mark.parametrize("test", ["last <> start", "start <> last"])
def test_a_last_visit_may_differ_from_the_start(test):
    ctes = LAST_VISIT.replace("last - start", "coalesce(death, DATE '2030-12-31') - start")
    assert estimate_table(ctes, f"WHERE {test}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no rule relates the rows")
@pytest.mark.parametrize(
    "clause",
    [
        "WHERE " + EARLY_DEATH.replace(DEATH, "discharge_status IN ('died', 'transfer')"),
        """JOIN (SELECT patient_id AS id, admit_date FROM visits QUALIFY lead(admit_date)
            OVER (PARTITION BY patient_id ORDER BY admit_date) IS NULL) USING (id)
            WHERE year(admit_date) <= 2020""",
    ],
    ids=["another test of the event", "last row without a successor"],
)
def test_a_limit_on_an_end_that_is_selected_otherwise_is_refused(clause):
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(FOLLOW_UPS["last visit"], clause)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no rule relates the dates")
@pytest.mark.parametrize(
    ("ctes", "clause", "schema_name"),
    [
        (
            FOLLOW_UPS["entry"].replace(DEATH, f"{DEATH} AND admit_date > start"),
            f"WHERE {EARLY_DEATH}",
            "visits",
        ),
        (
            LAST_ROW,
            """JOIN visits v ON v.patient_id = id AND v.admit_date IS NOT DISTINCT FROM last
                WHERE year(v.admit_date) <= 2020""",
            "visits",
        ),
        (
            STORED_DEATHS[-1][1].replace("IS NOT NULL", "< first + 1825 AND gender = 'F'"),
            "WHERE deathdate <= first + 900",
            "synthea",
        ),
    ],
    ids=["omitted test of the flag", "join that allows NULL", "one of several counted tests"],
)
def test_a_limit_on_an_end_of_another_spelling_is_refused(ctes, clause, schema_name):
    with pytest.raises(InvalidRequestError, match="later time"):
        estimate_table(ctes, clause, schema_name)


@pytest.mark.xfail(strict=True, raises=InvalidRequestError, reason="no rule proves it")
def test_a_last_visit_may_precede_the_death():
    assert estimate_table(LAST_VISIT, "WHERE death IS NULL OR last <= death")


@pytest.mark.xfail(strict=True, raises=InvalidRequestError, reason="no rule proves it")
def test_a_last_discharge_may_repeat_the_window_of_its_admission():
    ctes = """study AS (FROM visits WHERE admit_date <= DATE '2023-12-31'),
        q AS (SELECT patient_id AS id, min(admit_date) AS start, max(admit_date) AS last
            FROM study GROUP BY 1),
        p AS (SELECT admit_date + length_of_stay - start AS days, discharge_status = 'died' AS died
            FROM q JOIN study ON patient_id = id AND admit_date = last)"""
    assert estimate_table(ctes, "")
