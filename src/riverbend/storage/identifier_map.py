"""The identifiers that a segment's patient numbers and ranks stand for.

Only merges read them. They are none of the segment's arrays, so no plan can name them.
Each column is a Parquet file: the privacy unit's by patient, and any other by row.
"""

import contextlib

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from riverbend.storage.arrow_columns import Array
from riverbend.storage.values import concatenate_identifiers


def get_map_key(table_name: str, column_name: str) -> str:
    """Return the key in Segment.identifier_map of a column other than the privacy unit."""
    return f"{table_name}/{column_name}"


def pack_identifiers(parts: list[pa.Array], order: Array) -> Array:
    """Return the bytes of the concatenated parts in order. Their Arrow types change no byte."""
    identifiers = concatenate_identifiers(list(map(_restore_integers, parts))).take(order)
    encoding = "DELTA_BYTE_ARRAY"
    if identifiers.type == pa.int64():
        differences = np.diff(pc.fill_null_forward(identifiers).fill_null(0), prepend=0)
        # Zigzag encoding leaves the high bytes of a small negative difference at 0.
        differences = (differences << 1) ^ (differences >> 63)
        identifiers = pa.array(differences, mask=np.asarray(identifiers.is_null()))
        encoding = "BYTE_STREAM_SPLIT"
    stream = pa.BufferOutputStream()
    pq.write_table(
        pa.table({"value": identifiers}),
        stream,
        column_encoding=encoding,
        compression="zstd",
        use_dictionary=False,
        write_statistics=False,
        store_schema=False,
    )
    return np.frombuffer(stream.getvalue(), np.uint8)


def unpack_identifiers(content: bytes) -> pa.Array:
    """Invert pack_identifiers."""
    with pq.ParquetFile(pa.BufferReader(content)) as file:
        values = file.read(use_threads=False)["value"].combine_chunks()
    if values.type != pa.int64():
        return values
    codes = values.fill_null(0).to_numpy()
    differences = (codes.view(np.uint64) >> 1).view(np.int64) ^ -(codes & 1)
    return pa.array(differences.cumsum(), mask=np.asarray(values.is_null()))


def _restore_integers(identifiers: pa.Array) -> pa.Array:
    """Return identifiers as int64 if that changes no spelling."""
    with contextlib.suppress(pa.ArrowInvalid):
        # A failing cast builds a message for every value.
        identifiers[:16].cast(pa.int64())
        integers = identifiers.cast(pa.int64())
        if integers.cast(identifiers.type).equals(identifiers):
            return integers
    return identifiers
