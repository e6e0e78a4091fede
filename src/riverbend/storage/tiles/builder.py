"""Derives tiles from the arrays of a segment."""

import hashlib
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.storage.format import ARRAY_ALIGNMENT, FILE_PADDING
from riverbend.storage.sorting import mark_changes, sort_rows
from riverbend.storage.tiles.arrangement import arrange_members
from riverbend.storage.tiles.heavy_region import compute_capacity
from riverbend.storage.tiles.layouts import TileLayout, list_tile_layouts
from riverbend.storage.tiles.sources import TileSource
from riverbend.storage.tiles.tile_set import (
    CAPACITY_NAME,
    HEAVY_ROW_LIMIT,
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
# With a patient_row_limit of 100,000, filling the pool took 3 GB and 4 s for any `omop` dataset.
_MAX_FILLED_ROW_LIMIT = 20_000


class _Members(NamedTuple):
    """The arrays are per member, which is one patient in one partition."""

    patients: NDArray[Any]
    partitions: NDArray[Any]
    # By table.
    first_entries: dict[str, NDArray[Any]]
    row_counts: dict[str, NDArray[Any]]
    # Per entry: its row. Without an index, entries are rows.
    rows: NDArray[Any] | None = None


class TileBuilder:
    """Builds one segment's arrays in one layout.

    The order follows from the snapshot alone, so that replicas can divide the tiles among them.
    With fills_pool, empty steps follow the last tile until the pool has the size of its capacity.
    Otherwise the time of a load would show one pooled patient, who can add half a million slots.
    """

    def __init__(
        self, source: TileSource, segment_index: int, layout: TileLayout, fills_pool: bool = False
    ) -> None:
        self._source, self._layout = source, layout
        layout_number = list_tile_layouts(source.manifest.schema).index(layout)
        self._patients = source.select_patients(segment_index, layout_number)
        self._members = members = (
            self._list_index_members() if layout.index_column else self._list_patients()
        )
        # The argument of arrangement.py needs an independent order in each partition.
        key = b"riverbend/tiles/%d/%d/%b" % (segment_index, layout_number, source.row_digest)
        ranks = np.frombuffer(hashlib.shake_128(key).digest(8 * len(members.patients)), "<i8")
        is_pooled = self._patients.pooled_heights.take(members.patients) > 0
        self._lanes, partition_bounds = arrange_members(
            list(members.row_counts.values()),
            is_pooled,
            members.partitions,
            layout.count_partitions(),
            ranks & 2**63 - 1,
        )
        self._lane_counts = {
            name: _take_or_zero(counts, self._lanes).reshape(-1, LANE_COUNT)
            for name, counts in members.row_counts.items()
        }
        seeds = self._patients.read_seeds().take(members.patients)
        heavy_capacities = self._list_capacities(
            is_pooled, b"%d/%d" % (segment_index, layout_number)
        )
        pooled_capacity = self._compute_pooled_capacity()
        # The arrays that belong to no one table, and every table's offsets.
        self.structure: Arrays = {
            SEEDS_NAME: _take_or_zero(seeds, self._lanes),
            PARTITIONS_NAME: partition_bounds,
            CAPACITY_NAME: np.ravel([(x, pooled_capacity) for x in heavy_capacities]).astype("<u4"),
        }
        pooled_tiles = _take_or_zero(is_pooled, self._lanes).reshape(-1, LANE_COUNT).any(axis=1)
        tables = source.manifest.schema.list_tables()
        limits = {table.table: table.get_patient_row_limit() for table in tables}
        fills_pool &= max(limits.values()) <= _MAX_FILLED_ROW_LIMIT
        # By table.
        self._empty_step_counts: dict[str, int] = {}
        for name, counts in self._lane_counts.items():
            heights = counts.max(axis=1, initial=0)
            self.structure[get_offsets_name(name)] = np.append(0, heights.cumsum()).astype("<u4")
            step_count = fills_pool * pooled_capacity * limits[name] // max(limits.values())
            self._empty_step_counts[name] = max(step_count - int(heights[pooled_tiles].sum()), 0)
        # By table, per slot: its row, or _NO_ROW. Only the last table's is kept.
        self._slot_rows: Arrays = {}

    def build_arrays(self, table_name: str, column_name: str) -> Arrays:
        """Return the arrays of one column or, if column_name is "", the bitmap of present rows."""
        if table_name not in self._slot_rows:
            self._slot_rows = {table_name: self._locate_rows(table_name)}
        rows = self._slot_rows[table_name]
        if not column_name:
            return {get_presence_name(table_name): _pack_lanes(rows != _NO_ROW)}
        column = self._patients.get_column(table_name, column_name)
        codes = self._patients.read_codes(table_name, column_name).take(rows, mode="clip")
        planes = [_pack_lanes(codes & 1 << bit) for bit in range(column.plane_count)]
        return dict(
            zip(list_column_array_names(table_name, column), planes or [codes], strict=True)
        )

    def omit_empty_steps(self, table_name: str, arrays: Arrays) -> Arrays:
        """Return a result of build_arrays without the steps that fill the pool."""
        step_count = int(self.structure[get_offsets_name(table_name)][-1])
        total_count = max(step_count + self._empty_step_counts[table_name], 1)
        return {name: x[: len(x) * step_count // total_count] for name, x in arrays.items()}

    def _locate_rows(self, table_name: str) -> NDArray[Any]:
        offsets = self.structure[get_offsets_name(table_name)].astype(np.int32)
        # The empty steps are one more tile, which has no members.
        heights = np.append(np.diff(offsets), self._empty_step_counts[table_name])
        first_entries, lane_counts = (
            np.pad(item.reshape(-1, LANE_COUNT), [(0, 1), (0, 0)])
            for item in (
                _take_or_zero(self._members.first_entries[table_name], self._lanes),
                self._lane_counts[table_name],
            )
        )
        tiles = np.repeat(np.arange(len(heights)), heights)
        ordinals = (np.arange(len(tiles), dtype=np.int32) - offsets.take(tiles))[:, None]
        rows = first_entries.take(tiles, axis=0)
        rows += ordinals
        if self._members.rows is not None and len(self._members.rows):
            rows = self._members.rows.take(rows, mode="clip")
        rows = rows.astype(np.intp, copy=False)
        np.copyto(rows, _NO_ROW, where=ordinals >= lane_counts.take(tiles, axis=0))
        return rows.ravel()

    def _list_capacities(self, is_pooled: NDArray[Any], name: bytes) -> list[int]:
        """Return each partition's HeavyCapacity.step_count. A row is in one partition a layout."""
        schema, members = self._source.manifest.schema, self._members
        heights = np.max(list(members.row_counts.values()), axis=0)
        heavy = np.flatnonzero((heights > LIGHT_ROW_LIMIT) & ~is_pooled)
        partition_count = self._layout.count_partitions()
        sums = np.bincount(members.partitions.take(heavy), heights.take(heavy), partition_count)
        row_limit = max(schema.get_table(x).get_patient_row_limit() for x, _ in self._layout.tables)
        if row_limit <= LIGHT_ROW_LIMIT:
            return [0] * partition_count
        limits = min(row_limit, HEAVY_ROW_LIMIT), len(list_tile_layouts(schema))
        return [
            compute_capacity(int(item), *limits, b"%b/%d/%b" % (name, index, self._source.secret))
            for index, item in enumerate(sums)
        ]

    def _compute_pooled_capacity(self) -> int:
        """No member is higher than her patient, so one capacity holds in all layouts."""
        patients, tables = self._patients, self._source.manifest.schema.list_tables()
        row_limit = max(table.get_patient_row_limit() for table in tables)
        if row_limit <= HEAVY_ROW_LIMIT or not patients.hosted_pool:
            return 0
        secret = b"pool %d/%b" % (patients.hosted_pool.start, self._source.secret)
        return compute_capacity(int(patients.pooled_heights.sum()), row_limit, 1, secret)

    def _list_patients(self) -> _Members:
        patients = np.flatnonzero(self._patients.is_selected)
        first_rows, row_counts = {}, {}
        for name, _ in self._layout.tables:
            counts = self._patients.count_rows(name)
            first_rows[name] = (counts.cumsum(dtype=np.int32) - counts).take(patients)
            row_counts[name] = counts.take(patients)
        return _Members(patients, np.zeros(len(patients), np.uint8), first_rows, row_counts)

    def _list_index_members(self) -> _Members:
        [(table_name, _)] = self._layout.tables
        partitions, row_counts = self._assign_partitions(), self._patients.count_rows(table_name)
        is_selected = np.repeat(self._patients.is_selected, row_counts)
        rows = np.flatnonzero(is_selected & (partitions < self._layout.count_partitions()))
        rows = rows.take(sort_rows([partitions.take(rows)]))
        patients = np.repeat(np.arange(len(row_counts), dtype=np.int32), row_counts).take(rows)
        partitions = partitions.take(rows)
        starts = np.flatnonzero(mark_changes(patients) | mark_changes(partitions)).astype(np.int32)
        entries = {table_name: starts}, {table_name: np.diff(starts, append=np.int32(len(rows)))}
        return _Members(patients.take(starts), partitions.take(starts), *entries, rows)

    def _assign_partitions(self) -> NDArray[Any]:
        """Return each row's partition, or the number of partitions if the row is left out."""
        layout = self._layout
        column_key = layout.tables[0][0], layout.index_column
        column = self._patients.get_column(*column_key)
        codes = self._patients.read_codes(*column_key)[:-1]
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


def build_tile_set(source: TileSource, segment_index: int, layout: TileLayout) -> TileSet:
    """Return all arrays of layout in private memory."""
    builder = TileBuilder(source, segment_index, layout)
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
