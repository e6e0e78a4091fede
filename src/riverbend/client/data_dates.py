"""The day through which an import's rows are complete, as its operator has stated it."""

import datetime
from collections.abc import Mapping

from riverbend.client.affordability import get_utc_date
from riverbend.protocol.publication_ids import parse_data_date
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value


def describe_data_dates(publication_ids: Mapping[str, str]) -> list[str]:
    """Return a sentence with the date of each hospital's import, or nothing if none has one."""
    owners_by_date: dict[str, list[str]] = {}
    for owner, publication_id in publication_ids.items():
        date = parse_data_date(publication_id)
        owners_by_date.setdefault(str(date or "not stated"), []).append(owner)
    dates = "; ".join(f"{k} ({', '.join(owners)})" for k, owners in sorted(owners_by_date.items()))
    return [f"Data through: {dates}"] if owners_by_date.keys() - {"not stated"} else []


def parse_data_through(value: datetime.date | str | None) -> datetime.date | None:
    """Return the date that an operator has stated, or raise InvalidRequestError."""
    if value is None:
        return None
    try:
        date = datetime.date.fromisoformat(str(value).strip())
    except ValueError:
        raise InvalidRequestError(
            f"data_through is {quote_value(str(value))}, expected a date such as 2026-03-31"
        ) from None
    # A local date can be one day ahead of UTC.
    if date > get_utc_date() + datetime.timedelta(days=1):
        raise InvalidRequestError(f"data_through is {date}, which is in the future")
    return date


def check_data_date(
    dataset: str, current_date: datetime.date | None, data_date: datetime.date | None
) -> None:
    """Raise InvalidRequestError if an import through data_date could undo later ones."""
    if current_date and (data_date is None or data_date < current_date):
        stated_date = f"is through {data_date}" if data_date else "has no --data-through"
        raise InvalidRequestError(
            f"{dataset} has data through {current_date}, and this import {stated_date}. Import a "
            "current export with --data-through, or pass --allow-older (in Python, allow_older)"
        )
