"""Rewrites a ranking of all patients' rows, as in a hand-written percentile, to one of cells.

The subquery with ROW_NUMBER() becomes a frequency table: one cell for each combination of its other
columns, with a row count and a range of row numbers. The SELECT that aggregates it weights each
cell by that count. The result is ordinary SQL, to which every rule of the binder applies.
"""

from collections.abc import Collection

from sqlglot import exp

from riverbend.query.binder.aggregate_calls import AGGREGATE_NAMES
from riverbend.query.binder.grouping import find_select_aggregates
from riverbend.query.refusals import format_node
from riverbend.query.syntax.parsing import (
    get_function_name,
    list_names,
    parse_sql,
    unwrap_parentheses,
)
from riverbend.query.syntax.references import find_only_reference

_COUNT = '" row count"'
_FIRST_SUFFIX = " of the first row"
_WEIGHT = f"sum(if($x IS NULL, 0, {_COUNT}))"
_SUM = f"sum(($x)::DOUBLE * {_COUNT})"
_SQUARES = f"abs(sum(($x)::DOUBLE * $x * {_COUNT}) - {_SUM} * {_SUM} / {_WEIGHT})"
_WEIGHTED_AGGREGATES = {
    "count": f"coalesce({_WEIGHT}, 0)",
    "sum": f"sum($x * {_COUNT})",
    "avg": f"{_SUM} / {_WEIGHT}",
    "var_pop": f"{_SQUARES} / {_WEIGHT}",
    "var_samp": f"{_SQUARES} / ({_WEIGHT} - 1)",
    "stddev_pop": f"sqrt({_SQUARES} / {_WEIGHT})",
    "stddev_samp": f"sqrt({_SQUARES} / ({_WEIGHT} - 1))",
}
_INEQUALITIES = (exp.LT, exp.LTE, exp.GT, exp.GTE)


def rewrite_ranking(window: exp.Window) -> bool:
    """Rewrite the SELECT of `window` and its reader in place. Return whether that is possible."""
    inner = window.parent_select
    table = find_only_reference(inner) if inner else None
    outer = table.parent_select if table else None
    if not inner or not table or not outer or not _has_plain_clauses(inner, table, outer):
        return False
    items = {item.alias_or_name.lower(): item.unalias() for item in inner.expressions}
    lifted = {name: node for name, node in items.items() if node.find(exp.Window, exp.Query)}
    rank_names = {name for name, node in lifted.items() if _list_row_numbers(node)}
    alias_names = {
        name
        for name, node in items.items()
        if name not in lifted and not (isinstance(node, exp.Column) and node.name.lower() == name)
    }
    calls = find_select_aggregates(outer)
    rank_count = sum(len(_list_columns(call, rank_names)) for call in calls)
    own_parts = [
        part for part in outer.iter_expressions() if part.arg_key not in ("with_", "from_")
    ]
    if not (
        len(items) == len(inner.expressions)
        and "" not in items
        and all(_can_lift(node, alias_names) for node in lifted.values())
        and calls
        and all(_can_weight(call, rank_names) for call in calls)
        and rank_count == sum(len(_list_columns(part, rank_names)) for part in own_parts)
    ):
        return False
    # A plain column that the reader omits, such as the patient, would only multiply the cells.
    read_names = list_names([*own_parts, *lifted.values()], exp.Identifier)
    unread_names = items.keys() - lifted.keys() - alias_names - read_names
    if unread_names == items.keys() - lifted.keys():
        # The frequency table needs a key.
        unread_names.clear()
    _group_rows(inner, {k: v for k, v in items.items() if k not in unread_names}, lifted)
    for item in outer.expressions:
        if not item.alias_or_name or get_function_name(item):
            item.replace(alias := exp.alias_(exp.Null(), format_node(item), quoted=True))
            alias.set("this", item)
    for call in calls:
        _weight_call(call, rank_names)
    return True


def _has_plain_clauses(inner: exp.Select, table: exp.Expr, outer: exp.Select) -> bool:
    group = inner.args.get("group")
    joins = outer.args.get("joins") or ()
    return (
        isinstance(table.parent, exp.From)
        and not any(map(inner.args.get, ("distinct", "qualify", "windows", "order", "limit")))
        and not (inner.args.get("offset") or inner.is_star or outer.is_star)
        and not (group and (group.args.get("all") or any(k.is_int for k in group.expressions)))
        and all(join.side in ("", "LEFT") and not join.method for join in joins)
    )


def _list_columns(node: exp.Expr, names: Collection[str]) -> list[exp.Identifier]:
    return [item for item in node.find_all(exp.Identifier) if item.name.lower() in names]


def _list_row_numbers(node: exp.Expr) -> list[exp.Window]:
    return [w for w in node.find_all(exp.Window) if get_function_name(w.this) == "row_number"]


def _find_linear_root(node: exp.Expr) -> exp.Expr:
    """Return the largest expression that is a linear function of `node`."""
    while isinstance(parent := node.parent, exp.Paren | exp.Add | exp.Sub | exp.Mul) or (
        isinstance(parent, exp.Div) and node.arg_key == "this"
    ):
        node = parent
    return node


def _can_lift(item: exp.Expr, alias_names: Collection[str]) -> bool:
    """Return whether `item` is the same in all rows of a cell, or linear in one row number."""
    numbers = _list_row_numbers(item)
    for window in item.find_all(exp.Window):
        is_total = get_function_name(window.this) == "count" and not window.args.get("order")
        is_total = is_total and window.this.expressions == [exp.Star()]
        if window.args.get("spec") or not (is_total or window in numbers):
            return False
    for part in item.dfs(prune=lambda node: isinstance(node, exp.Window | exp.Query)):
        if isinstance(part, exp.Column) or get_function_name(part) in AGGREGATE_NAMES:
            return False
    if item.find(exp.Query):
        # Above the frequency table, an alias would hide the column that a subquery reads.
        return not item.find(exp.Window) and not _list_columns(item, alias_names)
    return not numbers or (len(numbers) == 1 and _find_linear_root(numbers[0]) is item)


def _can_weight(call: exp.Expr, rank_names: Collection[str]) -> bool:
    """Return whether `call` follows from each cell's count, and its first and last row."""
    name = AGGREGATE_NAMES.get(get_function_name(call))
    if len(call.expressions) != 1 or call.find(exp.Distinct, exp.Order):
        return False
    if not (ranks := _list_columns(call, rank_names)):
        return name in ("min", "max", *_WEIGHTED_AGGREGATES)
    # One threshold divides a cell's rows in two, so the first and the last have every value.
    is_threshold = isinstance(_find_linear_root(ranks[0].parent or call).parent, _INEQUALITIES)
    return name in ("min", "max") and len(ranks) == 1 and is_threshold


def _weight_call(call: exp.Expr, rank_names: Collection[str]) -> None:
    name, (argument,) = AGGREGATE_NAMES[get_function_name(call)], call.expressions
    if name in _WEIGHTED_AGGREGATES:
        value = exp.Literal.number(1) if isinstance(argument, exp.Star) else exp.paren(argument)
        template = parse_sql(f"({_WEIGHTED_AGGREGATES[name]})")
        call.replace(template.transform(lambda n: value.copy() if n.key == "placeholder" else n))
    elif ranks := _list_columns(first := argument.copy(), rank_names):
        ranks[0].replace(exp.to_identifier(ranks[0].name + _FIRST_SUFFIX, quoted=True))
        function = "least" if name == "min" else "greatest"
        call.set("expressions", [exp.Anonymous(this=function, expressions=[first, argument])])


def _group_rows(inner: exp.Select, items: dict[str, exp.Expr], lifted: dict[str, exp.Expr]) -> None:
    """Replace `inner` by its frequency table, which computes the items `lifted`."""
    keys = {name: node for name, node in items.items() if name not in lifted}

    def add_key(node: exp.Expr) -> exp.Column:
        name = next((name for name, key in keys.items() if unwrap_parentheses(key) == node), None)
        if name is None:
            name = format_node(node)
            while name.lower() in map(str.lower, (*items, *keys)):
                name += " in the window"
            keys[name] = node.copy()
        return exp.column(name, quoted=True)

    def lift_windows(item: exp.Expr, is_first_row: bool) -> exp.Expr:
        holder = exp.paren(item)
        for window in list(holder.find_all(exp.Window)):
            order = window.args.get("order")
            terms = [term.this for term in order.expressions] if order else []
            for node in (*(window.args.get("partition_by") or ()), *terms):
                node.replace(add_key(unwrap_parentheses(node)))
            template = "sum(count(*)) OVER ()"
            if get_function_name(window.this) == "row_number":
                template = "sum(count(*)) OVER (ROWS UNBOUNDED PRECEDING)"
                template += " - count(*) + 1" * is_first_row
            total = window.replace(parse_sql(f"({template})"))
            for name in ("partition_by", "order"):
                next(total.find_all(exp.Window)).set(name, window.args.get(name))
        return holder

    columns = {name: lift_windows(node, False) for name, node in lifted.items()}
    for name, node in lifted.items():
        if _list_row_numbers(node):
            columns[name + _FIRST_SUFFIX] = lift_windows(node, True)
    cells = parse_sql(f"SELECT count(*) AS {_COUNT}")
    # As an output, a key that only a window reads could hide a name in the outer SELECT.
    for name in filter(items.__contains__, keys):
        cells.append("expressions", exp.column(name, quoted=True))
    for name, node in columns.items():
        cells.append("expressions", exp.alias_(node, name, quoted=True))
    cells.set("group", exp.Group(expressions=[exp.column(name, quoted=True) for name in keys]))
    cells.set("with_", inner.args.pop("with_", None))
    inner.set("expressions", [exp.alias_(node, name, quoted=True) for name, node in keys.items()])
    inner.replace(cells)
    cells.set("from_", exp.From(this=exp.Subquery(this=inner)))
