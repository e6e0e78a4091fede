"""Valid SQL that is probably a mistake, which noise would hide once the budget is spent."""

from collections.abc import Iterator

from riverbend.model.expressions import Column, Constant, Operation, walk_expression
from riverbend.model.relations import Scan, walk_relation
from riverbend.model.schema import Column as SchemaColumn
from riverbend.model.schema import Schema
from riverbend.query.plan import Aggregation, Plan
from riverbend.query.rewriting import list_expressions
from riverbend.system.text import quote_value

_MAX_LISTED_VALUES = 10
# Few patients have more rows than this.
_MANY_ROWS = 1_000


def list_warnings(plan: Plan, schema: Schema) -> list[str]:
    """Name each text that a column's declared values exclude, and a low limit on patients."""
    warnings = set()
    row_count = min((item.max_unchecked_rows for item in plan.aggregations), default=_MANY_ROWS)
    if row_count < _MANY_ROWS:
        warnings.add(
            f"Patients with more than {row_count} rows may be left out, to bound memory. "
            "Filter or aggregate before joining, and carry fewer columns and shorter texts."
        )
    for aggregation in plan.aggregations:
        for column, text in _list_compared_texts(aggregation, schema):
            name, values = column.name, column.values
            if values and text not in values:
                listed_values = ", ".join(map(quote_value, values[:_MAX_LISTED_VALUES]))
                suffix = ", ..." if len(values) > _MAX_LISTED_VALUES else "."
                warnings.add(
                    f"{name} is never {quote_value(text)}. Its values are {listed_values}{suffix}"
                )
    return sorted(warnings)


def _list_compared_texts(
    aggregation: Aggregation, schema: Schema
) -> Iterator[tuple[SchemaColumn, str]]:
    """Yield (schema column, text constant) for each test of equality or membership."""
    relations = list(walk_relation(aggregation.input))
    sources = {
        column.name: schema.list_tables()[relation.table_index].get_column(source)
        for relation in relations
        if isinstance(relation, Scan)
        for column, source in zip(relation.columns, relation.sources, strict=True)
    }
    roots = [root for part in (aggregation, *relations) for root in list_expressions(part)]
    for node in (node for root in roots for node in walk_expression(root)):
        if isinstance(node, Operation) and node.operator in ("equal", "not_equal", "in"):
            names = [item.name for item in node.arguments if isinstance(item, Column)]
            values = [item.value for item in node.arguments if isinstance(item, Constant)]
            for name in sources.keys() & names:
                yield from ((sources[name], value) for value in values if isinstance(value, str))
