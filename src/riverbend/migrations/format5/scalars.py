"""The scalar types of parameters and group keys, and their canonical text."""

import datetime
from decimal import Decimal

Scalar = int | Decimal | datetime.date | str | bool


def format_scalar(value: Scalar) -> str:
    """Return the canonical text of value: equal values of one type have equal text."""
    if isinstance(value, bool):
        return "true" if value else "false"
    if isinstance(value, Decimal):
        text = format(value, "f") if value else "0"
        return text.rstrip("0").rstrip(".") if "." in text else text
    return str(value)
