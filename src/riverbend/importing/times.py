"""Times of day and time zones, as far as they decide the date of a timestamp."""

import datetime
import functools
import zoneinfo
from collections import Counter
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.distinct_values import match_texts
from riverbend.storage.arrow_columns import Array

TIME_PATTERN = (
    r"(?i)(?:T|,?[ \x{202f}]+|:)(?P<hour>[01]?\d|2[0-3]):(?P<minute>[0-5]\d)"
    r"(?::(?P<second>[0-6]\d)(?:[.,]\d+)?)?[ \x{202f}]?(?P<half>[AP]M)? ?"
    r"(?P<zone>Z|UTC|GMT|(?P<sign>[+-])(?P<zone_hour>\d\d)(?::?(?P<zone_minute>\d\d))?)?$"
)
UTC_PATTERN = r"(?i).*:.*(Z|UTC|GMT|[+-]00(:?00)?)"
NO_ZONE_PATTERN = r"(?i).*[T \x{202f}:]\d\d?:\d\d([.,]\d+)?[ \x{202f}]?([AP]M)?"
# The minutes at which some time zone has its midnight. SAS writes a colon after the date.
_QUARTER_HOUR_PATTERN = (
    r"(?i)([^:]*[T \x{202f}]|[^:]*(\d{4}|[a-z]{3}\d\d):)\d\d?:(00|15|30)(:00([.,]0+)?)?"
    r"([^:.,\d].*)?"
)
# The years of the usual markers for an unknown date or an open end, such as 9999-12-31 23:59:59.
MARKER_YEARS = (1, 1753, 1899, 1900, 2099, 2999, 3000, 4000, 4712, 9999)
_MARKER_PATTERN = rf"([^:]*[^:\d])?({'|'.join(f'{y:04}' for y in MARKER_YEARS)})(\d{{4}})?\D.*"
# From 10:00 AM to 5:59 PM, without seconds or a zone: the display format of an appointment.
DAYTIME_PATTERN = r"(?i)[^:]*[ \x{202f}](1[01]:\d\d\W?AM|(12|0?[1-5]):\d\d\W?PM)"
SECONDS_PER_DAY = 86_400
MIN_MIDNIGHT_SHARE = 0.75
# A column may have one marker for an unknown date, and one for an open end.
MAX_MARKER_COUNT = 2
# The key of the times that are no quarter hour.
_OTHER_TIMES = -1
# Arrow applies no daylight saving time from 2038 on.
_END_OF_ARROW_RULES = int(datetime.datetime(2038, 1, 1, tzinfo=datetime.UTC).timestamp())
_CALENDAR_CYCLE_SECONDS = 146_097 * SECONDS_PER_DAY

# Row counts by time of day, as in Times.minutes, and written date.
TimeCounts = Counter[tuple[int, str]]


class Times(NamedTuple):
    """The times of day of some texts, as written."""

    # For each text, the minutes from 00:00, _OTHER_TIMES, or 0 for a marker or an unselected text.
    minutes: Array

    def count_rows(self, dates: pa.Array, indexes: pa.Array) -> TimeCounts:
        """Return the row counts, without 00:00. That proves nothing, as in 9999-12-31 00:00."""
        row_counts = np.bincount(indexes.to_numpy(), minlength=len(dates))
        table = pa.table({"minute": self.minutes, "date": dates, "rows": row_counts})
        groups = table.filter(self.minutes != 0).group_by(["minute", "date"], use_threads=False)
        sums = groups.aggregate([("rows", "sum")]).to_pydict()
        keys = zip(sums["minute"], sums["date"], strict=True)
        return Counter(dict(zip(keys, sums["rows_sum"], strict=True)))


def parse_times(texts: pa.Array, pattern: str, *, has_time_zone: bool = False) -> Times:
    """Return the times of the texts that match pattern: UTC_PATTERN or NO_ZONE_PATTERN.

    Unless has_time_zone, a time such as 2:30 PM is not a possible midnight.
    """
    is_selected = np.asarray(match_texts(texts, pattern).fill_null(False))
    minutes = np.where(is_selected, _OTHER_TIMES, 0)
    if is_selected.any():
        is_quarter_hour = np.asarray(match_texts(texts, _QUARTER_HOUR_PATTERN).fill_null(False))
        minutes[np.asarray(match_texts(texts, _MARKER_PATTERN).fill_null(False))] = 0
        if not has_time_zone:
            is_selected &= ~np.asarray(match_texts(texts, DAYTIME_PATTERN).fill_null(False))
        indexes = np.flatnonzero(is_selected & is_quarter_hour)
        minutes[indexes] = parse_utc_minutes(texts.take(indexes)).fill_null(_OTHER_TIMES)
    return Times(minutes)


def has_mostly_midnights(time_counts: TimeCounts, first_minute: int) -> bool:
    """Return whether most rows have one time from first_minute on, or two an hour apart.

    The most frequent timestamps may be placeholders, if that time is on more dates than they are.
    """
    entries = sorted(time_counts.items(), key=lambda entry: (-entry[1], entry[0][0]))
    for placeholder_count in range(MAX_MARKER_COUNT + 1):
        row_counts: Counter[int] = Counter()
        date_counts: Counter[int] = Counter()
        for (minute, _), row_count in entries[placeholder_count:]:
            row_counts[minute] += row_count
            date_counts[minute] += 1
        if any(
            row_counts[m] + row_counts[m + 60] >= MIN_MIDNIGHT_SHARE * row_counts.total()
            and (not placeholder_count or date_counts[m] + date_counts[m + 60] > MAX_MARKER_COUNT)
            for m in row_counts
            if m >= first_minute
        ):
            return True
    return False


def has_mostly_quarter_hours(quarter_hour_count: int, other_days: Array) -> bool:
    """Return whether a chunk may be one of a file for which has_mostly_midnights holds.

    Such a file has at least one such chunk. other_days has the date of each row of another time.
    """
    row_counts = np.sort(np.unique(other_days, return_counts=True)[1])
    total_count = quarter_hour_count + int(row_counts[:-MAX_MARKER_COUNT].sum())
    return quarter_hour_count >= max(1, MIN_MIDNIGHT_SHARE * total_count)


@functools.cache
def list_midnight_minutes(time_zone: str) -> list[int]:
    """Return the UTC times of the midnights of time_zone since 1970, unless it is west of UTC."""
    instants = np.arange(0, _END_OF_ARROW_RULES, 30 * SECONDS_PER_DAY)
    offsets = np.unique(convert_to_local_seconds(instants, time_zone) - instants)
    return [-offset % SECONDS_PER_DAY // 60 for offset in offsets.tolist() if offset >= 0]


def has_mostly_zone_midnights(row_counts: TimeCounts, time_zone: str) -> bool:
    """Return whether most rows have a time that as UTC is a midnight in time_zone."""
    minutes = list_midnight_minutes(time_zone)
    midnight_count = sum(count for (minute, _), count in row_counts.items() if minute in minutes)
    return midnight_count >= max(1, MIN_MIDNIGHT_SHARE * row_counts.total())


def normalize_times(texts: pa.Array) -> pa.Array:
    """Return each written time as its seconds from 00:00, in text, or NULL if there is none."""
    return _parse_written_times(texts)[0].cast(pa.string())


def parse_utc_minutes(texts: pa.Array) -> pa.Array:
    """Return the minutes from 00:00 UTC of the written date. A time without a zone is UTC."""
    seconds, offsets = _parse_written_times(texts)
    return pc.subtract(pc.divide(seconds, 60), offsets)


def _parse_written_times(texts: pa.Array) -> tuple[pa.Array, pa.Array]:
    """Return the seconds from 00:00, and the UTC offsets in minutes."""
    parts = pc.extract_regex(pc.ascii_upper(texts), TIME_PATTERN)

    def get_number(name: str) -> pa.Array:
        return pc.ascii_lpad(pc.struct_field(parts, name), 1, "0").cast(pa.int64())

    def is_equal(name: str, text: str) -> pa.Array:
        return pc.equal(pc.struct_field(parts, name), text)

    hours = get_number("hour")
    hours = pc.if_else(pc.and_not(pc.equal(hours, 12), is_equal("half", "")), 0, hours)
    hours = pc.add(hours, pc.if_else(pc.and_(is_equal("half", "PM"), pc.less(hours, 12)), 12, 0))
    offsets = pc.add(pc.multiply(get_number("zone_hour"), 60), get_number("zone_minute"))
    offsets = pc.if_else(is_equal("sign", "-"), pc.negate(offsets), offsets)
    minutes = pc.add(pc.multiply(hours, 60), get_number("minute"))
    return pc.add(pc.multiply(minutes, 60), get_number("second")), offsets


def convert_to_local_seconds(utc_seconds: Array, time_zone: str) -> Array:
    """Return the wall-clock times in time_zone, which is an IANA name or an offset."""
    seconds = np.minimum(utc_seconds, _END_OF_ARROW_RULES)
    local_times = pc.local_timestamp(pa.array(seconds, pa.timestamp("s", time_zone)))
    offsets = local_times.view(pa.int64()).to_numpy() - seconds
    if (is_late := utc_seconds > seconds).any() and not time_zone.startswith(("+", "-")):
        zone = zoneinfo.ZoneInfo(time_zone)
        elapsed = (utc_seconds[is_late] - _END_OF_ARROW_RULES) % _CALENDAR_CYCLE_SECONDS
        instants, indexes = np.unique(elapsed - elapsed % 900, return_inverse=True)
        late_offsets = [
            datetime.datetime.fromtimestamp(_END_OF_ARROW_RULES + instant, zone).utcoffset()
            for instant in instants.tolist()
        ]
        offsets[is_late] = np.array(late_offsets, "timedelta64[s]").view(np.int64)[indexes]
    local_seconds: Array = utc_seconds + offsets
    return local_seconds
