"""Solves the comparisons of a join for a key of its right rows."""

from collections.abc import Collection, Sequence
from functools import partial
from typing import NamedTuple

from riverbend.engine.compiled.ir.derived import Dictionary
from riverbend.engine.compiled.ir.masks import TRUE
from riverbend.engine.compiled.ir.packing import to_integer
from riverbend.engine.compiled.ir.values import (
    Value,
    to_value,
)
from riverbend.engine.compiled.operators.rows import (
    Rows,
    list_columns,
)
from riverbend.engine.compiled.scalars.expressions import (
    Row,
    evaluate,
)
from riverbend.engine.compiled.scalars.text_tests import MIRRORED_COMPARISONS
from riverbend.engine.compiled.scalars.texts import merge_dictionaries, recode_text
from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    Expression,
    Operation,
    is_shifted_date,
)

# A sum of expressions, each with the sign 1 or -1.
_Terms = tuple[tuple[int, Expression], ...]


class Comparison(NamedTuple):
    """`key operator bound`, where key reads only the right row, and bound only the left one."""

    key: _Terms
    operator: str
    bound: _Terms
    # That of both sides, if they are texts.
    dictionary: Dictionary | None = None

    def evaluate_side(self, terms: _Terms, row: Row) -> Value:
        """Return the value of key or bound as an integer."""
        values = [evaluate(node, row) for _, node in terms]
        if self.dictionary:
            return recode_text(values[0], self.dictionary)
        if len(terms) == 1 and terms[0][0] > 0:
            return to_integer(values[0])
        total = to_value(0)
        for (sign, _), value in zip(terms, values, strict=True):
            total = total + value if sign > 0 else total - value
        return total


class JoinSides(NamedTuple):
    """The inputs of a join."""

    left: Rows
    right: Rows
    right_columns: Collection[Expression]
    # Whether each step of both sides is a stored step of one table, whose index is in ORDINAL.
    shares_ordinals: bool = False

    def find_sides(self, *nodes: Expression | None) -> set[bool]:
        """Return False if nodes read a left column, and True if they read a right one."""
        return {column in self.right_columns for column in list_columns(*nodes)}

    def split_conditions(
        self, conditions: Sequence[Expression]
    ) -> tuple[list[Expression], list[Expression], list[Expression]]:
        """Return those that read no right column, only right columns, and both sides."""
        parts: tuple[list[Expression], list[Expression], list[Expression]] = [], [], []
        for condition in conditions:
            sides = self.find_sides(condition)
            parts[len(sides) if True in sides else 0].append(condition)
        return parts


def _list_terms(node: Expression, sign: int, sides: JoinSides, splits_dates: bool) -> _Terms:
    if isinstance(node, Operation) and node.operator in ("add", "subtract"):
        found = sides.find_sides(node)
        is_shift = splits_dates and True in found and is_shifted_date(node)
        if node.type.kind != "double" and (len(found) == 2 or is_shift):
            signs = sign, sign if node.operator == "add" else -sign
            parts = map(
                partial(_list_terms, sides=sides, splits_dates=splits_dates), node.arguments, signs
            )
            return tuple(term for part in parts for term in part)
    return ((sign, node),)


def _solve_comparison(node: Expression, sides: JoinSides, splits_dates: bool) -> Comparison | None:
    if not isinstance(node, Operation) or node.operator not in COMPARISON_OPERATORS:
        return None
    terms = [
        term
        for argument, sign in zip(node.arguments, (1, -1), strict=True)
        for term in _list_terms(argument, sign, sides, splits_dates)
    ]
    if any(len(sides.find_sides(item)) == 2 for _, item in terms):
        return None
    key = [term for term in terms if True in sides.find_sides(term[1])]
    sign, operator = key[0][0], node.operator
    comparison = Comparison(
        tuple((item_sign * sign, item) for item_sign, item in key),
        operator if sign > 0 else MIRRORED_COMPARISONS.get(operator, operator),
        tuple((-term[0] * sign, term[1]) for term in terms if term not in key),
    )

    def check_pair(left: Row, right: Row) -> Comparison | None:
        """Moving a term to the other side is exact only if no sum can overflow."""
        pair = left.add_readers(right.columns)
        values = {item: evaluate(item, pair).with_validity(TRUE) for _, item in terms}
        if dictionaries := [value.dictionary for value in values.values() if value.dictionary]:
            return comparison._replace(dictionary=merge_dictionaries(dictionaries))
        pair = pair.add_values(values)
        sums = [comparison.evaluate_side(side, pair) for side in (comparison.key, comparison.bound)]
        sums += (evaluate(argument, pair) for argument in node.arguments)
        return comparison if all(value.valid == TRUE for value in sums) else None

    return sides.left.probe_row(lambda left: sides.right.probe_row(partial(check_pair, left)))


class Search(NamedTuple):
    """A join's condition. The bounds have one key, and `others` are the remaining comparisons."""

    equalities: Sequence[Comparison]
    bounds: Sequence[Comparison]
    others: Sequence[Comparison]
    left_conditions: Sequence[Expression]
    right_conditions: Sequence[Expression]


def plan_search(sides: JoinSides, conditions: Sequence[Expression]) -> Search | None:
    """Return conditions as a Search, unless one that reads both sides is no such comparison."""
    left_conditions, right_conditions, links = sides.split_conditions(conditions)
    solved = (
        _solve_comparison(x, sides, True) or _solve_comparison(x, sides, False) for x in links
    )
    comparisons = [item for item in solved if item]
    if len(comparisons) < len(links):
        return None
    equalities = [item for item in comparisons if item.operator == "equal"]
    orderings = [item for item in comparisons if item.operator in MIRRORED_COMPARISONS]
    keys = [(item.key, item.dictionary) for item in orderings]
    bounds = [x for x in orderings if (x.key, x.dictionary) == max(keys, key=keys.count)]
    others = [item for item in comparisons if item not in (*equalities, *bounds)]
    return Search(equalities, bounds, others, left_conditions, right_conditions)
