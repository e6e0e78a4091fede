"""The tile layouts of a dataset. They follow from its schema alone, so all of this is public.

A layout is one arrangement of rows in tiles. The base layout has all rows of all tables. A layout
of an index has some rows and columns of one table, in partitions. A patient has a lane in each
partition that has a row of hers, so a scan can read only one partition of one layout.
"""

import functools
import zlib
from collections.abc import Collection, Mapping
from typing import NamedTuple

from riverbend.model.schema import Index, Schema

# Each partition has partly filled tiles, so the keys of an open domain are hashed to this many.
HASHED_PARTITION_COUNT = 64

# A text, or an integer column's value.
IndexValue = str | int


class TileLayout(NamedTuple):
    """A row's key is its value in index_column, cut to prefix_length characters unless that is 0.

    A row with NULL in index_column is left out.
    """

    # Each table's name with its columns' names. All tables share one order of patients.
    tables: tuple[tuple[str, tuple[str, ...]], ...]
    # Empty in the base layout.
    index_column: str = ""
    prefix_length: int = 0
    # The keys of each partition. If there are none, an index hashes every key to a partition.
    partition_keys: tuple[tuple[IndexValue, ...], ...] = ()

    def count_partitions(self) -> int:
        """Return the number of partitions, including empty ones."""
        return len(self.partition_keys) or (HASHED_PARTITION_COUNT if self.index_column else 1)

    def has_columns(self, columns: Mapping[str, Collection[str]]) -> bool:
        """Tell whether the layout has columns, which are by table, without the privacy unit."""
        tables = dict(self.tables)
        return all(name in tables and {*columns[name]} <= {*tables[name]} for name in columns)

    def find_partition(
        self, values: Collection[IndexValue] = (), prefixes: Collection[str] = ()
    ) -> int | None:
        """Return the one partition with all rows that have one of values or prefixes, or None."""
        if any(not 0 < self.prefix_length <= len(prefix) for prefix in prefixes):
            return None
        partitions = {self.assign_partition(value) for value in (*values, *prefixes)}
        return partitions.pop() if len(partitions) == 1 else None

    def assign_partition(self, value: IndexValue) -> int | None:
        """Return the partition of the rows with value in index_column, or None if it has none."""
        key = value[: self.prefix_length or None] if isinstance(value, str) else value
        if self.partition_keys:
            return next((i for i, keys in enumerate(self.partition_keys) if key in keys), None)
        return zlib.crc32(str(key).encode(errors="surrogatepass")) % HASHED_PARTITION_COUNT


@functools.lru_cache(16)
def list_tile_layouts(schema: Schema) -> tuple[TileLayout, ...]:
    """Return the base layout, and then those of each index, the finest first.

    A layout's number is its index here.
    """
    tables = schema.list_tables()
    base_layout = TileLayout(tuple((table.table, _list_columns(table, None)) for table in tables))
    index_layouts = (
        layout
        for table in tables
        for index in table.indexes
        for layout in _plan_index(table, index)
    )
    return base_layout, *index_layouts


def _plan_index(table: Schema, index: Index) -> list[TileLayout]:
    """Return a layout with a partition per key, and one with a partition for all listed keys.

    An index of all prefixes is keyed by the first character. One partition then serves any filter
    that a finer one would, and also one that admits a range of prefixes.
    """
    tables = ((table.table, _list_columns(table, index)),)
    if index.prefix_length and not index.values:
        return [TileLayout(tables, index.column, 1)]
    keys = index.values or table.get_column(index.column).values
    partition_keys = tuple((key,) for key in keys) if len(keys) <= HASHED_PARTITION_COUNT else ()
    layouts = [TileLayout(tables, index.column, index.prefix_length, partition_keys)]
    if len(index.values) > 1:
        layouts.append(TileLayout(tables, index.column, index.prefix_length, (index.values,)))
    return layouts


def _list_columns(table: Schema, index: Index | None) -> tuple[str, ...]:
    columns = [column for column in table.columns if column.name != table.privacy_unit]
    if index is None:
        return tuple(column.name for column in columns)
    if index.columns is None:
        return tuple(column.name for column in columns if column.type != "identifier")
    return tuple(column.name for column in columns if column.name in (index.column, *index.columns))
