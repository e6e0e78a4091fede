"""Reads a snapshot back into the rows from which it was written, for a merge."""

import mmap
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa

from riverbend.model.schema import Column
from riverbend.storage.arrow_columns import Array, view_stored_values
from riverbend.storage.checksums import (
    PAGE_BYTES,
    get_checksum_path,
    read_checksums,
    verify_segment_hashes,
)
from riverbend.storage.format import Manifest, StoredArray, StoredColumn
from riverbend.storage.identifier_map import get_map_key, unpack_identifiers
from riverbend.storage.mapped_segment import MappedSegment
from riverbend.storage.snapshot import read_manifest
from riverbend.system.threads import ThreadPool

_BATCH_ROW_COUNT = 1 << 19
# Returns a column's values for a range of a segment's rows.
_ColumnDecoder = Callable[[slice], pa.Array]


class StoredRows:
    """A snapshot with an identifier map.

    Each byte is verified after it is copied, so that no damage enters a snapshot with a new hash.
    """

    def __init__(self, directory: Path, work_directory: Path) -> None:
        self._directory = directory
        snapshot_id, self.manifest = read_manifest(directory)
        self._checksum_path = get_checksum_path(work_directory, snapshot_id)
        self._checksum_path.write_bytes(verify_segment_hashes(directory, self.manifest))
        self.tables = {item.schema.table: item for item in self.manifest.tables or [self.manifest]}

    def list_readers(
        self, table_name: str, pool: ThreadPool
    ) -> Iterator[Callable[[], pa.RecordBatch]]:
        """Yield a function for each batch of a table, which decodes it on any thread."""
        table = self.tables[table_name]
        names = [column.name for column in table.schema.columns]
        for index, segment in enumerate(table.segments):
            tasks = (
                partial(self._load_column, table, index, item) for item in table.schema.columns
            )
            decoders = dict(zip(names, pool.run_tasks(tasks), strict=True))
            for start in range(0, segment.row_count, _BATCH_ROW_COUNT):
                yield partial(_decode_batch, decoders, slice(start, start + _BATCH_ROW_COUNT))

    def _load_column(self, table: Manifest, index: int, column: Column) -> _ColumnDecoder:
        if column.name == table.schema.privacy_unit:
            patient_ids = self._load_identifiers(index, column.name)
            row_counts = np.diff(self._load_arrays(table, index, "offsets").read_array("offsets"))
            patients = np.repeat(np.arange(len(row_counts), dtype=np.int32), row_counts)
            return lambda rows: patient_ids.take(patients[rows])
        if column.type == "identifier":
            values = self._load_identifiers(index, get_map_key(table.schema.table, column.name))
            return lambda rows: values[rows]
        segment = self._load_arrays(table, index, column.name)
        stored = next(item for item in table.columns if item.name == column.name)
        if stored.plane_count:
            codes = segment.read_codes(stored).astype(np.uint8)
        else:
            codes = segment.read_array(column.name)
        dictionary = pa.array(stored.dictionary, pa.string())
        return lambda rows: _decode_codes(codes[rows], column, stored, dictionary)

    def _load_identifiers(self, index: int, key: str) -> pa.Array:
        array = self.manifest.segments[index].identifier_map[key]
        content = self._copy_ranges(index, [array])
        return unpack_identifiers(content[array.byte_offset : array.byte_offset + array.length])

    def _load_arrays(self, table: Manifest, index: int, name: str) -> MappedSegment:
        """Return a segment that has the array called name in memory, in any of its forms."""
        segment = MappedSegment(self._directory, table.segments[index])
        arrays = {k: a for k, a in segment.description.arrays.items() if k.split("#")[0] == name}
        content = self._copy_ranges(index, list(arrays.values()))
        segment.buffers = {key: (content, array.byte_offset) for key, array in arrays.items()}
        return segment

    def _copy_ranges(self, index: int, arrays: list[StoredArray]) -> mmap.mmap:
        """Return a sparse copy of a segment's file, with the verified pages of arrays."""
        segment, ranges = self.manifest.segments[index], []
        for array in arrays:
            start = array.byte_offset
            end = start + (array.length * array.bit_width + 7) // 8
            ranges.append((start - start % PAGE_BYTES, min(end + -end % PAGE_BYTES, segment.size)))
        content = mmap.mmap(-1, segment.size, mmap.MAP_PRIVATE)
        with (self._directory / segment.file_name).open("rb") as file:
            for item in read_checksums(self._checksum_path, self.manifest, index, ranges):
                file.seek(item.start)
                file.readinto(pages := memoryview(content)[item.start : item.end])
                item.verify_content(pages)
        return content


def _decode_batch(decoders: dict[str, _ColumnDecoder], rows: slice) -> pa.RecordBatch:
    return pa.record_batch({name: decode(rows) for name, decode in decoders.items()})


def _decode_codes(
    codes: Array, column: Column, stored: StoredColumn, dictionary: pa.Array
) -> pa.Array:
    is_valid = np.packbits(codes < stored.value_count, bitorder="little")
    values = np.add(codes, stored.minimum, dtype=np.int64, casting="unsafe")
    buffers = [pa.py_buffer(is_valid) if column.nullable else None, pa.py_buffer(values)]
    array = pa.Array.from_buffers(pa.int64(), len(codes), buffers)
    if column.type == "text":
        return pa.DictionaryArray.from_arrays(array, dictionary, safe=False)
    return view_stored_values(column, array)
