"""The sum of the owners' partials, and what can be read from it without simulation."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from riverbend.aggregator.loss_bounds import LossBound, compute_total_losses, get_row_limit
from riverbend.aggregator.margins import (
    TAIL_PROBABILITY,
    Epsilons,
    TotalNoise,
    compute_total_noises,
    list_epsilons,
)
from riverbend.model.expressions import Value
from riverbend.model.release import CellTable, Component, CutoffCause, Measure, ReleaseSpec
from riverbend.system.errors import InvalidRequestError


class ResultColumn(NamedTuple):
    """One output column in the representation of its type, with its intervals if it has any."""

    values: Sequence[Value]
    lows: Sequence[Value] | None = None
    highs: Sequence[Value] | None = None


class Totals:
    """Partials added up value by value. noises and spans are by table, then by component.

    With has_empty_cells, a cell without patients is a row too, as in a catalog's table.
    """

    def __init__(
        self,
        release: ReleaseSpec,
        values: list[int],
        noises: list[list[TotalNoise]],
        has_empty_cells: bool = False,
    ) -> None:
        self.has_empty_cells = has_empty_cells
        self.release = release
        self.values = values
        self.noises = noises
        # If set, the intervals cover the values without max_rows_per_patient and [bounds].
        self.loss_bounds: dict[CutoffCause, LossBound] = {}
        self.spans: list[list[slice]] = []
        end = 0
        for table in release.tables:
            self.spans.append([])
            for component in table.components:
                start, end = end, end + table.cell_count * component.bin_count
                self.spans[-1].append(slice(start, end))
        assert len(values) == end

    def get_heaviest_noise(self) -> TotalNoise:
        """Return the noise whose tails are heaviest relative to its standard deviation."""
        noises = (noise for table_noises in self.noises for noise in table_noises)
        return min(noises, key=lambda noise: noise.sample_count)

    def expand_key(self, table_index: int, name: str) -> list[Value]:
        """Return the value of the key called name in each cell of a table."""
        return expand_table_key(self.release.tables[table_index], name)

    def compute_sum_margin(
        self, table_index: int, measure: Measure, tail: float = TAIL_PROBABILITY
    ) -> float:
        """Return the margin of a count or a sum, in the representation of its type."""
        margin = self.noises[table_index][measure.component_indexes[0]].compute_margin(tail)
        return self._convert_sums(table_index, measure, [margin])[0]

    def read_sums(self, table_index: int, measure: Measure) -> ResultColumn:
        """Return a count or a sum for each cell of a table."""
        span = self.spans[table_index][measure.component_indexes[0]]
        values = self._convert_sums(table_index, measure, self.values[span])
        margin = self.compute_sum_margin(table_index, measure)
        lows, highs = [value - margin for value in values], [value + margin for value in values]
        if losses := self.compute_sum_losses(table_index, measure):
            lows = [low - loss for low, loss in zip(lows, losses[0], strict=True)]
            highs = [high + loss for high, loss in zip(highs, losses[1], strict=True)]
        return ResultColumn(values, lows, highs)

    def find_loss_bound(self, table_index: int, measure: Measure) -> LossBound | None:
        """Return the one of loss_bounds that applies to measure."""
        component = self.release.tables[table_index].components[measure.component_indexes[0]]
        bound = self.loss_bounds.get("groups" if component.kind == "patient_count" else "rows")
        if not bound or component.max_norm:
            return bound
        return bound if component.max_contributions == get_row_limit(self.release) else None

    def find_clamping_bound(self, component: Component) -> LossBound | None:
        """Return the bound on clamping, if the release counts the patients outside its range."""
        is_counted = component.kind not in ("count", "patient_count", "histogram") and any(
            item.cutoff_cause == "clamping" and item.label.endswith(component.describe_range())
            for item in self.release.cutoff_components
        )
        return self.loss_bounds.get("clamping") if is_counted else None

    def compute_sum_losses(self, table_index: int, measure: Measure) -> list[Sequence[float]]:
        """Return how far cut-offs can lower and raise each cell's count or sum, or []."""
        index = measure.component_indexes[0]
        component = self.release.tables[table_index].components[index]
        bounds: dict[CutoffCause, LossBound] = {}
        if bound := self.find_loss_bound(table_index, measure):
            bounds["rows"] = bound
        if bound := self.find_clamping_bound(component):
            bounds["clamping"] = bound
        if not bounds:
            return []
        sums = self.values[self.spans[table_index][index]]
        margin = self.noises[table_index][index].compute_margin()
        losses = compute_total_losses(component, sums, margin, bounds)
        return [self._convert_sums(table_index, measure, items) for items in losses]

    def _convert_sums(self, table_index: int, measure: Measure, sums: list[int]) -> Sequence[float]:
        """Convert from the fixed point of measure's component to the representation of its type."""
        component = self.release.tables[table_index].components[measure.component_indexes[0]]
        exponent = measure.type.scale - component.scale
        multiplier, divisor = 10 ** max(exponent, 0), 10 ** max(-exponent, 0)
        if measure.type.kind == "double":
            return [value * multiplier / divisor for value in sums]
        if exponent == 0:
            return sums
        return [(value * multiplier + divisor // 2) // divisor for value in sums]


def expand_table_key(table: CellTable, name: str) -> list[Value]:
    """Return the value of the key called name in each cell of table."""
    keys = table.keys
    index = [key.name for key in keys].index(name)
    outer_count = math.prod(len(key.values) for key in keys[:index])
    inner_count = math.prod(len(key.values) for key in keys[index + 1 :])
    return [value for value in keys[index].values for _ in range(inner_count)] * outer_count


def add_partials(
    release: ReleaseSpec, partials: Sequence[Sequence[int]], epsilons: Epsilons
) -> Totals:
    """Return the totals of one or more partials."""
    if set(map(len, partials)) != {count := release.value_count}:
        raise InvalidRequestError(f"expected one or more partials of {count} values each")
    noises = compute_total_noises(release, list_epsilons(epsilons, len(partials)))
    return Totals(release, list(map(sum, zip(*partials, strict=True))), noises)
