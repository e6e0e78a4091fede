"""Conversion between Arrow arrays and stored values (see riverbend.model.schema)."""

from typing import Any

import numpy as np
import pyarrow as pa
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
    if column.type == "boolean":
        return pa.array(stored_values != 0, mask=is_null)
    if column.type == "date":
        return pa.array(stored_values.astype(np.int32), mask=is_null).view(pa.date32())
    integers = pa.array(stored_values.astype(np.int64, copy=False), mask=is_null)
    if column.type == "decimal":
        decimals = integers.view(pa.decimal64(column.precision, column.scale))
        return decimals.cast(get_arrow_type(column))
    return integers


def read_stored_values(column: Column, array: pa.Array) -> pa.Array:
    """Return the stored values of an integer, decimal, date or Boolean array, as int64."""
    if column.type == "decimal":
        return array.cast(pa.decimal64(column.precision, column.scale)).view(pa.int64())
    if column.type == "date":
        array = array.view(pa.int32())
    return array.cast(pa.int64())
