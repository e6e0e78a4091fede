"""Ordinary traffic does not inflate a statistic's padding."""

import pytest

from riverbend.owner.compute.rounds.quotes import estimate_delay_seconds
from tests.simulation.hospital_model import (
    HospitalModel,
    create_statistic,
    create_unmeasured_statistic,
)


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
    assert estimate_delay_seconds(statistic) == pytest.approx(margin_seconds, rel=0.02)


@pytest.mark.parametrize(("margin_seconds", "max_seconds"), [(0.0105, 0.06), (11.6, 29)])
def test_padding_stays_usable_after_thousands_of_runs(margin_seconds, max_seconds):
    hospital, statistic = HospitalModel(), create_statistic(margin_seconds)
    for index in range(10_000):
        hospital.day_count = index * 365 / 10_000
        hospital.submit_run(statistic, 0.0002)
        hospital.run_for(31)
    assert estimate_delay_seconds(statistic) < max_seconds


def test_concurrent_overruns_of_many_statistics_are_all_charged_within_the_bound():
    def record_charge(started, *arguments):
        result = draw_result(started, *arguments)
        if result.overrun_level is not None:
            scale = started.call.noise_scale * 2**result.overrun_level
            charges.append((started.call.sensitivity_seconds / scale) ** 2)
            for scan in started.call.scans:
                shift = started.call.sensitivity_seconds * len(scan.worker_indexes)
                scale = scan.get_cpu_noise_scale(result.overrun_level, result.seconds)
                charges.append((shift / scale) ** 2 * (not scan.measurement_scale))
        return result

    hospital, charges = HospitalModel(worker_count=8), []
    draw_result, hospital.draw_result = hospital.draw_result, record_charge
    for index in range(100):
        hospital.submit_run(
            create_unmeasured_statistic(0.001), 0.5 + index % 3, f"researcher-{index}"
        )
    hospital.run_for(60)
    account = hospital.accounts["rounds/wide"]
    assert 0 < sum(charges) < account.spent_evidence < account.terms.yearly_evidence


def test_round_is_charged_although_its_hedge_ends_first():
    hospital, statistic = HospitalModel(), create_statistic(0.07, 0.07)
    hospital.slowdowns = {hospital.workers[0]: 1000}
    work = hospital.submit_run(statistic, 0.001)
    hospital.run_for(0.5)
    assert hospital.get_wait(work) < 0.5 and not statistic.account.spent_evidence
    hospital.run_for(10)
    assert statistic.account.spent_evidence > 0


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
