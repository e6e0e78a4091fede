"""Predicts from a plan alone whether DuckDB executes it. It imports no kernels, for clients."""

from riverbend.model.expressions import Call, Column, walk_expression
from riverbend.model.relations import Aggregate, WindowFunction
from riverbend.query.plan import Plan, walk_plan


def get_fallback_reason(plan: Plan) -> str | None:
    """Return why DuckDB is likely to execute plan instead of the kernels, or None.

    Text is stored as codes of a dictionary that is built before the rows are read, so a function
    that returns text must have few possible inputs.
    """
    nodes = list(walk_plan(plan))
    sums = {
        node.output
        for node in nodes
        if isinstance(node, Aggregate | WindowFunction) and node.function == "sum"
    }
    for call in (node for node in nodes if isinstance(node, Call) and node.type.kind == "text"):
        columns = {node for node in walk_expression(call) if isinstance(node, Column)}
        kinds = [column.type.kind for column in columns if column.type.kind != "boolean"]
        if columns & sums or "decimal" in kinds or "double" in kinds:
            return f"{call.function} builds text from a sum or a decimal number"
        if len(kinds) > 2 or (len(kinds) == 2 and "date" in kinds and "text" not in kinds):
            return f"{call.function} builds text from a date and a number, or from three columns"
    return None
