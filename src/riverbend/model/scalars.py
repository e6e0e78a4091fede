"""The scalar types of parameters and group keys, and their canonical text."""

import datetime
import re
import unicodedata
from collections.abc import Callable
from decimal import Decimal
from typing import Literal

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import check_visible_text, quote_value

ScalarType = Literal["int", "decimal", "date", "text", "boolean"]
Scalar = int | Decimal | datetime.date | str | bool

MAX_INTEGER_DIGITS = 15
MAX_DECIMAL_PLACES = 9
MAX_TEXT_LENGTH = 200

_NUMBER_PATTERN = re.compile(
    r"[+-]?([0-9]{1,40}(\.[0-9]{0,40})?|\.[0-9]{1,40})([eE][+-]?[0-9]{1,3})?"
)
_DATE_PATTERN = re.compile(r"([0-9]{4}-[0-9]{2}-[0-9]{2})([T ]00:00(:00(\.0+)?)?)?")
_BOOLEANS = {"true": True, "false": False}


def format_scalar(value: Scalar) -> str:
    """Return the canonical text of value: equal values of one type have equal text."""
    if isinstance(value, bool):
        return "true" if value else "false"
    if isinstance(value, Decimal):
        text = format(value, "f") if value else "0"
        return text.rstrip("0").rstrip(".") if "." in text else text
    return str(value)


def count_decimal_places(value: Decimal) -> int:
    """Return the number of significant digits after the decimal point."""
    return len(format_scalar(value).partition(".")[2])


def parse_decimal(value: object, name: str) -> Decimal:
    """Return a finite number, given as a number or as text, as a Decimal in canonical form."""
    # str() raises on an integer of thousands of digits.
    text = quote_value(value) if isinstance(value, int) else str(value).strip()
    if not _NUMBER_PATTERN.fullmatch(text):
        raise InvalidRequestError(
            f"{name} must be a finite number such as 12 or 0.5, got {quote_value(value)}"
        )
    number = Decimal(format_scalar(Decimal(text)))
    if number.adjusted() >= MAX_INTEGER_DIGITS:
        raise InvalidRequestError(
            f"{name} must have at most {MAX_INTEGER_DIGITS} digits before the decimal point, "
            f"got {quote_value(value)}"
        )
    if count_decimal_places(number) > MAX_DECIMAL_PLACES:
        raise InvalidRequestError(
            f"{name} must have at most {MAX_DECIMAL_PLACES} decimal places, "
            f"got {quote_value(value)}"
        )
    return number


def parse_integer(value: object, name: str) -> int:
    """Return a whole number, given as a number or as text."""
    number = parse_decimal(value, name)
    if count_decimal_places(number):
        raise InvalidRequestError(f"{name} must be an integer, got {quote_value(value)}")
    return int(number)


def _parse_date(value: object, name: str) -> datetime.date:
    match = _DATE_PATTERN.fullmatch(str(value).strip())
    try:
        return datetime.date.fromisoformat(match.group(1) if match else "")
    except ValueError:
        raise InvalidRequestError(
            f"{name} must be a valid date of the form YYYY-MM-DD, got {quote_value(value)}"
        ) from None


def _parse_text(value: object, name: str) -> str:
    if not isinstance(value, str):
        raise InvalidRequestError(f"{name} must be text in quotes, got {quote_value(value)}")
    if len(value) > MAX_TEXT_LENGTH:
        raise InvalidRequestError(
            f"{name} has {len(value)} characters; the limit is {MAX_TEXT_LENGTH}"
        )
    check_visible_text(value, name)
    return str(value)


def parse_boolean(value: object, name: str) -> bool:
    """Return a Boolean, given as such or as the text true or false."""
    result = _BOOLEANS.get(str(value).strip().lower())
    if result is None:
        raise InvalidRequestError(f"{name} must be true or false, got {quote_value(value)}")
    return result


_PARSERS: dict[ScalarType, Callable[[object, str], Scalar]] = {
    "int": parse_integer,
    "decimal": parse_decimal,
    "date": _parse_date,
    "text": _parse_text,
    "boolean": parse_boolean,
}


def parse_scalar(scalar_type: ScalarType, value: object, name: str) -> Scalar:
    """Return value, a Python value or its text, as scalar_type. name labels it in errors."""
    return _PARSERS[scalar_type](value, name)


def format_user_value(scalar_type: ScalarType, value: object, name: str) -> str:
    """Return the canonical text of a user's value. Like imported texts, it is in the form NFC."""
    return unicodedata.normalize("NFC", format_scalar(parse_scalar(scalar_type, value, name)))


def is_between(value: Scalar, minimum: Scalar, maximum: Scalar) -> bool:
    """Return whether minimum <= value <= maximum, for three values of one type."""
    return minimum <= value <= maximum  # type: ignore[operator]
