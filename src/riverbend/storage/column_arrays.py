"""Builds the arrays that store one column's codes: planes, sparse or plain.

The form never depends on the codes. Otherwise one patient could move them past a threshold, and so
change the time of every scan by more than padding covers.
"""

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.storage.format import SPARSE_SUFFIXES, VALIDITY_SUFFIX, StoredColumn
from riverbend.storage.mapped_segment import compute_ranks


def build_column_arrays(column: StoredColumn, codes: Array) -> dict[str, Array]:
    """Return the arrays by suffix. A column that has_validity is sparse, with NULL as default."""
    if column.plane_count:
        return {f"#{bit}": codes & (1 << bit) != 0 for bit in range(column.plane_count)}
    if not column.has_validity:
        return {"": codes}
    is_valid = codes < column.value_count
    indexes = np.flatnonzero(is_valid)
    values = np.append(codes.take(indexes), codes.dtype.type(column.value_count))
    arrays = is_valid, compute_ranks(indexes, len(codes)), values
    return {VALIDITY_SUFFIX: is_valid} | dict(zip(SPARSE_SUFFIXES, arrays, strict=True))
