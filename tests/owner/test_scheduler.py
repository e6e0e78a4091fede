"""The scheduler with modelled workers, in simulated time."""

import math
import random

import pytest

from riverbend.owner.compute.scheduler import DeadlineError
from riverbend.owner.compute.tasks import ExecutionError
from riverbend.system.errors import UnavailableError
from tests.simulation.hospital_model import OVERHEAD_SECONDS, HospitalModel, create_statistic


def list_count_waits(hospital, run_count=100):
    """Submit ten cheap runs a second, and return their waits."""
    statistic, works = create_statistic(seconds=0.004), []
    for index in range(run_count):
        works.append(hospital.submit_run(statistic, 0.001, f"researcher-{index % 7}"))
        hospital.run_for(0.1)
    hospital.run_for(30)
    return list(map(hospital.get_wait, works))


@pytest.mark.parametrize("scan_seconds", [0.023, 0.195, 2.0])
def test_wait_is_the_padded_duration_whatever_the_scan_takes(scan_seconds):
    hospital = HospitalModel()
    work = hospital.submit_run(create_statistic(12.0), scan_seconds)
    hospital.run_for(30)
    assert hospital.get_wait(work) == pytest.approx(0.25 + 1.02 * 12)
    assert not hospital.stored_estimates


def test_run_that_cannot_meet_its_deadline_is_never_started():
    hospital = HospitalModel()
    work = hospital.submit_run(create_statistic(12.0), 0.023, timeout_seconds=2)
    hospital.run_for(30)
    assert isinstance(hospital.releases[work][1], DeadlineError) and not hospital.attempts


def test_no_scan_continues_after_the_deadline_and_an_interrupted_one_raises_its_estimate():
    hospital, statistic = HospitalModel(), create_statistic(1.0)
    for _ in range(12):
        hospital.submit_run(statistic, 100.0, timeout_seconds=2)
    hospital.run_for(60)
    scans = [attempt for attempt in hospital.attempts if attempt.task.timeout_seconds]
    assert {scan.start_time + scan.task.timeout_seconds for scan in scans} == {2}
    assert (
        statistic.scan_seconds + statistic.get_margin_seconds(1) > 2 and hospital.stored_estimates
    )


def test_cancelled_queued_run_is_never_started():
    hospital = HospitalModel()
    hospital.scheduler.cancel_work(hospital.submit_run(create_statistic(), 0.001))
    hospital.run_for(1)
    assert not hospital.attempts and not hospital.releases


@pytest.mark.parametrize("min_slot_seconds", [1.0, 12.0])
def test_long_jobs_leave_a_worker_for_short_ones(min_slot_seconds):
    hospital = HospitalModel()
    for index in range(12):
        hospital.submit_run(create_statistic(min_slot_seconds), 0.3, f"heavy-{index}")
    assert max(list_count_waits(hospital)) < 0.02


def test_first_run_of_a_heavy_statistic_is_split_and_delays_others_by_one_job():
    hospital = HospitalModel(worker_count=4)
    work = hospital.submit_run(create_statistic(0.016), 40.0, "heavy")
    assert max(list_count_waits(hospital)) < 1
    assert hospital.get_wait(work) < 30


def test_equal_runs_of_a_heavy_statistic_delay_others_by_one_job():
    hospital, statistic = HospitalModel(), create_statistic(0.016, 10.0)
    works = [
        hospital.submit_run(statistic, 1.0, f"heavy-{index}", parameters=b"") for index in range(6)
    ]
    assert max(list_count_waits(hospital)) < 0.25
    assert max(map(hospital.get_wait, works)) < 5


def test_backlog_of_one_researcher_delays_others_by_one_job():
    hospital, statistic = HospitalModel(), create_statistic(0.016, 0.064)
    works = [hospital.submit_run(statistic, 0.02, "busy") for _ in range(900)]
    assert max(list_count_waits(hospital)) < 0.25
    assert 10 < max(map(hospital.get_wait, works)) < 30


def test_queued_runs_of_one_statistic_share_scans_up_to_its_limit():
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.004)
    statistic.max_run_count = 10
    works = [hospital.submit_run(statistic, 0.0001, f"researcher-{index}") for index in range(90)]
    hospital.run_for(1)
    assert max(len(attempt.task.runs) for attempt in hospital.attempts) == 10
    assert len(hospital.attempts) < 15 and max(map(hospital.get_wait, works)) < 0.2


RESERVES_EVIDENCE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the first batch's reservation widens the second's margin",
)


@pytest.mark.parametrize("tolerance", [0.02, pytest.param(0.01, marks=RESERVES_EVIDENCE)])
def test_runs_with_equal_parameters_take_the_time_of_one(tolerance):
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.004)
    works = [hospital.submit_run(statistic, 0.0, parameters=b"equal") for _ in range(90)]
    hospital.run_for(1)
    assert max(map(hospital.get_wait, works)) == pytest.approx(
        0.004 + OVERHEAD_SECONDS, rel=tolerance
    )


def test_no_two_overruns_have_the_same_noise_scale_although_their_batches_are_concurrent():
    hospital, statistic = HospitalModel(worker_count=8), create_statistic(seconds=0.004)
    for _ in range(20):
        hospital.submit_run(statistic, 0.05)
        hospital.run_for(0.001)
    hospital.run_for(1)
    scales = {attempt.job.batch.padding.noise_scale for attempt in hospital.attempts}
    assert len(scales) == statistic.overrun_count == len(hospital.stored_estimates) == 20


def test_invalid_run_fails_alone():
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.004)
    works = [hospital.submit_run(statistic, 0.001, is_invalid=index == 4) for index in range(30)]
    hospital.run_for(1)
    assert isinstance(hospital.releases[works.pop(4)][1], ExecutionError)
    assert max(map(hospital.get_wait, works)) < 1


@pytest.mark.parametrize("stuck_count", [1, 2])
def test_job_of_a_stuck_worker_is_hedged(stuck_count):
    hospital = HospitalModel()
    hospital.slowdowns = dict.fromkeys(hospital.workers[:stuck_count], math.inf)
    assert max(list_count_waits(hospital)) < 0.35


@pytest.mark.parametrize(("stuck_count", "max_seconds"), [(1, 0.2), (2, 0.35)])
def test_stuck_workers_do_not_block_the_other_jobs_of_their_statistic(stuck_count, max_seconds):
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.004)
    statistic.max_run_count = 2
    hospital.slowdowns = dict.fromkeys(hospital.workers[:stuck_count], math.inf)
    works = [hospital.submit_run(statistic, 0.001) for _ in range(9)]
    hospital.run_for(1)
    assert max(map(hospital.get_wait, works)) < max_seconds


def test_stuck_first_scan_of_an_ended_run_does_not_block_its_statistic():
    hospital, statistic = HospitalModel(), create_statistic()
    hospital.slowdowns = {hospital.workers[0]: math.inf}
    hospital.submit_run(statistic, 0.001, timeout_seconds=0.1)
    hospital.run_for(0.2)
    work = hospital.submit_run(statistic, 0.001)
    hospital.run_for(1)
    assert hospital.get_wait(work) < 0.02


@pytest.mark.parametrize(("shares_cores", "max_overrun_count"), [(True, 0), (False, 2)])
def test_slow_replica_raises_no_estimate_and_adds_little(shares_cores, max_overrun_count):
    hospital, statistic, works = HospitalModel(worker_count=2), create_statistic(0.004, 0.064), []
    hospital.slowdowns = dict.fromkeys(hospital.workers[:2], 10)
    hospital.shares_cores = shares_cores
    for index in range(200):
        works.append(hospital.submit_run(statistic, 0.04, f"researcher-{index}"))
        hospital.run_for(0.1)
    hospital.run_for(30)
    assert statistic.scan_seconds == pytest.approx(0.06)
    # A measurement that confirms the estimate is an overrun too.
    assert statistic.overrun_count - statistic.confirmation_count <= max_overrun_count
    assert max(map(hospital.get_wait, works)) < 0.064 + 0.3


def test_contended_cores_get_fewer_jobs_and_fewer_commits_while_a_long_job_runs():
    def count_jobs_and_releases(slowdown):
        hospital, works = HospitalModel(worker_count=4), []
        hospital.slowdowns, hospital.shares_cores = dict.fromkeys(hospital.workers, slowdown), True
        hospital.submit_run(create_statistic(12.0), 0.1, "heavy")
        statistics = [create_statistic(0.004, 0.032) for _ in range(4)]
        for index in range(400):
            works.append(hospital.submit_run(statistics[index % 4], 0.015, f"researcher-{index}"))
            hospital.run_for(0.01)
        hospital.run_for(30)
        assert max(map(hospital.get_wait, works)) < 3
        return len(hospital.attempts), len({time for time, _ in hospital.releases.values()})

    (job_count, release_count), contended_counts = map(count_jobs_and_releases, (1, 4))
    assert contended_counts[0] < job_count / 2 and contended_counts[1] < release_count / 5


def test_brief_waits_for_a_core_do_not_count_as_contention():
    hospital, statistic, works = HospitalModel(), create_statistic(0.001, 0.004), []
    hospital.slowdowns, hospital.shares_cores = dict.fromkeys(hospital.workers, 2.2), True
    for index in range(400):
        works.append(hospital.submit_run(statistic, 0.001, f"researcher-{index}"))
        hospital.run_for(0.003)
    hospital.run_for(1)
    assert max(map(hospital.get_wait, works)) < 0.01


def test_run_that_crashes_every_worker_is_returned_to_its_caller():
    hospital = HospitalModel()
    hospital.crashing_workers = set(hospital.workers)
    work = hospital.submit_run(create_statistic(), 0.001)
    hospital.run_for(1)
    assert isinstance(hospital.releases[work][1], UnavailableError)
    assert [attempt.worker for attempt in hospital.attempts] == hospital.workers


def test_stall_counts_stuck_workers_but_neither_padding_nor_idleness():
    hospital = HospitalModel()
    hospital.submit_run(create_statistic(12.0), 0.001)
    for seconds in (11, 1000):
        hospital.run_for(seconds)
        assert hospital.scheduler.get_stall_seconds(hospital.now) <= 0
    hospital.slowdowns = dict.fromkeys(hospital.workers, math.inf)
    hospital.submit_run(create_statistic(), 0.001, timeout_seconds=2)
    hospital.run_for(8)
    assert hospital.scheduler.get_stall_seconds(hospital.now) == pytest.approx(8, abs=0.01)


@pytest.mark.parametrize("seed", range(30))
def test_every_run_gets_its_own_candidate_despite_slow_stuck_and_crashing_workers(seed):
    generator = random.Random(seed)
    hospital = HospitalModel(seed, worker_count=generator.choice([2, 4]))
    slow_worker, stuck_worker, crashing_worker = generator.sample(hospital.workers, 3)
    hospital.slowdowns = {slow_worker: 10, stuck_worker: math.inf}
    hospital.crashing_workers, hospital.retries_runs = {crashing_worker}, True
    costs = {create_statistic(): generator.choice([0.001, 0.02, 0.7]) for _ in range(5)}
    works = []
    for statistic in generator.choices(list(costs), k=60):
        seconds = costs[statistic] * generator.uniform(0.5, 2)
        works.append(hospital.submit_run(statistic, seconds, generator.choice("xyz"), 1000))
        hospital.run_for(generator.expovariate(50))
    hospital.run_for(1000)
    assert max(map(hospital.get_wait, works)) < 1000
