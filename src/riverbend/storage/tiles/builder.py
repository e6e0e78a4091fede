"""Derives tiles from the arrays of a segment."""

import hashlib
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.storage.format import (
    ARRAY_ALIGNMENT,
    FILE_PADDING,
    Manifest,
    StoredColumn,
    get_bit_width,
)
from riverbend.storage.mapped_segment import MappedSegment
from riverbend.storage.sorting import mark_changes, sort_rows
from riverbend.storage.tiles.arrangement import arrange_members
from riverbend.storage.tiles.heavy_region import compute_heavy_capacity
from riverbend.storage.tiles.layouts import TileLayout, list_tile_layouts
from riverbend.storage.tiles.tile_set import (
    CAPACITY_NAME,
    LANE_COUNT,
    LIGHT_ROW_LIMIT,
    PARTITIONS_NAME,
    SEEDS_NAME,
    Arrays,
    TileSet,
    get_offsets_name,
    get_presence_name,
    list_column_array_names,
)

_NO_ROW = 2**31 - 1


class TileSource(NamedTuple):
    """One segment of a snapshot."""

    manifest: Manifest
    row_digest: bytes
    segment_index: int
    # By table: its columns by name, and its arrays.
    tables: dict[str, tuple[dict[str, StoredColumn], MappedSegment]]


class _Members(NamedTuple):
    """The arrays are per member, which is one patient in one partition."""

    patients: NDArray[Any]
    partitions: NDArray[Any]
    # By table, with one more: the member's first entry.
    offsets: dict[str, NDArray[Any]]
    # Per entry: its row. Without an index, entries are rows.
    rows: NDArray[Any] | None = None


class TileBuilder:
    """Builds one segment's arrays in one layout.

    The order follows from the snapshot alone, so that replicas can divide the tiles among them.
    """

    def __init__(self, source: TileSource, layout: TileLayout) -> None:
        self._source, self._layout = source, layout
        _, segment = source.tables[layout.tables[0][0]]
        seeds = segment.read_array(SEEDS_NAME)
        self._members = members = (
            self._list_index_members() if layout.index_column else self._list_patients(len(seeds))
        )
        # The argument of arrangement.py needs an independent order in each partition.
        layout_number = list_tile_layouts(source.manifest.schema).index(layout)
        key = b"riverbend/tiles/%d/%d/%b" % (source.segment_index, layout_number, source.row_digest)
        ranks = np.frombuffer(hashlib.shake_128(key).digest(8 * len(members.patients)), "<i8")
        row_counts = {name: np.diff(offsets) for name, offsets in members.offsets.items()}
        self._lanes, partition_bounds = arrange_members(
            list(row_counts.values()),
            members.partitions,
            layout.count_partitions(),
            ranks & 2**63 - 1,
        )
        self._lane_counts = {
            name: _take_or_zero(counts, self._lanes).reshape(-1, LANE_COUNT)
            for name, counts in row_counts.items()
        }
        # The arrays that belong to no one table, and every table's offsets.
        self.structure: Arrays = {
            SEEDS_NAME: _take_or_zero(seeds.take(members.patients), self._lanes),
            PARTITIONS_NAME: partition_bounds,
            CAPACITY_NAME: np.array([self._compute_capacity()], "<u4"),
        }
        for name, counts in self._lane_counts.items():
            offsets = np.append(0, counts.max(axis=1).cumsum())
            self.structure[get_offsets_name(name)] = offsets.astype("<u4")
        # By table, per slot: its row, or _NO_ROW. Only the last table's is kept.
        self._slot_rows: Arrays = {}

    def build_arrays(self, table_name: str, column_name: str) -> Arrays:
        """Return the arrays of one column or, if column_name is "", the bitmap of present rows."""
        if table_name not in self._slot_rows:
            self._slot_rows = {table_name: self._locate_rows(table_name)}
        rows = self._slot_rows[table_name]
        if not column_name:
            return {get_presence_name(table_name): _pack_lanes(rows != _NO_ROW)}
        column, codes = self._read_codes(table_name, column_name)
        codes, names = _take_or_zero(codes, rows), list_column_array_names(table_name, column)
        planes = [_pack_lanes(codes & 1 << bit) for bit in range(column.plane_count)]
        return dict(zip(names, planes or [codes], strict=True))

    def _locate_rows(self, table_name: str) -> NDArray[Any]:
        offsets = self.structure[get_offsets_name(table_name)].astype(np.int32)
        tiles = np.repeat(np.arange(len(offsets) - 1), np.diff(offsets))
        ordinals = (np.arange(len(tiles), dtype=np.int32) - offsets.take(tiles))[:, None]
        first_entries = self._members.offsets[table_name].take(self._lanes)
        rows = first_entries.reshape(-1, LANE_COUNT).take(tiles, axis=0)
        rows += ordinals
        if self._members.rows is not None:
            rows = self._members.rows.take(rows, mode="clip")
        rows = rows.astype(np.intp, copy=False)
        is_empty = ordinals >= self._lane_counts[table_name].take(tiles, axis=0)
        np.copyto(rows, _NO_ROW, where=is_empty)
        return rows.ravel()

    def _compute_capacity(self) -> int:
        """A partition's heavy patients are heavy in the base layout, so its capacity holds."""
        source = self._source
        row_counts = np.array([np.diff(self._read_offsets(name)) for name in source.tables])
        heavy_row_count = int(row_counts[:, row_counts.max(axis=0) > LIGHT_ROW_LIMIT].sum())
        limits = (source.manifest.schema.get_table(name) for name, _ in self._layout.tables)
        row_limit = max(table.get_patient_row_limit() for table in limits)
        seed = source.manifest.threshold_seed.encode() or source.row_digest
        secret = b"%d\0%b" % (source.segment_index, seed)
        return compute_heavy_capacity(heavy_row_count, row_limit, secret)

    def _read_offsets(self, table_name: str) -> NDArray[Any]:
        _, segment = self._source.tables[table_name]
        return segment.read_array("offsets").astype(np.int32)

    def _read_codes(self, table_name: str, column_name: str) -> tuple[StoredColumn, NDArray[Any]]:
        columns, segment = self._source.tables[table_name]
        if not (column := columns[column_name]).plane_count:
            dtype = f"<u{get_bit_width(column.value_count) // 8}"
            return column, segment.read_array(column_name).astype(dtype, copy=False)
        codes = np.zeros(segment.description.row_count, np.uint8)
        for bit in range(column.plane_count):
            codes |= segment.read_array(f"{column_name}#{bit}") * np.uint8(1 << bit)
        return column, codes

    def _list_patients(self, count: int) -> _Members:
        offsets = {name: self._read_offsets(name) for name, _ in self._layout.tables}
        return _Members(np.arange(count), np.zeros(count, np.uint8), offsets)

    def _list_index_members(self) -> _Members:
        [(table_name, _)] = self._layout.tables
        partitions = self._assign_partitions(table_name)
        rows = np.flatnonzero(partitions < self._layout.count_partitions())
        rows = rows.take(sort_rows([partitions.take(rows)]))
        row_counts = np.diff(self._read_offsets(table_name))
        patients = np.repeat(np.arange(len(row_counts), dtype=np.int32), row_counts).take(rows)
        partitions = partitions.take(rows)
        starts = np.flatnonzero(mark_changes(patients) | mark_changes(partitions))
        offsets = {table_name: np.append(starts, len(rows)).astype(np.int32)}
        return _Members(patients.take(starts), partitions.take(starts), offsets, rows)

    def _assign_partitions(self, table_name: str) -> NDArray[Any]:
        """Return each row's partition, or the number of partitions if the row is left out."""
        layout = self._layout
        column, codes = self._read_codes(table_name, layout.index_column)
        if column.dictionary:
            distinct_codes = np.arange(column.value_count + 1)
        else:
            distinct_codes, codes = np.unique(codes, return_inverse=True)
        partitions = np.full(len(distinct_codes), layout.count_partitions(), np.uint8)
        for index, code in enumerate(distinct_codes[distinct_codes < column.value_count].tolist()):
            value = column.dictionary[code] if column.dictionary else code + column.minimum
            if (partition := layout.assign_partition(value)) is not None:
                partitions[index] = partition
        return partitions.take(codes)


def _take_or_zero(values: NDArray[Any], indexes: NDArray[Any]) -> NDArray[Any]:
    """Return values at indexes, and 0 for an index past their end."""
    return np.append(values, values.dtype.type(0)).take(indexes, mode="clip")


def _pack_lanes(bits: NDArray[Any]) -> NDArray[Any]:
    return np.packbits(bits, bitorder="little").view("<u4")


def build_tile_set(source: TileSource, layout: TileLayout) -> TileSet:
    """Return all arrays of layout in private memory."""
    builder = TileBuilder(source, layout)
    arrays = dict(builder.structure)
    for table_name, column_names in layout.tables:
        for column_name in ("", *column_names):
            arrays |= builder.build_arrays(table_name, column_name)
    return TileSet({name: _copy_aligned(array) for name, array in arrays.items()})


def _copy_aligned(array: NDArray[Any]) -> NDArray[Any]:
    buffer = np.zeros(ARRAY_ALIGNMENT + array.nbytes + FILE_PADDING, np.uint8)
    copy = buffer[-buffer.ctypes.data % ARRAY_ALIGNMENT :][: array.nbytes].view(array.dtype)
    copy[:] = array
    return copy
