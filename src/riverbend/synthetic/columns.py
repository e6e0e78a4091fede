"""Building blocks shared by the generators: patient sizes, weighted draws and Arrow arrays."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from riverbend.model.schema import Column
from riverbend.storage.arrow_columns import Array, build_arrow_array

MAX_VISIT_COUNT = 1_500
# No generator gives a visit more distinct identifiers than this factor.
MAX_IDENTIFIER_COUNT = 40 * MAX_VISIT_COUNT
LOOKUP_TABLE_SIZE = 1 << 16


@dataclass(frozen=True)
class GeneratedColumn:
    """Indexes into dictionary if there is one, else into a text's values, else stored values."""

    values: Array
    is_null: Array | None = None
    dictionary: tuple[str | int, ...] = ()

    def take_rows(self, rows: Array | slice) -> "GeneratedColumn":
        """Return the values of the given rows."""
        is_null = None if self.is_null is None else self.is_null[rows]
        return GeneratedColumn(self.values[rows], is_null, self.dictionary)

    def convert_to_arrow(self, column: Column) -> pa.Array:
        """Return the values as an Arrow array of column's type."""
        if column.type != "text":
            values = np.take(self.dictionary, self.values) if self.dictionary else self.values
            return build_arrow_array(column, values, self.is_null)
        indexes = pa.array(self.values.astype(np.int32), mask=self.is_null)
        dictionary = pa.array(self.dictionary or column.values)
        return pa.DictionaryArray.from_arrays(indexes, dictionary, safe=False)


@dataclass(frozen=True)
class GeneratedTable:
    """The visit of each row, ascending, and the columns that a model has values for."""

    visits: Array
    columns: dict[str, GeneratedColumn]


class Patients:
    """The division of a block's rows into consecutive patients, with heavy-tailed row counts."""

    def __init__(
        self, random: np.random.Generator, row_count: int, median: float, sigma: float
    ) -> None:
        counts = np.zeros(0, np.int64)
        while counts.sum() < row_count:
            draws = random.lognormal(np.log(median), sigma, row_count // 8 + 8)
            counts = np.append(counts, draws.round().clip(1, MAX_VISIT_COUNT).astype(np.int64))
        ends = counts.cumsum()
        ends = np.append(ends[ends < row_count], row_count)
        self.row_count = row_count
        self.count = len(ends)
        self.row_counts = np.diff(ends, prepend=0)
        self.first_rows = ends - self.row_counts
        self.last_rows = ends - 1

    def expand(self, patient_values: Array) -> Array:
        """Return each patient's value once for each of the patient's rows."""
        return np.repeat(patient_values, self.row_counts)

    def draw_sorted_fractions(self, random: np.random.Generator) -> Array:
        """Return a fraction in [0, 1] for each row, uniform and ascending within each patient."""
        gaps = random.standard_exponential(self.row_count)
        totals = gaps.cumsum()
        totals -= self.expand(totals[self.first_rows] - gaps[self.first_rows])
        spans = totals[self.last_rows] + random.standard_exponential(self.count)
        fractions: Array = (totals / self.expand(spans)).clip(0, 1)
        return fractions


def build_lookup_table(weights: Array) -> Array:
    """Return a table in which each index of weights appears in proportion to its weight."""
    ends = (weights.cumsum() / weights.sum() * LOOKUP_TABLE_SIZE).round().astype(np.int64)
    return np.repeat(np.arange(len(weights), dtype=np.uint16), np.diff(ends, prepend=0))


def draw_from_tables(random: np.random.Generator, tables: Array, table_indexes: Array) -> Array:
    """Return one draw for each element of table_indexes, from that row of tables."""
    offsets = random.integers(0, LOOKUP_TABLE_SIZE, len(table_indexes), dtype=np.uint16)
    draws: Array = tables.ravel().take(table_indexes.astype(np.intp) * LOOKUP_TABLE_SIZE + offsets)
    return draws.astype(np.intp)


def compute_zipf_weights(count: int, exponent: float = 1.0, offset: float = 1.0) -> Array:
    """Return count weights that fall as a power of their rank and sum to 1."""
    weights = (np.arange(count) + offset) ** -exponent
    normalized_weights: Array = weights / weights.sum()
    return normalized_weights
