"""Describes the layouts that hold only the rows which one plan can need. See docs/memory.md.

A description follows from a plan and the schema alone, so it is public, as is its nominal size.
"""

import hashlib
from typing import Any

import msgspec

from riverbend.model.schema import Schema
from riverbend.storage.array_groups import ArrayGroup, count_nominal_bytes
from riverbend.storage.format import SEGMENT_ROW_COUNT
from riverbend.storage.tiles.groups import select_tile_groups
from riverbend.storage.tiles.layouts import list_tile_layouts

# A layout has at most this many distinct RowTests, so that one word has a row's results.
MAX_ROW_TEST_COUNT = 64
# The number of every array group is below this, and the id of every filtered layout is not.
MIN_LAYOUT_ID = 1 << 61
# The array of a chunk that holds its encoded FilteredLayout.
DESCRIPTION_NAME = "description"


class ValueSet(msgspec.Struct, frozen=True, array_like=True):
    """A value is in the set if an odd number of the ascending bounds are at most that value.

    The bounds are texts for a text column, and otherwise stored values.
    """

    bounds: tuple[Any, ...] = ()
    has_null: bool = False


class RowTest(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    """A row of table passes if the value of each of some columns is in that column's set."""

    table: str
    columns: tuple[tuple[str, ValueSet], ...] = ()


class RowFilter(msgspec.Struct, frozen=True, array_like=True):
    """Keeps the rows that pass any of tests.

    It keeps none of a patient unless, for each of required_tests, a row of hers passes any of them.
    """

    tests: tuple[RowTest, ...]
    required_tests: tuple[tuple[RowTest, ...], ...] = ()


class FilteredLayout(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    """Has a partition for each of filters. A segment's arrays are all in one chunk."""

    # As in TileLayout, with only the columns that the plan reads.
    tables: tuple[tuple[str, tuple[str, ...]], ...]
    filters: tuple[RowFilter, ...]
    # No row is in more partitions than this.
    copy_count: int = 1

    def count_partitions(self) -> int:
        """Return the number of partitions, including empty ones."""
        return len(self.filters)

    def list_tests(self) -> list[RowTest]:
        """Return the distinct tests of all filters."""
        groups = (tests for item in self.filters for tests in (item.tests, *item.required_tests))
        return list(dict.fromkeys(test for tests in groups for test in tests))

    def compute_digest(self) -> bytes:
        """Return a hash of the description."""
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()

    def compute_id(self) -> int:
        """Return the number of its chunks. Ids can collide, so a reader compares layouts."""
        return MIN_LAYOUT_ID + int.from_bytes(self.compute_digest()) % MIN_LAYOUT_ID

    def create_group(self, schema: Schema) -> ArrayGroup:
        """Return the group of all its arrays, whose nominal size assumes that every row passes."""
        base_layouts = list_tile_layouts(schema)[:1]
        structure, *others = select_tile_groups(schema, dict(self.tables), base_layouts).values()
        # A patient has a lane in each partition, but no more lanes than her nominal four rows.
        lane_count = min(len(self.filters), 4 * self.copy_count)
        column_bits = 8 * count_nominal_bytes(others) // SEGMENT_ROW_COUNT
        row_bits = lane_count * structure.row_bits + self.copy_count * column_bits
        return ArrayGroup(None, "", "", row_bits, MIN_LAYOUT_ID)
