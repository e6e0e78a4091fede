"""The cost class of a plan: how the engine's work for one patient grows with her row count."""

import functools
import math
from collections.abc import Iterator, Sequence

from riverbend.model.expressions import (
    DOUBLE,
    TEXT,
    Call,
    Column,
    Expression,
    Operation,
    walk_expression,
)
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    Values,
    Window,
    WindowFunction,
    get_columns,
    get_inputs,
    walk_relation,
)
from riverbend.query.analysis.cardinality import ROW_COUNT, CardinalityAnalysis
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.join_search import is_searched
from riverbend.query.functions import MAX_JOINT_TABLE_SIZE, MAX_TABLE_SIZE, NOMINAL_DICTIONARY_SIZE
from riverbend.query.plan import COST_CLASSES, Aggregation, CostClass
from riverbend.query.rewriting import list_expressions

_SORTING_AGGREGATES = ("count_distinct", "quantile_disc", "quantile_cont")


class CostAnalysis:
    """Classifies aggregations, from the plan and the public schema alone."""

    def __init__(self, cardinalities: CardinalityAnalysis, inference: DomainInference) -> None:
        self._inference = inference
        self._cardinalities = cardinalities

    def find_cost_class(self, aggregations: Sequence[Aggregation], uses_duckdb: bool) -> CostClass:
        """Return the highest cost class of any operator of `aggregations`."""
        if uses_duckdb:
            nodes = (node for item in aggregations for node in walk_relation(item.input))
            return "sorted_pairs" if any(map(self._joins_many_rows, nodes)) else "duckdb"
        classes = [name for item in aggregations for name in self._list_classes(item.input)]
        if any(map(self._computes_text_by_row, aggregations)):
            classes.append("duckdb")
        return max(classes, key=COST_CLASSES.index, default="single_pass")

    def _computes_text_by_row(self, aggregation: Aggregation) -> bool:
        """Return whether a function of texts has too many possible inputs for a lookup table."""
        relations = list(walk_relation(aggregation.input))
        # Parents come first, so each column ends up with the relation that defines it.
        origins = {column: node for node in relations for column in get_columns(node)}

        @functools.cache
        def find_sources(expression: Expression) -> frozenset[Column]:
            if not isinstance(expression, Column):
                arguments = expression.arguments if isinstance(expression, Operation | Call) else ()
                return frozenset().union(*map(find_sources, arguments))
            if not isinstance(origin := origins[expression], Project):
                return frozenset([expression])
            return find_sources(
                {item.output: item.expression for item in origin.definitions}[expression]
            )

        roots = (root for part in (aggregation, *relations) for root in list_expressions(part))
        for node in dict.fromkeys(node for root in roots for node in walk_expression(root)):
            if isinstance(node, Call) and TEXT in (node.type, node.arguments[-1].type):
                counts = [self._count_values(item, origins[item]) for item in find_sources(node)]
                if math.prod(counts) > (MAX_JOINT_TABLE_SIZE if counts[1:] else MAX_TABLE_SIZE):
                    return True
        return False

    def _count_values(self, column: Column, relation: Relation) -> float:
        if isinstance(relation, Values):
            # A condition is bound once for each row of a constant table.
            return 1
        domain = self._inference.infer_domain(column, relation)
        if domain.values is not None:
            return len(domain.values)
        if column.type == TEXT:
            return NOMINAL_DICTIONARY_SIZE
        return math.inf if column.type == DOUBLE else domain.high - domain.low + 1

    def _list_classes(self, relation: Relation) -> Iterator[CostClass]:
        inputs = get_inputs(relation)
        for item in inputs:
            yield from self._list_classes(item)
        if isinstance(relation, Scan | Filter | Project):
            return
        if any(self._count_rows(item) >= ROW_COUNT**2 for item in inputs) and _sorts(relation):
            yield "sorted_pairs"
        elif (
            isinstance(relation, Join)
            and self._joins_many_rows(relation)
            and not is_searched(relation)
        ):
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


def _sorts(relation: Relation) -> bool:
    if isinstance(relation, Group) and relation.keys:
        return True
    if isinstance(relation, Group | Join):
        return any(item.function in _SORTING_AGGREGATES for item in relation.aggregates)
    return isinstance(relation, Window)


def _classify_window_function(function: WindowFunction) -> CostClass:
    is_sliding_distinct = function.function == "count_distinct" and function.frame.start
    return "sorted_pairs" if is_sliding_distinct else "linear"
