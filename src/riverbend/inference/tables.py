"""A study's table of baseline characteristics, and its attrition."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from riverbend.aggregator.implied_ranges import fit_monotonic
from riverbend.inference.cells import (
    MIN_DETECTION_DEVIATIONS,
    Columns,
    Noised,
    NoisedTable,
    add_values,
    list_names,
    list_notices,
    read_groups,
    sum_column,
)
from riverbend.inference.estimates import INTERVAL_NOTE, Z_95, Estimates
from riverbend.inference.intervals import (
    MIN_DIVISOR_DEVIATIONS,
    Interval,
    bound_deviation,
    divide_signed_interval,
    subtract_intervals,
)
from riverbend.inference.means import Variance, read_variance
from riverbend.inference.measures import estimate_mean, estimate_proportion
from riverbend.system.errors import InvalidRequestError

_COUNT_NOTE = "The interval of a number of patients covers the privacy noise."
# The customary limit of a negligible standardized difference.
_MAX_BALANCED_DIFFERENCE = 0.1
_UNKNOWN = Interval(math.nan, -math.inf, math.inf)


def _tabulate_count(count: Noised, estimate: float) -> dict[str, Any]:
    margin = Z_95 * math.sqrt(count.variance)
    values = estimate, min(count.value - margin, estimate), max(count.value + margin, estimate)
    return {k: max(round(v), 0) for k, v in zip(("estimate", "low", "high"), values, strict=True)}


class _Characteristic(NamedTuple):
    """A proportion or a mean in one group. Only a mean has a variance, unless noise hides it."""

    value: Interval
    is_mean: bool = False
    variance: Variance | None = None


def build_table_one(
    result: NoisedTable,
    total: str,
    *,
    group: str | None = None,
    proportions: Columns = None,
    means: Mapping[str, str] | None = None,
) -> Estimates:
    """Return a row for each characteristic and group, starting with the number of patients.

    `proportions` are counts of patients. `means` maps each AVG column to its STDDEV column, which
    gives `deviation`. standardized_difference compares a group with the first. Both have their
    limits as NAME_low and NAME_high, and are None if noise hides the deviation.
    """
    keys, groups = read_groups(result, group, False, [total])
    names = ["deviation", *(["standardized_difference"] if keys else [])]
    empty_cells = {key: None for name in names for key in _tabulate_limits(name, _UNKNOWN)}
    rows = []
    for values, cells in groups:
        count = sum_column(cells, total)
        rows.append(
            {"characteristic": total} | values | _tabulate_count(count, count.value) | empty_cells
        )
    parts: dict[str, list[_Characteristic]] = {}
    for name in list_names(proportions):
        shares = estimate_proportion(result, name, total, by=group).rows
        parts[name] = [_Characteristic(_read_interval(row)) for row in shares]
    for name, deviation in (means or {}).items():
        averages = estimate_mean(result, name, deviation, total, by=group).rows
        _, cell_groups = read_groups(result, group, False, [total], other_columns=[deviation])
        parts[name] = [
            # Like its deviation, a mean here is that of the winsorized values.
            _Characteristic(
                _read_interval(row, "_within_limits"), True, read_variance(cell, deviation)
            )
            for row, (_, [cell]) in zip(averages, cell_groups, strict=True)
        ]
    doubtful_names: dict[str, None] = {}
    for name, part in parts.items():
        for (values, _), item in zip(groups, part, strict=True):
            row = {"characteristic": name} | values | item.value.to_row() | empty_cells
            if item.is_mean:
                row |= _tabulate_limits("deviation", _bound_deviation(item.variance))
            if item is not part[0]:
                difference = _standardize_difference(item, part[0])
                row |= _tabulate_limits("standardized_difference", difference)
                is_small = abs(difference.estimate) <= _MAX_BALANCED_DIFFERENCE
                if (
                    not is_small
                    and max(difference.low, -difference.high) <= _MAX_BALANCED_DIFFERENCE
                ):
                    doubtful_names[name] = None
            rows.append(row)
    notices = list_notices(result)
    if doubtful_names:
        notices.append(
            f"The table shows neither balance nor imbalance in {', '.join(doubtful_names)}: the "
            f"interval of the standardized difference has values within {_MAX_BALANCED_DIFFERENCE} "
            "of 0, and beyond."
        )
    is_clamped = bool(means) and any(item.cause == "clamping" for item in result.cutoff_counts)
    subject = "means of values that are winsorized at their bounds" if is_clamped else "means"
    method = f"Characteristics are proportions or {subject}. {INTERVAL_NOTE} {_COUNT_NOTE}"
    return Estimates("Table 1", method, ["characteristic", *keys], rows, notices)


def _read_interval(row: Mapping[str, Any], suffix: str = "") -> Interval:
    ends = (row.get(end + suffix, row[end]) for end in ("low", "high"))
    return Interval(math.nan if row["estimate"] is None else row["estimate"], *ends)


def _tabulate_limits(name: str, interval: Interval) -> dict[str, Any]:
    names = name, f"{name}_low", f"{name}_high"
    return dict(zip(names, interval.to_row().values(), strict=True))


def _is_hidden(variance: Variance) -> bool:
    return variance.estimate.value < MIN_DIVISOR_DEVIATIONS * math.sqrt(variance.estimate.variance)


def _bound_deviation(variance: Variance | None) -> Interval:
    if variance is None:
        return _UNKNOWN._replace(low=0)
    interval = bound_deviation(*variance, Z_95)
    return interval._replace(estimate=math.nan) if _is_hidden(variance) else interval


def _standardize_difference(item: _Characteristic, reference: _Characteristic) -> Interval:
    """Return the difference over the root of the two groups' average variance."""
    if not item.is_mean:
        return _standardize_proportions(item.value, reference.value)
    difference = subtract_intervals(item.value, reference.value)
    if not (item.variance and reference.variance) or math.isnan(difference.estimate):
        return _UNKNOWN
    total = add_values([item.variance.estimate, reference.variance.estimate])
    sampling_unit = max(item.variance.sampling_unit, reference.variance.sampling_unit) / 2
    average = Variance(Noised(total.value / 2, total.variance / 4), sampling_unit)
    interval = divide_signed_interval(difference, bound_deviation(*average, Z_95))
    is_hidden = _is_hidden(average) or math.isinf(interval.estimate)
    return interval._replace(estimate=math.nan) if is_hidden else interval


def _standardize_proportions(first: Interval, second: Interval) -> Interval:
    """The difference rises with the first proportion and falls with the second."""

    def compute_difference(share: float, other: float) -> float:
        if variance := (share * (1 - share) + other * (1 - other)) / 2:
            return (share - other) / math.sqrt(variance)
        return 0.0 if share == other else math.copysign(math.inf, share - other)

    low, high = (
        compute_difference(first.low, second.high),
        compute_difference(first.high, second.low),
    )
    if not math.isfinite(estimate := compute_difference(first.estimate, second.estimate)):
        return Interval(math.nan, low, high)

    def compute_margin(share: float, other: float) -> float:
        changes = (
            compute_difference(share, second.estimate),
            compute_difference(first.estimate, other),
        )
        return math.hypot(*(value - estimate for value in changes))

    low = max(estimate - compute_margin(first.low, second.high), low)
    return Interval(estimate, low, min(estimate + compute_margin(first.high, second.low), high))


def build_attrition(result: NoisedTable, counts: Columns, *, step: str | None = None) -> Estimates:
    """Return the patients who remain after each step, which never rise, and those `removed` by it.

    The steps are the columns `counts` in order or, for one column, the values of the key `step`.
    """
    names = list_names(counts)
    if not names or (step and len(names) > 1):
        raise InvalidRequestError(
            "counts must name a column for each step, or one column with step"
        )
    _, groups = read_groups(result, step, False, names)
    labels = [values[step] for values, _ in groups] if step else names
    totals = [sum_column(cells, name) for _, cells in groups for name in names]
    values, variances = np.transpose(totals)
    margins = MIN_DETECTION_DEVIATIONS * np.sqrt(variances[1:] + variances[:-1])
    if (rises := np.diff(values) > margins).any():
        raise InvalidRequestError(
            f"the step {labels[rises.argmax() + 1]} has more patients than noise can explain; "
            "each step must count a subset of the one before it"
        )
    estimates = fit_monotonic(values, variances, is_increasing=False)
    rows: list[dict[str, Any]] = []
    for index, (label, total, estimate) in enumerate(zip(labels, totals, estimates, strict=True)):
        row, removed = {"step": label} | _tabulate_count(total, estimate), [None] * 3
        if index:
            change = add_values([totals[index - 1], total._replace(value=-total.value)])
            removed = list(_tabulate_count(change, rows[-1]["estimate"] - row["estimate"]).values())
        rows.append(
            row | dict(zip(("removed", "removed_low", "removed_high"), removed, strict=True))
        )
    method = f"Counts were made non-increasing by isotonic regression. {_COUNT_NOTE}"
    return Estimates("Attrition", method, ["step"], rows, list_notices(result))
