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
# Arrow applies no daylight saving time from 2038 on.
_END_OF_ARROW_RULES = int(datetime.datetime(2038, 1, 1, tzinfo=datetime.UTC).timestamp())
_CALENDAR_CYCLE_SECONDS = 146_097 * SECONDS_PER_DAY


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
