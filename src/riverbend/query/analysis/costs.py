"""The cost class of a plan: how the engine's work for one patient grows with her row count."""

from collections.abc import Iterator, Sequence

from riverbend.model.expressions import (
    TEXT,
    Call,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    Window,
    get_inputs,
    walk_relation,
)
from riverbend.query.analysis.cardinality import ROW_COUNT, CardinalityAnalysis
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.join_search import is_searched
from riverbend.query.analysis.lookup_tables import LookupTables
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
        if any(map(_groups_by_cell, aggregations)):
            classes.append("linear")
        return max(classes, key=COST_CLASSES.index, default="single_pass")

    def _computes_text_by_row(self, aggregation: Aggregation) -> bool:
        """Return whether a function of texts has too many possible inputs for a lookup table."""
        tables = LookupTables(aggregation.input, self._inference)
        parts = (aggregation, *walk_relation(aggregation.input))
        roots = (root for part in parts for root in list_expressions(part))
        return any(
            not tables.has_table(node)
            for node in dict.fromkeys(node for root in roots for node in list_distinct_nodes(root))
            if isinstance(node, Call) and TEXT in (node.type, node.arguments[-1].type)
        )

    def _list_classes(self, relation: Relation) -> Iterator[CostClass]:
        inputs = get_inputs(relation)
        for item in inputs:
            yield from self._list_classes(item)
        if isinstance(relation, Scan | Filter | Project):
            return
        if any(self._count_rows(item) >= ROW_COUNT**2 for item in inputs) and sorts_rows(relation):
            yield "sorted_pairs"
        elif (
            isinstance(relation, Join)
            and self._joins_many_rows(relation)
            and not is_searched(relation)
        ):
            yield "sorted_pairs" if sorts_rows(relation) else "enumerated_pairs"
        else:
            yield "linear"

    def _count_rows(self, relation: Relation) -> int:
        return self._cardinalities.get_cardinality(relation).row_count

    def _joins_many_rows(self, relation: Relation) -> bool:
        return (
            isinstance(relation, Join)
            and min(map(self._count_rows, get_inputs(relation))) >= ROW_COUNT
        )


def _groups_by_cell(aggregation: Aggregation) -> bool:
    kinds = (component.kind for component in aggregation.table.components)
    return bool(aggregation.max_norm or (aggregation.keys and "patient_count" in kinds))


def sorts_rows(relation: Relation) -> bool:
    """Return whether `relation` may sort its input rows or its pairs."""
    if isinstance(relation, Group) and relation.keys:
        return True
    if isinstance(relation, Group | Join):
        return any(item.function in _SORTING_AGGREGATES for item in relation.aggregates)
    return isinstance(relation, Window)
