"""The tile layouts of a dataset. They follow from its schema alone, so all of this is public.

A layout is one arrangement of rows in tiles. The base layout has all rows of all tables. A layout
of an index has some rows of one table, in partitions. A patient has a lane in each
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
    """Return the base layout, and then one for each index. A layout's number is its index here.

    Every layout has all columns, since tiles have no row
    numbers through which to read others, and a column takes memory only once a plan reads it.
    """
    tables = schema.list_tables()
    layouts = [_plan_index(table, index) for table in tables for index in table.indexes]
    return TileLayout(tuple(map(_list_columns, tables))), *layouts


def _plan_index(table: Schema, index: Index) -> TileLayout:
    """Prefer coarse partitions, each of which serves every filter that a part of it would.

    So listed values share one partition, and prefixes are cut to their first character.
    """
    tables = (_list_columns(table),)
    if index.values:
        return TileLayout(tables, index.column, index.prefix_length, (index.values,))
    keys = () if index.prefix_length else table.get_column(index.column).values
    partition_keys = tuple((key,) for key in keys) if len(keys) <= HASHED_PARTITION_COUNT else ()
    return TileLayout(tables, index.column, min(index.prefix_length, 1), partition_keys)


def _list_columns(table: Schema) -> tuple[str, tuple[str, ...]]:
    names = (column.name for column in table.columns if column.name != table.privacy_unit)
    return table.table, tuple(names)
