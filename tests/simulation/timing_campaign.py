"""Measures how well answer times tell a dataset with one patient from one without her.

Usage: python -m tests.simulation.timing_campaign [--trial-count 1000]

The distinguisher is the likelihood-ratio test on every draw of the slot, with exact knowledge of
every scan's cost in both datasets. No observer does better, provided that the draws determine the
whole schedule. Each trial checks that, by replaying its draws on the other dataset.
"""

import argparse
import math
import random
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.owner.compute.plan_cache import MIN_SLOT_SECONDS
from riverbend.owner.compute.scheduler import Scheduler
from riverbend.owner.compute.slots import SLOT_STEP, compute_hazard
from tests.simulation.hospital_model import (
    OVERHEAD_SECONDS,
    HospitalModel,
    compute_scan_seconds,
    create_slot,
)


class Case(NamedTuple):
    """patient_seconds is the CPU time that the patient adds, as measured with the engine."""

    cost_class: str
    patient_seconds: float


CASES = {
    "linear, 4,096 rows": Case("linear", 0.00025),
    "mean over pairs, 1,500 rows": Case("enumerated_pairs", 0.013),
    "median over pairs, 1,500 rows": Case("sorted_pairs", 0.183),
    "mean over pairs, 4,096 rows": Case("enumerated_pairs", 0.134),
    "median over pairs, 4,096 rows": Case("sorted_pairs", 2.057),
}
# "plain" repeats a scan of 20 ms. The others choose parameters that set the scan's cost to a
# threshold: that of the draw, of the CPU limit, of the deadline or of the hedge.
STRATEGIES = ("plain", "tuned", "queued", "overrun", "deadline", "hedge", "queued hedge")
_ROUND_COUNT = 40
_MAX_SLOT_RATIO = 64
# Events are rounded to this, as the event loop's clock rounds them, so rounding errors order none.
_CLOCK_DIGITS = 7


class _RecordingScheduler(Scheduler):
    """Records each draw with its log-likelihood ratio, or repeats the draws of another trial."""

    def __init__(self, generator, replayed_draws):
        super().__init__(generator)
        self.draws, self.log_ratio = {}, 0.0
        self._replayed_draws = replayed_draws

    def _pad_job(self, job, attempt):
        attempt.base_time = round(attempt.base_time, _CLOCK_DIGITS)
        super()._pad_job(job, attempt)
        slot, counts = job.batch.slot, (len(job.works), job.batch.part_count)
        if not slot or not isinstance(job.outcome, tasks.Computed):
            return
        key = round(attempt.start_time, 4), attempt.worker, job.has_yielded
        if self._replayed_draws:
            # A job that yields discards its draw, or has not yet made one.
            keys = key, (*key[:2], not job.has_yielded)
            job.slot_seconds = self._replayed_draws.get(keys[0]) or self._replayed_draws[keys[1]]
            job.padded_seconds = slot.get_duration(*counts, job.slot_seconds)
            job.end_time = attempt.base_time + job.padded_seconds
        self.draws[key] = job.slot_seconds
        task, seconds = attempt.task, slot.seconds
        limit_seconds = min(task.max_cpu_seconds, task.timeout_seconds)
        while seconds <= job.slot_seconds:
            for has_patient, sign in ((True, 1), (False, -1)):
                cpu_seconds = min(compute_scan_seconds(task, has_patient), limit_seconds)
                hazard = compute_hazard(cpu_seconds, slot.get_duration(*counts, seconds))
                has_risen = seconds < job.slot_seconds
                self.log_ratio += sign * (math.log(-math.expm1(-hazard)) if has_risen else -hazard)
            seconds *= SLOT_STEP


def _run_round(hospital, case, strategy, slot, probe_slot):
    seconds = slot.get_duration(1, 1)
    copy_count, timeout_seconds = 1, 1e6
    cost_seconds = {"plain": 0.02, "overrun": 0.5 + 3 * seconds}.get(strategy, 0.8 * seconds)
    if strategy == "queued":
        copy_count, cost_seconds = 6, 0.7 * slot.seconds
    elif strategy.endswith("hedge"):
        copy_count = 1 if strategy == "hedge" else 3
        cost_seconds = seconds + hospital.scheduler._hedge_seconds - OVERHEAD_SECONDS
    elif strategy == "deadline":
        timeout_seconds = cost_seconds = 1.1 * seconds
    if strategy != "plain":
        cost_seconds -= case.patient_seconds / 2
    for _ in range(copy_count):
        hospital.submit_run(slot, cost_seconds, "rika", timeout_seconds, case.patient_seconds)
    for _ in range(3):
        hospital.run_for(0.437 * cost_seconds)
        hospital.submit_run(probe_slot, 0.001, "prober")
    hospital.run_for(100 + 100 * cost_seconds)


def _run_attack(case, strategy, seed, has_patient, replayed_draws=None):
    hospital = HospitalModel(
        seed, 1, has_patient, lambda generator: _RecordingScheduler(generator, replayed_draws)
    )
    slot, probe_slot = create_slot(MIN_SLOT_SECONDS[case.cost_class]), create_slot()
    hospital.submit_run(slot, 0.0)
    hospital.run_for(100)
    for _ in range(_ROUND_COUNT):
        if slot.seconds < _MAX_SLOT_RATIO * slot.min_seconds:
            _run_round(hospital, case, strategy, slot, probe_slot)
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
    sums = [
        sum(generator.choices(ratios, k=statistic_count))
        for ratios in log_ratios
        for _ in range(5000)
    ]
    # Given the ratio, the test is right with this probability.
    return sum(1 / (1 + math.exp(-abs(total))) for total in sums) / len(sums)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trial-count", type=int, default=1000)
    trial_count = parser.parse_args().trial_count
    print("Accuracy with 1, 10 and 40 statistics")
    print(f"{'':30}", *(f"{strategy:>14}" for strategy in STRATEGIES))
    for name, case in CASES.items():
        cells = []
        for strategy in STRATEGIES:
            log_ratios = list_log_ratios(case, strategy, trial_count)
            cells.append(" ".join(f"{compute_accuracy(log_ratios, n):4.0%}" for n in (1, 10, 40)))
        print(f"{name:30}", *cells, flush=True)


if __name__ == "__main__":
    main()
