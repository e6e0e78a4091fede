"""Ordinary traffic does not inflate a statistic's padding, and the noise keeps its bound."""

import math

import pytest

from riverbend.owner.compute.slots import Slot
from riverbend.owner.compute.tasks import Computed
from tests.simulation.hospital_model import HospitalModel, create_slot

# The sum of (patient_seconds / noise scale)**2 over the levels of release 0.2.
MAX_EVIDENCE = 0.1262


def compute_padded_seconds(slot):
    return slot.get_scan_seconds(1) + slot.get_margin_seconds(1)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("margin_seconds", "worker_count", "run_count"), [(0.27, 8, 500), (2.5, 16, 64), (11.6, 16, 12)]
)
def test_burst_completes_and_leaves_the_padding_unchanged(
    margin_seconds, worker_count, run_count, seed
):
    hospital, slot = HospitalModel(seed, worker_count), create_slot(margin_seconds)
    works = [hospital.submit_run(slot, 0.005) for _ in range(run_count)]
    hospital.run_for(60)
    assert max(map(hospital.get_wait, works)) < 30
    assert compute_padded_seconds(slot) == pytest.approx(margin_seconds)


@pytest.mark.parametrize(("margin_seconds", "max_seconds"), [(0.0105, 0.06), (11.6, 29)])
def test_padding_stays_usable_after_thousands_of_runs(margin_seconds, max_seconds):
    hospital, slot = HospitalModel(), create_slot(margin_seconds)
    for _ in range(10_000):
        hospital.submit_run(slot, 0.0002)
        hospital.run_for(31)
    assert compute_padded_seconds(slot) < max_seconds


@pytest.mark.parametrize(("patient_seconds", "overrun_count"), [(0.06, 60), (0.276, 12)])
def test_slot_that_an_earlier_release_inflated_meets_the_default_deadline(
    patient_seconds, overrun_count
):
    hospital, slot = HospitalModel(), Slot(patient_seconds, 1, earlier_overrun_count=overrun_count)
    work = hospital.submit_run(slot, 0.005)
    hospital.run_for(30)
    assert hospital.get_wait(work) < 30


@pytest.mark.parametrize("earlier_count", [0, 1, 5, 60, 1000])
@pytest.mark.parametrize("patient_seconds", [0.00025, 0.06])
def test_evidence_of_all_overruns_of_a_year_is_bounded(patient_seconds, earlier_count):
    slot = Slot(patient_seconds, 1, earlier_overrun_count=earlier_count)
    scales = [1.5 * (4 + index) * patient_seconds for index in range(earlier_count)]
    scales += [slot.get_noise_scale(1, index) for index in range(100_000)]
    assert sum((patient_seconds / scale) ** 2 for scale in scales) < MAX_EVIDENCE


def test_hedge_that_times_out_first_does_not_prevent_the_overrun():
    hospital, slot = HospitalModel(), create_slot(0.07, 0.07)
    hospital.slowdowns = dict.fromkeys(hospital.workers, math.inf)
    hospital.submit_run(slot, 1.0, timeout_seconds=0.15)
    hospital.run_for(0.15)
    first_attempt, hedge = hospital.attempts
    for attempt in (hedge, first_attempt):
        outcome = Computed([], b"", attempt.task.timeout_seconds, attempt.task.timeout_seconds)
        hospital.scheduler.finish_attempt(attempt, outcome, hospital.now)
    hospital.run_for(1)
    assert slot.overrun_count == 1


def test_equal_queued_run_does_not_show_whether_a_scan_finished_by_its_deadline():
    def measure_wait(excess_seconds):
        hospital, slot = HospitalModel(), create_slot(10.0)
        seconds = 11 + excess_seconds
        hospital.submit_run(slot, seconds, timeout_seconds=11.25, parameters=b"equal")
        hospital.run_for(1)
        work = hospital.submit_run(slot, seconds, timeout_seconds=1000, parameters=b"equal")
        hospital.run_for(1000)
        return hospital.get_wait(work)

    assert 1000 > measure_wait(-1e-9) == pytest.approx(measure_wait(1e-9))


def test_bursts_complete_with_a_cheap_slot_of_an_earlier_release():
    hospital, slot = HospitalModel(), Slot(0.0006, 64, earlier_overrun_count=30)
    for _ in range(3):
        works = [hospital.submit_run(slot, 0.001) for _ in range(500)]
        hospital.run_for(30)
        assert max(map(hospital.get_wait, works)) < 30


def test_lone_runs_over_sorted_pairs_meet_the_default_deadline_on_an_average_dataset():
    hospital, slot = HospitalModel(), create_slot(11.6)
    for _ in range(3):
        work = hospital.submit_run(slot, 22)
        hospital.run_for(60)
    assert hospital.get_wait(work) < 30
