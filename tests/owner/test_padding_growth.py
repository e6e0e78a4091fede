"""Ordinary traffic does not inflate a statistic's padding, and the noise keeps its bound."""

import math

import numpy as np
import pytest

from riverbend.owner.compute.padding.batches import BatchPadding
from riverbend.owner.compute.padding.evidence import convert_overrun_count
from riverbend.owner.compute.padding.noise import NOISE_SHIFT, TimeNoise
from riverbend.owner.compute.tasks import Computed
from tests.simulation.hospital_model import (
    HospitalModel,
    create_statistic,
    create_unmeasured_statistic,
)

# The sum of (patient_seconds / noise scale)**2 over all overruns of one statistic.
MAX_EVIDENCE = 0.1262


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("margin_seconds", "worker_count", "run_count"), [(0.27, 8, 500), (2.5, 16, 64), (11.6, 16, 12)]
)
def test_burst_completes_and_leaves_the_padding_unchanged(
    margin_seconds, worker_count, run_count, seed
):
    hospital, statistic = HospitalModel(seed, worker_count), create_statistic(margin_seconds)
    works = [hospital.submit_run(statistic, 0.005) for _ in range(run_count)]
    hospital.run_for(60)
    assert max(map(hospital.get_wait, works)) < 30
    assert statistic.get_padded_duration(1, 1) == pytest.approx(margin_seconds)


@pytest.mark.parametrize(("margin_seconds", "max_seconds"), [(0.0105, 0.06), (11.6, 29)])
def test_padding_stays_usable_after_thousands_of_runs(margin_seconds, max_seconds):
    hospital, statistic = HospitalModel(), create_statistic(margin_seconds)
    for _ in range(10_000):
        hospital.submit_run(statistic, 0.0002)
        hospital.run_for(31)
    assert statistic.get_padded_duration(1, 1) < max_seconds


def sum_evidence(statistics, is_idle=False):
    """Return the evidence of one overrun of each of statistics, in turn."""
    evidence = 0.0
    for statistic in statistics:
        padding = BatchPadding(statistic, is_idle=is_idle)
        padding.reserve_level()
        padding.charge_overrun(padding.padded_duration)
        padding.release_level()
        evidence += (statistic.patient_seconds / padding.noise_scale) ** 2
    return evidence


@pytest.mark.parametrize("patient_seconds", [0.00025, 0.002, 0.06])
def test_evidence_of_all_overruns_of_a_statistic_is_bounded(patient_seconds):
    assert sum_evidence([create_unmeasured_statistic(patient_seconds)] * 100_000) < MAX_EVIDENCE


@pytest.mark.parametrize(
    ("durations", "max_evidence"), [((0.0001, 0.001, 0.012), 0.75), ((0.013, 0.06, 5), 0.22)]
)
def test_evidence_of_all_statistics_of_a_dataset_is_bounded(durations, max_evidence):
    statistics = list(map(create_unmeasured_statistic, durations * 10_000))
    for statistic in statistics:
        statistic.dataset = statistics[0].dataset
    evidence = sum_evidence(statistics) + sum_evidence(statistics, is_idle=True)
    assert 0.9 * max_evidence < evidence < max_evidence


@pytest.mark.parametrize("min_scale", [0.0005, 0.01, 0.09, 1])
def test_expected_charge_covers_the_fisher_information_at_any_elapsed_time(min_scale):
    noise, step = TimeNoise(12 * min_scale, min_scale), 0.01
    for position in np.arange(-12, 70, 0.5):
        seconds = noise.convert_to_seconds(position)
        assert noise.convert_to_scales(seconds) == pytest.approx(position, abs=1e-9)
        slope = (noise.convert_to_scales(seconds + 1e-6 * min_scale) - position) / 1e-6
        outcomes = max(position, 0) + np.arange(step / 2, 20, step)
        hazards = NOISE_SHIFT * np.exp(position - outcomes)
        probabilities, hazard = hazards * np.exp(-hazards) * step, NOISE_SHIFT * math.exp(position)
        information = probabilities @ (1 - hazards) ** 2 + hazard**2 * math.exp(-hazard)
        charges = [noise.compute_charge_factor(noise.convert_to_seconds(n)) for n in outcomes]
        # The two are equal if the noise does not widen, apart from the error of this sum.
        assert 0.9999 < probabilities @ charges / (information * slope**2) < 2


@pytest.mark.parametrize("patient_seconds", [0.0002, 0.0005, 0.06])
def test_statistic_continues_from_the_evidence_of_its_overruns_before_an_upgrade(patient_seconds):
    series = [[1.5 * (index + 4) for index in range(1000)]]
    if patient_seconds > 0.0003:
        series.append([3.5, 6.5, *(5 * index + 2.5 for index in range(2, 1000))])
    for ratios in series:
        for count, evidence in enumerate(np.cumsum(np.power(ratios, -2.0)), 1):
            assert (
                evidence
                < 1.002 * convert_overrun_count(count, patient_seconds)
                < 1.001 * MAX_EVIDENCE
            )


def test_concurrent_overruns_of_many_statistics_are_all_charged_within_the_bound():
    hospital = HospitalModel(worker_count=64)
    for index in range(100):
        hospital.submit_run(create_unmeasured_statistic(0.001), 0.5, f"researcher-{index}")
    hospital.run_for(30)
    paddings = {attempt.job.batch.padding for attempt in hospital.attempts} - {None}
    charges = dict.fromkeys((padding for padding in paddings if padding.has_overrun), 0.0)
    for attempt in hospital.attempts:
        padding = attempt.job.batch.padding
        if padding and not attempt.is_hedge and attempt.padded_seconds > padding.padded_duration:
            noise = TimeNoise(padding.padded_duration, padding.noise_scale)
            factor = noise.compute_charge_factor(attempt.padded_seconds)
            charges[padding] = max(charges[padding], factor * (0.001 / noise.min_scale) ** 2)
    pools = list(map(hospital.evidence.get_pool, ("idle", "busy")))
    assert len(charges) >= 100 and not any(pool.reservations for pool in pools)
    assert sum(charges.values()) - 1e-9 < sum(pool.spent_evidence for pool in pools) < 0.75


def test_hedge_that_times_out_first_does_not_prevent_the_overrun():
    hospital, statistic = HospitalModel(), create_statistic(0.07, 0.07)
    hospital.slowdowns = dict.fromkeys(hospital.workers, math.inf)
    hospital.submit_run(statistic, 1.0, timeout_seconds=0.15)
    hospital.run_for(0.15)
    first_attempt, hedge = hospital.attempts
    for attempt in (hedge, first_attempt):
        outcome = Computed([], b"", attempt.task.timeout_seconds, attempt.task.timeout_seconds)
        hospital.scheduler.finish_attempt(attempt, outcome, hospital.now)
    hospital.run_for(1)
    assert statistic.overrun_count == 1


def test_equal_queued_run_does_not_show_whether_a_scan_finished_by_its_deadline():
    def measure_wait(excess_seconds):
        hospital, statistic = HospitalModel(), create_statistic(10.0)
        seconds = 11 + excess_seconds
        hospital.submit_run(statistic, seconds, timeout_seconds=11.25, parameters=b"equal")
        hospital.run_for(1)
        work = hospital.submit_run(statistic, seconds, timeout_seconds=1000, parameters=b"equal")
        hospital.run_for(1000)
        return hospital.get_wait(work)

    assert 1000 > measure_wait(-1e-9) == pytest.approx(measure_wait(1e-9))


def test_lone_runs_over_sorted_pairs_meet_the_default_deadline_on_an_average_dataset():
    hospital, statistic = HospitalModel(), create_statistic(11.6)
    for _ in range(3):
        work = hospital.submit_run(statistic, 22)
        hospital.run_for(60)
    assert hospital.get_wait(work) < 30
