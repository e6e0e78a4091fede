"""Proportions, rates and means, and their comparisons between groups.

An argument such as `events` or `total` is the name of a column of the result. There is a row for
each value of the keys in `by` and, with by_hospital, for each hospital and for all together.
"""

import dataclasses
import functools
import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

from riverbend.inference import intervals
from riverbend.inference.cells import (
    Cell,
    Columns,
    NoisedTable,
    check_columns,
    check_subset,
    get_analysis,
    list_names,
    list_notices,
    read_groups,
    split_cells,
    sum_column,
)
from riverbend.inference.declared_rates import bind_rate, list_product_columns
from riverbend.inference.estimates import INTERVAL_NOTE, Z_95, Estimates
from riverbend.inference.intervals import Interval
from riverbend.inference.losses import ColumnLosses, QuotientKind, list_event_loss_notices
from riverbend.inference.means import check_deviation, read_mean
from riverbend.model.analyses import EVENTS, PERSON_YEARS, Rate
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.views.formatting import format_value

_LIMITS_NOTICE = (
    "low, high and any p_value allow for what the request's limits can have cut off. "
    "low_within_limits and high_within_limits cover only the value of the rows that they keep."
)


class Quantity(NamedTuple):
    """What is estimated in each group. `bind` gives a group's interval as a function of z."""

    name: str
    method: str
    counts: Sequence[str]
    bind: Callable[[list[Cell]], Callable[[float], Interval]]
    # As in read_groups.
    inner_keys: Sequence[str] = ()
    other_columns: Sequence[str] = ()
    shares_patients: bool = False
    # For a quotient of totals: the columns of its events and its total, and its kind.
    quotient: tuple[str, str, QuotientKind] | None = None
    # For a mean: its column.
    mean: str | None = None

    def read_groups(
        self, result: NoisedTable, by: Columns, by_hospital: bool
    ) -> tuple[list[str], list[tuple[dict[str, Any], list[Cell]]]]:
        """Return the keys and the groups for which it is estimated."""
        columns = self.counts, self.inner_keys, self.other_columns
        return read_groups(result, by, by_hospital, *columns, self.shares_patients)


class _GroupIntervals:
    """Gives each group's confidence interval, and the same within the request's limits."""

    def __init__(self, result: NoisedTable, quantity: Quantity) -> None:
        self._quantity = quantity
        names = quantity.quotient[:2] if quantity.quotient else list_names(quantity.mean)
        self._losses = ColumnLosses(result, names)

    def bind_cells(self, cells: list[Cell]) -> list[Callable[[float], Interval]]:
        """Return both as functions of z."""
        limited = self._quantity.bind(cells)
        if quotient := self._quantity.quotient:
            return [self._losses.bound_quotient(cells, *quotient).widen_function(limited), limited]
        assert self._quantity.mean
        return [self._losses.widen_mean(cells[0], self._quantity.mean, limited), limited]


def _add_limited_intervals(
    result: NoisedTable, table: Estimates, limited_rows: Sequence[Mapping[str, float | None]]
) -> Estimates:
    """Return table with the ends of limited_rows, unless they all equal its own."""
    pairs, ends = list(zip(table.rows, limited_rows, strict=True)), ("low", "high")
    if all(row[end] == other[end] for row, other in pairs for end in ends):
        return table
    rows = [row | {f"{end}_within_limits": other[end] for end in ends} for row, other in pairs]
    notices = [*table.notices, _LIMITS_NOTICE, *result.caveats.loss_notices]
    notices += list_event_loss_notices(result)
    return dataclasses.replace(table, rows=rows, notices=notices)


def _bind_totals(
    function: Callable[..., Interval], *columns: str
) -> Callable[[list[Cell]], Callable[[float], Interval]]:
    return lambda cells: functools.partial(function, *(sum_column(cells, c) for c in columns))


def _define_proportion(events: str, total: str, is_odds: bool = False) -> Quantity:
    def bind(cells: list[Cell]) -> Callable[[float], Interval]:
        check_subset(cells, events, total)
        function = intervals.bound_odds if is_odds else intervals.bound_proportion
        return _bind_totals(function, events, total)(cells)

    kind: QuotientKind = "odds" if is_odds else "proportion"
    quotient = events, total, kind
    return Quantity(f"{kind} of {events}", "Wilson score", (events, total), bind, quotient=quotient)


def _name_rate_columns(
    result: NoisedTable, events: str | None, person_time: str | None
) -> tuple[str, str]:
    if isinstance(get_analysis(result), Rate):
        if events not in (None, EVENTS) or person_time not in (None, PERSON_YEARS):
            raise InvalidRequestError("the request has [rate], so omit events and person_time")
        return EVENTS, PERSON_YEARS
    if not (events and person_time):
        raise InvalidRequestError(
            "the request declares no rate, so name events and person_time, or add a [rate] section"
        )
    return events, person_time


def _define_rate(result: NoisedTable, events: str, person_time: str) -> Quantity:
    def bind(cells: list[Cell]) -> Callable[[float], Interval]:
        totals = sum_column(cells, events), sum_column(cells, person_time)
        return bind_rate(result, cells, functools.partial(intervals.bound_rate, *totals))

    quantity = Quantity(
        f"rate of {events}", "Poisson score", [events], bind, quotient=(events, person_time, "rate")
    )
    if isinstance(rate := get_analysis(result), Rate):
        columns = [events, person_time, *list_product_columns(result)]
        name = f"rate of {rate.events}"
        return quantity._replace(name=name, method="robust score", counts=(), other_columns=columns)
    check_columns(result, "total", person_time)
    # A patient's person-time may be split among strata or exposures.
    return quantity._replace(other_columns=[person_time], shares_patients=True)


def _define_mean(result: NoisedTable, mean: str, deviation: str, total: str) -> Quantity:
    def bind(cells: list[Cell]) -> Callable[[float], Interval]:
        if len(cells) > 1:
            raise InvalidRequestError("means cannot be added up; name all other keys in `by`")
        return functools.partial(intervals.bound_mean, *read_mean(cells[0], mean, deviation))

    check_columns(result, "mean", mean)
    check_deviation(result, mean, deviation)
    return Quantity(f"mean {mean}", "normal", [total], bind, other_columns=[mean], mean=mean)


def _estimate_quantity(
    result: NoisedTable, quantity: Quantity, by: Columns, by_hospital: bool, per: float = 1
) -> Estimates:
    if not 0 < per < math.inf:
        raise InvalidRequestError(f"per must be greater than 0, got {per}")
    keys, groups = quantity.read_groups(result, by, by_hospital)
    group_intervals, rows, limited_rows = _GroupIntervals(result, quantity), [], []
    for values, cells in groups:
        function, limited = group_intervals.bind_cells(cells)
        rows.append(values | function(Z_95).to_row(per))
        limited_rows.append(limited(Z_95).to_row(per))
    name = quantity.name + f" per {per:,g}" * (per != 1)
    method = f"The {name} has a {quantity.method} interval. {INTERVAL_NOTE}"
    table = Estimates(name[0].upper() + name[1:], method, keys, rows, list_notices(result))
    return _add_limited_intervals(result, table, limited_rows)


def _compare_groups(
    result: NoisedTable,
    quantity: Quantity,
    group: str,
    reference: object,
    by: Columns,
    by_hospital: bool,
    *,
    is_ratio: bool,
) -> Estimates:
    keys, groups = quantity._replace(inner_keys=[group]).read_groups(result, by, by_hospital)
    combine = intervals.divide_intervals if is_ratio else intervals.subtract_intervals
    reference, rows = result.rows[0][group] if reference is None else reference, []

    def compare_levels(*functions: Callable[[float], Interval]) -> dict[str, float | None]:
        def compute_interval(z: float) -> Interval:
            return combine(*(function(z) for function in functions))

        p_value = intervals.invert_interval(compute_interval, float(is_ratio))
        return compute_interval(Z_95).to_row() | {"p_value": p_value}

    group_intervals, limited_rows = _GroupIntervals(result, quantity), []
    for values, cells in groups:
        parts = split_cells(cells, [group])
        levels = {key: group_intervals.bind_cells(part) for (key,), part in parts.items()}
        if reference not in levels or len(levels) < 2:
            raise InvalidRequestError(
                f"{group} must have the reference {quote_value(reference)} and another value; "
                f"it has {quote_value(list(levels))}"
            )
        baseline, limited_baseline = levels.pop(reference)
        for key, (function, limited) in levels.items():
            rows.append(values | {group: key} | compare_levels(function, baseline))
            limited_rows.append(combine(limited(Z_95), limited_baseline(Z_95)).to_row())
    title = f"{'Ratio' if is_ratio else 'Difference'} of the {quantity.name}"
    method = (
        f"The {quantity.name} was compared with that for {group} = {format_value(reference)}, by "
        f"recovering variance estimates from {quantity.method} intervals. {INTERVAL_NOTE}"
    )
    arguments = title, method, [*keys, group], rows, list_notices(result)
    table = Estimates(*arguments, style="ratio" if is_ratio else "linear")
    return _add_limited_intervals(result, table, limited_rows)


def estimate_proportion(
    result: NoisedTable, events: str, total: str, *, by: Columns = None, by_hospital: bool = False
) -> Estimates:
    """Return the share of `total` patients that `events` counts."""
    return _estimate_quantity(result, _define_proportion(events, total), by, by_hospital)


def estimate_rate(
    result: NoisedTable,
    events: str | None = None,
    person_time: str | None = None,
    *,
    per: float = 1,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return the events for `per` units of person_time. With [rate], it needs only the result."""
    quantity = _define_rate(result, *_name_rate_columns(result, events, person_time))
    if by is None and (rate := get_analysis(result)):
        by = rate.by
    return _estimate_quantity(result, quantity, by, by_hospital, per)


def estimate_standardized_rate(
    result: NoisedTable,
    events: str,
    person_time: str,
    stratum: str,
    weights: Mapping[Any, float],
    *,
    per: float = 1,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return the rate in a standard population, whose size for each value of stratum is `weights`.

    A key of weights may also be the value's text, as the names of an R vector are.
    """
    sizes = {format_value(key): float(size) for key, size in weights.items()}
    if not all(0 <= size < math.inf for size in sizes.values()) or not any(sizes.values()):
        raise InvalidRequestError("weights must be finite and at least 0, and not all 0")

    def bind(cells: list[Cell]) -> Callable[[float], Interval]:
        parts = {format_value(key): part for (key,), part in split_cells(cells, [stratum]).items()}
        if differences := parts.keys() ^ sizes.keys():
            raise InvalidRequestError(
                f"weights must list exactly the values of {stratum}, but only one of them has "
                f"{quote_value(min(differences))}; a weight of 0 leaves a stratum out"
            )
        strata = [
            (
                size / sum(sizes.values()),
                sum_column(parts[key], events),
                sum_column(parts[key], person_time),
            )
            for key, size in sizes.items()
            if size
        ]
        return bind_rate(result, cells, functools.partial(intervals.bound_weighted_rate, strata))

    _name_rate_columns(result, events, person_time)
    rate = _define_rate(result, events, person_time)
    quantity = rate._replace(
        name=f"{stratum}-standardized {rate.name}", bind=bind, inner_keys=[stratum]
    )
    return _estimate_quantity(result, quantity, by, by_hospital, per)


def estimate_mean(
    result: NoisedTable,
    mean: str,
    deviation: str,
    total: str,
    *,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return a mean over those of `total` patients who have a value, as AVG counts them.

    `deviation` is the STDDEV of the same values.
    """
    return _estimate_quantity(result, _define_mean(result, mean, deviation, total), by, by_hospital)


def estimate_risk_difference(
    result: NoisedTable,
    events: str,
    total: str,
    group: str,
    *,
    reference: object = None,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return each group's proportion less that of `reference`, by default the first."""
    quantity = _define_proportion(events, total)
    return _compare_groups(result, quantity, group, reference, by, by_hospital, is_ratio=False)


def estimate_risk_ratio(
    result: NoisedTable,
    events: str,
    total: str,
    group: str,
    *,
    reference: object = None,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return each group's proportion over that of `reference`, by default the first."""
    quantity = _define_proportion(events, total)
    return _compare_groups(result, quantity, group, reference, by, by_hospital, is_ratio=True)


def estimate_odds_ratio(
    result: NoisedTable,
    events: str,
    total: str,
    group: str,
    *,
    reference: object = None,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return each group's odds over those of `reference`, by default the first."""
    quantity = _define_proportion(events, total, is_odds=True)
    return _compare_groups(result, quantity, group, reference, by, by_hospital, is_ratio=True)


def estimate_rate_ratio(
    result: NoisedTable,
    events: str,
    person_time: str,
    group: str,
    *,
    reference: object = None,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return each group's rate over that of `reference`, by default the first."""
    quantity = _define_rate(result, *_name_rate_columns(result, events, person_time))
    return _compare_groups(result, quantity, group, reference, by, by_hospital, is_ratio=True)


def estimate_mean_difference(
    result: NoisedTable,
    mean: str,
    deviation: str,
    total: str,
    group: str,
    *,
    reference: object = None,
    by: Columns = None,
    by_hospital: bool = False,
) -> Estimates:
    """Return each group's mean less that of `reference`, by default the first."""
    quantity = _define_mean(result, mean, deviation, total)
    return _compare_groups(result, quantity, group, reference, by, by_hospital, is_ratio=False)
