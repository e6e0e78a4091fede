"""Turns the large subexpressions that inlining has repeated back into columns."""

import collections
import functools
import itertools
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from riverbend.model.expressions import (
    Call,
    Column,
    Expression,
    Operation,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Definition,
    Project,
    Relation,
    get_inputs,
    get_output_names,
    walk_relation,
)
from riverbend.query import builders as build
from riverbend.query.limits import MAX_EXPRESSION_NODES
from riverbend.query.plan import Aggregation
from riverbend.query.rewriting import Part, list_expressions, map_expressions, replace_inputs

MAX_REPEATED_NODES = 100


def count_nodes(part: object) -> int:
    """Return the number of nodes in the expressions of `part`, with every repetition."""
    return sum(map(_create_node_counter(), list_expressions(part)))


def _create_node_counter() -> Callable[[Expression], int]:
    @functools.cache
    def count_descendants(node: Expression) -> int:
        return 1 + sum(map(count_descendants, getattr(node, "arguments", ())))

    return count_descendants


def project_shared_expressions(aggregation: Aggregation) -> Aggregation:
    """Return `aggregation` with projections below each operator past MAX_EXPRESSION_NODES.

    Its row limits must already be chosen, since approved releases have those of the inlined plan.
    """
    numbers = itertools.count()
    rewritten: dict[int, Relation] = {}

    def rewrite_relation(relation: Relation) -> Relation:
        inputs = list(map(rewrite_relation, get_inputs(relation)))
        rewritten[id(relation)] = replace_inputs(_project_part(relation, inputs, numbers), inputs)
        return rewritten[id(relation)]

    inputs = [rewrite_relation(aggregation.input)]
    result = replace(_project_part(aggregation, inputs, numbers), input=inputs[0])
    if next(numbers) == 0:
        return aggregation
    positions = {id(node): index for index, node in enumerate(walk_relation(result.input))}
    indexes = [positions[id(rewritten[id(node)])] for node in walk_relation(aggregation.input)]
    row_limits = tuple(tuple(indexes[item] for item in limit) for limit in aggregation.row_limits)
    return replace(result, row_limits=row_limits)


def _project_part(part: Part, inputs: list[Relation], numbers: Iterator[int]) -> Part:
    """Return `part` over new columns, whose projections replace the items of `inputs`."""
    if count_nodes(part) <= MAX_EXPRESSION_NODES:
        return part
    nodes, count_descendants = list_distinct_nodes(*list_expressions(part)), _create_node_counter()
    use_counts = collections.Counter(
        argument for node in nodes for argument in getattr(node, "arguments", ())
    )

    @functools.cache
    def rewrite_node(node: Expression) -> Expression:
        if not isinstance(node, Operation | Call):
            return node
        result = build.replace_arguments(node, map(rewrite_node, node.arguments))
        if use_counts[node] > 1 and count_descendants(result) > MAX_REPEATED_NODES:
            for index, relation in enumerate(inputs):
                if get_column_names(result) <= get_output_names(relation):
                    column = Column(f"shared#{next(numbers)}", node.type)
                    inputs[index] = Project(relation, (Definition(column, result),))
                    return column
        return result

    return map_expressions(part, lambda item, _: rewrite_node(item))
