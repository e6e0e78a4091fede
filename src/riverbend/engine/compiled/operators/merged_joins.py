"""Tests in linear time for a match among the rows that are adjacent to a row in the stored order.

Both sides are rows of one table, and the join compares only its order column. If the matching keys
include or adjoin the left row's own key, the nearest distinct keys on each side decide the result.
A merge of the two sides' steps finds those with registers, where a search needs gathers.
"""

import math
from collections.abc import Iterator

from riverbend.engine.compiled.ir.control import Counter, Scalar, loop_until_exit, scale_frequency
from riverbend.engine.compiled.ir.masks import FALSE, TRUE, intersect_masks
from riverbend.engine.compiled.ir.memory import IndexArray, Register
from riverbend.engine.compiled.ir.values import Value, read_only_lane, to_boolean, to_value
from riverbend.engine.compiled.operators.join_conditions import Comparison, JoinSides, Search
from riverbend.engine.compiled.operators.rows import (
    ORDINAL,
    Rows,
    RowWriter,
    compute_columns,
    test_conditions,
)
from riverbend.engine.compiled.scalars.expressions import COMPARISONS, Row, evaluate
from riverbend.model.expressions import INTEGER, Column, Expression, Operation

_KEY = Column("#merged key", INTEGER)
_STRICT_OFFSETS = {"greater": 1, "less": -1}


def _split_sum(sign: int, node: Expression) -> Iterator[tuple[int, Expression]]:
    is_exact = node.type.kind != "double"
    if is_exact and isinstance(node, Operation) and node.operator in ("add", "subtract"):
        first, second = node.arguments
        yield from _split_sum(sign, first)
        yield from _split_sum(sign if node.operator == "add" else -sign, second)
    else:
        yield sign, node


def _is_order_key(sign: int, value: Value) -> bool:
    is_integer = value.element not in ("double", "i1") and not value.dictionary
    return sign > 0 and value.order_rank == 1 and is_integer


def _find_offset_range(sides: JoinSides, bound: Comparison) -> tuple[float, float]:
    """Return the range of the last key that satisfies bound, minus the left row's own key."""
    (key_sign, key), *others = bound.key
    terms = [term for item in bound.bound for term in _split_sum(*item)]
    values = sides.left.probe_values(node for _, node in terms)
    signed = [(sign, value) for (sign, _), value in zip(terms, values, strict=True)]
    own = next((item for item in signed if _is_order_key(*item)), None)
    if others or not own or not _is_order_key(key_sign, *sides.right.probe_values([key])):
        return -math.inf, math.inf
    signed.remove(own)
    ranges = [sorted((sign * value.low, sign * value.high)) for sign, value in signed]
    offset = _STRICT_OFFSETS.get(bound.operator, 0)
    return offset + sum(low for low, _ in ranges), offset + sum(high for _, high in ranges)


def _read_ordinal(row: Row) -> Scalar:
    """All lanes of a step have the same one."""
    return read_only_lane(evaluate(ORDINAL, row))


def _store_keys(right: Rows, search: Search) -> tuple[Rows, IndexArray]:
    """Return the right rows that can match, with only _KEY, and the ordinal of each step."""
    writer, ordinals = RowWriter(right.max_step_count), IndexArray(right.max_step_count)
    with right.filter_rows(search.right_conditions).iterate_rows() as (_, row):
        key = search.bounds[0].evaluate_side(search.bounds[0].key, row)
        step = writer.append_step(row.mask & key.valid, {_KEY: key.with_validity(TRUE)})
        ordinals.store_index(step, _read_ordinal(row))
    return writer.finish_rows(), ordinals


def _merge_steps(
    left: Rows, keys: tuple[Rows, IndexArray], search: Search, output: Column, is_reversed: bool
) -> Rows:
    """Test the two nearest distinct keys up to each left row, or from it on if is_reversed.

    The matches that left has in output remain.
    """
    (right, ordinals), merged_count = keys, Counter()
    template = right.probe_values([_KEY])[0].with_validity(FALSE)
    # Each iteration merges a right step, or ends the loop for a left one.
    iteration_count = left.max_step_count + right.max_step_count

    def test_match(row: Row) -> dict[Expression, Value]:
        nearest, second, ordinal = Register(template), Register(template), _read_ordinal(row)
        with loop_until_exit(iteration_count / left.max_step_count) as loop:
            count = merged_count.read_count()
            step = right.step_count - 1 - count if is_reversed else count
            other_ordinal = ordinals.load_index(step)
            is_beyond = other_ordinal < ordinal if is_reversed else other_ordinal > ordinal
            loop.exit_unless((count < right.step_count) > is_beyond)
            with scale_frequency(right.max_step_count / iteration_count):
                merged_count.write_count(count + 1)
                other, previous = right.read_row(step), nearest.read_value()
                key = evaluate(_KEY, other)
                second.write_value(previous, other.mask & ~key.equals(previous))
                nearest.write_value(key, other.mask)
        bounds = [(COMPARISONS[x.operator], x.evaluate_side(x.bound, row)) for x in search.bounds]
        has_match = FALSE
        for key in (nearest.read_value(), second.read_value()):
            has_match |= key.valid & intersect_masks(test(key, x) & x.valid for test, x in bounds)
        has_match &= test_conditions(search.left_conditions, row)
        has_match |= evaluate(output, row) > 0
        return {output: to_boolean(has_match).with_range(0, 1)}

    return compute_columns(left, test_match, is_reversed)


def merge_matches(sides: JoinSides, search: Search, output: Column) -> Rows | None:
    """Return the left rows with 1 in output if they have a match, unless no merge finds that."""
    if not sides.shares_ordinals or search.equalities or not search.bounds:
        return None
    starts, ends = [(-math.inf, -math.inf)], [(math.inf, math.inf)]
    for bound in search.bounds:
        is_end = bound.operator.startswith("less")
        (ends if is_end else starts).append(_find_offset_range(sides, bound))
    if max(high for _, high in starts) > 1 or min(low for low, _ in ends) < -1:
        return None
    directions = [False] * (max(low for low, _ in starts) <= 0)
    directions += [True] * (min(high for _, high in ends) >= 0 or not directions)
    rows = sides.left.define_columns({output: lambda _: to_value(0)})
    keys = _store_keys(sides.right, search)
    for is_reversed in directions:
        rows = _merge_steps(rows, keys, search, output, is_reversed)
    return rows
