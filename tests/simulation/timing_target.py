"""A modelled hospital under the production scheduler, as the attacks of timing_campaign see it.

It records every draw with its log-likelihood ratio, or repeats the draws of a trial on the
neighbouring dataset.
"""

import copy
import dataclasses
import functools
import math
from typing import NamedTuple
from unittest import mock

from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds import evidence, gate, noise
from riverbend.owner.compute.rounds.layout import ScanRequest, build_round
from riverbend.owner.compute.rounds.queue import Batch
from riverbend.owner.compute.work import Work
from tests.simulation.hospital_model import (
    OVERHEAD_SECONDS,
    SNAPSHOT_ID,
    HospitalModel,
    compute_scan_seconds,
)

# An attack ends when it has made a scan this many times longer than the patient's cost.
_MAX_SCAN_RATIO = 20_000


class Thresholds(NamedTuple):
    """The CPU times of a run's scan at which its next attempt meets each rule."""

    overrun_seconds: float
    noise_scale: float
    margin_seconds: float
    cpu_limit_seconds: float
    hedge_seconds: float
    # The elapsed time of a scan, per CPU second.
    elapsed_share: float = 1.0


def _compute_gumbel_log_likelihood(seconds, noise_scale, threshold, noised_seconds):
    """Return the log density of a draw that overruns, or the log probability that it does not."""
    log_hazard = math.log(noise.NOISE_SHIFT)
    log_hazard += (seconds - max(noised_seconds, threshold)) / noise_scale
    return log_hazard * (noised_seconds > threshold) - math.exp(min(log_hazard, 100))


def _get_cpu_sums(outcomes):
    parts = (item for item in outcomes if all(type(part) is tasks.Computed for part in item))
    return [sum(part.cpu_seconds for part in item) for item in parts]


class Target:
    """A year of the expected load is a few hundred runs here. draws can be replayed."""

    def __init__(self, case, seed, worker_count, has_patient, spent_evidence, replayed_draws):
        self.hospital = hospital = HospitalModel(seed, worker_count, has_patient)
        hospital.day_count = spent_evidence.get("day_count", 0.0)
        fields = {} if case.is_padded else {"deposit_count": 20}
        for name in evidence.ACCOUNT_TERMS:
            hospital.load_account(name, spent_evidence.get(name, 0.0), **fields)
        hospital.slowdowns = case.map_slowdowns(hospital.workers)
        hospital.draw_result = self._draw_result
        hospital.compute_scan_seconds = functools.partial(
            compute_scan_seconds, is_in_every_part=case.is_in_every_part
        )
        self.draws, self.log_ratio, self._replayed_draws = {}, 0.0, replayed_draws
        self._patient_seconds = None
        # The sum over overruns of her squared shift in scales. Its mean is the Fisher information.
        self.information = 0.0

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
            result = HospitalModel.draw_result(self.hospital, started, elapsed_seconds, outcomes)
        self.draws[key] = values
        level, true_times = result.overrun_level, []
        for has_patient, sign in ((True, 1), (False, -1)):
            seconds, parts = self.hospital.execute_round(started, has_patient)
            levels = range(len(call.thresholds) - 1, (level or 0) - 1, -1)
            draws = [(seconds, call.noise_scale * 2**n, call.thresholds[n]) for n in levels]
            scales = (scan.get_cpu_noise_scale(level, result.seconds) for scan in call.scans)
            draws += [(s, w, 0.0) for s, w in zip(_get_cpu_sums(parts), scales, strict=True) if w]
            for draw, value in zip(draws, values, strict=True):
                self.log_ratio += sign * _compute_gumbel_log_likelihood(*draw, value)
            true_times.append([seconds for seconds, _, _ in draws])
        for (_, scale, threshold), value, *times in zip(draws, values, *true_times, strict=True):
            self.information += (value > threshold) * ((times[0] - times[1]) / scale) ** 2
        return result

    def create_statistic(self, patient_seconds, segment_count):
        """Return a statistic, whose parts are whole segments unless segment_count is 0."""
        self._patient_seconds, count = patient_seconds, max(segment_count, 1)
        return self.hospital.create_statistic(patient_seconds, count, max_part_count=segment_count)

    def create_probe_statistic(self):
        """Return a cheap statistic that does not select the patient."""
        # It shares rounds with an ordinary statistic, and leaves a wide one its account.
        return self.hospital.create_statistic(min(self._patient_seconds, 5e-6))

    def get_thresholds(self, statistic, researcher, copy_count):
        """Return what an observer of all noised times knows of the next run."""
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
        hedge_seconds = planned.hedge_time - OVERHEAD_SECONDS
        values = seconds, scale, margin_seconds, scan.task.max_cpu_seconds, hedge_seconds
        return Thresholds(*(count * value for value in values), 1 / count)

    def start_step(self, statistic, year_share):
        """Let year_share of a year pass, and tell whether another step is worth its time."""
        self.hospital.day_count += 366 * year_share
        return statistic.cost.seconds < max(_MAX_SCAN_RATIO * statistic.limits.patient_seconds, 3)

    def list_starts(self):
        return [
            (item.start_time, item.replica.name, [scan.worker_indexes for scan in item.call.scans])
            for item in self.hospital.rounds
        ]

    def get_spent_evidence(self):
        """Return what the log holds for the next statistic of a series."""
        totals = {name: items[-1] for name, items in self.hospital.stored_evidence.items() if items}
        return totals | {"day_count": self.hospital.day_count}
