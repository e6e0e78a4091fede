"""Tells whether the engine evaluates a join by searching, without listing its pairs of rows.

It sorts the right rows by the keys of all equalities and by one more key, so that each left row's
matches are a range. engine/operators/matching.py can do at least what this file promises.
"""

from riverbend.model.expressions import (
    DATE,
    Constant,
    Expression,
    Operation,
    get_column_names,
    is_shifted_date,
)
from riverbend.model.relations import Join, get_output_names
from riverbend.query.builders import make_and, split_connective
from riverbend.query.rewriting import list_expressions

_COMPARISONS = ("equal", "not_equal", "less", "less_equal", "greater", "greater_equal")
_SUBTRACTED_AGGREGATES = ("count", "sum")
_RANGE_AGGREGATES = (*_SUBTRACTED_AGGREGATES, "min", "max", "first")


def is_searched(join: Join) -> bool:
    """Return whether the work of `join` is n log n for a patient with n rows on each side."""
    names = get_output_names(join.right)
    if join.kind != "aggregate":
        return join.kind not in ("inner", "left") and _is_answered(join.condition, names, "exists")
    return all(
        _is_answered(make_and(join.condition, item.condition), names, item.function)
        and get_column_names(item.argument, *list_expressions(item.order_by)) <= names
        for item in join.aggregates
    )


def _is_answered(condition: Expression | None, names: set[str], function: str) -> bool:
    """Return whether searches give `function` over the rows of the columns `names` that match."""
    range_keys, excluded_count = [], 0
    for part in split_connective("and", condition):
        part_names = get_column_names(part)
        if part_names <= names or part_names.isdisjoint(names):
            continue
        if not isinstance(part, Operation) or not (key := _find_key(part, names)):
            return False
        excluded_count += part.operator == "not_equal"
        if part.operator not in ("equal", "not_equal"):
            range_keys.append(key)
    other_count = len(range_keys) - max(map(range_keys.count, range_keys), default=0)
    # One more comparison is a test of the range's extreme, or a difference of two counts.
    if function == "exists":
        return other_count + excluded_count <= 1
    functions = _SUBTRACTED_AGGREGATES if excluded_count else _RANGE_AGGREGATES
    return not other_count and excluded_count <= 1 and function in functions


def _find_key(comparison: Operation, names: set[str]) -> Expression | None:
    """Return the expression of the columns `names` that is compared with one of the others."""
    if comparison.operator not in _COMPARISONS:
        return None
    terms = [item for item in comparison.arguments if get_column_names(item) & names]
    match terms:
        case [Operation("subtract", (first, second)) as difference] if (
            _counts_date_units(difference) and not get_column_names(difference) <= names
        ):
            terms = [item for item in (first, second) if get_column_names(item) & names]
    if len(terms) > 1 or not get_column_names(key := terms[0]) <= names:
        return None
    while isinstance(key, Operation) and is_shifted_date(key):
        key = key.arguments[0]
    return key


def _counts_date_units(expression: Expression) -> bool:
    """Return whether `expression` is a sum of dates, years and months, which cannot overflow."""
    match expression:
        case Operation("add" | "subtract", terms) if expression.type != DATE:
            return all(map(_counts_date_units, terms))
        case Operation("year" | "month") | Operation("multiply", (Operation("year"), Constant(12))):
            return True
    return expression.type == DATE
