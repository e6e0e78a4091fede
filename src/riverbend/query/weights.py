"""Turns a statistic's weights of output columns into the weights of their components."""

from collections.abc import Mapping

from msgspec.structs import replace

from riverbend.model.release import CellTable
from riverbend.model.statistic import Statistic
from riverbend.query.analysis.noise_flow import MeasureId
from riverbend.query.samples import find_components
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value


def apply_weights(
    tables: tuple[CellTable, ...],
    statistic: Statistic,
    column_measures: Mapping[str, frozenset[MeasureId]],
) -> tuple[CellTable, ...]:
    """Return tables, in which a component has the largest weight of the columns that read it."""
    components = [list(table.components) for table in tables]
    noised_names = [name for name, measures in column_measures.items() if measures]
    for declared_name, weight in (statistic.weights or {}).items():
        names = [name for name in noised_names if name.lower() == declared_name.lower()]
        if not names:
            raise InvalidRequestError(
                f"weights has {quote_value(declared_name)}, which is not a noised output column; "
                f"use {', '.join(noised_names)}"
            )
        measures = frozenset(measure for name in names for measure in column_measures[name])
        for table_index, items in enumerate(components):
            for index in find_components(tables[table_index], table_index, measures):
                items[index] = replace(items[index], weight=max(items[index].weight, weight))
    return tuple(
        replace(table, components=tuple(items))
        for table, items in zip(tables, components, strict=True)
    )
