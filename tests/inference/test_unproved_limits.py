"""Conditions that drop later times, on a time for which the estimator requires no proof."""

import pytest

from riverbend import InvalidRequestError, inference
from tests.inference.test_limited_keys import create_result

STORED_TIME = """p AS (SELECT patient_id AS id, admit_date AS start, length_of_stay AS days,
    discharge_status = 'died' AS died FROM visits
    QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admit_date) = 1)"""
FIRST_DISCHARGE = """entry AS (SELECT patient_id, min(admit_date) AS start FROM visits GROUP BY 1),
    p AS (SELECT patient_id AS id, start, true AS died, min(admit_date + length_of_stay) AS stop,
    stop - start AS days FROM entry JOIN visits USING (patient_id)
    WHERE visit_type = 'inpatient' AND admit_date > start GROUP BY patient_id, start)"""


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="this time needs no proof")
@pytest.mark.parametrize(
    ("ctes", "clause"),
    [
        (STORED_TIME, "WHERE start + days::INT <= DATE '2020-12-31'"),
        (STORED_TIME, "WHERE days % 30 = days"),
        (FIRST_DISCHARGE, "WHERE stop <= DATE '2020-12-31'"),
    ],
    ids=["calendar limit on a stay", "remainder of a stay", "calendar limit on a discharge"],
)
def test_a_limit_on_a_length_of_stay_is_refused(ctes, clause):
    result = create_result(ctes, clause)
    with pytest.raises(InvalidRequestError, match="later time"):
        inference.estimate_survival(result, "t", "d", "n")
