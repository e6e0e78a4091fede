"""Finds the concept ids with which a plan compares the columns that hold OMOP concepts."""

import collections
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from riverbend.model.expressions import (
    INTEGER,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Group,
    Join,
    Relation,
    Scan,
    Window,
    list_column_sources,
    walk_relation,
)
from riverbend.model.statistic import ParameterDomain
from riverbend.query.plan import Aggregation, Plan
from riverbend.query.rewriting import list_expressions

_EQUALITY_OPERATORS = ("equal", "not_equal", "in")
_COPYING_FUNCTIONS = ("min", "max", "first", "last", "shift", "quantile_disc")
# Where a value comes from: a concept column by its name, a constant, or None for anything else.
_Origin = str | int | None


class ConceptTests(NamedTuple):
    """Every use of a concept column is a test for NULL or equality, or is in computed_columns."""

    # By column, the ids of each of its tests and group keys.
    concept_sets: Mapping[str, set[frozenset[int]]] = {}
    computed_columns: tuple[str, ...] = ()


def find_concept_tests(plan: Plan, parameters: Mapping[str, ParameterDomain]) -> ConceptTests:
    """Return what `plan` does with the columns whose names end in concept_id."""
    search = _Search(parameters)
    if any(name.endswith("concept_id") for name in plan.columns_read):
        for aggregation in plan.aggregations:
            search.visit_aggregation(aggregation)
    concept_sets = dict(sorted(search.concept_sets.items()))
    return ConceptTests(concept_sets, tuple(sorted(search.computed_columns)))


class _Search:
    def __init__(self, parameters: Mapping[str, ParameterDomain]) -> None:
        self.concept_sets: dict[str, set[frozenset[int]]] = collections.defaultdict(set)
        self.computed_columns: set[str] = set()
        self._parameters = parameters
        self._origins: dict[Expression, set[_Origin]] = {}

    def visit_aggregation(self, aggregation: Aggregation) -> None:
        """Record the uses of concept columns in `aggregation`."""
        relations = list(walk_relation(aggregation.input))
        for relation in reversed(relations):
            self._define_columns(relation)
            self._record_row_comparisons(relation)
        for node in list_distinct_nodes(*list_expressions((aggregation, *relations))):
            if isinstance(node, Operation) and node.operator in _EQUALITY_OPERATORS:
                self._record_test(self._trace_values(node.arguments))
            elif isinstance(node, Call | Operation) and not (
                _list_choices(node) or (isinstance(node, Operation) and node.operator == "is_null")
            ):
                self._record_computation(self._trace_values(node.arguments))
        for expression, key in zip(aggregation.keys, aggregation.table.keys, strict=True):
            values = {value for value in key.values if isinstance(value, int)}
            self._record_test(self._trace_values([expression]) | values)
        self._record_computation(self._trace_values(c.value for c in aggregation.contributions))

    def _define_columns(self, relation: Relation) -> None:
        if isinstance(relation, Scan):
            for column, name in zip(relation.columns, relation.sources, strict=True):
                self._origins[column] = {name if name.endswith("concept_id") else None}
            return
        for column, sources in list_column_sources(relation):
            self._origins[column] = self._trace_values(sources)
        aggregates = relation.aggregates if isinstance(relation, Group | Join) else ()
        for item in relation.functions if isinstance(relation, Window) else aggregates:
            if item.function not in _COPYING_FUNCTIONS:
                if item.function != "count_distinct":
                    self._record_computation(self._origins[item.output])
                self._origins[item.output] = {None}

    def _record_row_comparisons(self, relation: Relation) -> None:
        """Record the grouping and sorting of values that are a concept column in only some rows."""
        keys: list[Expression | None] = []
        sort_keys: list[Expression | None] = []
        aggregates = relation.aggregates if isinstance(relation, Group | Join) else ()
        sort_keys += (key.expression for item in aggregates for key in item.order_by)
        if isinstance(relation, Group):
            keys += (key.expression for key in relation.keys)
        elif isinstance(relation, Window):
            keys += relation.partition_by
            sort_keys += (key.expression for key in relation.order_by)
        for item in relation.functions if isinstance(relation, Window) else aggregates:
            if item.function == "count_distinct":
                keys.append(item.argument)
            elif item.function in ("min", "max", "quantile_disc"):
                sort_keys.append(item.argument)
        for key in (*keys, *sort_keys):
            origins = self._trace_values([key])
            if not all(isinstance(origin, str) for origin in origins):
                self._record_test(origins)
                if key in sort_keys:
                    self._record_computation(origins)

    def _trace_values(self, expressions: Iterable[Expression | None]) -> set[_Origin]:
        origins: set[_Origin] = set()
        for node in expressions:
            if isinstance(node, Constant):
                if node.type == INTEGER and isinstance(node.value, int):
                    origins.add(node.value)
            elif isinstance(node, Parameter):
                values = node.codes or self._parameters[node.name].values
                values = values if node.type == INTEGER else None
                origins.update(map(int, values) if values else [None])
            elif node is not None:
                if node not in self._origins:
                    choices = _list_choices(node)
                    self._origins[node] = self._trace_values(choices) if choices else {None}
                origins |= self._origins[node]
        return origins

    def _record_test(self, origins: set[_Origin]) -> None:
        ids = frozenset(item for item in origins if isinstance(item, int))
        for name in (item for item in origins if isinstance(item, str)):
            self.concept_sets[name].add(ids)
        if None in origins:
            self._record_computation(origins)

    def _record_computation(self, origins: set[_Origin]) -> None:
        self.computed_columns.update(item for item in origins if isinstance(item, str))


def _list_choices(node: Column | Operation | Call) -> tuple[Expression, ...]:
    """Return the arguments of which one is the value of `node`, or () if it computes another."""
    match node:
        case Operation("coalesce"):
            return node.arguments
        case Operation("case"):
            return (*node.arguments[1::2], node.arguments[-1])
    return ()
