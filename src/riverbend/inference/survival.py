"""Survival curves, cumulative incidence and the log-rank test.

The result of a request with [survival] needs no names of columns. In that of other SQL, `total`
counts the patients whose follow-up ended at each value of the key `time`, and `events` those of
them who had the event.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from riverbend.aggregator.implied_ranges import fit_monotonic
from riverbend.inference.cells import Columns, NoisedTable, get_analysis, list_names
from riverbend.inference.curves import Curve, estimate_incidence
from riverbend.inference.estimates import INTERVAL_NOTE, Z_95, Estimates
from riverbend.inference.intervals import Interval
from riverbend.inference.life_tables import (
    Counts,
    LifeTable,
    LifeTables,
    read_declared_tables,
    read_stated_tables,
)
from riverbend.model.analyses import Survival
from riverbend.system.errors import InvalidRequestError

_SECTION_ADVICE = (
    "Add a [survival] section to the request, which names each patient's start, event and end"
)
_FOLLOW_UP_REQUIREMENT = (
    "no condition, join or key of its sql drops a patient by her later follow-up"
)


def _get_survival(result: NoisedTable, *columns: str | None) -> Survival | None:
    """Return the section of result, for which the caller must name no columns."""
    if not isinstance(survival := get_analysis(result), Survival):
        return None
    if any(columns):
        raise InvalidRequestError("the request has [survival], so omit time, events and total")
    return survival


def _require_columns(
    time: str | None, events: str | None, total: str | None
) -> tuple[str, str, str]:
    if not (time and events and total):
        raise InvalidRequestError(
            f"the request declares no life table, so name time, events and total. {_SECTION_ADVICE}"
        )
    return time, events, total


def estimate_survival(
    result: NoisedTable,
    time: str | None = None,
    events: str | None = None,
    total: str | None = None,
    *,
    by: Columns = None,
    by_hospital: bool = False,
    from_period: int = 0,
    is_follow_up_complete: bool = False,
) -> Estimates:
    """Return the share without an event at the end of each time, and the number at_risk in it.

    A competing event counts as an event. With from_period, the share is of the patients who reach
    that period. Without [survival], the caller must state is_follow_up_complete: that the SQL has
    dropped no patient because of what happened after her start.
    """
    if survival := _get_survival(result, time, events, total):
        tables = read_declared_tables(result, survival, by, by_hospital)
        events = " or ".join(name for name in (survival.event, survival.competing_event) if name)
    elif is_follow_up_complete:
        columns = _require_columns(time, events, total)
        tables = read_stated_tables(result, columns, by, by_hospital, (), is_follow_up_complete)
    else:
        raise InvalidRequestError(
            "the request declares no life table, and other SQL can bias survival without a sign. "
            f"{_SECTION_ADVICE}. To estimate this result as it is, check that "
            f"{_FOLLOW_UP_REQUIREMENT}, and pass is_follow_up_complete=True"
        )
    rows, notices = [], list(tables.notices)
    for table in _select_periods(tables, from_period):
        all_events = table.events.add_counts(table.competing_events)
        incidence = _bound_incidence(table, all_events, None, notices)
        curve = Curve(1 - incidence.estimates, 1 - incidence.highs, 1 - incidence.lows)
        rows += _tabulate_curve(table, curve, survival)
    method = (
        "Survival was estimated by the Kaplan-Meier method with Greenwood's variance, and made "
        f"non-increasing by isotonic regression. {_describe_intervals(survival, from_period)}"
    )
    keys, title = [*tables.keys, tables.time], f"Survival without {events}"
    return Estimates(title, method, keys, rows, list(dict.fromkeys(notices)), "curve")


def estimate_cumulative_incidence(
    result: NoisedTable, *, by: Columns = None, by_hospital: bool = False, from_period: int = 0
) -> Estimates:
    """Return the share who have had the event by the end of each period, before a competing one."""
    if not (survival := _get_survival(result)):
        raise InvalidRequestError(f"the request declares no life table. {_SECTION_ADVICE}")
    tables = read_declared_tables(result, survival, by, by_hospital)
    rows, notices = [], list(tables.notices)
    for table in _select_periods(tables, from_period):
        competing_events = table.competing_events if survival.competing_event else None
        curve = _bound_incidence(table, table.events, competing_events, notices)
        rows += _tabulate_curve(table, curve, survival)
    competition = f", with {survival.competing_event} as a competing event"
    method = (
        "Cumulative incidence was estimated by the Aalen-Johansen method"
        f"{competition if survival.competing_event else ''}, and made non-decreasing by isotonic "
        f"regression. {_describe_intervals(survival, from_period)}"
    )
    keys, title = [*tables.keys, tables.time], f"Cumulative incidence of {survival.event}"
    return Estimates(title, method, keys, rows, list(dict.fromkeys(notices)), "curve")


def _select_periods(tables: LifeTables, from_period: int) -> list[LifeTable]:
    if from_period and not 0 < from_period < (count := len(tables.tables[0].times)):
        raise InvalidRequestError(f"from_period must be from 0 to {count - 1}, got {from_period}")
    return [table.select_times(from_period) for table in tables.tables]


def _describe_intervals(survival: Survival | None, from_period: int) -> str:
    condition = f"It is conditional on reaching period {from_period}. " if from_period else ""
    if not survival or survival.period_days == 1:
        return condition + INTERVAL_NOTE
    return (
        f"{condition}Times were grouped in periods of {survival.period_days} days. {INTERVAL_NOTE} "
        "They also allow for any day of censoring within a period."
    )


def _bound_incidence(
    table: LifeTable, events: Counts, competing_events: Counts | None, notices: list[str]
) -> Curve:
    """Return the curve of table, with limits for every possible number at risk. Add notices."""
    curve = widened = estimate_incidence(events, competing_events, table.at_risk)
    for at_risk in filter(None, (table.min_at_risk, table.max_at_risk)):
        other = estimate_incidence(events, competing_events, at_risk)
        lows, highs = np.minimum(widened.lows, other.lows), np.maximum(widened.highs, other.highs)
        if at_risk is table.min_at_risk:
            # Fewer patients at risk can only raise the incidence, but noise hides them earlier.
            lows = np.where(np.isnan(other.estimates), widened.lows, lows)
            if np.mean(highs - curve.highs > curve.highs - curve.lows) > 0.5:
                notices.append(
                    "The unknown days of censoring within a period cause most of the width of the "
                    "intervals. A smaller period_days would narrow them."
                )
        widened = Curve(curve.estimates, lows, highs)
    is_usable = table.at_risk.mask_usable()
    if is_usable.any() and not is_usable[0]:
        notices.append(
            "Too few patients are at risk in the first period to bound the curve. Pass a later "
            "from_period, at which they have entered, for the curve of the patients who reach it."
        )
    return widened


def _tabulate_curve(
    table: LifeTable, curve: Curve, survival: Survival | None
) -> list[dict[str, Any]]:
    at_risk = table.at_risk.values
    if not (survival and survival.entry):
        at_risk = fit_monotonic(*table.at_risk, is_increasing=False)
    margins = Z_95 * np.sqrt(table.at_risk.variances)
    lows = np.minimum(table.at_risk.values - margins, at_risk)
    highs = np.maximum(table.at_risk.values + margins, at_risk)
    counts = np.clip([at_risk, lows, highs], 0, None).round().astype(int).T.tolist()
    return [
        table.key_values
        | time
        | interval.to_row()
        | dict(zip(("at_risk", "at_risk_low", "at_risk_high"), row, strict=True))
        for time, interval, row in zip(table.times, map(Interval, *curve), counts, strict=True)
    ]


def compute_log_rank(
    result: NoisedTable,
    time: str | None = None,
    events: str | None = None,
    total: str | None = None,
    group: str | None = None,
    *,
    by: Columns = None,
    by_hospital: bool = False,
    is_follow_up_complete: bool = False,
) -> Estimates:
    """Return chi_square, degrees_of_freedom and p_value for equal hazards in all groups.

    With [survival], `group` is by default its only key, and a competing event censors.
    """
    from scipy.special import chdtrc

    survival = _get_survival(result, time, events, total)
    if not group and survival and len(survival.by) == 1:
        [group] = survival.by
    if not group:
        raise InvalidRequestError("group must name the key whose values the test compares")
    if survival:
        events = survival.event
        tables = read_declared_tables(result, survival, [*list_names(by), group], by_hospital)
    else:
        columns = _require_columns(time, events, total)
        tables = read_stated_tables(
            result, columns, by, by_hospital, [group], is_follow_up_complete
        )
        if not is_follow_up_complete:
            tables.notices.append(f"The test holds only if {_FOLLOW_UP_REQUIREMENT}.")
    keys, rows = tables.keys[:-1], []
    strata: dict[tuple[Any, ...], list[LifeTable]] = {}
    for table in tables.tables:
        strata.setdefault(tuple(table.key_values[key] for key in keys), []).append(table)
    for values, parts in strata.items():
        if len(parts) < 2:
            raise InvalidRequestError(f"a log-rank test needs at least two values of {group}")
        statistic, rank = _compute_chi_square(parts, bool(survival and survival.entry))
        p_value = float(chdtrc(rank, statistic)) if rank else 1.0
        test = {"chi_square": statistic, "degrees_of_freedom": rank, "p_value": p_value}
        rows.append(dict(zip(keys, values, strict=True)) | test)
    method = "Survival was compared by a log-rank test whose variance includes the privacy noise."
    return Estimates(f"Log-rank test of {events} by {group}", method, keys, rows, tables.notices)


def _compute_chi_square(tables: Sequence[LifeTable], has_entries: bool) -> tuple[float, int]:
    """Noise enters by the delta method. The first axis of each count is the group."""
    group_events = Counts(*np.stack([table.events for table in tables], 1))
    group_at_risk = Counts(*np.stack([table.at_risk for table in tables], 1))
    pooled_events, pooled_at_risk = (
        Counts(*np.sum(counts, 1)) for counts in (group_events, group_at_risk)
    )
    is_usable = pooled_at_risk.mask_usable()
    is_usable = is_usable if has_entries else np.logical_and.accumulate(is_usable)
    at_risk = np.where(is_usable, pooled_at_risk.values, 1)
    shares, events = group_at_risk.values / at_risk, pooled_events.values * is_usable
    differences = group_events.values @ is_usable - shares @ events
    weights = events * np.minimum((at_risk - events) / np.maximum(at_risk - 1, 1), 2)
    # Noise in the events adds its variance to their square.
    weights += pooled_events.variances * is_usable / at_risk
    eigenvalues, eigenvectors = np.linalg.eigh(
        np.diag(shares @ weights) - shares * weights @ shares.T
    )
    covariance = eigenvectors * eigenvalues.clip(0) @ eigenvectors.T
    step_variances = group_at_risk.compute_step_variances()
    for index, indicator in enumerate(np.eye(len(shares))):
        slopes = (indicator[:, None] - shares) * is_usable
        exit_slopes = np.cumsum(slopes * events / at_risk, 1)
        covariance += slopes * group_events.variances[index] @ slopes.T
        covariance += exit_slopes * step_variances[index] @ exit_slopes.T
    solution, _, rank, _ = np.linalg.lstsq(covariance, differences, rcond=1e-9)
    return max(float(differences @ solution), 0.0), int(rank)
