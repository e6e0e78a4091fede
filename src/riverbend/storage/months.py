"""Conversion between stored dates and months since January 1970."""

import functools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.model.expressions import MAX_DATE, MIN_DATE

# The Gregorian calendar repeats after 400 years, which have this many of each datetime unit.
_CYCLE_LENGTHS = {"M8[D]": 146_097, "M8[M]": 4_800}


def to_months(days: NDArray[Any]) -> NDArray[Any]:
    """Return the months since January 1970 of dates."""
    return _convert_dates(days.clip(MIN_DATE, MAX_DATE), "M8[D]", "M8[M]")


def to_days(months: NDArray[Any]) -> NDArray[Any]:
    """Return the first day of months since January 1970."""
    return _convert_dates(months, "M8[M]", "M8[D]")


def _convert_dates(numbers: NDArray[Any], source_type: str, target_type: str) -> NDArray[Any]:
    """Convert between datetime units by lookup, which is several times faster than astype."""
    numbers = numbers.astype(np.int64, copy=False)
    cycles = numbers // _CYCLE_LENGTHS[source_type]
    offsets = np.asarray(numbers - cycles * _CYCLE_LENGTHS[source_type])
    results: NDArray[Any] = cycles * _CYCLE_LENGTHS[target_type]
    results += _tabulate_cycle(target_type).take(offsets)
    return results


@functools.cache
def _tabulate_cycle(target_type: str) -> NDArray[Any]:
    months = np.arange(_CYCLE_LENGTHS["M8[M]"] + 1, dtype=np.int32)
    first_days = months.astype("M8[M]").astype("M8[D]").astype(np.int32)
    return first_days if target_type == "M8[D]" else np.repeat(months[:-1], np.diff(first_days))
