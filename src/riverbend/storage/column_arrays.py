"""Chooses and builds the arrays that store one column's codes: planes, sparse, narrow or plain."""

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.storage.format import (
    NARROW_SUFFIXES,
    OUTLIER_SUFFIXES,
    SPARSE_SUFFIXES,
    VALIDITY_SUFFIX,
    StoredColumn,
)
from riverbend.storage.thresholds import ThresholdKey
from riverbend.storage.trees import compute_ranks

# An array is stored sparsely if that saves this share of it, and this much for each of the
# segment's rows. Smaller savings are not worth the time that expanding it takes.
_MIN_SPARSE_SAVED_SHARE = 1 / 3
_MIN_SPARSE_SAVED_BYTES = 0.5
_SAMPLE_SIZE = 4096
# A rarer code of the sample cannot save _MIN_SPARSE_SAVED_SHARE as the default.
_MIN_DEFAULT_SAMPLE_SHARE = 1 / 4
# An array is narrow if at most this share of its codes are outliers.
_MAX_OUTLIER_SHARE = 1 / 128


def build_column_arrays(
    column: StoredColumn, codes: Array, row_count: int, key: ThresholdKey
) -> dict[str, Array]:
    """Return the arrays by suffix. row_count is the segment's, also if codes is a projection's."""
    arrays = {f"#{bit}": codes & (1 << bit) != 0 for bit in range(column.plane_count)}
    if column.plane_count:
        return arrays
    if column.has_validity:
        arrays[VALIDITY_SUFFIX] = codes < column.value_count
    sample = _sample_codes(codes, key)
    return arrays | (
        _build_sparse_arrays(column, codes, sample, key, row_count, arrays.get(VALIDITY_SUFFIX))
        or _build_narrow_arrays(column, codes, sample, key)
        or {"": codes}
    )


def _sample_codes(codes: Array, key: ThresholdKey) -> Array:
    """Return a sorted random sample.

    One more row shifts every later one, and so changes the sample. It therefore only rules out
    forms that miss their threshold by about ten standard errors. Exact counts decide the others.
    """
    if len(codes) > _SAMPLE_SIZE:
        generator = np.random.default_rng(key.derive_seed("sample"))
        codes = codes.take(generator.integers(len(codes), size=_SAMPLE_SIZE))
    return np.sort(codes)


def _build_narrow_arrays(
    column: StoredColumn, codes: Array, sample: Array, key: ThresholdKey
) -> dict[str, Array]:
    """Return codes at half their width, if few enough are outside a range of that width."""
    if codes.itemsize == 1 or not len(codes):
        return {}
    # The highest difference marks the outliers.
    range_size, factor = (1 << 4 * codes.itemsize) - 1, key.derive_factor("narrow", len(codes))
    code_count = min(column.value_count + column.has_nulls, np.iinfo(codes.dtype).max)
    max_base = max(code_count - range_size, 0)
    # The least code would be one patient's value, so a base is a multiple of half of the range.
    # A range that has nearly all codes has the median, so only three multiples can fit.
    step = range_size // 2
    last_base = int(sample[len(sample) // 2]) // step * step
    middle_bases = (min(max(last_base - count * step, 0), max_base) for count in (2, 1, 0))
    # NULL has the highest code.
    bases = max_base * column.has_nulls, 0, max_base, *middle_bases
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
    column: StoredColumn,
    codes: Array,
    sample: Array,
    key: ThresholdKey,
    row_count: int,
    is_valid: Array | None,
) -> dict[str, Array]:
    """Return codes in the sparse form, if that saves enough."""
    distinct_codes, counts = np.unique(sample, return_counts=True)
    min_saved_bytes = max(
        _MIN_SPARSE_SAVED_SHARE * codes.nbytes, _MIN_SPARSE_SAVED_BYTES * row_count
    )
    candidates = []
    for code in distinct_codes[counts >= _MIN_DEFAULT_SAMPLE_SHARE * len(sample)]:
        present = codes != code if is_valid is None or code != column.value_count else is_valid
        saved_bytes = (len(codes) - np.count_nonzero(present)) * codes.itemsize
        saved_bytes -= len(codes) * (1 if present is is_valid else 3) // 16
        # Each code has its own factor, so that a tie between two defaults is secret too.
        weighted_bytes = saved_bytes / key.derive_factor(f"sparse/{code}", len(codes))
        if weighted_bytes >= min_saved_bytes:
            candidates.append((weighted_bytes, code, present))
    if not candidates:
        return {}
    _, default, present = max(candidates, key=lambda candidate: candidate[0])
    indexes = np.flatnonzero(present)
    arrays = present, compute_ranks(indexes, len(codes)), np.append(codes.take(indexes), default)
    return dict(zip(SPARSE_SUFFIXES, arrays, strict=True))
