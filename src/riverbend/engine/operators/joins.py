"""Joins within a patient. The more selective side runs first, and narrows the other's patients."""

import dataclasses
import functools
from collections.abc import Callable, Sequence

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import MAX_ROW_COUNT, Filter, Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.matching import (
    Matches,
    RangeSearch,
    SingleLeftMatches,
    SingleRightMatches,
    merge_ranges,
)
from riverbend.engine.operators.ranges import mark_span_starts
from riverbend.engine.operators.reductions import Reducer, Reduction, ReductionBinder
from riverbend.engine.operators.rows import (
    Extended,
    Regrouped,
    Repeated,
    Rows,
    restrict_rows,
    select_rows,
)
from riverbend.engine.operators.searches import bind_conjuncts
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import BIT
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    create_column,
    list_conjuncts,
    merge_tokens,
    to_predicate,
)
from riverbend.engine.vectors import broadcast_vector, convert_vector, invert_bits
from riverbend.model import relations


class Join(Operator):
    """The base class. Its rows have the columns of `left`, and those that a subclass adds."""

    # Whether a left row without a match is dropped.
    requires_match = False

    def __init__(self, left: Operator, right: Operator, conjuncts: Sequence[Predicate]) -> None:
        self.inherit_facts(left)
        self.left = left
        self.right = right.add_filter([item for item in conjuncts if item.tokens <= right.tokens])
        self.conjuncts = [item for item in conjuncts if not item.tokens <= right.tokens]
        self.cost += self.right.cost
        if self.requires_match:
            self.selectivity = min(left.selectivity, self.right.selectivity)

    @cached_property
    def _search(self) -> RangeSearch:
        return RangeSearch(self.right, self.conjuncts, isinstance(self, InnerJoin | LeftJoin))

    @cached_property
    def _merged_conjuncts(self) -> list[Predicate]:
        """The conjuncts, for a join in which one side has one row per patient."""
        single = self.right if self.right.max_row_count == 1 else self.left
        return merge_ranges(self.conjuncts, single.tokens)

    def apply_conjuncts(self, conjuncts: list[Predicate]) -> Operator:
        join = self.clone()
        join.left = self.left.add_filter(
            [item for item in conjuncts if item.tokens <= self.left.tokens]
        )
        join.cost += join.left.cost - self.left.cost
        join.selectivity = min(join.selectivity, join.left.selectivity)
        others = [item for item in conjuncts if not item.tokens <= self.left.tokens]
        return Filter(join, others) if others else join

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        if self.requires_match and self.right.selectivity < self.left.selectivity:
            right = self.right.execute(block, candidates)
            left = self.left.execute(block, right.groups)
            return self.join_rows(left, restrict_rows(right, left.groups))
        left = self.left.execute(block, candidates)
        return self.join_rows(left, self.right.execute(block, left.groups))

    def join_rows(self, left: Rows, right: Rows) -> Rows:
        """Return the result. Each patient with a right row also has a left row."""
        raise NotImplementedError

    def find_matches(self, left: Rows, right: Rows) -> Matches:
        """Return the pairs that satisfy the condition."""
        if self.right.max_row_count == 1:
            return SingleRightMatches(left, right, self.right.tokens, self._merged_conjuncts)
        if self.left.max_row_count == 1:
            return SingleLeftMatches(left, right, self.left.tokens, self._merged_conjuncts)
        return self._search.find_matches(left, right)

    def mark_matches(self, left: Rows, right: Rows) -> Vector:
        """Return the left rows that have a match."""
        if self.conjuncts:
            return self.find_matches(left, right).matched
        return broadcast_vector(kernels.compress_vector(right.groups, left.groups), left.starts)

    def describe_pairs(self) -> Operator:
        """Return an operator that has the attributes of the matches of one left row."""
        pairs = Operator()
        pairs.inherit_facts(self.right)
        pairs.patient_tokens |= self.left.tokens
        return pairs


class InnerJoin(Join):
    """Each matching pair."""

    requires_match = True

    def __init__(self, left: Operator, right: Operator, conjuncts: Sequence[Predicate]) -> None:
        super().__init__(left, right, conjuncts)
        self.tokens |= right.tokens
        self.max_row_count = min(left.max_row_count * right.max_row_count, MAX_ROW_COUNT)
        self.patient_tokens = frozenset().union(
            *(
                side.tokens if side.max_row_count == 1 else side.patient_tokens
                for side in (left, right)
            )
        )
        if left.max_row_count == 1:
            self.sorted_operands = right.sorted_operands

    def apply_conjuncts(self, conjuncts: list[Predicate]) -> Operator:
        left = self.left.add_filter([item for item in conjuncts if item.tokens <= self.left.tokens])
        others = [item for item in conjuncts if not item.tokens <= self.left.tokens]
        return type(self)(left, self.right, list_conjuncts([*self.conjuncts, *others]))

    def join_rows(self, left: Rows, right: Rows) -> Rows:
        return self.find_matches(left, right).by_patient


class SemiJoin(Join):
    """Each left row that has a match."""

    requires_match = True

    def join_rows(self, left: Rows, right: Rows) -> Rows:
        if not self.conjuncts:
            return restrict_rows(left, right.groups)
        return select_rows(left, self.mark_matches(left, right))


class AntiJoin(Join):
    """Each left row that has no match."""

    def join_rows(self, left: Rows, right: Rows) -> Rows:
        if not self.conjuncts:
            return restrict_rows(left, invert_bits(right.groups))
        return select_rows(left, invert_bits(self.mark_matches(left, right)))


class MarkJoin(Join):
    """Each left row, and whether it has a match."""

    def define_columns(self, binder: Binder, join: relations.Join) -> None:
        """Define the mark."""
        assert join.mark is not None
        self._mark = create_column(BIT, is_bitmap=True)
        self.tokens |= self._mark.tokens
        if not self.conjuncts:
            self.patient_tokens |= self._mark.tokens
        binder.define_column(join.mark, self._mark)

    def join_rows(self, left: Rows, right: Rows) -> Rows:
        return Extended(left, self._mark.tokens, lambda _: self.mark_matches(left, right))


class AggregateJoin(Join):
    """Each left row, and aggregates over its matches."""

    def define_columns(self, binder: Binder, join: relations.Join) -> None:
        """Define the aggregates."""
        # Binding them here marks the comparisons among the aggregates' own conditions.
        # The binder refers to predicates weakly, so the marks last only as long as this list.
        self._conditions = [bind_conjuncts(binder, item.condition) for item in join.aggregates]
        self._joins: dict[tuple[Predicate, ...], Join] = {}
        aggregates = ReductionBinder(binder, self.describe_pairs(), may_be_empty=True)
        for aggregate in join.aggregates:
            binder.define_column(aggregate.output, aggregates.bind_aggregate(aggregate))
        self._reductions: dict[Operand, Reduction] = aggregates.reductions
        self._own_tokens = aggregates.tokens
        self.tokens |= aggregates.tokens
        self._is_patient_level = not self.conjuncts and all(
            item.tokens <= self.right.tokens for item in self._reductions.values()
        )
        if self._is_patient_level:
            self.patient_tokens |= aggregates.tokens

    def _narrow_join(self, reduction: Reduction) -> tuple[Join, Reduction]:
        """Move the conjuncts of reduction that read the left row to a join, for its search."""
        moved = tuple(item for item in reduction.conjuncts if not item.tokens <= self.right.tokens)
        if not moved or 1 in (self.left.max_row_count, self.right.max_row_count):
            return self, reduction
        if moved not in self._joins:
            self._joins[moved] = Join(self.left, self.right, [*self.conjuncts, *moved])
        kept = tuple(item for item in reduction.conjuncts if item not in moved)
        return self._joins[moved], dataclasses.replace(reduction, conjuncts=kept)

    def join_rows(self, left: Rows, right: Rows) -> Rows:
        if not self._is_patient_level:
            find_matches = functools.cache(lambda join: join.find_matches(left, right))

            def load_column(column: Operand) -> Vector:
                join, reduction = self._narrow_join(self._reductions[column])
                matches: Matches = find_matches(join)
                return matches.compute_result(reduction)

            return Extended(left, self._own_tokens, load_column)
        reducer = Reducer(
            Regrouped(right, None, kernels.compress_vector(right.groups, left.groups))
        )
        return Extended(
            left,
            self._own_tokens,
            lambda column: broadcast_vector(
                reducer.compute_result(self._reductions[column]), left.starts
            ),
        )


class LeftJoin(Join):
    """Each matching pair, and each left row without a match with NULL in the right columns."""

    def define_columns(self, binder: Binder, join: relations.Join) -> None:
        """Redefine the right columns as nullable columns of this join."""
        is_match = create_column(BIT, is_bitmap=True)
        self._sources: dict[Operand, Operand | None] = {is_match: None}
        for name in relations.get_columns(join.right):
            source = binder.bind_operand(name)
            column = create_column(source.encoding.with_nullable(True))
            if not source.encoding.nullable:
                column.validity = [to_predicate(is_match)]
            if self.left.max_row_count == 1 and self.right.is_sorted(source):
                self.sorted_operands |= {column}
            self._sources[column] = source
            binder.define_column(name, column)
        self._own_tokens = merge_tokens(self._sources)
        self.tokens |= self._own_tokens
        self.max_row_count = min(self.left.max_row_count * self.right.max_row_count, MAX_ROW_COUNT)
        if self.left.max_row_count == 1:
            self.patient_tokens |= self.left.tokens
        if self.right.max_row_count == 1 and not self.conjuncts:
            self.patient_tokens |= self._own_tokens

    def join_rows(self, left: Rows, right: Rows) -> Rows:
        matches = self.find_matches(left, right)
        pairs, is_match = matches.by_left_row, matches.matched
        if pairs.length > kernels.count_bits(is_match):
            lengths = kernels.expand_vector(pairs.span_lengths, is_match, 1)
            repeats, _ = mark_span_starts(lengths, left.count_spans())
            left, is_match = Repeated(left, repeats), broadcast_vector(is_match, repeats)

        def load_column(column: Operand) -> Vector:
            source = self._sources[column]
            if source is None:
                return is_match
            codes = convert_vector(pairs.get_vector(source), column.encoding.bit_width)
            return kernels.expand_vector(codes, is_match, column.encoding.count)

        return Extended(left, self._own_tokens, load_column)


_JOIN_TYPES: dict[str, Callable[[Operator, Operator, Sequence[Predicate]], Join]] = {
    "inner": InnerJoin,
    "left": LeftJoin,
    "semi": SemiJoin,
    "anti": AntiJoin,
    "mark": MarkJoin,
    "aggregate": AggregateJoin,
}


def bind_join(binder: Binder, join: relations.Join, left: Operator, right: Operator) -> Operator:
    """Return the operator of join, and define its columns."""
    operator = _JOIN_TYPES[join.kind](left, right, bind_conjuncts(binder, join.condition))
    if isinstance(operator, LeftJoin | MarkJoin | AggregateJoin):
        operator.define_columns(binder, join)
    return operator
