"""Reads a text in a mapping's date_format, without the guesses that strptime makes."""

import contextlib
import datetime
import re

import pyarrow as pa

from riverbend.importing.distinct_values import AmbiguousValueError
from riverbend.model.expressions import EPOCH
from riverbend.model.schema import Column

_ADJACENT_NUMBERS_PATTERN = r"(?:%[HIMS])*%[Yymd](?:%[YymdHIMS])+"
# A zone without a known offset: an abbreviation, a region, or UTC+1, whose sign POSIX inverts.
_UNKNOWN_ZONE_PATTERN = re.compile(
    r"(?<![A-Za-z])(?!(?:[AP]M|AT|UTC|GMT)\b)[A-Z]{2,5}\b"
    r"|(?i:\b(?:[a-z]{1,3}[sd]t|[cemw]et|mes?z)\b|[a-z]{2,}/[a-z_]+|(?:UTC|GMT) ?[+-]\d(?!\d))"
)
_UNKNOWN_ZONE_CAUSE = (
    "names a time zone without an unambiguous offset; export it with an offset such as -05:00, or "
    "in the hospital's local time without a zone"
)
_HALF_PATTERN = re.compile(r"(?i)(?<![a-z])([ap])\.?m(?![a-z])")
_LITERAL_OFFSET_PATTERN = re.compile(r"%[HI].*?([+-]\d\d(?::?\d\d)?)(?!\d)")


def refuse_named_zone(text: str) -> None:
    """Raise AmbiguousValueError if a zone's name follows a time, since it marks whole seasons."""
    if _UNKNOWN_ZONE_PATTERN.search(text.partition(":")[2]):
        raise AmbiguousValueError(_UNKNOWN_ZONE_CAUSE)


class DateFormat:
    """The date_format of one column."""

    def __init__(
        self, column: Column, date_format: str, first_year: int | None, is_utc: bool
    ) -> None:
        """first_year starts the 100 years of %y. Without it, the range of column decides."""
        date_format = re.sub("%.", lambda item: item[0].replace("%X", "%H:%M:%S"), date_format)
        self._column = column
        self._format = date_format
        self._first_year = first_year
        self._is_utc = is_utc
        self._compact_formats = re.findall(_ADJACENT_NUMBERS_PATTERN, date_format)
        self.has_time = "%H" in date_format or "%I" in date_format
        self._unknown_zone = _UNKNOWN_ZONE_PATTERN.search(re.sub("%.", " ", date_format))

    def applies_to_type(self, source_type: pa.DataType) -> bool:
        """Return whether source_type is text, or a number while the format has only digits."""
        if source_type == pa.string():
            return True
        return self._compact_formats == [self._format] and not pa.types.is_temporal(source_type)

    def convert_to_iso(self, text: str) -> str:
        """Return text in ISO 8601, with its time and zone if has_time, or raise ValueError."""
        try:
            parsed = datetime.datetime.strptime(text, self._format)
        except (ValueError, re.error):
            with contextlib.suppress(ValueError):
                return datetime.datetime.strptime(text, "%Y-%m-%d").date().isoformat()
            refuse_named_zone(text)
            raise ValueError(f"is not a valid date of the form {self._format}") from None
        for compact_format in self._compact_formats:
            if parsed.strftime(compact_format.replace("%Y", f"{parsed.year:04}")) not in text:
                raise AmbiguousValueError(
                    f"has too few digits for {compact_format} in date_format; export it with its "
                    "leading zeros"
                )
        if "%y" in self._format:
            parsed = parsed.replace(year=self._find_year(parsed.date()))
        if not self.has_time:
            return parsed.date().isoformat()
        # strptime ignores %Z, and a zone that the format has as a literal.
        has_local_name = "%Z" in self._format and not re.search("(?i)UTC|GMT", text)
        if not parsed.tzinfo and (self._unknown_zone or has_local_name):
            raise AmbiguousValueError(_UNKNOWN_ZONE_CAUSE)
        zone = "" if parsed.tzinfo else self._find_literal_zone(text)
        # strptime also ignores %p beside %H, and AM or PM as a literal.
        if half := _HALF_PATTERN.search(text):
            is_afternoon = half[1] in "Pp" or parsed.hour > 12
            parsed = parsed.replace(hour=parsed.hour % 12 + 12 * is_afternoon)
        elif "%I" in self._format and (parsed.tzinfo or zone or self._is_utc):
            raise AmbiguousValueError(
                "has an hour from 1 to 12 (%I) without AM or PM, which decides its date in "
                "time_zone; write %H in date_format, or export the half of the day"
            )
        return parsed.isoformat() + zone

    def _find_literal_zone(self, text: str) -> str:
        if offset := _LITERAL_OFFSET_PATTERN.search(self._format):
            return offset[1]
        return "Z" if re.search(r"(?i)UTC|GMT|[\d ]Z\b", text) else ""

    def _find_year(self, date: datetime.date) -> int:
        if self._first_year is not None:
            return self._first_year + (date.year - self._first_year) % 100
        years = []
        for year in range(date.year % 100, datetime.MAXYEAR + 1, 100):
            with contextlib.suppress(ValueError):
                day = (date.replace(year=year) - EPOCH).days
                # A time zone may still move the date by one day.
                if self._column.minimum - 1 <= day <= self._column.maximum + 1:
                    years.append(year)
        if len(years) > 1:
            raise AmbiguousValueError(
                f"may be in {years[0]} or {years[1]}; in a mapping, set two_digit_year_start to "
                "the first of the 100 years that the dates can be in"
            )
        return years[0] if years else date.year
