"""Bounds on what max_rows_per_patient and [bounds] have cut off. See docs/accuracy.md."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from riverbend.aggregator.cutoffs import CutoffCount
from riverbend.aggregator.row_histogram import RowHistogram
from riverbend.model.release import Component, CutoffCause, ReleaseSpec
from riverbend.model.schema import MAX_PATIENT_ROW_COUNT

# Patients too few to detect are assumed to lose at most this many times a cell's kept total.
_MAX_HIDDEN_RATIO = 1.0
# Their share of a cell is assumed to be at most this many times their share of a histogram's rows.
_MAX_CONCENTRATION = 10


class LossBound(NamedTuple):
    """A cell has lost at most max_count + hidden_count rows, or patients for the cause "groups".

    The second term is for patients whom noise hides. It applies only to counts and sums, and is
    assumed to be at most hidden_ratio times the kept total. For the cause "clamping", it counts
    the patients who can have a value outside the bounds.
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
    """Return the bound of each of counts, or None if its loss has none.

    Each total of release is the sum of cell_count released cells.
    """
    bounds: list[LossBound | None] = []
    for count in counts:
        if count.cause == "rows" and histogram:
            # Clipping can scale away nearly all of a patient's rows.
            row_limit = 0 if count.is_clipped else get_row_limit(release)
            bounds.append(_bound_loss_by_histogram(count, row_limit, histogram))
        elif count.cause in ("rows", "groups"):
            # A patient adds at most 1 to a cell's count of patients.
            max_rows = cell_count if count.cause == "groups" else MAX_PATIENT_ROW_COUNT
            bounds.append(_bound_loss(count, max_rows))
        elif count.cause == "clamping" and not count.is_detected:
            bounds.append(_bound_loss(count, 1))
        else:
            bounds.append(None)
    return bounds


def _bound_loss(count: CutoffCount, max_rows: int) -> LossBound:
    max_count = count.high * max_rows
    return LossBound(max_count) if count.is_detected else LossBound(0, max_count, _MAX_HIDDEN_RATIO)


def _bound_loss_by_histogram(
    count: CutoffCount, row_limit: int, histogram: RowHistogram
) -> LossBound:
    max_count = histogram.bound_lost_rows(row_limit, count.high)
    hidden_count = histogram.bound_hidden_rows(row_limit, count.high)
    # The patients whom it hides never take the bound past that of _bound_loss.
    hidden_count = min(hidden_count, max(count.high * MAX_PATIENT_ROW_COUNT - max_count, 0))
    possible_count = histogram.bound_patient_count(row_limit)
    if count.is_detected and possible_count < count.low:
        # The run has detected patients whom the histogram hides.
        return LossBound(max_count + hidden_count)
    # Most patients in the bin that contains row_limit can be below it.
    patient_count = histogram.bound_count_above_bin(row_limit) or possible_count
    if count.is_detected or patient_count <= count.high:
        ratio = _MAX_CONCENTRATION * hidden_count / max(histogram.count_other_rows(0), 1)
        return LossBound(max_count, hidden_count, min(ratio, _MAX_HIDDEN_RATIO))
    # More patients store over row_limit rows than the run has cut off, so a filter is selective.
    factor = _MAX_CONCENTRATION / max(histogram.count_other_rows(count.high), 1)
    ratio = factor * max_count + min(factor * hidden_count, _MAX_HIDDEN_RATIO)
    # Only a few patients in a bin of their own are evidence against _MAX_HIDDEN_RATIO.
    largest_bin = histogram.bins[-1]
    if largest_bin.min_rows <= row_limit or largest_bin.patient_count > count.high:
        ratio = min(ratio, _MAX_HIDDEN_RATIO)
    return LossBound(0, max_count + hidden_count, ratio)


def merge_loss_bounds(bounds: Sequence[LossBound]) -> LossBound:
    """Return a bound that is at least each of bounds."""
    return LossBound(*map(max, zip(*bounds, strict=True)))


def compute_total_losses(
    component: Component,
    totals: Sequence[int],
    margin: int,
    bounds: Mapping[CutoffCause, LossBound],
) -> list[list[int]]:
    """Return how far below, and how far above, its kept total each cell's count or sum can be.

    The hidden patients of all causes share one allowance. It does not add to a max_count that
    passes _MAX_HIDDEN_RATIO. A clamped value is assumed to have the sign of a bound.
    """
    ratio = max(bound.hidden_ratio for bound in bounds.values())
    max_ratio = max(ratio, _MAX_HIDDEN_RATIO)
    sizes = [abs(total) + margin for total in totals]
    losses = []
    for end in (-component.lower, component.upper):
        shown_loss, hidden_loss = 0, 0.0
        for cause, bound in bounds.items():
            if cause != "clamping":
                shown_loss += bound.max_count * max(end, 0)
                hidden_loss += bound.hidden_count * max(end, 0)
            elif end > 0:
                hidden_loss = math.inf
            else:
                hidden_loss += bound.hidden_count * component.max_contributions * -end
        allowances = (
            min(hidden_loss, ratio * size, max_ratio * size - shown_loss) for size in sizes
        )
        losses.append([shown_loss + max(round(item), 0) for item in allowances])
    return losses


def list_loss_notices(counts: Sequence[CutoffCount], has_histogram: bool = False) -> list[str]:
    """Return what the intervals without limits assume, and how to narrow them."""
    row_counts, clamped_counts = (
        [count for count in counts if count.cause == cause and count.high]
        for cause in ("rows", "clamping")
    )
    subject, notices = "An interval without limits allows for", []
    remedy = (
        "To narrow it, limit each patient's rows in the SQL, or publish a row histogram with "
        "`riverbend library histogram`."
    )
    if row_counts and has_histogram:
        notices.append(
            f"{subject} cut-off rows, by the datasets' row histogram. To narrow it, limit each "
            "patient's rows in the SQL, or ask for a lower patient_row_limit in the schemas."
        )
    elif any(count.is_detected for count in row_counts):
        notices.append(
            f"{subject} {MAX_PATIENT_ROW_COUNT:,} rows of each cut-off patient. {remedy}"
        )
    elif row_counts:
        notices.append(
            f"{subject} undetected patients whose cut-off rows at most double a count or sum. "
            + remedy
        )
    if any(not count.is_detected for count in clamped_counts):
        notices.append(
            f"{subject} undetected values outside [bounds] that at most double a sum. To remove "
            "that allowance, limit the value in the SQL with least and greatest."
        )
    if any(not count.is_detected for count in (*row_counts, *clamped_counts)):
        notices.append("Undetected patients can also move a mean or a quotient past its intervals.")
    return notices
