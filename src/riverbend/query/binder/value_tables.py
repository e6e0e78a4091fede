"""MIN, MAX and COUNT(DISTINCT) across patients, over values that are declared under [keys].

Hospitals release an ordinary table of patient counts, with the value as one more key. The client
aggregates the keys of its cells that are not empty, so no patient's own value is released.
"""

import copy
from collections.abc import Sequence
from dataclasses import replace

from sqlglot import exp

from riverbend.model.expressions import Column, Constant, Expression, get_column_names
from riverbend.model.relations import Definition, Filter, Group, Join, Relation
from riverbend.query import builders as build
from riverbend.query.binder.aggregate_calls import AggregateCall
from riverbend.query.binder.aggregates import AggregateLowering
from riverbend.query.binder.cell_tables import CellTableBuilder, GroupKey
from riverbend.query.binder.scopes import BoundQuery, QueryBlock, open_block
from riverbend.query.syntax.parsing import parse_sql


def find_value_key(
    block: QueryBlock, keys: Sequence[GroupKey], call: AggregateCall
) -> GroupKey | None:
    """Return the argument of `call` as a key, if only its set of declared values matters."""
    is_count = call.name == "count" and call.is_distinct and len(call.arguments) == 1
    if not is_count and call.name not in ("min", "max"):
        return None
    # The least of texts or Booleans would have no interval.
    excluded_kinds = ("identifier",) if is_count else ("identifier", "text", "boolean")
    if call.arguments[0].type.kind in excluded_kinds or not get_column_names(*call.arguments):
        return None
    names = [n for key in keys if key.expression != call.arguments[0] for n in key.column_names]
    key = GroupKey(call.arguments[0], call.argument_nodes[0], (), names)
    entry = block.compilation.declarations.keys.find_entry((), key.node, names)
    return None if entry is None else key


def make_entry_condition(block: QueryBlock, call: AggregateCall) -> Expression | None:
    """Return the test for a row that enters `call`, or None if every row does."""
    return build.make_condition(call.condition, block.make_presence_test(call.arguments[0]))


def add_patient_count(block: QueryBlock, builder: CellTableBuilder, call: AggregateCall) -> None:
    """Add the count of all patients of each cell to `builder`, in place of `call`."""
    patient = Constant(0, block.compilation.patient_type)
    count = replace(call, name="count", arguments=(patient,), is_distinct=True, condition=None)
    unit = exp.to_identifier(block.compilation.schema.privacy_unit).sql("duckdb")
    builder.add_call(count, parse_sql(f"COUNT(DISTINCT {unit})"), "", ())


def join_value_table(
    block: QueryBlock,
    keys: Sequence[GroupKey],
    calls: Sequence[tuple[exp.Expr, AggregateCall]],
    cells: Relation | None,
    key_columns: Sequence[Column],
) -> tuple[Relation, dict[int, Expression]]:
    """Return `cells` with the results of `calls`, and those by the id of their node.

    All `calls` have one argument and one condition. `key_columns` hold `keys` in the result.
    """
    compilation, (node, call) = block.compilation, calls[0]
    value_key = find_value_key(block, keys, call)
    assert value_key is not None
    compilation.has_value_tables = True
    if (condition := make_entry_condition(block, call)) is not None:
        block = copy.copy(block)
        block.relation = Filter(block.relation, condition)
    expressions = [key.expression for key in keys]
    builder = CellTableBuilder(block, [*keys, *[value_key][value_key.expression in expressions :]])
    add_patient_count(block, builder, call)
    scan = builder.register_table(node)
    value = builder.key_columns[[*expressions, value_key.expression].index(value_key.expression)]
    groups = builder.key_columns[: len(keys)]
    values = open_block(BoundQuery(scan, "cells", ()), block.environment)
    lowering = AggregateLowering(values, [*groups])
    results = {
        id(item_node): lowering.lower_call(replace(item, arguments=(value,), condition=None))
        for item_node, item in calls
    }
    outputs = [compilation.create_column("key", key.type) if cells else key for key in key_columns]
    group = Group(values.relation, tuple(map(Definition, outputs, groups)), (*lowering.aggregates,))
    if cells is None:
        return group, results
    for item_node, item in calls:
        if item.name == "count":
            count = results[id(item_node)]
            zero = Constant(0, count.type)
            results[id(item_node)] = build.make_operation("coalesce", count.type, count, zero)
    tests = (
        build.make_not_distinct(key, output)
        if values.is_nullable(source)
        else build.make_comparison("equal", key, output)
        for key, output, source in zip(key_columns, outputs, groups, strict=True)
    )
    return Join("left", cells, group, build.make_condition(*tests)), results
