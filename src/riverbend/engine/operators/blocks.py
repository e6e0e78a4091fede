"""A block is a range of one segment's patients whose intermediate results fit the CPU's caches."""

import bisect
from collections.abc import Sequence
from functools import partial, reduce

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.packed_arrays import NarrowArray, PackedArray, SparseArray
from riverbend.engine.operators.rows import ROW, GroupSubset, Rows, Subset, filter_rows, find_mask
from riverbend.engine.operators.storage import ROW_NAME, SegmentVectors
from riverbend.engine.scalars.operands import Operand, Predicate
from riverbend.engine.vectors import (
    AND,
    AND_NOT,
    OR,
    add_vectors,
    create_indexes,
    create_ones,
    create_sequence,
    find_bits,
)
from riverbend.storage.format import PATIENT_NUMBERS_NAME, PATIENTS_NAME

# Selected patients' rows are copied range by range, instead of through a mask of all rows, if the
# block has this many rows for each range of adjacent ones, and they are at most this share.
MIN_ROWS_PER_RANGE = 100
MAX_RANGE_SHARE = 0.6
# The patient of each selected row is looked up if the block has this many rows for each of them.
_MIN_ROWS_PER_RANKED_ROW = 120
# The same for the entries of several partitions, which would first have to become a mask.
_MIN_ROWS_PER_RANKED_ENTRY = 40
# A smaller share of the rows is tested in the column's array, of which it needs few cache lines.
_MIN_TREE_SEARCH_SHARE = 0.02


class Block(Rows):
    """All stored rows of the patients from first_patient up to end_patient.

    With several tables it has no columns, and get_table returns the rows of each table.
    """

    def __init__(self, segment: SegmentVectors, first_patient: int, end_patient: int) -> None:
        super().__init__()
        offsets = segment.integers["offsets"]
        self.segment = segment
        self.first_patient = first_patient
        self.patient_count = end_patient - first_patient
        self.first_row = offsets[first_patient]
        self.length = offsets[end_patient] - self.first_row
        # The size of the stored arrays that have been read so far.
        self.stored_byte_count = 0
        self._tables: dict[int, Block] = {}

    def get_table(self, table_index: int) -> "Block":
        """Return the same patients' rows in one table."""
        if not self.segment.tables:
            return self
        if table_index not in self._tables:
            end_patient = self.first_patient + self.patient_count
            table = TableBlock(self.segment.tables[table_index], self.first_patient, end_patient)
            table.sharing = self.sharing
            self._tables[table_index] = table
        return self._tables[table_index]

    def forget_operands(self, min_serial_number: int) -> None:
        super().forget_operands(min_serial_number)
        for table in self._tables.values():
            table.forget_operands(min_serial_number)

    def reset_stored_bytes(self) -> int:
        """Return the size of all tables' arrays that have been read since the last call."""
        byte_count, self.stored_byte_count = self.stored_byte_count, 0
        return byte_count + sum(table.reset_stored_bytes() for table in self._tables.values())

    def select_spans(self, groups: Vector) -> Vector:
        """Return the spans of the patients that are set in the bitmap `groups`."""
        return groups

    @cached_property
    def starts(self) -> Vector:
        return self.read_array("starts")

    @cached_property
    def groups(self) -> Vector:
        return create_ones(self.patient_count)

    def count_spans(self) -> int:
        return self.patient_count

    def read_array(self, name: str) -> Vector:
        """Return the block's part of an array that has an element per row of the segment."""
        return self.read_range(name, self.first_row, self.length)

    def read_range(self, name: str, first: int, length: int) -> Vector:
        """Return `length` elements of one of the segment's arrays."""
        vector = self.segment.read_range(name, first, length)
        self.stored_byte_count += length * vector.bit_width >> 3
        return vector

    def match_stored(
        self, column: Operand, low: int, high: int, mask: Vector | int
    ) -> Vector | None:
        tree = self.segment.trees.get(column.stored_name)
        if tree is None or (
            not isinstance(mask, int)
            and kernels.estimate_bits(mask) < _MIN_TREE_SEARCH_SHARE * self.length
        ):
            array = self.segment.packed_arrays.get(column.stored_name)
            if not array or column in self.vectors:
                return None
            return array.match_range(self.first_row, self.length, low, high, mask)
        self.stored_byte_count += self.length // 4
        return kernels.match_tree(*tree, self.first_row, self.length, low, high, mask)

    def match_set(self, operand: Operand, members: Vector) -> Vector:
        array = self.segment.packed_arrays.get(operand.stored_name)
        if isinstance(array, SparseArray):
            return array.match_set(self.first_row, self.length, members)
        return super().match_set(operand, members)

    def read_patient_array(self, name: str, shift: int = 0) -> Vector:
        """Return the element at index + shift for each of the block's patients."""
        return self.read_range(name, self.first_patient + shift, self.patient_count)

    def read_narrow_range(self, name: str, first: int, length: int) -> tuple[Vector, int] | None:
        """Return read_range(...) as differences from a base, if the array is stored that way."""
        array = self.segment.packed_arrays.get(name)
        if not isinstance(array, NarrowArray) or array.has_outliers(first, length):
            return None
        self.stored_byte_count += length * array.differences.bit_width >> 3
        return kernels.slice_vector(array.differences, first, length, 0), array.base

    def read_differences(self, operand: Operand) -> tuple[Vector, int]:
        narrow = self.read_narrow_range(operand.stored_name, self.first_row, self.length)
        return narrow or (self.get_vector(operand), 0)

    def is_read_in_place(self, operand: Operand) -> bool:
        name = operand.stored_name
        return name in self.segment.vectors or isinstance(
            self.segment.packed_arrays.get(name), NarrowArray
        )

    def count_small_patients(self, max_row_count: int) -> int:
        """Return how many patients have at most max_row_count rows. They precede the others."""
        count = self.segment.count_small_patients(max_row_count) - self.first_patient
        return min(max(count, 0), self.patient_count)

    def prefers_ranges(self, groups: Vector) -> bool:
        """Return whether the rows of the patients in groups are best read as PatientRanges."""
        if kernels.count_bits(groups) > self.patient_count * MAX_RANGE_SHARE:
            return False
        previous = kernels.slice_vector(groups, -1, groups.length, 0)
        range_count = kernels.count_bits(kernels.combine_bits(AND_NOT, groups, previous))
        return range_count * MIN_ROWS_PER_RANGE <= self.length

    def restrict_groups(self, groups: Vector) -> Rows:
        if self.prefers_ranges(groups):
            return PatientRanges(self, groups)
        return GroupSubset(self, groups)

    def find_patients(self, row_numbers: Vector) -> Vector:
        """Return the patient number of each row number."""
        vectors = self.segment.vectors
        return kernels.rank_bits(vectors["starts"], vectors["ranks"], row_numbers)

    def find_groups(self, mask: Vector) -> Vector:
        if kernels.estimate_bits(mask) * _MIN_ROWS_PER_RANKED_ROW > self.length:
            return super().find_groups(mask)
        patients = self.find_patients(add_vectors(find_bits(mask), self.first_row))
        return kernels.set_bits(patients, self.first_patient, self.patient_count)

    def load_column(self, column: Operand) -> Vector:
        if column.stored_name == ROW_NAME:
            return create_sequence(self.first_row, self.length)
        return self.read_array(column.stored_name)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        if column.stored_name == ROW_NAME:
            return add_vectors(find_bits(mask), self.first_row)
        array = self.segment.packed_arrays.get(column.stored_name)
        if array and column not in self.vectors:
            self.stored_byte_count += self.length
            return array.read_range(self.first_row, self.length, mask)
        return super().load_selected(column, mask)

    def gather_column(self, column: Operand, row_numbers: Vector) -> Vector:
        """Return the codes of a stored column for some of the segment's rows."""
        if column.planes:
            planes = (self.gather_column(plane, row_numbers) for plane in column.planes)
            return kernels.merge_planes(0, *planes)
        if column.stored_name == ROW_NAME:
            return row_numbers
        return self.segment.gather_values(column.stored_name, row_numbers)

    def is_stored(self, operand: Operand | None) -> bool:
        return operand is not None and bool(operand.stored_name)

    def is_projected(self, prefix: str, operand: Operand | None) -> bool:
        """Return whether the projection whose arrays have the given prefix stores operand."""
        if operand is None:
            return False
        name = operand.planes[0].stored_name if operand.planes else operand.stored_name
        return self.segment.has_array(prefix + name)


class TableBlock(Block):
    """A block's rows in one of several tables, in which a patient may have none."""

    @cached_property
    def groups(self) -> Vector:
        return self.read_patient_array(PATIENTS_NAME)

    def count_spans(self) -> int:
        return kernels.count_bits(self.groups)

    def select_spans(self, groups: Vector) -> Vector:
        return kernels.compress_vector(groups, self.groups)

    def restrict_groups(self, groups: Vector) -> Rows:
        groups = kernels.combine_bits(AND, groups, self.groups)
        is_same = kernels.count_bits(groups) == self.count_spans()
        return self if is_same else super().restrict_groups(groups)

    def find_patients(self, row_numbers: Vector) -> Vector:
        spans = super().find_patients(row_numbers)
        return kernels.gather_values(self.segment.vectors[PATIENT_NUMBERS_NAME], spans)


class PatientRanges(GroupSubset):
    """The stored rows of a few of a block's patients. Its cost does not depend on the others."""

    is_independent = True

    def __init__(self, block: Block, selected: Vector) -> None:
        Subset.__init__(self, block, None)
        self.groups = selected
        self._block = block

    @cached_property
    def _ends(self) -> tuple[Vector, Vector]:
        """The first row of each range of adjacent patients, and the row past its last."""
        length = self.groups.length + 1
        current, previous = (
            kernels.slice_vector(self.groups, -shift, length, 0) for shift in (0, 1)
        )
        offsets = self._block.read_range("offsets", self._block.first_patient, length)
        return (
            kernels.compress_vector(offsets, kernels.combine_bits(AND_NOT, current, previous)),
            kernels.compress_vector(offsets, kernels.combine_bits(AND_NOT, previous, current)),
        )

    def _read_offsets(self, shift: int) -> Vector:
        """Return each patient's first row or, with a shift of 1, the row past its last."""
        offsets = self._block.read_patient_array("offsets", shift)
        return kernels.compress_vector(offsets, self.groups)

    @cached_property
    def starts(self) -> Vector:
        return kernels.copy_ranges(self._block.segment.vectors["starts"], *self._ends)

    @cached_property
    def length(self) -> int:
        return self.starts.length

    def count_spans(self) -> int:
        return kernels.count_bits(self.groups)

    def compute_vector(self, operand: Operand) -> Vector:
        if operand.compute:
            return operand.compute(self)
        if operand.stored_name == ROW_NAME:
            shifts = kernels.broadcast_spans(
                add_vectors(self._read_offsets(0), self.offsets, -1), self.starts
            )
            return add_vectors(shifts, 0, step=1)
        return self._block.segment.copy_ranges(operand.stored_name, *self._ends)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        is_last = mask is self.__dict__.get("ends")
        if column.planes or column in self.vectors or not (is_last or mask is self.starts):
            return Rows.load_selected(self, column, mask)
        row_numbers = add_vectors(self._read_offsets(1), -1) if is_last else self._read_offsets(0)
        return self._block.gather_column(column, row_numbers)

    def is_stored(self, operand: Operand | None) -> bool:
        return self._block.is_stored(operand)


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

    @property
    def _row_numbers(self) -> Vector:
        return self.get_vector(ROW)

    def _read_array(self, name: str) -> Vector:
        return self._block.read_range(self._prefix + name, self._first, self.length)

    def _find_packed_array(self, column: Operand) -> PackedArray | None:
        """Return the packed array of which column is one range, unless that is unpacked already."""
        if column in self.vectors:
            return None
        return self._block.segment.packed_arrays.get(self._prefix + column.stored_name)

    def match_stored(
        self, column: Operand, low: int, high: int, mask: Vector | int
    ) -> Vector | None:
        array = self._find_packed_array(column)
        return array.match_range(self._first, self.length, low, high, mask) if array else None

    def _find_groups_of(self, entries: Vector) -> Vector:
        patients = self._block.find_patients(kernels.compress_vector(self._row_numbers, entries))
        return kernels.set_bits(patients, self._block.first_patient, self._block.patient_count)

    def find_groups(self, mask: Vector) -> Vector:
        if not self.uses_direct_group_search():
            return super().find_groups(mask)
        return self._find_groups_of(kernels.scan_bits(mask, self.starts, True))

    def load_column(self, column: Operand) -> Vector:
        if self.is_stored(column):
            return self._read_array(column.stored_name)
        return self._block.gather_column(column, self._row_numbers)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        if array := self._find_packed_array(column):
            return array.read_range(self._first, self.length, mask)
        if self.is_stored(column) or column in self.vectors:
            return super().load_selected(column, mask)
        return self._block.gather_column(column, kernels.compress_vector(self._row_numbers, mask))

    def is_stored(self, operand: Operand | None) -> bool:
        return self._block.is_projected(self._prefix, operand)

    def is_read_in_place(self, operand: Operand) -> bool:
        return self._prefix + operand.stored_name in self._block.segment.vectors


def read_partition(block: Block, prefix: str, partition: int) -> Rows:
    """Return the rows of block that are in one partition. The one after the last is empty."""
    if block.sharing:
        key = prefix, partition
        return block.sharing.reuse_result(key, partial(_find_partition, block, *key))
    return _find_partition(block, prefix, partition)


def _find_partition(block: Block, prefix: str, partition: int) -> ProjectionRows:
    segment = block.segment
    offsets, row_numbers = (segment.integers[prefix + name] for name in ("offsets", ROW_NAME))
    first, end = offsets[partition], offsets[min(partition + 1, len(offsets) - 1)]
    if block.first_row:
        first = bisect.bisect_left(row_numbers, block.first_row, first, end)
    if block.first_row + block.length < segment.row_count:
        end = bisect.bisect_left(row_numbers, block.first_row + block.length, first, end)
    rows = ProjectionRows(block, prefix, first, end)
    if patients := segment.vectors.get(f"{prefix}patients#{partition}"):
        rows.groups = kernels.slice_vector(patients, block.first_patient, block.patient_count, 0)
        rows.finds_groups_directly = False
    return rows


class PartitionEntries(ProjectionRows):
    """The block's entries of several partitions, one after the other and so not in row order."""

    is_in_row_order = False

    def __init__(self, block: Block, prefix: str, partitions: Sequence[int]) -> None:
        vectors, indexes = block.segment.vectors, create_indexes(partitions)
        lows, highs = (
            kernels.gather_values(vectors[prefix + "offsets"], item)
            for item in (indexes, add_vectors(indexes, 1))
        )

        def find_entries(row_number: int) -> Vector:
            targets = kernels.fill_vector(len(partitions), 32, row_number)
            return kernels.search_ranges(vectors[prefix + ROW_NAME], targets, lows, highs)

        end_row = block.first_row + block.length
        self._lows = find_entries(block.first_row) if block.first_row else lows
        self._highs = find_entries(end_row) if end_row < block.segment.row_count else highs
        length = kernels.sum_values(self._highs) - kernels.sum_values(self._lows)
        super().__init__(block, prefix, 0, length)

    def _read_array(self, name: str) -> Vector:
        return self._block.segment.copy_ranges(self._prefix + name, self._lows, self._highs)

    def _find_packed_array(self, column: Operand) -> None:
        return None


def read_entries(block: Block, prefix: str, partitions: Sequence[int]) -> Rows:
    """Return the PartitionEntries of block, which the runs of a batch share."""
    create = partial(PartitionEntries, block, prefix, partitions)
    if block.sharing:
        return block.sharing.reuse_result((prefix, tuple(partitions)), create)
    return create()


class MergedPartitions(Subset):
    """The block's rows in several partitions that satisfy conjuncts on the projection's columns."""

    def __init__(
        self, block: Block, prefix: str, partitions: Sequence[int], conjuncts: Sequence[Predicate]
    ) -> None:
        super().__init__(block, None)
        self._block = block
        self._prefix = prefix
        self._partitions = partitions
        self._conjuncts = conjuncts

    @cached_property
    def _entries(self) -> Rows:
        return filter_rows(
            read_entries(self._block, self._prefix, self._partitions), self._conjuncts
        )

    def read_unordered(self, subset: Rows, columns: Sequence[Operand | None]) -> Rows:
        """Return subset, which is these rows or a Subset of the block within them, in any order.

        If the projection stores all columns, its entries are far fewer bytes than the block's.
        """
        if not all(self._block.is_projected(self._prefix, column) for column in columns):
            return subset
        if subset is self:
            return self._entries
        indexes = add_vectors(self._entries.get_vector(ROW), -self._block.first_row)
        return Subset(self._entries, kernels.gather_values(find_mask(subset, self._block), indexes))

    @cached_property
    def mask(self) -> Vector:
        block = self._block
        return kernels.set_bits(self._entries.get_vector(ROW), block.first_row, block.length)

    @cached_property
    def groups(self) -> Vector:
        block, prefix = self._block, self._prefix
        if self._conjuncts:
            entries = self._entries
            is_dense = entries.length * _MIN_ROWS_PER_RANKED_ENTRY > block.length
            if "groups" not in entries.__dict__ and (is_dense or "mask" in self.__dict__):
                entries.groups = block.find_groups(self.mask)
            return entries.groups
        names = {item: f"{prefix}patients#{item}" for item in self._partitions}
        others = [item for item, name in names.items() if name not in block.segment.vectors]
        bitmaps = [
            block.read_patient_array(name)
            for name in names.values()
            if name in block.segment.vectors
        ]
        if others:
            bitmaps.append(read_entries(block, prefix, others).groups)
        return reduce(partial(kernels.combine_bits, OR), bitmaps)

    def count_spans(self) -> int:
        return super().count_spans() if "mask" in self.__dict__ else kernels.count_bits(self.groups)
