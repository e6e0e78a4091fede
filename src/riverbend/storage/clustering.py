"""Orders a segment's patients so that the rows which a filter selects share cache lines."""

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.storage.format import Projection
from riverbend.storage.layout import Layout

_CANDIDATE_COUNT = 32
_KEY_BIT_COUNT = 16


def assign_partitions(layout: Layout, projection: Projection, codes: Array) -> Array:
    """Return the partition of each code, or the number of partitions if it has none."""
    partition_count = len(projection.partitions)
    code_count = layout.columns[projection.column].value_count + 1
    table = np.full(code_count, partition_count, np.min_scalar_type(partition_count))
    for partition, (start, end) in enumerate(projection.partitions):
        table[start:end] = partition
    partitions: Array = table[codes]
    return partitions


def order_patients(
    layout: Layout, codes: dict[str, Array], row_counts: Array, hashes: Array
) -> Array:
    """Return the patients' indexes in stored order. codes holds their rows, patient by patient.

    Patients of equal size are adjacent, which makes the kernels' loops predictable. Among them,
    so are those in the same large partitions, and then those with a similar median order_column.
    Patients with equal hashes have equal rows, so the order between them changes no byte.
    """
    first_rows = row_counts.cumsum() - row_counts
    keys = [hashes]
    if layout.schema.order_column:
        keys.append(codes[layout.schema.order_column].take(first_rows + row_counts // 2))
    memberships = [
        membership
        for projection in layout.projections
        for membership in _list_memberships(layout, projection, codes, first_rows)
    ]
    # A cohort gains most from being adjacent if its partition recurs within its patients.
    memberships.sort(key=lambda item: -item[0])
    cohorts = np.zeros(len(row_counts), np.uint16)
    for _, is_member in memberships[:_KEY_BIT_COUNT]:
        cohorts = cohorts << 1 | is_member
    return np.lexsort([*keys, cohorts, row_counts])


def _list_memberships(
    layout: Layout, projection: Projection, codes: dict[str, Array], first_rows: Array
) -> list[tuple[float, Array]]:
    """Return, for the largest partitions, their rows per member and which patients are members."""
    partitions = assign_partitions(layout, projection, codes[projection.column])
    sizes = np.bincount(partitions, minlength=len(projection.partitions) + 1)[:-1]
    largest = np.argsort(-sizes, kind="stable")[: min(_CANDIDATE_COUNT, np.count_nonzero(sizes))]
    flags = np.zeros(len(sizes) + 1, np.uint32)
    flags[largest] = 1 << np.arange(len(largest))
    patient_flags = np.bitwise_or.reduceat(flags[partitions], first_rows)
    members = (patient_flags & flags[partition] != 0 for partition in largest)
    return [
        (sizes[partition] / np.count_nonzero(is_member), is_member)
        for partition, is_member in zip(largest, members, strict=True)
    ]
