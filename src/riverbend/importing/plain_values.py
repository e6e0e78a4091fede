"""Converts a column without reading its values as text, if all are valid and have one reading."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.model.schema import MAX_PRECISION, Column
from riverbend.storage.arrow_columns import get_text_buffers, view_stored_values

# The error of a product of two doubles, with a margin.
_DOUBLE_TOLERANCE = 2.0**-50


def convert_plain_values(column: Column, source: pa.Array) -> pa.Array | None:
    """Return source in the type of column, or None if a value needs the general conversion.

    Text in source must have "." as its decimal separator. Identifiers become int64.
    """
    if column.type == "text":
        return None
    try:
        if source.type in (pa.binary(), pa.string()):
            values = _parse_texts(column, source.view(pa.string()))
        else:
            values = _cast_values(column, source)
    except pa.ArrowInvalid:
        return None
    if values is None or (values.null_count and not column.nullable):
        return None
    if column.type == "identifier":
        return values
    least, greatest = _find_range(values)
    if least is not None and (least < column.minimum or greatest > column.maximum):
        return None
    return view_stored_values(column, values)


def _find_range(values: pa.Array) -> tuple[Any, Any]:
    bounds = pc.min_max(values).as_py()
    return bounds["min"], bounds["max"]


def _cast_values(column: Column, source: pa.Array) -> pa.Array | None:
    """Return the stored values of a typed array."""
    if column.type == "date":
        return source.view(pa.int32()).cast(pa.int64()) if source.type == pa.date32() else None
    if column.type == "boolean":
        return source.cast(pa.int64()) if source.type == pa.bool_() else None
    if pa.types.is_integer(source.type):
        integers = source.cast(pa.int64())
        return pc.multiply_checked(integers, 10**column.scale) if column.scale else integers
    if pa.types.is_decimal(source.type):
        return source.cast(pa.decimal64(MAX_PRECISION, column.scale)).view(pa.int64())
    if source.type == pa.float64():
        scaled = pc.multiply(pc.if_else(pc.is_nan(source), None, source), 10.0**column.scale)
        rounded = pc.round(scaled)
        tolerances = pc.multiply(pc.abs(scaled), _DOUBLE_TOLERANCE)
        is_inexact = pc.greater(pc.abs(pc.subtract(scaled, rounded)), tolerances)
        if not pc.any(pc.or_(is_inexact, pc.greater(tolerances, 0.01))).as_py():
            return rounded.cast(pa.int64())
    return None


def _parse_texts(column: Column, texts: pa.Array) -> pa.Array | None:
    """Return the stored values of ISO dates, or of numbers that have only digits and a point."""
    offsets, content = get_text_buffers(texts)
    lengths = np.diff(offsets)
    # Arrow also reads hexadecimal numbers and exponents. It refuses the "/" in this range.
    if content.min(initial=ord("-")) < ord("-") or content.max(initial=0) > ord("9"):
        return None
    if not lengths.all():
        texts = pc.if_else(lengths > 0, texts, None)
    if column.type == "date":
        return _cast_values(column, texts.cast(pa.date32()))
    if column.type in ("identifier", "boolean"):
        # 007 is not 7, and neither is -07 the same as -7.
        starts = offsets[:-1][lengths > 1]
        first_digits = content.take(starts + (content.take(starts) == ord("-")))
        return None if (first_digits == ord("0")).any() else texts.cast(pa.int64())
    if not (content == ord(".")).any():
        return _cast_values(column, texts.cast(pa.int64()))
    may_have_thousands = (content.take(offsets[1:][lengths > 4] - 4) == ord(".")).any()
    # A longer text may be a float that has lost digits, such as 9007199254740992.0.
    if may_have_thousands or lengths.max() >= MAX_PRECISION:
        return None
    return _cast_values(column, texts.cast(pa.decimal128(2 * MAX_PRECISION, column.scale)))
