"""The scheduler with modelled workers, in simulated time."""

import math
import random

import pytest

from riverbend.owner.compute.deadlines import DeadlineError
from riverbend.owner.compute.tasks import ExecutionError
from riverbend.system.errors import UnavailableError
from tests.simulation.hospital_model import HospitalModel, create_statistic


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
    work = hospital.submit_run(create_statistic(12.0, 12.0), scan_seconds)
    hospital.run_for(30)
    assert hospital.get_wait(work) == pytest.approx(12, abs=0.02)
    assert hospital.get_wait(work) == pytest.approx(hospital.rounds[0].call.thresholds[0] + 0.001)
    assert not hospital.accounts["rounds/widest"].spent_evidence


def test_run_that_cannot_meet_its_deadline_is_never_started():
    hospital = HospitalModel()
    work = hospital.submit_run(create_statistic(12.0), 0.023, timeout_seconds=2)
    hospital.run_for(30)
    assert isinstance(hospital.releases[work][1], DeadlineError) and not hospital.rounds


def test_no_scan_continues_after_the_deadline_and_an_interrupted_one_raises_its_estimate():
    hospital, statistic = HospitalModel(), create_statistic(0.1)
    prior_seconds = statistic.cost.seconds
    for _ in range(12):
        hospital.submit_run(statistic, 100.0, timeout_seconds=2)
    hospital.run_for(60)
    assert {part.start_time + part.task.timeout_seconds for part in hospital.list_parts()} == {2}
    assert statistic.cost.seconds > 100 * prior_seconds


def test_cancelled_queued_run_is_never_started():
    hospital = HospitalModel()
    hospital.scheduler.cancel_work(hospital.submit_run(create_statistic(), 0.001))
    hospital.run_for(1)
    assert not hospital.rounds and not hospital.releases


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
    assert 5 < max(map(hospital.get_wait, works)) < 30


def test_queued_runs_of_one_statistic_share_scans_up_to_its_limit():
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.004, max_run_count=10)
    works = [hospital.submit_run(statistic, 0.0001, f"researcher-{index}") for index in range(90)]
    hospital.run_for(1)
    assert max(len(part.task.runs) for part in hospital.list_parts()) == 10
    assert len(hospital.list_parts()) < 15 and max(map(hospital.get_wait, works)) < 0.2


def test_runs_with_equal_parameters_take_the_time_of_one():
    def measure_wait(run_count):
        hospital, statistic = HospitalModel(), create_statistic(seconds=0.004)
        works = [hospital.submit_run(statistic, 0, parameters=b"equal") for _ in range(run_count)]
        hospital.run_for(1)
        return max(map(hospital.get_wait, works))

    assert measure_wait(90) <= 1.02 * measure_wait(1)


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
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.004, max_run_count=2)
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


def test_slow_replica_raises_no_estimate_and_adds_little():
    hospital, statistic, works = HospitalModel(worker_count=2), create_statistic(0.004, 0.064), []
    hospital.slowdowns = dict.fromkeys(hospital.workers[:2], 10)
    for index in range(200):
        works.append(hospital.submit_run(statistic, 0.04, f"researcher-{index}"))
        hospital.run_for(0.1)
    hospital.run_for(30)
    assert statistic.cost.seconds <= 0.06
    assert max(map(hospital.get_wait, works)) < 0.064 + 0.3


def test_contended_cores_get_fewer_parts_and_fewer_commits_while_a_long_round_runs():
    def count_parts_and_releases(slowdown):
        hospital, works = HospitalModel(worker_count=4), []
        hospital.slowdowns = dict.fromkeys(hospital.workers, slowdown)
        hospital.submit_run(create_statistic(12.0), 0.1, "heavy")
        statistics = [create_statistic(0.004, 0.032) for _ in range(4)]
        for index in range(400):
            works.append(hospital.submit_run(statistics[index % 4], 0.015, f"researcher-{index}"))
            hospital.run_for(0.01)
        hospital.run_for(30)
        assert max(map(hospital.get_wait, works)) < 3
        return len(hospital.list_parts()), len({time for time, _ in hospital.releases.values()})

    (part_count, release_count), contended_counts = map(count_parts_and_releases, (1, 4))
    assert contended_counts[0] < 0.6 * part_count and contended_counts[1] < 0.7 * release_count


def test_brief_waits_for_a_core_do_not_count_as_contention():
    hospital, statistic, works = HospitalModel(), create_statistic(0.003, 0.004), []
    hospital.slowdowns = dict.fromkeys(hospital.workers, 2.2)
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
    assert [part.worker for part in hospital.list_parts()] == hospital.workers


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
