"""When a budget year opens: once the hub's clock and most of the hospital's agree."""

import datetime
import statistics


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


def get_clock_year(hub_clock: float, replica_clocks: list[float]) -> int:
    """Return the last year that hub_clock and most of replica_clocks have reached, at least 1."""
    replica_year = statistics.median_low(map(get_utc_year, replica_clocks))
    return max(min(get_utc_year(hub_clock), replica_year), 1)


def get_utc_year(unix_time: float) -> int:
    """Return 0 for a time outside the calendar."""
    try:
        return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).year
    except (OverflowError, OSError, ValueError):
        return 0
