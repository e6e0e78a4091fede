"""Parsers for numbers, dates and text as spreadsheets and databases export them.

Each raises ValueError, whose message completes a sentence that starts with the value.
"""

import datetime
import decimal
import functools
import re
import unicodedata
from collections.abc import Iterable
from decimal import Decimal

from riverbend.model.expressions import EPOCH
from riverbend.model.schema import MAX_PRECISION, Column

_CURRENCY_PATTERN = re.compile(r"^([+-]?)[$€£]\s?|\s?[$€£]$")
_AMBIGUOUS_NUMBER_PATTERN = re.compile(r"[+-]?[1-9][0-9]{0,2}([.,])[0-9]{3}")
_NUMBER_PATTERNS = {
    point: re.compile(
        rf"(?P<sign>[+-]?)(?=[{point}]?[0-9])"
        rf"(?P<whole>[0-9]*|[1-9][0-9]{{0,2}}(?:[{group}'\u2019\s][0-9]{{3}})+)"
        rf"(?:[{point}](?P<fraction>[0-9]*))?(?P<exponent>[eE][+-]?[0-9]{{1,2}})?"
    )
    for point, group in ((".", ","), (",", "."))
}
# A binary float prints with this many digits or more, and a float32 is this close to its decimal.
_FLOAT_DIGIT_COUNT = 15
_FLOAT_TOLERANCE = Decimal("1.2e-7")
_EXACT_CONTEXT = decimal.Context(prec=1000, rounding=decimal.ROUND_HALF_UP)

_DAY_MONTH_PATTERN = re.compile(r"([0-9]{1,2})([./-]) ?([0-9]{1,2})\2 ?([0-9]{4})")
_UNAMBIGUOUS_DATE_FORMATS = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d-%b-%Y", "%d%b%Y"),
    *("%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y", "%b %d %Y", "%B %d %Y"),
)
_BOOLEAN_VALUES = {
    **dict.fromkeys(("true", "t", "yes", "y", "1"), 1),
    **dict.fromkeys(("false", "f", "no", "n", "0"), 0),
}


class AmbiguousValueError(ValueError):
    """The value has two readings. Skipping such rows would bias the data, so the import stops."""


def parse_number(
    text: str,
    column: Column,
    decimal_separator: str,
    ambiguous_separators: str,
    may_round: bool,
    is_float: bool,
) -> int:
    """Return the stored value of text.

    Unless decimal_separator is given, a form such as 1,234 is refused if its separator is in
    ambiguous_separators. The error of a binary float is rounded away, if is_float is true or the
    number of digits shows it.
    """
    text = _CURRENCY_PATTERN.sub(r"\1", text.replace("\u2212", "-"))
    ambiguous_match = None if decimal_separator else _AMBIGUOUS_NUMBER_PATTERN.fullmatch(text)
    if ambiguous_match and ambiguous_match[1] in ambiguous_separators:
        raise AmbiguousValueError(
            'has a thousands separator or three decimals; set decimal_separator to "." or ","'
        )
    matches = (_NUMBER_PATTERNS[point].fullmatch(text) for point in decimal_separator or ".,")
    match = next(filter(None, matches), None)
    if match is None:
        suffix = f" with the decimal separator {decimal_separator!r}" if decimal_separator else ""
        raise ValueError(f"is not a number{suffix}")
    whole = re.sub("[^0-9]", "", match["whole"])
    number = Decimal(f"{match['sign']}0{whole}.{match['fraction'] or ''}{match['exponent'] or ''}")
    with decimal.localcontext(_EXACT_CONTEXT):
        scaled = number.scaleb(column.scale)
        rounded = scaled.to_integral_value()
        is_float = is_float or len(scaled.normalize().as_tuple().digits) >= _FLOAT_DIGIT_COUNT
        if not may_round and abs(scaled - rounded) > is_float * abs(scaled) * _FLOAT_TOLERANCE:
            problem = f"has more than {column.scale} decimals" if column.scale else "is no integer"
            raise ValueError(f"{problem}; set round_decimals to round it")
    # The range check refuses either limit, and both fit an int64.
    return max(-(10**MAX_PRECISION), min(int(rounded), 10**MAX_PRECISION))


def infer_day_first(texts: Iterable[str]) -> bool | None:
    """Return whether dates such as 01/02/2024 start with the day, if texts show exactly one way."""
    orders = set()
    for match in filter(None, map(_DAY_MONTH_PATTERN.fullmatch, texts)):
        first, second = int(match[1]), int(match[3])
        if min(first, second) <= 12 < max(first, second) <= 31:
            orders.add(first > second)
    return orders.pop() if len(orders) == 1 else None


@functools.lru_cache(maxsize=1 << 16)
def parse_date(text: str, date_format: str, is_day_first: bool | None) -> int:
    """Return the stored value of text. ISO dates are accepted whatever date_format is."""
    formats: tuple[str, ...]
    formats = (date_format, "%Y-%m-%d") if date_format else _UNAMBIGUOUS_DATE_FORMATS
    if not date_format and re.fullmatch("[0-9]{8}", text):
        formats = ("%Y%m%d",)
    elif not date_format and (match := _DAY_MONTH_PATTERN.fullmatch(text)):
        if is_day_first is None and int(match[1]) != int(match[3]):
            raise AmbiguousValueError(
                "may start with the day or the month, and the nearby rows do not settle which; "
                f"set date_format to {match[2].join(('%d', '%m', '%Y'))} "
                f"or {match[2].join(('%m', '%d', '%Y'))}"
            )
        text = f"{match[1]}/{match[3]}/{match[4]}"
        formats = ("%d/%m/%Y" if is_day_first else "%m/%d/%Y",)
    for candidate_format in formats:
        try:
            return (datetime.datetime.strptime(text, candidate_format).date() - EPOCH).days
        except (ValueError, re.error):
            continue
    if len(formats) < len(_UNAMBIGUOUS_DATE_FORMATS):
        raise ValueError(f"is not a valid date of the form {formats[0]}")
    raise ValueError("is not a valid date; write it as 2024-01-31, or set date_format")


def parse_boolean(text: str) -> int:
    """Return the stored value of text."""
    if text.lower() not in _BOOLEAN_VALUES:
        raise ValueError("is not true, false, yes, no, 1 or 0")
    return _BOOLEAN_VALUES[text.lower()]


def parse_text(text: str, column: Column, declared_values: dict[str, str]) -> str:
    """Return text, or the declared value that it spells. See index_spellings."""
    if not column.values:
        return unicodedata.normalize("NFC", text)
    value = declared_values.get(text) or declared_values.get(fold_text(text))
    if value is None:
        listed_values = ", ".join(column.values[:10]) + (", ..." if column.values[10:] else "")
        raise ValueError(
            f"is not one of {listed_values}; translate it under [values.{column.name}] in a mapping"
        )
    return value


def index_spellings(values: tuple[str, ...]) -> dict[str, str]:
    """Return each value by its own spelling and, if no other value shares it, its folded one."""
    values_by_folded_text: dict[str, list[str]] = {}
    for value in values:
        values_by_folded_text.setdefault(fold_text(value), []).append(value)
    unique = {text: group[0] for text, group in values_by_folded_text.items() if len(group) == 1}
    return unique | {value: value for value in values}


def fold_text(text: str) -> str:
    """Return text without differences of case and Unicode composition."""
    return unicodedata.normalize("NFC", text).casefold()
