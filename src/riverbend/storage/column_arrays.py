"""Chooses and builds the arrays that store one column's codes: planes, sparse, narrow or plain."""

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.storage.format import NARROW_SUFFIXES, SPARSE_SUFFIXES, VALIDITY_SUFFIX, StoredColumn
from riverbend.storage.trees import compute_ranks

# An array is stored sparsely if that saves this share of it, and this much for each of the
# segment's rows. Smaller savings are not worth the time that expanding it takes.
_MIN_SPARSE_SAVED_SHARE = 1 / 3
_MIN_SPARSE_SAVED_BYTES = 0.5
_DEFAULT_SAMPLE_SIZE = 4096


def build_column_arrays(column: StoredColumn, codes: Array, row_count: int) -> dict[str, Array]:
    """Return the arrays by suffix. row_count is the segment's, also if codes is a projection's."""
    arrays = {f"#{bit}": codes & (1 << bit) != 0 for bit in range(column.plane_count)}
    if column.plane_count:
        return arrays
    if column.has_validity:
        arrays[VALIDITY_SUFFIX] = codes < column.value_count
    sparse_arrays = _build_sparse_arrays(column, codes, row_count, arrays.get(VALIDITY_SUFFIX))
    return arrays | (sparse_arrays or _build_narrow_arrays(codes) or {"": codes})


def _build_narrow_arrays(codes: Array) -> dict[str, Array]:
    """Return codes at half their width, if their range allows it."""
    if codes.itemsize == 1 or not len(codes) or np.ptp(codes) >> 4 * codes.itemsize:
        return {}
    base = codes.min(keepdims=True)
    arrays = base, (codes - base).astype(f"<u{codes.itemsize // 2}")
    return dict(zip(NARROW_SUFFIXES, arrays, strict=True))


def _build_sparse_arrays(
    column: StoredColumn, codes: Array, row_count: int, is_valid: Array | None
) -> dict[str, Array]:
    """Return codes in the sparse form, if that saves enough."""
    if not len(codes):
        return {}
    sample = codes[:: len(codes) // _DEFAULT_SAMPLE_SIZE + 1]
    distinct_codes, counts = np.unique(sample, return_counts=True)
    default = distinct_codes[counts.argmax()]
    present = codes != default if is_valid is None or default != column.value_count else is_valid
    saved_bytes = (len(codes) - np.count_nonzero(present)) * codes.itemsize
    saved_bytes -= len(codes) * (1 if present is is_valid else 3) // 16
    if saved_bytes < max(
        _MIN_SPARSE_SAVED_SHARE * codes.nbytes, _MIN_SPARSE_SAVED_BYTES * row_count
    ):
        return {}
    indexes = np.flatnonzero(present)
    arrays = present, compute_ranks(indexes, len(codes)), np.append(codes.take(indexes), default)
    return dict(zip(SPARSE_SUFFIXES, arrays, strict=True))
