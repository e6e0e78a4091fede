"""Encodes the rows of whole patients as codes, in an order that the input order cannot change."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa

from riverbend.model.schema import MAX_PATIENT_ROW_COUNT, Schema
from riverbend.model.tie_order import list_sort_columns
from riverbend.storage.arrow_columns import Array
from riverbend.storage.format import MONTH_SUFFIX
from riverbend.storage.identifiers import (
    compute_sort_keys,
    find_similar_identifiers,
    find_spelling_conflict,
    hash_identifiers,
    hash_texts,
    mix_bits,
    rank_identifiers,
)
from riverbend.storage.layout import Layout, list_ranked_identifiers
from riverbend.storage.months import to_months
from riverbend.storage.sorting import mark_changes, sort_rows
from riverbend.storage.values import (
    EncodedRows,
    concatenate_identifiers,
    narrow_codes,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@dataclass(frozen=True)
class TableBlock:
    """One table's rows of a block's patients, each with adjacent rows in ordinal order."""

    # Per patient of the block.
    row_counts: Array
    # By stored column.
    codes: dict[str, Array]
    increasing_identifiers: frozenset[str]
    unique_identifiers: frozenset[str]


@dataclass(frozen=True)
class PatientBlock:
    """Whole patients."""

    # Per patient, a hash of that patient's identifier and values and of nothing else.
    hashes: Array
    tables: list[TableBlock]
    # The identifiers of up to two patients with a conflict in compute_sort_keys.
    conflicting_patients: tuple[str, ...]


class BlockEncoder:
    """Encodes blocks for one layout, on any thread."""

    def __init__(
        self,
        layout: Layout,
        distinct_values: Sequence[Mapping[str, Iterable[Any]]],
        checked_identifiers: frozenset[str] = frozenset(),
    ) -> None:
        """distinct_values is by table and column, in the order of a ValueEncoder's numbers."""
        self._unit = layout.schema.privacy_unit
        self._checked_identifiers = checked_identifiers
        self._tables = list(map(_TableEncoder, layout.list_tables(), distinct_values))

    def encode_block(self, tables: Sequence[EncodedRows]) -> PatientBlock:
        """Encode tables, which hold every row of at least one patient, in any order."""
        arrays = [rows.identifiers[self._unit] for rows in tables]
        identifiers = concatenate_identifiers(arrays)
        ranks = rank_identifiers(identifiers)
        sample_rows = np.empty(ranks.max() + 1, np.int64)
        sample_rows[ranks] = np.arange(len(ranks))
        patient_ids = identifiers.take(sample_rows)
        is_checked = self._unit in self._checked_identifiers
        if is_checked and (spellings := find_similar_identifiers(patient_ids)):
            raise InvalidRequestError(
                f"{self._unit} has both {' and '.join(map(quote_value, spellings))}, which may be "
                "one patient, whose privacy loss would then double. They differ only in case, "
                "number format or Unicode variants of characters. Export one spelling, or list "
                "the column in a mapping's verbatim_columns if they are two."
            )
        patients = _split_like(ranks, arrays)
        columns = [
            (rows.identifiers[name], owners)
            for encoder, rows, owners in zip(self._tables, tables, patients, strict=True)
            for name in encoder.identifier_names
        ]
        names = [name for encoder in self._tables for name in encoder.identifier_names]
        self._check_spellings(columns, names)
        column_ranks, conflicting_indexes = _rank_within_patients(columns, names)
        identifier_ranks = iter(column_ranks)
        hashes, blocks = hash_identifiers(patient_ids), []
        for encoder, rows, owners in zip(self._tables, tables, patients, strict=True):
            table_ranks = {name: next(identifier_ranks) for name in encoder.identifier_names}
            blocks.append(encoder.encode_rows(patient_ids, owners, table_ranks, rows.codes))
            hashes = mix_bits(hashes + encoder.hash_patients(blocks[-1]))
        conflicting_patients = tuple(map(str, patient_ids.take(conflicting_indexes[:2])))
        return PatientBlock(hashes, blocks, conflicting_patients)

    def _check_spellings(self, columns: list[tuple[pa.Array, Array]], names: list[str]) -> None:
        """Refuse 11 and 0011 in the columns of one patient, any two of which SQL may compare."""
        arrays = [array for array, _ in columns]
        if self._checked_identifiers.isdisjoint(names) or all(a.type == pa.int64() for a in arrays):
            return
        identifiers = concatenate_identifiers(arrays)
        is_valid = np.asarray(identifiers.is_valid())
        identifiers = identifiers.drop_null()
        patients = np.concatenate([owners for _, owners in columns])[is_valid]
        column_indexes = np.repeat(np.arange(len(arrays)), list(map(len, arrays)))[is_valid]
        is_checked = np.isin(names, list(self._checked_identifiers))[column_indexes]
        if rows := find_spelling_conflict(identifiers, patients, is_checked):
            first, second = (
                f"{names[column_indexes[row]]} {quote_value(str(identifiers[row]))}" for row in rows
            )
            raise InvalidRequestError(
                f"one patient has both {first} and {second}, which may be one identifier that no "
                "join would match. They differ only in case, number format or Unicode variants of "
                "characters. Export one spelling, or list the columns in a mapping's "
                "verbatim_columns if they are two."
            )


class _TableEncoder:
    def __init__(self, layout: Layout, distinct_values: Mapping[str, Iterable[Any]]) -> None:
        self._layout = layout
        self._schema = schema = layout.schema
        self.identifier_names = list_ranked_identifiers(schema)
        self._codes_by_number, self._text_hashes = {}, {}
        for name in (column.name for column in schema.columns if column.type == "text"):
            dictionary = layout.columns[name].dictionary
            codes_by_text = {text: code for code, text in enumerate(dictionary)}
            codes = np.array([len(dictionary), *map(codes_by_text.get, distinct_values[name])])
            self._codes_by_number[name] = narrow_codes(codes, len(dictionary))
            # Codes depend on other patients' values, so the text itself is hashed.
            self._text_hashes[name] = hash_texts(pa.array([*dictionary, ""]))
        self._month_codes = None
        if month := layout.columns.get(schema.order_column + MONTH_SUFFIX):
            date = layout.columns[schema.order_column]
            months = to_months(np.arange(date.value_count) + date.minimum) - month.minimum
            self._month_codes = narrow_codes(
                np.append(months, month.value_count), month.value_count
            )

    def encode_rows(
        self,
        patient_ids: pa.Array,
        patients: Array,
        ranks: dict[str, Array],
        values: dict[str, Array],
    ) -> TableBlock:
        """patients holds each row's index in patient_ids, and ranks has -1 for NULL."""
        row_counts = np.bincount(patients, minlength=len(patient_ids))
        _check_row_counts(self._schema, patient_ids, row_counts)
        codes, order_column = {}, self._schema.order_column
        for name, column_ranks in ranks.items():
            value_count = self._layout.columns[name].value_count
            codes[name] = narrow_codes(
                np.minimum(column_ranks.view(np.uint64), value_count), value_count
            )
        for name, numbers in values.items():
            table = self._codes_by_number.get(name)
            codes[name] = numbers if table is None else table.take(numbers)
        sort_keys = [codes[name] for name in list_sort_columns(self._schema)]
        order = sort_rows([patients, *sort_keys])
        codes = {name: column_codes.take(order) for name, column_codes in codes.items()}
        if self._month_codes is not None:
            codes[order_column + MONTH_SUFFIX] = self._month_codes.take(codes[order_column])
        return TableBlock(
            row_counts, codes, *self._classify_identifiers(codes, patients.take(order))
        )

    def hash_patients(self, block: TableBlock) -> Array:
        """Return a hash of each patient's rows."""
        offsets = np.append(0, block.row_counts.cumsum())
        hashes = np.ones(offsets[-1], np.uint64)
        for name, codes in block.codes.items():
            if name in self.identifier_names:
                # The code of NULL depends on the largest patient.
                hashes += (codes + 1) * (codes < self._layout.columns[name].value_count)
            else:
                hashes += (
                    self._text_hashes[name].take(codes) if name in self._text_hashes else codes
                )
            hashes *= _HASH_MULTIPLIER
        return np.diff(np.append(np.uint64(0), mix_bits(hashes).cumsum()).take(offsets))

    def _classify_identifiers(
        self, codes: dict[str, Array], patients: Array
    ) -> tuple[frozenset[str], frozenset[str]]:
        increasing, unique = set(), set()
        for name in self.identifier_names:
            value_count = self._layout.columns[name].value_count
            if codes[name].max(initial=0) < value_count:
                keys = patients * value_count + codes[name]
                if (keys[1:] > keys[:-1]).all():
                    increasing.add(name)
                if name in increasing or mark_changes(np.sort(keys)).all():
                    unique.add(name)
        return frozenset(increasing), frozenset(unique)


def _check_row_counts(schema: Schema, patient_ids: pa.Array, row_counts: Array) -> None:
    limit, row_count = schema.get_patient_row_limit(), row_counts.max()
    if row_count <= limit:
        return
    if schema.one_row_per_patient:
        remedy = "remove the duplicates, or one_row_per_patient from the schema"
    else:
        remedy = (
            "is it a placeholder for unknown patients? Otherwise set the table's "
            f"patient_row_limit in the schema, to at most {MAX_PATIENT_ROW_COUNT}"
        )
    raise InvalidRequestError(
        f"{schema.privacy_unit} {quote_value(str(patient_ids[row_counts.argmax()]))} has "
        f"{row_count} rows in {schema.table}, and the limit is {limit}; {remedy}"
    )


def _split_like(values: Array, arrays: Sequence[pa.Array]) -> list[Array]:
    return np.split(values, np.cumsum([len(array) for array in arrays])[:-1])


def _rank_within_patients(
    columns: list[tuple[pa.Array, Array]], names: list[str]
) -> tuple[list[Array], Array]:
    """Rank all identifier columns together, so that comparisons between them still hold.

    Each column comes with its rows' patients. The rank of NULL is -1. Also return the patients
    for whom those comparisons do not hold.
    """
    if not columns:
        return [], np.empty(0, np.int64)
    arrays = [array for array, _ in columns]
    identifiers = concatenate_identifiers(arrays)
    rows = np.flatnonzero(identifiers.is_valid().to_numpy(zero_copy_only=False))
    owners = np.concatenate([patients for _, patients in columns]).take(rows)
    column_indexes = np.repeat(
        np.array(list(map(names.index, names)), np.int32), list(map(len, arrays))
    )
    keys, conflicting_indexes = compute_sort_keys(
        identifiers.drop_null(), owners, column_indexes.take(rows)
    )
    order = sort_rows([owners, (keys - keys.min(initial=2**63 - 1)).view(np.uint64)])
    owners = owners.take(order)
    is_first = mark_changes(owners)
    counts = (is_first | mark_changes(keys.take(order))).cumsum()
    ranks = np.full(len(identifiers), -1)
    ranks[rows.take(order)] = counts - np.maximum.accumulate(counts * is_first)
    return _split_like(ranks, arrays), conflicting_indexes
