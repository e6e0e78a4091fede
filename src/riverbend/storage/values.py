"""Encodes a table's values batch by batch, before the final order of its texts is known."""

import threading
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.model.schema import Column, Schema
from riverbend.query.limits import MAX_DICTIONARY_SIZE
from riverbend.storage.arrow_columns import Array, get_arrow_type, read_stored_values
from riverbend.storage.format import get_bit_width
from riverbend.system.errors import InvalidRequestError


@dataclass(frozen=True)
class EncodedRows:
    """Rows of one table, by column."""

    # Each is int64 or text.
    identifiers: dict[str, pa.Array]
    # As StoredColumn defines them, except that a text has its number in the ValueEncoder.
    codes: dict[str, Array]


class ValueEncoder:
    """Encodes the batches of one table, on any thread."""

    def __init__(self, schema: Schema) -> None:
        self.schema = schema
        self._lock = threading.Lock()
        # By text column, a number for each value in the order of arrival. NULL is 0.
        self.value_numbers: dict[str, dict[Any, int]] = {
            column.name: {value: index + 1 for index, value in enumerate(column.values)}
            for column in schema.columns
            if column.type == "text"
        }

    def encode_batch(self, batch: pa.RecordBatch) -> EncodedRows:
        """Raise InvalidRequestError if a value of batch is outside its column's domain."""
        rows = EncodedRows({}, {})
        for column in self.schema.columns:
            array = batch[column.name]
            if array.null_count and not column.nullable:
                raise InvalidRequestError(f"column {column.name} has a NULL, but is not nullable")
            if array.type == pa.null():
                array = array.cast(get_arrow_type(column))
            if column.type == "identifier":
                is_integer = pa.types.is_signed_integer(array.type) or array.null_count == len(
                    array
                )
                rows.identifiers[column.name] = array.cast(
                    pa.int64() if is_integer else pa.string()
                )
            else:
                encode = self._encode_texts if column.type == "text" else self._encode_numbers
                rows.codes[column.name] = encode(column, array)
        return rows

    def add_values(self, column: Column, values: Iterable[Any]) -> list[int]:
        """Return the number of each of values."""
        with self._lock:
            known = self.value_numbers[column.name]
            numbers = [known.setdefault(value, len(known) + 1) for value in values]
        if column.values and len(known) > len(column.values):
            raise InvalidRequestError(f"column {column.name} has a value outside its domain")
        if len(known) > MAX_DICTIONARY_SIZE:
            raise InvalidRequestError(
                f"column {column.name} has more than {MAX_DICTIONARY_SIZE} distinct values; "
                "declare it as an identifier, or leave it out of the schema"
            )
        return numbers

    def _encode_texts(self, column: Column, array: pa.Array) -> Array:
        encoded = array.dictionary_encode()
        texts = encoded.dictionary.cast(pa.string())
        indexes = encoded.indices.cast(pa.int64()).fill_null(len(texts)).to_numpy()
        is_used = np.zeros(len(texts) + 1, bool)
        is_used[indexes] = True
        used_indexes = np.flatnonzero(is_used[:-1])
        numbers = self.add_values(column, texts.take(used_indexes).to_numpy(zero_copy_only=False))
        table = np.zeros(len(is_used), np.min_scalar_type(max(numbers, default=0)))
        table[used_indexes] = numbers
        return table.take(np.asarray(indexes))

    def _encode_numbers(self, column: Column, array: pa.Array) -> Array:
        values = read_stored_values(column, array)
        least, greatest = pc.min_max(values).as_py().values()
        if least is not None and (least < column.minimum or greatest > column.maximum):
            raise InvalidRequestError(f"column {column.name} has a value outside its domain")
        stored_values = values.fill_null(column.maximum + 1).to_numpy()
        codes = stored_values - column.minimum if column.minimum else stored_values
        return narrow_codes(codes, column.maximum + 1 - column.minimum)


def narrow_codes(codes: Array, value_count: int) -> Array:
    """Return codes at the stored width of a column with value_count values."""
    return codes.astype(f"<u{get_bit_width(value_count) // 8}")


def concatenate_identifiers(arrays: list[pa.Array]) -> pa.Array:
    """Return arrays as one, which is text if any of them is."""
    has_text = any(array.type == pa.string() for array in arrays)
    return pa.concat_arrays([array.cast(pa.string()) for array in arrays] if has_text else arrays)
