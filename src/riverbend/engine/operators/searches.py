"""Turns the comparisons of a join into binary searches among sorted right rows."""

from collections.abc import Sequence
from typing import NamedTuple

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.ordering import pack_keys, sort_rows
from riverbend.engine.operators.ranges import Ranges
from riverbend.engine.operators.reductions import Reduction
from riverbend.engine.operators.rows import Extended, Rows
from riverbend.engine.scalars.arithmetic import (
    add_constant,
    clamp_operand,
    combine_terms,
    get_linear_form,
)
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.choices import unify_terms
from riverbend.engine.scalars.encodings import get_integer_encoding
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    Tokens,
    create_column,
    get_validity,
    list_conjuncts,
)
from riverbend.engine.vectors import AND, convert_vector, create_sequence, from_numpy, to_numpy
from riverbend.model.expressions import Expression, Operation

# The index that a right row had before it was sorted.
POSITION = create_column(get_integer_encoding(0, 2**31, False))
# For key OPERATOR target: whether each limit is the upper one, and what it adds to the target.
_LIMITS = {
    "equal": [(False, 0), (True, 1)],
    "not_equal": [(False, 0), (True, 1)],
    "less": [(True, 0)],
    "less_equal": [(True, 1)],
    "greater": [(False, 1)],
    "greater_equal": [(False, 0)],
}


class Limit(NamedTuple):
    """One end of a range: the first right row whose `key` has at least the code target + addend."""

    key: Operand
    target: Operand
    is_upper: bool
    addend: int

    def read_targets(self, left: Rows) -> Vector:
        """Return that code for each left row."""
        return add_constant(left.get_vector(self.target), self.addend, self.key.encoding.bit_width)

    def test_extreme(self, ranges: Ranges, left: Rows, exists: Reduction) -> Vector:
        """Return `exists` over the rows of each range that are within this limit."""
        function = "min" if self.is_upper else "max"
        reduction = Reduction(function, exists.conjuncts, self.key.encoding, self.key)
        is_below = to_numpy(ranges.compute_result(reduction)) < to_numpy(self.read_targets(left))
        return kernels.combine_bits(
            AND, from_numpy(is_below == self.is_upper), ranges.compute_result(exists)
        )


class KeyTest(NamedTuple):
    """A conjunct as limits on one key. For the kind not_equal, they hold where it does not."""

    kind: str
    limits: list[Limit]
    # What the limits assume of the rows of either side.
    validity: Sequence[Predicate] = ()

    @property
    def key(self) -> Operand:
        """The operand of the right rows."""
        return self.limits[0].key

    def has_key_of(self, other: "KeyTest") -> bool:
        """Return whether the two keys differ only by a constant or in their encoding."""
        return _find_terms(self.key) == _find_terms(other.key)


def _find_terms(key: Operand) -> dict[Operand, int]:
    return _find_terms(key.increasing_source) if key.increasing_source else get_linear_form(key)[0]


class SearchMethod:
    """Sorts the right rows by the keys of all equalities, and then by that of the orderings."""

    def __init__(
        self, right: Operator, equalities: Sequence[KeyTest], orderings: Sequence[KeyTest]
    ) -> None:
        self._tokens = right.tokens | POSITION.tokens
        self.keeps_order = all(right.is_sorted(test.key) for test in orderings)
        # The sort is stable, so rows with equal keys stay sorted by the keys that were before.
        sorted_tests = [
            test for test in equalities if self.keeps_order and right.is_sorted(test.key)
        ]
        tests = [test for test in equalities if test not in sorted_tests]
        self.sort_keys = pack_keys(
            [test.key for test in (*tests, *orderings[: not self.keeps_order])]
        )
        self._limits = [
            item for test in (*tests, *sorted_tests, *orderings) for item in test.limits
        ]
        # Whether each range starts with its patient's first right row.
        self.is_cumulative = all(limit.is_upper for limit in self._limits)

    def find_ranges(self, left: Rows, right: Rows) -> Ranges:
        """Return the range of each left row, all of whose patients have a right row."""
        spans = kernels.compress_vector(left.groups, right.groups)
        lows, highs = (
            kernels.broadcast_spans(kernels.compress_vector(ends, spans), left.starts)
            for ends in (right.offsets, right.limits)
        )
        ordered = sort_rows(right, self.sort_keys)
        rows = ordered or right
        if not self.keeps_order:
            positions = ordered.permutation if ordered else create_sequence(0, right.length)
            rows = Extended(rows, POSITION.tokens, lambda _: positions)
        for limit in self._limits:
            targets = limit.read_targets(left)
            keys = convert_vector(rows.get_vector(limit.key), targets.bit_width)
            found = kernels.search_ranges(keys, targets, lows, highs)
            lows, highs = (lows, found) if limit.is_upper else (found, highs)
        return Ranges(left, rows, self._tokens, lows, highs)


def bind_conjuncts(binder: Binder, condition: Expression | None) -> list[Predicate]:
    """Return the conjuncts of a join's condition, with the `comparison` that each one is."""
    if isinstance(condition, Operation) and condition.operator == "and":
        return list_conjuncts(
            item for part in condition.arguments for item in bind_conjuncts(binder, part)
        )
    conjuncts = list_conjuncts([binder.bind_condition(condition)])
    if isinstance(condition, Operation) and condition.operator in _LIMITS:
        a, b = map(binder.bind_operand, condition.arguments)
        for item in conjuncts:
            if a.tokens and b.tokens and not (item.tokens <= a.tokens or item.tokens <= b.tokens):
                item.comparison = condition.operator, a, b
    return conjuncts


def find_test(predicate: Predicate, right_tokens: Tokens) -> KeyTest | None:
    """Return the limits that are equivalent to predicate, if there are any."""
    return _solve_sum(predicate, right_tokens) or _compare_codes(predicate, right_tokens)


def _solve_sum(predicate: Predicate, right_tokens: Tokens) -> KeyTest | None:
    """Solve a range of a sum over both sides for its right terms."""
    if predicate.value_range is None or (
        predicate.comparison and not predicate.comparison[1].encoding.is_integer
    ):
        return None
    operand, minimum, maximum = predicate.value_range
    factors, constant = get_linear_form(operand)
    terms = [term for term in factors if term.tokens & right_tokens]
    if not terms or not all(term.tokens <= right_tokens for term in terms):
        return None
    sign = 1 if factors[terms[0]] > 0 else -1
    key_terms = [(term, sign * factors[term]) for term in terms]
    key = terms[0] if key_terms == [(terms[0], 1)] else combine_terms(key_terms)
    others = [(term, -sign * factor) for term, factor in factors.items() if term not in terms]
    ends = (minimum, operand.encoding.base, sign < 0), (maximum, operand.encoding.maximum, sign > 0)
    limits = []
    for value, extreme, is_upper in ends:
        if value != extreme or minimum == maximum:
            target = key and combine_terms(
                others, sign * (value - constant) + is_upper - key.encoding.base
            )
            if key is None or target is None:
                return None
            target = clamp_operand(target, 0, key.encoding.count)
            limits.append(Limit(key, target, is_upper, target.encoding.base))
    return KeyTest("equal" if minimum == maximum else "ordering", limits)


def _compare_codes(predicate: Predicate, right_tokens: Tokens) -> KeyTest | None:
    """Search for a left operand among the values of a right one, in any type."""
    if predicate.comparison is None:
        return None
    operator, operand, other = predicate.comparison
    ends = _LIMITS[operator]
    if other.tokens <= right_tokens:
        operand, other = other, operand
        ends = [(not is_upper, 1 - addend) for is_upper, addend in reversed(ends)]
    if not operand.tokens <= right_tokens or other.tokens & right_tokens:
        return None
    key, target = unify_terms([operand, other])
    if key is not operand:
        key.increasing_source = operand
    return KeyTest(
        operator if len(ends) == 2 else "ordering",
        [Limit(key, target, *end) for end in ends],
        [*get_validity(operand), *get_validity(other)],
    )
