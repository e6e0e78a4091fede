"""A block is a range of one segment's patients whose intermediate results fit the CPU's caches."""

import bisect
from functools import cached_property

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.rows import Rows
from riverbend.engine.operators.storage import ROW_NAME, SegmentVectors
from riverbend.engine.scalars.operands import Operand
from riverbend.engine.vectors import add_vectors, create_ones, create_sequence


class BlockTooLargeError(Exception):
    """A join has too many pairs of rows to process at once."""


class Block(Rows):
    """All stored rows of the patients from first_patient up to end_patient."""

    def __init__(self, segment: SegmentVectors, first_patient: int, end_patient: int) -> None:
        super().__init__()
        offsets = segment.integers["offsets"]
        self.segment = segment
        self.first_patient = first_patient
        self.patient_count = end_patient - first_patient
        self.first_row = offsets[first_patient]
        self.length = offsets[end_patient] - self.first_row

    @cached_property
    def starts(self) -> Vector:
        return self.read_array("starts")

    @cached_property
    def groups(self) -> Vector:
        return create_ones(self.patient_count)

    def count_runs(self) -> int:
        return self.patient_count

    def read_array(self, name: str) -> Vector:
        """Return the block's part of an array that has an element per row of the segment."""
        return kernels.slice_vector(self.segment.vectors[name], self.first_row, self.length, 0)

    def read_seeds(self, patients: Vector) -> Vector:
        """Return the seeds of the patients in a bitmap."""
        seeds = self.segment.vectors["seeds"]
        own_seeds = kernels.slice_vector(seeds, self.first_patient, self.patient_count, 0)
        return kernels.compress_vector(own_seeds, patients)

    def find_patients(self, row_numbers: Vector) -> Vector:
        """Return the patient number of each row number."""
        vectors = self.segment.vectors
        return kernels.rank_bits(vectors["starts"], vectors["ranks"], row_numbers)

    def load_column(self, column: Operand) -> Vector:
        if column.stored_name == ROW_NAME:
            return create_sequence(self.first_row, self.length)
        return self.read_array(column.stored_name)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        if column.stored_name == ROW_NAME:
            return add_vectors(kernels.find_bits(mask), self.first_row)
        return super().load_selected(column, mask)

    def is_stored(self, operand: Operand | None) -> bool:
        return operand is not None and bool(operand.stored_name)


class ProjectionRows(Rows):
    """The entries of a projection from `first` up to `end`, all of which are in block."""

    finds_groups_directly = True

    def __init__(self, block: Block, prefix: str, first: int, end: int) -> None:
        super().__init__()
        self.length = end - first
        self._block = block
        self._prefix = prefix
        self._first = first

    @cached_property
    def starts(self) -> Vector:
        return self._read_array("starts")

    @cached_property
    def groups(self) -> Vector:
        return self._find_groups_of(self.starts)

    @cached_property
    def _row_numbers(self) -> Vector:
        return self._read_array(ROW_NAME)

    def _read_array(self, name: str) -> Vector:
        vector = self._block.segment.vectors[self._prefix + name]
        return kernels.slice_vector(vector, self._first, self.length, 0)

    def _find_groups_of(self, entries: Vector) -> Vector:
        patients = self._block.find_patients(kernels.compress_vector(self._row_numbers, entries))
        return kernels.set_bits(patients, self._block.first_patient, self._block.patient_count)

    def find_groups(self, mask: Vector) -> Vector:
        if "groups" in self.__dict__:
            return super().find_groups(mask)
        return self._find_groups_of(kernels.scan_bits(mask, self.starts, True))

    def load_column(self, column: Operand) -> Vector:
        if self.is_stored(column):
            return self._read_array(column.stored_name)
        return self._read_base_rows(column, self._row_numbers)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        if self.is_stored(column) or column in self.vectors:
            return super().load_selected(column, mask)
        return self._read_base_rows(column, kernels.compress_vector(self._row_numbers, mask))

    def _read_base_rows(self, column: Operand, row_numbers: Vector) -> Vector:
        block = self._block
        if column.is_bitmap:
            mask = kernels.set_bits(row_numbers, block.first_row, block.length)
            return block.load_selected(column, mask)
        return kernels.gather_values(block.segment.vectors[column.stored_name], row_numbers)

    def is_stored(self, operand: Operand | None) -> bool:
        if operand is None:
            return False
        name = operand.planes[0].stored_name if operand.planes else operand.stored_name
        return self._prefix + name in self._block.segment.vectors


def read_partition(block: Block, prefix: str, partition: int) -> ProjectionRows:
    """Return the rows of block that are in one partition of a projection."""
    segment = block.segment
    offsets, row_numbers = (segment.integers[prefix + name] for name in ("offsets", ROW_NAME))
    first, end = offsets[partition], offsets[partition + 1]
    if block.first_row:
        first = bisect.bisect_left(row_numbers, block.first_row, first, end)
    if block.first_row + block.length < segment.row_count:
        end = bisect.bisect_left(row_numbers, block.first_row + block.length, first, end)
    rows = ProjectionRows(block, prefix, first, end)
    if patients := segment.vectors.get(f"{prefix}patients#{partition}"):
        rows.groups = kernels.slice_vector(patients, block.first_patient, block.patient_count, 0)
        rows.finds_groups_directly = False
    return rows
