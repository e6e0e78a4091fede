"""Values and result tables as text, for the terminal, the console and notebooks alike."""

import csv
import datetime
import io
import math
from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Any

import msgspec

from riverbend.system.text import escape_csv_cell

Rows = Sequence[Mapping[str, Any]]

SHORT_ID_LENGTH = 12
_MAX_DECIMAL_PLACES = 9
_EXCLUSION_DESCRIPTIONS = {
    "deadline": "It did not answer before the deadline.",
    "budget_exhausted": "Its privacy budget for this year is too small for the run.",
    "request_cap": "The run would pass its spending cap for one request.",
    "researcher_cap": "The run would pass its spending cap for one researcher.",
    "revoked": "Its data owner has revoked the approval.",
    "removed": "It has left the network.",
    "not_integrated": "It could not verify the request and its approvals.",
    "invalid_run": "Its own check of the run failed.",
    "unknown_dataset": "It no longer has the dataset.",
    "max_runs": "It has already answered the request's maximum number of runs.",
    "already_answered": "It has an earlier debit for this run, and never answers twice.",
    "restored": "It was restored from a backup, and no longer has this run's values.",
    "lost": "It was restored or removed before it delivered, and it stays charged.",
    "failed": "It could not execute the query.",
    "delivering": "It was accepted, but has not yet delivered its values.",
}


class FormattedNumber(str):
    """Text that a table aligns as a number."""


_NUMBER_TYPES = (int, float, Decimal, FormattedNumber)
# Nearly every cell of a large table has one of these types.
_PLAIN_TYPES = {str, int, float, datetime.date, FormattedNumber}


def format_value(value: object) -> str:
    """Return value as unescaped text for a table or a CSV cell."""
    if type(value) in _PLAIN_TYPES:
        return str(value)
    if value is None:
        return ""
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, Decimal):
        return f"{value:f}"
    if isinstance(value, datetime.datetime):
        return value.astimezone(datetime.UTC).strftime("%Y-%m-%d %H:%M:%SZ")
    if isinstance(value, msgspec.Struct):
        return msgspec.json.encode(value).decode()
    if isinstance(value, Mapping):
        return ", ".join(f"{key}={format_value(item)}" for key, item in value.items())
    if isinstance(value, list | tuple):
        return ", ".join(map(format_value, value))
    return str(value)


def is_number(value: object) -> bool:
    """Tell whether a table aligns value as a number."""
    return isinstance(value, _NUMBER_TYPES) and not isinstance(value, bool)


def describe_exclusion(reason: str) -> str:
    """Return a sentence about a hospital that a run excluded for reason."""
    return _EXCLUSION_DESCRIPTIONS.get(reason, "It declined the run.")


def format_csv(rows: Rows, columns: Sequence[str]) -> str:
    """Return the given columns of rows with a header. No text cell acts as a formula."""
    buffer = io.StringIO()
    writer = csv.writer(buffer, lineterminator="\n")
    writer.writerow(map(escape_csv_cell, columns))
    for row in rows:
        writer.writerow(
            format_value(value) if is_number(value) else escape_csv_cell(format_value(value))
            for value in (row[column] for column in columns)
        )
    return buffer.getvalue()


def tabulate_estimates(
    columns: Sequence[str], rows: Rows, intervals: Rows, *, is_csv: bool = False
) -> tuple[Rows, list[str]]:
    """Return rows and headers with the 95% interval beside each noised value.

    With is_csv, each end of an interval has its own column, and nothing is rounded.
    """
    cells_by_header: dict[str, Sequence[object]] = {}

    def add_column(header: str, cells: Sequence[object]) -> None:
        while header in columns or header in cells_by_header:
            header += "_"
        cells_by_header[header] = cells

    for name in columns:
        values = cells_by_header[name] = [row[name] for row in rows]
        if not any(name in row for row in intervals):
            continue
        ranges = [row.get(name) or (None, None) for row in intervals]
        if is_csv:
            add_column(f"{name}_low", [low for low, _ in ranges])
            add_column(f"{name}_high", [high for _, high in ranges])
            continue
        places = _choose_decimal_places(values, ranges)
        cells_by_header[name] = [_format_number(value, places) for value in values]
        add_column(f"{name} 95% interval", [_format_range(item, places) for item in ranges])
    headers = list(cells_by_header)
    output_rows = [
        dict(zip(headers, cells, strict=True))
        for cells in zip(*cells_by_header.values(), strict=True)
    ]
    return output_rows, headers


def _choose_decimal_places(values: Sequence[object], ranges: Sequence[tuple[Any, Any]]) -> int:
    """Return the places that show two digits of the narrowest interval. More would be noise."""
    if all(value is None or isinstance(value, int) for value in values):
        return 0
    widths = [high - low for low, high in ranges if low is not None and high is not None]
    narrowest = min((width for width in widths if 0 < width < math.inf), default=0.01)
    return min(max(1 - math.floor(math.log10(narrowest)), 0), _MAX_DECIMAL_PLACES)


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
