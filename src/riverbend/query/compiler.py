"""Compiles a statistic's SQL to a checked plan."""

import dataclasses
import functools
from collections.abc import Callable, Iterable, Sequence

from msgspec import UNSET
from msgspec.structs import replace
from sqlglot import exp

from riverbend.model.expressions import (
    Column,
    Constant,
    Expression,
    Operation,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Group,
    Join,
    Relation,
    UnionAll,
    Window,
    get_inputs,
    list_scans,
    walk_relation,
)
from riverbend.model.release import (
    MAX_CELL_TABLES,
    MAX_PARTIAL_VALUES,
    CellTable,
    OutputColumn,
    ReleaseSpec,
)
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic, validate_statistic
from riverbend.query import analyses, limits, regression
from riverbend.query.analysis.costs import CostAnalysis
from riverbend.query.analysis.duckdb_time import estimate_duckdb_time
from riverbend.query.analysis.identifier_uses import refuse_mixed_comparisons
from riverbend.query.analysis.kernel_memory import KernelMemory, bound_duckdb_bytes
from riverbend.query.analysis.noise_flow import NoiseFlow
from riverbend.query.analysis.noised_selection import SelectionAnalysis
from riverbend.query.analysis.output_ranges import OutputRanges
from riverbend.query.analysis.patient_time import (
    estimate_patient_seconds,
    estimate_text_call_seconds,
)
from riverbend.query.analysis.plan_depth import check_plan_depth
from riverbend.query.analysis.row_limits import add_pair_counts, add_row_limits
from riverbend.query.analysis.time_limits import add_time_limits, find_max_stored_rows
from riverbend.query.binder.declarations import Declarations
from riverbend.query.binder.expressions import bind_expression
from riverbend.query.binder.frequency_tables import rewrite_ranking
from riverbend.query.binder.normalization import normalize_query
from riverbend.query.binder.queries import bind_query
from riverbend.query.binder.scopes import (
    Binders,
    BoundQuery,
    Compilation,
    Environment,
    QueryBlock,
    open_block,
)
from riverbend.query.binder.sources import check_table_names
from riverbend.query.binder.subqueries import bind_subquery
from riverbend.query.optimizer import passes as optimizer
from riverbend.query.optimizer.join_rewrites import lower_output_joins, rewrite_patient_joins
from riverbend.query.optimizer.match_aggregates import substitute_part
from riverbend.query.optimizer.pair_rewrites import PairRewriter
from riverbend.query.optimizer.shared_expressions import project_shared_expressions
from riverbend.query.optimizer.wide_numbers import WideNumberRewriter
from riverbend.query.patient_rows import PatientRows, extract_rows_statistic
from riverbend.query.plan import Aggregation, Plan
from riverbend.query.presence_counts import add_presence_counts, check_full_join_keys
from riverbend.query.ratio_samples import share_ratio_samples
from riverbend.query.refusals import MixedWindowError, RefusalError, locate_refusals
from riverbend.query.release_equality import renumber_columns
from riverbend.query.rewriting import list_expressions, replace_inputs
from riverbend.query.samples import list_cutoff_components, merge_samples
from riverbend.query.syntax.duckdb_grammar import check_duckdb_grammar
from riverbend.query.syntax.parsing import list_names, parse_sql
from riverbend.query.weights import apply_weights
from riverbend.system.errors import prefix_errors


def compile_statistic(statistic: Statistic, schema: Schema, limits_time: bool = True) -> Plan:
    """Return the plan of `statistic`, or raise InvalidRequestError that says what to rewrite.

    The plan depends on neither the data nor statistic.version: there is one set of SQL rules.
    Without `limits_time`, it lacks the row limits that shorten its padding.
    """
    validate_statistic(statistic)
    limits.raise_recursion_limit()
    check_model_rows(statistic, schema)
    lowered, root = lower_statistic(statistic, schema)
    root, compilation, query = bind_statistic(lowered, root, schema)
    check_duckdb_grammar(statistic.sql)
    for name, sql in (statistic.cohorts or {}).items():
        with prefix_errors(f"cohorts.{name}"):
            check_duckdb_grammar(sql)
    if query.level != "cells":
        raise RefusalError(
            "the result must be aggregated across patients, with COUNT, SUM, AVG, VARIANCE or a "
            f"quantile, and without {schema.privacy_unit} in GROUP BY; "
            "put this SELECT in a CTE and aggregate its rows",
            root,
        )
    compilation.declarations.check_usage(root)
    _check_size(compilation, query.relation)
    output = optimize_output(query, compilation)
    check_full_join_keys(compilation, query.relation, [item.expression for item in query.fields])
    add_presence_counts(compilation, output.relation, list_expressions(query.order_by))
    _check_size(compilation, query.relation)
    flow = NoiseFlow(query.relation, compilation.noised_names, separates_branches=True)
    parts = [*(item.expression for item in query.fields), *list_expressions(query.order_by)]
    windows = (node for node in walk_relation(query.relation) if isinstance(node, Window))
    parts += list_expressions(tuple((node.partition_by, node.order_by) for node in windows))
    for part in parts:
        flow.trace_expressions([part])
    aggregations = []
    for index, (select, aggregation) in enumerate(compilation.aggregations.values()):
        aggregation = merge_samples(aggregation, index, flow.combinations)
        with locate_refusals(select):
            compilation.checks.overflow.check_operator_casts(aggregation.input)
        if compilation.exact_forms:
            aggregation = _apply_exact_forms(aggregation, compilation)
        aggregations.append(regression.assign_weights(aggregation, statistic))
    parts += list_expressions(tuple(walk_relation(query.relation)))
    with locate_refusals(root):
        quotients = flow.list_quotients(parts)
        aggregations = share_ratio_samples(aggregations, quotients, compilation)
    for index, (select, _) in enumerate(compilation.aggregations.values()):
        with locate_refusals(select):
            aggregations[index] = _finish_aggregation(aggregations[index], compilation)
    columns_read = _list_columns_read(aggregations, schema)
    cardinalities, texts = compilation.cardinalities, compilation.checks.text_lengths
    measure_memory = functools.partial(
        KernelMemory, tuple(aggregations), cardinalities, texts, compilation.inference
    )
    memory = measure_memory()
    is_wide = memory.exceeds_limit()
    costs = CostAnalysis(cardinalities, compilation.inference)
    cost_class = costs.find_cost_class(aggregations, uses_duckdb=is_wide)
    arguments = cost_class, is_wide
    aggregations = [add_row_limits(item, cardinalities, texts, *arguments) for item in aggregations]
    aggregations = list(map(project_shared_expressions, aggregations))
    estimate_seconds = functools.partial(
        estimate_patient_seconds, cardinalities, compilation.inference, texts, schema, *arguments
    )
    if limits_time:
        aggregations = list(add_time_limits(aggregations, estimate_seconds))
    patient_bytes, row_count = memory.patient_bytes, find_max_stored_rows(aggregations)
    if row_count < limits.MAX_PATIENT_ROW_COUNT:
        patient_bytes = min(patient_bytes, measure_memory(row_count).patient_bytes)
    patient_bytes += memory.table_bytes
    release = build_release(output, aggregations, compilation, lowered)
    row_limit = max(table.get_patient_row_limit() for table in schema.list_tables())
    aggregations = [add_pair_counts(item, cardinalities, row_limit) for item in aggregations]
    inputs = cardinalities, compilation.inference, texts, schema
    duckdb_bytes = bound_duckdb_bytes(aggregations, min(row_count, row_limit))
    duckdb_seconds, duckdb_weights = estimate_duckdb_time(*inputs, aggregations)
    plan = Plan(
        tuple(aggregations),
        renumber_columns(release),
        columns_read,
        cost_class,
        tuple(statistic.parameters.items()),
        duckdb_seconds,
        duckdb_bytes,
        duckdb_weights,
        memory.bound_wide_tables() if is_wide else patient_bytes,
        estimate_text_call_seconds(*inputs, aggregations),
    )
    if not schema.compares_identifiers:
        refuse_mixed_comparisons(plan)
    return plan


def complete_statistic(statistic: Statistic, schema: Schema) -> Statistic:
    """Return a request file's statistic as it is submitted.

    A model gets the bounds and levels that follow from the schema, and its rounds' parameters. It
    and a declared analysis also get their row limit.
    """
    if statistic.model:
        return regression.declare_columns(statistic, bind_patient_rows(statistic, schema))
    if statistic.analysis:
        return analyses.declare_row_limit(statistic, bind_patient_rows(statistic, schema))
    return statistic


def check_model_rows(statistic: Statistic, schema: Schema) -> None:
    """Refuse a model whose SQL may repeat a patient or a column of its formula."""
    if statistic.model:
        regression.describe_columns(statistic, bind_patient_rows(statistic, schema))


def lower_statistic(statistic: Statistic, schema: Schema) -> tuple[Statistic, exp.Expr]:
    """Return the declarations and the syntax tree that a run executes."""
    if statistic.model:
        return regression.lower_model(statistic)
    if statistic.analysis:
        return analyses.lower_analysis(statistic, bind_patient_rows(statistic, schema))
    return statistic, parse_sql(statistic.sql)


def bind_patient_rows(statistic: Statistic, schema: Schema) -> PatientRows:
    """Return the rows of the SQL of a model or of a declared analysis."""
    limits.raise_recursion_limit()
    return PatientRows(
        *bind_statistic(extract_rows_statistic(statistic), parse_sql(statistic.sql), schema)
    )


def bind_statistic(
    statistic: Statistic,
    root: exp.Expr,
    schema: Schema,
    scan_cells: Callable[[Compilation], BoundQuery] | None = None,
    bind: Callable[[QueryBlock, exp.Expr], Expression] = bind_expression,
) -> tuple[exp.Expr, Compilation, BoundQuery]:
    """Return `root` in normal form, the state of its binding, and its rows."""
    root = normalize_query(root)
    ranking_count = 0
    while True:
        try:
            compilation, rows = _bind_normal_form(statistic, root, schema, scan_cells, bind)
        except MixedWindowError as error:
            ranking_count += 1
            # A cohort's tree is copied for each attempt, so its rewriting would not last.
            can_rewrite = ranking_count <= limits.MAX_RANKINGS and error.window.root() is root
            if not (can_rewrite and rewrite_ranking(error.window)):
                raise
        else:
            compilation.has_value_tables |= ranking_count > 0
            return root, compilation, rows


def _bind_normal_form(
    statistic: Statistic,
    root: exp.Expr,
    schema: Schema,
    scan_cells: Callable[[Compilation], BoundQuery] | None,
    bind: Callable[[QueryBlock, exp.Expr], Expression],
) -> tuple[Compilation, BoundQuery]:
    declarations = Declarations(statistic)
    cohorts = {name: normalize_query(sql.copy()) for name, sql in declarations.cohorts.items()}
    for query in (root, *cohorts.values()):
        check_table_names(query, schema, [*cohorts, *declarations.code_lists])
    binders = Binders(bind, bind_query, bind_subquery)
    table_names = list_names([root, *cohorts.values()], exp.Table)
    compilation = Compilation(schema, declarations, binders, table_names)
    compilation.scan_cells = scan_cells
    environment = Environment(compilation)
    for name, sql in cohorts.items():
        ctes = {**environment.ctes, name: (exp.CTE(this=sql), environment)}
        environment = Environment(compilation, ctes)
    return compilation, bind_query(root, environment)


def _list_columns_read(aggregations: Iterable[Aggregation], schema: Schema) -> tuple[str, ...]:
    scans = list_scans(*(aggregation.input for aggregation in aggregations))
    # With several tables, the privacy unit shows that a table is read even if no other column is.
    keys = (schema.privacy_unit,) if schema.tables else ()
    sources = {(scan.table_index, name) for scan in scans for name in (*scan.sources, *keys)}
    return tuple(
        f"{table.table}.{column.name}" if schema.tables else column.name
        for index, table in enumerate(schema.list_tables())
        for column in table.columns
        if (index, column.name) in sources
    )


def _check_size(compilation: Compilation, output: Relation) -> None:
    aggregations = [aggregation for _, aggregation in compilation.aggregations.values()]
    tables = [aggregation.table for aggregation in aggregations]
    roots = [output, *(aggregation.input for aggregation in aggregations)]
    max_component_count = compilation.declarations.max_component_count
    counts = (
        (len(tables), MAX_CELL_TABLES, "aggregations across patients"),
        (sum(len(t.components) for t in tables), max_component_count, "noised components"),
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
    check_plan_depth(aggregation)
    bounded_sums = compilation.checks.overflow.bounded_sums
    arguments = compilation.cardinalities, compilation.inference, bounded_sums
    aggregation = PairRewriter(*arguments).rewrite_aggregation(aggregation)
    return WideNumberRewriter(*arguments).rewrite_aggregation(aggregation)


def _apply_exact_forms(aggregation: Aggregation, compilation: Compilation) -> Aggregation:
    keys = compilation.exact_forms.keys() - compilation.written_quotients
    forms = {key: compilation.exact_forms[key] for key in keys}

    def rewrite_relation(relation: Relation) -> Relation:
        inputs = list(map(rewrite_relation, get_inputs(relation)))
        return substitute_part(replace_inputs(relation, inputs), forms)

    return replace(substitute_part(aggregation, forms), input=rewrite_relation(aggregation.input))


def optimize_output(query: BoundQuery, compilation: Compilation) -> BoundQuery:
    """Return `query` with a column for each field, and without the columns that nothing reads."""
    block = open_block(query, Environment(compilation))
    fields = block.project_fields(query.fields, keeps_constants=False)
    relation = optimizer.push_filters(block.relation, [])
    names = get_column_names(
        *(item.expression for item in fields), *list_expressions(query.order_by)
    )
    relation = optimizer.prune_columns(relation, names)
    cell_counts = [item.table.cell_count for _, item in compilation.aggregations.values()]
    compilation.cardinalities.check_output_work(relation, cell_counts)
    compilation.cardinalities.check_output_subqueries(relation)
    return dataclasses.replace(query, relation=relation, fields=tuple(fields))


def build_release(
    query: BoundQuery,
    aggregations: Sequence[Aggregation],
    compilation: Compilation,
    statistic: Statistic,
) -> ReleaseSpec:
    """Return the release of `aggregations`, with the optimized `query` as its output plan."""
    relation, fields = query.relation, query.fields
    flow = NoiseFlow(relation, compilation.noised_names, traces_filters=True)
    selection, column_measures = SelectionAnalysis(flow), {}
    selection.check_relation(relation)
    columns: dict[str, OutputColumn] = {}
    for item in fields:
        assert isinstance(item.expression, Column)
        name, suffix = item.name, 0
        while name in columns:
            suffix += 1
            name = f"{item.name}_{suffix}"
        column_measures[name] = flow.trace_expressions([item.expression])
        columns[name] = OutputColumn(name, item.expression, bool(column_measures[name]))
    tables = tuple(aggregation.table for aggregation in aggregations)
    cutoff_components = tuple(
        component
        for index, aggregation in enumerate(aggregations)
        for component in list_cutoff_components(aggregation, index, column_measures)
    )
    if cutoff_components:
        tables += (CellTable((), cutoff_components, ()),)
    sources = [column.source for column in columns.values()]
    names = get_column_names(*sources, *list_expressions(query.order_by))
    ranges = OutputRanges(relation, [item for _, item in compilation.aggregations.values()])
    output = optimizer.prune_columns(lower_output_joins(relation, compilation), names)
    output = ranges.clamp_text_conversions(output)
    truncated_keys = tuple(name for item in aggregations for name in item.truncated_keys)
    return ReleaseSpec(
        apply_weights(tables, statistic, column_measures),
        output,
        tuple(columns.values()),
        query.order_by,
        has_noised_selection=selection.has_noised_selection or UNSET,
        row_count_indexes=_list_row_count_indexes(output, compilation) or UNSET,
        nullable_sums=_list_nullable_sums(output, compilation) or UNSET,
        full_join_columns=_list_full_join_columns(output, compilation) or UNSET,
        value_count_indexes=tuple(compilation.value_count_indexes.items()) or UNSET,
        term_ranges=tuple(ranges.term_ranges) or UNSET,
        assumed_term_ranges=ranges.list_assumed_term_ranges() or UNSET,
        column_ranges=ranges.list_column_ranges(sources) or UNSET,
        truncated_keys=truncated_keys if statistic.keys and not statistic.model else UNSET,
        noise=statistic.noise,
        has_value_tables=compilation.has_value_tables or UNSET,
    )


def _list_full_join_columns(output: Relation, compilation: Compilation) -> tuple[Column, ...]:
    unions = (node for node in walk_relation(output) if isinstance(node, UnionAll))
    columns = (column for union in unions for column in union.columns[:1])
    return tuple(column for column in columns if column in compilation.full_join_columns)


def _list_nullable_sums(output: Relation, compilation: Compilation) -> tuple[Column, ...]:
    consumers = (node for node in walk_relation(output) if _distinguishes_null_from_zero(node))
    columns = dict.fromkeys(column for scan in list_scans(*consumers) for column in scan.columns)
    return tuple(column for column in columns if column in compilation.nullable_sums)


def _distinguishes_null_from_zero(relation: Relation) -> bool:
    for node in list_distinct_nodes(*list_expressions(relation)):
        match node:
            case Operation("coalesce", (_, Constant(0))):
                pass
            case Operation("coalesce" | "is_null"):
                return True
    return isinstance(relation, Group | Window)


def _list_row_count_indexes(output: Relation, compilation: Compilation) -> tuple[int | None, ...]:
    """Return ReleaseSpec.row_count_indexes, or () if the estimates of `output` read every cell."""
    consumers = (node for node in walk_relation(output) if isinstance(node, Group | Join | Window))
    tables = [aggregation.table for _, aggregation in compilation.aggregations.values()]
    has_keys = any(tables[scan.table_index].keys for scan in list_scans(*consumers))
    if not has_keys:
        return ()
    return tuple(compilation.row_count_indexes.values())
