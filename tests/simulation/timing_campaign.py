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

from riverbend.system.cores import count_cores
from tests.simulation.timing_target import Target


class Case(NamedTuple):
    """patient_seconds is the CPU time that the patient adds, as measured with the engine."""

    # The bound p that the scheduler is given.
    bound_seconds: float
    patient_seconds: float
    # The elapsed time per CPU second on every worker, and then on the first replica's alone.
    slowdown: float = 1
    replica_slowdown: float = 1
    # The usual deposits leave rounds padded. Otherwise 20 runs may spend the balance, so that most
    # rounds are unpadded.
    is_padded: bool = False
    # As a control, she changes the time of every segment.
    is_in_every_part: bool = False

    def map_slowdowns(self, workers):
        return {
            w: self.slowdown * (self.replica_slowdown if w.replica == "a" else 1) for w in workers
        }


# The p of a group by patient, and of a mean and a median over pairs, in release 0.5.
_LINEAR, _MEAN, _MEDIAN = 0.000232420125, 0.06034970283508301, 0.27586519718170166
# A larger patient than these is left out of a plan over pairs, and costs what a linear plan does.
COVERED_CASES = {
    "linear, the largest patient": Case(_LINEAR, 0.00015),
    "mean over pairs, 1,500 rows": Case(_MEAN, 0.06),
    "median over pairs, 1,500 rows": Case(_MEDIAN, 0.276),
}
LIGHT_CASE = Case(5e-6, 5e-6)
PADDED_CASE = Case(2e-4, 2e-4, is_padded=True)
WIDE_CASE = Case(3e-3, 3e-3)
CASES = COVERED_CASES | {
    "linear, p of 5 µs": LIGHT_CASE,
    "linear, p of 200 µs, padded": PADDED_CASE,
    "linear, p of 3 ms": WIDE_CASE,
    "linear, p of 3 ms, padded": WIDE_CASE._replace(is_padded=True),
    "mean over pairs, left out": Case(_MEAN, 0.006),
    "linear, cores 2 times slower": Case(_LINEAR, 0.00015, slowdown=2),
    "linear, a replica 2 times slower": Case(_LINEAR, 0.00015, replica_slowdown=2),
    "linear, cores 4 times slower": Case(_LINEAR, 0.00015, slowdown=4),
    "linear, 2.6 times p": Case(_LINEAR, 0.0006),
    "linear, 16 times p": Case(_LINEAR, 0.0036),
}
# "plain" repeats a scan of 20 ms. The others choose parameters that set the scan's cost to a
# threshold: that of an overrun, of the CPU limit, of the deadline or of the hedge. "rotated" fills
# rounds with runs whose parts are whole segments, so that every worker reads the patient's.
STRATEGIES = (
    *("plain", "tuned", "queued", "concurrent", "split", "rotated"),
    *("overrun", "deadline", "hedge", "queued hedge"),
)
_STEP_COUNT = 40
# A scan of this length is split over four workers.
_SPLIT_SECONDS = 0.03


def _run_step(target, case, strategy, statistic, probe_statistic):
    hospital, timeout_seconds = target.hospital, 1e7
    copy_count = {"queued": 6, "concurrent": 6, "rotated": 12, "queued hedge": 3}.get(strategy, 1)
    # Researchers collude, so that no researcher's share of a pool limits the attack.
    researcher = f"researcher-{len(hospital.releases)}"
    thresholds = target.get_thresholds(statistic, researcher, copy_count)
    cost_seconds = thresholds.overrun_seconds - 2 * thresholds.noise_scale
    if strategy == "overrun":
        cost_seconds = thresholds.cpu_limit_seconds
    elif strategy in ("concurrent", "split"):
        cost_seconds = thresholds.overrun_seconds + 3 * thresholds.margin_seconds
    elif strategy == "rotated":
        cost_seconds = max(cost_seconds, _SPLIT_SECONDS)
    elif strategy.endswith("hedge"):
        cost_seconds = thresholds.hedge_seconds
    elif strategy == "deadline":
        cost_seconds = 1.1 * thresholds.overrun_seconds
        timeout_seconds = cost_seconds * thresholds.elapsed_share
    elif strategy == "queued":
        # Each of three replicas takes two runs.
        cost_seconds /= 2
    cost_seconds = max(cost_seconds, case.patient_seconds)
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


def run_attack(case, strategy, seed, has_patient, spent_evidence, year_share, replayed_draws=None):
    """Return the Target after one statistic has attacked it for year_share of a year."""
    worker_count = {"concurrent": 8, "split": 8, "rotated": 4}.get(strategy, 1)
    target = Target(case, seed, worker_count, has_patient, spent_evidence, replayed_draws)
    segment_count = worker_count * (strategy == "rotated")
    statistic = target.create_statistic(case.bound_seconds, segment_count)
    probe_statistic = target.create_probe_statistic()
    target.hospital.submit_run(statistic, 0.0, timeout_seconds=1000)
    target.hospital.run_for(1000)
    for _ in range(_STEP_COUNT):
        if target.start_step(statistic, year_share / _STEP_COUNT):
            _run_step(target, case, strategy, statistic, probe_statistic)
    # A scan that is still running would have a draw on only one of the datasets.
    target.hospital.run_for(1e5)
    return target


def _check_equal_schedules(first, second):
    def list_events(target):
        releases = target.hospital.releases.values()
        return target.list_starts() + [(time, type(outcome)) for time, outcome in releases]

    for event, other in zip(list_events(first), list_events(second), strict=True):
        is_equal = event[1:] == other[1:] and abs(event[0] - other[0]) < 1e-5
        assert is_equal, f"equal draws gave the different events {event} and {other}"


def run_series(case, strategy, seeds, has_patient):
    """Return the Target of each statistic of a series that lasts one year."""
    targets, spent_evidence = [], {}
    for seed in seeds:
        attack = functools.partial(run_attack, case, strategy, seed)
        targets.append(target := attack(has_patient, spent_evidence, 1 / len(seeds)))
        # An infinite ratio means that the draws are impossible on the other dataset.
        if math.isfinite(target.log_ratio):
            replay = attack(not has_patient, spent_evidence, 1 / len(seeds), target.draws)
            _check_equal_schedules(target, replay)
        spent_evidence = spent_evidence | target.get_spent_evidence()
    return targets


def list_log_ratios(case, strategy, trial_count, statistic_count=1):
    """Return the log-likelihood ratios of trial_count series of statistic_count statistics."""
    starts = range(0, trial_count * statistic_count, statistic_count)
    series = (
        run_series(case, strategy, range(start, start + statistic_count), bool(index % 2))
        for index, start in enumerate(starts)
    )
    return [[target.log_ratio for target in targets] for targets in series]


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
    singles = list_log_ratios(case, strategy, trial_count)
    samples = singles, [item[:10] for item in series], series
    return " ".join(f"{compute_accuracy(item):4.0%}" for item in samples)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--trial-count", type=int, default=200)
    parser.add_argument("--process-count", type=int, default=count_cores())
    options = parser.parse_args()
    print("Accuracy with 1, 10 and 40 statistics")
    print(f"{'':32}", *(f"{strategy:>14}" for strategy in STRATEGIES))
    with multiprocessing.Pool(options.process_count) as pool:
        for name in options.case:
            arguments = [(CASES[name], s, options.trial_count) for s in STRATEGIES]
            print(f"{name:32}", *pool.starmap(_measure_accuracies, arguments, 1), flush=True)


if __name__ == "__main__":
    main()
