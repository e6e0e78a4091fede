"""GROUP BY and DISTINCT. Each aggregate is computed when it is read, for the groups that remain."""

import math
from collections.abc import Sequence
from functools import partial, reduce
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import Operator, Shared
from riverbend.engine.operators.blocks import Block, TableBlock
from riverbend.engine.operators.entry_reductions import EntryReducer, can_reduce_entries
from riverbend.engine.operators.ordering import (
    MAX_STAMP_COUNT,
    mark_key_changes,
    pack_keys,
    select_distinct,
    sort_rows,
)
from riverbend.engine.operators.reductions import (
    RUNNING_FUNCTIONS,
    Reducer,
    Reduction,
    ReductionBinder,
    reduce_by_number,
    reduce_groups,
)
from riverbend.engine.operators.rows import (
    ROW,
    Extended,
    Permuted,
    Regrouped,
    Rows,
    Subset,
    filter_rows,
    find_mask,
    is_sparse,
    restrict_rows,
    select_rows,
)
from riverbend.engine.operators.scans import Scan
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.operands import NO_TOKENS, Operand, Predicate, Tokens, merge_tokens
from riverbend.engine.scalars.tables import Term, match_table, to_operand
from riverbend.engine.vectors import (
    AND,
    OR,
    add_vectors,
    create_ones,
    create_sequence,
    invert_bits,
    match_equal,
    widen_vector,
)
from riverbend.model import relations
from riverbend.model.expressions import Expression

# An unsorted key with at most this many codes is grouped code by code.
_MAX_SPLIT_CODE_COUNT = 16
_FIRST_ROW = Reduction("first", (), ROW.encoding, ROW)
_MIN_ROW = Reduction("min", (), ROW.encoding, ROW, is_sorted=True)


class Grouping(NamedTuple):
    """What binding a group yields, apart from its operator."""

    keys: list[Operand]
    # The term of each aggregate and then of each key.
    outputs: list[Term]
    # Empty if the result is a selection of the rows.
    reductions: dict[Operand, Reduction]
    tokens: Tokens = NO_TOKENS
    patient_tokens: Tokens = NO_TOKENS
    sorted_operands: frozenset[Operand] = frozenset()


def bind_group(binder: Binder, group: relations.Group, source: Operator) -> Operator:
    """Return the operator of group, and define its columns."""
    expressions: list[Expression | None] = [key.expression for key in group.keys]
    for aggregate in group.aggregates:
        expressions += aggregate.argument, aggregate.condition
        expressions += (key.expression for key in aggregate.order_by)
    grouping = binder.reuse_binding(
        id(group),
        binder.bind_terms(expressions),
        partial(_bind_grouping, binder, group, source),
        attrgetter("outputs"),
        (source.max_row_count, source.patient_tokens, source.sorted_operands),
    )
    for item, term in zip([*group.aggregates, *group.keys], grouping.outputs, strict=True):
        binder.define_column(item.output, term)  # type: ignore[attr-defined]
    keys, reductions = grouping.keys, grouping.reductions
    if not reductions:
        return Distinct(source, keys)
    operator: Operator
    if keys:
        operator = KeyGroup(source, keys, reductions)
    elif scan := _find_entry_scan(
        source, [reductions[key] for key in reductions if key is not ROW]
    ):
        operator = EntryGroup(scan, reductions)
    else:
        operator = PatientGroup(source, reductions)
    operator.selectivity, operator.cost = source.selectivity, source.cost
    operator.tokens, operator.patient_tokens = grouping.tokens, grouping.patient_tokens
    operator.sorted_operands = grouping.sorted_operands
    return operator


def _bind_grouping(binder: Binder, group: relations.Group, source: Operator) -> Grouping:
    terms = binder.bind_terms(key.expression for key in group.keys)
    keys = find_varying_keys([to_operand(term) for term in terms], source)
    if keys and not group.aggregates:
        return Grouping(keys, terms, {})
    aggregates = ReductionBinder(binder, source, may_be_empty=False)
    outputs: list[Term] = [aggregates.bind_aggregate(item) for item in group.aggregates]
    sorted_columns, patient_columns = [], []
    for operand in map(to_operand, terms):
        outputs.append(column := aggregates.bind_value("first", operand))
        if source.is_sorted(operand):
            sorted_columns.append(column)
        if source.is_patient_level(operand):
            patient_columns.append(column)
    return Grouping(
        keys,
        outputs,
        {**aggregates.reductions, ROW: _FIRST_ROW},
        aggregates.tokens,
        merge_tokens(patient_columns) if keys else aggregates.tokens,
        frozenset(sorted_columns),
    )


def find_varying_keys(keys: Sequence[Operand], source: Operator) -> list[Operand]:
    """Return the distinct keys that are not constant within a patient."""
    return [
        key.equality_form or key for key in dict.fromkeys(keys) if not source.is_patient_level(key)
    ]


class GroupKeys:
    """The sorted keys cut a patient's rows into shorter spans, in which the others are found."""

    def __init__(self, keys: Sequence[Operand], source: Operator) -> None:
        self._sorted = [key for key in keys if source.is_sorted(key)]
        self.unsorted = pack_keys([key for key in keys if key not in self._sorted])

    def split_spans(self, rows: Rows) -> Rows:
        """Return rows with a span for each value of the sorted keys."""
        if not self._sorted:
            return Regrouped(rows)
        return Regrouped(rows, mark_key_changes(rows, self._sorted, rows.starts))


class Distinct(Operator):
    """The first row with each value of keys."""

    def __init__(self, source: Operator, keys: Sequence[Operand]) -> None:
        self.inherit_facts(source)
        self._source = source
        self._keys = GroupKeys(keys, source)

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        rows = self._source.execute(block, candidates)
        spans = self._keys.split_spans(rows)
        return select_rows(
            rows, find_mask(select_distinct(spans, self._keys.unsorted, False), spans)
        )


class GroupRows(Rows):
    """One row for each span of `members`, each of which is a group."""

    def __init__(self, source: Rows, members: Rows, reductions: dict[Operand, Reduction]) -> None:
        super().__init__()
        self._source = source
        self._members = members
        self._reductions = reductions
        self._reducers: dict[Vector | None, Reducer] = {}

    @cached_property
    def length(self) -> int:
        return self._members.count_spans()

    @cached_property
    def starts(self) -> Vector:
        return kernels.compress_vector(self._source.starts, self._members.starts)

    @cached_property
    def groups(self) -> Vector:
        return self._source.groups

    def load_column(self, column: Operand) -> Vector:
        return self._compute_column(column, None)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        if column in self.vectors or not is_sparse(mask):
            return super().load_selected(column, mask)
        return self._compute_column(column, mask)

    def _select_members(self, mask: Vector) -> Rows:
        return restrict_rows(self._members, mask)

    def _compute_column(self, column: Operand, mask: Vector | None) -> Vector:
        if mask not in self._reducers:
            members = self._members if mask is None else Regrouped(self._select_members(mask))
            self._reducers[mask] = Reducer(members)
        return self._reducers[mask].compute_result(self._reductions[column])


class UnsortedGroupRows(Rows):
    """One row for each group of the rows of source, in the order of the bitmap first_rows."""

    def __init__(
        self, source: Rows, first_rows: Vector, reductions: dict[Operand, Reduction]
    ) -> None:
        super().__init__()
        self.length = kernels.count_bits(first_rows)
        self._source = source
        self._first_rows = Subset(source, first_rows)
        self._reductions = reductions

    @cached_property
    def starts(self) -> Vector:
        return kernels.compress_vector(self._source.starts, self._first_rows.mask)

    @cached_property
    def groups(self) -> Vector:
        return self._source.groups

    def load_column(self, column: Operand) -> Vector:
        reduction = self._reductions[column]
        if reduction.argument and reduction.is_first_row:
            return self._first_rows.get_vector(reduction.argument)
        return self._compute_result(reduction)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        reduction = self._reductions[column]
        if reduction.argument and reduction.is_first_row:
            return Subset(self._first_rows, mask).get_vector(reduction.argument)
        return super().load_selected(column, mask)

    def _compute_result(self, reduction: Reduction) -> Vector:
        raise NotImplementedError


class NumberedGroupRows(UnsortedGroupRows):
    """Each row has the number of its group, and is added to that group's result."""

    def __init__(
        self, source: Rows, spans: Rows, key: Operand, reductions: dict[Operand, Reduction]
    ) -> None:
        codes = widen_vector(source.get_vector(key))
        self._numbers, first_rows = kernels.number_groups(codes, spans.starts, key.encoding.size)
        super().__init__(source, first_rows, reductions)

    def _compute_result(self, reduction: Reduction) -> Vector:
        rows = filter_rows(self._source, reduction.conjuncts)
        numbers = kernels.compress_vector(self._numbers, find_mask(rows, self._source))
        return reduce_by_number(reduction, rows, numbers, self.length)


class CodeGroupRows(UnsortedGroupRows):
    """The rows of each code are grouped by span, and the results interleaved in row order."""

    def __init__(
        self,
        source: Rows,
        spans: Rows,
        tests: Sequence[Predicate],
        reductions: dict[Operand, Reduction],
    ) -> None:
        # A code without rows is grouped too, or one patient would add its passes over her block.
        masks = list(map(source.get_vector, tests))
        self._code_rows = [kernels.scan_bits(mask, spans.starts, True) for mask in masks]
        self._reducers = [Reducer(Regrouped(Subset(spans, mask))) for mask in masks]
        first_rows = reduce(partial(kernels.combine_bits, OR), self._code_rows)
        super().__init__(source, first_rows, reductions)

    @cached_property
    def _code_masks(self) -> list[Vector]:
        return [kernels.compress_vector(item, self._first_rows.mask) for item in self._code_rows]

    def _compute_result(self, reduction: Reduction) -> Vector:
        if reduction.argument and not reduction.conjuncts:
            # Each code then selects from these rows, instead of from all stored ones.
            self._source.get_vector(reduction.argument)
        result, *others = (
            kernels.expand_vector(reducer.compute_result(reduction), mask, 0)
            for reducer, mask in zip(self._reducers, self._code_masks, strict=True)
        )
        for other in others:
            if result.bit_width == 1:
                result = kernels.combine_bits(OR, result, other)
            else:
                result = kernels.combine_values(result.bit_width, result, 1, other, 1, 0, 0)
        return result


class KeyGroup(Operator):
    """One row for each value of keys within a patient."""

    def __init__(
        self, source: Operator, keys: Sequence[Operand], reductions: dict[Operand, Reduction]
    ) -> None:
        self.max_row_count = source.max_row_count
        self._source = source
        self._keys = GroupKeys(keys, source)
        self._reductions = reductions
        unsorted = self._keys.unsorted
        size = unsorted[0].encoding.public_size if len(unsorted) == 1 else math.inf
        self._code_tests: list[Predicate] = []
        if size <= _MAX_SPLIT_CODE_COUNT and not unsorted[0].encoding.is_private:
            codes = np.arange(size)
            self._code_tests = [match_table(unsorted[0], codes == code) for code in codes]
        self._is_numbered = size <= MAX_STAMP_COUNT and all(
            item.is_first_row or item.function in RUNNING_FUNCTIONS for item in reductions.values()
        )

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        rows = self._source.execute(block, candidates)
        spans, keys = self._keys.split_spans(rows), self._keys.unsorted
        if not keys:
            return GroupRows(rows, spans, self._reductions)
        if self._code_tests:
            return CodeGroupRows(rows, spans, self._code_tests, self._reductions)
        if self._is_numbered:
            return NumberedGroupRows(rows, spans, keys[0], self._reductions)
        ordered = sort_rows(spans, keys)
        assert ordered
        starts = mark_key_changes(ordered, keys, spans.starts)
        groups = GroupRows(rows, Regrouped(ordered, starts), self._reductions)
        # Each group's number, counted from 1, goes to the position of its first row.
        numbers = kernels.expand_vector(create_sequence(1, groups.length), starts, 0)
        numbers = kernels.scatter_values(numbers, ordered.permutation)
        order = kernels.compress_vector(numbers, invert_bits(match_equal(numbers, 0)))
        return Permuted(groups, add_vectors(order, -1))


def _find_entry_scan(source: Operator, reductions: Sequence[Reduction]) -> Scan | None:
    """Return the scan that source is, if an EntryReducer is the faster way to all reductions."""
    scan = source.source if isinstance(source, Shared) else source
    # The patients of a large partition are stored as a bitmap, which answers `exists`.
    needs_rows = any(item.function != "exists" for item in reductions)
    if isinstance(scan, Scan) and needs_rows and scan.merges_partitions:
        return scan if all(can_reduce_entries(scan, item) for item in reductions) else None
    return None


class EntryGroup(Operator):
    """One row for each patient of a scan of several partitions, which are not merged."""

    def __init__(self, scan: Scan, reductions: dict[Operand, Reduction]) -> None:
        self._scan = scan
        self._reductions = reductions | {ROW: _MIN_ROW}

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        reducer = EntryReducer(*self._scan.read_entries(block), self._scan)
        rows, groups = Rows(), reducer.find_patients()
        rows.groups = (
            groups if candidates is None else kernels.combine_bits(AND, groups, candidates)
        )
        rows.starts = create_ones(kernels.count_bits(rows.groups))
        return Extended(
            rows,
            self.tokens | ROW.tokens,
            lambda column: reducer.compute_result(self._reductions[column], rows.groups),
        )


class PatientGroup(Operator):
    """One row for each patient. An aggregate whose condition has a projection scans only that."""

    def __init__(self, source: Operator, reductions: dict[Operand, Reduction]) -> None:
        self._source = source
        self._reductions = reductions
        conditions = {item.conjuncts for item in reductions.values()}
        self._scans = {
            item: scan for item in conditions if (scan := source.find_indexed_filter(item))
        }

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        return PatientRows(
            self._source.execute(block, candidates), self._reductions, self._scans, block
        )


class PatientRows(GroupRows):
    """The rows of a PatientGroup."""

    def __init__(
        self,
        source: Rows,
        reductions: dict[Operand, Reduction],
        scans: dict[tuple[Predicate, ...], Operator],
        block: Block,
    ) -> None:
        super().__init__(source, Regrouped(source), reductions)
        self.finds_groups_directly = source.finds_groups_directly
        self._scans = scans
        self._block = block
        self._scanned_rows: dict[tuple[Operator, Vector | None], Rows] = {}

    @cached_property
    def starts(self) -> Vector:
        return create_ones(self.length)

    def count_spans(self) -> int:
        return self.length

    def find_groups(self, mask: Vector) -> Vector:
        return self._source.select_groups(mask)

    def _select_members(self, mask: Vector) -> Rows:
        if isinstance(self._source, TableBlock):
            mask = self._source.select_groups(mask)
        if isinstance(self._source, Block):
            return restrict_rows(self._source, mask)
        return super()._select_members(mask)

    def _compute_column(self, column: Operand, mask: Vector | None) -> Vector:
        reduction = self._reductions[column]
        scan = self._scans.get(reduction.conjuncts)
        if scan is None:
            return super()._compute_column(column, mask)
        if (scan, mask) not in self._scanned_rows:
            patients = self.groups if mask is None else kernels.expand_vector(mask, self.groups, 0)
            rows = restrict_rows(scan.execute(self._block, None), patients)
            self._scanned_rows[scan, mask] = Regrouped(
                rows, None, kernels.compress_vector(rows.groups, patients)
            )
        return reduce_groups(reduction, self._scanned_rows[scan, mask])
