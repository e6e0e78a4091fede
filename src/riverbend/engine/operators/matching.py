"""Finds the pairs of a patient's left and right rows that satisfy a join's condition.

A side with one row per patient is attached to the other side's rows. Otherwise each left row gets
a range of right rows, which comparisons narrow by search (see query/analysis/join_search.py).
"""

import dataclasses
from collections.abc import Sequence

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.ranges import Ranges
from riverbend.engine.operators.reductions import EXISTS, Reducer, Reduction
from riverbend.engine.operators.rows import (
    ROW,
    Extended,
    Regrouped,
    Rows,
    filter_rows,
    find_mask,
    restrict_rows,
    select_rows,
)
from riverbend.engine.operators.searches import POSITION, SearchMethod, find_test
from riverbend.engine.scalars.arithmetic import (
    combine_terms,
    get_linear_form,
    match_values,
)
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    Tokens,
    create_view,
    get_validity,
    list_conjuncts,
)
from riverbend.engine.vectors import broadcast_vector, create_ones


class Matches:
    """The matching pairs in one block, in row order."""

    @cached_property
    def matched(self) -> Vector:
        """The left rows that have a match."""
        raise NotImplementedError

    @cached_property
    def by_patient(self) -> Rows:
        """The pairs, in the spans of patients."""
        raise NotImplementedError

    @cached_property
    def by_left_row(self) -> Rows:
        """The pairs, with the left rows as groups."""
        raise NotImplementedError

    @cached_property
    def _reducer(self) -> Reducer:
        return Reducer(self.by_left_row)

    def compute_result(self, reduction: Reduction) -> Vector:
        """Return reduction over the matches of each left row."""
        if reduction.function == "exists" and not reduction.conjuncts:
            return self.matched
        return self._reducer.compute_result(reduction)


def attach_rows(rows: Rows, single_rows: Rows, tokens: Tokens) -> Rows:
    """Return rows with the columns of single_rows, which has one row for each of their patients."""
    aligned = restrict_rows(single_rows, rows.groups)
    return Extended(
        rows,
        tokens,
        lambda operand: broadcast_vector(aligned.get_vector(operand), rows.starts),
        True,
    )


def merge_ranges(conjuncts: Sequence[Predicate], single_tokens: Tokens) -> list[Predicate]:
    """Return conjuncts with one test for all ranges of a sum over both sides.

    Its terms in single_tokens, whose side has one row per patient, are added up on that side.
    """
    merged: list[Predicate] = []
    ranges: dict[frozenset[tuple[Operand, int]], list[tuple[Predicate, int, int]]] = {}
    for item in conjuncts:
        if item.value_range is None or item.tokens <= single_tokens:
            merged.append(item)
            continue
        operand, minimum, maximum = item.value_range
        factors, constant = get_linear_form(operand)
        entry = item, minimum - constant, maximum - constant
        ranges.setdefault(frozenset(factors.items()), []).append(entry)
    for terms, entries in ranges.items():
        originals, minimums, maximums = zip(*entries, strict=True)
        single_terms = [item for item in terms if item[0].tokens <= single_tokens]
        total = None
        if single_terms and (len(single_terms) > 1 or len(entries) > 1):
            negated = combine_terms([(term, -factor) for term, factor in single_terms])
            other_terms = terms.difference(single_terms)
            total = negated and combine_terms([*other_terms, (_hide_terms(negated), -1)])
        merged += [match_values(total, max(minimums), min(maximums))] if total else originals
    return list_conjuncts(merged)


def _hide_terms(operand: Operand) -> Operand:
    """Return operand as one term, which combine_terms does not expand."""
    view = create_view(operand, operand.encoding)
    view.validity = get_validity(operand)
    return view


class SingleRightMatches(Matches):
    """Each patient has at most one right row."""

    def __init__(
        self, left: Rows, right: Rows, right_tokens: Tokens, conjuncts: Sequence[Predicate]
    ) -> None:
        self._left = left
        self._candidates = restrict_rows(left, right.groups)
        self._pairs = attach_rows(self._candidates, right, right_tokens)
        self.by_patient = filter_rows(self._pairs, conjuncts)

    @cached_property
    def matched(self) -> Vector:
        candidates = find_mask(self._candidates, self._left)
        return kernels.expand_vector(find_mask(self.by_patient, self._pairs), candidates, 0)

    @cached_property
    def by_left_row(self) -> Rows:
        return Regrouped(self.by_patient, create_ones(self.by_patient.length), self.matched)


class SingleLeftMatches(Matches):
    """Each patient has at most one left row. The right rows are only of patients who have one."""

    def __init__(
        self, left: Rows, right: Rows, left_tokens: Tokens, conjuncts: Sequence[Predicate]
    ) -> None:
        self._left = left
        self.by_patient = filter_rows(attach_rows(right, left, left_tokens | ROW.tokens), conjuncts)

    @cached_property
    def matched(self) -> Vector:
        return kernels.compress_vector(self.by_patient.groups, self._left.groups)

    @cached_property
    def by_left_row(self) -> Rows:
        return Regrouped(self.by_patient, None, self.matched)


class PatientPairs(Rows):
    """The pairs of the matched rows `left`. Finding which patients have any does not list them."""

    def __init__(self, matches: "RangeMatches", left: Rows) -> None:
        super().__init__()
        self.matches = matches
        self._left = left

    @cached_property
    def length(self) -> int:
        return self.matches.by_left_row.length

    @cached_property
    def starts(self) -> Vector:
        return kernels.expand_vector(self._left.starts, self.matches.by_left_row.starts, 0)

    @cached_property
    def groups(self) -> Vector:
        return self._left.groups

    def count_spans(self) -> int:
        return self._left.count_spans()

    def compute_vector(self, operand: Operand) -> Vector:
        return self.matches.by_left_row.get_vector(operand)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        return self.matches.by_left_row.load_selected(column, mask)


class RangeMatches(Matches):
    """The matches that `search` finds."""

    def __init__(self, search: "RangeSearch", left: Rows, right: Rows) -> None:
        self._search = search
        self._left = left
        self._right = right
        self._candidate_rows = filter_rows(restrict_rows(left, right.groups), search.left_conjuncts)
        self._candidates = find_mask(self._candidate_rows, left)
        self.ranges = search.method.find_ranges(self._candidate_rows, right)

    @cached_property
    def _excluded_ranges(self) -> Ranges:
        assert self._search.exclusion is not None
        return self._search.exclusion.find_ranges(self._candidate_rows, self._right)

    @cached_property
    def matched(self) -> Vector:
        search = self._search
        if search.lists_pairs and search.pair_conjuncts and not search.excludes_subrange:
            pairs = self.ranges.list_pairs(search.pair_conjuncts)
            return kernels.expand_vector(pairs.groups, self._candidates, 0)
        return self.compute_result(EXISTS)

    @property
    def by_patient(self) -> Rows:
        # Caching it would make a reference cycle, which keeps the vectors of a block alive.
        return PatientPairs(self, select_rows(self._left, self.matched))

    @cached_property
    def by_left_row(self) -> Rows:
        return Regrouped(self.ranges.list_pairs(self._search.pair_conjuncts), None, self.matched)

    def list_kept_pairs(self, seeds: Vector, limit: int) -> tuple[Rows, int] | None:
        """See Ranges.list_kept_pairs. It returns None if each pair has to be tested."""
        search, excluded = self._search, None
        if search.pair_conjuncts:
            if not search.excludes_subrange:
                return None
            excluded = self._excluded_ranges
        seeds = kernels.compress_vector(seeds, self._candidate_rows.groups)
        return self.ranges.list_kept_pairs(excluded, seeds, limit)

    def compute_result(self, reduction: Reduction) -> Vector:
        search, ranges = self._search, self.ranges
        if not search.method.keeps_order:
            # A view has no reversed_operand, which holds only for rows in their stored order.
            keys = [create_view(key, key.encoding) for key in reduction.sort_keys]
            keys += [POSITION] if reduction.function == "first" else []
            reduction = dataclasses.replace(reduction, is_sorted=False, sort_keys=keys)
        if not search.pair_conjuncts:
            values = ranges.compute_result(reduction, search.method.is_cumulative)
        elif search.exclusion and reduction.function in ("exists", "count", "sum"):
            values = ranges.subtract_ranges(self._excluded_ranges, reduction)
        elif search.extreme_limit and reduction.function == "exists":
            values = search.extreme_limit.test_extreme(ranges, self._candidate_rows, reduction)
        else:
            values = ranges.reduce_pairs(reduction, search.pair_conjuncts + reduction.conjuncts)
        return reduction.expand_result(values, self._candidates)


class RangeSearch:
    """Splits a condition into tests of one side, limits of a range, and tests of pairs."""

    def __init__(self, right: Operator, conjuncts: Sequence[Predicate], lists_pairs: bool) -> None:
        """If lists_pairs, the rows of each range stay in row order."""
        self.lists_pairs = lists_pairs
        pair_conjuncts = [item for item in conjuncts if item.tokens & right.tokens]
        tests = {item: test for item in pair_conjuncts if (test := find_test(item, right.tokens))}
        validity = list_conjuncts(item for test in tests.values() for item in test.validity)
        self.left_conjuncts = list_conjuncts(
            item for item in (*conjuncts, *validity) if item.tokens.isdisjoint(right.tokens)
        )
        self._right_conjuncts = [item for item in validity if item.tokens <= right.tokens]
        equalities = [test for test in tests.values() if test.kind == "equal"]
        orderings = [test for test in tests.values() if test.kind == "ordering"]
        options = [[test for test in orderings if right.is_sorted(test.key)]]
        if not lists_pairs:
            options += ([item for item in orderings if item.has_key_of(test)] for test in orderings)
        orderings = max(options, key=len)
        self.method = SearchMethod(right, equalities, orderings)
        self.pair_conjuncts = tuple(
            item for item in pair_conjuncts if tests.get(item) not in (*equalities, *orderings)
        )
        self.exclusion, self.extreme_limit = None, None
        # Whether the rows that `exclusion` finds are adjacent in the order of `method`.
        self.excludes_subrange = False
        if len(self.pair_conjuncts) == 1 and (test := tests.get(self.pair_conjuncts[0])):
            if test.kind == "not_equal":
                self.exclusion = SearchMethod(right, [*equalities, test], orderings)
                key = test.key.increasing_source or test.key
                self.excludes_subrange = self.method.keeps_order and right.is_sorted(key)
            elif len(test.limits) == 1:
                self.extreme_limit = test.limits[0]

    def find_matches(self, left: Rows, right: Rows) -> RangeMatches:
        """Return the matches in one block."""
        return RangeMatches(self, left, filter_rows(right, self._right_conjuncts))
