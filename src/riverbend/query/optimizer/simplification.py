"""Folds constants and simplifies expressions, without changing any value."""

import functools
from collections.abc import Mapping

from riverbend.model.expressions import (
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    Value,
    walk_expression,
)
from riverbend.query import builders as build
from riverbend.query.render.evaluation import evaluate_constants


def is_constant(expression: Expression) -> bool:
    """Return whether `expression` reads neither a column nor a parameter."""
    return not any(isinstance(node, Column | Parameter) for node in walk_expression(expression))


@functools.lru_cache(maxsize=4096)
def _evaluate_constant(expression: Expression) -> Value:
    return evaluate_constants([expression], {})[0]


def simplify_expression(
    expression: Expression, constants: Mapping[Expression, Expression]
) -> Expression:
    """Return `expression` simplified, with the columns in `constants` replaced by their values."""
    results: dict[int, Expression] = {}

    def simplify_node(node: Expression) -> Expression:
        if not isinstance(node, Operation | Call):
            return constants.get(node, node)
        if id(node) not in results:
            results[id(node)] = _simplify_root(node, list(map(simplify_node, node.arguments)))
        return results[id(node)]

    return simplify_node(expression)


def _simplify_root(expression: Operation | Call, arguments: list[Expression]) -> Expression:
    simplified = build.replace_arguments(expression, arguments)
    if isinstance(expression, Operation):
        simplified = _simplify_operation(expression, arguments) or simplified
    if isinstance(simplified, Operation | Call) and all(
        isinstance(argument, Constant) for argument in simplified.arguments
    ):
        return Constant(_evaluate_constant(simplified), simplified.type)
    return simplified


def _simplify_operation(operation: Operation, arguments: list[Expression]) -> Expression | None:
    first = arguments[0]
    match operation.operator:
        case "and" | "or":
            absorbing = build.FALSE if operation.operator == "and" else build.TRUE
            is_decided = absorbing in arguments
            return absorbing if is_decided else build.make_connective(operation.operator, arguments)
        case "not":
            return build.make_not(first)
        case "is_null" if isinstance(first, Constant | Parameter):
            return build.make_constant(build.is_null_constant(first))
        case "is_null" if isinstance(first, Operation) and first.operator == "case":
            # The usual COUNT(CASE WHEN test THEN 1 END) counts the rows that pass the test.
            test, result, *others = first.arguments
            is_value = isinstance(result, Constant) and result.value is not None
            if is_value and len(others) == 1 and build.is_null_constant(others[0]):
                return build.make_not(build.make_is_true(test))
        case "equal" if isinstance(first, Constant) and first == arguments[1]:
            return None if first.value is None else build.TRUE
        case "coalesce" if isinstance(first, Constant) and first.value is not None:
            return first
        case "case" if first == build.TRUE:
            return arguments[1]
    return None


def simplify_condition(
    condition: Expression | None, constants: Mapping[Expression, Expression]
) -> Expression | None:
    """Return a simpler condition that is TRUE for the same rows, or None if it is for all."""
    if condition is None:
        return None
    parts = build.split_connective("and", simplify_expression(condition, constants))
    return build.make_condition(*map(_remove_truth_test, parts))


def _remove_truth_test(test: Expression) -> Expression:
    is_coalesce = isinstance(test, Operation) and test.operator == "coalesce"
    if isinstance(test, Operation) and is_coalesce and test.arguments[1:] == (build.FALSE,):
        return test.arguments[0]
    return test
