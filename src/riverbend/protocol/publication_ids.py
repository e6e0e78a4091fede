"""The id of an import is random, and ends with its data date. So every partial carries the date."""

import contextlib
import datetime
import os

_DATE_SEPARATOR = "@"


def create_publication_id(data_date: datetime.date | None) -> str:
    """Return a new id. data_date is the last day for which the rows are complete."""
    return os.urandom(8).hex() + (f"{_DATE_SEPARATOR}{data_date}" if data_date else "")


def parse_data_date(publication_id: str) -> datetime.date | None:
    """Return the data date of an import, if its operator has stated one."""
    with contextlib.suppress(ValueError):
        return datetime.date.fromisoformat(publication_id.partition(_DATE_SEPARATOR)[2])
    return None
