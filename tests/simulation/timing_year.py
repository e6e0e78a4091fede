"""Simulates a year of one hospital's waits under each design of answer time.

Usage: python -m tests.simulation.timing_year [--design ...] [--patient-microseconds ...]

A wait runs from a run's arrival at the hospital to its candidate. Each day has one burst over 40
standing statistics, and lone runs, of which 6% are of new statistics. The costs are lognormal, as
fitted to benchmarks/evaluation, and halved for compiled scans.
"""

import argparse
import functools
import itertools
import math
import multiprocessing
import random
import statistics
from typing import NamedTuple

from tests.simulation.hospital_model import HospitalModel, create_unmeasured_statistic
from tests.simulation.round_model import RoundHospital


class Size(NamedTuple):
    row_count: float
    # Of each of three nodes.
    worker_count: int
    daily_run_count: int
    burst_run_count: int


SIZES = {
    "large": Size(114e6, 8, 3400, 340),
    "medium": Size(55e6, 3, 1500, 150),
    "small": Size(10e6, 1, 1000, 100),
}
# jobs     the default scheduler
# rounds   scan_rounds
# prepaid  rounds that are never padded, and so spend their deposits on noise
# workers  rounds of one worker each, which leaves scans that share a cache uncovered
DESIGNS = ("jobs", "rounds", "prepaid", "workers")
_MEDIAN_SECONDS_PER_ROW, _STATISTIC_SIGMA, _RUN_SIGMA = 0.023 / 55e6 / 2, 1.15, 0.22
_BATCH_EXPONENT, _SEGMENT_ROW_COUNT, _NEW_STATISTIC_SHARE = 0.83, 8e6, 0.06
_STALL_PROBABILITY, _MEAN_STALL_SECONDS = 0.01, 0.01


class Day(NamedTuple):
    mean_lone_seconds: float
    p99_lone_seconds: float
    p99_burst_seconds: float


def compute_batch_seconds(task, _):
    seconds = sum(run.shared_seconds for run in task.runs) / task.part_count
    return seconds * len(task.runs) ** (_BATCH_EXPONENT - 1) * (not task.exact_parts)


def _quote_deposit(quote_stake, run_count, patient_seconds, *_):
    return quote_stake(run_count, patient_seconds, 0.0, False)


def get_p99(waits):
    return sorted(waits)[math.ceil(0.99 * len(waits)) - 1]


class YearSimulation:
    def __init__(self, design, size, patient_seconds, seed=0, slowdown=1.0):
        """slowdown is the mean factor by which waits for a core lengthen the scans of a burst."""
        self._design, self._size, self._patient_seconds = design, size, patient_seconds
        self._generator, self._slowdown = random.Random(seed), slowdown
        self._seed = seed
        self._stall_generator, self._is_in_burst = random.Random(seed + 1), False
        create_hospital = HospitalModel if design == "jobs" else RoundHospital
        self.hospital = create_hospital(seed, size.worker_count)
        if design == "workers":
            names = list(map(str, range(3 * size.worker_count)))
            self.hospital = RoundHospital(seed, replica_names=names)
        if design == "prepaid":
            for account in self.hospital.accounts.values():
                account.quote_stake = functools.partial(_quote_deposit, account.quote_stake)
        self.hospital.compute_scan_seconds = compute_batch_seconds
        self.hospital.draw_slowdown = self._draw_slowdown
        self.hospital.draw_stall_seconds = self._draw_stall_seconds
        self._standing = [self._create_statistic() for _ in range(40)]

    def _draw_slowdown(self):
        if self._slowdown == 1 or not self._is_in_burst:
            return 1
        return 1 + self._stall_generator.expovariate(1 / (self._slowdown - 1))

    def _draw_stall_seconds(self):
        is_stalled = self._stall_generator.random() < _STALL_PROBABILITY
        return self._stall_generator.expovariate(1 / _MEAN_STALL_SECONDS) if is_stalled else 0.0

    def _create_statistic(self):
        """Return a statistic and the median CPU time of its runs."""
        hospital, row_count = self.hospital, self._size.row_count
        seconds = _MEDIAN_SECONDS_PER_ROW * row_count
        seconds *= self._generator.lognormvariate(0, _STATISTIC_SIGMA)
        if self._design == "jobs":
            return create_unmeasured_statistic(self._patient_seconds), seconds
        segment_count = math.ceil(row_count / _SEGMENT_ROW_COUNT)
        statistic = hospital.create_statistic(self._patient_seconds, segment_count)
        return statistic, seconds

    def _draw_statistics(self, count):
        """Popularity follows Zipf's law, in a new order for each call."""
        order = self._generator.sample(self._standing, len(self._standing))
        return self._generator.choices(order, [1 / (n + 1) for n in range(len(order))], k=count)

    def _submit_run(self, statistic, seconds):
        seconds *= self._generator.lognormvariate(0, _RUN_SIGMA)
        return self.hospital.submit_run(statistic, seconds, f"r{self._generator.randrange(50)}")

    def run_burst(self, window_seconds=1.0):
        """Return the waits of one burst."""
        count, works, self._is_in_burst = self._size.burst_run_count, [], True
        self.hospital.outside_wait_seconds = 0.004 * (self._slowdown - 1)
        for item in self._draw_statistics(count):
            works.append(self._submit_run(*item))
            if window_seconds:
                self.hospital.run_for(self._generator.expovariate(count / window_seconds))
        self.hospital.run_for(60)
        self._is_in_burst, self.hospital.outside_wait_seconds = False, 0.0
        return list(map(self.hospital.get_wait, works))

    def run_lone_runs(self, count):
        """Return the waits of count runs, each at an idle hospital."""
        waits = []
        for item in self._draw_statistics(count):
            is_new = self._generator.random() < _NEW_STATISTIC_SHARE
            work = self._submit_run(*(self._create_statistic() if is_new else item))
            self.hospital.run_for(60)
            waits.append(self.hospital.get_wait(work))
        return waits

    def run_day(self, day_count):
        self.hospital.day_count = day_count
        # Any 30 days have the same bursts, so that two months can be compared.
        self._generator.seed(f"{self._seed}/{day_count % 30}")
        burst_waits = self.run_burst()
        self._generator.seed(f"{self._seed}/{day_count}/lone")
        waits = self.run_lone_runs(self._size.daily_run_count - self._size.burst_run_count)
        for name in ("attempts", "rounds", "side_attempts", "releases", "stored_estimates"):
            getattr(self.hospital, name, []).clear()
        return Day(
            statistics.fmean(min(w, 30) for w in waits), get_p99(waits), get_p99(burst_waits)
        )


def _describe_days(days):
    values = (statistics.median(column) for column in zip(*days, strict=True))
    return "; ".join(f"{value * 1000:,.0f}" for value in values)


def _simulate_year(design, size_name, microseconds, arguments):
    simulation = YearSimulation(
        design, SIZES[size_name], microseconds / 1e6, arguments.seed, arguments.slowdown
    )
    days = [simulation.run_day(day) for day in range(arguments.day_count)]
    periods = days[:1], days[:30], days[-30:]
    cells = [size_name, f"{microseconds:g}", design, *map(_describe_days, periods)]
    if design != "jobs":
        accounts = simulation.hospital.accounts.values()
        cells.append(f"{sum(account.spent_evidence for account in accounts):.2f}")
        cells.append(f"{sum(map(len, simulation.hospital.stored_evidence.values())):,}")
    print("|", " | ".join(cells), "|", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--design", nargs="+", choices=DESIGNS, default=DESIGNS[:2])
    parser.add_argument("--size", nargs="+", choices=SIZES, default=["medium"])
    parser.add_argument("--patient-microseconds", nargs="+", type=float, default=[5, 20, 45, 378])
    parser.add_argument("--day-count", type=int, default=365)
    parser.add_argument("--slowdown", type=float, default=1, help="of the scans in bursts")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--process-count", type=int, default=3)
    arguments = parser.parse_args()
    print("Medians over days, in ms: a lone run's mean wait; its p99; the burst's p99")
    print(
        "| Size | p, µs | Design | Day 1 | First 30 days | Last 30 days | Evidence | Log entries |"
    )
    cases = itertools.product(arguments.size, arguments.patient_microseconds, arguments.design)
    with multiprocessing.Pool(arguments.process_count) as pool:
        pool.starmap(_simulate_year, [(d, s, p, arguments) for s, p, d in cases], 1)


if __name__ == "__main__":
    main()
