"""Binds a whole query: a SELECT, a query in parentheses or a set operation."""

from collections.abc import Sequence
from dataclasses import replace

from sqlglot import exp

from riverbend.model.expressions import TEXT, Expression
from riverbend.model.relations import Join, UnionAll
from riverbend.query import builders as build
from riverbend.query.binder.aggregates import add_row_number
from riverbend.query.binder.constant_tables import bind_constant_table
from riverbend.query.binder.grouping import SelectItem
from riverbend.query.binder.joins import CELLS_WITH_ROWS
from riverbend.query.binder.scopes import BoundQuery, Environment, Field, QueryBlock, open_block
from riverbend.query.binder.selects import (
    apply_limit,
    bind_order_by,
    bind_select,
    finish_query,
    remove_duplicates,
)
from riverbend.query.binder.sources import add_ctes
from riverbend.query.refusals import RefusalError, locate_refusals


def bind_query(node: exp.Expr, environment: Environment) -> BoundQuery:
    """Return the rows of the query `node`."""
    with locate_refusals(node):
        environment.compilation.count_source()
        if isinstance(node, exp.Select):
            return bind_select(node, environment)
        if isinstance(node, exp.Values):
            return bind_constant_table(QueryBlock(environment), node)
        environment = add_ctes(environment, node)
        if isinstance(node, exp.Subquery):
            query = bind_query(node.this, environment)
        elif isinstance(node, exp.SetOperation):
            query = _bind_set_operation(node, environment)
        else:
            raise RefusalError("a SELECT is expected here")
        block = open_block(query, environment)
        items = [SelectItem(item.name, exp.column(item.name)) for item in query.fields]
        block.order_by = bind_order_by(block, node, items, query.fields) or block.order_by
        apply_limit(block, node)
        return finish_query(block, query.fields)


def _bind_set_operation(node: exp.SetOperation, environment: Environment) -> BoundQuery:
    left, right = bind_query(node.this, environment), bind_query(node.expression, environment)
    levels = {left.level, right.level}
    if levels == {"patient", "cells"}:
        raise RefusalError(CELLS_WITH_ROWS)
    if levels == {"patient", "constant"} or left.is_correlated != right.is_correlated:
        raise RefusalError("both sides must hold rows of the same patients; read the table in both")
    names, left_values, right_values = _align_columns(left, right, bool(node.args.get("by_name")))
    level = "cells" if "cells" in levels else left.level
    left = replace(left, level=level, fields=tuple(map(Field, names, left_values)), order_by=())
    right = replace(right, fields=tuple(map(Field, names, right_values)))
    is_distinct = bool(node.args.get("distinct"))
    if isinstance(node, exp.Union):
        block = open_block(_unite_queries(left, right, environment), environment)
    else:
        block = _match_queries(left, right, node, environment)
    return finish_query(
        block, remove_duplicates(block, block.fields) if is_distinct else block.fields
    )


def _align_columns(
    left: BoundQuery, right: BoundQuery, is_by_name: bool
) -> tuple[list[str], Sequence[Expression], Sequence[Expression]]:
    """Return the names of the result's columns, and each side's values in their common types."""
    names = [item.name for item in left.fields]
    sides = [[item.expression for item in query.fields] for query in (left, right)]
    if is_by_name:
        spellings = {item.name.lower(): item.name for item in (*left.fields, *right.fields)}
        names = list(spellings.values())
        lookups = [{item.name.lower(): item.expression for item in q.fields} for q in (left, right)]
        sides = [[lookup.get(name, build.NULL) for name in spellings] for lookup in lookups]
    elif len(sides[0]) != len(sides[1]):
        raise RefusalError(f"one side has {len(sides[0])} columns and the other {len(sides[1])}")
    pairs = [_unify_pair(*pair) for pair in zip(*sides, strict=True)]
    return names, [pair[0] for pair in pairs], [pair[1] for pair in pairs]


def _unify_pair(first: Expression, second: Expression) -> list[Expression]:
    # As in DuckDB, a column that is text on one side is text in the result.
    if any(value.type == TEXT and not build.is_null_constant(value) for value in (first, second)):
        return [build.make_cast(first, TEXT), build.make_cast(second, TEXT)]
    return build.unify_types([first, second])


def _unite_queries(left: BoundQuery, right: BoundQuery, environment: Environment) -> BoundQuery:
    create_column = environment.compilation.create_column
    columns = tuple(create_column(item.name, item.expression.type) for item in left.fields)
    inputs, sources = [left.relation], [tuple(item.expression for item in left.fields)]
    if isinstance(left.relation, UnionAll) and sources[0] == left.relation.columns:
        inputs, sources = list(left.relation.inputs), list(left.relation.sources)
    sources.append(tuple(item.expression for item in right.fields))
    union = UnionAll((*inputs, right.relation), columns, tuple(sources))
    fields = tuple(
        Field(item.name, column) for item, column in zip(left.fields, columns, strict=True)
    )
    return replace(left, relation=union, fields=fields)


def _match_queries(
    left: BoundQuery, right: BoundQuery, node: exp.Expr, environment: Environment
) -> QueryBlock:
    """Return the left rows that INTERSECT or EXCEPT keeps, before duplicates are removed."""
    blocks = [open_block(left, environment), open_block(right, environment)]
    rows = []
    for block in blocks:
        values = [item.expression for item in block.fields]
        block.require_per_patient(values, "select {unit} on both sides")
        rows.append(
            values if node.args.get("distinct") else [*values, add_row_number(block, values)]
        )
    tests = [
        build.make_not_distinct(first, second)
        if blocks[0].is_nullable(first) and blocks[1].is_nullable(second)
        else build.make_comparison("equal", first, second)
        for first, second in zip(*rows, strict=True)
    ]
    inputs = (blocks[0].relation, blocks[1].relation, build.make_condition(*tests))
    blocks[0].relation = Join("semi" if isinstance(node, exp.Intersect) else "anti", *inputs)
    return blocks[0]
