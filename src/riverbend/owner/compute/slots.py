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
_COSTLY_PATIENT_SECONDS = 0.0006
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
    # The duration of one run without its margin. It only rises, and only by overruns.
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

    def get_scan_seconds(self, run_count: int) -> float:
        """Return the time that the parts of a batch divide among them."""
        return self.seconds * _weigh_runs(run_count)

    def split_scan(self, run_count: int, max_seconds: float, idle_count: int) -> tuple[int, float]:
        """Return the part count of a batch, and the duration of each part with its margin."""
        seconds, margin = self.get_scan_seconds(run_count), self.get_margin_seconds(run_count)
        useful_count = min(idle_count, int(seconds / max(_MIN_PART_SECONDS, margin / 2)))
        needed_count = math.ceil(seconds / max(max_seconds, 2 * margin))
        part_count = min(max(useful_count, needed_count, 1), _MAX_PART_COUNT)
        return part_count, seconds / part_count + margin

    def raise_seconds(self, scan_seconds: float, overrun_seconds: float, run_count: int) -> None:
        """Take the total overrun of a batch that started with scan_seconds."""
        scan_seconds += overrun_seconds * (_OVERRUN_WEIGHT if self.is_measured else 1)
        self.seconds = max(self.seconds, scan_seconds / _weigh_runs(run_count))
