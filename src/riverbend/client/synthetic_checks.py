"""Finds probable mistakes in a request by executing it on synthetic rows."""

import contextlib
import datetime
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.analyses import Survival
from riverbend.model.expressions import decode_value
from riverbend.model.release import CellTable, Key
from riverbend.model.scalars import format_scalar, parse_scalar
from riverbend.model.schema import Schema
from riverbend.model.statistic import (
    KeyDomain,
    ParameterDomain,
    ParameterValue,
    Statistic,
    decode_parameters,
    get_first_parameters,
    round_down_to_step,
)
from riverbend.query.analyses import format_follow_up
from riverbend.query.compiler import bind_patient_rows, compile_statistic
from riverbend.query.patient_rows import COHORT
from riverbend.query.syntax.parsing import parse_sql
from riverbend.storage.snapshot import Snapshot, open_snapshot
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_ROW_COUNT = 100_000
_MAX_SHOWN_VALUES = 6
# Fewer patients say too little about a share.
_MIN_PATIENT_COUNT = 30
# The shares of a cohort that later rows must change for a warning, and remove for a refusal.
_MIN_CHANGED_SHARE, _MIN_REFUSED_SHARE = 0.02, 0.2
# Follow-up that ends at a change of treatment has some later events, but rarely this share.
_MIN_LATE_EVENT_SHARE = 0.25
_LAST_DAY = "_last_day"
_COHORT_ADVICE = (
    "Select the cohort and its groups by what is known at the start, and end follow-up with `end` "
    "or `study_end`"
)
_DAYS_WARNING = (
    "The times of [survival] are numbers of days, so selection by later rows, which biases "
    "survival, can go undetected. Give the times as dates for the full check."
)


@contextlib.contextmanager
def open_synthetic_snapshot(schema: Schema, row_count: int = _ROW_COUNT) -> Iterator[Snapshot]:
    """Yield synthetic rows that depend only on the arguments."""
    with tempfile.TemporaryDirectory(prefix="riverbend-dry-run-") as directory:
        snapshot_id = create_synthetic_snapshot(schema, row_count, 0, Path(directory))
        yield open_snapshot(Path(directory, snapshot_id))


def list_synthetic_warnings(statistic: Statistic, schema: Schema) -> list[str]:
    """Return what matches no synthetic row, and the doubts about a declared life table."""
    has_text = any("'" in sql for sql in (statistic.sql, *(statistic.cohorts or {}).values()))
    has_text |= any(key.type == "text" for key in statistic.keys.values())
    has_text |= any(isinstance(codes[0], str) for codes in (statistic.code_lists or {}).values())
    if statistic.model or not (has_text or statistic.analysis):
        return []
    with open_synthetic_snapshot(schema) as snapshot:
        if isinstance(statistic.analysis, Survival):
            warnings = _list_follow_up_warnings(statistic, statistic.analysis, snapshot)
            warnings += _check_selection(statistic, statistic.analysis, snapshot)
        else:
            warnings = []
        return _list_unmatched_warnings(statistic, snapshot) + warnings


def refuse_later_selection(statistic: Statistic, schema: Schema) -> None:
    """Raise InvalidRequestError if later rows remove many patients from a declared life table."""
    if isinstance(statistic.analysis, Survival):
        with open_synthetic_snapshot(schema) as snapshot:
            _check_selection(statistic, statistic.analysis, snapshot)


def _list_parameter_values(statistic: Statistic) -> list[dict[str, ParameterValue]]:
    """Return the first values, and those with the last value for one parameter or for all."""
    domains = statistic.parameters
    first, last = get_first_parameters(domains), {}
    for name, domain in domains.items():
        texts = list(domain.values or ())
        if not texts:
            maximum = parse_scalar(domain.type, domain.maximum, name)
            texts = [format_scalar(round_down_to_step(domain, maximum))]
        last[name] = texts[: domain.max_items] if domain.is_list else texts[-1]
    choices = [first, *(first | {name: value} for name, value in last.items())]
    choices += [last] if len(last) > 1 else []
    return [decode_parameters(domains, item) for item in choices]


def _list_unmatched_warnings(statistic: Statistic, snapshot: Snapshot) -> list[str]:
    if any(item.type == "text" and not item.values for item in statistic.parameters.values()):
        # The run's text decides what matches, and has its own check.
        return []
    plan = compile_statistic(statistic, snapshot.schema)
    prepared, start, subjects = ReferenceStatistic(plan, snapshot), 0, list[str]()
    has_match = np.any([prepared.execute(item) for item in _list_parameter_values(statistic)], 0)
    for table in plan.release.aggregate_tables:
        matches = []
        for component in table.components:
            size = table.cell_count * component.bin_count
            matches.append(has_match[start : start + size].reshape(table.cell_count, -1).any(1))
            start += size
        subjects += _list_unmatched_parts(statistic, table, np.array(matches))
    return [
        f"No synthetic row matches {subject}. Check the spelling of its texts and labels, unless "
        "only real data has them."
        for subject in dict.fromkeys(subjects)
    ]


def _list_unmatched_parts(
    statistic: Statistic, table: CellTable, matches: NDArray[np.bool_]
) -> Iterator[str]:
    """matches tells, by component and cell, whether the exact value differs from 0."""
    if not matches.any():
        yield "the SQL's conditions"
        return
    for measure in table.measures:
        if not matches[measure.component_indexes[0]].any():
            yield quote_value(measure.name)
            if statistic.analysis:
                break
    cells = np.asarray(matches.any(0)).reshape([len(key.values) for key in table.keys])
    declared_names = {name.lower() for name, key in statistic.keys.items() if key.type == "text"}
    for index, key in enumerate(table.keys):
        if statistic.analysis and key.name.lower() not in map(str.lower, statistic.analysis.by):
            continue
        is_matched = [bool(part.any()) for part in np.moveaxis(cells, index, 0)]
        values = [v for v, flag in zip(key.values, is_matched, strict=True) if not flag]
        values = [value for value in values if value is not None]
        # A flag or label that is computed from a misspelled text has only one value.
        if key.values == (0,):
            yield f"any value but 0 of the key {quote_value(key.name)}"
        elif values and (key.name.lower() in declared_names or sum(is_matched) == 1):
            yield f"{_format_values(key, values)} of the key {quote_value(key.name)}"


def _format_values(key: Key, values: Sequence[object]) -> str:
    texts = [quote_value(decode_value(item, key.type)) for item in values[:_MAX_SHOWN_VALUES]]  # type: ignore[arg-type]
    omitted_count = len(values) - len(texts)
    return ", ".join(texts) + (f" and {omitted_count:,} more" if omitted_count else "")


def _count_patients(
    statistic: Statistic,
    snapshot: Snapshot,
    select_sql: str,
    parameter_values: Sequence[Mapping[str, ParameterValue]],
    earlier_ctes: Sequence[str] = (),
) -> NDArray[np.int64] | None:
    """Return, for each of parameter_values, the cells of select_sql, which reads COHORT."""
    cohort = parse_sql(statistic.sql).sql("duckdb", comments=False)
    sql = f"WITH {', '.join([*earlier_ctes, f'{COHORT} AS ({cohort})'])} {select_sql}"
    statistic = replace(statistic, sql=sql, max_rows_per_patient=1, analysis=UNSET)
    try:
        plan = compile_statistic(statistic, snapshot.schema)
    except InvalidRequestError:
        # The added SQL passes a limit of the compiler, which is no mistake of the request.
        return None
    prepared, size = ReferenceStatistic(plan, snapshot), plan.release.tables[0].value_count
    return np.array([prepared.execute(values)[:size] for values in parameter_values])


def _list_follow_up_warnings(
    statistic: Statistic, survival: Survival, snapshot: Snapshot
) -> list[str]:
    limits = [str(survival.period_days * survival.period_count - 1)]
    limits += ["_study_end"] if survival.study_end else []
    has_event = f"_event BETWEEN 0 AND least({', '.join(limits)})"
    has_no_end = "_event IS NULL AND _end IS NULL AND _start IS NOT NULL"
    has_no_end += " AND _competing_event IS NULL" if survival.competing_event else ""
    outcome = f"""CASE WHEN {has_event} AND _event > _end THEN 1 WHEN {has_event} THEN 2
        WHEN {has_no_end} THEN 3 ELSE 0 END"""
    sql = (
        f", {format_follow_up(survival)} SELECT {outcome} AS k, count(*) FROM _follow_up GROUP BY k"
    )
    keys = {"k": KeyDomain(type="int", minimum="0", maximum="3")}
    arguments = snapshot, sql, _list_parameter_values(statistic)
    if (counts := _count_patients(replace(statistic, keys=keys), *arguments)) is None:
        return []
    _, late_count, event_count, no_end_count = counts.sum(0).tolist()
    warnings = []
    if late_count > _MIN_LATE_EVENT_SHARE * (late_count + event_count):
        warnings.append(
            f"In synthetic rows, {late_count / (late_count + event_count):.0%} of the values of "
            f"{survival.event} are after {survival.end}, so they are not counted. If follow-up "
            f"lasts until the event, let `end` be greatest({survival.end}, {survival.event})."
        )
    elif counts.any() and not event_count:
        warnings.append(
            f"No synthetic patient has {survival.event} during follow-up. Check the spelling of "
            "its texts and labels, unless only real data has them."
        )
    if no_end_count:
        warnings.append(
            f"Some synthetic patients have neither an event nor {survival.end}, which widens the "
            "intervals. Give them an end with coalesce in sql."
        )
    return warnings


def _check_selection(statistic: Statistic, survival: Survival, snapshot: Snapshot) -> list[str]:
    """Return a warning, or refuse, if rows after a day change who has started by that day.

    Without the rows after it, a cohort that depends only on the past has the same patients. If
    the times are numbers of days, only a decrease of the patients with follow-up is detectable.
    """
    tables = [
        (table, table.get_column(table.order_column))
        for table in snapshot.schema.list_tables()
        if table.order_column and table.get_column(table.order_column).type == "date"
    ]
    start = bind_patient_rows(statistic, snapshot.schema).describe_column(survival.start, "start")
    if not tables:
        return []
    has_dates = start.type.kind == "date"
    years = {
        (datetime.date(1970, 1, 1) + datetime.timedelta(days)).year
        for _, column in tables
        for days in (column.minimum, column.maximum)
    }
    days = [
        datetime.date(year, month, 1)
        for year in range(max(min(years), 1990), min(max(years), 2040) + 1)
        for month in (1, 4, 7, 10)
    ]
    if not days:
        return []
    domain = ParameterDomain(type="date", minimum=str(days[0]), maximum=str(days[-1]))
    extended = replace(statistic, parameters=statistic.parameters | {_LAST_DAY: domain})
    values = [
        item | {_LAST_DAY: day} for item in _list_parameter_values(statistic)[:2] for day in days
    ]
    keys = "".join(f'"{name}", ' for name in survival.by)
    exit_time = f'coalesce("{survival.event}", "{survival.end}")'
    has_started = " AND ".join(
        f'"{name}" <= ${_LAST_DAY}' if has_dates else f'"{name}" < {exit_time}'
        for name in (survival.start, survival.entry)
        if name
    )
    # The compiler requires a use of each parameter.
    has_started += f" AND ${_LAST_DAY} IS NOT NULL"
    sql = f"SELECT {keys}count(*) FROM {COHORT} WHERE {has_started}{' GROUP BY ALL' * bool(keys)}"
    earlier_rows = [
        f'"{table.table}" AS (SELECT * FROM "{table.table}" WHERE "{column.name}" <= ${_LAST_DAY})'
        for table, column in tables
    ]
    full, earlier = (
        _count_patients(extended, snapshot, sql, values, ctes) for ctes in ((), earlier_rows)
    )
    warnings = [] if has_dates else [f"{_DAYS_WARNING} {_COHORT_ADVICE}."]
    if full is None or earlier is None:
        return warnings
    sizes = np.maximum(full.sum(1), earlier.sum(1))
    sizes = np.where(sizes < _MIN_PATIENT_COUNT, np.inf, sizes)
    if (share := ((earlier - full).sum(1) / sizes).max()) >= _MIN_REFUSED_SHARE:
        raise InvalidRequestError(
            f"sql drops patients because of rows after {survival.start}, which biases survival: "
            f"up to {share:.0%} of a synthetic cohort. {_COHORT_ADVICE}"
            + ("" if has_dates else ". If those rows precede the start, give the times as dates")
        )
    if not has_dates:
        return warnings
    changes = np.maximum((full - earlier).clip(0).sum(1), (earlier - full).clip(0).sum(1))
    if (share := (changes / sizes).max()) >= _MIN_CHANGED_SHARE:
        return [
            f"Rows after {survival.start} decide whether up to {share:.0%} of a synthetic cohort "
            f"are selected, or their group, which can bias survival. {_COHORT_ADVICE}."
        ]
    return []
