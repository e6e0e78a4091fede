"""Rewrites a test of a flag or label, such as `eligible = 1`, as the conditions that set it."""

import functools
from collections.abc import Callable

from sqlglot import exp

from riverbend.inference.case_coverage import is_exhaustive
from riverbend.inference.sql_sources import is_aggregate, resolve_column
from riverbend.query.render.evaluation import execute_query
from riverbend.query.syntax.parsing import get_function_name, unwrap_parentheses
from riverbend.system.errors import InvalidRequestError

# A condition, and whether it is negated.
_Condition = tuple[exp.Expr, bool]
# The condition of a branch, and its result.
_Branch = tuple[exp.Expr, exp.Expr]


def list_flag_conditions(
    test: exp.Expr, is_negated: bool, has_outer_joins: bool
) -> list[_Condition] | None:
    """Return the conditions of the CASE or IF that test reads, and whether test negates each.

    Return None unless the branch that a row takes decides whether it passes test.
    """
    if test.find(exp.Query) or isinstance(test, exp.Column | exp.Join):
        return None
    operand, flag = test, None
    while flag is None:
        operands = [item for item in operand.iter_expressions() if item.find(exp.Column)]
        # A test of a sum or a count of flags is no test of each row's flag.
        if len(operands) != 1 or is_aggregate(operand):
            return None
        operand, value = operands[0], _resolve_value(operands[0], has_outer_joins)
        if _list_branches(value) or get_function_name(value) in ("min", "max"):
            flag = value
    evaluate = functools.partial(_evaluate_test, test, operand, is_negated)
    if (name := get_function_name(flag)) in ("min", "max"):
        flag = _resolve_value(flag.expressions[0], has_outer_joins)
        results = [result for _, result in _list_branches(flag) if result.is_number]
        extreme = (max if name == "max" else min)(
            results, key=lambda r: float(r.sql()), default=None
        )
        # Only a test that the extreme result fails is a condition on all of a patient's rows.
        if extreme is None or evaluate(extreme) is not False:
            return None
    conditions: list[_Condition] = []
    is_decided = _list_branches(flag) and None not in _trace_outcomes(flag, evaluate, conditions)
    return conditions if is_decided else None


def _trace_outcomes(
    node: exp.Expr, evaluate: Callable[[exp.Expr], bool | None], conditions: list[_Condition]
) -> set[bool | None]:
    """Return the outcomes of the test for node's results, and append the deciding conditions."""
    later: set[bool | None] = set()
    for condition, result in reversed(_list_branches(node)):
        outcomes = _trace_outcomes(unwrap_parentheses(result), evaluate, conditions)
        conditions += ((condition, not item) for item in outcomes if (not item) in later)
        later |= outcomes
    return later or {evaluate(node)}


def _resolve_value(node: exp.Expr, has_outer_joins: bool) -> exp.Expr:
    """Return the definition of a column that has exactly one, or else node."""
    node = unwrap_parentheses(node)
    if isinstance(node, exp.Column):
        match [item for item in resolve_column(node, has_outer_joins) if not item.is_star]:
            case [definition]:
                return _resolve_value(definition, has_outer_joins)
    return node


def _list_branches(node: exp.Expr) -> list[_Branch]:
    """Return the branches of a choice, with its ELSE last."""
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
    return branches


def _is_null(node: exp.Expr) -> bool:
    node = unwrap_parentheses(node)
    return _is_null(node.this) if isinstance(node, exp.Cast) else isinstance(node, exp.Null)


def _evaluate_test(
    test: exp.Expr, operand: exp.Expr, is_negated: bool, result: exp.Expr
) -> bool | None:
    """Return whether a row passes test if operand is result, or None if that depends on the row."""
    if isinstance(test, exp.Is) and isinstance(test.expression, exp.Null) and operand is test.this:
        return _is_null(result) != is_negated
    if result.find(exp.Column):
        return None
    instance = test.copy()
    instance.set("negate", None)
    pairs = zip(test.walk(), instance.walk(), strict=True)
    next(copy for node, copy in pairs if node is operand).replace(exp.paren(result))
    return evaluate_condition(f"{'NOT ' * is_negated}({instance.sql('duckdb')})")


@functools.lru_cache(maxsize=1_024)
def evaluate_condition(sql: str) -> bool | None:
    """Return whether a condition without columns is TRUE, or None if it has a parameter."""
    try:
        return bool(execute_query(f"SELECT {sql}")[0][0])
    except InvalidRequestError:
        return None
