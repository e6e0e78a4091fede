"""The integers that a hospital released for one debit, each under its group and its meaning."""

import functools
import itertools
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import msgspec

from riverbend.aggregator.combine import CombinedTable, combine_partials
from riverbend.client.models import Debit
from riverbend.client.reviews import label_tables
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.expressions import decode_value
from riverbend.model.release import CellTable, Component
from riverbend.model.schema import Schema
from riverbend.model.statistic import decode_parameters
from riverbend.protocol.documents import RequestDocument
from riverbend.views.blocks import Fields
from riverbend.views.formatting import Table, make_unique_header
from riverbend.views.markup import render_notebook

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

    def _repr_html_(self) -> str:
        fields = msgspec.structs.asdict(self.debit)
        del fields["partial"]
        tables = [Table(rows, list(rows[0])) for rows in self.tables]
        return render_notebook(self.request.draft.title, [Fields(fields), *tables])

    def __repr__(self) -> str:
        return f"Release(position={self.debit.position}, tables={self.tables!r})"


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
