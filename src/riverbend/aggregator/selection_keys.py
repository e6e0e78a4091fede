"""Decides, before any run, whether a result shows the keys of the rows that noise selects.

If it does not, unidentified_rows.py widens their intervals by an amount that depends on the data.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from riverbend.aggregator.evaluator import Evaluator, Table
from riverbend.aggregator.join_bounds import find_copied_columns, is_grouped_by_left_row
from riverbend.aggregator.totals import expand_table_key
from riverbend.aggregator.unidentified_rows import are_keys_unique, compute_identifying_keys
from riverbend.model.expressions import Expression, list_distinct_nodes
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Values,
    get_inputs,
    list_scans,
    walk_relation,
)
from riverbend.model.release import ReleaseSpec
from riverbend.query.builders import is_operation, make_condition, split_connective
from riverbend.query.limits import MAX_OUTPUT_ROWS

_LEFT_ROW = "/left_row"


def has_identified_rows(release: ReleaseSpec, selections: Sequence[Relation]) -> bool:
    """Return whether the result's columns tell apart all cells that each of selections can keep."""
    evaluator = Evaluator(release, {}, 1)

    def list_candidates(node: Relation) -> Iterator[tuple[Relation, Table]]:
        if (table := _evaluate_keys(evaluator, release, node)) is not None:
            yield node, table
        elif not isinstance(node, Group):
            for item in get_inputs(node):
                yield from list_candidates(item)

    with np.errstate(all="ignore"):
        return all(
            are_keys_unique(compute_identifying_keys(evaluator, release, *pair), pair[1].row_count)
            for node in _list_row_sources(release.output)
            if any(node is item for item in selections)
            for pair in list_candidates(node)
        )


def _list_row_sources(node: Relation) -> Iterator[Relation]:
    """Yield node, and the relations below it whose rows reach it without an aggregation."""
    yield node
    if isinstance(node, Group):
        left = find_subquery_rows(node)
        yield from _list_row_sources(left) if left else ()
        return
    for item in get_inputs(node):
        yield from _list_row_sources(item)


def find_subquery_rows(node: Relation) -> Relation | None:
    """Return the rows for each of which node computes a subquery, if it does."""
    if isinstance(node, Group) and isinstance(node.input, Join):
        return node.input.left if is_grouped_by_left_row(node, node.input) else None
    return None


def _evaluate_keys(evaluator: Evaluator, release: ReleaseSpec, node: Relation) -> Table | None:
    """Return the columns without noise of the rows that node may have, unless too many."""
    if isinstance(node, Scan):
        cells = release.tables[node.table_index]
        columns = {
            column.name: evaluator.encode_values(expand_table_key(cells, source))
            for column, source in zip(node.columns, node.sources, strict=True)
            if any(key.name == source for key in cells.keys)
        }
        return Table(cells.cell_count, columns)
    if isinstance(node, Values):
        node = UnionAll((), node.columns, node.rows)
        tables = [Table(1, {})] * len(node.sources)
    else:
        children = [left] if (left := find_subquery_rows(node)) else get_inputs(node)
        inputs = [_evaluate_keys(evaluator, release, item) for item in children]
        if len(tables := [item for item in inputs if item is not None]) < len(inputs):
            return None
    if isinstance(node, Join):
        return _join_keys(evaluator, node, *tables)
    if isinstance(node, Group):
        return _group_keys(evaluator, node, *tables)
    if isinstance(node, UnionAll):
        columns = {}
        for column, sources in zip(node.columns, zip(*node.sources, strict=True), strict=True):
            pairs = list(zip(sources, tables, strict=True))
            if all(evaluator.can_evaluate(source, table.columns) for source, table in pairs):
                columns[column.name] = np.concatenate(
                    [evaluator.evaluate_column(*p) for p in pairs]
                )
        return Table(sum(table.row_count for table in tables), columns)
    [table] = tables
    for item in node.definitions if isinstance(node, Project) else ():
        if evaluator.can_evaluate(item.expression, table.columns):
            values = evaluator.evaluate_column(item.expression, table)
            table = replace(table, columns=table.columns | {item.output.name: values})
    if not isinstance(node, Filter):
        return table
    tests = split_connective("and", node.condition)
    if has_optional_cells(node):
        # A match with an empty cell is missing, and noise hides which cells are empty.
        tests = [
            t for t in tests if not any(is_operation(n, "is_null") for n in list_distinct_nodes(t))
        ]
    return _filter_keys(evaluator, table, make_condition(*tests))


def has_optional_cells(node: Relation) -> bool:
    """Return whether a left join within node has cells on its right side."""
    joins = (item for item in walk_relation(node) if isinstance(item, Join))
    return any(join.kind == "left" and list(list_scans(join.right)) for join in joins)


def _filter_keys(evaluator: Evaluator, table: Table, condition: Expression | None) -> Table:
    for test in split_connective("and", condition):
        if evaluator.can_evaluate(test, table.columns):
            table = table.take_rows(np.flatnonzero(evaluator.evaluate_mask(test, table)[:, 0]))
    return table


def _group_keys(evaluator: Evaluator, group: Group, table: Table) -> Table:
    if find_subquery_rows(group):
        sources = find_copied_columns(group, table).items()
        return Table(table.row_count, {name: table.columns[source] for name, source in sources})
    columns = {
        key.output.name: evaluator.evaluate_column(key.expression, table)
        for key in group.keys
        if evaluator.can_evaluate(key.expression, table.columns)
    }
    rows = Table(table.row_count, columns)
    if len(columns) < len(group.keys):
        return rows
    keys = np.column_stack([np.zeros(table.row_count), *columns.values()]).astype(np.float64)
    return rows.take_rows(np.unique(np.nan_to_num(keys, nan=np.inf), axis=0, return_index=True)[1])


def _join_keys(evaluator: Evaluator, join: Join, left: Table, right: Table) -> Table | None:
    if left.row_count * right.row_count > MAX_OUTPUT_ROWS:
        return None
    left_rows, right_rows = np.indices((left.row_count, right.row_count)).reshape(2, -1)
    indexes = {_LEFT_ROW: left_rows[:, None].astype(np.float64)}
    columns = left.take_rows(left_rows).columns | right.take_rows(right_rows).columns | indexes
    pairs = _filter_keys(evaluator, Table(len(left_rows), columns), join.condition)
    if join.kind != "left":
        return pairs
    matched_rows = pairs.columns[_LEFT_ROW][:, 0].astype(np.intp)
    unmatched_rows = np.setdiff1d(np.arange(left.row_count), matched_rows)
    rows = left.take_rows(np.concatenate([matched_rows, unmatched_rows]))
    matches = pairs.take_rows(
        np.append(np.arange(pairs.row_count), np.full_like(unmatched_rows, -1))
    )
    return replace(rows, columns=matches.columns | rows.columns)
