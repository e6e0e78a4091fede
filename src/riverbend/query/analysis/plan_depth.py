"""Limits how deeply a plan's columns depend on each other, since the engine recurses as deeply."""

from riverbend.model.expressions import Call, Expression, Operation
from riverbend.model.relations import Project, Relation, get_columns, get_inputs
from riverbend.query import limits
from riverbend.query.plan import Aggregation
from riverbend.query.refusals import RefusalError
from riverbend.query.rewriting import list_expressions


def check_plan_depth(aggregation: Aggregation) -> None:
    """Refuse `aggregation` if a chain of expressions and operators exceeds MAX_PLAN_DEPTH."""
    depths: dict[Expression, int] = {}

    def measure_expression(node: Expression) -> int:
        if node not in depths and isinstance(node, Operation | Call):
            depths[node] = 1 + max(map(measure_expression, node.arguments))
        return depths.get(node, 0)

    def measure_operator(part: Relation | Aggregation, inputs: tuple[Relation, ...]) -> int:
        input_depths = list(map(measure_relation, inputs))
        return 1 + max([0, *input_depths, *map(measure_expression, list_expressions(part))])

    def measure_relation(relation: Relation) -> int:
        if isinstance(relation, Project):
            depth = measure_relation(relation.input)
            for item in relation.definitions:
                depths[item.output] = measure_expression(item.expression)
            return depth
        depth = measure_operator(relation, get_inputs(relation))
        depths.update(dict.fromkeys(set(get_columns(relation)) - depths.keys(), depth))
        return depth

    if (depth := measure_operator(aggregation, (aggregation.input,))) > limits.MAX_PLAN_DEPTH:
        raise RefusalError(
            f"through its CTEs and subqueries, one value depends on a chain of {depth} operators, "
            f"over the limit of {limits.MAX_PLAN_DEPTH}; compute it in fewer steps"
        )
