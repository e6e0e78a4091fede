"""Reads life tables from a result: those that [survival] declares, or those of other SQL."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from riverbend.inference.cells import (
    Cell,
    Columns,
    Noised,
    NoisedTable,
    list_names,
    list_notices,
    read_groups,
    split_cells,
    sum_column,
)
from riverbend.inference.estimates import Z_95
from riverbend.inference.follow_up import check_follow_up
from riverbend.inference.intervals import MIN_DIVISOR_DEVIATIONS
from riverbend.inference.periods import Array
from riverbend.model import analyses as names
from riverbend.model.analyses import OUTCOME, PATIENTS, PERIOD, Survival
from riverbend.system.errors import InvalidRequestError

DAY = "day"
# A count of the patients who are left out is reported beyond this many deviations of its noise.
_DETECTION_DEVIATIONS = 4
# With less noise than this, a count below one half is 0.
_MAX_EXACT_VARIANCE = 0.01


class Counts(NamedTuple):
    """Noised counts and the variances of their noise. The last axis is time."""

    values: Array
    variances: Array

    def add_counts(self, other: "Counts", sign: int = 1) -> "Counts":
        """Return the sum or, with a sign of -1, the difference. Their noise is independent."""
        return Counts(self.values + sign * other.values, self.variances + other.variances)

    def select_times(self, indexes: Any) -> "Counts":
        """Return the counts at a slice, mask or array of indexes."""
        return Counts(self.values[..., indexes], self.variances[..., indexes])

    def sum_later_times(self) -> "Counts":
        """Return the total of each time and all later ones."""
        return Counts(*(np.flip(np.flip(values, -1).cumsum(-1), -1) for values in self))

    def mask_usable(self) -> Any:
        """Return the times at which noise does not hide the count, so that it can be a divisor."""
        return self.values > np.maximum(MIN_DIVISOR_DEVIATIONS * np.sqrt(self.variances), 0.5)

    def mask_empty(self) -> Any:
        """Return the times at which the count is certainly 0."""
        return (self.values < 0.5) & (self.variances < _MAX_EXACT_VARIANCE)

    def compute_step_variances(self) -> Array:
        """Return the variance that each time adds to totals over it and all later times."""
        return -np.diff(self.variances, axis=-1, append=0)


class LifeTable(NamedTuple):
    """The counts of one curve. The noise of at_risk is a sum over this and later times."""

    # The values of the keys of the curve, and of each of its times.
    key_values: dict[str, Any]
    times: list[dict[str, Any]]
    events: Counts
    competing_events: Counts
    at_risk: Counts
    # The fewest and the most patients who can be at risk on one day of a period, apart from its
    # events. None if they equal at_risk.
    min_at_risk: Counts | None = None
    max_at_risk: Counts | None = None

    def select_times(self, start_index: int) -> "LifeTable":
        """Return the table from the time at start_index on."""
        counts = (item and item.select_times(slice(start_index, None)) for item in self[2:])
        return LifeTable(self.key_values, self.times[start_index:], *counts)  # type: ignore[arg-type]


class LifeTables(NamedTuple):
    """The tables of a result, with the keys that separate them and the name of their time."""

    keys: list[str]
    time: str
    tables: list[LifeTable]
    notices: list[str]


def _read_counts(cells: Sequence[Cell], time: str, times: Sequence[Any], column: str) -> Counts:
    parts = split_cells(cells, [time])
    totals = [sum_column(parts.get((value,), ()), column) for value in times]
    return Counts(*np.reshape(totals, (len(times), 2)).T)


def read_stated_tables(
    result: NoisedTable,
    columns: tuple[str, str, str],
    by: Columns,
    by_hospital: bool,
    group_keys: Sequence[str],
    is_follow_up_complete: bool,
) -> LifeTables:
    """Return the tables of the author's own SQL, with one for each value of group_keys.

    `columns` are a key of times, and the counts of the events and of all patients whose follow-up
    ended at each.
    """
    time, events, total = columns
    keys, groups = read_groups(result, by, by_hospital, (events, total), [time, *group_keys])
    cell_groups = [cells for _, cells in groups]
    check_follow_up(result, cell_groups, columns, group_keys, is_follow_up_complete)
    tables = []
    for values, cells in groups:
        times = {cell.row[time] for cell in cells} - {None}
        if any(isinstance(value, str) for value in times):
            raise InvalidRequestError(
                f"{time} must be a number or a date, since text has no time order"
            )
        ordered = sorted(times)
        for levels, part in split_cells(cells, group_keys).items():
            counts, exits = (_read_counts(part, time, ordered, name) for name in (events, total))
            key_values = values | dict(zip(group_keys, levels, strict=True))
            labels = [{time: value} for value in ordered]
            zeros = Counts(*np.zeros((2, len(ordered))))
            tables.append(LifeTable(key_values, labels, counts, zeros, exits.sum_later_times()))
    return LifeTables([*keys, *group_keys], time, tables, list_notices(result))


def read_declared_tables(
    result: NoisedTable, survival: Survival, by: Columns, by_hospital: bool
) -> LifeTables:
    """Return a table for each value of the keys `by`, by default those that survival declares."""
    keys = list(survival.by) if by is None else list_names(by)
    if unknown_keys := [name for name in keys if name not in survival.by]:
        raise InvalidRequestError(
            f"survival.by lacks {unknown_keys[0]}; it has {', '.join(survival.by) or 'no key'}"
        )
    keys, groups = read_groups(result, [*keys, OUTCOME], by_hospital, [PATIENTS], [PERIOD])
    keys.remove(OUTCOME)
    outcomes: dict[tuple[Any, ...], dict[str, list[Cell]]] = {}
    for values, cells in groups:
        outcomes.setdefault(tuple(values[key] for key in keys), {})[values[OUTCOME]] = cells
    tables = [
        _build_declared_table(survival, dict(zip(keys, values, strict=True)), cells)
        for values, cells in outcomes.items()
    ]
    return LifeTables(keys, DAY, tables, list_notices(result) + _list_omissions(result, survival))


def _build_declared_table(
    survival: Survival, key_values: dict[str, Any], cells: dict[str, list[Cell]]
) -> LifeTable:
    periods, shown = range(survival.period_count + 1), slice(survival.period_count)
    events, competing, censored = (
        _read_counts(cells.get(name, ()), PERIOD, periods, PATIENTS)
        for name in (names.EVENT, names.COMPETING_EVENT, names.CENSORED)
    )
    next_periods = range(1, len(periods) + 1)
    entries = _read_counts(cells.get(names.ENTERED, ()), PERIOD, next_periods, PATIENTS)
    exits = events.add_counts(competing).add_counts(censored)
    at_risk = exits.add_counts(entries, -1).sum_later_times()
    min_at_risk = max_at_risk = None
    if survival.period_days > 1:
        # The subtraction removes the noise of those cells.
        min_at_risk = Counts(*np.subtract(at_risk, censored)).select_times(shown)
    if _is_detected(unknown := sum_column(cells[names.NO_END], PATIENTS)):
        added_count = unknown.value + Z_95 * math.sqrt(unknown.variance)
        max_at_risk = at_risk._replace(values=at_risk.values + added_count).select_times(shown)
    times = [{PERIOD: n, DAY: (n + 1) * survival.period_days - 1} for n in periods[:-1]]
    events, competing, at_risk = (item.select_times(shown) for item in (events, competing, at_risk))
    return LifeTable(key_values, times, events, competing, at_risk, min_at_risk, max_at_risk)


def _is_detected(count: Noised) -> bool:
    return count.value > max(_DETECTION_DEVIATIONS * math.sqrt(count.variance), 0.5)


def _list_omissions(result: NoisedTable, survival: Survival) -> list[str]:
    entry = f", or they have no {survival.entry} or leave in its period" if survival.entry else ""
    reasons = {
        names.NOT_AT_RISK: f"were never at risk, and are left out: they have no {survival.start} "
        f"or their follow-up ends before it{entry}.",
        names.NO_END: f"have neither an event nor {survival.end}. The estimates leave them out, "
        "and the intervals allow for any follow-up. Give them an end with coalesce in sql.",
    }
    notices = []
    for values, cells in read_groups(result, OUTCOME, False, [PATIENTS])[1]:
        if values[OUTCOME] in reasons and _is_detected(count := sum_column(cells, PATIENTS)):
            notices.append(f"About {count.value:,.0f} patients {reasons[values[OUTCOME]]}")
    return notices
