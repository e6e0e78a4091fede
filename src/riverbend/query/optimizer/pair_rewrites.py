"""Replaces a join that lists pairs of rows by one that searches, where no pair itself is needed.

Such a plan's work for one patient is no longer quadratic, so it needs no row limit, and far less
padding of its answer time.
"""

import itertools
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from riverbend.model.expressions import (
    DATE,
    Column,
    Expression,
    Operation,
)
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    UnionAll,
    Values,
    Window,
    WindowFunction,
    get_inputs,
    get_output_names,
)
from riverbend.query import builders as build
from riverbend.query.analysis.cardinality import ROW_COUNT, CardinalityAnalysis
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.join_search import is_searched
from riverbend.query.limits import MAX_EXPRESSION_NODES
from riverbend.query.optimizer.match_aggregates import (
    IDEMPOTENT_AGGREGATES,
    MatchAggregates,
    get_read_names,
    substitute_part,
)
from riverbend.query.optimizer.shared_expressions import count_nodes
from riverbend.query.plan import Aggregation
from riverbend.query.rewriting import Part, map_expressions, replace_inputs


def _ignores_repeats(consumer: Aggregation | Group | Join) -> bool:
    if isinstance(consumer, Aggregation):
        return all(item.kind == "patient_count" for item in consumer.table.components)
    return all(item.function in IDEMPOTENT_AGGREGATES for item in consumer.aggregates)


def _expand_distance(test: Expression) -> Expression:
    """Return abs(date - date) <= limit as two comparisons, and any other test as it is."""
    match test:
        case Operation(
            "less" | "less_equal", (Operation("abs", (Operation("subtract", dates),)), limit)
        ) if dates[1].type == DATE:
            differences = (build.make_subtract(*dates), build.make_subtract(*dates[::-1]))
            return build.make_and(*(replace(test, arguments=(item, limit)) for item in differences))
    return test


class PairRewriter:
    """Rewrites one aggregation."""

    def __init__(
        self,
        cardinalities: CardinalityAnalysis,
        inference: DomainInference,
        bounded_sums: set[Column],
    ) -> None:
        """The sums `bounded_sums` fit in 64 bits only within the limit on listed pairs."""
        self._bounded_sums = bounded_sums
        self._cardinalities = cardinalities
        self._inference = inference
        self._numbers = itertools.count()

    def rewrite_aggregation(self, aggregation: Aggregation) -> Aggregation:
        """Return `aggregation` with as few joins that list pairs as possible."""
        if _ignores_repeats(aggregation):
            for inlined, matches in self._list_alternatives(aggregation, aggregation.input):
                rewritten = map_expressions(inlined, matches.replace_condition)
                if relation := matches.create_relation(rewritten):
                    aggregation = replace(rewritten, input=relation)
                    break
        else:
            aggregation = self._rewrite_distinct_counts(aggregation)
        names, is_set = get_read_names(aggregation), _ignores_repeats(aggregation)
        return replace(aggregation, input=self._rewrite_relation(aggregation.input, names, is_set))

    def _rewrite_distinct_counts(self, aggregation: Aggregation) -> Aggregation:
        """Rewrite counts of first rows, which read of the right side only whether it matches."""
        chain, join = _split_chain(aggregation.input, (Filter, Project, Window))
        functions = [item for node in chain if isinstance(node, Window) for item in node.functions]
        first_tests = set(map(_test_first_row, functions))
        if not isinstance(join, Join) or not _counts_only(aggregation, first_tests):
            return aggregation
        for oriented in self._list_orientations(_normalize_join(join)):
            matches = MatchAggregates(oriented, self._inference, self._numbers)
            rewritten, operators = matches.replace_null_tests((aggregation, tuple(chain)))
            others = self._remove_selections((rewritten, *operators), first_tests)
            reads_numbers = get_read_names(others) & {item.output.name for item in functions}
            if not reads_numbers and (relation := matches.create_relation(others)):
                return replace(rewritten, input=_join_chain(operators, relation))
        return aggregation

    def _remove_selections(
        self, parts: tuple[Aggregation | Relation, ...], tests: set[Expression]
    ) -> tuple[Aggregation | Relation, ...]:
        """Return `parts` without those of `tests` that only select rows.

        In a key, a value or a negation, a test also tells something about the rows that fail it.
        """

        def remove_tests(node: Expression, field_name: str) -> Expression:
            if field_name != "condition":
                return node
            if isinstance(node, Operation) and node.operator in ("and", "or"):
                arguments = (remove_tests(item, field_name) for item in node.arguments)
                return build.replace_arguments(node, arguments)
            return build.TRUE if node in tests else node

        return map_expressions(parts, remove_tests)

    def _rewrite_relation(self, relation: Relation, names: set[str], is_set: bool) -> Relation:
        """Its consumer reads the columns `names` and, if `is_set`, ignores repeated rows."""
        if isinstance(relation, Group):
            relation = self._rewrite_group(relation)
        elif isinstance(relation, Filter) and isinstance(relation.input, Window):
            relation = replace(
                relation, input=self._rewrite_ranking(relation.input, relation.condition, names)
            )
        elif isinstance(relation, Join):
            relation = _normalize_join(relation)
            for join in self._list_orientations(relation) if is_set else ():
                semi_join = replace(join, kind="semi")
                is_unread = names.isdisjoint(get_output_names(join.right))
                if join.kind == "inner" and is_unread and is_searched(semi_join):
                    relation = semi_join
                    break
        inputs = get_inputs(relation)
        flags = [is_set and isinstance(relation, Filter | Project | Join | UnionAll)] * len(inputs)
        if isinstance(relation, Group) or (
            isinstance(relation, Join) and relation.kind not in ("inner", "left")
        ):
            flags[-1] = _ignores_repeats(relation)
        names = names | get_read_names(relation)
        pairs = zip(inputs, flags, strict=True)
        return replace_inputs(
            relation, [self._rewrite_relation(item, names, flag) for item, flag in pairs]
        )

    def _rewrite_group(self, group: Group) -> Group:
        if any(item.output in self._bounded_sums for item in group.aggregates):
            return group
        for inlined, matches in self._list_alternatives(group, group.input):
            aggregates = tuple(filter(None, map(matches.split_aggregate, inlined.aggregates)))
            rewritten = replace(inlined, aggregates=aggregates)
            if len(aggregates) == len(group.aggregates) and (
                relation := matches.create_relation(rewritten)
            ):
                return replace(rewritten, input=relation)
        return group

    def _rewrite_ranking(self, window: Window, condition: Expression, names: set[str]) -> Window:
        """If only each partition's first pair is kept, rank only each left row's first pair."""
        if not set(map(_test_first_row, window.functions)) <= {
            *build.split_connective("and", condition)
        }:
            return window
        projects, _ = _split_chain(window.input, (Project,))
        names = names | get_read_names((condition, window, *projects))
        for inlined, matches in self._list_alternatives(window, window.input):
            if first_pairs := matches.select_first_pairs(inlined, names):
                return replace(window, input=_join_chain(projects, first_pairs))
        return window

    def _list_alternatives(
        self, consumer: Part, relation: Relation
    ) -> Iterator[tuple[Part, "MatchAggregates"]]:
        """If `relation` is a projected join, yield `consumer` over each side of that join."""
        projects, source = _split_chain(relation, (Project,))
        joins = self._list_orientations(_normalize_join(source)) if isinstance(source, Join) else []
        for project in projects if joins else ():
            assert isinstance(project, Project)
            consumer = substitute_part(
                consumer, {item.output: item.expression for item in project.definitions}
            )
            # Each projection that reads a column twice doubles the size.
            if count_nodes(consumer) > MAX_EXPRESSION_NODES:
                return
        for join in joins:
            yield consumer, MatchAggregates(join, self._inference, self._numbers)

    def _list_orientations(self, join: Join) -> list[Join]:
        if (
            join.kind not in ("inner", "left")
            or self._cardinalities.count_rows(join) < ROW_COUNT**2
        ):
            return []
        return (
            [join]
            if join.kind == "left" or isinstance(join.right, Values)
            else [join, replace(join, left=join.right, right=join.left)]
        )


def _split_chain(relation: Relation, types: tuple[type, ...]) -> tuple[list[Relation], Relation]:
    """Return the topmost operators that have one of `types`, and their input."""
    chain = []
    while isinstance(relation, types):
        chain.append(relation)
        (relation,) = get_inputs(relation)
    return chain, relation


def _join_chain(chain: Sequence[Relation], relation: Relation) -> Relation:
    for operator in reversed(chain):
        relation = replace_inputs(operator, [relation])
    return relation


def _test_first_row(function: WindowFunction) -> Expression:
    """Return row_number = 1 or, for another function, a test that no plan has."""
    number = function.output if function.function == "row_number" else build.NULL
    return build.make_comparison("equal", number, build.ONE)


def _counts_only(aggregation: Aggregation, tests: set[Expression]) -> bool:
    """Return whether each component counts patients, or only rows that pass one of `tests`."""
    shared = aggregation.input.condition if isinstance(aggregation.input, Filter) else None
    conditions = (
        build.make_and(shared, sample.condition, aggregation.contributions[index].condition)
        for sample in aggregation.samples
        for index in sample.component_indexes
        if aggregation.table.components[index].kind != "patient_count"
    )
    return all(tests.intersection(build.split_connective("and", item)) for item in conditions)


def _normalize_join(join: Join) -> Join:
    tests = map(_expand_distance, build.split_connective("and", join.condition))
    return replace(join, condition=build.make_condition(*tests))
