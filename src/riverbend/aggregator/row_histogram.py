"""Upper bounds on the patients' row counts, from a noised histogram of rows per patient."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from riverbend.aggregator.margins import TotalNoise

# The greatest row count of each bin. The last bin also has every greater count.
BIN_ENDS = tuple(2**exponent for exponent in range(18))
# The probability that noise alone makes an empty bin count as occupied.
_FALSE_OCCUPANCY_RATE = 0.002


class RowBin(NamedTuple):
    """The noised count of the patients who have from min_rows to max_rows rows."""

    min_rows: int
    max_rows: int
    noised_count: int
    # Whether noise cannot explain that count.
    is_occupied: bool

    @property
    def patient_count(self) -> int:
        """The estimate of the count."""
        return self.noised_count if self.is_occupied else 0


class RowHistogram(NamedTuple):
    """The bins in ascending order, and the 95% margin of each count."""

    # Those up to the highest occupied bin.
    bins: tuple[RowBin, ...]
    # The others that the schema allows. Noise can hide some patients in them.
    hidden_bins: tuple[RowBin, ...]
    margin: int

    def map_rows(self, bound_rows: Callable[[int], int]) -> "RowHistogram":
        """Return the histogram of a relation that has at most bound_rows(n) rows for n stored."""

        def map_bin(item: RowBin) -> RowBin:
            return RowBin(bound_rows(item.min_rows), bound_rows(item.max_rows), *item[2:])

        bins, hidden_bins = tuple(map(map_bin, self.bins)), tuple(map(map_bin, self.hidden_bins))
        return RowHistogram(bins, hidden_bins, self.margin)

    def _bound_count(self, item: RowBin) -> int:
        return max(item.noised_count, 0) + self.margin

    def bound_patient_count(self, row_limit: int) -> int:
        """Return the most patients in bins who can have more than row_limit rows."""
        return sum(self._bound_count(item) for item in self.bins if item.max_rows > row_limit)

    def bound_lost_rows(self, row_limit: int, patient_count: int) -> int:
        """Return the most rows that patient_count patients in bins can have beyond row_limit."""
        row_count = 0
        for item in reversed(self.bins):
            count = min(patient_count, self._bound_count(item))
            row_count += count * max(item.max_rows - row_limit, 0)
            patient_count -= count
        return row_count

    def bound_hidden_rows(self, row_limit: int, patient_count: int) -> int:
        """Return the same for hidden_bins, whose noise is independent."""
        losses = [max(item.max_rows - row_limit, 0) for item in self.hidden_bins]
        pairs = zip(self.hidden_bins, losses, strict=True)
        row_count = max(sum(item.noised_count * loss for item, loss in pairs), 0)
        row_count += math.ceil(self.margin * math.hypot(*losses))
        return min(row_count, patient_count * max(losses, default=0))

    def estimate_lost_share(self, row_limit: int) -> float:
        """Return the share of all rows beyond row_limit, with each patient at her bin's center."""
        sizes = [((item.min_rows + item.max_rows) / 2, item.patient_count) for item in self.bins]
        lost_count = sum(count * max(size - row_limit, 0) for size, count in sizes)
        return lost_count / max(sum(count * size for size, count in sizes), 1)


def build_row_histogram(totals: Sequence[int], noise: TotalNoise, max_rows: int) -> RowHistogram:
    """Return the histogram whose noised patient counts, one for each of BIN_ENDS, are totals.

    max_rows is the most rows that the schema allows one patient.
    """
    threshold = noise.compute_threshold(_FALSE_OCCUPANCY_RATE)
    ends = [*BIN_ENDS[:-1], max_rows]
    bins = tuple(
        RowBin(start, min(end, max_rows), total, total > threshold)
        for start, end, total in zip([1, *(end + 1 for end in ends)], ends, totals, strict=False)
        if start <= max_rows
    )
    count = max((number for number, item in enumerate(bins, 1) if item.is_occupied), default=0)
    return RowHistogram(bins[:count], bins[count:], noise.compute_margin())
