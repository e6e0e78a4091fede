"""Checks that a snapshot is consistent with itself. Its hashes show only that it is unchanged."""

import itertools
import re
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.model.schema import Column, validate_schema
from riverbend.storage.format import (
    ARRAY_ALIGNMENT,
    LEAVES_SUFFIX,
    MONTH_SUFFIX,
    NARROW_SUFFIXES,
    OUTLIER_SUFFIXES,
    PATIENT_NUMBERS_NAME,
    PATIENTS_NAME,
    SPARSE_SUFFIXES,
    TREE_SUFFIXES,
    VALIDITY_SUFFIX,
    Manifest,
    Projection,
    Segment,
    SnapshotError,
    StoredColumn,
    get_bit_width,
    get_plane_count,
)
from riverbend.storage.mapped_segment import MappedSegment, compute_ranks
from riverbend.storage.months import to_months
from riverbend.system.errors import InvalidRequestError

_FILE_NAME_PATTERN = re.compile(r"[a-z0-9][a-z0-9._-]{0,99}")
_MAX_COUNT = 2**31 - 1
# A tree has one rank for this many words.
_RANK_WORD_COUNT = 16


def validate_manifest(manifest: Manifest) -> None:
    """Raise SnapshotError unless the encodings fit the schema and the arrays fit the encodings."""
    schema = manifest.schema
    try:
        validate_schema(schema)
    except InvalidRequestError as error:
        raise SnapshotError(f"the snapshot's schema is invalid: {error}") from None
    has_tables = tuple(table.schema for table in manifest.tables) == schema.tables
    _require(has_tables, "the stored tables are not the schema's")
    _validate_table(manifest, False)
    for table in manifest.tables:
        is_aligned = _list_shared_facts(table) == _list_shared_facts(manifest) and not table.tables
        _require(is_aligned, f"table {table.schema.table} does not have the dataset's segments")
        _validate_table(table, True)


def _list_shared_facts(manifest: Manifest) -> list[object]:
    return [
        (item.file_name, item.size, item.sha256, item.patient_count, item.arrays.get("seeds"))
        for item in manifest.segments
    ]


def _validate_table(manifest: Manifest, is_one_of_several: bool) -> None:
    schema = manifest.schema
    # With several tables, the dataset's own count is that of all tables together.
    is_bounded = manifest.max_patient_row_count <= schema.get_patient_row_limit()
    _require(
        is_bounded or bool(schema.tables),
        f"a patient has more rows in {schema.table} than patient_row_limit or one_row_per_patient "
        "allows",
    )
    columns = {column.name: column for column in manifest.columns}
    declared = {c.name: c for c in schema.columns if c.name != schema.privacy_unit}
    stored_names = columns.keys() - {schema.order_column + MONTH_SUFFIX}
    _require(stored_names == declared.keys(), "the stored columns are not the schema's")
    for name, stored in columns.items():
        _require(_is_valid_encoding(stored, declared.get(name)), f"{name} has an invalid encoding")
    for projection in manifest.projections:
        is_known = columns.keys() >= {projection.column, *projection.columns}
        _require(is_known, "a projection names an unknown column")
        bounds = [0, *itertools.chain(*projection.partitions)]
        bounds.append(columns[projection.column].value_count)
        _require(bounds == sorted(bounds), "a projection has invalid partitions")
    file_names = {segment.file_name for segment in manifest.segments}
    _require(len(file_names) == len(manifest.segments), "two segments share a file")
    for segment in manifest.segments:
        _require(bool(_FILE_NAME_PATTERN.fullmatch(segment.file_name)), "a file name is invalid")
        has_valid_counts = 0 < segment.patient_count <= segment.row_count or is_one_of_several
        has_valid_counts &= 0 <= segment.row_count <= _MAX_COUNT
        _require(has_valid_counts, f"{segment.file_name} has invalid row and patient counts")
        shapes = {name: (array.length, array.bit_width) for name, array in segment.arrays.items()}
        expected_shapes = dict(_list_array_shapes(manifest, segment))
        if is_one_of_several:
            expected_shapes[PATIENTS_NAME] = segment.patient_count, 1
            expected_shapes[PATIENT_NUMBERS_NAME] = _get_length(segment, PATIENT_NUMBERS_NAME), 32
        _require(
            shapes == expected_shapes
            and not any(array.byte_offset % ARRAY_ALIGNMENT for array in segment.arrays.values()),
            f"{segment.file_name} does not have the arrays that its columns need",
        )


def validate_arrays(manifest: Manifest, segment: MappedSegment) -> None:
    """Raise SnapshotError unless each offset and code of segment is in range.

    Nothing reads the trees and projections of earlier releases, so they may hold anything.
    """
    row_count, file_name = segment.description.row_count, segment.description.file_name
    _validate_padding(segment)
    offsets = segment.read_array("offsets").astype(np.int64)
    has_rows = np.diff(offsets) > 0
    if PATIENTS_NAME in segment.description.arrays:
        has_valid_patients = np.array_equal(segment.read_array(PATIENTS_NAME), has_rows)
        numbers = segment.read_array(PATIENT_NUMBERS_NAME)
        has_valid_patients &= np.array_equal(numbers, np.flatnonzero(has_rows))
    else:
        has_valid_patients = bool(has_rows.all() and (np.diff(offsets, 2) >= 0).all())
    first_rows = offsets[:-1][has_rows]
    _require(
        _spans_range(offsets, row_count)
        and np.diff(offsets).max() <= manifest.max_patient_row_count
        and has_valid_patients
        and np.array_equal(np.flatnonzero(segment.read_array("starts")), first_rows)
        and np.array_equal(segment.read_array("ranks"), compute_ranks(first_rows, row_count)),
        f"{file_name} has inconsistent patient boundaries",
    )
    patients = np.repeat(np.arange(len(has_rows)), np.diff(offsets))
    for column in manifest.columns:
        codes = segment.read_codes(column)
        if column.has_validity:
            is_valid = segment.read_array(column.name + VALIDITY_SUFFIX)
            is_equal = np.array_equal(is_valid, codes < column.value_count)
            _require(is_equal, f"{file_name} has a wrong validity bitmap for {column.name}")
        is_in_range = codes.max(initial=-1) < column.value_count + column.has_nulls
        _require(is_in_range, f"{file_name} has a code of {column.name} that is out of range")
        is_ordered = _has_stated_order(column, codes, patients, manifest.schema.order_column)
        _require(is_ordered, f"{column.name} in {file_name} lacks its stated order or uniqueness")
    _validate_months(manifest, segment)


def validate_row_totals(segment: MappedSegment, tables: list[MappedSegment]) -> None:
    """Raise SnapshotError unless a dataset's segment counts the rows of its tables' segments."""
    offsets = sum(table.read_array("offsets").astype(np.int64) for table in tables)
    is_equal = np.array_equal(segment.read_array("offsets"), offsets)
    _require(is_equal, f"{segment.description.file_name} does not count the rows of its tables")


def _validate_padding(segment: MappedSegment) -> None:
    """Raise SnapshotError unless only zero bits lie between each array and the next alignment."""
    for name, array in segment.description.arrays.items():
        byte_count, bit_count = divmod(array.length * array.bit_width, 8)
        start = array.byte_offset + byte_count
        end = -(-(start + bool(bit_count)) // ARRAY_ALIGNMENT) * ARRAY_ALIGNMENT
        padding = int.from_bytes(segment.mapping[start:end], "little") >> bit_count
        _require(not padding, f"{name} in {segment.description.file_name} has bits past its end")


def _has_stated_order(
    column: StoredColumn, codes: NDArray[np.int64], patients: NDArray[Any], order_column: str
) -> bool:
    """Tell whether each patient's codes are as sorted and as distinct as the manifest states."""
    if column.is_increasing or column.name == order_column:
        steps = np.diff(codes)[np.diff(patients) == 0]
        if (steps < column.is_increasing).any():
            return False
    if not (column.is_unique or column.is_increasing):
        return True
    keys = np.sort(patients * column.value_count + codes)
    return bool((codes < column.value_count).all() and np.diff(keys).all())


def _validate_months(manifest: Manifest, segment: MappedSegment) -> None:
    columns, name = {item.name: item for item in manifest.columns}, manifest.schema.order_column
    if (date := columns.get(name)) and (month := columns.get(name + MONTH_SUFFIX)):
        days = segment.read_codes(date)
        months = to_months(days + date.minimum) - month.minimum
        expected = np.where(days < date.value_count, months, month.value_count)
        is_equal = np.array_equal(segment.read_codes(month), expected)
        _require(is_equal, f"{month.name} in {segment.description.file_name} does not match {name}")


def _require(condition: bool | np.bool_, problem: str) -> None:
    if not condition:
        raise SnapshotError(f"the snapshot is inconsistent: {problem}")


def _spans_range(offsets: NDArray[Any], end: int) -> bool:
    return bool(offsets[0] == 0 and offsets[-1] == end and (offsets[1:] >= offsets[:-1]).all())


def _is_valid_encoding(stored: StoredColumn, column: Column | None) -> bool:
    """column is None for the derived month."""
    if stored.plane_count not in (0, get_plane_count(stored.value_count, stored.has_nulls)):
        return False
    if column is None or column.type == "identifier":
        return 0 < stored.value_count <= _MAX_COUNT and abs(stored.minimum) <= _MAX_COUNT
    if stored.has_nulls and not column.nullable:
        return False
    if column.type == "text":
        is_sorted = all(left < right for left, right in itertools.pairwise(stored.dictionary))
        is_declared = not column.values or set(stored.dictionary) <= set(column.values)
        is_dense = (stored.minimum, stored.value_count) == (0, len(stored.dictionary))
        return is_sorted and is_declared and is_dense
    # Sensitivities are inferred from the public range, so no code may decode to a value beyond it.
    maximum = stored.minimum + stored.value_count - 1
    return column.minimum <= stored.minimum <= maximum <= column.maximum


def _list_code_arrays(column: StoredColumn) -> list[tuple[str, int]]:
    """Return the name and bit width of each array that holds column's codes."""
    planes = [(f"{column.name}#{bit}", 1) for bit in range(column.plane_count)]
    validity = [(column.name + VALIDITY_SUFFIX, 1)] if column.has_validity else []
    return (planes or [(column.name, get_bit_width(column.value_count))]) + validity


def _list_patient_bitmaps(projection: Projection, segment: Segment) -> list[tuple[str, int]]:
    """Return the name and the partition of each bitmap of patients that segment has."""
    names = (f"{projection.column}/patients#{index}" for index in range(len(projection.partitions)))
    return [(name, index) for index, name in enumerate(names) if name in segment.arrays]


def _list_tree_columns(manifest: Manifest, segment: Segment) -> list[StoredColumn]:
    """Return the columns that can have a wavelet tree, and have one in segment."""
    return [
        column
        for column in manifest.columns
        if column.name + TREE_SUFFIXES[0] in segment.arrays
        and not (column.plane_count or column.name.endswith(MONTH_SUFFIX))
        and get_bit_width(column.value_count) <= 16
    ]


def _get_length(segment: Segment, name: str) -> int:
    return segment.arrays[name].length if name in segment.arrays else 0


def _list_tree_shapes(
    manifest: Manifest, segment: Segment
) -> Iterator[tuple[str, tuple[int, int]]]:
    for column in _list_tree_columns(manifest, segment):
        words, ranks, nodes, leaves = (column.name + suffix for suffix in TREE_SUFFIXES)
        word_count, leaf_count = _get_length(segment, words), max(_get_length(segment, leaves), 1)
        yield words, (word_count, 64)
        yield ranks, (word_count // _RANK_WORD_COUNT + 1, 32)
        yield nodes, (3 * leaf_count, 32)
        yield leaves, (leaf_count, 32)
        if any(item.name == column.name + MONTH_SUFFIX for item in manifest.columns):
            yield column.name + MONTH_SUFFIX + LEAVES_SUFFIX, (leaf_count, 32)


def _list_array_shapes(
    manifest: Manifest, segment: Segment
) -> Iterator[tuple[str, tuple[int, int]]]:
    """Yield the name, length and bit width of each array that segment must have."""
    yield "offsets", (segment.patient_count + 1, 32)
    yield "seeds", (segment.patient_count, 16)
    yield "ranks", (-(-segment.row_count // 64), 32)
    yield from _list_tree_shapes(manifest, segment)
    identifiers = {column.name for column in manifest.schema.columns if column.type == "identifier"}
    omitted = identifiers - {name.partition("#")[0] for name in segment.arrays}
    stored = tuple(
        column for column in manifest.columns if column.name not in omitted or column.has_nulls
    )
    tables = [("", segment.row_count, stored)]
    for projection in manifest.projections:
        prefix = f"{projection.column}/"
        entry_count = _get_length(segment, prefix + "rows")
        yield prefix + "offsets", (len(projection.partitions) + 1, 32)
        yield prefix + "rows", (entry_count, 32)
        for name, _ in _list_patient_bitmaps(projection, segment):
            yield name, (segment.patient_count, 1)
        columns = tuple(column for column in manifest.columns if column.name in projection.columns)
        tables.append((prefix, entry_count, columns))
    for prefix, length, columns in tables:
        yield prefix + "starts", (length, 1)
        for name, bit_width in itertools.chain(*map(_list_code_arrays, columns)):
            present, ranks, values = (prefix + name + suffix for suffix in SPARSE_SUFFIXES)
            base, differences = (prefix + name + suffix for suffix in NARROW_SUFFIXES)
            if bit_width > 1 and present in segment.arrays:
                yield present, (length, 1)
                yield ranks, (-(-length // 64), 32)
                yield values, (max(_get_length(segment, values), 1), bit_width)
            elif bit_width > 8 and base in segment.arrays:
                yield base, (1, bit_width)
                yield differences, (length, bit_width // 2)
                indexes, codes = (prefix + name + suffix for suffix in OUTLIER_SUFFIXES)
                if indexes in segment.arrays:
                    yield indexes, (_get_length(segment, indexes), 32)
                    yield codes, (_get_length(segment, indexes), bit_width)
            else:
                yield prefix + name, (length, bit_width)
