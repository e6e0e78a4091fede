"""Measures how well answer times tell a dataset with one patient from one without her.

Usage: python -m tests.simulation.timing_campaign [--trial-count 200]

The distinguisher is the likelihood-ratio test on every padded time, with exact knowledge of
every scan's cost in both datasets. No observer does better, provided that the draws determine the
whole schedule. Each trial checks that, by replaying its draws on the other dataset. The statistics
of a series attack one dataset in turn, so each finds its evidence accounts as the last left them.
"""

import argparse
import functools
import math
import multiprocessing
import operator
import random
from typing import NamedTuple

from riverbend.model.schema import load_schema
from riverbend.owner.compute.padding.noise import NOISE_SHIFT
from riverbend.owner.compute.padding.padder import Padder
from riverbend.query.compiler import compile_statistic
from riverbend.system.cores import count_cores
from tests.query.harness import make_statistic
from tests.simulation.hospital_model import (
    OVERHEAD_SECONDS,
    HospitalModel,
    compute_scan_seconds,
    create_statistic,
    create_unmeasured_statistic,
)


class Case(NamedTuple):
    """patient_seconds is the CPU time that the patient adds, as measured with the engine."""

    source: str
    patient_seconds: float
    # The elapsed time per CPU second on every worker, and then on the first replica's alone.
    slowdown: float = 1
    replica_slowdown: float = 1
    # As in HospitalModel. With such waits, the scheduler treats the cores as contended.
    outside_wait_seconds: float = 0.0


_LINEAR = "(SELECT max(age) AS m FROM visits GROUP BY patient_id)"
_PAIRS = """(SELECT {}(abs(a.age - b.age)) AS m
    FROM visits a JOIN visits b USING (patient_id) GROUP BY patient_id)"""
# A larger patient than these is left out of a plan over pairs, and costs what a linear plan does.
COVERED_CASES = {
    "linear, the largest patient": Case(_LINEAR, 0.00015),
    "mean over pairs, 1,500 rows": Case(_PAIRS.format("avg"), 0.06),
    "median over pairs, 1,500 rows": Case(_PAIRS.format("median"), 0.276),
}
CASES = COVERED_CASES | {
    "mean over pairs, left out": Case(_PAIRS.format("avg"), 0.006),
    "linear, cores 2 times slower": Case(_LINEAR, 0.00015, slowdown=2),
    "linear, a replica 2 times slower": Case(_LINEAR, 0.00015, replica_slowdown=2),
    "linear, contended cores": Case(_LINEAR, 0.00015, slowdown=4, outside_wait_seconds=0.05),
    "linear, 2.6 times p": Case(_LINEAR, 0.0006),
    "linear, 16 times p": Case(_LINEAR, 0.0036),
}
# "plain" repeats a scan of 20 ms. The others choose parameters that set the scan's cost to a
# threshold: that of an overrun, of the CPU limit, of the deadline or of the hedge.
STRATEGIES = (
    *("plain", "tuned", "queued", "concurrent", "split"),
    *("overrun", "deadline", "hedge", "queued hedge"),
)
_ROUND_COUNT = 40
# An attack ends when it has made a scan this many times longer than the patient's cost.
_MAX_SCAN_RATIO = 20_000
# Events are rounded to this, as the event loop's clock rounds them, so rounding errors order none.
_CLOCK_DIGITS = 7


class _RecordingPadder(Padder):
    """Records each draw with its log-likelihood ratio, or repeats the draws of another trial."""

    def __init__(self, generator, replayed_draws):
        super().__init__(generator)
        self.draws, self.log_ratio, self.slowdowns = {}, 0.0, {}
        self._replayed_draws = replayed_draws

    def _pad_attempt(self, attempt):
        super()._pad_attempt(attempt)
        self._end_times[attempt] = round(self._end_times[attempt], _CLOCK_DIGITS)

    def _add_noise(self, attempt, wall_seconds, noise):
        task, key = attempt.task, (round(attempt.start_time, 4), attempt.worker)
        if self._replayed_draws:
            return self._replayed_draws[key]
        min_seconds = attempt.job.batch.padding.padded_duration
        seconds = max(super()._add_noise(attempt, wall_seconds, noise), min_seconds)
        self.draws[key] = seconds
        for has_patient, sign in ((True, 1), (False, -1)):
            cpu_seconds = min(compute_scan_seconds(task, has_patient), task.max_cpu_seconds)
            wall_seconds = min(cpu_seconds * self.slowdowns[attempt.worker], task.timeout_seconds)
            self.log_ratio += sign * _compute_log_likelihood(wall_seconds, seconds, noise)
        return seconds

    def _add_cpu_noise(self, attempt, cpu_seconds, noise_scale):
        task, key = attempt.task, (round(attempt.start_time, 4), attempt.worker, "CPU")
        if self._replayed_draws:
            return self._replayed_draws[key]
        seconds = self.draws[key] = super()._add_cpu_noise(attempt, cpu_seconds, noise_scale)
        max_seconds = min(
            task.max_cpu_seconds, task.timeout_seconds / self.slowdowns[attempt.worker]
        )
        for has_patient, sign in ((True, 1), (False, -1)):
            cpu_seconds = min(compute_scan_seconds(task, has_patient), max_seconds)
            log_hazard = math.log(NOISE_SHIFT) + (cpu_seconds - seconds) / noise_scale
            self.log_ratio += sign * (log_hazard - math.exp(log_hazard))
        return seconds


def _compute_log_likelihood(wall_seconds, padded_seconds, noise):
    """Return Gumbel's log density for an overrun, and otherwise its log probability of none."""
    if padded_seconds < wall_seconds:
        return -math.inf
    log_hazard = math.log(NOISE_SHIFT) + noise.convert_to_scales(wall_seconds)
    log_hazard -= noise.convert_to_scales(padded_seconds)
    return log_hazard * (padded_seconds > noise.padded_duration) - math.exp(log_hazard)


@functools.cache
def _estimate_patient_seconds(case):
    statistic = make_statistic(f"SELECT count(*) FROM {case.source} WHERE m > 1")
    return compile_statistic(statistic, load_schema("visits")).patient_seconds


def _run_round(hospital, case, strategy, statistic, probe_statistic):
    copy_count = {"queued": 6, "concurrent": 6, "queued hedge": 3}.get(strategy, 1)
    seconds, timeout_seconds = statistic.get_padded_duration(1, 1), 1e7
    # Researchers collude, so that no researcher's share of a pool limits the attack.
    researcher = f"researcher-{len(hospital.releases)}"
    level = statistic.get_level(researcher, is_idle=copy_count == 1)
    seconds += level.margin_ratio * statistic.patient_seconds - statistic.get_margin_seconds(1)
    cost_seconds = seconds - 2 * level.scale_ratio * statistic.patient_seconds
    if strategy == "overrun":
        cost_seconds = 0.5 + 3 * seconds
    elif strategy in ("concurrent", "split"):
        cost_seconds = seconds + 3 * statistic.get_margin_seconds(1)
    elif strategy.endswith("hedge"):
        cost_seconds = seconds + hospital.scheduler._retries.hedge_seconds - OVERHEAD_SECONDS
    elif strategy == "deadline":
        timeout_seconds = cost_seconds = 1.1 * seconds
    cost_seconds /= case.slowdown * case.replica_slowdown
    cost_seconds = 0.02 if strategy == "plain" else cost_seconds - case.patient_seconds / 2
    for _ in range(copy_count):
        hospital.submit_run(
            statistic, cost_seconds, researcher, timeout_seconds, case.patient_seconds
        )
        if strategy == "concurrent":
            hospital.run_for(0.00013)
    for _ in range(3):
        hospital.run_for(0.437 * cost_seconds)
        hospital.submit_run(probe_statistic, 0.001, "prober")
    hospital.run_for(100 + 100 * cost_seconds)


def _run_attack(case, strategy, seed, has_patient, spent_evidence, replayed_draws=None):
    worker_count = 8 if strategy in ("concurrent", "split") else 1
    create_padder = functools.partial(_RecordingPadder, replayed_draws=replayed_draws)
    hospital = HospitalModel(seed, worker_count, has_patient, create_padder)
    hospital.evidence.read_evidence = lambda name: spent_evidence.get(name, 0.0)
    hospital.outside_wait_seconds = case.outside_wait_seconds
    hospital.slowdowns = hospital.padder.slowdowns = {
        worker: case.slowdown * (case.replica_slowdown if worker.replica == "a" else 1)
        for worker in hospital.workers
    }
    statistic, probe_statistic = (
        create_unmeasured_statistic(_estimate_patient_seconds(case)),
        create_statistic(),
    )
    hospital.submit_run(statistic, 0.0, timeout_seconds=1000)
    hospital.run_for(1000)
    for _ in range(_ROUND_COUNT):
        if statistic.scan_seconds < _MAX_SCAN_RATIO * statistic.patient_seconds:
            _run_round(hospital, case, strategy, statistic, probe_statistic)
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


def _run_series(case, strategy, seeds, has_patient):
    """Return the log-likelihood ratio of the patient's presence from each statistic of a series."""
    log_ratios, spent_evidence = [], {}
    for seed in seeds:
        hospital = _run_attack(case, strategy, seed, has_patient, spent_evidence)
        log_ratios.append(hospital.padder.log_ratio)
        # An infinite ratio means that the draws are impossible on the other dataset.
        if math.isfinite(log_ratios[-1]):
            arguments = seed, not has_patient, spent_evidence, hospital.padder.draws
            _check_equal_schedules(hospital, _run_attack(case, strategy, *arguments))
        for name, account in hospital.evidence.accounts.items():
            spent_evidence[name] = account.spent_evidence * name.endswith("/")
    return log_ratios


def list_log_ratios(case, strategy, trial_count, statistic_count=1):
    """Return the log-likelihood ratios of trial_count series of statistic_count statistics."""
    starts = range(0, trial_count * statistic_count, statistic_count)
    return [
        _run_series(case, strategy, range(start, start + statistic_count), bool(index % 2))
        for index, start in enumerate(starts)
    ]


def compute_accuracy(log_ratios):
    """Return how often the test is right when it sees all statistics of one series."""
    generator, totals = random.Random(0), [0.0] * 10_000
    for ratios in zip(*log_ratios, strict=True):
        # A ratio r favours the true dataset with probability 1 / (1 + exp(-r)). Drawing its sign
        # anew removes the sampling error of the mean, which the statistics would add up.
        values = [sign * ratio for ratio in ratios for sign in (1, -1)]
        weights = [1 + math.tanh(value / 2) for value in values]
        totals = list(map(operator.add, totals, generator.choices(values, weights, k=len(totals))))
    # Given the ratio, the test is right with this probability.
    return sum(1 / (1 + math.exp(-abs(total))) for total in totals) / len(totals)


def _measure_accuracies(case, strategy, trial_count):
    series = list_log_ratios(case, strategy, max(trial_count // 10, 2), 40)
    samples = list_log_ratios(case, strategy, trial_count), [item[:10] for item in series], series
    return " ".join(f"{compute_accuracy(item):4.0%}" for item in samples)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trial-count", type=int, default=200)
    trial_count = parser.parse_args().trial_count
    print("Accuracy with 1, 10 and 40 statistics")
    print(f"{'':32}", *(f"{strategy:>14}" for strategy in STRATEGIES))
    with multiprocessing.Pool(count_cores()) as pool:
        for name, case in CASES.items():
            arguments = [(case, strategy, trial_count) for strategy in STRATEGIES]
            print(f"{name:32}", *pool.starmap(_measure_accuracies, arguments, 1), flush=True)


if __name__ == "__main__":
    main()
