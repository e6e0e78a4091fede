"""Derives the ranges that SQL implies for the noise-free values of an output plan.

A noised quotient can take any value, although a part of a count is from 0 to 1 of it on any data.
The aggregator restricts such estimates to their ranges. Counts, sums and their linear combinations
stay unrestricted, so that they add up without bias. See journal/implied-ranges.md.
"""

import functools
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from riverbend.model.expressions import (
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Operator,
    Value,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Aggregate,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Window,
    WindowFunction,
    get_inputs,
    list_column_sources,
    walk_relation,
)
from riverbend.model.release import ColumnRange
from riverbend.query.builders import (
    is_null_constant,
    make_case,
    make_is_null,
    replace_arguments,
    split_connective,
)
from riverbend.query.plan import Aggregation
from riverbend.query.rewriting import list_expressions, map_expressions, replace_inputs

TEXT_CONVERSIONS = ("integer_to_text", "decimal_to_text", "double_to_text")


class _Range(NamedTuple):
    """The least and greatest value other than NULL, in its natural unit."""

    low: float = -math.inf
    high: float = math.inf
    is_noised: bool = False
    has_noised_divisor: bool = False

    @property
    def restricts_quotient(self) -> bool:
        """Whether the value derives from a noised quotient, and has a finite end."""
        return self.has_noised_divisor and (math.isfinite(self.low) or math.isfinite(self.high))


class _Total(NamedTuple):
    """A scanned count or sum, whose terms are from 0 to `max_term`."""

    scan_id: int
    kind: str
    conditions: frozenset[Expression]
    max_term: float


_INCREASING_FUNCTIONS: dict[str, Callable[[float], float]] = {
    "exp": lambda value: math.exp(value) if value < 700 else math.inf,
    "ln": lambda value: math.log(value) if value > 0 else -math.inf,
    "sqrt": lambda value: math.sqrt(max(value, 0)),
}


class OutputRanges:
    """The ranges in `output`, over `aggregations` that still have a sample for each component.

    With `assumes_life_table`, noised divisors and factors of at most 1 count as not negative.
    """

    def __init__(
        self,
        output: Relation,
        aggregations: Sequence[Aggregation],
        *,
        assumes_life_table: bool = False,
    ) -> None:
        self._output, self._aggregations = output, aggregations
        self._assumes_life_table = assumes_life_table
        self._running_totals: set[Column] = set()
        # ReleaseSpec.term_ranges.
        self.term_ranges: list[ColumnRange] = []
        self._ranges: dict[Expression, _Range] = {}
        self._totals: dict[Expression, _Total] = {}
        self._definitions: dict[Expression, Expression] = {}
        self._branch_sources: dict[Expression, Sequence[Expression]] = {}
        self._sums: dict[Expression, tuple[Relation, Aggregate | WindowFunction]] = {}
        # Definitions share their arguments, so the number of paths can double with each one.
        self._is_at_most = functools.cache(self._prove_at_most)
        for node in reversed(list(walk_relation(output))):
            if isinstance(node, Scan):
                self._add_scan(node, aggregations[node.table_index])
                continue
            for column, sources in list_column_sources(node):
                self._ranges[column] = self._unite_ranges([item for item in sources if item])
            if isinstance(node, Project):
                self._definitions |= {item.output: item.expression for item in node.definitions}
            elif isinstance(node, UnionAll):
                self._branch_sources |= zip(
                    node.columns, zip(*node.sources, strict=True), strict=True
                )
            elif isinstance(node, Group | Join | Window):
                for item in node.functions if isinstance(node, Window) else node.aggregates:
                    self._add_aggregate(node, item)

    def list_column_ranges(self, columns: Sequence[Column]) -> tuple[ColumnRange, ...]:
        """Return ReleaseSpec.column_ranges."""
        ranges = {column: self._find_range(column) for column in columns}
        for column in columns:
            whole = ranges[column]
            for source in self._list_branch_columns(column):
                if not whole.restricts_quotient or self._find_range(source)[:2] != whole[:2]:
                    ranges[source] = self._find_range(source)
        return tuple(
            _create_column_range(column, item)
            for column, item in ranges.items()
            if item.restricts_quotient
        )

    def _list_branch_columns(self, column: Column) -> list[Column]:
        """Return the innermost columns of the branches of a union, if `column` copies one."""
        sources = map(remove_exact_casts, self._branch_sources.get(self._resolve_value(column), ()))
        columns = (item for item in dict.fromkeys(sources) if isinstance(item, Column))
        return [leaf for item in columns for leaf in self._list_branch_columns(item) or [item]]

    def list_assumed_term_ranges(self) -> tuple[ColumnRange, ...]:
        """Return ReleaseSpec.assumed_term_ranges."""
        unproven = self._running_totals - {item.column for item in self.term_ranges}
        if not unproven:
            return ()
        ranges = OutputRanges(self._output, self._aggregations, assumes_life_table=True)
        return tuple(item for item in ranges.term_ranges if item.column in unproven)

    def clamp_text_conversions(self, relation: Relation) -> Relation:
        """Return `relation` with each quotient clamped to its range before it becomes text."""
        expressions = [item for node in walk_relation(relation) for item in list_expressions(node)]
        if not any(map(self._find_converted_range, list_distinct_nodes(*expressions))):
            return relation
        inputs = [self.clamp_text_conversions(item) for item in get_inputs(relation)]
        relation = map_expressions(relation, lambda item, _: self._clamp_conversions(item))
        return replace_inputs(relation, inputs)

    def _find_converted_range(self, node: Expression) -> _Range | None:
        if not (isinstance(node, Call) and node.function in TEXT_CONVERSIONS):
            return None
        limits = self._find_range(node.arguments[0])
        return limits if limits.restricts_quotient else None

    def _clamp_conversions(self, node: Expression) -> Expression:
        if not any(map(self._find_converted_range, list_distinct_nodes(node))):
            return node
        assert isinstance(node, Operation | Call)
        arguments = list(map(self._clamp_conversions, node.arguments))
        if limits := self._find_converted_range(node):
            arguments[0] = _clamp_value(arguments[0], limits)
        return replace_arguments(node, arguments)

    def _add_scan(self, scan: Scan, aggregation: Aggregation) -> None:
        columns = dict(zip(scan.sources, scan.columns, strict=True))
        for key in aggregation.table.keys:
            if column := columns.get(key.name):
                self._ranges[column] = _enclose_values(key.values, key.type.scale)
        for measure in aggregation.table.measures:
            if not (column := columns.get(measure.name)):
                continue
            index = measure.component_indexes[-1]
            component = aggregation.table.components[index]
            self._ranges[column] = _Range(0 if component.lower >= 0 else -math.inf, is_noised=True)
            if measure.function in ("count", "sum") and component.lower >= 0:
                tests = frozenset(split_connective("and", aggregation.samples[index].condition))
                max_term = component.upper / 10**component.scale
                self._totals[column] = _Total(id(scan), component.kind, tests, max_term)

    def _add_aggregate(self, node: Relation, item: Aggregate | WindowFunction) -> None:
        terms = self._ranges[item.output]
        if item.argument is None or item.function == "count_distinct":
            self._ranges[item.output] = _Range(0)
        if item.function not in ("sum", "product"):
            return
        if isinstance(item, WindowFunction) and terms.has_noised_divisor:
            if (item.frame.start is None) != (item.frame.end is None):
                self._running_totals.add(item.output)
            if self._assumes_life_table and item.function == "product" and 0 < terms.high <= 1:
                terms = terms._replace(low=max(terms.low, 0))
        low, high = 0 if terms.low >= 0 else -math.inf, math.inf
        if item.function == "sum":
            self._sums[item.output] = node, item
            high = 0 if terms.high <= 0 else high
        elif terms.low >= 0 and terms.high <= 1:
            high = 1
        self._ranges[item.output] = terms._replace(low=low, high=high)
        if terms.has_noised_divisor and 0 in (low, high):
            self.term_ranges.append(_create_column_range(item.output, terms))

    def _unite_ranges(self, expressions: Sequence[Expression]) -> _Range:
        ranges = [self._find_range(item) for item in expressions if not is_null_constant(item)]
        united = _create_range([end for item in ranges for end in item[:2]], ranges)
        # A count or a sum beside a quotient stays unrestricted.
        has_total = any(item.is_noised and not item.has_noised_divisor for item in ranges)
        return united._replace(has_noised_divisor=united.has_noised_divisor and not has_total)

    def _find_range(self, expression: Expression) -> _Range:
        if isinstance(expression, Constant):
            return _enclose_values([expression.value], expression.type.scale)
        is_number = expression.type.kind in ("integer", "decimal", "double")
        if not is_number:
            return _Range()
        if isinstance(expression, Operation | Call) and expression not in self._ranges:
            self._ranges[expression] = self._compute_range(expression)
        return self._ranges.get(expression, _Range())

    def _compute_range(self, node: Operation | Call) -> _Range:
        name = node.operator if isinstance(node, Operation) else node.function
        arguments = list(map(self._find_range, node.arguments)) or [_Range()]
        first, last = arguments[0], arguments[-1]
        ends: Sequence[float] = ()
        match name:
            case "case":
                return self._unite_ranges([*node.arguments[1::2], node.arguments[-1]])
            case "coalesce" | "least" | "greatest":
                return self._unite_ranges(node.arguments)
            case "cast" if _is_exact_cast(node):
                return first
            case "cast" | "round" | "floor" | "ceil":
                ends = _round_outward(first.low, first.high)
            case "add":
                ends = first.low + last.low, first.high + last.high
            case "subtract":
                is_part = self._is_at_most(node.arguments[1], node.arguments[0])
                ends = 0 if is_part else first.low - last.high, first.high - last.low
            case "multiply":
                ends = [a * b if a and b else 0 for a in first[:2] for b in last[:2]]
            case "power" if first[:2] == (10, 10) and last.low == last.high in range(19):
                # ROUND with decimal places.
                ends = [float(10 ** int(last.low))]
            case "divide":
                arguments.append(_Range(has_noised_divisor=last.is_noised))
                if last.low == last.high != 0:
                    ends = first.low / last.low, first.high / last.low
                elif first.low >= 0 and last.low >= 0:
                    ends = 0, self._find_max_quotient(*node.arguments)
                elif self._assumes_life_table and last.is_noised and last.high > 0:
                    low = 0 if first.low >= 0 else -math.inf
                    ends = low, self._find_max_quotient(*node.arguments)
            case _ if name in _INCREASING_FUNCTIONS:
                # Hospitals compare releases, so no end may depend on a math library's last digit.
                ends = _round_outward(*map(_INCREASING_FUNCTIONS[name], first[:2]))
        return _create_range(ends, arguments)

    def _resolve_value(self, expression: Expression) -> Expression:
        """Return `expression` without aliases and exact casts."""
        if (expression := remove_exact_casts(expression)) in self._definitions:
            return self._resolve_value(self._definitions[expression])
        return expression

    def _find_max_quotient(self, dividend: Expression, divisor: Expression) -> float:
        """Return an upper bound on a quotient whose divisor is not negative."""
        match self._resolve_value(dividend), self._resolve_value(divisor):
            case _, Operation("case", (_, Constant(None), value)):
                return self._find_max_quotient(dividend, value)
            case Operation("multiply", factors), _:
                for factor, value in (factors, factors[::-1]):
                    limits = self._find_range(factor)
                    if limits.low > 0 and limits.high < math.inf:
                        return limits.high * self._find_max_quotient(value, divisor)
        return 1 if self._is_at_most(dividend, divisor) else math.inf

    def _prove_at_most(self, part: Expression, whole: Expression) -> bool:
        """Return True only if `whole` is at least `part`, and not NULL, wherever `part` is not."""
        part, whole = self._resolve_value(part), self._resolve_value(whole)
        if part == whole:
            return True
        if whole in self._sums and self._is_within_sum(part, *self._sums[whole]):
            return True
        match part, whole:
            case Operation("subtract", (value, other)), _ if self._find_range(other).low >= 0:
                return self._is_at_most(value, whole)
            case Operation("coalesce", (value, Constant(0))), Operation(
                "coalesce", (other, Constant(0))
            ):
                return self._find_range(other).low >= 0 and self._is_at_most(value, other)
            case _, Operation("greatest", values):
                return any(self._is_at_most(part, value) for value in values)
            case _, Operation("add", values):
                # An outer join makes the counts of one scan NULL together.
                totals = [self._totals.get(self._resolve_value(value)) for value in values]
                ids = [item.scan_id for item in totals if item and item.kind != "sum"]
                is_one_scan = len(ids) == 2 and ids[0] == ids[1]
                return is_one_scan and any(self._is_at_most(part, value) for value in values)
        if not ((small := self._totals.get(part)) and (large := self._totals.get(whole))):
            return False
        return (
            small.scan_id == large.scan_id
            and large.kind == ("count" if small.kind == "sum" else small.kind)
            and small.max_term <= 1
            and small.conditions >= large.conditions
        )

    def _is_within_sum(
        self, part: Expression, node: Relation, total: Aggregate | WindowFunction
    ) -> bool:
        """Return whether `part` is at most one term of `total`, or a sum of smaller terms."""
        assert total.argument is not None
        if total.condition is not None or self._find_range(total.argument).low < 0:
            return False
        frame = getattr(total, "frame", None)
        other_node, other = self._sums.get(part, (None, total))
        if other_node is node and getattr(other, "frame", None) == frame and other.argument:
            return self._is_at_most(other.argument, total.argument)
        return bool(frame and frame.has_current_row) and self._is_at_most(part, total.argument)


def _clamp_value(value: Expression, limits: _Range) -> Expression:
    result, value_type = value, value.type
    operators: tuple[Operator, ...] = "greatest", "least"
    for operator, end in zip(operators, limits[:2], strict=True):
        if math.isfinite(end):
            number = (
                float(end) if value_type.kind == "double" else round(end * 10**value_type.scale)
            )
            result = Operation(operator, (result, Constant(number, value_type)), value_type)
    # GREATEST and LEAST skip NULL.
    return make_case(make_is_null(value), Constant(None, value_type), result)


def remove_exact_casts(expression: Expression) -> Expression:
    """Return the value that `expression` only converts to a wider type of number."""
    while isinstance(expression, Operation) and _is_exact_cast(expression):
        expression = expression.arguments[0]
    return expression


def _is_exact_cast(node: Operation | Call) -> bool:
    if not isinstance(node, Operation) or node.operator != "cast":
        return False
    source = node.arguments[0].type
    return node.type.kind == "double" or (
        source.kind != "double" and node.type.scale >= source.scale
    )


def _enclose_values(values: Sequence[Value], scale: int) -> _Range:
    return _create_range([item / 10**scale for item in values if isinstance(item, int | float)], [])


def _create_range(ends: Sequence[float], arguments: Sequence[_Range]) -> _Range:
    """Return the range of `ends`, which is unbounded if there is none or one is undefined."""
    if not ends or any(map(math.isnan, ends)):
        ends = -math.inf, math.inf
    is_noised = any(item.is_noised for item in arguments)
    has_noised_divisor = any(item.has_noised_divisor for item in arguments)
    return _Range(min(ends), max(ends), is_noised, has_noised_divisor)


def _round_outward(low: float, high: float) -> tuple[float, float]:
    return (
        float(math.floor(low)) if math.isfinite(low) else -math.inf,
        float(math.ceil(high)) if math.isfinite(high) else math.inf,
    )


def _create_column_range(column: Column, limits: _Range) -> ColumnRange:
    ends = (end * 10.0**column.type.scale + 0 for end in limits[:2])
    return ColumnRange(column, *(end if math.isfinite(end) else None for end in ends))
