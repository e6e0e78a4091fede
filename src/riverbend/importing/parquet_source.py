"""Reads a Parquet file in batches."""

from collections.abc import Generator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from riverbend.importing.sources import SourceBatch, match_columns
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

PARQUET_MAGIC = b"PAR1"
_BATCH_ROW_COUNT = 1 << 16
_BUFFER_BYTES = 1 << 20


class ParquetSource:
    """One Parquet file whose columns have been matched to a schema."""

    position_name = "row"
    delimiter = ""

    def __init__(self, path: Path, source_names: dict[str, str]) -> None:
        self.path = path
        file_schema = pq.read_schema(path)
        self.header: list[str] = file_schema.names
        self.column_indexes = match_columns(path, self.header, source_names)
        for field in map(file_schema.field, self.column_indexes.values()):
            if pa.types.is_nested(field.type):
                raise InvalidRequestError(
                    f"{path}: column {quote_value(field.name)} holds lists or structures, "
                    "not single values"
                )

    def read_batches(self) -> Generator[SourceBatch]:
        """Yield the file's rows, holding no more than a few pages of it in memory."""
        names = {column: self.header[index] for column, index in self.column_indexes.items()}
        file_size, row_count = self.path.stat().st_size, 0
        with pq.ParquetFile(
            self.path, buffer_size=_BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
        ) as file:
            for batch in file.iter_batches(_BATCH_ROW_COUNT, columns=sorted(set(names.values()))):
                positions = np.arange(batch.num_rows) + row_count + 1
                row_count += batch.num_rows
                yield SourceBatch(
                    {column: _simplify_array(batch[name]) for column, name in names.items()},
                    positions,
                    file_size * row_count // max(file.metadata.num_rows, row_count, 1),
                )


def _simplify_array(array: pa.Array) -> pa.Array:
    """Return array in a type that Arrow can hash and print."""
    if pa.types.is_dictionary(array.type):
        array = array.dictionary_decode()
    if array.type == pa.uuid():
        return pa.array([value and str(value) for value in array.to_pylist()], pa.string())
    if array.type in (pa.large_string(), pa.string_view(), pa.null()):
        return array.cast(pa.string())
    return array
