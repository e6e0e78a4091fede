"""The bounds of rows that are selected under noise, if the result does not show their keys.

Noise hides whether a small cell is empty, and which cells meet a condition or have a rank. A result
that shows the key has the interval of that cell. Any other must cover each cell that it could be.
Its keys get bounds too, so that a later join covers each row that it could match.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from riverbend.aggregator.bounds import create_bounds, create_unbounded, select_bounds
from riverbend.aggregator.empty_cells import compute_presence_mask
from riverbend.aggregator.evaluator import Evaluator, Table
from riverbend.aggregator.join_bounds import is_grouped_by_left_row
from riverbend.aggregator.ranges import (
    Flags,
    Floats,
    Indexes,
    count_ranges,
    find_runs,
    reduce_ranges,
    sort_rows,
)
from riverbend.aggregator.windows import split_mask
from riverbend.model.expressions import Column, Expression, Operation, get_column_names
from riverbend.model.relations import Group, Join, Project, Relation, UnionAll, walk_relation
from riverbend.model.release import ReleaseSpec


def compute_identifying_keys(
    evaluator: Evaluator, release: ReleaseSpec, relation: Relation, table: Table
) -> list[Floats]:
    """Return the result columns without noise that table, which has rows of relation, fixes."""
    names = {column.source.name for column in release.columns if not column.is_noised}
    required_names, definitions = set(names), []
    for node in walk_relation(release.output):
        if node is relation or not _contains_relation(node, relation):
            continue
        if (
            isinstance(node, Join)
            and node.kind == "left"
            and _contains_relation(node.right, relation)
        ):
            # widen_matches covers the other right rows that a left row could match.
            names |= get_column_names(node.condition)
            required_names |= names
        for column, expression in _list_definitions(node, relation):
            if column.name in required_names:
                required_names |= get_column_names(expression)
                definitions.append((column.name, expression))
    columns = {name: item for name, item in table.columns.items() if name not in table.bounds}
    for name, expression in reversed(definitions):
        if name not in columns and evaluator.can_evaluate(expression, columns):
            columns[name] = evaluator.evaluate_column(expression, Table(table.row_count, columns))
    return [np.nan_to_num(columns[name][:, 0], nan=np.inf) for name in names & columns.keys()]


def _contains_relation(root: Relation, relation: Relation) -> bool:
    return any(node is relation for node in walk_relation(root))


def _list_definitions(node: Relation, relation: Relation) -> Iterator[tuple[Column, Expression]]:
    """Yield columns of node, an ancestor of relation, with expressions that equal them."""
    match node:
        case Group(input=Join() as join) if is_grouped_by_left_row(node, join):
            for item in node.aggregates:
                if item.function == "first" and item.argument is not None:
                    yield item.output, item.argument
        case Project(definitions=definitions) | Group(keys=definitions):
            for definition in reversed(definitions):
                expression = definition.expression
                # The merged key of a full join is the left key in each row that has one.
                if isinstance(expression, Operation) and expression.operator == "coalesce":
                    yield definition.output, expression.arguments[0]
                yield definition.output, expression
        case UnionAll():
            for branch, sources in zip(node.inputs, node.sources, strict=True):
                if _contains_relation(branch, relation):
                    yield from zip(node.columns, sources, strict=True)
        case Join(kind="inner"):
            yield from _list_equated_columns(node.condition)


def _list_equated_columns(condition: Expression | None) -> Iterator[tuple[Column, Expression]]:
    match condition:
        case Operation(operator="and"):
            for conjunct in condition.arguments:
                yield from _list_equated_columns(conjunct)
        case Operation(operator="equal"):
            for first, second in (condition.arguments, condition.arguments[::-1]):
                if isinstance(first, Column):
                    yield first, second


def _find_equal_rows(keys: Sequence[Floats], row_count: int) -> tuple[Indexes, Indexes, Indexes]:
    """Return the order by keys and, for each row, the range of order that has its keys."""
    order = sort_rows(keys, row_count)
    runs = find_runs([key[order] for key in keys], row_count)
    starts, ends = (indexes[np.argsort(order)] for indexes in runs)
    return order, starts, ends


def are_keys_unique(keys: Sequence[Floats], row_count: int) -> bool:
    """Return whether no two rows agree in all of keys."""
    _, starts, ends = _find_equal_rows(keys, row_count)
    return bool((ends - starts == 1).all())


def widen_unidentified_rows(
    rows: Table, table: Table, mask: Flags, identifying_keys: Sequence[Floats]
) -> Table:
    """Return rows, which are those of table that the estimates in mask select.

    An uncertain row gets the bounds of all of table's that agree with it in identifying_keys.
    """
    is_certain, is_possible = split_mask(mask)
    is_uncertain = is_possible & ~(is_certain & compute_presence_mask(table)[:, 1:2])
    order, starts, ends = _find_equal_rows(identifying_keys, table.row_count)
    is_ambiguous = is_uncertain & (count_ranges(is_uncertain[order], starts, ends) > 1)
    is_ambiguous, starts, ends = is_ambiguous[mask[:, 0]], starts[mask[:, 0]], ends[mask[:, 0]]
    if not is_ambiguous.any():
        return rows
    bounds = {}
    for name in table.columns | table.bounds:
        item = table.bounds.get(name) or create_bounds(table.columns[name], table.columns[name])
        lows, highs = (
            reduce_ranges(
                function, np.where(is_uncertain, side[:, :1], np.nan)[order], starts, ends
            )
            for function, side in (("min", item.lows), ("max", item.highs))
        )
        may_be_null = count_ranges((item.may_be_null & is_uncertain)[order], starts, ends) > 0
        merged = create_bounds(lows, highs, may_be_null)
        if name in rows.bounds or (is_ambiguous & ~merged.is_certain).any():
            own_bounds = rows.bounds.get(name) or item.take_rows(np.flatnonzero(mask[:, 0]))
            bounds[name] = select_bounds(is_ambiguous, merged, own_bounds)
    return replace(rows, bounds=bounds)


def remove_unidentified_bounds(
    rows: Table, source: Table, is_uncertain: Flags, identifying_keys: Sequence[Floats]
) -> Table:
    """Return a join's rows, with unbounded columns of its input source where is_uncertain.

    They keep their bounds if identifying_keys are unique in source.
    """
    if are_keys_unique(identifying_keys, source.row_count):
        return rows
    unbounded = create_unbounded(rows.row_count)
    bounds = {
        name: select_bounds(is_uncertain, unbounded, rows.bounds[name]) for name in source.bounds
    }
    return replace(rows, bounds=rows.bounds | bounds)
