"""Conversion between stored dates and months since January 1970."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.model.expressions import MAX_DATE, MIN_DATE


def to_months(days: NDArray[Any]) -> NDArray[Any]:
    """Return the months since January 1970 of dates."""
    return _convert_dates(days.clip(MIN_DATE, MAX_DATE), "M8[D]", "M8[M]")


def to_days(months: NDArray[Any]) -> NDArray[Any]:
    """Return the first day of months since January 1970."""
    return _convert_dates(months, "M8[M]", "M8[D]")


def _convert_dates(numbers: NDArray[Any], source_type: str, target_type: str) -> NDArray[Any]:
    """Convert between datetime units. That is slow, so each number is converted only once."""
    lowest, highest = (int(numbers.min()), int(numbers.max())) if len(numbers) else (0, 0)
    if highest - lowest >= len(numbers) // 2:
        return numbers.astype(source_type).astype(target_type).astype(np.int64)
    table = np.arange(lowest, highest + 1).astype(source_type).astype(target_type)
    return table.astype(np.int64).take(np.asarray(numbers - lowest))
