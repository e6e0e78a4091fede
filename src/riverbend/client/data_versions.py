"""Which import of each hospital a result is from."""

import datetime
from collections.abc import Iterable, Mapping

import msgspec

from riverbend.protocol.publication_ids import parse_data_date
from riverbend.system.errors import InvalidRequestError


class DataVersion(msgspec.Struct, frozen=True):
    """The import that a hospital answered from, and the day through which it is complete."""

    publication_id: str
    # None unless its operator has stated one.
    data_date: datetime.date | None = None


def build_data_versions(
    owners: Iterable[str], publication_ids: Iterable[str]
) -> dict[str, DataVersion]:
    """Return the version of each of a run's owners."""
    pairs = zip(owners, publication_ids, strict=False)
    return {owner: DataVersion(text, parse_data_date(text)) for owner, text in pairs}


def describe_data_dates(data_versions: Mapping[str, DataVersion]) -> list[str]:
    """Return a sentence with each hospital's data date, or nothing if none has stated one."""
    owners_by_date: dict[str, list[str]] = {}
    for owner, version in data_versions.items():
        owners_by_date.setdefault(str(version.data_date or "not stated"), []).append(owner)
    dates = "; ".join(f"{k} ({', '.join(owners)})" for k, owners in sorted(owners_by_date.items()))
    has_date = any(version.data_date for version in data_versions.values())
    return [f"Data through: {dates}"] if has_date else []


def parse_data_through(value: datetime.date | str | None) -> datetime.date | None:
    """Return the date that an operator has stated, or raise InvalidRequestError."""
    try:
        return None if value is None else datetime.date.fromisoformat(str(value).strip())
    except ValueError:
        raise InvalidRequestError(
            f"data_through (--data-through) is {str(value)!r}, expected a date such as 2026-03-31"
        ) from None


def check_data_date(
    dataset: str, current_date: datetime.date | None, data_date: datetime.date | None
) -> None:
    """Raise InvalidRequestError if a full import could undo the loads up to current_date."""
    if current_date and (data_date is None or data_date < current_date):
        stated_date = f"is through {data_date}" if data_date else "has no --data-through"
        raise InvalidRequestError(
            f"{dataset} has data through {current_date}, and this import {stated_date}, so it "
            "could undo later loads. Import a current export with --data-through, or pass "
            "--allow-older (in Python, allow_older=True) and then repeat each later increment"
        )


def check_increment_date(data_date: datetime.date | None) -> None:
    """Raise InvalidRequestError for an increment that check_data_date could not protect."""
    if data_date is None:
        raise InvalidRequestError(
            "data_through (--data-through) is missing; an increment needs a date such as "
            "2026-03-31, so that the import of an older export cannot undo it"
        )
