"""The noise of a scan's time, and the accounts that bound what all draws reveal.

A scan takes its padded duration, or its elapsed time plus Gumbel noise if that is longer: an
overrun. This is the sparse vector technique, so only overruns give evidence about a patient. One
whose noise scale is scale_ratio times her cost gives scale_ratio**-2. Each overrun widens later
noise, so that the evidence has a finite sum for each statistic, and for each dataset.
journal/timing-evidence.md has the measurements behind the constants.
"""

import math
import random
from dataclasses import dataclass, field
from typing import NamedTuple

# The noise is negative with probability exp(-NOISE_SHIFT), and is then replaced with 0.
NOISE_SHIFT = 16
# The most evidence that a dataset gives in a budget year, by account. Their sum is about
# (4.4, 1e-5)-DP. Plans that are padded for seconds need narrow noise to meet a deadline,
# so they have an account that other plans cannot spend.
MAX_EVIDENCE = {"short": 0.75, "long": 0.25}
_MAX_SHORT_PATIENT_SECONDS = 0.012
# The sum of all margins is least if scale_ratio is proportional to patient_seconds**(-1/3). With
# an unspent account it is 1 at this patient_seconds, but never below the minimum.
_UNIT_RATIO_SECONDS, _MIN_SCALE_RATIO = 0.15, 3.5
# Above this patient_seconds, a statistic starts with narrower noise, which widens more quickly.
_MAX_CHEAP_PATIENT_SECONDS = 0.002


class NoiseLevel(NamedTuple):
    """The noise scale and the margin of one run, in units of its patient_seconds."""

    scale_ratio: float
    margin_ratio: float


@dataclass(slots=True, eq=False)
class EvidenceAccount:
    """The evidence that the statistics of one dataset have given in one budget year."""

    name: str
    spent_evidence: float = 0.0
    # By each batch that has a noise scale and may still overrun, the evidence that it would give.
    reservations: dict[object, float] = field(default_factory=dict)

    def get_remaining_share(self, counts_reservations: bool) -> float:
        """Return the share of the account's limit that is left, which is always positive."""
        reserved = sum(self.reservations.values()) if counts_reservations else 0.0
        return 1 - (self.spent_evidence + reserved) / MAX_EVIDENCE[self.name]


def choose_account_name(patient_seconds: float) -> str:
    """Return the key in MAX_EVIDENCE of the account that a plan's overruns are charged to."""
    return "short" if patient_seconds <= _MAX_SHORT_PATIENT_SECONDS else "long"


def choose_level(patient_seconds: float, overrun_count: int, remaining_share: float) -> NoiseLevel:
    """Return the narrowest level that both the statistic's and the dataset's bound allow."""
    # In both series, scale_ratio**-2 adds up to less than 0.127. With a margin of m scales, noise
    # alone causes an overrun with probability NOISE_SHIFT * exp(-m).
    if patient_seconds <= _MAX_CHEAP_PATIENT_SECONDS:
        statistic_ratio, margin_scales = 1.5 * (overrun_count + 4), 13 - 4 * remaining_share
    else:
        statistic_ratio = 3.5 + 3 * overrun_count if overrun_count < 2 else 5 * overrun_count + 2.5
        margin_scales = 14 if overrun_count == 1 else 12
    # An overrun spends at most a third of the limit times remaining_share**3, so the share stays
    # positive, and the ratio grows as the dataset's number of overruns to the power 3/4.
    first_ratio = max(math.cbrt(_UNIT_RATIO_SECONDS / patient_seconds), _MIN_SCALE_RATIO)
    scale_ratio = max(statistic_ratio, first_ratio * math.pow(remaining_share, -1.5))
    return NoiseLevel(scale_ratio, scale_ratio * margin_scales)


def draw_noise_seconds(noise_scale: float, generator: random.Random) -> float:
    """Return the noise that is added to a scan's elapsed time."""
    return noise_scale * max(0.0, math.log(NOISE_SHIFT / generator.expovariate(1)))
