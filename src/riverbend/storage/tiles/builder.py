"""Derives tiles from the arrays of a segment."""

import hashlib
import secrets
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.storage.format import ARRAY_ALIGNMENT, FILE_PADDING, StoredColumn, get_bit_width
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.sorting import mark_changes, sort_rows
from riverbend.storage.tiles.arrangement import arrange_members
from riverbend.storage.tiles.layouts import TileLayout
from riverbend.storage.tiles.tile_set import (
    LANE_COUNT,
    PARTITIONS_NAME,
    SEEDS_NAME,
    TileSet,
    get_offsets_name,
    get_presence_name,
    list_column_array_names,
)

Arrays = dict[str, NDArray[Any]]


class _Members(NamedTuple):
    """The arrays are per member, which is one patient in one partition."""

    patients: NDArray[Any]
    partitions: NDArray[Any]
    # By table, with one more: the member's first entry.
    offsets: dict[str, NDArray[Any]]
    # Per entry: its row. Without an index, entries are rows.
    rows: NDArray[Any] | None = None


class TileBuilder:
    """Builds one segment's arrays in one layout. An equal order_key gives an equal order."""

    def __init__(
        self, snapshot: Snapshot, segment_index: int, layout: TileLayout, order_key: bytes
    ) -> None:
        self._snapshot, self._segment_index, self._layout = snapshot, segment_index, layout
        seeds = snapshot.segments[segment_index].read_array(SEEDS_NAME)
        members = self._list_index_members() if layout.index_column else self._list_patients()
        stream = hashlib.shake_128(b"%d/%b" % (segment_index, order_key)).digest(8 * len(seeds))
        secret_ranks = (np.frombuffer(stream, np.int64) & 2**63 - 1).take(members.patients)
        row_counts = {name: np.diff(offsets) for name, offsets in members.offsets.items()}
        lanes, partition_bounds = arrange_members(
            list(row_counts.values()), members.partitions, layout.count_partitions(), secret_ranks
        )
        # The arrays that locate the patients' rows.
        self.structure: Arrays = {
            SEEDS_NAME: _take_or_zero(seeds.take(members.patients), lanes),
            PARTITIONS_NAME: partition_bounds,
        }
        # By table, per slot: its row, or an index past the last row.
        self._slot_rows: Arrays = {}
        for name, counts in row_counts.items():
            lane_counts = _take_or_zero(counts, lanes).reshape(-1, LANE_COUNT)
            first_entries = members.offsets[name].take(lanes).reshape(-1, LANE_COUNT)
            self._add_table(name, lane_counts, first_entries, members.rows)

    def build_column(self, table_name: str, column_name: str) -> Arrays:
        """Return the arrays of one column."""
        column, codes = self._read_codes(table_name, column_name)
        codes = _take_or_zero(codes, self._slot_rows[table_name])
        planes = [_pack_lanes(codes & 1 << bit) for bit in range(column.plane_count)]
        return dict(
            zip(list_column_array_names(table_name, column), planes or [codes], strict=True)
        )

    def _add_table(
        self,
        name: str,
        lane_counts: NDArray[Any],
        first_entries: NDArray[Any],
        entry_rows: NDArray[Any] | None,
    ) -> None:
        step_counts = lane_counts.max(axis=1)
        offsets = np.append(0, step_counts.cumsum())
        tiles = np.repeat(np.arange(len(step_counts)), step_counts)
        ordinals = (np.arange(len(tiles)) - offsets.take(tiles)).astype(np.int32)[:, None]
        is_present = (ordinals < lane_counts.take(tiles, axis=0)).ravel()
        rows = (first_entries.take(tiles, axis=0) + ordinals).ravel()
        if entry_rows is not None:
            rows = entry_rows.take(rows, mode="clip")
        self._slot_rows[name] = np.where(is_present, rows, np.iinfo(np.int32).max).astype(np.intp)
        self.structure[get_offsets_name(name)] = offsets.astype("<u4")
        self.structure[get_presence_name(name)] = _pack_lanes(is_present)

    def _read_offsets(self, table_name: str) -> NDArray[Any]:
        segment = self._snapshot.get_table(table_name).segments[self._segment_index]
        return segment.read_array("offsets").astype(np.int32)

    def _read_codes(self, table_name: str, column_name: str) -> tuple[StoredColumn, NDArray[Any]]:
        table = self._snapshot.get_table(table_name)
        column, segment = table.columns[column_name], table.segments[self._segment_index]
        if not column.plane_count:
            dtype = f"<u{get_bit_width(column.value_count) // 8}"
            return column, segment.read_array(column_name).astype(dtype, copy=False)
        codes = np.zeros(segment.description.row_count, np.uint8)
        for bit in range(column.plane_count):
            codes |= segment.read_array(f"{column_name}#{bit}") * np.uint8(1 << bit)
        return column, codes

    def _list_patients(self) -> _Members:
        count = self._snapshot.segments[self._segment_index].description.patient_count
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


def build_tile_set(
    snapshot: Snapshot, segment_index: int, layout: TileLayout, order_key: bytes = b""
) -> TileSet:
    """Return all arrays of layout in private memory. Without order_key, the order is random."""
    builder = TileBuilder(snapshot, segment_index, layout, order_key or secrets.token_bytes())
    arrays = dict(builder.structure)
    for table_name, column_names in layout.tables:
        for column_name in column_names:
            arrays |= builder.build_column(table_name, column_name)
    return TileSet({name: _copy_aligned(array) for name, array in arrays.items()})


def _copy_aligned(array: NDArray[Any]) -> NDArray[Any]:
    buffer = np.zeros(ARRAY_ALIGNMENT + array.nbytes + FILE_PADDING, np.uint8)
    copy = buffer[-buffer.ctypes.data % ARRAY_ALIGNMENT :][: array.nbytes].view(array.dtype)
    copy[:] = array
    return copy
