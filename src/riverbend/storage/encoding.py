"""Encodes the rows of whole patients as codes, in an order that the input order cannot change."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.engine.scalars.arrays import to_months
from riverbend.model.schema import Column
from riverbend.query.limits import MAX_PATIENT_ROW_COUNT
from riverbend.storage.arrow_columns import Array, read_stored_values
from riverbend.storage.format import MONTH_SUFFIX, StoredColumn, get_bit_width
from riverbend.storage.identifiers import (
    find_similar_identifiers,
    hash_identifiers,
    hash_texts,
    mix_bits,
    rank_identifiers,
    rank_integers,
)
from riverbend.storage.layout import Layout, list_ranked_identifiers
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value


@dataclass(frozen=True)
class PatientBlock:
    """Whole patients, each with adjacent rows in ordinal order."""

    row_counts: Array
    # Per patient, a hash of that patient's identifier and values and of nothing else.
    hashes: Array
    # By stored column.
    codes: dict[str, Array]
    increasing_identifiers: frozenset[str]
    unique_identifiers: frozenset[str]


class BlockEncoder:
    """Encodes blocks for one layout."""

    def __init__(self, layout: Layout, checks_spellings: bool = False) -> None:
        self._checks_spellings = checks_spellings
        self._layout = layout
        self._schema = layout.schema
        self._identifiers = list_ranked_identifiers(layout.schema)
        texts = [column.name for column in self._schema.columns if column.type == "text"]
        dictionaries = {name: layout.columns[name].dictionary for name in texts}
        self._dictionaries = {name: pa.array(dictionaries[name], pa.string()) for name in texts}
        # Codes depend on other patients' values, so the text itself is hashed. NULL comes last.
        self._text_hashes = {name: hash_texts((*dictionaries[name], "")) for name in texts}

    def encode_block(self, batch: pa.RecordBatch) -> PatientBlock:
        """Encode batch, which is not empty and holds every row of its patients, in any order."""
        schema = self._schema
        patients = rank_identifiers(batch[schema.privacy_unit])
        row_counts = np.bincount(patients)
        codes = {
            column.name: self._encode_values(column, batch[column.name])
            for column in schema.columns
            if column.type != "identifier"
        }
        identifier_codes = self._rank_within_patients(batch, patients)
        names = [schema.order_column, *identifier_codes, *codes]
        codes |= identifier_codes
        sort_keys = [codes[name] for name in dict.fromkeys(names) if name]
        order = _sort_rows([patients, *sort_keys])
        codes = {name: values[order] for name, values in codes.items()}
        first_rows = row_counts.cumsum() - row_counts
        patient_ids = batch[schema.privacy_unit].take(order[first_rows])
        if row_counts.max() > MAX_PATIENT_ROW_COUNT:
            raise InvalidRequestError(
                f"{schema.privacy_unit} {quote_value(patient_ids[row_counts.argmax()].as_py())} "
                f"has {row_counts.max()} rows, and the limit is {MAX_PATIENT_ROW_COUNT}; "
                "is it a placeholder for unknown patients?"
            )
        if self._checks_spellings and (spellings := find_similar_identifiers(patient_ids)):
            raise InvalidRequestError(
                f"{schema.privacy_unit} has both {' and '.join(map(quote_value, spellings))}, "
                "which may be one patient, whose privacy loss would then double. Export one "
                "spelling, or list the column in a mapping's verbatim_columns if they are two."
            )
        value_hashes = np.add.reduceat(self._hash_rows(codes, batch.num_rows), first_rows)
        increasing, unique = self._classify_identifiers(batch, codes, patients[order])
        self._add_months(codes)
        hashes = mix_bits(value_hashes + hash_identifiers(patient_ids))
        return PatientBlock(row_counts, hashes, codes, increasing, unique)

    def _encode_values(self, column: Column, array: pa.Array) -> Array:
        stored = self._layout.columns[column.name]
        if column.type != "text":
            codes = pc.subtract(read_stored_values(column, array), stored.minimum)
        elif pa.types.is_dictionary(array.type):
            dictionary_codes = pc.index_in(array.dictionary, self._dictionaries[column.name])
            codes = dictionary_codes.take(array.indices)
        else:
            codes = pc.index_in(array, self._dictionaries[column.name])
        least, greatest = (bound.as_py() or 0 for bound in pc.min_max(codes).values())
        if (
            codes.null_count > array.null_count
            or least < 0
            or greatest >= (stored.value_count or 1)
        ):
            raise InvalidRequestError(f"column {column.name} has a value outside its domain")
        return _narrow_codes(codes.fill_null(stored.value_count).to_numpy(), stored)

    def _rank_within_patients(self, batch: pa.RecordBatch, patients: Array) -> dict[str, Array]:
        """Rank all identifier columns together, so that comparisons between them still hold."""
        if not self._identifiers:
            return {}
        identifiers = pa.concat_arrays([batch[name] for name in self._identifiers])
        is_valid = identifiers.is_valid().to_numpy(zero_copy_only=False)
        owners = np.tile(patients, len(self._identifiers))[is_valid]
        ranks = rank_integers(owners * len(owners) + rank_identifiers(identifiers.drop_null()))
        least_ranks = np.full(batch.num_rows, len(ranks))
        np.minimum.at(least_ranks, owners, ranks)
        stored = self._layout.columns[self._identifiers[0]]
        codes = np.full(len(identifiers), stored.value_count)
        codes[is_valid] = ranks - least_ranks[owners]
        columns = np.split(_narrow_codes(codes, stored), len(self._identifiers))
        return dict(zip(self._identifiers, columns, strict=True))

    def _hash_rows(self, codes: dict[str, Array], row_count: int) -> Array:
        hashes = np.zeros(row_count, np.uint64)
        for name, values in codes.items():
            hashes += self._text_hashes[name][values] if name in self._text_hashes else values
            hashes *= np.uint64(0x9E3779B97F4A7C15)
        return mix_bits(hashes)

    def _classify_identifiers(
        self, batch: pa.RecordBatch, codes: dict[str, Array], patients: Array
    ) -> tuple[frozenset[str], frozenset[str]]:
        increasing, unique = set(), set()
        for name in self._identifiers:
            if not batch[name].null_count:
                keys = patients * self._layout.columns[name].value_count + codes[name]
                if (keys[1:] > keys[:-1]).all():
                    increasing.add(name)
                if name in increasing or np.diff(np.sort(keys)).all():
                    unique.add(name)
        return frozenset(increasing), frozenset(unique)

    def _add_months(self, codes: dict[str, Array]) -> None:
        month = self._layout.columns.get(self._schema.order_column + MONTH_SUFFIX)
        if month:
            date = self._layout.columns[self._schema.order_column]
            months = to_months(np.arange(date.value_count) + date.minimum) - month.minimum
            table = _narrow_codes(np.append(months, month.value_count), month)
            codes[month.name] = table[codes[date.name]]


def _narrow_codes(codes: Array, stored: StoredColumn) -> Array:
    return codes.astype(f"<u{get_bit_width(stored.value_count) // 8}")


def _sort_rows(keys: list[Array]) -> Array:
    """Return the row numbers in order of the non-negative keys, most significant key first.

    One sort on as many leading keys as fit a word orders most rows. Only ties see the other keys.
    """
    words = np.zeros(len(keys[0]), np.uint64)
    free_bit_count, remaining_keys = 64, list(keys)
    while remaining_keys:
        bit_count = int(remaining_keys[0].max()).bit_length()
        if bit_count > free_bit_count:
            break
        free_bit_count -= bit_count
        words = words << np.uint64(bit_count) | remaining_keys.pop(0).astype(np.uint64)
    if (words[1:] > words[:-1]).all():
        return np.arange(len(words))
    order = np.argsort(words)
    is_repeated = np.diff(words[order]) == 0
    positions = np.flatnonzero(np.append(is_repeated, False) | np.append(False, is_repeated))
    rows = order[positions]
    order[positions] = rows[np.lexsort([key[rows] for key in (*remaining_keys[::-1], words)])]
    return order
