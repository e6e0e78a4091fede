"""Decides, before any run, whether a result shows the keys of the rows that noise selects.

If it does not, unidentified_rows.py widens their intervals by an amount that depends on the data.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from riverbend.aggregator.evaluator import Evaluator, Table
from riverbend.aggregator.totals import expand_table_key
from riverbend.aggregator.unidentified_rows import are_keys_unique, compute_identifying_keys
from riverbend.model.relations import (
    Filter,
    Group,
    Project,
    Relation,
    Scan,
    UnionAll,
    Window,
    get_inputs,
)
from riverbend.model.release import ReleaseSpec
from riverbend.query.builders import split_connective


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
    for item in () if isinstance(node, Group) else get_inputs(node):
        yield from _list_row_sources(item)


def _evaluate_keys(evaluator: Evaluator, release: ReleaseSpec, node: Relation) -> Table | None:
    """Return the columns without noise of the rows that node may have, unless it combines rows."""
    if isinstance(node, Scan):
        cells = release.tables[node.table_index]
        columns = {
            column.name: evaluator.encode_values(expand_table_key(cells, source))
            for column, source in zip(node.columns, node.sources, strict=True)
            if any(key.name == source for key in cells.keys)
        }
        return Table(cells.cell_count, columns)
    if not isinstance(node, Project | Filter | Window | UnionAll):
        return None
    inputs = [_evaluate_keys(evaluator, release, item) for item in get_inputs(node)]
    if len(tables := [item for item in inputs if item is not None]) < len(inputs):
        return None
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
    if isinstance(node, Filter):
        for test in split_connective("and", node.condition):
            if evaluator.can_evaluate(test, table.columns):
                table = table.take_rows(np.flatnonzero(evaluator.evaluate_mask(test, table)[:, 0]))
    return table
