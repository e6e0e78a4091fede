"""Rewrites the syntax tree in place, so that the binder meets fewer forms."""

import itertools
import math

from sqlglot import exp

from riverbend.model.release import MAX_CELL_TABLES
from riverbend.query import limits
from riverbend.query.binder.aggregate_calls import AGGREGATE_NAMES, find_aggregates
from riverbend.query.binder.grouping import RESOLVED_ALIASES, find_select_aggregates
from riverbend.query.refusals import RefusalError, format_node
from riverbend.query.syntax.parsing import (
    get_function_name,
    get_position,
    get_row_items,
    unwrap_parentheses,
    walk_outside_subqueries,
)

# In the metadata of a NULL in a subtotal: the key that it stands for, whose type it has.
ABSENT_KEY = "absent_key"
_SUBTOTAL_NODES = (exp.Rollup, exp.Cube, exp.GroupingSets)
_GROUPING_FUNCTIONS = ("grouping", "grouping_id")
_MODIFIER_NAMES = ("with_", "order", "limit", "offset")
_GroupingSets = list[list[exp.Expr]]


def normalize_query(root: exp.Expr) -> exp.Expr:
    """Return `root` with unnest only in FROM, and without ROLLUP, CUBE or GROUPING SETS."""
    holder = exp.Subquery(this=root)
    copied_node_count = 0
    for select in reversed(list(root.find_all(exp.Select))):
        _move_unnest_to_from(select)
        group = select.args.get("group")
        if group and any(isinstance(key, _SUBTOTAL_NODES) for key in group.expressions):
            _remove_key_parentheses(select)
            sets = _combine_sets([_list_sets(key) for key in group.expressions], group)
            copied_node_count += len(sets) * sum(1 for _ in select.walk())
            if copied_node_count > limits.MAX_EXPRESSION_NODES:
                raise RefusalError("it has too many subtotals; list fewer grouping sets", group)
            _select_sort_keys(select)
            _expand_subtotals(select, sets)
    normalized: exp.Expr = holder.this.pop()
    return normalized


def _move_unnest_to_from(select: exp.Select) -> None:
    """Turn SELECT unnest(list) FROM t into SELECT item FROM t, unnest(list) AS item."""
    calls = [item.unalias() for item in select.expressions]
    calls = [call for call in calls if get_function_name(call) == "unnest"]
    # DuckDB unnests after grouping and windows, and a join would do so before them.
    parts = (part for item in select.expressions for part in walk_outside_subqueries(item))
    is_plain = not any(map(select.args.get, ("group", "qualify"))) and not any(
        isinstance(part, exp.Window | exp.Star) or get_function_name(part) in AGGREGATE_NAMES
        for part in parts
    )
    if len(calls) != 1 or not is_plain:
        return
    calls[0].replace(exp.column("unnest", table="unnest"))
    alias = exp.TableAlias(this=exp.to_identifier("unnest"))
    table = exp.Unnest(expressions=calls[0].expressions, alias=alias)
    if select.args.get("from_"):
        select.append("joins", exp.Join(this=table))
    else:
        select.set("from_", exp.From(this=table))


def _list_sets(key: exp.Expr) -> _GroupingSets:
    """Return the grouping sets that one item of GROUP BY stands for."""
    if isinstance(key, exp.GroupingSets):
        return [items for item in key.expressions for items in _list_sets(item)]
    if not isinstance(key, exp.Rollup | exp.Cube):
        return [get_row_items(key)]
    units = [get_row_items(item) for item in key.expressions]
    if isinstance(key, exp.Cube):
        return _combine_sets([[unit, []] for unit in units], key)
    _check_set_count(len(units) + 1, key)
    return [list(itertools.chain(*units[:count])) for count in range(len(units), -1, -1)]


def _combine_sets(factors: list[_GroupingSets], node: exp.Expr) -> _GroupingSets:
    _check_set_count(math.prod(map(len, factors)), node)
    return [list(itertools.chain(*choice)) for choice in itertools.product(*factors)]


def _check_set_count(count: int, node: exp.Expr) -> None:
    if not 1 <= count <= MAX_CELL_TABLES:
        raise RefusalError(f"write from 1 to {MAX_CELL_TABLES} grouping sets", node)


def _remove_key_parentheses(select: exp.Select) -> None:
    """Unwrap whole keys, items and arguments of GROUPING(), which are compared by their syntax."""
    nodes = [item.unalias() for item in select.expressions]
    for row in select.args["group"].find_all(exp.Tuple):
        nodes += row.expressions
    for node in [*nodes, *_list_grouping_arguments(select)]:
        if isinstance(node, exp.Paren):
            node.replace(unwrap_parentheses(node))


def _list_grouping_arguments(select: exp.Select) -> list[exp.Expr]:
    parts = (part for root in _list_output_roots(select) for part in walk_outside_subqueries(root))
    calls = (part for part in parts if get_function_name(part) in _GROUPING_FUNCTIONS)
    return [argument for call in calls for argument in call.expressions]


def _select_sort_keys(select: exp.Select) -> None:
    """Compute before the union each sort key that reads a column which an alias also names.

    Within an expression such a name means the column, but above the union only the alias exists.
    """
    names = {column.name.lower() for column in select.args["group"].find_all(exp.Column)}
    names |= {
        column.name.lower() for item in select.expressions for column in item.find_all(exp.Column)
    }
    names &= {item.alias.lower() for item in select.expressions}
    hidden_columns: list[exp.Column] = []
    for term in select.args["order"].expressions if select.args.get("order") else ():
        key = unwrap_parentheses(term.this)
        columns = () if isinstance(key, exp.Column) else key.find_all(exp.Column)
        if any(column.name.lower() in names for column in columns):
            name = f" sort key {len(hidden_columns)}"
            select.append("expressions", exp.alias_(key.copy(), name, quoted=True))
            hidden_columns.append(exp.column(name, quoted=True))
            term.set("this", hidden_columns[-1].copy())
    if hidden_columns:
        modifiers = {name: select.args.pop(name, None) for name in _MODIFIER_NAMES}
        outer = exp.Select(expressions=[exp.Star(except_=hidden_columns)], **modifiers)
        select.replace(outer)
        outer.set("from_", exp.From(this=exp.Subquery(this=select)))


def _expand_subtotals(select: exp.Select, sets: _GroupingSets) -> None:
    """Replace `select` by the UNION ALL of one SELECT for each of `sets`."""
    parts = [part for item in select.expressions for part in walk_outside_subqueries(item)]
    if (
        select.args.get("distinct")
        or select.args.get("qualify")
        or any(isinstance(part, exp.Window) for part in parts)
    ):
        raise RefusalError("with subtotals, put windows and DISTINCT in an outer SELECT", select)
    _check_alias_references(select)
    arguments = _list_grouping_arguments(select)
    argument_ids = set(map(id, arguments))
    parts = [part for part in parts if id(part) not in argument_ids]
    sets = [[_resolve_key(select, parts, key) for key in keys] for keys in sets]
    for argument in arguments:
        if isinstance(argument, exp.Column):
            argument.replace(_resolve_key(select, parts, argument).copy())
    _check_key_spellings(select, {key for keys in sets for key in keys})
    for item in select.expressions:
        if not isinstance(item, exp.Alias | exp.Column | exp.Star):
            item.replace(exp.alias_(item.copy(), format_node(item), quoted=True))
    modifiers = {name: select.args.pop(name, None) for name in _MODIFIER_NAMES}
    union: exp.Expr | None = None
    for keys in sets:
        branch = select.copy()
        branch.set("group", exp.Group(expressions=[key.copy() for key in keys]))
        _clear_absent_keys(branch, keys, {key for other in sets for key in other} - set(keys))
        union = (
            branch if union is None else exp.Union(this=union, expression=branch, distinct=False)
        )
    assert union is not None
    for name, value in modifiers.items():
        union.set(name, value)
    select.replace(union)


def _check_alias_references(select: exp.Select) -> None:
    """Refuse an alias that is read before grouping, since a subtotal changes what it stands for."""
    aliases = {
        item.alias.lower()
        for item in select.expressions
        if item.alias.lower() not in {column.name.lower() for column in item.find_all(exp.Column)}
    }
    roots = [*filter(None, [select.args.get("where")]), *find_select_aggregates(select)]
    for column in (column for root in roots for column in root.find_all(exp.Column)):
        if not column.table and column.name.lower() in aliases:
            raise RefusalError("with subtotals, repeat the alias's expression here", column)


def _check_key_spellings(select: exp.Select, keys: set[exp.Expr]) -> None:
    """Refuse two spellings of a key, since the expansion compares keys by their syntax."""
    advice = "with subtotals, write each key exactly as in GROUP BY, with the same case and table"
    for part in (
        part for root in _list_output_roots(select) for part in walk_outside_subqueries(root)
    ):
        if get_function_name(part) in _GROUPING_FUNCTIONS and not keys.issuperset(part.expressions):
            raise RefusalError(advice, part)
    qualifiers: dict[str, list[str]] = {}
    for column in {column for key in keys for column in key.find_all(exp.Column)}:
        qualifiers.setdefault(column.name.lower(), []).append(column.table.lower())
    for tables in qualifiers.values():
        if len(tables) > 1 and len(set(tables) - {""}) < len(tables):
            raise RefusalError(advice, select.args["group"])


def _list_output_roots(select: exp.Select) -> list[exp.Expr]:
    return [*select.expressions, *filter(None, [select.args.get("having")])]


def _resolve_key(select: exp.Select, selected_parts: list[exp.Expr], key: exp.Expr) -> exp.Expr:
    """Return the expression that `key` names by position or by alias."""
    for position, item in enumerate(select.expressions, 1):
        is_alias = isinstance(key, exp.Column) and key.name.lower() == item.alias.lower()
        if get_position(key) == position or (is_alias and key not in selected_parts):
            resolved: exp.Expr = item.unalias()
            if is_alias and not (isinstance(resolved, exp.Column) and resolved.this == key.this):
                select.meta.setdefault(RESOLVED_ALIASES, []).append(key.name)
            return resolved
    return key


def _clear_absent_keys(select: exp.Select, keys: list[exp.Expr], absent: set[exp.Expr]) -> None:
    """Replace each of `absent` by NULL outside aggregates, and evaluate GROUPING()."""
    for item in select.expressions:
        if item in absent and isinstance(item, exp.Column):
            item.replace(exp.alias_(item.copy(), item.name))
    roots = _list_output_roots(select)
    aggregate_ids = {id(call) for root in roots for call in find_aggregates(root)}
    stack = roots
    while stack:
        node = stack.pop()
        if get_function_name(node) in _GROUPING_FUNCTIONS:
            bits = "".join("0" if key in keys else "1" for key in node.expressions[:62])
            node.replace(exp.Literal.number(int("0" + bits, 2)))
        elif node in absent:
            node.replace(exp.Null()).meta[ABSENT_KEY] = node
        elif id(node) not in aggregate_ids and node not in keys and not isinstance(node, exp.Query):
            stack.extend(node.iter_expressions())
