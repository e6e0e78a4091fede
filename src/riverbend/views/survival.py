"""Finds the output columns that are survival curves, from how they are computed."""

from riverbend.model.expressions import Operation, get_column_names, walk_expression
from riverbend.model.relations import Project, UnionAll, Window, walk_relation
from riverbend.model.release import ReleaseSpec


def list_survival_columns(release: ReleaseSpec) -> list[str]:
    """Return the columns that derive from a running product, or from exp of a running sum."""
    running_sums: set[str] = set()
    curves: set[str] = set()
    for relation in reversed(list(walk_relation(release.output))):
        if isinstance(relation, Window) and relation.order_by:
            running = [item for item in relation.functions if item.frame.start is None]
            curves.update(item.output.name for item in running if item.function == "product")
            running_sums.update(item.output.name for item in running if item.function == "sum")
        definitions = []
        if isinstance(relation, Project):
            definitions = [(item.output, item.expression) for item in relation.definitions]
        elif isinstance(relation, UnionAll):
            for sources in relation.sources:
                definitions += zip(relation.columns, sources, strict=True)
        for output, expression in definitions:
            nodes = walk_expression(expression)
            powers = [n for n in nodes if isinstance(n, Operation) and n.operator == "exp"]
            if get_column_names(expression) & curves or get_column_names(*powers) & running_sums:
                curves.add(output.name)
            elif get_column_names(expression) & running_sums:
                running_sums.add(output.name)
    return [item.name for item in release.columns if item.source.name in curves]
