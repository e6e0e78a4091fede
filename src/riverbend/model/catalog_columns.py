"""The columns that a catalog's release offers to queries."""

from riverbend.model.expressions import Expression
from riverbend.model.relations import Project, Scan, walk_relation
from riverbend.model.release import ReleaseSpec
from riverbend.system.errors import InvalidRequestError


def map_catalog_columns(release: ReleaseSpec) -> dict[str, str]:
    """Return the name of the key or measure in each output column, or raise if there is none."""
    sources: dict[Expression, str] = {}
    nodes = list(walk_relation(release.output))
    for node in reversed(nodes):
        if isinstance(node, Scan):
            sources.update(zip(node.columns, node.sources, strict=True))
        for item in node.definitions if isinstance(node, Project) else ():
            if item.expression in sources:
                sources[item.output] = sources[item.expression]
    if (
        len(release.aggregate_tables) != 1
        or not all(isinstance(node, Scan | Project) for node in nodes)
        or not all(column.source in sources for column in release.columns)
    ):
        raise InvalidRequestError(
            "a catalog must select only the keys and the plain aggregates of one aggregation; "
            "leave ratios, HAVING, windows, joins of cells and LIMIT to the queries of its cells. "
            "For STDDEV, select VARIANCE, and take its sqrt in the query"
        )
    return {column.name: sources[column.source] for column in release.columns}
