"""Rewrites a test of a flag or label, such as `eligible = 1`, as the conditions that set it."""

from sqlglot import exp
from sqlglot.optimizer.simplify import simplify

from riverbend.inference.case_coverage import is_exhaustive
from riverbend.inference.sql_sources import resolve_column
from riverbend.query.syntax.parsing import get_function_name, unwrap_parentheses


def list_flag_conditions(
    test: exp.Expr, is_negated: bool, has_outer_joins: bool
) -> list[tuple[exp.Expr, bool]] | None:
    """Return the conditions of the CASE or IF that test reads, and whether test negates each.

    Return None unless the branch that a row takes decides whether it passes test.
    """
    if not isinstance(test, exp.Predicate) or test.find(exp.Query):
        return None
    operands = [item for item in test.iter_expressions() if item.find(exp.Column)]
    branches = _list_branches(operands[0], has_outer_joins) if len(operands) == 1 else []
    outcomes = [_evaluate_test(test, operands[0], result, is_negated) for _, result in branches]
    if not outcomes or None in outcomes:
        return None
    return [
        (branches[index][0], not outcome)
        for index, outcome in enumerate(outcomes)
        if any(later != outcome for later in outcomes[index + 1 :])
    ]


def _list_branches(node: exp.Expr, has_outer_joins: bool) -> list[tuple[exp.Expr, exp.Expr]]:
    """Return each condition and result of the choice whose value node has, with its ELSE last."""
    node = unwrap_parentheses(node)
    if isinstance(node, exp.Column):
        match [item for item in resolve_column(node, has_outer_joins) if not item.is_star]:
            case [definition]:
                return _list_branches(definition, has_outer_joins)
    if get_function_name(node) in ("min", "max"):
        return _list_branches(node.expressions[0], has_outer_joins)
    if isinstance(node, exp.Cast) and node.to.is_type(*exp.DataType.INTEGER_TYPES):
        condition = unwrap_parentheses(node.this)
        if isinstance(condition, exp.Predicate | exp.Connector):
            return [(condition, exp.Literal.number(1)), (exp.true(), exp.Literal.number(0))]
    if not (isinstance(node, exp.If) or (isinstance(node, exp.Case) and not node.this)):
        return []
    branches = [(item.this, item.args["true"]) for item in node.args.get("ifs") or [node]]
    default = node.args.get("default") or node.args.get("false")
    if default or not (isinstance(node, exp.Case) and is_exhaustive(node)):
        branches.append((exp.true(), default or exp.null()))
    flat_branches: list[tuple[exp.Expr, exp.Expr]] = []
    for condition, result in branches:
        is_nested = isinstance(unwrap_parentheses(result), exp.Case | exp.If)
        inner = _list_branches(result, has_outer_joins) if is_nested else []
        flat_branches += [(condition, item) for _, item in inner] + inner or [(condition, result)]
    return flat_branches


def _is_null(node: exp.Expr) -> bool:
    node = unwrap_parentheses(node)
    return _is_null(node.this) if isinstance(node, exp.Cast) else isinstance(node, exp.Null)


def _evaluate_test(
    test: exp.Expr, operand: exp.Expr, result: exp.Expr, is_negated: bool
) -> bool | None:
    """Return whether a row passes test if operand is result, or None if that depends on the row."""
    if isinstance(test, exp.Is) and isinstance(test.expression, exp.Null):
        return _is_null(result) != is_negated
    is_distinct_test = isinstance(test, exp.NullSafeEQ | exp.NullSafeNEQ)
    is_negated ^= isinstance(test, exp.NullSafeNEQ)
    if is_distinct_test:
        [other] = (item for item in test.iter_expressions() if item is not operand)
        if _is_null(other) or _is_null(result):
            return (_is_null(other) and _is_null(result)) != is_negated
    if result.find(exp.Column) or (isinstance(test, exp.In) and not test.expressions):
        return None
    if _is_null(result):
        return False
    if isinstance(test, exp.In):
        instance: exp.Expr = exp.or_(*map(result.eq, test.expressions), exp.false())
    elif is_distinct_test:
        instance = result.eq(other)
    else:
        instance = test.copy()
        instance.set("negate", None)
        instance.set(operand.arg_key or "this", result.copy())
    value = simplify(instance)
    return value.this != is_negated if isinstance(value, exp.Boolean) else None
