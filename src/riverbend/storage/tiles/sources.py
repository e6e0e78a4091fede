"""Selects the stored patients that one segment's tiles hold, and reads their codes."""

import functools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.storage.format import Manifest, StoredColumn, get_bit_width
from riverbend.storage.mapped_segment import MappedSegment
from riverbend.storage.thresholds import derive_threshold_secret
from riverbend.storage.tiles.heavy_region import list_pools
from riverbend.storage.tiles.tile_set import LIGHT_ROW_LIMIT


class StoredTable(NamedTuple):
    """A table's columns by name, and its arrays in each segment."""

    columns: dict[str, StoredColumn]
    segments: list[MappedSegment]


class _Suffix(NamedTuple):
    """The patients of a segment from first_patient on."""

    segment_index: int
    first_patient: int
    # By table, per patient and one more: the patient's first row.
    offsets: dict[str, NDArray[Any]]
    # Per patient: her height if she is pooled, or else 0.
    pooled_heights: NDArray[Any]


class TileSource:
    """The stored arrays of a snapshot. tables are by name."""

    def __init__(
        self, manifest: Manifest, row_digest: bytes, tables: dict[str, StoredTable]
    ) -> None:
        self.manifest, self.row_digest, self.tables = manifest, row_digest, tables
        self.secret = derive_threshold_secret(manifest)

    def _read_suffix(self, segment_index: int, first_patient: int) -> _Suffix:
        segments = {name: table.segments[segment_index] for name, table in self.tables.items()}
        offsets = {
            name: segment.read_array("offsets", first_patient).astype(np.int32)
            for name, segment in segments.items()
        }
        heights = np.max([np.diff(item) for item in offsets.values()], axis=0)
        heights[heights <= LIGHT_ROW_LIMIT] = 0
        heights[: self._find_first_candidate(segment_index) - first_patient] = 0
        return _Suffix(segment_index, first_patient, offsets, heights)

    def _find_first_candidate(self, segment_index: int) -> int:
        """Row counts ascend, so no earlier patient exceeds LIGHT_ROW_LIMIT."""
        segment = self.manifest.segments[segment_index]
        return max(segment.patient_count - segment.row_count // LIGHT_ROW_LIMIT, 0)

    @functools.cached_property
    def _pooled_suffixes(self) -> list[_Suffix]:
        suffixes = []
        for index in range(len(self.manifest.segments)):
            suffix = self._read_suffix(index, self._find_first_candidate(index))
            count = int(np.append(suffix.pooled_heights, 1).astype(bool).argmax())
            offsets = {name: item[count:] for name, item in suffix.offsets.items()}
            heights = suffix.pooled_heights[count:]
            suffixes.append(_Suffix(index, suffix.first_patient + count, offsets, heights))
        return suffixes

    def select_patients(self, segment_index: int) -> "SourcePatients":
        """Return a segment's patients that are not pooled, and the pool that it hosts, if any."""
        suffixes = self._pooled_suffixes
        height_sum = sum(int(item.pooled_heights.sum()) for item in suffixes)
        pools = list_pools(height_sum, len(suffixes), b"pools" + self.secret)
        pool = next(item for item in pools if segment_index in item)
        is_host = segment_index == pool.start
        guests = [suffixes[index] for index in pool if is_host and index != segment_index]
        selected = [self._read_suffix(segment_index, 0), *guests]
        return SourcePatients(self.tables, selected, is_host)


class SourcePatients:
    """Patients and rows of several segments, numbered consecutively."""

    def __init__(
        self, tables: dict[str, StoredTable], suffixes: list[_Suffix], is_host: bool
    ) -> None:
        self._tables, self._suffixes, self.is_host = tables, suffixes, is_host
        pooled_heights = np.concatenate([item.pooled_heights for item in suffixes])
        is_own = np.arange(len(pooled_heights)) < len(suffixes[0].pooled_heights)
        # The others are in the tiles of another segment.
        self.is_selected = np.where(pooled_heights, is_host, is_own)

    def read_seeds(self) -> NDArray[Any]:
        """Return each patient's seed."""
        segments = next(iter(self._tables.values())).segments
        return np.concatenate(
            [segments[x.segment_index].read_array("seeds", x.first_patient) for x in self._suffixes]
        )

    def count_rows(self, table_name: str) -> NDArray[Any]:
        """Return each patient's row count."""
        return np.concatenate([np.diff(item.offsets[table_name]) for item in self._suffixes])

    def get_column(self, table_name: str, column_name: str) -> StoredColumn:
        """Return the encoding of a column."""
        return self._tables[table_name].columns[column_name]

    def read_codes(self, table_name: str, column_name: str) -> NDArray[Any]:
        """Return each row's code, and then one 0."""
        column, segments = (
            self.get_column(table_name, column_name),
            self._tables[table_name].segments,
        )
        arrays = [
            _read_codes(segments[item.segment_index], column, int(item.offsets[table_name][0]))
            for item in self._suffixes
        ]
        return np.concatenate([*arrays, np.zeros(1, arrays[0].dtype)])


def _read_codes(segment: MappedSegment, column: StoredColumn, first_row: int) -> NDArray[Any]:
    if not column.plane_count:
        dtype = f"<u{get_bit_width(column.value_count) // 8}"
        return segment.read_array(column.name, first_row).astype(dtype, copy=False)
    codes = segment.read_array(f"{column.name}#0", first_row)
    for bit in range(1, column.plane_count):
        codes |= segment.read_array(f"{column.name}#{bit}", first_row) * np.uint8(1 << bit)
    return codes
