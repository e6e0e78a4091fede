"""Lets the estimators refuse a request's SQL before any run of it is charged."""

from collections.abc import Mapping, Sequence

from riverbend.aggregator.combine import build_table, read_columns
from riverbend.aggregator.cutoff_intervals import widen_intervals
from riverbend.aggregator.cutoffs import CutoffCount
from riverbend.aggregator.loss_bounds import list_loss_bounds
from riverbend.aggregator.totals import Totals
from riverbend.inference.cells import NOISED_SELECTION_MESSAGE, ColumnKind, has_column_kind
from riverbend.inference.lineage import has_noised_condition, list_measures
from riverbend.model.release import ReleaseSpec
from riverbend.model.request_file import RequestDraft
from riverbend.model.statistic import (
    ParameterValue,
    Statistic,
)
from riverbend.protocol.documents import RequestDocument
from riverbend.views.results import Caveats


class LocalResult:
    """What an estimator reads of a result, for totals that no hospital has released."""

    def __init__(
        self,
        draft: RequestDraft,
        totals: Totals,
        parameters: Mapping[str, ParameterValue],
        cutoff_counts: Sequence[CutoffCount] = (),
    ) -> None:
        self.release = release = totals.release
        self.request = RequestDocument(author="", draft=draft, release=release, columns_read=())
        table = build_table(release, read_columns(totals, parameters))
        self.columns, self.rows, self.noise_intervals = table.columns, table.rows, table.intervals
        self.cutoff_counts = counts = list(cutoff_counts)
        bounds = list_loss_bounds(release, counts)
        self.intervals = widen_intervals(totals, parameters, counts, bounds, table.intervals)
        self.caveats = Caveats(len(draft.datasets), {}, [], False)
        self._inputs = totals, parameters

    def list_plan_inputs(
        self, owner: str | None = None
    ) -> list[tuple[Totals, Mapping[str, ParameterValue]]]:
        """Return the totals and parameters that gave rows."""
        return [self._inputs]


def list_estimator_warnings(release: ReleaseSpec) -> list[str]:
    """Return why the estimators would refuse a result that has the columns which they read.

    The SQL is still a valid table, so the request is not refused.
    """
    inputs = [*_list_columns(release, "total"), *_list_columns(release, "mean")]
    if len(inputs) > 1 and _list_columns(release, "patients") and has_noised_condition(release):
        return [f"An estimate from the result would be refused: {NOISED_SELECTION_MESSAGE}."]
    return []


def list_estimator_notes(statistic: Statistic, release: ReleaseSpec) -> list[str]:
    """Return which counts of a table with several totals no estimator would accept."""
    totals, patients = _list_columns(release, "total"), _list_columns(release, "patients")
    row_counts = [
        name
        for name in totals
        if name not in patients
        if all(item.measure.function == "count" for item in list_measures(release, name))
    ]
    if statistic.model or statistic.analysis or len(totals) < 2 or not row_counts:
        return []
    return [
        f"A patient can count several times in {', '.join(row_counts)}, so the estimators of "
        "proportions and rates would refuse that as events or total. For a confidence interval, "
        "declare [rate] or count distinct patients."
    ]


def _list_columns(release: ReleaseSpec, kind: ColumnKind) -> list[str]:
    return [item.name for item in release.columns if has_column_kind(release, item.name, kind)]
