"""Padded slots: the time that a scan is made to take. See docs/privacy.md#answer-time."""

import math
import random
from dataclasses import dataclass, field

SLOT_STEP = math.sqrt(2)
_HAZARD_SLOPE, _MAX_HAZARD = 20, 16


def compute_hazard(cpu_seconds: float, padded_seconds: float) -> float:
    """Return h, such that a scan raises its slot by a step with probability 1 - exp(-h)."""
    ratio = cpu_seconds / padded_seconds
    return _MAX_HAZARD * math.exp(_HAZARD_SLOPE * (ratio - 1)) if ratio < 1 else math.inf


@dataclass(slots=True, eq=False)
class Slot:
    """The padded time per run of one statistic on one snapshot. It only rises."""

    # About 64 times the CPU time that one patient can add. It follows from the plan alone.
    min_seconds: float
    seconds: float
    max_run_count: int
    # False until a scan has finished within its CPU limit.
    is_measured: bool = False
    # The workers that have built the statistic's lookup tables, and so scan faster.
    used_workers: set[tuple[str, int]] = field(default_factory=set)

    def get_duration(self, run_count: int, part_count: int, seconds: float = 0.0) -> float:
        """Return the padded time of one part of a batch, for a slot of seconds or else this one.

        Runs of a batch share their reads and average out their parameters, so the first counts
        nearly twice.
        """
        seconds = seconds or self.seconds
        return ((run_count + 1) * seconds - self.min_seconds) / part_count

    def get_max_part_count(self) -> int:
        """Return how far a scan may be split. A patient is a larger share of a smaller part."""
        return int(math.sqrt(self.seconds / self.min_seconds) + 1e-3)

    def draw_seconds(
        self, cpu_seconds: float, run_count: int, part_count: int, generator: random.Random
    ) -> float:
        """Return the slot after a scan that took cpu_seconds. Its duration exceeds cpu_seconds."""
        seconds = self.seconds
        while True:
            padded_seconds = self.get_duration(run_count, part_count, seconds)
            if generator.expovariate(1) > compute_hazard(cpu_seconds, padded_seconds):
                return seconds
            seconds *= SLOT_STEP
