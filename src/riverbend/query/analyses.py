"""Lowers a declared [survival] or [rate] to the ordinary statistic that a run executes.

The generated SQL determines the release of approved requests, so a change of it needs a new
version of the statistic.
"""

import math
from collections.abc import Mapping
from decimal import Decimal
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace
from sqlglot import exp

from riverbend.model import analyses as names
from riverbend.model.analyses import Analysis, Rate, Survival
from riverbend.model.statistic import MAX_ROWS_PER_PATIENT, Bounds, KeyDomain, Statistic
from riverbend.query.analysis.domains import Domain
from riverbend.query.patient_rows import COHORT, ColumnFacts, PatientRows, attach_cohort
from riverbend.system.errors import InvalidRequestError

_MAX_RATE_BOUND = 10_000
# The shares of a rate's cost. Each product has 1, since it only scales the sampling error.
_RATE_WEIGHTS = {names.EVENTS: 10, names.PERSON_YEARS: 5}


class _Lowering(NamedTuple):
    """SQL that reads the CTE COHORT, and the declarations that it needs beside those of `by`."""

    sql: str
    keys: dict[str, KeyDomain]
    bounds: dict[str, Bounds]
    weights: dict[str, int]


def declare_row_limit(statistic: Statistic, rows: PatientRows) -> Statistic:
    """Return an analysis whose max_rows_per_patient is at most what its SQL allows."""
    assert statistic.analysis
    section = statistic.analysis.section
    if isinstance(statistic.analysis, Survival):
        rows.require_one_per_patient(f"[{section}]", statistic.max_rows_per_patient == 1)
        return replace(statistic, max_rows_per_patient=1)
    rows.require_patient_level(f"[{section}]")
    if statistic.max_rows_per_patient == MAX_ROWS_PER_PATIENT and rows.max_row_count > 1:
        raise InvalidRequestError(
            f"sql can give a patient several rows; add GROUP BY {rows.privacy_unit}, or set "
            "max_rows_per_patient to the most rows that a patient has"
        )
    row_limit = min(statistic.max_rows_per_patient, max(rows.max_row_count, 1))
    return replace(statistic, max_rows_per_patient=row_limit)


def lower_analysis(statistic: Statistic, rows: PatientRows) -> tuple[Statistic, exp.Expr]:
    """Return the declarations and the syntax tree of a run. `rows` are those of statistic.sql."""
    statistic = declare_row_limit(statistic, rows)
    analysis = statistic.analysis
    assert analysis
    for name in analysis.by:
        if rows.describe_column(name, f"{analysis.section}.by").type.kind == "identifier":
            raise InvalidRequestError(f"{analysis.section}.by cannot have the identifier {name}")
    columns = {
        key: rows.describe_column(name, f"{analysis.section}.{key}")
        for key, name in analysis.get_columns().items()
    }
    if isinstance(analysis, Survival):
        _check_declarations(statistic, analysis, ())
        _check_time_types(analysis, columns)
        lowering = _lower_survival(analysis)
    else:
        _check_declarations(statistic, analysis, (analysis.events, analysis.person_years))
        lowering = _lower_rate(statistic, analysis, columns, rows)
    lowered = replace(
        statistic,
        keys=statistic.keys | lowering.keys,
        bounds=lowering.bounds,
        weights=lowering.weights or UNSET,
        analysis=UNSET,
    )
    return lowered, attach_cohort(lowering.sql, statistic.sql)


def _check_declarations(
    statistic: Statistic, analysis: Analysis, bounded_columns: tuple[str, ...]
) -> None:
    sections = ("keys", statistic.keys, analysis.by), ("bounds", statistic.bounds, bounded_columns)
    for title, entries, allowed_names in sections:
        for name in entries:
            if name.lower() not in map(str.lower, allowed_names):
                advice = f"it takes only {', '.join(allowed_names)}" if allowed_names else ""
                raise InvalidRequestError(
                    f"[{title}] has the entry {name!r}, which [{analysis.section}] does not use; "
                    + (advice or "remove it")
                )


def _check_time_types(survival: Survival, columns: Mapping[str, ColumnFacts]) -> None:
    kind = "date" if survival.study_end_date else columns["start"].type.kind
    for key, facts in columns.items():
        if facts.type.kind != kind or kind not in ("date", "integer"):
            raise InvalidRequestError(
                f"survival.{key} names {survival.get_columns()[key]}, which has the type "
                f"{facts.type.kind}; the times of [survival] must all be dates, or all whole "
                "numbers of days. The time of an event is NULL if it has not occurred"
            )


def _list_group_keys(analysis: Analysis) -> str:
    """Return the columns of `by`, each followed by a comma."""
    return "".join(f'"{name}", ' for name in analysis.by)


def format_follow_up(survival: Survival) -> str:
    """Return CTEs, of which _follow_up has each patient's times in days since her start."""
    keys, times = _list_group_keys(survival), survival.get_columns()
    times = {key: f'"{name}"' for key, name in times.items()}
    if survival.study_end_date:
        times["study_end"] = f"DATE '{survival.study_end_date}'"
    start = times.pop("start")
    days = ", ".join(f"{time} - {start} AS _{key}" for key, time in times.items())
    exits = [f"_{key}" for key in times if key != "entry"]
    return (
        f"_days AS (SELECT {keys}{start} AS _start, {days} FROM {COHORT}), "
        f"_follow_up AS (SELECT *, least({', '.join(exits)}) AS _exit FROM _days)"
    )


def _lower_survival(survival: Survival) -> _Lowering:
    """One count has every outcome as a cell, so it gets the whole epsilon unless entry is delayed.

    The last period has the patients who are still at risk after period_count periods.
    """
    keys, width, count = _list_group_keys(survival), survival.period_days, survival.period_count
    exclusions = ["_start IS NULL", "_exit < 0"]
    if survival.entry:
        # A patient is at risk from the first period that starts after her entry.
        exclusions += ["_entry IS NULL", f"(_entry > 0 AND _exit // {width} <= _entry // {width})"]
    ends = ["_event", "_end", *(["_competing_event"] if survival.competing_event else [])]
    branches = {
        " OR ".join(exclusions): names.NOT_AT_RISK,
        " AND ".join(f"{name} IS NULL" for name in ends): names.NO_END,
        f"_exit >= {width * count}": names.CENSORED,
        "_event = _exit": names.EVENT,
    }
    if survival.competing_event:
        branches["_competing_event = _exit"] = names.COMPETING_EVENT
    cases = " ".join(f"WHEN {test} THEN '{outcome}'" for test, outcome in branches.items())
    is_excluded = f"IN ('{names.NOT_AT_RISK}', '{names.NO_END}')"
    period = f"greatest(least(_exit // {width}, {count}), 0)"
    sql = f"""
        WITH {COHORT} AS (SELECT 1), {format_follow_up(survival)},
        _outcomes AS (
            SELECT *, CASE {cases} ELSE '{names.CENSORED}' END AS _outcome FROM _follow_up
        )
        SELECT * FROM (
            SELECT {keys}CASE WHEN _outcome {is_excluded} THEN 0 ELSE {period} END AS period,
                   _outcome AS outcome, count(*) AS patients
            FROM _outcomes GROUP BY ALL
        )
        WHERE (period = 0 OR NOT outcome {is_excluded})
            AND (period < {count} OR outcome = '{names.CENSORED}')"""
    if survival.entry:
        sql += f"""
        UNION ALL SELECT {keys}period, '{names.ENTERED}', patients FROM (
            SELECT {keys}greatest(least(_entry // {width} + 1, {count}), 1) AS period,
                   count(*) AS patients
            FROM _outcomes WHERE _entry > 0 AND NOT _outcome {is_excluded} GROUP BY ALL
        )
        WHERE period > 0"""
    # Inferred values would differ between schemas with other ranges of dates.
    domains = {
        names.PERIOD: KeyDomain(type="int", minimum="0", maximum=str(count)),
        "_outcome": KeyDomain(type="text", values=tuple(branches.values())),
    }
    return _Lowering(f"{sql} ORDER BY {keys}period, outcome", domains, {}, {})


def _find_rate_limits(
    statistic: Statistic, rate: Rate, columns: Mapping[str, ColumnFacts]
) -> tuple[int, Decimal]:
    """Return the most events and person-years of one row."""
    allowed_kinds = {
        "events": ("boolean", "integer"),
        "person_years": ("integer", "decimal", "double"),
    }
    declared = {name.lower(): bounds for name, bounds in statistic.bounds.items()}
    limits: dict[str, Decimal] = {}
    for key, name in rate.get_columns().items():
        facts = columns[key]
        if facts.type.kind not in allowed_kinds[key]:
            raise InvalidRequestError(
                f"rate.{key} names {name}, which has the type {facts.type.kind}; expected "
                + " or ".join(allowed_kinds[key])
            )
        from_zero = facts._replace(domain=Domain(0, facts.domain.high))
        bounds = declared.get(name.lower()) or from_zero.infer_bounds(is_duration=True)
        if bounds is None or bounds.low != 0 or bounds.high > _MAX_RATE_BOUND:
            raise InvalidRequestError(
                f"rate.{key} needs the most that one row of sql can have, up to "
                f"{_MAX_RATE_BOUND:,}; add under [bounds]: {name} = [0, ...]"
            )
        limits[key] = bounds.high
    is_flag = columns["events"].type.kind == "boolean"
    return 1 if is_flag else math.ceil(limits["events"]), limits["person_years"]


def _lower_rate(
    statistic: Statistic, rate: Rate, columns: Mapping[str, ColumnFacts], rows: PatientRows
) -> _Lowering:
    """A row with NULL or negative person-years is left out together with its events."""
    max_events, max_years = _find_rate_limits(statistic, rate, columns)
    keys, patient, row_limit = _list_group_keys(rate), "", statistic.max_rows_per_patient
    patient_events, patient_years = "_events", "_years"
    if row_limit > 1:
        if rows.privacy_unit.lower() not in (item.name.lower() for item in rows.query.fields):
            raise InvalidRequestError(
                f"[rate] with several rows per patient needs the column {rows.privacy_unit}, since "
                "those rows are not independent; select it in sql"
            )
        patient = f'"{rows.privacy_unit}", '
        window = f"OVER (PARTITION BY {(patient + keys)[:-2]})"
        patient_events, patient_years = f"sum(_events) {window}", f"sum(_years) {window}"
    bounds = {"_years": Bounds(Decimal(0), max_years)}
    events = "count_if(_events > 0)"
    if columns["events"].type.kind != "boolean" and columns["events"].domain.high > 1:
        events, bounds["_events"] = "sum(_events)", Bounds(Decimal(0), Decimal(max_events))
    measures = {names.EVENTS: events, names.PERSON_YEARS: "sum(_years)"}
    # In a quotient, both sums take the same rows of a patient who exceeds the row limit.
    measures[names.RATE] = f"{events} / sum(_years)"
    products = {
        names.EVENTS_SQUARED: ("_events * _patient_events", Decimal(max_events**2)),
        names.EVENT_YEARS: ("_events * _patient_years", max_events * max_years),
        names.YEARS_SQUARED: ("_years * _patient_years", max_years**2),
    }
    if max_events * row_limit == 1:
        del products[names.EVENTS_SQUARED]
    for name, (product, limit) in products.items():
        # With few enough digits, the sum needs no count of the patients whom rounding affects.
        high = math.ceil(limit * row_limit)
        scale = max(6 - len(str(high)), 0)
        measures[name] = f"sum(greatest(least(({product})::DECIMAL(18, {scale}), {high}), 0))"
        bounds[name] = Bounds(Decimal(0), Decimal(high))
    items = ", ".join(f"{sql} AS {name}" for name, sql in measures.items())
    sql = f"""
        WITH {COHORT} AS (SELECT 1),
        _rows AS (
            SELECT {patient}{keys}greatest("{rate.events}"::BIGINT, 0) AS _events,
                   "{rate.person_years}" AS _years
            FROM {COHORT} WHERE "{rate.person_years}" >= 0
        )
        SELECT {keys}{items} FROM (
            SELECT *, {patient_events} AS _patient_events, {patient_years} AS _patient_years
            FROM _rows
        )"""
    if rate.by:
        sql += f" GROUP BY {keys[:-2]} ORDER BY {keys[:-2]}"
    return _Lowering(sql, {}, bounds, _RATE_WEIGHTS)
