"""Plans the passes over the bounded rows that compute an aggregation's totals."""

import collections
from collections.abc import Sequence
from functools import partial, reduce
from typing import NamedTuple

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.cells import CellNumber
from riverbend.engine.operators.rows import (
    Rows,
    Subset,
    find_holder,
    find_mask,
    find_origin,
    locate_planes,
    read_planes,
)
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.encodings import BIT
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    create_column,
    get_lookup,
    match_all,
)
from riverbend.engine.vectors import OR

Conjuncts = tuple[Predicate, ...]
# The arguments of accumulate_cells after its totals, or the number of rows, or rows that several
# runs share and this run's mask of them.
Addends = list[Vector | int] | int | tuple[Rows, Vector]

# The limits of accumulate_cells.
_MAX_VALUE_COUNT = 4
_MAX_PASS_PLANE_COUNT = 8
# Each condition that becomes a plane doubles the cells of a pass.
_MAX_CONDITION_COUNT = 3
_MAX_CONDITIONAL_CELL_COUNT = 1 << 13
# So does each run that shares a pass. The kernel has replicas of 4,096 cells, and without them a
# sum takes a second addition.
_MAX_SHARED_SUM_COUNT = 1 << 12
_MAX_SHARED_CELL_COUNT = 1 << 16
# The masks of the runs that share a pass.
_RUN_MASKS = [create_column(BIT, is_bitmap=True) for _ in range(_MAX_PASS_PLANE_COUNT)]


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
        self.plane_count = len(self._planes)
        self._key_count = len(cell.keys)
        self.sources: list[Operand] = []
        self._arguments: list[tuple[Vector | int, ...]] = []
        for operand in (*cell.keys, *values):
            lookup = get_lookup(operand)
            self.sources.append(lookup.source)
            self._arguments.append((*lookup[1:], operand.encoding.size))
        # The sources, and the source of each plane.
        self._columns = [*self.sources, *_list_columns(self._planes)]
        # How many runs of a batch can share it.
        self.max_run_count = 1
        if self.sources and self.cell_count > 1:
            limit = _MAX_SHARED_SUM_COUNT if values else _MAX_SHARED_CELL_COUNT
            self.max_run_count = min(
                _MAX_PASS_PLANE_COUNT - self.plane_count,
                (limit // self.cell_count).bit_length() - 1,
            )

    def list_columns(self) -> list[Operand | None]:
        """Return the sources, and the source of each conjunct, which is None if it has several."""
        return [*self._columns, *_list_columns(self.conjuncts)]

    def read_addends(self, rows: Rows) -> Addends:
        """Return what PassResult.add_addends needs for rows, which satisfy the conjuncts."""
        if not self._columns:
            return rows.length
        if self.max_run_count > 1 and not self.shares_sources:
            origin = find_origin(rows)
            if origin.sharing and all(map(origin.is_stored, self._columns)):
                return origin, find_mask(rows, origin)
        return self.read_arguments(rows, ())

    def read_arguments(self, rows: Rows, run_masks: Sequence[Operand]) -> list[Vector | int]:
        """Return the arguments of accumulate_cells, with run_masks as the highest planes."""
        operands = [*self._planes, *run_masks]
        holder = find_holder(rows, operands + self.sources, may_read=not self.shares_sources)
        mask: Vector | int = 0
        addends: list[Vector | int]
        if holder is not rows:
            mask = find_mask(rows, holder)
            planes = read_planes(holder, operands, mask)
        elif operands:
            mask, planes = locate_planes(rows, operands)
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


def _list_columns(bitmaps: Sequence[Operand]) -> list[Operand | None]:
    columns: list[Operand | None] = []
    for item in bitmaps:
        if isinstance(item, Predicate):
            columns += (conjunct.source for conjunct in item.conjuncts or (item,))
        else:
            columns.append(item)
    return columns


class PassResult:
    """The totals of one pass in one run."""

    def __init__(self, cell_pass: Pass) -> None:
        self._pass = cell_pass
        self.totals = np.zeros(cell_pass.size, np.uint64)
        # The totals of shared passes, by the ids of the results that share them.
        self.shared_totals: dict[tuple[int, ...], Values] = {}

    def add_addends(self, addends: Addends) -> None:
        """Add to the totals. It cannot raise BlockTooLargeError, as it reads only stored arrays."""
        if isinstance(addends, int):
            self.totals.data[0] += addends
        elif isinstance(addends, list):
            kernels.accumulate_cells(self.totals, *addends)
        else:
            rows, mask = addends
            assert rows.sharing is not None
            key = self._pass, rows
            rows.sharing.get_deferred_work(key, partial(_SharedPass, *key)).add_run(self, mask)

    def collect_totals(self) -> Values:
        """Return the totals, including this run's part of the shared ones."""
        while self.shared_totals:
            ids, totals = self.shared_totals.popitem()
            weights = np.arange(1 << len(ids), dtype=np.uint64) >> ids.index(id(self)) & 1
            shape = -1, len(weights), 1 << self._pass.plane_count
            self.totals += (weights @ totals.reshape(shape)).ravel()
        return self.totals


class _SharedPass:
    """Adds stored rows for several runs at once: by cell, and by the runs that select them."""

    def __init__(self, cell_pass: Pass, rows: Rows) -> None:
        self._pass = cell_pass
        self._rows = rows
        self._masks: dict[PassResult, Vector] = {}

    def add_run(self, result: PassResult, mask: Vector) -> None:
        """Add the rows in mask to result, now or in flush."""
        self._masks[result] = mask
        if len(self._masks) == self._pass.max_run_count:
            self.flush()

    def flush(self) -> None:
        """Add the rows of the waiting runs."""
        masks, self._masks = self._masks, {}
        if not masks:
            return
        first, run_masks = next(iter(masks)), []
        totals = first.totals
        if len(masks) > 1:
            ids, run_masks = tuple(map(id, masks)), _RUN_MASKS[: len(masks)]
            if ids not in first.shared_totals:
                totals = np.zeros(self._pass.size << len(masks), np.uint64)
                for result in masks:
                    result.shared_totals[ids] = totals
            totals = first.shared_totals[ids]
            self._rows.vectors.update(zip(run_masks, masks.values(), strict=True))
        union = Subset(self._rows, reduce(partial(kernels.combine_bits, OR), masks.values()))
        kernels.accumulate_cells(totals, *self._pass.read_arguments(union, run_masks))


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
        self.totals = totals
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
        self.sources = list(reader_counts)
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
