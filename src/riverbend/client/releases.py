"""The integers that a hospital released for one debit, each under its group and its meaning."""

import functools
import itertools
from typing import Any

from riverbend.aggregator.combine import CombinedTable, combine_partials
from riverbend.client.models import Debit
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.expressions import decode_value
from riverbend.model.release import Component
from riverbend.model.statistic import decode_parameters
from riverbend.protocol.documents import RequestDocument
from riverbend.views import display

_COMPONENT_NOUNS = {
    "count": "count",
    "patient_count": "patients",
    "sum": "total",
    "centered_sum": "centered total for an average",
    "centered_square": "centered total of squares for a variance",
}


class Release:
    """A debit with its request. Unless the debit has a partial, nothing was released."""

    def __init__(self, debit: Debit, request: RequestDocument) -> None:
        self.debit = debit
        self.request = request

    @functools.cached_property
    def tables(self) -> list[list[dict[str, Any]]]:
        """For each aggregation, one row per cell: its keys, then every integer as it was sent."""
        if self.debit.partial is None:
            return []
        values = iter(self.debit.partial)
        tables = []
        for table in self.request.release.tables:
            domains = [[decode_value(item, key.type) for item in key.values] for key in table.keys]
            names = [key.name for key in table.keys]
            rows = [dict(zip(names, cell, strict=True)) for cell in itertools.product(*domains)]
            for component in table.components:
                headers = _list_headers(component)
                while not rows[0].keys().isdisjoint(headers):
                    headers = [f"{header}_" for header in headers]
                for row in rows:
                    row.update({header: next(values) for header in headers})
            tables.append(rows)
        return tables

    @functools.cached_property
    def estimates(self) -> CombinedTable | None:
        """The result that the researcher can derive from this hospital's values alone."""
        if self.debit.partial is None:
            return None
        domains = self.request.draft.statistic.parameters
        parameters = decode_parameters(domains, self.debit.parameters)
        epsilon = parse_epsilon(self.debit.epsilon)
        return combine_partials(self.request.release, [self.debit.partial], epsilon, parameters)

    def _repr_html_(self) -> str:
        return display.render_release(self)

    def __repr__(self) -> str:
        return f"Release(position={self.debit.position}, tables={self.tables!r})"


def _list_headers(component: Component) -> list[str]:
    """Return the meaning of each value that component has in one cell."""
    if component.cutoff_cause:
        return [f"patients with {component.label}"]
    if component.kind == "histogram":
        starts = map(component.format_amount, component.bin_starts)
        return [f"count: {component.label} from {start}" for start in starts]
    unit = f", in units of {component.format_amount(1)}" if component.scale else ""
    return [f"{_COMPONENT_NOUNS[component.kind]}: {component.label}{unit}"]
