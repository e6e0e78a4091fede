"""Ordinary traffic does not inflate a statistic's padding, and the noise keeps its bound."""

import math

import pytest

from riverbend.owner.compute.padding.batches import BatchPadding
from riverbend.owner.compute.padding.estimates import PaddedStatistic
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


def sum_evidence(statistics):
    """Return the evidence of one overrun of each of statistics, in turn."""
    evidence = 0.0
    for statistic in statistics:
        padding = BatchPadding(statistic)
        padding.reserve_level()
        padding.charge_overrun()
        evidence += (statistic.patient_seconds / padding.noise_scale) ** 2
    return evidence


@pytest.mark.parametrize("patient_seconds", [0.00025, 0.002, 0.06])
def test_evidence_of_all_overruns_of_a_statistic_is_bounded(patient_seconds):
    assert sum_evidence([create_unmeasured_statistic(patient_seconds)] * 100_000) < MAX_EVIDENCE


@pytest.mark.parametrize(
    ("durations", "max_evidence"), [((0.0001, 0.001, 0.012), 0.75), ((0.013, 0.06, 5), 0.25)]
)
def test_evidence_of_all_statistics_of_a_dataset_is_bounded(durations, max_evidence):
    account = create_unmeasured_statistic(durations[0]).account
    statistics = [PaddedStatistic(seconds, 1, account) for seconds in durations * 30_000]
    assert 0.9 * max_evidence < sum_evidence(statistics) < max_evidence


def test_concurrent_overruns_of_many_statistics_are_all_charged_within_the_bound():
    hospital = HospitalModel(worker_count=64)
    for index in range(100):
        hospital.submit_run(create_unmeasured_statistic(0.001), 0.5, f"researcher-{index}")
    hospital.run_for(30)
    paddings = {attempt.job.batch.padding for attempt in hospital.attempts} - {None}
    scales = [padding.noise_scale for padding in paddings if padding.has_overrun]
    [account] = hospital.accounts.values()
    assert len(scales) >= 100 and not account.reservations
    assert sum((0.001 / scale) ** 2 for scale in scales) - 1e-9 < account.spent_evidence < 0.75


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
