"""Adds the counts that show which cells have rows and which sums have values, where needed."""

from collections.abc import Sequence

from msgspec.structs import replace

from riverbend.model.expressions import Column, Constant, Expression, Operation, list_distinct_nodes
from riverbend.model.relations import (
    Project,
    Relation,
    UnionAll,
    list_column_sources,
    list_scans,
    walk_relation,
)
from riverbend.model.release import Component
from riverbend.query.analysis.empty_values import EmptyValueAnalysis
from riverbend.query.analysis.noise_flow import NoiseFlow
from riverbend.query.binder.scopes import Compilation
from riverbend.query.plan import Contribution, CutoffTest, Sample
from riverbend.query.refusals import RefusalError
from riverbend.query.rewriting import list_expressions


def add_presence_counts(
    compilation: Compilation, output: Relation, fields: Sequence[Expression]
) -> None:
    """Extend the aggregations of `compilation`, which still have a sample for each component."""
    tables = [aggregation.table for _, aggregation in compilation.aggregations.values()]
    analysis = EmptyValueAnalysis(output, fields, tables)
    select_ids = list(compilation.aggregations)
    compilation.value_count_indexes.update(dict.fromkeys(analysis.null_sums))
    for scan in list_scans(output):
        select_id = select_ids[scan.table_index]
        table = compilation.aggregations[select_id][1].table
        by_name = {measure.name: measure for measure in table.measures}
        pairs = zip(scan.columns, scan.sources, strict=True)
        measures = {column: by_name[source] for column, source in pairs if source in by_name}
        empty_values = {
            column.name: 0 if measure.function in ("count", "sum") else None
            for column, measure in measures.items()
        }
        for column, measure in measures.items():
            if column in compilation.nullable_sums and analysis.depends_on_null(scan, column):
                index = _add_count(compilation, select_id, measure.component_indexes[0])
                compilation.value_count_indexes[column] = index
                empty_values[column.name] = None
        lacks_row_count = table.keys and compilation.row_count_indexes[select_id] is None
        if lacks_row_count and analysis.depends_on_row(scan, empty_values):
            compilation.row_count_indexes[select_id] = _add_count(compilation, select_id, None)


def _add_count(compilation: Compilation, select_id: int, sum_index: int | None) -> int:
    """Return the index of a count of the rows that enter a sum, or by default of all rows."""
    select, aggregation = compilation.aggregations[select_id]
    components, samples = aggregation.table.components, aggregation.samples
    condition = None if sum_index is None else samples[sum_index].condition
    for index, component in enumerate(components):
        if component.kind in ("count", "patient_count") and samples[index].condition == condition:
            return index
    # Bounded like an existing component, the count keeps the same rows and adds no kind of limit.
    model, indexes = components[sum_index or 0], (len(components),)
    tests = tuple(
        CutoffTest(test.cause, indexes)
        for test in samples[sum_index or 0].cutoff_tests
        if test.cause in ("rows", "groups")
    )
    count = Component(
        "patient_count" if model.kind == "patient_count" else "count",
        "all, to find empty groups" if sum_index is None else f"the values of {model.label}",
        model.max_contributions,
        max_norm=model.max_norm,
    )
    extended = replace(
        aggregation,
        table=replace(aggregation.table, components=(*components, count)),
        contributions=(*aggregation.contributions, Contribution(condition, None)),
        samples=(*samples, Sample(condition, indexes, tests)),
    )
    compilation.aggregations[select_id] = select, extended
    return indexes[0]


def check_full_join_keys(
    compilation: Compilation, output: Relation, fields: Sequence[Expression]
) -> None:
    """Refuse a computation on a left key of a full join, which an empty cell does not make NULL."""
    if not compilation.full_join_columns:
        return
    flow, keys = NoiseFlow(output, compilation.noised_names), set[Expression | None]()
    # Only a key that the join equates has the right row's value where its own cell is empty.
    unequated_keys = set[Expression | None]()
    operands: list[Expression] = []
    nodes = list(walk_relation(output))
    for node in reversed(nodes):
        if not isinstance(node, Project | UnionAll):
            operands += list_expressions(node)
            continue
        for column, sources in list_column_sources(node):
            is_left = column in compilation.full_join_columns
            is_left &= sources[-1] == Constant(None, column.type)
            if keys.intersection(sources) or (is_left and not flow.trace_expressions([column])):
                keys.add(column)
                is_unequated = is_left and column not in compilation.equated_columns
                if is_unequated or unequated_keys.intersection(sources):
                    unequated_keys.add(column)
    for part in list_distinct_nodes(*fields, *list_expressions(tuple(nodes))):
        match part:
            case Operation("coalesce", arguments) if any(
                isinstance(item, Column) and item not in keys for item in arguments
            ):
                operands += (item for item in arguments if item in unequated_keys)
            case _:
                operands += getattr(part, "arguments", ())
    if keys.intersection(operands):
        raise RefusalError(
            "it tests or computes with a key of the left side of a FULL JOIN of aggregates, and "
            "noise hides whether that side has the group; use USING (key), or "
            "COALESCE(a.key, b.key) after ON a.key = b.key, and test a count instead, as in "
            "COALESCE(a.n, 0) < 10"
        )
