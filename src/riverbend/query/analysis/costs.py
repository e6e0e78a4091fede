"""The cost class of a plan: how the engine's work for one patient grows with her row count."""

from collections.abc import Iterator, Sequence

from riverbend.model.expressions import Column, Expression, Operation, get_column_names
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    SortKey,
    Window,
    WindowFunction,
    get_inputs,
    get_output_names,
    walk_relation,
)
from riverbend.model.schema import Schema
from riverbend.query.analysis.cardinality import ROW_COUNT, CardinalityAnalysis
from riverbend.query.builders import split_connective
from riverbend.query.plan import COST_CLASSES, Aggregation, CostClass
from riverbend.query.rewriting import list_expressions

_RANGE_OPERATORS = ("equal", "less", "less_equal", "greater", "greater_equal")
_SORTING_AGGREGATES = ("count_distinct", "quantile_disc", "quantile_cont")


class CostAnalysis:
    """Classifies aggregations, from the plan and the public schema alone."""

    def __init__(self, schema: Schema, cardinalities: CardinalityAnalysis) -> None:
        self._schema = schema
        self._cardinalities = cardinalities

    def find_cost_class(self, aggregations: Sequence[Aggregation], uses_duckdb: bool) -> CostClass:
        """Return the highest cost class of any operator of `aggregations`."""
        if uses_duckdb:
            nodes = (node for item in aggregations for node in walk_relation(item.input))
            return "sorted_pairs" if any(map(self._joins_many_rows, nodes)) else "duckdb"
        classes = (name for item in aggregations for name in self._list_classes(item.input))
        return max(classes, key=COST_CLASSES.index, default="single_pass")

    def _list_classes(self, relation: Relation) -> Iterator[CostClass]:
        inputs = get_inputs(relation)
        for item in inputs:
            yield from self._list_classes(item)
        if isinstance(relation, Scan | Filter | Project):
            return
        if any(self._count_rows(item) >= ROW_COUNT**2 for item in inputs) and _sorts(relation):
            yield "sorted_pairs"
        elif isinstance(relation, Join) and self._enumerates_pairs(relation):
            yield "sorted_pairs" if _sorts(relation) else "enumerated_pairs"
        elif isinstance(relation, Window) and self._count_rows(relation) >= ROW_COUNT:
            yield from map(_classify_window_function, relation.functions)
        else:
            yield "linear"

    def _count_rows(self, relation: Relation) -> int:
        return self._cardinalities.get_cardinality(relation).row_count

    def _joins_many_rows(self, relation: Relation) -> bool:
        return (
            isinstance(relation, Join)
            and min(map(self._count_rows, get_inputs(relation))) >= ROW_COUNT
        )

    def _enumerates_pairs(self, join: Join) -> bool:
        if not self._joins_many_rows(join):
            return False
        if self._count_rows(join) >= ROW_COUNT**2:
            return True
        names = get_output_names(join.right)
        unsorted_operators = []
        for part in split_connective("and", join.condition):
            part_names = get_column_names(part)
            if part_names <= names or part_names.isdisjoint(names):
                continue
            if not isinstance(part, Operation) or part.operator not in _RANGE_OPERATORS:
                return True
            keys = [key for item in part.arguments for key in _list_addends(item, names)]
            if len(keys) > 1 or not get_column_names(*keys) <= names:
                return True
            if not self._is_sorted(join.right, keys[0]):
                unsorted_operators.append(part.operator)
        return unsorted_operators not in ([], ["equal"]) or not all(
            self._follows_from_ends(item, join.right) for item in join.aggregates
        )

    def _follows_from_ends(self, aggregate: Aggregate, right: Relation) -> bool:
        """Return whether the two ends of a range of rows of `right` determine `aggregate`."""
        if not get_column_names(*list_expressions(aggregate)) <= get_output_names(right):
            return False
        if aggregate.function in ("min", "max"):
            return self._is_sorted(right, aggregate.argument)
        return aggregate.function not in _SORTING_AGGREGATES and all(
            key == SortKey(key.expression) and self._is_sorted(right, key.expression)
            for key in aggregate.order_by
        )

    def _is_sorted(self, relation: Relation, key: Expression | None) -> bool:
        """Return whether `key` never decreases over a patient's rows of `relation`."""
        if not isinstance(key, Column):
            return False
        match relation:
            case Scan():
                sources = dict(zip(relation.columns, relation.sources, strict=True))
                table = self._schema.list_tables()[relation.table_index]
                return sources.get(key) == table.order_column
            case Project(definitions=items) | Group(keys=items):
                definitions = {item.output: item.expression for item in items}
                return self._is_sorted(relation.input, definitions.get(key, key))
            case Filter() | Window() | Join():
                return self._is_sorted(get_inputs(relation)[0], key)
        return False


def _list_addends(expression: Expression, names: set[str]) -> list[Expression]:
    """Return the terms of the sum `expression` that read one of the columns `names`."""
    if isinstance(expression, Operation) and expression.operator in ("add", "subtract"):
        return [term for item in expression.arguments for term in _list_addends(item, names)]
    return [] if get_column_names(expression).isdisjoint(names) else [expression]


def _sorts(relation: Relation) -> bool:
    if isinstance(relation, Group) and relation.keys:
        return True
    if isinstance(relation, Group | Join):
        return any(item.function in _SORTING_AGGREGATES for item in relation.aggregates)
    return isinstance(relation, Window)


def _classify_window_function(function: WindowFunction) -> CostClass:
    frame = function.frame
    if function.function == "count_distinct" and (frame.start or frame.end):
        return "sorted_pairs"
    return "enumerated_pairs" if function.function in ("min", "max") and frame.start else "linear"
