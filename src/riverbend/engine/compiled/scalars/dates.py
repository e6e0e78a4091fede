"""Calendar arithmetic on days since 1970-01-01, with multiplications in place of tables."""

import datetime
from dataclasses import replace

from riverbend.engine.compiled.ir.values import (
    Value,
    compute_maximum,
    compute_minimum,
    restrict_range,
    select_value,
)
from riverbend.model.expressions import EPOCH, MAX_DATE, MIN_DATE

DATE_PARTS = ("year", "quarter", "month", "day", "dow", "isodow")
TRUNCATED_PARTS = ("year", "quarter", "month", "week", "day")
MONTH_COUNTS = {"month": 1, "quarter": 3, "year": 12, "decade": 120}
DAY_COUNTS = {"day": 1, "week": 7}
# The days from 0000-03-01 to 1970-01-01, and in 4 and 400 years.
_EPOCH_DAYS, _LEAP_CYCLE_DAYS, _ERA_DAYS = 719_468, 1461, 146_097
# Within these years, every fourth is a leap year.
_REGULAR_YEARS = range(1905, 2100)


def _to_date(days: int) -> datetime.date:
    return EPOCH + datetime.timedelta(min(max(days, MIN_DATE), MAX_DATE))


def _count_days(year: int, month: int) -> int:
    return (datetime.date(year, month, 1) - EPOCH).days


def _number_month(date: datetime.date) -> int:
    return 12 * date.year + date.month - 1


def _split_date(date: Value) -> tuple[Value, Value]:
    """Return the months since January of the year 0, and the days since the month's first."""
    first, last = _to_date(date.low), _to_date(date.high)
    if first.year in _REGULAR_YEARS and last.year in _REGULAR_YEARS:
        leap_year = (first.year - 1) // 4 * 4
        quarter_days = (date - _count_days(leap_year, 3)) * 4 + 3
        years = quarter_days // _LEAP_CYCLE_DAYS + leap_year
    else:
        era_quarter_days = (date + _EPOCH_DAYS) * 4 + 3
        quarter_days = era_quarter_days % _ERA_DAYS // 4 * 4 + 3
        years = era_quarter_days // _ERA_DAYS * 100 + quarter_days // _LEAP_CYCLE_DAYS
    # Years start in March, after which five months have 153 days.
    fifth_days = quarter_days % _LEAP_CYCLE_DAYS // 4 * 5 + 2
    months = years * 12 + (fifth_days // 153 + 2)
    months = months.with_range(_number_month(first), _number_month(last))
    return replace(months, is_sorted=date.is_sorted), fifth_days % 153 // 5


def count_months(date: Value) -> Value:
    """Return the months since January of the year 0."""
    return _split_date(date)[0]


def _find_month_start(months: Value) -> Value:
    """Return the first day of the month that is months after January of the year 0."""
    years, month = (months - 2) // 12, (months - 2) % 12
    leap_days = years // 4
    if years.low in _REGULAR_YEARS and years.high in _REGULAR_YEARS:
        leap_days -= 2000 // 100 - 2000 // 400
    else:
        leap_days = leap_days - years // 100 + years // 400
    days = years * 365 + leap_days + (month * 153 + 2) // 5 - _EPOCH_DAYS
    low, high = (
        _count_days(count // 12, count % 12 + 1) if count // 12 <= 9999 else MAX_DATE + 1
        for count in (months.low, months.high)
    )
    return replace(days.with_range(low, high), is_sorted=months.is_sorted)


def _count_weekdays(date: Value, first_weekday: int) -> Value:
    """Return the days since the last first_weekday, which is 0 for Sunday."""
    return (date + (4 - first_weekday - int(date.low) // 7 * 7)) % 7


def extract_date_part(part: str, date: Value) -> Value:
    """Return one of DATE_PARTS."""
    if part in ("dow", "isodow"):
        return _count_weekdays(date, part == "isodow") + int(part == "isodow")
    first, last = _to_date(date.low), _to_date(date.high)
    if part == "year" and first.year in _REGULAR_YEARS and last.year in _REGULAR_YEARS:
        leap_year = first.year // 4 * 4
        return (date - _count_days(leap_year, 1)) * 4 // _LEAP_CYCLE_DAYS + leap_year
    months, days = _split_date(date)
    if part == "year":
        return months // 12
    return (days if part == "day" else months % 12 // MONTH_COUNTS[part]) + 1


def truncate_date(part: str, date: Value) -> Value:
    """Return the first day of the date's period, which is one of TRUNCATED_PARTS."""
    if part == "day":
        return date
    if part == "week":
        start = (date - _count_weekdays(date, 1)).with_range(max(date.low - 6, MIN_DATE), date.high)
    elif part == "month":
        low = (_to_date(date.low).replace(day=1) - EPOCH).days
        start = (date - _split_date(date)[1]).with_range(low, date.high)
    else:
        count = MONTH_COUNTS[part]
        start = _find_month_start(_split_date(date)[0] // count * count)
    return replace(start, is_sorted=date.is_sorted)


def _restrict_months(months: Value) -> Value:
    return restrict_range(months, *map(_number_month, (datetime.date.min, datetime.date.max)))


def find_last_day(date: Value) -> Value:
    """Return the last day of the date's month."""
    return _find_month_start(_split_date(date)[0] + 1) - 1


def add_months(date: Value, count: Value) -> Value:
    """Return the date count months later, or the last day of that month if it is shorter."""
    months, days = _split_date(date)
    months = _restrict_months(months + count)
    result = compute_minimum(_find_month_start(months) + days, _find_month_start(months + 1) - 1)
    return replace(result, is_sorted=date.is_sorted and count.is_uniform)


def make_date(year: Value, month: Value, day: Value) -> Value:
    """Return the date, or NULL if the calendar has none."""
    months = restrict_range(year, 1, 9999) * 12 + (restrict_range(month, 1, 12) - 1)
    date = _find_month_start(months) + (restrict_range(day, 1, 31) - 1)
    date = date.mask_lanes(date < _find_month_start(months + 1))
    return date.with_range(date.low, min(date.high, MAX_DATE))


def subtract_dates(part: str, start: Value, end: Value) -> Value:
    """Return the complete periods from start to end. part is in MONTH_COUNTS or DAY_COUNTS."""
    if part in DAY_COUNTS:
        return (end - start) // DAY_COUNTS[part]
    earlier, later = compute_minimum(start, end), compute_maximum(start, end)
    (first_months, first_days), (last_months, last_days) = map(_split_date, (earlier, later))
    is_incomplete = (last_days < first_days) & (later < find_last_day(later))
    count = (last_months - first_months - select_value(is_incomplete, 1, 0)) // MONTH_COUNTS[part]
    return select_value(end < start, count * -1, count)
