"""Chooses the column encodings and projections of a snapshot from its schema."""

import itertools
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np

from riverbend.engine.scalars.arrays import to_months
from riverbend.model.schema import Column, Index, Schema
from riverbend.storage.format import (
    MONTH_SUFFIX,
    Projection,
    StoredColumn,
    get_plane_count,
)

# The most values that leave room for the NULL code in 8 and in 16 bits.
_MAX_MONTH_COUNT = 255
_MIN_IDENTIFIER_VALUE_COUNT = 65_535


@dataclass(frozen=True)
class Layout:
    """What all segments of a snapshot share."""

    schema: Schema
    # By name, in schema order, without the privacy unit and with the derived month last.
    columns: dict[str, StoredColumn]
    projections: tuple[Projection, ...]


def plan_layout(
    schema: Schema, open_text_values: Mapping[str, Iterable[str]], patient_row_bound: int
) -> Layout:
    """Return the layout for data in which no patient has more than patient_row_bound rows.

    open_text_values holds the values of each text column for which the schema lists none.
    """
    identifier_count = len(list_ranked_identifiers(schema))
    rank_count = max(_MIN_IDENTIFIER_VALUE_COUNT, patient_row_bound * identifier_count)
    columns = {}
    for column in schema.columns:
        if column.type == "text":
            dictionary = tuple(sorted(column.values or open_text_values[column.name]))
            columns[column.name] = _plan_column(column.name, column, 0, len(dictionary), dictionary)
        elif column.type != "identifier":
            value_count = column.maximum - column.minimum + 1
            columns[column.name] = _plan_column(column.name, column, column.minimum, value_count)
        elif column.name != schema.privacy_unit:
            columns[column.name] = _plan_column(column.name, column, 0, rank_count)
    if schema.order_column and (column := schema.get_column(schema.order_column)).type == "date":
        first, last = to_months(np.array([column.minimum, column.maximum])).tolist()
        if last - first < _MAX_MONTH_COUNT:
            name = column.name + MONTH_SUFFIX
            columns[name] = _plan_column(name, column, first, last - first + 1)
    projections = (_plan_projection(schema, index, columns) for index in schema.indexes)
    return Layout(schema, columns, tuple(item for item in projections if item.partitions))


def list_ranked_identifiers(schema: Schema) -> list[str]:
    """Return the names of the identifier columns other than the privacy unit."""
    return [
        column.name
        for column in schema.columns
        if column.type == "identifier" and column.name != schema.privacy_unit
    ]


def _plan_column(
    name: str, column: Column, minimum: int, value_count: int, dictionary: tuple[str, ...] = ()
) -> StoredColumn:
    plane_count = get_plane_count(value_count, column.nullable)
    return StoredColumn(
        name=name,
        value_count=value_count,
        has_nulls=column.nullable,
        minimum=minimum,
        dictionary=dictionary,
        plane_count=plane_count,
        has_validity=column.nullable and not plane_count and name == column.name,
    )


def _plan_projection(schema: Schema, index: Index, columns: dict[str, StoredColumn]) -> Projection:
    partitions, start = [], 0
    keys = (text[: index.prefix_length or None] for text in columns[index.column].dictionary)
    indexed_keys = set(index.values)
    for key, group in itertools.groupby(keys):
        end = start + len(list(group))
        if not indexed_keys or key in indexed_keys:
            partitions.append((start, end))
        start = end
    if index.columns is None:
        identifiers = list_ranked_identifiers(schema)
        names = [name for name in columns if name not in identifiers]
    else:
        # The month accompanies its date.
        names = [name for name in columns if name.removesuffix(MONTH_SUFFIX) in index.columns]
    return Projection(index.column, tuple(partitions), tuple(names))
