"""Conditions on a time that one row has, such as a stay, or on dates that it does not read."""

import pytest

from riverbend import InvalidRequestError, inference
from tests.inference.life_tables import FOLLOW_UPS, LAST_VISIT, VISITS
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it reads no end's date")
@pytest.mark.parametrize(
    ("ctes", "clause"),
    [
        (
            FOLLOW_UPS["last visit"],
            f"""WHERE EXISTS (FROM {VISITS} AND discharge_status = 'died'
                AND admit_date <= start + 900)""",
        ),
        (
            FIRST_DISCHARGE.replace("AS stop", "AS stop, min(admit_date) AS day"),
            "WHERE day < start + 9",
        ),
    ],
    ids=["event without a date", "admission of a first discharge"],
)
def test_a_limit_on_another_date_of_the_event_is_refused(ctes, clause):
    result = create_result(ctes, clause)
    with pytest.raises(InvalidRequestError, match="later time"):
        inference.estimate_survival(result, "t", "d", "n")


@pytest.mark.xfail(strict=True, raises=InvalidRequestError, reason="no rule proves it")
def test_a_last_visit_may_differ_from_the_start():
    ctes = LAST_VISIT.replace("last - start", "coalesce(death, DATE '2030-12-31') - start")
    result = create_result(ctes, "WHERE last <> start")
    assert inference.estimate_survival(result, "t", "d", "n").rows
