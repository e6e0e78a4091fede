"""Times of day and time zones, as far as they decide the date of a timestamp."""

import datetime
import zoneinfo

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.storage.arrow_columns import Array

TIME_PATTERN = (
    r"(?i)(?:T|,?[ \x{202f}]+|:)(?P<hour>[01]?\d|2[0-3]):(?P<minute>[0-5]\d)"
    r"(?::(?P<second>[0-6]\d)(?:[.,]\d+)?)?[ \x{202f}]?(?P<half>[AP]M)? ?"
    r"(?P<zone>Z|UTC|GMT|(?P<sign>[+-])(?P<zone_hour>\d\d)(?::?(?P<zone_minute>\d\d))?)?$"
)
# A whole timestamp whose time has a zone or an offset.
ZONED_TIME_PATTERN = r"(?i).*:\d\d([.,]\d+)?[ \x{202f}]?([AP]M)? ?(Z|UTC|GMT|[+-]\d\d(:?\d\d)?)"
SECONDS_PER_DAY = 86_400
# An instant outside datetime's range takes the offset of the nearest one within it.
_MIN_INSTANT, _MAX_INSTANT = [
    int(datetime.datetime(*day, tzinfo=datetime.UTC).timestamp())
    for day in ((1, 1, 3), (9999, 12, 29))
]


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
    """Return the wall-clock times in time_zone, which is an IANA name.

    Arrow ignores the rule for the times after a zone file's last transition, so this uses zoneinfo.
    """
    zone = zoneinfo.ZoneInfo(time_zone)
    instants = np.clip(utc_seconds, _MIN_INSTANT, _MAX_INSTANT)
    midnights = instants - instants % SECONDS_PER_DAY
    offsets = _read_offsets(midnights, zone)
    has_transition = offsets != _read_offsets(midnights + SECONDS_PER_DAY, zone)
    offsets[has_transition] = _read_offsets(instants[has_transition], zone)
    local_seconds: Array = utc_seconds + offsets
    return local_seconds


def _read_offsets(utc_seconds: Array, zone: zoneinfo.ZoneInfo) -> Array:
    """Return the UTC offset of zone at each instant, in seconds."""
    instants = pa.array(utc_seconds).dictionary_encode()
    offsets = [
        datetime.datetime.fromtimestamp(item, zone).utcoffset()
        for item in instants.dictionary.to_pylist()
    ]
    seconds = pa.array(offsets, pa.duration("s")).view(pa.int64())
    return np.array(seconds.take(instants.indices))
