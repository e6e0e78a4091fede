"""Divides a segment's arrays into the groups that a node loads separately. See docs/memory.md.

The groups, their numbers and their nominal sizes follow from the schema alone.
"""

import collections
import functools
from collections.abc import Collection, Iterable
from typing import NamedTuple

from riverbend.model.schema import Column, Schema
from riverbend.storage.checksums import PAGE_BYTES
from riverbend.storage.format import (
    FILE_PADDING,
    MAX_PLANE_COUNT,
    MONTH_SUFFIX,
    SEGMENT_ROW_COUNT,
    Manifest,
    StoredArray,
    get_bit_width,
    get_plane_count,
)
from riverbend.storage.thresholds import is_small_snapshot

# Bits per row, if a patient has four rows: of a table's offsets, seeds, ranks and starts, and of
# an index's row numbers, starts and bitmaps of patients.
_TABLE_BITS, _INDEX_BITS = 14, 41
# The width of identifiers, and of texts without declared values, unless they have more codes.
_OPEN_DOMAIN_BITS = 16
_MONTH_BITS, _MAX_TREE_BITS = 8, 16
# Rounding a smaller chunk up to huge pages would waste over a quarter of its nominal size.
_MIN_HUGE_BYTES = 4 << 20


class ArrayGroup(NamedTuple):
    """The arrays of one column or, if column is "", those that locate the patients' rows."""

    # None for the totals of a dataset of several tables.
    table_index: int | None
    # The column of the index that has the arrays, or "" for the table's own.
    index_column: str
    column: str
    row_bits: int
    # The tile layout, or None for stored arrays. See tiles/groups.py.
    layout_number: int | None = None


class GroupLayout(NamedTuple):
    """A group in memory is the concatenation of ranges of its file, each from a page's start."""

    ranges: list[tuple[int, int]]
    # The byte offset of each array within that concatenation.
    array_offsets: dict[str, int]


@functools.lru_cache(16)
def list_array_groups(schema: Schema) -> tuple[ArrayGroup, ...]:
    """Return all stored groups that a segment can have. A group's number is its index here."""
    groups = [ArrayGroup(None, "", "", _TABLE_BITS)] if schema.tables else []
    for table_index, table in enumerate(schema.list_tables()):
        columns = [item for item in table.columns if item.name != table.privacy_unit]
        copied_columns = {"": columns}
        for index in table.indexes:
            names = [item.name for item in columns if item.type != "identifier"]
            names = names if index.columns is None else list(index.columns)
            copied_columns[index.column] = [item for item in columns if item.name in names]
        for name, items in copied_columns.items():
            groups.append(ArrayGroup(table_index, name, "", _INDEX_BITS if name else _TABLE_BITS))
            groups += (
                ArrayGroup(table_index, name, item.name, _count_row_bits(table, item, not name))
                for item in items
            )
    return tuple(groups)


def count_code_bits(column: Column) -> int:
    """Return the width of a column's codes, as far as the schema determines it."""
    if not (value_count := _count_declared_values(column)):
        return _OPEN_DOMAIN_BITS
    return get_plane_count(value_count, column.nullable) or get_bit_width(value_count)


def _count_declared_values(column: Column) -> int:
    if column.type in ("identifier", "text"):
        return len(column.values)
    return column.maximum - column.minimum + 1


def _count_row_bits(table: Schema, column: Column, may_have_tree: bool) -> int:
    month_bits = _MONTH_BITS * (column.name == table.order_column and column.type == "date")
    if (bit_width := count_code_bits(column)) <= MAX_PLANE_COUNT:
        return bit_width + month_bits
    has_tree = may_have_tree and column.type != "text" and bit_width <= _MAX_TREE_BITS
    tree_bits = has_tree * _count_declared_values(column).bit_length()
    return bit_width + column.nullable + tree_bits + month_bits


def select_array_groups(
    schema: Schema, table_index: int, columns: Collection[str]
) -> dict[int, ArrayGroup]:
    """Return the groups in which DuckDB reads a table's columns, by number."""
    return {
        number: group
        for number, group in enumerate(list_array_groups(schema))
        if group.table_index in (None, table_index)
        and not group.index_column
        and group.column in ("", *columns)
    }


def count_nominal_bytes(groups: Iterable[ArrayGroup]) -> int:
    """Return the size of groups in a full segment, with all rows in the costliest table."""
    bit_counts = collections.Counter[int | None]()
    for group in groups:
        bit_counts[group.table_index] += group.row_bits
    return (bit_counts.pop(None, 0) + max(bit_counts.values(), default=0)) * SEGMENT_ROW_COUNT // 8


def uses_huge_pages(manifest: Manifest, group: ArrayGroup) -> bool:
    """Tell whether the chunks of group are large enough for that, by their public sizes."""
    return count_nominal_bytes([group]) >= _MIN_HUGE_BYTES and not is_small_snapshot(manifest)


def list_part_segments(segment_count: int, part_index: int, part_count: int) -> range:
    """Return the indexes of the segments that one part of a scan reads."""
    end = -(-(part_index + 1) * segment_count // part_count)
    return range(part_index * segment_count // part_count, end)


def locate_group(manifest: Manifest, segment_index: int, group: ArrayGroup) -> GroupLayout:
    """Return the layout of group. It has at least one range, even if the segment omits it."""
    segment = manifest.segments[segment_index]
    ranges, array_offsets, skipped_bytes = [(0, min(PAGE_BYTES, segment.size))], {}, 0
    arrays = _select_arrays(manifest, segment_index, group)
    for name, array in sorted(arrays.items(), key=lambda item: item[1].byte_offset):
        start = array.byte_offset - array.byte_offset % PAGE_BYTES
        end = array.byte_offset + -(-array.length * array.bit_width // 64) * 8 + FILE_PADDING
        end = min(end + -end % PAGE_BYTES, segment.size)
        if start > (last_end := ranges[-1][1]):
            skipped_bytes += start - last_end
            ranges.append((start, end))
        else:
            ranges[-1] = ranges[-1][0], max(last_end, end)
        array_offsets[name] = array.byte_offset - skipped_bytes
    return GroupLayout(ranges, array_offsets)


def _select_arrays(
    manifest: Manifest, segment_index: int, group: ArrayGroup
) -> dict[str, StoredArray]:
    if manifest.tables and group.table_index is not None:
        manifest = manifest.tables[group.table_index]
    column_names, arrays = {column.name for column in manifest.columns}, {}
    for name, array in manifest.segments[segment_index].arrays.items():
        index, _, stem = name.partition("#")[0].rpartition("/")
        column = stem.removesuffix(MONTH_SUFFIX) if stem in column_names else ""
        if (index, column) == (group.index_column, group.column):
            arrays[name] = array
    return arrays
