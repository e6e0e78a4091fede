"""Conversion between Arrow arrays and stored values (see riverbend.model.schema)."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from riverbend.model.schema import Column

Array = NDArray[Any]


def get_arrow_type(column: Column) -> pa.DataType:
    """Return the Arrow type of column. An identifier may also be an int64."""
    if column.type == "decimal":
        return pa.decimal128(column.precision, column.scale)
    types = {"integer": pa.int64(), "date": pa.date32(), "boolean": pa.bool_()}
    return types.get(column.type, pa.string())


def build_arrow_array(column: Column, stored_values: Array, is_null: Array | None) -> pa.Array:
    """Return stored_values as an array of the type of column, which is not text."""
    integers = pa.array(stored_values.astype(np.int64, copy=False), mask=is_null)
    values = view_stored_values(column, integers)
    return values.cast(get_arrow_type(column)) if column.type == "decimal" else values


def view_stored_values(column: Column, integers: pa.Array) -> pa.Array:
    """Invert read_stored_values. A decimal has 64 bits."""
    if column.type == "boolean":
        return integers.cast(pa.bool_())
    if column.type == "date":
        return integers.cast(pa.int32()).view(pa.date32())
    if column.type == "decimal":
        return integers.view(pa.decimal64(column.precision, column.scale))
    return integers


def get_text_buffers(texts: pa.Array) -> tuple[Array, Array]:
    """Return the offsets, which start at 0, and the bytes of a string or binary array."""
    if not len(texts):
        return np.zeros(1, np.int32), np.zeros(0, np.uint8)
    _, offset_buffer, content = texts.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32, len(texts) + 1, 4 * texts.offset)
    return offsets - offsets[0], np.frombuffer(content or b"", np.uint8)[offsets[0] : offsets[-1]]


def read_stored_values(column: Column, array: pa.Array) -> pa.Array:
    """Return the stored values of an integer, decimal, date or Boolean array, as int64."""
    if column.type == "decimal":
        return array.cast(pa.decimal64(column.precision, column.scale)).view(pa.int64())
    if column.type == "date":
        array = array.view(pa.int32())
    return array.cast(pa.int64())


def join_chunks(column: pa.ChunkedArray) -> pa.Array:
    """Return column as one array, without a copy if it is one."""
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def pad_texts(texts: pa.Array) -> Array:
    """Return a row of bytes for each text, with zeros up to whole words. NULL has only zeros."""
    offsets, content = get_text_buffers(texts.fill_null(""))
    lengths = np.diff(offsets)
    width = -(-int(lengths.max(initial=1)) // 8) * 8
    rows = np.zeros((len(texts), width), np.uint8)
    rows[np.arange(width, dtype=np.int32) < lengths[:, None]] = content
    return rows


def trim_texts(rows: Array) -> pa.Array:
    """Invert pad_texts."""
    buffers = [None, pa.py_buffer(np.ascontiguousarray(rows))]
    padded = pa.Array.from_buffers(pa.binary(rows.shape[1]), len(rows), buffers)
    texts = pc.ascii_rtrim(padded.cast(pa.binary()).view(pa.string()), "\0")
    return pc.if_else(rows[:, 0] != 0, texts, None)
