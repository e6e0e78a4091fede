"""Refuses a life table of the author's own SQL whose cells lack some times.

Their patients were at risk before them. Nothing here can tell whether the SQL drops patients.
"""

import itertools
import math
from collections.abc import Sequence

from msgspec import UNSET

from riverbend.aggregator.measures import mask_present_cells
from riverbend.inference.cells import (
    MIN_DETECTION_DEVIATIONS,
    Cell,
    NoisedTable,
    check_subset,
    split_cells,
    sum_column,
)
from riverbend.inference.lineage import Origin, get_source, list_measures, trace_scanned_names
from riverbend.system.errors import InvalidRequestError

_NULL_ADVICE = (
    "Give a censored patient her time of follow-up, put longer follow-up into the last time with "
    "least(), and remove patients without any follow-up with WHERE in sql"
)


def check_follow_up(
    result: NoisedTable,
    groups: Sequence[Sequence[Cell]],
    columns: tuple[str, str, str],
    group_keys: Sequence[str],
    is_follow_up_complete: bool,
) -> None:
    """Raise InvalidRequestError unless each curve has a cell for every time.

    `columns` are time, events and total. A curve has a group's cells with equal group_keys.
    """
    release, (time, events, total) = result.release, columns
    scanned_names = trace_scanned_names(release, get_source(release, time))
    names = {name for _, name in scanned_names}
    measures = [*list_measures(release, events), *list_measures(release, total)]
    if not all(names.intersection(key.name for key in item.table.keys) for item in measures):
        raise InvalidRequestError(
            f"{time} must be a group key of the SELECT that counts {events} and {total}"
        )
    _check_keys(result, time, names, is_follow_up_complete)
    for cells in (part for group in groups for part in split_cells(group, group_keys).values()):
        for name in (events, total):
            if not _has_all_times([c.origins[name] for c in cells if name in c.origins], names):
                raise _build_selection_error(time)
        check_subset(cells, events, total)
        _check_null_times(cells, time, total, names)


def _build_selection_error(time: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"sql selects cells by {time}, which drops patients who were at risk; keep all times. "
        "Remove the filter, LIMIT or QUALIFY, and add labels with a LEFT JOIN"
    )


def _check_keys(
    result: NoisedTable, time: str, names: set[str], is_follow_up_complete: bool
) -> None:
    """Refuse keys `names` whose cells do not have every patient."""
    release, request = result.release, getattr(result, "request", None)
    # A catalog's query has its own release, whose keys have only the values that it selects.
    approved = request.release if request else release
    truncated_keys = approved.truncated_keys
    if truncated_keys is UNSET:
        truncated_keys = tuple(request.draft.statistic.keys) if request else ()
    declared = [name for name in truncated_keys if name.lower() in map(str.lower, names)]
    if declared and not is_follow_up_complete:
        raise InvalidRequestError(
            f"keys.{declared[0]} can drop patients who were at risk, and bias survival. Declare "
            "every time from 0 on, put longer follow-up into the last one with least() in sql, and "
            "count no event after it"
        )
    selected, released = (
        {key.name: set(key.values) - {None} for table in item.tables for key in table.keys}
        for item in (release, approved)
    )
    if any(selected.get(name) != released.get(name) for name in names):
        raise _build_selection_error(time)


def _has_all_times(origins: Sequence[Origin], names: set[str]) -> bool:
    """Return whether `origins` have each value of the keys `names`, for each of the other keys."""
    if not origins:
        return True
    first, present = origins[0], {item.key_values for item in origins}
    is_other = [key.name not in names for key in first.table.keys]
    strata = {tuple(itertools.compress(values, is_other)) for values in present}
    cells = enumerate(itertools.product(*(key.values for key in first.table.keys)))
    missing_indexes = [
        index
        for index, values in cells
        if values not in present and tuple(itertools.compress(values, is_other)) in strata
    ]
    if not missing_indexes:
        return True
    # Above a join or a window, a result has no row for a cell that it estimates to be empty.
    return not mask_present_cells(first.totals, first.table_index)[missing_indexes, 0].any()


def _check_null_times(cells: Sequence[Cell], time: str, total: str, names: set[str]) -> None:
    cells = [cell for cell in cells if cell.row[time] is None and total in cell.origins]
    for origin in (cell.origins[total] for cell in cells):
        pairs = zip(origin.table.keys, origin.key_values, strict=True)
        if all(value is not None for key, value in pairs if key.name in names):
            raise InvalidRequestError(f"sql replaces values of {time} by NULL. {_NULL_ADVICE}")
    count = sum_column(cells, total)
    if count.value > MIN_DETECTION_DEVIATIONS * math.sqrt(count.variance):
        raise InvalidRequestError(
            f"{time} is NULL for about {count.value:,.0f} patients, and dropping them would "
            f"bias survival. {_NULL_ADVICE}"
        )
