"""Binds a SELECT: its output columns, HAVING, QUALIFY, DISTINCT, ORDER BY and LIMIT."""

from collections.abc import Sequence
from dataclasses import replace

from sqlglot import exp

from riverbend.model.expressions import Expression, get_column_names
from riverbend.model.relations import Definition, Group, SortKey
from riverbend.query import builders as build
from riverbend.query.analysis.key_bands import find_banded_key, is_stored_spelling
from riverbend.query.binder.aggregate_calls import find_aggregates, make_sort_key
from riverbend.query.binder.aggregates import add_row_number
from riverbend.query.binder.grouping import SelectItem, apply_grouping, find_item, replace_rows
from riverbend.query.binder.joins import CELLS_WITH_ROWS, bind_rows
from riverbend.query.binder.scopes import BoundQuery, Environment, Field, QueryBlock
from riverbend.query.binder.windows import require_public_count
from riverbend.query.refusals import RefusalError, locate_refusals
from riverbend.query.syntax.parsing import get_row_items

_DISTINCT_ADVICE = (
    "select {unit} too; to list values, GROUP BY them with COUNT(*) and declare [keys]"
)


def bind_select(select: exp.Expr, environment: Environment) -> BoundQuery:
    """Return the rows of `select`."""
    block, items = bind_rows(select, environment)
    apply_grouping(block, select, items)
    block.add_filter(bind_having(block, select))
    block.allows_windows = True
    try:
        fields = bind_fields(block, items)
    except RefusalError as error:
        # A later item may rank all patients' rows, whose rewriting also makes this item valid.
        for item in items if error.reason == CELLS_WITH_ROWS else ():
            if item.node.find(exp.Window) and block.allows_windows:
                block.bind(item.node)
        raise
    if block.level == "cells":
        _check_key_outputs(block, items, fields, bool(select.args.get("group")))
    qualify = select.args.get("qualify")
    is_qualified = block.bind_final(qualify.this) if qualify else build.TRUE
    block.order_by = bind_order_by(block, select, items, fields) or block.order_by
    with locate_refusals(qualify or select):
        block.add_filter(is_qualified)
    if distinct := select.args.get("distinct"):
        with locate_refusals(select):
            fields = _apply_distinct(block, distinct, items, fields)
    apply_limit(block, select)
    if block.level == "patient" and block.has_outer_reference and not block.links.is_correlated:
        unit = block.compilation.schema.privacy_unit
        raise RefusalError(f"it reads other patients' rows; match the outer row on {unit}", select)
    return finish_query(block, fields)


def _check_key_outputs(
    block: QueryBlock, items: Sequence[SelectItem], fields: Sequence[Field], is_grouped: bool
) -> None:
    section, keys = block.compilation.declarations.keys, block.compilation.declared_keys
    for item, field in zip(items, fields, strict=True):
        arguments = block.compilation, field.name, field.expression, block.relation
        if is_stored_spelling(*arguments):
            continue
        if is_grouped and not any(find_aggregates(item.node)):
            section.check_output(item.name, item.node, field.expression.type, keys)
        if find_banded_key(*arguments):
            raise section.build_ambiguity_error(field.name)


def finish_query(block: QueryBlock, fields: Sequence[Field]) -> BoundQuery:
    """Return the rows of `block` with the output columns `fields`."""
    projected = block.project_fields(fields, keeps_constants=True)
    is_correlated = block.level == "patient" and block.links.is_correlated
    return BoundQuery(block.relation, block.level, projected, is_correlated, block.order_by)


def bind_having(block: QueryBlock, select: exp.Expr) -> Expression:
    """Return the condition of HAVING, or TRUE."""
    having = select.args.get("having")
    if having is None:
        return build.TRUE
    block.prefers_aliases = True
    with locate_refusals(having):
        condition = build.make_and(block.bind_final(having.this))
    block.prefers_aliases = False
    return condition


def bind_fields(block: QueryBlock, items: Sequence[SelectItem]) -> tuple[Field, ...]:
    """Return the output columns `items`."""
    return tuple(
        Field(item.name, block.apply_keys(block.bind_alias(item.name, item.node), item.node))
        for item in items
    )


def _bind_output_reference(
    block: QueryBlock, node: exp.Expr, items: Sequence[SelectItem], fields: Sequence[Field]
) -> Expression:
    """Bind a term of ORDER BY or DISTINCT ON, in which output columns take precedence."""
    if isinstance(node, exp.PositionalColumn):
        node = node.this
    value = node.this if isinstance(node, exp.Neg) else node
    is_position = isinstance(node, exp.Literal) and node.is_int
    if not is_position and isinstance(
        value, exp.Literal | exp.Null | exp.Boolean | exp.Placeholder
    ):
        raise RefusalError(
            "a constant has no effect here; write a column's position, or its name without "
            "single quotes",
            node,
        )
    item = find_item(items, node) or next((item for item in items if item.node == node), None)
    if item is None:
        return block.bind_final(node)
    # The items of a set operation are equal if their names are.
    index = list(map(id, items)).index(id(item))
    return fields[index].expression


def bind_order_by(
    block: QueryBlock, query: exp.Expr, items: Sequence[SelectItem], fields: Sequence[Field]
) -> tuple[SortKey, ...]:
    """Return the sort keys of the ORDER BY of `query`."""
    order = query.args.get("order")
    keys = []
    for term in order.expressions if order else ():
        if isinstance(term.this, exp.Var) and term.this.name.upper() == "ALL":
            values = [item.expression for item in fields]
        elif len(nodes := get_row_items(term.this)) > 1:
            values = list(map(block.bind_final, nodes))
        else:
            values = [_bind_output_reference(block, node, items, fields) for node in nodes]
        keys += [make_sort_key(block, term, value) for value in values if get_column_names(value)]
    return tuple(keys)


def _apply_distinct(
    block: QueryBlock, distinct: exp.Expr, items: Sequence[SelectItem], fields: tuple[Field, ...]
) -> tuple[Field, ...]:
    if distinct.args.get("on"):
        nodes = get_row_items(distinct.args["on"])
        keys = [_bind_output_reference(block, node, items, fields) for node in nodes]
        block.require_per_patient(keys, "add {unit} to DISTINCT ON")
    else:
        keys = [item.expression for item in fields]
        is_ordered = distinct.parent and distinct.parent.args.get("order")
        if not is_ordered or all(key.expression in keys for key in block.order_by):
            return remove_duplicates(block, fields)
        # Each distinct row takes the position of the first of its duplicates.
        block.require_per_patient(keys, _DISTINCT_ADVICE)
    row_number = add_row_number(block, keys, block.order_by)
    block.add_filter(build.make_comparison("equal", row_number, build.ONE))
    return fields


def remove_duplicates(block: QueryBlock, fields: Sequence[Field]) -> tuple[Field, ...]:
    """Keep one row of `block` for each distinct value of `fields`, and return their columns."""
    block.require_per_patient((item.expression for item in fields), _DISTINCT_ADVICE)
    outputs = {
        item.expression: block.compilation.create_column(item.name, item.expression.type)
        for item in fields
    }
    keys = tuple(Definition(output, expression) for expression, output in outputs.items())
    replace_rows(block, Group(block.relation, keys, ()), dict(outputs.items()), {})
    sorted_values = (
        build.substitute_expressions(key.expression, outputs) for key in block.order_by
    )
    block.order_by = tuple(
        SortKey(value, key.descending, key.nulls_first)
        for key, value in zip(block.order_by, sorted_values, strict=True)
        if block.ungrouped_names.isdisjoint(get_column_names(value))
    )
    return tuple(replace(item, expression=outputs[item.expression]) for item in fields)


def get_limit(query: exp.Expr) -> exp.Expr | None:
    """Return the row count of LIMIT or FETCH FIRST."""
    limit = query.args.get("limit")
    if isinstance(limit, exp.Fetch):
        return limit.args.get("count") or exp.Literal.number(1)
    return limit.expression if limit else None


def apply_limit(block: QueryBlock, query: exp.Expr) -> None:
    """Keep the rows that LIMIT and OFFSET select."""
    limit, offset = get_limit(query), query.args.get("offset")
    if limit is None and offset is None:
        return
    with locate_refusals(query.args.get("limit") or query.args["offset"]):
        block.require_per_patient(
            [],
            "put LIMIT after the aggregation, or keep each patient's first rows with "
            "QUALIFY ROW_NUMBER() OVER (PARTITION BY {unit} ORDER BY ...) <= n",
        )
        position: Expression = add_row_number(block, [], block.order_by)
        if offset is not None:
            skipped_count = require_public_count(block, block.bind(offset.expression), "OFFSET")
            block.add_filter(build.make_comparison("greater", position, skipped_count))
        if limit is not None:
            last = require_public_count(block, block.bind(limit), "LIMIT")
            last = last if offset is None else build.make_add(last, skipped_count)
            block.add_filter(build.make_comparison("less_equal", position, last))
