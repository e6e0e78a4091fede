"""A researcher learns the deadline that padding needs before she submits a run."""

import re

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from riverbend.client.reviews import review_plan
from riverbend.query.compiler import compile_statistic
from tests.privacy.test_large_patients import PAIR_SQL, SCHEMA
from tests.query.harness import make_statistic
from tests.simulation.hospital_model import HospitalModel, create_unmeasured_statistic


@pytest.mark.parametrize("is_version_1", [False, True])
def test_review_states_a_deadline_exactly_if_the_default_is_too_short(is_version_1):
    statistic = make_statistic(PAIR_SQL.format("median"))
    statistic = replace(statistic, version=UNSET) if is_version_1 else statistic
    plan, hospital = compile_statistic(statistic, SCHEMA), HospitalModel()
    work = hospital.submit_run(
        create_unmeasured_statistic(plan.patient_seconds, 1), 0.01, timeout_seconds=1000
    )
    hospital.run_for(1000)
    wait_seconds = hospital.get_wait(work)
    match = re.search(r"deadline of at least (\d+) s", " ".join(review_plan(plan, SCHEMA).warnings))
    assert bool(match) == (wait_seconds > 30) == is_version_1
    assert not match or wait_seconds + 1 < int(match[1]) < wait_seconds + 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a hospital knows its statistic")
def test_review_states_a_deadline_if_one_hospitals_padding_has_outgrown_the_default():
    plan = compile_statistic(make_statistic(PAIR_SQL.format("median")), SCHEMA)
    answers = []
    for overrun_count in (0, 2):
        hospital = HospitalModel()
        work = hospital.submit_run(
            create_unmeasured_statistic(plan.patient_seconds, 1, overrun_count=overrun_count), 0.01
        )
        hospital.run_for(30)
        answers.append(hospital.get_wait(work) < 30)
    # Otherwise the first is charged for a result that lacks the second.
    is_stated = "deadline of at least" in " ".join(review_plan(plan, SCHEMA).warnings)
    assert answers[0] == answers[1] or is_stated
