"""Compiles a statistic's SQL to a checked plan."""

import sys
from collections.abc import Iterable

from msgspec.structs import replace

from riverbend.model.expressions import Column, get_column_names
from riverbend.model.relations import Relation, Scan, walk_relation
from riverbend.model.release import (
    MAX_CELL_TABLES,
    MAX_COMPONENTS,
    MAX_PARTIAL_VALUES,
    OutputColumn,
    ReleaseSpec,
)
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic, validate_statistic
from riverbend.query import limits
from riverbend.query.analysis.cardinality import list_coefficients
from riverbend.query.analysis.costs import CostAnalysis
from riverbend.query.analysis.memory import MemoryAnalysis
from riverbend.query.analysis.noise_flow import find_noised_names
from riverbend.query.binder.declarations import Declarations
from riverbend.query.binder.expressions import bind_expression
from riverbend.query.binder.normalization import normalize_query
from riverbend.query.binder.queries import bind_query
from riverbend.query.binder.scopes import Binders, BoundQuery, Compilation, Environment, open_block
from riverbend.query.binder.sources import check_table_names
from riverbend.query.binder.subqueries import bind_subquery
from riverbend.query.optimizer import passes as optimizer
from riverbend.query.optimizer.join_rewrites import lower_output_joins, rewrite_patient_joins
from riverbend.query.plan import Aggregation, Plan
from riverbend.query.refusals import RefusalError, locate_refusals
from riverbend.query.rewriting import list_expressions
from riverbend.query.syntax.parsing import parse_sql


def compile_statistic(statistic: Statistic, schema: Schema) -> Plan:
    """Return the plan of `statistic`, or raise InvalidRequestError that says what to rewrite.

    The plan depends on the two arguments only, never on data.
    """
    validate_statistic(statistic)
    sys.setrecursionlimit(max(sys.getrecursionlimit(), limits.RECURSION_LIMIT))
    root = normalize_query(parse_sql(statistic.sql))
    check_table_names(root, schema.table)
    binders = Binders(bind_expression, bind_query, bind_subquery)
    compilation = Compilation(schema, Declarations(statistic), binders)
    query = bind_query(root, Environment(compilation))
    if query.level != "cells":
        raise RefusalError(
            "the result must be aggregated across patients, with COUNT, SUM, AVG, VARIANCE or a "
            f"quantile over {schema.table}, and without {schema.privacy_unit} in GROUP BY; "
            "put this SELECT in a CTE and aggregate its rows",
            root,
        )
    compilation.declarations.check_usage(root)
    _check_size(compilation, query.relation)
    aggregations = []
    for select, aggregation in compilation.aggregations.values():
        with locate_refusals(select):
            aggregations.append(_finish_aggregation(aggregation, compilation))
    inputs = [aggregation.input for aggregation in aggregations]
    sources = {source for scan in _list_scans(inputs) for source in scan.sources}
    columns_read = tuple(column.name for column in schema.columns if column.name in sources)
    cost_class = CostAnalysis(schema, compilation.cardinalities).find_cost_class(aggregations)
    return Plan(tuple(aggregations), _build_release(query, compilation), columns_read, cost_class)


def _list_scans(relations: Iterable[Relation]) -> list[Scan]:
    return [node for root in relations for node in walk_relation(root) if isinstance(node, Scan)]


def _check_size(compilation: Compilation, output: Relation) -> None:
    aggregations = [aggregation for _, aggregation in compilation.aggregations.values()]
    tables = [aggregation.table for aggregation in aggregations]
    roots = [output, *(aggregation.input for aggregation in aggregations)]
    counts = (
        (len(tables), MAX_CELL_TABLES, "aggregations across patients"),
        (sum(len(t.components) for t in tables), MAX_COMPONENTS, "noised components"),
        (sum(table.value_count for table in tables), MAX_PARTIAL_VALUES, "noised values"),
        (sum(1 for root in roots for _ in walk_relation(root)), limits.MAX_OPERATORS, "operators"),
    )
    for count, limit, description in counts:
        if count > limit:
            raise RefusalError(
                f"it needs {count} {description}, over the limit of {limit}; use fewer cells and "
                "aggregates, narrow the bounds of quantiles, or split it into several requests"
            )


def _finish_aggregation(aggregation: Aggregation, compilation: Compilation) -> Aggregation:
    relation = aggregation.input
    # Turning a left join into an inner or anti join exposes more constants to a second pass.
    for _ in range(2):
        relation, constants = optimizer.propagate_constants(relation, is_per_patient=True)
        aggregation = optimizer.simplify_part(aggregation, constants)
        relation = optimizer.push_filters(relation, [])
    names = get_column_names(*list_expressions(aggregation))
    relation = rewrite_patient_joins(optimizer.prune_columns(relation, names), compilation)
    compilation.cardinalities.check_patient_work(relation)
    aggregation = replace(aggregation, input=relation)
    memory = MemoryAnalysis(aggregation, compilation.cardinalities, compilation.checks.text_lengths)
    patient_bytes = memory.compute_patient_bytes()
    return replace(
        aggregation,
        max_stored_rows=compilation.cardinalities.compute_max_stored_rows(relation, patient_bytes),
        byte_coefficients=list_coefficients(patient_bytes),
    )


def _build_release(query: BoundQuery, compilation: Compilation) -> ReleaseSpec:
    block = open_block(query, Environment(compilation))
    fields = block.project_fields(query.fields, keeps_constants=False)
    relation = optimizer.push_filters(block.relation, [])
    names = get_column_names(
        *(item.expression for item in fields), *list_expressions(query.order_by)
    )
    relation = optimizer.prune_columns(relation, names)
    compilation.cardinalities.check_output_work(relation)
    noised_names = find_noised_names(relation, compilation.noised_names)
    columns: dict[str, OutputColumn] = {}
    for item in fields:
        assert isinstance(item.expression, Column)
        name, suffix = item.name, 0
        while name in columns:
            suffix += 1
            name = f"{item.name}_{suffix}"
        columns[name] = OutputColumn(name, item.expression, item.expression.name in noised_names)
    tables = tuple(aggregation.table for _, aggregation in compilation.aggregations.values())
    output = optimizer.prune_columns(lower_output_joins(relation, compilation), names)
    return ReleaseSpec(tables, output, tuple(columns.values()), query.order_by)
