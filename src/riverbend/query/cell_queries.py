"""Compiles SQL over the released cells of a catalog to an output plan."""

import contextlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from riverbend.model.catalog_columns import map_catalog_columns
from riverbend.model.expressions import (
    BOOLEAN,
    Call,
    Column,
    Constant,
)
from riverbend.model.relations import walk_relation
from riverbend.model.release import CellTable, Key, Measure, ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic, check_count, validate_statistic
from riverbend.query import limits
from riverbend.query.analysis.cell_overlaps import KeySet, OverlapCheck, find_identifying_keys
from riverbend.query.analysis.key_neighbors import collect_definitions, resolve_column
from riverbend.query.analysis.key_selections import check_key_selections
from riverbend.query.analysis.noise_flow import NoiseFlow
from riverbend.query.analysis.open_keys import MissingValues, OpenKeyAnalysis
from riverbend.query.binder.cell_tables import scan_cell_table
from riverbend.query.binder.scopes import SINGLE_ROW, BoundQuery, Compilation, Field
from riverbend.query.compiler import bind_statistic, build_release, optimize_output
from riverbend.query.optimizer.passes import push_filters
from riverbend.query.plan import Aggregation, Sample
from riverbend.query.presence_counts import check_full_join_keys
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.duckdb_grammar import check_duckdb_grammar
from riverbend.query.syntax.parsing import parse_sql
from riverbend.system.errors import InvalidRequestError

_CELL_SCHEMA = Schema("cells", "patient_id", ())


class CellQuery(NamedTuple):
    """`release` has the catalog's table without its cut-off counts, and the query's output."""

    release: ReleaseSpec
    # For each output column, the catalog's noised columns from which it derives.
    column_sources: dict[str, set[str]]
    # The catalog's columns whose keys lack cells that could change the rows or these columns.
    crossed_keys: list[str]
    incomplete_columns: tuple[str, ...]


class CatalogKeys(NamedTuple):
    """What a catalog's SQL and its datasets' schemas prove about its keys."""

    identifying_keys: Sequence[KeySet]
    # By name, the keys of which a row can have a value without a cell.
    open_keys: Mapping[str, MissingValues]


def analyze_catalog_keys(
    statistic: Statistic, table: CellTable, schemas: Iterable[Schema]
) -> CatalogKeys:
    """Return what holds with each of schemas that accepts the catalog, whose cells table has."""
    limits.raise_recursion_limit()
    results, open_keys = [], dict[str, MissingValues]()
    for schema in schemas:
        with contextlib.suppress(InvalidRequestError):
            _, compilation, _ = bind_statistic(statistic, parse_sql(statistic.sql), schema)
            for _, aggregation in compilation.aggregations.values():
                results.append(set(find_identifying_keys(aggregation, compilation.cardinalities)))
                for name, missing in _list_missing_values(aggregation, table, compilation):
                    open_keys[name] = missing.unite_with(open_keys.get(name, missing))
    if not results:
        return CatalogKeys([], {key.name: MissingValues() for key in table.keys if statistic.keys})
    return CatalogKeys(sorted(set.intersection(*results), key=sorted), open_keys)


def _list_missing_values(
    aggregation: Aggregation, table: CellTable, compilation: Compilation
) -> Iterator[tuple[str, MissingValues]]:
    definitions = collect_definitions(aggregation.input)
    released = {key.name: key.values for key in table.keys}
    for key, expression in zip(aggregation.table.keys, aggregation.keys, strict=True):
        if key.name not in aggregation.open_keys:
            continue
        domain = compilation.inference.infer_domain(expression, aggregation.input)
        missing = MissingValues()
        if (values := domain.list_values(key.type)) is not None:
            possible = frozenset([*values, *[None] * domain.is_nullable])
            missing = MissingValues(possible.difference(released.get(key.name, ())))
        match resolve_column(expression, definitions):
            case Call("left" | "right", (_, Constant(int(length)))) | Call(
                "substring", (_, _, Constant(int(length)))
            ) if length > 0:
                missing = missing._replace(max_length=length)
        yield key.name, missing


def compile_cell_query(sql: str, catalog: ReleaseSpec, keys: CatalogKeys) -> CellQuery:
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
        counts = {columns[key.name].name: len(key.values) for key in table.keys}
        compilation.cardinalities.key_value_counts.update(counts)
        scan = scan_cell_table(compilation, table, 0, tuple(columns.values()))
        fields = tuple(Field(name, columns[source]) for name, source in sources.items())
        return BoundQuery(scan, "cells", fields)

    root, compilation, query = bind_statistic(statistic, parse_sql(sql), _CELL_SCHEMA, scan_cells)
    check_duckdb_grammar(sql)
    compilation.aggregations[id(root)] = root, _build_opaque_aggregation(table)
    compilation.row_count_indexes[id(root)] = None
    if query.level != "cells":
        raise RefusalError("a query of a catalog must read the table cells", root)
    operator_count = sum(1 for _ in walk_relation(query.relation))
    check_count(operator_count, "the number of the query's operators", limits.MAX_OPERATORS)
    check_full_join_keys(compilation, query.relation, [item.expression for item in query.fields])
    tests = [item.expression for item in query.fields]
    check_key_selections(query.relation, tests, table)
    open_keys = OpenKeyAnalysis(push_filters(query.relation, []), keys.open_keys)
    output = optimize_output(query, compilation)
    OverlapCheck(table, keys.identifying_keys, compilation.inference).check_relation(
        output.relation
    )
    release = build_release(output, [compilation.aggregations[id(root)][1]], compilation, statistic)
    flow = NoiseFlow(output.relation, compilation.noised_names, traces_filters=True)
    column_sources = {}
    for column in release.columns:
        measures = flow.trace_expressions([column.source])
        column_sources[column.name] = {name for name in sources if (0, sources[name]) in measures}
    missing = [open_keys.find_keys(item.expression) for item in query.fields]
    crossed = open_keys.selecting_keys.union(*missing)
    return CellQuery(
        release,
        column_sources,
        [name for name, source in sources.items() if source in crossed],
        tuple(name for name, items in zip(column_sources, missing, strict=True) if items),
    )


def _build_opaque_aggregation(table: CellTable) -> Aggregation:
    """Each component has its own condition, so no analysis takes one for a part of another."""
    samples = tuple(
        Sample(Column(f"condition_{index}", BOOLEAN), (index,))
        for index in range(len(table.components))
    )
    return Aggregation(table, SINGLE_ROW, (), (), 1, 1, samples)
