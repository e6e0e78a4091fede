"""Refuses a life table that can lack some times. Their patients were at risk before them."""

import math
from collections.abc import Sequence

from msgspec import UNSET

from riverbend.inference.cells import (
    MIN_DETECTION_DEVIATIONS,
    Cell,
    NoisedTable,
    check_subset,
    sum_column,
)
from riverbend.inference.lineage import (
    get_source,
    list_measures,
    trace_expressions,
    trace_scanned_names,
)
from riverbend.inference.time_filters import TimeTrace
from riverbend.model.expressions import Column
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Relation,
    Scan,
    Window,
    list_scans,
    walk_relation,
)
from riverbend.model.release import ReleaseSpec
from riverbend.protocol.documents import RequestDocument
from riverbend.system.errors import InvalidRequestError

_NULL_ADVICE = (
    "Give a censored patient her time of follow-up, put longer follow-up into the last time with "
    "least(), and remove patients without any follow-up with WHERE in sql"
)


def check_follow_up(
    result: NoisedTable, groups: Sequence[Sequence[Cell]], time: str, events: str, total: str
) -> None:
    """Raise InvalidRequestError if the cells of `groups` can lack patients because of `time`."""
    release = result.release
    scanned_names = trace_scanned_names(release, get_source(release, time))
    names = {name for _, name in scanned_names}
    _check_keys(result, time, names)
    measures = list_measures(release, events, total)
    if any(item.component.max_contributions > 1 for item in measures):
        raise InvalidRequestError(
            f"a patient can be in several rows of the life table; {total} must count her only at "
            "the time at which her follow-up ends, so aggregate over one row per patient"
        )
    scans = [item.scan for item in measures]
    if any(_can_drop_times(release, node, scans, time) for node in walk_relation(release.output)):
        raise InvalidRequestError(
            f"sql selects cells by {time}, by their rank or by a noised value, which drops "
            "patients who were at risk; keep all times. Remove LIMIT, QUALIFY and HAVING, and add "
            "labels with a LEFT JOIN"
        )
    if not {scan.table_index for scan in scans} <= {index for index, _ in scanned_names}:
        raise InvalidRequestError(
            f"{time} must be a group key of the SELECT that counts {events} and {total}"
        )
    if request := getattr(result, "request", None):
        for name in sorted(names):
            _check_patient_rows(request, name)
    for cells in groups:
        check_subset(cells, events, total)
        count = sum_column((cell for cell in cells if cell.row[time] is None), total)
        if count.value > MIN_DETECTION_DEVIATIONS * math.sqrt(count.variance):
            raise InvalidRequestError(
                f"{time} is NULL for about {count.value:,.0f} patients, and dropping them would "
                f"bias survival. {_NULL_ADVICE}"
            )


def _check_keys(result: NoisedTable, time: str, names: set[str]) -> None:
    """Refuse keys `names` whose cells do not have every patient."""
    release, request = result.release, getattr(result, "request", None)
    # A catalog's query has its own release, whose keys have only the values that it selects.
    approved = request.release if request else release
    declared_names = {name.lower() for name in request.draft.statistic.keys} if request else set()
    truncated_names = declared_names
    if approved.truncated_keys is not UNSET:
        truncated_names = {name.lower() for name in approved.truncated_keys}
    if truncated := sorted(name for name in names if name.lower() in truncated_names):
        raise InvalidRequestError(
            f"keys.{truncated[0]} can drop patients who were at risk, and bias survival. Declare "
            "every time from 0 on, put longer follow-up into the last one with least() in sql, and "
            "count no event after it"
        )
    selected, released = (
        {key.name: set(key.values) for table in item.tables for key in table.keys}
        for item in (release, approved)
    )
    if any(selected.get(name) != released.get(name) for name in names):
        raise InvalidRequestError(
            f"sql selects cells by {time}, which drops patients who were at risk; keep all times"
        )


def _check_patient_rows(request: RequestDocument, name: str) -> None:
    """Refuse SQL in which patients reach no cell because of their value of the key `name`."""
    trace = TimeTrace(request.draft.statistic, name)
    if test := trace.find_upper_limit():
        raise InvalidRequestError(
            f"`{test}` in sql drops patients who were at risk, and biases survival. Put longer "
            "follow-up into the last time with least(), and count no event after it"
        )
    keys = (key for table in request.release.tables for key in table.keys if key.name == name)
    is_declared = name.lower() in map(str.lower, request.draft.statistic.keys)
    if is_declared and any(None not in key.values for key in keys) and trace.has_explicit_null():
        raise InvalidRequestError(
            f"sql can give a NULL time, which keys.{name} drops although its patients were at "
            f"risk. {_NULL_ADVICE}"
        )


def _can_drop_times(release: ReleaseSpec, node: Relation, scans: Sequence[Scan], time: str) -> bool:
    """Return whether `node` selects cells of `scans` by anything but keys other than `time`."""
    if not isinstance(node, Filter | Join):
        return False
    selected_input = node.right if isinstance(node, Join) and node.kind == "left" else node
    if not set(scans).intersection(list_scans(selected_input)):
        return False
    columns = trace_expressions(release, get_source(release, time))
    time_names = {name for _, name in trace_scanned_names(release, get_source(release, time))}
    for item in walk_relation(node):
        if isinstance(item, Window | Group):
            outputs = item.functions if isinstance(item, Window) else item.aggregates
            columns.update(function.output for function in outputs)
        elif isinstance(item, Scan):
            other_keys = {key.name for key in release.tables[item.table_index].keys} - time_names
            pairs = zip(item.columns, item.sources, strict=True)
            columns.update(column for column, name in pairs if name not in other_keys)
    tested = trace_expressions(release, node.condition)
    return any(isinstance(item, Column) for item in tested & columns)
