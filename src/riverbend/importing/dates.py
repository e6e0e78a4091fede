"""Parses dates, and reduces timestamps to their dates.

A time without a zone is local. One with a zone takes its date in the mapping's time_zone, and is
refused without that. No other row affects either reading: see journal/import-ambiguity.md.
"""

import contextlib
import datetime
import functools
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.date_formats import DateFormat, refuse_named_zone
from riverbend.importing.distinct_values import (
    AmbiguousValueError,
    DistinctValues,
    Problems,
    match_texts,
)
from riverbend.importing.evidence import Evidence
from riverbend.importing.mapping import Mapping
from riverbend.importing.times import (
    SECONDS_PER_DAY,
    TIME_PATTERN,
    ZONED_TIME_PATTERN,
    convert_to_local_seconds,
    parse_utc_minutes,
)
from riverbend.model.expressions import EPOCH
from riverbend.model.schema import Column

_DAY_MONTH_PATTERN = re.compile(r"([0-9]{1,2})([./-]) ?([0-9]{1,2})\2 ?([0-9]{4})")
_DAY_MONTH_FORMATS = ("%d/%m/%Y", "%m/%d/%Y")
_UNAMBIGUOUS_DATE_FORMATS = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d-%b-%Y", "%d%b%Y"),
    *("%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y", "%b %d %Y", "%B %d %Y"),
)
# The years of the usual markers for an unknown date or an open end, such as 12/31/9999.
_MARKER_YEARS = (1, 1753, 1899, 1900, 2099, 2999, 3000, 4000, 4712, 9999)


class DateParser:
    """Parses one date column of one file."""

    def __init__(self, column: Column, evidence: Evidence, mapping: Mapping) -> None:
        self._column = column
        self._evidence = evidence
        self._is_utc = column.name in mapping.utc_columns
        self._format = (
            DateFormat(column, mapping.date_format, mapping.two_digit_year_start, self._is_utc)
            if mapping.date_format
            else None
        )
        self._time_zone = mapping.time_zone
        # Whether time_zone is set, and has left a time without a zone unconverted.
        self.has_unconverted_times = False

    def truncate_timestamps(self, source: pa.Array, key_days: list[int]) -> pa.Array:
        """Return the dates of source, or timestamps if they need a refusal or may be key_days."""
        if self._is_utc and not source.type.tz:
            source = source.cast(pa.timestamp(source.type.unit, "UTC"))
        second = pa.scalar(datetime.timedelta(seconds=1), pa.duration(source.type.unit))
        seconds = source.view(pa.int64()).fill_null(0).to_numpy() // second.value
        days = seconds // SECONDS_PER_DAY
        has_key = np.isin(days, np.add.outer(key_days, (-1, 0, 1))).any()
        # A day count of more than 32 bits would wrap.
        if has_key or np.abs(days).max(initial=0) >> 30:
            return source
        if source.type.tz:
            if not self._time_zone:
                return source
            days = convert_to_local_seconds(seconds, self._time_zone) // SECONDS_PER_DAY
        elif self._time_zone:
            self.has_unconverted_times = True
        return pa.array(days.astype(np.int32), pa.date32(), mask=np.asarray(source.is_null()))

    def parse_values(self, values: DistinctValues, problems: Problems) -> pa.Array:
        """Return the stored value of each text."""
        dates, timestamps = self._split_texts(values, problems)
        days = self._parse_dates(dates, problems)
        has_time = pc.and_(pc.match_substring(timestamps, ":"), days.is_valid())
        if not has_time.true_count:
            return days
        has_zone = has_time
        if not self._is_utc:
            has_zone = pc.and_(has_time, match_texts(timestamps, ZONED_TIME_PATTERN))
        if not self._time_zone:
            cause = (
                "has a time zone, so its date depends on the hospital's; set time_zone "
                "(--time-zone) to that, such as Europe/Berlin, or to UTC for the dates in UTC"
            )
            return problems.reject_texts(days, has_zone, cause, is_ambiguous=True)
        if has_zone.true_count < has_time.true_count:
            self.has_unconverted_times = True
        instants = pc.add(
            pc.multiply(days, SECONDS_PER_DAY), pc.multiply(parse_utc_minutes(timestamps), 60)
        )
        seconds = convert_to_local_seconds(instants.fill_null(0).to_numpy(), self._time_zone)
        return pc.if_else(pc.and_(has_zone, instants.is_valid()), seconds // SECONDS_PER_DAY, days)

    def normalize_dates(self, values: DistinctValues) -> tuple[pa.Array, pa.Array]:
        """Return the written dates, in ISO 8601 if unambiguous, and texts that end with times."""
        dates, timestamps = self._split_texts(values, Problems())
        if dates.null_count:
            dates = pc.coalesce(dates, pc.replace_substring_regex(values.texts, TIME_PATTERN, ""))
        iso_dates = Problems().parse_texts(dates, _normalize_date, pa.string())
        return pc.coalesce(iso_dates, dates), pc.coalesce(timestamps, values.texts)

    def _split_texts(self, values: DistinctValues, problems: Problems) -> tuple[pa.Array, pa.Array]:
        """Return the dates in forms that need no date_format, and texts that end with the times."""
        texts = values.texts
        date_format = self._format
        if date_format and not date_format.applies_to_type(values.source_type):
            date_format = None
        if date_format and date_format.has_time:
            texts = problems.parse_texts(texts, date_format.convert_to_iso, pa.string())
        has_times = pc.match_substring(texts, ":").true_count
        dates = pc.replace_substring_regex(texts, TIME_PATTERN, "") if has_times else texts
        if date_format and not date_format.has_time:
            dates = problems.parse_texts(dates, date_format.convert_to_iso, pa.string())
        return dates, texts

    def _parse_dates(self, texts: pa.Array, problems: Problems) -> pa.Array:
        with contextlib.suppress(pa.ArrowInvalid):
            return texts.cast(pa.date32()).view(pa.int32()).cast(pa.int64())
        return problems.parse_texts(texts, self._parse_text, pa.int64())

    def _parse_text(self, text: str) -> int:
        refuse_named_zone(text)
        if not (match := _DAY_MONTH_PATTERN.fullmatch(text)):
            return _parse_date(text, _list_date_formats(text))
        first, separator, second, year = match.groups()
        formats = list(_DAY_MONTH_FORMATS[:1])
        if _is_open_end_marker(match):
            formats = [_DAY_MONTH_FORMATS[int(second) > 12]]
        elif int(first) != int(second):
            proofs = self._evidence.count_facts(self._list_day_month_proofs)
            formats = [item for item in _DAY_MONTH_FORMATS if proofs[separator, item]]
        if len(formats) != 1:
            options = " or ".join(_DAY_MONTH_FORMATS).replace("/", separator)
            raise AmbiguousValueError(
                "may start with the day or the month, and the file's other rows do not settle "
                f"which; set date_format to {options}"
            )
        return _parse_date(f"{first}/{second}/{year}", (formats[0],))

    def _list_day_month_proofs(self, values: DistinctValues) -> set[tuple[str, str]]:
        """Return the separator and format of each date that has one reading, which is in range."""
        proofs = set()
        for text in self._split_texts(values, Problems())[0].unique().drop_null().to_pylist():
            if (match := _DAY_MONTH_PATTERN.fullmatch(text)) and not _is_open_end_marker(match):
                first, separator, second, year = match.groups()
                date_format = _DAY_MONTH_FORMATS[int(second) > 12]
                if max(int(first), int(second)) > 12 and (separator, date_format) not in proofs:
                    with contextlib.suppress(ValueError):
                        day = _parse_date(f"{first}/{second}/{year}", (date_format,))
                        if self._column.minimum <= day <= self._column.maximum:
                            proofs.add((separator, date_format))
        return proofs


def _is_open_end_marker(match: re.Match[str]) -> bool:
    """Return whether match is like 12/31/2099, which a program may write in its own style."""
    return {int(match[1]), int(match[3])} == {12, 31} and int(match[4]) in _MARKER_YEARS


@functools.lru_cache(maxsize=1 << 16)
def _normalize_date(text: str) -> str:
    """Return text in ISO 8601 if it has exactly one reading as a date, and otherwise unchanged."""
    days = _list_days(text)
    return (EPOCH + datetime.timedelta(days.pop())).isoformat() if len(days) == 1 else text


def _list_days(text: str) -> set[int]:
    """Return the stored value of each reading of text."""
    candidates: list[tuple[str, tuple[str, ...]]] = [(text, _list_date_formats(text))]
    if match := _DAY_MONTH_PATTERN.fullmatch(text):
        candidates = [(match.expand(r"\1/\3/\4"), (item,)) for item in _DAY_MONTH_FORMATS]
    days = set()
    for spelling, formats in candidates:
        with contextlib.suppress(ValueError):
            days.add(_parse_date(spelling, formats))
    return days


def _list_date_formats(text: str) -> tuple[str, ...]:
    return ("%Y%m%d",) if len(text) == 8 and text.isdecimal() else _UNAMBIGUOUS_DATE_FORMATS


@functools.lru_cache(maxsize=1 << 16)
def _parse_date(text: str, formats: tuple[str, ...]) -> int:
    for candidate_format in formats:
        try:
            return (datetime.datetime.strptime(text, candidate_format).date() - EPOCH).days
        except (ValueError, re.error):
            continue
    if len(formats) < len(_UNAMBIGUOUS_DATE_FORMATS):
        raise ValueError(f"is not a valid date of the form {formats[0]}")
    raise ValueError("is not a valid date; write it as 2024-01-31, or set date_format")
