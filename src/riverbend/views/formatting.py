"""Values and result tables as text, for the terminal, the console and notebooks alike."""

import csv
import datetime
import io
from collections.abc import Container, Mapping, Sequence
from decimal import Decimal
from typing import Any, NamedTuple

import msgspec

from riverbend.system.text import escape_csv_cell

Rows = Sequence[Mapping[str, Any]]

SHORT_ID_LENGTH = 12


class Table(NamedTuple):
    """Rows, and the keys of those of their values that are shown."""

    rows: Rows
    columns: Sequence[str]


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


def describe_list_omissions(absent_hospitals: Sequence[str]) -> str:
    """Return the warning beside a list of requests or runs."""
    return (
        "The hub has lost part of its history. This list may be incomplete until these hospitals "
        f"reconnect: {', '.join(absent_hospitals)}."
    )


def format_amount(amount: Decimal) -> str:
    """Return an amount of epsilon to four decimal places, or else to three significant digits."""
    return f"{round(amount, max(4, 2 - amount.adjusted())).normalize():,f}"


def is_number(value: object) -> bool:
    """Tell whether a table aligns value as a number."""
    return isinstance(value, _NUMBER_TYPES) and not isinstance(value, bool)


def make_unique_header(header: str, existing_headers: Container[str]) -> str:
    """Return header, with underscores appended until it differs from existing_headers."""
    while header in existing_headers:
        header += "_"
    return header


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
