"""Orders a segment's patients so that the rows which a filter selects share cache lines."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from riverbend.storage.arrow_columns import Array
from riverbend.storage.format import Projection
from riverbend.storage.sorting import sort_rows

_CANDIDATE_COUNT = 32
_KEY_BIT_COUNT = 16


class IndexedRows(NamedTuple):
    """One projection's view of a table's rows, which are given patient by patient."""

    # Per row. A row that is left out has the number of partitions.
    partitions: Array
    # Per partition, its row count.
    sizes: Array
    # For the largest partitions, their rows per member and which patients are members.
    memberships: list[tuple[float, Array]]


def index_rows(projection: Projection, codes: Array, row_counts: Array) -> IndexedRows:
    """Assign the rows to partitions by codes, which are those of the projection's column."""
    partition_count = len(projection.partitions)
    partition_type = np.min_scalar_type(partition_count)
    if codes.itemsize <= 2:
        distinct_codes, indexes = np.arange(1 << 8 * codes.itemsize), codes
    else:
        encoded = pa.array(codes).dictionary_encode()
        distinct_codes = encoded.dictionary.to_numpy().astype(np.int64)
        indexes = encoded.indices.to_numpy()
    bounds = np.searchsorted(np.ravel(projection.partitions), distinct_codes, "right")
    table = np.where(bounds % 2, bounds // 2, partition_count).astype(partition_type)
    partitions = table[indexes]
    sizes = np.bincount(partitions, minlength=partition_count + 1)[:-1]
    return IndexedRows(partitions, sizes, _list_memberships(partitions, sizes, row_counts))


def order_patients(
    row_counts: Array, indexes: Iterable[IndexedRows], order_codes: Array | None, hashes: Array
) -> Array:
    """Return the patients' indexes in stored order. order_codes is per row.

    Patients of equal size are adjacent, which makes the kernels' loops predictable. Among them,
    so are those in the same large partitions, and then those with a similar median order_column.
    Patients with equal hashes have equal rows, so the order between them changes no byte.
    """
    keys = [hashes]
    if order_codes is not None:
        keys.insert(0, order_codes.take(row_counts.cumsum() - row_counts + row_counts // 2))
    memberships = [membership for index in indexes for membership in index.memberships]
    # A cohort gains most from being adjacent if its partition recurs within its patients.
    memberships.sort(key=lambda item: -item[0])
    cohorts = np.zeros(len(row_counts), np.uint16)
    for _, is_member in memberships[:_KEY_BIT_COUNT]:
        cohorts = cohorts << 1 | is_member
    return sort_rows([row_counts, cohorts, *keys])


def _list_memberships(
    partitions: Array, sizes: Array, row_counts: Array
) -> list[tuple[float, Array]]:
    largest = np.argsort(-sizes, kind="stable")[: min(_CANDIDATE_COUNT, np.count_nonzero(sizes))]
    flags = np.zeros(len(sizes) + 1, np.uint32)
    flags[largest] = 1 << np.arange(len(largest))
    first_rows = (row_counts.cumsum() - row_counts)[row_counts > 0]
    patient_flags = np.zeros(len(row_counts), np.uint32)
    patient_flags[row_counts > 0] = np.bitwise_or.reduceat(flags[partitions], first_rows)
    members = (patient_flags & flags[partition] != 0 for partition in largest)
    return [
        (sizes[partition] / np.count_nonzero(is_member), is_member)
        for partition, is_member in zip(largest, members, strict=True)
    ]
