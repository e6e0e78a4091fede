"""A researcher learns the deadline that padding needs from the review, or from the hospital."""

import re

import pytest

from riverbend.client.reviews import review_plan
from riverbend.engine.prediction import find_longer_deadline, predict_execution
from riverbend.owner.compute.deadlines import compute_deadline_seconds
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.privacy.test_large_patients import PAIR_SQL, SCHEMA
from tests.query.harness import make_statistic
from tests.simulation.hospital_model import HospitalModel, create_unmeasured_statistic

SLOW_SQL = (
    PAIR_SQL.format("median")
    .replace(
        "a.total_cost - b.total_cost",
        "+".join(f"pow(a.total_cost + {index}, b.age / 100)" for index in range(3)),
    )
    .replace(") AS m", ") + median(a.age * b.total_cost) + median(a.hba1c * b.total_cost) AS m")
)


@pytest.mark.parametrize(
    ("sql", "is_slow"),
    [(PAIR_SQL.format("median"), False), (SLOW_SQL, True)],
    ids=["median", "three medians"],
)
def test_review_states_a_deadline_exactly_if_the_default_is_too_short(sql, is_slow):
    plan, hospital = compile_statistic(make_statistic(sql), SCHEMA), HospitalModel()
    statistic = create_unmeasured_statistic(predict_execution(plan, SCHEMA).patient_seconds, 1)
    work = hospital.submit_run(statistic, 0.01, timeout_seconds=1000 if is_slow else 30)
    hospital.run_for(1000)
    wait_seconds = hospital.get_wait(work)
    assert not isinstance(hospital.releases[work][1], Exception)
    match = re.search(r"deadline of at least (\d+) s", " ".join(review_plan(plan, SCHEMA).warnings))
    assert bool(match) == (wait_seconds > 30) == is_slow
    assert not match or wait_seconds + 1 < int(match[1]) < wait_seconds + 5


def test_busy_hospital_whose_padding_has_outgrown_the_default_states_a_deadline_at_once():
    hospital = HospitalModel()
    hospital.load_account("rounds/widest", 0.125)
    statistic = create_unmeasured_statistic(0.27586519718170166, 1)
    first, *_ = [hospital.submit_run(statistic, 0.01, timeout_seconds=1000) for _ in range(5)]
    work = hospital.submit_run(statistic, 0.01)
    hospital.run_for(1000)
    time, error = hospital.releases[work]
    assert time == work.arrival_time
    assert 1 < compute_deadline_seconds(error.padded_seconds) - hospital.get_wait(first) < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB tests all pairs")
def test_searched_join_with_a_text_of_a_number_fits_the_default_deadline():
    sql = """SELECT count(*) FROM (SELECT max(total_cost) AS cost FROM visits a WHERE EXISTS (
        FROM visits b WHERE b.patient_id = a.patient_id
        AND b.admit_date - a.admit_date BETWEEN 1 AND 30) GROUP BY patient_id)
        WHERE cost::VARCHAR LIKE '%9'"""
    schema = load_default_schema()
    assert find_longer_deadline(compile_statistic(make_statistic(sql), schema), schema) is None
