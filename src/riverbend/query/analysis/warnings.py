"""Valid SQL that is probably a mistake, which noise would hide once the budget is spent."""

import re
from collections.abc import Iterator, Mapping, Sequence

from riverbend.model.codes import list_code_spellings
from riverbend.model.expressions import (
    TEXT,
    Constant,
    Expression,
    Operation,
    Parameter,
    list_distinct_nodes,
)
from riverbend.model.relations import Relation, Scan, list_column_sources, walk_relation
from riverbend.model.schema import Column as SchemaColumn
from riverbend.model.schema import Schema
from riverbend.model.statistic import ParameterDomain
from riverbend.query.plan import Aggregation, Plan
from riverbend.query.rewriting import list_expressions
from riverbend.system.text import quote_value

_Origin = SchemaColumn | Expression
_MAX_LISTED_VALUES = 10
_MAX_WARNING_COUNT = 20
# This bounds the backtracking of a schema's pattern.
_MAX_CODE_LENGTH = 12
# Few patients have more rows than this.
_MANY_ROWS = 1_000


def list_warnings(
    plan: Plan, schema: Schema, parameters: Mapping[str, ParameterDomain] | None = None
) -> list[str]:
    """Name each text that a column's values or pattern exclude, and a low limit on patients."""
    warnings = set()
    row_count = min((item.max_unchecked_rows for item in plan.aggregations), default=_MANY_ROWS)
    if row_count < _MANY_ROWS:
        warnings.add(
            f"Patients with more than {row_count} rows may be left out, to bound memory. "
            "Filter or aggregate before joining, and carry fewer columns and shorter texts."
        )
    for aggregation in plan.aggregations:
        if aggregation.limits_stored_rows:
            warnings.add(
                f"Patients with more than {aggregation.max_row_product:,} stored rows in a table "
                "are left out and counted, because the SQL is costly for each row. To raise that "
                "limit, use fewer sorts and fewer text, date or floating-point functions."
            )
        for column, text in _list_compared_texts(aggregation, schema, parameters or {}):
            name, values = column.name, column.values
            if values and text not in values:
                listed_values = ", ".join(map(quote_value, values[:_MAX_LISTED_VALUES]))
                suffix = ", ..." if len(values) > _MAX_LISTED_VALUES else "."
                warnings.add(
                    f"{name} is never {quote_value(text)}. Its values are {listed_values}{suffix}"
                )
            elif spelling := _find_imported_spelling(column, text):
                warnings.add(
                    f"{name} is never {quote_value(text)}. Import writes {quote_value(spelling)}."
                )
    return sorted(warnings)[:_MAX_WARNING_COUNT]


def _find_imported_spelling(column: SchemaColumn, text: str) -> str | None:
    """Return the spelling with which import replaces text, if there is one."""
    if not column.pattern or len(text) > _MAX_CODE_LENGTH:
        return None
    matches = [item for item in list_code_spellings(text) if re.fullmatch(column.pattern, item)]
    return matches[0] if len(matches) == 1 and text not in matches else None


def _trace_origins(
    relations: Sequence[Relation], schema: Schema
) -> dict[Expression, list[_Origin]]:
    """Return, for each column, the schema columns and the expressions whose values it copies."""
    origins: dict[Expression, list[_Origin]] = {}
    for relation in reversed(relations):
        if isinstance(relation, Scan):
            table = schema.list_tables()[relation.table_index]
            for column, source in zip(relation.columns, relation.sources, strict=True):
                origins[column] = [table.get_column(source)]
            continue
        for column, sources in list_column_sources(relation):
            items = (item for node in filter(None, sources) for item in origins.get(node, [node]))
            origins[column] = list({id(item): item for item in items}.values())
    return origins


def _list_compared_texts(
    aggregation: Aggregation, schema: Schema, parameters: Mapping[str, ParameterDomain]
) -> Iterator[tuple[SchemaColumn, str]]:
    """Yield (schema column, public text) for each equality, membership test and declared key."""
    relations = list(walk_relation(aggregation.input))
    origins = _trace_origins(relations, schema)
    comparisons = [
        node.arguments
        for node in list_distinct_nodes(*list_expressions((aggregation, *relations)))
        if isinstance(node, Operation) and node.operator in ("equal", "not_equal", "in")
    ]
    for expression, key in zip(aggregation.keys, aggregation.table.keys, strict=True):
        comparisons.append((expression, *(Constant(value, key.type) for value in key.values)))
    for operands in comparisons:
        sides = [origins.get(node, [node]) for node in operands if node.type == TEXT]
        items = [item for side in sides for item in side]
        values: list[object] = [item.value for item in items if isinstance(item, Constant)]
        for item in items:
            if isinstance(item, Parameter) and item.name in parameters:
                values += parameters[item.name].values or ()
        columns = [item for item in items if isinstance(item, SchemaColumn)]
        # A text that one column of a union lacks may be meant for another branch.
        branches = [item for side in sides if columns and columns[0] in side for item in side]
        if columns and all(item == columns[0] for item in (*columns, *_omit_constants(branches))):
            labels = [item.value for item in branches if isinstance(item, Constant)]
            texts = (value for value in values if isinstance(value, str) and value not in labels)
            yield from ((columns[0], text) for text in texts)


def _omit_constants(origins: Sequence[_Origin]) -> list[_Origin]:
    return [item for item in origins if not isinstance(item, Constant)]
