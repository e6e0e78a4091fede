"""Kaplan-Meier curves and the log-rank test, from a life table with noised counts.

For each value of the key `time`, the column `total` counts the patients whose follow-up ended then,
and `events` those of them who had the event.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from riverbend.aggregator.implied_ranges import fit_monotonic
from riverbend.inference.cells import (
    Cell,
    Columns,
    Noised,
    NoisedTable,
    list_notices,
    read_groups,
    split_cells,
    sum_column,
)
from riverbend.inference.estimates import INTERVAL_NOTE, Z_95, Estimates
from riverbend.inference.follow_up import check_follow_up
from riverbend.inference.intervals import (
    MIN_DIVISOR_DEVIATIONS,
    Interval,
    bound_proportion,
    compute_divisor_margin,
)
from riverbend.inference.periods import Array
from riverbend.system.errors import InvalidRequestError


class _LifeTable(NamedTuple):
    """Counts and the variances of their noise. The last axis is time."""

    events: Array
    event_variances: Array
    exits: Array
    exit_variances: Array


def _sum_later(values: Array) -> Array:
    return np.flip(np.flip(values, -1).cumsum(-1), -1)


def _list_times(cells: Sequence[Cell], time: str) -> list[Any]:
    times = {cell.row[time] for cell in cells} - {None}
    if any(isinstance(value, str) for value in times):
        raise InvalidRequestError(
            f"{time} must be a number or a date, since text has no time order"
        )
    return sorted(times)


def _read_counts(cells: Sequence[Cell], time: str, times: list[Any], *columns: str) -> Array:
    parts = split_cells(cells, [time])
    totals = [[sum_column(parts.get((value,), ()), name) for name in columns] for value in times]
    return np.reshape(totals, (len(times), 4)).T


def _count_usable_times(table: _LifeTable) -> int:
    """Return for how many times noise does not hide the number at risk."""
    minimum = MIN_DIVISOR_DEVIATIONS * np.sqrt(_sum_later(table.exit_variances))
    return int(np.logical_and.accumulate(_sum_later(table.exits) > minimum).sum())


def estimate_survival(
    result: NoisedTable,
    time: str,
    events: str,
    total: str,
    *,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return the share without an event at the end of each time, and the number at_risk in it."""
    keys, groups = read_groups(result, by, by_hospital, (events, total), [time])
    check_follow_up(result, [cells for _, cells in groups], (time, events, total))
    rows = []
    for values, cells in groups:
        times = _list_times(cells, time)
        table = _LifeTable(*_read_counts(cells, time, times, events, total))
        curve = _estimate_curve(table)
        curve += [Interval(math.nan, 0, curve[-1].high if curve else 1)] * (len(times) - len(curve))
        at_risk = fit_monotonic(*map(_sum_later, table[2:]), is_increasing=False).clip(0)
        rows += [
            values | {time: value} | interval.to_row() | {"at_risk": round(count)}
            for value, interval, count in zip(times, curve, at_risk, strict=True)
        ]
    method = (
        "Survival was estimated by the Kaplan-Meier method with Greenwood's variance, and made "
        f"non-increasing by isotonic regression. {INTERVAL_NOTE}"
    )
    title = f"Survival without {events}"
    return Estimates(title, method, [*keys, time], rows, list_notices(result), "curve")


def _estimate_curve(table: _LifeTable) -> list[Interval]:
    """No count is clipped before the product, since that would bias a finely binned curve."""
    count = _count_usable_times(table)
    at_risk, risk_variances = (_sum_later(values)[:count] for values in table[2:])
    hazards = np.minimum(table.events[:count] / (at_risk + risk_variances / at_risk), 1)
    survival = np.cumprod(1 - hazards)
    # The derivatives of -log(survival) by each count of events, and by each count of exits.
    slopes = 1 / (at_risk * np.maximum(1 - hazards, 1 / (at_risk + 1)))
    exit_slopes = np.cumsum(hazards * slopes)
    exit_variances = table.exit_variances[:count]

    def compute_noise(risk_slopes: Array) -> Array:
        terms = table.event_variances[:count] * slopes**2 + exit_variances * risk_slopes**2
        variances: Array = terms.cumsum() + (risk_variances - exit_variances) * risk_slopes**2
        variances *= np.cumprod(1 / (at_risk * slopes)) ** 2
        return variances

    noise = compute_noise(exit_slopes)
    # A number at risk that is barely usable can be inflated, which hides part of the hazard. The
    # lower limits take the slope of the secant to the least number that it can be.
    factors = list(map(_compute_secant_factor, map(Noised, at_risk, risk_variances)))
    lower_noise = np.maximum(compute_noise(np.cumsum(hazards * slopes * factors)), noise)
    estimates = fit_monotonic(survival, noise, is_increasing=False).clip(0, 1)
    # The size of an uncensored sample that has Greenwood's variance. It cannot exceed the cohort,
    # nor fall below the number at risk.
    with np.errstate(all="ignore"):
        sizes = np.fmin(np.fmax((1 - survival) / survival / exit_slopes, at_risk), at_risk[:1])

    def compute_limits(variances: Array, end: str) -> Array:
        intervals = (
            bound_proportion(Noised(share * size, variance * size**2), Noised(size, 0), Z_95)
            for share, variance, size in zip(survival, variances, sizes, strict=True)
        )
        limits = np.array([getattr(interval, end) for interval in intervals])
        return fit_monotonic(limits, noise, is_increasing=False)

    lows, highs = compute_limits(lower_noise, "low"), compute_limits(noise, "high")
    return list(map(Interval, estimates, np.minimum(lows, estimates), np.maximum(highs, estimates)))


def _compute_secant_factor(at_risk: Noised) -> float:
    """Return the rise of 1 / at_risk at its lower limit, over that of the delta method."""
    if not (margin := compute_divisor_margin(at_risk, MIN_DIVISOR_DEVIATIONS, Z_95)):
        return 1.0
    return margin / (1 - margin / at_risk.value) / (Z_95 * math.sqrt(at_risk.variance))


def compute_log_rank(
    result: NoisedTable,
    time: str,
    events: str,
    total: str,
    group: str,
    *,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return chi_square, degrees_of_freedom and p_value for equal survival in all groups."""
    from scipy.special import chdtrc

    keys, groups = read_groups(result, by, by_hospital, (events, total), [time, group])
    check_follow_up(result, [cells for _, cells in groups], (time, events, total), [group])
    rows = []
    for values, cells in groups:
        times, parts = _list_times(cells, time), split_cells(cells, [group]).values()
        if len(parts) < 2:
            raise InvalidRequestError(f"a log-rank test needs at least two values of {group}")
        counts = np.stack([_read_counts(part, time, times, events, total) for part in parts], 1)
        statistic, rank = _compute_chi_square(_LifeTable(*counts))
        p_value = float(chdtrc(rank, statistic)) if rank else 1.0
        rows.append(
            values | {"chi_square": statistic, "degrees_of_freedom": rank, "p_value": p_value}
        )
    method = "Survival was compared by a log-rank test whose variance includes the privacy noise."
    return Estimates(
        f"Log-rank test of {events} by {group}", method, keys, rows, list_notices(result)
    )


def _compute_chi_square(table: _LifeTable) -> tuple[float, int]:
    """The first axis of table is the group. Noise enters by the delta method."""
    pooled = _LifeTable(*(values.sum(0) for values in table))
    is_usable = np.arange(pooled.events.size) < _count_usable_times(pooled)
    at_risk = np.where(is_usable, _sum_later(pooled.exits), 1)
    shares, events = _sum_later(table.exits) / at_risk, pooled.events * is_usable
    differences = table.events @ is_usable - shares @ events
    weights = events * np.minimum((at_risk - events) / np.maximum(at_risk - 1, 1), 2)
    # Noise in the events adds its variance to their square.
    weights += pooled.event_variances * is_usable / at_risk
    eigenvalues, eigenvectors = np.linalg.eigh(
        np.diag(shares @ weights) - shares * weights @ shares.T
    )
    covariance = eigenvectors * eigenvalues.clip(0) @ eigenvectors.T
    for index, indicator in enumerate(np.eye(len(shares))):
        slopes = (indicator[:, None] - shares) * is_usable
        exit_slopes = np.cumsum(slopes * events / at_risk, 1)
        covariance += slopes * table.event_variances[index] @ slopes.T
        covariance += exit_slopes * table.exit_variances[index] @ exit_slopes.T
    solution, _, rank, _ = np.linalg.lstsq(covariance, differences, rcond=1e-9)
    return max(float(differences @ solution), 0.0), int(rank)
