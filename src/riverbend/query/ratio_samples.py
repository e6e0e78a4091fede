"""Makes the two sides of a ratio keep the same rows of a patient, across aggregations.

The bound keeps rows by their rank among a sample's rows. So two aggregations of one relation keep
the same ones if their samples have the same condition.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from riverbend.model.expressions import BOOLEAN, Constant, Expression, get_column_names
from riverbend.model.relations import (
    Filter,
    Join,
    Project,
    Relation,
    get_columns,
    get_inputs,
    get_output_names,
)
from riverbend.model.release import CutoffCause, Key
from riverbend.query import builders as build
from riverbend.query.analysis.domains import Domain
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.noise_flow import Quotient
from riverbend.query.binder.scopes import Compilation
from riverbend.query.optimizer.passes import push_filters
from riverbend.query.optimizer.shared_expressions import count_nodes
from riverbend.query.plan import Aggregation, Contribution, Sample
from riverbend.query.refusals import RefusalError
from riverbend.query.release_equality import renumber_columns
from riverbend.query.rewriting import replace_inputs
from riverbend.query.samples import find_components, unite_conditions

# The index of an aggregation, and that of one of its samples.
_SampleId = tuple[int, int]
# Each aggregation of a ratio evaluates the conditions of all, with their projections inlined.
_MAX_INLINED_NODES = 5_000


class _Operand:
    """An aggregation whose last filters have become a condition, so that it can sample more."""

    def __init__(self, aggregation: Aggregation, compilation: Compilation | None = None) -> None:
        """With `compilation`, `source` also precedes the subqueries, which add no rows."""
        if compilation:
            # This turns LEFT JOIN ... WHERE right IS NULL into an anti join.
            aggregation = replace(aggregation, input=push_filters(aggregation.input, []))
        self.aggregation = aggregation
        self.source = aggregation.input
        self._definitions: dict[Expression, Expression] = {}
        self._keys = list(aggregation.keys)
        chain = []
        while isinstance(self.source, Filter | Project) or (
            compilation and _is_subquery(self.source)
        ):
            chain.append(self.source)
            self.source = get_inputs(self.source)[0]
        self._rows: Relation = self.source
        self._filter = build.make_and()
        for node in reversed(chain):
            if isinstance(node, Filter):
                self._filter = build.make_and(self._filter, node.condition)
                continue
            if compilation and isinstance(node, Join) and node.kind in ("semi", "anti"):
                mark = compilation.create_column("has_match", BOOLEAN)
                test = mark if node.kind == "semi" else build.make_not(mark)
                self._filter = build.make_and(self._filter, test)
                node = replace(node, kind="mark", mark=mark)
            self._rows = replace_inputs(node, [self._rows, *get_inputs(node)[1:]])
            for item in node.definitions if isinstance(node, Project) else ():
                inlined = build.substitute_expressions(item.expression, self._definitions)
                self._definitions[item.output] = inlined

    def get_condition(self, sample_index: int) -> Expression:
        """Return the test for a row of one of the aggregation's own samples."""
        return build.make_and(self._filter, self.aggregation.samples[sample_index].condition)

    def get_shared_condition(self, sample_index: int) -> Expression:
        """Return the parts of get_condition that another aggregation of `source` can evaluate."""
        parts = build.split_connective("and", self.get_condition(sample_index))
        return build.make_and(*filter(self._reads_only_source, parts))

    def _reads_only_source(self, expression: Expression) -> bool:
        inlined = build.substitute_expressions(expression, self._definitions)
        return get_column_names(inlined) <= get_output_names(self.source)

    def translate_expression(self, expression: Expression, target: "_Operand") -> Expression:
        """Return `expression` over the source of `target`, which differs only in column names."""
        inlined = build.substitute_expressions(expression, self._definitions)
        if count_nodes(inlined) > _MAX_INLINED_NODES or not self._reads_only_source(inlined):
            raise _create_refusal()
        pairs = zip(get_columns(self.source), get_columns(target.source), strict=True)
        return build.substitute_expressions(inlined, dict(pairs))

    def list_partial_keys(self, inference: DomainInference) -> list[int]:
        """Return the indexes of the keys for which an unfiltered row may have no cell."""
        return [
            index
            for index, key in enumerate(self.aggregation.table.keys)
            if not _has_all_values(key, inference.infer_domain(self._keys[index], self._rows))
        ]

    def complete_key(self, index: int) -> None:
        """Give a row without a cell the key's first value, and let it contribute nothing."""
        if self.aggregation.counts_without_cell:
            raise _create_refusal()
        expression, key = self._keys[index], self.aggregation.table.keys[index]
        options = [Constant(value, key.type) for value in key.values if value is not None]
        is_null = build.make_is_null(expression) if None in key.values else None
        has_cell = build.make_connective("or", [build.make_in(expression, options), is_null])
        self._keys[index] = build.make_case(has_cell, expression, Constant(key.values[0], key.type))
        self._filter = build.make_and(self._filter, has_cell)

    def build_aggregation(self, conditions: Mapping[int, Expression | None]) -> Aggregation:
        """Give the samples `conditions`, by index. A row that they add contributes nothing."""
        contributions, samples = list(self.aggregation.contributions), []
        for index, sample in enumerate(self.aggregation.samples):
            own_condition = self.get_condition(index)
            for component_index in sample.component_indexes:
                item = contributions[component_index]
                entry_condition = build.make_condition(own_condition, item.condition)
                contributions[component_index] = Contribution(entry_condition, item.value)
            tests = tuple(
                replace(test, condition=build.make_and(own_condition, test.condition))
                if test.condition
                else test
                for test in sample.cutoff_tests
            )
            condition = conditions.get(index, build.make_condition(own_condition))
            samples.append(Sample(condition, sample.component_indexes, tests))
        condition = unite_conditions([item.condition for item in samples])
        return replace(
            self.aggregation,
            input=self._rows if condition is None else Filter(self._rows, condition),
            keys=tuple(self._keys),
            contributions=tuple(contributions),
            samples=tuple(samples),
        )


def _is_subquery(relation: Relation) -> bool:
    return isinstance(relation, Join) and relation.kind not in ("inner", "left")


def _has_one_source(operands: Iterable[_Operand]) -> bool:
    return len({renumber_columns(item.source) for item in operands}) == 1


def _has_all_values(key: Key, domain: Domain) -> bool:
    values = domain.list_values(key.type)
    return values is not None and {*values, *[None] * domain.is_nullable} <= set(key.values)


def share_ratio_samples(
    aggregations: Sequence[Aggregation], quotients: Collection[Quotient], compilation: Compilation
) -> list[Aggregation]:
    """Return `aggregations` with one condition for the samples of each quotient, or refuse it."""
    causes: tuple[CutoffCause, ...] = ("rows", "groups")
    groups = [
        (cause, item) for cause in causes for item in _group_samples(aggregations, quotients, cause)
    ]
    operands = {table: _Operand(aggregations[table]) for _, group in groups for table, _ in group}
    if not all(_has_one_source(operands[table] for table, _ in group) for _, group in groups):
        operands = {table: _Operand(aggregations[table], compilation) for table in operands}
    for cause, group in groups:
        _align_operands([operands[table] for table, _ in group], cause, compilation.inference)
    conditions: dict[int, dict[int, Expression | None]] = {table: {} for table in operands}
    for _, group in groups:
        members = [(operands[table], operands[table].get_shared_condition(i)) for table, i in group]
        for table, index in group:
            parts = (item.translate_expression(test, operands[table]) for item, test in members)
            conditions[table][index] = unite_conditions(list(map(build.make_condition, parts)))
    return [
        operands[table].build_aggregation(conditions[table]) if table in operands else item
        for table, item in enumerate(aggregations)
    ]


def _group_samples(
    aggregations: Sequence[Aggregation], quotients: Iterable[Quotient], cause: CutoffCause
) -> list[list[_SampleId]]:
    """Return the sets of samples, of several aggregations, that `cause` must cut off together."""
    groups: list[set[_SampleId]] = []
    for dividend, divisor in quotients:
        measures = dividend | divisor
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


def _align_operands(
    operands: Sequence[_Operand], cause: CutoffCause, inference: DomainInference
) -> None:
    """Ensure that one condition gives `operands` the same rows, or cells, to choose from."""
    if not _has_one_source(operands):
        raise _create_refusal()
    # A row without a cell leaves the sample, and a count of patients chooses among her cells.
    key_sets = set()
    for item in operands:
        expressions, keys = item.aggregation.keys, item.aggregation.table.keys
        indexes = range(len(keys)) if cause == "groups" else item.list_partial_keys(inference)
        key_sets.add(
            frozenset(
                (item.translate_expression(expressions[i], operands[0]), frozenset(keys[i].values))
                for i in indexes
            )
        )
    if len(key_sets) > 1 and cause == "groups":
        raise _create_refusal()
    for item in operands if len(key_sets) > 1 else ():
        for index in item.list_partial_keys(inference):
            item.complete_key(index)


def _create_refusal() -> RefusalError:
    return RefusalError(
        "it divides aggregates of SELECTs whose rows differ by more than a filter that follows all "
        "joins, windows and DISTINCT, and "
        "max_rows_per_patient would cut off each separately, so that 3 of 30 could become 3 of 3; "
        "compute both in one SELECT, as in COUNT(*) FILTER (WHERE ...) / COUNT(*), if necessary "
        "over a UNION ALL of their rows, or aggregate per patient first"
    )
