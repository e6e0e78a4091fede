"""The distribution and the margins of the noise in a total over owners."""

import functools
import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

from riverbend.model.release import ReleaseSpec
from riverbend.privacy.sensitivity import compute_noise_scales, match_continuous_scale

# The epsilon of all partials, or of each one, in units of 1e-9.
Epsilons = int | Sequence[int]

TAIL_PROBABILITY = 0.025
_NORMAL_QUANTILE = 1.959963984540054
# Above this count, the series is within one part in a million of the exact quantile.
MAX_EXACT_COUNT = 100
# A sum of more samples is so nearly normal that its quantiles grow with the root of their count.
_MAX_SOLVED_COUNT = 1000


class TotalNoise(NamedTuple):
    """A sum of sample_count independent samples, each with one Laplace scale or Gaussian sigma."""

    is_gaussian: bool
    scale: float
    sample_count: int

    @classmethod
    def from_scales(cls, is_gaussian: bool, scales: Sequence[float]) -> "TotalNoise":
        """Return noise with the variance of a sum of samples with scales, and no lighter tails.

        Unequal Laplace samples are replaced by fewer equal ones of at least the largest scale.
        """
        max_scale = max(scales)
        relative_variance = math.fsum((scale / max_scale) ** 2 for scale in scales)
        count = len(scales) if is_gaussian else int(relative_variance)
        return cls(is_gaussian, max_scale * math.sqrt(relative_variance / count), count)

    def sum_copies(self, count: int) -> "TotalNoise":
        """Return the noise in a sum of count such totals, such as a histogram's bins."""
        return self._replace(sample_count=self.sample_count * count)

    @property
    def deviation(self) -> float:
        """The standard deviation."""
        if not self.is_gaussian:
            return math.sqrt(2 * self.sample_count) * match_continuous_scale(self.scale)
        # A mean of several draws is rounded to an integer.
        return math.sqrt(self.sample_count * (self.scale**2 + min(self.scale**2, 1 / 12)))

    def compute_unit_margin(self, tail: float = TAIL_PROBABILITY) -> float:
        """Return the 1 - tail quantile of such a sum of continuous samples of scale 1."""
        if self.is_gaussian:
            return _compute_normal_quantile(tail) * math.sqrt(self.sample_count)
        return compute_unit_margin(self.sample_count, tail)

    def compute_margin(self, tail: float = TAIL_PROBABILITY) -> int:
        """Return the least integer that the noise exceeds with a probability of about tail."""
        if self.is_gaussian:
            return math.ceil(_compute_normal_quantile(tail) * self.deviation - 0.5)
        return compute_margin(self.scale, self.sample_count, tail)

    def compute_threshold(self, tail: float) -> float:
        """Return a margin far into the tail, where compute_margin is too narrow below scale 1."""
        if self.is_gaussian:
            return _compute_normal_quantile(tail) * self.deviation + 0.5
        return self.scale * self.compute_unit_margin(tail)


def list_epsilons(epsilons: Epsilons, partial_count: int) -> list[int]:
    """Return the epsilon of each of partial_count partials."""
    items = [epsilons] * partial_count if isinstance(epsilons, int) else list(epsilons)
    assert len(items) == partial_count
    return items


def compute_total_noises(release: ReleaseSpec, epsilons: Sequence[int]) -> list[list[TotalNoise]]:
    """Return the noise in the totals of partials with epsilons, by table and then by component."""
    scales = {epsilon: compute_noise_scales(release, epsilon) for epsilon in set(epsilons)}
    if len(scales) == 1:
        count, tables = len(epsilons), scales[epsilons[0]]
        return [
            [TotalNoise(release.is_gaussian, item, count) for item in table] for table in tables
        ]
    return [
        [TotalNoise.from_scales(release.is_gaussian, items) for items in zip(*table, strict=True)]
        for table in zip(*(scales[epsilon] for epsilon in epsilons), strict=True)
    ]


def _compute_normal_quantile(tail: float) -> float:
    # The import takes 3 ms, which a command with Laplace noise need not wait for.
    from statistics import NormalDist

    return -NormalDist().inv_cdf(tail)


def compute_margin(scale: float, owner_count: int, tail: float = TAIL_PROBABILITY) -> int:
    """Return the least integer that Laplace noise exceeds with a probability of about tail."""
    continuous_margin = compute_unit_margin(owner_count, tail) * match_continuous_scale(scale)
    return math.ceil(continuous_margin - 0.5)


@functools.lru_cache(maxsize=1024)
def compute_unit_margin(count: int, tail: float = TAIL_PROBABILITY) -> float:
    """Return the 1 - tail quantile of a sum of count continuous Laplace samples of scale 1."""
    if count > MAX_EXACT_COUNT and tail == TAIL_PROBABILITY:
        return _approximate_quantile(count)
    if count > _MAX_SOLVED_COUNT:
        return compute_unit_margin(_MAX_SOLVED_COUNT, tail) * math.sqrt(count / _MAX_SOLVED_COUNT)
    return _solve_quantile(count, tail)


def _approximate_quantile(count: int) -> float:
    """Return the Cornish-Fisher series. A histogram's count is in the thousands."""
    z = _NORMAL_QUANTILE
    fourth_cumulant, sixth_cumulant = 3 / count, 30 / count**2
    return math.sqrt(2 * count) * (
        z
        + fourth_cumulant * (z**3 - 3 * z) / 24
        + sixth_cumulant * (z**5 - 10 * z**3 + 15 * z) / 720
        - fourth_cumulant**2 * (3 * z**5 - 24 * z**3 + 29 * z) / 384
    )


def _solve_quantile(count: int, tail: float = TAIL_PROBABILITY) -> float:
    """Return the quantile by bisection, in time proportional to count.

    The sum is G1 - G2 for two Gamma(count) variables. It exceeds x when a Poisson process has
    fewer than count events by time x + G2: a Poisson(x) number plus a negative binomial number.
    """
    log_factorials = [math.lgamma(k + 1) for k in range(2 * count)]
    cumulative_probabilities = list(
        itertools.accumulate(
            math.exp(
                log_factorials[k + count - 1]
                - log_factorials[k]
                - log_factorials[count - 1]
                - (k + count) * math.log(2)
            )
            for k in range(count)
        )
    )
    low, high = 2.7 * math.sqrt(count), 3.0 * math.sqrt(count)
    high *= math.log(2 * tail) / math.log(2 * TAIL_PROBABILITY)
    for _ in range(20):
        middle = (low + high) / 2
        log_middle = math.log(middle)
        tail_probability = sum(
            math.exp(k * log_middle - middle - log_factorials[k]) * probability
            for k, probability in enumerate(reversed(cumulative_probabilities))
        )
        low, high = (middle, high) if tail_probability > tail else (low, middle)
    return high
