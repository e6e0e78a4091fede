"""Gives one patient's counts and sums, and the arithmetic on them, a value past 64 bits.

The binder refuses only what overflows for CHECKED_ROW_COUNT rows, since the columns of ordinary
schemas are too wide for more. Each number that a larger patient could make overflow is computed
twice: exactly, and as a double that stands in where the exact value overflows.
"""

import functools
import itertools
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    DOUBLE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    ValueType,
)
from riverbend.model.relations import (
    Aggregate,
    Definition,
    Group,
    Join,
    Project,
    Relation,
    SortKey,
    UnionAll,
    Window,
    WindowFunction,
    get_inputs,
)
from riverbend.query import builders as build
from riverbend.query.analysis.cardinality import CardinalityAnalysis
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.overflow import EXACT_KINDS, OverflowCheck, grows_with_rows
from riverbend.query.double_sums import sum_doubles
from riverbend.query.optimizer.match_aggregates import get_read_names
from riverbend.query.optimizer.passes import prune_columns
from riverbend.query.plan import Aggregation
from riverbend.query.refusals import RefusalError
from riverbend.query.rewriting import Part, map_expressions, replace_inputs

_Function = TypeVar("_Function", Aggregate, WindowFunction)


class _Number(NamedTuple):
    """`exact` is NULL after an overflow, and `double` only if the number is NULL in SQL."""

    exact: Expression
    double: Expression

    def test_overflow(self) -> Expression:
        return build.make_and(build.make_is_null(self.exact), build.make_is_present(self.double))

    def convert_to_double(self) -> Expression:
        return build.make_variadic("coalesce", build.make_cast(self.exact, DOUBLE), self.double)

    def saturate_value(self) -> Expression:
        """Return the nearest value of 64 bits, which clamps and compares with such values alike."""
        value_type = self.exact.type
        end = build.make_case(
            build.make_comparison("greater", self.double, build.ZERO),
            Constant(build.MAX_INTEGER, value_type),
            build.make_comparison("less", self.double, build.ZERO),
            Constant(-build.MAX_INTEGER, value_type),
        )
        rounded = build.make_cast(self.double, value_type)
        return build.make_variadic("coalesce", self.exact, rounded, end)


class WideNumberRewriter:
    """Rewrites one aggregation. The sums `bounded_sums` are known to fit in 64 bits."""

    def __init__(
        self,
        cardinalities: CardinalityAnalysis,
        inference: DomainInference,
        bounded_sums: set[Column],
    ) -> None:
        self._count_terms = cardinalities.count_terms
        self._magnitudes = OverflowCheck(inference, cardinalities.count_terms)
        self._magnitudes.bounded_sums = bounded_sums
        # Those sums, and the exact expressions that derive from them.
        self._bounded: set[Expression] = set(bounded_sums)
        self._name_counter = itertools.count()
        # The exact expressions that derive from a count or a sum.
        self._growing: set[Expression] = set()
        # The doubles that derive from a wide number. floor and median cast them back.
        self._wide_doubles: set[Expression] = set()
        # Both are by the original expression. A wide number's replacement is its saturated value.
        self._wide_numbers: dict[Expression, _Number] = {}
        self._replacements: dict[Expression, Expression] = {}

    def rewrite_aggregation(self, aggregation: Aggregation) -> Aggregation:
        """Return `aggregation`, unchanged if no patient can make it overflow."""
        relation = self._rewrite_relation(aggregation.input)
        rewritten = self._rewrite_part(aggregation)
        if not self._wide_numbers:
            return aggregation
        return replace(rewritten, input=prune_columns(relation, get_read_names(rewritten)))

    def _rewrite_part(self, part: Part) -> Part:
        return map_expressions(part, lambda node, _: self._rewrite_expression(node))

    def _rewrite_expression(self, node: Expression) -> Expression:
        if isinstance(node, Operation | Call) and node not in self._replacements:
            self._replacements[node] = self._rewrite_operation(node)
        return self._replacements.get(node, node)

    def _is_wide(self, node: Expression) -> bool:
        self._rewrite_expression(node)
        return node in self._wide_numbers

    def _get_number(self, node: Expression) -> _Number:
        value = self._rewrite_expression(node)
        return self._wide_numbers.get(node) or _Number(value, build.make_cast(value, DOUBLE))

    def _rewrite_operation(self, node: Operation | Call) -> Expression:
        wide_count = sum(map(self._is_wide, node.arguments))
        has_wide_double = not self._wide_doubles.isdisjoint(node.arguments)
        if node.type == DOUBLE and (wide_count or has_wide_double):
            self._wide_doubles.add(node)
        is_growing = not self._growing.isdisjoint(node.arguments) or (
            has_wide_double and self._magnitudes.estimate_magnitude(node) < math.inf
        )
        is_exact = isinstance(node, Operation) and node.type.kind in EXACT_KINDS
        if is_exact and not self._bounded.isdisjoint(node.arguments):
            self._bounded.add(node)
        elif is_exact and is_growing:
            assert isinstance(node, Operation)
            self._growing.add(node)
            if wide_count or self._magnitudes.may_overflow(node):
                self._wide_numbers[node] = self._compute_number(node)
                return self._wide_numbers[node].saturate_value()
        match node:
            case Operation("cast", (value,)) if wide_count:
                return self._wide_numbers[value].convert_to_double()
            case Operation(operator) if wide_count == 2 and operator in COMPARISON_OPERATORS:
                sides = zip(*map(self._get_number, node.arguments), strict=True)
                tests = (build.make_comparison(operator, *pair) for pair in sides)
                return build.make_variadic("coalesce", *tests)
            case Call() if wide_count:
                raise _make_refusal()
        return build.replace_arguments(node, map(self._rewrite_expression, node.arguments))

    def _compute_number(self, node: Operation) -> _Number:
        # The conditions of CASE are the same in both forms.
        numbers = [
            self._get_number(item)
            if item.type.kind in EXACT_KINDS
            else _Number(self._rewrite_expression(item), self._rewrite_expression(item))
            for item in node.arguments
        ]
        exact = build.replace_arguments(node, (number.exact for number in numbers))
        doubles = tuple(number.double for number in numbers)
        double: Expression = Operation(node.operator, doubles, DOUBLE)
        match node.operator:
            case "cast" if node.type.scale < node.arguments[0].type.scale:
                double = build.make_rounded_double(doubles[0], node.type.scale)
            case "cast":
                double = doubles[0]
            case "integer_divide":
                double = build.make_truncated_double(build.make_divide(*doubles))
            case "modulo":
                raise _make_refusal()
            case "coalesce" | "least" | "greatest":
                # These would skip an argument that has overflowed.
                wide_numbers = filter(None, map(self._wide_numbers.get, node.arguments))
                tests = (number.test_overflow() for number in wide_numbers)
                exact = build.make_case(build.make_not(build.make_connective("or", tests)), exact)
        return _Number(exact, double)

    def _rewrite_relation(self, relation: Relation) -> Relation:
        inputs = list(map(self._rewrite_relation, get_inputs(relation)))
        self._magnitudes.define_columns(relation)
        match relation:
            case Project():
                relation = replace(relation, definitions=self._define_values(relation.definitions))
            case UnionAll():
                columns = zip(relation.columns, zip(*relation.sources, strict=True), strict=True)
                pairs = [pair for column in columns for pair in self._define_column(*column)]
                outputs, values = zip(*pairs, strict=True) if pairs else ((), ())
                sources = tuple(zip(*values, strict=True)) or relation.sources
                relation = replace(relation, columns=outputs, sources=sources)
            case Group():
                aggregates = self._rewrite_functions(relation.aggregates, relation)
                relation = Group(relation.input, self._define_values(relation.keys), aggregates)
            case Join():
                aggregates = self._rewrite_functions(relation.aggregates, relation)
                condition = self._rewrite_part(relation.condition)
                relation = replace(relation, condition=condition, aggregates=aggregates)
            case Window():
                keys = (key for item in relation.partition_by for key in self._list_keys(item))
                order_by = self._rewrite_order(relation.order_by)
                functions = self._rewrite_functions(relation.functions, relation)
                relation = Window(relation.input, tuple(keys), order_by, functions)
            case _:
                relation = self._rewrite_part(relation)
        return replace_inputs(relation, inputs)

    def _list_keys(self, node: Expression) -> list[Expression]:
        """Return the values that sort and group as `node` does."""
        doubles = [self._wide_numbers[node].convert_to_double()] if self._is_wide(node) else []
        return [self._rewrite_expression(node), *doubles]

    def _rewrite_order(self, order_by: Sequence[SortKey]) -> tuple[SortKey, ...]:
        return tuple(
            replace(key, expression=value)
            for key in order_by
            for value in self._list_keys(key.expression)
        )

    def _create_column(self, value_type: ValueType) -> Column:
        return Column(f"wide#{next(self._name_counter)}", value_type)

    def _record_number(self, column: Column, number: _Number) -> None:
        self._wide_numbers[column], self._replacements[column] = number, number.saturate_value()

    def _record_sources(self, column: Column, values: Sequence[Expression | None]) -> None:
        for derived in (self._growing, self._wide_doubles):
            if not derived.isdisjoint(values):
                derived.add(column)

    def _define_values(self, definitions: Sequence[Definition]) -> tuple[Definition, ...]:
        return tuple(
            Definition(output, value)
            for item in definitions
            for output, (value,) in self._define_column(item.output, [item.expression])
        )

    def _define_column(
        self, column: Column, values: Sequence[Expression]
    ) -> list[tuple[Column, list[Expression]]]:
        """Return the one or two columns that stand for `column`, each with its `values`."""
        replacements = list(map(self._rewrite_expression, values))
        self._record_sources(column, values)
        if not any(map(self._is_wide, values)):
            return [(column, replacements)]
        numbers, double = list(map(self._get_number, values)), self._create_column(DOUBLE)
        self._record_number(column, _Number(column, double))
        return [
            (column, [number.exact for number in numbers]),
            (double, [number.convert_to_double() for number in numbers]),
        ]

    def _rewrite_functions(
        self, functions: Sequence[_Function], relation: Group | Join | Window
    ) -> tuple[_Function, ...]:
        results: list[_Function] = []

        def add_variant(template: _Function, argument: Expression, **changes: str) -> Column:
            output = self._create_column(argument.type)
            results.append(replace(template, output=output, argument=argument, **changes))
            return output

        for item in functions:
            template, argument = self._rewrite_part(item), item.argument
            if isinstance(item, Aggregate):
                template = replace(template, order_by=self._rewrite_order(item.order_by))
            is_wide = argument is not None and self._is_wide(argument)
            if argument is not None and is_wide:
                template = replace(template, argument=self._wide_numbers[argument].exact)
            results.append(template)
            if item.output in self._bounded:
                continue
            self._record_sources(item.output, [argument])
            if grows_with_rows(item):
                self._growing.add(item.output)
            if is_wide or (item.function == "sum" and self._magnitudes.may_overflow(item.output)):
                add = functools.partial(add_variant, template)
                self._record_number(item.output, self._aggregate_number(item, add, relation))
        return tuple(results)

    def _aggregate_number(
        self,
        item: Aggregate | WindowFunction,
        add_variant: Callable[..., Column],
        relation: Group | Join | Window,
    ) -> _Number:
        """`add_variant` adds the same function as `item` of another argument."""
        assert item.argument is not None
        if item.function == "count_distinct":
            raise _make_refusal()
        argument = self._get_number(item.argument)
        exact: Expression = item.output
        if self._is_wide(item.argument) and item.function not in ("first", "last", "shift"):
            # The others would skip a row that has overflowed.
            has_overflow = add_variant(argument.test_overflow(), function="max")
            exact = build.make_case(build.make_not(has_overflow), exact)
        if item.function != "sum":
            return _Number(exact, add_variant(argument.double))
        magnitude = self._magnitudes.estimate_magnitude(item.argument)
        magnitude /= 10**item.argument.type.scale
        row_count = self._count_terms(relation)
        return _Number(
            exact, sum_doubles(add_variant, argument.double, math.inf, magnitude, row_count)
        )


def _make_refusal() -> RefusalError:
    return RefusalError(
        "for a patient with many rows, a count or a sum overflows the 64-bit limit, past which it "
        "has no remainder, text or distinct count; compute it as a DOUBLE, or narrow its terms "
        "with WHERE or LEAST"
    )
