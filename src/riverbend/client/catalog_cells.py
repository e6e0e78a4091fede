"""The verified cells of one published run, and the results of queries of them."""

import functools
from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from riverbend.aggregator.cell_reduction import CellReduction, Integers
from riverbend.aggregator.combine import CombinedTable, build_table, read_columns
from riverbend.aggregator.cutoff_intervals import (
    bound_patient_totals,
    open_biased_intervals,
    widen_intervals,
)
from riverbend.aggregator.cutoffs import (
    CutoffCount,
    combine_cutoff_counts,
    list_cutoff_notices,
    list_extreme_notices,
    list_omission_notices,
    list_text_notices,
)
from riverbend.aggregator.loss_bounds import list_loss_bounds
from riverbend.aggregator.margins import compute_total_noises
from riverbend.aggregator.totals import Totals
from riverbend.client.data_dates import describe_data_dates
from riverbend.client.models import Run
from riverbend.client.result_table import ResultTable
from riverbend.model.schema import Schema
from riverbend.model.statistic import ParameterValue
from riverbend.protocol.closures import DELIVERED, derive_final_state
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import Signed
from riverbend.protocol.values import Draw
from riverbend.query.cell_queries import CatalogKeys, CellQuery, compile_cell_query
from riverbend.views.blocks import Block
from riverbend.views.formatting import make_unique_header
from riverbend.views.markup import render_notebook


class _Partial(NamedTuple):
    values: Integers
    epsilon: int
    omitted_count: int | None


class CatalogCells:
    """The partials of run that have been loaded so far, by owner."""

    def __init__(
        self,
        request: RequestDocument,
        run: Run,
        signed_run: Signed,
        keys: CatalogKeys,
    ) -> None:
        self.request = request
        self.run = run
        self.signed_run = signed_run
        self.keys = keys
        # The import that each contributor answered from, by owner.
        self.publication_ids: dict[str, str] = {}
        # The distinct schemas that its datasets have now.
        self.schemas: tuple[Schema, ...] = ()
        self.partials: dict[str, _Partial] = {}

    def add_partial(self, owner: str, draw: Draw) -> None:
        """Store the verified values of owner."""
        values = np.array(draw.values, np.int64)
        self.partials[owner] = _Partial(values, draw.epsilon, draw.omitted_count)


class CatalogResult(ResultTable):
    """The answer to SQL over a catalog's cells, with the attributes of a Result that apply to it.

    answers has "delivered", or the reason for its exclusion, for each hospital that was asked for.
    With by_hospital, the SQL is evaluated for each contributor, whose name is the first column.
    """

    def __init__(
        self, cells: CatalogCells, sql: str, answers: dict[str, str], by_hospital: bool
    ) -> None:
        self.request, self.run = cells.request, cells.run
        self.state = derive_final_state(list(answers.values()))
        self.excluded = {owner: item for owner, item in answers.items() if item != DELIVERED}
        self.contributors = [owner for owner in answers if owner not in self.excluded]
        self._publication_ids = {
            name: cells.publication_ids.get(name, "") for name in self.contributors
        }
        self._partials = {owner: cells.partials[owner] for owner in self.contributors}
        self._query = compile_cell_query(sql, self.request.release, cells.keys)
        self._reduction = CellReduction(self._query.release)
        self._release = self._reduction.release
        self.columns = [column.name for column in self._release.columns]
        self.cutoff_counts = self._combine_cutoff_counts(self.contributors)
        self.rows, self.intervals = [], []
        self._is_by_hospital = by_hospital
        self.noise_intervals: list[dict[str, Any]] = []
        if by_hospital:
            self.columns.insert(0, make_unique_header("hospital", self.columns))
            for owner in self.contributors:
                self._add_rows([owner], {self.columns[0]: owner})
        elif self.contributors:
            self._add_rows(self.contributors, {})
        counts = {owner: item.omitted_count for owner, item in self._partials.items()}
        epsilons = [item.epsilon for item in self._partials.values()]
        self._omission_notices = list_omission_notices(self.request.release, counts, epsilons)
        self._version_notices = []
        self.cutoff_notices = self._omission_notices + list_cutoff_notices(self.cutoff_counts)
        self.cutoff_notices += list_extreme_notices(self._release)
        self.cutoff_notices += _list_key_notices(self._query)
        self.cutoff_notices += list_text_notices(self.rows, self.intervals)

    def _combine_cutoff_counts(self, owners: Sequence[str]) -> list[CutoffCount]:
        release, partials = self.request.release, [self._partials[owner] for owner in owners]
        values = [item.values[release.tables[0].value_count :].tolist() for item in partials]
        counts = combine_cutoff_counts(release, values, [item.epsilon for item in partials])
        return [
            replace(count, columns=_list_affected_columns(self._query, count)) for count in counts
        ]

    def _compute_totals(self, owners: Sequence[str]) -> Totals:
        partials, reduction = [self._partials[owner] for owner in owners], self._reduction
        noises = compute_total_noises(self.request.release, [item.epsilon for item in partials])[0]
        return Totals(
            reduction.release,
            reduction.reduce_values([item.values for item in partials]),
            [[noise.sum_copies(reduction.term_count) for noise in noises]],
            has_empty_cells=True,
        )

    def _compute_table(self, owners: Sequence[str]) -> CombinedTable:
        return build_table(self._release, read_columns(self._compute_totals(owners), {}))

    def list_plan_inputs(
        self, owner: str | None = None
    ) -> list[tuple[Totals, Mapping[str, ParameterValue]]]:
        """Return the totals and parameters that gave each part of rows, or rows_by_owner[owner]."""
        owners = [owner] if owner else self.contributors
        parts = [[name] for name in owners] if self._is_by_hospital else [owners]
        return [(self._compute_totals(part), {}) for part in parts]

    def _add_rows(self, owners: Sequence[str], labels: dict[str, str]) -> None:
        totals = self._compute_totals(owners)
        table = build_table(self._release, read_columns(totals, {}))
        # One hospital's noise can hide a cut-off that the total shows, and the reverse.
        counts = [*self.cutoff_counts, *self._combine_cutoff_counts(owners)]
        self.rows += (labels | row for row in table.rows)
        self.noise_intervals += table.intervals
        bounds = list_loss_bounds(self._release, counts, cell_count=self._reduction.term_count)
        intervals = widen_intervals(totals, {}, counts, bounds, table.intervals)
        intervals = bound_patient_totals(self._release, counts, table.intervals, intervals)
        # No count of these patients was released, so any number of them may be missing.
        missing = CutoffCount("keys", "", self._query.incomplete_columns, 0, 0, 0, True)
        self.intervals += open_biased_intervals(self._release, [missing], intervals)

    @functools.cached_property
    def rows_by_owner(self) -> dict[str, list[dict[str, Any]]]:
        """The rows that each contributor's cells give alone."""
        return {owner: self._compute_table([owner]).rows for owner in self.contributors}

    @property
    def charges(self) -> dict[str, Decimal]:
        """What the query took of each contributor's budget. It only reads released values."""
        return dict.fromkeys(self.contributors, Decimal(0))

    def list_remarks(self) -> list[Block]:
        """Return what was cut off, whose cells were read and whose were not."""
        return [
            self.caveats.get_cutoff_section(),
            f"The cells are those of run {self.run.id}, of {self.run.submitted_at:%Y-%m-%d}. "
            "Nothing was spent.",
            f"Contributors: {', '.join(self.contributors) or 'none'}",
            *self.caveats.list_exclusions(),
            *describe_data_dates(self._publication_ids),
        ]

    def _repr_html_(self) -> str:
        return render_notebook(self.request.draft.title, self.list_blocks())

    def __repr__(self) -> str:
        return (
            f"CatalogResult(row_count={len(self.rows)}, "
            f"contributor_count={len(self.contributors)}, excluded={self.excluded!r})"
        )


def _list_key_notices(query: CellQuery) -> list[str]:
    subject = ", ".join(query.incomplete_columns) or "The choice and order of rows"
    names = " and ".join(query.crossed_keys)
    notice = (
        f"{subject}: may be biased. The catalog's keys have cells for only some values of {names}, "
        "and the rows with other values are in no total or rank. Select values with = or IN."
    )
    return [notice] if names else []


def _list_affected_columns(query: CellQuery, count: CutoffCount) -> tuple[str, ...]:
    """A count of rows outside the declared keys names no column of the catalog, and affects all."""
    return tuple(
        name
        for name, sources in query.column_sources.items()
        if not sources.isdisjoint(count.columns or sources)
    )
