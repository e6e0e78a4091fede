"""Writes the array forms that releases up to 0.4 chose from the data, and that are still read."""

import contextlib
from unittest import mock

import numpy as np

from riverbend.storage import layout, segment
from riverbend.storage.column_arrays import build_column_arrays
from riverbend.storage.format import (
    NARROW_SUFFIXES,
    OUTLIER_SUFFIXES,
    SPARSE_SUFFIXES,
    VALIDITY_SUFFIX,
)
from riverbend.storage.mapped_segment import compute_ranks


def build_earlier_arrays(column, codes):
    """Return a sparse array if one code fills over half, or else a narrow one if that fits."""
    if column.plane_count or not len(codes):
        return build_column_arrays(column, codes)
    arrays = {VALIDITY_SUFFIX: codes < column.value_count} if column.has_validity else {}
    median = np.sort(codes)[len(codes) // 2]
    indexes = np.flatnonzero(present := codes != median)
    if len(indexes) < len(codes) / 2:
        forms = present, compute_ranks(indexes, len(codes)), np.append(codes[indexes], median)
        return arrays | dict(zip(SPARSE_SUFFIXES, forms, strict=True))
    marker = (1 << 4 * codes.itemsize) - 1
    max_base = max(column.value_count + column.has_nulls - marker, 0)
    bases = 0, max_base, min(max(int(median) - marker // 2, 0), max_base)
    for base in np.array(bases if codes.itemsize > 1 else [], codes.dtype):
        indexes = np.flatnonzero(codes - base >= marker)
        if len(indexes) <= len(codes) / 128:
            differences = np.minimum(codes - base, marker).astype(f"<u{codes.itemsize // 2}")
            forms = np.array([base]), differences, indexes.astype("<u4"), codes[indexes]
            return arrays | dict(zip(NARROW_SUFFIXES + OUTLIER_SUFFIXES, forms, strict=True))
    return arrays | {"": codes}


@contextlib.contextmanager
def write_earlier_forms():
    """Make write_snapshot write earlier arrays, and no unused text in a dictionary."""
    with (
        mock.patch.object(segment, "build_column_arrays", build_earlier_arrays),
        mock.patch.object(layout, "_MIN_DICTIONARY_SIZE", 0),
    ):
        yield
