"""Each design of answer time behind one interface, so that the same attacks judge all of them.

A target is a modelled hospital under the production scheduler. It records every draw with its
log-likelihood ratio, or repeats the draws of a trial on the neighbouring dataset.
"""

import abc
import copy
import dataclasses
import functools
import math
from typing import NamedTuple
from unittest import mock

from riverbend.owner.compute import tasks
from riverbend.owner.compute.jobs import Work
from riverbend.owner.compute.padding.noise import NOISE_SHIFT
from riverbend.owner.compute.padding.padder import Padder
from riverbend.owner.compute.rounds import evidence, gate, noise
from riverbend.owner.compute.rounds.layout import ScanRequest, build_round
from riverbend.owner.compute.rounds.queue import Batch
from tests.simulation.hospital_model import (
    OVERHEAD_SECONDS,
    SNAPSHOT_ID,
    HospitalModel,
    compute_scan_seconds,
    create_statistic,
    create_unmeasured_statistic,
)
from tests.simulation.round_model import RoundHospital

# An attack ends when it has made a scan this many times longer than the patient's cost.
_MAX_SCAN_RATIO = 20_000
# Events are rounded to this, as the event loop's clock rounds them, so rounding errors order none.
_CLOCK_DIGITS = 7


class Thresholds(NamedTuple):
    """The CPU times of a run's scan at which its next attempt meets each rule."""

    overrun_seconds: float
    noise_scale: float
    margin_seconds: float
    cpu_limit_seconds: float
    hedge_seconds: float
    # The elapsed time of a scan, per CPU second.
    elapsed_share: float = 1.0


class Target(abc.ABC):
    """hospital has submit_run, run_for and releases. draws is the replayed_draws of a replay."""

    hospital: HospitalModel | RoundHospital
    draws: dict
    log_ratio: float

    @abc.abstractmethod
    def create_statistic(self, patient_seconds):
        """Return a statistic that has never run."""

    @abc.abstractmethod
    def create_probe_statistic(self):
        """Return a cheap statistic that does not select the patient."""

    @abc.abstractmethod
    def get_thresholds(self, statistic, researcher, copy_count):
        """Return what an observer of all noised times knows of the next run."""

    @abc.abstractmethod
    def start_step(self, statistic, year_share):
        """Let year_share of a year pass, and tell whether another step is worth its time."""

    @abc.abstractmethod
    def list_starts(self):
        """Return a tuple for each task or round, with its start time first."""

    @abc.abstractmethod
    def get_spent_evidence(self):
        """Return what the log holds for the next statistic of a series."""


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


class PaddedJobs(Target):
    """The default scheduler, which pads each job at the leader."""

    def __init__(self, case, seed, worker_count, has_patient, spent_evidence, replayed_draws):
        create_padder = functools.partial(_RecordingPadder, replayed_draws=replayed_draws)
        self.hospital = hospital = HospitalModel(seed, worker_count, has_patient, create_padder)
        hospital.evidence.read_evidence = lambda name: spent_evidence.get(name, 0.0)
        hospital.outside_wait_seconds = case.outside_wait_seconds
        hospital.slowdowns = hospital.padder.slowdowns = case.map_slowdowns(hospital.workers)
        self.draws = hospital.padder.draws

    @property
    def log_ratio(self):
        return self.hospital.padder.log_ratio

    def create_statistic(self, patient_seconds):
        return create_unmeasured_statistic(patient_seconds)

    def create_probe_statistic(self):
        return create_statistic()

    def get_thresholds(self, statistic, researcher, copy_count):
        level = statistic.get_level(researcher, is_idle=copy_count == 1)
        margin_seconds = statistic.get_margin_seconds(1)
        seconds = statistic.get_padded_duration(1, 1)
        seconds += level.margin_ratio * statistic.patient_seconds - margin_seconds
        hedge_seconds = seconds + self.hospital.scheduler._retries.hedge_seconds - OVERHEAD_SECONDS
        noise_scale = level.scale_ratio * statistic.patient_seconds
        return Thresholds(seconds, noise_scale, margin_seconds, 0.5 + 3 * seconds, hedge_seconds)

    def start_step(self, statistic, year_share):
        return statistic.scan_seconds < _MAX_SCAN_RATIO * statistic.patient_seconds

    def list_starts(self):
        return [(a.start_time, a.worker, len(a.task.runs)) for a in self.hospital.attempts]

    def get_spent_evidence(self):
        accounts = self.hospital.evidence.accounts
        return {name: item.spent_evidence * name.endswith("/") for name, item in accounts.items()}


def _compute_gumbel_log_likelihood(seconds, noise_scale, threshold, noised_seconds):
    """Return the log density of a draw that overruns, or the log probability that it does not."""
    log_hazard = math.log(noise.NOISE_SHIFT)
    log_hazard += (seconds - max(noised_seconds, threshold)) / noise_scale
    return log_hazard * (noised_seconds > threshold) - math.exp(min(log_hazard, 100))


def _get_cpu_sums(outcomes):
    parts = (item for item in outcomes if all(type(part) is tasks.Computed for part in item))
    return [sum(part.cpu_seconds for part in item) for item in parts]


class Rounds(Target):
    """The scheduler of scan_rounds. A year of the expected load is a few hundred runs here."""

    def __init__(self, case, seed, worker_count, has_patient, spent_evidence, replayed_draws):
        self.hospital = hospital = RoundHospital(seed, worker_count, has_patient)
        hospital.day_count = spent_evidence.get("day_count", 0.0)
        for name in evidence.ACCOUNT_TERMS:
            hospital.load_account(name, spent_evidence.get(name, 0.0), deposit_count=20)
        hospital.slowdowns = case.map_slowdowns(hospital.workers)
        hospital.draw_result = self._draw_result
        self.draws, self.log_ratio, self._replayed_draws = {}, 0.0, replayed_draws
        self._patient_seconds = None

    def _draw_result(self, started, elapsed_seconds, outcomes):
        call, key, values = started.call, len(self.hospital.rounds), []

        def add_noise(seconds, noise_scale, generator, add_noise=noise.add_noise):
            if self._replayed_draws:
                values.append(self._replayed_draws[key][len(values)])
            else:
                values.append(add_noise(seconds, noise_scale, generator))
            return values[-1]

        with (
            mock.patch.object(noise, "add_noise", add_noise),
            mock.patch.object(gate, "add_noise", add_noise),
        ):
            result = RoundHospital.draw_result(self.hospital, started, elapsed_seconds, outcomes)
        self.draws[key] = values
        level = result.overrun_level
        for has_patient, sign in ((True, 1), (False, -1)):
            seconds, parts = self.hospital.execute_round(started, has_patient)
            levels = range(len(call.thresholds) - 1, (level or 0) - 1, -1)
            draws = [(seconds, call.noise_scale * 2**n, call.thresholds[n]) for n in levels]
            scales = (scan.get_cpu_noise_scale(level) for scan in call.scans)
            draws += [(s, w, 0.0) for s, w in zip(_get_cpu_sums(parts), scales, strict=True) if w]
            for draw, value in zip(draws, values, strict=True):
                self.log_ratio += sign * _compute_gumbel_log_likelihood(*draw, value)
        return result

    def create_statistic(self, patient_seconds):
        self._patient_seconds = patient_seconds
        return self.hospital.create_statistic(patient_seconds)

    def create_probe_statistic(self):
        # It shares rounds with an ordinary statistic, and leaves a wide one its account.
        return self.hospital.create_statistic(min(self._patient_seconds, 5e-6))

    def get_thresholds(self, statistic, researcher, copy_count):
        replica = dataclasses.replace(self.hospital.scheduler.queue.replicas["a"])
        task = tasks.ComputePartials("", SNAPSHOT_ID, [None], b"")
        batch = Batch([Work(task, researcher, 0.0)], statistic, 0.0)
        indexes = replica.list_workers()
        request = ScanRequest(batch, indexes, max(len(indexes) // copy_count, 1))
        queue = copy.copy(self.hospital.scheduler.queue)
        queue.now, queue.batches = 0.0, dict.fromkeys(range(copy_count))
        planned = build_round([request], replica, queue)
        [scan], scale = planned.call.scans, planned.call.noise_scale
        count, margin_seconds = (
            len(scan.worker_indexes),
            planned.stakes[statistic.account].margin_scale_count * scale,
        )
        seconds = max(planned.call.thresholds[0], 3 * scale) - OVERHEAD_SECONDS
        values = seconds, scale, margin_seconds, scan.task.max_cpu_seconds, planned.hedge_time
        return Thresholds(*(count * value for value in values), 1 / count)

    def start_step(self, statistic, year_share):
        self.hospital.day_count += 366 * year_share
        return statistic.cost.seconds < max(_MAX_SCAN_RATIO * statistic.limits.patient_seconds, 3)

    def list_starts(self):
        return [
            (item.start_time, item.replica.name, [scan.worker_indexes for scan in item.call.scans])
            for item in self.hospital.rounds
        ]

    def get_spent_evidence(self):
        totals = {name: items[-1] for name, items in self.hospital.stored_evidence.items() if items}
        return totals | {"day_count": self.hospital.day_count}


TARGETS = {"jobs": PaddedJobs, "rounds": Rounds}
