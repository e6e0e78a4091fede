"""What spends a dataset's evidence, and whether a healthy hospital still meets deadlines after."""

import math
import random

import pytest

from tests.simulation.hospital_model import (
    COMPILED_SECONDS,
    HospitalModel,
    create_unmeasured_statistic,
)

# The patient_seconds of three kinds of plan.
LINEAR_SECONDS, PAIR_SECONDS, SORTED_PAIR_SECONDS = COMPILED_SECONDS, 0.06, 0.28


def measure_wait(hospital, statistic, seconds):
    work = hospital.submit_run(statistic, seconds)
    hospital.run_for(31)
    return hospital.get_wait(work)


def measure_burst(hospital, statistics):
    """Return the longest wait of 500 simultaneous runs of 30 ms."""
    works = [
        hospital.submit_run(statistics[index % len(statistics)], 0.03, f"researcher-{index}")
        for index in range(500)
    ]
    hospital.run_for(31)
    return max(map(hospital.get_wait, works))


def create_used_hospital(seed):
    """Return a hospital with 12 workers, and 300 statistics that have run there."""
    hospital = HospitalModel(seed, 4)
    statistics = [create_unmeasured_statistic(LINEAR_SECONDS) for _ in range(300)]
    for statistic in statistics:
        measure_wait(hospital, statistic, 0.03)
    return hospital, statistics


@pytest.mark.parametrize("replica", "ab")
@pytest.mark.parametrize("slowdown", [4, 10, 30])
def test_burst_is_fast_after_a_day_with_a_slow_replica(slowdown, replica):
    hospital, statistics = create_used_hospital(slowdown)
    hospital.slowdowns = {item: slowdown for item in hospital.workers if item.replica == replica}
    assert max(measure_wait(hospital, statistic, 0.03) for statistic in statistics * 5) < 3
    hospital.slowdowns = {}
    assert measure_burst(hospital, statistics) < 8


@pytest.mark.parametrize("slowdown", [4, 10, 30])
def test_burst_is_fast_after_bursts_with_a_slow_replica(slowdown):
    hospital, statistics = create_used_hospital(0)
    hospital.slowdowns = dict.fromkeys(hospital.workers[:4], slowdown)
    assert max(measure_burst(hospital, statistics) for _ in range(2)) < 12
    hospital.slowdowns = {}
    hospital.run_for(40)
    assert measure_burst(hospital, statistics) < 8


def test_slow_replica_is_used_when_it_is_the_only_one():
    hospital, statistics = create_used_hospital(0)
    hospital.slowdowns = dict.fromkeys(hospital.workers[:4], 30)
    for _ in range(2):
        measure_burst(hospital, statistics)
    assert hospital.scheduler.queue.replicas["a"].slowdown > 2
    hospital.set_replicas("a")
    assert measure_wait(hospital, statistics[0], 0.03) < math.inf


def test_replica_that_has_been_slow_gets_its_share_again():
    hospital, statistics = create_used_hospital(0)
    hospital.slowdowns = dict.fromkeys(hospital.workers[:4], 10)
    measure_burst(hospital, statistics)
    hospital.slowdowns = {}
    for _ in range(6):
        hospital.rounds.clear()
        measure_burst(hospital, statistics)
    assert sum(part.worker.replica == "a" for part in hospital.list_parts()) > 500 / 4


def test_burst_is_fast_after_two_months_of_new_statistics():
    hospital, generator = HospitalModel(0, 4), random.Random(0)
    for index in range(60 * 90):
        hospital.day_count = index / 90
        statistic = create_unmeasured_statistic(LINEAR_SECONDS)
        assert measure_wait(hospital, statistic, 0.03 * generator.lognormvariate(0, 1)) < 10
    statistics = [create_unmeasured_statistic(LINEAR_SECONDS) for _ in range(20)]
    assert measure_burst(hospital, statistics) < 8


def test_sorted_pairs_meet_the_default_deadline_after_a_year_of_new_plans_over_pairs():
    hospital, generator = HospitalModel(0, 4), random.Random(0)
    for index in range(328):
        hospital.day_count = index * 365 / 328
        [patient_seconds] = generator.choices([PAIR_SECONDS, SORTED_PAIR_SECONDS], [4, 1])
        statistic = create_unmeasured_statistic(patient_seconds)
        mean_seconds = 0.6 * generator.lognormvariate(0, 1)
        for _ in range(2):
            seconds = mean_seconds * generator.uniform(0.8, 1.2)
            assert measure_wait(hospital, statistic, seconds) < math.inf


@pytest.mark.parametrize(("patient_seconds", "max_seconds"), [(20e-6, 0.04), (PAIR_SECONDS, 8.5)])
def test_first_run_on_an_unspent_account_takes_one_margin(patient_seconds, max_seconds):
    statistic = create_unmeasured_statistic(patient_seconds)
    assert measure_wait(HospitalModel(0, 4), statistic, 0.001) < max_seconds


def test_burst_is_fast_after_a_minute_in_which_every_replica_was_overloaded():
    hospital, statistics = create_used_hospital(0)
    hospital.slowdowns = dict.fromkeys(hospital.workers, 30)
    for statistic in statistics:
        hospital.submit_run(statistic, 0.03)
        hospital.run_for(0.2)
    hospital.run_for(31)
    hospital.slowdowns = {}
    assert measure_burst(hospital, statistics) < 8


@pytest.mark.parametrize("patient_seconds", [COMPILED_SECONDS, 0.00022])
def test_bursts_of_new_statistics_do_not_slow_later_bursts(patient_seconds):
    hospital = HospitalModel(0, 4)
    waits = [
        measure_burst(hospital, [create_unmeasured_statistic(patient_seconds) for _ in range(20)])
        for _ in range(13)
    ]
    assert min(waits[-3:]) < 1.25 * max(waits[:2])


@pytest.mark.parametrize("researcher", ["other", "rika"])
def test_one_researcher_cannot_make_sorted_pairs_miss_the_default_deadline(researcher):
    hospital = HospitalModel(0, 4)
    for _ in range(5):
        statistic = create_unmeasured_statistic(0.013)
        for seconds in (1, 4, 16):
            measure_wait(hospital, statistic, seconds)
    work = hospital.submit_run(create_unmeasured_statistic(SORTED_PAIR_SECONDS), 1, researcher)
    hospital.run_for(31)
    assert hospital.get_wait(work) < math.inf
