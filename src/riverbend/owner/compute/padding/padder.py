"""Turns the measured time of each scan into the noised time at which the scheduler sees its end."""

import math
import random
from collections.abc import Iterator

from riverbend.owner.compute import tasks
from riverbend.owner.compute.jobs import Attempt, Batch, Effect, StoreEvidence, StoreOverrun
from riverbend.owner.compute.padding.batches import BatchPadding, NoisedTimes
from riverbend.owner.compute.padding.noise import TimeNoise, draw_scale_count

# A hedge counts as no overrun of its statistic, so its noise is this many times wider.
HEDGE_NOISE_FACTOR = 8


class Padder:
    """Withholds each worker's reply until its padded time has passed. generator must be secret."""

    def __init__(self, generator: random.Random) -> None:
        # What has to be proposed to the log. The caller empties this.
        self.effects: list[Effect] = []
        self._generator = generator
        # The attempts that have not ended, in order of their start, with the time of their end.
        # That is math.inf until the attempt has both a reply and a noise scale.
        self._end_times: dict[Attempt, float] = {}
        # Each reply, with the time at which it would have arrived if the scan had taken none.
        self._replies: dict[Attempt, tuple[object, float]] = {}
        self._hedge_noise_scales: dict[Attempt, float] = {}
        self._due_batches: list[Batch] = []

    def start_attempt(self, attempt: Attempt) -> None:
        """Take an attempt that is sent to a worker. A hedge's evidence is charged in advance."""
        self._end_times[attempt] = math.inf
        if attempt.is_hedge and (padding := attempt.job.batch.padding):
            scale_ratio = HEDGE_NOISE_FACTOR * padding.get_due_level().scale_ratio
            patient_seconds = padding.statistic.patient_seconds * padding.run_count
            self._hedge_noise_scales[attempt] = scale_ratio * patient_seconds
            self._charge_hedge(padding, scale_ratio * patient_seconds)

    def add_reply(self, attempt: Attempt, outcome: object, now: float) -> None:
        """Take a worker's reply or error. Only that of a scan is withheld."""
        batch = attempt.job.batch
        if batch.padding and isinstance(outcome, tasks.Computed):
            min_time = attempt.start_time + batch.get_min_overhead_seconds()
            self._replies[attempt] = outcome, max(now - outcome.wall_seconds, min_time)
            self._pad_attempt(attempt)
        else:
            self._replies[attempt], self._end_times[attempt] = (outcome, now), -math.inf

    def pop_ended_attempts(self, now: float) -> Iterator[tuple[Attempt, object]]:
        """Yield each attempt whose padded time has passed, with its outcome, in order."""
        while True:
            self._release_levels()
            attempt = min(self._end_times, key=self._end_times.__getitem__, default=None)
            if attempt and self._end_times[attempt] <= now:
                yield attempt, self._end_attempt(attempt)
            elif not self._reserve_level(now):
                return

    def get_wake_time(self) -> float:
        """Return when pop_ended_attempts has to be called next, unless a reply arrives."""
        due_times = (time for _, time in self._list_due_times())
        return min([*self._end_times.values(), *due_times], default=math.inf)

    def _list_due_times(self) -> Iterator[tuple[Batch, float]]:
        """Yield each batch without a noise scale, with the time at which it needs one."""
        batches = set()
        for attempt in self._end_times:
            batch = attempt.job.batch
            if batch.padding and not batch.padding.noise_scale and batch not in batches:
                batches.add(batch)
                yield batch, attempt.start_time + batch.padding.compute_due_seconds()

    def _reserve_level(self, now: float) -> bool:
        """Give the next noise level to one batch that is due. Return False if there is none.

        A batch reveals nothing before it is due, so it needs no level until then. One that does
        not overrun returns its level at once, and concurrent batches all use the lowest.
        """
        for batch, due_time in self._list_due_times():
            if due_time <= now and (padding := batch.padding):
                previous_duration = padding.padded_duration
                padding.reserve_level()
                self._due_batches.append(batch)
                delay_seconds = now - due_time + padding.padded_duration - previous_duration
                for attempt in self._end_times:
                    if attempt.job.batch is batch:
                        attempt.job.hedge_time += delay_seconds
                        self._pad_attempt(attempt)
                return True
        return False

    def _release_levels(self) -> None:
        """End the reservation of each batch that can no longer overrun."""
        for batch in [item for item in self._due_batches if not item.is_needed()]:
            if all(item.is_hedge or item.job.batch is not batch for item in self._end_times):
                assert batch.padding
                batch.padding.release_level()
                self._due_batches.remove(batch)

    def _pad_attempt(self, attempt: Attempt) -> None:
        """Set the end of a scan, once it has both a reply and a noise scale."""
        outcome, base_time = self._replies.get(attempt, (None, 0.0))
        padding = attempt.job.batch.padding
        if padding and padding.noise_scale and isinstance(outcome, tasks.Computed):
            noise_scale = self._hedge_noise_scales.get(attempt, padding.noise_scale)
            noise = TimeNoise(padding.padded_duration, noise_scale)
            seconds = self._add_noise(attempt, outcome.counted_seconds, noise)
            attempt.padded_seconds = max(padding.padded_duration, seconds)
            self._end_times[attempt] = base_time + attempt.padded_seconds

    def _add_noise(self, attempt: Attempt, seconds: float, noise: TimeNoise) -> float:
        return noise.add_noise(seconds, self._generator)

    def _end_attempt(self, attempt: Attempt) -> object:
        """Account for the noised time of attempt, and return its outcome."""
        del self._end_times[attempt]
        self._hedge_noise_scales.pop(attempt, None)
        (outcome, _), padding = self._replies.pop(attempt), attempt.job.batch.padding
        if not padding or not isinstance(outcome, tasks.Computed):
            return outcome
        if outcome.cpu_seconds is not None and padding.needs_cpu_time(attempt.padded_seconds):
            self._draw_cpu_time(attempt, padding, outcome.cpu_seconds)
        statistic, may_be_interrupted = padding.statistic, attempt.may_be_interrupted()
        if may_be_interrupted and isinstance(attempt.task, tasks.ComputePartials):
            generation = attempt.task.plan_generation + 1
            statistic.plan_generation = max(statistic.plan_generation, generation)
        if attempt.is_hedge:
            return outcome
        times = NoisedTimes(
            attempt.padded_seconds, attempt.noised_cpu_seconds, outcome.core_wait_seconds
        )
        attempt.min_wait_seconds = padding.compute_min_wait_seconds(times)
        if attempt.padded_seconds > padding.padded_duration:
            if not padding.has_overrun:
                self.effects.append(StoreOverrun(statistic, padding.kind == "calibration"))
            if padding.charge_overrun(attempt.padded_seconds):
                self.effects.append(StoreEvidence(statistic, padding.accounts))
        # If a hedge has overtaken the attempt, its time describes the worker, not the statistic.
        if not attempt.job.has_result:
            padding.record_part(times, may_be_interrupted)
        return outcome

    def _draw_cpu_time(self, attempt: Attempt, padding: BatchPadding, cpu_seconds: float) -> None:
        """Set attempt.noised_cpu_seconds, and charge its evidence."""
        attempt.noised_cpu_seconds = self._add_cpu_noise(
            attempt, cpu_seconds, padding.cpu_noise_scale
        )
        if attempt.is_hedge:
            self._charge_hedge(padding, padding.cpu_noise_scale)
        elif padding.charge_cpu_time():
            self.effects.append(StoreEvidence(padding.statistic, padding.accounts))

    def _add_cpu_noise(self, attempt: Attempt, seconds: float, noise_scale: float) -> float:
        return seconds + noise_scale * max(draw_scale_count(self._generator), 0.0)

    def _charge_hedge(self, padding: BatchPadding, noise_scale: float) -> None:
        statistic, accounts = padding.statistic, padding.accounts[:1]
        statistic.dataset.charge_accounts(accounts, padding.compute_evidence(noise_scale))
        self.effects.append(StoreEvidence(statistic, accounts))
