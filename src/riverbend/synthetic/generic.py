"""Skewed values for any column, from its public domain alone."""

import numpy as np

from riverbend.model.schema import Column, Schema
from riverbend.storage.arrow_columns import Array
from riverbend.synthetic.columns import GeneratedColumn, Patients, compute_zipf_weights
from riverbend.synthetic.hospital import FIRST_DAY, LAST_DAY

_NULL_PROBABILITY = 0.15
_OPEN_TEXT_VALUE_COUNT = 200
# In a wider range, such as one for costs, most values are far below the maximum.
_WIDE_RANGE = 100_000


def select_visits(table: Schema, patients: Patients, random: np.random.Generator) -> Array:
    """Return the visits that have a row in one of several tables. Some patients have none."""
    if table.one_row_per_patient:
        return np.compress(random.random(patients.count) < 0.95, patients.first_rows)
    is_member = patients.expand(random.random(patients.count) < 0.85)
    return np.flatnonzero(is_member & (random.random(patients.row_count) < 0.7))


def generate_identifiers(
    column: Column, random: np.random.Generator, row_numbers: Array
) -> GeneratedColumn:
    """Return a distinct identifier for each row."""
    return GeneratedColumn(row_numbers, _draw_nulls(column, random, len(row_numbers)))


def generate_column(
    column: Column,
    schema: Schema,
    random: np.random.Generator,
    visits: dict[str, GeneratedColumn],
    variant: int,
) -> GeneratedColumn:
    """Return a value of column's domain for each row. Dates follow the modelled visits."""
    days = visits["admit_date"].values
    is_null = _draw_nulls(column, random, len(days))
    skew = 1.0 + 0.5 * (variant % 4)
    is_indexed = any(index.column == column.name for index in schema.indexes)
    if column.type == "text" or column.examples or is_indexed:
        choices = column.values or column.examples or _list_placeholders(column)
        indexes = random.choice(len(choices), len(days), p=compute_zipf_weights(len(choices), skew))
        return GeneratedColumn(indexes, is_null, choices)
    minimum, maximum = column.minimum, column.maximum
    if column.type == "date":
        # The first date column is the start of a visit, and the others are its end.
        if column is not next(other for other in schema.columns if other.type == "date"):
            days = days + visits["length_of_stay"].values
        fractions = (days - FIRST_DAY + 0.5) / (LAST_DAY - FIRST_DAY + 1)
        # A domain of a century would leave every realistic date filter almost empty.
        if minimum < LAST_DAY and maximum > FIRST_DAY:
            minimum, maximum = max(minimum, FIRST_DAY), min(maximum, LAST_DAY)
    else:
        fractions = random.beta(1.2, 2 * skew, len(days))
        if maximum - minimum > _WIDE_RANGE:
            fractions **= 8
    offsets = (fractions * (maximum - minimum + 1)).astype(np.int64)
    return GeneratedColumn((minimum + offsets).clip(minimum, maximum), is_null)


def _draw_nulls(column: Column, random: np.random.Generator, row_count: int) -> Array | None:
    return random.random(row_count) < _NULL_PROBABILITY if column.nullable else None


def _list_placeholders(column: Column) -> tuple[str | int, ...]:
    if column.type == "integer":
        return tuple(range(column.minimum, column.maximum + 1)[:_OPEN_TEXT_VALUE_COUNT])
    return tuple(f"{column.name}_{number}" for number in range(_OPEN_TEXT_VALUE_COUNT))
