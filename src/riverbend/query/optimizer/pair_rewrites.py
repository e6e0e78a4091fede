"""Replaces a join that lists pairs of rows by one that searches, where no pair itself is needed.

Such a plan's work for one patient is no longer quadratic, so it needs no row limit, and far less
padding of its answer time.
"""

import itertools
from collections.abc import Iterator

from msgspec.structs import replace

from riverbend.model.expressions import (
    DATE,
    INTEGER,
    Column,
    Expression,
    Operation,
    ValueType,
    get_column_names,
)
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Group,
    Join,
    Project,
    Relation,
    UnionAll,
    get_columns,
    get_inputs,
    get_output_names,
)
from riverbend.query import builders as build
from riverbend.query.analysis.cardinality import ROW_COUNT, CardinalityAnalysis
from riverbend.query.analysis.inference import DomainInference, is_rejecting_null
from riverbend.query.analysis.join_search import is_searched
from riverbend.query.plan import Aggregation
from riverbend.query.rewriting import Part, list_expressions, map_expressions, replace_inputs

# A repeated row does not change these aggregates.
_IDEMPOTENT_AGGREGATES = ("min", "max", "count_distinct")


def _ignores_repeats(consumer: Aggregation | Group | Join) -> bool:
    if isinstance(consumer, Aggregation):
        return all(item.kind == "patient_count" for item in consumer.table.components)
    return all(item.function in _IDEMPOTENT_AGGREGATES for item in consumer.aggregates)


def _get_read_names(part: object) -> set[str]:
    return get_column_names(*list_expressions(part))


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

    def __init__(self, cardinalities: CardinalityAnalysis, inference: DomainInference) -> None:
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
        names, is_set = _get_read_names(aggregation), _ignores_repeats(aggregation)
        return replace(aggregation, input=self._rewrite_relation(aggregation.input, names, is_set))

    def _rewrite_relation(self, relation: Relation, names: set[str], is_set: bool) -> Relation:
        """Its consumer reads the columns `names` and, if `is_set`, ignores repeated rows."""
        if isinstance(relation, Group):
            relation = self._rewrite_group(relation)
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
        names = names | _get_read_names(relation)
        pairs = zip(inputs, flags, strict=True)
        return replace_inputs(
            relation, [self._rewrite_relation(item, names, flag) for item, flag in pairs]
        )

    def _rewrite_group(self, group: Group) -> Group:
        for inlined, matches in self._list_alternatives(group, group.input):
            aggregates = tuple(filter(None, map(matches.split_aggregate, inlined.aggregates)))
            rewritten = replace(inlined, aggregates=aggregates)
            if len(aggregates) == len(group.aggregates) and (
                relation := matches.create_relation(rewritten)
            ):
                return replace(rewritten, input=relation)
        return group

    def _list_alternatives(
        self, consumer: Part, relation: Relation
    ) -> Iterator[tuple[Part, "_Matches"]]:
        """If `relation` is a projected join, yield `consumer` over each side of that join."""
        while isinstance(relation, Project):
            consumer, relation = _inline_definitions(consumer, relation), relation.input
        if isinstance(relation, Join):
            for join in self._list_orientations(_normalize_join(relation)):
                yield consumer, _Matches(join, self._inference, self._numbers)

    def _list_orientations(self, join: Join) -> list[Join]:
        if (
            join.kind not in ("inner", "left")
            or self._cardinalities.count_rows(join) < ROW_COUNT**2
        ):
            return []
        return (
            [join]
            if join.kind == "left"
            else [join, replace(join, left=join.right, right=join.left)]
        )


def _inline_definitions(consumer: Part, project: Project) -> Part:
    definitions: dict[Expression, Expression] = {
        item.output: item.expression for item in project.definitions
    }
    return map_expressions(
        consumer, lambda item, _: build.substitute_expressions(item, definitions)
    )


def _normalize_join(join: Join) -> Join:
    tests = map(_expand_distance, build.split_connective("and", join.condition))
    return replace(join, condition=build.make_condition(*tests))


class _Matches:
    """Collects the aggregates over each left row's matches that a consumer of `join` needs."""

    def __init__(self, join: Join, inference: DomainInference, numbers: Iterator[int]) -> None:
        self._join = join
        self._inference = inference
        self._numbers = numbers
        self._right_names = get_output_names(join.right)
        self._aggregates: list[Aggregate] = []

    def create_relation(self, consumer: object) -> Relation | None:
        """Return the left rows with those aggregates, unless `consumer` still needs the pairs."""
        join = self._join
        if _get_read_names(consumer) & self._right_names:
            return None
        if not self._aggregates:
            join = replace(join, kind="semi")
            return join.left if self._join.kind == "left" else join if is_searched(join) else None
        if join.kind == "left" and not all(map(self._skips_unmatched_row, self._aggregates)):
            return None
        has_match = self._test_matches(None) if join.kind == "inner" else None
        join = replace(join, kind="aggregate", aggregates=tuple(self._aggregates))
        if not is_searched(join):
            return None
        return Filter(join, has_match) if has_match else join

    def _skips_unmatched_row(self, aggregate: Aggregate) -> bool:
        tests = [*build.split_connective("and", aggregate.condition), aggregate.argument]
        pairs = itertools.product(filter(None, tests), get_columns(self._join.right))
        return any(itertools.starmap(is_rejecting_null, pairs))

    def _create_column(self, value_type: ValueType) -> Column:
        return Column(f"matches#{next(self._numbers)}", value_type)

    def _add_aggregate(self, aggregate: Aggregate) -> Column:
        self._aggregates.append(aggregate)
        return aggregate.output

    def _test_matches(self, condition: Expression | None) -> Expression:
        count = self._add_aggregate(
            Aggregate(self._create_column(INTEGER), "count", None, condition)
        )
        return build.make_comparison("greater", count, build.ZERO)

    def replace_condition(self, expression: Expression, field_name: str) -> Expression:
        """Return a condition of a pair as whether any of the left row's pairs satisfies it."""
        tests = build.split_connective("and", expression)
        pair_tests = [item for item in tests if get_column_names(item) & self._right_names]
        if field_name != "condition" or not pair_tests:
            return expression
        left_tests = (item for item in tests if item not in pair_tests)
        return build.make_and(*left_tests, self._test_matches(build.make_and(*pair_tests)))

    def split_aggregate(self, aggregate: Aggregate) -> Aggregate | None:
        """Return an aggregate of the pairs as one of the left rows, if there is one."""
        function, argument = aggregate.function, aggregate.argument
        if function in _IDEMPOTENT_AGGREGATES and get_column_names(argument).isdisjoint(
            self._right_names
        ):
            return map_expressions(aggregate, self.replace_condition)
        if function not in ("count", "sum", "min", "max"):
            return None
        if function == "sum" and argument:
            domain = self._inference.infer_domain(argument, self._join)
            if not domain.is_bounded or max(-domain.low, domain.high) > 2**31:
                return None
        match argument:
            case Operation("subtract", (later, earlier)) if (
                function != "sum"
                and earlier.type == DATE
                and get_column_names(earlier).isdisjoint(self._right_names)
            ):
                date = self._add_aggregate(
                    replace(aggregate, output=self._create_column(DATE), argument=later)
                )
                return Aggregate(aggregate.output, function, build.make_subtract(date, earlier))
        part = self._add_aggregate(
            replace(aggregate, output=self._create_column(aggregate.output.type))
        )
        return Aggregate(aggregate.output, "sum" if function == "count" else function, part)
