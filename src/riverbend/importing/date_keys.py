"""Compares a date column's values with the keys of null_values and [values], in any spelling."""

import contextlib
import datetime
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.dates import DateParser
from riverbend.importing.distinct_values import DistinctValues
from riverbend.importing.times import normalize_times
from riverbend.model.expressions import EPOCH


class DateKeys:
    """A key without a time matches every time of its date. Any other matches only its own time."""

    def __init__(self, keys: list[str], parser: DateParser) -> None:
        self._parser = parser
        values = DistinctValues(pa.array(keys), pa.string(), pa.array(np.arange(len(keys))))
        self._dates, timestamps = parser.normalize_dates(values)
        self._spellings = pc.coalesce(
            pc.binary_join_element_wise(self._dates, normalize_times(timestamps), " "), self._dates
        )
        self.spellings_by_key = dict(zip(keys, self._spellings.to_pylist(), strict=True))
        self.days = parse_iso_days(self._dates.to_pylist())

    def normalize_values(self, values: DistinctValues) -> pa.Array:
        """Return each text as in spellings_by_key, or NULL if no key has its date."""
        dates, timestamps = self._parser.normalize_dates(values)
        is_candidate = pc.is_in(dates, self._dates)
        dates = pc.if_else(is_candidate, dates, None)
        times = normalize_times(pc.if_else(is_candidate, timestamps, None)).fill_null("0")
        spellings = pc.binary_join_element_wise(dates, times, " ")
        return pc.if_else(pc.is_in(spellings, self._spellings), spellings, dates)


def parse_iso_days(texts: Iterable[str]) -> list[int]:
    """Return the stored values of the texts that are ISO 8601 dates without a time."""
    days = []
    for text in texts:
        with contextlib.suppress(ValueError):
            days.append((datetime.date.fromisoformat(text) - EPOCH).days)
    return days
