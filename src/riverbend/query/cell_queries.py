"""Compiles SQL over the released cells of a catalog to an output plan."""

import contextlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from riverbend.model.catalog_columns import map_catalog_columns
from riverbend.model.expressions import (
    BOOLEAN,
    Column,
    Constant,
    Expression,
    Operation,
    decode_value,
    list_distinct_nodes,
)
from riverbend.model.relations import Relation, Scan, list_column_sources, walk_relation
from riverbend.model.release import CellTable, Key, Measure, ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic, check_count, validate_statistic
from riverbend.query import limits
from riverbend.query.analysis.cell_overlaps import KeySet, OverlapCheck, find_identifying_keys
from riverbend.query.analysis.noise_flow import NoiseFlow
from riverbend.query.binder.cell_tables import scan_cell_table
from riverbend.query.binder.scopes import SINGLE_ROW, BoundQuery, Compilation, Field
from riverbend.query.compiler import bind_statistic, build_release, optimize_output
from riverbend.query.plan import Aggregation, Sample
from riverbend.query.presence_counts import check_full_join_keys
from riverbend.query.refusals import RefusalError
from riverbend.query.rewriting import list_expressions
from riverbend.query.syntax.parsing import parse_sql
from riverbend.system.errors import InvalidRequestError

_CELL_SCHEMA = Schema("cells", "patient_id", ())


class CellQuery(NamedTuple):
    """`release` has the catalog's table without its cut-off counts, and the query's output."""

    release: ReleaseSpec
    # For each output column, the catalog's noised columns from which it derives.
    column_sources: dict[str, set[str]]


def list_identifying_keys(statistic: Statistic, schemas: Iterable[Schema]) -> list[KeySet]:
    """Return the sets of keys that are identifying with each schema that accepts a catalog."""
    limits.raise_recursion_limit()
    results = []
    for schema in schemas:
        with contextlib.suppress(InvalidRequestError):
            _, compilation, _ = bind_statistic(statistic, parse_sql(statistic.sql), schema)
            for _, aggregation in compilation.aggregations.values():
                results.append(set(find_identifying_keys(aggregation, compilation.cardinalities)))
    return sorted(set.intersection(*results), key=sorted) if results else []


def compile_cell_query(
    sql: str, catalog: ReleaseSpec, identifying_keys: Sequence[KeySet]
) -> CellQuery:
    """Return the plan of `sql`, in which the table `cells` has the rows of `catalog`."""
    sources, table = map_catalog_columns(catalog), catalog.tables[0]
    statistic = Statistic(sql=sql, max_rows_per_patient=1, noise=catalog.noise)
    validate_statistic(statistic)
    limits.raise_recursion_limit()

    def scan_cells(compilation: Compilation) -> BoundQuery:
        items: list[Key | Measure] = [*table.keys, *table.measures]
        columns = {
            item.name: compilation.create_column(item.name, item.type, True) for item in items
        }
        compilation.noised_names.update(columns[item.name].name for item in table.measures)
        scan = scan_cell_table(compilation, table, 0, tuple(columns.values()))
        fields = tuple(Field(name, columns[source]) for name, source in sources.items())
        return BoundQuery(scan, "cells", fields)

    root, compilation, query = bind_statistic(statistic, parse_sql(sql), _CELL_SCHEMA, scan_cells)
    compilation.aggregations[id(root)] = root, _build_opaque_aggregation(table)
    compilation.row_count_indexes[id(root)] = None
    if query.level != "cells":
        raise RefusalError("a query of a catalog must read the table cells", root)
    operator_count = sum(1 for _ in walk_relation(query.relation))
    check_count(operator_count, "the number of the query's operators", limits.MAX_OPERATORS)
    check_full_join_keys(compilation, query.relation, [item.expression for item in query.fields])
    _check_key_values(query.relation, table)
    output = optimize_output(query, compilation)
    OverlapCheck(table, identifying_keys, compilation.inference).check_relation(output.relation)
    release = build_release(output, [compilation.aggregations[id(root)][1]], compilation, statistic)
    flow = NoiseFlow(output.relation, compilation.noised_names, traces_filters=True)
    column_sources = {}
    for column in release.columns:
        measures = flow.trace_expressions([column.source])
        column_sources[column.name] = {name for name in sources if (0, sources[name]) in measures}
    return CellQuery(release, column_sources)


def _check_key_values(relation: Relation, table: CellTable) -> None:
    """Refuse to select a value that has no cell, whose patients would silently count as none."""
    keys: dict[Expression | None, Key] = {}
    for node in reversed(list(walk_relation(relation))):
        if isinstance(node, Scan):
            columns = dict(zip(node.sources, node.columns, strict=True))
            keys.update((columns[key.name], key) for key in table.keys if key.name in columns)
        for column, sources in list_column_sources(node):
            if len(sources) == 1 and sources[0] in keys and column.type == keys[sources[0]].type:
                keys[column] = keys[sources[0]]
        for test in list_distinct_nodes(*list_expressions(node)):
            if isinstance(test, Operation) and test.operator in ("equal", "in"):
                for key in filter(None, map(keys.get, test.arguments)):
                    _require_cells(key, test.arguments)


def _require_cells(key: Key, expressions: Sequence[Expression]) -> None:
    values = {None, *key.values}
    for item in expressions:
        if isinstance(item, Constant) and item.value not in values:
            raise RefusalError(
                f"the catalog has no cell whose {key.name} is {decode_value(item.value, item.type)}"
                f"; SELECT DISTINCT {key.name} FROM cells lists its values"
            )


def _build_opaque_aggregation(table: CellTable) -> Aggregation:
    """Each component has its own condition, so no analysis takes one for a part of another."""
    samples = tuple(
        Sample(Column(f"condition_{index}", BOOLEAN), (index,))
        for index in range(len(table.components))
    )
    return Aggregation(table, SINGLE_ROW, (), (), 1, 1, samples)
