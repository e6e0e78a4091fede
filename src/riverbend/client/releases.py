"""The integers that a hospital released for one debit, each under its group and its meaning."""

import functools
import itertools
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

from riverbend.aggregator.combine import CombinedTable, combine_partials
from riverbend.aggregator.cutoffs import list_omission_notices
from riverbend.client.models import Debit
from riverbend.client.reviews import label_tables
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.expressions import decode_value
from riverbend.model.release import CellTable, Component
from riverbend.model.schema import Schema
from riverbend.model.statistic import decode_parameters
from riverbend.protocol.documents import RequestDocument
from riverbend.views.blocks import Block, Fields
from riverbend.views.formatting import Table, format_value, make_unique_header
from riverbend.views.markup import render_notebook

_SHOWN_FIELDS = (
    *("position", "recorded_at", "state", "researcher", "request_id", "run_id", "parameters"),
    *("year", "epsilon", "charge", "reused_run_ids", "reserved_run_id"),
)
_MAX_SINGLE_ROW_COLUMNS = 3
_COMPONENT_NOUNS = {
    "count": "count",
    "patient_count": "patients",
    "histogram": "count",
    "sum": "total",
    "centered_sum": "centered total for an average",
    "centered_square": "centered total of squares for a variance",
}


class Release:
    """A debit with its request. Unless the debit has a partial, nothing was released."""

    def __init__(self, debit: Debit, request: RequestDocument, schema: Schema | None) -> None:
        self.debit = debit
        self.request = request
        self._schema = schema

    @functools.cached_property
    def tables(self) -> list[list[dict[str, Any]]]:
        """debit.partial as it was sent: one row per cell, or in a histogram per cell and bin."""
        if self.debit.partial is None:
            return []
        values = iter(self.debit.partial)
        tables = label_tables(self.request, self._schema)
        return [rows for table in tables for rows in _label_values(table, values)]

    @property
    def sent_tables(self) -> list[list[dict[str, Any]]]:
        """Every value that left: tables, and then debit.noised_omitted_count if there is one."""
        count = self.debit.noised_omitted_count
        return self.tables + ([] if count is None else [[{"patients omitted by errors": count}]])

    @functools.cached_property
    def estimates(self) -> CombinedTable | None:
        """The result that the researcher can derive from this hospital's values alone."""
        if self.debit.partial is None:
            return None
        domains = self.request.draft.statistic.parameters
        parameters = decode_parameters(domains, self.debit.parameters)
        epsilon = parse_epsilon(self.debit.partial_epsilon or self.debit.epsilon)
        return combine_partials(self.request.release, [self.debit.partial], epsilon, parameters)

    def list_notes(self) -> list[str]:
        """Return what a data owner must know to read the values."""
        notes, release = [], self.request.release
        if self.debit.partial is None:
            return []
        if any("centered" in header for rows in self.tables for header in rows[0]):
            notes.append(
                "A centered total adds up each value's distance from the middle of its bounds, so "
                "it can be negative."
            )
        if (count := self.debit.noised_omitted_count) is not None:
            epsilon = parse_epsilon(self.debit.partial_epsilon or self.debit.epsilon)
            is_detected = list_omission_notices(release, {"": count}, epsilon)
            notes.append(
                "One more number left, the noised count of the patients whom an error in Riverbend "
                f"left out: {count:,}. "
                + (
                    "Noise cannot explain that, so ask your operator to read the logs."
                    if is_detected
                    else "That is within its noise, so no such patient was detected."
                )
            )
        return notes

    def list_blocks(self) -> list[Block]:
        """Return the debit and each value, without the fields that only a program needs."""
        fields = {name: getattr(self.debit, name) for name in _SHOWN_FIELDS}
        fields = {name: value for name, value in fields.items() if format_value(value)}
        return [Fields(fields), *map(_tabulate_values, self.tables), *self.list_notes()]

    def _repr_html_(self) -> str:
        return render_notebook(self.request.draft.title, self.list_blocks())

    def __repr__(self) -> str:
        return f"Release(position={self.debit.position}, tables={self.tables!r})"


def _tabulate_values(rows: list[dict[str, Any]]) -> Table:
    """A single row with many columns, as of a fit, gets a line for each."""
    if len(rows) > 1 or len(rows[0]) <= _MAX_SINGLE_ROW_COLUMNS:
        return Table(rows, list(rows[0]))
    lines = [{"value": value, "meaning": header} for header, value in rows[0].items()]
    return Table(lines, ["value", "meaning"])


def _label_values(table: CellTable, values: Iterator[int]) -> list[list[dict[str, Any]]]:
    """Consume the values of table. Return its cells, and then the bins of each histogram."""
    names: list[str] = []
    for key in table.keys:
        names.append(make_unique_header(key.name, names))
    domains = [[decode_value(item, key.type) for item in key.values] for key in table.keys]
    cells = [dict(zip(names, cell, strict=True)) for cell in itertools.product(*domains)]
    rows, histograms = [dict(cell) for cell in cells], []
    for component in table.components:
        header = make_unique_header(_describe_value(component), rows[0])
        if component.kind == "histogram":
            bin_header = make_unique_header("bin from", names)
            starts = map(Decimal, map(component.format_amount, component.bin_starts))
            bins = itertools.product(cells, starts)
            histograms.append(
                [cell | {bin_header: start, header: next(values)} for cell, start in bins]
            )
        else:
            for row in rows:
                row[header] = next(values)
    return [rows, *histograms] if len(histograms) < len(table.components) else histograms


def _describe_value(component: Component) -> str:
    if component.cutoff_cause:
        return f"patients with {component.label}"
    has_unit = component.scale and component.kind != "histogram"
    unit = f", in units of {component.format_amount(1)}" if has_unit else ""
    return f"{_COMPONENT_NOUNS[component.kind]}: {component.label}{unit}"
