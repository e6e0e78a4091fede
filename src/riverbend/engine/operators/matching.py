"""Finds the pairs of a patient's left and right rows that satisfy a join's condition.

A side with one row per patient is attached to the other side's rows. Otherwise each left row gets
a range of right rows, which comparisons with a sorted right column narrow by search.
"""

from collections.abc import Sequence
from typing import NamedTuple

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.ordering import sort_rows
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
from riverbend.engine.scalars.arithmetic import (
    add_constant,
    clamp_operand,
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
from riverbend.engine.vectors import broadcast_vector, convert_vector, create_ones


class Matches:
    """The matching pairs in one block, in row order."""

    @cached_property
    def matched(self) -> Vector:
        """The left rows that have a match."""
        raise NotImplementedError

    @cached_property
    def by_patient(self) -> Rows:
        """The pairs, in the runs of patients."""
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

    def __init__(self, matches: Matches, left: Rows) -> None:
        super().__init__()
        self._matches = matches
        self._left = left

    @cached_property
    def length(self) -> int:
        return self._matches.by_left_row.length

    @cached_property
    def starts(self) -> Vector:
        return kernels.expand_vector(self._left.starts, self._matches.by_left_row.starts, 0)

    @cached_property
    def groups(self) -> Vector:
        return self._left.groups

    def count_runs(self) -> int:
        return self._left.count_runs()

    def compute_vector(self, operand: Operand) -> Vector:
        return self._matches.by_left_row.get_vector(operand)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        return self._matches.by_left_row.load_selected(column, mask)


class RangeMatches(Matches):
    """The pairs of `ranges` that satisfy conjuncts. `candidates` marks its rows among `left`."""

    def __init__(
        self, left: Rows, candidates: Vector, ranges: Ranges, conjuncts: Sequence[Predicate]
    ) -> None:
        self._left = left
        self._candidates = candidates
        self._ranges = ranges
        self._conjuncts = tuple(conjuncts)

    @cached_property
    def matched(self) -> Vector:
        ranges = self._ranges
        matched = (
            ranges.reduce_pairs(EXISTS, self._conjuncts) if self._conjuncts else ranges.nonempty
        )
        return kernels.expand_vector(matched, self._candidates, 0)

    @property
    def by_patient(self) -> Rows:
        # Caching it would make a reference cycle, which keeps the vectors of a block alive.
        return PatientPairs(self, select_rows(self._left, self.matched))

    @cached_property
    def by_left_row(self) -> Rows:
        return Regrouped(self._ranges.list_pairs(self._conjuncts), None, self.matched)

    def compute_result(self, reduction: Reduction) -> Vector:
        if self._conjuncts:
            values = self._ranges.reduce_pairs(reduction, self._conjuncts + reduction.conjuncts)
        else:
            values = self._ranges.compute_result(reduction)
        return reduction.expand_result(values, self._candidates)


class Limit(NamedTuple):
    """One end of the range: the first right row whose `key` has at least the code `target`."""

    key: Operand
    target: Operand
    is_upper: bool


class RangeSearch:
    """Splits a condition into tests of the left row, limits of its range, and tests of pairs."""

    def __init__(self, right: Operator, conjuncts: Sequence[Predicate]) -> None:
        self._right_tokens = right.tokens
        self._left_conjuncts = [item for item in conjuncts if item.tokens.isdisjoint(right.tokens)]
        limits = {
            item: _find_limits(item, right.tokens)
            for item in conjuncts
            if item not in self._left_conjuncts
        }
        usable = {
            item: ends for item, ends in limits.items() if ends and right.is_sorted(ends[0].key)
        }
        self._limits = [limit for ends in usable.values() for limit in ends]
        self._sort_keys: list[Operand] = []
        equalities = (
            item
            for item in limits
            if item.value_range and item.value_range[1] == item.value_range[2]
        )
        equality = next((item for item in equalities if limits[item] and item not in usable), None)
        if equality and len({limit.is_upper for limit in self._limits}) < 2:
            # The sort is stable, so rows with equal keys stay sorted by the other limits' keys.
            self._sort_keys = [limits[equality][0].key]
            self._limits = limits[equality] + self._limits
            usable[equality] = limits[equality]
        self._pair_conjuncts = [item for item in limits if item not in usable]

    def find_matches(self, left: Rows, right: Rows) -> Matches:
        """Return the matches in one block."""
        candidates = filter_rows(restrict_rows(left, right.groups), self._left_conjuncts)
        runs = kernels.compress_vector(candidates.groups, right.groups)
        lows, highs = (
            kernels.broadcast_runs(kernels.compress_vector(ends, runs), candidates.starts)
            for ends in (right.offsets, right.limits)
        )
        right = sort_rows(right, self._sort_keys) or right
        for key, target, is_upper in self._limits:
            width = key.encoding.bit_width
            targets = add_constant(candidates.get_vector(target), target.encoding.base, width)
            found = kernels.search_ranges(
                convert_vector(right.get_vector(key), width), targets, lows, highs
            )
            lows, highs = (lows, found) if is_upper else (found, highs)
        ranges = Ranges(candidates, right, self._right_tokens, lows, highs)
        return RangeMatches(left, find_mask(candidates, left), ranges, self._pair_conjuncts)


def _find_limits(predicate: Predicate, right_tokens: Tokens) -> list[Limit]:
    """Return the limits that are equivalent to predicate, or none."""
    if predicate.value_range is None:
        return []
    operand, minimum, maximum = predicate.value_range
    factors, constant = get_linear_form(operand)
    keys = [term for term in factors if not term.tokens.isdisjoint(right_tokens)]
    if len(keys) != 1 or abs(factors[keys[0]]) != 1 or not keys[0].tokens <= right_tokens:
        return []
    key, sign = keys[0], factors[keys[0]]
    others = [(term, -sign * factor) for term, factor in factors.items() if term is not key]
    ends = [
        (minimum, operand.encoding.base, sign < 0),
        (maximum, operand.encoding.maximum, sign > 0),
    ]
    limits = []
    for value, extreme, is_upper in ends:
        if value != extreme:
            target = combine_terms(others, sign * (value - constant) + is_upper - key.encoding.base)
            if target is None:
                return []
            limits.append(Limit(key, clamp_operand(target, 0, key.encoding.count), is_upper))
    return limits
