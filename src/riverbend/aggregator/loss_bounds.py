"""Bounds on the rows that max_rows_per_patient has cut off. docs/accuracy.md has the arguments."""

from collections.abc import Sequence
from typing import NamedTuple

from riverbend.aggregator.cutoffs import CutoffCount
from riverbend.aggregator.row_histogram import RowHistogram
from riverbend.model.release import Component, ReleaseSpec
from riverbend.model.schema import MAX_PATIENT_ROW_COUNT

# Patients too few to detect are assumed to lose at most this many times a cell's kept total.
_MAX_HIDDEN_RATIO = 1.0
# Their share of a cell is assumed to be at most this many times their share of a histogram's rows.
_MAX_CONCENTRATION = 10


class LossBound(NamedTuple):
    """A cell has lost at most max_count + hidden_count rows, or patients for the cause "groups".

    The second term is for patients whom noise hides. It applies only to counts and sums, and is
    assumed to be at most hidden_ratio times the kept total.
    """

    max_count: int
    hidden_count: int = 0
    hidden_ratio: float = 0.0


def get_row_limit(release: ReleaseSpec) -> int:
    """Return the max_rows_per_patient of a release that has a cut-off count of rows or groups."""
    tables = release.aggregate_tables
    return max(item.max_contributions for table in tables for item in table.components)


def list_loss_bounds(
    release: ReleaseSpec,
    counts: Sequence[CutoffCount],
    histogram: RowHistogram | None = None,
    cell_count: int = 1,
) -> list[LossBound | None]:
    """Return the bound of each of counts, or None unless max_rows_per_patient is its cause.

    Each total of release is the sum of cell_count released cells.
    """
    return [
        _bound_loss(count, get_row_limit(release), histogram, cell_count)
        if count.cause in ("rows", "groups")
        else None
        for count in counts
    ]


def _bound_loss(
    count: CutoffCount, row_limit: int, histogram: RowHistogram | None, cell_count: int
) -> LossBound:
    if count.cause == "rows" and histogram:
        # Clipping can scale away nearly all of a patient's rows.
        row_limit = 0 if count.is_clipped else row_limit
        # Otherwise the patients whom the run has detected are among those that the histogram hides.
        if not count.is_detected or histogram.bound_patient_count(row_limit) >= count.low:
            return _bound_loss_by_histogram(count, row_limit, histogram)
        return LossBound(sum(_bound_histogram_rows(count, row_limit, histogram)))
    # A patient adds at most 1 to a cell's count of patients.
    max_count = count.high * (cell_count if count.cause == "groups" else MAX_PATIENT_ROW_COUNT)
    return LossBound(max_count) if count.is_detected else LossBound(0, max_count, _MAX_HIDDEN_RATIO)


def _bound_histogram_rows(count: CutoffCount, row_limit: int, histogram: RowHistogram) -> list[int]:
    bounds = histogram.bound_lost_rows, histogram.bound_hidden_rows
    return [bound_rows(row_limit, count.high) for bound_rows in bounds]


def _bound_loss_by_histogram(
    count: CutoffCount, row_limit: int, histogram: RowHistogram
) -> LossBound:
    max_count, hidden_count = _bound_histogram_rows(count, row_limit, histogram)
    patient_count = histogram.bound_patient_count(row_limit)
    if count.is_detected or patient_count <= count.high:
        ratio = _MAX_CONCENTRATION * hidden_count / max(histogram.count_other_rows(0), 1)
        return LossBound(max_count, hidden_count, min(ratio, _MAX_HIDDEN_RATIO))
    # More patients store over row_limit rows than the run has cut off, so a filter is selective.
    factor = _MAX_CONCENTRATION / max(histogram.count_other_rows(count.high), 1)
    ratio = factor * max_count + min(factor * hidden_count, _MAX_HIDDEN_RATIO)
    return LossBound(0, max_count + hidden_count, ratio)


def merge_loss_bounds(bounds: Sequence[LossBound]) -> LossBound:
    """Return a bound that is at least each of bounds."""
    return LossBound(*map(max, zip(*bounds, strict=True)))


def compute_total_losses(
    component: Component, totals: Sequence[int], margin: int, bound: LossBound
) -> list[list[int]]:
    """Return how far below, and how far above, its kept total each cell's count or sum can be."""
    assumed_losses = [round(bound.hidden_ratio * (abs(total) + margin)) for total in totals]
    return [
        [
            bound.max_count * magnitude + min(bound.hidden_count * magnitude, assumed_loss)
            for assumed_loss in assumed_losses
        ]
        for magnitude in (max(-component.lower, 0), max(component.upper, 0))
    ]


def list_loss_notices(counts: Sequence[CutoffCount], has_histogram: bool = False) -> list[str]:
    """Return the sentence on what the intervals assume of the rows that were cut off, if any."""
    if not any(count.cause == "rows" and count.high for count in counts):
        return []
    if has_histogram:
        return ["The intervals allow for cut-off rows, by the datasets' row histogram."]
    allowance = "hidden patients whose cut-off rows add as much again to a count or sum"
    if any(count.cause == "rows" and count.is_detected for count in counts):
        allowance = f"{MAX_PATIENT_ROW_COUNT:,} rows of each patient who was cut off"
    return [
        f"The intervals allow for {allowance}. To narrow them, limit each patient's rows in the "
        "SQL, or publish a row histogram with `riverbend library histogram`."
    ]
