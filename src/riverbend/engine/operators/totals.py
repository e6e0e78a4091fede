"""Plans the passes over the bounded rows that compute an aggregation's totals."""

import collections
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.cells import CellNumber
from riverbend.engine.operators.rows import Rows, find_holder, find_mask, locate_planes, read_planes
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.operands import Operand, Predicate, get_lookup, match_all

Conjuncts = tuple[Predicate, ...]
# The arguments of accumulate_cells after its totals, or else the number of rows.
Addends = list[Vector | int] | int

# The limits of accumulate_cells.
_MAX_VALUE_COUNT = 4
_MAX_PASS_PLANE_COUNT = 8
# Each condition that becomes a plane doubles the cells of a pass.
_MAX_CONDITION_COUNT = 3
_MAX_CONDITIONAL_CELL_COUNT = 1 << 13


class Total(NamedTuple):
    """A sum by `cell` over the rows that satisfy conjuncts: of `value`'s codes, or else of 1."""

    conjuncts: Conjuncts
    cell: CellNumber
    value: Operand | None = None
    # Whether a patient adds at most 1 to each cell.
    counts_patients: bool = False


class Pass:
    """Counts the rows that satisfy conjuncts and sums values, by cell and by the conditions."""

    # Whether another pass reads one of its sources, which is then selected once for both.
    shares_sources = False

    def __init__(
        self,
        conjuncts: Conjuncts,
        cell: CellNumber,
        values: Sequence[Operand] = (),
        conditions: Sequence[Predicate] = (),
    ) -> None:
        self.conjuncts = conjuncts
        self.cell_count = cell.size << len(conditions)
        self.size = (1 + len(values)) * self.cell_count
        self._planes = [*conditions, *cell.planes]
        self._key_count = len(cell.keys)
        self.sources: list[Operand] = []
        self._arguments: list[tuple[Vector | int, ...]] = []
        for operand in (*cell.keys, *values):
            lookup = get_lookup(operand)
            self.sources.append(lookup.source)
            self._arguments.append((*lookup[1:], operand.encoding.size))
        self._operands = [*self._planes, *self.sources]

    def list_columns(self) -> list[Operand | None]:
        """Return the sources, and the source of each conjunct, which is None if it has several."""
        columns: list[Operand | None] = [*self.sources]
        for item in (*self._planes, *self.conjuncts):
            if isinstance(item, Predicate):
                columns += (conjunct.source for conjunct in item.conjuncts or (item,))
            else:
                columns.append(item)
        return columns

    def read_addends(self, rows: Rows) -> Addends:
        """Return what add_addends needs for rows, which satisfy the conjuncts."""
        if not self._operands:
            return rows.length
        holder = find_holder(rows, self._operands, may_read=not self.shares_sources)
        mask: Vector | int = 0
        addends: list[Vector | int]
        if holder is not rows:
            mask = find_mask(rows, holder)
            planes = read_planes(holder, self._planes, mask)
        elif self._planes:
            mask, planes = locate_planes(rows, self._planes)
        else:
            planes = []
        if holder is rows and self.sources and not isinstance(mask, int):
            last_code = 2 ** len(planes) - 1
            # The selected planes become the first key, with no base, table or square.
            key = kernels.merge_planes(mask, *planes), 0, 0, last_code, 0, 0, 0, last_code + 1
            addends = [0, 0, 1 + self._key_count, *key]
        else:
            addends = [mask, len(planes), self._key_count, *planes]
        for source, arguments in zip(self.sources, self._arguments, strict=True):
            addends += holder.read_differences(source)
            addends += arguments
        return addends


def add_addends(totals: Values, addends: Addends) -> None:
    """Add to the totals of a pass. It cannot raise BlockTooLargeError, as all vectors exist."""
    if isinstance(addends, int):
        totals.data[0] += addends
    else:
        kernels.accumulate_cells(totals, *addends)


class Location(NamedTuple):
    """Where a total is among the results of the passes."""

    pass_index: int
    # 0 for the counts, or 1 plus the index of a value.
    row_index: int = 0
    # If the pass has conditions: 1 for each of their combinations that the total includes.
    weights: Values | None = None


class Passes:
    """The passes that compute some totals. The pass of a patient count has no conjuncts."""

    def __init__(self, totals: Sequence[Total]) -> None:
        self.passes: list[Pass] = []
        self._locations: dict[Total, Location] = {}
        self.patient_totals = [total for total in totals if total.counts_patients]
        for total in self.patient_totals:
            self._locations[total] = Location(len(self.passes))
            self.passes.append(Pass((), total.cell))
        sums: dict[Total, list[Total]] = {}
        for total in totals:
            if total.value:
                sums.setdefault(Total(total.conjuncts, total.cell), []).append(total)
        for count, group in sums.items():
            for first in range(0, len(group), _MAX_VALUE_COUNT):
                self._add_sums(count, group[first : first + _MAX_VALUE_COUNT])
        counts: dict[CellNumber, list[Total]] = {}
        for total in totals:
            if total not in self._locations:
                counts.setdefault(total.cell, []).append(total)
        for cell, group in counts.items():
            self._add_counts(cell, group)
        # Unconditional passes come first, so that subsets reuse their vectors.
        self.row_passes = sorted(
            list(enumerate(self.passes))[len(self.patient_totals) :],
            key=lambda pair: len(pair[1].conjuncts),
        )
        reader_counts = collections.Counter(
            source for _, item in self.row_passes for source in set(item.sources)
        )
        for _, item in self.row_passes:
            item.shares_sources = any(reader_counts[source] > 1 for source in item.sources)
        # If a row pass has a key or a value: the operands that they all read, None if unknown.
        self.columns: list[Operand | None] = []
        if reader_counts:
            self.columns = [column for _, item in self.row_passes for column in item.list_columns()]
        self.only_counts_rows = [(item.conjuncts, item.size) for _, item in self.row_passes] == [
            ((), 1)
        ]

    def _add_sums(self, count: Total, sums: Sequence[Total]) -> None:
        for row_index, total in enumerate([count, *sums]):
            self._locations[total] = Location(len(self.passes), row_index)
        values = [total.value for total in sums if total.value]
        self.passes.append(Pass(count.conjuncts, count.cell, values))

    def _add_counts(self, cell: CellNumber, counts: Sequence[Total]) -> None:
        """Add passes in which the conjuncts that only some counts have are further planes."""
        capacity = min(
            _MAX_CONDITION_COUNT,
            _MAX_PASS_PLANE_COUNT - len(cell.planes),
            (_MAX_CONDITIONAL_CELL_COUNT // cell.size).bit_length() - 1,
        )
        if cell.size == 1:
            capacity = 0
        counts = sorted(counts, key=lambda total: len(total.conjuncts))
        while counts:
            for length in range(min(max(capacity, 0) + 1, len(counts)), 0, -1):
                group = counts[:length]
                common = tuple(
                    conjunct
                    for conjunct in group[0].conjuncts
                    if all(conjunct in total.conjuncts for total in group)
                )
                conditional = [total for total in group if len(total.conjuncts) > len(common)]
                if len(conditional) <= capacity:
                    break
            codes = np.arange(1 << len(conditional), dtype=np.uint64)
            for total in group:
                weights = None
                if conditional:
                    bit = 1 << conditional.index(total) if total in conditional else 0
                    weights = (codes & bit == bit).astype(np.uint64)
                self._locations[total] = Location(len(self.passes), 0, weights)
            conditions = [
                match_all(item for item in total.conjuncts if item not in common)
                for total in conditional
            ]
            self.passes.append(Pass(common, cell, (), conditions))
            counts = counts[length:]

    def get_total(self, total: Total, results: Sequence[Values]) -> Values:
        """Return a total by cell number, given the result of each pass."""
        pass_index, row_index, weights = self._locations[total]
        cell_count = self.passes[pass_index].cell_count
        row = results[pass_index][row_index * cell_count : (row_index + 1) * cell_count]
        return row if weights is None else row.reshape(-1, len(weights)) @ weights
