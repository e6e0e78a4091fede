"""When a budget year or a day begins: once the hub's clock and most of the hospital's agree."""

import datetime
import math

_SECONDS_PER_DAY = 86_400
# The Unix times at which the years 1 and 10,000 begin.
_CALENDAR_START_TIME, _CALENDAR_END_TIME = -62_135_596_800, 253_402_300_800


class UptimeClock:
    """Continues the ledger's last ClockEntry on this process's monotonic clock."""

    def __init__(self) -> None:
        self._committed_milliseconds, self._observed_at = 0, 0.0

    def read_milliseconds(self, committed_milliseconds: int, monotonic_time: float) -> int:
        """Return a lower bound of the Unix time. Followers call it too, as they may lead next."""
        if committed_milliseconds != self._committed_milliseconds:
            self._committed_milliseconds, self._observed_at = committed_milliseconds, monotonic_time
        return committed_milliseconds + int(1000 * (monotonic_time - self._observed_at))


def choose_next_year(
    open_year: int, hub_clock: float, replica_clocks: list[float], replica_count: int
) -> int | None:
    """Return the year to open, if any. open_year is 0 before the first; clocks are Unix times."""
    hub_year = get_utc_year(hub_clock)
    if hub_year <= open_year:
        return None
    year = open_year + 1 if open_year else hub_year
    # After a year or more without service, the years open one by one.
    is_agreed = (lambda other: other >= year) if open_year else year.__eq__
    vote_count = sum(is_agreed(get_utc_year(clock)) for clock in replica_clocks)
    return year if vote_count > replica_count // 2 else None


def choose_day(day: int, hub_clock: float, replica_clocks: list[float], replica_count: int) -> int:
    """Return the UTC day to commit in place of day, which may be the same."""
    if hub_clock // _SECONDS_PER_DAY == day:
        return day
    if not (earliest_time := choose_earliest_time(hub_clock, replica_clocks, replica_count)):
        return day
    latest_day = get_utc_day(choose_latest_time(hub_clock, replica_clocks, replica_count))
    # Just after midnight, clocks that were reported a moment ago must not undo the new day.
    return latest_day if latest_day < day - 1 else max(get_utc_day(earliest_time), day)


def choose_earliest_time(
    hub_clock: float, replica_clocks: list[float], replica_count: int
) -> float:
    """Return the last Unix time that the hub's clock and most others have reached, or else 0."""
    clocks, majority = sorted(filter(_is_in_calendar, replica_clocks)), replica_count // 2 + 1
    is_known = len(clocks) >= majority and _is_in_calendar(hub_clock)
    return min(hub_clock, clocks[-majority]) if is_known else 0


def choose_latest_time(hub_clock: float, replica_clocks: list[float], replica_count: int) -> float:
    """Return the first Unix time that neither the hub's clock nor most others have passed.

    While most clocks are unknown, all that are known count.
    """
    clocks = sorted(filter(_is_in_calendar, replica_clocks))[: replica_count // 2 + 1]
    return max(filter(_is_in_calendar, [hub_clock, *clocks]), default=0)


def _is_in_calendar(unix_time: float) -> bool:
    return _CALENDAR_START_TIME <= unix_time < _CALENDAR_END_TIME


def get_utc_day(unix_time: float) -> int:
    """Return the day of a Unix time, counted from 1 January 1970, or 0 outside the calendar."""
    return max(math.floor(unix_time / _SECONDS_PER_DAY), 0) if _is_in_calendar(unix_time) else 0


def get_utc_year(unix_time: float) -> int:
    """Return 0 for a time outside the calendar."""
    try:
        return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).year
    except (OverflowError, OSError, ValueError):
        return 0
