"""Reads a Parquet file in chunks that can be decoded in parallel."""

import binascii
import functools
from collections.abc import Generator, Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from riverbend.importing.sources import SourceBatch, SourceChunk, match_columns
from riverbend.importing.times import SECONDS_PER_DAY
from riverbend.storage.arrow_columns import get_text_buffers, join_chunks, trim_texts
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

PARQUET_MAGIC = b"PAR1"
CHUNK_ROW_COUNT = 1 << 18
# A row group of more chunks than this is streamed, to bound the memory.
_MAX_CHUNKS_PER_READ = 6
_BUFFER_BYTES = 1 << 20


class ParquetSource:
    """One Parquet file whose columns have been matched to a schema."""

    position_name = "row"
    first_position = 1
    delimiter = ""

    def __init__(
        self,
        path: Path,
        source_names: dict[str, list[str]],
        optional_names: set[str],
        text_names: set[str],
        has_time_zone: bool,
    ) -> None:
        self._has_time_zone = has_time_zone
        self.path = path
        self.notes: list[str] = []
        with pq.ParquetFile(path) as file:
            file_schema = file.schema_arrow
            self._int96_names = {item.path for item in file.schema if item.physical_type == "INT96"}
        self.header: list[str] = file_schema.names
        self.column_indexes = match_columns(path, self.header, source_names, optional_names)
        for field in map(file_schema.field, self.column_indexes.values()):
            if pa.types.is_nested(field.type):
                raise InvalidRequestError(
                    f"{path}: column {quote_value(field.name)} holds lists or structures, "
                    "not single values"
                )
            if pa.types.is_duration(getattr(field.type, "value_type", field.type)):
                raise InvalidRequestError(
                    f"{path}: column {quote_value(field.name)} holds durations, and the schema has "
                    "no unit for them; export it as a number, such as of days or seconds"
                )
        self._names = {column: self.header[index] for column, index in self.column_indexes.items()}
        self._read_names = sorted(set(self._names.values()))
        self._dictionary_names = [self._names[name] for name in text_names & self._names.keys()]

    def read_chunks(self) -> Generator[SourceChunk]:
        """Yield the file's rows."""
        metadata, file_size = pq.read_metadata(self.path), self.path.stat().st_size
        for row_groups, row_count in _merge_row_groups(metadata):
            byte_count = file_size * row_groups.stop // metadata.num_row_groups
            if row_count <= _MAX_CHUNKS_PER_READ * CHUNK_ROW_COUNT:
                read_batch = functools.partial(self._read_row_groups, metadata, row_groups)
                yield SourceChunk(read_batch, byte_count)
                continue
            with self._open_file(metadata) as file:
                for batch in file.iter_batches(CHUNK_ROW_COUNT, row_groups, self._read_names):
                    table = pa.Table.from_batches([batch])
                    yield SourceChunk(functools.partial(self._create_batch, table), byte_count)

    def _open_file(self, metadata: pq.FileMetaData) -> pq.ParquetFile:
        return pq.ParquetFile(
            self.path,
            metadata=metadata,
            read_dictionary=self._dictionary_names,
            buffer_size=_BUFFER_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
            # In nanoseconds, a year after 2262 would wrap around.
            coerce_int96_timestamp_unit="ms",
        )

    def _read_row_groups(self, metadata: pq.FileMetaData, row_groups: range) -> SourceBatch:
        with self._open_file(metadata) as file:
            table = file.read_row_groups(row_groups, self._read_names, use_threads=False)
        return self._create_batch(table)

    def _create_batch(self, table: pa.Table) -> SourceBatch:
        columns = {}
        for column, name in self._names.items():
            columns[column] = _simplify_array(join_chunks(table[name]))
            is_int96 = name in self._int96_names and not columns[column].type.tz
            # INT96 states no zone, but Spark and Hive convert to UTC when they write it.
            if is_int96 and (self._has_time_zone or _has_times_of_day(columns[column])):
                columns[column] = columns[column].cast(pa.timestamp("ms", "UTC"))
        return SourceBatch(columns, np.arange(table.num_rows), table.num_rows)


def _has_times_of_day(timestamps: pa.Array) -> bool:
    milliseconds = timestamps.view(pa.int64()).fill_null(0).to_numpy()
    return bool((milliseconds % (1000 * SECONDS_PER_DAY)).any())


def _merge_row_groups(metadata: pq.FileMetaData) -> Iterator[tuple[range, int]]:
    """Yield ranges of row groups with their row count, which is CHUNK_ROW_COUNT or more."""
    start = row_count = 0
    for index in range(metadata.num_row_groups):
        row_count += metadata.row_group(index).num_rows
        if row_count >= CHUNK_ROW_COUNT or index + 1 == metadata.num_row_groups:
            yield range(start, index + 1), row_count
            start, row_count = index + 1, 0


def _simplify_array(array: pa.Array) -> pa.Array:
    """Return array in a type that Arrow can hash and print."""
    if pa.types.is_dictionary(array.type):
        return pa.DictionaryArray.from_arrays(array.indices, _simplify_array(array.dictionary))
    if array.type == pa.uuid():
        return _format_uuids(array.storage)
    if array.type in (pa.large_string(), pa.string_view(), pa.null()):
        return array.cast(pa.string())
    if pa.types.is_fixed_size_binary(array.type) or array.type in (
        pa.large_binary(),
        pa.binary_view(),
    ):
        return array.cast(pa.binary())
    if pa.types.is_decimal(array.type) and array.type.bit_width < 128:
        return array.cast(pa.decimal128(array.type.precision, array.type.scale))
    return array


def _format_uuids(uuids: pa.Array) -> pa.Array:
    _, content = get_text_buffers(uuids.fill_null(bytes(16)).cast(pa.binary()))
    digits = np.frombuffer(binascii.hexlify(content.data), np.uint8).reshape(-1, 32)
    texts = trim_texts(np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1))
    return pc.if_else(uuids.is_valid(), texts, None)
