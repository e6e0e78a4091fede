"""The public id of an import: random digits, then the data date if its operator stated one.

Every debit and closure names a publication, so each carries the date of the rows that were read.
"""

import datetime
import os

_DATE_SEPARATOR = "@"


def create_publication_id(data_date: datetime.date | None) -> str:
    """Return a new id, which depends on no row."""
    return os.urandom(8).hex() + (f"{_DATE_SEPARATOR}{data_date}" if data_date else "")


def parse_data_date(publication_id: str) -> datetime.date | None:
    """Return the data date in publication_id, or None if it has no valid one."""
    try:
        return datetime.date.fromisoformat(publication_id.partition(_DATE_SEPARATOR)[2])
    except ValueError:
        return None
