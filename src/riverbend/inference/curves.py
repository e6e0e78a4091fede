"""The Kaplan-Meier and Aalen-Johansen curves of noised counts, with intervals by the delta method.

No count is clipped before a product, since that would bias a finely binned curve.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from riverbend.aggregator.implied_ranges import fit_monotonic
from riverbend.inference.cells import Noised
from riverbend.inference.estimates import Z_95
from riverbend.inference.intervals import (
    MIN_DIVISOR_DEVIATIONS,
    bound_proportion,
    compute_divisor_margin,
)
from riverbend.inference.life_tables import Counts
from riverbend.inference.periods import Array

# A risk set is early if a later one is over this many times as large.
_MIN_RISK_SET_GROWTH = 2


class Curve(NamedTuple):
    """The share of patients who have had an event by each time. NaN is hidden by noise."""

    estimates: Array
    lows: Array
    highs: Array


def estimate_incidence(events: Counts, competing_events: Counts | None, at_risk: Counts) -> Curve:
    """Return the cumulative incidence of `events`. Without competing_events it is 1 - survival.

    It ends where noise hides the number at risk. A time at which nobody is at risk adds no event to
    the estimates, but any share can have had one, so the later upper limits are 1.
    """
    is_usable = at_risk.mask_usable()
    is_usable &= np.logical_and.accumulate(is_usable | at_risk.mask_empty())
    events, at_risk = events.select_times(is_usable), at_risk.select_times(is_usable)
    if competing_events:
        curve = _estimate_aalen_johansen(events, competing_events.select_times(is_usable), at_risk)
    else:
        curve = _estimate_kaplan_meier(events, at_risk)
    curve = _allow_for_early_risk_sets(curve, at_risk, competing_events is not None)
    indexes = np.cumsum(is_usable)
    estimates, lows, highs = (np.append(0.0, values)[indexes] for values in curve)
    has_later_time = np.flip(np.logical_or.accumulate(np.flip(is_usable)))
    is_complete = np.logical_and.accumulate(is_usable)
    if competing_events:
        # Everybody can have had the competing event at a time that nobody was observed.
        lows = np.maximum.accumulate(np.where(is_complete, lows, 0))
    return Curve(
        np.where(has_later_time, estimates, math.nan), lows, np.where(is_complete, highs, 1.0)
    )


def _allow_for_early_risk_sets(curve: Curve, at_risk: Counts, has_competing_events: bool) -> Curve:
    """Return curve with limits that allow for unobserved events in its smallest early risk set.

    Under delayed entry, a time with few patients at risk and no event adds nothing to the sampling
    variance, although its hazard can reach Wilson's limit for no events.
    """
    sizes, (estimates, lows, highs) = at_risk.values, curve
    later_maxima = np.flip(np.maximum.accumulate(np.flip(sizes)))
    is_early = sizes * _MIN_RISK_SET_GROWTH < later_maxima
    if not is_early.any():
        return curve
    hazards = np.maximum.accumulate(is_early * Z_95**2 / (sizes + Z_95**2))
    highs = estimates + np.hypot(highs - estimates, (1 - estimates) * hazards)
    if has_competing_events:
        lows = estimates - np.hypot(estimates - lows, estimates * hazards)
        lows = np.flip(np.minimum.accumulate(np.flip(lows)))
    return Curve(estimates, lows.clip(0), np.maximum.accumulate(highs).clip(None, 1))


def _compute_secant_factors(at_risk: Counts) -> Array:
    """Return the rise of 1 / at_risk at its lower limit, over that of the delta method.

    A number at risk that is barely usable can be inflated, which hides part of the hazard.
    """

    def compute_factor(count: Noised) -> float:
        if not (margin := compute_divisor_margin(count, MIN_DIVISOR_DEVIATIONS, Z_95)):
            return 1.0
        return margin / (1 - margin / count.value) / (Z_95 * math.sqrt(count.variance))

    return np.array(list(map(compute_factor, map(Noised, *at_risk))))


def _build_curve(
    shares: Array, sizes: Array, compute_noise: Callable[[Array | float], Array], at_risk: Counts
) -> Curve:
    """Return monotonic estimates and score limits.

    `sizes` are those of uncensored samples with the sampling variance of `shares`. compute_noise
    gives the variance of their noise, for a factor on each derivative by the number at risk.
    """
    noise = compute_noise(1)
    upper_noise = np.maximum(compute_noise(_compute_secant_factors(at_risk)), noise)
    # A size cannot exceed the largest number at risk so far, nor fall below the smallest.
    sizes = np.fmax(sizes, np.minimum.accumulate(at_risk.values))
    sizes = np.fmin(sizes, np.maximum.accumulate(at_risk.values))

    def compute_limits(variances: Array, end: str) -> Array:
        intervals = (
            bound_proportion(Noised(share * size, variance * size**2), Noised(size, 0), Z_95)
            for share, variance, size in zip(shares, variances, sizes, strict=True)
        )
        limits = np.array([getattr(interval, end) for interval in intervals])
        return fit_monotonic(limits, noise, is_increasing=True)

    estimates = fit_monotonic(shares, noise, is_increasing=True).clip(0, 1)
    lows, highs = compute_limits(noise, "low"), compute_limits(upper_noise, "high")
    return Curve(estimates, np.minimum(lows, estimates), np.maximum(highs, estimates))


def _compute_hazards(events: Counts, at_risk: Counts) -> Array:
    hazards: Array = events.values / (at_risk.values + at_risk.variances / at_risk.values)
    return np.minimum(hazards, 1)


def _estimate_kaplan_meier(events: Counts, at_risk: Counts) -> Curve:
    hazards = _compute_hazards(events, at_risk)
    survival = np.cumprod(1 - hazards)
    # The derivatives of -log(survival) by each count of events.
    slopes = 1 / (at_risk.values * np.maximum(1 - hazards, 1 / (at_risk.values + 1)))
    step_variances = at_risk.compute_step_variances()

    def compute_noise(factors: Array | float) -> Array:
        risk_slopes = np.cumsum(hazards * slopes * factors)
        terms = events.variances * slopes**2 + step_variances * risk_slopes**2
        variances: Array = terms.cumsum() + (at_risk.variances - step_variances) * risk_slopes**2
        variances *= np.cumprod(1 / (at_risk.values * slopes)) ** 2
        return variances

    # The divisor is Greenwood's sum.
    with np.errstate(all="ignore"):
        sizes = (1 - survival) / survival / np.cumsum(hazards * slopes)
    return _build_curve(1 - survival, sizes, compute_noise, at_risk)


def _estimate_aalen_johansen(events: Counts, competing_events: Counts, at_risk: Counts) -> Curve:
    size = at_risk.values
    hazards, others = (_compute_hazards(item, at_risk) for item in (events, competing_events))
    remaining = np.maximum(1 - hazards - others, 0)
    earlier_survival = np.append(1.0, np.cumprod(remaining))[:-1]
    incidence = np.cumsum(earlier_survival * hazards)
    # The derivative of the incidence F at a later time by each hazard is offset + slope * F.
    inverses = 1 / np.maximum(remaining, 1 / (size + 1))
    by_other = np.array([incidence * inverses, -inverses])
    by_event = by_other + np.array([earlier_survival, np.zeros(size.size)])
    by_both = by_event * hazards + by_other * others
    step_variances = at_risk.compute_step_variances()

    def sum_squares(derivatives: Array, weights: Array) -> Array:
        offsets, slopes = derivatives
        sums = np.cumsum(weights * [offsets**2, offsets * slopes, slopes**2], 1)
        total: Array = sums[0] + 2 * sums[1] * incidence + sums[2] * incidence**2
        return total

    def compute_noise(factors: Array | float) -> Array:
        by_risk = np.cumsum(by_both * factors / size, 1)
        variances = sum_squares(by_event, events.variances / size**2)
        variances += sum_squares(by_other, competing_events.variances / size**2)
        variances += sum_squares(by_risk, step_variances)
        later_variances = at_risk.variances - step_variances
        variances += later_variances * (by_risk[0] + by_risk[1] * incidence) ** 2
        return np.maximum(variances, 0)

    # The two counts of events are multinomial.
    sampling = sum_squares(by_event, hazards / size) + sum_squares(by_other, others / size)
    sampling -= sum_squares(by_both, 1 / size)
    with np.errstate(all="ignore"):
        sizes = incidence * (1 - incidence) / sampling
    return _build_curve(incidence, sizes, compute_noise, at_risk)
