"""Simulates a year of one hospital's waits, with the production scheduler and modelled workers.

Usage: python -m tests.simulation.timing_year [--size ...] [--patient-microseconds ...]

A wait runs from a run's arrival at the hospital to its candidate. Each day has one burst over 40
standing statistics, and lone runs, of which 6% are of new statistics. Costs are lognormal, with a
mean of 0.1 ns per row. So is patient_seconds, which for one statistic in 16 is 10 times larger.
"""

import argparse
import itertools
import math
import multiprocessing
import random
import statistics
from typing import NamedTuple

from tests.simulation.hospital_model import HospitalModel


class Size(NamedTuple):
    row_count: float
    # Of each of three nodes.
    worker_count: int
    daily_run_count: int
    burst_run_count: int


SIZES = {
    "large": Size(150e6, 8, 3400, 400),
    "medium": Size(60e6, 4, 2000, 240),
    "small": Size(25e6, 2, 1200, 150),
}
# dedicated  1% of passes stall, and in a burst the leader's replica needs a third of one core
# stolen     in addition, the host of one follower takes 30% of its CPU time
# shared     waits for a core make the scans of a burst 4 times longer on average
MACHINES = ("dedicated", "stolen", "shared")
_MEAN_SECONDS_PER_ROW, _STATISTIC_SIGMA, _RUN_SIGMA = 0.1e-9, 1.15, 0.22
_PATIENT_SIGMA, _WIDE_INTERVAL, _WIDE_FACTOR = 0.5, 16, 10
# The mean and deviation of the logarithm of a plan's guess over its cost.
_GUESS_ERROR = -0.15, 0.4
_BATCH_EXPONENT, _SEGMENT_ROW_COUNT, _NEW_STATISTIC_SHARE = 0.83, 8e6, 0.06
_STALL_PROBABILITY, _MEAN_STALL_SECONDS = 0.01, 0.01
_STOLEN_SHARE, _LEADER_SHARE, _MEAN_SLICE_SECONDS, _SHARED_SLOWDOWN = 0.3, 1 / 3, 0.003, 4
_MESSAGE_SECONDS, _SEALING_SECONDS = 0.004, 0.0007


class Day(NamedTuple):
    mean_lone_seconds: float
    p99_lone_seconds: float
    p50_burst_seconds: float
    p99_burst_seconds: float


def get_p99(waits):
    return sorted(waits)[math.ceil(0.99 * len(waits)) - 1]


class YearSimulation:
    def __init__(self, size, patient_seconds, machines="dedicated", seed=0):
        """patient_seconds is the median."""
        self._size, self._patient_seconds, self._machines = size, patient_seconds, machines
        self._seed, self._generator = seed, random.Random(seed)
        self._stall_generator, self._is_in_burst = random.Random(seed + 1), False
        self._statistic_numbers = itertools.count(1)
        self.hospital = hospital = HospitalModel(seed, size.worker_count)
        hospital.compute_scan_seconds = self._compute_scan_seconds
        self._segment_count = math.ceil(size.row_count / _SEGMENT_ROW_COUNT)
        hospital.draw_slowdown = self._draw_slowdown
        hospital.draw_stall_seconds = self._draw_stall_seconds
        hospital.message_seconds, hospital.sealing_seconds = _MESSAGE_SECONDS, _SEALING_SECONDS
        self._standing = [self._create_statistic() for _ in range(40)]

    def _compute_scan_seconds(self, task, _):
        """A part has the segments that start in it."""
        start, end = (
            math.ceil(index * self._segment_count / task.part_count)
            for index in (task.part_index, task.part_index + 1)
        )
        seconds = sum(run.shared_seconds for run in task.runs) * (end - start) / self._segment_count
        return seconds * len(task.runs) ** (_BATCH_EXPONENT - 1)

    def _draw_slowdown(self):
        if self._machines != "shared" or not self._is_in_burst:
            return 1
        return 1 + self._stall_generator.expovariate(1 / (_SHARED_SLOWDOWN - 1))

    def _draw_stall_seconds(self, worker, seconds):
        generator, share = self._stall_generator, 0.0
        is_stalled = generator.random() < _STALL_PROBABILITY
        stall_seconds = generator.expovariate(1 / _MEAN_STALL_SECONDS) if is_stalled else 0.0
        leader = self.hospital.scheduler.queue.replicas["a"]
        if worker == ("a", 0) and self._is_in_burst and not leader.list_idle_workers():
            share = _LEADER_SHARE
        elif worker.replica == "b" and self._machines == "stolen":
            share = _STOLEN_SHARE
        rate = share / (1 - share) / _MEAN_SLICE_SECONDS
        while rate and (seconds := seconds - generator.expovariate(rate)) > 0:
            stall_seconds += generator.expovariate(1 / _MEAN_SLICE_SECONDS)
        return stall_seconds

    def _create_statistic(self):
        """Return a statistic and the median CPU time of its runs."""
        generator, row_count = self._generator, self._size.row_count
        factor = generator.lognormvariate(-(_STATISTIC_SIGMA**2) / 2, _STATISTIC_SIGMA)
        patient_seconds = self._patient_seconds * generator.lognormvariate(0, _PATIENT_SIGMA)
        if not next(self._statistic_numbers) % _WIDE_INTERVAL:
            patient_seconds *= _WIDE_FACTOR
        seconds, count = _MEAN_SECONDS_PER_ROW * row_count * factor, self._segment_count
        guess_seconds = seconds / count * generator.lognormvariate(*_GUESS_ERROR)
        limits = {"max_part_count": count, "segment_seconds": guess_seconds}
        return self.hospital.create_statistic(patient_seconds, count, **limits), seconds

    def _draw_statistics(self, count):
        """Popularity follows Zipf's law, in a new order for each call."""
        order = self._generator.sample(self._standing, len(self._standing))
        return self._generator.choices(order, [1 / (n + 1) for n in range(len(order))], k=count)

    def _submit_run(self, statistic, seconds):
        seconds *= self._generator.lognormvariate(0, _RUN_SIGMA)
        return self.hospital.submit_run(statistic, seconds, f"r{self._generator.randrange(50)}")

    def run_burst(self, seed, window_seconds=1.0, count=0):
        """Return the waits of one burst. Equal seeds give equal runs."""
        self._generator.seed(f"{self._seed}/{seed}")
        count, works, self._is_in_burst = count or self._size.burst_run_count, [], True
        for item in self._draw_statistics(count):
            works.append(self._submit_run(*item))
            if window_seconds:
                self.hospital.run_for(self._generator.expovariate(count / window_seconds))
        self.hospital.run_for(60)
        self._is_in_burst = False
        return list(map(self.hospital.get_wait, works))

    def run_lone_runs(self, count):
        """Return the waits of count runs, each at an idle hospital."""
        waits = []
        for item in self._draw_statistics(count):
            is_new = self._generator.random() < _NEW_STATISTIC_SHARE
            work = self._submit_run(*(self._create_statistic() if is_new else item))
            self.hospital.run_for(60)
            self.hospital.day_count += 1 / count
            waits.append(self.hospital.get_wait(work))
        return waits

    def run_day(self, day_count):
        self.hospital.day_count = day_count
        # Any 30 days have the same bursts, so that two months can be compared.
        burst_waits = self.run_burst(day_count % 30)
        self._generator.seed(f"{self._seed}/{day_count}/lone")
        waits = self.run_lone_runs(self._size.daily_run_count - self._size.burst_run_count)
        for items in (self.hospital.rounds, self.hospital.side_attempts, self.hospital.releases):
            items.clear()
        lone_seconds = statistics.fmean(min(wait, 30) for wait in waits), get_p99(waits)
        return Day(*lone_seconds, statistics.median(burst_waits), get_p99(burst_waits))


def _describe_days(days):
    values = (statistics.median(column) for column in zip(*days, strict=True))
    return "; ".join(f"{value * 1000:,.0f}" for value in values)


def _simulate_year(size_name, microseconds, machines, arguments):
    simulation = YearSimulation(SIZES[size_name], microseconds / 1e6, machines, arguments.seed)
    days = [simulation.run_day(day) for day in range(arguments.day_count)]
    hospital, periods = simulation.hospital, (days[:1], days[:30], days[-30:])
    cells = [size_name, f"{microseconds:g}", machines, *map(_describe_days, periods)]
    cells.append(f"{sum(account.spent_evidence for account in hospital.accounts.values()):.2f}")
    cells.append(f"{sum(map(len, hospital.stored_evidence.values())):,}")
    print("|", " | ".join(cells), "|", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", nargs="+", choices=SIZES, default=["medium"])
    parser.add_argument("--patient-microseconds", nargs="+", type=float, default=[25, 378])
    parser.add_argument("--machines", nargs="+", choices=MACHINES, default=MACHINES[:1])
    parser.add_argument("--day-count", type=int, default=365)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--process-count", type=int, default=3)
    arguments = parser.parse_args()
    print("Medians over days, in ms: a lone run's mean wait; its p99; the burst's p50; its p99")
    print("| Size | p, µs | Machines | Day 1 | First 30 days | Last 30 days | Evidence | Entries |")
    cases = itertools.product(arguments.size, arguments.patient_microseconds, arguments.machines)
    with multiprocessing.Pool(arguments.process_count) as pool:
        pool.starmap(_simulate_year, [(*case, arguments) for case in cases], 1)


if __name__ == "__main__":
    main()
