"""Chooses and builds the arrays that store one column's codes: planes, sparse, narrow or plain."""

import random

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.storage.format import (
    NARROW_SUFFIXES,
    OUTLIER_SUFFIXES,
    SPARSE_SUFFIXES,
    VALIDITY_SUFFIX,
    StoredColumn,
)
from riverbend.storage.trees import compute_ranks

# An array is stored sparsely if that saves this share of it, and this much for each of the
# segment's rows. Smaller savings are not worth the time that expanding it takes.
_MIN_SPARSE_SAVED_SHARE = 1 / 3
_MIN_SPARSE_SAVED_BYTES = 0.5
_SAMPLE_SIZE = 4096
# An array is narrow if at most this share of its codes are outliers.
_MAX_OUTLIER_SHARE = 1 / 128
# Up to this many rows, the stored form changes a scan's time by less than padding covers.
_MAX_COVERED_ROW_COUNT = 1 << 19


def draw_threshold_factor(row_count: int) -> float:
    """Return a secret factor from 1 to 1.25 for a threshold that decides how rows are stored.

    One patient then changes the stored form, and so the time of every scan, only with a small
    probability, whatever the other rows are.
    """
    return random.SystemRandom().uniform(1, 1.25) if row_count > _MAX_COVERED_ROW_COUNT else 1.0


def build_column_arrays(column: StoredColumn, codes: Array, row_count: int) -> dict[str, Array]:
    """Return the arrays by suffix. row_count is the segment's, also if codes is a projection's."""
    arrays = {f"#{bit}": codes & (1 << bit) != 0 for bit in range(column.plane_count)}
    if column.plane_count:
        return arrays
    if column.has_validity:
        arrays[VALIDITY_SUFFIX] = codes < column.value_count
    sparse_arrays = _build_sparse_arrays(column, codes, row_count, arrays.get(VALIDITY_SUFFIX))
    return arrays | (sparse_arrays or _build_narrow_arrays(column, codes) or {"": codes})


def _sample_codes(codes: Array) -> Array:
    return codes[:: len(codes) // _SAMPLE_SIZE + 1]


def _build_narrow_arrays(column: StoredColumn, codes: Array) -> dict[str, Array]:
    """Return codes at half their width, if few enough are outside a range of that width."""
    if codes.itemsize == 1 or not len(codes):
        return {}
    # The highest difference marks the outliers.
    range_size, factor = (1 << 4 * codes.itemsize) - 1, draw_threshold_factor(len(codes))
    code_count = min(column.value_count + column.has_nulls, np.iinfo(codes.dtype).max)
    max_base = max(code_count - range_size, 0)
    # The least code would be one patient's value, so a base is a multiple of half of the range.
    sample, step = np.sort(_sample_codes(codes)), range_size // 2
    middle_code = int(sample[int(len(sample) * factor / 2)])
    middle_base = min(max((middle_code - step // 2) // step * step, 0), max_base)
    # NULL has the highest code.
    bases = max_base * column.has_nulls, 0, max_base, middle_base
    for base in np.array([*dict.fromkeys(bases)], codes.dtype):
        if np.mean(sample - base >= range_size) > 4 * _MAX_OUTLIER_SHARE:
            continue
        differences = codes - base
        indexes = np.flatnonzero(differences >= range_size)
        if len(indexes) <= factor * _MAX_OUTLIER_SHARE * len(codes):
            differences[indexes] = range_size
            arrays = np.array([base]), differences.astype(f"<u{codes.itemsize // 2}")
            outliers = indexes.astype("<u4"), codes.take(indexes)
            return dict(zip(NARROW_SUFFIXES + OUTLIER_SUFFIXES, arrays + outliers, strict=True))
    return {}


def _build_sparse_arrays(
    column: StoredColumn, codes: Array, row_count: int, is_valid: Array | None
) -> dict[str, Array]:
    """Return codes in the sparse form, if that saves enough."""
    if not len(codes):
        return {}
    distinct_codes, counts = np.unique(_sample_codes(codes), return_counts=True)
    default = distinct_codes[counts.argmax()]
    present = codes != default if is_valid is None or default != column.value_count else is_valid
    saved_bytes = (len(codes) - np.count_nonzero(present)) * codes.itemsize
    saved_bytes -= len(codes) * (1 if present is is_valid else 3) // 16
    if saved_bytes < draw_threshold_factor(len(codes)) * max(
        _MIN_SPARSE_SAVED_SHARE * codes.nbytes, _MIN_SPARSE_SAVED_BYTES * row_count
    ):
        return {}
    indexes = np.flatnonzero(present)
    arrays = present, compute_ranks(indexes, len(codes)), np.append(codes.take(indexes), default)
    return dict(zip(SPARSE_SUFFIXES, arrays, strict=True))
