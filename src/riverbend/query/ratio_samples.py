"""Makes the two sides of a ratio keep the same rows of a patient, across aggregations.

The bound keeps rows by their rank among a sample's rows. So two aggregations of one relation keep
the same ones if their samples have the same condition.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from riverbend.model.expressions import Column, Expression
from riverbend.model.relations import Filter, get_columns
from riverbend.model.release import CutoffCause
from riverbend.query import builders as build
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.noise_flow import ALL_CELLS, Quotient
from riverbend.query.plan import Aggregation, Contribution, Sample
from riverbend.query.refusals import RefusalError
from riverbend.query.release_equality import renumber_columns
from riverbend.query.samples import find_components, unite_conditions

# The index of an aggregation, and that of one of its samples.
_SampleId = tuple[int, int]


class _Operand:
    """A sample, as a condition on the input of its aggregation's last filters."""

    def __init__(self, aggregation: Aggregation, sample_index: int) -> None:
        self.aggregation = aggregation
        self.source, self.filter = aggregation.input, build.make_and()
        while isinstance(self.source, Filter):
            self.filter = build.make_and(self.source.condition, self.filter)
            self.source = self.source.input
        self.condition = build.make_and(self.filter, aggregation.samples[sample_index].condition)

    def translate_expression(self, expression: Expression, origin: "_Operand") -> Expression:
        """Return an expression of the source of `origin` as one of this, equal source."""
        names: dict[Expression, Column] = dict(
            zip(get_columns(origin.source), get_columns(self.source), strict=True)
        )
        return build.substitute_expressions(expression, names)


def share_ratio_samples(
    aggregations: Sequence[Aggregation], quotients: Collection[Quotient], inference: DomainInference
) -> list[Aggregation]:
    """Return `aggregations` with one condition for the samples of each quotient, or refuse it."""
    conditions: list[dict[int, Expression]] = [{} for _ in aggregations]
    causes: tuple[CutoffCause, ...] = ("rows", "groups")
    for cause in causes:
        for group in _group_samples(aggregations, quotients, cause):
            operands = [_Operand(aggregations[table], index) for table, index in group]
            shared = _unite_operands(operands, cause, inference)
            for (table, index), condition in zip(group, shared, strict=True):
                conditions[table][index] = condition
    return list(map(_widen_samples, aggregations, conditions))


def _group_samples(
    aggregations: Sequence[Aggregation], quotients: Iterable[Quotient], cause: CutoffCause
) -> list[list[_SampleId]]:
    """Return the sets of samples, of several aggregations, that `cause` must cut off together."""
    groups: list[set[_SampleId]] = []
    for dividend, divisor in quotients:
        measures = dividend | divisor
        # Within one row of a union, a ratio reads one branch.
        has_same_tables = {table for table, _ in dividend} == {table for table, _ in divisor}
        if has_same_tables and all(name != ALL_CELLS for _, name in measures):
            continue
        samples = {
            (table, index)
            for table, item in enumerate(aggregations)
            for index, sample in enumerate(item.samples)
            for test in sample.cutoff_tests
            if test.cause == cause
            and find_components(item.table, table, measures).intersection(test.component_indexes)
        }
        if len({table for table, _ in samples}) > 1:
            merged = samples.union(*(group for group in groups if group & samples))
            groups = [merged, *(group for group in groups if not group & samples)]
    return sorted(map(sorted, groups))


def _unite_operands(
    operands: Sequence[_Operand], cause: CutoffCause, inference: DomainInference
) -> list[Expression]:
    """Return the test for a row of any of `operands`, over the source of each one."""
    if len({renumber_columns(item.source) for item in operands}) > 1:
        raise _create_refusal()
    conditions, selecting_keys = [], set()
    for operand in operands:
        parts = [operand.translate_expression(item.condition, item) for item in operands]
        condition = build.make_and(unite_conditions([build.make_condition(item) for item in parts]))
        conditions.append(condition)
        # A row without a cell leaves the sample, and a count of patients samples her cells.
        keys = set()
        aggregation = operand.aggregation
        for expression, key in zip(aggregation.keys, aggregation.table.keys, strict=True):
            domain = inference.infer_domain(expression, operand.source, condition)
            values, nulls = domain.list_values(key.type), [None] * domain.is_nullable
            if cause == "groups" or values is None or not {*values, *nulls} <= set(key.values):
                shared_expression = operands[0].translate_expression(expression, operand)
                keys.add((shared_expression, frozenset(key.values)))
        selecting_keys.add(frozenset(keys))
    if len(selecting_keys) > 1:
        raise _create_refusal()
    return conditions


def _widen_samples(aggregation: Aggregation, conditions: Mapping[int, Expression]) -> Aggregation:
    """Give the samples `conditions`, by index. A row that they add contributes nothing."""
    operands = [_Operand(aggregation, index) for index in range(len(aggregation.samples))]
    if all(condition == operands[index].condition for index, condition in conditions.items()):
        return aggregation
    contributions, samples = list(aggregation.contributions), []
    for index, (operand, sample) in enumerate(zip(operands, aggregation.samples, strict=True)):
        for component_index in sample.component_indexes:
            item = contributions[component_index]
            entry_condition = build.make_condition(operand.condition, item.condition)
            contributions[component_index] = Contribution(entry_condition, item.value)
        tests = tuple(
            replace(test, condition=build.make_and(operand.condition, test.condition))
            if test.condition
            else test
            for test in sample.cutoff_tests
        )
        condition = build.make_condition(conditions.get(index, operand.condition))
        samples.append(Sample(condition, sample.component_indexes, tests))
    source, condition = operands[0].source, unite_conditions([item.condition for item in samples])
    return replace(
        aggregation,
        input=source if condition is None else Filter(source, condition),
        contributions=tuple(contributions),
        samples=tuple(samples),
    )


def _create_refusal() -> RefusalError:
    return RefusalError(
        "it divides aggregates of SELECTs that read different rows or keys, and "
        "max_rows_per_patient would cut off each separately, so that 3 of 30 could become 3 of 3; "
        "compute both in one SELECT, as in COUNT(*) FILTER (WHERE ...) / COUNT(*), if necessary "
        "over a UNION ALL of their rows, or aggregate per patient first"
    )
