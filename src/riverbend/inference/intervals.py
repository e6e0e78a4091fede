"""Score intervals for noised values, and their combination by recovering variance estimates.

Each function returns a quantity's estimate and interval at a normal quantile z, so that a test can
be the inversion of its interval.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from riverbend.inference.cells import Noised
from riverbend.inference.estimates import Z_95, compute_p_value

# A divisor must be this many deviations of its noise for the delta method to hold.
MIN_DIVISOR_DEVIATIONS = 4
_MAX_Z_SCORE = 38
# An interval allows for a divisor up to this many deviations below the threshold that it has
# passed. A smaller one passes in under 1% of the runs.
_MAX_SHORTFALL = 2.36
# A divisor this many deviations above its threshold passes it with certainty.
_CERTAIN_EXCESS = 6


class Interval(NamedTuple):
    """An estimate, which is NaN if noise hides it, and its confidence limits."""

    estimate: float
    low: float
    high: float

    def to_row(self, factor: float = 1) -> dict[str, float | None]:
        """Return the values of a row of Estimates."""
        return {k: None if math.isnan(v) else float(v * factor) for k, v in self._asdict().items()}


def bound_selected_divisor(observed: float, threshold: float, z: float) -> float:
    """Return the lower limit of a divisor, given that it was observed above `threshold`.

    All three are in deviations of its noise. A small divisor passes only if noise has inflated it.
    """

    def compute_tail(value: float) -> float:
        return math.erfc(value / math.sqrt(2)) / 2

    low, high = threshold - _MAX_SHORTFALL, observed - z
    if not low < high < threshold + _CERTAIN_EXCESS:
        return high
    for _ in range(40):
        middle = (low + high) / 2
        is_low = compute_tail(observed - middle) < compute_tail(z) * compute_tail(
            threshold - middle
        )
        low, high = (middle, high) if is_low else (low, middle)
    return low


def compute_divisor_margin(divisor: Noised, threshold: float, z: float) -> float:
    """Return by how much the true divisor can be less, given that it is above `threshold`."""
    if not (deviation := math.sqrt(divisor.variance)):
        return 0.0
    observed = divisor.value / deviation
    return (observed - bound_selected_divisor(observed, threshold, z)) * deviation


def _invert_score_test(
    events: Noised, total: Noised, z: float, maximum: float, unit: float = 1
) -> Interval:
    """Return all r for which events - r * total is within z deviations of 0.

    Its sampling variance is unit * r * total * (1 - r / maximum). Without noise this is Wilson's
    interval, and without sampling error it is Fieller's. The upper limit also allows for the noise
    without which `total` would have been hidden.
    """
    if total.value <= Z_95 * math.sqrt(total.variance):
        return Interval(math.nan, 0, maximum)
    selected = Noised(total.value, (compute_divisor_margin(total, Z_95, z) / z) ** 2)
    high = _solve_score_test(events, selected, z, maximum, unit).high
    return _solve_score_test(events, total, z, maximum, unit)._replace(high=high)


def _solve_score_test(
    events: Noised, total: Noised, z: float, maximum: float, unit: float
) -> Interval:
    count, size = min(max(events.value, 0), maximum * total.value), total.value
    square = size**2 + z**2 * (unit * size / maximum - total.variance)
    if square <= 0:
        return Interval(count / size, 0, maximum)
    center = (count + z**2 * unit / 2) * size / square
    margin = math.sqrt(max(center**2 - (count**2 - z**2 * events.variance) / square, 0))
    low, high = min(center - margin, count / size), max(center + margin, count / size)
    return Interval(count / size, max(low, 0), min(high, maximum))


def bound_proportion(events: Noised, total: Noised, z: float) -> Interval:
    """Return the share of `total` patients who are among `events`."""
    return _invert_score_test(events, total, z, 1)


def bound_odds(events: Noised, total: Noised, z: float) -> Interval:
    """Return the odds of bound_proportion."""
    return Interval(*(_divide(share, 1 - share) for share in bound_proportion(events, total, z)))


def bound_rate(events: Noised, person_time: Noised, z: float, dispersion: float = 1) -> Interval:
    """Return a rate whose events have `dispersion` times the variance of a Poisson count."""
    return _invert_score_test(events, person_time, z, math.inf, dispersion)


def bound_weighted_rate(
    strata: Sequence[tuple[float, Noised, Noised]], z: float, dispersion: float = 1
) -> Interval:
    """Return the sum over strata of a weight times the rate of its events in its person-time."""
    rate = noise = upper_noise = sampling = total = 0.0
    for weight, events, time in strata:
        if time.value <= MIN_DIVISOR_DEVIATIONS * math.sqrt(time.variance):
            return Interval(math.nan, 0, math.inf)
        factor, count = weight / time.value, max(events.value, 0.5)
        rate += factor * events.value / (1 + time.variance / time.value**2)
        noise += factor**2 * (events.variance + (count / time.value) ** 2 * time.variance)
        margin = compute_divisor_margin(time, MIN_DIVISOR_DEVIATIONS, z)
        increase = count * margin / (time.value - margin) if margin < time.value else math.inf
        upper_noise += factor**2 * (events.variance + (increase / z) ** 2)
        sampling, total = sampling + factor**2 * count, total + factor * count
    unit = dispersion * sampling / total
    lower, upper = (
        _solve_score_test(Noised(rate, variance), Noised(1, 0), z, math.inf, unit)
        for variance in (noise, upper_noise)
    )
    return lower._replace(high=upper.high)


def bound_mean(mean: Noised, deviation: Noised, total: Noised, z: float) -> Interval:
    """Return a mean of `total` patients, whose values have the standard deviation `deviation`."""
    if math.isnan(mean.value + deviation.value) or total.value <= 1:
        return Interval(math.nan, -math.inf, math.inf)
    margin = z * math.sqrt(mean.variance + deviation.value**2 / total.value)
    return Interval(mean.value, mean.value - margin, mean.value + margin)


def bound_normal(value: float, variance: float, low: float, high: float) -> Interval:
    """Return the 95% interval of a normal estimate, whose true value is from low to high."""
    margin = Z_95 * math.sqrt(variance)
    return Interval(*(min(max(value + item, low), high) for item in (0, -margin, margin)))


def bound_deviation(variance: Noised, sampling_unit: float, z: float) -> Interval:
    """Return the root of `variance`, an estimate whose sampling variance is sampling_unit times it.

    The estimate is that of a variance of at least 0, even if noise hides it.
    """
    value = max(variance.value, 0)
    center = value + z**2 * sampling_unit / 2
    margin = math.sqrt(center**2 - value**2 + z**2 * variance.variance)
    return Interval(*(math.sqrt(max(x, 0)) for x in (value, center - margin, center + margin)))


def subtract_intervals(first: Interval, second: Interval) -> Interval:
    """Return the difference of two independent quantities, by Newcombe's method."""
    if math.isnan(estimate := first.estimate - second.estimate):
        return Interval(estimate, first.low - second.high, first.high - second.low)
    return Interval(
        estimate,
        estimate - math.hypot(first.estimate - first.low, second.high - second.estimate),
        estimate + math.hypot(first.high - first.estimate, second.estimate - second.low),
    )


def divide_intervals(first: Interval, second: Interval) -> Interval:
    """Return all ratios r of independent, non-negative quantities with 0 in first - r * second."""

    def find_lower_limit(top: Interval, bottom: Interval) -> float:
        if not (top.low > 0 and bottom.high < math.inf and bottom.estimate >= 0):
            return 0.0
        if math.isinf(top.estimate):
            return top.low / bottom.high
        product, constant = top.estimate * bottom.estimate, top.low * (2 * top.estimate - top.low)
        square = bottom.high * (2 * bottom.estimate - bottom.high)
        return _divide(constant, product + math.sqrt(max(product**2 - constant * square, 0)))

    limits = find_lower_limit(first, second), _divide(1, find_lower_limit(second, first))
    return Interval(_divide(first.estimate, second.estimate), *limits)


def divide_signed_interval(first: Interval, second: Interval) -> Interval:
    """Return divide_intervals for a `first` of any sign. It is unbounded if `second` can be 0."""

    def negate_interval(item: Interval) -> Interval:
        return Interval(-item.estimate, -item.high, -item.low)

    def find_upper_limit(top: Interval) -> float:
        if top.high <= 0:
            return -divide_intervals(negate_interval(top), second).low
        if not (second.low > 0 and top.high < math.inf):
            return math.inf
        product, constant = top.estimate * second.estimate, top.high * (2 * top.estimate - top.high)
        square = second.low * (2 * second.estimate - second.low)
        return (product + math.sqrt(max(product**2 - constant * square, 0))) / square

    limits = -find_upper_limit(negate_interval(first)), find_upper_limit(first)
    return Interval(_divide(first.estimate, second.estimate), *limits)


def _divide(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else dividend * math.inf


def invert_interval(compute_interval: Callable[[float], Interval], null_value: float) -> float:
    """Return the p-value at which the interval reaches null_value."""
    from scipy.optimize import bisect

    def test_exclusion(z: float) -> int:
        interval = compute_interval(z)
        return -1 if interval.low <= null_value <= interval.high else 1

    if test_exclusion(1e-6) == (outcome := test_exclusion(_MAX_Z_SCORE)):
        return float(outcome < 0)
    return compute_p_value(bisect(test_exclusion, 1e-6, _MAX_Z_SCORE, xtol=1e-6))
