"""When a budget year or a day begins: once the hub's clock and most of the hospital's agree."""

import datetime
import math

_SECONDS_PER_DAY = 86_400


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
    clocks, majority = sorted(filter(get_utc_year, replica_clocks)), replica_count // 2 + 1
    if len(clocks) < majority or not get_utc_year(hub_clock):
        return day
    earliest_day = math.floor(min(hub_clock, clocks[-majority]) / _SECONDS_PER_DAY)
    latest_day = math.floor(max(hub_clock, clocks[majority - 1], 0) / _SECONDS_PER_DAY)
    # Just after midnight, clocks that were reported a moment ago must not undo the new day.
    return latest_day if latest_day < day - 1 else max(earliest_day, day)


def get_utc_year(unix_time: float) -> int:
    """Return 0 for a time outside the calendar."""
    try:
        return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).year
    except (OverflowError, OSError, ValueError):
        return 0
