"""Decides which components share a sample of a patient's rows, and lists the cut-off counts."""

from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from riverbend.model.expressions import Expression
from riverbend.model.relations import Filter
from riverbend.model.release import MAX_ROUNDING_PERCENT, CellTable, Component, CutoffCause
from riverbend.query import builders as build
from riverbend.query.analysis.noise_flow import ALL_CELLS, MeasureId
from riverbend.query.plan import Aggregation, Contribution, CutoffTest, Sample
from riverbend.system.text import format_count


def find_components(table: CellTable, index: int, measures: frozenset[MeasureId]) -> set[int]:
    """Return the indexes of the components of `measures` in `table`, whose index is `index`."""
    return {
        component_index
        for measure in table.measures
        if (index, measure.name) in measures
        for component_index in measure.component_indexes
    }


def merge_samples(
    aggregation: Aggregation, table_index: int, combinations: Collection[frozenset[MeasureId]]
) -> Aggregation:
    """Return `aggregation`, which has a sample per component, with the samples to execute.

    The measures in each of `combinations` share a sample. Bounded separately to 3 rows, 3
    readmissions of 30 stays would give a rate of 100%.
    """
    groups = [{index} for index in range(len(aggregation.samples))]
    for measures in combinations:
        if indexes := find_components(aggregation.table, table_index, measures):
            merged = indexes.union(*(group for group in groups if group & indexes))
            groups = [merged, *(group for group in groups if not group & indexes)]
    conditions: dict[int, Expression | None] = {}
    for group in groups:
        for cause in ("rows", "groups"):
            bounded = [
                index
                for index in sorted(group)
                if any(test.cause == cause for test in aggregation.samples[index].cutoff_tests)
            ]
            if bounded:
                condition = unite_conditions([aggregation.samples[i].condition for i in bounded])
                conditions |= dict.fromkeys(bounded, condition)
    members: dict[Expression | None, list[int]] = {}
    contributions = list(aggregation.contributions)
    for index, sample in enumerate(aggregation.samples):
        # A component that the bound cannot affect reads all rows.
        members.setdefault(conditions.get(index), []).append(index)
        if conditions.get(index) == sample.condition:
            value, tests = (
                contributions[index].value,
                build.split_connective("and", sample.condition),
            )
            is_tested = value is not None and build.make_is_present(value) in tests
            contributions[index] = Contribution(None, value, is_tested)
    samples = [
        Sample(condition, tuple(items), _merge_tests(aggregation.samples[i] for i in items))
        for condition, items in members.items()
    ]
    relation = aggregation.input
    if len(samples) == 1 and (condition := samples[0].condition) is not None:
        relation, samples = Filter(relation, condition), [replace(samples[0], condition=None)]
    # Otherwise a cell that is not declared is only a row that the result does not have.
    reads_all_cells = any((table_index, ALL_CELLS) in measures for measures in combinations)
    return replace(
        aggregation,
        counts_without_cell=aggregation.counts_without_cell and reads_all_cells,
        input=relation,
        contributions=tuple(contributions),
        samples=tuple(samples),
    )


def unite_conditions(conditions: Sequence[Expression | None]) -> Expression | None:
    """Return the disjunction of `conditions`, without those that imply another."""
    conjuncts = [set(build.split_connective("and", item)) for item in conditions]
    weakest = [
        condition
        for condition, parts in zip(conditions, conjuncts, strict=True)
        if not any(other < parts for other in conjuncts)
    ]
    return None if None in weakest else build.make_connective("or", weakest)


def _merge_tests(samples: Iterable[Sample]) -> tuple[CutoffTest, ...]:
    indexes: dict[CutoffTest, list[int]] = {}
    for test in (test for sample in samples for test in sample.cutoff_tests):
        indexes.setdefault(replace(test, component_indexes=()), []).extend(test.component_indexes)
    return tuple(replace(test, component_indexes=tuple(items)) for test, items in indexes.items())


def list_cutoff_components(
    aggregation: Aggregation, table_index: int, column_measures: Mapping[str, frozenset[MeasureId]]
) -> list[Component]:
    """Return the cut-off counts of `aggregation`, given the measures of each output column."""
    table = aggregation.table

    def create_component(cause: CutoffCause, label: str, indexes: Sequence[int]) -> Component:
        columns = tuple(
            name
            for name, measures in column_measures.items()
            if not find_components(table, table_index, measures).isdisjoint(indexes)
            or (cause == "keys" and (table_index, ALL_CELLS) in measures)
        )
        return Component("patient_count", label, 1, cutoff_cause=cause, affected_columns=columns)

    components = [
        create_component(test.cause, _describe_test(aggregation, test), test.component_indexes)
        for sample in aggregation.samples
        for test in sample.cutoff_tests
    ]
    if aggregation.counts_without_cell:
        components.append(create_component("keys", "a row outside the declared keys", ()))
    if aggregation.counts_left_out:
        label = "too many rows for a join or for memory"
        if aggregation.limits_stored_rows:
            label = "too many rows for this SQL's cost per row"
        components.append(create_component("join", label, range(len(table.components))))
    return components


def _describe_test(aggregation: Aggregation, test: CutoffTest) -> str:
    component = aggregation.table.components[test.component_indexes[0]]
    if test.cause == "rows":
        norm = f" or {component.describe_norm()}" if component.max_norm else ""
        return f"more than {format_count(aggregation.max_rows, 'row')}{norm}"
    if test.cause == "groups":
        return f"rows in more than {format_count(aggregation.max_cells, 'group')}"
    if test.cause == "rounding":
        return (
            f"a value that changes by over {MAX_ROUNDING_PERCENT}% when rounded to a multiple of "
            f"{component.format_amount(1)}"
        )
    return f"a value outside {component.describe_range()}"
