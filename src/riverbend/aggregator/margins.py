"""The 95% margin of the noise in a total over owners: a sum of discrete Laplace samples."""

import functools
import itertools
import math

TAIL_PROBABILITY = 0.025
_NORMAL_QUANTILE = 1.959963984540054
# Above this count, the series is within one part in a million of the exact quantile.
MAX_EXACT_COUNT = 100
# A sum of more samples is so nearly normal that its quantiles grow with the root of their count.
_MAX_SOLVED_COUNT = 1000


def match_continuous_scale(scale: float) -> float:
    """Return the continuous Laplace scale whose variance equals that of discrete scale."""
    return math.exp(-0.5 / scale) / -math.expm1(-1 / scale)


def compute_margin(scale: float, owner_count: int, tail: float = TAIL_PROBABILITY) -> int:
    """Return the least integer that the total noise exceeds with a probability of about tail."""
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
