"""Tests that hold for ranges of sorted texts: comparisons, lists and prefixes.

The SQL and the parameters bound the number of ranges, so a private dictionary chooses nothing.
Binding finds each range by bisection.
"""

import bisect
from collections.abc import Sequence
from typing import Any, NamedTuple

from riverbend.engine.compiled.ir.derived import CALL_SECONDS, Cost, Derived, declare_cost
from riverbend.engine.compiled.ir.values import Value, to_boolean
from riverbend.engine.compiled.scalars.lookups import Ranges, test_ranges
from riverbend.engine.compiled.scalars.uniforms import (
    count_max_items,
    derive_uniforms,
    find_leaves,
    has_listed_values,
    list_declared_values,
    lower_uniform,
)
from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
)
from riverbend.query.builders import substitute_expressions
from riverbend.query.render.evaluation import evaluate_expression

_COMPARISON_SECONDS = 2.5e-7
MIRRORED_COMPARISONS = {
    "less": "greater",
    "less_equal": "greater_equal",
    "greater": "less",
    "greater_equal": "less_equal",
}


class TextTest(NamedTuple):
    """Compares the first prefix_length characters of text, or all, with operands."""

    text: Expression
    prefix_length: int | None
    # A comparison, in, like or starts_with.
    name: str
    # They read no column.
    operands: tuple[Expression, ...]


def match_text_test(node: Expression) -> TextTest | None:
    """Return node as a TextTest. A pattern of `like` may still be no prefix."""
    if not isinstance(node, Operation | Call) or node.arguments[0].type.kind != "text":
        return None
    name = node.operator if isinstance(node, Operation) else node.function
    if name not in (*COMPARISON_OPERATORS, "in", "like", "starts_with"):
        return None
    text, *operands = node.arguments
    if name in COMPARISON_OPERATORS and not find_leaves(text).columns:
        text, operands, name = operands[0], [text], MIRRORED_COMPARISONS.get(name, name)
    if not find_leaves(text).columns or any(find_leaves(item).columns for item in operands):
        return None
    return TextTest(*match_prefix(text), name, tuple(operands))


def match_prefix(node: Expression) -> tuple[Expression, int | None]:
    """Return the text and the length of which node is a prefix, or else node and None."""
    match node:
        case Call("left", (text, Constant(int(length)))) | Call(
            "substring", (text, Constant(1), Constant(int(length)))
        ) if 0 < length < 2**30:
            return text, length
    return node, None


def split_pattern(pattern: str) -> tuple[str, str]:
    """Return the characters of a pattern of `like` before its first wildcard, and the others."""
    length = len(pattern.replace("_", "%").partition("%")[0])
    return pattern[:length], pattern[length:]


def has_ranges(test: TextTest) -> bool:
    """Tell whether each operand selects one range of texts, with any parameters."""
    if test.name != "like":
        return True
    (pattern,) = test.operands
    parameters = find_leaves(pattern).parameters
    if not parameters:
        patterns = derive_uniforms([pattern]).compute_static()
    elif len(parameters) > 1 or parameters[0].is_list or not has_listed_values(parameters[0]):
        return False
    else:
        patterns, column = list_declared_values(parameters[0]), Column("p", parameters[0].type)
        if pattern != parameters[0]:
            expression = substitute_expressions(pattern, {parameters[0]: column})
            patterns = evaluate_expression(expression, {column.name: patterns}, {})
    return not any(split_pattern(item or "")[1].strip("%") for item in patterns)


def _count_search_cost(_: Sequence[Any], lengths: Sequence[int]) -> Cost:
    text_count, *_, operand_count = lengths
    level_seconds = _COMPARISON_SECONDS * 2 * operand_count
    return Cost(3 * CALL_SECONDS + (text_count.bit_length() + 8) * level_seconds, operand_count)


@declare_cost(_count_search_cost)
def find_text_ranges(
    texts: Sequence[str], prefix_length: int | None, name: str, operands: Sequence[str | None]
) -> Ranges:
    """Return the indexes of texts that pass a TextTest, as a range for each distinct operand."""
    ranges = []
    for operand in dict.fromkeys(item for item in operands if item is not None):
        length, is_prefix = prefix_length, name == "starts_with"
        if name == "like":
            operand, wildcards = split_pattern(operand)
            is_prefix = bool(wildcards)
        if is_prefix:
            length = min(len(operand), prefix_length or len(operand))
        start, end = (
            search(texts, operand, key=lambda text, length=length: text[:length])  # type: ignore[misc]
            for search in (bisect.bisect_left, bisect.bisect_right)
        )
        ends = {
            "less": (0, start),
            "less_equal": (0, end),
            "greater": (end, len(texts)),
            "greater_equal": (start, len(texts)),
        }
        ranges.append(ends.get(name, (start, end)))
    return ranges


def count_distinct_items(items: Sequence[object]) -> int:
    """Return the number of distinct items."""
    return len(set(items))


def lower_text_test(test: TextTest, text: Value) -> Value:
    """Return the result of test, which has_ranges, for the value of its text."""
    assert text.dictionary
    operands = derive_uniforms(test.operands)
    ranges = Derived(
        find_text_ranges, text.dictionary.texts, test.prefix_length, test.name, operands
    )
    max_count = sum(map(count_max_items, test.operands))
    mask = test_ranges(text, ranges, Derived(count_distinct_items, operands), max_count)
    valid = text.valid if test.name == "in" else text.valid & lower_uniform(test.operands[0]).valid
    return to_boolean(~mask if test.name == "not_equal" else mask, valid)
