"""Scans whose elapsed time includes waits, with shares_cores at its default."""

import math
import random

import pytest

from tests.simulation.hospital_model import (
    HospitalModel,
    create_statistic,
    create_unmeasured_statistic,
)


def create_contended_hospital(seed, mean_slowdown=4):
    """Return a hospital whose scans take 1 to about 5 * mean_slowdown times their CPU time."""
    hospital, generator = HospitalModel(seed), random.Random(seed)
    hospital.draw_slowdown = lambda: 1 + generator.expovariate(1 / (mean_slowdown - 1))
    hospital.outside_wait_seconds = 0.02
    return hospital


def assert_bursts_complete(hospital, seed, burst_count):
    generator = random.Random(seed)
    statistics = [create_unmeasured_statistic(generator.uniform(2e-4, 1e-3)) for _ in range(40)]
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each burst widens the margins")
def test_every_run_of_twelve_bursts_completes_on_contended_cores():
    assert_bursts_complete(create_contended_hospital(0), 0, 12)


def test_waits_do_not_raise_an_estimate_or_discard_a_result():
    hospital, statistic = HospitalModel(), create_unmeasured_statistic(3e-4)
    hospital.slowdowns = dict.fromkeys(hospital.workers, 40)
    work = hospital.submit_run(statistic, 0.02)
    hospital.run_for(30)
    assert hospital.get_wait(work) < math.inf
    assert len(hospital.attempts) == 1
    assert statistic.scan_seconds < 0.2


def test_a_costly_scan_is_split_on_contended_cores():
    hospital, statistic = create_contended_hospital(0), create_unmeasured_statistic(3e-4)
    for _ in range(20):
        hospital.submit_run(create_statistic(), 0.001)
    hospital.run_for(1)
    work = hospital.submit_run(statistic, 3)
    hospital.run_for(30)
    assert hospital.get_wait(work) < 30
    assert 1.5 < statistic.scan_seconds < 6


def test_a_pause_during_a_split_scan_leaves_later_runs_in_time():
    hospital, statistic = HospitalModel(worker_count=4), create_statistic(0.03, seconds=8)
    for pause_factor in (1, 100, 1, 1, 1):
        hospital.slowdowns = dict.fromkeys(hospital.workers, pause_factor)
        work = hospital.submit_run(statistic, 7.9, timeout_seconds=8)
        hospital.run_for(0.01)
        hospital.slowdowns = {}
        hospital.run_for(60)
        assert pause_factor > 1 or hospital.get_wait(work) < 8


@pytest.mark.parametrize("patient_seconds", [1e-3, 3e-3])
def test_the_margin_of_one_statistic_stops_growing_in_contended_bursts(patient_seconds):
    hospital, generator = HospitalModel(0), random.Random(0)
    hospital.draw_slowdown = lambda: 1 + generator.expovariate(1)
    hospital.outside_wait_seconds = 0.01
    statistic = create_unmeasured_statistic(patient_seconds)
    for _ in range(6):
        works = []
        for index in range(300):
            works.append(hospital.submit_run(statistic, 0.02, f"researcher-{index}"))
            hospital.run_for(1 / 300)
        hospital.run_for(120)
        assert max(map(hospital.get_wait, works)) < 30
