"""Parses dates, and reduces timestamps to their dates."""

import collections
import contextlib
import datetime
import functools
import re

import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.distinct_values import (
    AmbiguousValueError,
    Evidence,
    Problems,
    has_match,
    match_texts,
)
from riverbend.model.expressions import EPOCH

_DAY_MONTH_PATTERN = re.compile(r"([0-9]{1,2})([./-]) ?([0-9]{1,2})\2 ?([0-9]{4})")
_UNAMBIGUOUS_DATE_FORMATS = (
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d-%b-%Y", "%d%b%Y"),
    *("%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y", "%b %d %Y", "%B %d %Y"),
)
_TIME_PATTERN = (
    r"(?i)(?:T|,?[ \x{202f}]+|:)(?P<hour>[01]?\d|2[0-3]):(?P<minute>[0-5]\d)"
    r"(?::(?P<second>[0-6]\d)(?:[.,]\d+)?)?[ \x{202f}]?(?P<half>[AP]M)? ?"
    r"(?P<zone>Z|UTC|GMT|(?P<sign>[+-])(?P<zone_hour>\d\d)(?::?(?P<zone_minute>\d\d))?)?$"
)
_UTC_PATTERN = r"(?i).*:.*(Z|UTC|GMT|[+-]00(:?00)?)"
# Every time zone's offset is a multiple of 15 minutes.
_QUARTER_HOUR_PATTERN = r"[^:]*:(00|15|30|45)(:00([.,]0+)?)?([^:.,\d].*)?"
# Midnight in UTC+14 is 10:00 UTC of the previous day.
_LATE_HOUR_PATTERN = r"[^:]*[T ](1\d|2[0-3]):(00|15|30)(:00([.,]0+)?)?"
_MINUTES_PER_DAY = 1440
_HAS_TIMES = "times of day"
_MIN_MIDNIGHT_SHARE = 0.75


class DateParser:
    """Parses one date column of one file."""

    def __init__(self, evidence: Evidence, date_format: str, time_zone: str) -> None:
        self._evidence = evidence
        self._date_format = date_format
        self._time_zone = time_zone

    def truncate_timestamps(self, source: pa.Array) -> pa.Array:
        """Return the dates of a timestamp array, or else source if it may hold local midnights."""
        if source.type.tz and self._time_zone:
            source = source.cast(pa.timestamp(source.type.unit, self._time_zone))
        else:
            times = source.cast(pa.time64("ns")).view(pa.int64()).drop_null().to_numpy()
            if times.any() and (times % (15 * 60 * 10**9) == 0).mean() >= _MIN_MIDNIGHT_SHARE:
                return source
        # A cast to date32 would wrap a day count of more than 32 bits.
        ticks_per_day = pa.scalar(datetime.timedelta(1), pa.duration(source.type.unit)).value
        days = pc.divide(source.view(pa.int64()), ticks_per_day)
        return source if (pc.max(pc.abs(days)).as_py() or 0) >> 30 else source.cast(pa.date32())

    def parse_values(
        self, texts: pa.Array, source_type: pa.DataType, problems: Problems
    ) -> pa.Array:
        """Return the stored values of texts, which Arrow printed unless source_type is text."""
        date_format = self._date_format if source_type == pa.string() else ""
        if not pc.match_substring(texts, ":").true_count:
            return self._parse_dates(texts, date_format, problems)
        written_texts, texts = texts, self._mark_utc_midnights(texts, date_format)
        if not self._time_zone:
            texts = self._reject_local_midnights(texts, problems)
        has_time_format = "%H" in date_format or "%I" in date_format
        dates = texts if has_time_format else pc.replace_substring_regex(texts, _TIME_PATTERN, "")
        days = self._parse_dates(dates, date_format, problems)
        if not self._time_zone:
            return days
        minutes = pc.add(pc.multiply(days, _MINUTES_PER_DAY), _parse_utc_minutes(texts))
        instants = pc.multiply(minutes, 60).view(pa.timestamp("s", self._time_zone))
        # A time without a zone is local, unless as UTC it is a midnight in time_zone.
        is_midnight = pc.equal(pc.add(pc.hour(instants), pc.minute(instants)), 0)
        instants = pc.if_else(pc.or_(pc.equal(texts, written_texts), is_midnight), instants, None)
        return pc.coalesce(instants.cast(pa.date32()).view(pa.int32()).cast(pa.int64()), days)

    def _mark_utc_midnights(self, texts: pa.Array, date_format: str) -> pa.Array:
        """Add the zone UTC where most times could be the midnights of one eastern time zone."""
        if date_format or not (is_late := match_texts(texts, _LATE_HOUR_PATTERN)).true_count:
            return texts
        if self._evidence.find_reading("local times", _list_local_time_kinds, texts):
            return texts
        return pc.if_else(is_late, pc.binary_join_element_wise(texts, "Z", ""), texts)

    def _reject_local_midnights(self, texts: pa.Array, problems: Problems) -> pa.Array:
        """Refuse UTC timestamps that mostly have one time of day, or two an hour apart."""
        if (
            _list_time_kinds(texts[:100])
            or not (is_utc := match_texts(texts, _UTC_PATTERN)).true_count
        ):
            return texts
        is_shifted = pc.and_(is_utc, pc.not_equal(_parse_utc_minutes(texts), 0)).fill_null(False)
        if not is_shifted.true_count or self._evidence.find_reading(
            "times", _list_time_kinds, texts
        ):
            return texts
        return problems.reject_texts(
            texts,
            is_shifted,
            "may be a local midnight stored as UTC, since the column has no other times of day; "
            "set time_zone to the hospital's, such as Europe/Berlin, or to UTC",
            is_ambiguous=True,
        )

    def _parse_dates(self, texts: pa.Array, date_format: str, problems: Problems) -> pa.Array:
        if not date_format:
            with contextlib.suppress(pa.ArrowInvalid):
                return texts.cast(pa.date32()).view(pa.int32()).cast(pa.int64())

        @functools.cache
        def find_format(separator: str) -> str:
            list_formats = functools.partial(_list_day_month_formats, separator)
            return self._evidence.find_reading(separator, list_formats, texts)

        def parse_text(text: str) -> int:
            if date_format:
                return _parse_date(text, (date_format, "%Y-%m-%d"))
            if match := _DAY_MONTH_PATTERN.fullmatch(text):
                first, separator, second, year = match.groups()
                proven_format = "%d/%m/%Y" if int(first) == int(second) else find_format(separator)
                if not proven_format:
                    formats = "%d/%m/%Y or %m/%d/%Y".replace("/", separator)
                    raise AmbiguousValueError(
                        "may start with the day or the month, and the other rows do not settle "
                        f"which; set date_format to {formats}"
                    )
                return _parse_date(f"{first}/{second}/{year}", (proven_format,))
            is_compact = len(text) == 8 and text.isdecimal()
            return _parse_date(text, ("%Y%m%d",) if is_compact else _UNAMBIGUOUS_DATE_FORMATS)

        return problems.parse_texts(texts, parse_text, pa.int64())


def _parse_utc_minutes(texts: pa.Array) -> pa.Array:
    """Return the minutes from 00:00 UTC of the written date, or NULL for a text without a zone."""
    parts = pc.extract_regex(pc.ascii_upper(texts), _TIME_PATTERN)

    def get_number(name: str) -> pa.Array:
        return pc.ascii_lpad(pc.struct_field(parts, name), 1, "0").cast(pa.int64())

    def is_equal(name: str, text: str) -> pa.Array:
        return pc.equal(pc.struct_field(parts, name), text)

    hours = get_number("hour")
    hours = pc.if_else(pc.and_not(pc.equal(hours, 12), is_equal("half", "")), 0, hours)
    hours = pc.add(hours, pc.if_else(is_equal("half", "PM"), 12, 0))
    offsets = pc.add(pc.multiply(get_number("zone_hour"), 60), get_number("zone_minute"))
    offsets = pc.if_else(is_equal("sign", "-"), pc.negate(offsets), offsets)
    minutes = pc.subtract(pc.add(pc.multiply(hours, 60), get_number("minute")), offsets)
    return pc.if_else(is_equal("zone", ""), None, minutes)


def _list_time_kinds(texts: pa.Array) -> set[str]:
    """Neither 00:00, as in the marker 9999-12-31, nor a few other times are a proof of times."""
    timestamps = texts.filter(match_texts(texts, _UTC_PATTERN))
    quarter_hours = timestamps.filter(match_texts(timestamps, _QUARTER_HOUR_PATTERN))
    counts = collections.Counter(_parse_utc_minutes(quarter_hours).drop_null().to_pylist())
    total_count = len(timestamps) - counts.pop(0, 0)
    midnight_count = max((counts[minute] + counts[minute + 60] for minute in counts), default=0)
    return {_HAS_TIMES} if midnight_count < _MIN_MIDNIGHT_SHARE * total_count else set()


def _list_local_time_kinds(texts: pa.Array) -> set[str]:
    time_count = match_texts(texts, r"[^:]*([T ]00:00.*)?").false_count
    late_count = match_texts(texts, _LATE_HOUR_PATTERN).true_count
    if late_count < _MIN_MIDNIGHT_SHARE * time_count:
        return {_HAS_TIMES}
    return _list_time_kinds(pc.binary_join_element_wise(texts, "Z", ""))


def _list_day_month_formats(separator: str, texts: pa.Array) -> set[str]:
    day, month = r"(1[3-9]|2\d|3[01])", "(0?[1-9]|1[0-2])"
    return {
        date_format
        for date_format, parts in (("%d/%m/%Y", (day, month)), ("%m/%d/%Y", (month, day)))
        if has_match(texts, f"[{separator}] ?".join((*parts, r"\d{4}.*")))
    }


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
