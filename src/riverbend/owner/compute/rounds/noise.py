"""The noise of a measured time, and the evidence about a patient that a draw gives.

A draw is a measured time plus Gumbel noise. It is an overrun if it exceeds a public threshold. Only
an overrun is shown, and only an overrun spends evidence.
journal/scan-rounds-argument.md has the proof.
"""

import math
import random
from collections.abc import Sequence

# expovariate(1) is below 36.8, so the noise is positive.
NOISE_SHIFT = 37
# The mean and the standard deviation of the noise, in scales.
MEAN_SCALE_COUNT, DEVIATION_SCALE_COUNT = math.log(NOISE_SHIFT) + 0.5772, math.pi / math.sqrt(6)
# A draw's evidence bounds a third of its Rényi divergence of this order.
RENYI_ORDER = 6
# compute_noise_scale holds up to this evidence. That divergence is infinite at a shift of 0.19.
MAX_DRAW_EVIDENCE = 0.04
# Each level of noise is this many times wider than the one below it.
LEVEL_FACTOR = 2


def compute_noise_scale(sensitivity_seconds: float, evidence: float) -> float:
    """Return the scale at which a time that one patient shifts by that much gives evidence."""
    assert 0 < evidence <= MAX_DRAW_EVIDENCE, f"a draw cannot spend the evidence {evidence}"
    return sensitivity_seconds * (1 / math.sqrt(evidence) + 2.5)


def compute_draw_evidence(sensitivity_seconds: float, noise_scale: float) -> float:
    """Return the inverse of compute_noise_scale, but at most MAX_DRAW_EVIDENCE."""
    return max(noise_scale / sensitivity_seconds - 2.5, MAX_DRAW_EVIDENCE**-0.5) ** -2


def compute_level_evidence(evidence: float, level: int) -> float:
    """Return what an overrun at level spends, if one at level 0 spends evidence."""
    return evidence / math.pow(LEVEL_FACTOR, 2 * level)


def add_noise(seconds: float, noise_scale: float, generator: random.Random) -> float:
    """Return the noised form of seconds, which is never shorter. generator must be secret."""
    exponential = max(generator.expovariate(1), math.ulp(0.5))
    return seconds + noise_scale * max(math.log(NOISE_SHIFT / exponential), 0.0)


def draw_overrun(
    seconds: float, noise_scale: float, thresholds: Sequence[float], generator: random.Random
) -> tuple[float, int | None]:
    """Return the noised time and the level of the widest overrun, or thresholds[0] and None.

    thresholds has one time for each level. A long overrun is thus shown with wide, cheap noise.
    """
    for level in reversed(range(len(thresholds))):
        noised_seconds = add_noise(seconds, noise_scale * LEVEL_FACTOR**level, generator)
        if noised_seconds > thresholds[level]:
            return noised_seconds, level
    return thresholds[0], None
