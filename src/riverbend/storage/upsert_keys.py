"""Decides which stored rows an increment replaces."""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.model.schema import Column, Schema
from riverbend.storage.arrow_columns import Array, read_stored_values
from riverbend.storage.format import Manifest
from riverbend.storage.identifiers import (
    fingerprint_identifiers,
    fold_identifiers,
    hash_texts,
    mix_bits,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

# With this many slots per key, about one other row in as many needs an exact comparison.
_SLOTS_PER_KEY = 16


def choose_key(current: Manifest, increment: Manifest, stated_names: Sequence[str]) -> list[str]:
    """Return the key columns of one table, or raise InvalidRequestError if it has no default."""
    schema = current.schema
    names = [schema.get_column(name).name for name in stated_names]
    if not names and not schema.one_row_per_patient:
        own_names = schema.list_patient_identifiers()
        names = [name for name in own_names if not schema.get_column(name).nullable][:1]
        columns = (*current.columns, *increment.columns)
        if not names or not all(item.is_unique for item in columns if item.name in names):
            cause = f"repeats a {names[0]}" if names else "has no identifier of its rows"
            raise InvalidRequestError(
                f"table {schema.table} {cause}, so it is unclear which rows the increment "
                f"replaces; name the columns with --key {schema.table}=COLUMN,COLUMN"
            )
    return [*dict.fromkeys([schema.privacy_unit, *names])]


class KeySet:
    """The keys of one table of an increment. NULL equals NULL.

    A key with a value of a belongs_to_patient column omits the patient, so that its rows can move.
    """

    def __init__(
        self,
        schema: Schema,
        names: list[str],
        batches: Iterable[pa.RecordBatch],
        checked_identifiers: Sequence[str],
    ) -> None:
        """batches has at least one row. A key in checked_identifiers may have only one spelling."""
        self._privacy_unit = schema.privacy_unit
        self._own_names = set(names) & set(schema.list_patient_identifiers())
        # The writer compares only the spellings within one patient.
        self._checked_names = self._own_names & set(checked_identifiers)
        self._columns = list(map(schema.get_column, names))
        parts = [(self._hash_keys(keys), keys) for keys in map(self._select_keys, batches)]
        hashes = np.concatenate([hashes for hashes, _ in parts])
        order = hashes.argsort()
        self._hashes = hashes.take(order)
        self._texts = pa.concat_arrays([self._format_keys(keys) for _, keys in parts]).take(order)
        folded_texts = [self._format_keys(self._fold_keys(keys)) for _, keys in parts]
        self._folded_texts = pa.concat_arrays(folded_texts).take(order)
        self._has_slot = np.zeros(1 << (len(hashes) * _SLOTS_PER_KEY).bit_length(), bool)
        self._has_slot[self._find_slots(hashes)] = True

    def remove_rows(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        """Return batch without the rows that have one of the keys."""
        hashes = self._hash_keys(keys := self._select_keys(batch))
        rows = np.flatnonzero(self._has_slot.take(self._find_slots(hashes)))
        starts, ends = (self._hashes.searchsorted(hashes[rows], side) for side in ("left", "right"))
        rows, starts, ends = (values[starts < ends] for values in (rows, starts, ends))
        if not len(rows):
            return batch
        # Equal hashes do not prove equal keys. Nearly every row is settled by its first candidate.
        is_kept = np.ones(len(batch), bool)
        while len(rows):
            texts = self._format_keys(keys.take(rows))
            is_kept[rows] = np.asarray(pc.not_equal(texts, self._texts.take(starts)))
            self._check_spellings(keys.take(rows[is_kept[rows]]), starts[is_kept[rows]])
            is_open = is_kept[rows] & (starts + 1 < ends)
            rows, starts, ends = rows[is_open], starts[is_open] + 1, ends[is_open]
        return batch.filter(is_kept)

    def _check_spellings(self, keys: pa.RecordBatch, indexes: Array) -> None:
        """Refuse stored keys that differ from the increment's at indexes only in their spelling."""
        folded_texts = self._format_keys(self._fold_keys(keys))
        for row in np.flatnonzero(pc.equal(folded_texts, self._folded_texts.take(indexes))):
            stored, given = (
                quote_value(text.as_py().strip("\0").replace("\0", ","))
                for text in (self._format_keys(keys)[row], self._texts[indexes[row]])
            )
            raise InvalidRequestError(
                f"the dataset has the key {stored} and the increment {given}, which may be one "
                f"identifier. Export one spelling, or list {', '.join(sorted(self._checked_names))}"
                " in a mapping's verbatim_columns if they are two."
            )

    def _select_keys(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        keys, unit = {item.name: batch[item.name] for item in self._columns}, self._privacy_unit
        for name in self._own_names:
            if batch[name].null_count:
                keys[unit] = pc.if_else(batch[name].is_valid(), None, keys[unit])
            else:
                keys[unit] = pa.nulls(len(batch), pa.int64())
        return pa.record_batch(keys)

    def _fold_keys(self, keys: pa.RecordBatch) -> pa.RecordBatch:
        for name in self._checked_names:
            if not pa.types.is_integer(keys[name].type):
                texts = fold_identifiers(keys[name].fill_null(""))
                # The identifier 0 has only leading zeros.
                texts = pc.if_else(pc.equal(texts, ""), "0", texts)
                texts = pc.if_else(keys[name].is_valid(), texts, None)
                keys = keys.set_column(keys.schema.get_field_index(name), name, texts)
        return keys

    def _find_slots(self, hashes: Array) -> Array:
        return hashes.view(np.int64) & (len(self._has_slot) - 1)

    def _hash_keys(self, batch: pa.RecordBatch) -> Array:
        batch = self._fold_keys(batch)
        hashes = _hash_values(self._columns[0], batch)
        for column in self._columns[1:]:
            hashes = mix_bits(hashes) + _hash_values(column, batch)
        return hashes

    def _format_keys(self, batch: pa.RecordBatch) -> pa.Array:
        """No value is empty or has a control character, so equal texts mean equal keys."""
        texts = [batch[column.name].cast(pa.string()) for column in self._columns]
        keys = pc.binary_join_element_wise(*texts, "\0", null_handling="replace")
        return keys.cast(pa.large_string())


def _hash_values(column: Column, batch: pa.RecordBatch) -> Array:
    values = batch[column.name]
    if column.type == "identifier":
        return fingerprint_identifiers(values.fill_null(pa.scalar(0).cast(values.type)))
    if column.type == "text":
        return hash_texts(values.cast(pa.string()).fill_null(""))
    return mix_bits(read_stored_values(column, values).fill_null(0).to_numpy().view(np.uint64))
