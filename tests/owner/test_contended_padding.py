"""Scans whose elapsed time includes waits for a core."""

import math
import random

import pytest

from riverbend.owner.compute.arrays.placement import Placement
from tests.owner.test_worker_shares import NEEDS_WIDE_MARGINS
from tests.simulation.hospital_model import (
    COMPILED_SECONDS,
    HospitalModel,
    create_statistic,
    create_unmeasured_statistic,
)


def create_contended_hospital(seed, mean_slowdown=4):
    """Return a hospital whose scans take 1 to about 5 * mean_slowdown times their CPU time."""
    hospital, generator = HospitalModel(seed), random.Random(seed)
    hospital.draw_slowdown = lambda: 1 + generator.expovariate(1 / (mean_slowdown - 1))
    return hospital


def assert_bursts_complete(hospital, seed, burst_count, patient_seconds=COMPILED_SECONDS):
    generator = random.Random(seed)
    statistics = [
        create_unmeasured_statistic(generator.uniform(0.2, 1) * patient_seconds) for _ in range(40)
    ]
    for _ in range(burst_count):
        works = []
        for index in range(300):
            [statistic] = generator.choices(statistics, [1 / rank for rank in range(1, 41)])
            works.append(hospital.submit_run(statistic, 0.02, f"researcher-{index}"))
            hospital.run_for(1 / 300)
        hospital.run_for(60)
        assert max(map(hospital.get_wait, works)) < 30


@pytest.mark.parametrize("seed", range(3))
def test_every_run_of_repeated_bursts_completes_on_contended_cores(seed):
    assert_bursts_complete(create_contended_hospital(seed), seed, 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the noise grows with the waits")
def test_burst_completes_on_starved_cores_that_could_scan_its_rows_in_time():
    # Without padding, the three workers would need about 24 s.
    assert_bursts_complete(create_contended_hospital(0, mean_slowdown=12), 0, 1)


@NEEDS_WIDE_MARGINS
def test_bursts_of_plans_with_a_larger_p_complete_on_contended_cores():
    assert_bursts_complete(create_contended_hospital(0), 0, 4, patient_seconds=1e-3)


def test_every_run_of_twelve_bursts_completes_on_contended_cores():
    assert_bursts_complete(create_contended_hospital(0), 0, 12)


def test_waits_do_not_raise_an_estimate_or_discard_a_result():
    hospital, statistic = HospitalModel(), create_unmeasured_statistic(3e-4)
    hospital.slowdowns = dict.fromkeys(hospital.workers, 40)
    work = hospital.submit_run(statistic, 0.02)
    hospital.run_for(30)
    assert hospital.get_wait(work) < math.inf
    assert all(part.batch.failures.min_cpu_seconds == 0 for part in hospital.list_parts())
    assert statistic.cost.seconds < 0.2


def test_a_costly_scan_is_split_on_contended_cores():
    hospital, statistic = (
        create_contended_hospital(0),
        create_unmeasured_statistic(COMPILED_SECONDS),
    )
    for _ in range(20):
        hospital.submit_run(create_statistic(), 0.001)
    hospital.run_for(1)
    work = hospital.submit_run(statistic, 3)
    hospital.run_for(30)
    assert hospital.get_wait(work) < 30
    assert 1.5 < statistic.cost.seconds < 6


def test_a_pause_during_a_split_scan_leaves_later_runs_in_time():
    hospital, statistic = HospitalModel(worker_count=4), create_statistic(0.03, seconds=8)
    for pause_factor in (1, 100, 1, 1, 1):
        hospital.slowdowns = dict.fromkeys(hospital.workers, pause_factor)
        work = hospital.submit_run(statistic, 7.9, timeout_seconds=8)
        hospital.run_for(0.01)
        hospital.slowdowns = {}
        hospital.run_for(60)
        assert pause_factor > 1 or hospital.get_wait(work) < 8


@pytest.mark.parametrize(
    "patient_seconds",
    [
        COMPILED_SECONDS,
        3 * COMPILED_SECONDS,
        *(pytest.param(seconds, marks=NEEDS_WIDE_MARGINS) for seconds in (1e-3, 3e-3)),
    ],
)
def test_the_margin_of_one_statistic_stops_growing_in_contended_bursts(patient_seconds):
    hospital, generator = HospitalModel(0), random.Random(0)
    hospital.draw_slowdown = lambda: 1 + generator.expovariate(1)
    statistic = create_unmeasured_statistic(patient_seconds)
    for _ in range(6):
        works = []
        for index in range(300):
            works.append(hospital.submit_run(statistic, 0.02, f"researcher-{index}"))
            hospital.run_for(1 / 300)
        hospital.run_for(120)
        assert max(map(hospital.get_wait, works)) < 30


def start_contended_burst(is_divided, run_seconds=0.06):
    """Return a hospital of 12 workers 3 s into a burst, which takes about 190 * run_seconds."""
    hospital = HospitalModel(worker_count=4)
    hospital.slowdowns = dict.fromkeys(hospital.workers, 5)
    statistics = [create_statistic(0.02, 0.05) for _ in range(40)]
    for statistic in statistics:
        statistic.placement = Placement(("a", "b", "c")) if is_divided else None
    works = [
        hospital.submit_run(statistics[index % 40], run_seconds, f"researcher-{index}")
        for index in range(300)
    ]
    hospital.run_for(3)
    return hospital, works


def delay_next_scan(hospital, slowdown):
    """Give only the first worker's next round another slowdown, and return that round."""
    worker, round_count = hospital.workers[0], len(hospital.rounds)
    usual_slowdown, hospital.slowdowns[worker] = hospital.slowdowns[worker], slowdown
    for _ in range(10_000):
        hospital.run_for(0.001)
        for started in hospital.rounds[round_count:]:
            if started.replica.name == worker.replica and 0 in started.worker_indexes:
                hospital.slowdowns[worker] = usual_slowdown
                return started
    raise AssertionError(f"{worker} started no scan")


@pytest.mark.parametrize(("is_divided", "slowdown"), [(False, 20), (True, 60)])
def test_a_slow_scan_adds_little_work_to_a_backlog_on_contended_cores(is_divided, slowdown):
    def count_scanned_runs(slowdown):
        hospital, works = start_contended_burst(is_divided)
        delay_next_scan(hospital, slowdown)
        hospital.run_for(30)
        assert max(map(hospital.get_wait, works)) < 15
        return sum(len(part.task.runs) / part.task.part_count for part in hospital.list_parts())

    assert count_scanned_runs(slowdown) < 1.2 * 300


@pytest.mark.parametrize("is_divided", [False, True])
def test_a_stuck_scan_is_hedged_in_time_although_the_backlog_lasts(is_divided):
    hospital, works = start_contended_burst(is_divided, run_seconds=0.11)
    delay_next_scan(hospital, math.inf)
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30


def test_a_contended_burst_over_divided_segments_completes_despite_a_stuck_part():
    hospital, works = start_contended_burst(is_divided=True)
    delay_next_scan(hospital, math.inf)
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 20


@pytest.mark.parametrize("is_divided", [False, True])
def test_a_contended_burst_completes_although_one_replica_is_stuck(is_divided):
    hospital, works = start_contended_burst(is_divided)
    hospital.slowdowns |= dict.fromkeys(hospital.workers[:4], math.inf)
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 25
