"""Binds GROUP BY and the aggregates of a SELECT."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from sqlglot import exp

from riverbend.model.expressions import Expression, get_column_names
from riverbend.model.relations import Definition, Group, Relation, get_output_names
from riverbend.query import builders as build
from riverbend.query.binder.aggregate_calls import (
    AggregateCall,
    bind_call,
    find_aggregates,
    get_called_function,
)
from riverbend.query.binder.aggregates import AggregateLowering
from riverbend.query.binder.cell_tables import CellTableBuilder, GroupKey, check_constant_key
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.binder.value_tables import (
    add_patient_count,
    find_value_key,
    join_value_table,
    make_entry_condition,
)
from riverbend.query.refusals import RefusalError, locate_refusals
from riverbend.query.syntax.parsing import (
    get_function_name,
    get_position,
    get_row_items,
    unwrap_parentheses,
    walk_outside_subqueries,
)

# In the metadata of a SELECT with subtotals: the keys that normalization took for aliases.
RESOLVED_ALIASES = "resolved_aliases"


class SelectItem(NamedTuple):
    """One output column of a SELECT."""

    name: str
    node: exp.Expr
    # Whether `name` is an alias, which takes precedence over earlier items.
    overrides_name: bool = False


def find_select_aggregates(select: exp.Expr) -> list[exp.Expr]:
    """Return the aggregate calls that belong to `select`."""
    clauses = [select.args.get(name) for name in ("having", "qualify", "order", "distinct")]
    roots = [*select.expressions, *filter(None, clauses), *(select.args.get("windows") or ())]
    return [call for root in roots for call in find_aggregates(root)]


def find_item(items: Sequence[SelectItem], node: exp.Expr) -> SelectItem | None:
    """Return the item that `node` names by position or by name, if any."""
    if (position := get_position(node)) is not None:
        if not 1 <= position <= len(items):
            raise RefusalError(f"a column position must be from 1 to {len(items)}", node)
        return items[position - 1]
    is_name = isinstance(node, exp.Column) and not node.table
    matches = [item for item in items if is_name and item.name.lower() == node.name.lower()]
    aliases = [item for item in reversed(matches) if item.overrides_name]
    return next(iter(aliases or matches), None)


def apply_grouping(block: QueryBlock, select: exp.Expr, items: Sequence[SelectItem]) -> None:
    """Group the rows of `block` if `select` has GROUP BY, HAVING or an aggregate."""
    calls, group = find_select_aggregates(select), select.args.get("group")
    if not calls and not group and not select.args.get("having"):
        return
    for name in select.meta.get(RESOLVED_ALIASES, ()):
        if any(item.name.lower() == name.lower() for item in block.fields):
            raise RefusalError(
                f"with subtotals, the key {name} is both a column and an alias; rename the alias",
                select,
            )
    with locate_refusals(group or select):
        keys = _bind_keys(block, _list_key_nodes(block, group, items), items)
        is_across = block.level == "patient" and not block.is_per_patient(
            k.expression for k in keys
        )
        if block.level == "patient" and not is_across and not keys:
            raise RefusalError("move this aggregate to the outermost SELECT of the subquery")
        for key in keys:
            if is_across and not get_column_names(key.expression):
                check_constant_key(block, key)
        has_written_keys = bool(keys and group and not group.args.get("all"))
        keys = [key for key in keys if get_column_names(key.expression)]
        # Unlike a total, a group of no rows does not exist. A result shows empty cells anyway.
        if has_written_keys and not keys and (not is_across or select.parent_select):
            keys = [GroupKey(build.TRUE, exp.true(), ())]
        if is_across:
            _aggregate_patients(block, select, keys, calls, items)
        else:
            _group_rows(block, keys, calls)
    block.order_by = ()


def _list_key_nodes(
    block: QueryBlock, group: exp.Expr | None, items: Sequence[SelectItem]
) -> list[exp.Expr]:
    if group is None:
        return []
    if group.args.get("all"):
        return _list_plain_items(block, items)
    nodes = []
    for node in (item for key in group.expressions for item in get_row_items(key)):
        is_table_column = isinstance(node, exp.Column) and block.find_field(node.name, node.table)
        item = None if is_table_column else find_item(items, node)
        item = item or next((item for item in items if unwrap_parentheses(item.node) == node), None)
        nodes.append(item.node if item else node)
    return nodes


def _list_plain_items(block: QueryBlock, items: Sequence[SelectItem]) -> list[exp.Expr]:
    """Return the items that GROUP BY ALL groups by: those that involve no aggregate or window."""
    nodes, aggregated_names = [], set()
    for item in items:
        is_aggregated = any(find_aggregates(item.node)) or any(
            isinstance(part, exp.Window)
            or (
                isinstance(part, exp.Column)
                and part.name.lower() in aggregated_names
                and not block.find_field(part.name, part.table)
            )
            for part in walk_outside_subqueries(item.node)
        )
        if is_aggregated:
            aggregated_names.add(item.name.lower())
        else:
            nodes.append(item.node)
    return nodes


def _bind_keys(
    block: QueryBlock, nodes: Sequence[exp.Expr], items: Sequence[SelectItem]
) -> list[GroupKey]:
    keys: dict[Expression, GroupKey] = {}
    # KeySection.check_output examines the columns that are computed from the keys.
    output_names = [
        item.name
        for item in items
        if item.node in nodes
        or isinstance(item.node, exp.Column)
        or not (item.node.find(exp.Column) or any(find_aggregates(item.node)))
    ]
    for node in nodes:
        alias = next((item.name for item in items if item.node is node), "")
        expression = block.apply_keys(block.bind_alias(alias, node))
        names = [
            item.name
            for item in items
            if item.node == node or _get_plain_column(block, item.node) == expression
        ]
        key = keys.setdefault(expression, GroupKey(expression, node, names, output_names))
        merged_names = list(dict.fromkeys([*key.column_names, *names]))
        keys[expression] = key._replace(column_names=merged_names)
    return list(keys.values())


def _get_plain_column(block: QueryBlock, node: exp.Expr) -> Expression | None:
    item = block.find_field(node.name, node.table) if isinstance(node, exp.Column) else None
    return item.expression if item else None


def replace_rows(
    block: QueryBlock,
    relation: Relation,
    key_outputs: dict[Expression, Expression],
    results: dict[int, Expression],
) -> None:
    """Make `relation`, which aggregates the rows of `block`, the block's relation."""
    block.ungrouped_names = get_output_names(block.relation)
    block.relation, block.key_outputs = relation, key_outputs
    block.bound_nodes.update(results)


def lower_calls(
    block: QueryBlock, lowering: AggregateLowering, calls: Iterable[exp.Expr]
) -> dict[int, Expression]:
    """Return the value of each of `calls`, by the id of its node."""
    results = {}
    for node in calls:
        with locate_refusals(node):
            results[id(node)] = lowering.lower_call(bind_call(block, node))
    return results


def _group_rows(block: QueryBlock, keys: Sequence[GroupKey], calls: Sequence[exp.Expr]) -> None:
    lowering = AggregateLowering(block, [key.expression for key in keys])
    results = lower_calls(block, lowering, calls)
    definitions = []
    for key in keys:
        name = key.column_names[0] if key.column_names else "key"
        output = block.compilation.create_column(name, key.expression.type)
        definitions.append(Definition(output, key.expression))
    group = Group(block.relation, tuple(definitions), tuple(lowering.aggregates))
    replace_rows(block, group, {item.expression: item.output for item in definitions}, results)


def _aggregate_patients(
    block: QueryBlock,
    select: exp.Expr,
    keys: Sequence[GroupKey],
    calls: Sequence[exp.Expr],
    items: Sequence[SelectItem],
) -> None:
    if block.has_outer_reference:
        unit = block.compilation.schema.privacy_unit
        raise RefusalError(f"it mixes different patients' rows; match the outer row on {unit}")
    builder = CellTableBuilder(block, keys)
    # An output column's name can stand for the one aggregate in it that needs bounds.
    bounded_calls = [
        [call for call in find_aggregates(item.node) if not _is_count(call)] for item in items
    ]
    results = {}
    value_calls: dict[object, list[tuple[exp.Expr, AggregateCall]]] = {}
    for node in calls:
        name = next((item.name for item in items if item.node == node), "")
        owners = [
            (not any(call is node for call in item_calls), item.name)
            for item, item_calls in zip(items, bounded_calls, strict=True)
            if item_calls and all(call == node for call in item_calls)
        ]
        is_in_item = any(not is_other for is_other, _ in owners)
        column_names = [name for is_other, name in owners if not (is_other and is_in_item)]
        with locate_refusals(node):
            call = bind_call(block, node)
            if find_value_key(block, keys, call):
                value_calls.setdefault((call.arguments, call.condition), []).append((node, call))
            else:
                results[id(node)] = builder.add_call(call, node, name, column_names)
    # The first table must have every group, also one in which no row enters a call.
    groups = sorted(
        value_calls.values(), key=lambda group: make_entry_condition(block, group[0][1]) is not None
    )
    cells: Relation | None = None
    if results or not groups:
        cells = builder.register_table(select)
    elif keys and make_entry_condition(block, groups[0][0][1]) is not None:
        add_patient_count(block, builder, groups[0][0][1])
        cells = builder.register_table(select)
    for group in groups:
        with locate_refusals(group[0][0]):
            cells, values = join_value_table(block, keys, group, cells, builder.key_columns)
        results |= values
    assert cells is not None
    key_outputs: dict[Expression, Expression] = {
        key.expression: column for key, column in zip(keys, builder.key_columns, strict=True)
    }
    replace_rows(block, cells, key_outputs, results)
    block.level = "cells"


def _is_count(call: exp.Expr) -> bool:
    return get_function_name(get_called_function(call)).startswith("count")
