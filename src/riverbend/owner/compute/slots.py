"""Padded slots: the time that a scan is made to take. See docs/privacy.md#answer-time.

A scan takes its slot's duration, or its CPU time plus noise if that is longer: an overrun. This is
the sparse vector technique with Gumbel noise, so the evidence about a patient grows only with the
number of overruns. Each overrun widens the noise, which gives that evidence a finite sum.
"""

import math
import random
from dataclasses import dataclass, field

# A noise level has a scale per run, in units of patient_seconds, and a margin, in scales. In both
# series of levels, the scales to the power -2 add up to less than 0.127. The margin of this series
# gains one scale per level, so that noise alone soon stops causing overruns.
_SCALE_STEP, _FIRST_LEVEL = 1.5, 4
_MIN_MARGIN_SCALES, _MARGIN_SCALES = 7, 12
# Above this patient_seconds, a few levels take a margin past a deadline. So the first two levels
# use most of that sum, and noise alone causes an overrun in only 1 of 10,000 and 75,000 scans.
_COSTLY_PATIENT_SECONDS = 0.0012
_FIRST_COSTLY_LEVELS, _COSTLY_SCALE_STEP = ((3.5, 12), (6.5, 14)), 5
# The noise is negative with probability exp(-NOISE_SHIFT), and is then replaced with 0.
NOISE_SHIFT = 16
# Runs of a batch share reads and average out their parameters, so n of them cost n to this power,
# but at least this share of n.
_BATCH_EXPONENT, _MIN_RUN_SHARE = 0.65, 0.35
# The share of an overrun by which a measured slot rises. An outlier is unlikely to repeat.
_OVERRUN_WEIGHT = 0.5
# A scan is split over idle workers down to this duration.
_MIN_PART_SECONDS, _MAX_PART_COUNT = 0.005, 64
# To meet a deadline, a margin may lose this many scales, down to this many. Noise alone then causes
# an overrun in at most 1 of 500 scans.
_MAX_OPTIONAL_SCALES, _MIN_REDUCED_SCALES = 3, 9
# The setup time is measured once a scan takes this long and this many margins, and again whenever
# the scan's time has grown by this factor.
_MIN_CALIBRATED_SECONDS, _MIN_CALIBRATED_MARGINS, _CALIBRATION_FACTOR = 0.4, 8, 3
# A slot of over this many margins is halved after this many batches without an overrun.
_MIN_LOWERED_MARGINS, _LOWERING_BATCH_COUNT = 64, 4
# For a backlog that would be late, one of over this many margins is halved after one such batch.
# The second is for a costly plan, whose margin an overrun can double.
_MIN_HALVED_MARGINS, _MIN_COSTLY_HALVED_MARGINS = 1, 4
# If such a trial overruns, there is no other for this long, which grows by this factor each time.
_TRIAL_BACKOFF_SECONDS, _TRIAL_BACKOFF_FACTOR = 6 * 3600.0, 16
# An overrun of a lowered slot multiplies that count by this. No deadline then lowers the slot for
# this long, which doubles each time.
_LOWERING_BACKOFF_FACTOR, _LOWERING_BACKOFF_SECONDS = 4, 30.0


def add_time_noise(cpu_seconds: float, noise_scale: float, generator: random.Random) -> float:
    """Return the noised CPU time of a scan, which is at least cpu_seconds."""
    return cpu_seconds + noise_scale * max(0.0, math.log(NOISE_SHIFT / generator.expovariate(1)))


def _weigh_runs(run_count: int) -> float:
    return max(math.pow(run_count, _BATCH_EXPONENT), _MIN_RUN_SHARE * run_count)


@dataclass(slots=True, eq=False)
class Slot:
    """What the scheduler knows of one statistic's cost. run_count counts distinct parameters."""

    # The CPU time that one patient can add to a run. It follows from the plan alone.
    patient_seconds: float
    max_run_count: int
    # The duration of one run without its setup time and margin. Only overruns raise it.
    seconds: float = 0.0
    overrun_count: int = 0
    # False until a scan has finished within its CPU limit.
    is_measured: bool = False
    # Counts the scans that may have been interrupted, by their padded time. Every worker then
    # rebuilds its lookup tables, so that a rebuild does not reveal an interrupt.
    plan_generation: int = 0
    # The workers that have built the statistic's lookup tables, and so scan faster.
    used_workers: set[tuple[str, int]] = field(default_factory=set)
    # The year's overruns under releases before 0.3, which had other noise levels.
    earlier_overrun_count: int = 0
    # The memory that a worker needs for the plan, whatever the data.
    min_memory_bytes: int = 0
    # The time that each part of a run takes however few its rows, as for lookup tables.
    setup_seconds: float = 0.0
    # The value of seconds when setup_seconds was last measured.
    calibrated_seconds: float = 0.0
    # How many parts the batch had that last raised seconds, each with its setup time.
    raised_part_count: int = 1
    # The batches without an overrun since seconds last changed.
    punctual_batch_count: int = 0
    # The values of seconds and setup_seconds before a lowering, which the next overrun restores.
    previous_seconds: float = 0.0
    previous_setup_seconds: float = 0.0
    failed_lowering_count: int = 0
    # No deadline lowers seconds before this time.
    lowering_time: float = -math.inf
    failed_trial_count: int = 0
    # No backlog lowers the slot before this time.
    trial_time: float = -math.inf

    def _get_level(self, due_batch_count: int) -> tuple[float, int]:
        """Return the scale and the margin of the next noise level."""
        level = self.overrun_count + due_batch_count
        if self.patient_seconds <= _COSTLY_PATIENT_SECONDS and not self.earlier_overrun_count:
            scale_count = min(_MIN_MARGIN_SCALES + level, _MARGIN_SCALES)
            return _SCALE_STEP * (_FIRST_LEVEL + level), scale_count
        if level < len(_FIRST_COSTLY_LEVELS):
            return _FIRST_COSTLY_LEVELS[level]
        return _COSTLY_SCALE_STEP * (level + 0.5), _MARGIN_SCALES

    def get_noise_scale(self, run_count: int, due_batch_count: int = 0) -> float:
        """Return the scale for a batch. Each other due batch may still overrun, so it counts."""
        scale, _ = self._get_level(due_batch_count)
        # This fits the whole series into what the earlier overruns have left of its sum.
        scale *= math.sqrt(1 + self.earlier_overrun_count / (_FIRST_LEVEL - 0.5))
        return scale * self.patient_seconds * run_count

    def get_margin_seconds(self, run_count: int, due_batch_count: int = 0) -> float:
        """Return the margin of each part of a batch. One part holds all of a patient's rows."""
        _, scale_count = self._get_level(due_batch_count)
        return scale_count * self.get_noise_scale(run_count, due_batch_count)

    def get_optional_seconds(self) -> float:
        """Return the most by which a deadline may reduce the margin of one run."""
        scale_count = min(self._get_level(0)[1] - _MIN_REDUCED_SCALES, _MAX_OPTIONAL_SCALES)
        return max(scale_count, 0) * self.get_noise_scale(1)

    def get_setup_seconds(self, run_count: int) -> float:
        """Return the time that each part of a batch repeats, without its margin."""
        return self.setup_seconds * _weigh_runs(run_count)

    def get_job_seconds(self, run_count: int, part_count: int) -> float:
        """Return the duration of each part of a batch, with its setup time and margin."""
        seconds = self.get_scan_seconds(run_count) / part_count + self.get_setup_seconds(run_count)
        return seconds + self.get_margin_seconds(run_count)

    def get_scan_seconds(self, run_count: int) -> float:
        """Return the time that the parts of a batch divide among them."""
        return self.seconds * _weigh_runs(run_count)

    def split_scan(self, run_count: int, max_seconds: float, idle_count: int) -> tuple[int, float]:
        """Return the part count of a batch, and the duration of each part with its margin."""
        seconds = self.get_scan_seconds(run_count)
        repeated_seconds = self.get_setup_seconds(run_count) + self.get_margin_seconds(run_count)
        useful_count = min(idle_count, int(seconds / max(_MIN_PART_SECONDS, repeated_seconds / 2)))
        needed_count = math.ceil(seconds / max(max_seconds, 2 * repeated_seconds))
        part_count = min(max(useful_count, needed_count, 1), _MAX_PART_COUNT)
        return part_count, self.get_job_seconds(run_count, part_count)

    def raise_seconds(self, scan_seconds: float, overrun_seconds: float, run_count: int) -> None:
        """Take the total overrun of a batch that started with scan_seconds."""
        scan_seconds += overrun_seconds * (_OVERRUN_WEIGHT if self.is_measured else 1)
        self.seconds = max(self.seconds, scan_seconds / _weigh_runs(run_count))

    def needs_calibration(self) -> bool:
        """Tell whether seconds may consist of setup time, which further parts would multiply."""
        return self.seconds > max(
            _MIN_CALIBRATED_SECONDS,
            _MIN_CALIBRATED_MARGINS * self.get_margin_seconds(1),
            _CALIBRATION_FACTOR * self.calibrated_seconds,
        )

    def raise_setup_seconds(self, padded_seconds: float) -> None:
        """Take the time of a calibration that overran, which seconds then no longer includes."""
        added_seconds = max(padded_seconds - self.setup_seconds, 0.0)
        self.setup_seconds += added_seconds
        self.seconds = max(self.seconds - added_seconds * self.raised_part_count, 0.0)

    def record_overrun(self, now: float, is_trial: bool = False) -> None:
        """Count a batch's first overrun, and undo the last lowering of seconds."""
        self.overrun_count += 1
        if is_trial:
            factor = _TRIAL_BACKOFF_FACTOR**self.failed_trial_count
            self.trial_time = now + _TRIAL_BACKOFF_SECONDS * factor
            self.failed_trial_count += 1
        self.punctual_batch_count = 0
        if self.previous_seconds or self.previous_setup_seconds:
            self.seconds = max(self.seconds, self.previous_seconds)
            self.setup_seconds = max(self.setup_seconds, self.previous_setup_seconds)
            self.previous_seconds = self.previous_setup_seconds = 0.0
            self.lowering_time = now + _LOWERING_BACKOFF_SECONDS * 2**self.failed_lowering_count
            self.failed_lowering_count += 1

    def record_punctual_batch(self) -> None:
        """Count a batch without an overrun. Only a lower slot shows that this one is too long."""
        self.punctual_batch_count += 1
        min_count = _LOWERING_BATCH_COUNT * _LOWERING_BACKOFF_FACTOR**self.failed_lowering_count
        if self._count_margins() > _MIN_LOWERED_MARGINS and self.punctual_batch_count >= min_count:
            self.lower_seconds(self.seconds / 2, self.setup_seconds / 2)

    def may_be_halved(self) -> bool:
        """Tell whether the slot may be too long, by enough to be worth the risk of an overrun."""
        is_costly = self.patient_seconds > _COSTLY_PATIENT_SECONDS
        min_count = _MIN_COSTLY_HALVED_MARGINS if is_costly else _MIN_HALVED_MARGINS
        return self.punctual_batch_count > 0 and self._count_margins() > min_count

    def _count_margins(self) -> float:
        return (self.seconds + self.setup_seconds) / self.get_margin_seconds(1)

    def lower_seconds(self, seconds: float, setup_seconds: float) -> None:
        """Use shorter durations until the next overrun."""
        self.previous_seconds, self.seconds = self.seconds, seconds
        self.previous_setup_seconds, self.setup_seconds = self.setup_seconds, setup_seconds
        self.calibrated_seconds = min(self.calibrated_seconds, seconds)
        self.punctual_batch_count = 0
