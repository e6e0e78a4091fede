"""Parses dates, and reduces timestamps to their dates."""

import contextlib
import datetime
import functools
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.date_formats import DateFormat
from riverbend.importing.distinct_values import (
    AmbiguousValueError,
    DistinctValues,
    Problems,
    match_texts,
)
from riverbend.importing.evidence import Evidence
from riverbend.importing.mapping import Mapping
from riverbend.importing.times import (
    DAYTIME_PATTERN,
    MARKER_YEARS,
    MAX_MARKER_COUNT,
    MIN_MIDNIGHT_SHARE,
    NO_ZONE_PATTERN,
    SECONDS_PER_DAY,
    TIME_PATTERN,
    UTC_PATTERN,
    TimeCounts,
    convert_to_local_seconds,
    has_mostly_midnights,
    has_mostly_quarter_hours,
    has_mostly_zone_midnights,
    list_midnight_minutes,
    parse_times,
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
# Midnight in UTC+14 is 10:00 UTC of the previous day.
_FIRST_EASTERN_MIDNIGHT = 600
# In a file of fewer rows, one time of day may be a coincidence.
_MIN_CONCLUSIVE_ROW_COUNT = 10


class DateParser:
    """Parses one date column of one file."""

    def __init__(self, column: Column, evidence: Evidence, mapping: Mapping) -> None:
        self._column = column
        self._evidence = evidence
        self._format = (
            DateFormat(column, mapping.date_format, mapping.two_digit_year_start)
            if mapping.date_format
            else None
        )
        self._time_zone = mapping.time_zone

    def truncate_timestamps(self, source: pa.Array, key_days: list[int]) -> pa.Array:
        """Return the dates of source, or timestamps if it may hold local midnights or key_days."""
        second = pa.scalar(datetime.timedelta(seconds=1), pa.duration(source.type.unit))
        seconds = source.view(pa.int64()).fill_null(0).to_numpy() // second.value
        # A day count of more than 32 bits would wrap.
        if np.abs(seconds // SECONDS_PER_DAY).max(initial=0) >> 30:
            return source
        zone = self._time_zone or source.type.tz
        local_seconds = convert_to_local_seconds(seconds, zone) if zone else seconds
        if np.isin(seconds // SECONDS_PER_DAY, np.add.outer(key_days, (-1, 0, 1))).any():
            if self._time_zone or not zone:
                return source
            # Add the daylight saving time that Arrow omits when it prints a time from 2038 on.
            printed_times = pc.local_timestamp(pa.array(seconds, pa.timestamp("s", zone)))
            corrections = local_seconds - printed_times.view(pa.int64()).to_numpy()
            return pc.add(source, pa.array(corrections, pa.duration("s")))
        if not self._time_zone:
            times = seconds % SECONDS_PER_DAY
            years = seconds.view("datetime64[s]").astype("datetime64[Y]").view(np.int64)
            is_marker = np.isin(years + EPOCH.year, MARKER_YEARS) & (times % 900 > 0)
            is_counted = (local_seconds == seconds) & ~is_marker & (times > 0)
            other_days = seconds[is_counted & (times % 900 > 0)] // SECONDS_PER_DAY
            if has_mostly_quarter_hours(int(is_counted.sum()) - len(other_days), other_days):
                return source
        elif not source.type.tz:
            if ((local_seconds % SECONDS_PER_DAY == 0) & (local_seconds > seconds)).any():
                return source
            local_seconds = seconds
        days = (local_seconds // SECONDS_PER_DAY).astype(np.int32)
        return pa.array(days, pa.date32(), mask=np.asarray(source.is_null()))

    def parse_values(self, values: DistinctValues, problems: Problems) -> pa.Array:
        """Return the stored value of each text."""
        dates, timestamps = self._split_texts(values, problems)
        days = self._parse_dates(dates, problems)
        if not pc.match_substring(timestamps, ":").true_count:
            return days
        if self._time_zone:
            return self._apply_time_zone(days, timestamps, self._time_zone, problems)
        indexes = values.indexes.to_numpy()
        date_codes = dates.dictionary_encode(null_encoding="encode").indices.to_numpy()[indexes]
        for pattern, count_times, first_minute in (
            (UTC_PATTERN, self._count_utc_times, 1),
            (NO_ZONE_PATTERN, self._count_zoneless_times, _FIRST_EASTERN_MIDNIGHT),
        ):
            times = parse_times(timestamps, pattern)
            minutes = times.minutes[indexes]
            if has_mostly_quarter_hours(
                int((minutes > 0).sum()), date_codes[minutes < 0]
            ) and has_mostly_midnights(self._evidence.count_facts(count_times), first_minute):
                days = problems.reject_texts(
                    days,
                    pa.array(times.minutes >= first_minute),
                    "may be a local midnight stored as UTC, since the column has no other times of "
                    "day; set time_zone to the hospital's, such as Europe/Berlin, or to UTC",
                    is_ambiguous=True,
                )
        return days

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

    def _count_utc_times(self, values: DistinctValues) -> TimeCounts:
        dates, timestamps = self._split_texts(values, Problems())
        return parse_times(timestamps, UTC_PATTERN).count_rows(dates, values.indexes)

    def _count_zoneless_times(self, values: DistinctValues) -> TimeCounts:
        dates, timestamps = self._split_texts(values, Problems())
        times = parse_times(timestamps, NO_ZONE_PATTERN, has_time_zone=bool(self._time_zone))
        return times.count_rows(dates, values.indexes)

    def _has_contrary_dates(self, is_utc: bool, time_zone: str) -> bool:
        """Return whether the distinct dates contradict is_utc, which a repeated value can skew."""
        midnight_minutes = list_midnight_minutes(time_zone)

        def list_dates(values: DistinctValues) -> list[tuple[int, str]]:
            """Return the dates, each with its time if that is among midnight_minutes, or with 0."""
            dates, timestamps = self._split_texts(values, Problems())
            minutes = parse_times(timestamps, NO_ZONE_PATTERN, has_time_zone=True).minutes
            minutes[~np.isin(minutes, midnight_minutes)] = 0
            has_time = match_texts(timestamps, NO_ZONE_PATTERN)
            return [
                (minute, date)
                for minute in np.unique(minutes).tolist()
                for date in dates.filter(pc.and_(has_time, minutes == minute)).unique().to_pylist()
            ]

        entries = self._evidence.table.count_facts(list_dates)
        midnights = [(minute, date) for minute, date in entries if minute]
        midnight_count = len({date for _, date in midnights})
        other_count = len(entries) - len(midnights)
        if not is_utc:
            return midnight_count >= MIN_MIDNIGHT_SHARE * (midnight_count + other_count)
        # Midnights follow daylight saving time, and a constant local time does not.
        contrary_count = sum(_is_in_other_season(*entry, time_zone) for entry in midnights)
        return contrary_count > other_count or other_count > max(midnight_count, MAX_MARKER_COUNT)

    def _apply_time_zone(
        self, days: pa.Array, timestamps: pa.Array, time_zone: str, problems: Problems
    ) -> pa.Array:
        """A time without a zone is local, unless as UTC it is a midnight, as most times are."""
        instants = pc.add(
            pc.multiply(days, SECONDS_PER_DAY), pc.multiply(parse_utc_minutes(timestamps), 60)
        )
        seconds = convert_to_local_seconds(instants.fill_null(0).to_numpy(), time_zone)
        local_days = pc.if_else(instants.is_valid(), seconds // SECONDS_PER_DAY, days)
        is_local = match_texts(timestamps, NO_ZONE_PATTERN)
        is_shifted = pc.and_(is_local, pc.not_equal(local_days, days))
        is_midnight = pc.and_(is_shifted, seconds % SECONDS_PER_DAY == 0).fill_null(False)
        if is_midnight.true_count:
            file_counts = self._evidence.count_facts(self._count_zoneless_times)
            table_counts = self._evidence.table.count_facts(self._count_zoneless_times)
            is_utc = has_mostly_zone_midnights(table_counts, time_zone)
            is_conclusive = is_utc or file_counts.total() >= _MIN_CONCLUSIVE_ROW_COUNT
            if is_conclusive and is_utc != has_mostly_zone_midnights(file_counts, time_zone):
                cause = (
                    "may be a local time, or a midnight of time_zone stored as UTC, and the files "
                    "disagree; export the column as dates, or with its UTC offsets"
                )
                problems.reject_texts(days, is_midnight, cause, is_ambiguous=True)
            elif self._has_contrary_dates(is_utc, time_zone):
                cause = (
                    "may be a local time, or a midnight of time_zone stored as UTC, and the other "
                    "rows do not settle which; list a repeated placeholder in null_values, or "
                    "export the column as dates, or with its UTC offsets"
                )
                problems.reject_texts(days, is_midnight, cause, is_ambiguous=True)
            if is_utc:
                problems.reject_texts(
                    days,
                    pc.and_(is_midnight, match_texts(timestamps, DAYTIME_PATTERN)),
                    "may be a local time, or a midnight of time_zone stored as UTC; remove "
                    "time_zone, or export the column as dates, or with its UTC offsets",
                    is_ambiguous=True,
                )
                is_local = pc.and_not(is_local, is_midnight)
        return pc.if_else(is_local, days, local_days)

    def _parse_dates(self, texts: pa.Array, problems: Problems) -> pa.Array:
        with contextlib.suppress(pa.ArrowInvalid):
            return texts.cast(pa.date32()).view(pa.int32()).cast(pa.int64())
        return problems.parse_texts(texts, self._parse_text, pa.int64())

    def _parse_text(self, text: str) -> int:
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
    return {int(match[1]), int(match[3])} == {12, 31} and int(match[4]) in MARKER_YEARS


@functools.lru_cache(maxsize=1 << 16)
def _is_in_other_season(utc_minute: int, date: str | None, time_zone: str) -> bool:
    """Return whether date is valid, and utc_minute is no midnight on any reading of it."""
    instants = np.array(list(_list_days(date or "")), np.int64) * SECONDS_PER_DAY + 60 * utc_minute
    local_times = convert_to_local_seconds(instants, time_zone) % SECONDS_PER_DAY
    return bool(len(local_times) and local_times.all())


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
