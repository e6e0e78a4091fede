"""Derives tiles from the arrays of a segment."""

import hashlib
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.storage.format import ARRAY_ALIGNMENT, FILE_PADDING
from riverbend.storage.sorting import mark_changes, sort_rows
from riverbend.storage.tiles.arrangement import arrange_members
from riverbend.storage.tiles.filtered_layouts import FilteredLayout
from riverbend.storage.tiles.heavy_region import admits_heavy_patients, pack_heavy_slots
from riverbend.storage.tiles.layouts import TileLayout, list_tile_layouts
from riverbend.storage.tiles.row_filters import filter_rows
from riverbend.storage.tiles.sources import TileSource
from riverbend.storage.tiles.tile_set import (
    HEIGHTS_NAME,
    LANE_COUNT,
    PARTITIONS_NAME,
    SEEDS_NAME,
    Arrays,
    TileSet,
    get_heavy_steps_name,
    get_offsets_name,
    get_presence_name,
    list_column_array_names,
)

_NO_ROW = 2**31 - 1
Layout = TileLayout | FilteredLayout


class _Members(NamedTuple):
    """The arrays are per member, which is one patient in one partition."""

    patients: NDArray[Any]
    partitions: NDArray[Any]
    # By table.
    first_entries: dict[str, NDArray[Any]]
    row_counts: dict[str, NDArray[Any]]
    # By table, per entry: its row. In the base layout, entries are rows.
    rows: dict[str, NDArray[Any]]


class TileBuilder:
    """Builds one segment's arrays in one layout.

    The order follows from the snapshot alone, so that replicas can divide the tiles among them.
    """

    def __init__(self, source: TileSource, segment_index: int, layout: Layout) -> None:
        self._patients = source.select_patients(segment_index)
        if isinstance(layout, FilteredLayout):
            members = self._list_filtered_members(layout)
            layout_number = int.from_bytes(layout.compute_digest())
        else:
            members = (self._list_index_members if layout.index_column else self._list_patients)(
                layout
            )
            layout_number = list_tile_layouts(source.manifest.schema).index(layout)
        self._members, self._tables = members, layout.tables
        # The argument of arrangement.py needs an independent order in each partition.
        key = b"riverbend/tiles/%d/%d/%b" % (segment_index, layout_number, source.row_digest)
        ranks = np.frombuffer(hashlib.shake_128(key).digest(8 * len(members.patients)), "<i8")
        self._lanes, partition_bounds = arrange_members(
            list(members.row_counts.values()),
            members.partitions,
            layout.count_partitions(),
            ranks & 2**63 - 1,
            self._patients.is_host and admits_heavy_patients(source.manifest.schema),
        )
        self._lane_counts = {
            name: _take_or_zero(counts, self._lanes).reshape(-1, LANE_COUNT)
            for name, counts in members.row_counts.items()
        }
        seeds = self._patients.read_seeds().take(members.patients)
        self._light_count = light_count = int(partition_bounds[layout.count_partitions()])
        heavy_counts = [counts[light_count:] for counts in self._lane_counts.values()]
        # The arrays that belong to no one table, and those that locate every table's steps.
        self.structure: Arrays = {
            SEEDS_NAME: _take_or_zero(seeds, self._lanes),
            PARTITIONS_NAME: partition_bounds,
            HEIGHTS_NAME: np.max(heavy_counts, axis=0).ravel().astype("<u4"),
        }
        self._heavy_slots = {}
        for name, counts in self._lane_counts.items():
            offsets = np.append(0, counts.max(axis=1, initial=0).cumsum())
            slots = pack_heavy_slots(counts[light_count:], LANE_COUNT * int(offsets[light_count]))
            self.structure[get_offsets_name(name)] = offsets.astype("<u4")
            self.structure[get_heavy_steps_name(name)], self._heavy_slots[name] = slots.steps, slots
        # By table, per slot: its row, or _NO_ROW. Only the last table's is kept.
        self._slot_rows: Arrays = {}

    def build_all_arrays(self) -> Arrays:
        """Return the structure, and the arrays of all of the layout's columns."""
        arrays = dict(self.structure)
        for table_name, column_names in self._tables:
            for column_name in ("", *column_names):
                arrays |= self.build_arrays(table_name, column_name)
        return arrays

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

    def _locate_rows(self, table_name: str) -> NDArray[Any]:
        offsets = self.structure[get_offsets_name(table_name)].astype(np.int32)
        first_entries = _take_or_zero(self._members.first_entries[table_name], self._lanes)
        counts, heavy = self._lane_counts[table_name], self._heavy_slots[table_name]
        tiles = np.repeat(np.arange(self._light_count), np.diff(offsets[: self._light_count + 1]))
        ordinals = (np.arange(len(tiles), dtype=np.int32) - offsets.take(tiles))[:, None]
        light_count, heavy_count = LANE_COUNT * len(tiles), len(heavy.lanes)
        rows = np.full(light_count + heavy_count + -heavy_count % LANE_COUNT, _NO_ROW, np.intp)

        def write_rows(first_slot: int, entries: Any, ordinals: Any, row_counts: Any) -> None:
            entries += ordinals
            if len(self._members.rows.get(table_name, ())):
                entries = self._members.rows[table_name].take(entries, mode="clip")
            target = rows[first_slot:][: entries.size].reshape(entries.shape)
            np.copyto(target, entries, where=ordinals < row_counts)

        light_entries = first_entries.reshape(-1, LANE_COUNT).take(tiles, axis=0)
        write_rows(0, light_entries, ordinals, counts.take(tiles, axis=0))
        lanes = heavy.lanes + LANE_COUNT * self._light_count
        write_rows(light_count, first_entries.take(lanes), heavy.ordinals, counts.take(lanes))
        return rows

    def _list_patients(self, layout: TileLayout) -> _Members:
        patients = np.flatnonzero(self._patients.is_selected)
        first_rows, row_counts = {}, {}
        for name, _ in layout.tables:
            counts = self._patients.count_rows(name)
            first_rows[name] = (counts.cumsum(dtype=np.int32) - counts).take(patients)
            row_counts[name] = counts.take(patients)
        return _Members(patients, np.zeros(len(patients), np.uint8), first_rows, row_counts, {})

    def _list_filtered_members(self, layout: FilteredLayout) -> _Members:
        partitions, patient_count = [], len(self._patients.is_selected)
        rows: dict[str, list[NDArray[Any]]] = {name: [] for name, _ in layout.tables}
        row_counts: dict[str, list[NDArray[Any]]] = {name: [] for name in rows}
        for tables in filter_rows(self._patients, layout):
            counts = [np.bincount(owners, minlength=patient_count) for _, owners in tables.values()]
            partitions.append(patients := np.flatnonzero(sum(counts)))
            for (name, (table_rows, _)), table_counts in zip(tables.items(), counts, strict=True):
                rows[name].append(table_rows)
                row_counts[name].append(table_counts.take(patients))
        totals = {name: np.concatenate(items, dtype=np.int32) for name, items in row_counts.items()}
        return _Members(
            np.concatenate(partitions),
            np.repeat(np.arange(len(partitions), dtype=np.uint8), list(map(len, partitions))),
            {name: item.cumsum(dtype=np.int32) - item for name, item in totals.items()},
            totals,
            {name: np.concatenate(items, dtype=np.int32) for name, items in rows.items()},
        )

    def _list_index_members(self, layout: TileLayout) -> _Members:
        [(table_name, _)] = layout.tables
        partitions = self._assign_partitions(layout)
        row_counts = self._patients.count_rows(table_name)
        is_selected = np.repeat(self._patients.is_selected, row_counts)
        rows = np.flatnonzero(is_selected & (partitions < layout.count_partitions()))
        rows = rows.take(sort_rows([partitions.take(rows)]))
        patients = np.repeat(np.arange(len(row_counts), dtype=np.int32), row_counts).take(rows)
        partitions = partitions.take(rows)
        starts = np.flatnonzero(mark_changes(patients) | mark_changes(partitions)).astype(np.int32)
        entries = {table_name: starts}, {table_name: np.diff(starts, append=np.int32(len(rows)))}
        return _Members(
            patients.take(starts), partitions.take(starts), *entries, {table_name: rows}
        )

    def _assign_partitions(self, layout: TileLayout) -> NDArray[Any]:
        """Return each row's partition, or the number of partitions if the row is left out."""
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


def build_tile_set(source: TileSource, segment_index: int, layout: Layout) -> TileSet:
    """Return all arrays of layout in private memory."""
    arrays = TileBuilder(source, segment_index, layout).build_all_arrays()
    return TileSet({name: _copy_aligned(array) for name, array in arrays.items()})


def _copy_aligned(array: NDArray[Any]) -> NDArray[Any]:
    buffer = np.zeros(ARRAY_ALIGNMENT + array.nbytes + FILE_PADDING, np.uint8)
    copy = buffer[-buffer.ctypes.data % ARRAY_ALIGNMENT :][: array.nbytes].view(array.dtype)
    copy[:] = array
    return copy
