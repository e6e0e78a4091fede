"""No replica's fault and no researcher's costly work excludes a healthy hospital."""

import math

import pytest

from tests.owner.test_scheduler import list_count_waits
from tests.simulation.hospital_model import (
    COMPILED_SECONDS,
    HospitalModel,
    create_statistic,
)

SORTED_PAIRS_SECONDS = 11.6
# Sealing one run takes 0.3 s.
LARGE_RESULT = {"max_run_count": 1, "value_count": 100_000}
NEEDS_WIDE_MARGINS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="such plans have wider margins than in release 0.5"
)


@pytest.mark.parametrize("replica", "abc")
def test_error_of_one_replica_fails_no_run(replica):
    hospital = HospitalModel(worker_count=4)
    hospital.refusing_replicas = {replica}
    works = [hospital.submit_run(create_statistic(), 0.001) for _ in range(50)]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 1


def test_long_jobs_of_different_durations_leave_a_worker_for_short_ones():
    hospital = HospitalModel()
    for margin_seconds in (3, 3, SORTED_PAIRS_SECONDS):
        hospital.submit_run(create_statistic(margin_seconds), 0.01)
    assert max(list_count_waits(hospital)) < 0.02


def test_time_for_noise_and_sealing_counts_toward_the_fair_share():
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.004, **LARGE_RESULT)
    for _ in range(600):
        hospital.submit_run(statistic, 0.001, timeout_seconds=600)
    hospital.run_for(15)
    assert max(list_count_waits(hospital)) < 0.5


@pytest.mark.parametrize("is_planned_in_advance", [False, True])
def test_slow_compilations_leave_a_worker_for_runs(is_planned_in_advance):
    hospital = HospitalModel()
    works = [
        hospital.submit_planning(25, "rika", worker if is_planned_in_advance else None)
        for worker in hospital.workers
    ]
    assert max(list_count_waits(hospital)) < 0.02
    hospital.run_for(100)
    assert set(works) <= hospital.releases.keys()


def test_slow_compilation_is_not_hedged_on_every_worker():
    hospital = HospitalModel()
    hospital.submit_planning(25, "rika")
    assert max(list_count_waits(hospital)) < 0.02


@pytest.mark.parametrize(("margin_seconds", "seconds"), [(16.4, 16.4), (1.0, 4.5)])
def test_runs_that_arrive_during_an_equal_long_scan_share_it(margin_seconds, seconds):
    hospital, statistic, works = HospitalModel(), create_statistic(margin_seconds, seconds), []
    for _ in range(12):
        works.append(hospital.submit_run(statistic, 0.01, parameters=b"equal"))
        hospital.run_for(0.1)
    other = hospital.submit_run(statistic, 0.01, timeout_seconds=60, parameters=b"other")
    hospital.run_for(60)
    assert max(map(hospital.get_wait, works)) < hospital.get_wait(works[0]) + 0.1 < 30
    assert other.task.runs in [part.task.runs for part in hospital.list_parts()]


def test_sealing_of_runs_that_share_a_scan_counts_toward_the_fair_share():
    hospital, statistic = HospitalModel(), create_statistic(2.5, **LARGE_RESULT)
    for _ in range(600):
        hospital.submit_run(statistic, 0.001, timeout_seconds=600, parameters=b"equal")
    hospital.run_for(15)
    assert max(list_count_waits(hospital)) < 0.5


def test_draining_leader_starts_only_the_long_jobs_that_end_before_the_running_ones():
    hospital = HospitalModel(worker_count=4)
    hospital.submit_run(create_statistic(31), 0.01, timeout_seconds=60)
    hospital.run_for(1)
    hospital.scheduler.drain_long_works()
    works = [hospital.submit_run(create_statistic(n), 0.01, timeout_seconds=90) for n in (3, 40)]
    hospital.run_for(90)
    assert [hospital.get_wait(work) < math.inf for work in works] == [True, False]


@pytest.mark.parametrize(
    ("worker_count", "run_count", "is_compiled"),
    [
        *((1, 350, True), (2, 500, True), (1, 500, True), (2, 500, False)),
        pytest.param(1, 500, False, marks=NEEDS_WIDE_MARGINS),
    ],
)
def test_few_workers_finish_a_burst_of_an_example_on_an_average_dataset(
    worker_count, run_count, is_compiled
):
    hospital = HospitalModel(0, worker_count)
    statistic = hospital.create_statistic(COMPILED_SECONDS if is_compiled else 0.000545316125)
    works = [
        hospital.submit_run(statistic, 0.03 + 0.01 * (index % 8)) for index in range(run_count)
    ]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30


def test_long_job_on_contended_cores_starts_in_time_for_its_deadline():
    hospital, statistic = HospitalModel(), create_statistic(0.004, 0.032)
    hospital.slowdowns = dict.fromkeys(hospital.workers, 8)
    for index in range(300):
        hospital.submit_run(statistic, 0.015, f"researcher-{index}")
        hospital.run_for(0.1)
        if index == 20:
            work = hospital.submit_run(create_statistic(16.4), 0.01)
    hospital.run_for(30)
    assert hospital.get_wait(work) < math.inf


@pytest.mark.parametrize("run_count", [8, pytest.param(12, marks=NEEDS_WIDE_MARGINS)])
def test_idle_hospital_answers_distinct_runs_of_long_margins(run_count):
    hospital, statistic = HospitalModel(worker_count=2), create_statistic(SORTED_PAIRS_SECONDS)
    works = [hospital.submit_run(statistic, 0.01) for _ in range(run_count)]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30


def test_slow_compilations_of_several_researchers_leave_a_worker_for_runs():
    hospital = HospitalModel()
    for index in range(len(hospital.workers)):
        hospital.submit_planning(25, f"author-{index}")
    assert max(list_count_waits(hospital)) < 1


def test_compilation_of_a_second_does_not_wait_for_one_of_a_minute():
    hospital = HospitalModel()
    slow_work = hospital.submit_planning(60, "author")
    hospital.run_for(20)
    work = hospital.submit_planning(1, "other")
    hospital.run_for(100)
    assert hospital.releases[work][0] < 24 and slow_work in hospital.releases
