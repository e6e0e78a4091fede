"""A snapshot as the kernels see it: vectors, the encodings of its columns, and blocks."""

import bisect
import copy
import itertools
import weakref
from collections.abc import Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.packed_arrays import OrdinalArray, open_packed_arrays
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.encodings import (
    BIT,
    Encoding,
    create_dictionary_encoding,
    get_integer_encoding,
)
from riverbend.engine.scalars.operands import (
    Operand,
    Tokens,
    create_column,
    create_plane_operand,
    create_strict_operand,
)
from riverbend.engine.scalars.tables import match_table
from riverbend.model.relations import Scan
from riverbend.model.schema import Column, Index
from riverbend.model.tie_order import list_sort_columns
from riverbend.query.functions import NOMINAL_DICTIONARY_SIZE
from riverbend.query.limits import MAX_PATIENT_ROW_COUNT
from riverbend.storage.format import (
    LEAVES_SUFFIX,
    MONTH_SUFFIX,
    TREE_SUFFIXES,
    VALIDITY_SUFFIX,
    Projection,
    SnapshotError,
    StoredColumn,
)
from riverbend.storage.layout import list_ranked_identifiers
from riverbend.storage.mapped_segment import MappedSegment
from riverbend.storage.months import to_months
from riverbend.storage.snapshot import Snapshot

# The stored name of the row number, which only projections store.
ROW_NAME = "rows"
_ALIGNMENT_WORD_COUNTS = 100, 1000, 6000
_LOW_BITS = bytes(value & 1 for value in range(256))


class SegmentVectors:
    """The arrays of one segment that are in memory. See storage/array_groups.py."""

    def __init__(self, segment: MappedSegment, columns: Collection[StoredColumn]) -> None:
        self.row_count = segment.description.row_count
        self.patient_count = segment.description.patient_count
        # With several tables: the same patients in each.
        self.tables: list[SegmentVectors] = []
        arrays = segment.description.arrays
        self.vectors = {
            name: kernels.map_vector(
                memoryview(buffer), offset, arrays[name].length, arrays[name].bit_width
            )
            for name, (buffer, offset) in segment.buffers.items()
        }
        self.packed_arrays = open_packed_arrays(self.vectors)
        # The leading arguments of match_tree, by column.
        self.trees = {
            column.name: self._get_tree(column.name)
            for column in columns
            if column.name + LEAVES_SUFFIX in self.vectors
        }
        stored_names = {name.partition("#")[0] for name in arrays}
        for column in columns:
            if column.name not in stored_names and "starts" in self.vectors:
                self.packed_arrays[column.name] = OrdinalArray(self.vectors)
        # Offsets, ranks and row numbers, as sequences of integers.
        self.integers = {
            name: memoryview(vector).cast("I")
            for name, vector in self.vectors.items()
            if name.rpartition("/")[2] in ("offsets", "ranks", ROW_NAME) and vector.bit_width == 32
        }
        self._start_bytes = memoryview(self.vectors.get("starts", b""))
        self._small_patient_counts: dict[int, int] = {}

    def _get_tree(self, name: str) -> tuple[Vector, Vector, Vector, Vector]:
        owner = name.removesuffix(MONTH_SUFFIX)
        words, ranks, nodes, _ = (self.vectors[owner + suffix] for suffix in TREE_SUFFIXES)
        return words, ranks, nodes, self.vectors[name + LEAVES_SUFFIX]

    def has_array(self, name: str) -> bool:
        """Return whether the segment stores the array `name`, plain or packed."""
        return name in self.vectors or name in self.packed_arrays

    def read_range(self, name: str, first: int, length: int) -> Vector:
        """Return `length` elements of the array `name`, from index `first` on."""
        if name in self.packed_arrays:
            return self.packed_arrays[name].read_range(first, length, None)
        return kernels.slice_vector(self.vectors[name], first, length, 0)

    def gather_values(self, name: str, indexes: Vector) -> Vector:
        """Return the element of the array `name` at each of indexes."""
        if name in self.packed_arrays:
            return self.packed_arrays[name].gather_values(indexes)
        return kernels.gather_values(self.vectors[name], indexes)

    def copy_ranges(self, name: str, lows: Vector, highs: Vector) -> Vector:
        """Return the elements of the array `name` from each of lows up to its high."""
        if name in self.packed_arrays:
            return self.packed_arrays[name].copy_ranges(lows, highs)
        return kernels.copy_ranges(self.vectors[name], lows, highs)

    def count_small_patients(self, max_row_count: int) -> int:
        """Return how many patients have at most max_row_count rows. They precede the others."""
        count = self._small_patient_counts.get(max_row_count)
        if count is None:
            offsets = self.integers["offsets"]
            count = self._small_patient_counts[max_row_count] = bisect.bisect_right(
                range(self.patient_count), max_row_count, key=lambda i: offsets[i + 1] - offsets[i]
            )
        return count

    def find_boundary(self, numerator: int, denominator: int, max_weight: int | None) -> int:
        """Return how many of the first patients have that fraction of the weight of all.

        A patient's weight is her row count, up to max_weight. That bounds the work of the other
        patients whom she moves between parts.
        """
        weight = self.row_count * numerator // denominator
        if max_weight:
            small_count = self.count_small_patients(max_weight)
            small_weight = self.integers["offsets"][small_count]
            total = small_weight + (self.patient_count - small_count) * max_weight
            if (weight := total * numerator // denominator) > small_weight:
                return small_count + -(-(weight - small_weight) // max_weight)
        return self.find_patient(weight - 1, 0, self.patient_count) + 1 if weight else 0

    def find_patient(self, row: int, min_patient: int, max_patient: int) -> int:
        """Return the last patient whose offset is at most row, or else the nearer limit."""
        # The ranks narrow the search to one word's patients, which saves most of its cache misses.
        rank = self.integers["ranks"][min(row, self.row_count - 1) // 64]
        offsets = self.integers["offsets"]
        patient = (
            bisect.bisect_right(offsets, row, min(rank, len(offsets)), min(rank + 65, len(offsets)))
            - 1
        )
        return min(max(patient, min_patient), max_patient)

    def align_row(self, row: int, min_row: int) -> int:
        """Return a nearby earlier row at which both a word and a patient start, or else row.

        The bitmaps of a block between two such rows are read in place.
        """
        # Patients of an even size may never start a word, so the search can take a whole size.
        for word_count in _ALIGNMENT_WORD_COUNTS:
            first = max((min_row + row) // 128 + 1, row // 64 - word_count)
            bits = self._start_bytes[8 * first : row // 8 + 1 : 8].tobytes().translate(_LOW_BITS)
            if (index := bits.rfind(1)) >= 0:
                return 64 * (first + index)
        return row


class ProjectionIndex:
    """Which codes each partition of a projection holds."""

    def __init__(self, projection: Projection, declaration: Index, code_count: int) -> None:
        self.declaration = declaration
        self.prefix = f"{projection.column}/"
        self.partitions = projection.partitions
        self._code_count = code_count

    @cached_property
    def partition_of_code(self) -> Values:
        """For a small domain, each code's partition, or len(partitions) if it is in none."""
        indexes = np.full(max(self._code_count, 1), len(self.partitions))
        for index, (low, high) in enumerate(self.partitions):
            indexes[low:high] = index
        return indexes

    def find_partitions(self, codes: Iterable[int]) -> list[int]:
        """For an integer column, return the partitions of those of codes that have one."""
        indexes = []
        for code in codes:
            index = bisect.bisect_left(self.partitions, (code, code))
            if index < len(self.partitions) and self.partitions[index][0] == code:
                indexes.append(index)
        return indexes


class Storage:
    """What all statistics share of one snapshot, or of one of its several tables."""

    def __init__(self, snapshot: Snapshot, dataset: Snapshot) -> None:
        self.row_count = snapshot.row_count
        self.one_row_per_patient = snapshot.schema.one_row_per_patient
        self.tables = [
            Storage(snapshot.get_table(table.table), dataset) for table in snapshot.schema.tables
        ]
        self.order_column = snapshot.schema.order_column
        # The importers that recorded no version ordered ties in several ways.
        has_tie_order = self.order_column and dataset.manifest.importer_version
        self._sort_columns = list_sort_columns(snapshot.schema) if has_tie_order else []
        self.columns = snapshot.columns
        # The (prefix, public key) pairs of the partitions that the last execution may read.
        self.selected_partitions: set[tuple[str, object]] = set()
        texts = {item.name: item for item in snapshot.schema.columns if item.type == "text"}
        self.encodings = {
            name: _create_encoding(column, texts.get(name)) for name, column in self.columns.items()
        }
        self._identifier_names = list_ranked_identifiers(snapshot.schema)
        # The stored value_count of an identifier depends on the data, and this bound does not.
        # A patient's identifiers are ranked across all tables, and the row limit is per table.
        self._identifier_count = MAX_PATIENT_ROW_COUNT * sum(
            len(list_ranked_identifiers(table)) for table in dataset.schema.list_tables()
        )
        indexes = {index.column: index for index in snapshot.schema.indexes}
        try:
            self.segments = [
                SegmentVectors(segment, self.columns.values()) for segment in snapshot.segments
            ]
            self.projections = {
                item.column: ProjectionIndex(
                    item, indexes[item.column], self.encodings[item.column].size
                )
                for item in snapshot.manifest.projections
            }
        except (KeyError, ValueError) as error:
            raise SnapshotError(f"{snapshot.directory} is damaged: {error}") from None
        for index, segment in enumerate(self.segments):
            segment.tables = [table.segments[index] for table in self.tables]

    @cached_property
    def _month_codes(self) -> Values:
        """The code of the derived month column for each code of the order column."""
        dates = self.encodings[self.order_column].get_domain()
        months = self.encodings[self.order_column + MONTH_SUFFIX]
        return np.where(dates.nulls, months.count, to_months(dates.values) - months.base)

    def create_placeholder(self) -> "Storage":
        """Return a copy for binding only, in which each private dictionary is a fixed one."""
        storage = copy.copy(self)
        storage.tables = [table.create_placeholder() for table in self.tables]
        storage.columns, storage.encodings = dict(self.columns), dict(self.encodings)
        storage.projections, storage.selected_partitions = dict(self.projections), set()
        for name, encoding in self.encodings.items():
            if encoding.is_private:
                nullable = encoding.nullable
                storage.columns[name] = replace(
                    self.columns[name], plane_count=0, has_validity=nullable
                )
                storage.encodings[name] = create_dictionary_encoding(
                    np.array([""], object), nullable, False, encoding.nominal_size
                )
                storage.projections.pop(name, None)
        return storage

    def has_private_dictionary(self, scan: Scan) -> bool:
        """Return whether scan reads a text column whose values the schema does not list."""
        table = self.tables[scan.table_index] if self.tables else self
        return any(table.encodings[name].is_private for name in scan.sources)

    def create_operands(self, names: Sequence[str]) -> list[Operand]:
        """Return a new operand for each of the stored columns `names`."""
        operands = list(map(self._create_operand, names))
        preceding: tuple[Operand, ...] = ()
        for name in itertools.takewhile(names.__contains__, self._sort_columns):
            operand = operands[names.index(name)]
            operand.preceding_sort_columns = preceding
            preceding += (operand,)
        return operands

    def _create_operand(self, name: str) -> Operand:
        stored = self._create_stored_operand(name)
        if name not in self._identifier_names:
            return stored
        encoding = get_integer_encoding(0, self._identifier_count - 1, False)
        return create_strict_operand(encoding, [stored], lambda rows: rows.get_vector(stored))

    def _create_stored_operand(self, name: str) -> Operand:
        column = self.columns[name]
        if column.plane_count:
            return _create_plane_operand(column, self.encodings[name])
        operand = _create_stored_column(name, self.encodings[name])
        if name + MONTH_SUFFIX in self.columns:
            month = self._create_operand(name + MONTH_SUFFIX)
            month.tokens, month.order_source = operand.tokens, operand
            operand.coarse_forms = [(lambda: month, self._month_codes)]
        if column.has_validity:
            is_valid = _create_stored_bitmap(name + VALIDITY_SUFFIX, operand.tokens)
            operand.validity = [match_table(is_valid, np.array([False, True]))]
        return operand

    def reopen_segment(self, snapshot: Snapshot, index: int) -> None:
        """Follow a change of the arrays that a segment of snapshot has in memory."""
        for table, schema in zip(self.tables, snapshot.schema.tables, strict=True):
            table.reopen_segment(snapshot.get_table(schema.table), index)
        self.segments[index] = SegmentVectors(snapshot.segments[index], self.columns.values())
        self.segments[index].tables = [table.segments[index] for table in self.tables]

    def split_patients(self, first: int, end: int) -> list[tuple[SegmentVectors, int, int]]:
        """Return a range of the snapshot's patients as non-empty ranges within its segments."""
        ranges = []
        for segment in self.segments:
            if (start := max(first, 0)) < (stop := min(end, segment.patient_count)):
                ranges.append((segment, start, stop))
            first -= segment.patient_count
            end -= segment.patient_count
        return ranges


_storages: weakref.WeakKeyDictionary[Snapshot, Storage] = weakref.WeakKeyDictionary()


def get_storage(snapshot: Snapshot) -> Storage:
    """Return the storage of snapshot."""
    if snapshot not in _storages:
        _storages[snapshot] = Storage(snapshot, snapshot)
    return _storages[snapshot]


def _create_encoding(column: StoredColumn, text_column: Column | None) -> Encoding:
    if text_column:
        dictionary = np.array(column.dictionary or [""], object)
        nominal_size = 0 if text_column.values else NOMINAL_DICTIONARY_SIZE
        # An empty table has no text, but a lookup table needs an entry.
        code_count = column.value_count or int(not column.has_nulls)
        encoding = Encoding(0, code_count, column.has_nulls, dictionary, nominal_size=nominal_size)
        encoding.get_domain().is_static = True
        return encoding
    return get_integer_encoding(
        column.minimum, column.minimum + column.value_count - 1, column.has_nulls
    )


def _create_stored_column(name: str, encoding: Encoding) -> Operand:
    operand = create_column(encoding)
    operand.stored_name = name
    return operand


def _create_stored_bitmap(name: str, tokens: Tokens) -> Operand:
    operand = Operand(BIT, tokens, None)
    operand.stored_name, operand.is_bitmap = name, True
    return operand


def _create_plane_operand(column: StoredColumn, encoding: Encoding) -> Operand:
    tokens = frozenset([object()])
    planes = [
        _create_stored_bitmap(f"{column.name}#{bit}", tokens) for bit in range(column.plane_count)
    ]
    operand = create_plane_operand(planes, encoding)
    operand.stored_name = column.name
    return operand
