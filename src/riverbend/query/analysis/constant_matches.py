"""Bounds how many rows of a constant table, such as a code list, one row of a patient can match."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Any

from riverbend.model.expressions import (
    INTEGER,
    Call,
    Constant,
    Expression,
    Operation,
    get_column_names,
)
from riverbend.model.relations import Values, get_output_names
from riverbend.query.builders import split_connective


def count_constant_matches(condition: Expression | None, table: Values, is_bound: bool) -> int:
    """Return a bound on the rows of `table` that a join on `condition` pairs with one left row.

    Unless the condition is_bound for each row of `table`, only an equality avoids any pairs.
    """
    items: dict[Expression, list[Expression]] = {
        column: [row[index] for row in table.rows] for index, column in enumerate(table.columns)
    }
    names, counts = get_output_names(table), [len(table.rows)]
    # By an expression of the left row: a column that is at most it, and one that is at least it.
    lower_columns, upper_columns = {}, {}
    for part in split_connective("and", condition):
        for operator, value, column in _list_comparisons(part):
            if column not in items or get_column_names(value) & names:
                continue
            if operator == "equal":
                counts.append(_count_overlapping_ranges(items[column], items[column]))
            elif operator == "starts_with" and is_bound:
                counts.append(_count_overlapping_prefixes(items[column]))
            elif operator == "greater":
                lower_columns[value] = items[column]
            elif operator == "less":
                upper_columns[value] = items[column]
        if is_bound and (patterns := _list_like_patterns(part, names)):
            duplicate_count = max(len(table.rows) - len(patterns), 0)
            counts.append(_count_overlapping_prefixes(patterns) + duplicate_count)
    for value in lower_columns.keys() & upper_columns.keys() if is_bound else ():
        counts.append(_count_overlapping_ranges(lower_columns[value], upper_columns[value]))
    return max(min(counts), 1)


def _list_comparisons(test: Expression) -> Iterator[tuple[str, Expression, Expression]]:
    """Yield `test` in both orders of its arguments. Here less and greater include equality."""
    match test:
        case Call("starts_with", (text, prefix)):
            yield "starts_with", text, prefix
        case Operation("equal", arguments):
            for first, second in (arguments, arguments[::-1]):
                yield "equal", first, second
                match first:
                    case Call("left", (text, size)) if size == Call("length", (second,), INTEGER):
                        yield "starts_with", text, second
        case Operation("less" | "less_equal", (low, high)) | Operation(
            "greater" | "greater_equal", (high, low)
        ):
            yield from (("less", low, high), ("greater", high, low))


def _list_like_patterns(test: Expression, names: set[str]) -> list[Expression]:
    """Return the patterns of a LIKE on one of the columns `names`, which is bound as a CASE."""
    if not isinstance(test, Operation) or test.operator != "case":
        return []
    patterns, operands = [], set()
    for branch in zip(test.arguments[:-1:2], test.arguments[1::2], strict=True):
        match branch:
            case Operation("equal", (key, Constant())), Operation("like", (text, pattern)):
                patterns.append(pattern)
                operands.add((key, text))
            case _:
                return []
    (key, text), default = operands.pop(), test.arguments[-1]
    key_names = get_column_names(key)
    is_lookup = len(key_names) == 1 and key_names <= names and not get_column_names(text) & names
    return patterns if is_lookup and not operands and default == Constant(None, test.type) else []


def _count_overlapping_prefixes(patterns: Sequence[Expression]) -> int:
    texts = [str(item.value) for item in patterns if isinstance(item, Constant)]
    counts = Counter(re.split("[%_]", text)[0] for text in texts)
    totals = (sum(counts[text[:end]] for end in range(len(text) + 1)) for text in counts)
    return max(totals, default=0) + len(patterns) - len(texts)


def _count_overlapping_ranges(lows: Sequence[Expression], highs: Sequence[Expression]) -> int:
    """A range with a parameter counts as overlapping all others."""
    ends: list[tuple[Any, bool]] = []
    count = 0
    for low, high in zip(lows, highs, strict=True):
        if not (isinstance(low, Constant) and isinstance(high, Constant)):
            count += 1
        elif low.value is not None and high.value is not None:
            pair: list[tuple[Any, bool]] = [(low.value, False), (high.value, True)]
            ends += pair if pair[0] < pair[1] else []
    max_count = count
    for _, is_high in sorted(ends):
        count += -1 if is_high else 1
        max_count = max(max_count, count)
    return max_count
