"""Chooses the column encodings of a snapshot from its schema."""

import itertools
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from riverbend.model.schema import Column, Schema
from riverbend.storage.format import (
    MONTH_SUFFIX,
    StoredColumn,
    get_plane_count,
)
from riverbend.storage.months import to_months

# The most values that leave room for the NULL code in 8 and in 16 bits.
_MAX_MONTH_COUNT = 255
_MIN_IDENTIFIER_VALUE_COUNT = 65_535
# The fewest texts whose codes have 16 bits.
_MIN_DICTIONARY_SIZE = 256


@dataclass(frozen=True)
class Layout:
    """What all segments of a snapshot share."""

    schema: Schema
    # By name, in schema order, without the privacy unit and with the derived month last.
    columns: dict[str, StoredColumn]
    tables: "tuple[Layout, ...]" = ()

    def list_tables(self) -> "tuple[Layout, ...]":
        """Return the layout of each of the dataset's tables."""
        return self.tables or (self,)


def plan_layout(
    schema: Schema, distinct_values: Sequence[Mapping[str, Collection[Any]]], identifier_bound: int
) -> Layout:
    """Return the layout for data in which no patient has more than identifier_bound identifiers.

    distinct_values holds, by table, the values of each open text column.
    """
    rank_count = max(_MIN_IDENTIFIER_VALUE_COUNT, identifier_bound)
    tables = tuple(
        _plan_table(table, values, rank_count)
        for table, values in zip(schema.list_tables(), distinct_values, strict=True)
    )
    return Layout(schema, {}, tables) if schema.tables else tables[0]


def _plan_table(
    schema: Schema, distinct_values: Mapping[str, Collection[Any]], rank_count: int
) -> Layout:
    columns = {}
    for column in schema.columns:
        if column.type == "text":
            dictionary = tuple(sorted(column.values or _pad_texts(distinct_values[column.name])))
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
    return Layout(schema, columns)


def _pad_texts(texts: Collection[str]) -> set[str]:
    """Add texts that no row has, so that one patient's text cannot widen a small column's codes."""
    padded_texts, unused_texts = set(texts), map("~{}".format, itertools.count())
    while len(padded_texts) < _MIN_DICTIONARY_SIZE:
        padded_texts.add(next(unused_texts))
    return padded_texts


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
