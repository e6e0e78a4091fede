"""Divides tiles into the groups that a node loads separately. See docs/memory.md.

As in array_groups.py, the groups, their numbers and their nominal sizes follow from the schema.
"""

import functools
import math
from collections.abc import Collection, Mapping

from riverbend.model.schema import Schema
from riverbend.storage.array_groups import (
    ArrayGroup,
    count_code_bits,
    count_nominal_bytes,
    list_array_groups,
)
from riverbend.storage.tiles.layouts import TileLayout, list_tile_layouts

# Bits per row of the seeds and offsets: with four rows per patient, and with one in a partition.
_BASE_BITS, _INDEX_BITS = 5, 18
# Slots per row. A tile of several tables is as long in each as its patient with most rows there.
_SLOT_RATIO, _SHARED_SLOT_RATIO = 1.125, 1.5


@functools.lru_cache(16)
def list_chunk_groups(schema: Schema) -> tuple[ArrayGroup, ...]:
    """Return the stored groups and then those of tiles. A group's number is its index here.

    A layout has one group with its seeds, partitions, capacity and all offsets, one with each
    table's bitmap of present rows, and one for each column.
    """
    groups, tables = list(list_array_groups(schema)), schema.list_tables()
    for number, layout in enumerate(list_tile_layouts(schema)):
        ratio = _SHARED_SLOT_RATIO if len(layout.tables) > 1 else _SLOT_RATIO
        row_bits = _INDEX_BITS if layout.index_column else _BASE_BITS
        groups.append(ArrayGroup(None, layout.index_column, "", row_bits, number))
        for name, column_names in layout.tables:
            table = schema.get_table(name)
            widths = {"": 1} | {x: count_code_bits(table.get_column(x)) for x in column_names}
            groups += (
                ArrayGroup(tables.index(table), layout.index_column, column, bits, number)
                for column, width in widths.items()
                for bits in [math.ceil(ratio * width)]
            )
    return tuple(groups)


def select_tile_groups(
    schema: Schema, columns: Mapping[str, Collection[str]], layouts: Collection[TileLayout]
) -> dict[int, ArrayGroup]:
    """Return the groups for a scan of columns, which are by table, in any of layouts, by number."""
    all_layouts, tables = list_tile_layouts(schema), schema.list_tables()
    keys: set[tuple[int | None, str]] = {(None, "")}
    for name, column_names in columns.items():
        keys.update((tables.index(schema.get_table(name)), item) for item in ("", *column_names))
    return {
        number: group
        for number, group in enumerate(list_chunk_groups(schema))
        if group.layout_number is not None
        and all_layouts[group.layout_number] in layouts
        and (group.table_index, group.column) in keys
    }


def count_segment_bytes(schema: Schema) -> int:
    """Return the nominal size of all tiles of a segment."""
    return count_nominal_bytes(x for x in list_chunk_groups(schema) if x.layout_number is not None)
