"""Expresses what is read of a join's pairs by aggregates over each left row's matches."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import TypeGuard

from msgspec.structs import replace

from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    INTEGER,
    Column,
    Constant,
    Expression,
    Operation,
    get_column_names,
)
from riverbend.model.relations import (
    Aggregate,
    Definition,
    Filter,
    Join,
    Project,
    Relation,
    SortKey,
    Window,
    get_columns,
    get_output_names,
)
from riverbend.query import builders as build
from riverbend.query.analysis.domains import Domain
from riverbend.query.analysis.inference import DomainInference, is_rejecting_null
from riverbend.query.analysis.join_search import is_searched
from riverbend.query.optimizer.shared_expressions import MAX_REPEATED_NODES, count_nodes
from riverbend.query.optimizer.simplification import simplify_expression
from riverbend.query.rewriting import Part, list_expressions, map_expressions

# A repeated row does not change these aggregates.
IDEMPOTENT_AGGREGATES = ("min", "max", "count_distinct")
_COUNT = Aggregate(Column("", INTEGER), "count")


def get_read_names(part: object) -> set[str]:
    """Return the columns that `part` reads, without those that its inputs do."""
    return get_column_names(*list_expressions(part))


def substitute_part(part: Part, replacements: Mapping[Expression, Expression]) -> Part:
    """Return `part` with `replacements` applied to each of its expressions."""
    return map_expressions(part, lambda item, _: build.substitute_expressions(item, replacements))


class MatchAggregates:
    """Collects the aggregates over each left row's matches that a consumer of `join` needs."""

    def __init__(self, join: Join, inference: DomainInference, numbers: Iterator[int]) -> None:
        self._join = join
        self._inference = inference
        self._numbers = numbers
        self._right_names = get_output_names(join.right)
        # By the same aggregate with a placeholder as its output.
        self._aggregates: dict[Aggregate, Aggregate] = {}

    def create_relation(self, consumer: object) -> Relation | None:
        """Return the left rows with those aggregates, unless `consumer` still needs the pairs."""
        join = self._join
        if get_read_names(consumer) & self._right_names:
            return None
        if not self._aggregates:
            join = replace(join, kind="semi")
            return join.left if self._join.kind == "left" else join if is_searched(join) else None
        has_match = self._test_matches(None) if join.kind == "inner" else None
        join = replace(join, kind="aggregate", aggregates=tuple(self._aggregates.values()))
        if not is_searched(join):
            return None
        return Filter(join, has_match) if has_match else join

    def _reads_right(self, *expressions: Expression | None) -> bool:
        return bool(get_column_names(*expressions) & self._right_names)

    def _aggregate_matches(self, aggregate: Aggregate) -> Column:
        value_type = aggregate.argument.type if aggregate.argument else INTEGER
        named = replace(aggregate, output=Column(f"matches#{next(self._numbers)}", value_type))
        return self._aggregates.setdefault(replace(aggregate, output=_COUNT.output), named).output

    def _aggregate_pairs(self, aggregate: Aggregate) -> Expression:
        """Like _aggregate_matches, but with the row that a left join adds if nothing matches."""
        result = self._aggregate_matches(aggregate)
        if self._join.kind == "inner":
            return result
        nulls: dict[Expression, Expression] = {
            item: Constant(None, item.type) for item in get_columns(self._join.right)
        }
        tests = [*build.split_connective("and", aggregate.condition), aggregate.argument]
        if any(is_rejecting_null(test, column) for test in tests if test for column in nulls):
            return result
        results = (aggregate.argument,) if aggregate.argument else (build.ONE, build.ZERO)
        unmatched = simplify_expression(
            build.make_case(aggregate.condition or build.TRUE, *results), nulls
        )
        return build.make_case(_is_positive(self._aggregate_matches(_COUNT)), result, unmatched)

    def _test_matches(self, condition: Expression | None) -> Expression:
        return _is_positive(self._aggregate_pairs(replace(_COUNT, condition=condition)))

    def replace_condition(self, expression: Expression, field_name: str) -> Expression:
        """Return a condition of a pair as whether any of the left row's pairs satisfies it."""
        tests = build.split_connective("and", expression)
        pair_tests = list(filter(self._reads_right, tests))
        if field_name != "condition" or not pair_tests:
            return expression
        left_tests = (item for item in tests if item not in pair_tests)
        return build.make_and(*left_tests, self._test_matches(build.make_and(*pair_tests)))

    def replace_null_tests(self, part: Part) -> Part:
        """Return `part` with each `column IS NULL` that means "no match" as a test of the count."""
        names, right = get_read_names(part), self._join.right
        replacements = {
            build.make_is_null(column): build.make_not(
                _is_positive(self._aggregate_matches(_COUNT))
            )
            for column in get_columns(right)
            if column.name in names and not self._inference.infer_domain(column, right).is_nullable
        }
        return substitute_part(part, replacements)

    def _split_interval(self, expression: Expression) -> tuple[Expression, Expression | None]:
        """Return the two dates if `expression` counts the days since a date of the left row."""
        match expression:
            case Operation("subtract", (end, start)) if (
                start.type == DATE and not self._reads_right(start)
            ):
                return end, start
        return expression, None

    def _simplify_sort_key(self, key: Expression) -> Expression:
        end, start = self._split_interval(key)
        return key if start and self._is_nullable(start) else end

    def _read_first_pair(
        self, part: Part, order_by: Sequence[SortKey], condition: Expression | None
    ) -> Part:
        """Return `part` over the right columns of each left row's first match in `order_by`."""
        keys = tuple(
            replace(key, expression=self._simplify_sort_key(key.expression))
            for key in order_by
            if self._reads_right(key.expression)
        )
        names = get_read_names(part)
        values: dict[Expression, Expression] = {
            item: self._aggregate_matches(Aggregate(item, "first", item, condition, keys))
            for item in get_columns(self._join.right)
            if item.name in names
        }
        return substitute_part(part, values)

    def select_first_pairs(self, window: Window, names: set[str]) -> Relation | None:
        """Return each left row's first pair in the order of `window`, with the columns `names`."""
        columns = (item for item in get_columns(self._join.right) if item.name in names)
        definitions = self._read_first_pair(
            tuple(Definition(item, item) for item in columns), window.order_by, None
        )
        relation = self.create_relation(window.partition_by)
        return Project(relation, definitions) if relation and definitions else relation

    def split_aggregate(self, aggregate: Aggregate) -> Aggregate | None:
        """Return an aggregate of the pairs as one of the left rows, if there is one."""
        function, argument, condition = aggregate.function, aggregate.argument, aggregate.condition
        if function == "first":
            first = self._read_first_pair(
                replace(aggregate, condition=None), aggregate.order_by, condition
            )
            return replace(first, condition=self._test_matches(condition))
        if argument is None:
            return Aggregate(aggregate.output, "sum", self._aggregate_pairs(aggregate))
        if function in IDEMPOTENT_AGGREGATES and not self._reads_right(argument):
            return map_expressions(aggregate, self.replace_condition)
        match argument:
            case Operation("case", (test, result, Constant(None))):
                return self.split_aggregate(
                    replace(aggregate, argument=result, condition=build.make_and(condition, test))
                )
        if function == "sum":
            # A partial sum must not overflow.
            domains = self._list_domains(argument)
            if not any(item.is_bounded and max(-item.low, item.high) <= 2**31 for item in domains):
                return None
        elif function not in ("min", "max"):
            return None
        return Aggregate(aggregate.output, function, self._reduce_pairs(aggregate, argument))

    def _list_domains(self, argument: Expression) -> Iterator[Domain]:
        """Yield ever narrower domains. Full inference doubles its work with each inlined CASE."""
        if count_nodes(argument) > MAX_REPEATED_NODES:
            yield self._inference.infer_coarse_domain(argument, self._join)
        yield self._inference.infer_domain(argument, self._join)

    def _reduce_pairs(self, aggregate: Aggregate, argument: Expression) -> Expression:
        """Return a sum or an extreme over each left row's pairs."""
        if not (choice := self._split_choice(argument)):
            end, start = (
                (argument, None) if aggregate.function == "sum" else self._split_interval(argument)
            )
            result = self._aggregate_pairs(replace(aggregate, argument=end))
            return build.make_subtract(result, start) if start else result
        test, *results = choice

        def count_pairs(condition: Expression | None) -> Expression:
            return self._aggregate_pairs(
                replace(_COUNT, condition=build.make_condition(aggregate.condition, condition))
            )

        # A comparison is NULL if an operand is. Tests of one side each keep the join searched.
        operands = test.arguments if argument == test and _is_comparison(test) else ()
        other_count = build.make_subtract(
            count_pairs(build.make_and(*map(build.make_is_present, operands))), count_pairs(test)
        )
        parts = zip((count_pairs(test), other_count), results, strict=True)
        if aggregate.function == "sum":
            total = build.make_add(*itertools.starmap(build.make_multiply, parts))
            return build.make_case(_is_positive(count_pairs(None)), total)
        values = (build.make_case(_is_positive(count), value) for count, value in parts)
        return build.make_variadic("least" if aggregate.function == "min" else "greatest", *values)

    def _split_choice(self, argument: Expression) -> Sequence[Expression]:
        """Return a test and two constants, if `argument` is a flag that chooses one of them."""
        match argument:
            case Operation("case", (_, Constant(int()), Constant(int()))):
                return argument.arguments
            case Operation("cast", (test,)) if test.type == BOOLEAN and not self._is_nullable(test):
                return test, build.ONE, build.ZERO
        if _is_comparison(argument) or (
            argument.type == BOOLEAN and not self._is_nullable(argument)
        ):
            return argument, build.TRUE, build.FALSE
        return ()

    def _is_nullable(self, expression: Expression) -> bool:
        return all(item.is_nullable for item in self._list_domains(expression))


def _is_comparison(expression: Expression) -> TypeGuard[Operation]:
    return isinstance(expression, Operation) and expression.operator in build.NEGATED_COMPARISONS


def _is_positive(count: Expression) -> Expression:
    return build.make_comparison("greater", count, build.ZERO)
