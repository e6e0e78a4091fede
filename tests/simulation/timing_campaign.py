"""Measures how well answer times tell a dataset with one patient from one without her.

Usage: python -m tests.simulation.timing_campaign [--trial-count 200]

The distinguisher is the likelihood-ratio test on every padded time, with exact knowledge of
every scan's cost in both datasets. No observer does better, provided that the draws determine the
whole schedule. Each trial checks that, by replaying its draws on the other dataset.
"""

import argparse
import functools
import math
import multiprocessing
import random
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from riverbend.model.schema import load_schema
from riverbend.owner.compute import tasks
from riverbend.owner.compute.scheduler import _SLOWER_ATTEMPT_NOISE_FACTOR, Scheduler
from riverbend.owner.compute.slots import NOISE_SHIFT, Slot
from riverbend.query.compiler import compile_statistic
from riverbend.system.cores import count_cores
from tests.query.harness import make_statistic
from tests.simulation.hospital_model import (
    OVERHEAD_SECONDS,
    HospitalModel,
    compute_scan_seconds,
    create_slot,
)


class Case(NamedTuple):
    """patient_seconds is the CPU time that the patient adds, as measured with the engine."""

    source: str
    patient_seconds: float
    is_version_1: bool = False


_LINEAR = "(SELECT max(age) AS m FROM visits GROUP BY patient_id)"
_PAIRS = """(SELECT {}(abs(a.age - b.age)) AS m
    FROM visits a JOIN visits b USING (patient_id) GROUP BY patient_id)"""
# A larger patient than these is left out of a plan over pairs, and costs what a linear plan does.
COVERED_CASES = {
    "linear, 100,000 rows": Case(_LINEAR, 0.0005),
    "mean over pairs, 1,500 rows": Case(_PAIRS.format("avg"), 0.06),
    "median over pairs, 1,500 rows": Case(_PAIRS.format("median"), 0.276),
    "0.1's mean, 4,096 rows": Case(_PAIRS.format("avg"), 0.27, is_version_1=True),
    "0.1's median, 4,096 rows": Case(_PAIRS.format("median"), 2.057, is_version_1=True),
}
CASES = COVERED_CASES | {
    "mean over pairs, left out": Case(_PAIRS.format("avg"), 0.006),
    "linear, 4 times the cost": Case(_LINEAR, 0.002),
    "linear, 24 times the cost": Case(_LINEAR, 0.012),
}
# "plain" repeats a scan of 20 ms. The others choose parameters that set the scan's cost to a
# threshold: that of an overrun, of the CPU limit, of the deadline or of the hedge.
STRATEGIES = (
    *("plain", "tuned", "queued", "concurrent", "split"),
    *("overrun", "deadline", "hedge", "queued hedge"),
)
_ROUND_COUNT = 40
# An attack ends when it has made a scan this many times longer than the patient's cost.
_MAX_SLOT_RATIO = 20_000
# Events are rounded to this, as the event loop's clock rounds them, so rounding errors order none.
_CLOCK_DIGITS = 7


class _RecordingScheduler(Scheduler):
    """Records each draw with its log-likelihood ratio, or repeats the draws of another trial."""

    def __init__(self, generator, replayed_draws):
        super().__init__(generator)
        self.draws, self.log_ratio = {}, 0.0
        self._replayed_draws = replayed_draws

    def finish_attempt(self, attempt, outcome, now):
        super().finish_attempt(attempt, outcome, now)
        self._idle_times[attempt.worker] = round(self._idle_times[attempt.worker], _CLOCK_DIGITS)

    def _pad_job(self, job):
        super()._pad_job(job)
        job.end_time = round(job.end_time, _CLOCK_DIGITS)
        self._idle_times[job.first_finished.worker] = job.end_time

    def _draw_padded_seconds(self, attempt, cpu_seconds):
        batch, seconds = attempt.job.batch, super()._draw_padded_seconds(attempt, cpu_seconds)
        return self._record_draw(attempt, seconds, batch.job_seconds, batch.noise_scale)

    def _draw_slower_seconds(self, attempt, scan_seconds):
        job, seconds = attempt.job, super()._draw_slower_seconds(attempt, scan_seconds)
        noise_scale = _SLOWER_ATTEMPT_NOISE_FACTOR * job.batch.noise_scale
        min_seconds = min(job.padded_seconds, attempt.task.timeout_seconds)
        return self._record_draw(attempt, max(seconds, min_seconds), min_seconds, noise_scale)

    def _record_draw(self, attempt, seconds, min_seconds, noise_scale):
        task, key = attempt.task, (round(attempt.start_time, 4), attempt.worker)
        if self._replayed_draws:
            return self._replayed_draws[key]
        self.draws[key] = seconds
        limit_seconds = min(task.max_cpu_seconds, task.timeout_seconds)
        for has_patient, sign in ((True, 1), (False, -1)):
            cpu_seconds = min(compute_scan_seconds(task, has_patient), limit_seconds)
            self.log_ratio += sign * _compute_log_likelihood(
                cpu_seconds, seconds, min_seconds, noise_scale
            )
        return seconds


def _compute_log_likelihood(cpu_seconds, padded_seconds, min_seconds, noise_scale):
    """Return Gumbel's log density for an overrun, and otherwise its log probability of none."""
    if padded_seconds < cpu_seconds:
        return -math.inf
    log_hazard = math.log(NOISE_SHIFT) + (cpu_seconds - padded_seconds) / noise_scale
    return log_hazard * (padded_seconds > min_seconds) - math.exp(log_hazard)


@functools.cache
def _estimate_patient_seconds(case):
    statistic = make_statistic(f"SELECT count(*) FROM {case.source} WHERE m > 1")
    statistic = replace(statistic, version=UNSET) if case.is_version_1 else statistic
    return compile_statistic(statistic, load_schema("visits")).patient_seconds


def _run_round(hospital, case, strategy, slot, probe_slot):
    copy_count = {"queued": 6, "concurrent": 6, "queued hedge": 3}.get(strategy, 1)
    seconds, timeout_seconds = slot.get_scan_seconds(1) + slot.get_margin_seconds(1), 1e7
    cost_seconds = seconds - 2 * slot.get_noise_scale(1)
    if strategy == "overrun":
        cost_seconds = 0.5 + 3 * seconds
    elif strategy in ("concurrent", "split"):
        cost_seconds = seconds + 3 * slot.get_margin_seconds(1)
    elif strategy.endswith("hedge"):
        cost_seconds = seconds + hospital.scheduler._hedge_seconds - OVERHEAD_SECONDS
    elif strategy == "deadline":
        timeout_seconds = cost_seconds = 1.1 * seconds
    cost_seconds = 0.02 if strategy == "plain" else cost_seconds - case.patient_seconds / 2
    for _ in range(copy_count):
        hospital.submit_run(slot, cost_seconds, "rika", timeout_seconds, case.patient_seconds)
        if strategy == "concurrent":
            hospital.run_for(0.00013)
    for _ in range(3):
        hospital.run_for(0.437 * cost_seconds)
        hospital.submit_run(probe_slot, 0.001, "prober")
    hospital.run_for(100 + 100 * cost_seconds)


def _run_attack(case, strategy, seed, has_patient, replayed_draws=None):
    worker_count = 8 if strategy in ("concurrent", "split") else 1
    create_scheduler = functools.partial(_RecordingScheduler, replayed_draws=replayed_draws)
    hospital = HospitalModel(seed, worker_count, has_patient, create_scheduler)
    slot, probe_slot = Slot(_estimate_patient_seconds(case), tasks.MAX_BATCH_COUNT), create_slot()
    hospital.submit_run(slot, 0.0, timeout_seconds=1000)
    hospital.run_for(1000)
    for _ in range(_ROUND_COUNT):
        if slot.seconds < _MAX_SLOT_RATIO * slot.patient_seconds:
            _run_round(hospital, case, strategy, slot, probe_slot)
    # A scan that is still running would have a draw on only one of the datasets.
    hospital.run_for(1e5)
    return hospital


def _check_equal_schedules(first, second):
    def list_events(hospital):
        starts = [(item.start_time, item.worker, len(item.task.runs)) for item in hospital.attempts]
        return starts + [(time, type(outcome)) for time, outcome in hospital.releases.values()]

    for event, other in zip(list_events(first), list_events(second), strict=True):
        is_equal = event[1:] == other[1:] and abs(event[0] - other[0]) < 1e-5
        assert is_equal, f"equal draws gave the different events {event} and {other}"


def list_log_ratios(case, strategy, trial_count):
    """Return each trial's log-likelihood ratio, in favour of the dataset that it ran on."""
    log_ratios = {True: [], False: []}
    for seed in range(trial_count):
        has_patient = bool(seed % 2)
        hospital = _run_attack(case, strategy, seed, has_patient)
        log_ratio = hospital.scheduler.log_ratio
        # An infinite ratio means that the draws are impossible on the other dataset.
        if math.isfinite(log_ratio):
            draws = hospital.scheduler.draws
            _check_equal_schedules(
                hospital, _run_attack(case, strategy, seed, not has_patient, draws)
            )
        log_ratios[has_patient].append(log_ratio if has_patient else -log_ratio)
    return list(log_ratios.values())


def compute_accuracy(log_ratios, statistic_count=1):
    """Return how often the test is right when it sees statistic_count independent slots."""
    generator = random.Random(0)
    # A ratio r favours the true dataset with probability 1 / (1 + exp(-r)). Drawing its sign anew
    # removes the sampling error of the mean, which statistic_count would multiply.
    values = [sign * ratio for ratios in log_ratios for ratio in ratios for sign in (1, -1)]
    weights = [1 + math.tanh(value / 2) for value in values]
    draws = generator.choices(values, weights, k=10_000 * statistic_count)
    sums = [sum(draws[index::10_000]) for index in range(10_000)]
    # Given the ratio, the test is right with this probability.
    return sum(1 / (1 + math.exp(-abs(total))) for total in sums) / len(sums)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trial-count", type=int, default=200)
    trial_count = parser.parse_args().trial_count
    print("Accuracy with 1, 10 and 40 statistics")
    print(f"{'':30}", *(f"{strategy:>14}" for strategy in STRATEGIES))
    with multiprocessing.Pool(count_cores()) as pool:
        for name, case in CASES.items():
            results = pool.starmap(
                list_log_ratios, [(case, item, trial_count) for item in STRATEGIES], 1
            )
            cells = [
                " ".join(f"{compute_accuracy(item, n):4.0%}" for n in (1, 10, 40))
                for item in results
            ]
            print(f"{name:30}", *cells, flush=True)


if __name__ == "__main__":
    main()
