"""Refuses a life table that can lack some times. Their patients were at risk before them."""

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
from riverbend.inference.time_filters import TimeTrace, format_test
from riverbend.inference.time_proofs import TimeProofs, read_time_proofs
from riverbend.model.run_schemas import RunSchemas
from riverbend.protocol.documents import RequestDocument
from riverbend.query.syntax.parsing import parse_sql
from riverbend.system.errors import InvalidRequestError

_NULL_ADVICE = (
    "Give a censored patient her time of follow-up, put longer follow-up into the last time with "
    "least(), and remove patients without any follow-up with WHERE in sql"
)


def check_follow_up(
    result: NoisedTable,
    groups: Sequence[Sequence[Cell]],
    columns: tuple[str, str, str],
    group_keys: Sequence[str] = (),
) -> None:
    """Raise InvalidRequestError unless each curve has every patient, whatever her time.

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
    _check_keys(result, time, names)
    if request := getattr(result, "request", None):
        total_names = {item.measure.name for item in list_measures(release, total)}
        proofs = read_time_proofs(request, getattr(result, "run_schemas", RunSchemas()))
        for name in sorted(names):
            _check_patient_rows(request, proofs, name, total_names)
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


def _check_keys(result: NoisedTable, time: str, names: set[str]) -> None:
    """Refuse keys `names` whose cells do not have every patient."""
    release, request = result.release, getattr(result, "request", None)
    # A catalog's query has its own release, whose keys have only the values that it selects.
    approved = request.release if request else release
    truncated_keys = approved.truncated_keys
    if truncated_keys is UNSET:
        truncated_keys = tuple(request.draft.statistic.keys) if request else ()
    if declared := [name for name in truncated_keys if name.lower() in map(str.lower, names)]:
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


def _check_patient_rows(
    request: RequestDocument, proofs: TimeProofs, name: str, total_names: set[str]
) -> None:
    """Refuse SQL in which patients reach no cell because of their value of the key `name`."""
    trace = TimeTrace(parse_sql(request.draft.statistic.sql), name, proofs.redundant_tests)
    item = next(trace.list_time_filters(total_names), None)
    if (sql := format_test(*item) if item else (proofs.limited_keys or {}).get(name)) is not None:
        test = f"`{sql}`" if sql else "a join, subquery or condition on other rows"
        raise InvalidRequestError(
            f"{test} in sql drops, or may drop, patients with a later time, which biases survival. "
            "Select the cohort by what is known at the start. End follow-up with least(last, "
            "start + 365) or least(last, DATE '2020-12-31'), and count no event after that"
        )
    keys = (key for table in request.release.tables for key in table.keys if key.name == name)
    is_declared = name.lower() in map(str.lower, request.draft.statistic.keys)
    if is_declared and any(None not in key.values for key in keys) and trace.null_terms:
        raise InvalidRequestError(
            f"sql can give a NULL time, which keys.{name} drops although its patients were at "
            f"risk. {_NULL_ADVICE}"
        )
    if proofs.limited_keys is None:
        raise InvalidRequestError(
            "a release before 0.5 submitted the request, and its sql compiles with no known "
            "schema, so a limit on the time cannot be ruled out. Read the result again while the "
            "hub lists its datasets, which costs nothing. If that fails too, submit a new request"
        )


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
