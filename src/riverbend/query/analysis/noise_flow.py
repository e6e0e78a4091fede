"""Finds the columns of an output plan whose values carry noise."""

from riverbend.model.expressions import get_column_names
from riverbend.model.relations import Relation, UnionAll, get_inputs
from riverbend.query.rewriting import list_expressions


def find_noised_names(relation: Relation, measure_names: set[str]) -> set[str]:
    """Return `measure_names` and the names of the columns in `relation` computed from them."""
    names = set(measure_names)
    for item in get_inputs(relation):
        names |= find_noised_names(item, measure_names)
    if isinstance(relation, UnionAll):
        for column, sources in zip(
            relation.columns, zip(*relation.sources, strict=True), strict=True
        ):
            if not names.isdisjoint(get_column_names(*sources)):
                names.add(column.name)
    for field_name in ("definitions", "keys", "aggregates", "functions"):
        for part in getattr(relation, field_name, ()):
            if not names.isdisjoint(get_column_names(*list_expressions(part))):
                names.add(part.output.name)
    return names
