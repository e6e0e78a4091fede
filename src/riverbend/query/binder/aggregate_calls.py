"""Reads the call of an aggregate or window function: its arguments and its modifiers."""

from collections.abc import Iterator
from dataclasses import dataclass

from sqlglot import exp

from riverbend.model.expressions import DOUBLE, Expression, get_column_names
from riverbend.model.relations import SortKey
from riverbend.query import builders as build
from riverbend.query.binder.constant_tables import evaluate_constant, is_list
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import get_function_name, get_row_items

# Each canonical name, with its number of arguments and its other spellings.
_AGGREGATES = {
    "count": (1, "count_star"),
    "count_if": (1, "countif"),
    "sum": (1, "fsum"),
    "avg": (1, "mean favg"),
    "min": (1, ""),
    "max": (1, ""),
    "bool_or": (1, ""),
    "bool_and": (1, ""),
    "first": (1, "arbitrary"),
    "last": (1, ""),
    "any_value": (1, ""),
    "arg_min": (2, "argmin min_by"),
    "arg_max": (2, "argmax max_by"),
    "arg_min_null": (2, ""),
    "arg_max_null": (2, ""),
    "mode": (1, ""),
    "var_samp": (1, "variance"),
    "var_pop": (1, ""),
    "stddev_samp": (1, "stddev"),
    "stddev_pop": (1, ""),
    "median": (1, ""),
    "quantile_cont": (2, "percentile_cont"),
    "quantile_disc": (2, "percentile_disc quantile approx_quantile"),
    "product": (1, ""),
    **dict.fromkeys(("corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept"), (2, "")),
}
AGGREGATE_NAMES = {
    spelling: name
    for name, (_, others) in _AGGREGATES.items()
    for spelling in (name, *others.split())
}
_MODIFIER_NODES = (exp.Filter, exp.WithinGroup, exp.IgnoreNulls, exp.RespectNulls)


@dataclass(frozen=True)
class AggregateCall:
    """A bound call. `arguments` is empty for COUNT(*), and a quantile's level is in `fraction`."""

    name: str
    argument_nodes: tuple[exp.Expr, ...]
    arguments: tuple[Expression, ...]
    condition: Expression | None
    is_distinct: bool
    ignores_nulls: bool
    order_by: tuple[SortKey, ...]
    fraction: float


def get_called_function(node: exp.Expr) -> exp.Expr:
    """Return `node` without FILTER, WITHIN GROUP and IGNORE NULLS."""
    while isinstance(node, _MODIFIER_NODES):
        node = node.this
    return node


def find_aggregates(node: exp.Expr) -> Iterator[exp.Expr]:
    """Yield the outermost aggregate calls in `node`, other than in subqueries or before OVER."""
    stack = [node]
    while stack:
        node = stack.pop()
        is_windowed = _is_windowed(node)
        if get_function_name(get_called_function(node)) in AGGREGATE_NAMES and not is_windowed:
            yield node
        elif not isinstance(node, exp.Query):
            stack.extend(node.iter_expressions(reverse=True))


def _is_windowed(node: exp.Expr) -> bool:
    while node.arg_key == "this" and isinstance(node.parent, _MODIFIER_NODES):
        node = node.parent
    return node.arg_key == "this" and isinstance(node.parent, exp.Window)


def make_sort_key(block: QueryBlock, node: exp.Expr, expression: Expression) -> SortKey:
    """Return the sort key for `expression`, with the direction of the ORDER BY term `node`."""
    is_descending = bool(node.args.get("desc"))
    if len(get_row_items(node.this)) > 1:
        # Within a row value, NULL is the greatest.
        return SortKey(expression, is_descending, nulls_first=is_descending)
    return SortKey(expression, is_descending, bool(node.args.get("nulls_first")))


def bind_sort_keys(block: QueryBlock, order: exp.Expr | None) -> tuple[SortKey, ...]:
    """Return the keys of the ORDER BY of an aggregate or of a window."""
    return tuple(
        make_sort_key(block, term, block.bind_final(item))
        for term in (order.expressions if order else ())
        for item in get_row_items(term.this)
    )


def bind_call(block: QueryBlock, node: exp.Expr) -> AggregateCall:
    """Bind the arguments and modifiers of the aggregate or window function call `node`."""
    function = get_called_function(node)
    name = get_function_name(function)
    name = AGGREGATE_NAMES.get(name, name)
    modifiers: dict[type, exp.Expr] = {}
    while node is not function:
        modifiers[type(node)], node = node, node.this
    nodes = []
    for argument in function.expressions:
        while isinstance(argument, exp.Order | exp.IgnoreNulls | exp.RespectNulls):
            modifiers[type(argument)], argument = argument, argument.this
        if isinstance(argument, exp.Distinct):
            modifiers[exp.Distinct] = argument
            nodes += argument.expressions
        elif argument is not None and (name != "count" or not isinstance(argument, exp.Star)):
            nodes.append(argument)
    order = modifiers.get(exp.Order)
    if exp.WithinGroup in modifiers:
        terms = modifiers[exp.WithinGroup].expression.expressions
        if len(terms) != 1 or terms[0].args.get("desc"):
            raise RefusalError("write WITHIN GROUP (ORDER BY value), in ascending order")
        nodes.insert(0, terms[0].this)
        if name == "mode":
            order = modifiers[exp.WithinGroup].expression
    if order and name.startswith(("quantile", "median")):
        raise RefusalError("remove ORDER BY; for descending order, subtract the level from 1")
    is_distinct = exp.Distinct in modifiers
    expected_count = _AGGREGATES[name][0] if name in _AGGREGATES else len(nodes)
    if len(nodes) != expected_count and (name != "count" or nodes or is_distinct):
        raise RefusalError(f"give {function.name} {expected_count} arguments, not {len(nodes)}")
    fraction = _bind_fraction(block, nodes.pop()) if name.startswith("quantile") else 0.5
    items = nodes
    if (name == "count" and is_distinct) or name.startswith("arg_"):
        items = [*nodes[:-1], *get_row_items(nodes[-1])]
    condition = None
    if exp.Filter in modifiers:
        condition = build.make_condition(block.bind_final(modifiers[exp.Filter].expression.this))
    arguments = tuple(map(block.bind_final, items))
    names = get_column_names(*arguments, condition)
    if names and names <= block.links.outer_names:
        raise RefusalError(
            "it reads only columns of the outer query, so it would aggregate that query's rows; "
            "read a column of the subquery's own table, or move the aggregate out of the subquery"
        )
    return AggregateCall(
        name="quantile_cont" if name == "median" else name,
        argument_nodes=tuple(nodes),
        arguments=arguments,
        condition=condition,
        is_distinct=is_distinct,
        ignores_nulls=exp.IgnoreNulls in modifiers,
        order_by=bind_sort_keys(block, order),
        fraction=fraction,
    )


def _bind_fraction(block: QueryBlock, node: exp.Expr) -> float:
    if is_list(block, node):
        raise RefusalError("write one column for each quantile; they share one histogram")
    level = build.coerce_value(block.bind(node), DOUBLE)
    fraction = evaluate_constant(level, "the quantile's level")
    if not isinstance(fraction, float) or not 0 <= fraction <= 1:
        raise RefusalError("the quantile's level must be from 0 to 1")
    return fraction
