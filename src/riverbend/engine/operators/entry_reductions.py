"""Reduces the entries of several partitions by patient, without merging them into row order.

A patient's entries in one partition are a span. Each span is reduced by itself, and the results are
combined in an array with an element for each of the block's patients.
"""

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.reductions import (
    RUNNING_FUNCTIONS,
    SCAN_OPERATORS,
    Reduction,
    reduce_rows,
)
from riverbend.engine.operators.rows import ROW, Rows, Subset, filter_rows
from riverbend.engine.operators.scans import Scan
from riverbend.engine.scalars.arithmetic import add_constant
from riverbend.engine.scalars.operands import Predicate
from riverbend.engine.vectors import SCAN_SUM, add_vectors


def can_reduce_entries(scan: Scan, reduction: Reduction) -> bool:
    """Return whether the results of reduction in the partitions of scan determine the patient's."""
    if not reduction.tokens <= scan.projected_tokens:
        return False
    if reduction.function == "count_distinct" and reduction.argument:
        return scan.determines_partition(reduction.argument)
    return reduction.function in RUNNING_FUNCTIONS


class EntryReducer:
    """Computes the reductions that can_reduce_entries accepts, over the entries of one block."""

    def __init__(self, block: Block, entries: Rows, scan: Scan) -> None:
        self._block = block
        self._entries = entries
        self._scan = scan
        self._subsets: dict[tuple[Predicate, ...], tuple[Rows, Vector, Vector]] = {}

    def _filter_entries(self, conjuncts: tuple[Predicate, ...]) -> tuple[Rows, Vector, Vector]:
        """Return the matching entries, the patient of each span, and a bitmap of the patients."""
        if conjuncts not in self._subsets:
            rows, block = filter_rows(self._entries, conjuncts), self._block
            numbers = block.find_patients(Subset(rows, rows.starts).get_vector(ROW))
            indexes = add_vectors(numbers, -block.first_patient)
            groups = kernels.set_bits(indexes, 0, block.patient_count)
            self._subsets[conjuncts] = rows, indexes, groups
        return self._subsets[conjuncts]

    def find_patients(self) -> Vector:
        """Return the block's patients who have an entry."""
        return self._filter_entries(())[2]

    def compute_result(self, reduction: Reduction, patients: Vector) -> Vector:
        """Return the result for each patient in the bitmap `patients`."""
        rows, indexes, groups = self._filter_entries(reduction.conjuncts)
        has_row, encoding = kernels.compress_vector(groups, patients), reduction.encoding
        if reduction.function == "exists":
            return has_row
        operator, width = SCAN_OPERATORS.get(reduction.function, SCAN_SUM), encoding.bit_width
        base = encoding.base if operator == SCAN_SUM else 0
        values: Vector | int = 1
        if reduction.function != "count_distinct" or not self._scan.is_key(reduction.argument):
            values = add_constant(reduce_rows(reduction, rows), base, width)
        result = kernels.reduce_by_index(operator, width, values, indexes, patients.length)
        result = add_constant(kernels.compress_vector(result, patients), -base, width)
        return kernels.blend_values(width, has_row, result, reduction.empty_code)
