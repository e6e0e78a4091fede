"""Answer times on neighbouring datasets. timing_campaign measures with more trials."""

import itertools
import math
import statistics

import pytest

from riverbend.owner.compute.jobs import Attempt
from riverbend.owner.compute.scheduler import Scheduler
from tests.simulation.hospital_model import HospitalModel, create_statistic
from tests.simulation.injection import Injection, inject_bug, replace_result
from tests.simulation.timing_campaign import (
    CASES,
    COVERED_CASES,
    STRATEGIES,
    compute_accuracy,
    list_log_ratios,
)
from tests.simulation.timing_targets import TARGETS

ADD_REPLY = "self._padder.add_reply(attempt, outcome, now)"


def add_scan_time(finish_attempt, scheduler, attempt, outcome, now):
    finish_attempt(scheduler, attempt, outcome, now + outcome.wall_seconds)


def free_worker(finish_attempt, scheduler, attempt, outcome, now):
    finish_attempt(scheduler, attempt, outcome, now)
    scheduler.schedule.idle_times[attempt.worker] = scheduler.schedule.wake_time = now


def free_worker_without_wakeup(finish_attempt, scheduler, attempt, outcome, now):
    finish_attempt(scheduler, attempt, outcome, now)
    scheduler.schedule.idle_times[attempt.worker] = now


def cancel_hedge(finish_attempt, scheduler, attempt, outcome, now):
    finish_attempt(scheduler, attempt, outcome, now)
    attempt.job.hedge_time = math.inf


# Each makes one decision read a scan's measured time.
LEAKS = {
    "the scan's time is not subtracted": (
        "tuned",
        Injection(Scheduler, "finish_attempt", add_scan_time),
    ),
    "a worker is free at its reply": (
        "queued",
        Injection(Scheduler, "finish_attempt", free_worker),
    ),
    "a reply prevents the hedge": ("hedge", Injection(Scheduler, "finish_attempt", cancel_hedge)),
    "only an interrupted scan is repeated": (
        "overrun",
        replace_result(Attempt, "may_be_interrupted", False),
    ),
}


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("case", COVERED_CASES)
def test_best_distinguisher_stays_within_the_documented_bound(case, strategy):
    assert compute_accuracy(list_log_ratios(COVERED_CASES[case], strategy, trial_count=40)) < 0.61


@pytest.mark.parametrize("strategy", ["queued", "deadline", "queued hedge"])
def test_waits_for_a_core_reach_the_scheduler_only_noised(strategy):
    case = COVERED_CASES["linear, the largest patient"]._replace(patient_seconds=3e-5, slowdown=5)
    assert compute_accuracy(list_log_ratios(case, strategy, trial_count=20)) < 0.61


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_contended_cores_keep_the_documented_bound(strategy):
    case = COVERED_CASES["linear, the largest patient"]._replace(outside_wait_seconds=0.05)
    assert compute_accuracy(list_log_ratios(case, strategy, trial_count=10)) < 0.61


@pytest.mark.parametrize("design", TARGETS)
def test_attacks_find_a_patient_who_adds_far_more_than_her_bound(design):
    log_ratios = list_log_ratios(CASES["linear, 16 times p"], "tuned", 20, design=design)
    assert compute_accuracy(log_ratios) > 0.72


@pytest.mark.parametrize("leak", LEAKS)
def test_replay_exposes_a_deliberate_leak(leak):
    strategy, injection = LEAKS[leak]
    with inject_bug(injection), pytest.raises((AssertionError, ValueError, KeyError)):
        for case in COVERED_CASES:
            list_log_ratios(COVERED_CASES[case], strategy, trial_count=10)


def measure_probe_start(scan_seconds):
    """Return when the only worker starts its second job, if a run arrives during the first."""
    hospital = HospitalModel()
    for worker in hospital.workers[1:]:
        del hospital.schedule.workers[worker]
    hospital.submit_run(create_statistic(seconds=0.1), scan_seconds)
    hospital.run_for(0.02)
    hospital.submit_run(create_statistic(seconds=0.1), 0.001)
    hospital.run_for(2)
    return hospital.attempts[1].start_time


def test_an_arrival_does_not_show_whether_a_padded_scan_has_ended():
    assert measure_probe_start(0.01) == pytest.approx(measure_probe_start(0.06))
    with inject_bug(Injection(Scheduler, "finish_attempt", free_worker_without_wakeup)):
        assert measure_probe_start(0.01) == pytest.approx(0.02) != measure_probe_start(0.06)


def measure_idle_time(seed, has_patient, worker_index):
    """Return when the slower worker of a hedged job takes the first of many queued probes."""
    hospital = HospitalModel(seed, has_patient=has_patient)
    slow_worker = hospital.workers[worker_index]
    del hospital.schedule.workers[hospital.workers[2]]
    hospital.extra_seconds[slow_worker] = 0.3
    statistic = create_statistic(seconds=0.02)
    hospital.submit_run(statistic, 0.1, patient_seconds=statistic.patient_seconds)
    hospital.run_for(0.09)
    assert len(hospital.attempts) == 2
    for _ in range(20):
        hospital.submit_run(create_statistic(seconds=0.1), 0.001)
    hospital.run_for(2)
    return next(item.start_time for item in hospital.attempts[2:] if item.worker == slow_worker)


@pytest.mark.parametrize("worker_index", [0, 1], ids=["first attempt", "hedge"])
def test_slower_attempt_frees_its_worker_at_a_noised_time(worker_index):
    without_patient, with_patient = (
        [measure_idle_time(seed, has_patient, worker_index) for seed in range(100)]
        for has_patient in (False, True)
    )
    pairs = itertools.product(without_patient, with_patient)
    assert statistics.mean(first < second for first, second in pairs) < 0.53


@pytest.mark.parametrize("excess_seconds", [-1e-9, 1e-9], ids=["finished", "interrupted"])
@pytest.mark.parametrize("timeout_seconds", [0.05, math.inf], ids=["deadline", "CPU limit"])
def test_lookup_tables_are_rebuilt_whether_or_not_a_late_scan_was_interrupted(
    timeout_seconds, excess_seconds
):
    hospital, statistic = HospitalModel(), create_statistic(seconds=0.008)
    hospital.submit_run(statistic, 0.001)
    hospital.run_for(1)
    limit_seconds = min(hospital.attempts[0].task.max_cpu_seconds, timeout_seconds)
    hospital.submit_run(statistic, limit_seconds + excess_seconds, timeout_seconds=timeout_seconds)
    hospital.run_for(10)
    hospital.submit_run(statistic, 0.001)
    hospital.run_for(10)
    assert hospital.attempts[1].task.plan_generation == 0
    assert hospital.attempts[-1].task.plan_generation == 1
