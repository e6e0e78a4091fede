"""Setup time is not multiplied by parts, long padding recovers, and deadlines use idle workers."""

import itertools
import math

import pytest

from riverbend.owner.compute.deadlines import compute_deadline_seconds
from riverbend.owner.compute.rounds.quotes import estimate_delay_seconds
from tests.owner.test_scheduler import list_count_waits
from tests.owner.test_worker_shares import NEEDS_WIDE_MARGINS
from tests.simulation.hospital_model import (
    COMPILED_SECONDS,
    HospitalModel,
    create_statistic,
    create_unmeasured_statistic,
)


def measure_wait(hospital, statistic, seconds, timeout_seconds=30):
    work = hospital.submit_run(statistic, seconds, timeout_seconds=timeout_seconds)
    hospital.run_for(2 * timeout_seconds)
    return hospital.get_wait(work)


@pytest.mark.parametrize("worker_count", [1, 8])
@pytest.mark.parametrize("scan_seconds", [0.01, 3])
@pytest.mark.parametrize("setup_seconds", [0.15, 0.3, 0.7, 1, 2, 5])
def test_parts_do_not_multiply_the_setup_time(setup_seconds, scan_seconds, worker_count):
    hospital, statistic = (
        HospitalModel(worker_count=worker_count),
        create_unmeasured_statistic(0.0005),
    )
    hospital.extra_seconds = dict.fromkeys(hospital.workers, setup_seconds)
    waits = [measure_wait(hospital, statistic, scan_seconds) for _ in range(30)]
    assert max(waits) < 30
    assert waits[-1] < 2 * (setup_seconds + scan_seconds) + 0.5


@pytest.mark.parametrize("patient_seconds", [0.0005, 0.002])
def test_padding_recovers_from_one_run_that_took_minutes(patient_seconds):
    hospital, statistic = HospitalModel(), create_unmeasured_statistic(patient_seconds)
    assert 60 < measure_wait(hospital, statistic, 200, timeout_seconds=1000) < 1000
    waits = [measure_wait(hospital, statistic, 0.05) for _ in range(30)]
    assert max(waits) < 30
    assert statistic.cost.seconds < 1


@pytest.mark.parametrize("worker_count", [1, 8])
@pytest.mark.parametrize(("setup_seconds", "scan_seconds"), [(1.5, 0.01), (0, 1.5), (5, 0.01)])
def test_burst_of_short_runs_completes_after_one_long_run(
    setup_seconds, scan_seconds, worker_count
):
    hospital, statistic = (
        HospitalModel(worker_count=worker_count),
        create_unmeasured_statistic(0.0004),
    )
    hospital.extra_seconds = dict.fromkeys(hospital.workers, setup_seconds)
    assert measure_wait(hospital, statistic, scan_seconds) < 30
    hospital.extra_seconds = {}
    assert measure_wait(hospital, statistic, 0.002) < 30
    works = [hospital.submit_run(statistic, 0.002) for _ in range(500)]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30


@pytest.mark.parametrize("worker_count", [1, 8])
def test_bursts_that_cannot_be_in_time_cost_few_overruns(worker_count):
    hospital, statistic = (
        HospitalModel(worker_count=worker_count),
        create_unmeasured_statistic(0.0004),
    )
    for _ in range(10):
        measure_wait(hospital, statistic, 2)
    for _ in range(10):
        for _ in range(500):
            hospital.submit_run(statistic, 2)
        hospital.run_for(60)
    assert estimate_delay_seconds(statistic) < 0.25 and measure_wait(hospital, statistic, 2) < 3


def count_late_runs(hospital, statistic, seconds, run_count):
    works = [hospital.submit_run(statistic, seconds) for _ in range(run_count)]
    hospital.run_for(31)
    return sum(hospital.get_wait(work) >= 30 for work in works)


@pytest.mark.parametrize(
    "patient_seconds", [COMPILED_SECONDS, pytest.param(0.0004, marks=NEEDS_WIDE_MARGINS)]
)
def test_daily_bursts_on_a_correct_estimate_stay_in_time(patient_seconds):
    hospital, statistic = HospitalModel(), create_unmeasured_statistic(patient_seconds)
    for _ in range(5):
        measure_wait(hospital, statistic, 0.3)
    for _ in range(20):
        assert count_late_runs(hospital, statistic, 0.3, 160) == 0
        hospital.run_for(86_400)


def test_burst_of_short_runs_completes_an_hour_after_a_burst_of_long_ones():
    hospital, statistic = HospitalModel(), create_unmeasured_statistic(0.0004)
    count_late_runs(hospital, statistic, 1, 100)
    hospital.run_for(3600)
    assert count_late_runs(hospital, statistic, 0.002, 500) == 0


@pytest.mark.parametrize(("seconds", "is_in_time"), [(20, True), (200, False)])
def test_attempts_to_lower_a_correct_estimate_keep_its_margin_short(seconds, is_in_time):
    hospital, statistic = HospitalModel(), create_unmeasured_statistic(0.0005)
    waits = [measure_wait(hospital, statistic, seconds) for _ in range(300)]
    assert {wait < 30 for wait in waits} == {is_in_time}
    assert estimate_delay_seconds(statistic) < 0.3


@pytest.mark.parametrize("worker_count", [1, 2, 8])
@pytest.mark.parametrize("seconds", [10, 14, 18, 22])
@pytest.mark.parametrize("first_run_count", [1, 12])
def test_sorted_pairs_stay_usable_after_long_first_runs(first_run_count, seconds, worker_count):
    hospital, statistic = HospitalModel(worker_count=worker_count), create_statistic(11.6)
    for _ in range(first_run_count):
        hospital.submit_run(statistic, seconds)
    hospital.run_for(100)
    assert max(measure_wait(hospital, statistic, seconds) for _ in range(20)) < 30


@pytest.mark.parametrize("worker_count", [1, 2, 8])
def test_urgent_jobs_leave_workers_for_shorter_ones(worker_count):
    hospital, statistic = HospitalModel(worker_count=worker_count), create_statistic(11.6)
    for _ in range(100):
        hospital.submit_run(statistic, 0.01)
    hospital.run_for(1)
    works = [
        hospital.submit_run(create_statistic(2.5), 0.01, f"other-{index}") for index in range(5)
    ]
    assert max(list_count_waits(hospital)) < (2.6 if worker_count == 1 else 0.02)
    assert hospital.get_wait(works[0]) < 3 and max(map(hospital.get_wait, works)) < 15


def test_very_long_jobs_keep_one_replica_and_their_margin_if_their_deadlines_allow():
    hospital, statistic = HospitalModel(worker_count=2), create_statistic(11.6)
    works = [hospital.submit_run(statistic, 0.01, timeout_seconds=200) for _ in range(12)]
    hospital.run_for(200)
    assert max(map(hospital.get_wait, works)) < math.inf
    for first, second in itertools.pairwise(hospital.rounds):
        assert second.start_time - first.start_time > 10


def test_sorted_pairs_avoid_a_second_overrun_when_later_runs_take_longer():
    hospital, statistic = HospitalModel(), create_statistic(11.6)
    assert measure_wait(hospital, statistic, 10.5) < 30
    assert max(measure_wait(hospital, statistic, 24) for _ in range(20)) < 30


def test_run_that_two_overruns_have_made_too_long_is_refused_at_once():
    hospital, statistic = HospitalModel(), create_statistic(11.6)
    for seconds in (12, 100, 100):
        measure_wait(hospital, statistic, seconds, 30 if seconds == 100 else 1000)
    work = hospital.submit_run(statistic, 0.01)
    hospital.run_for(0)
    deadline_seconds = compute_deadline_seconds(hospital.releases[work][1].padded_seconds)
    assert 30 < measure_wait(hospital, statistic, 0.01, deadline_seconds) < deadline_seconds


def test_sorted_pairs_meet_the_default_deadline_after_a_pause_of_minutes():
    hospital, statistic = HospitalModel(), create_statistic(11.6)
    hospital.draw_stall_seconds = lambda *_: 300
    measure_wait(hospital, statistic, 0.5, timeout_seconds=1000)
    hospital.draw_stall_seconds = lambda *_: 0
    assert max(measure_wait(hospital, statistic, 0.5) for _ in range(5)) < 30


def test_one_stall_of_all_workers_does_not_leave_a_long_estimate():
    hospital, statistic = HospitalModel(), create_unmeasured_statistic(0.0007)
    first_wait = measure_wait(hospital, statistic, 0.005)
    hospital.slowdowns = dict.fromkeys(hospital.workers, 1000)
    assert measure_wait(hospital, statistic, 0.005) > 5
    hospital.slowdowns = {}
    waits = [measure_wait(hospital, statistic, 0.005) for _ in range(20)]
    assert max(waits) < 30 and waits[-1] < 3 * first_wait
