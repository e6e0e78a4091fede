"""Bounds on what max_rows_per_patient and [bounds] have cut off. See docs/accuracy.md.

There is one assumption: patients whom no release shows at most double a cell's total.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from riverbend.aggregator.cutoffs import CutoffCount
from riverbend.aggregator.row_histogram import RowHistogram
from riverbend.model.release import Component, CutoffCause, ReleaseSpec
from riverbend.model.schema import MAX_PATIENT_ROW_COUNT


class LossBound(NamedTuple):
    """A cell has lost at most max_count + hidden_count rows, or patients for the cause "groups".

    The second term is for patients whom noise hides. For the cause "clamping", it counts the
    patients who can have a value outside the bounds.
    """

    max_count: int
    hidden_count: int = 0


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
    return LossBound(max_count) if count.is_detected else LossBound(0, max_count)


def _bound_loss_by_histogram(
    count: CutoffCount, row_limit: int, histogram: RowHistogram
) -> LossBound:
    max_count = histogram.bound_lost_rows(row_limit, count.high)
    hidden_count = histogram.bound_hidden_rows(row_limit, count.high)
    # The patients whom it hides never take the bound past that of _bound_loss.
    hidden_count = min(hidden_count, max(count.high * MAX_PATIENT_ROW_COUNT - max_count, 0))
    if count.is_detected and histogram.bound_patient_count(row_limit) < count.low:
        # The run has detected patients whom the histogram hides.
        return LossBound(max_count + hidden_count)
    return LossBound(max_count, hidden_count)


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

    The hidden patients of all causes share one allowance. A clamped value is assumed to have the
    sign of a bound.
    """
    sizes = [abs(total) + margin for total in totals]
    losses = []
    for end in (-component.lower, component.upper):
        shown_loss = hidden_loss = 0
        for cause, bound in bounds.items():
            if cause != "clamping":
                shown_loss += bound.max_count * max(end, 0)
                hidden_loss += bound.hidden_count * max(end, 0)
            elif end > 0:
                hidden_loss += max(sizes)
            else:
                hidden_loss += bound.hidden_count * component.max_contributions * -end
        losses.append([max(shown_loss, min(shown_loss + hidden_loss, size)) for size in sizes])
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
            f"{subject} undetected patients whose cut-off rows at most double a total. " + remedy
        )
    if any(not count.is_detected for count in clamped_counts):
        notices.append(
            f"{subject} undetected values outside [bounds] that at most double a sum. To remove "
            "that allowance, limit the value in the SQL with least and greatest."
        )
    return notices
