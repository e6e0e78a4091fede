"""A result's table, and the caveats that accompany it wherever it is shown or exported."""

import bisect
import math
import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from riverbend.views.blocks import Section
from riverbend.views.formatting import (
    FormattedNumber,
    Rows,
    Table,
    format_csv,
    is_number,
    make_unique_header,
)

INTERVAL_NAME = "95% noise interval"
INTERVAL_NOTE = (
    f"A {INTERVAL_NAME} covers the added privacy noise. It is not a confidence interval: it leaves "
    "out sampling error, so it cannot show that a difference is significant."
)
UNLIMITED_INTERVAL_NAME = "interval without limits"
UNLIMITED_INTERVAL_NOTE = (
    f"An {UNLIMITED_INTERVAL_NAME} also allows for what the request's limits, such as "
    "max_rows_per_patient and [bounds], can have cut off. Less noise does not remove that."
)
# Counted after the leading zeros of the largest value.
_MAX_DECIMAL_PLACES = 9
# Pure noise leaves 95% of the intervals around one value.
_MIN_OVERLAP_SHARE, _MIN_OVERLAP_COUNT = 0.9, 5
_EXCLUSION_DESCRIPTIONS = {
    "pending": "It is silent, but can still answer until the deadline.",
    "cannot_finish": "Its budget or a cap could no longer pay for the rest of the fit.",
    "contested": "Earlier runs that it had not answered could leave too little for this one.",
    "deadline": "It did not answer before the deadline.",
    "budget_exhausted": (
        "Its privacy budget for this year is too small for the run, "
        "or the rest is kept for paced requests."
    ),
    "request_cap": "The run would pass its spending cap for one request.",
    "researcher_cap": "The run would pass its spending cap for one researcher.",
    "pace_limit": "The run costs more than its paced budget allows today.",
    "year_not_open": "Last year's limits are used up, and its data owner must open the new year.",
    "affordable": "The run only asked whether it could pay, which it can.",
    "free": "The run only asked whether it could pay, and it has stored values that suffice.",
    "needs_zcdp": "Gaussian noise needs the zcdp accountant, which its dataset does not have.",
    "expired": "The request's last day has passed.",
    "library_cap": "The run would pass its cap for one researcher's runs of requests open to all.",
    "unknown": "It has not confirmed its approval since a power loss or a restore of the hub.",
    "revoked": "Its data owner has revoked the approval.",
    "not_asked": "The catalog's latest run named only other datasets.",
    "removed": "It has left the network.",
    "not_upgraded": "It has not upgraded from release 0.1 yet.",
    "not_integrated": "Its schema has changed, or it could not verify the approvals.",
    "needs_revision": (
        "The request has SQL rules that this release has corrected. "
        "Submit it again with `riverbend request resubmit ID`."
    ),
    "needs_import": (
        "Its operator must import or confirm rows that an earlier release may have misread."
    ),
    "invalid_run": "Its own check of the run failed.",
    "unknown_dataset": "It no longer has the dataset.",
    "max_runs": "It has already answered the request's maximum number of runs.",
    "already_answered": "It has an earlier debit for this run, and never answers twice.",
    "restored": "It was restored from a backup, and no longer has this run's values.",
    "hub_restored": "It had not contributed when the hub lost the run's history.",
    "budget_unconfirmed": "It has lost records, and its data owner must confirm the budget.",
    "needs_approval": "It has lost records, and its data owner must approve the request again.",
    "lost": "It was restored or removed before it delivered, and it stays charged.",
    "failed": "It could not execute the query.",
}


class Caveats(NamedTuple):
    """The known sources of error that no interval includes."""

    hospital_count: int
    # The reason, by hospital.
    excluded: Mapping[str, str]
    cutoff_notices: Sequence[str] = ()
    is_cutoff_detected: bool = False
    # What the intervals without limits assume, and how to narrow them.
    loss_notices: Sequence[str] = ()

    def list_exclusions(self) -> list[str]:
        """Return one line for each excluded hospital."""
        return [
            f"{'Missing' if reason == 'pending' else 'Excluded'}: {name} ({reason}). "
            + describe_exclusion(reason)
            for name, reason in self.excluded.items()
        ]

    def get_cutoff_section(self) -> Section:
        """Return the cut-off notices, as a warning if a count exceeds its noise."""
        heading = "Cut off: the result is biased" if self.is_cutoff_detected else "Possibly cut off"
        return Section(heading, [*self.cutoff_notices, *self.loss_notices], self.is_cutoff_detected)

    def get_cells(self) -> dict[str, str]:
        """Return the text that an export repeats in each row, by header."""
        names = format_exclusions(self.excluded)
        share = f"{len(self.excluded)} of {self.hospital_count} hospitals excluded"
        return {
            "excluded_hospitals": names and f"{share}: {names}",
            "cutoffs": " ".join(self.cutoff_notices),
        }

    def get_warning_cells(self) -> dict[str, str]:
        """Return those of get_cells that report an exclusion or a detected cut-off."""
        is_warning = {"excluded_hospitals": bool(self.excluded), "cutoffs": self.is_cutoff_detected}
        return {header: text for header, text in self.get_cells().items() if is_warning[header]}


def describe_exclusion(reason: str) -> str:
    """Return a sentence about a hospital that a run excluded for reason."""
    if match := re.fullmatch(r"needs_deadline_([0-9]+)s", reason):
        return f"Its padding needs a deadline of at least {match[1]} s."
    return _EXCLUSION_DESCRIPTIONS.get(reason, "It declined the run.")


def format_exclusions(excluded: Mapping[str, str]) -> str:
    """Return the excluded hospitals with their reasons, on one line."""
    return ", ".join(f"{name} ({reason})" for name, reason in excluded.items())


def describe_intervals(noise_intervals: Rows, unlimited_intervals: Rows) -> str:
    """Return the note below the table of tabulate_estimates."""
    if noise_intervals == unlimited_intervals:
        return INTERVAL_NOTE
    return f"{INTERVAL_NOTE} {UNLIMITED_INTERVAL_NOTE}"


def format_result_csv(
    columns: Sequence[str],
    rows: Rows,
    noise_intervals: Rows,
    caveats: Caveats,
    unlimited_intervals: Rows = (),
) -> str:
    """Return a result as CSV. Each row has the caveats, so no sort or filter removes them."""
    table = tabulate_estimates(columns, rows, noise_intervals, unlimited_intervals, is_csv=True)
    cells = {"interval_kind": f"{INTERVAL_NAME} (no sampling error)"} | caveats.get_cells()
    return format_csv(*append_constant_columns(table, cells))


def append_constant_columns(table: Table, cells: Mapping[str, str]) -> Table:
    """Return table with cells after each row. A table without rows has them in its headers."""
    if not table.rows:
        cells = {f"{header}: {text}" if text else header: text for header, text in cells.items()}
    cells = {make_unique_header(header, table.columns): text for header, text in cells.items()}
    return Table([{**row, **cells} for row in table.rows], [*table.columns, *cells])


def tabulate_estimates(
    columns: Sequence[str],
    rows: Rows,
    noise_intervals: Rows,
    unlimited_intervals: Rows = (),
    *,
    is_csv: bool = False,
) -> Table:
    """Return a table with the 95% noise interval beside each noised value.

    A column also gets its unlimited_intervals, if one of them differs from the noise interval.
    With is_csv, each end of an interval has its own column, and nothing is rounded.
    """
    cells_by_header: dict[str, Sequence[object]] = {}

    def add_column(header: str, cells: Sequence[object]) -> None:
        cells_by_header[make_unique_header(header, {*columns, *cells_by_header})] = cells

    for name in columns:
        values = cells_by_header[name] = [row[name] for row in rows]
        if not any(name in row for row in noise_intervals):
            continue
        ranges, unlimited_ranges = (
            [row.get(name) or (None, None) for row in intervals]
            for intervals in (noise_intervals, unlimited_intervals or noise_intervals)
        )
        kinds = [(INTERVAL_NAME, "", ranges)]
        if unlimited_ranges != ranges:
            kinds.append((UNLIMITED_INTERVAL_NAME, "_without_limits", unlimited_ranges))
        if is_csv:
            for _, suffix, items in kinds:
                add_column(f"{name}_low{suffix}", [low for low, _ in items])
                add_column(f"{name}_high{suffix}", [high for _, high in items])
            continue
        places = _choose_decimal_places(values, ranges)
        cells_by_header[name] = [_format_number(value, places) for value in values]
        for kind, _, items in kinds:
            add_column(f"{name} {kind}", [_format_range(item, places) for item in items])
    headers = list(cells_by_header)
    output_rows = [
        dict(zip(headers, cells, strict=True))
        for cells in zip(*cells_by_header.values(), strict=True)
    ]
    return Table(output_rows, headers)


def _choose_decimal_places(values: Sequence[object], ranges: Sequence[tuple[Any, Any]]) -> int:
    """Return the places that show two digits of the narrowest interval and of the largest value."""
    ends = [end for interval in ranges for end in interval]
    if all(isinstance(value, int) or not is_number(value) for value in (*values, *ends)):
        return 0
    widths = [high - low for low, high in ranges if is_number(low) and is_number(high)]
    narrowest = min((width for width in widths if 0 < width < math.inf), default=0.01)
    # A value whose noise can give it either sign asks for at most two places. A cut-off opens an
    # interval to infinity or to the value's own limits, and leaves its digits meaningful.
    magnitudes = [
        max(abs(value), 0.1 * (is_number(low) and -math.inf < low < 0 < high < math.inf))
        for value, (low, high) in zip(values, ranges, strict=True)
        if isinstance(value, float) and value
    ]
    narrowest = min(narrowest, max(magnitudes, default=narrowest))
    largest = max((abs(e) for e in ends if is_number(e) and 0 < abs(e) < math.inf), default=1)
    max_places = _MAX_DECIMAL_PLACES - min(math.ceil(math.log10(largest)), 0)
    return min(max(1 - math.floor(math.log10(narrowest)), 0), max_places)


def _format_number(value: Any, places: int) -> object:
    return FormattedNumber(_format_estimate(value, places)) if is_number(value) else value


def _format_estimate(value: Any, places: int) -> str:
    if type(value) is int:
        return f"{value:,}"
    return f"{value:z,.{places}f}" if is_number(value) else str(value)


def _format_range(interval: tuple[Any, Any], places: int) -> object:
    if None in interval:
        return None
    low, high = interval
    return FormattedNumber(f"{_format_estimate(low, places)} to {_format_estimate(high, places)}")


def describe_hidden_differences(intervals: Sequence[tuple[float, float] | None]) -> str:
    """Return a sentence if nearly all of a column's noise intervals contain one value, or ""."""
    noised = [item for item in intervals if item and item[0] < item[1]]
    lows, highs = (sorted(item[index] for item in noised) for index in (0, 1))
    overlaps = (count - bisect.bisect_left(highs, low) for count, low in enumerate(lows, 1))
    count = max(overlaps, default=0)
    if count < max(_MIN_OVERLAP_COUNT, _MIN_OVERLAP_SHARE * len(intervals)):
        return ""
    return (
        f"{count:,} of the {len(intervals):,} intervals contain one common value, so noise alone "
        "can explain the differences between those estimates."
    )
